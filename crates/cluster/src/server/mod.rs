//! A server: an etcd member, a store and the API. Any server can answer anything, and none keeps
//! state that the others lack.

mod absent_stores;
mod builds;
mod checkpoints;
mod copies;
mod dispatch;
mod election_gate;
mod figures;
mod folder;
mod high_water_marks;
mod member;
mod mirror;
mod queue;
mod reconcile;
mod recording;
mod rendezvous;
mod routes;
mod runs;
mod scrub;
mod status;
mod sweeps;
mod unrecorded;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use axum::Router;
use tokio::runtime::Runtime;
use tokio::sync::{Notify, RwLock};

use crate::api::PeerStatus;
use crate::config::listening_address;
use crate::error::{At, Kind, Result};
use crate::etcd::Etcd;
use crate::ledger::Ledger;
use crate::listener::HttpListener;
use crate::process::{raise_open_file_limit, set_process_name, shutdown_signal, start_runtime};
use crate::server_client::ServerClient;
use crate::store::{RecordName, Store};
use crate::{Hash, ServerFile, machine};
pub use member::Disk;
use member::Member;
pub(crate) use member::check_installed;
use mirror::Mirror;

/// Requests mostly wait, and a machine may have several servers and their etcd on it.
const THREADS: usize = 4;
/// A server that was killed lets go of its pid file, its folder and its port one after the other.
const TIME_TO_LET_GO: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct Server {
    file: ServerFile,
    machine: String,
    /// To every server, this one included.
    server_clients: Vec<ServerClient>,
    ledger: Ledger,
    member: Member,
    store: Store,
    /// Holds the checkpoints of pending runs.
    pending_dir: PathBuf,
    mirror: Mutex<Mirror>,
    mirror_changed: Notify,
    /// Idle workers wait here in turn, so that new work wakes one of them and not a thousand.
    idle_workers: tokio::sync::Mutex<()>,
    /// Held for writing while files are removed.
    gc_lock: RwLock<()>,
    repaired: AtomicU64,
    has_served: AtomicBool,
    lacking: Mutex<scrub::Lacking>,
    unobtainable: AtomicU64,
    /// Files that are in use, and that were found missing or damaged and could not be copied.
    unsound: Mutex<BTreeSet<Hash>>,
    unnamed: AtomicU64,
    /// Records that this server has written, and that no second machine is known to have.
    records_only_here: Mutex<BTreeSet<RecordName>>,
}

/// How to run a server.
pub struct Options<'a> {
    /// Its settings.
    pub file: ServerFile,
    /// Its etcd data and its store go here.
    pub dir: &'a Path,
    /// What is known of the disk that holds them.
    pub disk: Disk,
    /// More routes, such as web pages. They need the token, as the API does.
    pub pages: Router,
}

/// Serves until SIGTERM or SIGINT.
pub fn serve(options: Options<'_>) -> Result<()> {
    set_process_name();
    raise_open_file_limit();
    fabric_durable::create_dir_all(options.dir).at(options.dir)?;
    let dir = options.dir.canonicalize().at(options.dir)?;
    let lock = File::open(&dir).at(&dir)?;
    let in_use = format!("another server is using {}", dir.display());
    once_free("folder", || Ok(lock.try_lock()?)).map_err(|_| Kind::Invalid.because(in_use))?;
    folder::claim(&dir, &options.file, options.disk)?;

    let server = Arc::new(Server::new(options.file, &dir)?);
    let runtime =
        start_runtime(tokio::runtime::Builder::new_multi_thread().worker_threads(THREADS))?;
    // The member must not start while another server has this one's address.
    let listener = bind(&runtime, listening_address(server.url()))?;
    let served = runtime.block_on(async {
        tokio::select! {
            failed = listen(&server, listener, options.pages) => failed,
            failed = server.member.supervise(options.disk, &server.ledger.etcd) => failed,
            _ = tokio::spawn(server.clone().run_background_tasks()) => Err(Kind::Local.because("a background task failed")),
            stopped = shutdown_signal() => stopped,
        }
    });
    runtime.shutdown_background();
    served
}

/// Tries to `take` the server's folder or port until the last server has had time to let go of it.
fn once_free<T>(what: &str, take: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let is_in_use =
        |it: &io::Error| matches!(it.kind(), ErrorKind::WouldBlock | ErrorKind::AddrInUse);
    let (began, mut taken) = (Instant::now(), take());
    if taken.as_ref().is_err_and(is_in_use) {
        tracing::info!("waiting for its {what} to be free");
    }
    while taken.as_ref().is_err_and(is_in_use) && began.elapsed() < TIME_TO_LET_GO {
        std::thread::sleep(POLL_INTERVAL);
        taken = take();
    }
    taken
}

fn bind(runtime: &Runtime, address: SocketAddr) -> Result<TcpListener> {
    // Tokio's listener has room for more callers to wait than the standard one.
    let take =
        || runtime.block_on(async { tokio::net::TcpListener::bind(address).await?.into_std() });
    once_free("port", take)
        .map_err(|error| Kind::Local.because(format!("cannot listen on {address}: {error}")))
}

async fn listen(server: &Arc<Server>, listener: TcpListener, pages: Router) -> Result<()> {
    let (token, tls) = (server.file.cluster.token.clone(), server.file.tls.clone());
    let http = HttpListener { listener, token, tls };
    tracing::info!("listening on {}", server.url());
    http.serve(routes::all(server, pages)).await
}

impl Server {
    pub(crate) fn new(file: ServerFile, dir: &Path) -> Result<Self> {
        let (settings, server_clients) = (&file.etcd, ServerClient::to_each(&file.cluster)?);
        let endpoints = match file.runs_etcd() {
            true => vec![settings.endpoints[file.index()].clone()],
            false => settings.endpoints.clone(),
        };
        let (machine, pending_dir) =
            (file.machine.clone().or_else(machine::identity), dir.join("pending"));
        Ok(Self {
            machine: machine.unwrap_or_else(|| machine::UNKNOWN.into()),
            ledger: Ledger::new(Etcd::new(file.http_for_etcd()?, endpoints, &settings.prefix)),
            member: Member::new(&file, dir, server_clients.clone())?,
            store: Store::open(
                dir.join("store"),
                pending_dir.clone(),
                file.keep_free_mb.map(|it| it.saturating_mul(1 << 20)),
            )?,
            pending_dir,
            mirror: Mutex::default(),
            mirror_changed: Notify::new(),
            idle_workers: tokio::sync::Mutex::default(),
            gc_lock: RwLock::default(),
            repaired: AtomicU64::new(0),
            has_served: AtomicBool::new(false),
            lacking: Mutex::default(),
            unobtainable: AtomicU64::new(0),
            unsound: Mutex::default(),
            unnamed: AtomicU64::new(0),
            records_only_here: Mutex::default(),
            server_clients,
            file,
        })
    }

    async fn run_background_tasks(self: Arc<Self>) {
        tokio::join!(
            self.send_heartbeats(),
            self.follow_ledger(),
            self.detect_lost_workers(),
            self.scrub(),
            self.clear_checkpoints()
        );
    }

    fn url(&self) -> &str {
        &self.file.cluster.servers[self.file.index()]
    }

    /// Every server but this one, whether it is up or not.
    fn other_servers(&self) -> impl Iterator<Item = &ServerClient> {
        self.other_indices().map(|index| &self.server_clients[index])
    }

    fn other_indices(&self) -> impl Iterator<Item = usize> {
        (0..self.server_clients.len()).filter(|&index| index != self.file.index())
    }

    fn peer_status(&self) -> PeerStatus {
        let (is_healthy, is_unrecorded) = (self.check_health().is_ok(), self.store.is_unrecorded());
        let has_served = self.has_served.load(Relaxed);
        PeerStatus { is_healthy, has_served, is_unrecorded, ..self.member.peer_status() }
    }

    fn mirror(&self) -> MutexGuard<'_, Mirror> {
        self.mirror.lock().expect("nothing panics while it is locked")
    }
}

fn check_build(build: &str) -> Result<()> {
    let ours = fabric_study::BUILD;
    if build == ours {
        return Ok(());
    }
    let problem = format!("this is build {build}, and the cluster runs {ours}; use the same one");
    Err(Kind::OtherBuild.because(problem))
}
