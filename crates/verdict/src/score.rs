//! How fast, fair and free of pauses a scheme is. That decides if the requirements do not.

use std::cmp::Reverse;

use fabric_measure::{Metrics, Provenances};
use fabric_scenario::Metric;

use crate::OverSeeds;
use crate::gap::{log_utility, typical};

/// The figures of one scheme, with a run for each seed.
pub(crate) type Runs<'a> = [(&'a Metrics, &'a Provenances)];

/// The product of the three aspects. More is better.
#[derive(Clone, Debug, PartialEq, PartialOrd)]
pub(crate) struct Score {
    /// A figure is infinitely bad if something never finished. This counts each such metric once, and
    /// twice if nothing finished on some seed. The other fields are taken from what did finish.
    unfinished: Reverse<usize>,
    /// The logarithm of the product.
    total: f64,
    /// That of each aspect, so that ties go to the faster, and then to the fairer.
    aspects: [f64; 3],
}

impl Score {
    pub fn of(runs: &Runs) -> Self {
        let mut unfinished = 0;
        let mut utility = |metric: Metric| {
            let Some(all) = OverSeeds::of(&metric.into(), runs.iter().copied()) else { return 0.0 };
            let finished = all.of_finished();
            unfinished += usize::from(all.unfinished_count() > 0);
            unfinished += usize::from(finished.len() < runs.len());
            if finished.is_empty() { 0.0 } else { log_utility(metric, typical(metric, &finished)) }
        };
        let aspects = aspects(runs).map(|metrics| {
            metrics.iter().map(|&metric| utility(metric) / metrics.len() as f64).sum()
        });
        Self { unfinished: Reverse(unfinished), total: aspects.iter().sum(), aspects }
    }

    /// The logarithm of the factor by which this is better than `other`.
    pub fn lead_over(&self, other: &Self) -> f64 {
        match self.unfinished == other.unfinished {
            true => self.total - other.total,
            false if self > other => f64::INFINITY,
            false => f64::NEG_INFINITY,
        }
    }
}

/// The metrics that stand for fast, for fair and for free of pauses, as far as the `runs` have them.
/// The metrics of an aspect share its weight. An aspect without any is perfect.
pub(crate) fn aspects(runs: &Runs) -> [Vec<Metric>; 3] {
    let has = |metric: &Metric| runs.iter().all(|(metrics, _)| metrics.get(*metric).is_some());
    let measured = |metrics: &[Metric]| Vec::from_iter(metrics.iter().copied().filter(has));
    let mut fast = measured(&[Metric::ReadP99, Metric::WriteP99, Metric::BusBandwidth]);
    // A repeated collective has an iteration time too, but its bus bandwidth already stands for it.
    if has(&Metric::ExposedCommunication) {
        fast.extend(measured(&[Metric::IterationTime]));
    }
    if fast.is_empty() {
        fast = measured(&[Metric::SlowdownP99]);
    }
    [fast, measured(&[Metric::Fairness, Metric::VictimShare]), measured(&[Metric::PausedShare])]
}
