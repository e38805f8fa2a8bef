//! What the runs that are under way have done so far.

use std::fmt;
use std::path::{Path, PathBuf};

use fabric_records::{ProgressFile, Run, SoFar};

use crate::{Error, Result};

/// A run that is under way. It displays as `fabric-bench report` prints it.
#[derive(Debug, Clone)]
#[non_exhaustive]
pub struct RunSoFar {
    /// Its folder.
    pub dir: PathBuf,
    /// What it has done so far, which is no result.
    pub so_far: SoFar,
}

/// What each run that is under way in or below `dir` has done so far, whichever process does it.
///
/// A run that has ended or was killed is not among them.
pub fn so_far(dir: impl AsRef<Path>) -> Result<Vec<RunSoFar>> {
    let folders = Run::search(dir.as_ref()).map_err(Error::invalid_input)?.folders;
    let read = |dir: PathBuf| {
        let so_far = ProgressFile::read(&dir)?;
        let summary = Run::open_unverified(&dir).ok()?.summary;
        let so_far = SoFar { scheme: summary.scheme, seed: summary.seed, ..so_far };
        summary.is_under_way.then_some(RunSoFar { dir, so_far })
    };
    Ok(folders.into_iter().filter_map(read).collect())
}

impl fmt::Display for RunSoFar {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&fabric_report::so_far::text(&self.so_far))
    }
}
