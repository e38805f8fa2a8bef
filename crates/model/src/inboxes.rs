//! The packets that are on their way to the nodes of one engine, with an inbox for each node.
//!
//! A port puts a packet's descriptor straight into its peer's inbox, with one word for the time, the node and the
//! port. Whatever does not fit that word, and whatever is not a packet, travels as an [`Arrival`] instead.
//! `journal/320-inboxes-of-two-words.md` and `journal/1100-a-switch-that-forwards-descriptors.md` have the measurements.

mod sorter;

use std::hint::select_unpredictable;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::descriptor::{Descriptor, Header};
use crate::ids::{NodeId, PortId};
use crate::packet::{Arrival, Frame, Packet};
use crate::prefetch::{CACHE_LINE, prefetch_beyond, prefetch_optional, prefetch_parts};
use crate::units::{Duration, Time};
pub use sorter::Sorter;
pub(crate) use sorter::{Key, Origin};

const TIME_SHIFT: u32 = 32;
/// Inboxes take only the packets that are due within so many picoseconds of their base. That leaves room for an [`Origin`].
const REACH: u64 = 1 << (TIME_SHIFT - 1);
const NODE_BITS: u32 = 22;
const NODE_MASK: u32 = (1 << NODE_BITS) - 1;
const MAX_PORT: u16 = (u32::MAX >> NODE_BITS) as u16;
/// Inboxes take packets only if there are fewer nodes than this, and each takes fewer packets. Leaving out the
/// last number keeps every rank and key below `u64::MAX`, and leaves an address for no node.
const MAX_COUNT: usize = NODE_MASK as usize;
/// Putting a packet in an inbox prefetches the place that is this many entries further on.
const PREFETCH_DISTANCE: usize = 2;

/// A port of a node, in the form that an inbox needs: the port above the node.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Address(u32);

impl Address {
    /// Returns the address of a `port`. No inbox takes packets for one whose numbers do not fit.
    pub fn of(node: NodeId, port: PortId) -> Self {
        let fits = node.0 <= NODE_MASK && port.0 <= MAX_PORT;
        Self(if fits { u32::from(port.0) << NODE_BITS | node.0 } else { u32::MAX })
    }
}

/// A packet in an inbox. It knows its time only relative to a *base*, which may be any time that is
/// not later than its own, and not earlier than [`Inboxes::base`].
#[derive(Debug)]
pub struct InboxEntry {
    /// From the high bits down: the time in picoseconds modulo 2³², the port and the node.
    key: u64,
    header: Header,
    /// It is `None` once the packet has been taken.
    packet: Option<Box<Packet>>,
}

impl InboxEntry {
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
        Self::first_rank_at(arrival.at, base).saturating_add(rank_after(arrival.port))
    }

    /// Returns when the packet arrives.
    #[inline(always)]
    pub fn at(&self, base: Time) -> Time {
        Time::ZERO + Duration::from_picos(picos(base) + (self.rank(base) >> TIME_SHIFT))
    }

    #[inline(always)]
    pub(crate) fn port(&self) -> PortId {
        port_in(self.key as u32)
    }

    /// Returns the node at which the packet arrives.
    #[inline(always)]
    pub fn node(&self) -> NodeId {
        NodeId(self.key as u32 & NODE_MASK)
    }

    /// Moves the packet into a new entry.
    #[inline(always)]
    pub fn take(&mut self) -> Self {
        Self { key: self.key, header: self.header, packet: self.packet.take() }
    }

    /// Returns the packet, unless it has been taken. Its TTL is out of date.
    #[inline(always)]
    pub(crate) fn packet(&self) -> Option<&Packet> {
        self.packet.as_deref()
    }

    /// Returns what is known without touching the packet.
    #[inline(always)]
    pub(crate) fn header(&self) -> Header {
        self.header
    }

    #[inline(always)]
    pub(crate) fn take_descriptor(&mut self) -> Descriptor {
        Descriptor::from_parts(self.header, self.packet.take().expect("it has its packet"))
    }

    /// Starts loading the packet into the CPU cache, if it is data.
    #[inline(always)]
    pub(crate) fn prefetch_data(&self) {
        prefetch_parts(select_unpredictable(self.header.is_data(), self.packet(), None), [0]);
    }

    /// Starts loading the telemetry that the next switch will write, if the packet is data. That reads the packet.
    #[inline(always)]
    pub(crate) fn prefetch_telemetry(&self) {
        self.packet().inspect(|packet| self.header.prefetch_telemetry_of(packet));
    }

    /// Takes the packet, and one off its TTL, which must not be zero.
    #[inline(always)]
    pub(crate) fn take_forwarded(&mut self) -> Descriptor {
        let mut packet = self.take_descriptor();
        packet.header.spend_hop();
        packet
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
        Self { packet: self.packet.clone(), ..*self }.into_arrival(base)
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
    /// A number for each node of the fabric, by node id. The inboxes are for those from `first_place` on.
    places: Arc<[u32]>,
    first_place: u32,
    /// See [`Self::others`].
    others: u32,
    all: Vec<Inbox>,
    /// The earliest event of each block.
    firsts: Vec<Time>,
    base: Time,
    /// A packet is taken only if it is due within this many picoseconds of the base.
    reach: u64,
}

impl Inboxes {
    /// The number of inboxes in a block.
    pub const BLOCK: usize = 16;

    /// Makes empty inboxes for the nodes whose `places` are among the `own`, and one for all the others. The
    /// table is indexed by node id. No node may have a place after the `own` and in their last block.
    pub fn new(places: Arc<[u32]>, own: Range<u32>) -> Self {
        let empty = |_| Inbox { entries: Vec::new(), next_event: Time::NEVER };
        let blocks = own.len().div_ceil(Self::BLOCK) + 1;
        Self {
            reach: if places.len() < MAX_COUNT { REACH } else { 0 },
            places,
            first_place: own.start,
            others: ((blocks - 1) * Self::BLOCK) as u32,
            all: (0..blocks * Self::BLOCK).map(empty).collect(),
            firsts: vec![Time::NEVER; blocks],
            base: Time::ZERO,
        }
    }

    /// Returns the number of the inbox for all nodes that have none of their own. It is the last, and has a block to itself.
    #[inline(always)]
    pub fn others(&self) -> usize {
        self.others as usize
    }

    /// Returns the number of the inbox for `node`.
    #[inline(always)]
    pub fn number_of(&self, node: NodeId) -> usize {
        self.number_at(self.places[node.index()])
    }

    #[inline(always)]
    fn number_at(&self, place: u32) -> usize {
        place.wrapping_sub(self.first_place).min(self.others) as usize
    }

    /// Returns a time before which no entry is due. Packets are taken only within 2.1 ms of it.
    #[inline(always)]
    pub fn base(&self) -> Time {
        self.base
    }

    /// Advances the base to `time`, before which no packet may be due, now or later.
    pub fn advance_base(&mut self, time: Time) {
        self.base = self.base.max(time);
    }

    /// Puts a packet that arrives `at` this time in the inbox for an `address`, or else returns it.
    #[inline(always)]
    pub(crate) fn put_packet(
        &mut self,
        at: Time,
        Address(address): Address,
        packet: Descriptor,
    ) -> Result<(), Descriptor> {
        let is_near = picos(at).wrapping_sub(picos(self.base)) < self.reach;
        let place = self.places.get((address & NODE_MASK) as usize).filter(|_| is_near);
        let Some(&place) = place else { return Err(packet) };
        let entries = &mut self.schedule(self.number_at(place), at).entries;
        if entries.len() == entries.capacity() && !grow(entries) {
            return Err(packet);
        }
        let key = picos(at) << TIME_SHIFT | u64::from(address);
        let (header, packet) = packet.into_parts();
        let entry = entries.push_mut(InboxEntry { key, header, packet: Some(packet) });
        prefetch_beyond(std::slice::from_ref(entry), PREFETCH_DISTANCE);
        Ok(())
    }

    /// Starts loading the place of the packets for an `address` that will have these numbers of `others` before them.
    #[inline(always)]
    pub(crate) fn prefetch_end(&self, Address(address): Address, others: Range<usize>) {
        let place = self.places.get((address & NODE_MASK) as usize);
        if let Some(inbox) = place.and_then(|&it| self.all.get(self.number_at(it))) {
            let per_line = CACHE_LINE / size_of::<InboxEntry>();
            for line in 0..others.len().div_ceil(per_line) {
                prefetch_beyond(&inbox.entries, others.start + line * per_line);
            }
        }
    }

    /// Puts `arrival` in the inbox of its node, or else returns it.
    #[inline(always)]
    pub fn put(&mut self, arrival: Arrival) -> Result<(), Arrival> {
        let Arrival { at, node, port, frame: Frame::Packet(packet) } = arrival else {
            return Err(arrival);
        };
        let rebuild = |it: Descriptor| Arrival { at, node, port, frame: Frame::Packet(it.open()) };
        self.put_packet(at, Address::of(node, port), packet.into()).map_err(rebuild)
    }

    /// Takes the `entries` of other inboxes, whose base must not be later than this one. Those that have no room
    /// become `arrivals`.
    #[inline(never)]
    pub fn put_entries(&mut self, entries: &mut Vec<InboxEntry>, arrivals: &mut Vec<Arrival>) {
        for entry in entries.iter_mut() {
            let (number, at) = (self.number_of(entry.node()), entry.at(self.base));
            let own = &mut self.schedule(number, at).entries;
            if own.len() < own.capacity() || grow(own) {
                prefetch_beyond(
                    std::slice::from_ref(own.push_mut(entry.take())),
                    PREFETCH_DISTANCE,
                );
            } else {
                arrivals.push(entry.take().into_arrival(self.base));
            }
        }
        // The entries are empty, and forgetting them saves checking that.
        entries.drain(..).for_each(std::mem::forget);
    }

    /// Takes `entries` that are all for the inbox `number` in one copy, if that has room for them.
    pub fn append(&mut self, number: usize, entries: &mut Vec<InboxEntry>) {
        let first = entries.iter().map(|it| it.at(self.base)).fold(Time::NEVER, Time::min);
        let own = &mut self.schedule(number, first).entries;
        if entries.len() <= own.capacity() - own.len() {
            own.append(entries);
        }
    }

    /// Notes an event `at` this time for an inbox, unless it has an earlier one, and returns the inbox.
    #[inline(always)]
    pub fn schedule(&mut self, number: usize, at: Time) -> &mut Inbox {
        let inbox = &mut self.all[number];
        if at < inbox.next_event {
            inbox.next_event = at;
            let first = &mut self.firsts[number / Self::BLOCK];
            *first = at.min(*first);
        }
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
            // Whether a node is due is unpredictable, so that is gathered in bits.
            let is_due = |(bit, inbox): (usize, &Inbox)| u32::from(inbox.next_event < end) << bit;
            let mut bits: u32 = self.block(block).iter().enumerate().map(is_due).sum();
            bits &= u32::MAX << numbers.start.saturating_sub(first);
            bits &= !(u32::MAX << (numbers.end - first).min(Self::BLOCK));
            while bits != 0 {
                due.push(first + bits.trailing_zeros() as usize);
                bits &= bits - 1;
            }
        }
    }

    #[inline(always)]
    fn block(&self, block: usize) -> &[Inbox; Self::BLOCK] {
        &self.all.as_chunks().0[block]
    }

    /// Must be called after these inboxes have had their events before `end`.
    pub fn refresh(&mut self, numbers: &Range<usize>, end: Time) {
        for block in blocks_of(numbers) {
            if self.firsts[block] < end {
                let events = self.block(block).iter().map(|inbox| inbox.next_event);
                self.firsts[block] = events.fold(Time::NEVER, Time::min);
            }
        }
    }
}

impl std::ops::Index<usize> for Inboxes {
    type Output = Inbox;

    #[inline(always)]
    fn index(&self, number: usize) -> &Inbox {
        &self.all[number]
    }
}

impl std::ops::IndexMut<usize> for Inboxes {
    #[inline(always)]
    fn index_mut(&mut self, number: usize) -> &mut Inbox {
        &mut self.all[number]
    }
}

fn blocks_of(numbers: &Range<usize>) -> Range<usize> {
    numbers.start / Inboxes::BLOCK..numbers.end.div_ceil(Inboxes::BLOCK)
}

/// Makes room for more entries in a full inbox, unless a [`Key`] could not number them.
#[cold]
fn grow(entries: &mut Vec<InboxEntry>) -> bool {
    let may_grow = entries.len() * 2 < MAX_COUNT;
    if may_grow {
        entries.reserve_exact(entries.len().max(4));
    }
    may_grow
}

/// Returns the least rank, within one instant, of the ports after this one.
fn rank_after(port: PortId) -> u64 {
    (u64::from(port.0.min(MAX_PORT)) + 1) << NODE_BITS
}

#[inline(always)]
fn port_in(address: u32) -> PortId {
    PortId((address >> NODE_BITS) as u16)
}

#[inline(always)]
fn picos(time: Time) -> u64 {
    time.elapsed().as_picos()
}
