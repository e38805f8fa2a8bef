//! The runner for one machine. It stores results in a folder, by their jobs' keys, and passes the
//! jobs that have none to the scheduler.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use fabric_engine::{CheckpointFolder, is_left_by_subprocesses};
use fabric_explain::Reruns;
use fabric_records::{FolderLock, ProgressFile, Run, TABLES, ensure_plain_folder, read_plain};

use crate::error::{At, Error};
use crate::job::InputFile;
use crate::recovery::other_input;
use crate::scheduler::{Slot, Task};
use crate::{
    BUILD, Batch, BatchControl, Job, Key, MeasuredRun, Outcome, Recovery, RunCounts, RunStage,
    Runner, Scheduler, files,
};

const VARIED: &str = "varied";

/// Runs jobs on this machine's cores.
///
/// Its store has a run folder `<key>/` for each job, and `<key>.json` with the result. That file is
/// written last, and it alone says that a job is done. `<key>.varied` has the job's values, for listings.
pub struct LocalRunner {
    store: PathBuf,
    scheduler: Scheduler,
    retention: Retention,
    _lock: FolderLock,
}

/// A job that has no result in the store yet.
struct MissingJob<'a> {
    runner: &'a LocalRunner,
    key: Key,
    job: &'a Job,
    /// The job's values for the batch's varied keys, in words.
    varied: String,
    copies: usize,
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
    pub fn open(store: &Path, scheduler: Scheduler, retention: Retention) -> Result<Self, Error> {
        let refuse = || Error::Refused(format!("another command is using {}", store.display()));
        let lock = files::lock(store)?.ok_or_else(refuse)?;
        // A folder that is named after a job's key can only hold an earlier attempt at that job.
        let recovery = Recovery { may_resume: true, ..scheduler.recovery };
        let scheduler = Scheduler { recovery, ..scheduler };
        Ok(Self { store: store.to_owned(), scheduler, retention, _lock: lock })
    }

    /// Where a job's run folder is, if it has been kept.
    pub fn folder(&self, job: Key) -> PathBuf {
        self.store.join(job.to_string())
    }

    /// What set a run apart in the batch that asked for it, given its folder or its result's file.
    pub fn varied(run: &Path) -> Option<String> {
        let note = read_plain(&run.with_extension(VARIED)).ok()?;
        // A power loss can leave the note empty, or full of zeros.
        String::from_utf8(note).ok().filter(|it| !it.is_empty() && !it.contains('\0'))
    }

    /// Only listings use this note, so it is not synced, and a failure to write it is ignored.
    /// It is written again if it is lost when its result is reused.
    fn write_varied(&self, job: Key, varied: &str) {
        if !varied.is_empty() {
            let path = self.folder(job).with_extension(VARIED);
            // Writing to a file that is there would follow a link.
            _ = fs::remove_file(&path);
            _ = File::create_new(path).and_then(|mut file| file.write_all(varied.as_bytes()));
        }
    }

    /// A result that is damaged, or that lacks records which are now wanted, is made again. One that
    /// other code has measured is measured again, from its records if it has them.
    fn stored_result(&self, key: Key) -> Option<MeasuredRun> {
        let folder = self.folder(key);
        let measured = MeasuredRun::read_stored(&folder.with_extension("json")).ok()?;
        let are_its_own = |run: &Run| run.summary.digest == measured.summary.digest;
        let has_records =
            || Run::open(&folder).is_ok_and(|run| are_its_own(&run) && run.verify().is_ok());
        let is_ours = measured.summary.build.as_deref() == Some(BUILD) && measured.is_current();
        (is_ours && (self.retention == Retention::Metrics || has_records())).then_some(measured)
    }

    fn run_one(&self, key: Key, job: &Job, slot: &mut Slot<'_, '_>) -> Result<Outcome, Error> {
        let folder = self.folder(key);
        let result = folder.with_extension("json");
        // A sampled run's windows leave no tables, so other code cannot measure them again.
        let is_outdated = |it: MeasuredRun| !it.is_current() && it.summary.sampling.is_some();
        if MeasuredRun::read_stored(&result).is_ok_and(is_outdated) {
            discard(&folder, job)?;
        }
        files::remove(&result)?;
        let should_stop = slot.should_stop;
        let leftover = measure_leftover(&folder, job, should_stop)?;
        let run = || {
            if should_stop.load(Ordering::Relaxed) && folder.exists() {
                return Ok(None);
            }
            let run = slot.simulate(&job.load()?, &job.label, job.seed, &folder)?;
            // A run that was cut short has no result, and measuring it would only delay the stop.
            if run.summary.can_resume() { Ok(None) } else { measure(run, should_stop).transpose() }
        };
        let measured = match leftover.map_or_else(run, |it| Ok(Some(it))) {
            // A load can be sound on one seed and not on another. Only this job fails.
            Err(Error::Scenario(error)) => return Ok(Outcome::Failed(error.to_string())),
            measured => measured?,
        };
        let Some(measured) = measured.filter(MeasuredRun::is_result) else {
            return Ok(Outcome::Pending);
        };
        measured.store(&result)?;
        if self.retention == Retention::Metrics {
            discard(&folder, job)?;
        }
        Ok(Outcome::Done(measured.into()))
    }
}

/// Measures a run for the store, unless `should_stop` is set before that is done.
fn measure(run: Run, should_stop: &Arc<AtomicBool>) -> Option<Result<MeasuredRun, Error>> {
    let measured = MeasuredRun::for_reuse(&run.stopped_by(should_stop));
    (!should_stop.load(Ordering::Relaxed)).then_some(measured)
}

/// The result in `folder`, if a command was lost between a run's end and its measuring. Whatever
/// can be neither measured nor resumed is discarded, unless the fault is the machine's.
fn measure_leftover(
    folder: &Path,
    job: &Job,
    should_stop: &Arc<AtomicBool>,
) -> Result<Option<MeasuredRun>, Error> {
    let is_plain = || !folder.is_symlink() && ensure_plain_folder(folder).is_ok();
    let measured = match Run::open(folder) {
        Ok(run) if run.summary.can_resume() && is_plain() => return Ok(None),
        // Only its name says that it is this job's, and a restore may have put another there.
        Ok(run)
            if run.summary.build.as_deref() != Some(BUILD) || other_input(&run, job).is_some() =>
        {
            return discard(folder, job).map(|()| None);
        }
        Ok(run) => measure(run, should_stop),
        Err(error) => Some(Err(error.into())),
    };
    let measured = match measured {
        None => return Ok(None),
        Some(Err(Error::Records(error))) if error.may_pass() => return Err(error.into()),
        Some(Err(error @ Error::File(..))) => return Err(error),
        Some(measured) => measured.ok().filter(MeasuredRun::is_result),
    };
    if measured.is_none() {
        discard(folder, job)?;
    }
    Ok(measured)
}

/// Removes a `job`'s run folder. If a user has added a file there, or edited an input, only the rest
/// is removed, and the folder becomes `<key>.kept-<n>`.
fn discard(folder: &Path, job: &Job) -> Result<(), Error> {
    if !folder.symlink_metadata().is_ok_and(|it| it.is_dir()) {
        return files::remove(folder);
    }
    CheckpointFolder::of(folder).remove();
    let mut has_files_of_user = false;
    for entry in fs::read_dir(folder).at(folder)? {
        let entry = entry.at(folder)?;
        let (path, name) = (entry.path(), entry.file_name());
        let input = match &*name.to_string_lossy() {
            "scenario.toml" => Some(job.scenario.as_bytes()),
            name => job.files.get(name).map(InputFile::contents),
        };
        let is_unchanged = |input: &[u8]| read_plain(&path).is_ok_and(|it| it == input);
        if input.map_or_else(|| is_made_by_run(&path), is_unchanged) {
            files::remove(&path)?;
        } else {
            has_files_of_user = true;
        }
    }
    if !has_files_of_user {
        return files::remove(folder);
    }
    fabric_durable::set_aside(folder).at(folder)
}

/// Whether this entry of a run folder is one that running the job makes again.
fn is_made_by_run(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let is_table = name.strip_suffix(".parquet").is_some_and(|table| TABLES.contains(&table));
    (is_table || ["summary.json", ProgressFile::NAME].contains(&&*name)) && !path.is_dir()
        || name == "processes" && is_left_by_subprocesses(path)
        || Reruns::are_in(path)
        || Run::is_staged(path)
}

impl Task for MissingJob<'_> {
    type Output = (Key, Outcome);

    fn label(&self) -> &str {
        &self.job.label
    }

    fn seed(&self) -> u64 {
        self.job.seed
    }

    fn copies(&self) -> usize {
        self.copies
    }

    fn execute(&self, slot: &mut Slot<'_, '_>) -> Result<(Self::Output, RunStage), Error> {
        self.runner.write_varied(self.key, &self.varied);
        let outcome = self.runner.run_one(self.key, self.job, slot)?;
        let stage = match outcome {
            Outcome::Done(_) => RunStage::Done,
            Outcome::Failed(_) => RunStage::Failed,
            Outcome::Pending => RunStage::Interrupted,
        };
        Ok(((self.key, outcome), stage))
    }
}

impl Runner for LocalRunner {
    fn run(&self, batch: &Batch, control: &BatchControl<'_>) -> Result<Vec<Outcome>, Error> {
        let keys: Vec<_> = batch.jobs.iter().map(|(job, _)| job.key()).collect();
        let mut outcomes = HashMap::new();
        let mut missing = Vec::new();
        let mut positions_in_missing = HashMap::new();
        let mut reused = 0;
        for (&key, (job, values)) in keys.iter().zip(&batch.jobs) {
            if let Some(measured) = self.stored_result(key) {
                outcomes.insert(key, Outcome::Done(measured.into()));
                reused += 1;
                if Self::varied(&self.folder(key)).is_none() {
                    self.write_varied(key, &batch.describe(values));
                }
                continue;
            }
            let position = *positions_in_missing.entry(key).or_insert_with(|| {
                let varied = batch.describe(values);
                missing.push(MissingJob { runner: self, key, job, varied, copies: 0 });
                missing.len() - 1
            });
            missing[position].copies += 1;
        }
        let counts = RunCounts { total: keys.len(), done: reused, reused, ..RunCounts::default() };
        outcomes.extend(self.scheduler.schedule(&missing, counts, control)?);
        Ok(keys.iter().map(|key| outcomes.get(key).cloned().unwrap_or(Outcome::Pending)).collect())
    }

    /// Nothing here outlives its process.
    fn cancel(&self, _: Key) -> Result<(), Error> {
        Ok(())
    }
}
