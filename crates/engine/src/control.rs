//! What a caller gives a run besides the experiment: a folder to write into, and the means to
//! follow and cancel it.

pub(crate) mod observer;
pub(crate) mod stop_rule;

use std::sync::atomic::AtomicBool;

use fabric_records::{RunWriter, Summary};

/// Progress reporting and cancellation for one run.
pub struct RunControl<'a> {
    /// Called at the first barrier and at the end of each epoch, with the fraction, from 0 to 1, of the expected work that has been
    /// done. See [`fabric_model::ProgressCounters::work`].
    pub on_progress: &'a dyn Fn(f64),
    /// Setting this flag cancels the run, which ends at its next barrier with the status
    /// `incomplete`.
    pub should_stop: &'a AtomicBool,
}

/// The run folder that a run writes into.
pub struct RunOutput {
    /// Writes the folder's tables.
    pub writer: RunWriter,
    /// The summary that the folder was created with; see
    /// [`initial_summary`](crate::initial_summary()).
    pub summary: Summary,
}
