//! A run's pauses, by time and by queue. There may be more than fit in memory.

use std::ops::Range;

use fabric_records::{Error, ExternalVec, PauseRow, Records, Sorted};
use rustc_hash::FxHashMap;

use super::keys::{EgressQueue, Span};

/// Several arrays have an item for each pause, so each may take one part in so many of what a table may.
const MEMORY_DIVISOR: usize = 4;

/// A pause's position in the order of their starts.
pub(super) type PauseId = usize;

#[derive(Clone, Copy)]
pub(super) struct Pause {
    pub egress: EgressQueue,
    pub span: Span,
}

pub(super) struct Pauses {
    count: usize,
    /// The start, the queue and the end of each.
    in_order: ExternalVec<3>,
    /// The queue, the id, the start and the end of each.
    by_queue: ByQueue<4>,
    max_bytes: usize,
}

/// Sorted items, each of which begins with the [`word_of`] its egress queue.
pub(super) struct ByQueue<const N: usize> {
    pub items: ExternalVec<N>,
    ranges: FxHashMap<u64, Range<usize>>,
}

pub(super) fn word_of(((node, port), priority): EgressQueue) -> u64 {
    u64::from(node) << 24 | u64::from(port) << 8 | u64::from(priority)
}

pub(super) fn queue_of(word: u64) -> EgressQueue {
    (((word >> 24) as u32, (word >> 8) as u16), word as u8)
}

impl<const N: usize> ByQueue<N> {
    pub fn of(sorted: &Sorted<N>, records: &Records) -> Self {
        let mut ranges = FxHashMap::<_, Range<usize>>::default();
        let items = sorted.iter().enumerate().map(|(index, item)| {
            ranges.entry(item[0]).or_insert(index..index).end += 1;
            item
        });
        Self { items: ExternalVec::of(items, max_bytes(records)), ranges }
    }

    /// Where the items of one queue are.
    pub fn range(&self, egress: EgressQueue) -> Range<usize> {
        self.ranges.get(&word_of(egress)).cloned().unwrap_or_default()
    }
}

fn max_bytes(records: &Records) -> usize {
    records.pauses.max_bytes() / MEMORY_DIVISOR
}

impl Pauses {
    pub fn of(records: &Records) -> Result<Self, Error> {
        let (table, max_bytes) = (&records.pauses, max_bytes(records));
        let mut sorter = table.sorter().with_room_for(table.len());
        table.for_each(|&PauseRow { node, port, priority, from_ns, until_ns }| {
            sorter.push([from_ns, word_of(((node, port), priority)), until_ns]);
        })?;
        let sorted = sorter.sort();
        let (count, in_order) = (sorted.len(), ExternalVec::of(sorted.iter(), max_bytes));
        drop(sorted);
        let mut sorter = table.sorter().with_room_for(count);
        for id in 0..count {
            let [from_ns, queue, until_ns] = in_order.get(id);
            sorter.push([queue, id as u64, from_ns, until_ns]);
        }
        Ok(Self { count, in_order, by_queue: ByQueue::of(&sorter.sort(), records), max_bytes })
    }

    pub fn ids(&self) -> Range<PauseId> {
        0..self.count
    }

    pub fn get(&self, id: PauseId) -> Pause {
        let [from_ns, queue, until_ns] = self.in_order.get(id);
        Pause { egress: queue_of(queue), span: Span { from_ns, until_ns } }
    }

    /// All of them, in order of their start.
    pub fn iter(&self) -> impl Iterator<Item = (PauseId, Pause)> {
        self.ids().map(|id| (id, self.get(id)))
    }

    /// An egress queue's pauses that touch `span`, in order.
    pub fn during(
        &self,
        egress: EgressQueue,
        span: Span,
    ) -> impl Iterator<Item = (PauseId, Span)> + Clone {
        let (items, all) = (&self.by_queue.items, self.by_queue.range(egress));
        let first = items.partition_point(all.clone(), |[.., until_ns]| until_ns < span.from_ns);
        let later = (first..all.end).map(|index| items.get(index));
        later
            .map(|[_, id, from_ns, until_ns]| (id as PauseId, Span { from_ns, until_ns }))
            .take_while(move |(_, own)| own.from_ns <= span.until_ns)
    }

    /// An array with a word for each pause, all of them zero.
    pub fn words(&self) -> ExternalVec<1> {
        ExternalVec::zeroed(self.count, self.max_bytes)
    }
}
