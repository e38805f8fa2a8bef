//! Turns measured numbers into text. [`scorecard`] and [`answers`](mod@answers) say what is shown;
//! the terminal and the page only lay it out.

mod alerts;
pub mod answers;
pub mod backoffs;
mod brief;
pub mod differences;
pub mod ended;
mod iterations;
mod nccl_tests;
mod rows;
pub mod scorecard;
mod seams;
pub mod so_far;
mod terminal;

pub use alerts::alerts;
pub use brief::brief;
pub use brief::schemes::{backoff_cell, overflow_cell};
pub use nccl_tests::{compared as collectives, nccl_tests};
pub use terminal::{answers as answers_text, explanations, table};

/// The label of the row that follows a missed limit on the time paused, which is that of one transfer.
pub(crate) const ALL_TRAFFIC_PAUSED: &str = "time paused (of ports' busy time)";
