//! Grades each scheme by its own runs, and then ranks the schemes.

use std::collections::BTreeSet;

use fabric_measure::Metrics;
use fabric_scenario::{Metric, MetricKey, Requirement};

use crate::lead::Lead;
use crate::mishaps::Mishaps;
use crate::pass::delivery_status;
use crate::ranking::{self, Entrant};
use crate::{
    Assessment, Certainty, Grade, OverSeeds, RequirementStatus, RunResult, SchemeResult, Scope,
    Termination, WatchdogActions, lost_operations, overall_status,
};

/// A scheme's result while it is worked out, and its runs that count.
pub(crate) struct Candidate<'a> {
    pub result: SchemeResult,
    pub runs: Vec<&'a RunResult>,
}

impl<'a> Candidate<'a> {
    /// The `hard_seeds` are those on which any scheme failed.
    pub fn new(
        scheme: &str,
        all: &'a [RunResult],
        scope: &Scope,
        hard_seeds: &BTreeSet<u64>,
    ) -> Self {
        let own = || all.iter().filter(|run| run.scheme == scheme);
        let has_result = |run: &&RunResult| {
            matches!(run.termination, Termination::Finished | Termination::Stuck)
        };
        let mut runs: Vec<_> = own().filter(has_result).collect();
        runs.sort_by_key(|run| run.seed);
        let ended = own().filter(|run| run.termination.is_result());
        let ended = BTreeSet::from_iter(ended.map(|run| run.seed));
        let missing_seeds = Vec::from_iter(hard_seeds.difference(&ended).copied());
        let figures = Vec::from_iter(runs.iter().map(|run| (&run.metrics, &run.sources)));
        let unfinished = scope.missing.iter().filter(|run| run.scheme == scheme);
        let unfinished_seeds = Vec::from_iter(unfinished.map(|run| run.seed));
        let has = |termination| own().any(|run| run.termination == termination);
        let was_stopped = has(Termination::Stopped) || has(Termination::StoppedAtMiss);
        let assess = |requirement| {
            let mut assessment = Assessment::of(requirement, &figures).with_diagnosis(&runs);
            if was_stopped {
                assessment.status = assessment.status.max(RequirementStatus::Unsure);
            }
            assessment
        };
        let requirements = Vec::from_iter(scope.requirements.iter().map(assess));
        // Judging a scheme only on the seeds on which it could be run would flatter it.
        let grade =
            match overall_status(&figures, &requirements, runs.iter().any(|run| run.has_trouble()))
            {
                _ if has(Termination::Refused) => Grade::Refused,
                _ if has(Termination::InvariantViolated) => Grade::InvariantViolated,
                _ if runs.iter().any(|run| run.has_deadlocked()) => Grade::Deadlocked,
                _ if runs.is_empty() || was_stopped => Grade::Interrupted,
                RequirementStatus::Fail | RequirementStatus::Unmeasured => Grade::Fails,
                RequirementStatus::Unsure => Grade::Unsure,
                RequirementStatus::Pass
                    if missing_seeds.is_empty() && unfinished_seeds.is_empty() =>
                {
                    Grade::Passes
                }
                RequirementStatus::Pass => Grade::Unconfirmed,
            };
        let undelivered = runs.iter().filter_map(|run| run.metrics.get(Metric::Undelivered));
        let lost = figures.iter().map(|&run| lost_operations(run, None));
        let watchdog = WatchdogActions::sum(runs.iter().map(|run| run.watchdog));
        let result = SchemeResult {
            scheme: scheme.to_owned(),
            rank: None,
            grade,
            seeds: BTreeSet::from_iter(runs.iter().map(|it| it.seed)).into_iter().collect(),
            missing_seeds,
            unfinished_seeds,
            delivery: delivery_status(&figures, &requirements),
            requirements,
            lead: None,
            may_be_unlucky: false,
            has_failed: has(Termination::StoppedAtMiss)
                || own().any(|run| run.has_failed(&scope.requirements)),
            typical: Metrics::default(),
            gaps: Vec::new(),
            broken_promises: runs.iter().flat_map(|it| &it.broken_promises).cloned().collect(),
            undelivered: undelivered.sum::<f64>() as u64,
            lost_operations: lost.fold(0, u64::saturating_add),
            watchdog,
            lossless_queues_at_limit: runs.iter().map(|run| run.lossless_queues_at_limit).sum(),
            is_pfc_off: own().all(|run| run.is_pfc_off),
            hardware: own().find_map(|run| run.hardware.clone()).map(|it| watchdog.added_to(it)),
            why: Vec::new(),
        };
        Self { result, runs }
    }

    fn entrant(&self) -> Entrant<'_> {
        let mut runs = self.runs.clone();
        runs.dedup_by_key(|run| run.seed);
        let availability = self.result.hardware.as_ref().map(|it| it.availability);
        Entrant { label: &self.result.scheme, availability, runs }
    }

    /// Its geometric means over these `seeds`, for every metric and for the keys of its requirements.
    fn typical(&self, seeds: &[u64]) -> Metrics {
        let runs = self.entrant().runs.into_iter().filter(|run| seeds.contains(&run.seed));
        let runs = Vec::from_iter(runs.map(|run| (&run.metrics, &run.sources)));
        let required = self.result.requirements.iter().map(|it| it.requirement.key());
        let keys = Metric::ALL.iter().copied().map(MetricKey::from).chain(required);
        let of = |key: MetricKey| {
            let (figure, _) = OverSeeds::of(&key, runs.iter().copied())?.typical();
            Some((key, figure))
        };
        keys.filter_map(of).collect()
    }
}

/// Sorts the `candidates`, which all have these `seeds`, and compares each with the leader.
pub(crate) fn rank(
    candidates: &mut [Candidate],
    seeds: &[u64],
    requirements: &[Requirement],
    is_sequential: bool,
) {
    let entrants = Vec::from_iter(candidates.iter().map(Candidate::entrant));
    let order = ranking::rank(&entrants, requirements);
    let lead_over = |position: usize, pairs| {
        let (leader, rival) = (&entrants[order[0]], &entrants[position]);
        Lead::of(
            &leader.against(rival, requirements),
            &rival.against(leader, requirements),
            Mishaps::of(&leader.runs, &rival.runs, |run| !run.broken_promises.is_empty()),
            is_sequential,
            pairs,
        )
    };
    let leads = Vec::from_iter(order.iter().map(|&it| (it != order[0]).then(|| lead_over(it, 1))));
    // A leader that has not surely beaten every rival may be the luckiest of many equals, so any pair
    // could have had its gaps.
    let is_chosen_by_luck = leads.iter().flatten().any(|it| it.certainty < Certainty::TradeOff);
    let pairs = if is_chosen_by_luck { order.len() * (order.len() - 1) / 2 } else { 1 };
    let gaps = order.iter().map(|&it| (it != order[0]).then(|| lead_over(it, pairs).gaps));
    let gaps = Vec::from_iter(gaps.map(Option::unwrap_or_default));
    for (rank, position, lead, gaps) in itertools::izip!(1.., order, leads, gaps) {
        let typical = candidates[position].typical(seeds);
        let result = &mut candidates[position].result;
        result.rank = Some(rank);
        result.typical = typical;
        result.gaps = gaps;
        result.lead = lead;
    }
    candidates.sort_by_key(|candidate| candidate.result.rank.unwrap_or(usize::MAX));
}

pub(crate) fn shared_seeds(rankable: &[Candidate]) -> Vec<u64> {
    let mut seeds = rankable.first().map_or(Vec::new(), |first| first.result.seeds.clone());
    seeds.retain(|seed| rankable.iter().all(|it| it.result.seeds.binary_search(seed).is_ok()));
    seeds
}
