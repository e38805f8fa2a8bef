//! Refuses a run whose load makes the watchdog's bound impossible to keep.

use std::cell::OnceCell;

use fabric_model::Experiment;
use fabric_model::pause_bound::SafeBound;
use fabric_model::record::{Event, Record, WatchdogStep};

/// Watches a run's records for a pause that has exceeded a bound which was never safe.
///
/// A pause that exceeds a safe bound is a defect of the watchdog. That run goes on, so that `check`
/// reports the broken promise, and the user's scenario is not blamed for it.
pub(crate) struct PauseBoundCheck<'a> {
    experiment: &'a Experiment,
    /// Working it out reads the whole load, so that is left until a pause has exceeded the bound.
    safe: OnceCell<Option<SafeBound>>,
}

impl<'a> PauseBoundCheck<'a> {
    pub fn new(experiment: &'a Experiment) -> Self {
        Self { experiment, safe: OnceCell::new() }
    }

    /// The bound to name instead, if these records show that the run must be refused.
    pub fn check(&self, records: &[Vec<Record>]) -> Option<SafeBound> {
        let is_overrun = |record: &Record| {
            matches!(record.event, Event::WatchdogActed { step: WatchdogStep::Overrun, .. })
        };
        if !records.iter().flatten().any(is_overrun) {
            return None;
        }
        *self.safe.get_or_init(|| SafeBound::if_above_requested(self.experiment))
    }
}
