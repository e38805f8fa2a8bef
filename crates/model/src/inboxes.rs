//! The packets that are on their way to the nodes of one engine, with an inbox for each node.
//!
//! A port puts a packet straight into its peer's inbox, as an entry of two words. That entry has room only
//! for the low bits of a time, a node and a port. Whatever does not fit, and whatever is not a packet,
//! travels as an [`Arrival`] instead. `journal/320-inboxes-of-two-words.md` has the measurements.

use std::ops::Range;

use crate::descriptor::{Descriptor, Header};
use crate::ids::{NodeId, PortId};
use crate::packet::{Arrival, Frame, Packet};
use crate::prefetch::{prefetch_beyond, prefetch_optional};
use crate::units::{Duration, Time};

const TIME_SHIFT: u32 = 32;
const MAX_PORT: u16 = (1 << InboxEntry::PORT_BITS) - 1;
const MAX_NODES: usize = 1 << (TIME_SHIFT - InboxEntry::PORT_BITS);
/// Putting a packet in an inbox prefetches the place that is this many entries further on.
const PREFETCH_DISTANCE: usize = 3;

/// A packet in an inbox. It knows its time only relative to a *base*, which may be any time that is
/// not later than its own, and not earlier than [`Inboxes::base`].
#[derive(Debug)]
pub struct InboxEntry {
    /// From the high bits down: the time in picoseconds modulo 2³², the node and the port.
    key: u64,
    /// It is `None` once the packet has been taken.
    descriptor: Option<Descriptor>,
}

impl InboxEntry {
    /// The number of low bits of [`Self::rank`] that hold the port.
    pub const PORT_BITS: u32 = 10;

    /// Returns a number that orders the entries of one node by time and then by port. Its high half is
    /// the picoseconds since `base`.
    #[inline(always)]
    pub fn rank(&self, base: Time) -> u64 {
        self.key.wrapping_sub(picos(base) << TIME_SHIFT)
    }

    /// Returns the least rank of any entry that is due `at` this time or later.
    #[inline(always)]
    pub fn first_rank_at(at: Time, base: Time) -> u64 {
        (at - base).as_picos().saturating_mul(1 << TIME_SHIFT)
    }

    /// Returns a rank that only the entries which go before `arrival` are below.
    pub(crate) fn rank_of(arrival: &Arrival, base: Time) -> u64 {
        let address = address(arrival.node, PortId(arrival.port.0.min(MAX_PORT)));
        Self::first_rank_at(arrival.at, base).saturating_add(address + 1)
    }

    /// Returns when the packet arrives.
    #[inline(always)]
    pub fn at(&self, base: Time) -> Time {
        Time::ZERO + Duration::from_picos(picos(base) + (self.rank(base) >> TIME_SHIFT))
    }

    #[inline(always)]
    pub(crate) fn port(&self) -> PortId {
        PortId(self.key as u16 & MAX_PORT)
    }

    #[inline(always)]
    fn node(&self) -> NodeId {
        NodeId(self.key as u32 >> Self::PORT_BITS)
    }

    /// Moves the packet into a new entry.
    #[inline(always)]
    pub fn take(&mut self) -> Self {
        Self { key: self.key, descriptor: self.descriptor.take() }
    }

    /// Returns the packet, unless it has been taken. Its TTL is out of date.
    #[inline(always)]
    pub(crate) fn packet(&self) -> Option<&Packet> {
        self.descriptor.as_deref()
    }

    /// Returns what is known without touching the packet, unless that has been taken.
    #[inline(always)]
    pub(crate) fn header(&self) -> Option<Header> {
        self.descriptor.as_ref().map(|it| it.header)
    }

    #[inline(always)]
    pub(crate) fn take_descriptor(&mut self) -> Descriptor {
        self.descriptor.take().expect("it has its packet")
    }

    #[inline(always)]
    pub(crate) fn take_packet(&mut self) -> Box<Packet> {
        self.take_descriptor().open()
    }

    /// Starts loading the packet into the CPU cache.
    #[inline(always)]
    pub fn prefetch(&self) {
        prefetch_optional(self.packet());
    }

    /// Returns the arrival that the entry stands for.
    pub fn into_arrival(mut self, base: Time) -> Arrival {
        let (at, node, port) = (self.at(base), self.node(), self.port());
        Arrival { at, node, port, frame: Frame::Packet(self.take_packet()) }
    }

    /// Does as [`Self::into_arrival`], with a copy of the packet.
    pub fn to_arrival(&self, base: Time) -> Arrival {
        Self { key: self.key, descriptor: self.descriptor.clone() }.into_arrival(base)
    }
}

/// The packets for one destination. It is aligned so that it never spans two cache lines.
#[derive(Debug)]
#[repr(align(32))]
pub struct Inbox {
    /// The packets, in no particular order.
    pub entries: Vec<InboxEntry>,
    /// The time of the destination's next event of any kind. After raising it, call
    /// [`Inboxes::refresh`].
    pub next_event: Time,
}

/// Numbered inboxes. They are grouped in blocks, and each block's earliest event is kept, so that idle
/// nodes are skipped a block at a time. The default has no inboxes, and so takes no packets.
#[derive(Debug, Default)]
pub struct Inboxes {
    /// The number of the inbox for each node of the fabric, by node id.
    inbox_of: Vec<u32>,
    blocks: Vec<[Inbox; Self::BLOCK]>,
    /// The earliest event of each block.
    firsts: Vec<Time>,
    base: Time,
    /// A packet is taken only if it is due within this many picoseconds of the base.
    reach: u64,
}

impl Inboxes {
    /// The number of inboxes in a block.
    pub const BLOCK: usize = 16;

    /// Makes `count` empty inboxes. `inbox_of` gives the number of each node's inbox, by node id.
    pub fn new(count: usize, inbox_of: Vec<u32>) -> Self {
        let empty = |_| Inbox { entries: Vec::new(), next_event: Time::NEVER };
        let blocks = count.div_ceil(Self::BLOCK);
        Self {
            // Leaving out the last id too keeps every rank below `u64::MAX`.
            reach: if inbox_of.len() < MAX_NODES { 1 << TIME_SHIFT } else { 0 },
            inbox_of,
            blocks: (0..blocks).map(|_| std::array::from_fn(empty)).collect(),
            firsts: vec![Time::NEVER; blocks],
            base: Time::ZERO,
        }
    }

    /// Returns the number of the inbox for `node`.
    #[inline(always)]
    pub fn number_of(&self, node: NodeId) -> usize {
        self.inbox_of[node.index()] as usize
    }

    /// Returns a time before which no entry is due. Packets are taken only within 4.29 ms of it.
    #[inline(always)]
    pub fn base(&self) -> Time {
        self.base
    }

    /// Advances the base to `time`, before which no packet may be due, now or later.
    pub fn advance_base(&mut self, time: Time) {
        self.base = self.base.max(time);
    }

    /// Puts a packet that arrives `at` this time in the inbox of `node`, or else returns it.
    #[inline(always)]
    pub(crate) fn put_packet(
        &mut self,
        at: Time,
        (node, port): (NodeId, PortId),
        packet: Descriptor,
    ) -> Result<(), Descriptor> {
        let is_near = picos(at).wrapping_sub(picos(self.base)) < self.reach;
        match self.inbox_of.get(node.index()) {
            Some(&number) if is_near && port.0 <= MAX_PORT => {
                let key = picos(at) << TIME_SHIFT | address(node, port);
                let inbox = self.schedule(number as usize, at);
                inbox.entries.push(InboxEntry { key, descriptor: Some(packet) });
                prefetch_beyond(&inbox.entries, PREFETCH_DISTANCE);
                Ok(())
            }
            _ => Err(packet),
        }
    }

    /// Puts `arrival` in the inbox of its node, or else returns it.
    #[inline(always)]
    pub fn put(&mut self, arrival: Arrival) -> Result<(), Arrival> {
        let Arrival { at, node, port, frame: Frame::Packet(packet) } = arrival else {
            return Err(arrival);
        };
        let rebuild = |it: Descriptor| Arrival { at, node, port, frame: Frame::Packet(it.open()) };
        self.put_packet(at, (node, port), packet.into()).map_err(rebuild)
    }

    /// Takes an `entry` of other inboxes, whose base must not be later than this one.
    #[inline(always)]
    pub fn put_entry(&mut self, entry: InboxEntry) {
        let number = self.number_of(entry.node());
        self.schedule(number, entry.at(self.base)).entries.push(entry);
    }

    /// Notes an event `at` this time for an inbox, unless it has an earlier one, and returns the inbox.
    #[inline(always)]
    pub fn schedule(&mut self, number: usize, at: Time) -> &mut Inbox {
        let first = &mut self.firsts[number / Self::BLOCK];
        *first = at.min(*first);
        let inbox = &mut self[number];
        inbox.next_event = at.min(inbox.next_event);
        inbox
    }

    /// Returns the earliest event in the blocks that hold these inboxes.
    pub fn next_event(&self, numbers: &Range<usize>) -> Time {
        self.firsts[blocks_of(numbers)].iter().copied().fold(Time::NEVER, Time::min)
    }

    /// Replaces the contents of `due` with those of the `numbers` that have an event before `end`.
    pub fn list_due(&self, numbers: &Range<usize>, end: Time, due: &mut Vec<usize>) {
        due.clear();
        for block in blocks_of(numbers).filter(|&block| self.firsts[block] < end) {
            let first = block * Self::BLOCK;
            // Whether a node is due is unpredictable, so each is written, and only some are kept.
            let (mut found, mut count) = ([0; Self::BLOCK], 0);
            for number in first.max(numbers.start)..(first + Self::BLOCK).min(numbers.end) {
                found[count % Self::BLOCK] = number;
                count += usize::from(self.blocks[block][number % Self::BLOCK].next_event < end);
            }
            due.extend_from_slice(&found[..count]);
        }
    }

    /// Must be called after these inboxes have had their events before `end`.
    pub fn refresh(&mut self, numbers: &Range<usize>, end: Time) {
        for block in blocks_of(numbers) {
            if self.firsts[block] < end {
                let events = self.blocks[block].iter().map(|inbox| inbox.next_event);
                self.firsts[block] = events.fold(Time::NEVER, Time::min);
            }
        }
    }
}

impl std::ops::Index<usize> for Inboxes {
    type Output = Inbox;

    #[inline(always)]
    fn index(&self, number: usize) -> &Inbox {
        &self.blocks[number / Self::BLOCK][number % Self::BLOCK]
    }
}

impl std::ops::IndexMut<usize> for Inboxes {
    #[inline(always)]
    fn index_mut(&mut self, number: usize) -> &mut Inbox {
        &mut self.blocks[number / Self::BLOCK][number % Self::BLOCK]
    }
}

fn blocks_of(numbers: &Range<usize>) -> Range<usize> {
    numbers.start / Inboxes::BLOCK..numbers.end.div_ceil(Inboxes::BLOCK)
}

#[inline(always)]
fn address(node: NodeId, port: PortId) -> u64 {
    u64::from(node.0 << InboxEntry::PORT_BITS | u32::from(port.0))
}

#[inline(always)]
fn picos(time: Time) -> u64 {
    time.elapsed().as_picos()
}
