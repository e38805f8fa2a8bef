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

    /// Starts loading the earliest timers into the CPU cache.
    #[inline(always)]
    pub fn prefetch(&self) {
        crate::prefetch::prefetch_start(self.items.as_slice());
    }

    /// Removes the timers that `is_needless` accepts. This looks at all, so it suits only a short queue.
    pub fn cancel(&mut self, is_needless: impl Fn(Time, &T) -> bool) {
        self.items.retain(|Reverse((at, item))| !is_needless(*at, item));
        self.next_time = self.items.peek().map_or(Time::NEVER, |Reverse((at, _))| *at);
    }

    /// Removes and returns the earliest timer, if it has expired by `now`.
    #[inline(always)]
    pub fn take_due(&mut self, now: Time) -> Option<T> {
        if self.next_time > now { None } else { self.take_earliest() }
    }

    #[inline(never)]
    fn take_earliest(&mut self) -> Option<T> {
        let Reverse((_, item)) = self.items.pop()?;
        self.next_time = self.items.peek().map_or(Time::NEVER, |Reverse((at, _))| *at);
        Some(item)
    }
}

/// So many timers, which are four levels of a heap, count as near its top.
const TOP_TIMERS: usize = 15;

/// A [`TimerQueue`] for the timers that packets set, each of which names only a QP.
///
/// The earliest timer is kept apart, so a host that paces one QP never touches the heap. A timer there is one
/// integer, with its time above its id. The heap then compares timers without branches, which the CPU could not
/// predict.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C)]
pub(crate) struct QpTimerQueue {
    /// It is [`Time::NEVER`] if there is no timer.
    next_time: Time,
    next_id: QpId,
    later: BinaryHeap<Reverse<u128>>,
}

impl Default for QpTimerQueue {
    fn default() -> Self {
        Self { next_time: Time::NEVER, next_id: QpId(0), later: BinaryHeap::new() }
    }
}

#[inline(always)]
fn pack(at: Time, id: QpId) -> u128 {
    u128::from(at.elapsed().as_picos()) << u64::BITS | u128::from(id.0)
}

#[inline(always)]
fn unpack(timer: u128) -> (Time, QpId) {
    (Time::ZERO + Duration::from_picos((timer >> u64::BITS) as u64), QpId(timer as u32))
}

impl QpTimerQueue {
    /// Sets a timer for a QP. A later timer of that QP is then out of date, and may be dropped.
    #[inline(always)]
    pub fn add(&mut self, at: Time, id: QpId) {
        if self.next_time == Time::NEVER || (self.next_id == id && at <= self.next_time) {
            (self.next_time, self.next_id) = (at, id);
        } else if at != Time::NEVER {
            self.add_another(pack(at, id));
        }
    }

    #[inline(never)]
    fn add_another(&mut self, timer: u128) {
        let next = pack(self.next_time, self.next_id);
        (self.next_time, self.next_id) = unpack(timer.min(next));
        self.later.push(Reverse(timer.max(next)));
    }

    #[inline(always)]
    pub fn next_time(&self) -> Time {
        self.next_time
    }

    /// Returns the QP of the earliest timer. If there is none, it may be any.
    #[inline(always)]
    pub fn next_id(&self) -> QpId {
        self.next_id
    }

    /// Iterates over the ids of the pending timers, in no particular order.
    pub fn iter(&self) -> impl Iterator<Item = QpId> {
        let next = (self.next_time != Time::NEVER).then_some(self.next_id);
        next.into_iter().chain(self.later.iter().map(|timer| unpack(timer.0).1))
    }

    /// Returns whether the timer that is kept apart is the earliest.
    pub fn is_consistent(&self) -> bool {
        self.later.peek().is_none_or(|timer| self.next_time <= unpack(timer.0).0)
    }

    /// Calls `visit` with the ids of those timers near the top of the heap that expire before `until`.
    #[inline(always)]
    pub fn some_before(&self, until: Time, mut visit: impl FnMut(QpId)) {
        if self.next_time < until {
            visit(self.next_id);
            for timer in self.top() {
                let (at, id) = unpack(timer.0);
                visit(std::hint::select_unpredictable(at < until, id, self.next_id));
            }
        }
    }

    #[inline(always)]
    fn top(&self) -> &[Reverse<u128>] {
        &self.later.as_slice()[..self.later.len().min(TOP_TIMERS)]
    }

    /// Prefetches the earliest timers into the CPU's cache.
    #[inline(always)]
    pub fn prefetch(&self) {
        if self.later.capacity() > 0 {
            crate::prefetch::prefetch_start(self.top());
        }
        if self.later.len() > 3 {
            crate::prefetch(self.top());
        }
    }

    /// Removes and returns the earliest timer, if it has expired by `now`.
    #[inline(always)]
    pub fn take_due(&mut self, now: Time) -> Option<QpId> {
        if self.next_time > now || self.next_time == Time::NEVER {
            return None;
        }
        let id = self.next_id;
        (self.next_time, self.next_id) =
            self.later.pop().map_or((Time::NEVER, id), |it| unpack(it.0));
        Some(id)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_earliest_timer_of_each_qp_fires_in_order_of_time_and_id(
            steps in prop::collection::vec((0..6u32, 0..30u64), 0..100),
        ) {
            let (mut queue, mut earliest) = (QpTimerQueue::default(), BTreeMap::new());
            for (id, picos) in steps {
                let (id, at) = (QpId(id), Time::ZERO + Duration::from_picos(picos));
                if earliest.get(&id).is_none_or(|&other| at < other) {
                    earliest.insert(id, at);
                    queue.add(at, id);
                }
                prop_assert!(queue.is_consistent());
            }
            let mut expected = Vec::from_iter(earliest.iter().map(|(&id, &at)| (at, id)));
            expected.sort();
            let fired = std::iter::from_fn(|| Some((queue.next_time(), queue.take_due(Time::NEVER)?)));
            prop_assert_eq!(Vec::from_iter(fired.filter(|(at, id)| earliest[id] == *at)), expected);
        }
    }
}
