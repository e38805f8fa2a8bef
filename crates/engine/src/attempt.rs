//! Carries a run through, starting again from its last checkpoint when a process is lost.

use std::sync::atomic::Ordering;
use std::time::Instant;

use fabric_model::Experiment;
use fabric_records::{RunWriter, Summary};
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::checkpoint::{Checkpoint, Checkpoints, Keeper};
use crate::clerk::Clerk;
use crate::conductor::Conductor;
use crate::machines::Leader;
use crate::origin::Origin;
use crate::partition::Partition;
use crate::processes::Launcher;
use crate::recorder::Recorder;
use crate::stop::Stop;
use crate::threads::{self, Staffing};
use crate::{Error, Placement, RunControl};

/// How many times a run is started before lost processes leave it incomplete.
const MAX_ATTEMPTS: u32 = 3;

/// More were no quicker at writing records, and took more memory.
const MAX_HELPERS: usize = 16;

pub(crate) struct Attempts<'a> {
    pub experiment: &'a Experiment,
    pub placement: &'a Placement,
    pub checkpoints: Option<Checkpoints<'a>>,
    pub control: &'a RunControl<'a>,
}

impl Attempts<'_> {
    pub fn run(&self, mut writer: RunWriter, outline: Summary) -> Result<Summary, Error> {
        let started = Instant::now();
        let helpers = &self.helpers();
        let last = self.checkpoints.and_then(|checkpoints| checkpoints.list().next());
        let earlier_wall_time = last.map(|last| last.manifest.wall_time).unwrap_or_default();
        let (earlier_attempts, mut attempts) = (outline.attempts, 1);
        let mut summary = loop {
            let lost = match self.attempt(&mut writer, &outline, helpers) {
                Err(error @ (Error::ProcessLost(_) | Error::TooManyUnsentMessages)) => {
                    error.to_string()
                }
                Err(Error::InvariantViolated(problem)) => {
                    writer.restart()?;
                    let reason = Some(Summary::INVARIANT_VIOLATED.to_owned());
                    break Summary { reason, diagnosis: vec![problem], ..outline };
                }
                outcome => break outcome?,
            };
            writer.restart()?;
            let is_stopped = self.control.should_stop.load(Ordering::Relaxed);
            if attempts == MAX_ATTEMPTS || is_stopped {
                let reason = if is_stopped { Summary::INTERRUPTED } else { Summary::PROCESS_LOST };
                let reason = Some(reason.to_owned());
                break Summary { reason, diagnosis: vec![lost], ..outline };
            }
            attempts += 1;
        };
        summary.attempts = earlier_attempts + attempts;
        summary.wall_seconds = earlier_wall_time.saturating_add(started.elapsed()).as_secs_f64();
        helpers.install(|| writer.finish(&summary))?;
        Ok(summary)
    }

    /// Threads that work only while the nodes stand still, on the cores that the nodes were given.
    fn helpers(&self) -> ThreadPool {
        let wanted = match *self.placement {
            Placement::Threads(count)
            | Placement::Growing { threads: count, .. }
            | Placement::Processes { count: Some(count), .. } => count,
            Placement::Processes { count: None, .. } => MAX_HELPERS,
            Placement::ScriptedThreadCounts(_) | Placement::Machines(_) => 1,
        };
        let count = wanted.min(threads::cores()).clamp(1, MAX_HELPERS);
        ThreadPoolBuilder::new().num_threads(count).build().expect("threads can be started")
    }

    /// Starts from the newest checkpoint that is whole, or else from the beginning.
    fn attempt(
        &self,
        writer: &mut RunWriter,
        outline: &Summary,
        helpers: &ThreadPool,
    ) -> Result<Summary, Error> {
        if let Some(checkpoints) = &self.checkpoints {
            for checkpoint in checkpoints.list() {
                let resumed_from_ns = Some(checkpoint.manifest.stop.from.as_nanos());
                let outline = Summary { resumed_from_ns, ..outline.clone() };
                let mut recorder = Recorder::new(self.experiment, writer, outline)?;
                let restore =
                    || checkpoints.restore(&checkpoint.manifest, self.experiment, &mut recorder);
                if let Some(origins) = helpers.install(restore)? {
                    return self.go_on(Some(checkpoint), origins, recorder, helpers);
                }
                writer.restart()?;
            }
        }
        let recorder = Recorder::new(self.experiment, writer, outline.clone())?;
        let experiment = self.experiment;
        self.go_on(None, helpers.install(|| Origin::deal(experiment)), recorder, helpers)
    }

    fn go_on(
        &self,
        from: Option<Checkpoint>,
        origins: Vec<Origin>,
        recorder: Recorder<'_>,
        helpers: &ThreadPool,
    ) -> Result<Summary, Error> {
        let Self { experiment, control, .. } = *self;
        let stop = from.as_ref().map_or_else(Stop::default, |from| from.manifest.stop);
        std::thread::scope(|scope| {
            let keeper = self.checkpoints.map(|these| Keeper::start(scope, these, from));
            let clerk = Clerk::new(recorder, keeper, helpers);
            self.place(origins, Conductor { experiment, clerk, control, stop })
        })
    }

    fn place(&self, origins: Vec<Origin>, conductor: Conductor<'_>) -> Result<Summary, Error> {
        let Self { experiment, control, .. } = *self;
        let fabric = &experiment.fabric;
        let staffing = match self.placement {
            &Placement::Threads(threads) => Staffing { threads, ..Staffing::default() },
            &Placement::Growing { threads, max_threads: most, ref spare } => {
                Staffing { threads, growth: Some((most, spare)), rota: &[] }
            }
            Placement::ScriptedThreadCounts(rota) => {
                let threads = *rota.iter().max().expect("a rota has a team");
                Staffing { threads, growth: None, rota }
            }
            Placement::Processes { count, command, dir } => {
                let partition = Partition::exactly(&fabric.topology, count.unwrap_or(usize::MAX));
                let stop = control.should_stop;
                let mut crew =
                    Launcher::launch(experiment, &partition, origins, command, dir, stop)?;
                return conductor.conduct(&mut crew);
            }
            Placement::Machines(mesh) => {
                let partition = Partition::exactly(&fabric.topology, mesh.size());
                return conductor.conduct(&mut Leader::new(mesh, experiment, &partition, origins)?);
            }
        };
        threads::with_crew(fabric, staffing, origins, |crew| conductor.conduct(crew))
    }
}
