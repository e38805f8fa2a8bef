//! The priority queue in which a node keeps its timers.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use serde::{Deserialize, Serialize};

use crate::units::Time;

/// A queue of timers, earliest first. Timers that expire together come out in the order of `T`, so
/// the order in which they were added never affects a run.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct TimerQueue<T: Ord> {
    /// The time of the earliest timer. It is read before every arrival, so it is cached here to
    /// avoid a cache miss on the heap.
    next_time: Time,
    items: BinaryHeap<Reverse<(Time, T)>>,
}

impl<T: Ord> Default for TimerQueue<T> {
    fn default() -> Self {
        Self { next_time: Time::NEVER, items: BinaryHeap::new() }
    }
}

impl<T: Ord> TimerQueue<T> {
    pub fn add(&mut self, at: Time, item: T) {
        self.next_time = self.next_time.min(at);
        self.items.push(Reverse((at, item)));
    }

    pub fn next_time(&self) -> Time {
        self.next_time
    }

    /// Iterates over the pending timers, in no particular order.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.items.iter().map(|Reverse((_, item))| item)
    }

    /// Returns whether the cached `next_time` is that of the earliest timer. If it were earlier,
    /// the node would wake again and again and find nothing to do.
    pub fn is_consistent(&self) -> bool {
        self.next_time == self.items.peek().map_or(Time::NEVER, |Reverse((at, _))| *at)
    }

    pub fn prefetch(&self) {
        crate::prefetch::prefetch_start(self.items.as_slice());
    }

    /// Removes and returns the earliest timer, if it has expired by `now`.
    pub fn take_due(&mut self, now: Time) -> Option<T> {
        if self.next_time > now {
            return None;
        }
        let Reverse((_, item)) = self.items.pop()?;
        self.next_time = self.items.peek().map_or(Time::NEVER, |Reverse((at, _))| *at);
        Some(item)
    }
}
