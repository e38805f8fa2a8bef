//! A worker: takes a lease, pulls runs while it has cores and memory free, and keeps nothing that matters.
//!
//! It has one thread. Each run under way has a process of its own, so a run that crashes is seen to.
//! All its decisions are made in `state`, which does no I/O. The other modules carry them out.

mod attempt;
mod checkpoints;
mod child;
mod handing_on;
mod inputs;
mod meter;
mod processes;
mod pulling;
mod speed;
pub(crate) mod state;
pub(crate) mod task;
mod uploader;

use std::collections::BTreeMap;
use std::fs::{DirBuilder, Permissions};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

pub use child::run_attempt;
use fabric_study::BUILD;
use processes::IdleProcesses;
use speed::Speed;
use state::{Action, Event, WorkerState};
use tokio::sync::mpsc::UnboundedSender;
use tokio::sync::{Notify, watch};
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use crate::api::{Heartbeat, Join, WorkerPace, WorkerStatus};
use crate::error::{At, Error, Kind, Result};
use crate::process::{local, set_process_name, single_threaded_runtime};
use crate::{AttemptId, Client, ClusterFile, Hash, WorkerId, machine};

const HEARTBEAT_EVERY: Duration = Duration::from_secs(2);
const ASK_FOR_SERVERS_EVERY: Duration = Duration::from_secs(15);
/// While the servers are silent, only the calls for the lease keep trying. The others wait up to this long
/// for one of those to be answered.
const MAX_BACKOFF: Duration = Duration::from_secs(60);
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
    /// How often `cluster` has changed.
    changes_of_servers: AtomicU32,
    server_is_full: Notify,
    status: WorkerStatus,
    scratch: PathBuf,
    state: Mutex<WorkerState>,
    core_is_free: Notify,
    speed: Mutex<Speed>,
    /// What the heartbeats say of that speed, and of the runs.
    told_pace: Mutex<WorkerPace>,
    pace_told: Notify,
    /// When a server last answered about the lease.
    last_heard: Mutex<Instant>,
    is_stopping: watch::Sender<bool>,
    /// Why it cannot go on, if it has stopped of its own accord.
    refusal: OnceLock<Error>,
    /// One for each attempt of `state`.
    tasks: Mutex<BTreeMap<AttemptId, AttemptTask>>,
    attempt_begun: Notify,
    idle_processes: Mutex<IdleProcesses>,
    claims: Mutex<pulling::Claims>,
}

/// The task that carries out an attempt's actions.
struct AttemptTask {
    handle: AbortHandle,
    actions: UnboundedSender<Action>,
    inputs: Vec<Hash>,
}

/// Works until SIGTERM, SIGINT or SIGUSR1, or until the cluster refuses it. It outwaits any other trouble.
/// After the signal it hands its runs on, unless a second one comes.
pub fn work(options: Options) -> Result<()> {
    set_process_name();
    let Options { cluster, name, machine, threads, memory_bytes, scratch } = options;
    let memory_bytes = meter::memory_limit(memory_bytes).map_err(local)?;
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
        changes_of_servers: AtomicU32::new(0),
        server_is_full: Notify::new(),
        status: WorkerStatus {
            name: name.unwrap_or_else(|| format!("{}-{pid}", machine::host_name())),
            machine: machine.or_else(machine::identity).unwrap_or_else(machine::host_name),
            pid,
            threads,
            // A run whose estimate is over the second limit is refused.
            memory_bytes: memory_bytes.min(fabric_engine::MemoryNeeds::available()),
            pace: pace.clone(),
            ..WorkerStatus::default()
        },
        scratch: scratch.path().to_owned(),
        state: Mutex::new(WorkerState::new(threads, memory_bytes, pace.speed)),
        core_is_free: Notify::new(),
        speed: Mutex::new(speed),
        told_pace: Mutex::new(pace),
        pace_told: Notify::new(),
        last_heard: Mutex::new(Instant::now()),
        is_stopping: watch::Sender::new(false),
        refusal: OnceLock::new(),
        tasks: Mutex::default(),
        attempt_begun: Notify::new(),
        idle_processes: Mutex::default(),
        claims: Mutex::default(),
    });
    single_threaded_runtime()?.block_on(async {
        let mut lease = None;
        tokio::select! {
            refused = worker.serve(&mut lease) => return refused,
            () = worker.follow_servers() => {}
            stopped = worker.stop_when_told() => stopped?,
        }
        if let Some(id) = lease {
            worker.leave(id).await;
        }
        worker.refusal.get().cloned().map_or(Ok(()), Err)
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
    /// Changes the worker's state, and has all that follows from that carried out.
    fn change<T>(&self, change: impl FnOnce(&mut WorkerState) -> T) -> T {
        let (mut state, mut tasks) = (self.state(), self.tasks());
        let changed = change(&mut state);
        tasks
            .extract_if(.., |&id, _| state.get(id).is_none())
            .for_each(|(_, it)| it.handle.abort());
        for (id, action) in state.take_actions() {
            if let Some(task) = tasks.get(&id) {
                _ = task.actions.send(action);
            }
        }
        if state.has_free_core() {
            self.core_is_free.notify_one();
        }
        changed
    }

    fn handle(&self, id: AttemptId, event: Event) {
        self.change(|state| state.handle(id, event));
    }

    fn drop_attempts(&self, is_over: impl Fn(&AttemptId) -> bool) {
        self.change(|state| state.forget(is_over));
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

    /// Spreads the workers over the servers that are added, and keeps them from being left with none. If its file
    /// names only some of the servers, the worker keeps to those until one of them is full.
    async fn follow_servers(&self) {
        let (mut version, mut needs_all) = (0, false);
        loop {
            if let Some(members) =
                self.client.members().await.ok().filter(|it| !it.servers.is_empty())
            {
                let (known, all) =
                    (self.cluster.borrow().clone(), self.cluster.borrow().with(&members));
                let mut more = all.servers.clone();
                more.retain(|it| {
                    needs_all && members.version == version && !known.servers.contains(it)
                });
                let changed = match members.version > version {
                    true => Some(all),
                    false if more.is_empty() => None,
                    false => Some(ClusterFile { servers: [known.servers, more].concat(), ..all }),
                };
                if let Some(cluster) = changed.filter(|it| self.client.move_to(it).is_ok()) {
                    self.cluster.send_replace(cluster);
                    self.changes_of_servers.fetch_add(1, Relaxed);
                    version = members.version;
                }
            }
            let pause = timeout(ASK_FOR_SERVERS_EVERY, self.server_is_full.notified());
            needs_all = tokio::join!(pause, sleep(HEARTBEAT_EVERY)).0.is_ok();
        }
    }

    async fn keep_lease(&self, worker: WorkerId) -> Result<()> {
        loop {
            sleep(HEARTBEAT_EVERY).await;
            self.measure_pace();
            let to_drop = self.lease_client.on_any_server(|server_client| async move {
                let beat = self.heartbeat(worker);
                server_client.call(&beat).await
            });
            let to_drop = to_drop.await?;
            *self.last_heard() = Instant::now();
            self.drop_attempts(|id| to_drop.contains(id));
        }
    }

    fn heartbeat(&self, worker: WorkerId) -> Heartbeat {
        let state = self.state();
        Heartbeat {
            worker,
            attempts: state.progress(),
            so_far: crate::api::so_far_that_fits(state.so_far()),
            next_claim: self.claims().first_unanswered(),
            lenders: state.lending(),
            trouble: self.check_disk().err().map(|error| error.message),
            pace: self.told_pace().clone(),
        }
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

    fn state(&self) -> MutexGuard<'_, WorkerState> {
        self.state.lock().expect("nothing panics while it is locked")
    }

    fn claims(&self) -> MutexGuard<'_, pulling::Claims> {
        self.claims.lock().expect("nothing panics while it is locked")
    }

    fn tasks(&self) -> MutexGuard<'_, BTreeMap<AttemptId, AttemptTask>> {
        self.tasks.lock().expect("nothing panics while it is locked")
    }
}
