//! A connection each way to every other machine of a run.
//!
//! A thread reads each, so a write waits only for the network and never for the peer's work. Another
//! sends empty messages, so a peer that is busy can be told from one that is stopped or cut off.

use std::io::{self, BufReader, Read, Write};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::thread;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::wire;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
/// A peer waits for an answer after three messages at most.
const MAX_UNREAD: usize = 4;

/// The way to one other machine. Reads and writes must fail after [`PeerConnection::IDLE_TIMEOUT`].
pub struct PeerConnection {
    /// What people call the machine.
    pub name: String,
    /// From it.
    pub incoming: Box<dyn Read + Send>,
    /// To it.
    pub outgoing: Box<dyn Write + Send>,
}

impl PeerConnection {
    /// A peer that sends nothing for this long is lost.
    pub const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
}

/// One machine's links to all the others. Dropping it hangs up.
pub struct Mesh {
    partition: usize,
    /// In order of part, without this one.
    peers: Vec<Peer>,
}

pub(super) struct Peer {
    name: String,
    incoming: Receiver<io::Result<Vec<u8>>>,
    outgoing: Arc<Outgoing>,
}

type Outgoing = Mutex<Box<dyn Write + Send>>;

impl Mesh {
    /// For machine number `part`, given its links in order of the others' numbers. Number 0 leads.
    pub fn new(partition: usize, connections: Vec<PeerConnection>) -> io::Result<Self> {
        let peers = connections.into_iter().map(|PeerConnection { name, incoming, outgoing }| {
            let (messages, received) = sync_channel(MAX_UNREAD);
            thread::Builder::new().spawn(move || read_messages(incoming, &messages))?;
            Ok(Peer { name, incoming: received, outgoing: Arc::new(Mutex::new(outgoing)) })
        });
        let peers = peers.collect::<io::Result<Vec<_>>>()?;
        let outgoing: Vec<_> = peers.iter().map(|peer| Arc::downgrade(&peer.outgoing)).collect();
        thread::Builder::new().spawn(move || send_heartbeats(&outgoing))?;
        Ok(Self { partition, peers })
    }

    pub(super) fn partition(&self) -> usize {
        self.partition
    }

    /// How many machines it joins, this one included.
    pub fn size(&self) -> usize {
        self.peers.len() + 1
    }

    /// The others among the first `parts`, each with its number.
    pub(super) fn peers(&self, partitions: usize) -> impl Iterator<Item = (usize, &Peer)> {
        (0..partitions).filter(|&partition| partition != self.partition).zip(&self.peers)
    }

    pub(super) fn leader(&self) -> &Peer {
        &self.peers[0]
    }
}

impl Peer {
    pub fn send(&self, message: &impl Serialize) -> io::Result<()> {
        let mut outgoing = self.outgoing.lock().unwrap_or_else(PoisonError::into_inner);
        write(&mut *outgoing, message).map_err(|error| self.lost(&error))
    }

    pub fn receive<T: DeserializeOwned>(&self) -> io::Result<T> {
        let body = self.incoming.recv().unwrap_or(Err(io::ErrorKind::UnexpectedEof.into()));
        body.and_then(|body| wire::decode(&body)).map_err(|error| self.lost(&error))
    }

    fn lost(&self, error: &io::Error) -> io::Error {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, TimedOut, UnexpectedEof, WouldBlock};
        io::Error::other(match error.kind() {
            TimedOut | WouldBlock => format!("{} fell silent", self.name),
            BrokenPipe | ConnectionReset | UnexpectedEof => format!("{} hung up", self.name),
            _ => format!("the link to {} failed: {error}", self.name),
        })
    }
}

fn write(stream: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    let mut frame = Vec::new();
    wire::encode(message, &mut frame)?;
    stream.write_all(&frame).and_then(|()| stream.flush())
}

fn read_messages(stream: impl Read, messages: &SyncSender<io::Result<Vec<u8>>>) {
    let mut stream = BufReader::new(stream);
    loop {
        let mut body = Vec::new();
        match wire::read(&mut stream, &mut body) {
            Ok(()) if body.is_empty() || messages.send(Ok(body)).is_ok() => {}
            Ok(()) => return,
            Err(error) => return drop(messages.send(Err(error))),
        }
    }
}

/// A link that is being written to needs no pulse, and one that fails is noticed by its user.
fn send_heartbeats(connections: &[Weak<Outgoing>]) {
    while connections.iter().any(|connection| connection.strong_count() > 0) {
        for connection in connections.iter().filter_map(Weak::upgrade) {
            _ = connection.try_lock().map(|mut stream| write(&mut *stream, &()));
        }
        thread::sleep(HEARTBEAT_INTERVAL);
    }
}
