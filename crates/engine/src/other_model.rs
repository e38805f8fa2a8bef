//! Records a run whose network is simulated by another model than the packet-level nodes.
//!
//! Such a model makes the same records as nodes do. So it gets the same tables, digest and checkpoints.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant, UNIX_EPOCH};

use fabric_forkjoin::LentCores;
use fabric_model::record::Record;
use fabric_model::units::{Bytes, Time};
use fabric_model::{Experiment, ProgressCounters};
use fabric_records::Summary;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::barrier::{BarrierState, EndReason};
use crate::batcher::RecordBatcher;
use crate::checkpoint::{Checkpoint, Checkpointer, Checkpoints};
use crate::control::observer::Observer;
use crate::control::stop_rule::count_unsent;
use crate::control::{RunControl, RunOutput};
use crate::deadlock;
use crate::error::Error;
use crate::initial_state::Snapshot;
use crate::recorder::Recorder;
use crate::violation::catching_panics;

/// Adding up the progress of all hosts is slow, so it is reported only this often, and only after this many times as long as it took.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
const INTERVAL_PER_PROGRESS_TIME: u32 = 400;

/// That never makes the reports rarer than this.
const MAX_PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

/// The longest that a checkpoint is put off for the model's state to shrink.
const MAX_WAIT_TO_SHRINK: Duration = Duration::from_secs(180);

/// A model's end gets no checkpoint if the last is younger than this.
const MIN_WORK_TO_SAVE_AT_END: Duration = Duration::from_secs(2);

/// A model of the whole network and its hosts.
pub trait NetworkModel {
    /// Simulates a little further, appends the records, and returns whether anything is left to happen.
    fn advance(&mut self, records: &mut Vec<Record>) -> bool;

    /// Returns whether no call of [`Self::advance`] gives an earlier record than the call before it.
    fn keeps_time_order(&self) -> bool {
        true
    }

    /// Returns how many cores it has now, if it can go on while some of those write its records.
    fn cores_to_lend(&self) -> Option<(usize, LentCores)> {
        None
    }

    /// Returns the time before which everything has happened.
    fn now(&self) -> Time;

    /// Returns how far the load has got.
    fn progress(&self) -> ProgressCounters;

    /// Returns whether any host [has steps left that take time](fabric_model::workload::Workload::has_timed_steps).
    /// This matters only if [`Self::progress`] counts busy hosts.
    fn has_timed_steps(&self) -> bool {
        false
    }

    /// Returns the share of the simulation's time that is behind it, from 0 to 1.
    fn share_done(&self) -> f64;

    /// Returns all its state, for a checkpoint.
    fn save(&self) -> Vec<u8>;

    /// Returns whether that state would take far less of the disk a little later.
    fn is_about_to_shrink(&self) -> bool;

    /// Returns whether that state has any more work than the one from which it began. A checkpoint without any would
    /// pass for progress, and a run that always crashes at the same place would be tried for ever.
    fn has_got_on(&self) -> bool {
        true
    }

    /// Returns whether work follows its end, during which the run may well be stopped. It then gets a checkpoint there.
    fn is_saved_at_end(&self) -> bool {
        false
    }

    /// Takes on a state that it has `saved`, and returns whether that was possible. If not, it is unchanged.
    fn restore(&mut self, saved: &[u8]) -> bool;

    /// Ends the run, and appends the totals and what has not finished.
    fn finish(&mut self, records: &mut Vec<Record>);
}

/// One run of a [`NetworkModel`].
pub struct ModelRun<'a> {
    /// What is simulated.
    pub experiment: &'a Experiment,
    /// How many threads may write records.
    pub threads: usize,
    /// Its progress and cancellation.
    pub control: &'a RunControl<'a>,
    /// Where it resumes from and takes checkpoints, if it does.
    pub checkpoints: Option<Checkpoints<'a>>,
    /// Who follows its records.
    pub observer: Option<&'a dyn Observer>,
}

impl ModelRun<'_> {
    /// Runs a new `model` to its end, fills the tables of `output`, and returns the run's summary. The
    /// caller finishes the folder. A run that is cancelled has empty tables.
    pub fn record(
        &self,
        model: &mut dyn NetworkModel,
        output: &mut RunOutput,
    ) -> Result<Summary, Error> {
        let summary = Summary {
            attempts: output.summary.attempts + 1,
            began_unix_seconds: Some(UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()),
            ..output.summary.clone()
        };
        let (reason, diagnosis) = match self.attempt(model, output, &summary) {
            Ok(Some(summary)) => return Ok(summary),
            Ok(None) | Err(Error::StoppedWhileRestoring) => (Summary::INTERRUPTED, Vec::new()),
            Err(Error::InvariantViolated(problem)) => (Summary::INVARIANT_VIOLATED, vec![problem]),
            Err(error) => return Err(error),
        };
        output.writer.restart()?;
        Ok(Summary { reason: Some(reason.to_owned()), diagnosis, ..summary })
    }

    /// Runs the `model` from the newest checkpoint that can be restored, or else from time zero.
    fn attempt(
        &self,
        model: &mut dyn NetworkModel,
        output: &mut RunOutput,
        summary: &Summary,
    ) -> Result<Option<Summary>, Error> {
        let Self { experiment, control, .. } = *self;
        let pool = ThreadPoolBuilder::new().num_threads(self.threads).build();
        let pool = &pool.map_err(Error::no_thread)?;
        if let Some(checkpoints) = &self.checkpoints {
            for from in checkpoints.list() {
                let manifest = &from.manifest;
                let summary = Summary {
                    resumed_from_ns: Some(manifest.barrier.from.as_nanos()),
                    wall_seconds: manifest.wall_time.as_secs_f64(),
                    ..summary.clone()
                };
                let mut recorder = Recorder::new(experiment, &output.writer, summary)?
                    .of_estimate()
                    .observed_by(self.observer);
                let should_stop = control.should_stop;
                let replay =
                    || checkpoints.replay_log(manifest, experiment, &mut recorder, should_stop);
                let is_replayed = pool.install(replay)?;
                let saved =
                    checkpoints.read_snapshots(manifest, &mut recorder).and_then(|mut it| it.pop());
                if is_replayed && saved.is_some_and(|it| model.restore(it.bytes())) {
                    return self.run_from(Some(from), model, recorder, pool);
                }
                drop(recorder);
                output.writer.restart()?;
            }
        }
        let recorder = Recorder::new(experiment, &output.writer, summary.clone())?
            .of_estimate()
            .observed_by(self.observer);
        self.run_from(None, model, recorder, pool)
    }

    /// Runs the `model` on from the checkpoint `from`. Returns `None` if the run is cancelled.
    fn run_from(
        &self,
        from: Option<Checkpoint>,
        model: &mut dyn NetworkModel,
        recorder: Recorder<'_>,
        pool: &ThreadPool,
    ) -> Result<Option<Summary>, Error> {
        std::thread::scope(|scope| {
            let start = |it| Checkpointer::start(scope, it, from, self.experiment);
            let checkpointer = self.checkpoints.map(start).transpose()?;
            let batcher = RecordBatcher::new(recorder, checkpointer, pool);
            let mut batcher = match model.cores_to_lend() {
                Some(_) => batcher.with_lent_cores(scope)?,
                None => batcher.with_background(scope)?,
            };
            if !self.advance_to_end(model, &mut batcher)? {
                return Ok(None);
            }
            let (progress, now, mut records) = (model.progress(), model.now(), Vec::new());
            (batcher.checkpointer, batcher.lender) = (None, None);
            let has_timed_steps = model.has_timed_steps();
            model.finish(&mut records);
            let is_stopped = now >= self.experiment.fabric.settings.stop_time();
            let awaits_only_news = is_stopped
                && !has_timed_steps
                && progress.waiting_hosts == progress.busy_hosts
                && !crate::control::stop_rule::lists_unfinished_work(&records);
            if is_stopped {
                count_unsent(&mut records, &self.experiment.fabric.loads);
            }
            batcher.add(vec![records])?;
            batcher.flush()?;
            let mut recorder = batcher.take_recorder()?;
            let cycles = recorder.take_cycles();
            recorder.write_cycles(&deadlock::leave_untested(cycles))?;
            let end = match progress.busy_hosts {
                0 => EndReason::Drained,
                _ if awaits_only_news => EndReason::Drained,
                _ if is_stopped => EndReason::Stopped(Summary::TIME_LIMIT),
                _ if progress.buffered > Bytes::ZERO => EndReason::Deadlock,
                _ => EndReason::Stalled,
            };
            Ok(Some(recorder.conclude(end, progress, now)))
        })
    }

    /// Returns whether the end was reached before the run was cancelled.
    fn advance_to_end(
        &self,
        model: &mut dyn NetworkModel,
        batcher: &mut RecordBatcher<'_>,
    ) -> Result<bool, Error> {
        let (mut next_report, mut saved_at) = (Instant::now(), Instant::now());
        loop {
            let mut records = Vec::new();
            let mut has_more = false;
            let advanced = catching_panics(|| {
                has_more = model.advance(&mut records);
                Ok(())
            });
            advanced.map_err(Error::InvariantViolated)?;
            batcher.lender = model.cores_to_lend();
            batcher.add_until(model.now(), vec![records])?;
            // The recorder takes each batch to be in order of time.
            if !model.keeps_time_order() {
                batcher.write_pending()?;
            }
            if model.now() >= self.experiment.fabric.settings.stop_time() {
                return Ok(true);
            }
            if !has_more {
                if model.is_saved_at_end() && saved_at.elapsed() >= MIN_WORK_TO_SAVE_AT_END {
                    take_checkpoint(model, batcher)?;
                }
                return Ok(true);
            }
            if next_report <= Instant::now() {
                let (began, done) = (Instant::now(), model.share_done());
                let interval = began.elapsed() * INTERVAL_PER_PROGRESS_TIME;
                (self.control.on_progress)(done);
                next_report =
                    Instant::now() + interval.clamp(PROGRESS_INTERVAL, MAX_PROGRESS_INTERVAL);
            }
            let should_stop = self.control.should_stop.load(Ordering::Relaxed);
            let should_wait =
                || model.is_about_to_shrink() && saved_at.elapsed() < MAX_WAIT_TO_SHRINK;
            let is_due = |it: &mut Checkpointer| should_stop || (it.is_due() && !should_wait());
            if batcher.checkpointer.as_mut().is_some_and(is_due) && model.has_got_on() {
                saved_at = Instant::now();
                take_checkpoint(model, batcher)?;
            }
            if should_stop {
                return Ok(false);
            }
        }
    }
}

fn take_checkpoint(model: &dyn NetworkModel, batcher: &mut RecordBatcher<'_>) -> Result<(), Error> {
    // A checkpoint's log must hold every record so far.
    batcher.flush()?;
    let Some(checkpointer) = &mut batcher.checkpointer else { return Ok(()) };
    let save = || Ok(vec![Snapshot::of_whole_model(model.save())]);
    checkpointer.take_with(save, BarrierState::starting_at(model.now()))
}
