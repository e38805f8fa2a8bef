//! Many runs towards one answer. The `fabric-bench` library is the public face of this crate.
//!
//! - A [`PreparedRun`] simulates one scheme and seed into a folder.
//! - The [`Scheduler`] does many of those on this machine. It shares the cores between them, reports
//!   [`Progress`] and stops when it is told to.
//! - A [`Job`] is one run's inputs, complete, with a key that says whether it has been done before.
//!   A [`Planner`] makes many from one scenario.
//! - A [`Runner`] turns a [`Batch`] of jobs into results, and does no job twice. It is either a
//!   [`LocalRunner`], which uses the scheduler, or a cluster's client.
//! - A [`sweep`] is one batch, over the values of some [`Axis`].
//! - [`do_reruns`] repeats runs with something taken away, to show why they missed a requirement.
//! - [`changes`] says what a search may change in a scenario, and what it should try next.
//! - [`advise`] is a search, which chooses each batch from the results of the last. [`tune`] and
//!   [`buffer`] are special cases of it. [`SearchRuns`] collects a search's runs.

pub mod advise;
mod before_after;
pub mod buffer;
mod busiest_link;
mod certain_miss;
pub mod changes;
mod cores;
mod designs;
pub mod earlier_estimates;
mod error;
mod execute;
mod files;
mod job;
mod local;
mod outcome;
mod plan_file;
mod planner;
mod progress;
mod question;
mod recovery;
mod remake;
pub mod reports;
mod reruns;
mod runner;
mod scenario_text;
mod scheduler;
mod search_runs;
mod search_state;
mod so_far;
pub mod stored;
pub mod sweep;
mod text;
pub mod tune;
mod values;
mod weak_points;

pub use before_after::compared_runs;
pub use busiest_link::BusiestLink;
pub use cores::usable_cores;
pub use designs::DesignPlan;
pub use error::Error;
pub use execute::{MeasuredRun, PreparedRun};
pub use fabric_explain::Reruns;
pub use fabric_scenario::{RunSettings, too_deep_at};
pub use fabric_verdict::{BUILD, MEASURING, encoded_analysis};
pub use files::{read_small_text, read_small_toml};
pub use job::{InputFile, Job, JobFactory, Key};
pub use local::{LocalRunner, Retention};
pub use outcome::{Outcome, failed_schemes};
pub use plan_file::{Plan, PlanFile, planned_beside};
pub use planner::{Overrides, Planner, Seeds};
pub use progress::{BatchControl, Progress, RunCounts, RunProgress, RunStage, SearchProgress};
pub use question::Question;
pub use recovery::{Recovery, ensure_resumable, other_input};
pub use remake::{RemadeFolder, remake};
pub use reruns::{Effort, RerunOutcome, RunInquiries, do_reruns};
pub use runner::{Batch, BatchManifest, JobEntry, Runner};
pub use scenario_text::ScenarioText;
pub use scheduler::{EarlyAnalyses, PlannedRun, Scheduler, Subprocesses};
pub use search_runs::SearchRuns;
pub use search_state::SearchKind;
pub use so_far::{BatchPace, Tracker};
pub use values::{Axis, Range, Values};
pub use weak_points::WeakPoint;

use text::{name_seeds, text_table};
