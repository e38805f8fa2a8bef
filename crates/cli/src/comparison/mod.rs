//! A comparison in three steps: a [`ComparisonPlan`] is simulated, and what was [`Simulated`] is
//! judged, which gives [`Results`].

mod carry_over;
mod outdated;
mod plan;
mod results;
mod search;
mod selection;
mod simulated;

pub use crate::missing_run::MissingRun;
pub use outdated::Withdrawn;
pub use plan::ComparisonPlan;
pub use results::{Results, RunResult};
pub use search::{find_run_folders, find_runs};
pub(crate) use selection::RunsOfSide;
pub use simulated::Simulated;
