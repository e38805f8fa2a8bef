//! Where a run puts what it has done so far, for other processes to see.

use std::cell::Cell;
use std::fs::{self, File, TryLockError};
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use crate::{SoFar, add_checksum, has_valid_checksum};

const MAX_BYTES: u64 = 1 << 20;

/// The file is rewritten in place, so a reader may meet half of a write, and then reads again.
const MAX_READS: usize = 4;

/// A file in a run's folder that holds its [`SoFar`]. It is locked for as long as the run is alive,
/// so one that a killed run has left says nothing.
pub struct ProgressFile {
    path: PathBuf,
    file: File,
    length: Cell<usize>,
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
        let progress_file = Self { path, file, length: Cell::new(0) };
        // A reader holds a shared lock for an instant, so this may have to wait.
        progress_file.file.lock().ok().map(|()| progress_file)
    }

    /// Replaces the figures.
    pub fn set(&self, so_far: &SoFar) {
        let mut json = add_checksum(&serde_json::to_vec(so_far).expect("it is plain data"));
        // Spaces cover the end of any longer text from before.
        self.length.set(self.length.get().max(json.len()));
        json.resize(self.length.get(), b' ');
        _ = self.file.write_all_at(&json, 0);
    }

    /// What the run in `dir` has done so far, if it is under way. All is zero if it has written nothing readable.
    pub fn read(dir: &Path) -> Option<SoFar> {
        for _ in 0..MAX_READS {
            let file = crate::open_plain(&dir.join(Self::NAME)).ok()?;
            if !matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)) {
                return None;
            }
            let mut text = String::new();
            _ = file.take(MAX_BYTES).read_to_string(&mut text);
            let json = text.trim_end_matches(' ');
            if has_valid_checksum(json.as_bytes()) {
                return Some(serde_json::from_str(json).unwrap_or_default());
            }
        }
        Some(SoFar::default())
    }
}

impl Drop for ProgressFile {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.path);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_figures_are_read_only_while_their_run_is_alive() {
        let dir = tempfile::tempdir().unwrap();
        let (dir, path) = (dir.path(), dir.path().join(ProgressFile::NAME));
        let file = ProgressFile::start(dir).unwrap();
        assert_eq!(ProgressFile::read(dir), Some(SoFar::default()));
        for scheme in ["a label that is longer than the next", "hpcc"] {
            let so_far = SoFar { scheme: scheme.into(), drops: 3, ..SoFar::default() };
            file.set(&so_far);
            assert_eq!(ProgressFile::read(dir), Some(so_far));
        }
        let left_by_a_kill = fs::read(&path).unwrap();
        fs::write(&path, String::from_utf8_lossy(&left_by_a_kill).replace(":3", ":4")).unwrap();
        assert_eq!(ProgressFile::read(dir), Some(SoFar::default()));
        drop(file);
        fs::write(&path, left_by_a_kill).unwrap();
        assert_eq!(ProgressFile::read(dir), None);
    }
}
