//! Measures runs from their records, and compares schemes side by side.
//!
//! [`measure`] turns run folders into numbers with [`units`]. A [`Comparison`] holds those numbers
//! for each scheme, with a [`Verdict`] and what [`explain`] found in each run. It renders them as a
//! table, plain answers or a page. `docs/metrics.md` defines every figure.

mod comparable;
mod comparison;
pub mod explain;
mod judge;
pub mod measure;
mod metrics;
mod out_of_reach;
mod page;
mod phrases;
mod render;
mod samples;
mod setup;
mod timeline;
pub mod units;
pub mod verdict;

pub use comparable::comparable_groups;
pub use comparison::{Column, Comparison, Seed, SetupOf};
pub use fabric_scenario::{Better, Metric, Requirement, Unit};
pub use metrics::{Figure, Metrics, show};
pub use page::{Sweep, SweepRun};
pub use phrases::counted;
pub use render::nccl_tests;
pub use samples::Samples;
pub use setup::Setup;
pub use verdict::{Trial, Verdict};
