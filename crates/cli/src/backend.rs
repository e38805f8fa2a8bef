//! Turns [`Options`] into the place where runs are done: this machine's scheduler, or a cluster.

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;

use fabric_records::Run;
use fabric_study::sweep::SweepFolder;
use fabric_study::{
    BUILD, BatchControl, EarlyAnalyses, LocalRunner, PlannedRun, Recovery, Retention, Runner,
    Scheduler, Subprocesses,
};
use fabric_verdict::EncodedAnalyses;

use crate::cluster::Cluster;
use crate::{Error, MissingRun, Options, Result};

/// Where runs are done.
pub(crate) enum Backend {
    Local(Scheduler),
    Cluster(Cluster),
}

/// What the runs of a comparison left.
#[derive(Default)]
pub(crate) struct RunFolders {
    pub runs: Vec<Run>,
    pub missing: Vec<MissingRun>,
    /// What has been worked out from their tables already, here or by a cluster's workers.
    pub analyses: EncodedAnalyses,
}

impl Backend {
    pub fn open(options: &Options) -> Result<Self> {
        let interval = options.checkpoint_interval();
        if let Some(file) = &options.cluster {
            return Ok(Self::Cluster(Cluster::for_runs(file, options)?));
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
            Self::Cluster(cluster) => cluster.into_runner(retention),
        })
    }

    /// Fills the folders of the planned runs from the position `first` on. Each new one records when it was asked for.
    pub fn fill_folders(
        self,
        all: &[PlannedRun],
        first: usize,
        options: &Options,
        asked_unix_micros: u64,
        has_auto_seeds: bool,
    ) -> Result<RunFolders> {
        let should_stop = options.cancellation.stop_flag();
        let control = BatchControl {
            on_progress: &|progress| options.report(progress),
            should_stop: &should_stop,
        };
        match self {
            Self::Local(scheduler) => {
                let schemes = HashSet::<_>::from_iter(all.iter().map(|run| &run.label));
                let analyses = Arc::new(EarlyAnalyses::new(schemes.len()));
                // Threads that the caller asked for are used, even on a fabric too small to gain.
                let scheduler = Scheduler {
                    fills_cores: options.threads.is_some(),
                    asked_unix_micros: Some(asked_unix_micros),
                    has_auto_seeds,
                    analyses: (all.len() > 1).then(|| analyses.clone()),
                    ..scheduler
                };
                let planned = &all[first..];
                let runs = scheduler.run(planned, &control)?;
                let not_started = planned[runs.len()..].iter();
                let missing = not_started.map(|run| MissingRun::of(run, None)).collect();
                Ok(RunFolders { runs, missing, analyses: analyses.take() })
            }
            Self::Cluster(cluster) => {
                let mut folders = cluster.run_and_fetch(all, first, has_auto_seeds, &control)?;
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
