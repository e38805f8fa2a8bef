//! How a caller follows a batch of runs, and stops it.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use fabric_records::SoFar;
use fabric_verdict::advice::Advice;
use serde::{Deserialize, Serialize};

use crate::{JobEntry, Outcome};

/// How a caller follows a batch and stops waiting for it.
pub struct BatchControl<'a> {
    /// Called once the runner has accepted the whole batch, and then from time to time. Calls may
    /// come from any thread, but never overlap.
    pub on_progress: &'a (dyn Fn(&Progress<'_>) + Sync),
    /// Once this is set, the runner returns soon with the outcomes so far. The local scheduler also
    /// sets it when a run ends in an error, to stop the other runs.
    pub should_stop: &'a Arc<AtomicBool>,
}

/// How far a batch of runs has come.
#[derive(Debug, Clone, Copy)]
#[non_exhaustive]
pub struct Progress<'a> {
    /// How many of the runs are in each state.
    pub counts: RunCounts,
    /// The share of the batch that is behind it, from 0 to 1. Every run weighs the same, and
    /// counts by the share of its work that it has done. A run of a sweep or a search on a cluster
    /// counts only once it has ended.
    pub fraction: f64,
    /// The run whose change this report is about. A sweep or a search on a cluster reports only the counts.
    pub run: Option<RunProgress<'a>>,
    /// If the batch is a step of a search, which runs it has and what they are for, as in "Runs 3 to
    /// 7: confirming on 5 new seeds".
    pub step: Option<&'a str>,
    /// If the batch is a step of a search for advice, how far that has come.
    pub search: Option<SearchProgress<'a>>,
}

/// How far a search for advice has come.
#[derive(Debug, Clone, Copy)]
#[non_exhaustive]
pub struct SearchProgress<'a> {
    /// What it had found before this batch. The outcome is `Meets` once only the stress tests are left.
    pub advice: &'a Advice,
    /// The runs that it has simulated. One that is under way counts in part.
    pub runs_simulated: f64,
    /// A guess of the runs that it still needs, if it soon finds an answer.
    pub runs_left: f64,
}

/// How far one run has come.
#[derive(Debug, Clone, Copy)]
#[non_exhaustive]
pub struct RunProgress<'a> {
    /// Tells the run from the others in its batch, which may have the same scheme and seed.
    pub id: usize,
    /// The scheme's label.
    pub scheme: &'a str,
    /// The seed.
    pub seed: u64,
    /// What the run is doing.
    pub stage: RunStage,
    /// What it has done so far, if this report brings new figures. Those come about twice a second.
    pub so_far: Option<&'a SoFar>,
    /// Its folder, if it is a run of a comparison on this machine.
    pub dir: Option<&'a Path>,
    /// How many runs of the batch have this scheme.
    pub runs_of_scheme: usize,
    /// Whether a cluster does the run.
    pub(crate) is_elsewhere: bool,
}

/// A step in the life of a run. Each run reports `Started`, then `Running` any number of times, and
/// then one of the other three.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum RunStage {
    /// The run has been given cores.
    Started,
    /// The run has done this share of its work, from 0 to 1.
    Running(f64),
    /// The run has a result, which may be a deadlock.
    Done,
    /// The run could not be carried through.
    Failed,
    /// The run was stopped before it had a result.
    Interrupted,
}

/// How many of a batch's runs are in each state.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunCounts {
    /// All the runs of the batch.
    pub total: usize,
    /// The runs that have a result.
    pub done: usize,
    /// How many of the `done` were found among the stored results of a sweep, a search or a cluster.
    pub reused: usize,
    /// The runs that were given up on.
    pub failed: usize,
    /// The runs that are under way.
    pub running: usize,
}

impl RunCounts {
    /// Counts the outcomes of a batch that is no longer being waited for.
    pub fn of(outcomes: &[Outcome]) -> Self {
        let failed = outcomes.iter().filter_map(Outcome::failure).count();
        let done = outcomes.iter().filter(|it| !matches!(it, Outcome::Pending)).count() - failed;
        Self { total: outcomes.len(), done, failed, ..Self::default() }
    }
}

impl std::fmt::Display for RunCounts {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} of {} runs done", self.done, self.total)?;
        let rest =
            [(self.reused, "from before"), (self.running, "running"), (self.failed, "failed")];
        rest.iter()
            .filter(|it| it.0 > 0)
            .try_for_each(|(count, what)| write!(f, ", {count} {what}"))
    }
}

impl<'a> RunProgress<'a> {
    /// For a `job` that another machine does.
    #[doc(hidden)]
    pub fn elsewhere(
        id: usize,
        job: &'a JobEntry,
        runs_of_scheme: usize,
        stage: RunStage,
        so_far: Option<&'a SoFar>,
    ) -> Self {
        let (scheme, seed) = (&*job.label, job.seed);
        Self { id, scheme, seed, stage, so_far, dir: None, runs_of_scheme, is_elsewhere: true }
    }
}

impl<'a> Progress<'a> {
    /// A report about one `run`.
    #[doc(hidden)]
    pub fn about(run: RunProgress<'a>, counts: RunCounts, partial_runs: f64) -> Self {
        Self { run: Some(run), ..Self::new(counts, partial_runs) }
    }

    /// `partial_runs` is the sum of the shares that the runs without a result have sent.
    pub(crate) fn new(counts: RunCounts, partial_runs: f64) -> Self {
        let behind = (counts.done + counts.failed) as f64 + partial_runs;
        let fraction = (behind / counts.total.max(1) as f64).clamp(0.0, 1.0);
        Self { counts, fraction, run: None, step: None, search: None }
    }
}

impl From<RunCounts> for Progress<'_> {
    fn from(counts: RunCounts) -> Self {
        Self::new(counts, 0.0)
    }
}
