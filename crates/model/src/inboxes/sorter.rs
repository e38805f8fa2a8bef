//! Puts the packets that are due in a window in order of time and port.
//!
//! Only keys of one word are sorted. Arrival times are usually spread evenly over the window, so one pass
//! of a counting sort into time buckets leaves them nearly in order, and an insertion sort finishes the job.

use super::{InboxEntry, NODE_MASK, REACH, TIME_SHIFT, picos, port_in};
use crate::ids::PortId;
use crate::packet::Arrival;
use crate::units::{Duration, Time};

/// The largest number of time buckets.
const BUCKETS: usize = 8192;
/// The counting sort takes fewer keys than this.
const MAX_COUNTED: usize = 1 << 14;
/// If the insertion sort takes more than this many steps for each key, it is abandoned for a comparison sort.
const MAX_STEPS: usize = 6;

/// An entry's [rank](InboxEntry::rank) from an [`Origin`], with its index in the place of its node.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key(u64);

impl Key {
    /// Returns when the packet arrives.
    #[inline(always)]
    pub fn at(self, origin: Origin) -> Time {
        Time::ZERO.after_short(Duration::from_picos(origin.0.wrapping_add(self.0 >> TIME_SHIFT)))
    }

    #[inline(always)]
    pub fn port(self) -> PortId {
        port_in(self.0 as u32)
    }

    /// Returns where the entry is in its inbox.
    #[inline(always)]
    pub fn index(self) -> usize {
        (self.0 as u32 & NODE_MASK) as usize
    }

    #[inline(always)]
    pub fn is_below(self, rank: u64) -> bool {
        self.0 < rank
    }
}

/// The time from which the keys of a window count, in picoseconds modulo 2⁶⁴. It is a little before the window's
/// start, so that a time bucket ends exactly with the window.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Origin(u64);

impl Origin {
    /// Returns a rank that only the keys of this `time` or earlier are below.
    #[inline(always)]
    pub fn first_rank_after(self, time: Time) -> u64 {
        self.first_rank_at(time).saturating_add(1 << TIME_SHIFT)
    }

    /// Returns a rank that only the keys which go before `arrival` are below.
    pub fn rank_of(self, arrival: &Arrival) -> u64 {
        self.first_rank_at(arrival.at).saturating_add(super::rank_after(arrival.port))
    }

    #[inline(always)]
    fn first_rank_at(self, time: Time) -> u64 {
        let since = picos(time).min(i64::MAX as u64).wrapping_sub(self.0);
        since.saturating_mul(1 << TIME_SHIFT)
    }
}

/// The order of one inbox. All the nodes of a partition share one sorter, so that it stays in the cache.
#[derive(Debug, Default)]
pub struct Sorter {
    /// The keys of the due entries in order, and then those of the others as they are in the inbox.
    keys: Vec<Key>,
    /// The number of entries in the inbox, and of those that are due.
    len: usize,
    due: usize,
    starts: Option<Box<[u16; BUCKETS]>>,
    moved: Vec<InboxEntry>,
}

impl Sorter {
    /// Sorts the entries of `inbox` that are due in the window, and puts the others behind them.
    #[inline(always)]
    pub fn sort(&mut self, inbox: &mut Vec<InboxEntry>, window @ (start, _): (Time, Time)) {
        // A link keeps its packets in order, so this is all that a host with one port needs.
        if !inbox.is_sorted_by_key(|entry| entry.rank(start)) {
            self.rearrange(inbox, window);
        }
    }

    #[inline(never)]
    fn rearrange(&mut self, inbox: &mut Vec<InboxEntry>, window: (Time, Time)) {
        self.order(inbox, window);
        self.moved.append(inbox);
        let moved = &mut self.moved[..];
        inbox.extend(self.keys[..self.len].iter().map(|key| moved[key.index()].take()));
        // The entries are empty, and forgetting them saves checking that.
        self.moved.drain(..).for_each(std::mem::forget);
    }

    /// Returns the keys of those `entries` that are due in the window, in order.
    #[inline(never)]
    pub(crate) fn order(
        &mut self,
        entries: &[InboxEntry],
        (start, end): (Time, Time),
    ) -> (&[Key], Origin) {
        (self.len, self.due) = (entries.len(), 0);
        let Some(first) = entries.first() else { return (&[], Origin(picos(start))) };
        if self.keys.len() < entries.len().max(MAX_COUNTED) {
            self.keys.resize(entries.len().max(MAX_COUNTED), Key::default());
        }
        // There are one to four buckets for each entry. The last is for all those that are not due.
        let span = (end - start).as_picos().clamp(1, REACH);
        let buckets = entries.len().min(BUCKETS / 8).ilog2() + 1;
        let shift = span.ilog2().saturating_sub(buckets);
        let last = ((span - 1) >> shift) + 1;
        let origin = Origin(picos(start).wrapping_sub((last << shift) - span));
        // All the entries have the same node, so one addition makes a key.
        let to_key = (origin.0 << TIME_SHIFT | u64::from(first.node().0)).wrapping_neg();
        let keys = entries
            .iter()
            .enumerate()
            .map(|(index, entry)| Key(entry.key.wrapping_add(to_key).wrapping_add(index as u64)));
        let (shift, last) = (shift + TIME_SHIFT, last as usize % BUCKETS);
        let bucket = |key: Key| {
            let number = (key.0 >> shift) as usize;
            std::hint::select_unpredictable(number < last, number, last) % BUCKETS
        };
        if entries.len() < MAX_COUNTED {
            let starts = self.starts.get_or_insert_with(|| Box::new([0; _]));
            let sorted = self.keys.first_chunk_mut().expect("it has been resized");
            self.due = spread(keys, sorted, starts, (bucket, last));
            finish_sorting(&mut sorted[..self.due]);
        } else {
            self.keys.splice(..entries.len(), keys);
            let keys = &mut self.keys[..entries.len()];
            keys.sort_unstable();
            self.due = keys.partition_point(|&key| bucket(key) < last);
            keys[self.due..].sort_unstable_by_key(|key| key.index());
        }
        (&self.keys[..self.due], origin)
    }

    /// Removes the entries that were due from the `inbox` that was last [ordered](Self::order). Their packets
    /// must have been taken. Returns when the next of the others arrives.
    #[inline(always)]
    pub(crate) fn remove_due(&self, inbox: &mut Vec<InboxEntry>, origin: Origin) -> Time {
        let (later, entries) = (&self.keys[self.due..self.len], &mut inbox[..]);
        let mut first = Key(u64::MAX);
        for (place, &key) in later.iter().enumerate() {
            let entry = entries[key.index()].take();
            std::mem::forget(std::mem::replace(&mut entries[place], entry));
            first = first.min(key);
        }
        inbox.drain(later.len()..).for_each(std::mem::forget);
        if later.is_empty() { Time::NEVER } else { first.at(origin) }
    }
}

/// Writes the `keys` to `sorted` in order of their buckets, and returns how many are before the `last` bucket.
#[inline(always)]
fn spread(
    keys: impl Iterator<Item = Key> + Clone,
    sorted: &mut [Key; MAX_COUNTED],
    starts: &mut [u16; BUCKETS],
    (bucket, last): (impl Fn(Key) -> usize, usize),
) -> usize {
    let used = last / 8 + 1;
    starts[..used * 8].fill(0);
    keys.clone().for_each(|key| starts[bucket(key)] += 1);
    let mut before = 0;
    for eight in &mut starts.as_chunks_mut::<8>().0[..used] {
        for four in eight.as_chunks_mut::<4>().0 {
            // One multiplication sums four counts, each with those before it.
            let counts = four.iter().rev().fold(0, |word, &count| word << 16 | u64::from(count));
            let ends = (counts + before).wrapping_mul(0x0001_0001_0001_0001);
            *four = [0, 16, 32, 48].map(|bit| ((ends - counts) >> bit) as u16);
            before = ends >> 48;
        }
    }
    let due = starts[last].into();
    for key in keys {
        let position = &mut starts[bucket(key)];
        sorted[usize::from(*position) % MAX_COUNTED] = key;
        *position += 1;
    }
    due
}

/// Sorts `keys`, which are usually nearly sorted.
#[inline(always)]
fn finish_sorting(keys: &mut [Key]) {
    let Some(&first) = keys.first() else { return };
    // The greatest key so far is held back. Most keys are then placed without a branch.
    let (mut greatest, mut placed, mut steps) = (first, Key::default(), 0);
    for index in 0..keys.len() - 1 {
        let key = keys[index + 1];
        let least = key.min(greatest);
        greatest = key.max(greatest);
        keys[index] = least;
        if least >= placed {
            placed = least;
            continue;
        }
        std::hint::cold_path();
        let mut place = index;
        while place > 0 && keys[place - 1] > least {
            keys[place] = keys[place - 1];
            place -= 1;
        }
        keys[place] = least;
        steps += index - place;
        // Senders that start at the same time put many keys in one bucket, where insertion would take quadratic time.
        if steps > keys.len() * MAX_STEPS {
            keys[index + 1] = greatest;
            return keys.sort_unstable();
        }
    }
    keys[keys.len() - 1] = greatest;
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::NodeId;
    use crate::inboxes::{Address, Inboxes};
    use crate::node_tests::harness::packet;
    use crate::packet::Kind;
    use crate::random::Random;

    #[test]
    fn due_entries_come_out_in_order_and_the_others_stay_however_they_are_spread() {
        let (mut random, mut sorter) = (Random::new(1, "test", 0), Sorter::default());
        // The low bits of the times wrap round within the window.
        let start = Time::ZERO + Duration::from_picos((1 << 32) - 1_000);
        for count in [0, 1, 2, 13, 14, 100, 3_000, 140_000] {
            for (spread, window) in [(1, 5), (40, 20), (2_000_000, 1_500_000), (1 << 31, 1 << 40)] {
                let mut inboxes = Inboxes::new([0, 1].into(), 0..2);
                inboxes.advance_base(start);
                let mut expected = Vec::from_iter((0..count).map(|_| {
                    let at = start + Duration::from_picos(random.below(spread) as u64);
                    let port = PortId(random.below(1024) as u16);
                    let packet = Box::new(packet(Kind::Data, (0, 1), 0)).into();
                    inboxes.put_packet(at, Address::of(NodeId(1), port), packet).unwrap();
                    (at, port)
                }));
                expected.sort_unstable();
                let (inbox, end) = (&mut inboxes[1].entries, start + Duration::from_picos(window));
                let (due, later) = expected.split_at(expected.partition_point(|it| it.0 < end));

                let (keys, origin) = sorter.order(inbox, (start, end));
                assert!(
                    keys.iter().map(|key| (key.at(origin), key.port())).eq(due.iter().copied())
                );
                keys.iter().for_each(|key| drop(inbox[key.index()].take_packet()));
                let next = sorter.remove_due(inbox, origin);
                assert_eq!(next, later.first().map_or(Time::NEVER, |it| it.0));
                sorter.sort(inbox, (start, Time::NEVER));
                let left = inbox.drain(..).map(|entry| entry.into_arrival(start));
                assert!(left.map(|it| (it.at, it.port)).eq(later.iter().copied()));
            }
        }
    }
}
