//! Turns the errors of estimates into the [widths](Width) of their intervals.
//!
//! An error is counted in units of its figure's [scale](Width::scale), and a width is a quantile of their sizes.
//! The large errors are too few to show a side, so an interval reaches as far each way.
//!
//! A wrong mark must be far rarer than one in as many scenarios as we can run, so the tail of the errors is extended to `CONFIDENCE`.

use std::collections::BTreeSet;
use std::path::Path;

use fabric_measure::estimates::{Evidence, Width};
use fabric_measure::samples::nearest_rank;
use fabric_measure::{Metric, MetricKey};
use fabric_records::Engine;
use serde::{Deserialize, Serialize};

use super::{Estimate, Measured};
use crate::Error;

/// The share of the figures that a row is to hold.
const CONFIDENCE: f64 = 0.999;

/// The values of [`Width::weight_of_spread`] that are tried.
const WEIGHTS_OF_SPREAD: [f64; 6] = [0.0, 0.125, 0.25, 0.5, 1.0, 2.0];

/// The metrics that have a width. Those of one kind share their row, so that it rests on more figures.
pub(super) const KINDS: [&[Metric]; 5] = {
    use Metric::*;
    [
        &[
            IterationTime,
            ExposedCommunication,
            CriticalCollectiveTime,
            CollectiveTime,
            BusBandwidth,
            Throughput,
        ],
        &[LastDelivery],
        &[IterationP99, BusBandwidthMin, ReadP50, ReadP99, ReadMax, WriteP50, WriteP99, WriteMax],
        &[SlowdownP50, SlowdownP99],
        &[PeakQueue, PeakBuffer, LongestPause],
    ]
};

/// A row needs figures from at least so many scenarios.
const MIN_SCENARIOS: usize = 15;

/// A row is divided only if each part has so many figures, of which one lies beyond [`CONFIDENCE`].
const MIN_FIGURES_TO_DIVIDE: usize = 1000;

/// See [`fabric_model::settings::FluidSteps::Short`].
const MAX_SHORT_STEP_NS: u64 = 5_000;

/// One estimate beside the packet runs of its scenario.
#[derive(Clone, Serialize, Deserialize)]
pub struct Observation {
    /// The number of its scenario.
    pub scenario: u64,
    /// Which figure it is.
    pub key: MetricKey,
    /// The engine that it rests on.
    pub basis: Engine,
    /// See [`fabric_records::Estimation::scheme`].
    pub scheme: String,
    /// How many hosts the fabric has.
    pub hosts: u32,
    /// How long the fluid model's steps were.
    pub step_ns: u64,
    /// What the run has shown about its error.
    pub evidence: Evidence,
    /// The gap that has widened its interval, if one has.
    pub gap: Option<String>,
    /// Its figure and its interval.
    pub estimate: Estimate,
    /// How its run has broken physics, if it has.
    pub breach: Option<String>,
    /// The figure in each packet run, in ascending order.
    pub packets: Vec<f64>,
}

impl Observation {
    /// Returns one for each figure of the `estimates` that has a width. One that repeats another is left out: that of
    /// the whole run beside that of its load, and the iteration of `[[training]]` beside its collective.
    pub(super) fn all(scenario: u64, packets: &[Measured], estimates: &[Measured]) -> Vec<Self> {
        let of_runs = estimates.iter().flat_map(|run| run.sources.iter().map(move |it| (run, it)));
        let all = of_runs.filter(|(_, (key, source))| key.load == source.load).filter_map(
            |(run, (key, source))| {
                let packets = Vec::from_iter(Measured::sorted(key, packets)?.iter().map(|it| it.0));
                let collective = MetricKey { metric: Metric::CollectiveTime, ..key.clone() };
                let repeats =
                    key.metric == Metric::IterationTime && run.figures.contains_key(&collective);
                let estimation = run.estimation.as_ref().filter(|_| !repeats)?;
                Some(Self {
                    scenario,
                    key: key.clone(),
                    basis: source.basis,
                    scheme: estimation.scheme.clone(),
                    hosts: estimation.hosts,
                    step_ns: estimation.step_ns,
                    evidence: source.evidence?,
                    gap: source.unbounded.clone(),
                    estimate: run.figures[key],
                    breach: run.breach.clone(),
                    packets: Some(packets).filter(|all| all.iter().all(|it| it.is_finite()))?,
                })
            },
        );
        all.collect()
    }

    fn errors(&self) -> impl Iterator<Item = f64> {
        self.packets.iter().map(|&it| self.evidence.error(it))
    }
}

/// Returns the observations in a `file`. If there is none, it makes them with `observe` and keeps them there.
pub fn kept(
    file: Option<&Path>,
    observe: impl FnOnce() -> Result<Vec<Observation>, Error>,
) -> Result<Vec<Observation>, Error> {
    let Some(file) = file else { return observe() };
    if file.exists() {
        let bytes = std::fs::read(file).map_err(|error| Error::about(file, error))?;
        return serde_json::from_slice(&bytes).map_err(|error| Error::about(file, error));
    }
    let not_written = |error| Error::Write(file.to_owned(), error);
    file.parent().map_or(Ok(()), fabric_durable::create_dir_all).map_err(not_written)?;
    let all = observe()?;
    fabric_durable::write(file, &serde_json::to_vec(&all).expect("they are plain data"))
        .map_err(not_written)?;
    Ok(all)
}

/// Returns the table of widths as CSV, given what was observed in `halls` and in `small` scenarios.
pub fn table(halls: &[Observation], small: &[Observation]) -> String {
    table_of(halls, small, &KINDS)
}

/// Does as [`table`], for these `kinds` of metric.
pub(super) fn table_of(
    halls: &[Observation],
    small: &[Observation],
    kinds: &[&[Metric]],
) -> String {
    // What a gap allows for needs no width.
    let of_row = |it: &Observation| {
        let basis = if it.evidence.is_tested { Engine::Sampled } else { Engine::Fluid };
        it.gap.is_none().then(|| Observation { basis, ..it.clone() })
    };
    let (all, mut rows) =
        (Vec::from_iter(halls.iter().chain(small).filter_map(of_row)), Vec::new());
    for engine in [Engine::Sampled, Engine::Fluid] {
        for kind in kinds {
            for row in rows_by_step(&chosen(all.iter(), engine, kind), engine) {
                rows.extend(kind.iter().map(|&metric| Width { metric, ..row.clone() }));
            }
        }
    }
    rows.dedup();
    let mut writer = csv::Writer::from_writer(Vec::new());
    rows.iter().for_each(|row| writer.serialize(row).expect("a row is plain data"));
    String::from_utf8(writer.into_inner().expect("memory can grow")).expect("it is text")
}

/// Returns those of `all` that rest on an `engine` and have one of the `metrics`, unless they are too few.
fn chosen<'a>(
    all: impl Iterator<Item = &'a Observation>,
    engine: Engine,
    metrics: &[Metric],
) -> Vec<&'a Observation> {
    let all =
        Vec::from_iter(all.filter(|it| it.basis == engine && metrics.contains(&it.key.metric)));
    let scenarios = BTreeSet::from_iter(all.iter().map(|it| (it.scenario, &it.scheme)));
    if scenarios.len() >= MIN_SCENARIOS { all } else { Vec::new() }
}

/// Windows correct less well after long steps, so sampled figures have a row for each kind of step, if each has enough figures.
fn rows_by_step(all: &[&Observation], engine: Engine) -> Vec<Width> {
    let (short, long): (Vec<_>, Vec<_>) =
        all.iter().partition(|it| it.step_ns <= MAX_SHORT_STEP_NS);
    if engine != Engine::Sampled || short.len().min(long.len()) < MIN_FIGURES_TO_DIVIDE {
        return Vec::from_iter(row(all));
    }
    let of_short = row(&short).map(|it| Width { most_step_ns: Some(MAX_SHORT_STEP_NS), ..it });
    of_short.into_iter().chain(row(&long)).collect()
}

/// Returns the row with the best score among those of each weight of the spread.
fn row(all: &[&Observation]) -> Option<Width> {
    let errors = all.iter().flat_map(|it| it.errors().map(|error| (it.evidence, error.abs())));
    let errors = Vec::from_iter(errors.filter(|it| it.1.is_finite()));
    let mean = errors.iter().map(|it| it.1).sum::<f64>() / errors.len() as f64;
    let (first, share_beyond) = (all.first()?, 1.0 - CONFIDENCE);
    let rows = WEIGHTS_OF_SPREAD.into_iter().map(|weight_of_spread| {
        let mut row = Width {
            engine: first.basis,
            metric: first.key.metric,
            most_step_ns: None,
            figures: all.len(),
            confidence: CONFIDENCE,
            usual: rounded_up(mean.max(f64::MIN_POSITIVE)),
            weight_of_spread,
            reach: 0.0,
        };
        let mut scaled = Vec::from_iter(errors.iter().map(|&(it, error)| error / row.scale(it)));
        scaled.sort_by(f64::total_cmp);
        row.reach = rounded_up(extended_quantile(&scaled, share_beyond));
        // The interval score of Gneiting and Raftery: the width, and a penalty for each miss.
        let score = |&(evidence, error): &(Evidence, f64)| {
            let width = row.reach * row.scale(evidence);
            width + (error - width).max(0.0) / share_beyond
        };
        (errors.iter().map(score).sum::<f64>(), row)
    });
    rows.min_by(|a, b| a.0.total_cmp(&b.0)).map(|it| it.1)
}

fn quantile(sorted: &[f64], share_beyond: f64) -> f64 {
    sorted[nearest_rank(100.0 * (1.0 - share_beyond), sorted.len()) - 1]
}

/// The tail is taken to be exponential, with the slope that it has over the largest fiftieth of the errors. The result is
/// no less than the plain quantile.
fn extended_quantile(sorted: &[f64], share_beyond: f64) -> f64 {
    const TAIL: f64 = 0.02;
    let threshold = quantile(sorted, TAIL);
    let largest = &sorted[sorted.partition_point(|&it| it <= threshold)..];
    let mean_excess =
        largest.iter().map(|it| it - threshold).sum::<f64>() / largest.len().max(1) as f64;
    (threshold + mean_excess * (TAIL / share_beyond).ln()).max(quantile(sorted, share_beyond))
}

fn rounded_up(figure: f64) -> f64 {
    (figure * 1e3).ceil() / 1e3
}

#[cfg(test)]
mod tests {
    use fabric_measure::Figure;

    use super::*;

    /// Returns the figures of so many scenarios, whose errors are the quantiles of a Laplace distribution of this `size`.
    fn observed(count: u64, size: f64) -> Vec<Observation> {
        let observation = |scenario: u64| {
            let error = -size * ((scenario / 2 * 2 + 1) as f64 / count as f64).ln();
            Observation {
                scenario,
                key: Metric::ReadP99.into(),
                basis: Engine::Sampled,
                scheme: "hpcc".to_owned(),
                hosts: 128 + scenario as u32,
                step_ns: 5_000,
                evidence: Evidence {
                    core: [Figure(1.0); 2],
                    network_share: 1.0,
                    spread: 0.0,
                    is_tested: true,
                },
                gap: None,
                estimate: Estimate { figure: Figure(1.0), interval: [Figure(1.0); 2] },
                breach: None,
                packets: vec![if scenario.is_multiple_of(2) { error } else { -error }.exp()],
            }
        };
        (0..count).map(observation).collect()
    }

    #[test]
    fn the_rows_reach_the_quantiles_of_known_errors() {
        let table = table(&observed(1000, 0.05), &[]);
        let rows = csv::Reader::from_reader(table.as_bytes()).into_deserialize();
        let rows = rows.map(Result::unwrap).filter(|it: &Width| it.metric == Metric::ReadP99);
        let [row]: [Width; 1] = Vec::from_iter(rows).try_into().unwrap();
        let exact = -0.05 * (1.0 - row.confidence).ln();
        assert!((row.reach * row.usual / exact - 1.0).abs() < 0.1, "{row:?}");
    }

    #[test]
    fn a_few_scenarios_give_no_row() {
        assert_eq!(table(&observed(10, 0.05), &[]), "");
    }
}
