//! What a worker and the process that does one of its runs tell each other.

use std::path::PathBuf;
use std::time::Duration;

use fabric_study::{BUILD, MEASURING};
use serde::{Deserialize, Serialize};

use crate::api::{JobSpec, PROTOCOL, Role};
use crate::error::{Error, Kind};
use crate::{AttemptId, Cause, ClusterFile, RunResult};

pub(super) const TASK: &str = "task.json";
pub(super) const BUNDLE: &str = "bundle.tar";

/// It holds the token, so it is a secret.
#[derive(Serialize, Deserialize)]
pub(super) struct Task {
    pub cluster: ClusterFile,
    pub attempt: AttemptId,
    pub role: Role,
    /// What people call the worker.
    pub worker: String,
    pub job: JobSpec,
    /// Holds the job's files, named by their hashes.
    pub inputs: PathBuf,
    /// The cores that it begins with.
    pub threads: usize,
    /// The most that it may come to have.
    pub max_threads: usize,
    /// Whether an earlier process of this attempt lacked memory.
    #[serde(default)]
    pub lacked_memory: bool,
    /// For a follower, the size of a gang in which it could not hold its partition of this run, or 0.
    #[serde(default)]
    pub too_few: usize,
}

/// What a worker tells a process that has begun, as one line of JSON.
#[derive(Serialize, Deserialize)]
pub(crate) enum Instruction {
    /// Do the task in the folder of this name, which is beside the last.
    Next(String),
    /// Use so many more cores.
    Cores(usize),
    /// The worker has no work for so many cores, which a helper's spans may use until it says otherwise.
    Idle(usize),
    /// Store a checkpoint, and end. A follower asks its leader to.
    HandOn,
    /// Whether its turn is over. A helper then begins no window, and gives its cores back as they come free. A sampled run
    /// is handed on once none of its windows is under way. A follower tells its leader.
    EndTurn(bool),
    /// The cluster has these servers now.
    Servers(ClusterFile),
}

/// One line of JSON.
#[derive(Serialize, Deserialize)]
pub(crate) enum Report {
    /// Its first line, which has its [`identity`].
    Began(String),
    /// It has use for only so many cores `now`, and could use so many if it were given more.
    Threads {
        now: usize,
        useful: usize,
    },
    /// It has no more use for so many of its cores.
    Freed(usize),
    /// It is a helper whose spans deserve so many more cores. With `None` it has no spans, and no use for idle cores either.
    SpansLack(Option<usize>),
    /// Its run is sampled, and so needs less memory on fewer cores. It says so before it has taken much.
    IsSampled,
    /// It leads a sampled run, which can use any cores that come free.
    WindowsBegin,
    /// That run needs no more windows. It ends, or goes on with packets.
    WindowsEnd,
    /// It holds a partition of a split run, which mostly waits for the other workers. If that counted
    /// as a busy core, one split run could stop all other work for as long as it took.
    MostlyWaiting,
    /// Its split run has only so many workers.
    PartialGang(usize),
    /// One of them keeps asking for the run to be handed on, either `at_once` or when it has had its turn.
    FollowerLeaves {
        at_once: bool,
    },
    SoFar(Box<fabric_records::SoFar>),
    /// The share of the run that is done.
    Share(f64),
    /// It has taken a checkpoint, or a server has got one.
    Checkpointed {
        /// About how long its newest checkpoint would take to reach another worker.
        transfer_time: Duration,
        /// Whether a server has that one.
        is_stored: bool,
    },
    /// Its scenario allows no checkpoints.
    NoCheckpoints,
    /// It takes no more checkpoints, although it may have long to go, as when it tests cycles of pauses.
    PastCheckpoints,
    /// It was told to stop, and the servers have its last checkpoint, if it has any.
    HandedOn,
    /// It was told to stop, but no server has taken its last checkpoint. That is still in its folder.
    StoppedUnsaved,
    /// Something for the worker's log.
    Note(String),
    Done {
        result: Box<RunResult>,
        /// Whether it waits for another task instead of ending.
        is_staying: bool,
    },
    Failed(Cause, String),
}

/// All that a worker and its processes must have in common.
pub(super) fn identity() -> String {
    format!("{BUILD} {MEASURING} {PROTOCOL}")
}

/// Why an attempt has no result.
pub(crate) struct AttemptFailure(pub Cause, pub String);

impl From<Error> for AttemptFailure {
    fn from(error: Error) -> Self {
        let cause = match error.kind {
            Kind::Unauthorized | Kind::OtherBuild => Cause::Released,
            kind if kind.is_client_error() => Cause::InvalidScenario,
            Kind::DiskFull | Kind::Local => Cause::WorkerFault,
            Kind::MissingFile => Cause::MissingInput,
            _ => Cause::Crashed,
        };
        Self(cause, error.message)
    }
}
