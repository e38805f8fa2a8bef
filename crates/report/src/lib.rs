//! Measures runs from their records, and compares schemes side by side.
//!
//! A [`Comparison`] reads each run once, and joins the parts below.
//! `docs/metrics.md` defines every figure, and `docs/verdict.md` the rules.
//!
//! | Part | Gives |
//! |---|---|
//! | `page` | `report.html`, and the pages of a [`Sweep`] and of advice |
//! | [`advice`] | what `advise` found, as data and as text |
//! | `render` | tables and sentences, for the terminal and the page |
//! | `judge` | the verdict with its assumptions, and the pauses and messages behind each shortfall |
//! | [`verdict`] | which scheme to choose, and how sure that is, from [`Metrics`] alone |
//! | [`Counters`] | results under the names of the counters that operators watch |
//! | `timeline` | one run over time, cut down for plots |
//! | [`explain`] | where pauses began, what the slowest messages met, and why requirements were missed |
//! | [`measure`] | numbers with [`units`], and exact statistics of [`Samples`] |
//!
//! [`comparable_groups`] says which runs may share a comparison at all.

pub mod advice;
mod collective_choices;
mod comparable;
mod comparison;
mod counters;
mod description;
pub mod explain;
mod judge;
pub mod measure;
mod metrics;
mod page;
mod phrases;
mod provenance;
mod render;
mod samples;
mod setup;
mod timeline;
pub mod units;
mod vendor_headroom;
pub mod verdict;

pub use collective_choices::collective_choices;
pub use comparable::{comparable_groups, has_fabric_and_load, latest_run};
pub use comparison::{AnalysedRun, Comparison, SetupOf, Variant};
pub use counters::{CounterTotal, Counters};
pub use description::Description;
pub use fabric_scenario::{Better, Metric, MetricKey, Requirement, Unit};
pub use metrics::{Figure, Metrics, show};
pub use page::{Sweep, SweepRun, SweepSummary, headline_of_page, theme};
pub use phrases::counted;
pub use provenance::{LostPieces, Provenance, Provenances, maximum_note, with_note};
pub use render::buffer::{HeadroomTable, buffer_division, buffer_sentences};
pub use render::nccl_tests;
pub use render::text::{WIDTH as TERMINAL_WIDTH, clipped};
pub use samples::Samples;
pub use setup::{Setup, stated_requirements, unless_read_failed};
pub use vendor_headroom::vendor_headroom;
pub use verdict::{RunResult, Verdict};
