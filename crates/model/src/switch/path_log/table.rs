//! The entries of a path log: one for each QP and pair of ports, within one interval.
//!
//! An entry is seldom in the cache, and a library's map cannot prefetch one. So this is a table with open addressing,
//! whose entries take half a cache line. A packet's entry is prefetched as the packet is noted in a short list, and
//! is updated later. `journal/1050-a-cheaper-log-of-paths.md` has the gain.

use serde::{Deserialize, Serialize};

use crate::descriptor::Connection;
use crate::ids::PortId;
use crate::prefetch::prefetch_item;
use crate::record::{PathUse, PortGroup};
use crate::units::{Bytes, Duration, Time};

/// How many packets are noted before their entries are updated.
const MAX_NOTES: usize = 64;

/// The least number of slots. Their number is a power of two, and at most half are used.
const MIN_SLOTS: usize = 16;

/// The bits of [`Entry::ports`] that tell the ports of a block apart.
const WITHIN_BLOCKS: u32 = (PortGroup::MAX_SPREAD as u32 - 1) * 0x1_0001;

const _: () = assert!(PathUse::MAX_SPAN.as_picos() <= u32::MAX as u64);

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(from = "Saved", into = "Saved")]
pub(super) struct PathTable {
    /// The start of the interval.
    start: Time,
    entries: Entries,
    /// How many ports a switch must have for the entries that came from a checkpoint.
    restored_ports: usize,
}

#[derive(Debug, Clone)]
struct Entries {
    slots: Vec<Entry>,
    /// If each block of ports shares an entry, this has a bit for each ingress and each egress port of each slot.
    ports_in_blocks: Option<Vec<[u64; 2]>>,
    /// The bits of [`Entry::ports`] that tell entries apart.
    port_mask: u32,
    used: usize,
}

/// The packets that are not yet in the entries of the table that noted them.
#[derive(Debug, Default)]
pub(in crate::switch) struct Notes(Vec<Note>);

/// One packet's part of an [`Entry`], where most of the fields are described.
#[derive(Debug, Clone, Copy)]
struct Note {
    connection: Connection,
    ports: u32,
    from: u32,
    until: u32,
    bytes: u32,
    hash: usize,
}

/// A packet at its egress port. It cannot leave before its `wait` is over, so a pause that begins within that time
/// holds it up.
#[derive(Clone, Copy)]
pub(in crate::switch) struct Visit {
    pub connection: Connection,
    /// The ingress port and the egress port.
    pub ports: (PortId, PortId),
    pub wait: Duration,
    /// Its size on the wire, or zero unless it has just arrived.
    pub bytes: Bytes,
}

/// A [`PathUse`].
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[repr(align(32))]
struct Entry {
    /// It is [`Connection::NONE`] in a slot that is not used.
    connection: Connection,
    /// The ingress port in the high half, and the egress port in the low one.
    ports: u32,
    /// The times are in picoseconds since the start of the interval.
    from: u32,
    until: u32,
    bytes: Bytes,
}

impl Entry {
    const UNUSED: Self =
        Self { connection: Connection::NONE, ports: 0, from: 0, until: 0, bytes: Bytes::ZERO };

    #[inline(always)]
    fn key(&self) -> (Connection, u32) {
        (self.connection, self.ports)
    }

    /// Compares keys without a branch.
    #[inline(always)]
    fn has_key_of(&self, other: &Self) -> bool {
        (self.connection.0 ^ other.connection.0) | u64::from(self.ports ^ other.ports) == 0
    }

    fn is_used(&self) -> bool {
        self.connection != Connection::NONE
    }
}

/// Splits [`Entry::ports`] into the ingress and the egress port.
#[inline(always)]
fn split(ports: u32) -> [u16; 2] {
    [(ports >> u16::BITS) as u16, ports as u16]
}

impl PathTable {
    /// Creates an empty table. If it `shares_entries`, all ports in a block of [`PortGroup::MAX_SPREAD`] count as one.
    pub fn new(shares_entries: bool) -> Self {
        Saved { shares_entries, start: Time::ZERO, entries: Vec::new() }.into()
    }

    /// Whether the table fits a switch with this many `ports`.
    pub fn fits(&self, ports: usize) -> bool {
        self.restored_ports <= ports
    }

    /// Whether the table's interval is over at this time.
    #[inline(always)]
    pub fn has_expired(&self, now: Time) -> bool {
        now >= self.start.after_short(PathUse::INTERVAL)
    }

    /// Adds a `visit` that begins `now`, which is in the table's interval.
    pub fn add(&mut self, visit: Visit, now: Time) {
        self.entries.add_all(&[self.note_of(visit, now)]);
    }

    /// Does as [`Self::add`], but only starts loading the entry. The `notes` must be [taken](Self::take_notes) before
    /// anything else is done with the table.
    #[inline(always)]
    pub fn note(&mut self, visit: Visit, now: Time, notes: &mut Notes) {
        let note = self.note_of(visit, now);
        self.entries.prefetch(note.hash);
        if notes.0.len() == notes.0.capacity() {
            self.make_room(notes);
        }
        notes.0.push(note);
    }

    #[cold]
    #[inline(never)]
    fn make_room(&mut self, notes: &mut Notes) {
        self.take_notes(notes);
        notes.0.reserve_exact(MAX_NOTES);
    }

    /// Moves the `notes` into the entries.
    #[inline(always)]
    pub fn take_notes(&mut self, notes: &mut Notes) {
        if !notes.0.is_empty() {
            self.entries.add_all(&notes.0);
            notes.0.clear();
        }
    }

    #[inline(always)]
    fn note_of(&self, Visit { connection, ports, wait, bytes }: Visit, now: Time) -> Note {
        let from = now.elapsed().as_picos().wrapping_sub(self.start.elapsed().as_picos()) as u32;
        let until = from + wait.min(PathUse::INTERVAL).as_picos() as u32;
        let ports = u32::from(ports.0.0) << u16::BITS | u32::from(ports.1.0);
        let hash = hash_of(connection, ports & self.entries.port_mask);
        Note { connection, ports, from, until, bytes: bytes.0 as u32, hash }
    }

    /// Takes all the entries, and begins the interval that has this time.
    pub fn restart(&mut self, now: Time) -> impl Iterator<Item = PathUse> + use<> {
        let entries = self.entries.sorted();
        self.entries =
            Entries::with_room_for(entries.len(), self.entries.ports_in_blocks.is_some());
        let next_start = now.next_multiple(PathUse::INTERVAL) - PathUse::INTERVAL;
        let start = std::mem::replace(&mut self.start, next_start);
        let at = move |picos: u32| start + Duration::from_picos(picos.into());
        entries.into_iter().map(move |(entry, bits)| {
            let (src, qp, priority) = entry.connection.parts();
            PathUse {
                src,
                qp,
                priority,
                ingress: group_of(split(entry.ports)[0], bits[0]),
                egress: group_of(split(entry.ports)[1], bits[1]),
                from: at(entry.from),
                until: at(entry.until),
                bytes: entry.bytes,
            }
        })
    }
}

/// Returns the hash of an entry, by folding a product.
#[inline(always)]
fn hash_of(Connection(connection): Connection, ports: u32) -> usize {
    const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;
    let mixed = u128::from(connection ^ GOLDEN) * u128::from(GOLDEN ^ u64::from(ports));
    (mixed as u64 ^ (mixed >> u64::BITS) as u64) as usize
}

impl Entries {
    fn with_room_for(entries: usize, shares_entries: bool) -> Self {
        let slots = (2 * entries).next_power_of_two().max(MIN_SLOTS);
        Self {
            slots: vec![Entry::UNUSED; slots],
            ports_in_blocks: shares_entries.then(|| vec![[0; 2]; slots]),
            port_mask: if shares_entries { !WITHIN_BLOCKS } else { u32::MAX },
            used: 0,
        }
    }

    /// Returns the slot that is tried at this `step` of a search. The first two are in one cache line.
    #[inline(always)]
    fn position(&self, hash: usize, step: usize) -> usize {
        (hash ^ step) & (self.slots.len() - 1)
    }

    #[inline(always)]
    fn prefetch(&self, hash: usize) {
        let position = self.position(hash, 0);
        prefetch_item(&self.slots, position);
        if let Some(ports) = &self.ports_in_blocks {
            prefetch_item(ports, position);
        }
    }

    #[inline(always)]
    fn add_all(&mut self, notes: &[Note]) {
        match self.ports_in_blocks {
            Some(_) => self.add_each::<true>(notes),
            None => self.add_each::<false>(notes),
        }
    }

    /// Adds the `notes` to their entries, in a table that `SHARES` entries or not.
    #[inline(never)]
    fn add_each<const SHARES: bool>(&mut self, notes: &[Note]) {
        let mask = if SHARES { !WITHIN_BLOCKS } else { u32::MAX };
        for &Note { connection, ports, from, until, bytes, hash } in notes {
            let part =
                Entry { connection, ports: ports & mask, from, until, bytes: Bytes(bytes.into()) };
            let bits = || split(ports).map(|it| 1 << (it % PortGroup::MAX_SPREAD));
            // Most entries are in one of their first two slots, and which one is unpredictable.
            let first = self.position(hash, 0);
            let position = first ^ usize::from(!self.slots[first].has_key_of(&part));
            if self.slots[position].has_key_of(&part) {
                self.merge(position, &part, SHARES.then(bits));
            } else {
                self.add(hash, part, bits());
            }
        }
    }

    /// Adds `part` to the entry at `position`. `bits` gives its ports within their blocks.
    #[inline(always)]
    fn merge(&mut self, position: usize, part: &Entry, bits: Option<[u64; 2]>) {
        let entry = &mut self.slots[position];
        entry.until = entry.until.max(part.until);
        entry.bytes.0 += part.bytes.0;
        if let Some((bits, ports)) = bits.zip(self.ports_in_blocks.as_mut()) {
            ports[position] = [0, 1].map(|side| ports[position][side] | bits[side]);
        }
    }

    /// Does as [`Self::merge`] after a search, or makes `part` a new entry.
    #[cold]
    #[inline(never)]
    fn add(&mut self, hash: usize, part: Entry, bits: [u64; 2]) {
        for step in 0.. {
            let position = self.position(hash, step);
            if !self.slots[position].is_used() {
                self.slots[position] = part;
                return self.finish_insertion(position, bits);
            }
            if self.slots[position].has_key_of(&part) {
                return self.merge(position, &part, Some(bits));
            }
        }
    }

    #[inline(never)]
    fn finish_insertion(&mut self, position: usize, bits: [u64; 2]) {
        if let Some(ports) = &mut self.ports_in_blocks {
            ports[position] = bits;
        }
        self.used += 1;
        if 2 * self.used > self.slots.len() {
            *self = Self::of(self.iter(), self.used, self.ports_in_blocks.is_some());
        }
    }

    /// Gathers so many `entries`, each with the bits of its ports.
    fn of(
        entries: impl Iterator<Item = (Entry, [u64; 2])>,
        count: usize,
        shares_entries: bool,
    ) -> Self {
        let mut all = Self::with_room_for(count, shares_entries);
        entries.for_each(|(it, bits)| all.add(hash_of(it.connection, it.ports), it, bits));
        all
    }

    fn iter(&self) -> impl Iterator<Item = (Entry, [u64; 2])> {
        let bits =
            |position: usize| self.ports_in_blocks.as_ref().map_or([1; 2], |it| it[position]);
        let used = self.slots.iter().enumerate().filter(|(_, entry)| entry.is_used());
        used.map(move |(position, &entry)| (entry, bits(position)))
    }

    /// Returns the entries in an order that does not depend on their slots.
    fn sorted(&self) -> Vec<(Entry, [u64; 2])> {
        let mut entries = Vec::with_capacity(self.used);
        entries.extend(self.iter());
        entries.sort_unstable_by_key(|(entry, _)| entry.key());
        entries
    }
}

/// Returns the ports that are as far above `base` as the `bits` say.
fn group_of(base: u16, bits: u64) -> PortGroup {
    let lowest = bits.trailing_zeros();
    PortGroup { first: PortId(base + lowest as u16), more: bits >> lowest >> 1 }
}

/// A table in a checkpoint, which leaves the vacant slots out.
#[derive(Serialize, Deserialize)]
struct Saved {
    shares_entries: bool,
    start: Time,
    entries: Vec<(Entry, [u64; 2])>,
}

impl From<PathTable> for Saved {
    fn from(table: PathTable) -> Self {
        let PathTable { start, entries, .. } = table;
        let shares_entries = entries.ports_in_blocks.is_some();
        Self { shares_entries, start, entries: entries.sorted() }
    }
}

impl From<Saved> for PathTable {
    fn from(Saved { shares_entries, start, entries }: Saved) -> Self {
        let groups =
            entries.iter().flat_map(|(entry, bits)| split(entry.ports).into_iter().zip(*bits));
        let ports_for = |(base, bits): (u16, u64)| {
            bits.checked_ilog2().map_or(usize::MAX, |last| usize::from(base) + last as usize + 1)
        };
        let restored_ports = groups.map(ports_for).max().unwrap_or(0);
        let entries = Entries::of(entries.iter().copied(), entries.len(), shares_entries);
        Self { start, entries, restored_ports }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;
    use crate::descriptor::Descriptor;
    use crate::ids::{NodeId, Priority, QpId};
    use crate::node_tests::harness::packet;
    use crate::packet::{Kind, Packet};
    use crate::units::Rate;

    proptest! {
        #[test]
        fn a_table_gives_the_records_of_a_plain_map_even_if_it_is_saved(
            shares_entries: bool,
            packets in prop::collection::vec(
                ((0..3u32, 0..3u32, any::<bool>()), [0..3u16, 0..200], 0..9_000_000u64, 0..30_000_000u64, 0..40u8),
                0..600,
            ),
        ) {
            let byte_times = Vec::from_iter((0..200).map(|port| Rate::from_gbps(100.0 + f64::from(port)).byte_time()));
            let (mut table, mut now) = (PathTable::new(shares_entries), Time::ZERO);
            let (mut given, mut expected, mut notes) = (Vec::new(), BTreeMap::new(), Notes::default());
            for ((src, qp, is_escaping), ports, gap, depth, size) in packets {
                now = now + Duration::from_picos(gap);
                let (src, qp, bytes) = (NodeId(src), QpId(qp), Bytes(size.into()));
                let priority = if is_escaping { Priority::ESCAPE } else { Priority::ROCE };
                let ([from_port, to_port], depth) = (ports.map(PortId), Bytes(depth));
                if table.has_expired(now) {
                    table.take_notes(&mut notes);
                    given.extend(table.restart(now));
                }
                let wait = byte_times[to_port.index()].times(depth);
                let packet = Descriptor::from(Box::new(Packet { src, qp, priority, ..packet(Kind::Data, (0, 1), 0) }));
                let connection = packet.header.connection();
                table.note(Visit { connection, ports: (from_port, to_port), wait, bytes }, now, &mut notes);
                if size == 0 {
                    table.take_notes(&mut notes);
                    table = Saved::from(table).into();
                prop_assert!(table.fits(200) && table.restored_ports > to_port.index());
                }

                let blocks = ports.map(|it| if shares_entries { it / PortGroup::MAX_SPREAD } else { it });
                let key = (now.next_multiple(PathUse::INTERVAL), src, qp, priority, blocks);
                let [ingress, egress] = [from_port, to_port].map(PortGroup::only);
                let first = PathUse { src, qp, priority, ingress, egress, from: now, until: now, bytes: Bytes::ZERO };
                let used = expected.entry(key).or_insert(first);
                used.until = used.until.max(now + wait.min(PathUse::INTERVAL));
                used.bytes += bytes;
                used.ingress.insert(from_port);
                used.egress.insert(to_port);
            }
            table.take_notes(&mut notes);
            given.extend(table.restart(now));
            prop_assert_eq!(given, Vec::from_iter(expected.into_values()));
        }
    }
}
