//! The process that takes a sweep from its first run to its table.

use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use fabric_study::sweep::{Plan, SweepFolder, SweepLock, Table, Verdicts};
use fabric_study::{Batch, BatchControl, Key, Outcome as RunOutcome, Retention, RunCounts, Runner};
use serde::{Deserialize, Serialize};

use super::Args;
use crate::exit::{Exit, Failure, Outcome, print_line};
use crate::progress::BatchBar;
use crate::signals::stop_on_signals;
use crate::study::RunnerArgs;

/// How often the driver and its watchers look at the folder.
pub const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// What the driver tells other processes.
#[derive(Clone, Serialize, Deserialize)]
pub struct State {
    pub process: u32,
    pub batch: Key,
    pub runner: RunnerArgs,
    /// What the paths in `runner` are relative to.
    pub working_dir: PathBuf,
    /// Unset until the runner has taken the batch.
    pub progress: Option<RunCounts>,
    /// The table and the last words, once there are any.
    pub ending: Option<String>,
}

impl State {
    /// Prints the ending.
    pub fn conclude(&self) -> Outcome {
        let lost = "The sweep's process is gone. Give the same command again to go on.";
        print_line(self.ending.as_deref().unwrap_or(lost))?;
        let is_done = self.ending.is_some() && self.progress.is_some_and(|it| it.done == it.total);
        Ok(if is_done { Exit::Done } else { Exit::Incomplete })
    }
}

pub fn drive(args: &Args, runner_args: RunnerArgs, folder: &SweepFolder, plan: &Plan) -> Outcome {
    let (driver, batch) = (folder.drive()?, &plan.batch);
    let keep = if args.metrics_only { Retention::Metrics } else { Retention::Records };
    let runner = runner_args.open(&folder.0, keep)?;
    let mut state = State {
        process: std::process::id(),
        batch: batch.id(),
        runner: runner_args,
        working_dir: std::env::current_dir().map_err(Failure::incomplete)?,
        progress: None,
        ending: None,
    };
    driver.publish(&state)?;
    let (outcomes, reused) = run_and_publish(&*runner, batch, &driver, state.clone())?;
    if driver.is_cancelled() {
        runner.cancel(state.batch)?;
    }
    let table = Table { outline: &batch.outline(), outcomes: &outcomes };
    table.write(&folder.0)?;
    let verdicts = args.verdicts.then(|| Verdicts::of(plan, &outcomes));
    match &verdicts {
        Some(verdicts) => verdicts.write(&folder.0)?,
        None => Verdicts::remove(&folder.0)?,
    }
    let verdicts = verdicts.map(|verdicts| verdicts.text()).unwrap_or_default();
    let progress = RunCounts { reused, ..RunCounts::of(&outcomes) };
    let advice = match outcomes.contains(&RunOutcome::Pending) {
        true => "\nThe sweep is not complete. Give the same command again to go on.",
        false => "",
    };
    let (text, dir) = (table.text(&args.show) + &table.ecn_text(), folder.0.display());
    let files = format!("Table: {dir}/sweep.csv and sweep.parquet\nReport: {dir}/report.html");
    state.progress = Some(progress);
    state.ending = Some(format!("{text}\n\n{verdicts}{progress}.\n{files}{advice}"));
    driver.publish(&state)?;
    state.conclude()
}

/// Also says how many of the runs had been done before.
fn run_and_publish(
    runner: &dyn Runner,
    batch: &Batch,
    driver: &SweepLock<'_>,
    mut state: State,
) -> Result<(Vec<RunOutcome>, usize), Failure> {
    let should_stop = &*stop_on_signals().map_err(Failure::incomplete)?;
    let (bar, latest) = (BatchBar::new(), Mutex::new(None));
    let latest = || latest.lock().expect("nothing panics while it is locked");
    let on_progress = |progress| {
        bar.show(progress);
        *latest() = Some(progress);
    };
    let outcomes = std::thread::scope(|scope| {
        let (_running, ended) = channel::<()>();
        scope.spawn(move || {
            while ended.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                should_stop.fetch_or(driver.is_cancelled(), Ordering::Relaxed);
                let progress = *latest();
                if std::mem::replace(&mut state.progress, progress) != progress {
                    // Stale news for watchers is no reason to end the runs.
                    _ = driver.publish(&state);
                }
            }
        });
        runner.run(batch, &BatchControl { on_progress: &on_progress, should_stop })
    })?;
    Ok((outcomes, latest().map_or(0, |progress| progress.reused)))
}
