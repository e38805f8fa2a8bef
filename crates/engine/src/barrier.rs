//! The simulated times at which all nodes stand still, and whether a run ends at one.

use fabric_model::pause_bound::SafeBound;
use fabric_model::units::{Bytes, Duration, Time};
use fabric_model::{Fabric, ProgressCounters};
use serde::{Deserialize, Serialize};

use crate::executor::BarrierReport;

/// Runs stop only at multiples of this, so that where they end does not depend on placement.
pub(crate) const EPOCH: Duration = Duration::from_micros(100);

/// Why a run stopped.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum EndReason {
    /// Every message has been acknowledged or has failed.
    Drained,
    /// Packets wait in buffers, and none will ever move.
    Deadlock,
    /// Messages or steps remain, and none will ever start.
    Stalled,
    /// A pause has exceeded the watchdog's bound, and this load needs the bound that is given.
    Refused(SafeBound),
    /// The user asked.
    Interrupted,
}

/// All that the conductor remembers from one stop to the next.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct BarrierState {
    /// Nothing is due before this.
    pub from: Time,
    /// Where everyone stops next.
    pub until: Time,
    deadlock_detector: DeadlockDetector,
    stall_detector: StallDetector,
}

/// How long nothing must happen, for it to be certain that nothing will.
#[derive(Clone, Copy)]
pub(crate) struct QuietPeriods {
    /// To packets in buffers.
    deadlock: Duration,
    /// To hosts that wait for each other: every notice has come, and every timeout has run out.
    stall: Duration,
}

impl QuietPeriods {
    pub fn of(fabric: &Fabric) -> Self {
        let deadlock = fabric.time_to_settle();
        let stall = deadlock + fabric.out_of_band_delay + fabric.settings.nic.retransmit_timeout;
        Self { deadlock, stall }
    }
}

impl BarrierState {
    /// Whether the conductor could have come to it.
    pub fn is_valid(&self) -> bool {
        self.from < Time::NEVER && self.until == self.from.next_multiple(EPOCH)
    }

    /// Given how things stand here, says why the run is over, or else moves on to the next stop.
    pub fn advance(
        &mut self,
        report: &BarrierReport,
        quiet_periods: QuietPeriods,
    ) -> Option<EndReason> {
        let BarrierReport { next_event, progress, .. } = *report;
        let still_since = self.deadlock_detector.since(progress, self.until);
        let idle_since = self.stall_detector.since(progress, self.until);
        if progress.busy_hosts == 0 {
            Some(EndReason::Drained)
        } else if still_since.is_some_and(|since| next_event > since + quiet_periods.deadlock) {
            Some(EndReason::Deadlock)
        } else if next_event == Time::NEVER
            || idle_since.is_some_and(|since| next_event > since + quiet_periods.stall)
        {
            Some(EndReason::Stalled)
        } else {
            (self.from, self.until) = (next_event, next_event.next_multiple(EPOCH));
            None
        }
    }
}

/// Notices a fabric in which packets wait and nothing moves.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct DeadlockDetector {
    last_progress: ProgressCounters,
    /// The first stop at which the census was as it is.
    since: Time,
}

impl DeadlockDetector {
    /// If packets wait and nobody expects a change, since when nothing has moved.
    fn since(&mut self, progress: ProgressCounters, now: Time) -> Option<Time> {
        // What hosts tell each other moves no packet.
        let progress = ProgressCounters { waiting_hosts: 0, out_of_band_events: 0, ..progress };
        let may_change = progress.draining_hosts + progress.nodes_with_pending_faults > 0;
        if progress != self.last_progress || may_change {
            (self.last_progress, self.since) = (progress, now);
        }
        (progress.buffered > Bytes::ZERO && !may_change).then_some(self.since)
    }
}

/// Notices hosts that all wait for each other. Events need not run out then, since a node that
/// pauses its peers for ever keeps repeating itself.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct StallDetector {
    out_of_band_events: u64,
    since: Option<Time>,
}

impl StallDetector {
    /// If every busy host waits and no fault is to come, since when none has had any news.
    fn since(&mut self, progress: ProgressCounters, now: Time) -> Option<Time> {
        let is_idle = progress.waiting_hosts == progress.busy_hosts
            && progress.nodes_with_pending_faults == 0;
        let had_news = std::mem::replace(&mut self.out_of_band_events, progress.out_of_band_events)
            != progress.out_of_band_events;
        self.since = is_idle.then(|| self.since.filter(|_| !had_news).unwrap_or(now));
        self.since
    }
}
