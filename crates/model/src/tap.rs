//! What a capture on one link would show. A tap only watches: it changes nothing in a run.

use serde::{Deserialize, Serialize};

use crate::ids::{NodeId, Priority, PrioritySet};
use crate::packet::Kind;
use crate::units::Bytes;

/// A frame that has crossed the tapped link.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum CapturedFrame {
    /// From one host to another.
    Packet(Headers),
    /// An 802.1Qbb frame.
    Pfc {
        /// The priorities that are to stop.
        pause: PrioritySet,
        /// Those that may go on.
        resume: PrioritySet,
    },
    /// What neighbours tell each other about links, routes and long pauses.
    Control,
}

/// What a packet's headers say.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Headers {
    /// What it is for.
    pub kind: Kind,
    /// The host that sent it.
    pub src: NodeId,
    /// The host that it is for.
    pub dst: NodeId,
    /// As [`crate::Fabric::qp_number`] gives it, the same in both directions.
    pub qp: u64,
    /// The UDP source port.
    pub entropy: u16,
    /// Data: where it starts in the connection's stream. ACK or NAK: what the receiver wants next.
    pub offset: Bytes,
    /// The whole frame, without preamble and gap.
    pub frame: Bytes,
    /// The class that it travels in on this link.
    pub priority: Priority,
    /// How many more switches it may cross.
    pub ttl: u8,
    /// Data: a switch marked it. ACK: the data was marked.
    pub is_marked: bool,
}
