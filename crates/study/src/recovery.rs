//! How a run survives being cut short.

use std::fs;
use std::path::Path;
use std::time::Duration;

use fabric_engine::CheckpointStore;
use fabric_records::{Run, RunWriter, Summary};

use crate::{Error, Job};

/// By default a run takes checkpoints at its own pace, in its folder, which must be new.
#[derive(Clone, Copy, Default)]
pub struct Recovery<'a> {
    /// Where checkpoints go instead. Whoever owns it removes them when the run has a result.
    pub store: Option<&'a dyn CheckpointStore>,
    /// The wall time between checkpoints, whatever they cost.
    pub interval: Option<Duration>,
    /// Whether the folder may hold the same run already. That run is then resumed, unless it has a
    /// result.
    pub may_resume: bool,
}

/// What is in a run's folder before an attempt.
pub(crate) enum Opened {
    Writable(Box<RunWriter>, Summary),
    Ended(Run),
}

impl Recovery<'_> {
    /// The interval of a run that neither takes checkpoints nor starts from one.
    pub const NEVER: Duration = Duration::MAX;

    pub(crate) fn open(&self, dir: &Path, job: &Job, summary: Summary) -> Result<Opened, Error> {
        let inputs = Vec::from_iter(job.files.iter().map(|(name, it)| (&**name, it.contents())));
        let (writer, attempts) = if self.may_resume && dir.exists() {
            ensure_same_inputs(dir, job)?;
            match RunWriter::reopen(dir, &inputs) {
                Err(fabric_records::Error::Exists(_)) => return Ok(Opened::Ended(Run::open(dir)?)),
                reopened => reopened.map_err(Error::Folder)?,
            }
        } else {
            let created = RunWriter::create_with_inputs(dir, &summary, &job.scenario, &inputs);
            (created.map_err(Error::Folder)?, 0)
        };
        Ok(Opened::Writable(Box::new(writer), Summary { attempts, ..summary }))
    }
}

/// A run that was killed at once may not have all of its files yet.
fn ensure_same_inputs(dir: &Path, job: &Job) -> Result<(), Error> {
    let scenario = Run::open(dir).map_err(Error::Folder)?.scenario();
    let has_other_scenario = fs::read(&scenario).is_ok_and(|it| !job.has_scenario(&it));
    let mut files = job.files.iter().map(|(name, file)| (dir.join(name), file.contents()));
    let other_file = files.find(|(path, ours)| fs::read(path).is_ok_and(|it| it != *ours));
    match other_file.map(|(path, _)| path).or(has_other_scenario.then_some(scenario)) {
        None => Ok(()),
        Some(path) => Err(Error::Refused(format!(
            "{} was begun with other inputs: {} differs; give only the folder to go on with those",
            dir.display(),
            path.display()
        ))),
    }
}
