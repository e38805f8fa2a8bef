//! How far the nodes run before their next barrier.
//!
//! A run can be stopped only at a barrier, and one epoch of a large fabric can take a core half a minute. But a
//! barrier visits every node that has run, and most epochs of the same fabric take milliseconds. So the nodes run
//! towards a *horizon* that recedes before them, until it reaches the end of the epoch or their wall time is up.
//! No result depends on where it stops. `journal/945-barriers-by-wall-time.md` has the measurements.

use std::time::Instant;

use fabric_model::units::{Duration, Time};

/// The time of the next barrier, which may still be put off.
pub(crate) struct Horizon {
    time: Time,
    /// The barrier comes no later than this.
    limit: Time,
    /// How far the horizon stays ahead of the next event.
    lead: Duration,
    /// The horizon recedes until this wall time. Without one, it stays where it is.
    deadline: Option<Instant>,
}

impl Horizon {
    /// Returns a horizon that stays at `time`.
    pub fn at(time: Time) -> Self {
        Self { time, limit: time, lead: Duration::ZERO, deadline: None }
    }

    /// Returns a horizon at the first multiple of `interval` after `from`, which may recede to `limit`.
    pub fn after(from: Time, interval: Duration, limit: Time) -> Self {
        Self {
            time: from.next_multiple(interval).min(limit),
            limit,
            lead: interval,
            deadline: None,
        }
    }

    pub fn time(&self) -> Time {
        self.time
    }

    /// Returns how many intervals, and at least one, lie between `from` and the horizon.
    pub fn intervals_since(&self, from: Time) -> u64 {
        (self.time - from).as_picos().checked_div(self.lead.as_picos()).unwrap_or(0).max(1)
    }

    pub fn recede_until(&mut self, deadline: Instant) {
        self.deadline = Some(deadline);
    }

    /// Returns the time up to which nodes may run, now that none has an event before `next_event`. Once
    /// that event is no earlier than the answer, the nodes are at their barrier.
    pub fn ahead_of(&mut self, next_event: Time) -> Time {
        if self.time < self.limit && self.deadline.is_some_and(|it| Instant::now() < it) {
            self.time = (next_event + self.lead).max(self.time).min(self.limit);
        }
        self.time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_horizon_recedes_until_its_deadline_and_never_beyond_its_limit() {
        let micros = |count| Time::ZERO + Duration::from_micros(count);
        let mut horizon = Horizon::after(micros(7), Duration::from_micros(5), micros(100));
        let later = Instant::now() + std::time::Duration::from_secs(3600);
        assert_eq!(horizon.ahead_of(micros(9)), micros(10));
        horizon.recede_until(later);
        assert_eq!(horizon.ahead_of(micros(9)), micros(14));
        horizon.recede_until(Instant::now());
        assert_eq!(horizon.ahead_of(micros(13)), micros(14));
        horizon.recede_until(later);
        assert_eq!(horizon.ahead_of(Time::NEVER), micros(100));
    }
}
