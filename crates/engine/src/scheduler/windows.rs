//! Chooses the time windows of a partition's logical processes (LPs), and the order in which they run.
//! `journal/321-longer-windows-for-hosts.md` has the measurements.

use fabric_model::packet::Arrival;
use fabric_model::units::Time;

use super::Scheduler;
use crate::horizon::Horizon;
use crate::lookahead::{CORE_LP, HOST_LP, InputChannel, LEAF_LP, SPINE_LP};

/// At most this many windows of hosts and leaves are chosen at once, because idle time is skipped only
/// between such choices.
const MAX_EDGE_WINDOWS: usize = 16;

impl Scheduler<'_> {
    /// Runs all the LPs until `until`, skipping idle time, and passes each arrival for another
    /// partition to `export`. Every arrival from other partitions that is due before `until` must
    /// already have been accepted.
    pub fn run(&mut self, until: Time, export: impl FnMut(usize, Arrival)) {
        self.run_to(&mut Horizon::at(until), export);
    }

    /// Does as [`Self::run`], up to a `horizon` that may recede.
    pub fn run_to(&mut self, horizon: &mut Horizon, mut export: impl FnMut(usize, Arrival)) {
        loop {
            let next_event = self.next_event();
            let until = horizon.ahead_of(next_event);
            let idle_until = next_event.min(until);
            // An entry can tell its time only until the inboxes' base has passed it.
            if idle_until == until || self.next_export() < idle_until {
                self.export_arrivals(&mut export);
            }
            self.skip_to(idle_until);
            if idle_until == until {
                break;
            }
            self.advance(SPINE_LP, until);
            self.advance_edge(until, until);
            self.advance(CORE_LP, until);
        }
    }

    /// Advances every LP's clock to `time`. The caller guarantees that no event is pending before
    /// then, and that none will arrive.
    pub fn skip_to(&mut self, time: Time) {
        self.lps.iter_mut().for_each(|lp| lp.clock = lp.clock.max(time));
        assert!(self.next_export() >= time, "an arrival was not exported in time");
        self.outbox.inboxes.advance_base(time);
    }

    /// Returns the clock of `lp`. Its nodes will send nothing more before that time.
    pub fn clock(&self, lp: usize) -> Time {
        self.lps[lp].clock
    }

    /// Returns the input channels of `lp` from other partitions.
    pub fn remote_inputs(&self, lp: usize) -> &[InputChannel] {
        &self.lps[lp].remote_inputs
    }

    /// Runs one window of `lp`, as far as the LPs of this partition allow but not beyond `limit`.
    pub fn advance(&mut self, lp: usize, limit: Time) {
        if let Some(window) = self.open_window(lp, self.safe_time(lp, |_| true).min(limit)) {
            self.run_nodes(lp, &self.lps[lp].indices.clone(), window);
        }
    }

    /// Runs the leaves as far as the other switches allow, and the hosts as often as that needs. Neither
    /// goes beyond its limit.
    ///
    /// A host has few events in a window, so much of its time goes to loading its state. Hosts therefore
    /// run only when the leaves wait for them, or when waiting could not lengthen their window.
    pub fn advance_edge(&mut self, host_limit: Time, leaf_limit: Time) {
        let host_limit = self.safe_time(HOST_LP, |from| from != LEAF_LP).min(host_limit);
        let leaf_limit = self.safe_time(LEAF_LP, |from| from != HOST_LP).min(leaf_limit);
        let mut windows = std::mem::take(&mut self.edge_windows);
        loop {
            let leaf_end = self.safe_time(LEAF_LP, |from| from == HOST_LP).min(leaf_limit);
            windows.extend(self.open_window(LEAF_LP, leaf_end).map(|it| (LEAF_LP, it)));
            let host_end = self.safe_time(HOST_LP, |from| from == LEAF_LP).min(host_limit);
            if self.clock(LEAF_LP) >= leaf_limit && host_end < host_limit {
                break;
            }
            let Some(window) = self.open_window(HOST_LP, host_end) else { break };
            windows.push((HOST_LP, window));
            if windows.len() >= MAX_EDGE_WINDOWS {
                break;
            }
        }
        if let [(HOST_LP, window)] = windows[..] {
            self.run_nodes(HOST_LP, &self.lps[HOST_LP].indices.clone(), window);
        } else if !windows.is_empty() {
            // Within the limits no group can affect another. So each runs all its windows in a row, and
            // finds its own packets still in the cache.
            for number in 0..self.edge_groups.len() {
                self.prefetch_inboxes(self.edge_groups[number].hosts.clone());
                for &(lp, window) in &windows {
                    let group = &self.edge_groups[number];
                    let indices = if lp == HOST_LP { &group.hosts } else { &group.leaves };
                    self.run_nodes(lp, &indices.clone(), window);
                }
            }
        }
        windows.clear();
        self.edge_windows = windows;
    }

    /// Moves the clock of `lp` to `end`, and returns the window that its nodes must then run, if any.
    fn open_window(&mut self, lp: usize, end: Time) -> Option<(Time, Time)> {
        let clock = &mut self.lps[lp].clock;
        (end > *clock).then(|| (std::mem::replace(clock, end), end))
    }

    /// Returns the safe time of `lp` with respect to those LPs of this partition that `counts` accepts.
    fn safe_time(&self, lp: usize, counts: impl Fn(usize) -> bool) -> Time {
        let inputs = self.lps[lp].inputs.iter().filter(|input| counts(input.lp));
        inputs.map(|input| input.safe_time(self.clock(input.lp))).fold(Time::NEVER, Time::min)
    }
}
