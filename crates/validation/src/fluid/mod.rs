//! Compares the fluid and the sampled engine with the packet engine, on drawn scenarios.
//!
//! A packet run is chaotic: one nanosecond more in a switch can move a figure by a tenth. So each scenario has
//! several packet runs that differ by that much, and an error is the distance from their range.
//!
//! [`validate`] draws small scenarios and makes all their runs. The [`corpus`] has larger ones, whose packet runs
//! are stored.

pub mod corpus;
mod draw;
pub mod full_coverage;
pub mod inputs;
mod measured;
mod mixed;
pub mod render;
mod varied;
mod wider;
pub mod widths;

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use fabric_measure::{Figure, Metric, MetricKey, Unit};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

pub use draw::{Drawn, Theme};

use crate::Error;
use crate::scratch::on_threads;
use measured::{Measured, Variant};

/// Limits are tried this far from the packet runs' median, on each side.
const DISTANCE_OF_LIMITS: f64 = 0.2;

/// The limits of a share are at least this far from it, since a fifth of nothing is no distance.
const MIN_DISTANCE_OF_SHARES: f64 = 0.1;

/// What to compare.
pub struct Plan {
    /// The numbers from which the scenarios are drawn.
    pub numbers: Range<u64>,
    /// How many of those numbers, from the first on, are also drawn as a [hall](Theme::Hall).
    pub halls: usize,
    /// The numbers from which [varied](Theme::Varied) scenarios are drawn.
    pub varied: Range<u64>,
    /// How many packet runs each scenario has. It must be at least 1.
    pub packet_runs: u64,
    /// The setting `coverage` of the sampled runs.
    pub coverage: String,
    /// The most threads to use. With 0, each core has one.
    pub threads: usize,
}

/// One scenario under all three engines.
#[derive(Serialize)]
pub struct Case {
    /// The scenario.
    #[serde(flatten)]
    pub drawn: Drawn,
    /// The share of the traffic that had packets in the sampled run.
    pub coverage: f64,
    /// The same in the run that was sampled as a very large one is.
    pub coverage_as_large: f64,
    /// Whether its reads also had packets alone, which neither coverage counts.
    pub has_solo: bool,
    /// How its estimates have broken physics.
    pub breaches: Vec<String>,
    /// The figures that its requirements name.
    pub figures: Vec<Comparison>,
    /// All its figures that have a width.
    #[serde(skip)]
    pub observations: Vec<widths::Observation>,
}

/// One figure under all three engines.
#[derive(Serialize)]
pub struct Comparison {
    /// Which figure it is.
    pub key: MetricKey,
    /// Its value in each packet run, in ascending order.
    pub packets: Vec<Figure>,
    /// What the fluid engine says.
    pub fluid: Estimate,
    /// What the sampled engine says.
    pub sampled: Estimate,
    /// What it says with the long steps and the windows of a very large run.
    pub sampled_as_large: Estimate,
    /// What it says with full coverage, in spans of a drawn length. The corpus has none.
    pub full_coverage: Option<Estimate>,
    /// What one more packet run says, which shows how small an error can be. The corpus has none.
    pub further_packet_run: Option<Estimate>,
    limits: Vec<f64>,
}

/// A figure with its interval.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Estimate {
    /// The figure.
    pub figure: Figure,
    /// The least and the most that a packet run is expected to give.
    pub interval: [Figure; 2],
}

impl Case {
    fn new(
        drawn: Drawn,
        figures: Vec<Comparison>,
        packets: &[Measured],
        estimates: &[Measured; 3],
    ) -> Self {
        let [_, sampled, large] = estimates;
        Self {
            observations: widths::Observation::all(drawn.number, packets, estimates),
            drawn,
            breaches: estimates.iter().filter_map(|it| it.breach.clone()).collect(),
            figures,
            coverage: sampled.coverage,
            coverage_as_large: large.coverage,
            has_solo: sampled.has_solo,
        }
    }
}

impl Comparison {
    /// The `estimates` are the runs of [`Variant::estimates`]. Returns `None` if one of them lacks the figure.
    fn new(
        key: MetricKey,
        packets: Vec<Figure>,
        limits: Vec<f64>,
        estimates: &[Measured; 3],
    ) -> Option<Self> {
        let [fluid, sampled, large] = estimates.each_ref().map(|it| it.figures.get(&key).copied());
        Some(Self {
            key,
            packets,
            limits,
            fluid: fluid?,
            sampled: sampled?,
            sampled_as_large: large?,
            full_coverage: None,
            further_packet_run: None,
        })
    }

    fn range(&self) -> [f64; 2] {
        [self.packets[0].0, self.packets[self.packets.len() - 1].0]
    }

    /// Returns the signed distance of an `estimate` from the range of the packet runs. It is relative, except
    /// for shares and counts.
    pub fn error(&self, estimate: Estimate) -> f64 {
        let ([least, most], figure) = (self.range(), estimate.figure.0);
        let nearest = figure.clamp(least, most);
        match self.key.metric.unit() {
            _ if figure == nearest => 0.0,
            Unit::Share | Unit::Count => figure - nearest,
            _ => figure / nearest - 1.0,
        }
    }

    /// Returns whether the interval of an `estimate` lies wholly outside the packet runs' range. Some limit
    /// would then get a pass or a fail that they all contradict.
    pub fn is_missed_by(&self, estimate: Estimate) -> bool {
        let ([least, most], [low, high]) = (self.range(), estimate.interval);
        high.0 < least || most < low.0
    }

    /// Returns the limits that are tried.
    pub fn limits(&self) -> &[f64] {
        &self.limits
    }

    /// Returns for how many of those limits an `estimate` is unsure.
    pub fn unsure(&self, estimate: Estimate) -> usize {
        let [low, high] = estimate.interval;
        self.limits.iter().filter(|&limit| (low.0..=high.0).contains(limit)).count()
    }

    /// Returns whether every packet run contradicts a pass or a fail of any estimate.
    pub fn is_contradicted(&self) -> bool {
        [self.fluid, self.sampled, self.sampled_as_large]
            .into_iter()
            .chain(self.full_coverage)
            .any(|it| self.contradictions(it) > 0)
    }

    /// Returns for how many of the limits an `estimate` is sure of what every packet run contradicts.
    pub fn contradictions(&self, estimate: Estimate) -> usize {
        let ([least, most], [low, high]) = (self.range(), estimate.interval);
        let is_between =
            |&limit: &f64| (high.0 < limit && limit < least) || (most < limit && limit < low.0);
        self.limits.iter().copied().filter(is_between).count()
    }
}

/// Runs the scenarios of a `plan`. `on_progress` gets the share of the runs that are done.
pub fn validate(plan: &Plan, on_progress: &(dyn Fn(f64) + Sync)) -> Result<Vec<Case>, Error> {
    let halls = plan.numbers.clone().take(plan.halls).map(|it| Drawn::of_theme(it, Theme::Hall));
    let varied = plan.varied.clone().map(|it| Drawn::of_theme(it, Theme::Varied));
    let drawn = Vec::from_iter(halls.chain(plan.numbers.clone().map(Drawn::new)).chain(varied));
    let all = drawn.len() as u64 * (plan.packet_runs + 2);
    let done = AtomicUsize::new(0);
    let on_run = || on_progress((done.fetch_add(1, Ordering::Relaxed) + 1) as f64 / all as f64);
    on_threads(plan.threads, || {
        drawn.into_par_iter().with_max_len(1).map(|it| compare(it, plan, &on_run)).collect()
    })
}

/// Runs a [mixed](Theme::Mixed) or a [wider](Theme::Wider) scenario for each of the `numbers`, and returns all its estimates beside three packet runs.
/// One that an engine refuses is left out. `on_progress` gets the share of the scenarios that are done.
pub fn observe_mixed(
    numbers: Range<u64>,
    coverage: &str,
    threads: usize,
    on_progress: &(dyn Fn(f64) + Sync),
) -> Result<Vec<widths::Observation>, Error> {
    let (numbers, done) = (Vec::from_iter(numbers), AtomicUsize::new(0));
    let latency_ns = fabric_model::settings::SwitchSettings::default().latency.as_nanos();
    let observe = |&number: &u64| {
        let drawn = Drawn::of_theme(number, Theme::of_intervals(number));
        on_progress(done.fetch_add(1, Ordering::Relaxed) as f64 / numbers.len() as f64);
        if drawn.refusal()?.is_some() {
            return Ok(Vec::new());
        }
        let exact = [0, 1, 2].map(|more| Variant::exact(latency_ns + more));
        let variants = Variant::estimates(coverage).into_iter().chain(exact);
        let runs = variants.map(|it| Measured::of(&drawn, &it)).collect::<Result<Vec<_>, _>>()?;
        let (estimates, packets) = runs.split_at(3);
        Ok(widths::Observation::all(number, packets, estimates))
    };
    let all = on_threads(threads, || {
        numbers.par_iter().with_max_len(1).map(observe).collect::<Result<Vec<_>, Error>>()
    })?;
    Ok(all.concat())
}

fn compare(drawn: Drawn, plan: &Plan, on_run: &(dyn Fn() + Sync)) -> Result<Case, Error> {
    let latency_ns = fabric_model::settings::SwitchSettings::default().latency.as_nanos();
    let exact = (0..=plan.packet_runs).rev().map(|more| Variant::exact(latency_ns + more));
    let variants = Vec::from_iter(Variant::estimates(&plan.coverage).into_iter().chain(exact));
    let runs = variants.into_par_iter().map(|it| Measured::of(&drawn, &it).inspect(|_| on_run()));
    let runs = runs.collect::<Result<Vec<_>, _>>()?;
    let (estimates, exact) = runs.split_first_chunk().expect("three runs are estimates");
    let (further, packets) = exact.split_first().expect("one packet run is compared with the rest");
    let in_spans = full_coverage::of_small(&drawn, further)?;
    let requirements = drawn.load(Vec::new())?.requirements().to_vec();
    let figures = requirements.iter().filter_map(|requirement| {
        let key = requirement.key();
        let packets = Measured::sorted(&key, packets)?;
        let limits = limits_around(key.metric, &packets, DISTANCE_OF_LIMITS);
        let further_packet_run = Some(*further.figures.get(&key)?);
        let full_coverage = in_spans.figures.get(&key).copied();
        let others = Comparison::new(key, packets, limits, estimates)?;
        Some(Comparison { full_coverage, further_packet_run, ..others })
    });
    Ok(Case::new(drawn, figures.collect(), packets, estimates))
}

/// Returns the limits to try for a `metric`: "none" for a count, and otherwise one on each side of the median of
/// the sorted figures of `packets`, the share `distance` of it away.
fn limits_around(metric: Metric, packets: &[Figure], distance: f64) -> Vec<f64> {
    let median = packets[packets.len() / 2].0;
    let distance = match metric.unit() {
        Unit::Count => return vec![0.5],
        Unit::Share => (median * distance).max(MIN_DISTANCE_OF_SHARES),
        _ => median * distance,
    };
    [median - distance, median + distance].into_iter().filter(|&limit| limit > 0.0).collect()
}
