//! A sweep's folder, through which other processes follow it and cancel it.
//!
//! The process that runs the sweep holds a lock on it. The system frees that however
//! the process ends, so nobody has to guess from a process id whether the sweep is alive.

use std::path::{Path, PathBuf};
use std::time::Duration;

use fabric_durable::Outputs;
use fabric_records::{FolderLock, read_plain};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::error::{At, Error};
use crate::search_state::SearchState;
use crate::{Batch, Key, files, reports};

const STATE: &str = "state.json";
const CANCEL: &str = ".fabric-bench-cancel";

/// Where a sweep keeps its runs, its tables and its state.
#[derive(Debug, Clone)]
pub struct SweepFolder(pub PathBuf);

/// The right to run the sweep in a folder, until this is dropped.
pub struct SweepLock<'a> {
    dir: &'a Path,
    /// What the command before this one last published.
    earlier_state: Option<Vec<u8>>,
    _lock: FolderLock,
}

impl SweepFolder {
    /// The folder, inside that of a sweep or a search, where results are stored by their jobs' keys.
    pub const RUNS: &str = "runs";

    /// Refuses a folder in which a sweep's state or table would replace a file that is not its own,
    /// or in which its runs would be made and removed behind a link, among other files.
    pub(crate) fn check(&self) -> Result<(), Error> {
        reports::ensure_not_of_designs(&self.0)?;
        let runs = self.0.join(Self::RUNS);
        if runs.is_symlink() && !holds_only_runs(&runs) {
            return Err(Error::Refused(format!(
                "{} is a symbolic link, and so must lead to a folder that holds nothing but the runs \
                 of sweeps and searches",
                runs.display()
            )));
        }
        // The state changes many times a second, so it is known by its form and not by receipts.
        Outputs::new(&self.0, "sweep").recognising(is_state).check(&[STATE])?;
        Ok(reports::in_folder(&self.0).check(reports::OF_SWEEP)?)
    }

    /// Makes the folder if need be. It refuses one whose sweep is under way, or in which the sweep
    /// would replace a file that is not its own.
    pub fn lock(&self) -> Result<SweepLock<'_>, Error> {
        let dir = &self.0;
        // A watcher holds the lock for an instant each time that it looks.
        for _ in 0..50 {
            if let Some(lock) = files::lock(dir)? {
                self.check()?;
                fabric_durable::remove_file(&dir.join(CANCEL)).at(dir)?;
                let earlier_state = read_plain(&dir.join(STATE)).ok();
                return Ok(SweepLock { dir, earlier_state, _lock: lock });
            }
            std::thread::sleep(Duration::from_millis(10));
        }
        let dir = dir.display();
        Err(Error::Refused(format!("a sweep is under way in {dir}; follow it with --watch {dir}")))
    }

    /// Whether some process is running the sweep.
    pub fn is_locked(&self) -> bool {
        matches!(FolderLock::take(&self.0), Err(fabric_records::Error::Alive(_)))
    }

    /// What the process that runs the sweep last published, if anything.
    pub fn state<State: DeserializeOwned>(&self) -> Result<Option<State>, Error> {
        files::read_json(&self.0.join(STATE))
    }

    /// Asks the process that runs the sweep to cancel it.
    pub fn ask_to_cancel(&self) -> Result<(), Error> {
        files::write(&self.0.join(CANCEL), b"")
    }
}

/// Whether `dir` is a folder in which all is named after some job's key, but for staged files, for
/// what `report` writes about those runs, and for the folder that is at the top of a new disk.
fn holds_only_runs(dir: &Path) -> bool {
    let is_of_job = |name: &PathBuf| {
        name.file_stem().is_some_and(|stem| Key::from_hex(stem.as_encoded_bytes()).is_ok())
    };
    let is_expected = |name: &PathBuf| {
        is_of_job(name)
            || [reports::PAGE, reports::VERDICT, "lost+found"].iter().any(|it| name == *it)
    };
    let names = Outputs::new(dir, "sweep").names();
    dir.is_dir() && names.is_ok_and(|names| names.iter().all(is_expected))
}

/// Whether `start` begins what a sweep or a search has published.
fn is_state(start: &str) -> bool {
    let is_of_sweep = start.starts_with(r#"{"process":"#) && start.contains(r#","working_dir":"#);
    is_of_sweep || serde_json::from_str::<SearchState>(start).is_ok()
}

impl SweepLock<'_> {
    /// The folder that is locked.
    pub fn dir(&self) -> &Path {
        self.dir
    }

    /// Writes the sweep's state for other processes to read.
    pub fn publish(&self, state: &impl Serialize) -> Result<(), Error> {
        files::write_json(&self.dir.join(STATE), state)
    }

    /// Publishes the state of the command before this one again, if there was any, so that it can
    /// still be watched and cancelled. The caller has a failure of its own to tell, so one here is ignored.
    pub fn restore_state(&self) {
        if let Some(state) = &self.earlier_state {
            _ = files::write(&self.dir.join(STATE), state);
        }
    }

    /// Whether the folder has any of the reports that a sweep or a search replaces.
    pub fn has_reports(&self) -> bool {
        reports::OF_SWEEP.iter().any(|name| self.dir.join(name).exists())
    }

    /// Whether the folder's table has a row for each run of this `batch`, in order, and no other.
    pub fn has_table_of(&self, batch: &Batch) -> bool {
        let keys = batch.jobs.iter().map(|(job, _)| Some(job.key()));
        reports::runs_in_table(self.dir)
            .is_some_and(|runs| runs.into_iter().map(|it| it.key).eq(keys))
    }

    /// Removes those reports. It refuses any that were edited.
    pub fn remove_reports(&self) -> Result<(), Error> {
        Ok(reports::in_folder(self.dir).remove(reports::OF_SWEEP)?)
    }

    /// Whether someone has asked to cancel the sweep.
    pub fn is_cancelled(&self) -> bool {
        self.dir.join(CANCEL).exists()
    }
}
