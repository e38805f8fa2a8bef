//! The rule of `--seeds auto`: which schemes need more seeds before the verdict is settled.
//!
//! This is a group-sequential test. The verdict is examined only at the numbers of seeds in
//! [`LOOKS`], and each of its intervals has an equal share of the allowed error at each. So the
//! intervals hold together at whichever look the test stops. The rule reads only figures, so it is
//! the same for every engine. `journal/230-seeds-auto.md` has its measured error rates.

use std::collections::BTreeSet;

use fabric_measure::phrases::{listed, listed_briefly};
use serde::Serialize;

use crate::lead::{LEVEL_FACTOR, LOOKS, Lead, Order};
use crate::{
    Assessment, Grade, RequirementStatus, RunResult, SchemeResult, Verdict, predicted_worst,
};

/// A pass is clear if a further seed is predicted to pass with this probability.
const PASS_PROBABILITY: f64 = 0.99;

/// How far `--seeds auto` has come with a verdict.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct AutoSeeds {
    /// The most seeds that a scheme gets.
    pub limit: u64,
    /// The schemes that need more seeds. The verdict is settled if there are none.
    pub open: BTreeSet<String>,
    /// The rivals whose place behind the leader, or behind the best scheme on sale, is not sure. They are
    /// not `open` for that if both schemes fail a requirement, and each is surely better at something.
    pub unsure: BTreeSet<String>,
    /// The `unsure` rivals whose estimates are too coarse to be ranked. They are not `open` for that.
    #[serde(skip)]
    pub within_error: BTreeSet<String>,
    /// The rivals that are shown to be level with the leader.
    pub level: BTreeSet<String>,
    /// The schemes that meet a requirement with so little room that a further seed may miss it.
    pub marginal: BTreeSet<String>,
}

impl AutoSeeds {
    /// The most seeds that a scheme gets.
    pub const LIMIT: u64 = LOOKS[LOOKS.len() - 1];

    /// How many seeds a scheme gets in all, if it has `count` and needs more. It is `None` at the limit.
    pub fn next_count(count: u64) -> Option<u64> {
        LOOKS.into_iter().find(|&look| look > count)
    }

    /// Applies the rule to the `verdict` on these `runs`, and to that among the schemes `on_sale`.
    pub(crate) fn of(verdict: &Verdict, on_sale: &Verdict, runs: &[RunResult]) -> Self {
        let mut state = Self { limit: Self::LIMIT, ..Self::default() };
        // A buyer may choose any scheme that passes. The passes of one that fails matter only while
        // it may come first.
        let passing = verdict.schemes.iter().filter(|it| it.grade <= Grade::Unconfirmed);
        let mut contenders = Vec::from_iter(passing);
        for contest in [verdict, on_sale] {
            let Some(leader) = contest.leader() else { continue };
            contenders.push(leader);
            for (rival, _) in contest.rivals().filter(|(_, it)| has_fallen_since(leader, it)) {
                state.unsure.insert(rival.scheme.clone());
                state.open.insert(rival.scheme.clone());
            }
            for (rival, lead) in contest.rivals().filter(|(_, it)| it.order != Order::Sure) {
                contenders.push(rival);
                if lead.order != Order::Level {
                    state.unsure.insert(rival.scheme.clone());
                }
                if lead.order == Order::WithinError {
                    state.within_error.insert(rival.scheme.clone());
                }
                if lead.order == Order::Open {
                    let short =
                        [leader, rival].into_iter().filter(|it| it.seeds.len() == lead.seeds);
                    state.open.extend(short.map(|it| it.scheme.clone()));
                }
            }
        }
        // A scheme that was dropped keeps its place only while those above it do no worse on their further seeds.
        let contest = Vec::from_iter(verdict.schemes.iter().filter(|it| it.grade <= Grade::Fails));
        for (place, below) in contest.iter().enumerate() {
            let mut with_more_seeds =
                contest[..place].iter().filter(|it| it.seeds.len() > below.seeds.len());
            if with_more_seeds.any(|above| below.rank.is_none() || misses(above) > misses(below)) {
                state.unsure.insert(below.scheme.clone());
                state.open.insert(below.scheme.clone());
            }
        }
        if let Some(leader) = verdict.leader() {
            for rival in verdict.schemes.iter().filter(|it| it.may_be_unlucky) {
                state.unsure.insert(rival.scheme.clone());
                let fewest = leader.seeds.len().min(rival.seeds.len());
                let short = [leader, rival].into_iter().filter(|it| it.seeds.len() == fewest);
                state.open.extend(short.map(|it| it.scheme.clone()));
            }
        }
        for result in contenders {
            // No seed says anything about a kind of failure that it did not have.
            let lacks_a_failure = result.grade <= Grade::Unconfirmed
                && runs.iter().any(|run| run.kinds_of_failure > result.seeds.len());
            if lacks_a_failure || result.requirements.iter().any(|it| is_marginal(it, result, runs))
            {
                state.marginal.insert(result.scheme.clone());
            }
            if !result.missing_seeds.is_empty() {
                state.open.insert(result.scheme.clone());
            }
        }
        state.open.extend(state.marginal.clone());
        let level = verdict.rivals().filter(|(_, lead)| lead.order == Order::Level);
        state.level = level.map(|(rival, _)| rival.scheme.clone()).collect();
        state
    }

    /// Whether this scheme got no more seeds because they could not make it the choice.
    pub(crate) fn has_dropped(&self, result: &SchemeResult) -> bool {
        result.rank > Some(1) && !self.open.contains(&result.scheme)
    }

    /// What the verdict must add to its statement of how sure it is.
    pub(crate) fn sentence(&self) -> Option<String> {
        let unsure = &self.unsure - &self.within_error;
        let unsure = listed_briefly(&unsure).map(|it| format!("rank {it} higher"));
        if self.open.is_empty() {
            if let Some(unsure) = unsure {
                return Some(format!("More seeds could {unsure}, but cannot undo a failure."));
            }
            if let Some(rivals) = listed_briefly(&self.within_error) {
                return Some(format!(
                    "Packet runs could rank {rivals} higher; more seeds of these estimates cannot tell."
                ));
            }
            let (level, margin) = (listed_briefly(&self.level)?, 100.0 * (LEVEL_FACTOR - 1.0));
            return Some(format!(
                "Overall, the leader is level with {level}, to within {margin:.0}%."
            ));
        }
        let marginal = listed_briefly(&self.marginal).map(|it| format!("take a pass from {it}"));
        let doubts = listed(unsure.into_iter().chain(marginal))?;
        Some(format!("More seeds could {doubts}; --seeds auto stops at {}.", self.limit))
    }
}

fn misses(result: &SchemeResult) -> usize {
    result.requirements.iter().filter(|it| !it.is_likely_met()).count()
}

/// Whether the `leader` has failed in a new way on a seed that a rival lacks. Its `lead` over that rival
/// rests on the seeds before, so it may not hold on all.
fn has_fallen_since(leader: &SchemeResult, lead: &Lead) -> bool {
    let key = lead.leaders_key;
    misses(leader) > key.misses
        || (leader.delivery == RequirementStatus::Fail && key.losses == 0.0)
        || !(leader.broken_promises.is_empty() || key.has_broken_promises)
}

/// Whether this `assessment` of a scheme's `result` is a pass that a further seed may not repeat.
fn is_marginal(assessment: &Assessment, result: &SchemeResult, runs: &[RunResult]) -> bool {
    let requirement = &assessment.requirement;
    let is_own = |run: &&RunResult| run.scheme == result.scheme && result.seeds.contains(&run.seed);
    let figures = runs.iter().filter(is_own).filter_map(|run| run.metrics.get(requirement.key()));
    let predicted = predicted_worst(requirement.metric, &Vec::from_iter(figures), PASS_PROBABILITY);
    assessment.status == RequirementStatus::Pass
        && !predicted.is_some_and(|figure| requirement.is_met_by(figure))
}
