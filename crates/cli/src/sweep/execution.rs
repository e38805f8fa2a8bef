//! Takes a sweep from its first run to its table.

use std::sync::Mutex;

use fabric_study::sweep::{SweepFolder, SweepLock};
use fabric_study::{BatchControl, Outcome, RunCounts, Runner};

use super::plan::SweepPlan;
use super::{SweepResults, SweepStatus, Takeover, WatchedRunner};
use crate::backend::Backend;
use crate::output::OutputDir;
use crate::{Progress, Result};

impl SweepPlan {
    /// Does the runs that have no result yet. If it is cancelled, it returns the results so far.
    ///
    /// If the caller named the output folder, `sweep.csv`, `sweep.parquet` and `report.html` are
    /// written into it. Those of another sweep are removed once the runs have been accepted. If it
    /// is cancelled before a cluster has done so, they stay, and it gives
    /// [`Error::Cancelled`](crate::Error::Cancelled). Other processes can follow the sweep there with
    /// a [`SweepHandle`](super::SweepHandle).
    pub fn simulate(self) -> Result<SweepResults> {
        let out = OutputDir::of(&self.options)?;
        let folder = SweepFolder(out.path().to_owned());
        let lock = folder.lock()?;
        let runner = Backend::open(&self.options)?.into_runner(out.path(), self.sweep.retention)?;
        let batch = &self.jobs.batch;
        let status = SweepStatus::at_start(batch, runner.id_of(batch), &self.options)?;
        let earlier = folder.state::<SweepStatus>().ok().flatten();
        // A sweep that was never accepted has left the reports of the one before it, and
        // `sweeps attach` can have put another's there since.
        let has_own_reports = earlier.is_some_and(|it| {
            it.counts.is_some() && (it.batch == batch.id() || it.batch == batch.id_without_tables())
        }) && lock.has_table_of(batch);
        lock.publish(&status)?;
        let (outcomes, reused) =
            self.run_and_publish(&*runner, &lock, status.clone(), has_own_reports)?;
        let results = SweepResults::new(self, outcomes, reused, status, out.clone());
        if out.is_kept() {
            results.write_files()?;
            lock.publish(results.status())?;
        }
        Ok(results)
    }

    /// Runs the batch, while a second thread publishes its progress and looks for a request to
    /// cancel. It also returns how many of the runs were reused.
    fn run_and_publish(
        &self,
        runner: &dyn Runner,
        lock: &SweepLock<'_>,
        status: SweepStatus,
        has_own_reports: bool,
    ) -> Result<(Vec<Outcome>, usize)> {
        let latest = Mutex::new(None::<RunCounts>);
        let should_stop = &self.options.cancellation.stop_flag();
        let latest = || latest.lock().expect("nothing panics while it is locked");
        let on_progress = &|progress: &Progress<'_>| {
            self.options.report(progress);
            *latest() = Some(progress.counts);
        };
        let status = Mutex::new(status);
        let on_poll = &|| {
            let mut status = status.lock().expect("nothing panics while it is locked");
            let counts = *latest();
            if status.counts != counts {
                status.counts = counts;
                // If this fails, followers see old counts, which is no reason to end the runs.
                _ = lock.publish(&*status);
            }
        };
        let remove_reports = || if has_own_reports { Ok(()) } else { lock.remove_reports() };
        let takeover = &Takeover::new(&remove_reports);
        let cluster = self.options.cluster.as_deref();
        let runner = WatchedRunner { runner, lock, on_poll, takeover, cluster };
        let outcomes = runner.run(&self.jobs.batch, &BatchControl { on_progress, should_stop })?;
        Ok((outcomes, latest().map_or(0, |counts| counts.reused)))
    }
}
