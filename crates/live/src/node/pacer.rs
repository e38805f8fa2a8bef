//! Keeps simulated time from running ahead of the scaled wall clock.
//!
//! Machines share no clock, so each node has a token bucket of simulated time that fills at the
//! pace. A node may also advance to any time that another node has reached, since that node's pacer
//! has allowed it.

use std::time::Duration as WallTime;

use fabric_model::units::Time;

use crate::tuning::Timing;

/// A node that was held up may make good this many steps. The rest is lost.
const MAX_BURST_STEPS: u64 = 4;

pub(super) struct Pacer {
    timing: Timing,
    allowed: Time,
}

impl Pacer {
    pub fn new(timing: Timing, now: Time) -> Self {
        Self { timing, allowed: now }
    }

    /// Counts the wall time that has `passed` for a node whose clock says `now`.
    pub fn accrue(&mut self, passed: WallTime, now: Time, frontier: Time) {
        let most = now + self.timing.step * MAX_BURST_STEPS;
        self.allowed =
            (self.allowed + self.timing.in_simulated_time(passed)).min(most).max(frontier);
    }

    pub fn limit(&self) -> Time {
        self.allowed
    }

    /// How long until it allows `time`.
    pub fn wait_for(&self, time: Time) -> WallTime {
        self.timing.in_wall_time(time - self.allowed)
    }
}

#[cfg(test)]
mod tests {
    use fabric_model::units::Duration;

    use super::*;

    #[test]
    fn two_nodes_that_follow_each_other_are_no_faster_than_one() {
        let (step, pace) = (Duration::from_micros(1), Duration::from_micros(100));
        let timing = Timing { step, pace, silence: WallTime::ZERO, longest_rtt: step };
        let mut pacers = [(); 2].map(|()| Pacer::new(timing, Time::ZERO));
        let mut frontier = Time::ZERO;
        for _ in 0..1000 {
            let heard = frontier;
            for pacer in &mut pacers {
                pacer.accrue(WallTime::from_millis(1), heard, heard);
                frontier = frontier.max(pacer.limit());
            }
        }
        assert_eq!(frontier, Time::ZERO + pace);
    }
}
