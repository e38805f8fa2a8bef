//! Following and cancelling a sweep from another process, through its folder.

use std::path::{Path, PathBuf};
use std::thread::{self, sleep};
use std::time::Duration;

use fabric_study::stored::StudyKind;
use fabric_study::sweep::SweepFolder;
use fabric_study::{Batch, Key, Plan, SearchKind};
use serde::{Deserialize, Serialize};

use super::submission::{Submission, short};
use crate::{Error, Options, Result, RunCounts};

/// The folder of a sweep that another thread or process may be running.
#[derive(Debug, Clone)]
pub struct SweepHandle(SweepFolder);

/// What a sweep last said about itself, in its folder's `state.json`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SweepStatus {
    /// The id of the process that runs the sweep, or ran it.
    pub process: u32,
    pub(super) batch: Key,
    runner: RunnerLocation,
    /// What the path in `runner` is relative to.
    working_dir: PathBuf,
    /// How far the runs have come. It is unset until this machine or the cluster has accepted them.
    #[serde(rename = "progress")]
    pub counts: Option<RunCounts>,
    /// The sweep's table and the names of its files, once it has ended in good order.
    #[serde(rename = "ending")]
    pub summary: Option<String>,
    /// The schemes and seeds of each point, from which a verdict on its runs knows those that it lacks.
    plan: Option<Plan>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct RunnerLocation {
    cluster: Option<PathBuf>,
}

impl SweepStatus {
    pub(super) fn at_start(batch: &Batch, id: Key, options: &Options) -> Result<Self> {
        Ok(Self {
            process: std::process::id(),
            batch: id,
            runner: RunnerLocation { cluster: options.cluster.clone() },
            working_dir: std::env::current_dir().map_err(Error::incomplete)?,
            counts: None,
            summary: None,
            plan: Plan::of_each_point(batch),
        })
    }

    /// The file of the cluster that does the runs and keeps them, if one does.
    pub fn cluster(&self) -> Option<PathBuf> {
        self.submission().map(|it| it.cluster_file())
    }

    fn submission(&self) -> Option<Submission> {
        let cluster = self.runner.cluster.clone()?;
        Some(Submission { batch: self.batch, cluster, working_dir: self.working_dir.clone() })
    }
}

impl SweepHandle {
    /// How often a sweep and its followers look at the folder.
    pub const POLL_INTERVAL: Duration = Duration::from_millis(100);

    /// A handle for the sweep whose output folder is `dir`. Nothing is read yet.
    pub fn new(dir: impl Into<PathBuf>) -> Self {
        Self(SweepFolder(dir.into()))
    }

    /// The sweep's output folder.
    pub fn dir(&self) -> &Path {
        &self.0.0
    }

    /// What the sweep last published, if anything. It fails in the folder of a search.
    pub fn status(&self) -> Result<Option<SweepStatus>> {
        let mut status = self.published()?;
        if let Some(summary) = status.as_mut().and_then(|it| it.summary.as_mut())
            && StudyKind::Sweep.has_earlier_estimates(self.dir())
        {
            *summary = StudyKind::Sweep.text_of_earlier_estimates(self.dir());
        }
        Ok(status)
    }

    fn published(&self) -> Result<Option<SweepStatus>> {
        self.0.state().map_err(|error| match SearchKind::latest_in(self.dir()) {
            Some(_) => Error::InvalidInput(format!(
                "the latest command in {0} is a search, not a sweep; follow it with `serve {0}`",
                self.dir().display()
            )),
            None => error.into(),
        })
    }

    /// Creates the folder if need be, and fails if a sweep is under way in it.
    pub fn ensure_idle(&self) -> Result<()> {
        self.0.lock()?;
        Ok(())
    }

    /// Waits until no process is running the sweep, and meanwhile passes its counts to `on_counts`.
    pub fn wait(&self, mut on_counts: impl FnMut(RunCounts)) -> Result<SweepStatus> {
        while self.0.is_locked() {
            if let Some(counts) = self.status()?.and_then(|status| status.counts) {
                on_counts(counts);
            }
            sleep(Self::POLL_INTERVAL);
        }
        self.last_status()
    }

    /// Cancels the sweep or search that a process is running here, if any, and waits for its end.
    pub fn stop(&self) -> Result<()> {
        while self.0.is_locked() {
            self.0.ask_to_cancel()?;
            sleep(Self::POLL_INTERVAL);
        }
        Ok(())
    }

    /// Does as [`Self::cancel_all`], without its warnings, and returns the sweep's last status.
    pub fn cancel(&self) -> Result<SweepStatus> {
        self.cancel_all(|_| ())?;
        self.last_status()
    }

    /// Stops the sweep or search, and all that it or an earlier command in this folder has left in
    /// a cluster's queue. Their results are kept.
    ///
    /// It fails if the latest command was a sweep whose cluster cannot be told. The cluster of
    /// another command may be long gone, so that only gives a warning, and is tried again next time.
    /// So does a batch that the cluster has under another owner, if it is another command's or has
    /// ended before.
    pub fn cancel_all(&self, warn: impl Fn(String) + Sync) -> Result<()> {
        self.stop()?;
        let dir = self.dir();
        let latest = self.status().ok().flatten().and_then(|status| status.submission());
        let mut others = Submission::all_in(dir);
        others.retain(|other| latest.as_ref().is_none_or(|it| it.path(dir) != other.path(dir)));
        let warn_of = |left: &Submission, why: String| {
            let (sweep, cluster) = (short(left.batch), left.cluster.display());
            warn(format!("sweep {sweep} may go on in the cluster of {cluster}: {why}"));
        };
        let cancel_other = |other: &Submission| match other.cancel_unless_ended() {
            Ok(None) => other.forget(dir),
            Ok(Some(why)) => warn_of(other, why),
            Err(error) => warn_of(other, error.to_string()),
        };
        // A cluster that is out of reach must not hold up the others.
        thread::scope(|scope| {
            for other in &others {
                if thread::Builder::new().spawn_scoped(scope, || cancel_other(other)).is_err() {
                    cancel_other(other);
                }
            }
            if let Some(latest) = &latest {
                // Without its file, it has ended before or an earlier build submitted it.
                if latest.path(dir).exists() {
                    latest.cancel()?;
                    latest.forget(dir);
                } else if let Some(why) = latest.cancel_unless_ended()? {
                    warn_of(latest, why);
                }
            }
            Ok(())
        })
    }

    /// What the sweep last published. It fails if the folder has no sweep.
    pub fn last_status(&self) -> Result<SweepStatus> {
        let none = || Error::InvalidInput(format!("there is no sweep in {}", self.dir().display()));
        self.status()?.ok_or_else(none)
    }
}
