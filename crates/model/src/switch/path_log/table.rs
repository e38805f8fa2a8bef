//! The entries of a path log: one for each QP and pair of ports, within one interval.
//!
//! An entry is seldom in the cache, and a library's map cannot prefetch one. So this is a table with open addressing,
//! whose entries take half a cache line. A packet's entry is prefetched when the packet is noted, and updated some
//! packets later. `journal/1050-a-cheaper-log-of-paths.md` has the gain.

use serde::{Deserialize, Serialize};

use crate::ids::{NodeId, PortId, Priority, QpId};
use crate::record::{PathUse, PortGroup};
use crate::units::{Bytes, Duration, Time};

/// How many packets are noted while an entry is being fetched.
const DELAY: usize = 8;

/// The least number of slots. Their number is a power of two, and at most half are used.
const MIN_SLOTS: usize = 16;

/// The bits of [`Entry::ports`] that tell the ports of a block apart.
const WITHIN_BLOCKS: u32 = (PortGroup::MAX_SPREAD as u32 - 1) * 0x1_0001;

const _: () = assert!(PathUse::MAX_SPAN.as_picos() <= u32::MAX as u64);

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(from = "Saved", into = "Saved")]
pub(super) struct PathTable {
    /// The latest packets, which are not yet in the `slots`.
    notes: [Entry; DELAY],
    /// The position of the oldest of the `notes`.
    oldest: usize,
    slots: Vec<Entry>,
    /// If each block of ports shares an entry, this has a bit for each ingress and each egress port of each slot.
    ports_in_blocks: Option<Vec<[u64; 2]>>,
    /// The bits of [`Entry::ports`] that tell entries apart.
    port_mask: u32,
    used: usize,
    /// The start of the interval.
    start: Time,
    /// How many ports a switch must have for the entries that came from a checkpoint.
    restored_ports: usize,
}

/// A [`PathUse`], or one packet's part of it.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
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
    const VACANT: Self = Self {
        connection: 0,
        ports: 0,
        priority: Priority::ROCE,
        is_used: false,
        from: 0,
        until: 0,
        bytes: Bytes::ZERO,
    };

    #[inline(always)]
    fn key(&self) -> (u64, Priority, u32) {
        (self.connection, self.priority, self.ports)
    }

    #[inline(always)]
    fn port_numbers(&self) -> [u16; 2] {
        [(self.ports >> u16::BITS) as u16, self.ports as u16]
    }
}

impl PathTable {
    /// Creates a table for the interval that begins at `start`. If it `shares_entries`, all ports in a block of
    /// [`PortGroup::MAX_SPREAD`] count as one.
    pub fn new(shares_entries: bool, start: Time) -> Self {
        Self::with_room_for(0, shares_entries, start)
    }

    fn with_room_for(entries: usize, shares_entries: bool, start: Time) -> Self {
        let slots = (2 * entries).next_power_of_two().max(MIN_SLOTS);
        Self {
            notes: [Entry::VACANT; DELAY],
            oldest: 0,
            slots: vec![Entry::VACANT; slots],
            ports_in_blocks: shares_entries.then(|| vec![[0; 2]; slots]),
            port_mask: if shares_entries { !WITHIN_BLOCKS } else { u32::MAX },
            used: 0,
            restored_ports: 0,
            start,
        }
    }

    /// Whether the table's interval is over at this time.
    #[inline(always)]
    pub fn has_expired(&self, now: Time) -> bool {
        now - self.start >= PathUse::INTERVAL
    }

    /// Notes that a packet is at `egress` from `now`, which is in the table's interval, until it has had this `wait`.
    #[inline(always)]
    pub fn note(
        &mut self,
        (src, qp, priority): (NodeId, QpId, Priority),
        (ingress, egress): (PortId, PortId),
        (now, wait): (Time, Duration),
        bytes: Bytes,
    ) {
        let from = (now - self.start).as_picos() as u32;
        let note = Entry {
            connection: u64::from(src.0) << u32::BITS | u64::from(qp.0),
            ports: u32::from(ingress.0) << u16::BITS | u32::from(egress.0),
            priority,
            is_used: true,
            from,
            until: from + wait.min(PathUse::INTERVAL).as_picos() as u32,
            bytes,
        };
        let home = self.home_of(&note);
        crate::prefetch(&self.slots[home]);
        if let Some(ports) = &self.ports_in_blocks {
            crate::prefetch(&ports[home][0]);
        }
        self.replace_oldest_note(note);
    }

    #[inline(always)]
    fn replace_oldest_note(&mut self, note: Entry) {
        let oldest = std::mem::replace(&mut self.notes[self.oldest % DELAY], note);
        self.oldest = (self.oldest + 1) % DELAY;
        if oldest.is_used {
            let bits = || oldest.port_numbers().map(|it| 1 << (it % PortGroup::MAX_SPREAD));
            self.add(oldest, bits);
        }
    }

    /// Returns the slot at which the search for an entry begins, by Fibonacci hashing.
    #[inline(always)]
    fn home_of(&self, entry: &Entry) -> usize {
        const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;
        let ports = u64::from(entry.ports & self.port_mask);
        let hash = (entry.connection.wrapping_mul(GOLDEN).rotate_left(u32::BITS) ^ ports)
            .wrapping_mul(GOLDEN);
        ((u128::from(hash) * self.slots.len() as u128) >> u64::BITS) as usize
    }

    /// Adds `part` to its entry. `bits` gives its ports within their blocks.
    #[inline(always)]
    fn add(&mut self, mut part: Entry, bits: impl FnOnce() -> [u64; 2]) {
        part.ports &= self.port_mask;
        let mut position = self.home_of(&part);
        loop {
            let entry = &mut self.slots[position];
            if !entry.is_used {
                return self.insert(position, part, bits());
            }
            if entry.key() == part.key() {
                entry.until = entry.until.max(part.until);
                entry.bytes += part.bytes;
                break;
            }
            position = (position + 1) & (self.slots.len() - 1);
        }
        if let Some(ports) = &mut self.ports_in_blocks {
            let ([ingress, egress], more) = (&mut ports[position], bits());
            *ingress |= more[0];
            *egress |= more[1];
        }
    }

    #[inline(never)]
    fn insert(&mut self, position: usize, entry: Entry, bits: [u64; 2]) {
        self.slots[position] = entry;
        if let Some(ports) = &mut self.ports_in_blocks {
            ports[position] = bits;
        }
        self.used += 1;
        if 2 * self.used > self.slots.len() {
            let empty = Self::with_room_for(self.used, self.ports_in_blocks.is_some(), self.start);
            let larger = Self { notes: self.notes, oldest: self.oldest, ..empty };
            let smaller = std::mem::replace(self, larger);
            smaller.entries().for_each(|(entry, bits)| self.add(entry, || bits));
        }
    }

    /// The entries in the slots, each with the bits of its ports.
    fn entries(&self) -> impl Iterator<Item = (Entry, [u64; 2])> {
        let bits =
            |position: usize| self.ports_in_blocks.as_ref().map_or([1; 2], |it| it[position]);
        let used = self.slots.iter().enumerate().filter(|(_, entry)| entry.is_used);
        used.map(move |(position, &entry)| (entry, bits(position)))
    }

    /// Returns all the entries, in an order that does not depend on the slots.
    fn into_entries(mut self) -> Vec<(Entry, [u64; 2])> {
        (0..DELAY).for_each(|_| self.replace_oldest_note(Entry::VACANT));
        let mut entries = Vec::with_capacity(self.used);
        entries.extend(self.entries());
        entries.sort_unstable_by_key(|(entry, _)| entry.key());
        entries
    }

    /// Takes all the entries, and begins the interval that has this time.
    pub fn restart(&mut self, now: Time) -> impl Iterator<Item = PathUse> + use<> {
        let (start, shares_entries) = (self.start, self.ports_in_blocks.is_some());
        let next_start = now.next_multiple(PathUse::INTERVAL) - PathUse::INTERVAL;
        let next = Self::with_room_for(self.used, shares_entries, next_start);
        let entries = std::mem::replace(self, next).into_entries();
        entries.into_iter().map(move |(entry, bits)| {
            let ([ingress, egress], at) =
                (entry.port_numbers(), |picos: u32| start + Duration::from_picos(picos.into()));
            PathUse {
                src: NodeId((entry.connection >> u32::BITS) as u32),
                qp: QpId(entry.connection as u32),
                priority: entry.priority,
                ingress: group_of(ingress, bits[0]),
                egress: group_of(egress, bits[1]),
                from: at(entry.from),
                until: at(entry.until),
                bytes: entry.bytes,
            }
        })
    }

    /// Whether the entries that came from a checkpoint fit a switch with this many `ports`.
    pub fn fits(&self, ports: usize) -> bool {
        self.restored_ports <= ports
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
        let (shares_entries, start) = (table.ports_in_blocks.is_some(), table.start);
        Self { shares_entries, start, entries: table.into_entries() }
    }
}

impl From<Saved> for PathTable {
    fn from(Saved { shares_entries, start, entries }: Saved) -> Self {
        let mut table = Self::with_room_for(entries.len(), shares_entries, start);
        for (entry, bits) in entries {
            for (base, bits) in entry.port_numbers().into_iter().zip(bits) {
                let needed = bits.checked_ilog2().map(|last| usize::from(base) + last as usize + 1);
                table.restored_ports = table.restored_ports.max(needed.unwrap_or(usize::MAX));
            }
            table.add(entry, || bits);
        }
        table
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_table_gives_the_records_of_a_plain_map_even_if_it_is_saved(
            shares_entries: bool,
            packets in prop::collection::vec(
                ((0..3u32, 0..3u32, any::<bool>()), [0..3u16, 0..200], 0..9_000_000u64, 0..2_000_000_000u64, 0..40u8),
                0..600,
            ),
        ) {
            let (mut table, mut now) = (PathTable::new(shares_entries, Time::ZERO), Time::ZERO);
            let (mut given, mut expected) = (Vec::new(), BTreeMap::new());
            for ((src, qp, is_escaping), ports, gap, wait, size) in packets {
                now += Duration::from_picos(gap);
                let (src, qp, bytes) = (NodeId(src), QpId(qp), Bytes(size.into()));
                let priority = if is_escaping { Priority::ESCAPE } else { Priority::ROCE };
                let ([from_port, to_port], wait) = (ports.map(PortId), Duration::from_picos(wait));
                if table.has_expired(now) {
                    given.extend(table.restart(now));
                }
                table.note((src, qp, priority), (from_port, to_port), (now, wait), bytes);
                if size == 0 {
                    table = Saved::from(table).into();
                prop_assert!(table.fits(200) && !table.fits(to_port.index()));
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
            given.extend(table.restart(now));
            prop_assert_eq!(given, Vec::from_iter(expected.into_values()));
        }
    }
}
