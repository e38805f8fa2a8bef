//! How fast, fair and free of pauses a scheme is. That decides if the requirements do not.

use std::cmp::Reverse;

use fabric_measure::{Metrics, Provenances};
use fabric_scenario::{Metric, MetricKey};

use crate::gap::{log, log_utility, typical};

/// The figures of one scheme, with a run for each seed.
pub(crate) type Runs<'a> = [(&'a Metrics, &'a Provenances)];

/// The product of the three aspects. More is better.
#[derive(Clone, Debug, PartialEq, PartialOrd)]
pub(crate) struct Score {
    /// A figure is infinitely bad if something never finished. This counts each such metric once, and
    /// twice if nothing finished. The other fields are taken from what did finish.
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
            let key = metric.into();
            let choices = [figures(runs, &key), figures_of_finished(runs, &key)];
            for figures in choices {
                match figures.filter(|it| is_finite(metric, it)) {
                    Some(figures) => return log_utility(metric, typical(metric, &figures)),
                    None => unfinished += 1,
                }
            }
            0.0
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

/// A metric on each seed, unless one lacks it.
pub(crate) fn figures(runs: &Runs, key: &MetricKey) -> Option<Vec<f64>> {
    runs.iter().map(|(metrics, _)| metrics.get(key)).collect()
}

/// A metric on each seed, from only the reads, iterations or messages that finished.
pub(crate) fn figures_of_finished(runs: &Runs, key: &MetricKey) -> Option<Vec<f64>> {
    let of = |(metrics, sources): &(&Metrics, &Provenances)| match sources
        .get(key)
        .filter(|it| it.never_finished.is_some())
    {
        Some(source) => Some(source.of_finished?.0),
        None => metrics.get(key),
    };
    runs.iter().map(of).collect()
}

/// Whether none of the `figures` is infinitely bad.
pub(crate) fn is_finite(metric: Metric, figures: &[f64]) -> bool {
    figures.iter().all(|&figure| log(metric, figure).is_finite())
}
