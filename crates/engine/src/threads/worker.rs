//! One thread's shard, kept in step with the others.
//!
//! There is no meeting. Each band runs as far as the clocks of the bands that it hears from allow
//! (Chandy and Misra, 1979), so a short cable holds back only those at its two ends.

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

pub(super) struct PartitionWorker<'a> {
    pub scheduler: Scheduler<'a>,
    channels: Channels,
    core_claim: CoreClaim,
    input_clocks: [InputClocks; LP_TIERS.len()],
    /// A band whose cables are much longer than another's has time in hand. It runs when there is
    /// nothing else to do, in slices this long, so that those who wait for the other need not.
    slices: [Option<Duration>; LP_TIERS.len()],
    published_clocks: [Time; LP_TIERS.len()],
    /// Set if another thread has panicked, and will never catch up.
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
        // Hosts keep in step with their leaves, whoever else they hear from.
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

    /// Runs until `until`, and takes in all that the others send until then. Nothing is due
    /// anywhere before `from`. Returns how long it was at work.
    pub fn run(&mut self, from: Time, until: Time) -> std::time::Duration {
        self.core_claim.refresh();
        self.scheduler.skip_idle_time(from.min(until));
        let (mut spin_wait, mut stopwatch) = (SpinWait::default(), Stopwatch::default());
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
                    stopwatch.barrier();
                }
                let safe_time =
                    self.input_clocks.iter().map(InputClocks::safe_time).fold(until, Time::min);
                self.scheduler.skip_idle_time(safe_time);
                self.wait(&mut spin_wait);
            }
        }
        stopwatch.barrier();
        (0..LP_TIERS.len()).for_each(|lp| self.publish_clock(lp));
        for partition in 0..self.channels.partitions() {
            while (0..LP_TIERS.len()).any(|lp| self.channels.clock(partition, lp) < until) {
                self.wait(&mut spin_wait);
            }
            self.channels.collect(partition, |arrival| self.scheduler.accept(arrival));
        }
        stopwatch.total()
    }

    /// How far `band` can run now, if that is worth a window. Its mail until then is collected.
    fn next_window(&mut self, lp: usize, from: Time, until: Time) -> Option<Time> {
        let (clock, input_clocks) = (self.scheduler.clock(lp), &mut self.input_clocks[lp]);
        let wanted = self.scheduler.safe_time(lp).min(until);
        // Notices hold hosts to steps of half the length that their leaves allow. Unless the leaves
        // wait to be overtaken, every switch takes the short steps too.
        let awaits_hosts = LP_TIERS[lp] == Tier::Leaf && self.scheduler.clock(HOST_LP) <= clock;
        if wanted <= clock || awaits_hosts {
            return None;
        }
        let earliest = (clock + input_clocks.min_window()).min(wanted);
        let accept = |arrival| self.scheduler.accept(arrival);
        let end = input_clocks.poll(&mut self.channels, from, earliest..=wanted, accept);
        (end >= earliest).then_some(end.min(wanted))
    }

    /// The same, but no more than a `slice` of it.
    fn next_slice(&mut self, lp: usize, from: Time, until: Time, slice: Duration) -> Option<Time> {
        let clock = self.scheduler.clock(lp);
        let allowed =
            self.input_clocks[lp].safe_time().min(self.scheduler.safe_time(lp)).min(until);
        let end = if allowed > clock { allowed } else { self.next_window(lp, from, until)? };
        Some(end.min(clock + slice))
    }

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

    fn wait(&mut self, spin_wait: &mut SpinWait) {
        if spin_wait.wait() {
            self.core_claim.refresh();
            // Whoever it waits for may itself be waiting for room in a ring.
            for partition in 0..self.channels.partitions() {
                self.channels.collect(partition, |arrival| self.scheduler.accept(arrival));
            }
            let has_peer_panicked = self.has_peer_panicked.load(Ordering::Relaxed);
            assert!(!has_peer_panicked, "another thread of this run has panicked");
        }
    }
}
