//! When workers' leases run out. It does no I/O, and is told the time.
//!
//! A lease ages only while this server's own heartbeats go through the ledger. So a pause or a
//! backlog of the servers, which also holds up the workers' heartbeats, costs no worker its runs.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use crate::WorkerId;
use crate::ledger::LEASE;

/// A server's heartbeats are a second apart. Of any longer gap, only this much counts.
const MAX_STEP: Duration = Duration::from_millis(1100);

#[derive(Default)]
pub(super) struct Leases {
    /// For how long the ledger had been seen to work at the last heartbeat, and when that was.
    clock: Option<(Duration, Instant)>,
    /// The time by that clock at which each lease was last renewed.
    renewed: HashMap<WorkerId, Duration>,
}

impl Leases {
    pub fn note_own_heartbeat(&mut self, now: Instant) {
        self.clock = Some((self.time(now), now));
    }

    pub fn begin(&mut self, worker: WorkerId, now: Instant) {
        self.renewed.insert(worker, self.time(now));
    }

    pub fn renew(&mut self, worker: WorkerId, now: Instant) {
        if self.renewed.contains_key(&worker) {
            self.begin(worker, now);
        }
    }

    pub fn end(&mut self, worker: WorkerId) {
        self.renewed.remove(&worker);
    }

    /// Those that had run out at the last heartbeat. The ledger shows every earlier renewal first.
    pub fn expired(&self) -> Vec<WorkerId> {
        let time = self.clock.map_or(Duration::ZERO, |(time, _)| time);
        let expired = self.renewed.iter().filter(|&(_, &renewed)| renewed + LEASE <= time);
        expired.map(|(&worker, _)| worker).collect()
    }

    fn time(&self, now: Instant) -> Duration {
        self.clock.map_or(Duration::ZERO, |(time, at)| time + MAX_STEP.min(now - at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lease_outlasts_a_pause_of_the_servers_but_not_its_workers_silence() {
        let (mut leases, start) = (Leases::default(), Instant::now());
        let (silent, alive) = (WorkerId(1), WorkerId(2));
        leases.note_own_heartbeat(start);
        [silent, alive].into_iter().for_each(|worker| leases.begin(worker, start));
        for second in 60..70 {
            let now = start + Duration::from_secs(second);
            leases.note_own_heartbeat(now);
            assert_eq!(leases.expired(), Vec::from_iter((second >= 67).then_some(silent)));
            leases.renew(alive, now);
        }
    }
}
