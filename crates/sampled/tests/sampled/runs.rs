//! Whole sampled runs.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use fabric_engine::{CheckpointFolder, Checkpoints, Observer, Placement, RunControl, RunOutput};
use fabric_measure::{Metric, Metrics, Provenances, Setup};
use fabric_model::Experiment;
use fabric_records::{Engine, Records, Run, RunWriter, Sampling, Summary};
use fabric_sampled::{Error, Sample, Simulation, WindowExecutor, WindowTask};
use fabric_scenario::Scenario;

use crate::{experiment, scenario};

const SAMPLED: [&str; 2] = ["engine=sampled", "coverage=30%"];

#[derive(Default)]
pub struct Means<'a> {
    pub further_threads: usize,
    pub checkpoints: Option<Checkpoints<'a>>,
    pub executor: Option<&'a dyn WindowExecutor>,
    /// The run is cancelled when it reports this much progress.
    pub stop_at: Option<f64>,
    pub on_progress: Option<&'a (dyn Fn(f64) + Sync)>,
    pub observer: Option<&'a dyn Observer>,
    /// The run's cancellation, if another has to set that.
    pub should_stop: Option<&'a AtomicBool>,
}

pub struct Outcome {
    pub summary: Summary,
    pub metrics: Metrics,
    pub sources: Provenances,
    pub broken_promises: Vec<String>,
    pub message_rows: usize,
    /// The hosts that have backed off.
    pub backed_off: BTreeSet<u32>,
    pub queue_rows: usize,
}

impl Outcome {
    pub fn sampling(&self) -> &Sampling {
        self.summary.sampling.as_ref().unwrap()
    }
}

pub fn run(sets: &[&str], means: &Means<'_>) -> Outcome {
    run_scenario(&scenario("dcqcn", sets), "dcqcn", means)
}

pub fn run_scenario(scenario: &Scenario, scheme: &str, means: &Means<'_>) -> Outcome {
    let folder = tempfile::tempdir().unwrap();
    let (experiment, dir) =
        (scenario.build(scheme, scenario.seed()).unwrap(), folder.path().join("run"));
    let summary = fabric_engine::initial_summary(&experiment, "test", scheme);
    let output = RunOutput { writer: RunWriter::create(&dir, &summary, "").unwrap(), summary };
    let own = AtomicBool::new(false);
    let should_stop = means.should_stop.unwrap_or(&own);
    let on_progress = &|share| {
        means.on_progress.inspect(|it| it(share));
        should_stop.fetch_or(means.stop_at.is_some_and(|it| share >= it), Ordering::Relaxed);
    };
    let simulation = Simulation {
        experiment: &experiment,
        requirements: scenario.requirements(),
        placement: &Placement::Threads(1 + means.further_threads),
        control: &RunControl { on_progress, should_stop },
        checkpoints: means.checkpoints,
        executor: means.executor,
        observer: means.observer,
    };
    let summary = fabric_sampled::run(&simulation, output).unwrap();
    let run = Run::open(&dir).unwrap();
    assert_eq!(run.summary, summary);
    let setup = Setup::given(scenario, &run).unwrap();
    let (metrics, sources) = match summary.can_resume() {
        true => Default::default(),
        false => Metrics::of(&summary, &Records::read(&run).unwrap(), Some(&setup)).unwrap(),
    };
    let (records, mut backed_off) = (Records::read(&run).ok(), BTreeSet::new());
    if let Some(records) = &records {
        records.backoffs.for_each(|it| _ = backed_off.insert(it.host)).unwrap();
    }
    Outcome {
        backed_off,
        queue_rows: run.rows::<fabric_records::QueueRow>().map_or(0, Iterator::count),
        summary,
        metrics,
        sources,
        broken_promises: fabric_check::check(&run).unwrap().broken(),
        message_rows: records.map_or(usize::MAX, |it| it.messages.len()),
    }
}

/// Runs each window from bytes, on an experiment of its own, as a cluster's worker does.
pub struct Worker {
    pub experiment: Experiment,
    pub windows: AtomicUsize,
}

impl Worker {
    fn new() -> Self {
        Self { experiment: experiment("dcqcn", &SAMPLED), windows: AtomicUsize::new(0) }
    }
}

impl WindowExecutor for Worker {
    fn run(
        &self,
        task: &WindowTask,
        _: &Experiment,
        should_stop: &AtomicBool,
    ) -> Result<Sample, Error> {
        self.windows.fetch_add(1, Ordering::Relaxed);
        let start = task.start.clone();
        let mut task: WindowTask =
            postcard::from_bytes(&postcard::to_stdvec(task).unwrap()).unwrap();
        task.start = start;
        let result = task.run(&self.experiment, 2, should_stop)?;
        Ok(postcard::from_bytes(&postcard::to_stdvec(&result).unwrap()).unwrap())
    }
}

#[test]
fn the_result_is_the_same_on_any_threads_and_on_any_executor() {
    let (alone, worker) = (run(&SAMPLED, &Means::default()), Worker::new());
    let threads = Means { further_threads: 3, ..Means::default() };
    for means in [threads, Means { executor: Some(&worker), ..Means::default() }] {
        let other = run(&SAMPLED, &means);
        assert_eq!(
            (&other.summary.digest, &other.metrics),
            (&alone.summary.digest, &alone.metrics)
        );
    }
    let Sampling { windows, solos, .. } = alone.sampling();
    assert_eq!(worker.windows.into_inner(), windows.len() + solos.len());
}

#[test]
fn a_run_whose_window_violates_an_invariant_has_no_results() {
    struct Broken;
    impl WindowExecutor for Broken {
        fn run(&self, _: &WindowTask, _: &Experiment, _: &AtomicBool) -> Result<Sample, Error> {
            Err(fabric_engine::Error::InvariantViolated("a queue is negative".to_owned()).into())
        }
    }
    let outcome = run(&SAMPLED, &Means { executor: Some(&Broken), ..Means::default() });
    assert_eq!(outcome.summary.reason.as_deref(), Some(Summary::INVARIANT_VIOLATED));
    assert_eq!((outcome.summary.messages.total, outcome.message_rows), (0, 0));
}

#[test]
fn the_intervals_meet_the_range_of_the_packet_runs() {
    let sampled = run(&SAMPLED, &Means::default());
    let latency = experiment("dcqcn", &[]).fabric.settings.switch.latency.as_nanos();
    let exact = [0, 1, 2]
        .map(|it| run(&[&format!("switch.latency={}ns", latency + it)], &Means::default()));
    for metric in [Metric::ReadP99, Metric::BusBandwidth, Metric::PausedShare, Metric::Overflow] {
        let source = &sampled.sources[&metric.into()];
        let [low, high] = source.interval.unwrap().map(|it| it.0);
        let figures = exact.each_ref().map(|run| run.metrics.get(metric).unwrap());
        assert_eq!(source.basis, Engine::Sampled);
        // So few reads can meet the deepest queue of another load, or miss it.
        let queue_ns = sampled.summary.estimation.as_ref().unwrap().longest_queueing_ns as f64;
        let luck = if metric == Metric::ReadP99 { queue_ns } else { 0.0 };
        let mut is_narrow = high - luck <= 2.0 * (low + luck);
        if metric == Metric::ReadP99 {
            // These bounds do not grow with the queue that the run reports. Two unlucky cuts cost DCQCN just under 450 µs.
            let own = sampled.sampling().estimates["read_p99"];
            let [of_windows, _] = own.doubt.unwrap().core;
            is_narrow &= high <= 2.0 * of_windows && low >= of_windows.min(own.figure - 450e3);
        }
        if metric == Metric::BusBandwidth {
            // The width is measured over all kinds of run, so what the run itself adds to it has bounds of its own.
            let evidence = source.evidence.unwrap();
            let [least, most] = evidence.core.map(|it| it.0);
            is_narrow =
                source.unbounded.is_none() && most <= 1.02 * least && evidence.spread <= 0.05;
            is_narrow &= high <= 2.1 * low;
        }
        assert!(
            figures.iter().any(|&it| it >= low)
                && figures.iter().any(|&it| it <= high)
                && is_narrow,
            "{metric}: {low} to {high} for {figures:?}"
        );
    }
}

#[test]
fn the_windows_have_the_share_of_the_traffic_that_was_asked_for() {
    for (set, shares) in [("coverage=30%", 0.24..=0.36), ("coverage=100%", 0.999..=1.0)] {
        let outcome = run(&["engine=sampled", "span=4ms", set], &Means::default());
        let Sampling { coverage, windows, .. } = outcome.sampling();
        assert!(shares.contains(coverage), "{coverage}");
        assert!(windows.len() > 2 && windows.is_sorted_by_key(|it| it.from_ns));
    }
}

#[test]
fn a_requirement_that_is_unsure_gets_more_windows() {
    let first = run(&SAMPLED, &Means::default());
    let limit = first.metrics.get(Metric::BusBandwidth).unwrap() * 1e3;
    let set = format!("requirements.bus_bandwidth=over {limit:.0}MB/s");
    let second = run(&[SAMPLED[0], SAMPLED[1], &set], &Means::default());
    assert!(second.sampling().coverage > first.sampling().coverage + 0.08);
}

#[test]
fn a_small_run_has_packets_from_start_to_end_by_default() {
    let [sampled, exact] =
        [&["engine=sampled"][..], &[]].map(|it| run(it, &Means::default()).summary);
    assert_eq!((sampled.engine, sampled.basis()), (Some(Engine::Sampled), Engine::Packet));
    assert_eq!(sampled.digest, exact.digest);
}

#[test]
fn a_fault_gets_a_window_however_small_the_budget_is() {
    let fault =
        "faults=[{ kind = 'link_down', a = 'leaf-0', b = 'spine-0', at = '7ms', for = '5ms' }]";
    let outcome =
        run(&["engine=sampled", "coverage=0.1%", fault, "nic.rto=1ms"], &Means::default());
    assert!(
        outcome.sampling().windows.iter().any(|it| (it.from_ns..it.until_ns).contains(&7_000_000))
    );
}

/// Small messages between all pairs of 448 hosts open so many QPs that the run cannot look back.
const MANY_QPS: [&str; 7] = [
    "engine=sampled",
    "coverage=10%",
    "topology={ kind = 'clos', hosts_per_leaf = 32, leaves = 16, spines = 8 }",
    "background=[{ hosts = 448, bytes = '4kB', load = 0.008, duration = '30ms' }]",
    "faults=[{ kind = 'link_down', a = 'leaf-0', b = 'spine-0', at = '7ms' }]",
    "nic.rto=1ms",
    "switch.buffer=32MB",
];

#[test]
fn a_run_with_a_large_state_has_all_its_windows_during_the_pass_and_resumes() {
    let whole = run(&MANY_QPS, &Means::default());
    let windows = &whole.sampling().windows;
    assert!(windows.iter().any(|it| (it.from_ns..it.until_ns).contains(&7_000_000)));
    assert!(windows.is_sorted_by_key(|it| it.from_ns));
    for metric in [Metric::ReadP99, Metric::BusBandwidth] {
        assert_eq!(whole.sources[&metric.into()].basis, Engine::Sampled, "{windows:?}");
    }
    // A run that can look back would have given the requirement that this makes unsure more windows.
    let limit = whole.metrics.get(Metric::BusBandwidth).unwrap() * 1e3;
    let unsure = format!("requirements.bus_bandwidth=over {limit:.0}MB/s");
    let sets = [&MANY_QPS[..], &[&unsure]].concat();
    let folder = tempfile::tempdir().unwrap();
    let (store, interval) = (&CheckpointFolder::of(folder.path()), Some(Duration::from_secs(3600)));
    let checkpoints = Some(Checkpoints { store, key: "test", interval });
    let means = Means { checkpoints, further_threads: 1, stop_at: Some(0.2), ..Means::default() };
    assert!(run(&sets, &means).summary.can_resume());
    let resumed = run(&sets, &Means { stop_at: None, ..means });
    assert!(resumed.summary.resumed_from_ns.is_some());
    assert_eq!(resumed.summary.digest, whole.summary.digest);
    assert_eq!(resumed.summary.estimation, whole.summary.estimation);
}

#[test]
fn reads_that_meet_no_other_load_get_the_tail_of_a_packet_run_from_their_solo() {
    let sets = [
        "background=[]",
        "training=[{ ranks = 8, bytes = '64MiB', start = '30ms' }]",
        "reads=[{ servers = 16, clients = 1, bytes = '256KiB', count = 12, within = '3ms' }]",
    ];
    let [exact, sampled] = [&sets[..], &[&sets[..], &["engine=sampled", "coverage=50%"]].concat()]
        .map(|it| run(it, &Means::default()));
    let estimate = sampled.sampling().estimates["read_p99"];
    assert_eq!(sampled.sampling().solos, ["storage"]);
    assert_ne!(estimate.fluid, estimate.figure.round());
    assert_eq!(exact.metrics.get(Metric::ReadP99), Some(estimate.figure.round()));
}

#[test]
fn a_sprayed_job_waits_for_the_timeout_of_the_packets_that_a_fault_loses() {
    let sets = [
        "background=[]",
        "reads=[]",
        "requirements.read_p99=any",
        "training=[{ ranks = 32, placement = 'random', bytes = '8MiB' }]",
        "faults=[{ kind = 'link_down', a = 'leaf-0', b = 'spine-0', at = '500us' }]",
        "routing.balance=adaptive-packet",
        "nic.recovery=selective-repeat",
        "nic.rto=40ms",
    ];
    let [exact, sampled] = [&sets[..], &[&sets[..], &SAMPLED].concat()]
        .map(|it| run(it, &Means::default()).metrics.get(Metric::IterationTime).unwrap());
    assert!(exact > 40e6 && (sampled / exact - 1.0).abs() < 0.05, "{sampled} for {exact}");
}

#[test]
fn packets_find_the_overflow_of_a_headroom_that_is_too_small() {
    let outcome =
        run(&[SAMPLED[0], SAMPLED[1], "switch.headroom=10kB", "nic.rto=1ms"], &Means::default());
    assert!(outcome.sources[&Metric::Overflow.into()].interval.unwrap()[0].0 > 0.0);
    assert_eq!(outcome.broken_promises, ["promise 1 (no drops but by a fault)"]);
}

#[test]
fn a_run_resumes_in_its_fluid_pass_and_among_its_windows() {
    let whole = run(&SAMPLED, &Means::default());
    let folder = tempfile::tempdir().unwrap();
    let store = &CheckpointFolder::of(folder.path());
    let every = |interval| Some(Checkpoints { store, key: "test", interval: Some(interval) });
    for (stop_at, interval) in [(0.0, Duration::from_secs(3600)), (0.7, Duration::ZERO)] {
        let means =
            Means { checkpoints: every(interval), stop_at: Some(stop_at), ..Means::default() };
        let stopped = run(&SAMPLED, &means).summary;
        assert!(stopped.can_resume() && stopped.digest.is_none());
    }
    let worker = Worker::new();
    let means =
        Means { checkpoints: every(Duration::ZERO), executor: Some(&worker), ..Means::default() };
    let resumed = run(&SAMPLED, &means);
    assert_eq!(resumed.summary.digest, whole.summary.digest);
    assert!(resumed.summary.resumed_from_ns.is_some());
    assert!(worker.windows.into_inner() < whole.sampling().windows.len());
}

#[test]
fn the_share_done_allows_for_a_window_from_the_start() {
    /// Notes that the window from the start of the run has begun, and has the run report its share before it goes on.
    #[derive(Default)]
    struct Holder {
        is_holding: AtomicBool,
        share: std::sync::Mutex<Option<f64>>,
    }
    impl WindowExecutor for Holder {
        fn run(
            &self,
            task: &WindowTask,
            experiment: &Experiment,
            stop: &AtomicBool,
        ) -> Result<Sample, Error> {
            if format!("{task:?}").contains("all of a few reads") {
                self.is_holding.store(true, Ordering::Relaxed);
                while self.share.lock().unwrap().is_none() {
                    std::thread::sleep(Duration::from_millis(10));
                }
            }
            task.run(experiment, 1, stop)
        }
    }
    let holder = &Holder::default();
    let on_progress = &|share| {
        if holder.is_holding.load(Ordering::Relaxed) {
            holder.share.lock().unwrap().get_or_insert(share);
        }
    };
    let means =
        Means { executor: Some(holder), on_progress: Some(on_progress), ..Means::default() };
    run(&["engine=sampled", "coverage=10%", "requirements.read_p99=under 1ms"], &means);
    let share = holder.share.lock().unwrap().unwrap();
    assert!(share < 0.9, "{share}");
}
