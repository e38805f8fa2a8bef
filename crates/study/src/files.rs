//! Small files that a crash leaves whole or not at all.

use std::io::{self, ErrorKind};
use std::path::Path;

use fabric_records::{FolderLock, read_plain};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::error::{At, Error};

/// Writes a file that outlasts a power loss once this has returned.
pub(crate) fn write(path: &Path, bytes: &[u8]) -> Result<(), Error> {
    fabric_durable::write(path, bytes).at(path)
}

pub(crate) fn write_json(path: &Path, value: &impl Serialize) -> Result<(), Error> {
    write(path, &serde_json::to_vec(value).at(path)?)
}

/// `None` if there is no such file.
pub(crate) fn read_json<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, Error> {
    match read_plain(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        read => serde_json::from_slice(&read.at(path)?).at(path),
    }
}

/// Reads a file that a user wrote by hand. It may be a pipe, but not an endless one.
pub fn read_small_text(path: &Path) -> io::Result<String> {
    const MAX_BYTES: u64 = 1 << 20;
    fabric_opener::read_text(path, MAX_BYTES).map_err(|error| io::Error::other(error.problem))
}

/// Reads TOML as [`read_small_text`] does, unless it is nested too deeply to be parsed.
pub fn read_small_toml(path: &Path) -> io::Result<String> {
    let text = read_small_text(path)?;
    match fabric_scenario::too_deep_at(&text) {
        Some(_) => Err(io::Error::other(fabric_scenario::TOO_DEEP)),
        None => Ok(text),
    }
}

/// Removes a file or a whole folder, if it is there.
pub(crate) fn remove(path: &Path) -> Result<(), Error> {
    let removed =
        if path.is_dir() { std::fs::remove_dir_all(path) } else { std::fs::remove_file(path) };
    match removed {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.at(path),
    }
}

/// Makes a folder if need be, and locks it. `None` if someone else has.
pub(crate) fn lock(dir: &Path) -> Result<Option<FolderLock>, Error> {
    fabric_durable::create_dir_all(dir).at(dir)?;
    match FolderLock::take(dir) {
        Err(fabric_records::Error::Alive(_)) => Ok(None),
        taken => Ok(Some(taken?)),
    }
}
