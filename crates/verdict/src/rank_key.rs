//! The key by which verdicts, sweeps and searches put configurations in order.
//!
//! A key is made from one configuration's runs alone, so no other can change it.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use fabric_measure::{Figure, Metrics, Provenances};
use fabric_scenario::{Metric, MetricKey};

use crate::gap::log;
use crate::{Assessment, RequirementStatus};

/// How a configuration did against the requirements. Less is better, and each field counts only if
/// those above it are equal. Each command breaks the ties in its own way.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub struct RankKey {
    /// The mean of its runs' [`unexcused_losses`]. This comes first, because giving up is an easy way
    /// to have few pauses and short queues.
    pub losses: f64,
    /// How many requirements it does not pass. One that is unsure counts by its estimate.
    pub misses: usize,
    pub(crate) has_broken_promises: bool,
    /// By how far it misses those requirements.
    pub(crate) distance: Distance,
    /// How many requirements are unsure.
    unsure: usize,
}

/// The product of the factors by which requirements are missed, as its logarithm. An infinite factor
/// is counted apart, so that it does not hide the others.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(crate) struct Distance {
    infinite: usize,
    rest: f64,
}

impl RankKey {
    /// Takes the figures of a configuration's `runs`, and the `assessments` that were made of them.
    pub fn of(
        runs: &[(&Metrics, &Provenances)],
        assessments: &[Assessment],
        has_broken_promises: bool,
    ) -> Self {
        let lost = runs.iter().map(|&run| unexcused_losses(run, assessments) as f64);
        let misses = assessments.iter().filter(|it| !it.is_likely_met());
        let (finite, infinite): (Vec<_>, Vec<_>) =
            misses.map(miss_factor).partition(|it| it.is_finite());
        Self {
            losses: lost.sum::<f64>() / runs.len().max(1) as f64,
            misses: finite.len() + infinite.len(),
            has_broken_promises,
            distance: Distance { infinite: infinite.len(), rest: finite.iter().sum() },
            unsure: assessments.iter().filter(|it| it.status == RequirementStatus::Unsure).count(),
        }
    }
}

impl Eq for RankKey {}

#[expect(clippy::derive_ord_xor_partial_ord, reason = "no field is ever NaN")]
impl Ord for RankKey {
    fn cmp(&self, other: &Self) -> Ordering {
        self.partial_cmp(other).expect("no field is NaN")
    }
}

/// The reads, writes, iterations and flows that a `run` lost, in the load with this `tag` or in all.
/// Figures that an earlier version stored have only the messages, so there each of those counts.
pub fn lost_operations((metrics, sources): (&Metrics, &Provenances), tag: Option<&str>) -> u64 {
    let key = MetricKey { load: tag.map(str::to_owned), metric: Metric::Undelivered };
    let counted = sources.get(&key).and_then(|source| source.lost_operations);
    counted.unwrap_or(metrics.get(&key).unwrap_or(0.0) as u64)
}

/// The [`lost_operations`] of a `run` that no requirement excuses. A load's losses are excused if some
/// limit on `undelivered` covers the load, and the `assessments` show that every such limit is kept.
pub fn unexcused_losses(run: (&Metrics, &Provenances), assessments: &[Assessment]) -> u64 {
    let limits = || assessments.iter().filter(|it| it.requirement.metric == Metric::Undelivered);
    let is_kept = |limit: &Assessment| limit.status == RequirementStatus::Pass;
    let mut by_tag = BTreeMap::<&str, (u64, bool)>::new();
    for limit in limits() {
        let Some(tag) = limit.requirement.load.as_deref() else { continue };
        by_tag.entry(tag).or_insert((lost_operations(run, Some(tag)), true)).1 &= is_kept(limit);
    }
    // A job's checkpoints are also under the limits of their own tag, which other loads may have too.
    let mut covered = Vec::new();
    for (job, (_, is_jobs_kept)) in by_tag.clone() {
        let key = MetricKey { load: Some(job.to_owned()), metric: Metric::Undelivered };
        for (tag, &lost) in run.1.get(&key).into_iter().flat_map(|it| &it.lost_checkpoints) {
            let (of_others, is_own_kept) = by_tag.entry(tag).or_insert((0, true));
            *of_others = of_others.saturating_sub(lost);
            covered.push((lost, is_jobs_kept && *is_own_kept));
        }
    }
    covered.extend(by_tag.into_values());
    let of_loads = |kept: bool| {
        covered.iter().filter(|it| it.1 == kept).map(|it| it.0).fold(0, u64::saturating_add)
    };
    match limits().find(|it| it.requirement.load.is_none()).map(is_kept) {
        Some(true) => of_loads(false),
        Some(false) => lost_operations(run, None),
        None => lost_operations(run, None).saturating_sub(of_loads(true)),
    }
}

/// The logarithm of the factor by which a requirement is missed. It is infinite if there is no figure,
/// or if the load never finished.
fn miss_factor(miss: &Assessment) -> f64 {
    let (RequirementStatus::Fail | RequirementStatus::Unsure, Some(Figure(worst))) =
        (miss.status, miss.worst)
    else {
        return f64::INFINITY;
    };
    if miss.source.fails_every_limit() {
        return f64::INFINITY;
    }
    let metric = miss.requirement.metric;
    (log(metric, worst) - log(metric, miss.requirement.limit)).abs()
}
