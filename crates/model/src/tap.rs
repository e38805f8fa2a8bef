//! Packet capture. The frames on the link that [`crate::Fabric::tap`] names are recorded in this
//! form, from which a pcap file can be written. Capturing does not change a run.

use serde::{Deserialize, Serialize};

use crate::ids::{NodeId, Priority, PrioritySet};
use crate::packet::Kind;
use crate::units::Bytes;

/// A frame that has crossed the tapped link.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum CapturedFrame {
    /// A RoCEv2 packet from one host to another.
    Packet(Headers),
    /// A PFC frame (IEEE 802.1Qbb).
    Pfc {
        /// The priorities for which the frame is an XOFF.
        pause: PrioritySet,
        /// The priorities for which the frame is an XON.
        resume: PrioritySet,
    },
    /// A control frame between neighbours, about links, routes or long pauses.
    Control,
}

/// The header fields of a captured packet.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Headers {
    /// The type of the packet.
    pub kind: Kind,
    /// The source host.
    pub src: NodeId,
    /// The destination host.
    pub dst: NodeId,
    /// The QP, as [`crate::Fabric::qp_number`] numbers it. It is the same in both directions.
    pub qp: u64,
    /// The UDP source port.
    pub entropy: u16,
    /// A byte offset in the QP's stream. In a data packet it is where the packet starts. In an ACK
    /// or NAK it is the next byte that the receiver expects.
    pub offset: Bytes,
    /// The size of the frame, without the preamble and the inter-frame gap.
    pub frame: Bytes,
    /// The packet's priority on this link, which may be the escape class.
    pub priority: Priority,
    /// How many more switches the packet may cross.
    pub ttl: u8,
    /// In a data packet, whether a switch has set ECN's CE mark. An ACK echoes the mark of its
    /// data.
    pub is_marked: bool,
    /// In a data packet, the AckReq bit.
    pub ack_request: bool,
    /// Whether it is a loss probe or a keepalive, which has no payload, or the reply to one.
    pub is_probe: bool,
}
