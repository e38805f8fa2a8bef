//! What workers ask of a cluster.

use fabric_records::SoFar;
use serde::{Deserialize, Serialize};

use super::{Blob, JobSpec, Role};
use crate::{AttemptId, Cause, Hash, RunResult, WorkerId};

/// What a worker says of itself.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct WorkerStatus {
    /// What people call it.
    pub name: String,
    /// Its machine. A run that has crashed goes to another.
    pub machine: String,
    /// Its process.
    pub pid: u32,
    /// How many cores it uses.
    pub threads: usize,
    /// How much memory its runs may use.
    #[serde(default)]
    pub memory_bytes: u64,
    /// The attempts that have come some way, and how far in tenths.
    pub progress: Vec<(AttemptId, u8)>,
    /// What its longest attempts have done so far.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub so_far: Vec<(AttemptId, SoFar)>,
    /// Why it takes no runs.
    pub trouble: Option<String>,
    /// How fast it and its runs are.
    #[serde(default)]
    pub pace: WorkerPace,
}

/// What a worker has measured. *Work* is in seconds of a core whose speed is 1.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct WorkerPace {
    /// The work that one of its cores does in a second, or 0 if that is not known.
    pub speed: f64,
    /// Its runs that could go on elsewhere.
    pub runs: Vec<RunPace>,
}

/// How an attempt is getting on.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct RunPace {
    /// The attempt.
    pub attempt: AttemptId,
    /// The cores that it has.
    pub threads: usize,
    /// The most that it could use.
    pub useful_threads: usize,
    /// The work that the run has had, in earlier attempts too.
    pub work_done: f64,
    /// The work that it still needs, once it has been measured for long enough.
    pub work_left: Option<f64>,
    /// About how long it would stand still if it moved.
    pub move_seconds: f64,
    /// Whether its process has stopped computing, as on a disk that hangs.
    pub is_stalled: bool,
    /// Whether it has no checkpoints, and so would do its work again if it moved.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub would_restart: bool,
    /// It is the same for the runs of a sweep that differ only in their seeds.
    #[serde(default)]
    pub kind: u64,
}

/// etcd holds each worker's figures so far, so their JSON may be only this long.
pub const MAX_SO_FAR_BYTES: usize = 16 << 10;

/// Returns as many of the first `figures` as fit in [`MAX_SO_FAR_BYTES`].
pub(crate) fn so_far_that_fits(mut figures: Vec<(AttemptId, SoFar)>) -> Vec<(AttemptId, SoFar)> {
    let mut bytes = 0;
    figures.retain(|it| {
        bytes += serde_json::to_vec(it).expect("it is plain data").len();
        bytes <= MAX_SO_FAR_BYTES
    });
    figures
}

/// Take a lease.
#[derive(Serialize, Deserialize)]
pub struct Join {
    /// The worker's build.
    pub build: String,
    /// The worker.
    pub status: WorkerStatus,
}

/// Keep the lease. The answer lists the attempts to drop.
#[derive(Serialize, Deserialize)]
pub struct Heartbeat {
    /// The worker.
    pub worker: WorkerId,
    /// The attempts that it is making, and how far they are in tenths.
    pub attempts: Vec<(AttemptId, u8)>,
    /// What the longest of them have done so far. It is within [`MAX_SO_FAR_BYTES`].
    #[serde(default)]
    pub so_far: Vec<(AttemptId, SoFar)>,
    /// It is no longer waiting for the answer to any claim below this one.
    pub next_claim: u64,
    /// The runs whose cores other runs have borrowed.
    #[serde(default)]
    pub lenders: Vec<Hash>,
    /// Why it takes no runs.
    pub trouble: Option<String>,
    /// How fast it and its runs are.
    #[serde(default)]
    pub pace: WorkerPace,
}

/// Ask which of a worker's attempts have [heirs](Role::Heir). The answer is empty if none has had one for a few seconds.
#[derive(Serialize, Deserialize)]
pub struct AwaitHeirs {
    /// The worker.
    pub worker: WorkerId,
    /// The attempts that it is handing on already.
    pub except: Vec<AttemptId>,
    /// Those that it cannot hand on, since no server takes their checkpoints. Their heirs are released.
    #[serde(default)]
    pub kept: Vec<AttemptId>,
}

/// Wait a few seconds for the attempt before an [heir](Role::Heir) to end. The answer is whether it has.
#[derive(Serialize, Deserialize)]
pub struct Inherit {
    /// The heir's attempt.
    pub attempt: AttemptId,
}

/// Ask for a run. The answer is `null` if none has turned up in a few seconds.
#[derive(Serialize, Deserialize)]
pub struct Claim {
    /// The worker's build.
    pub build: String,
    /// The worker.
    pub worker: WorkerId,
    /// Counts its claims.
    pub claim: u64,
    /// What it can take.
    #[serde(default)]
    pub room: Room,
}

/// What a worker can take. The default is a free core for any run.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Room {
    /// The runs that it has a part in already, other than as a helper.
    pub held: Vec<Hash>,
    /// Those of them that are split.
    pub parts: Vec<Hash>,
    /// The sampled runs whose windows have cores here that another run could have, and how many.
    pub helping: Vec<(Hash, usize)>,
    /// The sweeps whose runs have needed more memory than it has free or have just crashed on it, and the parts of runs that
    /// it cannot hold.
    pub too_large: Vec<Hash>,
    /// Those of them that would fit if other runs left, and how many bytes those must free.
    pub lacking: Vec<(Hash, u64)>,
    /// If there are any, the runs that could leave for them, and the bytes that each would free.
    pub holders: Vec<(Hash, u64)>,
    /// How many cores are free besides the first.
    pub more_cores: usize,
    /// If it has no free core, the runs whose cores another could borrow.
    pub lenders: Vec<Hash>,
    /// The runs that have lent their cores or memory, and are still here.
    pub lending: Vec<Hash>,
    /// The runs that have ended here, and whose results are on their way.
    pub ending: Vec<Hash>,
    /// Whether its last attempt crashed. It may be broken, so no run that is doing well elsewhere moves to it.
    pub has_just_crashed: bool,
}

/// A run to do.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Assignment {
    /// The attempt.
    pub attempt: AttemptId,
    /// What to run.
    pub job: JobSpec,
    /// The worker's part in it.
    pub role: Role,
    /// The run's share of the cluster's cores.
    pub threads: usize,
    /// The sweep whose turn it is.
    pub sweep: Hash,
    /// Whether somebody is waiting at a terminal for it.
    pub is_interactive: bool,
    /// The runs whose cores or memory it borrows. They are handed on unless it can share those, and ends soon.
    pub lenders: Vec<Hash>,
    /// The [work](WorkerPace) that earlier attempts are known to have done.
    pub work_done: f64,
}

/// Make an attempt's result the run's. Its bundle has been uploaded.
#[derive(Serialize, Deserialize)]
pub struct Commit {
    /// The attempt.
    pub attempt: AttemptId,
    /// Its result.
    pub result: RunResult,
}

/// Do as [`Commit`], with a bundle that is small enough to go with the request.
#[derive(Serialize, Deserialize)]
pub struct Deliver {
    /// The commit.
    pub commit: Commit,
    /// The contents of its result's bundle.
    pub bundle: Blob,
}

/// An attempt has ended without a result.
#[derive(Serialize, Deserialize)]
pub struct Interrupt {
    /// The attempt.
    pub attempt: AttemptId,
    /// What ended it.
    pub cause: Cause,
    /// The same in words.
    pub reason: String,
    /// How many workers a split run had, if those were fewer than it asks for.
    #[serde(default)]
    pub partial_gang: Option<usize>,
}

/// Give back the lease, and every run.
#[derive(Serialize, Deserialize)]
pub struct Leave {
    /// The worker.
    pub worker: WorkerId,
}
