//! Whether a server's store takes writes. etcd may be on another disk, so its heartbeats do not show that.

use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime};

use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::{Server, folder, lock};
use crate::error::{Error, Kind, Result};
use crate::members::server_name;

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// A disk hangs if a probe outlasts this many intervals. They are counted, so a pause of the server is one.
const INTERVALS_TO_HANG: usize = 7;
/// Much longer than the pause between two tries at storing a peer's records.
const COUNT_AS_FAILING_FOR: Duration = Duration::from_secs(2);

/// When and why the store last failed.
#[derive(Default)]
pub(super) struct StoreHealth(Mutex<Option<(Instant, Error)>>);

impl StoreHealth {
    pub fn note_failure(&self, error: &Error) {
        *lock(&self.0) = Some((Instant::now(), error.clone()));
    }
}

impl Server {
    /// Fails while the disk hangs, or cannot take the others' records. Callers then go to another server.
    pub(super) fn check_store(&self) -> Result<()> {
        match &*lock(&self.store_health.0) {
            Some((at, error)) if at.elapsed() < COUNT_AS_FAILING_FOR => {
                let name = server_name(self.file.index());
                Err(Kind::Unavailable.because(format!("{name} cannot store records: {error}")))
            }
            _ => Ok(()),
        }
    }

    /// A probe only touches a file. An fsync would wait for large uploads, and so end them on a slow disk.
    pub(super) async fn probe_store(&self) {
        loop {
            let mark = self.dir.join(folder::MARK_IN_STORE);
            let mut probe =
                spawn_blocking(|| std::fs::File::open(mark)?.set_modified(SystemTime::now()));
            let mut intervals = 0;
            while timeout(PROBE_INTERVAL, &mut probe).await.is_err() {
                intervals += 1;
                if intervals >= INTERVALS_TO_HANG {
                    self.store_health.note_failure(&Kind::Local.because("its disk hangs"));
                }
            }
            sleep(PROBE_INTERVAL).await;
        }
    }
}
