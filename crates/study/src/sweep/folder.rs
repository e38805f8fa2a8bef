//! A sweep's folder, through which other processes follow it and cancel it.
//!
//! The process that runs the sweep holds a lock on it. The system frees that however
//! the process ends, so nobody has to guess from a process id whether the sweep is alive.

use std::path::{Path, PathBuf};
use std::time::Duration;

use fabric_records::FolderLock;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::error::Error;
use crate::files;

const STATE: &str = "state.json";
const CANCEL: &str = "cancel";

/// Where a sweep keeps its runs, its tables and its state.
#[derive(Debug, Clone)]
pub struct SweepFolder(pub PathBuf);

/// The right to run the sweep in a folder, until this is dropped.
pub struct SweepLock<'a> {
    dir: &'a Path,
    _lock: FolderLock,
}

impl SweepFolder {
    /// Makes the folder if need be, and refuses one whose sweep is under way.
    pub fn lock(&self) -> Result<SweepLock<'_>, Error> {
        let dir = &self.0;
        // A watcher holds the lock for an instant each time that it looks.
        for _ in 0..50 {
            if let Some(lock) = files::lock(dir)? {
                files::remove(&dir.join(CANCEL))?;
                return Ok(SweepLock { dir, _lock: lock });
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

impl SweepLock<'_> {
    /// Writes the sweep's state for other processes to read.
    pub fn publish(&self, state: &impl Serialize) -> Result<(), Error> {
        files::write_json(&self.dir.join(STATE), state)
    }

    /// Whether someone has asked to cancel the sweep.
    pub fn is_cancelled(&self) -> bool {
        self.dir.join(CANCEL).exists()
    }
}
