//! The runs of a scenario that are compared, and what is kept of each.

use std::collections::BTreeMap;

use fabric_measure::{Figure, MetricKey, Metrics, Provenances, Setup, Unit};
use fabric_model::Experiment;
use fabric_records::{Estimation, Records, Status};
use fabric_scenario::Scenario;

use super::{Drawn, Estimate};
use crate::Error;
use crate::scratch::ScratchRun;

/// One way to simulate a scenario.
pub(super) struct Variant {
    pub name: String,
    /// The settings that are laid over the scenario.
    pub sets: Vec<String>,
    simulate: fn(&Scenario, &str, u64) -> Result<ScratchRun, Error>,
}

impl Variant {
    /// A packet run whose switches have this latency.
    pub fn exact(latency_ns: u64) -> Self {
        let sets = vec!["engine=packet".to_owned(), format!("switch.latency={latency_ns}ns")];
        Self { name: format!("{latency_ns}ns"), sets, simulate: ScratchRun::new }
    }

    /// A run with full coverage, whose spans have the default length or so many nanoseconds.
    pub fn full_coverage(span_ns: Option<u64>) -> Self {
        let mut sets =
            ["engine=sampled", "coverage=100%", "max_exact_work=0"].map(str::to_owned).to_vec();
        sets.extend(span_ns.map(|it| format!("span={it}ns")));
        Self { name: "full-coverage".to_owned(), sets, simulate: ScratchRun::new }
    }

    /// A fluid run, a sampled run, and one that is sampled as a very large run is.
    pub fn estimates(coverage: &str) -> [Self; 3] {
        let fluid = vec!["engine=fluid".to_owned()];
        let sampled = ["engine=sampled", &format!("coverage={coverage}"), "max_exact_work=0"];
        let sampled = sampled.map(str::to_owned).to_vec();
        let large = [sampled.clone(), vec!["fluid_steps=long".to_owned()]].concat();
        [
            Self { name: "fluid".to_owned(), sets: fluid, simulate: ScratchRun::new },
            Self { name: "sampled".to_owned(), sets: sampled, simulate: ScratchRun::new },
            Self {
                name: "sampled-as-large".to_owned(),
                sets: large,
                simulate: ScratchRun::as_large,
            },
        ]
    }
}

/// What is kept of one run.
#[derive(Clone)]
pub(super) struct Measured {
    /// Every metric. The interval of an exact figure is that figure alone.
    pub figures: BTreeMap<MetricKey, Estimate>,
    pub is_finished: bool,
    pub digest: String,
    pub link_transmissions: u64,
    /// The wall time on one thread.
    pub seconds: f64,
    pub coverage: f64,
    pub has_solo: bool,
    /// What an estimate rests on. A table of runs keeps neither of these.
    pub sources: Provenances,
    pub estimation: Option<Box<Estimation>>,
    /// How an estimate has broken physics, if it has.
    pub breach: Option<String>,
}

impl Measured {
    pub fn of(drawn: &Drawn, variant: &Variant) -> Result<Self, Error> {
        let scenario = drawn.load(variant.sets.clone())?;
        let run = (variant.simulate)(&scenario, &drawn.scheme, drawn.number)?;
        let (summary, setup) = (&run.summary, Setup::given(&scenario, &run)?);
        let (metrics, sources) = Metrics::of(summary, &Records::read(&run)?, Some(&setup))?;
        let figures = metrics.iter().map(|(key, figure)| {
            let figure = Figure(figure);
            let interval = sources.get(key).and_then(|it| it.interval).unwrap_or([figure; 2]);
            (key.clone(), Estimate { figure, interval })
        });
        let experiment = &scenario.build(&drawn.scheme, drawn.number)?;
        let breach =
            summary.estimation.as_ref().filter(|_| summary.sampling.is_none()).and_then(|it| {
                let keys = scenario.requirements().iter().map(|it| it.key());
                let mut figures = keys.filter_map(|key| Some((metrics.get(&key)?, key)));
                figures.find_map(|(figure, key)| beaten_bound(figure, &key, it, experiment))
            });
        let breach = summary.estimation.as_ref().and_then(|it| it.breach.clone()).or(breach);
        Ok(Self {
            breach,
            figures: figures.collect(),
            is_finished: summary.status == Status::Finished,
            digest: summary.digest.clone().unwrap_or_default(),
            link_transmissions: summary.link_transmissions,
            seconds: summary.wall_seconds,
            coverage: summary.coverage(),
            has_solo: summary.sampling.as_ref().is_some_and(|it| !it.solos.is_empty()),
            sources,
            estimation: summary.estimation.clone(),
        })
    }

    /// Returns one figure of all the `runs` in ascending order, or `None` if one of them lacks it.
    pub fn sorted(key: &MetricKey, runs: &[Self]) -> Option<Vec<Figure>> {
        let figures = runs.iter().map(|run| Some(run.figures.get(key)?.figure));
        let mut figures = figures.collect::<Option<Vec<_>>>()?;
        figures.sort_by(|a, b| a.0.total_cmp(&b.0));
        Some(figures)
    }
}

/// Says so if a fluid `figure` is better than any run of the `experiment` can have, by more than the model resolves.
fn beaten_bound(
    figure: f64,
    key: &MetricKey,
    run: &Estimation,
    experiment: &Experiment,
) -> Option<String> {
    let bound = fabric_explain::best_possible(experiment, key)?.figure.0;
    let steps = if key.metric.unit() == Unit::Nanoseconds { 2.0 * run.step_ns as f64 } else { 0.0 };
    (key.metric.better().lead(figure, bound) > steps + 0.05 * bound)
        .then(|| format!("{key} is {figure}, and no run can beat {bound}"))
}
