//! Durable changes to the names in a folder.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use crate::sync;

/// Returns the folder that holds `path`, which is `.` for a bare name.
pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|parent| *parent != "").unwrap_or(Path::new("."))
}

/// Makes the name of a file or folder durable, by syncing the folder that it is in.
pub fn sync_name(path: &Path) -> io::Result<()> {
    sync(folder_of(path))
}

/// Makes a folder and any that are missing above it, and makes their names durable.
pub fn create_dir_all(dir: &Path) -> io::Result<()> {
    let is_missing = |dir: &&Path| *dir != "" && !dir.exists();
    let missing = Vec::from_iter(dir.ancestors().take_while(is_missing));
    fs::create_dir_all(dir)?;
    missing.into_iter().try_for_each(sync_name)
}

/// Renames a file or folder whose contents are durable already, and makes the new name durable.
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    sync_name(to)
}

/// Removes a file if it is there, so that a power loss cannot bring it back.
pub fn remove_file(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| sync_name(path)),
    }
}
