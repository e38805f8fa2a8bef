//! The fabric, the load and the assumptions that an advice is about.

use fabric_measure::Description;
use fabric_model::Experiment;
use serde::{Deserialize, Serialize};

use crate::judge::{assumptions, main_assumptions};

/// What an advice was tested on, and what it takes for granted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Premises {
    /// The fabric and the load, with the advised changes made.
    pub description: Option<Description>,
    /// The few assumptions that a buyer should check, in a short sentence each.
    pub main_assumptions: Vec<String>,
    /// All the assumptions, as a verdict gives them.
    pub assumptions: Vec<String>,
}

impl Premises {
    /// Those of an `experiment` whose scheme has this `label`.
    pub fn of(label: &str, experiment: &Experiment) -> Self {
        let given = [(label, &experiment.fabric)];
        Self {
            description: Some(Description::of(experiment)),
            main_assumptions: main_assumptions(&given),
            assumptions: assumptions(&given),
        }
    }
}
