//! The *stretch* of some traffic: how many times as long packets took as the fluid model, to move the same
//! bytes from the same state.

use fabric_measure::estimates::FLUID_TRANSFER_ERROR;

use super::fluid_run::FluidRun;
use super::range::Range;
use crate::progress::Progress;
use crate::sample::Sample;

/// The stretch of traffic that no window has had.
pub(super) const UNMEASURED: Range =
    Range { figure: 1.0, low: 1.0 / FLUID_TRANSFER_ERROR, high: FLUID_TRANSFER_ERROR };

/// The stretch of traffic that stays inside scale-up domains, which have no packets under either engine.
pub(super) const OFF_NETWORK: Range = Range { figure: 1.0, low: 0.98, high: 1.02 };

/// One window can show no more than this factor, because traffic that stands still in it may move just after.
const MAX_STRETCH: f64 = 8.0;

/// The standard deviation of one window's logarithm that is assumed before any has been measured. It counts as one
/// window.
const PRIOR_DEVIATION: f64 = 0.1;

/// An interval reaches so many standard errors each way.
const STANDARD_ERRORS: f64 = 2.0;

/// A window begins in the fluid model's state, so it shows only a part of that model's error. An interval
/// therefore reaches at least this share of the correction each way.
pub(super) const SHARE_OF_CORRECTION: f64 = 0.5;

/// The standard deviation over scenarios of the logarithm of a load's stretch, as far as windows can show it.
const FLUID_DEVIATION: f64 = 0.05;

/// The same for the rest, which windows inherit or which is chaos. No number of windows reduces it. It is larger if
/// senders keep the rates to which they were cut long before.
const HIDDEN_DEVIATION: f64 = 0.04;
const HIDDEN_DEVIATION_AFTER_CUTS: f64 = 0.06;

/// One measurement of a stretch.
#[derive(Clone, Copy)]
pub(super) struct Measured {
    pub stretch: f64,
    pub weight: f64,
}

/// Returns the stretch of traffic that has made this progress, unless it was idle under either engine.
pub(super) fn between(packets: Progress, fluid: Progress) -> Option<f64> {
    let is_busy = packets.busy.as_picos() > 0 && fluid.busy.as_picos() > 0;
    let stretch = packets.pace() / fluid.pace();
    (is_busy && !stretch.is_nan()).then(|| stretch.clamp(1.0 / MAX_STRETCH, MAX_STRETCH))
}

/// Returns the stretch of the traffic that counts for `tag`, unless no window has had any.
pub(super) fn of_tag(tag: &str, run: &FluidRun<'_>, samples: &[Sample]) -> Option<Range> {
    let tags = run.tags_under(tag);
    // The jobs of one window share its luck, so they count as one measurement.
    let measured = samples.iter().filter_map(|sample| {
        let (mut logarithms, mut weights) = (0.0, 0.0);
        for (part, &fluid) in sample.fluid.iter().filter(|(part, _)| tags.contains(&part.tag)) {
            if let Some(&packets) = sample.packets.progress.get(part)
                && let Some(stretch) = between(packets, fluid)
            {
                let weight = fluid.busy.min(packets.busy).as_picos() as f64;
                logarithms += weight * libm::log(stretch);
                weights += weight;
            }
        }
        (weights > 0.0)
            .then(|| Measured { stretch: libm::exp(logarithms / weights), weight: weights })
    });
    let hidden =
        if run.has_lasting_rate_cuts() { HIDDEN_DEVIATION_AFTER_CUTS } else { HIDDEN_DEVIATION };
    mean(&Vec::from_iter(measured), FLUID_DEVIATION, hidden)
}

/// Returns the weighted geometric mean with its interval, unless nothing has any weight. Before any window,
/// its logarithm is expected to be 0 with the standard deviation `fluid_deviation`. The true figure differs from it by
/// a further error, which has the standard deviation `hidden`.
pub(super) fn mean(all: &[Measured], fluid_deviation: f64, hidden: f64) -> Option<Range> {
    let weights: f64 = all.iter().map(|it| it.weight).sum();
    let weighted = |of: &dyn Fn(f64) -> f64| {
        all.iter().map(|it| it.weight * of(libm::log(it.stretch))).sum::<f64>() / weights
    };
    let mean = weighted(&|log| log);
    // Kish's effective number of samples.
    let count = weights * weights / all.iter().map(|it| it.weight * it.weight).sum::<f64>();
    // A mean that is far from 0 is itself a sign of noise, unless many windows agree on it.
    let of_prior = PRIOR_DEVIATION * PRIOR_DEVIATION + mean * mean;
    let variance = weighted(&|log| (log - mean) * (log - mean)) + of_prior / count;
    // The normal posterior: a mean that is mostly noise moves the fluid model's figure little.
    let (expected, noise) = (fluid_deviation * fluid_deviation, variance / count);
    let trust = expected / (expected + noise);
    let margin = STANDARD_ERRORS * (trust * noise + hidden * hidden).sqrt();
    let margin = margin.max(SHARE_OF_CORRECTION * trust * mean.abs());
    // The fluid model is now and then much further off than a normal prior allows, so the windows may be right.
    let mut range = Range::of_logarithm(trust * mean, margin).including(libm::exp(mean));
    // Windows that contradict that model do not vouch for it on the other side either.
    if (1.0 - trust) * mean.abs() > margin {
        range = range.including(UNMEASURED.low).including(UNMEASURED.high);
    }
    (weights > 0.0).then_some(range)
}
