//! What can go wrong with a run folder.

use std::io;
use std::path::{Path, PathBuf};

use crate::TABLES;

pub(crate) type BoxError = Box<dyn std::error::Error + Send + Sync>;

/// A failure to write or read a run. Each message is complete: it names the path and the cause.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The run folder is already there. Results are never overwritten.
    #[error("{0} already exists, and results are never overwritten")]
    Exists(PathBuf),
    /// Another command is writing the run folder.
    #[error("{0} is still running; wait for it, or stop it first")]
    Alive(PathBuf),
    /// The folder has no `summary.json`.
    #[error("{0} is not a run folder: it has no summary.json")]
    NotARun(PathBuf),
    /// A run folder holds a link, a pipe or a device, through which a command could reach outside.
    #[error("{0} is not a plain file or folder, which a run folder must not hold; remove it")]
    NotPlain(PathBuf),
    /// A file or folder could not be written.
    #[error("cannot write {0}: {1}")]
    Write(PathBuf, BoxError),
    /// A file or folder could not be read, or does not hold what it should.
    #[error("cannot read {0}: {1}")]
    Read(PathBuf, BoxError),
    /// The table has no Parquet footer yet, and may never get one.
    #[error("cannot read {0}: its run was interrupted or is still going, so it was not closed")]
    Unclosed(PathBuf),
    /// No table has this name.
    #[error("there is no table named `{0}`; the tables are {tables}", tables = TABLES.join(", "))]
    UnknownTable(String),
    /// The destination of an export took no more, as when it is a closed pipe.
    #[error("cannot write the export: {0}")]
    Export(io::Error),
}

impl Error {
    /// Whether it says nothing against the run's files, because the system lacked something that it may
    /// have later, such as memory, file descriptors or room for temporary files.
    pub fn may_pass(&self) -> bool {
        // These are ENOENT, EIO, EACCES, ENOTDIR, EISDIR and ELOOP.
        self.is_of_system_but_not(&[2, 5, 13, 20, 21, 40])
    }

    /// Whether it leaves open what the run's files hold. That is so if it [may pass](Self::may_pass), and
    /// also after an I/O error or a lack of permission.
    pub fn leaves_files_unknown(&self) -> bool {
        // These are ENOENT, ENOTDIR, EISDIR and ELOOP.
        self.is_of_system_but_not(&[2, 20, 21, 40])
    }

    /// Whether it is a failed write, or a read that the system refused with none of these `codes`.
    fn is_of_system_but_not(&self, codes: &[i32]) -> bool {
        let is_of_file =
            |error: &io::Error| error.raw_os_error().is_none_or(|code| codes.contains(&code));
        match self {
            Self::Write(..) => true,
            Self::Read(_, cause) => {
                let mut causes = std::iter::successors(
                    Some(&**cause as _),
                    |it: &&(dyn std::error::Error + 'static)| (*it).source(),
                );
                causes.any(|it| it.downcast_ref().is_some_and(|error| !is_of_file(error)))
            }
            _ => false,
        }
    }

    /// What the system said, if it refused a write.
    pub fn failed_write(&self) -> Option<&io::Error> {
        match self {
            Self::Write(_, cause) => cause.downcast_ref(),
            Self::Export(error) => Some(error),
            _ => None,
        }
    }
}

/// Names the path that a failed operation was working on.
pub(crate) trait WithPath<T> {
    fn writing(self, path: &Path) -> Result<T, Error>;
    fn reading(self, path: &Path) -> Result<T, Error>;
}

impl<T, E: Into<BoxError>> WithPath<T> for Result<T, E> {
    fn writing(self, path: &Path) -> Result<T, Error> {
        self.map_err(|cause| Error::Write(path.to_owned(), cause.into()))
    }

    fn reading(self, path: &Path) -> Result<T, Error> {
        self.map_err(|cause| Error::Read(path.to_owned(), cause.into()))
    }
}
