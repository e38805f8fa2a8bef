//! Waiting for the disk.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

/// The most paths that [`sync_together`] waits for at once. Each takes a thread and an open file.
const MAX_SYNCS_AT_ONCE: usize = 32;

static IS_SCRATCH: AtomicBool = AtomicBool::new(false);

/// From now on this crate syncs nothing in this process. It is for a process whose files are
/// thrown away if it dies, as those of a cluster worker's run are.
pub fn treat_files_as_scratch() {
    IS_SCRATCH.store(true, Ordering::Relaxed);
}

/// Makes a file's contents durable, or the names in a folder.
pub fn sync(path: &Path) -> io::Result<()> {
    sync_open(&File::open(path)?)
}

/// Does as [`sync`] for all of `paths` side by side, so that the disk is waited for about once.
pub fn sync_together(paths: &[PathBuf]) -> io::Result<()> {
    sync_those_there(paths, &[])
}

/// Does as [`sync_together`], but those of `paths` that are `removable` need not be there.
pub(crate) fn sync_those_there(paths: &[PathBuf], removable: &[PathBuf]) -> io::Result<()> {
    if IS_SCRATCH.load(Ordering::Relaxed) {
        return Ok(());
    }
    let sync = &|path: &PathBuf| match sync(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound && removable.contains(path) => Ok(()),
        synced => synced,
    };
    paths.chunks(MAX_SYNCS_AT_ONCE).try_for_each(|paths| {
        thread::scope(|scope| {
            let mut waits = Vec::new();
            for path in paths {
                match thread::Builder::new().spawn_scoped(scope, || sync(path)) {
                    Ok(wait) => waits.push(wait),
                    // The machine allows no more threads, which only costs time.
                    Err(_) => sync(path)?,
                }
            }
            waits.into_iter().try_for_each(|wait| wait.join().expect("syncing does not panic"))
        })
    })
}

pub(crate) fn sync_open(file: &File) -> io::Result<()> {
    if IS_SCRATCH.load(Ordering::Relaxed) {
        return Ok(());
    }
    #[cfg(test)]
    crate::tests::note_sync(file);
    file.sync_all()
}
