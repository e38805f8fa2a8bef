//! The fluid and the sampled engine, as far as they are more than the model in `fabric-fluid`.
//!
//! [`run()`] simulates an experiment with the engine that its settings name. A sampled run has these steps:
//!
//! 1. The `fluid_pass` runs the fluid model from start to end, and fills the run folder's tables. On the
//!    way it makes a `survey` of what happened when, and keeps some `restart_points`.
//! 2. The `choice` spends a budget of packets on the `candidates`: the times that decide the figures, and
//!    some at random.
//! 3. For each such time the `sampler` runs the fluid model again from a restart point, and hands over.
//!    The `window` then has packets. It is a pure function of the experiment and the hand-over, so any
//!    [`WindowExecutor`] can do it.
//! 4. Both engines have now moved the same load from the same state. `combine` compares their `progress`,
//!    and gives each figure a correction and an interval, which go into the run's summary.
//! 5. If a requirement's interval holds its limit, steps 2 to 4 are done once more for that requirement.
//!
//! Every decision follows from counted work, so the result depends on neither the cores nor the clock.

mod candidates;
mod choice;
mod combine;
mod cores;
mod error;
mod fluid_pass;
mod parts;
mod progress;
mod restart_points;
mod run;
mod sample;
mod sampler;
mod saved_samples;
mod span;
mod survey;
mod window;

pub use error::Error;
pub use run::{Simulation, check_engine, run, useful_threads};
pub use window::{WindowExecutor, WindowResult, WindowTask};
