//! Numbers with units, from a run's records. Nothing here decides how they are shown.

mod backgrounds;
pub(crate) mod by_load;
mod congestion;
mod detours;
pub(crate) mod flows;
mod host_groups;
mod incast;
mod jobs;
mod lost_pieces;
mod operations;
mod pause_history;
mod paused_paths;
mod paused_share;
mod throughput;
mod traffic;
mod training;
mod worst;

use fabric_records::{Error, MessageRow, NodeRow, Outcome, Run, Status, Summary};

pub(crate) use backgrounds::Backgrounds;
pub use congestion::{Congestion, LimitReached, PeakBuffer, lossless_queues_at_limit};
pub(crate) use host_groups::HostGroups;
pub(crate) use incast::{
    JainSums, MIN_INCAST_SOURCES, NO_SHARE, for_each_listed_incast, share, throughput,
};
pub(crate) use jobs::{BINS, IterationTimeline, Lane, Step, StepSample};
pub use jobs::{CriticalPath, JobIterations, MeanIteration, PathPart, RankTimes};
pub(crate) use lost_pieces::note_lost_pieces;
pub(crate) use operations::Loads;
pub(crate) use paused_share::paused_shares;
pub use throughput::Throughput;
pub(crate) use traffic::slowdown;
pub use traffic::{Collective, Series, SizeClass, Traffic};
pub(crate) use training::{FirstRanks, blocking_checkpoints, compute_between, needs_scenario};

/// Whether a run lasted to write its records, as a deadlocked one does and an interrupted one does
/// not. The zeros of a run without them mean "unknown", so it must not be measured.
pub fn has_records(run: &Run) -> Result<bool, Error> {
    Ok(match run.summary.status {
        Status::Finished => true,
        Status::Incomplete if run.summary.reason.as_deref() == Some(Summary::INTERRUPTED) => false,
        Status::Incomplete => run.rows::<NodeRow>()?.next().transpose()?.is_some(),
    })
}

/// The time from a message's start to `end_ns`, or `None` if it counts as infinitely slow.
fn elapsed_ns(message: &MessageRow, end_ns: Option<u64>) -> Option<u64> {
    let elapsed_ns = end_ns?.saturating_sub(message.start_ns?);
    (message.outcome == Outcome::Delivered).then_some(elapsed_ns)
}

/// When a message was delivered, unless its sender was never told so.
pub(crate) fn delivered_ns(message: &MessageRow) -> Option<u64> {
    message.delivered_ns.filter(|_| message.outcome == Outcome::Delivered)
}

/// How many deadlocks a run had: those that a watchdog reported, or else the one that ended it.
pub(crate) fn deadlocks(run: &Summary) -> u64 {
    run.watchdog.deadlocks.max((run.reason.as_deref() == Some("deadlock")).into())
}
