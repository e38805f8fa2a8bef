//! Real offices, with real journals and sockets, and a thread that hands their parcels across.
//! Each host has a backup of its own, which is no other host.

use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use fabric_messaging::{BackupStore, Config, Dialer, Error, Note, Office, Witnessed, read_notes};
use tempfile::TempDir;

pub const TOKEN: &str = "sesame";
const FABRIC_ID: u128 = 1;
const BACKUP: u32 = 99;

pub struct Host {
    pub office: Option<Office>,
    /// Why its office last stopped by itself.
    pub error: Option<Error>,
    /// What its leaf holds, or `None` while the leaf is dead.
    pub leaf: Option<Witnessed>,
    /// Its backup, or `None` while that is dead.
    pub backup: Arc<Mutex<Option<BackupStore>>>,
    pub backup_dir: PathBuf,
    pub dir: PathBuf,
    pub address: SocketAddr,
}

impl Host {
    pub fn notes(&self, id: u32) -> Vec<Note> {
        read_notes(&[Office::journal_path(&self.dir)], FABRIC_ID, id).unwrap()
    }

    pub fn stop_backup(&self) {
        *self.backup.lock().unwrap() = None;
    }

    pub fn start_backup(&self) {
        *self.backup.lock().unwrap() = Some(BackupStore::new(&self.backup_dir, FABRIC_ID));
    }
}

pub struct Town {
    hosts: Arc<Mutex<Vec<Host>>>,
    give_up_after: Duration,
    _dir: TempDir,
}

impl Town {
    pub fn new(count: u32, give_up_after: Duration) -> Self {
        let dir = TempDir::new().unwrap();
        let host = |id: u32| Host {
            office: None,
            error: None,
            leaf: Some(Witnessed::default()),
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
        let town = Self { hosts, give_up_after, _dir: dir };
        town.hosts().iter().for_each(Host::start_backup);
        (0..count).for_each(|id| town.restart(id));
        town
    }

    /// Everything stands still while these are held.
    pub fn hosts(&self) -> MutexGuard<'_, Vec<Host>> {
        self.hosts.lock().unwrap()
    }

    pub fn address(&self, id: u32) -> SocketAddr {
        self.hosts()[id as usize].address
    }

    pub fn stop(&self, id: u32) {
        self.hosts()[id as usize].office = None;
    }

    pub fn restart(&self, id: u32) {
        self.stop(id);
        let mut hosts = self.hosts();
        let config = Config {
            dir: hosts[id as usize].dir.clone(),
            host: id,
            hosts: (0..hosts.len() as u32).collect(),
            backups: vec![BACKUP],
            leaf: None,
            fabric_id: FABRIC_ID,
            resend_after_ns: 50_000_000,
            give_up_after_ns: self.give_up_after.as_nanos() as u64,
            token: Some(TOKEN.to_owned()),
        };
        let host = &mut hosts[id as usize];
        let listener = TcpListener::bind(host.address).unwrap();
        host.address = listener.local_addr().unwrap();
        let office = Office::open(config, listener, &dialer(id, host.backup.clone()));
        (host.office, host.error) = (Some(office.unwrap()), None);
    }
}

impl Drop for Town {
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
        store.serve(host, listener.accept()?.0).unwrap();
        Ok(socket)
    })
}

/// Where the system allows, each host has an address of its own, so that no other socket can take
/// its port while it is down. The port is left for its first listener to choose: one that was tried
/// here could still be held by a process that another thread is starting.
fn own_loopback_address() -> SocketAddr {
    let own = SocketAddr::from(([127, fastrand::u8(1..), fastrand::u8(..), 1], 0));
    TcpListener::bind(own).map_or(([127, 0, 0, 1], 0).into(), |_| own)
}

/// Polls every office once. Returns whether there is more to do.
fn step(hosts: &mut [Host], now_ns: u64) -> bool {
    let mut is_busy = false;
    for src in 0..hosts.len() {
        let Host { office: Some(office), leaf, .. } = &mut hosts[src] else { continue };
        let replicated = office.replicated();
        if let (Some(leaf), Some(progress)) = (leaf.as_mut(), replicated) {
            *leaf = Witnessed { progress: leaf.progress.join(progress), is_current: true };
        }
        let witnessed = leaf.map_or(Ok(()), |held| office.witnessed(held));
        let polled = witnessed.and_then(|()| office.poll(now_ns));
        is_busy |= office.replicated() != replicated;
        match polled {
            Ok(parcels) => {
                for parcel in parcels {
                    let receiver = hosts[parcel.dst as usize].office.as_mut();
                    let is_acked =
                        receiver.map(|it| it.receive(src as u32, parcel.bytes)).is_some();
                    hosts[src].office.as_mut().unwrap().sent(parcel.ticket, now_ns, is_acked);
                    is_busy = true;
                }
            }
            Err(error) => (hosts[src].office, hosts[src].error) = (None, Some(error)),
        }
    }
    is_busy
}
