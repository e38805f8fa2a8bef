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

const PULSE_EVERY: Duration = Duration::from_millis(500);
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
    part: usize,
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
    pub fn new(part: usize, links: Vec<PeerConnection>) -> io::Result<Self> {
        let peers = links.into_iter().map(|PeerConnection { name, incoming, outgoing }| {
            let (messages, received) = sync_channel(MAX_UNREAD);
            thread::Builder::new().spawn(move || listen(incoming, &messages))?;
            Ok(Peer { name, incoming: received, outgoing: Arc::new(Mutex::new(outgoing)) })
        });
        let peers = peers.collect::<io::Result<Vec<_>>>()?;
        let outgoing: Vec<_> = peers.iter().map(|peer| Arc::downgrade(&peer.outgoing)).collect();
        thread::Builder::new().spawn(move || pulse(&outgoing))?;
        Ok(Self { part, peers })
    }

    pub(super) fn part(&self) -> usize {
        self.part
    }

    /// How many machines it joins, this one included.
    pub fn size(&self) -> usize {
        self.peers.len() + 1
    }

    /// The others among the first `parts`, each with its number.
    pub(super) fn peers(&self, parts: usize) -> impl Iterator<Item = (usize, &Peer)> {
        (0..parts).filter(|&part| part != self.part).zip(&self.peers)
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

fn listen(stream: impl Read, messages: &SyncSender<io::Result<Vec<u8>>>) {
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
fn pulse(links: &[Weak<Outgoing>]) {
    while links.iter().any(|link| link.strong_count() > 0) {
        for link in links.iter().filter_map(Weak::upgrade) {
            _ = link.try_lock().map(|mut stream| write(&mut *stream, &()));
        }
        thread::sleep(PULSE_EVERY);
    }
}
