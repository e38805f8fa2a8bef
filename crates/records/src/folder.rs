//! The names inside a run folder, and writes that survive a power cut.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use crate::error::{Error, WithPath};

pub(crate) const SUMMARY: &str = "summary.json";
pub(crate) const SCENARIO: &str = "scenario.toml";
/// Starts the name of a file or folder that has not been renamed into place yet.
pub(crate) const STAGING_PREFIX: &str = ".staging-";

static IS_SCRATCH: AtomicBool = AtomicBool::new(false);

/// From now on this process makes no run folder durable. It is for a process whose folders are
/// thrown away if it dies, as a cluster worker's are.
pub fn treat_folders_as_scratch() {
    IS_SCRATCH.store(true, Ordering::Relaxed);
}

/// Waits for the disk once for all of `paths`, which may be files or folders.
pub(crate) fn sync_together(paths: &[PathBuf]) -> Result<(), Error> {
    let sync = |path: &PathBuf| File::open(path).and_then(|file| file.sync_all()).writing(path);
    match paths {
        _ if IS_SCRATCH.load(Ordering::Relaxed) => Ok(()),
        [only] => sync(only),
        _ => thread::scope(|scope| {
            let waits = Vec::from_iter(paths.iter().map(|path| scope.spawn(move || sync(path))));
            waits.into_iter().try_for_each(|wait| wait.join().expect("syncing does not panic"))
        }),
    }
}

/// The folder for one scheme and seed: `out/<scheme>/seed-<seed>`.
pub fn run_dir(out: &Path, scheme: &str, seed: u64) -> PathBuf {
    out.join(scheme).join(format!("seed-{seed}"))
}

pub(crate) fn table_path(dir: &Path, table: &str) -> PathBuf {
    dir.join(format!("{table}.parquet"))
}

/// Opens a file of a run. A pipe would never open, and a device might never end.
pub(crate) fn open_plain(path: &Path) -> io::Result<File> {
    if !fs::metadata(path)?.is_file() {
        return Err(io::Error::other("it is not a plain file"));
    }
    File::open(path)
}

/// Reads a file of a run, unless it is a pipe or a device.
pub fn read_plain(path: &Path) -> io::Result<Vec<u8>> {
    open_plain(path).and_then(|_| fs::read(path))
}

/// Writes a file so that a crash at any moment leaves either all of it or what was there before.
pub(crate) fn write_atomically(dir: &Path, name: &str, bytes: &[u8]) -> Result<(), Error> {
    write_after(Vec::new(), dir, name, bytes)
}

/// The same, and the file does not appear before all that is at the `earlier` paths is durable.
pub(crate) fn write_after(
    mut earlier: Vec<PathBuf>,
    dir: &Path,
    name: &str,
    bytes: &[u8],
) -> Result<(), Error> {
    let (path, staged) = (dir.join(name), dir.join(format!("{STAGING_PREFIX}{name}")));
    fs::write(&staged, bytes).writing(&path)?;
    earlier.push(staged.clone());
    sync_together(&earlier)?;
    fs::rename(&staged, &path).writing(&path)?;
    sync_together(&[dir.to_owned()])
}
