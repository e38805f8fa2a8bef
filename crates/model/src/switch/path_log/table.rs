//! The entries of a path log: one for each QP and pair of ports, within one interval.
//!
//! An entry is seldom in the cache, and a library's map cannot prefetch one. So this is a table with open addressing,
//! whose entries take half a cache line. Packets are noted in a short list, and then all their entries are prefetched
//! at once, which lets the misses overlap. `journal/1050-a-cheaper-log-of-paths.md` has the gain.

use serde::{Deserialize, Serialize};

use crate::ids::{NodeId, PortId, Priority, QpId};
use crate::record::{PathUse, PortGroup};
use crate::units::{ByteTime, Bytes, Duration, Time};

/// How many packets are noted before their entries are updated.
const MAX_NOTES: usize = 32;

/// The least number of slots. Their number is a power of two, and at most half are used.
const MIN_SLOTS: usize = 16;

/// The bits of [`Entry::ports`] that tell the ports of a block apart.
const WITHIN_BLOCKS: u32 = (PortGroup::MAX_SPREAD as u32 - 1) * 0x1_0001;

/// A packet's wait is counted only up to one interval.
const MAX_WAIT_PICOS: u32 = PathUse::INTERVAL.as_picos() as u32;

const _: () = assert!(PathUse::MAX_SPAN.as_picos() <= u32::MAX as u64);

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(from = "Saved", into = "Saved")]
pub(super) struct PathTable {
    /// The start of the interval.
    start: Time,
    /// The packets that are not yet in the `entries`.
    notes: Vec<Note>,
    entries: Entries,
    /// For each port, the time that it takes to send a byte.
    byte_times: Vec<ByteTime>,
    /// How many ports a switch must have for the entries that came from a checkpoint.
    restored_ports: usize,
}

#[derive(Debug, Clone)]
struct Entries {
    slots: Vec<Entry>,
    /// If each block of ports shares an entry, this has a bit for each ingress and each egress port of each slot.
    ports_in_blocks: Option<Vec<[u64; 2]>>,
    used: usize,
}

/// One packet at the switch. The fields that it shares with [`Entry`] are described there.
#[derive(Debug, Clone, Copy)]
struct Note {
    connection: u64,
    ports: u32,
    priority: Priority,
    from: u32,
    bytes: u32,
    /// What is ahead of it in its queue.
    depth: Bytes,
}

/// A [`PathUse`], or one packet's part of it.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
#[repr(align(32))]
struct Entry {
    /// The sender in the high half, and its QP in the low one.
    connection: u64,
    /// The ingress port in the high half, and the egress port in the low one.
    ports: u32,
    priority: Priority,
    is_used: bool,
    /// The times are in picoseconds since the start of the interval.
    from: u32,
    until: u32,
    bytes: Bytes,
}

impl Entry {
    #[inline(always)]
    fn key(&self) -> (u64, Priority, u32) {
        (self.connection, self.priority, self.ports)
    }
}

/// Splits [`Entry::ports`] into the ingress and the egress port.
#[inline(always)]
fn split(ports: u32) -> [u16; 2] {
    [(ports >> u16::BITS) as u16, ports as u16]
}

impl PathTable {
    /// Creates a table for ports with these `byte_times`. If it `shares_entries`, all ports in a block of
    /// [`PortGroup::MAX_SPREAD`] count as one.
    pub fn new(shares_entries: bool, byte_times: Vec<ByteTime>) -> Self {
        Saved { shares_entries, start: Time::ZERO, byte_times, entries: Vec::new() }.into()
    }

    /// Whether the table fits a switch with this many `ports`.
    pub fn fits(&self, ports: usize) -> bool {
        self.byte_times.len() == ports && self.restored_ports <= ports
    }

    /// Whether the table's interval is over at this time.
    #[inline(always)]
    pub fn has_expired(&self, now: Time) -> bool {
        now >= self.start + PathUse::INTERVAL
    }

    /// Notes that a packet is at `egress` from `now`, which is in the table's interval. It cannot leave before the
    /// `depth` ahead of it has, so a pause that begins within that time holds it up.
    #[inline(always)]
    pub fn note(
        &mut self,
        (src, qp, priority): (NodeId, QpId, Priority),
        (ingress, egress): (PortId, PortId),
        (now, depth): (Time, Bytes),
        bytes: Bytes,
    ) {
        self.notes.push(Note {
            connection: u64::from(src.0) << u32::BITS | u64::from(qp.0),
            ports: u32::from(ingress.0) << u16::BITS | u32::from(egress.0),
            priority,
            from: (now - self.start).as_picos() as u32,
            bytes: bytes.0 as u32,
            depth,
        });
        if self.notes.len() >= MAX_NOTES {
            self.update_entries();
        }
    }

    /// Moves the notes into the entries.
    #[inline(never)]
    fn update_entries(&mut self) {
        let Self { notes, entries, byte_times, .. } = self;
        let mask = if entries.ports_in_blocks.is_some() { !WITHIN_BLOCKS } else { u32::MAX };
        let mut hashes = [0; MAX_NOTES];
        for (hash, note) in hashes.iter_mut().zip(&*notes) {
            *hash = hash_of(note.connection, note.ports & mask);
            entries.prefetch(*hash);
        }
        for (&hash, &Note { connection, ports, priority, from, bytes, depth }) in
            hashes.iter().zip(&*notes)
        {
            let wait =
                byte_times[usize::from(split(ports)[1])].times_at_most(depth, MAX_WAIT_PICOS);
            let (until, bytes) = (from + wait, Bytes(bytes.into()));
            let part = Entry {
                connection,
                ports: ports & mask,
                priority,
                is_used: true,
                from,
                until,
                bytes,
            };
            entries.add(hash, part, || split(ports).map(|it| 1 << (it % PortGroup::MAX_SPREAD)));
        }
        notes.clear();
    }

    /// Takes all the entries, and begins the interval that has this time.
    pub fn restart(&mut self, now: Time) -> impl Iterator<Item = PathUse> + use<> {
        self.update_entries();
        let entries = self.entries.sorted();
        self.entries =
            Entries::with_room_for(entries.len(), self.entries.ports_in_blocks.is_some());
        let next_start = now.next_multiple(PathUse::INTERVAL) - PathUse::INTERVAL;
        let start = std::mem::replace(&mut self.start, next_start);
        let at = move |picos: u32| start + Duration::from_picos(picos.into());
        entries.into_iter().map(move |(entry, bits)| PathUse {
            src: NodeId((entry.connection >> u32::BITS) as u32),
            qp: QpId(entry.connection as u32),
            priority: entry.priority,
            ingress: group_of(split(entry.ports)[0], bits[0]),
            egress: group_of(split(entry.ports)[1], bits[1]),
            from: at(entry.from),
            until: at(entry.until),
            bytes: entry.bytes,
        })
    }
}

/// Returns the hash of an entry, by Fibonacci hashing.
#[inline(always)]
fn hash_of(connection: u64, ports: u32) -> usize {
    const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;
    let mixed = connection.wrapping_mul(GOLDEN).rotate_left(u32::BITS) ^ u64::from(ports);
    (mixed.wrapping_mul(GOLDEN) >> u32::BITS) as usize
}

impl Entries {
    fn with_room_for(entries: usize, shares_entries: bool) -> Self {
        let slots = (2 * entries).next_power_of_two().max(MIN_SLOTS);
        Self {
            slots: vec![Entry::default(); slots],
            ports_in_blocks: shares_entries.then(|| vec![[0; 2]; slots]),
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
        crate::prefetch(&self.slots[position]);
        if let Some(ports) = &self.ports_in_blocks {
            crate::prefetch(&ports[position][0]);
        }
    }

    /// Adds `part` to its entry. `bits` gives its ports within their blocks.
    #[inline(always)]
    fn add(&mut self, hash: usize, part: Entry, bits: impl FnOnce() -> [u64; 2]) {
        for step in 0.. {
            let position = self.position(hash, step);
            let entry = &mut self.slots[position];
            if !entry.is_used {
                std::hint::cold_path();
                *entry = part;
                return self.finish_insertion(position, bits());
            }
            if entry.key() == part.key() {
                entry.until = entry.until.max(part.until);
                entry.bytes += part.bytes;
                if let Some(ports) = &mut self.ports_in_blocks {
                    let ([ingress, egress], more) = (&mut ports[position], bits());
                    *ingress |= more[0];
                    *egress |= more[1];
                }
                return;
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
        entries.for_each(|(it, bits)| all.add(hash_of(it.connection, it.ports), it, || bits));
        all
    }

    fn iter(&self) -> impl Iterator<Item = (Entry, [u64; 2])> {
        let bits =
            |position: usize| self.ports_in_blocks.as_ref().map_or([1; 2], |it| it[position]);
        let used = self.slots.iter().enumerate().filter(|(_, entry)| entry.is_used);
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
    byte_times: Vec<ByteTime>,
    entries: Vec<(Entry, [u64; 2])>,
}

impl From<PathTable> for Saved {
    fn from(mut table: PathTable) -> Self {
        table.update_entries();
        let PathTable { start, entries, byte_times, .. } = table;
        let shares_entries = entries.ports_in_blocks.is_some();
        Self { shares_entries, start, byte_times, entries: entries.sorted() }
    }
}

impl From<Saved> for PathTable {
    fn from(Saved { shares_entries, start, byte_times, entries }: Saved) -> Self {
        let groups =
            entries.iter().flat_map(|(entry, bits)| split(entry.ports).into_iter().zip(*bits));
        let ports_for = |(base, bits): (u16, u64)| {
            bits.checked_ilog2().map_or(usize::MAX, |last| usize::from(base) + last as usize + 1)
        };
        let restored_ports = groups.map(ports_for).max().unwrap_or(0);
        let entries = Entries::of(entries.iter().copied(), entries.len(), shares_entries);
        Self { start, notes: Vec::new(), entries, byte_times, restored_ports }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;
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
            let (mut table, mut now) = (PathTable::new(shares_entries, byte_times.clone()), Time::ZERO);
            let (mut given, mut expected) = (Vec::new(), BTreeMap::new());
            for ((src, qp, is_escaping), ports, gap, depth, size) in packets {
                now = now + Duration::from_picos(gap);
                let (src, qp, bytes) = (NodeId(src), QpId(qp), Bytes(size.into()));
                let priority = if is_escaping { Priority::ESCAPE } else { Priority::ROCE };
                let ([from_port, to_port], depth) = (ports.map(PortId), Bytes(depth));
                if table.has_expired(now) {
                    given.extend(table.restart(now));
                }
                table.note((src, qp, priority), (from_port, to_port), (now, depth), bytes);
                if size == 0 {
                    table = Saved::from(table).into();
                prop_assert!(table.fits(200) && table.restored_ports > to_port.index());
                }

                let blocks = ports.map(|it| if shares_entries { it / PortGroup::MAX_SPREAD } else { it });
                let key = (now.next_multiple(PathUse::INTERVAL), src, qp, priority, blocks);
                let [ingress, egress] = [from_port, to_port].map(PortGroup::only);
                let first = PathUse { src, qp, priority, ingress, egress, from: now, until: now, bytes: Bytes::ZERO };
                let used = expected.entry(key).or_insert(first);
                let wait = byte_times[to_port.index()].times(depth);
                used.until = used.until.max(now + wait.min(PathUse::INTERVAL));
                used.bytes += bytes;
                used.ingress.insert(from_port);
                used.egress.insert(to_port);
            }
            given.extend(table.restart(now));
            prop_assert_eq!(given, Vec::from_iter(expected.into_values()));
        }
    }
}
