//! A run that keeps totals in place of its slices has the results of one that keeps every row.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering};

use fabric_engine::{Placement, RunControl};
use fabric_measure::JobIterations;
use fabric_records::{MessageRow, Records, Run};
use fabric_study::{MeasuredRun, PreparedRun, Recovery};
use serde_json::json;

use crate::harness::{RunFolder, TestDir};
use crate::random_scenario;
use crate::side_by_side::check_seeds;

/// A job and training with stragglers, among incasts that cause pauses, and with a link that fails.
const MIXED: &str = r#"schemes = ["pfc-only"]
servers = { count = 8, gpus = 4 }
storage = { hosts = 8, attach = "own-leaves" }
topology = { kind = "rail-optimised", servers_per_leaf = 4 }
switch = { xoff = "60kB" }
records = { queue_floor = "20kB", queue_interval = "5us" }
requirements = { iteration_time = "under 1ms", bus_bandwidth = "over 900GB/s", read_p99 = "under 10us", paused_share = "under 1%", slowdown_p99 = "under 1.1x" }
reads = [{ servers = "storage", clients = 8, count = 12, within = "10ms", bytes = "256KiB" }]
faults = [{ kind = "link_down", a = "leaf-0", b = "spine-0", at = "4ms", for = "3ms" }]
[[training]]
ranks = 8
placement = "random"
collective = "broadcast"
bytes = "1MiB"
iterations = 12
compute = "400us"
stragglers = { ranks = 2, jitter = "200us" }
[[jobs]]
ranks = 16
iterations = 8
model = { parameters = 4e6, layers = 2, hidden = 256, sequence = 128 }
parallelism = { tensor = 2, pipeline = 2, micro_batches = 2 }
"#;
const CONDENSE: &str = "--set records.max_slice_rows=0";

fn open(folder: &RunFolder<'_>) -> Run {
    Run::open(&folder.path("")).unwrap()
}

fn assert_same_results(whole: &Run, condensed: &Run) {
    let [a, b] = [whole, condensed].map(|run| MeasuredRun::of(run).unwrap());
    let totals = |MeasuredRun { summary: it, .. }: &MeasuredRun| {
        (it.digest.clone(), it.messages, it.drops, it.trimmed_packets, it.pause)
    };
    assert_eq!(totals(&a), totals(&b));
    assert_eq!(a.metrics, b.metrics);
    assert_eq!(a.broken_promises, b.broken_promises);
}

#[test]
fn a_condensed_run_has_the_same_digest_and_metrics_and_makes_its_rows_on_request() {
    let test_dir = TestDir::with_scenario(MIXED);
    test_dir.call("run scenario.toml --threads 1 --out whole").exits(0);
    test_dir.call(&format!("run scenario.toml --threads 3 --out o {CONDENSE}")).exits(0);
    let [whole, run] = ["whole", "o"].map(|out| test_dir.run_folder(out, "pfc-only", 1));

    assert_same_results(&open(&whole), &open(&run));
    let summary = open(&run).summary;
    let condensed = summary.condensed.unwrap();
    assert!(summary.pause.frames > 0 && whole.summary().get("condensed").is_none());
    assert_eq!(
        Vec::from_iter(condensed.thinned_from_ns.keys().filter(|it| *it != "drops")),
        ["operations", "paths", "queues", "transfers"]
    );
    let stored = run.export("messages --stored").lines().count() as u64 - 1;
    assert!(stored < condensed.slices && stored + condensed.slices == summary.messages.total);
    let judged = format!("the run's own check of {} messages", summary.messages.total);
    test_dir.call("check o").exits(0).prints(&judged);

    for table in ["messages", "operations", "paths", "nccl-tests"] {
        assert!(run.export(table) == whole.export(table), "{table}");
    }
    let messages = Vec::from_iter(open(&whole).rows::<MessageRow>().unwrap().map(Result::unwrap));
    let slice = messages.iter().find(|it| it.uses_network() && *it.tag == *"training").unwrap();
    test_dir
        .call(&format!("explain o --message {}", slice.id))
        .exits(0)
        .complains("simulated again");
    test_dir.call("explain o --slices").exits(0).complains("simulated again");
    let results = fabric_bench::Results::open(test_dir.path("o")).unwrap();
    assert!(results.runs()[0].rows::<MessageRow>().unwrap().map(Result::unwrap).eq(messages));
}

#[test]
fn rows_are_made_only_by_the_same_build_and_only_if_they_have_the_digest() {
    let test_dir = TestDir::with_scenario(MIXED);
    test_dir.call(&format!("run scenario.toml --out o {CONDENSE}")).exits(0);
    let run = test_dir.run_folder("o", "pfc-only", 1);
    let doctor = |field: &str, value| {
        let mut summary = run.summary();
        *summary.pointer_mut(field).unwrap() = value;
        run.doctor("summary.json", summary.to_string());
    };

    doctor("/digest", json!("0".repeat(64)));
    test_dir
        .call("export o/pfc-only/seed-1 messages")
        .exits(3)
        .complains("did not give its digest");
    doctor("/build", json!("0123abcd"));
    let stored = run.export("messages --stored");
    test_dir
        .call("export o/pfc-only/seed-1 messages")
        .exits(3)
        .prints(&stored)
        .complains("only build 0123abcd");
    test_dir.call("report o").exits(0);

    doctor("/condensed/violations", json!({ "gaps": { "count": 2, "example": "message 7" } }));
    test_dir.call("check o").exits(1).prints("gaps: 2, such as message 7");
}

#[test]
fn a_condensed_run_that_is_resumed_has_the_same_tables() {
    let test_dir = TestDir::with_scenario(MIXED);
    test_dir.call(&format!("run scenario.toml --threads 1 --out calm {CONDENSE}")).exits(0);
    let [calm, folder] = ["calm", "o"].map(|out| test_dir.run_folder(out, "pfc-only", 1));
    let scenario = fabric_measure::load_scenario(&open(&calm)).unwrap();

    for attempt in 1.. {
        let (barriers, should_stop) = (Cell::new(0), AtomicBool::new(false));
        let on_progress =
            |_| should_stop.store(barriers.replace(barriers.get() + 1) > 15, Ordering::Relaxed);
        let control = RunControl { on_progress: &on_progress, should_stop: &should_stop };
        let prepared = PreparedRun::new(&scenario, "pfc-only", 1).unwrap();
        let prepared = prepared.with(Recovery { may_resume: true, ..Recovery::default() });
        let run = prepared.run(
            &test_dir.path("o/pfc-only/seed-1"),
            &Placement::Threads(1 + attempt % 2),
            &control,
        );
        if !run.unwrap().summary.can_resume() {
            assert!(attempt > 3);
            break;
        }
    }
    folder.assert_same_result_as(&calm);
    assert_eq!(folder.summary()["condensed"], calm.summary()["condensed"]);
    for table in fabric_records::TABLES {
        let hash = |run: &RunFolder<'_>| run.summary()["files"][format!("{table}.parquet")].clone();
        assert_eq!(hash(&folder), hash(&calm), "{table}");
    }
}

#[test]
fn failed_slices_drops_and_trims_beyond_the_budget_are_counted_without_rows() {
    let crash = MIXED.replace(
        r#""link_down", a = "leaf-0", b = "spine-0", at = "4ms", for = "3ms""#,
        r#""crash", a = "leaf-0", at = "2ms""#,
    );
    let lossy = "--set priorities.lossless=[] --set switch.queue_limit=100kB --set nic.recovery=selective-repeat";
    let trimming = format!("{lossy} --set switch.trimming.enabled=true");
    for (scenario, flags, field) in [
        (&*crash, "--set nccl.rto=1ms", "/unlisted_failures/job-data"),
        (MIXED, lossy, "/unlisted_drops/lossy"),
        (MIXED, &trimming, "/unlisted_trims"),
    ] {
        let test_dir = TestDir::with_scenario(scenario);
        let [whole, run] = [("whole", ""), ("o", CONDENSE)].map(|(out, size)| {
            test_dir
                .call(&format!("run scenario.toml --threads 1 --out {out} {flags} {size}"))
                .exits(0);
            test_dir.run_folder(out, "pfc-only", 1)
        });
        assert_same_results(&open(&whole), &open(&run));
        let unlisted = run.summary()["condensed"].pointer(field).and_then(|it| it.as_u64());
        assert!(unlisted > Some(0), "{field}");
    }
}

/// `CONDENSED_SEEDS=100..200` tries other seeds.
#[test]
fn random_scenarios_with_faults_have_the_same_results_when_condensed() {
    let condensed =
        check_seeds("CONDENSED_SEEDS", random_scenario::seeds("CONDENSED_SEEDS", 0..24), |seed| {
            let test_dir = TestDir::new();
            let (_, scheme) = random_scenario::write_with_faults(&test_dir, seed);
            let [whole, run] = [("whole", ""), ("o", CONDENSE)].map(|(out, flags)| {
                test_dir.call(&format!(
                    "run scenario.toml --scheme {scheme} --threads 1 --out {out} {flags}"
                ));
                open(&test_dir.run_folder(out, scheme, seed + 1))
            });
            assert_same_results(&whole, &run);
            run.summary.condensed.is_some()
        });
    assert!(condensed.contains(&true));
}

#[test]
fn a_job_that_fails_keeps_no_more_rows_than_its_estimate_of_memory_allows_for() {
    let test_dir = TestDir::with_scenario(
        "topology = { kind = 'star', hosts = 16 }
        training = [{ ranks = 16, bytes = '16MB', iterations = 250 }]
        faults = [{ kind = 'crash', a = 3, at = '10us' }]
        nccl.rto = '100us'
        records.max_slice_rows = 200000",
    );
    test_dir
        .call("run scenario.toml --scheme dcqcn --threads 1 --out o --set nccl.schedule=nccl")
        .exits(0);
    let run = open(&test_dir.run_folder("o", "dcqcn", 1));
    assert!(run.summary.messages.failed > 200_000);
    assert!(Records::read(&run).unwrap().messages.len() < 25_000);
}

/// Returns a scenario with one small job, whose parallelism, stragglers, checkpoints and end are drawn.
fn random_job(seed: u64) -> String {
    let mut random = fastrand::Rng::with_seed(seed);
    let mut any = |options: &[&'static str]| options[random.usize(..options.len())];
    let (experts, parallelism) = match any(&["dense", "dense", "experts"]) {
        "experts" => (
            ", experts = 8, experts_per_token = 2, expert_parameters = 1e6",
            any(&["expert = 8", "expert = 4, pipeline = 2", "expert = 8, overlap_experts = true"]),
        ),
        _ => (
            "",
            any(&[
                "tensor = 2, pipeline = 4",
                "tensor = 4, pipeline = 2, sharding = 'optimiser'",
                "tensor = 2, pipeline = 2, virtual_stages = 2",
                "tensor = 2, context = 2, bucket = '200kB'",
                "sharding = 'full'",
            ]),
        ),
    };
    let ending = any(&[
        "",
        "",
        "",
        "",
        "until = '2ms'",
        "faults = [{ kind = 'crash', a = 5, at = '1ms', for = '1ms' }]",
    ]);
    let engine = any(&["packet", "packet", "fluid"]);
    let stragglers = any(&["", "stragglers = { ranks = 3, jitter = '300us' }"]);
    let checkpoint = any(&[
        "",
        "checkpoint = { every = 2, bytes = '2MB' }",
        "checkpoint = { every = 1, bytes = '20MB', blocking = false }",
    ]);
    format!(
        "schemes = ['dcqcn']
        engine = '{engine}'
        servers = {{ count = 4, gpus = 4 }}
        storage = {{ hosts = 2, attach = 'own-leaves' }}
        topology = {{ kind = 'rail-optimised', servers_per_leaf = 2 }}
        {ending}
        [[jobs]]
        ranks = 16
        iterations = 3
        model = {{ parameters = 2e6, layers = 4, hidden = 256, sequence = 128{experts} }}
        parallelism = {{ {parallelism}, micro_batches = 4 }}
        compute = {{ forward = '15us', backward = '30us' }}
        {stragglers}
        {checkpoint}"
    )
}

/// `CONDENSED_SEEDS=100..200` tries other seeds.
#[test]
fn a_job_whose_operations_are_thinned_has_the_same_critical_path_exposure_and_plot() {
    let finished =
        check_seeds("CONDENSED_SEEDS", random_scenario::seeds("CONDENSED_SEEDS", 0..12), |seed| {
            let test_dir = TestDir::with_scenario(&random_job(seed));
            let [whole, thinned] = [("whole", ""), ("o", CONDENSE)].map(|(out, flags)| {
                test_dir.call(&format!("run scenario.toml --threads 1 --out {out} {flags}"));
                let run = open(&test_dir.run_folder(out, "dcqcn", 1));
                let operations = Records::read(&run).unwrap().operations;
                let mut job = JobIterations::all(&run.summary, &operations).unwrap().remove(0);
                if let Some(mean) = &mut job.mean {
                    mean.exposed_steps.0.clear();
                }
                (job, operations.len())
            });
            assert_eq!(whole.0, thinned.0);
            if whole.0.mean.is_some() {
                // Half of the ranks are plotted, and keep all their rows.
                assert!(thinned.1 < whole.1);
            }
            whole.0.mean.is_some()
        });
    assert!(finished.contains(&true));
}
