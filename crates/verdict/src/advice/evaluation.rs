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
    /// Giving up on messages can improve other figures, so it is a defect unless a limit on `undelivered`
    /// covers them. A search that accounts for losses itself `allows_undelivered`.
    pub fn of(runs: &[RunResult], requirements: &[Requirement], allows_undelivered: bool) -> Self {
        let result = Verdict::of(runs, requirements).schemes.swap_remove(0);
        let mut defects = Vec::from_iter(match result.grade {
            Grade::Passes | Grade::Unconfirmed | Grade::Unsure | Grade::Fails => None,
            Grade::InvariantViolated => {
                Some("fails through a bug of its plug-in or of the simulator".to_owned())
            }
            Grade::Deadlocked => Some("deadlocks".to_owned()),
            Grade::Refused => Some("cannot keep `watchdog.bound`".to_owned()),
            Grade::Interrupted => Some("does not run to its end".to_owned()),
        });
        if defects.is_empty() && result.seeds.len() < runs.len() {
            defects.push("does not run to its end on every seed".to_owned());
        }
        defects.extend(result.broken_promises.iter().map(|it| format!("breaks \"{it}\"")));
        if result.delivery == RequirementStatus::Fail && !allows_undelivered {
            defects.push(format!("leaves {} undelivered", counted(result.undelivered, "message")));
        }
        let mut seeds = Vec::from_iter(runs.iter().map(|run| run.seed));
        seeds.sort_unstable();
        let meets_all = result.delivery != RequirementStatus::Unsure
            && result.requirements.iter().all(|it| it.status == RequirementStatus::Pass);
        Self {
            passes: defects.is_empty()
                && (result.grade == Grade::Passes || allows_undelivered && meets_all),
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

    /// Whether it fails nothing, and only the intervals of its estimates keep it from passing.
    pub fn is_unsure(&self) -> bool {
        !self.passes
            && self.defects.is_empty()
            && self.shortfalls().all(|it| it.status == RequirementStatus::Unsure)
    }

    /// What keeps it from passing, in words that follow "it", or `None` if it passes.
    pub fn failure(&self) -> Option<String> {
        self.failure_in("misses", |it| format!("\"{}\" ({})", it.title(), it.finding()))
    }

    /// The same with this `verb` for a sure miss, and with each requirement as `describe` gives it.
    pub fn failure_in(
        &self,
        verb: &str,
        describe: impl Fn(&Assessment) -> String,
    ) -> Option<String> {
        let missed = |it: &Assessment| match it.status {
            _ if !it.is_judged() => format!("is not judged on {}", describe(it)),
            RequirementStatus::Unsure => format!("is unsure on {}", describe(it)),
            _ => format!("{verb} {}", describe(it)),
        };
        let reasons = listed(self.defects.iter().cloned().chain(self.shortfalls().map(missed)));
        reasons.or_else(|| (!self.passes).then(|| "may leave messages undelivered".to_owned()))
    }
}
