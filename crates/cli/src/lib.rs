//! Compares congestion-control schemes on a simulated lossless (PFC) RDMA fabric, packet by packet.
//!
//! ```
//! use fabric_bench::{Options, Scenario};
//! let scenario: Scenario = r#"topology = { kind = "star", hosts = 9 }
//!     reads = [{ servers = 8, clients = 1, bytes = "256KiB" }]"#.parse()?;
//! let results = scenario.with_schemes(["dcqcn", "hpcc"])?.compare(&Options::new().seeds(3))?;
//! println!("{}", results.verdict().sentences.join(" "));
//! # assert_eq!((results.verdict().schemes.len(), results.runs().len()), (2, 6));
//! # Ok::<(), fabric_bench::Error>(())
//! ```
//!
//! The `fabric-bench` command is a client of this library, so both give the same digests, folders
//! and messages. `docs/library.md` is a longer introduction, and `examples/` has whole programs.
//!
//! | To | Use | Which gives |
//! |---|---|---|
//! | say what to simulate | [`Scenario`], [`ScenarioBuilder`] | |
//! | say how and where: seeds, threads, a folder, a cluster | [`Options`] | |
//! | follow and stop the runs | [`Options::on_progress`], [`CancellationToken`] | [`Progress`] |
//! | compare schemes | [`Scenario::compare`], or in steps [`ComparisonPlan`] | [`Results`] |
//! | read a results folder | [`Results::open`] | [`Results`] |
//! | see what runs have done so far | [`so_far()`] | [`RunSoFar`] |
//! | compare before with after | [`compare`] | [`Compared`] |
//! | vary settings | [`Sweep`] | [`SweepResults`] |
//! | find the cheapest change that meets the requirements | [`search::Search::advice`] | [`search::Advised`] |
//! | tune schemes, or size the buffer | [`search::Search`] | [`search::Tuned`], [`search::BufferSizes`] |
//!
//! The library leaves the process to its caller. It does not print, handle signals, exit, change the
//! working directory, choose an allocator or configure rayon's global thread pool. Every call blocks
//! until its runs have ended, and several threads may make calls at once.

mod backend;
mod before_after;
mod cancel;
#[cfg_attr(not(feature = "cluster"), path = "no_cluster.rs")]
mod cluster;
#[cfg(all(feature = "command", not(doc)))]
pub mod command;
mod comparison;
mod conformance;
mod error;
mod missing_run;
mod options;
mod output;
mod scenario;
pub mod search;
mod so_far;
mod sweep;

// The command's modules name the library as its other clients do, and each other as `crate::...`.
#[cfg(all(feature = "command", not(doc)))]
extern crate self as fabric_bench;
#[cfg(all(feature = "command", not(doc)))]
use command::*;

pub use before_after::{Compared, Operand, compare};
pub use cancel::CancellationToken;
#[cfg(feature = "cluster")]
pub use cluster::fetch_runs;
pub use comparison::{
    ComparisonPlan, MissingRun, Results, RunResult, Simulated, Withdrawn, find_run_folders,
    find_runs,
};
pub use conformance::{ConformanceCheck, check_conformance};
pub use error::{Error, Result};
pub use options::{Checkpointing, Options, Processes};
pub use scenario::{Scenario, ScenarioBuilder};
pub use so_far::{RunSoFar, so_far};
pub use sweep::{Sweep, SweepHandle, SweepPlan, SweepResults, SweepRun, SweepStatus};

pub use fabric_measure::{Description, Metric, MetricKey, Metrics, Requirement};
pub use fabric_records::{CertainMiss, LoadSoFar, Run, SoFar, Status, Summary, Work};
pub use fabric_scenario::{Error as ScenarioError, SeedCount};
pub use fabric_study::sweep::PointVerdict;
pub use fabric_study::{Axis, BUILD, Progress, RunCounts, RunProgress, RunStage};
pub use fabric_verdict as verdict;
pub use fabric_verdict::Verdict;

/// The rows of a run's tables, for [`RunResult::rows`]. `docs/records.md` describes every column.
pub mod tables {
    pub use fabric_records::{
        BackoffRow, CollectiveRow, DeliveryRow, DropCause, DropRow, FaultRow, IncastRow,
        LossTotalRow, MessageRow, MoveRow, NodeRow, Outcome, PathRow, PauseRow, PortPriorityRow,
        PortRow, QpTraceRow, QueueRow, Real, Row, SlowdownRow, TABLES, Tier, TransferRow, TrimRow,
        WatchdogRow, XoffRow,
    };
}

/// The code in `docs/library.md` is compiled and run with the doctests.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/library.md")]
struct Guide;
