//! The priority queues in which a node keeps its timers.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use serde::{Deserialize, Serialize};

use crate::ids::QpId;
use crate::units::{Duration, Time};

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

/// So many timers, which are four levels of a heap, count as near its top.
const TOP_TIMERS: usize = 15;

/// A [`TimerQueue`] for the timers that packets set, each of which names only a QP.
///
/// A timer is kept as one integer, with its time above its id. The heap then compares timers without
/// branches, which the CPU could not predict.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C)]
pub(crate) struct QpTimerQueue {
    next_time: Time,
    items: BinaryHeap<Reverse<u128>>,
}

impl Default for QpTimerQueue {
    fn default() -> Self {
        Self { next_time: Time::NEVER, items: BinaryHeap::new() }
    }
}

impl QpTimerQueue {
    #[inline(always)]
    pub fn add(&mut self, at: Time, id: QpId) {
        self.next_time = self.next_time.min(at);
        let time = u128::from(at.elapsed().as_picos());
        self.items.push(Reverse(time << u64::BITS | u128::from(id.0)));
    }

    pub fn next_time(&self) -> Time {
        self.next_time
    }

    /// Iterates over the ids of the pending timers. The earliest comes first, and the rest in no
    /// particular order.
    pub fn iter(&self) -> impl Iterator<Item = QpId> {
        self.items.iter().map(|&Reverse(timer)| QpId(timer as u32))
    }

    /// See [`TimerQueue::is_consistent`].
    pub fn is_consistent(&self) -> bool {
        self.next_time == self.earliest()
    }

    /// Returns the ids of those timers near the top of the heap that expire before `until`.
    #[inline(always)]
    pub fn some_before(&self, until: Time) -> impl Iterator<Item = QpId> {
        let end = u128::from(until.elapsed().as_picos()) << u64::BITS;
        let top = if self.next_time < until { self.top() } else { &[] };
        top.iter().filter(move |timer| timer.0 < end).map(|timer| QpId(timer.0 as u32))
    }

    #[inline(always)]
    fn top(&self) -> &[Reverse<u128>] {
        &self.items.as_slice()[..self.items.len().min(TOP_TIMERS)]
    }

    /// Prefetches the earliest timers into the CPU's cache, if there are any.
    #[inline(always)]
    pub fn prefetch(&self) {
        if !self.items.is_empty() {
            crate::prefetch(self.top());
        }
    }

    /// Removes and returns the earliest timer, if it has expired by `now`.
    #[inline(always)]
    pub fn take_due(&mut self, now: Time) -> Option<QpId> {
        if self.next_time > now {
            return None;
        }
        let Reverse(timer) = self.items.pop()?;
        self.next_time = self.earliest();
        Some(QpId(timer as u32))
    }

    #[inline(always)]
    fn earliest(&self) -> Time {
        let picos = self.items.peek().map(|&Reverse(timer)| (timer >> u64::BITS) as u64);
        picos.map_or(Time::NEVER, |picos| Time::ZERO + Duration::from_picos(picos))
    }
}
