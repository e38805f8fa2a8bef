//! The times at which a host cannot compute, because it has crashed or is frozen.

use serde::{Deserialize, Serialize};

use crate::fault::Fault;
use crate::ids::NodeId;
use crate::message::CompletionStatus;
use crate::units::{Duration, Time};

/// When one host is crashed or frozen. All faults are known before the run, so the end of a
/// computation can be worked out when it begins, and no timer ever has to be moved.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Downtime {
    /// The start and the end of each fault, in order of their starts. They may overlap.
    intervals: Vec<(Time, Time)>,
}

impl Downtime {
    pub fn of(host: NodeId, faults: &[Fault]) -> Self {
        let stops_host = |fault: &&Fault| fault.node == host && fault.stops_computation();
        let mut intervals =
            Vec::from_iter(faults.iter().filter(stops_host).map(|it| (it.from, it.until)));
        intervals.sort_unstable();
        Self { intervals }
    }

    /// Returns when and how a computation of this `duration` ends if it begins at `start`.
    ///
    /// It fails if the host goes down for ever first. The run must still end, so it then ends when it would have
    /// without that last fault. The host is down by then, so whatever it goes on to send fails too.
    pub fn compute(&self, start: Time, duration: Duration) -> (Time, CompletionStatus) {
        let (mut resumed, mut end) = (start, start + duration);
        for &(from, until) in &self.intervals {
            let stopped = from.max(resumed);
            if stopped >= end || until <= stopped {
                continue;
            }
            if until == Time::NEVER {
                return (end, CompletionStatus::Failed);
            }
            end = end + (until - stopped);
            resumed = until;
        }
        (end, CompletionStatus::Succeeded)
    }

    /// Returns only the time that [`Self::compute`] gives.
    pub fn end_of_computation(&self, start: Time, duration: Duration) -> Time {
        self.compute(start, duration).0
    }
}
