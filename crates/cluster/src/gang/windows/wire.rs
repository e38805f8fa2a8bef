//! What a helper and the leader say to each other. Each window has a connection of its own.
//!
//! The helper opens it with a [`Request`]. The leader hangs up if it has no window, and otherwise sends an
//! [`Order`]. The helper sends [`News`] until it is done. It fetches the window's state on another connection.

use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::time::Duration;

use fabric_engine::CoreShare;
use fabric_sampled::{Sample, WindowTask};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::sources::Source;
use crate::Hash;

pub(super) const HEARTBEAT_EVERY: Duration = Duration::from_millis(400);

#[derive(Serialize, Deserialize)]
pub(super) enum Hello {
    Window(Request),
    /// Asks the leader or a helper for a state. The answer is its bytes.
    State(Hash),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Request {
    /// Where it listens for other helpers.
    pub address: SocketAddr,
    pub free_cores: usize,
    /// The state that its last window started from, which need not be sent again.
    pub has_start: Option<Hash>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Order {
    pub task: WindowTask,
    pub threads: usize,
    /// So many more of the helper's cores are to go to it as they become free.
    pub missing: usize,
    /// The time in which a span should end.
    pub allowed: Option<Duration>,
    pub start: Hash,
    /// Where to get that state, unless the helper has it.
    pub source: Option<Source>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum News {
    Fetching,
    Building,
    /// It is simulating a window that is no span, on so many `threads`.
    Simulating {
        threads: usize,
    },
    /// It is simulating a span on so many `threads`, and has `done` this share of it.
    InSpan {
        done: f64,
        threads: usize,
    },
    Done(Box<Sample>),
}

impl News {
    /// Those of a `task` that is being simulated on these `cores`.
    pub(super) fn of(task: &WindowTask, cores: &CoreShare) -> Self {
        match task.is_span() {
            true => Self::InSpan { done: cores.progress(), threads: cores.held() },
            false => Self::Simulating { threads: cores.held() },
        }
    }
}

pub(super) fn send(stream: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    send_bytes(stream, &postcard::to_stdvec(message).map_err(io::Error::other)?)
}

pub(super) fn receive<T: DeserializeOwned>(stream: &mut impl Read) -> io::Result<T> {
    postcard::from_bytes(&receive_bytes(stream)?).map_err(io::Error::other)
}

/// A 64-bit length, then the bytes.
pub(super) fn send_bytes(stream: &mut impl Write, bytes: &[u8]) -> io::Result<()> {
    stream.write_all(&(bytes.len() as u64).to_le_bytes())?;
    stream.write_all(bytes).and_then(|()| stream.flush())
}

pub(super) fn receive_bytes(stream: &mut impl Read) -> io::Result<Vec<u8>> {
    let (mut length, mut bytes) = ([0; size_of::<u64>()], Vec::new());
    stream.read_exact(&mut length)?;
    let length = u64::from_le_bytes(length);
    let is_whole = stream.take(length).read_to_end(&mut bytes)? as u64 == length;
    is_whole.then_some(bytes).ok_or(io::ErrorKind::UnexpectedEof.into())
}
