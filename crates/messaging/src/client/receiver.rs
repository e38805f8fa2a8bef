//! Receiving, across restarts.

use std::io::{self, ErrorKind};

use super::{Line, Nic};
use crate::protocol::{Incoming, OVERTAKEN, Reply, Request};

/// Takes each message in a host's inbox once, in order.
pub struct Receiver {
    line: Line,
    /// The last position that the caller has had.
    position: Option<u64>,
}

impl Receiver {
    /// Starts after `position`, or after the last that was acknowledged. The caller must be done
    /// with all up to `position`, because that is acknowledged too.
    pub fn new(nic: Nic, position: Option<u64>) -> Self {
        Self { line: Line { nic, client: None }, position }
    }

    /// Acknowledges all before, which the caller must be done with, and waits for the next.
    pub fn receive(&mut self) -> io::Result<Incoming> {
        self.line.persist(|client, is_new| {
            if is_new {
                client.request(&Request::Receive { after: self.position })?;
            }
            if let Some(position) = self.position {
                client.request(&Request::Acknowledge { position })?;
            }
            loop {
                match client.reply()? {
                    Reply::Receiving { after } => self.position = Some(after),
                    Reply::Message(message) => {
                        if crc32fast::hash(&message.payload) != message.checksum {
                            return Err(io::Error::new(
                                ErrorKind::InvalidData,
                                "a payload is corrupt",
                            ));
                        }
                        self.position = Some(message.position);
                        return Ok(message);
                    }
                    _ => {}
                }
            }
        })
    }

    /// Acknowledges all that was received, and waits until that is durable.
    pub fn finish(mut self) -> io::Result<()> {
        let Some(position) = self.position else { return Ok(()) };
        self.line.persist(|client, is_new| {
            if is_new {
                // The NIC then refuses to free a message that no client has been sent.
                client.request(&Request::Receive { after: Some(position) })?;
            }
            client.request(&Request::Acknowledge { position })?;
            loop {
                match client.reply() {
                    Ok(reply) if reply != (Reply::Acknowledged { position }) => {}
                    // Another client has freed more than this one was about to.
                    Err(error) if error.to_string().starts_with(OVERTAKEN) => return Ok(()),
                    ended => return ended.map(drop),
                }
            }
        })
    }
}
