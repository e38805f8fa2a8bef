//! Why a job or a study could not be carried through.

use std::path::{Path, PathBuf};

use fabric_durable::OutputError;

/// Each message is complete.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A scenario cannot be run as it is written.
    #[error(transparent)]
    Scenario(#[from] fabric_scenario::Error),
    /// It cannot be run with these changes.
    #[error("{0}: {1}")]
    Point(String, fabric_scenario::Error),
    /// Something else that was asked for cannot be done. Nothing has been run.
    #[error("{0}")]
    Refused(String),
    /// A run folder could not be begun where it was asked for.
    #[error(transparent)]
    Folder(fabric_records::Error),
    /// A run folder could not be written or read.
    #[error(transparent)]
    Records(#[from] fabric_records::Error),
    /// A run broke down.
    #[error(transparent)]
    Engine(#[from] fabric_engine::Error),
    /// One of the study's own files could not be used.
    #[error("cannot use {0}: {1}")]
    File(PathBuf, Cause),
    /// A search was stopped after this many runs.
    #[error("stopped after {0} runs; give the same command again to go on")]
    Stopped(usize),
    /// The runner could not go on, as when a cluster is out of reach.
    #[error("{0}")]
    Runner(Cause),
}

impl Error {
    /// Says at which `changes` a scenario was refused.
    pub(crate) fn at(changes: &[(String, String)], error: fabric_scenario::Error) -> Self {
        let written: Vec<_> = changes.iter().map(|(key, value)| format!("{key}={value}")).collect();
        if written.is_empty() { error.into() } else { Self::Point(written.join(" "), error) }
    }
}

impl From<fabric_sampled::Error> for Error {
    fn from(error: fabric_sampled::Error) -> Self {
        match error {
            fabric_sampled::Error::Refused(reason) => Self::Refused(reason),
            fabric_sampled::Error::Engine(error) => Self::Engine(error),
        }
    }
}

impl From<OutputError> for Error {
    fn from(error: OutputError) -> Self {
        match error {
            OutputError::Refused(..) => Self::Refused(error.to_string()),
            OutputError::Failed(path, cause) => Self::File(path, cause.into()),
        }
    }
}

type Cause = Box<dyn std::error::Error + Send + Sync>;

/// Names the path that a failed operation was working on.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T, Error>;
}

impl<T, E: Into<Cause>> At<T> for Result<T, E> {
    fn at(self, path: &Path) -> Result<T, Error> {
        self.map_err(|cause| Error::File(path.to_owned(), cause.into()))
    }
}
