//! Ends a run whose load makes it impossible for the PFC watchdog to keep the requested bound on
//! pauses.

use std::cell::OnceCell;

use fabric_model::Experiment;
use fabric_model::pause_bound::SafeBound;
use fabric_model::record::{Event, Record, WatchdogStep};

use crate::barrier::EndReason;

/// Looks in a run's records for a pause that has exceeded a bound which was too tight for the load.
///
/// If the bound was long enough for the load, a longer pause is a defect of the watchdog and not of
/// the user's scenario. That run continues, so that `check` reports the broken promise.
pub(crate) struct PauseBoundCheck<'a> {
    experiment: &'a Experiment,
    /// The bound that this load needs, if that is above the requested one. Computing it reads the
    /// whole load, so that is put off until a pause has exceeded the bound.
    safe: OnceCell<Option<SafeBound>>,
}

impl<'a> PauseBoundCheck<'a> {
    pub fn new(experiment: &'a Experiment) -> Self {
        Self { experiment, safe: OnceCell::new() }
    }

    /// Returns whether `records` show a pause that has exceeded the bound.
    pub fn has_overrun(records: &[Vec<Record>]) -> bool {
        let is_overrun = |record: &Record| {
            matches!(record.event, Event::WatchdogActed { step: WatchdogStep::Overrun, .. })
        };
        records.iter().flatten().any(is_overrun)
    }

    /// Returns why a run that has had such a pause ends, if it must be refused.
    pub fn refusal(&self) -> Option<EndReason> {
        if !self.experiment.fabric.settings.watchdog.is_lossless() {
            return Some(EndReason::HostNotReleased);
        }
        self.safe
            .get_or_init(|| SafeBound::if_above_requested(self.experiment))
            .map(EndReason::Refused)
    }
}
