//! Durable changes to the names in a folder.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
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

/// Does as [`create_dir_all`], for a folder that only its owner can enter or list, whatever the umask.
/// A folder that exists already is closed to other users too, and so is everything in it. The folders
/// above it keep their modes.
pub fn create_private_dir(dir: &Path) -> io::Result<()> {
    if !dir.exists() {
        create_dir_all(folder_of(dir))?;
        fs::DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
        sync_name(dir)?;
    }
    let metadata = dir.metadata()?;
    if !metadata.is_dir() {
        return Err(ErrorKind::NotADirectory.into());
    }
    let mode = metadata.permissions().mode();
    if mode & 0o077 != 0 {
        fs::set_permissions(dir, fs::Permissions::from_mode(mode & !0o077))?;
        sync(dir)?;
    }
    Ok(())
}

/// Renames a file or folder whose contents are durable already, and makes the new name durable.
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    sync_name(to)
}

/// Durably gives a file or folder that is in the way the first free extension of `kept-1`, `kept-2` and so on.
pub fn set_aside(path: &Path) -> io::Result<()> {
    let mut names = (1_u32..).map(|number| path.with_extension(format!("kept-{number}")));
    rename(path, &names.find(|it| it.symlink_metadata().is_err()).expect("some name is free"))
}

/// Removes a file if it is there, so that a power loss cannot bring it back.
pub fn remove_file(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| sync_name(path)),
    }
}
