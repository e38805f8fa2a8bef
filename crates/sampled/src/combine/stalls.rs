//! What the [timeouts](crate::timeouts) that windows have found do to the figures of jobs.
//!
//! The intervals allow for such timeouts whether or not a window has found one; see [`crate::gaps`].

use fabric_measure::Metric;
use fabric_measure::estimates::Stall;
use fabric_model::units::Time;

use super::fluid_run::FluidRun;
use super::range::Range;
use crate::sample::Sample;

/// Adds to the figure of the `metric` of `tag` the timeouts for which its traffic waits.
///
/// A fault loses only a few packets, so whose they are is a matter of luck. The figure has the luck of its windows, as a
/// packet run has its own.
pub(super) fn add(
    range: Range,
    (tag, metric): (&str, Metric),
    run: &FluidRun<'_>,
    samples: &[Sample],
) -> Range {
    let (tags, mut ns, mut stalled_until) = (run.tags_under(tag), 0.0, Time::ZERO);
    for Sample { window, packets, .. } in samples {
        let own = packets.timeouts.iter().filter(|it| tags.contains(&it.0.tag));
        // Traffic that stands still meets no further fault.
        if let Some(&rto) = own.map(|it| it.1).max().filter(|_| window.span.from >= stalled_until) {
            ns += rto.as_nanos() as f64;
            stalled_until = window.span.from + rto;
        }
    }
    let stall = Some(Stall { ns, slowed_collectives: 1.0 }).filter(|_| ns > 0.0);
    let stalled = stall
        .and_then(|it| it.applied_to(range.figure, (Some(tag), metric), run.metrics, run.summary));
    Range { figure: stalled.unwrap_or(range.figure), ..range }
}

/// Returns when the last of the timeouts that windows have found ends, in nanoseconds.
pub(super) fn end_of_last(samples: &[Sample]) -> f64 {
    let ends = samples
        .iter()
        .filter_map(|it| Some(it.window.span.from + *it.packets.timeouts.values().max()?));
    ends.max().map_or(0.0, |it| it.as_nanos() as f64)
}
