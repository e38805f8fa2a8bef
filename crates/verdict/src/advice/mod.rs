//! What `advise` found, as plain data. `advice.json` holds it, and the terminal's text and the page
//! are made from it alone. The search itself is in the `study` crate, and `docs/advise.md` describes it.

mod evaluation;
mod premises;
mod text;
mod words;

use fabric_measure::Figure;
use fabric_model::hardware::Hardware;
use fabric_scenario::Requirement;
use serde::{Deserialize, Serialize};

pub use evaluation::Evaluation;
pub use premises::Premises;
pub use words::{name_seeds, name_worst_seed};

/// The result of a search for the cheapest change that meets a scenario's requirements.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Advice {
    /// Whether the requirements can be met.
    pub outcome: Outcome,
    /// The answer in one sentence.
    pub headline: String,
    /// The simulations that the search started.
    pub runs: u64,
    /// The results that it found stored instead, as it does after an interruption.
    pub reused_runs: u64,
    /// The most that those two may add up to.
    pub budget: u64,
    /// The scenario's name.
    pub scenario: String,
    /// What was tested, and what is assumed.
    pub premises: Premises,
    /// What the user's prices are counted in, if the scenario says.
    pub currency: Option<String>,
    /// What was to be met.
    pub requirements: Vec<Requirement>,
    /// The seeds on which candidates were compared. They are the user's, a few more to check a first
    /// pass, and those on which a candidate failed its confirmation.
    pub search_seeds: Vec<u64>,
    /// No run of the search had this seed or a later one, so these are fit for checking the answer.
    pub first_unused_seed: u64,
    /// Each scheme without changes, but rounded to what hardware accepts. It is empty if a bound gave the answer before any run.
    pub baselines: Vec<Evaluation>,
    /// What `advised.toml` holds: the answer, or else the candidate that came closest. There is
    /// none if nothing was run.
    pub best: Option<Configuration>,
    /// The requirements that nothing can meet. It is empty unless the outcome is `impossible`.
    pub impossible: Vec<Impossibility>,
    /// Every candidate that was run, in the order in which they were tried.
    pub trials: Vec<Trial>,
    /// What must be read with the answer, such as that the budget ran out, in whole sentences.
    pub notes: Vec<String>,
}

/// Whether the requirements can be met.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// A configuration met them on every seed that it was run on, including seeds that had no part
    /// in choosing it, and it kept the promises.
    Meets,
    /// A bound shows that nothing which may be changed can meet them.
    Impossible,
    /// Nothing that was tried is confirmed to meet them, but no bound rules it out.
    NotFound,
}

/// One scheme with some changes to the scenario, and all that is known of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Configuration {
    /// The scheme's label.
    pub scheme: String,
    /// What the scheme and the settings need together, and whether that is on sale.
    pub hardware: Hardware,
    /// What to change. It is empty if the scenario is best left as it is.
    pub changes: Vec<AdvisedChange>,
    /// The values at which `--vary` pinned keys, as far as the scenario has others. Each is written as `KEY=VALUE`.
    #[serde(default)]
    pub pinned: Vec<String>,
    /// What the changes cost together at the user's prices, if any of them has one.
    pub price: Option<f64>,
    /// The values that were rounded to what hardware accepts before it was run, a clause for each,
    /// which begins with its key and a colon.
    pub roundings: Vec<String>,
    /// What it was simulated with, but no format of `config export` can express.
    #[serde(default)]
    pub not_exported: Vec<NotExported>,
    /// How it did on every seed that it was run on.
    pub result: Evaluation,
    /// It and its scheme's baseline on the seeds that both were run on, if it has changes and there are such seeds.
    /// Only these two results may be set against each other.
    #[serde(default)]
    pub gain: Option<Gain>,
    /// How it did on seeds that had no part in choosing it. Only an answer has this.
    pub confirmation: Option<Confirmation>,
    /// How it did with a failed link, with more load and as it would be exported. Only an answer has these.
    pub stress_tests: Vec<StressTest>,
    /// A run of it that did not pass, if there was one.
    #[serde(default)]
    pub failing_run: Option<FailingRun>,
}

/// A scheme before and after its changes, on the same seeds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gain {
    /// The result without any change.
    pub before: Evaluation,
    /// The result with all the changes.
    pub after: Evaluation,
}

/// How to repeat a run of `advised.toml` that did not pass.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailingRun {
    /// Its seed.
    pub seed: u64,
    /// The arguments of `--set` that add its failed link, if it had one.
    pub sets: Vec<String>,
}

/// Settings that real switches and NICs will not have, even with the files of every format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NotExported {
    /// The settings, each written as `KEY=VALUE`.
    pub settings: Vec<String>,
    /// The export's sentences on why, and on what the hardware will do instead.
    pub reason: String,
    /// Whether the results may depend on them. That is ruled out only for a watchdog that never acted.
    pub may_affect_results: bool,
}

/// One thing for an operator to do.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AdvisedChange {
    /// What to do, in plain words.
    pub title: String,
    /// The same as arguments of `--set`, each written as `KEY=VALUE`.
    pub sets: Vec<String>,
    /// How much trouble it is.
    pub class: ChangeClass,
    /// The user's price for it.
    pub price: Option<f64>,
    /// What it needs beyond ordinary RoCE NICs and switches, if anything.
    pub special_hardware: Option<String>,
    /// What happens without it.
    pub worth: Worth,
}

/// The kinds of change, from the least trouble to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeClass {
    /// A setting of switches, NICs or NCCL.
    Setting,
    /// Which hosts a load gets.
    Placement,
    /// Other equipment.
    Hardware,
}

/// What a change is worth, found by leaving it out and keeping all the others.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Worth {
    /// Both were run on the same seeds.
    Measured {
        /// The result with all the changes.
        with: Evaluation,
        /// The result without this one.
        without: Evaluation,
    },
    /// The other changes cannot be made without it.
    Required {
        /// Why the scenario is refused then.
        reason: String,
    },
    /// The budget did not allow the run.
    Unmeasured,
}

/// An answer's runs on seeds that had no part in choosing it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Confirmation {
    /// The result on those seeds. Its margins are those of the worst seed.
    #[serde(flatten)]
    pub result: Evaluation,
    /// For each requirement, the figure that 99 in 100 further seeds are expected to beat, judging
    /// by how much these seeds differ. A single seed gives none.
    pub predicted_worst: Vec<Option<Figure>>,
    /// Whether one of those figures misses its requirement or is unknown, so that an unlucky seed
    /// may fail although none of these did.
    pub is_marginal: bool,
}

/// The answer under worse conditions than the scenario's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StressTest {
    /// Which conditions.
    pub kind: Stress,
    /// What was done, in words that follow "With", as in "20% more load".
    pub condition: String,
    /// The worst of the cuts that were tried, if it is such a test, as an item of a scenario's `faults`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fault: Option<String>,
    /// The result against the unchanged requirements, unless the test was not run.
    pub result: Option<Evaluation>,
    /// Why it was not run, if it was not.
    pub skipped: Option<String>,
}

/// A way in which conditions can be worse than the scenario's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stress {
    /// The busiest link between two switches is down for the whole run.
    FailedLink,
    /// Every load sends 20% more bytes.
    MoreLoad,
    /// The settings that no export can write, such as fast CNP, have their defaults.
    AsExported,
    /// One link between two switches fails during the run, at the worst of several places and times.
    WorstCut,
}

/// A requirement that nothing can meet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Impossibility {
    /// The requirement.
    pub requirement: Requirement,
    /// The figure that nothing can beat, in the metric's unit.
    pub best_possible: Figure,
    /// What sets that figure, as a sentence that starts in lower case.
    pub reason: String,
    /// Whether the user's own seeds allow the requirement, and only the load of a later seed rules it out.
    #[serde(default)]
    pub is_only_on_some_seeds: bool,
}

/// A candidate that was run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trial {
    /// The titles of its changes.
    pub changes: Vec<String>,
    /// The number of runs that the search had used before it.
    pub after_runs: u64,
    /// Whether the figures of one seed are a forecast from a run that was stopped, or a fluid estimate.
    #[serde(default)]
    pub has_estimate: bool,
    /// Its scheme, and how it did on every seed that it was run on.
    #[serde(flatten)]
    pub result: Evaluation,
}

impl Advice {
    /// All the runs that the answer rests on, whether they were started or reused.
    pub fn total_runs(&self) -> u64 {
        self.runs + self.reused_runs
    }

    /// The advice as `advice.json` holds it.
    pub fn json(&self) -> String {
        serde_json::to_string_pretty(self).expect("advice is plain data") + "\n"
    }
}
