//! Makes the rows that a run has not kept, by simulating it again. Runs are deterministic, and the digest
//! shows that these are the rows of the same run.

use std::path::Path;
use std::sync::atomic::AtomicBool;

use fabric_engine::{Placement, RunControl};
use fabric_records::{Run, ScratchFolder};
use fabric_scenario::{Loader, Request};

use crate::error::At;
use crate::{BUILD, Error, PreparedRun, Recovery};

/// A temporary folder for a run with all its rows. Dropping it deletes them.
pub struct RemadeFolder(ScratchFolder);

impl RemadeFolder {
    /// Makes the folder, in `TMPDIR` or else in `/var/tmp`.
    pub fn new() -> Result<Self, Error> {
        Ok(Self(ScratchFolder::new()?))
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        self.0.path()
    }

    /// Does as [`remake`] into this folder, and gives every message a row. A folder takes one run.
    pub fn fill(&self, run: &Run, threads: usize) -> Result<Run, Error> {
        let engine = run.summary.basis();
        if !engine.is_packet() {
            return Err(Error::Refused(format!(
                "{} has no rows of single slices, because the {engine} engine does not simulate them; \
                 run its scenario.toml with --engine packet",
                run.dir.display()
            )));
        }
        if run.summary.can_resume() {
            return Err(Error::Refused(format!(
                "{} keeps totals in place of its slices, and was interrupted, so it has no digest by which to \
                 check rows that are made again; resume it first",
                run.dir.display()
            )));
        }
        let all_rows = vec![format!("records.max_slice_rows={}", i64::MAX)];
        let control = RunControl { on_progress: &|_| {}, should_stop: &AtomicBool::new(false) };
        remake_with(run, all_rows, &self.path().join("run"), threads, &control)
    }
}

/// Simulates `run` again into the new folder `dir`, and fails unless the digest is the same. It needs only the
/// run's summary, its scenario and the files that this names.
///
/// The error is [`Error::Refused`] if a build with other simulation code made the run.
pub fn remake(
    run: &Run,
    dir: &Path,
    threads: usize,
    control: &RunControl<'_>,
) -> Result<Run, Error> {
    remake_with(run, Vec::new(), dir, threads, control)
}

fn remake_with(
    run: &Run,
    sets: Vec<String>,
    dir: &Path,
    threads: usize,
    control: &RunControl<'_>,
) -> Result<Run, Error> {
    let summary = &run.summary;
    if summary.build.as_deref() != Some(BUILD) {
        return Err(Error::Refused(format!(
            "only build {} of version {} can make the missing rows of {} again, and this is build {BUILD}",
            summary.build.as_deref().unwrap_or("(unknown)"),
            summary.version,
            run.dir.display()
        )));
    }
    let request = Request { scenario: Some(run.scenario()), sets, ..Request::default() };
    let scenario = Loader::within(&run.dir).load(&request)?;
    let recovery = Recovery { interval: Some(Recovery::NEVER), ..Recovery::default() };
    let prepared = PreparedRun::new(&scenario, &summary.scheme, summary.seed)?.with(recovery);
    let placement = Placement::Threads(threads.min(prepared.useful_threads()));
    let remade = prepared.run(dir, &placement, control)?;
    if remade.summary.digest.is_none() || remade.summary.digest != summary.digest {
        return Err("simulating it again did not give its digest, so its rows cannot be made")
            .at(&run.dir);
    }
    Ok(remade)
}
