//! Whether this process is running a simulation, for a program that decides when it may exit.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use cpu_time::ProcessTime;

static RUNS_UNDER_WAY: AtomicUsize = AtomicUsize::new(0);

/// Counts as a run under way, until it is dropped.
pub(crate) struct RunUnderWay(());

impl RunUnderWay {
    pub fn begin() -> Self {
        RUNS_UNDER_WAY.fetch_add(1, Ordering::Relaxed);
        Self(())
    }
}

impl Drop for RunUnderWay {
    fn drop(&mut self) {
        RUNS_UNDER_WAY.fetch_sub(1, Ordering::Relaxed);
    }
}

/// Returns the CPU time that this process has used, or `None` while any of its runs has yet to store
/// its last checkpoint and its summary. To exit at that time would lose simulated work.
pub fn cpu_time_between_runs() -> Option<Duration> {
    (RUNS_UNDER_WAY.load(Ordering::Relaxed) == 0).then(|| ProcessTime::now().as_duration())
}
