//! The HTTP API. Each request is a [`Call`]: a POST of JSON, answered with JSON. Only files travel
//! otherwise, by `PUT` and `GET` on `/api/files/<hash>`.

mod peers;
mod splits;
mod users;
mod workers;

use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) use peers::*;
pub use splits::*;
pub use users::*;
pub use workers::*;

/// The largest JSON request.
pub const MAX_REQUEST_BYTES: usize = 8 << 20;
/// The largest input file or packed run folder.
pub const MAX_FILE_BYTES: u64 = 32 << 30;
/// The largest resolved scenario, or summary. Each must fit in one of etcd's requests.
pub const MAX_TEXT_BYTES: usize = 512 << 10;
/// The most runs that one request may name.
pub const MAX_RUNS: usize = 500;
/// The most files that one scenario may name.
pub const MAX_INPUTS: usize = 32;

pub(crate) const HEALTH: &str = "/api/health";
pub(crate) const FILES: &str = "/api/files";
/// Serves a server's own copy, without looking for a better one.
pub(crate) const OWN_FILES: &str = "/api/peer/files";

/// For requests that touch only the ledger.
const BRIEF: Duration = Duration::from_secs(20);
/// For requests that copy files. A server that stops is noticed long before: see `Link::watched`.
pub(crate) const LENGTHY: Duration = Duration::from_secs(3600);

/// A request. Making one twice does no harm, so a caller that gets no answer asks another server.
pub trait Call: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Where to post it.
    const PATH: &str;
    /// How long one server gets.
    const DEADLINE: Duration;
    /// The answer.
    type Reply: Serialize + DeserializeOwned + Send + 'static;
}

macro_rules! calls {
    ($($path:literal $request:ty => $reply:ty, $deadline:expr;)*) => {$(
        impl Call for $request {
            const PATH: &str = concat!("/api/", $path);
            const DEADLINE: Duration = $deadline;
            type Reply = $reply;
        }
    )*};
}

calls! {
    "status" GetStatus => ClusterStatus, BRIEF;
    "sweeps/open" OpenSweep => (), LENGTHY;
    "sweeps/submit" Submit => Submitted, LENGTHY;
    "sweeps/follow" Follow => SweepNews, BRIEF;
    "sweeps/list" ListSweeps => Vec<SweepStatus>, BRIEF;
    "sweeps/find" FindSweep => Sweep, BRIEF;
    "sweeps/cancel" CancelSweep => (), LENGTHY;
    "sweeps/forget" ForgetSweep => (), BRIEF;
    "runs/list" ListRuns => RunPage, BRIEF;
    "runs/find" FindRun => crate::RunRecord, BRIEF;
    "runs/read" ReadRuns => Vec<Option<crate::RunRecord>>, BRIEF;
    "runs/verify" VerifyRun => crate::RunRecord, LENGTHY;
    "runs/save" SaveRun => crate::RunRecord, LENGTHY;
    "runs/delete" DeleteRuns => usize, BRIEF;
    "workers/join" Join => crate::WorkerId, BRIEF;
    // Two servers can fail to answer, and the third still be in time for the lease.
    "workers/heartbeat" Heartbeat => Vec<crate::AttemptId>, Duration::from_millis(2500);
    "workers/claim" Claim => Option<Assignment>, BRIEF;
    "workers/commit" Commit => (), LENGTHY;
    "workers/interrupt" Interrupt => (), BRIEF;
    "workers/leave" Leave => (), BRIEF;
    "musters/invite" Invite => usize, Duration::from_millis(2500);
    "musters/close" CloseMuster => (), Duration::from_secs(1);
    "checkpoints/put" PutPiece => (), Duration::from_secs(120);
    "checkpoints/get" GetPiece => Piece, Duration::from_secs(120);
    "checkpoints/publish" PublishCheckpoints => Vec<crate::Hash>, BRIEF;
    "checkpoints/list" ListCheckpoints => Vec<crate::Hash>, BRIEF;
    "peer/hold" Hold => Holder, LENGTHY;
    "peer/collect" Collect => (), BRIEF;
    "peer/standing" GetStanding => Standing, Duration::from_secs(1);
    "peer/log" GetLog => Log, BRIEF;
}
