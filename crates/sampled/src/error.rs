//! The ways in which a fluid or sampled run can fail.

use fabric_model::invalid::Invalid;

/// Why a run could not be completed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The engine cannot do what was asked, for this reason.
    #[error("{0}")]
    Refused(String),
    /// The packet engine or the run folder failed.
    #[error(transparent)]
    Engine(#[from] fabric_engine::Error),
}

impl From<fabric_records::Error> for Error {
    fn from(error: fabric_records::Error) -> Self {
        Self::Engine(error.into())
    }
}

impl From<Invalid> for Error {
    fn from(invalid: Invalid) -> Self {
        Self::Refused(invalid.to_string())
    }
}

/// Does some `work` that runs the fluid model. A plug-in that breaks a rule unwinds, which then ends only its own run.
pub(crate) fn catching_panics<T>(work: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
    let mut result = None;
    let caught = fabric_engine::catching_panics(|| {
        result = Some(work());
        Ok(())
    });
    caught.map_err(fabric_engine::Error::InvariantViolated)?;
    result.expect("the work has ended")
}
