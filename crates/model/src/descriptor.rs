//! A packet on its way, with a copy of the header fields that switches read.
//!
//! A packet is a cache line of its own, which no switch has seen before. So inboxes and queues hold a
//! *descriptor*, as a switch chip's do, and a switch forwards most packets without touching them.

use std::hint::select_unpredictable;
use std::ops::Deref;

use serde::{Deserialize, Serialize};

use crate::ids::{NodeId, Priority, QpId};
use crate::packet::{Kind, Packet, PacketExt};
use crate::random::mix;
use crate::telemetry::Telemetry;
use crate::units::Bytes;

const SRC_SHIFT: u32 = 40;
const DST_SHIFT: u32 = 16;

const TTL_SHIFT: u32 = 16;
const CLASS_SHIFT: u32 = 24;
const PRIORITY_BITS: u8 = 0xf;
const IS_SPECIAL: u8 = 0x10;
const IS_OR_WAS_DATA: u64 = 1 << 29;
const IS_DATA: u64 = 1 << 30;
const COUNTS_AS_TRANSMISSION: u64 = 1 << 31;
const QP_SHIFT: u32 = 32;

/// A packet and its [`Header`]. The packet's own TTL is out of date until it is [opened](Self::open).
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(from = "Box<Packet>", into = "Box<Packet>")]
pub(crate) struct Descriptor {
    pub header: Header,
    packet: Box<Packet>,
}

/// What a switch needs of a packet. It is packed by hand, so that it is moved as two words.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Header {
    flow: Flow,
    /// From the low bits up: the frame's size, the TTL, the class, three flags and the QP.
    rest: u64,
}

/// A packet's source, destination and entropy, in the form that the ECMP hash takes.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Flow(u64);

/// A packet's priority, and whether it is *special*: urgent, or a probe. One comparison of classes thus tells
/// whether a port can treat a packet in its usual way.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Class(u8);

/// A sender, its QP and a priority.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Connection(pub u64);

impl Connection {
    /// The connection of no packet.
    pub const NONE: Self = Self(u64::MAX);

    pub fn parts(self) -> (NodeId, QpId, Priority) {
        let (qp, priority) = (self.0 >> (QP_SHIFT - CLASS_SHIFT), self.0 as u8 & PRIORITY_BITS);
        (Flow(self.0).src(), QpId(qp as u32), Priority::of_class(priority))
    }
}

impl Class {
    /// The class of no packet.
    pub const NONE: Self = Self(u8::MAX);

    /// Returns the class of the packets of `priority` that are not special.
    pub fn ordinary(priority: Priority) -> Self {
        Self(priority.into())
    }
}

impl Flow {
    #[inline(always)]
    pub fn new(src: NodeId, dst: NodeId, entropy: u16) -> Self {
        Self(u64::from(src.0) << SRC_SHIFT | u64::from(dst.0) << DST_SHIFT | u64::from(entropy))
    }

    #[inline(always)]
    pub fn src(self) -> NodeId {
        NodeId((self.0 >> SRC_SHIFT) as u32)
    }

    #[inline(always)]
    pub fn dst(self) -> NodeId {
        NodeId((self.0 >> DST_SHIFT) as u32 % NodeId::LIMIT)
    }

    pub fn entropy(self) -> u16 {
        self.0 as u16
    }

    /// Returns the flow's ECMP hash at a switch with this `key`.
    #[inline(always)]
    pub fn seeded_hash(self, key: u64) -> u32 {
        mix(self.0 ^ key) as u32
    }
}

impl Header {
    #[inline(always)]
    fn of(packet: &Packet) -> Self {
        let is_special = |ext: &PacketExt| ext.urgent.is_some() || ext.probe.is_some();
        let is_special = !packet.is_routine && packet.ext.as_deref().is_some_and(is_special);
        let class = u8::from(packet.priority) | if is_special { IS_SPECIAL } else { 0 };
        let flags = match packet.kind {
            Kind::Data => IS_DATA | IS_OR_WAS_DATA | COUNTS_AS_TRANSMISSION,
            Kind::Trimmed => IS_OR_WAS_DATA | COUNTS_AS_TRANSMISSION,
            kind if kind.is_control() => 0,
            _ => COUNTS_AS_TRANSMISSION,
        };
        Self {
            flow: Flow::new(packet.src, packet.dst, packet.entropy),
            rest: u64::from(packet.frame_bytes)
                | u64::from(packet.ttl) << TTL_SHIFT
                | u64::from(class) << CLASS_SHIFT
                | flags
                | u64::from(packet.qp.0) << QP_SHIFT,
        }
    }

    #[inline(always)]
    pub fn flow(self) -> Flow {
        self.flow
    }

    #[inline(always)]
    pub fn qp(self) -> QpId {
        QpId((self.rest >> QP_SHIFT) as u32)
    }

    /// See [`Packet::frame`].
    #[inline(always)]
    pub fn frame(self) -> Bytes {
        Bytes((self.rest as u16).into())
    }

    #[inline(always)]
    pub fn ttl(self) -> u8 {
        (self.rest >> TTL_SHIFT) as u8
    }

    /// Takes one off the TTL, unless it is zero.
    #[inline(always)]
    pub fn count_hop(&mut self) {
        if self.ttl() > 0 {
            self.spend_hop();
        }
    }

    /// Takes one off a TTL that is not zero.
    #[inline(always)]
    pub fn spend_hop(&mut self) {
        self.rest -= 1 << TTL_SHIFT;
    }

    /// Returns the sender, its QP and the priority in one word, which orders them in that way.
    #[inline(always)]
    pub fn connection(self) -> Connection {
        let qp_and_priority = self.rest >> CLASS_SHIFT & !u64::from(!PRIORITY_BITS);
        Connection(self.flow.0 >> SRC_SHIFT << SRC_SHIFT | qp_and_priority)
    }

    #[inline(always)]
    pub fn class(self) -> Class {
        Class((self.rest >> CLASS_SHIFT) as u8 & (PRIORITY_BITS | IS_SPECIAL))
    }

    #[inline(always)]
    pub fn priority(self) -> Priority {
        Priority::of_class(self.class().0 & PRIORITY_BITS)
    }

    /// Whether the packet has this `priority`, is not special, and will have a TTL left after this hop.
    #[inline(always)]
    pub fn is_ordinary(self, priority: Priority) -> bool {
        // The class is just above the TTL, so one comparison tests both.
        let (least, both) =
            (u32::from(Class::ordinary(priority).0) << 8 | 2, self.rest as u32 >> TTL_SHIFT);
        (both & (u32::from(PRIORITY_BITS | IS_SPECIAL) << 8 | 0xff)).wrapping_sub(least) < 254
    }

    /// Whether the packet is urgent, or a probe.
    #[inline(always)]
    pub fn is_special(self) -> bool {
        self.class().0 & IS_SPECIAL != 0
    }

    /// Whether the packet is of [`Kind::Data`].
    #[inline(always)]
    pub fn is_data(self) -> bool {
        self.rest & IS_DATA != 0
    }

    /// Whether the packet is of [`Kind::Data`], or was before it was trimmed.
    pub fn is_or_was_data(self) -> bool {
        self.rest & IS_OR_WAS_DATA != 0
    }

    /// Starts loading the telemetry that the next switch will write, if this is the header of a data `packet`.
    #[inline(always)]
    pub fn prefetch_telemetry_of(self, packet: &Packet) {
        // Other packets are not in the cache, and which it is cannot be predicted.
        let telemetry = select_unpredictable(self.is_data(), &packet.telemetry, &None);
        let hop = Packet::INITIAL_TTL.wrapping_sub(self.ttl());
        Telemetry::prefetch_for_hop(telemetry.as_deref(), hop.into());
    }

    /// Whether the packet counts among a run's link transmissions. See [`Kind::is_control`].
    #[inline(always)]
    pub fn counts_as_transmission(self) -> bool {
        self.rest & COUNTS_AS_TRANSMISSION != 0
    }
}

impl Descriptor {
    /// Returns the descriptor of a new `packet`, which `store` boxes. Its header is made without reading the box.
    #[inline(always)]
    pub fn new(packet: Packet, store: impl FnOnce(Packet) -> Box<Packet>) -> Self {
        Self { header: Header::of(&packet), packet: store(packet) }
    }

    /// Puts together what [`Self::into_parts`] gave.
    #[inline(always)]
    pub fn from_parts(header: Header, packet: Box<Packet>) -> Self {
        Self { header, packet }
    }

    #[inline(always)]
    pub fn into_parts(self) -> (Header, Box<Packet>) {
        (self.header, self.packet)
    }

    /// Returns the packet, with its TTL up to date.
    #[inline(always)]
    pub fn open(self) -> Box<Packet> {
        let Self { header, mut packet } = self;
        packet.ttl = header.ttl();
        packet
    }

    /// Changes the packet, and its header with it.
    pub fn edit<T>(&mut self, change: impl FnOnce(&mut Packet) -> T) -> T {
        self.packet.ttl = self.header.ttl();
        let result = change(&mut self.packet);
        self.header = Header::of(&self.packet);
        result
    }

    /// Sets ECN's CE mark.
    #[inline(always)]
    pub fn mark(&mut self) {
        self.packet.is_marked = true;
    }

    #[inline(always)]
    pub fn telemetry_mut(&mut self) -> Option<&mut Telemetry> {
        self.packet.telemetry.as_deref_mut()
    }
}

impl Deref for Descriptor {
    type Target = Packet;

    #[inline(always)]
    fn deref(&self) -> &Packet {
        &self.packet
    }
}

impl From<Box<Packet>> for Descriptor {
    #[inline(always)]
    fn from(packet: Box<Packet>) -> Self {
        Self { header: Header::of(&packet), packet }
    }
}

impl From<Descriptor> for Box<Packet> {
    fn from(descriptor: Descriptor) -> Self {
        descriptor.open()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node_tests::harness::packet;

    #[test]
    fn a_header_gives_back_the_greatest_value_of_every_field() {
        let (src, dst) = (NodeId(NodeId::LIMIT - 1), NodeId(NodeId::LIMIT - 2));
        let (qp, entropy, frame_bytes) = (QpId(u32::MAX), u16::MAX, u16::MAX);
        let (priority, ttl, rest) = (Priority::ESCAPE, 2, packet(Kind::Cnp, (0, 1), 0));
        let packet = Packet { src, dst, qp, entropy, frame_bytes, priority, ttl, ..rest };
        let mut descriptor = Descriptor::from(Box::new(packet));
        for ttl in [1, 0, 0] {
            descriptor.header.count_hop();
            let (header, flow) = (descriptor.header, descriptor.header.flow());
            assert_eq!((flow.src(), flow.dst(), flow.entropy()), (src, dst, entropy));
            assert_eq!((header.frame(), header.ttl()), (Bytes(65_535), ttl));
            assert_eq!(header.connection().parts(), (src, qp, priority));
            assert_eq!(header.class(), Class::ordinary(priority));
            assert!(!header.is_data() && !header.counts_as_transmission());
            assert_eq!(descriptor.clone().open().ttl, ttl);
        }
    }
}
