//! The bytes that one QP has waiting in the queues of its route.
//!
//! The bytes that join a queue in one step are a *batch*. A large batch is spread evenly through all that joined the
//! queue in its step, and leaves bit by bit. A small one has a random place there and leaves whole, as a
//! train of packets would. Otherwise every queue would split it further, and each piece would cost a visit.

use std::collections::VecDeque;
use std::ops::Range;

use fabric_model::{prefetch_lines, prefetch_start};
use serde::{Deserialize, Serialize};

use crate::board::{PLACES, Position, QueueCell};
use crate::context::Context;
use crate::hop_set::HopSet;

/// The batches of all queues, in the order of the route and then of their age. Most QPs have bytes in only one queue,
/// so a visit reads only the two ends of this list.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Backlog {
    batches: VecDeque<Batch>,
    /// The hops that may have any.
    pub holding: HopSet,
    /// How many the first of those hops has, or 0 if that has to be looked up.
    of_first: u32,
}

/// The indexes of the batches that wait in one queue.
pub(super) type Batches = Range<usize>;

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Batch {
    /// The position of the first byte that has not left, doubled, plus one if the batch is spread.
    place: u64,
    bytes: u32,
    /// The share of its packets that earlier queues have marked.
    marking: f32,
    /// The index of its queue's link in the route.
    hop: u32,
}

impl Batch {
    /// Returns the `bytes` that join a `hop` in a `step`, which have this `place` in it or else are spread.
    #[inline]
    pub fn new(hop: usize, step: u64, place: Option<u64>, bytes: u64, marking: f32) -> Self {
        let place = step * PLACES * 2 + place.map_or(1, |it| it * 2);
        Self { place, bytes: bytes.try_into().expect("a step is short"), marking, hop: hop as u32 }
    }

    fn position(self) -> Position {
        self.place / 2
    }

    /// Returns how many of the bytes are before the `head` of the queue.
    #[inline]
    fn before(self, head: Position) -> u64 {
        let passed = head.saturating_sub(self.position());
        let length = if self.place % 2 == 1 { PLACES - self.position() % PLACES } else { 1 };
        match passed {
            0 => 0,
            _ if passed >= length => self.bytes.into(),
            _ => u64::from(self.bytes) * passed / length,
        }
    }
}

impl Backlog {
    /// Returns the batches of a `hop`, if those of earlier hops end at `start`.
    #[inline]
    pub fn of_hop(&self, hop: usize, start: usize) -> Batches {
        if !self.holding.contains(hop) {
            start..start
        } else if self.holding.ends_with(hop) {
            start..self.batches.len()
        } else if self.of_first > 0 && self.batches[0].hop as usize == hop {
            0..self.of_first as usize
        } else {
            start..self.end_of(hop)
        }
    }

    #[inline(never)]
    fn end_of(&self, hop: usize) -> usize {
        self.batches.partition_point(|it| it.hop as usize <= hop)
    }

    /// Iterates over the hops that have any batches, with those.
    #[inline]
    pub fn hops(&self) -> impl Iterator<Item = (usize, Batches)> {
        let mut start = 0;
        std::iter::from_fn(move || {
            let hop = self.batches.get(start)?.hop as usize;
            let batches = self.of_hop(hop, start);
            start = batches.end;
            Some((hop, batches))
        })
    }

    /// Adds a `batch` as the newest of the `batches` of its queue.
    #[inline]
    pub fn join(&mut self, batches: &mut Batches, batch: Batch) {
        if self.batches.is_empty() {
            // An empty ring buffer starts again at its first slot, so that a few batches share a cache line.
            self.batches.clear();
        }
        if batches.end == self.batches.len() {
            self.batches.push_back(batch);
        } else {
            self.batches.insert(batches.end, batch);
        }
        batches.end += 1;
        self.note(batch.hop, batches);
    }

    /// Returns the position of the oldest of these `batches`.
    #[inline]
    pub fn position(&self, batches: &Batches) -> Position {
        self.batches[batches.start].position()
    }

    /// Returns the bytes of these `batches` that are before the `head` of their queue.
    #[inline]
    pub fn due(&self, batches: &Batches, head: Position) -> u64 {
        let mut bytes = 0;
        for batch in batches.clone().map(|it| self.batches[it]) {
            bytes += batch.before(head);
            if batch.position() / PLACES >= head / PLACES {
                break;
            }
        }
        bytes
    }

    /// Returns all the bytes of these `batches`.
    pub fn bytes(&self, batches: &Batches) -> u64 {
        self.due(batches, Position::MAX)
    }

    /// Removes the bytes of these `batches` that are before the `head` of their queue. Returns how many those are, and how
    /// many of them had a mark when they joined.
    #[inline]
    pub fn release(&mut self, batches: &mut Batches, head: Position) -> (u64, f32) {
        let (mut released, mut marked, mut whole) = (0, 0.0, batches.start);
        while whole < batches.end && self.batches[whole].position() < head {
            let batch = &mut self.batches[whole];
            let bytes = batch.before(head);
            released += bytes;
            marked += bytes as u32 as f32 * batch.marking;
            if bytes < batch.bytes.into() {
                batch.place = head * 2 + 1;
                batch.bytes -= bytes as u32;
                break;
            }
            whole += 1;
        }
        if whole == batches.start {
            return (released, marked);
        }
        let hop = self.batches[batches.start].hop;
        if batches.start == 0 {
            (0..whole).for_each(|_| _ = self.batches.pop_front());
        } else {
            self.batches.drain(batches.start..whole);
        }
        batches.end -= whole - batches.start;
        self.note(hop, batches);
        (released, marked)
    }

    /// Notes that a `hop` now has these `batches`.
    #[inline]
    fn note(&mut self, hop: u32, batches: &Batches) {
        self.holding.set(hop as usize, !batches.is_empty());
        self.of_first = if batches.start == 0 { batches.end as u32 } else { self.of_first };
    }

    /// Gives the batches of each hop the one to which it is `moved`, and drops them if there is none.
    pub fn move_hops(&mut self, moved: impl Fn(usize) -> Option<usize>) {
        self.batches
            .retain_mut(|it| moved(it.hop as usize).map(|hop| it.hop = hop as u32).is_some());
        self.batches.make_contiguous().sort_by_key(|it| it.hop);
        (self.holding, self.of_first) = Default::default();
        self.batches.iter().for_each(|it| self.holding.set(it.hop as usize, true));
    }

    /// Returns whether the newest of these `batches` is beyond the limit of their `queue`, at the start of a step.
    #[inline]
    pub fn is_over_limit(&self, batches: &Batches, queue: &QueueCell, cx: &Context<'_>) -> bool {
        if batches.is_empty() || cx.net.fabric.settings.switch.queue_limit.is_none() {
            return false;
        }
        let step = self.batches[batches.end - 1].position() / PLACES;
        step >= queue.over_limit_step.get()
            || (step + 1 == cx.step.number && queue.joined.get() > queue.room.get())
    }

    #[inline]
    pub fn prefetch(&self) {
        let (older, newer) = self.batches.as_slices();
        if !older.is_empty() {
            prefetch_lines(&older[0], 0..2);
            self.batches.get(self.of_first as usize).inspect(|it| prefetch_lines(*it, 0..1));
            prefetch_start(if newer.is_empty() {
                &older[older.len()..]
            } else {
                &newer[newer.len()..]
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_leaves_with_the_marks_with_which_it_joined() {
        let (mut backlog, mut batches) = (Backlog::default(), 0..0);
        backlog.join(&mut batches, Batch::new(1, 1, None, 1000, 0.0));
        backlog.join(&mut batches, Batch::new(1, 2, None, 1000, 0.5));
        assert_eq!(backlog.release(&mut batches, 2 * PLACES), (1000, 0.0));
        assert_eq!(backlog.release(&mut batches, 2 * PLACES + PLACES / 2), (500, 250.0));
        assert_eq!(backlog.release(&mut batches, Position::MAX), (500, 250.0));
    }

    #[test]
    fn each_queue_keeps_its_own_batches_in_order() {
        let mut backlog = Backlog::default();
        for step in 1..4 {
            let mut batches = 0..0;
            for hop in [1, 2, 4] {
                batches = backlog.of_hop(hop, batches.end);
                backlog.join(&mut batches, Batch::new(hop, step, None, hop as u64 * step, 0.0));
            }
        }
        let held = |all: &Backlog| Vec::from_iter(all.hops().map(|it| (it.0, all.bytes(&it.1))));
        assert_eq!(held(&backlog), [(1, 6), (2, 12), (4, 24)]);
        assert_eq!(backlog.release(&mut backlog.of_hop(2, 3), 3 * PLACES).0, 6);
        backlog.move_hops(|hop| [None, None, Some(3), None, Some(1)][hop]);
        assert_eq!(held(&backlog), [(1, 24), (3, 6)]);
        assert_eq!(backlog.due(&backlog.of_hop(1, 0), 2 * PLACES), 4);
    }
}
