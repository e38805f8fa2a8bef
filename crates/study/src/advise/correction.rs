//! Predicts from a fluid run what a sampled run of the same candidate would give.
//!
//! A pass needs a sampled run whose whole interval meets each limit. The fluid figure alone would send
//! every candidate to such a run whose figure is between that interval's end and the limit.

use fabric_measure::{Figure, Metric, MetricKey, Unit};
use fabric_records::Estimate;

use crate::MeasuredRun;

/// A run whose figure differs by more than this factor has other congestion, so its errors say nothing.
const MAX_RATIO: f64 = 2.0;

/// Returns a `fluid` run with the corrections and the intervals that the windows of a `similar` run
/// gave. A figure that they did not correct is taken as it is.
pub(super) fn corrected(fluid: &MeasuredRun, similar: Option<&MeasuredRun>) -> MeasuredRun {
    let mut run = fluid.clone();
    for source in run.sources.values_mut() {
        source.interval = None;
    }
    let Some(sampling) = similar.and_then(|it| it.summary.sampling.as_ref()) else { return run };
    let correct = |(key, figure): (&MetricKey, f64)| {
        let known = sampling.estimates.get(&key.to_string());
        let Some([figure, low, high]) = known.and_then(|it| moved(key.metric, it, figure)) else {
            return (key.clone(), figure);
        };
        run.sources.entry(key.clone()).or_default().interval = Some([Figure(low), Figure(high)]);
        (key.clone(), figure)
    };
    run.metrics = fluid.metrics.iter().map(correct).collect();
    run
}

/// Moves the figure and the two ends of a `known` estimate to where they would be for this `fluid` figure.
fn moved(metric: Metric, known: &Estimate, fluid: f64) -> Option<[f64; 3]> {
    let all = [known.figure, known.low, known.high.unwrap_or(f64::INFINITY)];
    let moved = match metric.unit() {
        // The fluid model hardly sees drops, so it could never show that a change has cured them.
        Unit::Count => return None,
        Unit::Share => all.map(|it| (it + fluid - known.fluid).max(0.0)),
        _ if fluid.max(known.fluid) > MAX_RATIO * fluid.min(known.fluid) => return None,
        _ => all.map(|it| it * (fluid / known.fluid)),
    };
    (moved[0].is_finite() && !moved.iter().any(|it| it.is_nan())).then_some(moved)
}

#[cfg(test)]
mod tests {
    use fabric_measure::Requirement;
    use fabric_records::Sampling;

    use super::super::goal::Goal;
    use super::super::goal::tests::run_with;
    use super::*;

    #[test]
    fn a_fluid_figure_passes_only_with_room_for_the_error_that_windows_have_shown() {
        let with_read = |ms: f64| run_with(1, [(Metric::ReadP99, ms * 1e6)].into_iter().collect());
        let known =
            Estimate { fluid: 10e6, figure: 12e6, low: 11e6, high: Some(15e6), doubt: None };
        let mut sampled = with_read(12.0);
        sampled.summary.sampling = Some(Box::new(Sampling {
            estimates: [("read_p99".to_owned(), known)].into(),
            ..Sampling::default()
        }));
        let requirements = vec![Requirement::parse(Metric::ReadP99, "9ms").unwrap()];
        let goal = Goal { requirements, objective: None, allows_undelivered: false };
        let passes = |ms, similar| goal.evaluate([&corrected(&with_read(ms), similar)]).passes;
        assert!(passes(8.0, None));
        assert_eq!([8.0, 6.5, 5.5].map(|ms| passes(ms, Some(&sampled))), [false, false, true]);
        let unlike = corrected(&with_read(2.0), Some(&sampled));
        assert_eq!(unlike.metrics.get(Metric::ReadP99), Some(2e6));
    }
}
