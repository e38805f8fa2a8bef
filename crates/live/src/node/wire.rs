//! What neighbours say to each other, and a socket that carries it without ever blocking.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration as WallTime;

use fabric_messaging::{LeafProgress, PeerEvidence, Progress};
use fabric_model::ids::NodeId;
use fabric_model::packet::Arrival;
use fabric_model::record::Record;
use fabric_model::units::Time;
use fabric_tls::{ServerKey, Stream};
use rustix::event::{PollFd, PollFlags};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use socket2::{Domain, Type};

use crate::bookmarks::Bookmark;
use crate::plan::Identity;

/// The longest message from someone who has yet to prove who they are, and from a neighbour.
const MAX_HANDSHAKE_BYTES: usize = 1024;
const MAX_MESSAGE_BYTES: usize = 1 << 20;

/// The first four come once each, in order, starting with the end that dials.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Message {
    Hello {
        from: NodeId,
        nonce: Nonce,
        hello_proof: Proof,
    },
    /// If it has a certificate, which the proof covers, all that follows is under TLS.
    Challenge {
        nonce: Nonce,
        proof: Proof,
        certificate: Option<Vec<u8>>,
    },
    /// The sender's clock will not pass `earliest` until it is answered.
    Join {
        proof: Proof,
        earliest: Time,
        /// How much of the other's outcomes the sender has.
        bookmarks: Vec<Bookmark>,
    },
    /// The links between the two come up at this time. The bookmarks are as in `Join`.
    Joined(Time, Vec<Bookmark>),
    Frame(Arrival),
    /// The sender has sent all that it began before `now`. It is also the heartbeat.
    Clock {
        now: Time,
        frontier: Time,
    },
    /// How far a host's journal has been replicated.
    Progress(Progress),
    /// What the sender has on its disk for this host.
    LeafProgress(LeafProgress),
    /// Takes the place of `Join` when a NIC calls one of its backups. The backup echoes it, and
    /// from then on the connection carries the replication protocol of `fabric_messaging`.
    Replicate {
        proof: Proof,
    },
    /// Takes the place of `Join` when a restarted NIC calls another host, to compare journals.
    Compare {
        proof: Proof,
        evidence: PeerEvidence,
    },
    /// The answer to `Compare`, which ends the connection.
    PeerEvidence(PeerEvidence),
    /// Outcomes of the load's messages.
    Outcomes {
        records: Vec<Record>,
        /// Present once the sender has sent all that it had. Between a host and its leaf, it lists the
        /// nodes that may have more of that host's outcomes, and that the sender has yet to hear.
        unheard: Option<Vec<NodeId>>,
    },
    /// Takes the place of `Join` when the caller's machine does not know the fabric's id.
    AskIdentity {
        proof: Proof,
    },
    /// The answer to `AskIdentity`, which ends the connection.
    Identity(Identity),
    /// Asks a leaf for a `Pong` with the same number, which shows that it still has this connection.
    Ping(u64),
    Pong(u64),
    /// An upgrade has left the rest of the scenario's load out. It comes before any outcomes.
    LoadLeftOut,
    /// Tells a leaf whether the NIC knows its host's whole history, so that an LSN of 0 is exact.
    Vouch(bool),
    /// The heartbeat of a node whose event loop is at work.
    Busy,
    /// The sender has sent all its outcomes up to here that the receiver keeps.
    Bookmark(Bookmark),
    /// Tells a host or a leaf whether the sender is passing the outcomes from it on to another machine.
    Relaying(bool),
}

impl Message {
    /// Returns it with its length, as it is sent.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes =
            postcard::to_extend(self, vec![0; size_of::<u32>()]).expect("messages are plain data");
        let (length, body) = bytes.split_at_mut(size_of::<u32>());
        length.copy_from_slice(&(body.len() as u32).to_le_bytes());
        bytes
    }
}

/// The part of a socket through which another thread may send too.
pub(super) struct Channel {
    stream: Stream,
    /// What has been flushed, and the system has yet to take.
    unsent: Mutex<VecDeque<u8>>,
}

impl Channel {
    /// Sends these whole `messages` behind the earlier ones, as far as the system will take them. Returns how
    /// many bytes are left.
    pub fn send(&self, messages: &[u8]) -> io::Result<usize> {
        let mut unsent = self.unsent.lock().expect("nothing panics while it is locked");
        unsent.extend(messages);
        let mut stream = &self.stream;
        let written = loop {
            if unsent.is_empty() {
                unsent.shrink_to(MAX_MESSAGE_BYTES);
                break stream.flush();
            }
            match stream.write(unsent.as_slices().0) {
                Ok(0) => break Ok(()),
                Ok(count) => drop(unsent.drain(..count)),
                Err(error) => break Err(error),
            }
        };
        written.or_else(|error| if is_transient(&error) { Ok(()) } else { Err(error) })?;
        Ok(unsent.len())
    }
}

pub(super) struct Socket {
    channel: Arc<Channel>,
    received: Vec<u8>,
    /// How much of `received` has been taken.
    taken: usize,
    /// What waits for the next flush, and how many bytes the last one left in the channel.
    queued: Vec<u8>,
    unsent_bytes: usize,
    /// How much of those may be outcomes or frames. A new connection is sent any number of outcomes at once,
    /// and one step has as many frames as a long cable holds. The clocks bound both.
    bulk_bytes: usize,
    pub is_trusted: bool,
    /// When it was opened or, once trusted, last heard from, by the node's waking time.
    pub heard_at: WallTime,
}

pub(super) fn protocol_error(what: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, what)
}

impl Socket {
    pub fn new(stream: TcpStream, uptime: WallTime) -> io::Result<Self> {
        stream.set_nonblocking(true)?;
        stream.set_nodelay(true)?;
        Ok(Self {
            channel: Arc::new(Channel { stream: stream.into(), unsent: Mutex::default() }),
            received: Vec::new(),
            taken: 0,
            queued: Vec::new(),
            unsent_bytes: 0,
            bulk_bytes: 0,
            is_trusted: false,
            heard_at: uptime,
        })
    }

    /// Begins to connect. A failure shows later, as on any socket.
    pub fn dial(address: SocketAddr, uptime: WallTime) -> io::Result<Self> {
        let socket = socket2::Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_nonblocking(true)?;
        match socket.connect(&address.into()) {
            Err(error) if Errno::from_io_error(&error) != Some(Errno::INPROGRESS) => Err(error),
            _ => Self::new(socket.into(), uptime),
        }
    }

    /// Sends what is queued in clear text, and starts TLS as the end that was dialled.
    pub fn accept_tls(&mut self, key: &ServerKey) -> io::Result<()> {
        self.end_clear_text().and_then(|()| self.channel.stream.accept_tls(key))
    }

    /// Starts TLS as the end that has dialled.
    pub fn connect_tls(&mut self, certificate: &[u8]) -> io::Result<()> {
        self.end_clear_text().and_then(|()| self.channel.stream.connect_tls(certificate))
    }

    /// Anyone on the path could have added to the clear text, so no more of it is taken.
    fn end_clear_text(&mut self) -> io::Result<()> {
        self.flush()?;
        if self.taken < self.received.len() || self.unsent_bytes > 0 {
            return Err(protocol_error("it has not waited for TLS"));
        }
        Ok(())
    }

    /// Gives up the connection, for another protocol. Nothing may be left to read or to send.
    pub fn into_stream(self) -> Stream {
        Arc::into_inner(self.channel).expect("only a neighbour's channel is shared").stream
    }

    pub fn channel(&self) -> Weak<Channel> {
        Arc::downgrade(&self.channel)
    }

    /// Whether the other machine has taken the connection, although its node may not have yet.
    pub fn is_connected(&self) -> bool {
        self.channel.stream.socket().peer_addr().is_ok()
    }

    pub fn interest(&self) -> PollFd<'_> {
        let stream = &self.channel.stream;
        let is_writing = self.queued.len() + self.unsent_bytes > 0 || stream.has_unsent();
        let writing = if is_writing { PollFlags::OUT } else { PollFlags::empty() };
        PollFd::new(stream.socket(), PollFlags::IN | writing)
    }

    /// Reads what has come, up to a limit. The end of the stream is an error.
    pub fn fill(&mut self, scratch: &mut [u8], uptime: WallTime) -> io::Result<()> {
        self.received.drain(..std::mem::take(&mut self.taken));
        let room = if self.is_trusted { scratch.len() } else { MAX_HANDSHAKE_BYTES };
        loop {
            match (&self.channel.stream).read(&mut scratch[..room]) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(count) => self.received.extend_from_slice(&scratch[..count]),
                Err(error) => return if is_transient(&error) { Ok(()) } else { Err(error) },
            }
            if self.is_trusted {
                self.heard_at = uptime;
            }
            if !self.channel.stream.has_unread() {
                return Ok(());
            }
        }
    }

    /// The next message that has come whole.
    pub fn take(&mut self) -> io::Result<Option<Message>> {
        let Some((length, rest)) = self.received[self.taken..].split_first_chunk() else {
            return Ok(None);
        };
        let length = u32::from_le_bytes(*length) as usize;
        if length > if self.is_trusted { MAX_MESSAGE_BYTES } else { MAX_HANDSHAKE_BYTES } {
            return Err(protocol_error("a message is too long"));
        }
        let Some(body) = rest.get(..length) else { return Ok(None) };
        self.taken += size_of::<u32>() + length;
        postcard::from_bytes(body).map(Some).map_err(|_| protocol_error("a message makes no sense"))
    }

    /// Queues a message for the next flush.
    pub fn put(&mut self, message: &Message) {
        let bytes = message.encode();
        if matches!(message, Message::Outcomes { .. } | Message::Frame(_)) {
            self.bulk_bytes += bytes.len();
        }
        self.queued.extend(bytes);
    }

    /// Sends as much as the system will take.
    pub fn flush(&mut self) -> io::Result<()> {
        self.unsent_bytes = self.channel.send(&std::mem::take(&mut self.queued))?;
        self.bulk_bytes = self.bulk_bytes.min(self.unsent_bytes);
        if self.unsent_bytes - self.bulk_bytes > MAX_MESSAGE_BYTES * 64 {
            return Err(protocol_error("it does not read what it is sent"));
        }
        Ok(())
    }
}

/// Some systems say `NotConnected` of a socket that is still connecting.
fn is_transient(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted | ErrorKind::NotConnected)
}

pub(super) type Nonce = [u8; 16];

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Proof(pub [u8; 32]);

impl PartialEq for Proof {
    /// Hashes compare in constant time.
    fn eq(&self, other: &Self) -> bool {
        blake3::Hash::from(self.0) == blake3::Hash::from(other.0)
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_neighbour_may_be_behind_with_any_number_of_frames_but_not_with_other_messages() {
        // A PFC frame for the first port of the first node, at time zero.
        let frame = postcard::from_bytes(&[0, 0, 0, 1, 0, 0]).unwrap();
        for (message, is_borne) in [(Message::Frame(frame), true), (Message::Pong(u64::MAX), false)]
        {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let mut socket = Socket::new(stream, WallTime::ZERO).unwrap();
            (0..100 * MAX_MESSAGE_BYTES / message.encode().len())
                .for_each(|_| socket.put(&message));
            assert_eq!(socket.flush().is_ok(), is_borne);
        }
    }
}
