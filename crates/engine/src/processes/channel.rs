//! A bidirectional message channel between two processes, over Unix sockets.
//!
//! Between subprocesses, each direction has a socket of its own. If one socket carried both, Linux
//! would wake a process that waits to read whenever its peer reads, only to signal that there is
//! room to write.

use std::io::{self, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::thread::{self, JoinHandle};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{SendFlags, send};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::wire;

pub(super) struct Channel {
    incoming: BufReader<UnixStream>,
    outgoing: UnixStream,
    buffer: Vec<u8>,
    /// The thread that is sending the rest of the last message, if the socket could not take all of
    /// it.
    writer: Option<JoinHandle<io::Result<()>>>,
}

impl Channel {
    pub fn new(incoming: UnixStream, outgoing: UnixStream) -> Self {
        Self { incoming: BufReader::new(incoming), outgoing, buffer: Vec::new(), writer: None }
    }

    /// Sends a message, and blocks while the socket is full. The peer must be about to read it.
    pub fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        wire::encode(message, &mut self.buffer)?;
        self.outgoing.write_all(&self.buffer)
    }

    /// Sends a message that the peer will only read later. If the socket is full, a background
    /// thread sends the rest, so that two processes can never deadlock by writing to each other.
    pub fn send_without_waiting(&mut self, message: &impl Serialize) -> io::Result<()> {
        if let Some(writer) = self.writer.take() {
            writer.join().expect("writing does not panic")?;
        }
        wire::encode(message, &mut self.buffer)?;
        let sent = match send(&self.outgoing, &self.buffer, SendFlags::DONTWAIT) {
            Err(rustix::io::Errno::AGAIN | rustix::io::Errno::INTR) => 0,
            sent => sent?,
        };
        if sent < self.buffer.len() {
            let (mut socket, rest) = (self.outgoing.try_clone()?, self.buffer.split_off(sent));
            self.writer = Some(thread::Builder::new().spawn(move || socket.write_all(&rest))?);
        }
        Ok(())
    }

    pub fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        wire::read(&mut self.incoming, &mut self.buffer)?;
        wire::decode(&self.buffer)
    }

    /// Waits up to one second for a message to arrive or for the peer to disconnect, and returns
    /// whether either happened.
    pub fn is_readable(&self) -> bool {
        let mut sockets = [PollFd::new(self.incoming.get_ref(), PollFlags::IN)];
        let second = Timespec { tv_sec: 1, tv_nsec: 0 };
        !self.incoming.buffer().is_empty() || poll(&mut sockets, Some(&second)) == Ok(1)
    }
}
