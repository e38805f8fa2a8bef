//! Where things are in etcd. Every value is JSON, which a checksum follows.

use crate::{Hash, WorkerId};

/// Every server keeps a copy of what is below this in memory.
pub const LIVE: &str = "live/";
/// A `RunRecord`, without any result, for each run that has been attempted and has no record yet.
pub const RUNS: &str = "live/run/";
/// A `WorkerStatus` for each worker, which is its lease. The servers remove it when that runs out.
pub const WORKERS: &str = "live/worker/";
/// The workers whose heartbeats some server has just had.
pub const RENEWED: &str = "live/renewed";
/// A `ServerStatus` for each server, which goes with its lease.
pub const SERVERS: &str = "live/server/";
/// The `Rendezvous` of the split run that is gathering workers, if one is.
pub const RENDEZVOUS: &str = "live/muster";
/// An `OfferWindows` for each sampled run that is under way.
pub const OFFERS: &str = "live/offer/";
/// The `Loans` of each worker that has had any.
pub const LOANS: &str = "live/loans/";
/// The worker whose `Loans` changed last.
pub const LAST_LOAN: &str = "live/last-loan";

pub fn loans(worker: WorkerId) -> String {
    format!("{LOANS}{}", worker.0)
}

pub fn offer(run: Hash) -> String {
    format!("{OFFERS}{run}")
}

pub fn run(run: Hash) -> String {
    format!("{RUNS}{run}")
}

/// The text of the record of a run that has ended, until the stores have it.
pub fn ending(run: Hash) -> String {
    format!("ending/{run}")
}

pub fn worker(worker: WorkerId) -> String {
    format!("{WORKERS}{}", worker.0)
}
