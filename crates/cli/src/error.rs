//! What can go wrong, sorted by what the caller can do about it.

use std::fmt::Display;
use std::io;
use std::path::Path;

use fabric_durable::OutputError;

use crate::ScenarioError;

/// The result of anything in this library that can fail.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a request was not carried out.
///
/// The messages are those that the command prints, so some name a flag. The method of
/// [`Options`](crate::Options) or of a builder with the flag's name does the same. The command exits
/// with 2 for the first three variants, and with 3 for the others.
#[derive(Debug, Clone, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The scenario cannot be run as it is written.
    #[error(
        "{}{error}\nhelp: {}",
        point.as_ref().map(|point| format!("with {point}: ")).unwrap_or_default(),
        error.remedy()
    )]
    Scenario {
        /// Where the mistake is, what is wrong and how to mend it.
        error: ScenarioError,
        /// The settings of the sweep's point at which it was found, such as `switch.buffer=1kB`.
        point: Option<String>,
    },
    /// A run refused the scenario, because a pause exceeded a `watchdog.bound` that the load makes
    /// impossible to promise. There is no verdict.
    #[error("{message}")]
    PauseBoundTooTight {
        /// A bound, in nanoseconds, that the watchdog is sure to keep in the runs that were refused.
        safe_bound_ns: u64,
        /// Why the bound cannot be kept, and which run found that.
        message: String,
    },
    /// Something else about the request is wrong, such as an option or the output folder.
    #[error("{0}")]
    InvalidInput(String),
    /// The [`CancellationToken`](crate::CancellationToken) was cancelled before all runs had ended.
    #[error("{0}")]
    Cancelled(String),
    /// The request is sound but could not be carried through, as when a disk is full or a cluster is
    /// out of reach. The same request may succeed later.
    #[error("{0}")]
    Incomplete(String),
}

impl Error {
    /// Returns whether the request itself is wrong, so that repeating it cannot help.
    pub fn is_bad_input(&self) -> bool {
        matches!(
            self,
            Self::Scenario { .. } | Self::PauseBoundTooTight { .. } | Self::InvalidInput(_)
        )
    }

    pub(crate) fn invalid_input(problem: impl Display) -> Self {
        Self::InvalidInput(problem.to_string())
    }

    pub(crate) fn incomplete(problem: impl Display) -> Self {
        Self::Incomplete(problem.to_string())
    }

    pub(crate) fn no_thread(cause: impl ToString) -> Self {
        Self::incomplete(fabric_engine::Error::no_thread(cause))
    }

    /// For a write that failed with `cause`. A wrong place to write is invalid input. A full disk is
    /// not, because the same request will succeed once there is room.
    #[doc(hidden)]
    pub fn of_write(problem: impl Display, cause: Option<&io::Error>) -> Self {
        match cause.map(io::Error::kind) {
            Some(io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => {
                Self::incomplete(problem)
            }
            _ => Self::invalid_input(problem),
        }
    }

    pub(crate) fn cannot_write(path: &Path, cause: &io::Error) -> Self {
        Self::of_write(format!("cannot write {}: {cause}", path.display()), Some(cause))
    }

    pub(crate) fn of_records(error: fabric_records::Error) -> Self {
        Self::of_write(&error, error.failed_write())
    }
}

impl From<ScenarioError> for Error {
    fn from(error: ScenarioError) -> Self {
        Self::Scenario { error, point: None }
    }
}

#[doc(hidden)]
impl From<fabric_study::Error> for Error {
    fn from(error: fabric_study::Error) -> Self {
        use fabric_study::Error as Study;
        match error {
            Study::Scenario(error) => error.into(),
            Study::Point(point, error) => Self::Scenario { error, point: Some(point) },
            Study::Refused(problem) => Self::InvalidInput(problem),
            Study::Folder(error) => Self::of_records(error),
            Study::Stopped(_) => Self::Cancelled(error.to_string()),
            Study::Records(_) | Study::Engine(_) | Study::File(..) | Study::Runner(_) => {
                Self::incomplete(error)
            }
        }
    }
}

#[doc(hidden)]
impl From<OutputError> for Error {
    fn from(error: OutputError) -> Self {
        match error {
            OutputError::Refused(..) => Self::invalid_input(error),
            OutputError::Failed(path, cause) => Self::cannot_write(&path, &cause),
        }
    }
}
