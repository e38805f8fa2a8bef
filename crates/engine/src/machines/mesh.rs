//! The connections from one machine to all the other machines of a run.
//!
//! Each connection has a thread that reads from it, so a write waits only for the network and never
//! for the peer to finish simulating. One more thread sends heartbeats, which are empty messages,
//! so that a busy peer can be told apart from one that has stopped or is unreachable.

use std::io::{self, BufReader, Read, Write};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::thread;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::wire;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
/// The capacity of the queue of received messages from one peer. A peer sends at most three
/// messages before it waits for an answer, so an honest one never fills the queue.
const MAX_UNREAD: usize = 4;

/// A connection to one other machine. The caller must set the streams up so that a read or a write
/// fails after [`PeerConnection::IDLE_TIMEOUT`].
pub struct PeerConnection {
    /// The peer's name, for error messages.
    pub name: String,
    /// The stream from the peer.
    pub incoming: Box<dyn Read + Send>,
    /// The stream to the peer.
    pub outgoing: Box<dyn Write + Send>,
}

impl PeerConnection {
    /// A peer that sends nothing for this long, not even a heartbeat, is considered lost.
    pub const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
}

/// One machine's connections to all the other machines of a run. Dropping it closes the streams to
/// them.
pub struct Mesh {
    partition: usize,
    /// The other machines, in order of their partition numbers.
    peers: Vec<Peer>,
}

pub(super) struct Peer {
    name: String,
    incoming: Receiver<io::Result<Vec<u8>>>,
    outgoing: Arc<Outgoing>,
}

type Outgoing = Mutex<Box<dyn Write + Send>>;

impl Mesh {
    /// Builds the mesh of the machine that runs `partition`, from its `connections` in order of the
    /// other machines' partition numbers. The machine with partition 0 is the leader.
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

    /// Returns the number of machines in the mesh, including this one.
    pub fn size(&self) -> usize {
        self.peers.len() + 1
    }

    /// Returns the peers whose partition numbers are below `partitions`, each with its number.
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
            _ => format!("the connection to {} failed: {error}", self.name),
        })
    }
}

fn write(stream: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    let mut frame = Vec::new();
    wire::encode(message, &mut frame)?;
    stream.write_all(&frame).and_then(|()| stream.flush())
}

/// Forwards each message on `stream`, except heartbeats, until the stream fails or the mesh is
/// dropped.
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

/// Sends a heartbeat on every connection at regular intervals, until the mesh is dropped.
///
/// A locked connection is being written to, so it needs no heartbeat. Errors are ignored here,
/// because the next real message on that connection will meet them too.
fn send_heartbeats(connections: &[Weak<Outgoing>]) {
    while connections.iter().any(|connection| connection.strong_count() > 0) {
        for connection in connections.iter().filter_map(Weak::upgrade) {
            _ = connection.try_lock().map(|mut stream| write(&mut *stream, &()));
        }
        thread::sleep(HEARTBEAT_INTERVAL);
    }
}
