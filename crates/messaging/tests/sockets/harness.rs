//! Real endpoints, with real journals and sockets, and a thread that hands their datagrams across.
//! Each host has a backup of its own, which is no other host.

use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use fabric_messaging::{
    BackupStore, Config, Dialer, Endpoint, Error, HistoryEntry, LeafProgress, read_history,
};
use tempfile::TempDir;

pub const TOKEN: &str = "sesame";
const FABRIC_ID: u128 = 1;
const BACKUP: u32 = 99;

pub struct Host {
    pub endpoint: Option<Endpoint>,
    /// Why its endpoint last stopped by itself.
    pub error: Option<Error>,
    /// What its leaf holds, or `None` while the leaf is dead.
    pub leaf: Option<LeafProgress>,
    /// Its backup, or `None` while that is dead.
    pub backup: Arc<Mutex<Option<BackupStore>>>,
    pub backup_dir: PathBuf,
    pub dir: PathBuf,
    pub address: SocketAddr,
}

impl Host {
    pub fn history(&self, id: u32) -> Vec<HistoryEntry> {
        read_history(&[Endpoint::journal_path(&self.dir)], FABRIC_ID, id).unwrap()
    }

    pub fn stop_backup(&self) {
        *self.backup.lock().unwrap() = None;
    }

    pub fn start_backup(&self) {
        *self.backup.lock().unwrap() = Some(BackupStore::new(&self.backup_dir, FABRIC_ID));
    }
}

pub struct Testbed {
    hosts: Arc<Mutex<Vec<Host>>>,
    give_up_after: Duration,
    _dir: TempDir,
}

impl Testbed {
    pub fn new(count: u32, give_up_after: Duration) -> Self {
        let dir = TempDir::new().unwrap();
        let host = |id: u32| Host {
            endpoint: None,
            error: None,
            leaf: Some(LeafProgress::default()),
            backup: Arc::default(),
            backup_dir: dir.path().join(format!("backup-of-{id}")),
            dir: dir.path().join(id.to_string()),
            address: own_loopback_address(),
        };
        let hosts = Arc::new(Mutex::new((0..count).map(host).collect::<Vec<_>>()));
        let (shared, started) = (Arc::downgrade(&hosts), Instant::now());
        std::thread::spawn(move || {
            while let Some(hosts) = shared.upgrade() {
                let now_ns = started.elapsed().as_nanos() as u64;
                let is_busy = hosts.lock().is_ok_and(|mut hosts| step(&mut hosts, now_ns));
                std::thread::sleep(Duration::from_micros(if is_busy { 50 } else { 2000 }));
            }
        });
        let testbed = Self { hosts, give_up_after, _dir: dir };
        testbed.hosts().iter().for_each(Host::start_backup);
        (0..count).for_each(|id| testbed.restart(id));
        testbed
    }

    /// Everything stands still while these are held.
    pub fn hosts(&self) -> MutexGuard<'_, Vec<Host>> {
        self.hosts.lock().unwrap()
    }

    pub fn address(&self, id: u32) -> SocketAddr {
        self.hosts()[id as usize].address
    }

    pub fn stop(&self, id: u32) {
        self.hosts()[id as usize].endpoint = None;
    }

    pub fn restart(&self, id: u32) {
        self.stop(id);
        let mut hosts = self.hosts();
        let config = Config {
            dir: hosts[id as usize].dir.clone(),
            host: id,
            hosts: (0..hosts.len() as u32).collect(),
            backups: vec![BACKUP],
            remote_backups: Vec::new(),
            leaf: None,
            fabric_id: FABRIC_ID,
            resend_after_ns: 50_000_000,
            give_up_after_ns: self.give_up_after.as_nanos() as u64,
            token: TOKEN.to_owned(),
        };
        let host = &mut hosts[id as usize];
        let listener = TcpListener::bind(host.address).unwrap();
        host.address = listener.local_addr().unwrap();
        let endpoint = Endpoint::open(config, listener, &dialer(id, host.backup.clone()));
        (host.endpoint, host.error) = (Some(endpoint.unwrap()), None);
    }
}

impl Drop for Testbed {
    fn drop(&mut self) {
        _ = self.hosts.lock().map(|mut hosts| hosts.clear());
    }
}

fn dialer(host: u32, backup: Arc<Mutex<Option<BackupStore>>>) -> Dialer {
    Arc::new(move |_| {
        let mut backup = backup.lock().unwrap();
        let store = backup.as_mut().ok_or(std::io::ErrorKind::ConnectionRefused)?;
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let socket = TcpStream::connect(listener.local_addr()?)?;
        store.serve(host, listener.accept()?.0.into()).unwrap();
        Ok(socket.into())
    })
}

/// Where the system allows, each host has an address of its own, so that no other socket can take
/// its port while it is down. The port is left for its first listener to choose: one that was tried
/// here could still be held by a process that another thread is starting.
fn own_loopback_address() -> SocketAddr {
    let own = SocketAddr::from(([127, fastrand::u8(1..), fastrand::u8(..), 1], 0));
    TcpListener::bind(own).map_or(([127, 0, 0, 1], 0).into(), |_| own)
}

/// Polls every endpoint once. Returns whether there is more to do.
fn step(hosts: &mut [Host], now_ns: u64) -> bool {
    let mut is_busy = false;
    for src in 0..hosts.len() {
        let Host { endpoint: Some(endpoint), leaf, .. } = &mut hosts[src] else { continue };
        let replicated = endpoint.replicated();
        if let (Some(leaf), Some(progress)) = (leaf.as_mut(), replicated) {
            *leaf = LeafProgress {
                progress: leaf.progress.join(progress),
                is_current: true,
                is_vouched_for: false,
            };
        }
        let leaf_progress = leaf.map_or(Ok(()), |held| endpoint.handle_leaf_progress(held));
        let polled = leaf_progress.and_then(|()| endpoint.poll(now_ns));
        is_busy |= endpoint.replicated() != replicated;
        match polled {
            Ok(datagrams) => {
                for datagram in datagrams {
                    let receiver = hosts[datagram.dst as usize].endpoint.as_mut();
                    let is_acked =
                        receiver.map(|it| it.receive(src as u32, datagram.bytes)).is_some();
                    hosts[src].endpoint.as_mut().unwrap().sent(
                        datagram.datagram_id,
                        now_ns,
                        is_acked,
                    );
                    is_busy = true;
                }
            }
            Err(error) => (hosts[src].endpoint, hosts[src].error) = (None, Some(error)),
        }
    }
    is_busy
}
