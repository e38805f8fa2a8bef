//! The one rule by which a figure passes or fails a requirement, or is unsure.

use fabric_records::Engine;
use fabric_scenario::Requirement;
use serde::{Deserialize, Serialize};

use crate::{Metrics, Provenances};

/// Whether a requirement is met, from the best answer to the worst. So the mark of several runs or of
/// several requirements is the greatest of their marks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RequirementStatus {
    /// It is met. For an estimate, that holds over its whole interval.
    Pass,
    /// The figure is an estimate whose interval holds the limit.
    Unsure,
    /// There is no such figure, so it does not pass.
    Unmeasured,
    /// It is missed. For an estimate, that holds over its whole interval.
    Fail,
}

impl RequirementStatus {
    /// The word that a table has for it.
    pub fn word(self) -> &'static str {
        match self {
            Self::Pass => "pass",
            Self::Unsure => "unsure",
            Self::Fail | Self::Unmeasured => "FAIL",
        }
    }
}

impl Metrics {
    /// Returns the mark of these figures, which have these `sources`, against a `requirement`. Some figures
    /// [meet no requirement](crate::Provenance::fails_every_limit).
    pub fn mark(&self, requirement: &Requirement, sources: &Provenances) -> RequirementStatus {
        let Some(is_met) = self.meets(requirement, sources) else {
            return RequirementStatus::Unmeasured;
        };
        let is_unsure =
            sources.get(&requirement.key()).is_some_and(|source| match source.interval {
                None => false,
                Some(_) if source.fails_every_limit() => {
                    source.basis == Engine::Fluid || source.unbounded.is_some()
                }
                Some(ends) => {
                    ends.iter().any(|end| end.0.is_nan() || requirement.is_met_by(end.0) != is_met)
                }
            });
        match (is_unsure, is_met) {
            (true, _) => RequirementStatus::Unsure,
            (false, true) => RequirementStatus::Pass,
            (false, false) => RequirementStatus::Fail,
        }
    }

    /// Returns whether the figure itself meets a `requirement`, whatever its interval, or `None` if there is
    /// no figure. That serves to rank and to explain. Only [`Self::mark`] says what passes.
    pub fn meets(&self, requirement: &Requirement, sources: &Provenances) -> Option<bool> {
        let key = requirement.key();
        let always_fails = sources.get(&key).is_some_and(|source| source.fails_every_limit());
        Some(requirement.is_met_by(self.get(key)?) && !always_fails)
    }
}
