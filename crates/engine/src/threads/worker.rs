//! Runs one thread's partition through an epoch, synchronised with the other threads.
//!
//! Synchronisation is conservative (Chandy and Misra, 1979), with no barrier inside an epoch. Each
//! logical process (LP) runs as far as the clocks of its inputs allow, and then publishes its own
//! clock, which serves as a null message. A short cable therefore slows only the LPs at its two
//! ends. Every lookahead is positive, so the LP that is furthest behind can always run, and the
//! threads cannot deadlock.

use std::sync::atomic::{AtomicBool, Ordering};

use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use fabric_model::topology::Tier;
use fabric_model::units::{Duration, Time};

use super::channels::Channels;
use super::core_claim::CoreClaim;
use super::input_clocks::InputClocks;
use super::spin_wait::SpinWait;
use super::stopwatch::Stopwatch;
use crate::initial_state::InitialState;
use crate::lookahead::{HOST_LP, LP_TIERS};
use crate::partitioning::Partitioning;
use crate::scheduler::Scheduler;

/// One thread's scheduler, with all that it needs to synchronise with the other threads.
pub(super) struct PartitionWorker<'a> {
    pub scheduler: Scheduler<'a>,
    channels: Channels,
    core_claim: CoreClaim,
    input_clocks: [InputClocks; LP_TIERS.len()],
    /// For each LP with a much longer lookahead than another in this partition, the longest window
    /// that it may run at once.
    ///
    /// Such an LP has slack, whereas other threads are soon waiting for the LP with the short
    /// lookahead. So it runs only when no LP before it had work, and in short slices, so that it
    /// delays the urgent LP little.
    slices: [Option<Duration>; LP_TIERS.len()],
    /// The clock that each LP last published.
    published_clocks: [Time; LP_TIERS.len()],
    /// Set if another thread has panicked. That thread's clocks will never advance, so waiting for
    /// them would hang.
    has_peer_panicked: &'a AtomicBool,
}

impl<'a> PartitionWorker<'a> {
    pub fn new(
        fabric: &'a Fabric,
        partitioning: &Partitioning,
        nodes: Vec<(NodeId, InitialState)>,
        channels: Channels,
        has_peer_panicked: &'a AtomicBool,
    ) -> Self {
        let scheduler = Scheduler::new(fabric, partitioning, nodes);
        let input_clocks = std::array::from_fn(|lp| InputClocks::new(scheduler.remote_inputs(lp)));
        let mut lookaheads = input_clocks.each_ref().map(InputClocks::shortest_lookahead);
        // Hosts must stay in step with their leaves, whatever their remote inputs are, so they are
        // never run in slices.
        lookaheads[HOST_LP] = None;
        let slice = lookaheads.iter().flatten().min().map(|&shortest| shortest * 2);
        let slices = lookaheads.map(|own| slice.filter(|&slice| own > Some(slice * 2)));
        Self {
            core_claim: CoreClaim::default(),
            scheduler,
            channels,
            input_clocks,
            slices,
            published_clocks: LP_TIERS.map(|_| Time::ZERO),
            has_peer_panicked,
        }
    }

    /// Runs the partition up to the barrier at `until`, waits for the other threads to reach it,
    /// and collects all that they have sent. No node in the fabric has an event before `from`.
    ///
    /// Returns the wall time for which this thread was simulating rather than waiting.
    pub fn run(&mut self, from: Time, until: Time) -> std::time::Duration {
        self.core_claim.refresh();
        self.scheduler.skip_idle_time(from.min(until));
        let mut spin_wait = SpinWait::default();
        let mut stopwatch = Stopwatch::default();
        stopwatch.start();
        while !self.scheduler.has_reached(until) {
            let mut has_worked = false;
            for lp in 0..LP_TIERS.len() {
                let end = match self.slices[lp] {
                    None => self.next_window(lp, from, until),
                    Some(_) if has_worked => None,
                    Some(slice) => self.next_slice(lp, from, until, slice),
                };
                if let Some(end) = end {
                    stopwatch.start();
                    has_worked |=
                        self.scheduler.advance(lp, end, &mut |to, it| self.channels.send(to, it));
                }
                self.publish_clock(lp);
            }
            if has_worked {
                spin_wait = SpinWait::default();
            } else {
                if self.channels.partitions() > 1 {
                    stopwatch.stop();
                }
                let safe_time =
                    self.input_clocks.iter().map(InputClocks::safe_time).fold(until, Time::min);
                self.scheduler.skip_idle_time(safe_time);
                self.wait(&mut spin_wait);
            }
        }
        stopwatch.stop();
        (0..LP_TIERS.len()).for_each(|lp| self.publish_clock(lp));
        for partition in 0..self.channels.partitions() {
            while (0..LP_TIERS.len()).any(|lp| self.channels.clock(partition, lp) < until) {
                self.wait(&mut spin_wait);
            }
            self.channels.collect(partition, |arrival| self.scheduler.accept(arrival));
        }
        stopwatch.total()
    }

    /// Returns the end of the window that `lp` can run now, and collects its arrivals up to that
    /// time. Returns `None` if the LP should wait, because the window would be empty or too short
    /// to be worthwhile.
    fn next_window(&mut self, lp: usize, from: Time, until: Time) -> Option<Time> {
        let (clock, input_clocks) = (self.scheduler.clock(lp), &mut self.input_clocks[lp]);
        let wanted = self.scheduler.safe_time(lp).min(until);
        // Out-of-band events between hosts limit the hosts' windows to half the length that their
        // leaves would allow. A leaf therefore waits until its hosts' clock has passed its own.
        // Otherwise the short windows would spread to all the switches.
        let awaits_hosts = LP_TIERS[lp] == Tier::Leaf && self.scheduler.clock(HOST_LP) <= clock;
        if wanted <= clock || awaits_hosts {
            return None;
        }
        let earliest = (clock + input_clocks.min_window()).min(wanted);
        let accept = |arrival| self.scheduler.accept(arrival);
        let end = input_clocks.poll(&mut self.channels, from, earliest..=wanted, accept);
        (end >= earliest).then_some(end.min(wanted))
    }

    /// Returns the end of the next window for an LP that runs in slices, which is at most `slice`
    /// after its clock. Other threads' clocks are read only when the safe time that is already
    /// known has been used up.
    fn next_slice(&mut self, lp: usize, from: Time, until: Time, slice: Duration) -> Option<Time> {
        let clock = self.scheduler.clock(lp);
        let allowed =
            self.input_clocks[lp].safe_time().min(self.scheduler.safe_time(lp)).min(until);
        let end = if allowed > clock { allowed } else { self.next_window(lp, from, until)? };
        Some(end.min(clock + slice))
    }

    /// Publishes the clock of `lp` if it has advanced. The clock promises that everything sent
    /// before it is in the rings, so any arrivals that did not fit are flushed first.
    fn publish_clock(&mut self, lp: usize) {
        let clock = self.scheduler.clock(lp);
        if std::mem::replace(&mut self.published_clocks[lp], clock) < clock {
            let mut spin_wait = SpinWait::default();
            while !self.channels.flush() {
                self.wait(&mut spin_wait);
            }
            self.channels.publish_clock(lp, clock);
        }
    }

    /// Waits briefly for another thread, and from time to time empties this thread's incoming
    /// rings.
    fn wait(&mut self, spin_wait: &mut SpinWait) {
        if spin_wait.wait() {
            self.core_claim.refresh();
            // The thread that this one waits for may itself be waiting for room in a ring to this
            // one.
            for partition in 0..self.channels.partitions() {
                self.channels.collect(partition, |arrival| self.scheduler.accept(arrival));
            }
            let has_peer_panicked = self.has_peer_panicked.load(Ordering::Relaxed);
            assert!(!has_peer_panicked, "another thread of this run has panicked");
        }
    }
}
