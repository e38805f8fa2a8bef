//! How far a run has come, for other processes to see.

use std::cell::Cell;
use std::fs::{self, File, TryLockError};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

/// A file in a run's folder that holds a percentage. It is locked for as long as the run is alive,
/// so one that a killed run has left says nothing.
pub struct ProgressFile {
    path: PathBuf,
    file: File,
    percent: Cell<u8>,
}

impl ProgressFile {
    /// The name of the file.
    pub const NAME: &str = ".progress";

    /// Returns `None` if the file cannot be made, which is no reason to stop the run.
    pub fn start(dir: &Path) -> Option<Self> {
        let path = dir.join(Self::NAME);
        // A file that is there may be a link to one of the user's own.
        _ = fs::remove_file(&path);
        let file = File::create_new(&path).ok()?;
        let progress_file = Self { path, file, percent: Cell::new(0) };
        // A reader holds a shared lock for an instant, so this may have to wait.
        progress_file.file.lock().ok().map(|()| progress_file)
    }

    /// Notes the `share` of its payload that the run has sent.
    pub fn set(&self, share: f64) {
        let percent = (share * 100.0) as u8;
        if self.percent.replace(percent) != percent {
            _ = self.file.write_all_at(format!("{percent:3}\n").as_bytes(), 0);
        }
    }

    /// The percentage of its payload that the run in `dir` has sent, if it is under way.
    pub fn read(dir: &Path) -> Option<u8> {
        let file = crate::open_plain(&dir.join(Self::NAME)).ok()?;
        let is_alive = matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
        let text = is_alive.then(|| std::io::read_to_string(file).unwrap_or_default())?;
        Some(text.trim().parse().unwrap_or(0))
    }
}

impl Drop for ProgressFile {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.path);
    }
}
