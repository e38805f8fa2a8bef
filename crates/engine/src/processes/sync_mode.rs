//! Chooses how the subprocesses synchronise in each epoch, from how busy the fabric was in the last
//! one.
//!
//! In a quiet fabric, the subprocesses agree on each window through the tree. That skips idle time
//! and lets idle subprocesses sleep, but it costs a round trip through the tree for every window.
//! In a busy fabric there is little idle time to skip, so they synchronise *pairwise*: each waits
//! only for its neighbours, and runs every window.

use fabric_model::ProgressCounters;
use fabric_model::units::{Duration, Time};

use super::protocol::{Command, Plan, Route};

/// A fabric counts as busy if an average window has at least one transmission for each this many
/// sockets between siblings.
const SOCKETS_PER_TRANSMISSION: usize = 32;

/// The largest number of windows in one pairwise command. The launcher gets no reply until the
/// command is complete, and only then can idle time be skipped. With short cables, one epoch can be
/// a hundred thousand windows.
const MAX_PAIRWISE_WINDOWS: u64 = 256;

/// Produces the commands that take the subprocesses from one barrier to the next.
pub(super) struct SyncModeSelector {
    window: Duration,
    /// Pairwise synchronisation is safe only until this time. An out-of-band event can go from any
    /// host to any other within one window, which needs the tree. The time is zero if the
    /// subprocesses cannot take turns, because their graph is not bipartite, or if they share a
    /// scale-up domain, whose events also follow the tree.
    pairwise_allowed_until: Time,
    busy_transmissions_per_window: f64,
    /// The total number of transmissions at the last barrier.
    transmissions: u64,
    /// The number of transmissions in the last epoch. It starts at the maximum, so that the first
    /// epoch counts as busy.
    recent_transmissions: u64,
    /// The route for the current epoch, which is chosen at the epoch's first command.
    route: Option<Route>,
}

impl SyncModeSelector {
    pub fn new(plan: &Plan<'_>) -> Self {
        let sockets: usize = plan.tree.siblings.iter().map(Vec::len).sum();
        let is_bipartite = plan.tree.is_bipartite();
        Self {
            window: plan.window,
            pairwise_allowed_until: if is_bipartite
                && !plan.partitioning.cuts_a_domain(&plan.fabric.topology)
            {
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

    /// Notes the `progress` at the barrier at `now`, from which the mode of the next epoch is
    /// chosen.
    pub fn observe(&mut self, progress: ProgressCounters, now: Time) {
        if now > Time::ZERO {
            self.recent_transmissions = progress.transmissions.saturating_sub(self.transmissions);
        }
        self.transmissions = progress.transmissions;
        self.route = None;
    }

    /// Returns the next command on the way to the barrier at `until`, given that no node has an
    /// event before `from`.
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
