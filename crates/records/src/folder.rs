//! The names inside a run folder.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

pub(crate) const SUMMARY: &str = "summary.json";
pub(crate) const SCENARIO: &str = "scenario.toml";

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
