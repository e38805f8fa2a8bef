//! Files that get their names only once they are whole and on the disk.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use tempfile::{NamedTempFile, TempPath};

use crate::syncing::sync_open;
use crate::{folder_of, sync_name};

/// Starts the name of a file or folder that has not been renamed into place yet.
pub const STAGING_PREFIX: &str = ".staging-";

/// Writes a file durably. A crash at any moment leaves either all of it or what was there before.
/// A link at `path` is replaced, and not followed.
pub fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    AtomicFile::replacing(path)?.with(bytes)?.commit()
}

/// Does as [`write()`], for a file that only its owner can read.
pub fn write_private(path: &Path, bytes: &[u8]) -> io::Result<()> {
    AtomicFile::private(path)?.with(bytes)?.commit()
}

/// Does as [`write()`], but fails with [`io::ErrorKind::AlreadyExists`] if anything is at `path`.
pub fn write_new(path: &Path, bytes: &[u8]) -> io::Result<()> {
    AtomicFile::replacing(path)?.with(bytes)?.commit_new()
}

/// A file that is being written under a temporary name. It is removed unless it is committed, so a
/// full disk leaves no part of it.
pub struct AtomicFile {
    path: PathBuf,
    staged: NamedTempFile<File>,
}

impl AtomicFile {
    /// Begins a file for `path`, which a user chose. Renaming would put a plain file in the place of
    /// a device such as /dev/stdout, so anything but a plain file there is refused.
    pub fn create(path: &Path) -> io::Result<Self> {
        if path.symlink_metadata().is_ok_and(|present| !present.is_file()) {
            return Err(io::Error::other("it is not a plain file"));
        }
        Self::replacing(path)
    }

    /// Begins a file that will take the place of any file or link at `path`.
    pub fn replacing(path: &Path) -> io::Result<Self> {
        Self::with_mode(path, 0o666)
    }

    /// Does as [`Self::replacing`], for a file that only its owner can read.
    pub fn private(path: &Path) -> io::Result<Self> {
        Self::with_mode(path, 0o600)
    }

    pub(crate) fn with_mode(path: &Path, mode: u32) -> io::Result<Self> {
        let open = |path: &Path| File::options().write(true).create_new(true).mode(mode).open(path);
        let staged = tempfile::Builder::new().prefix(STAGING_PREFIX).make_in(folder_of(path), open);
        Ok(Self { path: path.to_owned(), staged: staged? })
    }

    /// Appends `bytes` to the file.
    pub fn with(self, bytes: &[u8]) -> io::Result<Self> {
        self.file().write_all(bytes)?;
        Ok(self)
    }

    /// The file to write to.
    pub fn file(&self) -> &File {
        self.staged.as_file()
    }

    /// Where the file is until it is committed.
    pub fn staged_path(&self) -> &Path {
        self.staged.path()
    }

    /// Closes the file, and leaves syncing and renaming it to the caller.
    pub(crate) fn close(self) -> TempPath {
        self.staged.into_temp_path()
    }

    /// Syncs the file, gives it its name, and syncs the folder.
    pub fn commit(self) -> io::Result<()> {
        let path = self.path.clone();
        self.commit_contents()?;
        sync_name(&path)
    }

    /// Does as [`Self::commit`], but fails with [`io::ErrorKind::AlreadyExists`] if the name is
    /// taken. Of several callers that race for one name, only one succeeds.
    pub fn commit_new(self) -> io::Result<()> {
        sync_open(self.file())?;
        self.staged.persist_noclobber(&self.path)?;
        sync_name(&self.path)
    }

    /// Syncs the file and gives it its name. The name is durable only once the caller has synced
    /// the folder, which it can do once for many files.
    pub fn commit_contents(self) -> io::Result<()> {
        sync_open(self.file())?;
        self.staged.persist(&self.path)?;
        Ok(())
    }
}
