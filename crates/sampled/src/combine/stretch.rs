//! The *stretch* of some traffic: how many times as long packets took as the fluid model, to move the same
//! bytes from the same state.

use fabric_measure::estimates::FLUID_TRANSFER_ERROR;

use super::range::Range;
use crate::progress::{Progress, ProgressByPart};
use crate::sample::Sample;

/// The stretch of traffic that no window has had.
pub(super) const UNMEASURED: Range =
    Range { figure: 1.0, low: 1.0 / FLUID_TRANSFER_ERROR, high: FLUID_TRANSFER_ERROR };

/// One window can show no more than this factor, because traffic that stands still in it may move just after.
const MAX_STRETCH: f64 = 8.0;

/// The standard deviation of the logarithm that is assumed before any has been measured. It counts as one sample.
const PRIOR_DEVIATION: f64 = 0.04;

/// An interval reaches so many standard errors each way.
const STANDARD_ERRORS: f64 = 2.0;

/// A window begins in the fluid model's state, so it shows only a part of that model's error. An interval is
/// therefore widened by this share of the correction.
const SHARE_OF_CORRECTION: f64 = 0.5;

/// The least margin of a logarithm, since packet runs differ by as much among themselves.
const MIN_MARGIN: f64 = 0.02;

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

/// Returns the stretch of the traffic with these `tags`, unless no window has had any.
pub(super) fn of_tags(tags: &[u32], samples: &[Sample]) -> Option<Range> {
    let measured = samples.iter().flat_map(|sample| {
        let packets: &ProgressByPart = &sample.packets.progress;
        let own = sample.fluid.iter().filter(|(part, _)| tags.contains(&part.tag));
        own.filter_map(|(part, &fluid)| {
            let packets = *packets.get(part)?;
            let weight = fluid.busy.min(packets.busy).as_picos() as f64;
            Some(Measured { stretch: between(packets, fluid)?, weight })
        })
    });
    mean(&Vec::from_iter(measured))
}

/// Returns the weighted geometric mean with its interval, unless nothing has any weight.
pub(super) fn mean(all: &[Measured]) -> Option<Range> {
    let weights: f64 = all.iter().map(|it| it.weight).sum();
    let weighted = |of: &dyn Fn(f64) -> f64| {
        all.iter().map(|it| it.weight * of(libm::log(it.stretch))).sum::<f64>() / weights
    };
    let mean = weighted(&|log| log);
    // Kish's effective number of samples.
    let count = weights * weights / all.iter().map(|it| it.weight * it.weight).sum::<f64>();
    let variance =
        weighted(&|log| (log - mean) * (log - mean)) + PRIOR_DEVIATION * PRIOR_DEVIATION / count;
    let margin = STANDARD_ERRORS * (variance / count).sqrt() + SHARE_OF_CORRECTION * mean.abs();
    (weights > 0.0).then(|| Range::of_logarithm(mean, margin + MIN_MARGIN))
}
