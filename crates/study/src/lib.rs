//! Many runs towards one answer.
//!
//! - A [`Job`] is one run's inputs, complete, with a key that says whether it has been done before.
//!   A [`Planner`] makes many from one scenario, and [`Ready`] runs one into a folder.
//! - A [`Runner`] turns a [`Batch`] of jobs into results: [`Local`] on this machine, whose cores
//!   [`lanes`] shares out, or a cluster's client.
//! - A [`sweep`] is one batch, over the values of some [`Axis`].
//! - [`tune`] and [`buffer`] are searches. They choose each of their [`Rounds`] from the last.

pub mod buffer;
mod error;
mod execute;
mod files;
mod gauge;
mod job;
pub mod lanes;
mod local;
mod planner;
mod recovery;
mod rounds;
mod runner;
pub mod sweep;
mod text;
pub mod tune;
mod values;

pub use error::Error;
pub use execute::{Measured, Ready};
pub use files::read_small_text;
pub use gauge::Gauge;
pub use job::{Attachment, BUILD, Job, JobMaker, Key};
pub use local::{Keep, Local};
pub use planner::{Changes, Planner, Seeds};
pub use recovery::Recovery;
pub use rounds::Rounds;
pub use runner::{Batch, BatchWatch, JobOutline, Outcome, Outline, Progress, Runner};
pub use values::{Axis, Range, Values};

use text::{name_seeds, text_table};
