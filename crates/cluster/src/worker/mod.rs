//! A worker: takes a lease, pulls runs while it has cores free, and keeps nothing that matters.
//!
//! It has one thread. Each run is a process of its own, so a run that crashes is seen to.

mod attempt;
mod checkpoints;
mod child;
mod task;

use std::collections::BTreeMap;
use std::fs::{DirBuilder, Permissions};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

pub use child::run_attempt;
use fabric_study::BUILD;
use tokio::sync::Semaphore;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use crate::api::{Claim, Heartbeat, Join, Leave, WorkerStatus};
use crate::error::{At, Kind, Result};
use crate::process::{set_process_name, shutdown_signal, single_threaded_runtime};
use crate::{AttemptId, Client, ClusterFile, WorkerId, machine};

const HEARTBEAT_EVERY: Duration = Duration::from_secs(2);
const TIME_TO_LEAVE: Duration = Duration::from_secs(2);
/// A worker whose runs keep crashing may be at fault, and must not work through the whole queue.
const INITIAL_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF_DOUBLINGS: u32 = 8;
/// Enough to begin a run. What one will need in all is not known.
const MIN_ROOM_BYTES: u64 = 16 << 20;
const CHECK_DISK_EVERY: Duration = Duration::from_millis(500);
/// It holds the whole team's inputs, usually in a folder that all users share.
const SCRATCH_MODE: u32 = 0o700;
const SCRATCH_PREFIX: &str = "fabric-worker-";

/// How to run a worker.
pub struct Options {
    /// The cluster.
    pub cluster: ClusterFile,
    /// What to call it (default: the machine's name and the process id).
    pub name: Option<String>,
    /// Counts it as a machine of this name, whatever the kernel says.
    pub machine: Option<String>,
    /// How many cores to use.
    pub threads: usize,
    /// Runs are written in a new folder below this.
    pub scratch: PathBuf,
}

struct Worker {
    client: Client,
    cluster: ClusterFile,
    status: WorkerStatus,
    scratch: PathBuf,
    cores: Arc<Semaphore>,
    /// Results wait for the cluster without a core, but not without limit.
    attempt_slots: Arc<Semaphore>,
    attempts: Mutex<BTreeMap<AttemptId, RunningAttempt>>,
    next_claim: AtomicU64,
    crashes_in_a_row: AtomicU32,
}

struct RunningAttempt {
    task: AbortHandle,
    tenths: Arc<AtomicU8>,
}

/// Works until SIGTERM or SIGINT, or until the cluster refuses it. It outwaits any other trouble.
pub fn work(options: Options) -> Result<()> {
    set_process_name();
    let Options { cluster, name, machine, threads, scratch } = options;
    std::fs::create_dir_all(&scratch).at(&scratch)?;
    let mut private = tempfile::Builder::new();
    private.prefix(SCRATCH_PREFIX).permissions(Permissions::from_mode(SCRATCH_MODE));
    let scratch = private.tempdir_in(&scratch).at(&scratch)?;
    let pid = std::process::id();
    let worker = Arc::new(Worker {
        client: Client::new(&cluster)?.with_retry_timeout(Duration::MAX),
        cluster,
        status: WorkerStatus {
            name: name.unwrap_or_else(|| format!("{}-{pid}", machine::host_name())),
            machine: machine.or_else(machine::identity).unwrap_or_else(machine::host_name),
            pid,
            threads,
            ..WorkerStatus::default()
        },
        scratch: scratch.path().to_owned(),
        cores: Arc::new(Semaphore::new(threads)),
        attempt_slots: Arc::new(Semaphore::new(2 * threads)),
        attempts: Mutex::default(),
        next_claim: AtomicU64::new(0),
        crashes_in_a_row: AtomicU32::new(0),
    });
    single_threaded_runtime()?.block_on(async {
        let mut lease = None;
        tokio::select! {
            refused = worker.serve(&mut lease) => return refused,
            stopped = shutdown_signal() => stopped?,
        }
        worker.drop_attempts(|_| true);
        if let Some(id) = lease {
            let client = worker.client.with_retry_timeout(Duration::ZERO);
            _ = timeout(TIME_TO_LEAVE, client.call(&Leave { worker: id })).await;
        }
        Ok(())
    })
}

/// Removes what workers that were killed have left in `dir`, and nothing else. None may be using it.
pub(crate) fn remove_scratch_folders(dir: &Path) {
    for entry in std::fs::read_dir(dir).into_iter().flatten().flatten() {
        if entry.file_name().to_string_lossy().starts_with(SCRATCH_PREFIX) {
            _ = std::fs::remove_dir_all(entry.path());
        }
    }
}

impl Worker {
    async fn serve(self: &Arc<Self>, lease: &mut Option<WorkerId>) -> Result<()> {
        let join = Join { build: BUILD.into(), status: self.status.clone() };
        loop {
            let id = *lease.insert(self.client.call(&join).await?);
            tracing::info!("joined, with {} threads", self.status.threads);
            let ended = tokio::try_join!(self.keep_lease(id), self.pull_runs(id));
            self.drop_attempts(|_| true);
            match ended {
                Err(error) if error.kind == Kind::Gone => tracing::warn!("joining again: {error}"),
                ended => return ended.map(drop),
            }
        }
    }

    async fn keep_lease(&self, worker: WorkerId) -> Result<()> {
        loop {
            sleep(HEARTBEAT_EVERY).await;
            let to_drop = self.client.on_any_server(|server_client| async move {
                let report = |(&id, held): (_, &RunningAttempt)| (id, held.tenths.load(Relaxed));
                let attempts = self.attempts().iter().map(report).collect();
                let next_claim = self.next_claim.load(Relaxed);
                let trouble = self.check_disk().err().map(|error| error.message);
                server_client.call(&Heartbeat { worker, attempts, next_claim, trouble }).await
            });
            let to_drop = to_drop.await?;
            self.drop_attempts(|id| to_drop.contains(id));
        }
    }

    async fn pull_runs(self: &Arc<Self>, worker: WorkerId) -> Result<()> {
        loop {
            let attempt_slots =
                self.attempt_slots.clone().acquire_owned().await.expect("it is never closed");
            let mut cores = self.cores.clone().acquire_owned().await.expect("it is never closed");
            if let Some(doublings) = self.crashes_in_a_row.load(Relaxed).checked_sub(1) {
                sleep(INITIAL_BACKOFF * (1 << doublings.min(MAX_BACKOFF_DOUBLINGS))).await;
            }
            self.wait_for_disk().await;
            let assignment = self.client.on_any_server(|server_client| async move {
                let claim = self.next_claim.load(Relaxed);
                let answer =
                    server_client.call(&Claim { build: BUILD.into(), worker, claim }).await;
                // Nothing waits between here and holding the attempt, so no heartbeat disowns it.
                self.next_claim.store(claim + 1, Relaxed);
                answer
            });
            let Some(assignment) = assignment.await? else {
                self.clear_inputs_if_idle();
                continue;
            };
            // Two servers can each send it to be the same leader's follower.
            if self.attempts().contains_key(&assignment.attempt) {
                continue;
            }
            // A partition of an earlier attempt would hold its memory until the next heartbeat.
            self.drop_attempts(|id| id.run == assignment.attempt.run);
            let more = assignment.threads.saturating_sub(1).min(self.cores.available_permits());
            let more = self.cores.clone().try_acquire_many_owned(more as u32);
            cores.merge(more.expect("only this thread takes cores"));
            let (id, tenths, this) = (assignment.attempt, Arc::<AtomicU8>::default(), self.clone());
            let progress = tenths.clone();
            let task = tokio::spawn(async move {
                this.make_attempt(assignment, cores, &progress).await;
                this.attempts().remove(&id);
                drop(attempt_slots);
            });
            self.attempts().insert(id, RunningAttempt { task: task.abort_handle(), tenths });
        }
    }

    async fn wait_for_disk(&self) {
        let Err(error) = self.check_disk() else { return };
        tracing::warn!("taking no runs for now: {error}");
        while self.check_disk().is_err() {
            self.clear_inputs_if_idle();
            sleep(CHECK_DISK_EVERY).await;
        }
        tracing::info!("taking runs again");
    }

    /// Also repairs a folder that a cleaner of temporary files has removed.
    fn check_disk(&self) -> Result<()> {
        let dir = &self.scratch;
        DirBuilder::new().recursive(true).mode(SCRATCH_MODE).create(dir).at(dir)?;
        let disk = rustix::fs::statvfs(dir).at(dir)?;
        // Some file systems do not say how large they are.
        if disk.f_blocks > 0 && disk.f_bavail * disk.f_frsize < MIN_ROOM_BYTES {
            let problem = format!("the disk is full under {}", dir.display());
            return Err(Kind::DiskFull.because(problem));
        }
        tempfile::tempfile_in(dir).map(drop).at(dir)
    }

    fn drop_attempts(&self, is_over: impl Fn(&AttemptId) -> bool) {
        self.attempts().extract_if(.., |id, _| is_over(id)).for_each(|(_, held)| held.task.abort());
    }

    fn attempts(&self) -> MutexGuard<'_, BTreeMap<AttemptId, RunningAttempt>> {
        self.attempts.lock().expect("nothing panics while it is locked")
    }
}
