//! What a client and its NIC say to each other. docs/client-protocol.md is the reference.

pub(crate) mod greeting;
mod text;

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use text::{check_key, token_as_carried};

/// How the `error` begins that a receiver gets if another client has freed its next message.
pub(crate) const OVERTAKEN: &str = "the inbox has been acknowledged up to";

/// A message to send.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Outgoing {
    /// Its name among all that its host sends. Sending it again under that name does nothing.
    pub key: String,
    /// The host that it is for.
    pub dst: u32,
    /// From 0 to 7.
    pub priority: u8,
    /// Any bytes.
    pub payload: Bytes,
}

impl Outgoing {
    /// The payload's CRC-32.
    pub fn checksum(&self) -> u32 {
        crc32fast::hash(&self.payload)
    }
}

/// A message from a host's inbox.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Incoming {
    /// Its place in the inbox, from 1.
    pub position: u64,
    /// The host that sent it.
    pub src: u32,
    /// From 0 to 7.
    pub priority: u8,
    /// Its place, from 0, among those with the same source, destination and priority.
    pub sequence: u64,
    /// What its sender called it.
    pub key: String,
    /// The payload's CRC-32, as the sender's NIC found it.
    pub checksum: u32,
    /// The sender's bytes.
    pub payload: Bytes,
}

/// How a message ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// It is on the receiver's disk, once.
    Delivered,
    /// No receipt came in time. It arrives once or not at all.
    Failed,
}

impl fmt::Display for Outcome {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(if *self == Self::Delivered { "delivered" } else { "failed" })
    }
}

/// What a NIC knows of a key.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum State {
    /// It was never accepted.
    Unknown,
    /// It is accepted and under way.
    Pending,
    /// It has ended.
    Ended(Outcome),
}

/// From a client, once it has been welcomed.
#[derive(Debug, Clone, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Request {
    /// Send this, unless its key is known, and say what becomes of it.
    Send(Outgoing),
    /// Say what is known of this key.
    Status { key: String },
    /// Hand over the inbox after this position, or after the last that was acknowledged.
    Receive { after: Option<u64> },
    /// Free the inbox up to this position.
    Acknowledge { position: u64 },
}

/// From a NIC.
#[derive(Debug, Clone, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Reply {
    /// The message is durable, and has this number on its stream.
    Accepted { key: String, sequence: u64 },
    /// An accepted message has ended.
    Ended { key: String, sequence: u64, outcome: Outcome },
    /// The message will not be sent.
    Refused { key: String, reason: String },
    /// Answers `Status`.
    Status { key: String, state: State },
    /// The messages after this position follow.
    Receiving { after: u64 },
    /// The next message in the inbox.
    Message(Incoming),
    /// The inbox is durably freed up to this position.
    Acknowledged { position: u64 },
    /// The client has done wrong, and the connection ends.
    Error(String),
}

impl Request {
    /// The bytes that follow its line.
    pub fn payload(&self) -> &[u8] {
        if let Self::Send(message) = self { &message.payload } else { &[] }
    }
}

impl Reply {
    /// The bytes that follow its line.
    pub fn payload(&self) -> &[u8] {
        if let Self::Message(message) = self { &message.payload } else { &[] }
    }
}
