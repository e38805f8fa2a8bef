//! How good a choice of settings is.

use std::cmp::Reverse;

use fabric_report::{Better, MetricKey, Metrics, Requirement};

use crate::MeasuredRun;

/// What a search aims for.
#[derive(Debug, Clone)]
pub enum Objective {
    /// To miss these by as little as possible, and then to leave the most room under the tightest.
    Requirements(Vec<Requirement>),
    /// The best figure.
    Metric(MetricKey),
}

/// More is better. Each field counts only if those above it are equal, since dropping packets
/// improves many a figure.
#[derive(Debug, Clone, Copy, PartialEq, PartialOrd)]
pub(super) struct Score {
    deadlocked_runs: Reverse<usize>,
    broken_promises: Reverse<usize>,
    /// The objective's, over the runs.
    mean: f64,
}

impl Objective {
    pub(super) fn score(&self, runs: &[MeasuredRun]) -> Score {
        let deadlocked_runs = runs.iter().filter(|run| run.result().has_deadlocked()).count();
        let score = |run: &MeasuredRun| match self {
            Self::Requirements(requirements) => room(requirements, &run.metrics),
            Self::Metric(key) => run
                .metrics
                .get(key)
                .map_or(f64::NEG_INFINITY, |figure| key.metric.better().lead(figure, 0.0)),
        };
        let mean = runs.iter().map(score).sum::<f64>() / runs.len() as f64;
        Score {
            deadlocked_runs: Reverse(deadlocked_runs),
            broken_promises: Reverse(runs.iter().map(|run| run.broken_promises.len()).sum()),
            mean: if mean.is_nan() { f64::NEG_INFINITY } else { mean },
        }
    }

    pub(super) fn requirements(&self) -> &[Requirement] {
        match self {
            Self::Requirements(requirements) => requirements,
            Self::Metric(_) => &[],
        }
    }

    pub(super) fn metrics(&self) -> Vec<MetricKey> {
        match self {
            Self::Requirements(all) => all.iter().map(Requirement::key).collect(),
            Self::Metric(key) => vec![key.clone()],
        }
    }
}

/// Below zero if any requirement is missed, so no room under one makes up for missing another.
fn room(requirements: &[Requirement], metrics: &Metrics) -> f64 {
    let margin = |it: &Requirement| {
        metrics.get(it.key()).map_or(f64::NEG_INFINITY, |figure| it.margin(figure))
    };
    // A miss counts for at most 1, so that a hopeless requirement does not drown the others.
    // Being too slow by some factor counts the same whether it is a time or a bandwidth.
    let miss = |it: &Requirement| match (it.metric.better(), -margin(it).min(0.0)) {
        (Better::Lower, over) => 1.0 - 1.0 / (1.0 + over),
        (Better::Higher, short) => short.min(1.0),
    };
    match requirements.iter().map(miss).sum::<f64>() {
        0.0 => {
            let with_room = requirements.iter().filter(|it| it.limit > 0.0);
            with_room.map(margin).reduce(f64::min).unwrap_or(0.0)
        }
        missed => -missed,
    }
}

#[cfg(test)]
mod tests {
    use fabric_report::Metric;

    use super::*;

    fn room_at(read_ms: f64, paused_share: f64) -> f64 {
        let requirements =
            [(Metric::ReadP99, "8ms"), (Metric::PausedShare, "1%"), (Metric::Overflow, "none")]
                .map(|(metric, limit)| Requirement::parse(metric, limit).unwrap());
        let figures = [read_ms * 1e6, paused_share, 0.0];
        room(&requirements, &requirements.iter().map(|it| it.metric).zip(figures).collect())
    }

    #[test]
    fn meeting_everything_narrowly_beats_missing_anything() {
        assert!(room_at(7.99, 0.0099) > room_at(8.01, 0.0));
    }

    #[test]
    fn once_everything_is_met_the_tightest_requirement_counts() {
        assert_eq!(room_at(6.0, 0.001), 0.25);
    }

    #[test]
    fn a_quarter_of_the_bandwidth_is_as_bad_as_four_times_the_time() {
        let asked = [Requirement::parse(Metric::BusBandwidth, "over 10GB/s").unwrap()];
        let narrow = [(Metric::BusBandwidth, 2.5)].into_iter().collect();
        assert_eq!(room(&asked, &narrow), room_at(32.0, 0.0));
    }

    #[test]
    fn a_read_that_never_finishes_still_leaves_pauses_to_improve() {
        assert!(room_at(f64::INFINITY, 0.02) > room_at(f64::INFINITY, 0.5));
    }
}
