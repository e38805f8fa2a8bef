//! The HTTP API. Each request is a [`Call`]: a POST of JSON, answered with JSON. Only files travel
//! otherwise, by `PUT` and `GET` on `/api/files/<hash>`.

mod peers;
mod splits;
mod users;
mod workers;

use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub(crate) use peers::*;
pub use splits::*;
pub use users::*;
pub use workers::*;

/// The version of the requests, answers and records. Raise it when one side would misread the other.
/// Commit 578639dc and earlier ones give none.
pub const PROTOCOL: u32 = 11;

/// The largest JSON request.
pub const MAX_REQUEST_BYTES: usize = 8 << 20;
/// The largest input file or packed run folder.
pub const MAX_FILE_BYTES: u64 = 32 << 30;
/// A file up to this size is sent with the request that needs it, which spares a round trip.
pub(crate) const MAX_INLINE_BYTES: u64 = 256 << 10;
/// The largest summary, or text of a scenario in a request. See [`JobSpec::shared`] for longer ones.
pub const MAX_TEXT_BYTES: usize = 512 << 10;
/// The longest [`Sweep::settings`].
pub const MAX_SETTINGS_BYTES: usize = 1000;
/// How much of [`JobSpec::varied`] a cluster keeps. It serves only to list and find the run.
pub(crate) const MAX_VARIED_CHARS: usize = 400;
/// The most runs that one request may name.
pub const MAX_RUNS: usize = 500;
/// The most files that one scenario may name.
pub const MAX_INPUTS: usize = 32;

pub(crate) const HEALTH: &str = "/api/health";
pub(crate) const FILES: &str = "/api/files";
/// Serves a server's own copy, without looking for a better one.
pub(crate) const OWN_FILES: &str = "/api/peer/files";

/// The header in which a request gives the answer to [`GetRevision`].
pub(crate) const AS_OF: &str = "as-of-revision";

/// The headers in which this program gives its [`PROTOCOL`] and its [`fabric_study::MEASURING`].
/// A request without them is taken to be of the server's own.
pub(crate) const PROTOCOL_HEADER: &str = "fabric-protocol";
pub(crate) const MEASURING_HEADER: &str = "fabric-measuring";

/// For requests that copy no files.
const SHORT_DEADLINE: Duration = Duration::from_secs(20);
/// For requests that copy files, or the figures of many runs. A server that stops is noticed long
/// before: see `ServerClient::with_health_checks`.
pub(crate) const LONG_DEADLINE: Duration = Duration::from_secs(3600);

/// A request. Making one twice does no harm, so a caller that gets no answer asks another server.
pub trait Call: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Where to post it.
    const PATH: &str;
    /// How long one server gets.
    const DEADLINE: Duration;
    /// Whether it could undo what was asked for after it, if a pause or a partition held it up until
    /// its caller had gone on. It then gives the cluster's revision when it was sent.
    const IS_DATED: bool = false;
    /// Whether it only reads, and may rightly take long. It is then made again while it is unanswered, since
    /// its connection may have gone silent.
    const IS_HEDGED: bool = false;
    /// The answer.
    type Reply: Serialize + DeserializeOwned + Send + 'static;
}

/// Names a request, and is the same in every try of it. A try that arrives late is then known to
/// have been done. The default is a new one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestId(pub(crate) u64);

impl Default for RequestId {
    fn default() -> Self {
        let (high, low) = uuid::Uuid::new_v4().as_u64_pair();
        Self(high ^ low)
    }
}

impl RequestId {
    /// The id of a request that can be made only once for its `cause`.
    pub(crate) fn of(cause: &impl Serialize) -> Self {
        let hash = blake3::hash(&serde_json::to_vec(cause).expect("it is plain data"));
        Self(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer")))
    }
}

macro_rules! calls {
    ($($path:literal $request:ty => $reply:ty, $deadline:expr
       $(, dated: $is_dated:literal)? $(, hedged: $is_hedged:literal)?;)*) => {$(
        impl Call for $request {
            const PATH: &str = concat!("/api/", $path);
            const DEADLINE: Duration = $deadline;
            $(const IS_DATED: bool = $is_dated;)?
            $(const IS_HEDGED: bool = $is_hedged;)?
            type Reply = $reply;
        }
    )*};
}

impl<C: Call> Call for Versioned<C> {
    const PATH: &str = C::PATH;
    const DEADLINE: Duration = C::DEADLINE;
    const IS_HEDGED: bool = C::IS_HEDGED;
    type Reply = C::Reply;
}

calls! {
    "status" GetStatus => ClusterStatus, SHORT_DEADLINE;
    "revision" GetRevision => i64, SHORT_DEADLINE;
    "sweeps/submit" Submit => crate::Hash, LONG_DEADLINE;
    "sweeps/open" OpenSweep => Submitted, LONG_DEADLINE, dated: true;
    "sweeps/earlier-runs" FindEarlierRuns => Vec<crate::RunRecord>, LONG_DEADLINE;
    "sweeps/follow" Follow => SweepUpdate, SHORT_DEADLINE;
    "sweeps/list" ListSweeps => Vec<SweepStatus>, SHORT_DEADLINE;
    "sweeps/find" FindSweep => Sweep, SHORT_DEADLINE;
    "sweeps/cancel" CancelSweep => (), LONG_DEADLINE, dated: true;
    "sweeps/forget" ForgetSweep => (), SHORT_DEADLINE, dated: true;
    "runs/list" ListRuns => RunPage, LONG_DEADLINE, hedged: true;
    "runs/find" FindRun => crate::RunRecord, SHORT_DEADLINE;
    "runs/read" ReadRuns => Vec<Option<crate::RunRecord>>, LONG_DEADLINE, hedged: true;
    "runs/verify" VerifyRun => crate::RunRecord, LONG_DEADLINE;
    "runs/save" SaveRun => crate::RunRecord, LONG_DEADLINE, dated: true;
    "runs/delete" DeleteRuns => usize, LONG_DEADLINE, dated: true;
    "workers/join" Join => crate::WorkerId, SHORT_DEADLINE;
    // Two servers can fail to answer, and the third still be in time for the lease.
    "workers/heartbeat" Heartbeat => Vec<crate::AttemptId>, Duration::from_millis(2500);
    "workers/claim" Claim => Option<Assignment>, SHORT_DEADLINE;
    "workers/heirs" AwaitHeirs => Vec<crate::AttemptId>, SHORT_DEADLINE;
    "workers/inherit" Inherit => bool, SHORT_DEADLINE;
    "workers/commit" Commit => (), LONG_DEADLINE;
    "workers/deliver" Deliver => (), LONG_DEADLINE;
    "workers/interrupt" Interrupt => (), SHORT_DEADLINE;
    "workers/leave" Leave => (), SHORT_DEADLINE;
    "musters/invite" Invite => usize, Duration::from_millis(2500);
    "musters/offer" OfferWindows => usize, Duration::from_millis(2500);
    "musters/close" CloseRendezvous => (), Duration::from_secs(1);
    "checkpoints/put" PutBlob => (), Duration::from_secs(120);
    "checkpoints/get" GetBlob => Blob, Duration::from_secs(120);
    "checkpoints/publish" PublishCheckpoints => Option<Vec<crate::Hash>>, SHORT_DEADLINE;
    "checkpoints/list" ListCheckpoints => Vec<crate::Hash>, SHORT_DEADLINE;
    "peer/hold" StoreCopies => CopyLocation, LONG_DEADLINE;
    "peer/find" FindFiles => Vec<crate::Hash>, SHORT_DEADLINE;
    "peer/earlier" FindEarlierResults => Vec<Option<Fingerprint>>, SHORT_DEADLINE;
    "peer/collect" CollectGarbage => (), SHORT_DEADLINE;
    "peer/unsound" ListUnsound => std::collections::BTreeSet<crate::Hash>, Duration::from_secs(2);
    "peer/members" ShareMembers => crate::members::Members, Duration::from_secs(2);
    "servers/init" Init => (), SHORT_DEADLINE;
    "servers/blank" IsBlank => bool, SHORT_DEADLINE;
    "peer/token" ChangeToken => (), Duration::from_secs(10);
    "servers/change" ChangeMembers => crate::members::Members, SHORT_DEADLINE;
    "peer/certificates" HandCertificates => (), Duration::from_secs(5);
    "peer/status" GetPeerStatus => PeerStatus, Duration::from_secs(1);
}
