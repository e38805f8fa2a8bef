//! A worker: takes a lease, pulls runs while it has cores and memory free, and keeps nothing that matters.
//!
//! It has one thread. Each run under way has a process of its own, so a run that crashes is seen to.

mod attempt;
mod checkpoints;
mod child;
mod cores;
mod handing_on;
mod inputs;
mod memory;
mod pace;
mod processes;
mod pulling;
mod speed;
mod supervision;
mod task;
mod uploader;

use std::collections::BTreeMap;
use std::fs::{DirBuilder, Permissions};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

pub use child::run_attempt;
use cores::FreeCores;
use fabric_study::BUILD;
use memory::Memory;
use processes::IdleProcesses;
use speed::Speed;
use supervision::AttemptState;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use crate::api::{Heartbeat, Join, Leave, WorkerPace, WorkerStatus};
use crate::error::{At, Kind, Result};
use crate::process::{local, set_process_name, shutdown_signal, single_threaded_runtime};
use crate::{AttemptId, Client, ClusterFile, Hash, WorkerId, machine};

const HEARTBEAT_EVERY: Duration = Duration::from_secs(2);
const ASK_FOR_SERVERS_EVERY: Duration = Duration::from_secs(15);
/// While the servers are silent, only the calls for the lease keep trying. The others wait up to this long
/// for one of those to be answered.
const MAX_BACKOFF: Duration = Duration::from_secs(60);
const TIME_TO_LEAVE: Duration = Duration::from_secs(2);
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
    /// How much memory its runs may use (default: all that the machine or its control group has).
    pub memory_bytes: Option<u64>,
    /// Runs are written in a new folder below this.
    pub scratch: PathBuf,
}

struct Worker {
    client: Client,
    /// The clone of `client` that takes the lease and keeps it.
    lease_client: Client,
    cluster: watch::Sender<ClusterFile>,
    /// The version of the list of servers in `cluster`.
    members_version: AtomicU32,
    status: WorkerStatus,
    scratch: PathBuf,
    cores: FreeCores,
    speed: Mutex<Speed>,
    /// What the heartbeats say of that speed, and of the runs.
    told_pace: Mutex<WorkerPace>,
    pace_told: Notify,
    /// When a server last answered about the lease.
    last_heard: Mutex<Instant>,
    is_stopping: watch::Sender<bool>,
    /// Results wait for the cluster without a core, but not without limit.
    attempt_slots: Arc<Semaphore>,
    attempts: Mutex<BTreeMap<AttemptId, RunningAttempt>>,
    attempt_begun: Notify,
    idle_processes: Mutex<IdleProcesses>,
    memory: Mutex<Memory>,
    claims: Mutex<pulling::Claims>,
    crashes_in_a_row: AtomicU32,
}

struct RunningAttempt {
    task: AbortHandle,
    state: Arc<AttemptState>,
    inputs: Vec<Hash>,
}

/// Works until SIGTERM or SIGINT, or until the cluster refuses it. It outwaits any other trouble.
/// After the signal it hands its runs on, unless a second one comes.
pub fn work(options: Options) -> Result<()> {
    set_process_name();
    let Options { cluster, name, machine, threads, memory_bytes, scratch } = options;
    let memory = Memory::new(memory_bytes).map_err(local)?;
    std::fs::create_dir_all(&scratch).at(&scratch)?;
    let mut private = tempfile::Builder::new();
    private.prefix(SCRATCH_PREFIX).permissions(Permissions::from_mode(SCRATCH_MODE));
    let scratch = private.tempdir_in(&scratch).at(&scratch)?;
    let (pid, speed) = (std::process::id(), Speed::measure());
    let pace = WorkerPace { speed: speed.of_thread(), runs: Vec::new() };
    let lease_client = Client::new(&cluster)?.with_retry_timeout(Duration::MAX);
    let worker = Arc::new(Worker {
        client: lease_client.with_max_backoff(MAX_BACKOFF),
        lease_client,
        cluster: watch::Sender::new(cluster),
        members_version: AtomicU32::new(0),
        status: WorkerStatus {
            name: name.unwrap_or_else(|| format!("{}-{pid}", machine::host_name())),
            machine: machine.or_else(machine::identity).unwrap_or_else(machine::host_name),
            pid,
            threads,
            // A run whose estimate is over the second limit is refused.
            memory_bytes: memory.limit.min(fabric_engine::MemoryNeeds::available()),
            pace: pace.clone(),
            ..WorkerStatus::default()
        },
        scratch: scratch.path().to_owned(),
        cores: FreeCores::new(threads),
        speed: Mutex::new(speed),
        told_pace: Mutex::new(pace),
        pace_told: Notify::new(),
        last_heard: Mutex::new(Instant::now()),
        is_stopping: watch::Sender::new(false),
        attempt_slots: Arc::new(Semaphore::new(2 * threads)),
        attempts: Mutex::default(),
        attempt_begun: Notify::new(),
        idle_processes: Mutex::default(),
        memory: Mutex::new(memory),
        claims: Mutex::default(),
        crashes_in_a_row: AtomicU32::new(0),
    });
    single_threaded_runtime()?.block_on(async {
        let mut lease = None;
        tokio::select! {
            refused = worker.serve(&mut lease) => return refused,
            () = worker.follow_servers() => {}
            stopped = worker.stop_when_told() => stopped?,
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
    async fn stop_when_told(&self) -> Result<()> {
        shutdown_signal().await?;
        self.is_stopping.send_replace(true);
        tokio::select! {
            () = self.hand_all_on() => Ok(()),
            again = shutdown_signal() => again,
        }
    }

    async fn serve(self: &Arc<Self>, lease: &mut Option<WorkerId>) -> Result<()> {
        let join = Join { build: BUILD.into(), status: self.status.clone() };
        loop {
            let id = *lease.insert(self.lease_client.call(&join).await?);
            tracing::info!("joined, with {} threads", self.status.threads);
            *self.last_heard() = Instant::now();
            let pull = async {
                let mut is_stopping = self.is_stopping.subscribe();
                tokio::select! {
                    biased;
                    _ = is_stopping.wait_for(|&it| it) => Ok(()),
                    refused = self.pull_runs(id) => refused,
                    refused = self.pull_runs_while_busy(id) => refused,
                }
            };
            let ended = tokio::try_join!(self.keep_lease(id), self.serve_heirs(id), pull);
            self.drop_attempts(|_| true);
            match ended {
                Err(error) if error.kind == Kind::Gone => tracing::warn!("joining again: {error}"),
                ended => return ended.map(drop),
            }
        }
    }

    /// Spreads the workers over the servers that are added, and keeps them from being left with none.
    async fn follow_servers(&self) {
        loop {
            let version = self.members_version.load(Relaxed);
            let members = self.client.members().await;
            if let Some(members) =
                members.ok().filter(|it| it.version > version && !it.servers.is_empty())
            {
                let cluster = self.cluster.borrow().with(&members);
                if self.client.move_to(&cluster).is_ok() {
                    self.cluster.send_replace(cluster);
                    self.members_version.store(members.version, Relaxed);
                }
            }
            sleep(ASK_FOR_SERVERS_EVERY).await;
        }
    }

    async fn keep_lease(&self, worker: WorkerId) -> Result<()> {
        loop {
            sleep(HEARTBEAT_EVERY).await;
            self.measure_pace();
            let to_drop = self.lease_client.on_any_server(|server_client| async move {
                let report =
                    |(&id, held): (_, &RunningAttempt)| (id, held.state.tenths.load(Relaxed));
                let attempts = self.attempts().iter().map(report).collect();
                let next_claim = self.claims().first_unanswered();
                let trouble = self.check_disk().err().map(|error| error.message);
                let lenders = self.running().into_iter().filter(|(_, it)| it.loan().is_some());
                let (lenders, pace) = (lenders.map(|it| it.0).collect(), self.told_pace().clone());
                let beat = Heartbeat {
                    worker,
                    attempts,
                    so_far: self.so_far(),
                    next_claim,
                    lenders,
                    trouble,
                    pace,
                };
                server_client.call(&beat).await
            });
            let to_drop = to_drop.await?;
            *self.last_heard() = Instant::now();
            self.drop_attempts(|id| to_drop.contains(id));
        }
    }

    /// What the attempts that began first have done so far.
    fn so_far(&self) -> Vec<(AttemptId, fabric_records::SoFar)> {
        let attempts = self.attempts();
        let mut by_age = Vec::from_iter(attempts.iter());
        by_age.sort_by_key(|(_, held)| held.state.began);
        let figures = by_age
            .iter()
            .filter_map(|(id, held)| Some((**id, held.state.so_far.borrow().clone()?)));
        crate::api::so_far_that_fits(figures.collect())
    }

    async fn wait_for_disk(&self) {
        let Err(error) = self.check_disk() else { return };
        tracing::warn!("taking no runs for now: {error}");
        while self.check_disk().is_err() {
            self.clear_unused();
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

    fn drop_attempts_where(&self, is_over: impl Fn(&AttemptState) -> bool) {
        let mut attempts = self.attempts();
        attempts.extract_if(.., |_, it| is_over(&it.state)).for_each(|(_, it)| it.task.abort());
    }

    /// The attempts whose processes have yet to end, with their runs.
    fn running(&self) -> Vec<(Hash, Arc<AttemptState>)> {
        let attempts = self.attempts();
        let running = attempts.iter().filter(|(_, it)| it.state.is_running.load(Relaxed));
        running.map(|(id, it)| (id.run, it.state.clone())).collect()
    }

    fn speed(&self) -> MutexGuard<'_, Speed> {
        self.speed.lock().expect("nothing panics while it is locked")
    }

    fn told_pace(&self) -> MutexGuard<'_, WorkerPace> {
        self.told_pace.lock().expect("nothing panics while it is locked")
    }

    fn last_heard(&self) -> MutexGuard<'_, Instant> {
        self.last_heard.lock().expect("nothing panics while it is locked")
    }

    fn idle_processes(&self) -> MutexGuard<'_, IdleProcesses> {
        self.idle_processes.lock().expect("nothing panics while it is locked")
    }

    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.memory.lock().expect("nothing panics while it is locked")
    }

    fn claims(&self) -> MutexGuard<'_, pulling::Claims> {
        self.claims.lock().expect("nothing panics while it is locked")
    }

    fn attempts(&self) -> MutexGuard<'_, BTreeMap<AttemptId, RunningAttempt>> {
        self.attempts.lock().expect("nothing panics while it is locked")
    }
}
