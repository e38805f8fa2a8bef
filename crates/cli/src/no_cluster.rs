//! Takes the place of `cluster.rs` in a build without the feature `cluster`.

use std::path::Path;

use fabric_study::{BatchControl, Error, Key, PlannedRun, Retention, Runner};

use crate::backend::RunFolders;
use crate::{Options, Result};

/// No connection to a cluster can exist in this build.
pub(crate) enum Cluster {}

impl Cluster {
    pub fn open(file: &Path) -> Result<Self, Error> {
        Err(Error::Refused(format!(
            "the cluster of {} cannot be used, because fabric-bench was built without its feature `cluster`",
            file.display()
        )))
    }

    pub fn for_runs(file: &Path, _: &Options) -> Result<Self> {
        Ok(Self::open(file)?)
    }

    pub fn into_runner(self, _: Retention) -> Box<dyn Runner> {
        match self {}
    }

    pub fn ensure_fetched(&self, _: &[&PlannedRun], _: &Options) -> Result<()> {
        match *self {}
    }

    pub fn run_and_fetch(
        self,
        _: &[PlannedRun],
        _: usize,
        _: bool,
        _: &BatchControl<'_>,
    ) -> Result<RunFolders> {
        match self {}
    }

    pub fn cancel_unless_ended(&self, _: Key) -> Result<Option<String>, Error> {
        match *self {}
    }
}
