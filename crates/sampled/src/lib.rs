//! The fluid and the sampled engine, as far as they are more than the model in `fabric-fluid`.
//!
//! [`run()`] simulates an experiment with the engine that its settings name. A sampled run has these steps:
//!
//! 1. The `fluid_pass` runs the fluid model from start to end, and fills the run folder's tables. On the
//!    way it makes a `survey` of what happened when, and keeps some `restart_points`.
//! 2. A `budget` of packets is spent on windows. The `early` ones are at the faults, or are drawn while the pass runs. The
//!    `choice` spends the rest on the `candidates`, which are the times that decide the figures.
//! 3. The `sampler` starts a `task` for each window. That runs the fluid model again from a restart point, and hands
//!    over. The `window` then has packets. A task is a pure function, so any [`WindowExecutor`] can do it.
//! 4. Both engines have now moved the same load from the same state. `combine` compares their `progress`,
//!    and gives each figure a correction and an interval, which go into the run's summary.
//!    Loads that are cheap enough also have a `solo`, which runs beside the pass.
//! 5. If a requirement's interval holds its limit, steps 2 to 4 are done once more for that requirement.
//!    Lossy drops in a window, and a few reads that are still unsure, are checked from the start of the run, if that is cheap.
//! 6. The `gaps` say what packets can do that neither the pass nor the windows rule out. A fluid run has them too.
//! 7. If it is still unsure whether the run passes, an `exact` run replaces it, if that is not too much work.
//!    If the pass shows that no windows could make it sure, this step comes straight after the first.
//!
//! A run with `full_coverage` has long spans in place of windows, and takes all its tables from them.
//!
//! Every decision follows from counted work, so the result depends on neither the cores nor the clock.

mod budget;
mod candidates;
mod choice;
mod combine;
mod cost;
mod early;
mod effort;
mod error;
mod exact;
mod fluid_pass;
mod full_coverage;
mod gaps;
mod packed_state;
mod parts;
mod progress;
mod restart_points;
mod run;
mod sample;
mod sampler;
mod share_done;
mod solo;
mod span;
mod survey;
mod task;
mod thinning;
mod timeouts;
mod triggers;
mod waits;
mod window;
mod work_left;

pub use cost::Cost;
pub use error::Error;
pub use gaps::inputs::Inputs;
pub use packed_state::PackedState;
pub use run::{Simulation, check_engine, run, run_as_large, useful_threads};
pub use sample::Sample;
pub use task::{WindowExecutor, WindowTask};
