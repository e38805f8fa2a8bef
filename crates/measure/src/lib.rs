//! Measures a run from its records. `docs/metrics.md` defines every figure.
//!
//! | Part | Gives |
//! |---|---|
//! | [`Metrics`] | a run's figures by name, with the [`Provenance`] of each |
//! | [`Traffic`], [`Congestion`], [`JobIterations`] | how the load fared, and what that did to the fabric |
//! | [`Counters`] | results under the names of the counters that operators watch |
//! | [`timeline`] | one run over time, cut down for plots |
//! | [`Setup`], [`Description`], [`comparable_groups`] | what a run was given, and which runs may be compared |
//! | [`units`], [`phrases`], [`text`] | the numbers and words that the crates above write with |

mod backgrounds;
pub mod buffer;
pub mod by_load;
pub mod collective_choices;
mod comparable;
mod congestion;
mod corrections;
mod counters;
mod description;
mod detours;
pub mod estimates;
pub mod flows;
mod host_groups;
mod incast;
mod jobs;
mod latest;
mod loads;
mod lost_operations;
mod mark;
pub mod metrics;
mod operation_intervals;
mod operations;
mod part;
mod pause_calendar;
mod pause_history;
mod paused_paths;
mod paused_queues;
mod paused_share;
pub mod phrases;
mod provenance;
pub mod samples;
mod setup;
mod shortest_paths;
mod slowdowns;
pub mod text;
mod throughput;
pub mod timeline;
mod traffic;
mod training;
pub mod units;
mod vendor_headroom;
mod worst;

use fabric_records::{Error, MessageRow, NodeRow, Outcome, Run, Status, Summary};

pub use backgrounds::Backgrounds;
pub use buffer::{HeadroomTable, buffer_division, buffer_sentences, buffer_sizes};
pub use collective_choices::collective_choices;
pub use comparable::{
    comparable_groups, comparable_groups_led_by, has_fabric_and_load, settings_of,
};
pub use congestion::{Congestion, LimitReached, PeakBuffer, lossless_queues_at_limit};
pub use counters::{CounterTotal, Counters};
pub use description::Description;
pub use fabric_scenario::{Better, Metric, MetricKey, Requirement, Unit};
pub use host_groups::HostGroups;
pub use incast::{
    JainSums, ListedIncast, MIN_INCAST_SOURCES, NO_SHARE, SmallMessages, for_each_incast_by_class,
    share, throughput,
};
pub use jobs::{BINS, IterationTimeline, Lane, Step, StepSample};
pub use jobs::{CriticalPath, JobIterations, MeanIteration, PathPart, RankTimes};
pub use latest::latest_run;
pub use loads::Loads;
pub use mark::RequirementStatus;
pub use metrics::{Metrics, show};
pub use part::Part;
pub use paused_share::paused_shares;
pub use provenance::Figure;
pub use provenance::{Provenance, Provenances, maximum_note, note_queues_at_limit, with_note};
pub use samples::Samples;
pub use setup::{Setup, load_scenario, stated_requirements, unless_read_failed};
pub use slowdowns::SizeClass;
pub use slowdowns::slowdown;
pub use throughput::Throughput;
pub use traffic::{Collective, Series, Traffic, bus_bandwidth};
pub use training::{FirstRanks, blocking_checkpoints, compute_between, needs_scenario};
pub use vendor_headroom::vendor_headroom;

/// The identity of the code that simulates, which a run has as its [`Summary::build`].
pub const BUILD: &str = env!("FABRIC_BUILD");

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
pub fn delivered_ns(message: &MessageRow) -> Option<u64> {
    message.delivered_ns.filter(|_| message.outcome == Outcome::Delivered)
}

/// How many deadlocks a run had: those that a watchdog reported, or else the one that ended it.
pub fn deadlocks(run: &Summary) -> u64 {
    run.watchdog.deadlocks.max((run.reason.as_deref() == Some("deadlock")).into())
}
