//! The folder that results go to.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use tempfile::TempDir;

use crate::{Error, Options, Result};

/// The folder that the caller named, or else a temporary one.
#[derive(Debug, Clone)]
pub(crate) enum OutputDir {
    Named(PathBuf),
    /// Removed, with all that is in it, when the last clone is dropped.
    Temporary(Arc<TempDir>),
}

impl OutputDir {
    /// A named folder is not created yet.
    pub fn of(options: &Options) -> Result<Self> {
        if let Some(dir) = &options.out {
            return Ok(Self::Named(dir.clone()));
        }
        let made = tempfile::Builder::new().prefix("fabric-bench-").tempdir();
        let dir = made.map_err(|error| Error::cannot_write(&std::env::temp_dir(), &error))?;
        Ok(Self::Temporary(Arc::new(dir)))
    }

    pub fn path(&self) -> &Path {
        match self {
            Self::Named(dir) => dir,
            Self::Temporary(dir) => dir.path(),
        }
    }

    /// Nobody will see a page or a summary table in a temporary folder, so none is written there.
    pub fn is_kept(&self) -> bool {
        matches!(self, Self::Named(_))
    }
}
