//! The runner for one machine. It remembers results in a folder, by their jobs' keys.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use fabric_engine::RunControl;
use fabric_records::{FolderLock, Run};

use crate::cores::{CoreAllocation, run_on_cores};
use crate::error::Error;
use crate::{Batch, BatchControl, Job, Key, MeasuredRun, Outcome, RunCounts, Runner, files};

const VARIED: &str = "varied";

/// Runs jobs on this machine's cores.
///
/// Its store has a run folder `<key>/` for each job, and `<key>.json` with the result. That file is
/// written last, and it alone says that a job is done. `<key>.varied` has the job's values, for listings.
pub struct LocalRunner {
    store: PathBuf,
    cores: usize,
    keep: Retention,
    _lock: FolderLock,
}

/// What stays of a run once it has been measured.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Retention {
    /// Its whole folder.
    Records,
    /// Its summary and metrics, a few kilobytes.
    Metrics,
}

impl LocalRunner {
    /// Opens or makes a store, and keeps others out of it for as long as this lives.
    pub fn open(store: &Path, cores: usize, keep: Retention) -> Result<Self, Error> {
        let refuse = || Error::Refused(format!("another command is using {}", store.display()));
        let lock = files::lock(store)?.ok_or_else(refuse)?;
        Ok(Self { store: store.to_owned(), cores, keep, _lock: lock })
    }

    /// Where a job's run folder is, if it has been kept.
    pub fn folder(&self, job: Key) -> PathBuf {
        self.store.join(job.to_string())
    }

    /// What set a run apart in the batch that asked for it, given its folder or its result's file.
    pub fn varied(run: &Path) -> Option<String> {
        let note = run.with_extension(VARIED);
        note.symlink_metadata().ok().filter(fs::Metadata::is_file)?;
        fs::read_to_string(note).ok()
    }

    /// Only listings miss a note that could not be written.
    fn note_varied(&self, job: Key, varied: &str) {
        if !varied.is_empty() {
            _ = fs::write(self.folder(job).with_extension(VARIED), varied);
        }
    }

    /// A result that is damaged, or that lacks records which are now wanted, is made again.
    fn recall(&self, key: Key) -> Option<MeasuredRun> {
        let folder = self.folder(key);
        let measured = files::read_json(&folder.with_extension("json")).ok()?;
        measured.filter(|_| self.keep == Retention::Metrics || Run::open(&folder).is_ok())
    }

    fn run_one(
        &self,
        job: &Job,
        allocation: &mut CoreAllocation<'_>,
        watch: &RunControl<'_>,
    ) -> Result<Outcome, Error> {
        let folder = self.folder(job.key());
        let result = folder.with_extension("json");
        files::remove(&result)?;
        let run = || job.run(&folder, |useful| allocation.placement(useful), watch);
        let measured = match salvage(&folder)?.map_or_else(run, Ok) {
            // A load can be sound on one seed and not on another. That is this job's trouble alone.
            Err(Error::Scenario(error)) => return Ok(Outcome::Failed(error.to_string())),
            measured => measured?,
        };
        if !measured.is_result() {
            return Ok(Outcome::Pending);
        }
        files::write_json(&result, &measured)?;
        if self.keep == Retention::Metrics {
            files::remove(&folder)?;
        }
        Ok(Outcome::Done(measured.into()))
    }
}

/// The result in `folder`, if a command was lost between a run's end and its measuring. Whatever
/// can be neither measured nor resumed is removed.
fn salvage(folder: &Path) -> Result<Option<MeasuredRun>, Error> {
    let measured = match Run::open(folder) {
        Ok(run) if run.summary.can_resume() => return Ok(None),
        run => run.ok().and_then(|run| MeasuredRun::of(&run).ok()).filter(MeasuredRun::is_result),
    };
    if measured.is_none() {
        files::remove(folder)?;
    }
    Ok(measured)
}

impl Runner for LocalRunner {
    fn run(&self, batch: &Batch, watch: &BatchControl<'_>) -> Result<Vec<Outcome>, Error> {
        let keys: Vec<_> = batch.jobs.iter().map(|(job, _)| job.key()).collect();
        let mut progress = RunCounts { total: keys.len(), ..RunCounts::default() };
        let (mut outcomes, mut copies, mut to_do) = (HashMap::new(), HashMap::new(), Vec::new());
        for (&key, (job, values)) in keys.iter().zip(&batch.jobs) {
            *copies.entry(key).or_insert(0) += 1;
            if let Some(measured) = self.recall(key) {
                outcomes.insert(key, Outcome::Done(measured.into()));
                progress.reused += 1;
            } else if copies[&key] == 1 {
                to_do.push((key, job, values));
            }
        }
        let progress = Mutex::new(RunCounts { done: progress.reused, ..progress });
        let tell = |change: &dyn Fn(&mut RunCounts)| {
            let mut progress = progress.lock().expect("the watcher does not panic");
            change(&mut progress);
            (watch.on_progress)(*progress);
        };
        tell(&|_| ());
        let should_stop = watch.should_stop;
        outcomes.extend(run_on_cores(
            &to_do,
            self.cores,
            should_stop,
            |&(key, job, values), allocation| {
                self.note_varied(key, &batch.describe(values));
                tell(&|progress| progress.running += 1);
                let outcome = self.run_one(
                    job,
                    allocation,
                    &RunControl { on_progress: &|_| (), should_stop },
                )?;
                tell(&|progress| {
                    progress.running -= 1;
                    match outcome {
                        Outcome::Done(_) => progress.done += copies[&key],
                        Outcome::Failed(_) => progress.failed += copies[&key],
                        Outcome::Pending => {}
                    }
                });
                Ok::<_, Error>((key, outcome))
            },
        )?);
        Ok(keys.iter().map(|key| outcomes.get(key).cloned().unwrap_or(Outcome::Pending)).collect())
    }

    /// Nothing here outlives its process.
    fn cancel(&self, _: Key) -> Result<(), Error> {
        Ok(())
    }
}
