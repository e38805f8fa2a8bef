//! One configuration against the requirements, on some seeds.

use fabric_measure::phrases::{counted, listed};
use fabric_scenario::Requirement;
use serde::{Deserialize, Serialize};

use crate::{Assessment, Grade, RequirementStatus, RunResult, Verdict};

/// One configuration against the requirements, on some seeds. The worst of them decides.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Evaluation {
    /// The scheme's label.
    pub scheme: String,
    /// The seeds, in ascending order.
    pub seeds: Vec<u64>,
    /// Whether it meets every requirement and has none of the `defects`.
    pub passes: bool,
    /// How it did against each requirement, in the scenario's order.
    pub requirements: Vec<Assessment>,
    /// What rules it out whatever its figures are, each in words that follow "it", as in "deadlocks".
    pub defects: Vec<String>,
}

impl Evaluation {
    /// Judges the `runs`, which are of one configuration. There is at least one.
    ///
    /// Giving up on messages can improve other figures, so it is a defect unless
    /// `allows_undelivered` is set, as it must be if the scenario's own faults make messages fail.
    pub fn of(runs: &[RunResult], requirements: &[Requirement], allows_undelivered: bool) -> Self {
        let result = Verdict::of(runs, requirements).schemes.swap_remove(0);
        let mut defects = Vec::from_iter(match result.grade {
            Grade::Passes | Grade::Unconfirmed | Grade::Unsure | Grade::Fails => None,
            Grade::InvariantViolated => Some("breaks an invariant of the model".to_owned()),
            Grade::Deadlocked => Some("deadlocks".to_owned()),
            Grade::Refused => Some("cannot keep `watchdog.bound`".to_owned()),
            Grade::Interrupted => Some("does not run to its end".to_owned()),
        });
        if defects.is_empty() && result.seeds.len() < runs.len() {
            defects.push("does not run to its end on every seed".to_owned());
        }
        defects.extend(result.broken_promises.iter().map(|it| format!("breaks \"{it}\"")));
        if result.undelivered > 0 && !allows_undelivered {
            defects.push(format!("leaves {} undelivered", counted(result.undelivered, "message")));
        }
        let mut seeds = Vec::from_iter(runs.iter().map(|run| run.seed));
        seeds.sort_unstable();
        Self {
            passes: result.grade == Grade::Passes && defects.is_empty(),
            scheme: result.scheme,
            seeds,
            requirements: result.requirements,
            defects,
        }
    }

    /// The requirements that it does not pass.
    pub fn shortfalls(&self) -> impl Iterator<Item = &Assessment> {
        self.requirements.iter().filter(|it| it.status != RequirementStatus::Pass)
    }

    /// What is wrong with it, in words that follow "it", or `None` if it passes.
    pub fn failure(&self) -> Option<String> {
        let missed = |it: &Assessment| format!("misses \"{}\" ({})", it.title(), it.finding());
        listed(self.defects.iter().cloned().chain(self.shortfalls().map(missed)))
    }
}
