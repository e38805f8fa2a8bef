//! What a run shows while it is under way.
//!
//! `SO_FAR_SEEDS=0..1000` draws more scenarios.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use fabric_bench::tables::PauseRow;
use fabric_bench::{Metric, Requirement, Run, ScenarioBuilder, SoFar, Status};
use fabric_engine::{Observer, Placement, RunControl, RunOutput};
use fabric_model::record::Record;
use fabric_model::units::Time;
use fabric_records::{Load, LoadKind, RunWriter};
use fabric_sampled::Simulation;
use fabric_scenario::{Better, Scenario};
use fabric_study::{MeasuredRun, PreparedRun, Recovery, Tracker};
use fastrand::Rng;

use crate::harness::{INCAST, TestDir, wait_for};
use crate::random_scenario::seeds;
use crate::side_by_side::check_seeds;
use crate::site::{HOSTILE, Site, wait_for_text, with_an_early_miss};
use crate::verdict_properties::{SCHEMES, drawn, pick};

/// Looks at a tracker's figures after every 20 µs, and each time takes it through a checkpoint.
struct Inspector<'a> {
    tracker: &'a Tracker,
    seen: Mutex<Vec<SoFar>>,
}

impl Observer for Inspector<'_> {
    fn restart(&self) {
        self.tracker.restart();
    }

    fn observe(&self, pieces: &[&[Record]]) {
        let mut records = pieces.concat();
        records.sort_by_key(|it| it.at);
        for part in records.chunk_by(|a, b| a.at.as_nanos() / 20_000 == b.at.as_nanos() / 20_000) {
            self.tracker.observe(&[part]);
            let saved = self.tracker.save();
            self.tracker.restart();
            self.tracker.restore(&saved);
            self.tracker.fill(self.seen.lock().unwrap().push_mut(SoFar::default()));
        }
    }

    fn reach(&self, _: Time) {}

    fn save(&self) -> Vec<u8> {
        unreachable!("the run takes no checkpoints")
    }

    fn restore(&self, _: &[u8]) {}
}

/// Returns the digest of a run, and all that it showed on the way if it had these `requirements`.
fn follow(
    test_dir: &TestDir,
    scenario: &Scenario,
    requirements: &[Requirement],
) -> (Option<String>, Vec<SoFar>) {
    let label = &scenario.labels()[0];
    let experiment = &scenario.build(label, 1).unwrap();
    let summary = fabric_engine::initial_summary(experiment, "", label);
    let inspector = Inspector {
        tracker: &Tracker::new(experiment, &summary, requirements),
        seen: Mutex::default(),
    };
    let simulation = Simulation {
        experiment,
        requirements: scenario.requirements(),
        placement: &Placement::Threads(2),
        control: &RunControl { on_progress: &|_| {}, should_stop: &AtomicBool::new(false) },
        checkpoints: None,
        executor: None,
        observer: Some(&inspector),
    };
    let writer = RunWriter::create(&test_dir.path("followed"), &summary, "").unwrap();
    let summary = fabric_sampled::run(&simulation, RunOutput { writer, summary }).unwrap();
    (summary.digest, inspector.seen.into_inner().unwrap())
}

/// Returns the metrics of which a miss was seen.
fn check(seed: u64) -> BTreeSet<String> {
    let mut rng = Rng::with_seed(seed);
    let (test_dir, text) = drawn(&mut rng);
    let how = pick(
        &mut rng,
        &["engine=packet", "engine=packet", "records.max_slice_rows=0", "engine=fluid"],
    );
    let how =
        if text.contains("[[faults]]") && how == "engine=fluid" { "engine=packet" } else { how };
    let builder = ScenarioBuilder::from_path(test_dir.path("scenario.toml"));
    let Ok(scenario) = builder.schemes([pick(&mut rng, &SCHEMES)]).assignments([how]).load() else {
        assert_eq!(how, "engine=fluid");
        return BTreeSet::new();
    };
    let scenario: &Scenario = scenario.as_ref();
    let control = RunControl { on_progress: &|_| {}, should_stop: &AtomicBool::new(false) };
    let prepared = PreparedRun::new(scenario, &scenario.labels()[0], 1).unwrap();
    let Ok(run) = prepared.run(&test_dir.path("whole"), &Placement::Threads(1), &control) else {
        assert_eq!(how, "engine=fluid");
        return BTreeSet::new();
    };
    // Each figure gets a limit that the run only just meets, and one that it misses by far.
    let metrics = MeasuredRun::of(&run).unwrap().metrics;
    let limits = metrics.iter().flat_map(|(key, figure)| {
        let sign = if key.metric.better() == Better::Lower { 1.0 } else { -1.0 };
        [1e-9, -0.5].map(|room| Requirement {
            metric: key.metric,
            load: key.load.clone(),
            limit: figure * (1.0 + sign * room),
            is_strict: false,
            written: String::new(),
        })
    });
    let (digest, seen) = follow(&test_dir, scenario, &Vec::from_iter(limits));
    assert_eq!(digest, run.summary.digest);
    let mut missed = BTreeSet::new();
    for miss in seen.iter().flat_map(|it| &it.certain_misses) {
        let (key, figure) = metrics.iter().find(|it| it.0.to_string() == miss.key).unwrap();
        let lead = key.metric.better().lead(figure, miss.best_possible);
        assert!(lead <= 1e-9 * figure, "{miss:?}, but it is {figure} with {how} in\n{text}");
        assert_ne!(how, "engine=fluid", "an estimate is not certain");
        missed.insert(key.metric.name().to_owned());
    }
    check_totals(seen.last().unwrap(), &run, &format!("{how} in\n{text}"));
    missed
}

/// Checks the `last` figures so far against the tables and the summary of their `run`.
fn check_totals(last: &SoFar, run: &Run, context: &str) {
    let summary = &run.summary;
    let acked = last.loads.iter().map(|it| it.acked_bytes).sum();
    assert_eq!(
        [acked, last.drops, last.failed_messages, last.longest_pause_ns, last.trimmed_packets],
        [
            summary.messages.delivered_bytes,
            summary.drops.total(),
            summary.messages.failed,
            summary.pause.longest_ns,
            summary.trimmed_packets
        ],
        "{context}"
    );
    assert_eq!(last.pauses, run.rows::<PauseRow>().unwrap().count() as u64, "{context}");
    if summary.status == Status::Finished && summary.messages.failed == 0 {
        // The expected payload leaves out only the padding of a slice's last line, which has at most 128 bytes.
        let is_collective =
            |it: &&Load| matches!(it.kind, LoadKind::Collective { .. } | LoadKind::Job { .. });
        for load in last.loads.iter().filter(|it| it.expected_bytes > 0) {
            let own = summary.loads.iter().filter(|it| it.tag == load.tag);
            let most =
                own.filter(is_collective).count().min(1) as u64 * 128 * summary.messages.total;
            let most = most.min(load.expected_bytes / 20);
            let padding = (load.acked_bytes + 1).checked_sub(load.expected_bytes);
            assert!(padding.is_some_and(|it| it <= most + 2), "{load:?} with {context}");
        }
    }
}

#[test]
fn no_run_beats_a_miss_that_was_called_certain_and_its_last_figures_are_its_totals() {
    let missed = check_seeds("SO_FAR_SEEDS", seeds("SO_FAR_SEEDS", 0..60), check);
    let missed = BTreeSet::from_iter(missed.into_iter().flatten());
    use Metric::*;
    let expected = [ReadP99, WriteMax, BusBandwidth, IterationTime, LongestPause, Drops];
    let is_whole = std::env::var_os("SO_FAR_SEEDS").is_none();
    assert!(!is_whole || expected.iter().all(|it| missed.contains(it.name())), "{missed:?}");
}

#[test]
fn a_run_that_resumes_goes_on_from_its_figures() {
    let test_dir = TestDir::new();
    let scenario: fabric_bench::Scenario = with_an_early_miss().parse().unwrap();
    let run_until = |is_enough: &dyn Fn(&SoFar) -> bool| {
        let (should_stop, has_begun, last) =
            (AtomicBool::new(false), Cell::new(false), RefCell::new(None));
        let control =
            RunControl { on_progress: &|_| has_begun.set(true), should_stop: &should_stop };
        let follower = |so_far: &SoFar| {
            if has_begun.get() && is_enough(so_far) && !should_stop.swap(true, Ordering::Relaxed) {
                last.replace(Some(so_far.clone()));
            }
        };
        let prepared = PreparedRun::new(scenario.as_ref(), "dcqcn", 1).unwrap();
        let prepared = prepared.with(Recovery { may_resume: true, ..Recovery::default() });
        prepared
            .run_followed(&test_dir.path("run"), &Placement::Threads(1), &control, &follower)
            .unwrap();
        last.into_inner().unwrap()
    };
    let before = run_until(&|it| it.loads[0].share_done() == 1.0);
    let after = run_until(&|_| true);
    assert!(after.simulated_ns > before.simulated_ns && after.pauses >= before.pauses);
    assert_eq!((&after.loads, &after.certain_misses), (&before.loads, &before.certain_misses));
    assert_eq!(after.certain_misses.len(), 1);
}

#[test]
fn the_report_the_pages_and_the_library_show_a_runs_figures_until_it_is_killed() {
    let test_dir = TestDir::with_scenario(&format!("name = {HOSTILE:?}\n{}", with_an_early_miss()));
    std::fs::create_dir(test_dir.path("results")).unwrap();
    let site = Site::serve(&test_dir, "");
    let mut run = test_dir.start("run scenario.toml --scheme dcqcn --threads 1 --out results/o");
    let under_way = || fabric_bench::so_far(test_dir.path("results")).unwrap();
    let has_all = |it: &SoFar| !it.certain_misses.is_empty() && it.seconds_left.is_some();
    let so_far = wait_for("a miss", || under_way().pop().map(|it| it.so_far).filter(has_all));
    assert!(so_far.pauses > 0 && so_far.simulated_ns > 0 && so_far.loads.len() == 2, "{so_far:?}");
    let miss = "slowest read under 20 µs (it will be ";
    let report = test_dir.call("report results/o").exits(0).prints("dcqcn, seed 1 is under way: ");
    report.prints(miss).prints("bulk 0%").prints("not a result");

    let browser = site.open_in_browser();
    crate::site::follow(&browser, "nav a[href='/runs']");
    wait_for_text(&browser, ".outcome", "certain to miss 1");
    crate::site::follow(&browser, "#runs a");
    wait_for_text(&browser, "#misses", miss);
    assert_eq!(browser.texts("#so-far tbody td:first-child").len(), 2);
    run.child.kill().unwrap();
    run.wait();
    browser.wait_until("!document.querySelector('#so-far')");
    assert!(under_way().is_empty() && test_dir.path("results/o/dcqcn/seed-1/.progress").exists());
    assert!(!test_dir.call("report results/o").stdout.contains("under way"));
    assert_eq!(browser.complaints(), [""; 0]);
}

#[test]
fn a_scheme_that_has_ended_is_printed_while_another_goes_on() {
    // The second scheme is as fast on the wire, but has 64 times as many packets, which take minutes.
    let slow = "[scheme.slow]\nbase = 'dcqcn'\nset.packet.payload = '64B'\n[requirements]\nread_p99 = 'under 1ms'";
    let test_dir = TestDir::with_scenario(&format!("{INCAST}{slow}"));
    let run = test_dir
        .start("run scenario.toml --scheme hpcc,slow --set reads.0.bytes=4GB --threads 1 --out o");
    let printed =
        wait_for("its figures", || Some(run.complained()).filter(|it| it.contains("time paused")));
    assert!(printed.contains("hpcc has ended on seed 1."), "{printed}");
    assert!(
        printed.lines().any(|it| it.contains("read p99 under 1 ms") && it.ends_with("FAIL")),
        "{printed}"
    );
    assert!(run.printed().is_empty());
}

#[test]
fn a_checkpoint_counts_once_if_gpus_hand_it_to_the_one_that_has_their_nic() {
    let text = "schemes = ['dcqcn']
        servers = { count = 2, gpus = 8, nics = 2 }
        topology = { kind = 'rail-optimised', rate = '400Gbps' }
        storage = { hosts = 4 }
        training = [{ ranks = 16, bytes = '64KiB', iterations = 2, checkpoint = { bytes = '4MiB' } }]";
    let scenario: fabric_bench::Scenario = text.parse().unwrap();
    let (_, seen) = follow(&TestDir::new(), scenario.as_ref(), &[]);
    let written = seen.last().unwrap().loads.iter().find(|it| it.tag.contains("checkpoint"));
    assert_eq!(written.unwrap().acked_bytes, written.unwrap().expected_bytes);
}
