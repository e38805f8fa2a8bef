//! All that the library asks of a team's cluster. Without the feature `cluster`, `no_cluster.rs`
//! takes this file's place.

use std::collections::BTreeSet;
use std::path::Path;

use fabric_cluster::api::{Follow, JobOptions, MAX_FOLLOWERS, Sweep, VerifyRun};
use fabric_cluster::{Fetched, Hash, Kind, Remote};
use fabric_records::Run;
use fabric_study::{Batch, BatchControl, JobFactory, Key, Outcome, PlannedRun, Retention, Runner};

use crate::backend::RunFolders;
use crate::{Error, MissingRun, Options, Processes, Result};

/// A connection to a cluster.
pub(crate) struct Cluster(Box<Remote>);

impl Cluster {
    /// Connects to the cluster that `file` describes.
    pub fn open(file: &Path) -> Result<Self, fabric_study::Error> {
        Ok(Self(Box::new(Remote::open(file)?)))
    }

    /// Connects to the cluster that `file` describes, to have runs done as `options` say.
    pub fn for_runs(file: &Path, options: &Options) -> Result<Self> {
        let followers = cluster_followers(options.processes)?;
        let mut cluster = Self::open(file)?;
        let checkpoint_every = options.checkpoint_interval();
        let client = &mut cluster.0.client;
        client.job_options = JobOptions { followers, checkpoint_every, ..JobOptions::default() };
        client.is_interactive = true;
        client.settings.clone_from(&options.settings);
        client.cores = options.cores();
        Ok(cluster)
    }

    /// The runner for a sweep or a search, whose runs are not interactive.
    pub fn into_runner(mut self, retention: Retention) -> Box<dyn Runner> {
        self.0.client.job_options.is_metrics_only = retention == Retention::Metrics;
        self.0.client.is_interactive = false;
        self.0
    }

    /// Refuses any of the `planned` runs whose folder exists, unless that has the cluster's very result, intact.
    pub fn ensure_fetched(&self, planned: &[&PlannedRun], options: &Options) -> Result<()> {
        let (remote, factory) = (&self.0, JobFactory::default());
        let control =
            BatchControl { on_progress: &|_| (), should_stop: &options.cancellation.stop_flag() };
        for run in planned.iter().filter(|run| run.dir.symlink_metadata().is_ok()) {
            let key = factory.job(&run.scenario, &run.label, run.seed).key().into();
            let record = remote
                .wait_unless_stopped(remote.client.call(&VerifyRun { run: key }), &control)
                .ok_or_else(|| Error::Cancelled("no run was begun".into()))?;
            let result = match record {
                Err(error) if matches!(error.kind, Kind::NotFound | Kind::Gone) => None,
                record => record?.result,
            };
            let is_intact = || Run::open(&run.dir).is_ok_and(|it| it.verify().is_ok());
            // The fetch completes a folder that lacks the tables.
            if !result.is_some_and(|it| it.is_in(&run.dir) && (it.is_metrics_only || is_intact())) {
                let exists = fabric_records::Error::Exists(run.dir.clone());
                return Err(Error::InvalidInput(format!(
                    "{exists}; the cluster has no such result, or this copy is damaged; give another --out"
                )));
            }
        }
        Ok(())
    }

    /// Has the cluster do the `planned` runs as one batch, and fetches the folders of those that it did from
    /// the position `first` on. It has the earlier ones already, but its pages judge each batch alone.
    pub fn run_and_fetch(
        mut self,
        planned: &[PlannedRun],
        first: usize,
        has_auto_seeds: bool,
        control: &BatchControl<'_>,
    ) -> Result<RunFolders> {
        let schemes = BTreeSet::from_iter(planned.iter().map(|run| &run.label));
        self.0.client.job_options.schemes_compared = Some(schemes.len());
        let remote = &self.0;
        let factory = JobFactory::default();
        let job = |run: &PlannedRun| (factory.job(&run.scenario, &run.label, run.seed), Vec::new());
        let batch = Batch {
            name: planned.first().map_or("", |run| run.scenario.name()).to_owned(),
            varied: Vec::new(),
            jobs: planned.iter().map(job).collect(),
            has_auto_seeds,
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
        for ((run, (job, _)), outcome) in planned.iter().zip(&batch.jobs).zip(outcomes).skip(first)
        {
            match outcome {
                Outcome::Done(_) => done.push((job.key().into(), run.dir.clone())),
                Outcome::Failed(why) => missing.push(MissingRun::of(run, Some(why))),
                Outcome::Pending => missing.push(MissingRun::of(run, None)),
            }
        }
        let fetched = remote
            .wait_unless_stopped(remote.client.fetch_for_verdict(&done), control)
            .ok_or_else(|| {
            let remedy = "the cluster keeps them; repeat the command";
            Error::Cancelled(format!("not all of the results were fetched, but {remedy}"))
        })?;
        let mut folders = RunFolders { missing, ..RunFolders::default() };
        for Fetched { run, analysis } in fetched? {
            folders.analyses.extend(analysis.map(|it| (run.dir.clone(), it)));
            folders.runs.push(run);
        }
        Ok(folders)
    }

    /// Cancels the `batch`, unless it has ended. It leaves one of another owner, and then returns why.
    pub fn cancel_unless_ended(&self, batch: Key) -> Result<Option<String>, fabric_study::Error> {
        let remote = &self.0;
        let update = match remote.call(&Follow { sweep: batch.into(), since: 0 }) {
            Err(error) if matches!(error.kind, Kind::NotFound | Kind::Gone) => return Ok(None),
            update => update?,
        };
        let ended = update.changed.iter().filter(|(_, state)| !state.is_pending()).count();
        let Sweep { runs, owner, is_cancelled, .. } = update.status.sweep;
        if ended >= runs {
            return Ok(None);
        }
        if owner != remote.owner && !is_cancelled {
            return Ok(Some(format!("it belongs to {owner}; `sweeps cancel` ends it")));
        }
        remote.cancel(batch).map(|()| None)
    }
}

/// Fetches the `runs` with these ids from the cluster that `file` describes, each to a folder of that name in
/// `dir` unless it is there. Of the `options`, only the threads and the cancellation are used.
#[doc(hidden)]
pub fn fetch_runs(file: &Path, runs: &[String], dir: &Path, options: &Options) -> Result<()> {
    let mut wanted = Vec::new();
    for run in BTreeSet::from_iter(runs) {
        let (key, folder) = (Key::from_hex(run).map_err(Error::invalid_input)?, dir.join(run));
        if !folder.exists() {
            wanted.push((key.into(), folder));
        }
    }
    if wanted.is_empty() {
        return Ok(());
    }
    let Cluster(remote) = Cluster::for_runs(file, options)?;
    let control =
        BatchControl { on_progress: &|_| (), should_stop: &options.cancellation.stop_flag() };
    let fetched = remote.wait_unless_stopped(remote.client.fetch_all(&wanted), &control);
    fetched.ok_or_else(|| Error::Cancelled("not all of the runs were fetched".into()))??;
    Ok(())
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

#[doc(hidden)]
impl From<fabric_cluster::Error> for Error {
    fn from(error: fabric_cluster::Error) -> Self {
        fabric_study::Error::from(error).into()
    }
}
