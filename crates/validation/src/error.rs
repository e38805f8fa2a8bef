//! Why a comparison or an export could not be made.

use std::fmt::Display;
use std::io;
use std::path::{Path, PathBuf};

/// Why a comparison or an export could not be made. A miss is not an error.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A topology, a flow file or a setting is wrong.
    #[error(transparent)]
    Scenario(#[from] fabric_scenario::Error),
    /// A reference file or a folder is wrong. The message starts with the place.
    #[error("{0}")]
    Reference(String),
    /// A run folder could not be read or written.
    #[error(transparent)]
    Records(#[from] fabric_records::Error),
    /// A run could not be carried through.
    #[error(transparent)]
    Engine(#[from] fabric_engine::Error),
    /// A run could not be prepared or recorded.
    #[error(transparent)]
    Study(#[from] fabric_study::Error),
    /// A file could not be written.
    #[error("cannot write {0}: {1}")]
    Write(PathBuf, io::Error),
    /// A plot could not be written, or would replace a file that is not an earlier plot.
    #[error(transparent)]
    Output(#[from] fabric_durable::OutputError),
}

impl Error {
    pub(crate) fn about(path: &Path, problem: impl Display) -> Self {
        Self::Reference(format!("{}: {problem}", path.display()))
    }

    pub(crate) fn unopened(path: &Path, error: &fabric_opener::Error) -> Self {
        let problem = format!("{}; {}", error.problem, error.remedy);
        match error.line() {
            Some(line) => Self::at_line(path, line, problem),
            None => Self::about(path, problem),
        }
    }

    pub(crate) fn at_line(path: &Path, line: usize, problem: impl Display) -> Self {
        Self::Reference(format!("{}:{}: {problem}", path.display(), line.max(1)))
    }
}
