//! How long a run is expected to take on one core. No result depends on it.
//!
//! The costs were fitted to runs of a release build. Journals 1143 and 1343 have their errors.

use fabric_model::settings::Engine;
use fabric_model::{Census, Experiment};

use crate::budget::Budget;
use crate::effort::PassEffort;

const SECONDS_PER_DATA_TRANSMISSION: f64 = 65e-9;
const SECONDS_PER_ACK_TRANSMISSION: f64 = 110e-9;
const SECONDS_PER_MESSAGE: f64 = 3.5e-6;
const SECONDS_PER_QUEUE_PAIR: f64 = 10e-6;
const SECONDS_PER_PORT: f64 = 4e-6;

/// The packet engine's state outgrows the caches at about this many QPs, and its work then takes twice as long.
const QUEUE_PAIRS_IN_CACHE: f64 = 1e6;

/// What each unit of a [window's work](Budget::work_of_window) takes, with its replay and its warm-up.
const SECONDS_PER_WINDOW_WORK: f64 = 170e-9;

/// A run that cannot look back has solos, and windows for the first of each kind of event, on top of its default budget.
/// They take this many times that budget.
const BUDGETS_ON_TOP: f64 = 2.0;

/// The seconds that one core takes for a run.
#[derive(Debug, Clone, Copy)]
pub struct Cost {
    /// The engine that will really simulate it. A small sampled run has packets throughout.
    pub engine: Engine,
    /// The part for its packets, which in a sampled run are those of its windows.
    pub of_packets: f64,
    /// The part for its fluid pass.
    pub of_pass: f64,
}

impl Cost {
    /// Estimates the cost of `experiment`, whose `census` goes up to its stop.
    pub fn of(experiment: &Experiment, census: &Census) -> Self {
        let (engine, of_packets) = match Budget::of(experiment) {
            Some(budget) => (Engine::Sampled, seconds_of_windows(budget)),
            None if experiment.fabric.settings.engine == Engine::Fluid => (Engine::Fluid, 0.0),
            None => {
                let of_packets = seconds_with_packets(experiment, census);
                return Self { engine: Engine::Packet, of_packets, of_pass: 0.0 };
            }
        };
        let whole = Census::of(experiment);
        let share = ((1.0 + census.work) / (1.0 + whole.work)).min(1.0);
        let of_pass =
            PassEffort::of(experiment, &whole).seconds() * share + seconds_to_build(experiment);
        Self { engine, of_packets, of_pass }
    }

    /// Returns the sum of its parts.
    pub fn seconds(self) -> f64 {
        self.of_packets + self.of_pass
    }
}

/// Returns the seconds that one core takes for a window of so much [work](Budget::work_of_window).
pub(crate) fn seconds_of_window(work: f64) -> f64 {
    work * SECONDS_PER_WINDOW_WORK
}

/// Returns the seconds that one core takes for all the windows of a run, without a second round.
pub(crate) fn seconds_of_windows(budget: Budget) -> f64 {
    let on_top = if budget.can_look_back { 0.0 } else { BUDGETS_ON_TOP * budget.default };
    let transmissions = (budget.asked + on_top).min(1.0) * budget.transmissions;
    seconds_of_window(budget.work_of_window(transmissions))
}

pub(crate) fn seconds_with_packets(experiment: &Experiment, census: &Census) -> f64 {
    let in_cache = (census.link_transmissions - census.ack_transmissions)
        * SECONDS_PER_DATA_TRANSMISSION
        + census.ack_transmissions * SECONDS_PER_ACK_TRANSMISSION
        + (census.messages + census.clear_to_sends) * SECONDS_PER_MESSAGE
        + census.queue_pairs * SECONDS_PER_QUEUE_PAIR
        + seconds_to_build(experiment);
    in_cache * (1.0 + (census.queue_pairs / QUEUE_PAIRS_IN_CACHE).min(1.0))
}

fn seconds_to_build(experiment: &Experiment) -> f64 {
    let topology = &experiment.fabric.topology;
    topology.nodes().map(|node| topology.ports(node).len()).sum::<usize>() as f64 * SECONDS_PER_PORT
}
