//! The pages. Text is laid out here, and plots are drawn by the scripts in `web/`.

mod advice;
mod appendix;
mod backoffs;
mod caveats;
mod colours;
mod counters;
mod designs;
mod differences;
mod distributions;
mod document;
mod first_screen;
mod iterations;
mod limits;
mod pause_map;
mod plots;
mod report;
mod scorecard;
mod section;
mod sheet;
mod sweep;
mod sweep_ecn;
mod sweep_page;
mod sweep_points;
pub mod theme;
mod why;

pub use advice::advice_html;
pub use designs::designs_html;
pub use differences::{differences_html, differences_markup};
pub use document::{headline_of_page, linked_to_site, prepare};
pub use report::{html, is_page_of_comparison};
pub use sweep::{Sweep, SweepRun};
pub use sweep_points::{SweepSummary, best_run_of_page};
