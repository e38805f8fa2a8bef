//! Real offices, with real journals and sockets, and a thread that hands their parcels across.

use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use fabric_post::{Config, Error, Note, Office};
use tempfile::TempDir;

pub const TOKEN: &str = "sesame";

pub struct Host {
    pub office: Option<Office>,
    /// Why its office last stopped by itself.
    pub error: Option<Error>,
    /// The mark that its leaf holds, or `None` while the leaf is dead.
    pub leaf: Option<u64>,
    pub notes: Vec<Note>,
    pub dir: PathBuf,
    pub address: SocketAddr,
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
            leaf: Some(0),
            notes: Vec::new(),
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
            fabric_id: 1,
            resend_after_ns: 50_000_000,
            give_up_after_ns: self.give_up_after.as_nanos() as u64,
            token: Some(TOKEN.to_owned()),
        };
        let host = &mut hosts[id as usize];
        let listener = TcpListener::bind(host.address).unwrap();
        host.address = listener.local_addr().unwrap();
        let office = Office::open(config, listener);
        (host.office, host.error) = (Some(office.unwrap()), None);
    }
}

impl Drop for Town {
    fn drop(&mut self) {
        _ = self.hosts.lock().map(|mut hosts| hosts.clear());
    }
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
        let mark = office.mark();
        *leaf = leaf.map(|held| held.max(mark));
        let witnessed = leaf.map_or(Ok(()), |held| office.witnessed(held));
        let polled = witnessed.and_then(|()| office.poll(now_ns));
        is_busy |= office.mark() != mark;
        match polled {
            Ok((parcels, notes)) => {
                hosts[src].notes.extend(notes);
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
