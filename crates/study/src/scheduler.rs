//! Schedules runs on this machine. Comparisons, sweeps and searches all come through here.
//!
//! The [`Scheduler`] decides when each run starts, how many threads or processes it gets and how it
//! takes checkpoints. It also reports progress, and stops. What differs between its callers is only
//! where a run's folder is and what is kept of it, which each kind of [`Task`] decides:
//!
//! - A [`PlannedRun`] of a comparison shares a loaded scenario with the other runs, and leaves a
//!   folder that is named after its scheme and seed.
//! - A job of the [`crate::LocalRunner`] loads its own scenario, and its result is stored by key.

mod analyses;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use fabric_engine::{CoreShare, Placement, RunControl};
use fabric_model::Census;
use fabric_records::{Run, SoFar, run_dir};
use fabric_sampled::Cost;
use fabric_scenario::Scenario;
use itertools::Itertools;
use rayon::prelude::*;

pub use analyses::EarlyAnalyses;

use crate::cores::{CoreAllocation, most_runs_at_once, run_weighted_on_cores};
use crate::{
    BatchControl, Error, PreparedRun, Progress, Recovery, RunCounts, RunProgress, RunStage,
};

/// A run's progress is reported in steps of at least this share of its payload. The engine offers
/// it at every barrier, and all runs share one lock for their reports.
const MIN_PROGRESS_STEP: f64 = 0.001;

const MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// A run whose turn for memory has not come after this long is not just waiting for another to be built.
const WAIT_BEFORE_LENDING: Duration = Duration::from_secs(1);

/// How runs use this machine.
#[derive(Clone)]
pub struct Scheduler {
    /// The most threads that simulate at once, over all runs. It must be at least 1.
    pub cores: usize,
    /// Whether runs take all the `cores` even if their fabric is too small to gain from them. This
    /// applies only if there are no more runs than cores.
    pub fills_cores: bool,
    /// If set, runs are done one at a time, each with its nodes in these processes.
    pub subprocesses: Option<Subprocesses>,
    /// How each run takes checkpoints, and whether it may resume.
    pub recovery: Recovery<'static>,
    /// What the summary of each new run gives as the time at which it was asked for.
    pub asked_unix_micros: Option<u64>,
    /// Whether those summaries say that `--seeds auto` asked for the runs.
    pub has_auto_seeds: bool,
    /// If set, it gets the analysis of each large [`PlannedRun`] that ends.
    pub analyses: Option<Arc<EarlyAnalyses>>,
}

/// The processes that hold a run's nodes.
#[derive(Debug, Clone)]
pub struct Subprocesses {
    /// The most processes for one run. `None` is one for each node.
    pub count: Option<usize>,
    /// The program and arguments that start one.
    pub command: Vec<OsString>,
}

/// One scheme on one seed of a loaded scenario, and the folder that it is to fill.
#[derive(Debug, Clone)]
pub struct PlannedRun {
    /// The scenario, which all the runs of a comparison share.
    pub scenario: Arc<Scenario>,
    /// The scheme's label.
    pub label: String,
    /// The seed.
    pub seed: u64,
    /// The run folder.
    pub dir: PathBuf,
}

/// One run for the scheduler, with whatever has to happen before and after its simulation.
pub(crate) trait Task: Sync + Sized {
    type Output: Send;

    fn label(&self) -> &str;

    fn seed(&self) -> u64;

    /// The folder that it fills, if that has a name of its own.
    fn dir(&self) -> Option<&Path> {
        None
    }

    /// How many of the batch's runs this task stands for, since equal runs are done once.
    fn copies(&self) -> usize {
        1
    }

    /// The expected work of each of the `tasks` relative to the others, if that is known to differ.
    fn weights(_tasks: &[Self]) -> Option<Vec<f64>> {
        None
    }

    /// Does the task, and says at which stage its run ended. An error stops the whole batch.
    fn execute(&self, slot: &mut Slot<'_, '_>) -> Result<(Self::Output, RunStage), Error>;
}

/// What a task gets when its turn comes: cores on which to simulate.
pub(crate) struct Slot<'a, 'pool> {
    scheduler: &'a Scheduler,
    allocation: &'a mut CoreAllocation<'pool>,
    fills_cores: bool,
    on_progress: &'a dyn Fn(f64),
    follower: &'a dyn Fn(&SoFar),
    pub should_stop: &'a Arc<AtomicBool>,
}

/// The state of a batch from which progress is reported.
struct BatchState {
    counts: RunCounts,
    /// The sum of the shares that the runs without a result have sent.
    partial_runs: f64,
}

impl Scheduler {
    /// Runs on threads, on so many `cores`, with the usual checkpoints.
    pub fn new(cores: usize) -> Self {
        Self {
            cores,
            fills_cores: false,
            subprocesses: None,
            recovery: Recovery::default(),
            asked_unix_micros: None,
            has_auto_seeds: false,
            analyses: None,
        }
    }

    /// Does the `runs`, and returns their folders in order. If it is stopped, the runs that were
    /// under way are incomplete, and those that had not started are missing.
    pub fn run(&self, runs: &[PlannedRun], control: &BatchControl<'_>) -> Result<Vec<Run>, Error> {
        self.schedule(runs, RunCounts { total: runs.len(), ..RunCounts::default() }, control)
    }

    /// Starts the `tasks` in order as cores become free. `counts` describes the batch before any
    /// has started, and may include runs that need no task.
    pub(crate) fn schedule<T: Task>(
        &self,
        tasks: &[T],
        counts: RunCounts,
        control: &BatchControl<'_>,
    ) -> Result<Vec<T::Output>, Error> {
        let cores = if self.subprocesses.is_some() { 1 } else { self.cores };
        let most_runs = most_runs_at_once();
        let cores = if tasks.len() > most_runs { cores.min(most_runs) } else { cores };
        let fills_cores = self.fills_cores && tasks.len() <= cores;
        let state = Mutex::new(BatchState { counts, partial_runs: 0.0 });
        (control.on_progress)(&counts.into());

        let by_scheme = tasks.iter().counts_by(Task::label);
        let numbered = Vec::from_iter(tasks.iter().enumerate());
        let weights = if tasks.len() < cores { T::weights(tasks) } else { None };
        let weights = weights.unwrap_or_else(|| vec![1.0; tasks.len()]);
        run_weighted_on_cores(
            &numbered,
            &weights,
            cores,
            control.should_stop,
            |&(id, task), allocation| {
                let sent = Cell::new(0.0);
                let report = |stage, so_far: Option<&SoFar>| {
                    // The lock is held during the call, so that reports arrive in order.
                    // If the callback has panicked, the batch is stopping and it is not called again.
                    let Ok(mut state) = state.lock() else { return };
                    state.advance(stage, task.copies(), &sent);
                    let run = RunProgress {
                        id,
                        scheme: task.label(),
                        seed: task.seed(),
                        stage,
                        so_far,
                        dir: task.dir(),
                        runs_of_scheme: by_scheme[task.label()],
                        is_elsewhere: false,
                    };
                    let progress = Progress::new(state.counts, state.partial_runs);
                    (control.on_progress)(&Progress { run: Some(run), ..progress });
                };
                let on_progress = &|share: f64| {
                    if (share - sent.get()).abs() >= MIN_PROGRESS_STEP {
                        report(RunStage::Running(share), None);
                    }
                };
                let follower = &|it: &SoFar| report(RunStage::Running(it.share_done), Some(it));
                report(RunStage::Started, None);
                let should_stop = control.should_stop;
                let mut slot = Slot {
                    scheduler: self,
                    allocation,
                    fills_cores,
                    on_progress,
                    follower,
                    should_stop,
                };
                let ended = task.execute(&mut slot);
                report(ended.as_ref().map_or(RunStage::Failed, |&(_, stage)| stage), None);
                ended.map(|(output, _)| output)
            },
        )
    }
}

impl BatchState {
    /// Notes that a task for so many `copies` of a run has reached `stage`. `sent` is the share of
    /// its payload that it last reported.
    fn advance(&mut self, stage: RunStage, copies: usize, sent: &Cell<f64>) {
        let share = match stage {
            RunStage::Running(share) => share,
            RunStage::Interrupted => sent.get(),
            RunStage::Started | RunStage::Done | RunStage::Failed => 0.0,
        };
        self.partial_runs += (share - sent.replace(share)) * copies as f64;
        match stage {
            RunStage::Started => self.counts.running += 1,
            RunStage::Running(_) => {}
            RunStage::Done | RunStage::Failed | RunStage::Interrupted => self.counts.running -= 1,
        }
        match stage {
            RunStage::Done => self.counts.done += copies,
            RunStage::Failed => self.counts.failed += copies,
            _ => {}
        }
    }
}

impl Slot<'_, '_> {
    /// Simulates one scheme and seed of `scenario` into `dir`.
    pub(crate) fn simulate(
        &mut self,
        scenario: &Scenario,
        label: &str,
        seed: u64,
        dir: &Path,
    ) -> Result<Run, Error> {
        let Scheduler { cores, subprocesses, recovery, asked_unix_micros, .. } = self.scheduler;
        let mut prepared = PreparedRun::new(scenario, label, seed)?
            .with(*recovery)
            .asked_for(*asked_unix_micros, self.scheduler.has_auto_seeds);
        let placement = match subprocesses.clone() {
            Some(Subprocesses { count, command }) => {
                Placement::Processes { count, command, dir: dir.join("processes") }
            }
            None => {
                let max = if self.fills_cores { *cores } else { prepared.useful_threads() };
                let share = self.allocation.share(max);
                share.expect(prepared.expected_seconds());
                self.wait_for_memory(&mut prepared, &share)?;
                Placement::Shared(share)
            }
        };
        let control = RunControl { on_progress: self.on_progress, should_stop: self.should_stop };
        prepared.run_followed(dir, &placement, &control, self.follower)
    }

    /// Sets a `run`'s memory aside. If not all runs fit, the longest go first, and use the `cores` of those that wait.
    fn wait_for_memory(&self, run: &mut PreparedRun<'_>, cores: &CoreShare) -> Result<(), Error> {
        let began = Instant::now();
        while !(self.allocation.has_turn() && run.try_reserve_memory()?) {
            if cores.held() > 0 && began.elapsed() > WAIT_BEFORE_LENDING {
                cores.set_waiting(true);
            }
            std::thread::sleep(MEMORY_POLL_INTERVAL);
        }
        self.allocation.end_turn();
        cores.set_waiting(false);
        Ok(())
    }
}

impl PlannedRun {
    /// Every scheme of the `scenario` on each of the `seeds`, in folders below `out`.
    ///
    /// Schemes are compared only on seeds that all of them finished. The runs therefore go seed by
    /// seed, so that a comparison which is stopped early still has a verdict.
    pub fn all(scenario: &Arc<Scenario>, seeds: Range<u64>, out: &Path) -> Vec<Self> {
        let on_seed = |seed| {
            scenario.labels().iter().map(move |label| Self {
                scenario: scenario.clone(),
                label: label.clone(),
                seed,
                dir: run_dir(out, label, seed),
            })
        };
        seeds.flat_map(on_seed).collect()
    }
}

impl Task for PlannedRun {
    type Output = Run;

    fn label(&self) -> &str {
        &self.label
    }

    fn seed(&self) -> u64 {
        self.seed
    }

    fn dir(&self) -> Option<&Path> {
        Some(&self.dir)
    }

    /// One scheme can take three times as long as another.
    fn weights(runs: &[Self]) -> Option<Vec<f64>> {
        let of_labels = BTreeMap::from_iter(runs.iter().rev().map(|run| (&run.label, run)));
        if of_labels.len() < 2 {
            return None;
        }
        let weigh = |(label, run): (_, &Self)| {
            let experiment = run.scenario.build(&run.label, run.seed).ok()?;
            let census = Census::until_stopped(&experiment);
            Some((label, f64::EPSILON + Cost::of(&experiment, &census).seconds()))
        };
        let weights: BTreeMap<_, _> =
            of_labels.into_par_iter().map(weigh).collect::<Option<_>>()?;
        Some(runs.iter().map(|run| weights[&run.label]).collect())
    }

    fn execute(&self, slot: &mut Slot<'_, '_>) -> Result<(Run, RunStage), Error> {
        let run = slot.simulate(&self.scenario, &self.label, self.seed, &self.dir)?;
        if let Some(analyses) = &slot.scheduler.analyses {
            analyses.add(&run, &self.scenario, slot.scheduler.cores, slot.should_stop);
        }
        let stage = if run.summary.can_resume() { RunStage::Interrupted } else { RunStage::Done };
        Ok((run, stage))
    }
}
