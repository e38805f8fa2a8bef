//! What the campaigns share: running a scenario and diagnosing it.

use std::sync::atomic::AtomicBool;

use fabric_explain::{Diagnoses, Inquiry, Reruns, inquire};
use fabric_measure::{Better, Metric, Metrics, Provenances, Requirement, Setup};
use fabric_records::{Records, Run};
use fabric_study::{Effort, RunInquiries, do_reruns};
use fastrand::Rng;

use crate::harness::TestDir;

/// A plant that changes its metric by less than this factor is not a dominant cause.
const MIN_HARM: f64 = 2.0;

/// A requirement that the `good` run meets and the `bad` one misses, unless they differ too little.
pub fn requirement_between(
    metric: Metric,
    good: &Outcome,
    bad: &Outcome,
    rng: &mut Rng,
) -> Option<Requirement> {
    let mut requirement = requirement(metric, 0.0);
    let (best, worst) = (good.metrics.get(requirement.key())?, bad.metrics.get(requirement.key())?);
    let harm = if metric.better() == Better::Lower { worst / best } else { best / worst };
    if harm.is_nan() || harm < MIN_HARM {
        return None;
    }
    // The limit is up to halfway from the good figure to the bad one, on a logarithmic scale.
    let slack = harm.min(100.0).powf(rng.f64() / 2.0);
    requirement.limit = if metric.better() == Better::Lower { best * slack } else { best / slack };
    Some(requirement)
}

/// A limit on the load that is judged, or on the fabric for a metric that has no load.
fn requirement(metric: Metric, limit: f64) -> Requirement {
    let load = metric.applies_to_one_load().then(|| "judged".to_owned());
    Requirement { metric, load, limit, is_strict: false, written: String::new() }
}

pub struct Outcome {
    run: Run,
    records: Records,
    setup: Setup,
    pub metrics: Metrics,
    sources: Provenances,
    _test_dir: TestDir,
}

impl Outcome {
    pub fn of(scenario: &str, flow_file: &str) -> Self {
        let test_dir = TestDir::with_scenario(scenario);
        test_dir.write("flows.csv", flow_file);
        let ended = test_dir.call("run scenario.toml --threads 1 --out out");
        let run = Run::find(&test_dir.path("out")).ok().and_then(|mut runs| runs.pop());
        let run = run.unwrap_or_else(|| panic!("{}\n{scenario}", ended.stderr));
        let (records, setup) = (Records::read(&run).unwrap(), Setup::of(&run).unwrap());
        let (metrics, sources) = Metrics::of(&run.summary, &records, Some(&setup)).unwrap();
        Self { run, records, setup, metrics, sources, _test_dir: test_dir }
    }

    /// When the run's last message was delivered.
    pub fn duration_ns(&self) -> u64 {
        self.metrics
            .get(Requirement { load: None, ..requirement(Metric::LastDelivery, 0.0) }.key())
            .unwrap() as u64
    }

    fn inquire(&mut self, requirements: Vec<Requirement>) -> Vec<Inquiry> {
        self.setup.requirements = requirements;
        inquire(&self.run.summary, &self.records, &self.setup, &self.metrics, &self.sources)
            .unwrap()
    }

    /// Does as `run` and then `explain --causes` would for these `requirements`.
    pub fn diagnose(&mut self, requirements: Vec<Requirement>) -> Diagnoses {
        let inquiries = self.inquire(requirements);
        let runs = [RunInquiries {
            run: &self.run,
            inquiries: Vec::from_iter(&inquiries),
            needs_control: false,
        }];
        let rerun = |effort| {
            let outcome = do_reruns(&runs, effort, 1, &AtomicBool::new(false));
            assert_eq!(outcome.failures, [""; 0]);
            outcome.added
        };
        let (cheap, others) = (rerun(Effort::Cheap), rerun(Effort::Full));
        let work = self.run.summary.link_transmissions;
        println!("{cheap} cheap reruns and {others} others, of a run with {work} transmissions");
        Inquiry::diagnoses(&inquiries, &Reruns::of(&self.run, fabric_study::MEASURING).unwrap())
    }

    /// Asks the impossible of every metric, so that each states its bound if it has one.
    pub fn check_bounds(&mut self, seed: u64) {
        let impossible = |&metric: &Metric| {
            requirement(metric, if metric.better() == Better::Lower { 0.0 } else { 1e12 })
        };
        let inquiries = self.inquire(Metric::ALL.iter().map(impossible).collect());
        for (requirement, diagnosis) in Inquiry::diagnoses(&inquiries, &Reruns::default()) {
            let Some(bound) = diagnosis.best_possible else { continue };
            let figure = self.metrics.get(requirement.key()).unwrap();
            let metric = requirement.metric;
            assert!(
                metric.better().lead(figure, bound.figure.0) <= 0.0,
                "seed {seed}: {metric} of {figure} beats {bound:?}"
            );
        }
    }
}
