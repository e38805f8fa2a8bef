//! What the run's record says of clients' messages.
//!
//! It is part of the durable state, so that it is replicated with it, and a NIC that loses its disk
//! takes no rows out of the record.

use serde::{Deserialize, Serialize};

use super::{Message, StreamId};
use crate::protocol::Outcome;

/// One message, as one of its two ends saw it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryEntry {
    /// When the message entered the inbox, or ended. For one that is pending, when it was accepted.
    pub at_ns: u64,
    /// The same at both ends, and no other message's in the fabric.
    pub id: u64,
    /// The host at the other end.
    pub peer: u32,
    /// From 0 to 7.
    pub priority: u8,
    /// Its place, from 0, among those with the same source, destination and priority.
    pub sequence: u64,
    /// The size of its payload.
    pub bytes: u64,
    /// Which end this host is.
    pub role: Role,
}

/// What a host had to do with a message.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// The message entered this host's inbox.
    Receiver,
    /// This host accepted the message from a client.
    Sender {
        /// When it did so.
        started_ns: u64,
        /// How the message ended, if it has.
        outcome: Option<Outcome>,
    },
}

impl HistoryEntry {
    pub(super) fn new(stream: StreamId, message: &Message, role: Role, at_ns: u64) -> Self {
        Self {
            at_ns,
            id: message.id,
            peer: stream.peer,
            priority: stream.priority,
            sequence: message.sequence,
            bytes: message.payload.len() as u64,
            role,
        }
    }
}
