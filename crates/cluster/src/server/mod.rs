//! A server: a store, an etcd member and the API. Any server can answer anything.

mod access;
mod admission;
mod attempts;
mod carry_over;
mod checkpoints;
mod claims;
mod copies;
mod dispatch;
mod etcd_process;
mod figures;
mod folder;
mod founding;
mod heirs;
mod jobs;
mod late_copies;
mod leases;
mod limits;
mod matching;
mod member;
mod membership;
mod mirror;
mod moves;
mod offers;
mod own_copies;
mod paces;
mod queries;
mod queue;
mod rendezvous;
mod replaced;
mod replication;
mod reruns;
mod reserve;
mod routes;
mod runs;
mod scrub;
mod shares;
#[cfg(test)]
mod simulation;
mod sizes;
mod stand_ins;
mod status;
mod store_health;
mod sweeps;
mod upgrade;
mod uploads;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use axum::Router;
use tokio::runtime::Runtime;
use tokio::sync::{Notify, watch};

use crate::api::{Fingerprint, FolderId, PeerStatus, RequestId};
use crate::config::listening_address;
use crate::earlier::Version;
use crate::error::{At, Kind, Result};
use crate::ledger::Ledger;
use crate::members::Members;
use crate::process::{raise_open_file_limit, set_process_name, shutdown_signal, start_runtime};
pub use crate::replica::Disk;
use crate::replica::Standing;
use crate::server_client::ServerClient;
use crate::store::Store;
use crate::{Client, Hash, ServerFile};
pub(crate) use etcd_process::etcd_version;
use membership::Membership;
use mirror::Mirror;
use replication::Replication;

/// Requests mostly wait, and a machine may have several servers and their etcd on it.
const THREADS: usize = 4;
/// A server that was killed lets go of its pid file, its folder and its port one after the other.
const TIME_TO_LET_GO: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct Server {
    file: ServerFile,
    machine: String,
    membership: Membership,
    dir: PathBuf,
    folder: Option<FolderId>,
    started: Instant,
    store: Store,
    store_health: store_health::StoreHealth,
    /// `None` until an earlier version's ledger has been read, if there is one.
    version: Mutex<Option<Version>>,
    /// The results in that ledger, if it has been read since this server started.
    earlier_results: Mutex<BTreeMap<Hash, Fingerprint>>,
    replication: Replication,
    replaced: Mutex<replaced::Replaced>,
    member: Mutex<member::Member>,
    /// The ledger of the etcd that this server is part of, if it is part of one.
    ledger: watch::Sender<Option<Arc<Ledger>>>,
    /// The jobs of the parts that were last handed out from.
    jobs: Mutex<jobs::JobCache>,
    /// Holds the checkpoints of pending runs.
    pending_dir: PathBuf,
    uploads: Mutex<uploads::Uploads>,
    mirror: Mutex<Mirror>,
    mirror_changed: Notify,
    lines: claims::Lines,
    admission: admission::Admission,
    /// Locked while files are removed.
    pins: Arc<tokio::sync::Mutex<Vec<own_copies::Pin>>>,
    /// The surplus files that are about to be removed, unless another server counts on them first. Each has the name
    /// of its latest hand-over.
    handing_over: Mutex<BTreeMap<Hash, RequestId>>,
    repaired: AtomicU64,
    lacking: Mutex<scrub::Lacking>,
    unobtainable: AtomicU64,
    /// Files that are in use, and that were found missing or damaged and could not be copied.
    unsound: Mutex<BTreeSet<Hash>>,
    unnamed: AtomicU64,
}

/// How to run a server.
pub struct Options<'a> {
    /// Its settings.
    pub file: ServerFile,
    /// Where those are. The server notes there which servers have been added.
    pub path: &'a Path,
    /// Its etcd data and its store go here.
    pub dir: &'a Path,
    /// What is known of the disk that holds them.
    pub disk: Disk,
    /// Makes more routes, such as web pages, from a client that calls as this server does. They need the token,
    /// as the API does.
    pub pages: &'a dyn Fn(Client) -> Router,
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

    // A new server counts towards majorities from the moment that it joins, so it first makes sure that
    // it can run. Nor may its etcd member start while another server has this one's address.
    let Options { file, path, disk, pages, .. } = options;
    let file = membership::with_latest_token(file, &dir);
    let client = Client::new(&file.as_caller())?;
    let pages = pages(client.clone());
    let runtime =
        start_runtime(tokio::runtime::Builder::new_multi_thread().worker_threads(THREADS))?;
    let listener = bind(&runtime, listening_address(&file.own_addresses().api))?;
    if file.runs_etcd() {
        etcd_version()?;
    }
    let Some(members) = membership::starting_members(&file, path, &dir, &listener)? else {
        return Ok(());
    };
    let server = &Arc::new(Server::new(file, path, members, &dir, disk)?);
    let run = async {
        server.upgrade(disk).await?;
        if disk == Disk::LastSurvivor {
            server.go_on_as_last_survivor().await?;
        }
        let background = tokio::spawn(server.clone().run_background_tasks());
        tokio::select! {
            ended = async {
                server.keep_a_ledger().await?;
                Err(server.leave_the_cluster().await)
            } => ended,
            _ = background => Err(Kind::Local.because("a background task failed")),
        }
    };
    let keeper = server.clone();
    let keep_the_list = runtime
        .spawn(async move { tokio::join!(keeper.keep_the_list(), keeper.keep_proof_of(&client)) });
    let waiter = server.clone();
    let not_believed = runtime.spawn(async move { waiter.end_if_not_believed().await });
    let served = runtime.block_on(async {
        tokio::select! {
            failed = listen(server, listener, pages) => failed,
            failed = run => failed,
            _ = keep_the_list => Err(Kind::Local.because("a background task failed")),
            why = not_believed => Err(why.unwrap_or_else(|error| Kind::Local.because(error))),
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
    let judge = server.clone();
    let identify = move |bearer: &[u8]| judge.access_of(bearer);
    tracing::info!("listening on {}", server.url());
    crate::listener::serve(listener, server.file.tls.as_ref(), identify, routes::all(server, pages))
        .await
}

impl Server {
    pub(crate) fn new(
        mut file: ServerFile,
        path: &Path,
        members: Members,
        dir: &Path,
        disk: Disk,
    ) -> Result<Self> {
        let membership = Membership::open(&file, path, members.clone(), dir)?;
        *file.authorities() = members.authorities.clone();
        let machine = file.own_machine();
        let keep_free_bytes = file.keep_free_mb.map(|it| it.saturating_mul(1 << 20));
        let (pending_dir, version) = (dir.join("pending"), Version::read(dir)?);
        let store = Store::open(dir.join("store"), pending_dir.clone(), keep_free_bytes)?;
        let awaited =
            membership.awaited(&file.added_after(&members), &replication::read_memory(&store));
        file.http_for_etcd()?;
        Ok(Self {
            replication: Replication::open(
                file.index(),
                &members,
                awaited,
                membership::is_blank(dir),
                &store,
                &machine,
                disk,
            )?,
            replaced: Mutex::default(),
            membership,
            machine,
            dir: dir.to_owned(),
            folder: FolderId::of(dir),
            started: Instant::now(),
            store,
            store_health: store_health::StoreHealth::default(),
            version: Mutex::new(version),
            earlier_results: Mutex::default(),
            member: Mutex::default(),
            ledger: watch::Sender::new(None),
            jobs: Mutex::default(),
            pending_dir,
            uploads: Mutex::default(),
            mirror: Mutex::default(),
            mirror_changed: Notify::new(),
            lines: claims::Lines::default(),
            admission: admission::Admission::default(),
            pins: Arc::default(),
            handing_over: Mutex::default(),
            repaired: AtomicU64::new(0),
            lacking: Mutex::default(),
            unobtainable: AtomicU64::new(0),
            unsound: Mutex::default(),
            unnamed: AtomicU64::new(0),
            file,
        })
    }

    async fn run_background_tasks(self: Arc<Self>) {
        tokio::join!(
            self.replicate_records(),
            self.send_heartbeats(),
            self.follow_ledger(),
            self.tidy_ledger(),
            self.keep_largest_worker(),
            self.carry_over_sweeps(),
            self.scrub(),
            self.keep_room_for_records(),
            self.probe_store(),
            self.clear_checkpoints()
        );
    }

    fn url(&self) -> String {
        self.file.own_addresses().api
    }

    /// Every server but this one, whether it is up or not.
    fn other_servers(&self) -> impl Iterator<Item = ServerClient> {
        self.other_indices().filter_map(|index| self.client_of(index).ok())
    }

    fn other_indices(&self) -> impl Iterator<Item = usize> + use<> {
        let mut others = self.list().members.indices();
        others.remove(&self.file.index());
        others.into_iter()
    }

    /// This server and those that are in touch with it and have caught up, in order.
    fn servers_up(&self) -> Vec<usize> {
        let mut up =
            Vec::from_iter(self.replica().partners(self.uptime()).chain([self.file.index()]));
        up.sort_unstable();
        up
    }

    /// This server and those whose files it can reach, in order. They may be of any build, since no
    /// upgrade may keep a file from being copied.
    fn stores_up(&self) -> Vec<usize> {
        let own = [self.file.index()];
        let mut up = Vec::from_iter(self.replica().stores_in_touch(self.uptime()).chain(own));
        up.sort_unstable();
        up
    }

    fn uptime(&self) -> Duration {
        self.started.elapsed()
    }

    fn ledger(&self) -> Result<Arc<Ledger>> {
        self.ledger.borrow().clone().ok_or(Kind::Unavailable.because("it has no etcd member yet"))
    }

    fn peer_status(&self) -> PeerStatus {
        let Standing { is_caught_up, high_water_mark, .. } = *self.replica().standing();
        let lacks_files = self.lacks_files();
        let has_unread_ledger = lock(&self.version).is_some_and(|it| it.has_unread_ledger);
        let members_version = self.members_version();
        let store_trouble = self.check_store().err().map(|error| error.message);
        let member = lock(&self.member);
        PeerStatus {
            is_caught_up,
            lacks_files,
            high_water_mark,
            has_unread_ledger,
            store_trouble,
            etcd_pid: member.pid,
            etcd_version: member.version,
            member: member.state,
            members_version,
            number: self.file.number,
            folder: self.folder,
            stored_version: self.membership.stored_version(),
        }
    }

    fn mirror(&self) -> MutexGuard<'_, Mirror> {
        lock(&self.mirror)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it is locked")
}
