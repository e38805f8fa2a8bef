//! Many runs towards one answer.
//!
//! - A [`Job`] is one run's inputs, complete, with a key that says whether it has been done before.
//!   A [`Planner`] makes many from one scenario, and [`PreparedRun`] runs one into a folder.
//! - A [`Runner`] turns a [`Batch`] of jobs into results: [`LocalRunner`] on this machine, whose cores
//!   [`cores`] shares out, or a cluster's client.
//! - A [`sweep`] is one batch, over the values of some [`Axis`].
//! - [`tune`] and [`buffer`] are searches. They choose each of their [`SearchRuns`] from the last.

pub mod buffer;
pub mod cores;
mod error;
mod execute;
mod files;
mod job;
mod local;
mod planner;
mod progress_file;
mod recovery;
mod runner;
mod search_runs;
pub mod sweep;
mod text;
pub mod tune;
mod values;

pub use error::Error;
pub use execute::{MeasuredRun, PreparedRun};
pub use files::read_small_text;
pub use job::{BUILD, InputFile, Job, JobFactory, Key};
pub use local::{LocalRunner, Retention};
pub use planner::{Overrides, Planner, Seeds};
pub use progress_file::ProgressFile;
pub use recovery::Recovery;
pub use runner::{Batch, BatchControl, BatchManifest, JobEntry, Outcome, RunCounts, Runner};
pub use search_runs::SearchRuns;
pub use values::{Axis, Range, Values};

use text::{name_seeds, text_table};
