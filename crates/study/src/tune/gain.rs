//! Whether a winner's gain is still there on seeds that were not searched.

use std::collections::BTreeSet;

use fabric_measure::{MetricKey, maximum_note};
use fabric_verdict::{Assessment, Gap, OverSeeds, RelativeRank, RequirementStatus};
use serde::Serialize;

use crate::MeasuredRun;
use crate::advise::Goal;

/// The winner against the defaults, on fresh seeds.
#[derive(Debug, Clone, Serialize)]
pub struct Confirmation {
    /// What that comes to.
    pub gain: Gain,
    /// On each metric of the objective. The "leader" in each is the defaults.
    pub gaps: Vec<Gap>,
    /// How whatever is kept fares against each requirement.
    pub requirements: Vec<Assessment>,
    /// Whether any run of whatever is kept deadlocked, even if a watchdog ended that.
    pub has_deadlocked: bool,
    /// The promises that those runs broke.
    pub broken_promises: BTreeSet<String>,
}

/// What became of a search's gain.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Gain {
    /// The winner scores better, and is ahead by more than luck on something that was sought.
    Holds,
    /// It scores better, but that could be luck. It is kept.
    Unsure,
    /// It scores no better, so the defaults are kept.
    Lost,
    /// The search found nothing better than the defaults.
    None,
}

impl Confirmation {
    /// The runs are paired by seed. There is no `winner` if the defaults won the search.
    pub(super) fn of(
        goal: &Goal,
        defaults: &[&MeasuredRun],
        winner: Option<&[&MeasuredRun]>,
    ) -> Self {
        let keeping = |runs: &[&MeasuredRun], gain, gaps| Self {
            gain,
            gaps,
            requirements: goal.evaluate(runs.iter().copied()).requirements,
            has_deadlocked: runs.iter().any(|run| run.result().has_deadlocked()),
            broken_promises: runs.iter().flat_map(|run| &run.broken_promises).cloned().collect(),
        };
        let Some(winner) = winner else {
            return keeping(defaults, Gain::None, Vec::new());
        };
        let metrics = goal.metrics();
        let gap = |key: &MetricKey| {
            let [own, others] = [winner, defaults].map(|runs| {
                OverSeeds::of(key, runs.iter().map(|run| (&run.metrics, &run.sources)))
            });
            let note = maximum_note(key, defaults.iter().chain(winner).map(|run| &run.sources));
            Some(Gap::between(&own?, &others?, metrics.len()).with_note(note))
        };
        let mut gaps: Vec<_> = metrics.iter().filter_map(gap).collect();
        Gap::allow_for_luck(&mut gaps, winner.len());
        if goal.score(winner) >= goal.score(defaults) {
            return keeping(defaults, Gain::Lost, gaps);
        }
        let before = goal.evaluate(defaults.iter().copied()).requirements;
        // More room where there was enough is no answer to a requirement that was missed.
        let missed = || {
            before
                .iter()
                .filter(|it| it.status != RequirementStatus::Pass)
                .map(|it| it.requirement.key())
        };
        let is_sought = |gap: &Gap| missed().next().is_none() || missed().any(|it| it == gap.key());
        let holds =
            gaps.iter().any(|gap| gap.is_sure && gap.lead == RelativeRank::Ahead && is_sought(gap));
        keeping(winner, if holds { Gain::Holds } else { Gain::Unsure }, gaps)
    }
}

#[cfg(test)]
mod tests {
    use fabric_measure::Metric;

    use super::*;
    use crate::advise::goal::tests::run_with;

    fn gain<const N: usize>(defaults_ms: [f64; N], winner_ms: [f64; N]) -> Gain {
        let run = |(seed, read_ms): (u64, f64)| {
            run_with(seed, [(Metric::ReadP99, read_ms * 1e6)].into_iter().collect())
        };
        let runs = [defaults_ms, winner_ms].map(|it| Vec::from_iter((1..).zip(it).map(run)));
        let [defaults, winner] = runs.each_ref().map(Vec::from_iter);
        let objective = Some(Metric::ReadP99.into());
        let goal = Goal { requirements: Vec::new(), objective, allows_undelivered: false };
        Confirmation::of(&goal, &defaults, Some(&winner)).gain
    }

    #[test]
    fn a_gain_holds_only_if_it_is_more_than_luck() {
        let defaults = [5.0, 9.0, 6.0, 12.0];
        assert_eq!(gain(defaults, [4.0, 7.3, 4.7, 9.8]), Gain::Holds);
        assert_eq!(gain(defaults, [6.0, 6.0, 7.0, 9.0]), Gain::Unsure);
        assert_eq!(gain(defaults, [4.0, 12.0, 5.0, 13.0]), Gain::Lost);
    }

    #[test]
    fn a_collision_on_both_of_two_seeds_does_not_confirm_a_gain() {
        assert_eq!(gain([2.0; 2], [1.0; 2]), Gain::Unsure);
        assert_eq!(gain([2.0; 3], [1.0; 3]), Gain::Holds);
    }
}
