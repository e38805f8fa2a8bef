//! A node's timers.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use serde::{Deserialize, Serialize};

use crate::units::Time;

/// Things to do, by time. Those due together come in their own order, so the order in which they
/// were added never matters.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct TimerQueue<T: Ord> {
    /// Asked for before every arrival, so it is kept out of the heap's memory.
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

    /// In no order.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.items.iter().map(|Reverse((_, item))| item)
    }

    /// Whether the cached `next_time` is that of the first item. If it were earlier, the node would
    /// wake for ever and find nothing to do.
    pub fn is_consistent(&self) -> bool {
        self.next_time == self.items.peek().map_or(Time::NEVER, |Reverse((at, _))| *at)
    }

    pub fn prefetch(&self) {
        crate::prefetch::prefetch_start(self.items.as_slice());
    }

    /// The first item, if it is due by `now`.
    pub fn take_due(&mut self, now: Time) -> Option<T> {
        if self.next_time > now {
            return None;
        }
        let Reverse((_, item)) = self.items.pop()?;
        self.next_time = self.items.peek().map_or(Time::NEVER, |Reverse((at, _))| *at);
        Some(item)
    }
}
