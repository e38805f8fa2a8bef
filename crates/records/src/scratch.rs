//! Temporary folders for runs that are only measured. A later process removes those of one that was killed.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Once;

use fabric_durable::STAGING_PREFIX;
use tempfile::TempDir;

use crate::Error;

/// `/tmp` is often memory itself.
const DEFAULT_FOLDER: &str = "/var/tmp";
/// The inner folder. It is made once the outer one is locked, so a folder that has it and is not locked is
/// abandoned.
const CONTENTS: &str = "contents";

/// The folder for large temporary files.
pub fn scratch_dir() -> PathBuf {
    std::env::var_os("TMPDIR").unwrap_or(DEFAULT_FOLDER.into()).into()
}

/// An empty folder under [`scratch_dir`]. Dropping it deletes all that is in it.
pub struct ScratchFolder {
    path: PathBuf,
    _outer: TempDir,
    _lock: File,
}

impl ScratchFolder {
    /// Makes the folder. The first call of a process also removes those that are abandoned.
    pub fn new() -> Result<Self, Error> {
        static CLEARED: Once = Once::new();
        let parent = scratch_dir();
        CLEARED.call_once(|| remove_abandoned(&parent));
        Self::new_in(&parent).map_err(|error| Error::Write(parent, error.into()))
    }

    fn new_in(parent: &Path) -> io::Result<Self> {
        let outer = tempfile::Builder::new().prefix(&prefix()).tempdir_in(parent)?;
        let lock = File::open(outer.path())?;
        // On a file system without locks, no other process can take the lock either.
        _ = lock.try_lock();
        let path = outer.path().join(CONTENTS);
        fs::create_dir(&path)?;
        Ok(Self { path, _outer: outer, _lock: lock })
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }
}

/// Its start keeps a folder from being taken for a run. It names the machine, because others that share the
/// file system may not see a lock on a folder.
fn prefix() -> String {
    let system = rustix::system::uname();
    format!("{STAGING_PREFIX}fabric-bench@{}@", system.nodename().to_string_lossy())
}

fn remove_abandoned(parent: &Path) {
    let prefix = prefix();
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        let path = entry.path();
        if entry.file_name().to_string_lossy().starts_with(&prefix)
            && path.join(CONTENTS).exists()
            && File::open(&path).is_ok_and(|folder| folder.try_lock().is_ok())
        {
            _ = fs::remove_dir_all(path);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_folder_of_a_process_that_has_gone_is_removed() {
        let parent = tempfile::tempdir().unwrap();
        let [living, killed] = [(); 2].map(|()| ScratchFolder::new_in(parent.path()).unwrap());
        fs::write(killed.path().join("rows"), "").unwrap();
        let abandoned = killed._outer.keep();
        killed._lock.unlock().unwrap();
        let others = [prefix() + "being-made", format!("{STAGING_PREFIX}other/{CONTENTS}")];
        let others = others.map(|name| parent.path().join(name));
        others.iter().for_each(|it| fs::create_dir_all(it).unwrap());

        remove_abandoned(parent.path());

        assert!(!abandoned.exists());
        assert!(living.path().exists() && others.iter().all(|it| it.exists()));
    }
}
