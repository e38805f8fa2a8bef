//! Shows that a folder is being written, for exactly as long as it is.

use std::fs::{File, TryLockError};
use std::path::Path;

use crate::error::{Error, WithPath};

/// Keeps others from locking a folder, until it is dropped or its process ends.
#[derive(Debug)]
pub struct FolderLock(File);

impl FolderLock {
    /// Fails with [`Error::Alive`] if the folder is locked. Some network file systems cannot lock
    /// one, and a run must still be possible there.
    pub fn take(dir: &Path) -> Result<Self, Error> {
        let folder = File::open(dir).reading(dir)?;
        match folder.try_lock() {
            Err(TryLockError::WouldBlock) => Err(Error::Alive(dir.to_owned())),
            _ => Ok(Self(folder)),
        }
    }
}

impl Drop for FolderLock {
    /// Closing is not enough: a process that another thread is starting holds a copy of every open
    /// file for a moment, and the lock with it.
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lock_ends_when_it_is_dropped_although_a_new_process_has_a_copy() {
        let dir = tempfile::tempdir().unwrap();
        let lock = FolderLock::take(dir.path()).unwrap();
        let _inherited = lock.0.try_clone().unwrap();
        assert!(matches!(FolderLock::take(dir.path()), Err(Error::Alive(_))));
        drop(lock);
        assert!(FolderLock::take(dir.path()).is_ok());
    }
}
