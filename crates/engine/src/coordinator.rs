//! The main loop of a run, which advances the executor from barrier to barrier.
//!
//! At each barrier the coordinator collects the nodes' records, reports progress, decides whether
//! the run is over, and takes a checkpoint if one is due. After the run it has the cycles of pauses
//! tested for deadlocks.

use std::sync::atomic::Ordering;
use std::time::UNIX_EPOCH;

use fabric_model::units::{Duration, Time};
use fabric_model::{Census, Experiment, Outbox, ProgressCounters};
use fabric_records::Summary;

use crate::barrier::{BarrierState, EndReason, QuietPeriods, barrier_interval};
use crate::batcher::RecordBatcher;
use crate::control::RunControl;
use crate::control::stop_rule::{StopRule, count_unsent, lists_unfinished_work};
use crate::deadlock::{self, DeadlockTest, Work};
use crate::error::Error;
use crate::executor::Executor;
use crate::horizon::Horizon;
use crate::initial_state::Snapshot;
use crate::partitioning::useful_threads;
use crate::pause_bound_check::PauseBoundCheck;

/// When a run ends, it writes rows for messages that it has not sent, and closes its tables. Whoever
/// cancels a long run should not wait for that, so one with more messages than this writes no tables.
const MAX_LISTED_WHEN_STOPPED: u64 = 1 << 24;

/// Drives one attempt at a run, from the given `barrier` state to the end.
pub(crate) struct Coordinator<'a> {
    pub experiment: &'a Experiment,
    pub batcher: RecordBatcher<'a>,
    pub control: &'a RunControl<'a>,
    pub barrier: BarrierState,
    pub stop_rule: Option<StopRule>,
}

impl Coordinator<'_> {
    /// Advances `executor` until the run ends, and returns the run's summary.
    pub fn coordinate(self, executor: &mut dyn Executor) -> Result<Summary, Error> {
        let Self { experiment, mut batcher, control, mut barrier, mut stop_rule } = self;
        let all_work = Census::work_of(experiment).max(1.0);
        let share_done = |progress: ProgressCounters| (progress.work.as_f64() / all_work).min(1.0);
        let quiet_periods = QuietPeriods::of(&experiment.fabric);
        let bound_check = PauseBoundCheck::new(experiment);
        let interval = barrier_interval(&experiment.fabric);
        let stop_time = experiment.fabric.settings.stop_time();
        let mut began = None;
        // A load that has ended by the stop time ends with its epoch, as it would without one.
        let mut is_ending = false;
        let (end, progress, now) = loop {
            let last = barrier.end_of_epoch().min(if is_ending { Time::NEVER } else { stop_time });
            // A rule ends the run at a barrier, which must then be the same in every placement.
            let limit = stop_rule.as_ref().map_or(last, |_| barrier.next(interval).min(last));
            let mut horizon = Horizon::after(barrier.from, interval, limit);
            // The next event may come after the stop time, but no window may be empty.
            let from = barrier.from.min(horizon.time() - Duration::from_picos(1));
            let (report, now) = (executor.advance_to(from, &mut horizon)?, horizon.time());
            report.ensure_no_violation(&experiment.fabric, now)?;
            let is_first = began.is_none();
            began.get_or_insert_with(|| UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64());
            barrier.has_overrun |= PauseBoundCheck::has_overrun(&report.records);
            let is_overrun = now == last && std::mem::take(&mut barrier.has_overrun);
            let refused = is_overrun.then(|| bound_check.refusal()).flatten();
            let end = refused.or(barrier.advance(&report, now, quiet_periods));
            let progress = report.progress;
            is_ending |= now == stop_time && has_load_ended(executor, experiment, progress, now)?;
            let is_cut_short = now == stop_time && !is_ending;
            let end = end.or(is_cut_short.then_some(EndReason::Stopped(Summary::TIME_LIMIT)));
            let end = end.or_else(|| {
                stop_rule.as_mut()?(now, share_done(progress), &report.records)
                    .map(EndReason::Stopped)
            });
            batcher.add_until(now, report.records)?;
            // Some callers count these calls, so the barriers that follow the wall time have none.
            if is_first || now == last {
                (control.on_progress)(share_done(progress));
            }
            if let Some(end) = end {
                break (end, progress, now);
            }
            // No run could go on from a checkpoint that lies after its stop time.
            if is_ending {
                continue;
            }
            let should_stop = control.should_stop.load(Ordering::Relaxed);
            if batcher.checkpointer.as_mut().is_some_and(|it| should_stop || it.is_due()) {
                take_checkpoint(executor, &mut batcher, barrier)?;
            }
            if should_stop {
                batcher.checkpointer.iter().for_each(|it| it.note_stop());
                break (EndReason::Interrupted, progress, now);
            }
        };
        if end == EndReason::Interrupted && experiment.planned_messages() > MAX_LISTED_WHEN_STOPPED
        {
            return Err(Error::TooManyUnsentMessages);
        }
        let mut recorder = record_the_end(experiment, executor, &mut batcher, end, now)?;
        let test = DeadlockTest {
            experiment,
            control,
            threads: batcher.threads().min(useful_threads(&experiment.fabric.topology)),
            work: Work {
                transmissions: progress.transmissions,
                barriers: now.elapsed().as_picos() / interval.as_picos(),
            },
            progress: share_done(progress),
        };
        let end = test_cycles(&test, &mut recorder)?.unwrap_or(end);
        Ok(Summary {
            began_unix_seconds: began,
            placement: executor.placement(),
            ..recorder.conclude(end, progress, now)
        })
    }
}

/// Returns whether no host has anything left to do `now`, but to hear out of band how a message has ended.
fn has_load_ended(
    executor: &mut dyn Executor,
    Experiment { fabric, .. }: &Experiment,
    progress: ProgressCounters,
    now: Time,
) -> Result<bool, Error> {
    if progress.busy_hosts == 0 || progress.waiting_hosts < progress.busy_hosts {
        return Ok(progress.busy_hosts == 0);
    }
    let is_done = |snapshot: &Snapshot| {
        let (node, mut out) = (snapshot.decode().0, Outbox::default());
        let has_timed_steps = node.has_timed_steps();
        node.finish(fabric, now, &mut out);
        !has_timed_steps && !lists_unfinished_work(&out.records)
    };
    Ok(executor.save()?.iter().filter(|it| fabric.topology.is_host(it.node)).all(is_done))
}

/// Has the run's cycles of pauses tested, and writes their reports. Returns a new reason for the run's end if
/// it is stopped meanwhile.
fn test_cycles(
    test: &DeadlockTest<'_>,
    recorder: &mut crate::recorder::Recorder<'_>,
) -> Result<Option<EndReason>, Error> {
    let cycles = recorder.take_cycles();
    let (reports, end) = match test.judge(&cycles) {
        Err(Error::StoppedWhileTestingCycles) => {
            (deadlock::leave_untested(cycles), Some(EndReason::Interrupted))
        }
        reports => (reports?, None),
    };
    recorder.write_cycles(&reports)?;
    Ok(end)
}

fn take_checkpoint(
    executor: &mut dyn Executor,
    batcher: &mut RecordBatcher<'_>,
    barrier: BarrierState,
) -> Result<(), Error> {
    // A checkpoint's log must hold every record up to its barrier.
    batcher.flush()?;
    if let Some(checkpointer) = &mut batcher.checkpointer {
        checkpointer.take(executor, barrier)?;
    }
    Ok(())
}

/// Collects the nodes' totals, and what they had not finished by `now`. Returns the recorder that has them.
fn record_the_end<'a>(
    experiment: &Experiment,
    executor: &mut dyn Executor,
    batcher: &mut RecordBatcher<'a>,
    end: EndReason,
    now: Time,
) -> Result<crate::recorder::Recorder<'a>, Error> {
    // No more checkpoints will be taken, so the final records need not be added to their log.
    batcher.checkpointer = None;
    // The final records include some earlier deliveries, and a batch must be in order of time.
    batcher.flush()?;
    let mut last = executor.finish(now)?;
    last.ensure_no_violation(&experiment.fabric, now)?;
    if matches!(end, EndReason::Stopped(_)) {
        last.records.iter_mut().for_each(|records| count_unsent(records, &experiment.fabric.loads));
    }
    batcher.add(last.records)?;
    batcher.flush()?;
    let mut recorder = batcher.take_recorder()?;
    if end != EndReason::Drained {
        recorder.write_awaited_legs(now)?;
    }
    Ok(recorder)
}
