//! The timers at which a switch's ports send their next frames, while their order matters.
//!
//! They are in a heap with four children for each parent. A timer is one integer, so the least child is
//! found without branches, which the CPU could not predict.

use serde::{Deserialize, Serialize};

use crate::ids::PortId;
use crate::units::{Duration, Time};

const CHILDREN: usize = 4;
/// The key of no timer. It is greater than any other.
const UNUSED: u64 = u64::MAX;
/// The most picoseconds after the origin that a key can hold, which is almost five minutes.
const MAX_OFFSET: u64 = (u64::MAX >> u16::BITS) - 1;

/// A queue of timers, in order of time and then of port.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct WakeTimers {
    next_time: Time,
    /// The time from which the keys count.
    origin: Time,
    /// Each timer's time, with its port in the low bits. At least [`CHILDREN`] unused keys follow.
    keys: Vec<u64>,
    len: usize,
}

impl WakeTimers {
    pub fn new() -> Self {
        Self { next_time: Time::NEVER, origin: Time::ZERO, keys: vec![UNUSED; CHILDREN], len: 0 }
    }

    pub fn next_time(&self) -> Time {
        self.next_time
    }

    /// Sets a timer `at` this time, which must not be before `now`. One that is minutes away fires early,
    /// and its port, which is then still busy, must set it again.
    #[inline(always)]
    pub fn add(&mut self, at: Time, port: PortId, now: Time) {
        let mut offset = at.elapsed().as_picos().wrapping_sub(self.origin.elapsed().as_picos());
        if offset > MAX_OFFSET || self.len + CHILDREN >= self.keys.len() {
            offset = self.make_room(at, now);
        }
        let (key, keys) = (offset << u16::BITS | u64::from(port.0), &mut self.keys[..]);
        let mut index = self.len;
        while index > 0 && key < keys[(index - 1) / CHILDREN] {
            keys[index] = keys[(index - 1) / CHILDREN];
            index = (index - 1) / CHILDREN;
        }
        keys[index] = key;
        self.len += 1;
        self.next_time = self.next_time.min(self.time_of(key));
    }

    /// Removes and returns the earliest timer, if it has expired by `now`.
    #[inline(always)]
    pub fn take_due(&mut self, now: Time) -> Option<PortId> {
        if self.next_time > now {
            return None;
        }
        self.len -= 1;
        let keys = &mut self.keys[..self.len + CHILDREN];
        let (earliest, last) = (keys[0], std::mem::replace(&mut keys[self.len], UNUSED));
        let mut index = 0;
        while let first = index * CHILDREN + 1
            && let Some(&[a, b, c, d]) = keys.get(first..first + CHILDREN)
        {
            let (left, right) =
                ((a.min(b), usize::from(b < a)), (c.min(d), 2 + usize::from(d < c)));
            let (least, child) = std::hint::select_unpredictable(right.0 < left.0, right, left);
            if last <= least {
                break;
            }
            keys[index] = least;
            index = first + child;
        }
        keys[index] = if self.len > 0 { last } else { UNUSED };
        self.next_time = self.earliest();
        Some(PortId(earliest as u16))
    }

    pub fn clear(&mut self) {
        self.keys[..std::mem::take(&mut self.len)].fill(UNUSED);
        self.next_time = Time::NEVER;
    }

    /// Iterates over the ports that have a timer, in no particular order.
    pub fn iter(&self) -> impl Iterator<Item = PortId> {
        self.keys.iter().take(self.len).map(|&key| PortId(key as u16))
    }

    /// Returns whether the timers are in order, and `next_time` is that of the earliest.
    pub fn is_consistent(&self) -> bool {
        let Some((used, unused)) = self.keys.split_at_checked(self.len) else { return false };
        unused.len() >= CHILDREN
            && unused.iter().all(|&key| key == UNUSED)
            && (1..used.len()).all(|index| used[(index - 1) / CHILDREN] <= used[index])
            && self.next_time == self.earliest()
    }

    #[inline(always)]
    fn earliest(&self) -> Time {
        if self.len > 0 { self.time_of(self.keys[0]) } else { Time::NEVER }
    }

    #[inline(always)]
    fn time_of(&self, key: u64) -> Time {
        self.origin + Duration::from_picos(key >> u16::BITS)
    }

    /// Makes room for another key, moves the origin to `now`, and returns the offset for a timer `at` this time.
    #[cold]
    fn make_room(&mut self, at: Time, now: Time) -> u64 {
        assert!(at >= now, "a port was idle although it had a frame to send");
        self.keys.resize(self.keys.len().max(self.len + CHILDREN + 1), UNUSED);
        let shift = (now - std::mem::replace(&mut self.origin, now)).as_picos();
        self.keys[..self.len].iter_mut().for_each(|key| *key -= shift << u16::BITS);
        (at - now).as_picos().min(MAX_OFFSET)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::Random;
    use crate::timer_queue::TimerQueue;

    #[test]
    fn timers_fire_in_order_of_time_and_port_for_hours() {
        let mut random = Random::new(1, "test", 0);
        for unit in [Duration::from_picos(1), Duration::from_millis(9_000)] {
            let (mut timers, mut expected) = (WakeTimers::new(), TimerQueue::default());
            let mut now = Time::ZERO;
            for step in 0..20_000 {
                // The heap fills and empties in turn.
                if random.below(10) < if step / 1_000 % 2 == 0 { 6 } else { 3 } {
                    let at = now + unit * random.below(30) as u64;
                    let port = PortId(random.bits() as u16);
                    timers.add(at, port, now);
                    expected.add(at, port);
                } else if expected.next_time() != Time::NEVER {
                    now = expected.next_time();
                    assert_eq!(timers.take_due(now), expected.take_due(now));
                }
                assert!(timers.next_time() == expected.next_time() && timers.is_consistent());
            }
        }
    }

    #[test]
    fn a_timer_that_is_too_distant_fires_early_until_it_is_near() {
        let (mut timers, mut now) = (WakeTimers::new(), Time::ZERO);
        let at = now + Duration::from_millis(1_000_000);
        for _ in 0..4 {
            assert!(now < at);
            timers.add(at, PortId(7), now);
            now = timers.next_time();
            assert_eq!(timers.take_due(now), Some(PortId(7)));
        }
        assert_eq!(now, at);
    }
}
