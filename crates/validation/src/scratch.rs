//! Ordinary runs whose folders are thrown away, and the threads that they share.

use std::ops::Deref;
use std::panic::resume_unwind;
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::thread;

use fabric_engine::{Placement, RunControl, RunOutput};
use fabric_records::{Row, Run, RunWriter};
use fabric_sampled::Simulation;
use fabric_scenario::Scenario;
use fabric_study::{PreparedRun, Recovery};
use tempfile::TempDir;

use crate::Error;

/// A run in a temporary folder, which is removed when this is dropped.
pub(crate) struct ScratchRun {
    run: Run,
    _folder: TempDir,
}

impl ScratchRun {
    /// Simulates one of the `scenario`'s labels on one thread, without checkpoints.
    pub fn new(scenario: &Scenario, label: &str, seed: u64) -> Result<Self, Error> {
        let recovery = Recovery { interval: Some(Recovery::NEVER), ..Recovery::default() };
        let prepared = PreparedRun::new(scenario, label, seed)?.with(recovery);
        Self::of(|folder, placement, control| Ok(prepared.run(folder, placement, control)?))
    }

    /// Does as [`Self::new`], by way of [`fabric_sampled::run_as_large`].
    pub fn as_large(scenario: &Scenario, label: &str, seed: u64) -> Result<Self, Error> {
        let (experiment, requirements) = (&scenario.build(label, seed)?, scenario.requirements());
        Self::of(|folder, placement, control| {
            let summary = fabric_engine::initial_summary(experiment, "large", label);
            let output = RunOutput { writer: RunWriter::create(folder, &summary, "")?, summary };
            let (checkpoints, executor) = (None, None);
            let simulation = Simulation {
                experiment,
                requirements,
                placement,
                control,
                checkpoints,
                executor,
                observer: None,
            };
            fabric_sampled::run_as_large(&simulation, output).map_err(fabric_study::Error::from)?;
            Ok(Run::open(folder)?)
        })
    }

    fn of(
        run: impl FnOnce(&Path, &Placement, &RunControl<'_>) -> Result<Run, Error> + Send,
    ) -> Result<Self, Error> {
        let folder =
            tempfile::tempdir().map_err(|error| Error::Write(std::env::temp_dir(), error))?;
        let simulate = || {
            let control = RunControl { on_progress: &|_| {}, should_stop: &AtomicBool::new(false) };
            run(&folder.path().join("run"), &Placement::Threads(1), &control)
        };
        // A run waits for a pool of its own. One of rayon's threads would meanwhile begin the next
        // run on the same stack, and so on without limit. It begins nothing while it joins a thread.
        let run = thread::scope(|scope| {
            thread::Builder::new().spawn_scoped(scope, simulate).map(|thread| thread.join())
        });
        let run = run.map_err(fabric_engine::Error::no_thread)?;
        Ok(Self { run: run.unwrap_or_else(|panic| resume_unwind(panic))?, _folder: folder })
    }

    /// All the rows of one table.
    pub fn read<R: Row>(&self) -> Result<Vec<R>, Error> {
        Ok(self.run.rows()?.collect::<Result<_, _>>()?)
    }
}

impl Deref for ScratchRun {
    type Target = Run;

    fn deref(&self) -> &Run {
        &self.run
    }
}

/// Does `work`, whose parallel iterators share this many threads. With 0, each core has one.
pub(crate) fn on_threads<T: Send>(
    threads: usize,
    work: impl FnOnce() -> Result<T, Error> + Send,
) -> Result<T, Error> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build();
    pool.map_err(fabric_engine::Error::no_thread)?.install(work)
}
