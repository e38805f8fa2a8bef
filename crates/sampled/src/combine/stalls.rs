//! What the [timeouts](crate::timeouts) that windows have found do to the figures of jobs.
//!
//! The intervals allow for such timeouts whether or not a window has found one; see [`crate::gaps`].

use fabric_measure::Metric;
use fabric_measure::estimates::Stall;
use fabric_model::settings::Recovery;

use super::fluid_run::FluidRun;
use super::range::Range;
use crate::sample::Sample;

/// Adds to the figure of the `metric` of `tag` the timeouts for which its traffic waits.
///
/// A fault loses only a few packets, so whose they are is a matter of luck. A timeout counts in the figure only if
/// no later packet can reveal a loss, because nearly all traffic that meets a fault then has one.
pub(super) fn add(
    range: Range,
    (tag, metric): (&str, Metric),
    run: &FluidRun<'_>,
    samples: &[Sample],
) -> Range {
    let (settings, tags) = (&run.experiment.fabric.settings, run.tags_under(tag));
    let every_loss_times_out = settings.nic.recovery != Recovery::GoBackN
        && settings.nic.reorder_window.is_none()
        && !settings.priorities.lossless.is_empty()
        && run.sprays();
    let of_sample = |sample: &Sample| {
        let own = sample.packets.timeouts.iter().filter(|it| tags.contains(&it.0.tag));
        own.map(|it| it.1.as_nanos()).max()
    };
    let ns = samples.iter().filter_map(of_sample).sum::<u64>() as f64;
    let stall =
        Some(Stall { ns, slowed_collectives: 1.0 }).filter(|_| every_loss_times_out && ns > 0.0);
    let stalled = stall
        .and_then(|it| it.applied_to(range.figure, (Some(tag), metric), run.metrics, run.summary));
    Range { figure: stalled.unwrap_or(range.figure), ..range }
}
