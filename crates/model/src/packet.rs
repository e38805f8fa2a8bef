//! What crosses a link.

use serde::{Deserialize, Serialize};

use crate::control::Control;
use crate::ids::{MessageId, NodeId, PortId, Priority, PrioritySet, QpId};
use crate::message::{CompletionStatus, Dependency, Subscribers};
use crate::prefetch::{prefetch, prefetch_if};
use crate::telemetry::Telemetry;
use crate::units::{Bytes, Time};
use crate::verbs::Payload;

/// Something that reaches a node. This is all that nodes ever tell each other.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Arrival {
    /// When its last bit arrives. No two arrive on one link at the same time.
    pub at: Time,
    /// Where.
    pub node: NodeId,
    /// On which port.
    pub port: PortId,
    pub(crate) frame: Frame,
}

/// Every kind is boxed, so that a frame passes from hand to hand in two registers.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Frame {
    Packet(#[serde(deserialize_with = "crate::reuse::packet")] Box<Packet>),
    Pfc(Box<PfcFrame>),
    Control(Box<Control>),
    OutOfBand(Box<OutOfBandEvent>),
}

/// A RoCEv2 packet. It stays in one cache line from its sender to its receiver, and comes back in
/// it as the ACK. What few packets carry lives in the ext.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(align(64))]
pub(crate) struct Packet {
    pub kind: Kind,
    pub src: NodeId,
    pub dst: NodeId,
    /// Numbered by the host that sends the data.
    pub qp: QpId,
    /// The UDP source port, which switches hash to choose a path.
    pub entropy: u16,
    /// Data: where it starts in the connection's stream. ACK or NAK: what the receiver wants next.
    pub offset: Bytes,
    /// When the data packet left, in nanoseconds, wrapping. Its ACK echoes this.
    pub stamp: u32,
    pub frame_bytes: u16,
    pub priority: Priority,
    pub ttl: u8,
    /// Data: a switch marked it. ACK: the data was marked.
    pub is_marked: bool,
    /// If the scheme needs it: written on the way out, and echoed by the ACK.
    #[serde(deserialize_with = "crate::reuse::telemetry")]
    pub telemetry: Option<Box<Telemetry>>,
    pub ext: Option<Box<PacketExt>>,
}

/// What a packet is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// Carries part of a message.
    Data,
    /// Says how far a stream has arrived in order.
    Ack,
    /// Says where it has a gap.
    Nak,
    /// Tells of a packet that arrived marked.
    Cnp,
    /// Asks for credit, with a `CreditDemand`.
    Request,
    /// Gives credit up to `offset`. Its `stamp` is how many nanoseconds the next may take.
    Grant,
}

impl Kind {
    /// Whether it only serves congestion control, and so does not count as a link transmission.
    pub fn is_control(self) -> bool {
        matches!(self, Self::Cnp | Self::Request | Self::Grant)
    }
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct PacketExt {
    /// On the last packet of a message.
    pub trailer: Option<MessageTrailer>,
    /// Where the stream goes on after messages that the sender has given up.
    pub skip_to: Bytes,
    /// On an ACK: the offset of the packet that it answers, if that was kept ahead of its turn.
    pub early: Option<Bytes>,
    /// The priority that it had before the watchdog moved it to the escape class.
    pub escaped_from: Option<Priority>,
    /// If the scheme uses credit.
    pub demand: CreditDemand,
    /// On the data packets of a work request, and on all data packets if NICs can restart.
    pub payload: Option<Box<Payload>>,
    /// On a probe, which carries no data, and on the answer to one unless that is a plain ACK.
    pub probe: Option<QpProbe>,
}

/// What a sender asks with an empty packet after a timeout. See `nic/qp/probe.rs`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum QpProbe {
    /// Whether all that it has sent has arrived. This probe waits in the same queues as the data.
    Loss,
    /// Whether the path and the receiver still work. This probe passes the data's queues.
    Keepalive,
}

/// A sender's credit and backlog, as places in its stream.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct CreditDemand {
    /// It needs no grant for anything before this.
    pub held: Bytes,
    pub wanted: Bytes,
}

/// What a receiver must know to hand a message over.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct MessageTrailer {
    pub id: MessageId,
    /// Its place among its connection's messages, from 0.
    pub sequence: u64,
    pub subscribers: Subscribers,
}

/// An 802.1Qbb frame: these priorities are to stop, and those may go on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PfcFrame {
    pub pause: PrioritySet,
    pub resume: PrioritySet,
}

/// News that applications pass to each other outside the fabric.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum OutOfBandEvent {
    /// From where a dependency happened to a host that waits for it.
    DependencyResolved(Dependency, CompletionStatus),
    /// From a message's source to its destination, which alone knows whether it arrived after all.
    /// A message that was never sent has no connection.
    MessageAbandoned(MessageTrailer, Option<(NodeId, QpId)>),
}

impl Arrival {
    /// A pause frame that asks for nothing, for tests of what carries arrivals.
    pub fn empty_pfc(at: Time, node: NodeId, port: PortId) -> Self {
        let frame = PfcFrame { pause: PrioritySet::EMPTY, resume: PrioritySet::EMPTY };
        Self { at, node, port, frame: Frame::Pfc(Box::new(frame)) }
    }

    /// Starts loading its packet into the cache.
    #[inline]
    pub fn prefetch(&self) {
        if let Frame::Packet(packet) = &self.frame {
            prefetch(&**packet);
        }
    }

    /// Once that has come, starts loading where a switch will stamp it.
    #[inline(always)]
    pub fn prefetch_int_slot(&self) {
        if let Frame::Packet(packet) = &self.frame
            && let Some(telemetry) = &packet.telemetry
        {
            let hop = Packet::INITIAL_TTL.wrapping_sub(packet.ttl);
            prefetch_if(packet.kind == Kind::Data, &telemetry.path);
            prefetch_if(packet.kind == Kind::Data, telemetry.slot_of(hop.into()));
        }
    }

    /// Or else all the telemetry that it brings back to its sender.
    #[inline(always)]
    pub fn prefetch_echoed_int(&self) {
        if let Frame::Packet(packet) = &self.frame
            && let Some(telemetry) = &packet.telemetry
        {
            let places = [0, 2, 4].map(|hop| telemetry.slot_of(hop));
            places.into_iter().for_each(|place| prefetch_if(packet.kind != Kind::Data, place));
        }
    }
}

impl Packet {
    /// What it asks or answers, if it is a probe or the answer to one.
    #[inline(always)]
    pub(crate) fn probe(&self) -> Option<QpProbe> {
        self.ext.as_ref()?.probe
    }

    /// The TTL with which every packet starts.
    pub const INITIAL_TTL: u8 = 64;

    /// The priority that its sender gave it.
    pub fn original_priority(&self) -> Priority {
        self.ext.as_ref().and_then(|ext| ext.escaped_from).unwrap_or(self.priority)
    }

    /// Takes back the priority that it had before the watchdog moved it to the escape class.
    pub fn leave_escape_class(&mut self) {
        let own = self.ext.as_mut().and_then(|ext| ext.escaped_from.take());
        self.priority = own.expect("it was noted when the packet escaped");
    }

    /// Its size in a buffer, without preamble and gap.
    pub fn frame(&self) -> Bytes {
        Bytes(self.frame_bytes.into())
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_packet_fills_one_cache_line_and_an_arrival_half_of_one() {
        assert_eq!((size_of::<super::Packet>(), size_of::<super::Arrival>()), (64, 32));
    }
}
