//! Chooses how the processes keep in step, by how busy they have just been.
//!
//! A busy fabric *strides*: its processes wait only for their neighbours, and skip no time. A quiet
//! one agrees on each window through the tree, which skips idle time and lets idle processes sleep.

use fabric_model::ProgressCounters;
use fabric_model::units::{Duration, Time};

use super::protocol::{Command, Plan, Route};

/// A fabric is busy if each window has a transmission for about this many sockets off the tree.
const SOCKETS_PER_TRANSMISSION: usize = 32;

/// The launcher hears nothing during a stride, and takes a long silence for a lost process. Over
/// short cables, the way to the next stop can be a hundred thousand windows.
const MAX_PAIRWISE_WINDOWS: u64 = 256;

pub(super) struct SyncModeSelector {
    window: Duration,
    /// Notices can go from any host to any other within one window, so they need the tree.
    pairwise_allowed_until: Time,
    busy_transmissions_per_window: f64,
    transmissions: u64,
    /// Between the last two stops, once there have been two.
    recent_transmissions: u64,
    /// Chosen at the first order after a stop.
    route: Option<Route>,
}

impl SyncModeSelector {
    pub fn new(plan: &Plan<'_>) -> Self {
        let sockets: usize = plan.tree.siblings.iter().map(Vec::len).sum();
        let is_bipartite = plan.tree.is_bipartite();
        Self {
            window: plan.window,
            pairwise_allowed_until: if is_bipartite {
                plan.fabric.earliest_out_of_band_event()
            } else {
                Time::ZERO
            },
            busy_transmissions_per_window: (1 + sockets / SOCKETS_PER_TRANSMISSION) as f64,
            transmissions: 0,
            recent_transmissions: u64::MAX,
            route: None,
        }
    }

    /// Takes note of the stop at `now`.
    pub fn observe(&mut self, progress: ProgressCounters, now: Time) {
        if now > Time::ZERO {
            self.recent_transmissions = progress.transmissions.saturating_sub(self.transmissions);
        }
        (self.transmissions, self.route) = (progress.transmissions, None);
    }

    /// The next order on the way to the stop at `until`. Nothing is due before `from`.
    pub fn command(&mut self, from: Time, until: Time) -> Command {
        let enough = (until - from).ratio(self.window) * self.busy_transmissions_per_window;
        let is_busy = self.recent_transmissions as f64 >= enough;
        match *self.route.get_or_insert(if is_busy { Route::Links } else { Route::Tree }) {
            Route::Links if until <= self.pairwise_allowed_until => {
                let until = until.min(from + self.window * MAX_PAIRWISE_WINDOWS);
                Command::RunPairwise { from, until }
            }
            route => Command::RunWindow { until: until.min(from + self.window), route },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::barrier::EPOCH;

    fn first_pairwise_span(window: Duration) -> Duration {
        let mut busy = SyncModeSelector {
            window,
            pairwise_allowed_until: Time::NEVER,
            busy_transmissions_per_window: 1.0,
            transmissions: 0,
            recent_transmissions: u64::MAX,
            route: None,
        };
        match busy.command(Time::ZERO, Time::ZERO + EPOCH) {
            Command::RunPairwise { from, until } => until - from,
            other => panic!("{other:?}"),
        }
    }

    #[test]
    fn a_busy_fabric_runs_pairwise_to_the_next_barrier_unless_its_cables_make_that_take_too_long() {
        assert_eq!(first_pairwise_span(Duration::from_micros(1)), EPOCH);
        assert!(first_pairwise_span(Duration::from_nanos(1)) <= Duration::from_micros(1));
    }
}
