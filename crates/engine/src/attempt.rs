//! Sets a run up and retries it. An *attempt* builds an executor and runs the coordinator on it. If
//! a subprocess is lost, the next attempt resumes from the last checkpoint.

use std::sync::atomic::Ordering;
use std::time::Instant;

use fabric_model::Experiment;
use fabric_records::{RunWriter, Summary};
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::activity::RunUnderWay;
use crate::barrier::BarrierState;
use crate::batcher::RecordBatcher;
use crate::checkpoint::{Checkpoint, Checkpointer, Checkpoints};
use crate::control::observer::Observer;
use crate::control::stop_rule::{NewStopRule, StopRule};
use crate::control::{RunControl, RunOutput};
use crate::coordinator::Coordinator;
use crate::error::Error;
use crate::initial_state::InitialState;
use crate::machines::MachineExecutor;
use crate::partitioning::Partitioning;
use crate::placement::Placement;
use crate::processes::ProcessExecutor;
use crate::recorder::Recorder;
use crate::threads::{self, ThreadBudget};

/// After this many attempts have each lost a subprocess, the run is left incomplete.
const MAX_ATTEMPTS: u32 = 3;

/// The largest thread pool for writing records. The recorder has this many shards.
const MAX_POOL_THREADS: usize = 32;

/// The inputs that all the attempts at one run share.
pub struct Attempts<'a> {
    /// What is simulated.
    pub experiment: &'a Experiment,
    /// Where it runs.
    pub placement: &'a Placement,
    /// Where it resumes from and takes checkpoints, if it does.
    pub checkpoints: Option<Checkpoints<'a>>,
    /// Its progress and cancellation.
    pub control: &'a RunControl<'a>,
    /// Who follows its records.
    pub observer: Option<&'a dyn Observer>,
}

impl Attempts<'_> {
    /// Makes attempts until the run has an outcome, then writes the final summary and returns it.
    pub fn run(&self, output: RunOutput) -> Result<Summary, Error> {
        self.run_under(output, None)
    }

    /// Does as [`Self::run`], but only until a rule ends the run.
    ///
    /// The run is then incomplete, but it has tables and a digest, and cannot be resumed. A rule must see
    /// every record, so the run takes no checkpoints.
    pub fn run_until(
        &self,
        output: RunOutput,
        new_rule: &NewStopRule<'_>,
    ) -> Result<Summary, Error> {
        Self { checkpoints: None, ..*self }.run_under(output, Some(new_rule))
    }

    fn run_under(
        &self,
        output: RunOutput,
        new_rule: Option<&NewStopRule<'_>>,
    ) -> Result<Summary, Error> {
        let RunOutput { mut writer, summary: initial_summary } = output;
        let _under_way = RunUnderWay::begin();
        let started = Instant::now();
        let pool = &self.pool()?;
        let last = self.checkpoints.and_then(|checkpoints| checkpoints.list().next());
        let earlier_wall_time = last.map(|last| last.manifest.wall_time).unwrap_or_default();
        let earlier_attempts = initial_summary.attempts;
        let mut attempts = 1;
        let mut summary = loop {
            let lost = match self.attempt(
                &mut writer,
                &initial_summary,
                pool,
                new_rule.map(|new| new()),
            ) {
                Err(
                    error @ (Error::ProcessLost(_)
                    | Error::TooManyUnsentMessages
                    | Error::StoppedWhileRestoring),
                ) => error.to_string(),
                Err(Error::InvariantViolated(problem)) => {
                    writer.restart()?;
                    let reason = Some(Summary::INVARIANT_VIOLATED.to_owned());
                    break Summary { reason, diagnosis: vec![problem], ..initial_summary };
                }
                outcome => break outcome?,
            };
            writer.restart()?;
            let is_stopped = self.control.should_stop.load(Ordering::Relaxed);
            if attempts == MAX_ATTEMPTS || is_stopped {
                let reason = if is_stopped { Summary::INTERRUPTED } else { Summary::PROCESS_LOST };
                let reason = Some(reason.to_owned());
                break Summary { reason, diagnosis: vec![lost], ..initial_summary };
            }
            attempts += 1;
        };
        summary.attempts = earlier_attempts + attempts;
        summary.wall_seconds = earlier_wall_time.saturating_add(started.elapsed()).as_secs_f64();
        pool.install(|| writer.finish(&summary))?;
        Ok(summary)
    }

    /// Builds the thread pool that creates workloads, restores checkpoints and writes records. The
    /// pool works only while no node runs, so it can use the cores that the placement was given.
    fn pool(&self) -> Result<ThreadPool, Error> {
        let wanted = match *self.placement {
            Placement::Threads(count) | Placement::Processes { count: Some(count), .. } => count,
            Placement::Shared(ref share) => share.cores(),
            Placement::Processes { count: None, .. } => MAX_POOL_THREADS,
            Placement::ScriptedThreadCounts(_) | Placement::Machines(_) => 1,
        };
        let count = wanted.min(threads::cores()).clamp(1, MAX_POOL_THREADS);
        ThreadPoolBuilder::new().num_threads(count).build().map_err(Error::no_thread)
    }

    /// Makes one attempt, from the newest checkpoint that can be restored, or else from time zero.
    fn attempt(
        &self,
        writer: &mut RunWriter,
        initial_summary: &Summary,
        pool: &ThreadPool,
        stop_rule: Option<StopRule>,
    ) -> Result<Summary, Error> {
        if let Some(checkpoints) = &self.checkpoints {
            for checkpoint in checkpoints.list() {
                let resumed_from_ns = Some(checkpoint.manifest.barrier.from.as_nanos());
                let initial_summary = Summary { resumed_from_ns, ..initial_summary.clone() };
                let mut recorder = Recorder::new(self.experiment, writer, initial_summary)?
                    .observed_by(self.observer);
                let (manifest, should_stop) = (&checkpoint.manifest, self.control.should_stop);
                let restore =
                    || checkpoints.restore(manifest, self.experiment, &mut recorder, should_stop);
                if let Some(states) = pool.install(restore)? {
                    return self.run_from(Some(checkpoint), states, recorder, pool, stop_rule);
                }
                writer.restart()?;
            }
        }
        let recorder = Recorder::new(self.experiment, writer, initial_summary.clone())?
            .observed_by(self.observer);
        let experiment = self.experiment;
        self.run_from(
            None,
            pool.install(|| InitialState::of_all_nodes(experiment)),
            recorder,
            pool,
            stop_rule,
        )
    }

    /// Runs the nodes from `states`, which were restored from the checkpoint `from` if there is
    /// one.
    fn run_from(
        &self,
        from: Option<Checkpoint>,
        states: Vec<InitialState>,
        recorder: Recorder<'_>,
        pool: &ThreadPool,
        stop_rule: Option<StopRule>,
    ) -> Result<Summary, Error> {
        let Self { experiment, control, placement, .. } = *self;
        let on_progress = &|done| {
            if let Placement::Shared(share) = placement {
                share.set_progress(done);
            }
            (control.on_progress)(done);
        };
        let control = &RunControl { on_progress, ..*control };
        let barrier =
            from.as_ref().map_or_else(BarrierState::default, |from| from.manifest.barrier);
        std::thread::scope(|scope| {
            let start = |it| Checkpointer::start(scope, it, from, experiment);
            let checkpointer = self.checkpoints.map(start).transpose()?;
            let batcher =
                RecordBatcher::new(recorder, checkpointer, pool).with_background(scope)?;
            self.execute(states, Coordinator { experiment, batcher, control, barrier, stop_rule })
        })
    }

    /// Builds the executor that the placement asks for, and runs the `coordinator` on it.
    fn execute(
        &self,
        states: Vec<InitialState>,
        coordinator: Coordinator<'_>,
    ) -> Result<Summary, Error> {
        let Self { experiment, control, .. } = *self;
        let fabric = &experiment.fabric;
        let budget = match self.placement {
            &Placement::Threads(threads) => ThreadBudget { threads, ..ThreadBudget::default() },
            Placement::Shared(share) => {
                ThreadBudget { threads: share.cores(), share: Some(share), script: &[] }
            }
            Placement::ScriptedThreadCounts(script) => {
                let threads = *script.iter().max().expect("the script has a thread count");
                ThreadBudget { threads, share: None, script }
            }
            Placement::Processes { count, command, dir } => {
                let partitioning =
                    Partitioning::exactly(&fabric.topology, count.unwrap_or(usize::MAX));
                let mut executor = ProcessExecutor::launch(
                    experiment,
                    &partitioning,
                    states,
                    command,
                    dir,
                    control.should_stop,
                )?;
                return coordinator.coordinate(&mut executor);
            }
            Placement::Machines(mesh) => {
                let partitioning = Partitioning::exactly(&fabric.topology, mesh.size());
                let mut executor = MachineExecutor::new(mesh, experiment, &partitioning, states)?;
                return coordinator.coordinate(&mut executor);
            }
        };
        threads::with_executor(fabric, budget, states, |executor| coordinator.coordinate(executor))
    }
}
