//! The *stretch* of some traffic: how many times as long packets took as the fluid model, to move the same
//! bytes from the same state.

use fabric_measure::{Metric, MetricKey};

use super::fluid_run::FluidRun;
use super::range::Range;
use crate::progress::Progress;
use crate::sample::Sample;

/// One window can show no more than this factor, because traffic that stands still in it may move just after.
const MAX_STRETCH: f64 = 8.0;

/// One window's stretch is mostly luck, so the fluid model's own figure counts as much as so many windows.
const WINDOWS_OF_FLUID_MODEL: f64 = 4.0;

/// Measurements of a stretch.
#[derive(Default)]
pub(super) struct Stretches {
    /// The logarithm and the weight of each.
    all: Vec<(f64, f64)>,
}

impl Stretches {
    pub fn add(&mut self, stretch: f64, weight: f64) {
        self.all.push((libm::log(stretch), weight));
    }

    pub fn weight(&self) -> f64 {
        self.all.iter().map(|it| it.1).sum()
    }

    /// Returns Kish's effective number of measurements.
    fn count(&self) -> f64 {
        self.weight() * self.weight() / self.all.iter().map(|it| it.1 * it.1).sum::<f64>()
    }

    /// Returns their geometric mean together with a stretch of 1 that has the weight `of_fluid_model`.
    pub fn mean(&self, of_fluid_model: f64) -> f64 {
        let sum: f64 = self.all.iter().map(|(log, weight)| log * weight).sum();
        libm::exp(sum / (self.weight() + of_fluid_model))
    }

    /// Returns the root mean square of their logarithms, in the same way.
    pub fn disagreement(&self, of_fluid_model: f64) -> f64 {
        let sum: f64 = self.all.iter().map(|(log, weight)| log * log * weight).sum();
        (sum / (self.weight() + of_fluid_model)).sqrt()
    }
}

/// Returns the stretch of traffic that has made this progress, unless it was idle under either engine.
pub(super) fn between(packets: Progress, fluid: Progress) -> Option<f64> {
    let is_busy = packets.busy.as_picos() > 0 && fluid.busy.as_picos() > 0;
    let stretch = packets.pace() / fluid.pace();
    (is_busy && !stretch.is_nan()).then(|| stretch.clamp(1.0 / MAX_STRETCH, MAX_STRETCH))
}

/// Returns the stretch of the traffic that counts for `tag`, unless it has had no packets.
///
/// A solo gives that of the share of a collective's time that it takes by itself, and windows that of the rest.
pub(super) fn of_tag(
    tag: &str,
    run: &FluidRun<'_>,
    samples: &[Sample],
    solos: &[&Sample],
) -> Option<Range> {
    let (windows, solo) = (of_windows(tag, run, samples), of_solo(tag, run, solos));
    let of_windows = Some(windows).filter(|it| it.weight() > 0.0).map(|it| {
        let of_fluid_model = WINDOWS_OF_FLUID_MODEL * it.weight() / it.count();
        (it.mean(of_fluid_model), it.disagreement(0.0))
    });
    of_windows.or(solo)?;
    let ((others, disagreement), (own, share)) =
        (of_windows.unwrap_or((1.0, 0.0)), solo.unwrap_or((1.0, 0.0)));
    let of = |metric| run.metrics.get(MetricKey::of_load(tag, metric));
    // A mean that one slow collective decides is as much a matter of luck as that is.
    let unevenness = of(Metric::BusBandwidth).zip(of(Metric::BusBandwidthMin));
    let unevenness = unevenness.map_or(0.0, |(mean, least)| libm::log(mean / least));
    let spread = share * libm::log(own).abs() + (1.0 - share) * disagreement.max(unevenness / 2.0);
    Some(Range::about(share * own + (1.0 - share) * others, spread))
}

fn of_windows(tag: &str, run: &FluidRun<'_>, samples: &[Sample]) -> Stretches {
    let (tags, mut all) = (run.tags_under(tag), Stretches::default());
    for sample in samples {
        // The jobs of one window share its luck, so they count as one measurement.
        let mut own = Stretches::default();
        for (part, &fluid) in sample.fluid.iter().filter(|(part, _)| tags.contains(&part.tag)) {
            if let Some(stretch) =
                sample.packets.progress.get(part).and_then(|&it| between(it, fluid))
            {
                own.add(stretch, fluid.bytes.max(1) as f64);
            }
        }
        if own.weight() > 0.0 {
            all.add(own.mean(0.0), own.weight());
        }
    }
    all
}

/// Returns the stretch of the collective with this `tag` when it was alone, and the share of its time in the `run` that it
/// then took. A solo that has lost packets shows only its luck.
fn of_solo(tag: &str, run: &FluidRun<'_>, solos: &[&Sample]) -> Option<(f64, f64)> {
    let key = &MetricKey::of_load(tag, Metric::CollectiveTime);
    let mut whole = solos.iter().filter(|it| it.packets.figures.get(Metric::Drops) == Some(0.0));
    let (alone, packets) =
        whole.find_map(|it| it.fluid_figures.get(key).zip(it.packets.figures.get(key)))?;
    let (stretch, share) = (packets / alone, (alone / run.metrics.get(key)?).min(1.0));
    stretch.is_normal().then(|| (stretch.clamp(1.0 / MAX_STRETCH, MAX_STRETCH), share))
}
