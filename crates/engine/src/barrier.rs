//! When the next global barrier falls, and whether the run ends at the current one.
//!
//! A run normally ends when every message has been acknowledged or has failed. It also ends if it
//! can be shown that nothing will ever progress, because of a PFC deadlock or because the remaining
//! messages wait for something that will never happen.

use fabric_model::pause_bound::SafeBound;
use fabric_model::units::{Bytes, Duration, Time};
use fabric_model::{Fabric, ProgressCounters};
use serde::{Deserialize, Serialize};

use crate::barrier_report::BarrierReport;

/// Epochs end at multiples of this simulated time. A run drains, deadlocks or stalls only at the end
/// of one, so the time at which it ends does not depend on the placement.
pub(crate) const EPOCH: Duration = Duration::from_micros(100);

/// The number of full packets that take a core about a second to simulate.
const MAX_PACKETS_BETWEEN_BARRIERS: f64 = 4e6;

/// Returns a simulated time that divides an epoch, and that takes `fabric` about a second at its busiest.
/// A run can be stopped only at a barrier, so barriers are this far apart unless a
/// [`Horizon`](crate::horizon::Horizon) recedes.
pub(crate) fn barrier_interval(fabric: &Fabric) -> Duration {
    let topology = &fabric.topology;
    let bytes: f64 = topology.hosts().map(|host| topology.capacity(host).bytes_in(EPOCH)).sum();
    let needed = bytes / fabric.largest_frame().as_f64() / MAX_PACKETS_BETWEEN_BARRIERS;
    let parts = [1, 2, 5, 10, 20, 50].into_iter().find(|&parts| parts as f64 >= needed);
    Duration::from_picos(EPOCH.as_picos() / parts.unwrap_or(100))
}

/// Why a run ended.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum EndReason {
    /// Every message has been acknowledged or has failed.
    Drained,
    /// Packets wait in switch buffers, and none of them will ever move.
    Deadlock,
    /// Messages or steps of a schedule remain, and none of them will ever start.
    Stalled,
    /// A pause has exceeded the watchdog's bound, which is too tight for this load. The value is
    /// the bound that the load needs.
    Refused(SafeBound),
    /// A pause has exceeded the bound under the watchdog that drops. That watchdog does nothing for a
    /// host that a healthy switch has paused, so no bound can be named that it is sure to keep.
    HostNotReleased,
    /// The setting `until` or the caller's stop rule ended the run, for this reason.
    Stopped(&'static str),
    /// The caller cancelled the run.
    Interrupted,
}

/// The state that the coordinator carries from one barrier to the next. A checkpoint stores it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct BarrierState {
    /// The time from which the run goes on. No node has an event before it.
    pub from: Time,
    /// The end of the epoch that `from` lies in.
    until: Time,
    /// Whether a pause in this epoch has exceeded the watchdog's bound.
    pub has_overrun: bool,
    deadlock_detector: DeadlockDetector,
    stall_detector: StallDetector,
}

/// How long a fabric must make no progress before it is certain that it never will.
#[derive(Clone, Copy)]
pub(crate) struct QuietPeriods {
    /// If no buffered packet has moved for this long, the fabric is deadlocked.
    deadlock: Duration,
    /// If all unfinished hosts have been waiting for each other for this long, the run has stalled.
    /// By then every out-of-band event has arrived and every retransmission timeout has expired.
    stall: Duration,
}

impl QuietPeriods {
    pub fn of(fabric: &Fabric) -> Self {
        let deadlock = fabric.time_to_settle();
        let in_domain = fabric.topology.scale_up().map(|it| it.latency).unwrap_or_default();
        let stall = deadlock + fabric.out_of_band_delay.max(in_domain) + fabric.settings.nic.rto;
        Self { deadlock, stall }
    }
}

impl BarrierState {
    /// Returns the state for nodes that have no event before `from`.
    pub fn starting_at(from: Time) -> Self {
        Self { from, until: from.next_multiple(EPOCH), ..Self::default() }
    }

    /// Returns whether the coordinator could have produced this state. It validates a state that
    /// was read from a checkpoint.
    pub fn is_valid(&self) -> bool {
        self.from < Time::NEVER && self.until == self.from.next_multiple(EPOCH)
    }

    pub fn end_of_epoch(&self) -> Time {
        self.until
    }

    /// Returns the time of the next barrier, for barriers that are `interval` apart.
    pub fn next(&self, interval: Duration) -> Time {
        self.from.next_multiple(interval).min(self.until)
    }

    /// Examines the `report` from the barrier at `now`. If the run is over, returns the reason.
    /// Otherwise moves on to the next event, which skips idle epochs.
    pub fn advance(
        &mut self,
        report: &BarrierReport,
        now: Time,
        quiet_periods: QuietPeriods,
    ) -> Option<EndReason> {
        let BarrierReport { next_event, progress, .. } = *report;
        if now < self.until {
            // An epoch that has begun keeps its last barrier, so those within it change no result.
            self.from = next_event.clamp(now, self.until - Duration::from_picos(1));
            return None;
        }
        let still_since = self.deadlock_detector.since(progress, self.until);
        let idle_since = self.stall_detector.since(progress, self.until);
        let deadlock_at = still_since.map_or(Time::NEVER, |since| since + quiet_periods.deadlock);
        let stall_at = idle_since.map_or(Time::NEVER, |since| since + quiet_periods.stall);
        if progress.busy_hosts == 0 {
            Some(EndReason::Drained)
        } else if deadlock_at < self.until {
            Some(EndReason::Deadlock)
        } else if stall_at < self.until || next_event.min(deadlock_at) == Time::NEVER {
            Some(EndReason::Stalled)
        } else {
            // The epoch in which a quiet period ends is never skipped. Otherwise an event that changes
            // nothing, such as a sample of a queue, would decide when the run ends.
            self.from = next_event.min(deadlock_at).min(stall_at);
            self.until = self.from.next_multiple(EPOCH);
            None
        }
    }
}

/// Detects a PFC deadlock: packets are buffered, and the progress counters have stopped changing.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct DeadlockDetector {
    last_progress: ProgressCounters,
    /// The first barrier at which the counters had the values in `last_progress`.
    since: Time,
}

impl DeadlockDetector {
    /// Updates the detector at the barrier at `now`, and returns the time since which no packet has
    /// moved. Returns `None` if no packet is buffered, or if a node still expects a change, such as
    /// the repair of a link.
    fn since(&mut self, progress: ProgressCounters, now: Time) -> Option<Time> {
        // Out-of-band events between hosts move no packet, so their counters are ignored.
        let progress = ProgressCounters { waiting_hosts: 0, out_of_band_events: 0, ..progress };
        let may_change = progress.draining_hosts + progress.nodes_with_pending_faults > 0;
        if progress != self.last_progress || may_change {
            self.last_progress = progress;
            self.since = now;
        }
        (progress.buffered > Bytes::ZERO && !may_change).then_some(self.since)
    }
}

/// Detects that all unfinished hosts are waiting for each other. The engine cannot simply wait for
/// the events to run out, because a node in a pause storm sends XOFF frames for ever.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct StallDetector {
    out_of_band_events: u64,
    since: Option<Time>,
}

impl StallDetector {
    /// Updates the detector at the barrier at `now`, and returns the time since which every
    /// unfinished host has been waiting and none has received an out-of-band event. Returns `None`
    /// if some host can still act, or if a fault or a repair is still to come.
    fn since(&mut self, progress: ProgressCounters, now: Time) -> Option<Time> {
        let is_idle = progress.waiting_hosts == progress.busy_hosts
            && progress.nodes_with_pending_faults == 0;
        let has_new_events = self.out_of_band_events != progress.out_of_band_events;
        self.out_of_band_events = progress.out_of_band_events;
        if !is_idle {
            self.since = None;
        } else if has_new_events || self.since.is_none() {
            self.since = Some(now);
        }
        self.since
    }
}
