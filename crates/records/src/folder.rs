//! The names inside a run folder, and reading that cannot be led out of it.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};

use crate::TABLES;
use crate::error::{Error, WithPath};

pub(crate) const SUMMARY: &str = "summary.json";
pub(crate) const SCENARIO: &str = "scenario.toml";
/// The most that a file of a run may hold, unless it is a table.
pub(crate) const MAX_BYTES: u64 = 1 << 30;

/// The folder for one scheme and seed: `out/<scheme>/seed-<seed>`.
pub fn run_dir(out: &Path, scheme: &str, seed: u64) -> PathBuf {
    out.join(scheme).join(format!("seed-{seed}"))
}

/// Whether `dir` is named as by [`run_dir`], or by a key as the runs of a sweep are.
pub(crate) fn has_name_of_run(dir: &Path) -> bool {
    let name = dir.file_name().and_then(|name| name.to_str()).unwrap_or_default();
    name.strip_prefix("seed-").is_some_and(|seed| seed.parse::<u64>().is_ok())
        || blake3::Hash::from_hex(name).is_ok()
}

pub(crate) fn table_file(table: &str) -> String {
    format!("{table}.parquet")
}

pub(crate) fn is_table_file(name: &str) -> bool {
    name.strip_suffix(".parquet").is_some_and(|table| TABLES.contains(&table))
}

pub(crate) fn table_path(dir: &Path, table: &str) -> PathBuf {
    dir.join(table_file(table))
}

/// Whether a name stays inside the folder that it is joined to.
pub(crate) fn is_plain_name(name: &str) -> bool {
    Path::new(name).file_name() == Some(name.as_ref())
}

/// Opens a file of a run, if it is a plain one. A link could lead out of the folder, a pipe would
/// never open, and a device might never end.
pub fn open_plain(path: &Path) -> io::Result<File> {
    let ensure_plain = |metadata: fs::Metadata| {
        if metadata.is_file() { Ok(()) } else { Err(io::Error::other("it is not a plain file")) }
    };
    ensure_plain(path.symlink_metadata()?)?;
    // Someone who shares the disk may have put something else there since.
    let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let file = File::from(rustix::fs::open(path, flags, Mode::empty())?);
    ensure_plain(file.metadata()?)?;
    Ok(file)
}

/// Reads a file of a run, unless it is a link, a pipe or a device, or is larger than any input may be.
pub fn read_plain(path: &Path) -> io::Result<Vec<u8>> {
    let file = open_plain(path)?;
    let length = file.metadata()?.len();
    if length > MAX_BYTES {
        return Err(io::Error::new(io::ErrorKind::FileTooLarge, "it holds more than 1 GiB"));
    }
    let mut bytes = Vec::new();
    bytes.try_reserve_exact(length as usize)?;
    file.take(MAX_BYTES).read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Fails with [`Error::NotPlain`] if there is a link, a pipe or a device in or below `dir`.
pub fn ensure_plain_folder(dir: &Path) -> Result<(), Error> {
    let mut unvisited = vec![dir.to_owned()];
    while let Some(dir) = unvisited.pop() {
        for entry in fs::read_dir(&dir).reading(&dir)? {
            let entry = entry.reading(&dir)?;
            match entry.file_type().reading(&entry.path())? {
                kind if kind.is_dir() => unvisited.push(entry.path()),
                // A killed process may have left its socket, which cannot be opened as a file.
                kind if kind.is_file() || kind.is_socket() => {}
                _ => return Err(Error::NotPlain(entry.path())),
            }
        }
    }
    Ok(())
}
