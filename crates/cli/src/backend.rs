//! Turns [`Options`] into the place where runs are done: this machine's scheduler, or a cluster.

use std::path::Path;

use fabric_cluster::api::{JobOptions, MAX_FOLLOWERS};
use fabric_cluster::{Hash, Remote};
use fabric_records::Run;
use fabric_study::sweep::SweepFolder;
use fabric_study::{
    BUILD, Batch, BatchControl, JobFactory, LocalRunner, Outcome, PlannedRun, Recovery, Retention,
    Runner, Scheduler, Subprocesses,
};

use crate::{Error, MissingRun, Options, Processes, Result};

/// Where runs are done.
pub(crate) enum Backend {
    Local(Scheduler),
    Cluster(Box<Remote>),
}

/// What the runs of a comparison left.
pub(crate) struct RunFolders {
    pub runs: Vec<Run>,
    pub missing: Vec<MissingRun>,
}

impl Backend {
    pub fn open(options: &Options) -> Result<Self> {
        let interval = options.checkpoint_interval();
        if let Some(file) = &options.cluster {
            let followers = cluster_followers(options.processes)?;
            let mut remote = Remote::open(file)?;
            remote.client.job_options = JobOptions { followers, checkpoint_every: interval };
            return Ok(Self::Cluster(Box::new(remote)));
        }
        let subprocesses = options.processes.zip(options.node_program.clone());
        let subprocesses = subprocesses.map(|(processes, program)| Subprocesses {
            count: processes.count(),
            // Another build may have taken the program's place by the time that a run starts it.
            command: vec![program.into(), "node".into(), "--build".into(), BUILD.into()],
        });
        let recovery = Recovery { store: None, interval, may_resume: options.resume };
        Ok(Self::Local(Scheduler { subprocesses, recovery, ..Scheduler::new(options.cores()) }))
    }

    /// The runner for a sweep or a search whose folder is `dir`. It does no job twice.
    pub fn into_runner(self, dir: &Path, retention: Retention) -> Result<Box<dyn Runner>> {
        Ok(match self {
            Self::Local(scheduler) => {
                Box::new(LocalRunner::open(&dir.join(SweepFolder::RUNS), scheduler, retention)?)
            }
            Self::Cluster(remote) => remote,
        })
    }

    /// Fills the folders of the `planned` runs. Each new one records when it was asked for.
    pub fn fill_folders(
        self,
        planned: &[PlannedRun],
        options: &Options,
        asked_unix_micros: u64,
    ) -> Result<RunFolders> {
        let should_stop = options.cancellation.stop_flag();
        let control = BatchControl {
            on_progress: &|progress| options.report(progress),
            should_stop: &should_stop,
        };
        match self {
            Self::Local(scheduler) => {
                // Threads that the caller asked for are used, even on a fabric too small to gain.
                let scheduler = Scheduler {
                    fills_cores: options.threads.is_some(),
                    asked_unix_micros: Some(asked_unix_micros),
                    ..scheduler
                };
                let runs = scheduler.run(planned, &control)?;
                let not_started = planned[runs.len()..].iter();
                let missing = not_started.map(|run| MissingRun::of(run, None)).collect();
                Ok(RunFolders { runs, missing })
            }
            Self::Cluster(remote) => {
                let mut folders = run_and_fetch(&remote, planned, &control)?;
                // A cluster may answer with a result that it made long ago, for somebody else.
                for run in &mut folders.runs {
                    run.summary.asked_unix_micros = Some(asked_unix_micros);
                    run.write_summary().map_err(Error::incomplete)?;
                }
                Ok(folders)
            }
        }
    }
}

/// Has the cluster do the `planned` runs as one batch, and fetches the folders of those it did.
fn run_and_fetch(
    remote: &Remote,
    planned: &[PlannedRun],
    control: &BatchControl<'_>,
) -> Result<RunFolders> {
    let factory = JobFactory::default();
    let job = |run: &PlannedRun| (factory.job(&run.scenario, &run.label, run.seed), Vec::new());
    let batch = Batch {
        name: planned.first().map_or("", |run| run.scenario.name()).to_owned(),
        varied: Vec::new(),
        jobs: planned.iter().map(job).collect(),
    };
    let outcomes = remote.run(&batch, control)?;
    if control.should_stop.load(std::sync::atomic::Ordering::Relaxed) {
        return Err(Error::Cancelled(format!(
            "the runs go on without this command; repeat it, or end them with `sweeps cancel {}`",
            Hash::from(batch.id()).short()
        )));
    }
    let mut done = Vec::new();
    let mut missing = Vec::new();
    for ((run, (job, _)), outcome) in planned.iter().zip(&batch.jobs).zip(outcomes) {
        match outcome {
            Outcome::Done(_) => done.push((job.key().into(), run.dir.clone())),
            Outcome::Failed(why) => missing.push(MissingRun::of(run, Some(why))),
            Outcome::Pending => missing.push(MissingRun::of(run, None)),
        }
    }
    let runs =
        remote.wait_unless_stopped(remote.client.fetch_all(&done), control).ok_or_else(|| {
            let remedy = "the cluster keeps them; repeat the command with another --out";
            Error::Cancelled(format!("not all of the results were fetched, but {remedy}"))
        })?;
    Ok(RunFolders { runs: runs?, missing })
}

/// How many workers join the one that takes a run.
fn cluster_followers(processes: Option<Processes>) -> Result<usize> {
    match processes {
        None => Ok(0),
        Some(Processes::Count(workers)) if workers.get() - 1 <= MAX_FOLLOWERS => {
            Ok(workers.get() - 1)
        }
        Some(_) => Err(Error::InvalidInput(format!(
            "with --cluster, --processes is a number of workers, from 1 to {}",
            MAX_FOLLOWERS + 1
        ))),
    }
}
