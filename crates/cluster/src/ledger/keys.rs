//! Where things are in etcd. Every value is JSON, which a checksum follows.

use crate::record::RecordId;
use crate::{Hash, RunRecord, WorkerId};

/// Every server keeps a copy of what is below this in memory.
pub const LIVE: &str = "live/";
/// A `PendingRun` for each run that is queued or running.
pub const PENDING_RUNS: &str = "live/ticket/";
/// A `WorkerStatus` for each worker, which goes with its lease.
pub const WORKERS: &str = "live/worker/";
/// A `ServerStatus` for each server, which goes with its lease.
pub const SERVERS: &str = "live/server/";
/// The machine that each server was last on.
pub const MACHINES: &str = "live/machine/";
/// The build that each server last ran.
pub const BUILDS: &str = "live/build/";
/// The servers whose stores may have results that the ledger lacks.
pub const UNHEARD: &str = "live/unheard/";
/// The `Era`, which is written after each break.
pub const ERA: &str = "live/era";
/// A random number, which a server writes in order to see it again through its watch.
pub const PROBE: &str = "live/probe";
/// An entry for each run that is disputed.
pub const DISPUTED: &str = "live/disputed/";
/// Written with every deletion, and before any file is removed from any store.
pub const GC_REVISION: &str = "live/collection";
/// The `Rendezvous` of the split run that is gathering workers, if one is.
pub const RENDEZVOUS: &str = "live/muster";
/// A `RunRecord` for each run. All else about a run is written with it, and follows from it.
pub const RUNS: &str = "run/";
/// A `Listing` for each run, newest first.
pub const LISTINGS: &str = "listing/";
/// A `Deletion` for each record that was ever deleted, by run and then newest first.
pub const DELETIONS: &str = "deleted/";
/// Written once every value that outlasts a restart has a checksum.
pub const CHECKSUMMED: &str = "checksummed";
/// A `Sweep` for each sweep.
pub const SWEEPS: &str = "sweep/";
/// `use/<file>/<run or sweep>` keeps a file in the stores.
pub const USES: &str = "use/";

pub fn pending_run(run: Hash) -> String {
    format!("{PENDING_RUNS}{run}")
}

pub fn worker(worker: WorkerId) -> String {
    format!("{WORKERS}{}", worker.0)
}

pub fn unheard(server: usize) -> String {
    format!("{UNHEARD}{server}")
}

pub fn disputed(run: Hash) -> String {
    format!("{DISPUTED}{run}")
}

pub fn run(run: Hash) -> String {
    format!("{RUNS}{run}")
}

/// A `JobSpec`, for as long as its run is pending.
pub fn job(run: Hash) -> String {
    format!("job/{run}")
}

pub fn listing(record: &RunRecord) -> String {
    format!("{LISTINGS}{:019}/{}", i64::MAX - record.submitted.as_microsecond(), record.key)
}

pub fn deletions(run: Hash) -> String {
    format!("{DELETIONS}{run}/")
}

pub fn deletion(id: RecordId) -> String {
    format!("{}{:019}", deletions(id.key), i64::MAX.abs_diff(id.submitted_us))
}

pub fn sweep(sweep: Hash) -> String {
    format!("{SWEEPS}{sweep}")
}

/// A `State` for each of a sweep's runs.
pub fn members(sweep: Hash) -> String {
    format!("member/{sweep}/")
}

pub fn member(sweep: Hash, run: Hash) -> String {
    format!("{}{run}", members(sweep))
}

pub fn uses(file: Hash) -> String {
    format!("{USES}{file}/")
}

pub fn use_by(file: Hash, user: Hash) -> String {
    format!("{}{user}", uses(file))
}
