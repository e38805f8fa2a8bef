//! Parcels: real bytes, which a live fabric carries in the packets of an ordinary message.
//!
//! A parcel arrives whole or not at all. If a NIC restarts, it may be lost or arrive twice.

use serde::{Deserialize, Serialize};

use crate::ids::{MessageId, NodeId, Priority};
use crate::units::Time;

/// Bytes for another host.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Parcel {
    /// Below 2⁶³, and unique among its host's parcels that have not ended.
    pub ticket: u64,
    /// Another host.
    pub dst: NodeId,
    /// Its packets' priority.
    pub priority: Priority,
    /// What it holds.
    pub bytes: Vec<u8>,
}

/// What keeps a NIC apart from the one that it replaces, of which it may remember nothing.
#[derive(Debug, Clone, Copy)]
pub struct Restart {
    /// No earlier than the last delivery of the one before.
    pub at: Time,
    /// Drawn afresh each time. Its connections are numbered from it.
    pub random: u32,
}

/// What a data packet carries in a live fabric.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Cargo {
    /// It belongs to a message of the scenario's load, which was posted at this time.
    Load(Time),
    Slice(Slice),
}

/// One packet's share of a parcel.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Slice {
    /// The parcel's place among its connection's messages.
    pub sequence: u64,
    /// This slice's place among the parcel's `count`.
    pub number: u64,
    pub count: u64,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

impl Parcel {
    pub(crate) fn id(&self) -> MessageId {
        MessageId(MessageId::LIMIT + self.ticket)
    }

    /// The ticket of the parcel that a record's message `id` stands for, if it is one.
    pub fn ticket_of(id: MessageId) -> Option<u64> {
        id.0.checked_sub(MessageId::LIMIT)
    }
}
