//! How a run survives being cut short.

use std::path::{Path, PathBuf};
use std::time::Duration;

use fabric_engine::{CheckpointFolder, CheckpointStore};
use fabric_records::{Run, RunWriter, Summary, ensure_plain_folder, read_plain};
use rustix::io::Errno;

use crate::{BUILD, Error, Job};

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
    /// The interval of a run that neither takes checkpoints nor starts from one. It removes any
    /// that its folder has.
    pub const NEVER: Duration = Duration::MAX;

    pub(crate) fn open(
        &self,
        dir: &Path,
        job: &Job,
        mut summary: Summary,
    ) -> Result<Opened, Error> {
        let inputs = Vec::from_iter(job.files.iter().map(|(name, it)| (&**name, it.contents())));
        let (writer, attempts) = if self.may_resume && dir.exists() {
            let begun = ensure_resumable(dir, job)?.summary;
            summary.asked_unix_micros = begun.asked_unix_micros;
            summary.auto_seeds |= begun.auto_seeds;
            if self.interval == Some(Self::NEVER) {
                // Earlier checkpoints may have taken the room that the tables need.
                RunWriter::ensure_idle(dir).map_err(Error::Folder)?;
                CheckpointFolder::of(dir).remove();
            }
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

/// Adds a way out to the `error` of the run in `dir`, if that found the disk full and has checkpoints
/// on it. They are not removed unasked, because the disk may be full of something else.
pub(crate) fn with_remedy_for_full_disk(error: Error, dir: &Path) -> Error {
    use fabric_records::Error::Write;
    let (Error::Folder(Write(_, cause))
    | Error::Engine(fabric_engine::Error::Records(Write(_, cause)))) = &error
    else {
        return error;
    };
    // The Parquet writer keeps only the text of some of the system's errors.
    let says = |errno: &Errno| cause.to_string().contains(&errno.to_string());
    let is_full = [Errno::NOSPC, Errno::DQUOT].iter().any(says);
    if !is_full || !CheckpointFolder::of(dir).exists() {
        return error;
    }
    let message = format!(
        "{error}; make room to go on from the run's checkpoints, or remove them and start it again \
         with `run --resume {} --checkpoint-every never`",
        dir.display()
    );
    Error::Runner(message.into())
}

/// Opens the run in `dir`, if it can stand for `job` or be resumed as that. It changes nothing.
///
/// A result stands only if this build made it. A run that was cut short may be of any build, because
/// another build's checkpoints are passed over.
pub fn ensure_resumable(dir: &Path, job: &Job) -> Result<Run, Error> {
    ensure_plain_folder(dir).map_err(Error::Folder)?;
    let run = Run::open(dir).map_err(Error::Folder)?;
    if let Some(path) = other_input(&run, job) {
        return Err(Error::Refused(format!(
            "{} was begun with other inputs: {} differs; give only the folder to go on with those",
            dir.display(),
            path.display()
        )));
    }
    if !run.summary.can_resume() && run.summary.build.as_deref() != Some(BUILD) {
        return Err(Error::Refused(format!(
            "{} was made by another build, which may give other results; give another --out, or \
             give only the folder of an unfinished comparison to have it all done again",
            dir.display()
        )));
    }
    Ok(run)
}

/// The file of a `run` that is not as `job` has it, if there is one. An earlier version could be
/// killed before it had written the files that a scenario names, so those may be missing.
pub fn other_input(run: &Run, job: &Job) -> Option<PathBuf> {
    // A scenario can be resolved for any built-in scheme, so it does not show which one was run.
    let has_scenario = (&run.summary.scheme, run.summary.seed) == (&job.label, job.seed)
        && read_plain(&run.scenario()).is_ok_and(|it| job.has_scenario(&it));
    let mut files = job.files.iter().map(|(name, file)| (run.dir.join(name), file.contents()));
    let other_file = files.find(|(path, ours)| read_plain(path).is_ok_and(|it| it != *ours));
    other_file.map(|(path, _)| path).or((!has_scenario).then(|| run.scenario()))
}
