//! Whether a server's store takes writes. etcd may be on another disk, so its heartbeats do not show that.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime};

use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::{Server, folder, lock};
use crate::error::{Error, Kind, Result};
use crate::members::server_name;

const TOUCH_INTERVAL: Duration = Duration::from_millis(500);
/// An fsync waits for other files too, so a disk that is only slow needs far longer for it.
const SYNC_INTERVAL: Duration = Duration::from_secs(3);
/// A disk hangs if a probe outlasts this many of its intervals. A pause of the server does not count.
const INTERVALS_TO_HANG: u32 = 7;
/// Much longer than the pause between two tries at storing a peer's records.
const COUNT_AS_FAILING_FOR: Duration = Duration::from_secs(2);

/// When and why the store last failed at each thing.
#[derive(Default)]
pub(super) struct StoreHealth(Mutex<BTreeMap<Failure, (Instant, Error)>>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Failure {
    Hang,
    /// It could not take the records of this peer, which it therefore cannot hear.
    RecordsOf(usize),
}

impl StoreHealth {
    pub fn note(&self, failure: Failure, error: &Error) {
        lock(&self.0).insert(failure, (Instant::now(), error.clone()));
    }

    fn failures(&self) -> BTreeMap<Failure, Error> {
        let mut failures = lock(&self.0);
        failures.retain(|_, (at, _)| at.elapsed() < COUNT_AS_FAILING_FOR);
        failures.iter().map(|(&failure, (_, error))| (failure, error.clone())).collect()
    }
}

impl Server {
    /// Fails while the disk hangs, or refuses records that this server needs in order to hear most stores.
    /// Callers then go to another server. One that can still read goes on, and only its writes fail.
    pub(super) fn check_store(&self) -> Result<()> {
        let failures = self.store_health.failures();
        let Some((&worst, error)) = failures.first_key_value() else { return Ok(()) };
        let is_heard = |peer| !failures.contains_key(&Failure::RecordsOf(peer));
        if worst != Failure::Hang && self.replica().has_majority_with(is_heard, self.uptime()) {
            return Ok(());
        }
        let name = server_name(self.file.index());
        Err(Kind::Unavailable.because(match error.kind {
            Kind::DiskFull => format!("the disk is full on {name}, so it cannot store records"),
            _ => format!("{name} cannot store records: {error}"),
        }))
    }

    pub(super) async fn probe_store(&self) {
        let touch = |mark: &File| mark.set_modified(SystemTime::now());
        tokio::join!(
            self.keep_probing(touch, TOUCH_INTERVAL),
            self.keep_probing(File::sync_all, SYNC_INTERVAL)
        );
    }

    async fn keep_probing(&self, probe: fn(&File) -> io::Result<()>, interval: Duration) {
        loop {
            let mark = self.dir.join(folder::MARK_IN_STORE);
            let mut probe = spawn_blocking(move || probe(&File::open(mark)?));
            let mut waited = Duration::ZERO;
            while timeout(TOUCH_INTERVAL, &mut probe).await.is_err() {
                waited += TOUCH_INTERVAL;
                if waited >= interval * INTERVALS_TO_HANG {
                    self.store_health.note(Failure::Hang, &Kind::Local.because("its disk hangs"));
                }
            }
            sleep(interval).await;
        }
    }
}
