//! Packets, and the other things that one node can send to another.

use serde::{Deserialize, Serialize};

use crate::control::Control;
use crate::ids::{MessageId, NodeId, PortId, Priority, PrioritySet, QpId};
use crate::message::{CompletionStatus, Dependency, Outcome, Subscribers};
use crate::prefetch::prefetch;
use crate::telemetry::Telemetry;
use crate::units::{Bytes, Duration, Time};
use crate::verbs::Fragment;

/// An event that is on its way to a node: a frame on a link, or an out-of-band event. Nodes
/// communicate in no other way.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Arrival {
    /// When the node is given the frame, which includes the latency of its pipeline. Only a PFC
    /// frame can arrive on a link at the same time as another frame.
    pub at: Time,
    /// The node that receives it.
    pub node: NodeId,
    /// The port on which it is received, or [`PortId::OUT_OF_BAND`].
    pub port: PortId,
    pub(crate) frame: Frame,
}

/// The contents of an [`Arrival`]. The large ones are boxed, so that a `Frame` is two words.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Frame {
    Packet(Box<Packet>),
    Pfc(PfcFrame),
    Control(Box<Control>),
    OutOfBand(Box<OutOfBandEvent>),
}

/// A RoCEv2 packet.
///
/// A packet fills exactly one cache line, and is not copied on its way. The receiver turns the same
/// allocation into the ACK. Fields that few packets need are in [`PacketExt`].
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(align(64))]
pub(crate) struct Packet {
    pub kind: Kind,
    pub src: NodeId,
    pub dst: NodeId,
    /// The QP, as numbered by the host that sends the data. Replies carry the same id.
    pub qp: QpId,
    /// The UDP source port, which switches hash to choose a path.
    pub entropy: u16,
    /// A byte offset in the QP's stream, which takes the place of a PSN. In a data packet it is
    /// where the packet starts. In an ACK or NAK it is the next byte that the receiver expects.
    pub offset: Bytes,
    /// When the data packet was sent, in nanoseconds modulo 2³². Its ACK echoes this, which gives
    /// the sender an RTT sample.
    pub stamp: u32,
    pub frame_bytes: u16,
    pub priority: Priority,
    pub ttl: u8,
    /// In a data packet, whether a switch has set ECN's CE mark. An ACK echoes the mark of its
    /// data.
    pub is_marked: bool,
    /// In a data packet, the AckReq bit, which asks for an ACK at once. It is always set unless
    /// receivers coalesce ACKs.
    pub ack_request: bool,
    /// In an ACK, how many packets it covers besides the one that caused it.
    pub coalesced: u16,
    /// In an ACK, the packets that wait beyond a gap. See `nic/selective_ack.rs`.
    pub early: EarlyPackets,
    /// Whether the packet is known not to be [`Urgent`], so that a switch need not read its extension.
    /// A reply inherits this. It is only a hint, so it is not serialised.
    #[serde(skip)]
    pub is_routine: bool,
    /// Whether the packet is known to be the last of its message, or the reply to that. It is only a
    /// hint for prefetching.
    #[serde(skip)]
    pub ends_message: bool,
    /// In-band telemetry (INT), if the scheme needs it. Switches write it into the data packet, and
    /// the ACK echoes it.
    pub telemetry: Option<Box<Telemetry>>,
    pub ext: Option<Box<PacketExt>>,
}

/// How many full packets lie between an ACK's offset and each of the packets that it reports selectively, or
/// zero for none. The first is the packet that caused the ACK.
pub(crate) type EarlyPackets = [u16; 4];

/// The type of a packet.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// Carries part of a message.
    Data,
    /// Acknowledges everything in the QP's stream before `offset`.
    Ack,
    /// Reports a gap in the QP's stream, which begins at `offset`.
    Nak,
    /// A congestion notification packet, which tells the sender that data arrived with an ECN mark.
    Cnp,
    /// Asks the receiver for credit, under a receiver-driven scheme. It carries a `CreditDemand`.
    Request,
    /// Grants credit up to `offset`. Its `stamp` is how many nanoseconds the next grant may take.
    Grant,
    /// The headers of the data packet at `offset`, whose payload a switch has cut off. It carries a
    /// `TrimInfo`.
    Trimmed,
    /// The NACK that answers a trimmed packet. Unlike a NAK, it asks for the one packet at `offset`
    /// and acknowledges nothing. It echoes the packet's `TrimInfo`, timestamp and ECN mark.
    TrimNack,
}

impl Kind {
    /// Whether packets of this type serve only congestion control. They are not counted among a
    /// run's link transmissions.
    pub fn is_control(self) -> bool {
        matches!(self, Self::Cnp | Self::Request | Self::Grant)
    }
}

/// The fields that few packets need. Keeping them out of [`Packet`] lets that fit one cache line.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct PacketExt {
    /// Present on the last packet of a message.
    pub trailer: Option<MessageTrailer>,
    /// If the sender has abandoned messages, the offset at which the stream continues after them.
    /// The receiver skips ahead to it.
    pub skip_to: Bytes,
    /// The offsets of a selective acknowledgement that does not fit in [`Packet::early`].
    pub early: Option<Bytes>,
    pub also_early: Vec<Bytes>,
    /// The packet's original priority, if the watchdog has moved it to the escape class.
    pub escaped_from: Option<Priority>,
    /// How much credit the sender has and wants, if the scheme is receiver-driven.
    pub demand: CreditDemand,
    /// On the data packets of a work request.
    pub payload: Option<Box<Fragment>>,
    /// Present on the packets of an urgent work request, on the keepalives of any work request, and
    /// on the replies to both.
    pub urgent: Option<Urgent>,
    /// Present on a probe, which carries no data, and on the reply to one unless that is a plain
    /// ACK.
    pub probe: Option<QpProbe>,
    /// Present on a trimmed packet, and on the NACK that answers it.
    pub trim: Option<TrimInfo>,
    /// How long a slow receiver took for this packet, if the scheme needs that. Its ACK echoes it.
    pub host_time: Duration,
}

/// Marks a packet that no traffic can hold up or crowd out, like those of InfiniBand's management
/// lane. Whatever its priority, it takes no buffer, ignores pauses and goes ahead of all data.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Urgent {
    /// On a keepalive and its answer, the lossless priorities that the QP depends on. The packet is
    /// discarded where a fault has stopped one of them. See `nic/qp/keepalive.rs`.
    pub watched: PrioritySet,
    /// On a keepalive, the payload of the packets that it stands for. Bit errors strike it as if it had that.
    pub payload_of_data: Bytes,
    pub detour: Detour,
    /// The port by which it entered each switch of its detour, from the one where it left its path.
    pub trail: Vec<PortId>,
}

/// Whether a keepalive has left its path to find out why that is paused. See `switch/urgent.rs`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Detour {
    /// It is on its path.
    #[default]
    None,
    /// It is following the pauses of this priority towards their cause.
    Following(Priority),
    /// It has found that they will end, and is going back to where it left its path.
    Returning(Priority),
}

/// What the headers of a trimmed packet say about the trim.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TrimInfo {
    /// The size of the frame before it was trimmed, which the UDP length still gives.
    pub original_frame_bytes: u16,
    /// Whether the packet was trimmed at the port that leads to its receiver. No other path could
    /// have avoided that queue.
    pub is_last_hop: bool,
}

/// The question that a sender asks, with an empty packet, after an RTO. See `nic/qp/probe.rs`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum QpProbe {
    /// Asks whether all the data sent so far has arrived. This probe queues behind that data.
    Loss,
    /// Asks whether the path and the receiver still work. This probe bypasses the data's queues.
    Keepalive,
    /// Asks whether another entropy value would get data and ACKs through. See
    /// `nic/qp/path_search.rs`.
    Path,
    /// Is never asked. It marks the answer to the last packet of a message that the receiver cannot
    /// take yet, like RDMA's RNR NAK. See `runner/resumption.rs`.
    NotReady,
    /// Asks whether a plane still leads to the receiver. It bypasses the data's queues as a keepalive
    /// does, but gives no message more time. See `nic/qp/spraying.rs`.
    Plane,
    /// Measures the round trip for the QP's scheme, and is sent whenever that asks. It queues behind
    /// the QP's data, and its answer travels as an ACK does.
    Rtt,
}

/// A sender's credit and backlog under a receiver-driven scheme, as offsets in its QP's stream.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct CreditDemand {
    /// The sender needs no grant for anything before this offset.
    pub held: Bytes,
    /// The sender asks for credit up to this offset.
    pub wanted: Bytes,
}

/// What the last packet of a message tells the receiver, so that it can deliver the message.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct MessageTrailer {
    pub id: MessageId,
    /// The message's sequence number (MSN) within its QP, counted from 0.
    pub sequence: u64,
    pub subscribers: Subscribers,
}

/// A PFC frame (IEEE 802.1Qbb), which carries XOFF for the priorities in `pause` and XON for those
/// in `resume`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PfcFrame {
    pub pause: PrioritySet,
    pub resume: PrioritySet,
}

/// A notification from one host to another that does not cross the fabric. It stands for the
/// coordination that applications do over a separate network, or for a transfer in a scale-up domain.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum OutOfBandEvent {
    /// Tells a host that a dependency for which it waits has succeeded or failed.
    DependencyResolved(Dependency, CompletionStatus),
    /// Tells a message's destination that the source has given up on it. Only the destination knows
    /// whether the message arrived all the same. The second field is the source and its QP, or
    /// `None` if the message was never sent.
    MessageAbandoned(MessageTrailer, Option<(NodeId, QpId)>),
    /// Tells a message's destination that the source has its last ACK. It is sent only if
    /// `dependencies.receiver_learns` asks for it.
    MessageAcked(MessageTrailer),
    /// A step of a transfer inside a scale-up domain. It takes the domain's latency, and not
    /// [`crate::Fabric::out_of_band_delay`].
    Transfer(TransferEvent),
    /// Tells the destination of a coarse unit that it has arrived, or has failed. A clear-to-send inside a
    /// scale-up domain arrives in this way too.
    UnitEnded(Outcome),
}

/// An out-of-band event on its way to a host. Unlike an [`Arrival`], it needs no allocation.
#[derive(Debug, Clone)]
pub struct HostEvent {
    /// When the host handles it.
    pub at: Time,
    /// The host.
    pub host: NodeId,
    pub(crate) event: OutOfBandEvent,
}

impl From<HostEvent> for Arrival {
    #[inline(never)]
    fn from(HostEvent { at, host, event }: HostEvent) -> Self {
        Self { at, node: host, port: PortId::OUT_OF_BAND, frame: Frame::OutOfBand(Box::new(event)) }
    }
}

/// What one end of a transfer inside a scale-up domain tells the other. Events of one instant are
/// handled in the order of these fields, which for one connection is the order that they were sent in.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct TransferEvent {
    pub from: NodeId,
    /// The connection, as numbered by the host that sends the data.
    pub qp: QpId,
    /// The message's sequence number within that connection.
    pub sequence: u64,
    pub step: TransferStep,
}

/// How far a transfer inside a scale-up domain has got.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum TransferStep {
    /// The first byte has been sent. A message that `is_tallied` gets a [`Receipt`] in place of a record.
    Begin { trailer: MessageTrailer, bytes: Bytes, is_tallied: bool },
    /// The last byte has been sent.
    End,
    /// The sender has given up. Only the receiver knows whether a message that had begun was
    /// delivered all the same.
    Abandon { trailer: MessageTrailer, has_begun: bool },
    /// The message has been delivered.
    Ack(Option<Receipt>),
}

/// Tells a sender which message was delivered, and when.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub id: MessageId,
    pub at: Time,
}

impl Arrival {
    /// Makes the arrival of a PFC frame that names no priority, and so has no effect. It is for
    /// testing code that transports arrivals.
    pub fn empty_pfc(at: Time, node: NodeId, port: PortId) -> Self {
        let frame = PfcFrame::default();
        Self { at, node, port, frame: Frame::Pfc(frame) }
    }

    /// Whether this is a PFC frame, which bypasses the pipelines and so may overtake other frames.
    pub fn is_pfc(&self) -> bool {
        matches!(self.frame, Frame::Pfc(_))
    }

    /// Whether this is an update of CBFC's credits, which the next frame may follow sooner than it can any other.
    pub fn is_credit_update(&self) -> bool {
        matches!(&self.frame, Frame::Control(it) if matches!(**it, Control::CreditsFreed { .. }))
    }

    /// Starts loading the contents of an out-of-band event into the CPU cache.
    #[inline]
    pub fn prefetch(&self) {
        if let Frame::OutOfBand(event) = &self.frame {
            prefetch(&**event);
        }
    }
}

impl Packet {
    /// Starts loading the INT that this reply echoes to the sender. The data has usually passed as many
    /// switches as its reply, which arrives with this `ttl`.
    #[inline(always)]
    pub(crate) fn prefetch_echoed_int(&self, ttl: u8) {
        if let Some(telemetry) = &self.telemetry {
            let last_hop = usize::from((Self::INITIAL_TTL - 1).wrapping_sub(ttl));
            // These slots are in all the cache lines that so many hops take.
            for hop in [0, last_hop / 2, last_hop] {
                prefetch(telemetry.slot_of(hop));
            }
        }
    }

    /// Returns the kind of probe, if this packet is a QP's probe or the reply to one.
    #[inline(always)]
    pub(crate) fn probe(&self) -> Option<QpProbe> {
        self.ext.as_ref()?.probe
    }

    /// Returns whether a slow receiver must keep this packet in its buffer until its turn comes. A
    /// keepalive is there to overtake queued data, so it never waits.
    pub(crate) fn waits_at_slow_receiver(&self) -> bool {
        self.kind == Kind::Data && !self.is_urgent() && !self.overtakes_data()
    }

    /// Returns whether this is a probe that bypasses the data's queues, in both directions.
    pub(crate) fn overtakes_data(&self) -> bool {
        matches!(self.probe(), Some(QpProbe::Keepalive | QpProbe::Plane))
    }

    /// Returns the time since this packet's [`Self::stamp`], in whole nanoseconds.
    #[inline(always)]
    pub(crate) fn age(&self, now: Time) -> Duration {
        Duration::from_nanos(self.age_in_nanos(now).into())
    }

    #[inline(always)]
    pub(crate) fn age_in_nanos(&self, now: Time) -> u32 {
        (now.as_nanos() as u32).wrapping_sub(self.stamp)
    }

    /// Returns whether this packet is [`Urgent`].
    #[inline(always)]
    pub(crate) fn is_urgent(&self) -> bool {
        !self.is_routine && self.ext.as_ref().is_some_and(|ext| ext.urgent.is_some())
    }

    /// Returns whether this is a keepalive, or the answer to one, that is following a pause.
    #[inline(always)]
    pub(crate) fn is_on_detour(&self) -> bool {
        let urgent = self.ext.as_ref().and_then(|ext| ext.urgent.as_ref());
        urgent.is_some_and(|it| matches!(it.detour, Detour::Following(_)))
    }

    /// Returns [`Urgent::watched`], which is empty for any other packet.
    pub(crate) fn watched(&self) -> PrioritySet {
        let urgent = self.ext.as_ref().and_then(|ext| ext.urgent.as_ref());
        urgent.map(|it| it.watched).unwrap_or_default()
    }

    /// Returns an ordinary reply of this `kind` to this packet.
    #[inline(always)]
    pub(crate) fn reply(
        &self,
        kind: Kind,
        offset: Bytes,
        frame: Bytes,
        priority: Priority,
    ) -> Self {
        Self {
            kind,
            src: self.dst,
            dst: self.src,
            offset,
            frame_bytes: frame.0 as u16,
            priority,
            ttl: Self::INITIAL_TTL,
            telemetry: None,
            ext: self.ext_of_reply(),
            ..*self
        }
    }

    /// Returns the extension that an ordinary reply to this packet has: none, unless it is urgent.
    #[inline(always)]
    pub(crate) fn ext_of_reply(&self) -> Option<Box<PacketExt>> {
        let &PacketExt { ref urgent, host_time, .. } = self.ext.as_deref()?;
        (urgent.is_some() || host_time > Duration::ZERO).then(|| {
            Box::new(PacketExt { urgent: urgent.clone(), host_time, ..PacketExt::default() })
        })
    }

    /// Returns what is known of the trim, if this packet was trimmed or is the NACK of one that was.
    pub(crate) fn trim_info(&self) -> Option<TrimInfo> {
        self.ext.as_ref()?.trim
    }

    /// The TTL with which every packet starts.
    pub const INITIAL_TTL: u8 = 64;

    /// Returns the priority that the sender gave this packet, even if it is now in the escape
    /// class.
    pub fn original_priority(&self) -> Priority {
        self.ext.as_ref().and_then(|ext| ext.escaped_from).unwrap_or(self.priority)
    }

    /// Restores the priority that this packet had before the watchdog moved it to the escape class.
    pub fn leave_escape_class(&mut self) {
        let own = self.ext.as_mut().and_then(|ext| ext.escaped_from.take());
        self.priority = own.expect("it was noted when the packet escaped");
    }

    /// Returns the size of the packet's frame, without the preamble and the inter-frame gap.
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
