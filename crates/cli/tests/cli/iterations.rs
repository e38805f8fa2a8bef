//! The metrics of iterations, on jobs that are small enough to work out by hand.

use fabric_records::Run;
use fabric_verdict::Comparison;
use serde_json::Value;

use crate::harness::TestDir;
use crate::jobs::write_with_a_job;

/// Two hosts at 100 Gb/s, on which an all-reduce of 12.5 MB takes a millisecond and a little.
const PAIR: &str = "schemes = ['pfc-only']
[topology]
kind = 'star'
hosts = 2
rate = '100Gbps'
";

/// The backward pass meets `late` first, and its all-reduce is hidden by the 5 ms of `early`.
/// Nothing hides the all-gather of `early`, which moves half as much.
const OVERLAP: &str = "HYBRID_TRANSFORMER_FWD_IN_BCKWD
2
early -1 1000000 NONE 0 5000000 NONE 0 0 ALLGATHER 12500000 0
late -1 0 NONE 0 0 NONE 0 0 ALLREDUCE 12500000 0
";

/// Two stages and two micro-batches, each with 1 ms forward and 2 ms backward.
const PIPELINE: &str = "HYBRID_TRANSFORMER_FWD_IN_BCKWD pp: 2 ga: 2 pp_comm: 1000
2
layer -1 1000000 NONE 0 2000000 NONE 0 0 NONE 0 0
layer -1 1000000 NONE 0 2000000 NONE 0 0 NONE 0 0
";

fn with_workload(workload: &str, more: &str) -> TestDir {
    let test_dir = TestDir::with_scenario(&format!("{PAIR}[[flows]]\nfile = 'w'\n{more}"));
    test_dir.write("w", workload);
    test_dir
}

/// Runs the scenario, and returns what was printed and `verdict.json`.
fn run(test_dir: &TestDir) -> (String, Value) {
    let printed = test_dir.call("run --verbose scenario.toml --out o --threads 1").stdout;
    let verdict = std::fs::read(test_dir.path("o/verdict.json")).expect(&printed);
    (printed, serde_json::from_slice(&verdict).unwrap())
}

#[track_caller]
fn assert_ms(nanoseconds: &Value, range: std::ops::RangeInclusive<f64>) {
    let ms = nanoseconds.as_f64().unwrap_or_else(|| panic!("{nanoseconds} is no number")) / 1e6;
    assert!(range.contains(&ms), "{ms} ms is not in {range:?}");
}

#[test]
fn only_the_collective_that_computation_does_not_hide_is_exposed_and_on_the_critical_path() {
    let more = "iterations = 3\n[requirements]\niteration_time = 'under 6.2ms'\n\
                exposed_communication = 'under 0.1ms'\nflow-data.critical_collective_time = 'under 1ms'";
    let test_dir = with_workload(OVERLAP, more);
    let (printed, verdict) = run(&test_dir);
    let job = &verdict["jobs"][0];
    assert_ms(&job["iteration_time_ns"], 6.5..=6.7);
    assert_ms(&job["most_exposed_rank"]["compute_ns"], 6.0..=6.0);
    assert_ms(&job["most_exposed_rank"]["exposed_communication_ns"], 0.5..=0.7);
    assert_ms(&job["most_exposed_rank"]["waiting_ns"], 0.0..=0.01);
    assert_ms(&job["critical_path"]["compute_ns"], 6.0..=6.0);
    let [part] = &job["critical_path"]["communication"].as_array().unwrap()[..] else {
        panic!("{job}")
    };
    assert_eq!([&part["tag"], &part["operation"]], ["flow-data", "all-gather"]);
    assert!((0.07..0.11).contains(&part["share"].as_f64().unwrap()), "{part}");
    assert!(printed.contains("Critical path: all-gather of flow-data"), "{printed}");

    let standing = &verdict["standings"][0];
    assert!(standing["typical"].get("read_p99").is_none(), "a job is no read: {standing}");
    let [iteration, exposed, critical] = &standing["requirements"].as_array().unwrap()[..] else {
        panic!()
    };
    assert_eq!([&iteration["cause"], &critical["mark"]], ["line_rate", "pass"], "{iteration}");
    assert_ms(&iteration["best_possible"]["figure"], 5.99..=6.0);
    assert_eq!(exposed["cause"], "line_rate");
    let figure = fabric_measure::units::Nanos(exposed["worst"].as_f64().unwrap());
    assert!(exposed["evidence"].as_str().unwrap().contains(&format!("the {figure} of exposed")));
    let page = std::fs::read_to_string(test_dir.path("o/report.html")).unwrap();
    assert!(page.contains("The slowest message of a training job"));
    assert!(!page.contains("outside reads, writes and collectives"));
    assert!(page.contains("the slowest iteration of flow takes 6."));
}

#[test]
fn a_pipeline_bubble_is_not_exposed_communication_but_bounds_the_iteration() {
    let (printed, verdict) =
        run(&with_workload(PIPELINE, "[requirements]\niteration_time = 'under 8ms'"));
    let job = &verdict["jobs"][0];
    assert_ms(&job["iteration_time_ns"], 9.0..=9.1);
    assert_ms(&job["most_exposed_rank"]["compute_ns"], 6.0..=6.0);
    assert_ms(&job["most_exposed_rank"]["exposed_communication_ns"], 0.001..=0.1);
    assert_ms(&job["most_exposed_rank"]["waiting_ns"], 2.95..=3.1);
    assert_ms(&job["critical_path"]["compute_ns"], 9.0..=9.0);

    let requirement = &verdict["standings"][0]["requirements"][0];
    assert_eq!(requirement["cause"], "compute");
    assert_ms(&requirement["best_possible"]["figure"], 8.99..=9.0);
    assert!(printed.contains("No scheme can give iteration time under 8 ms"), "{printed}");
}

#[test]
fn a_job_whose_link_fails_for_good_has_no_finite_figure() {
    let more = "[[faults]]\nkind = 'link_down'\na = 0\nb = 2\nat = '1.5ms'\n[requirements]\n\
                exposed_communication = 'under 10s'\niteration_time = 'under 10s'";
    let (_, verdict) = run(&with_workload(OVERLAP, more));
    for requirement in verdict["standings"][0]["requirements"].as_array().unwrap() {
        assert_eq!([&requirement["worst"], &requirement["cause"]], ["inf", "fault"]);
    }
    assert_eq!(verdict["jobs"][0]["unfinished"], 1);
}

#[test]
fn an_iteration_of_a_repeated_collective_includes_its_computation() {
    let scenario = format!(
        "{PAIR}[[training]]\nranks = 2\nbytes = '12.5MB'\niterations = 4\ncompute = '3ms'\n\
         [requirements]\niteration_time = 'under 2ms'"
    );
    let (printed, verdict) = run(&TestDir::with_scenario(&scenario));
    let requirement = &verdict["standings"][0]["requirements"][0];
    assert_ms(&requirement["worst"], 4.0..=4.3);
    assert_eq!(requirement["cause"], "compute");
    assert_ms(&requirement["best_possible"]["figure"], 3.0..=4.1);
    assert!(printed.contains("Iteration time"), "{printed}");
}

/// The one rank writes 25 MB, which takes 2 ms and a little, after computing for 3 ms.
#[test]
fn a_checkpoint_is_timed_and_is_part_of_the_iteration_only_if_it_blocks() {
    for (blocking, iteration_ms) in [(true, 5.0..=5.2), (false, 3.0..=3.0)] {
        let (printed, verdict) = run(&TestDir::with_scenario(&format!(
            "{PAIR}[[jobs]]\nranks = '0'\ncompute.forward = '1ms'\n\
             model = {{ parameters = 1000, layers = 1, hidden = 8, sequence = 8 }}\n\
             checkpoint = {{ servers = '1', bytes = '25MB', blocking = {blocking} }}"
        )));
        assert_ms(&verdict["jobs"][0]["checkpoint_time_ns"], 2.0..=2.2);
        assert_ms(&verdict["jobs"][0]["iteration_time_ns"], iteration_ms);
        assert!(printed.contains("Checkpoint, slowest rank's write"), "{printed}");
    }
}

#[test]
fn a_sweep_has_the_figures_of_iterations_and_names_the_critical_collective() {
    let test_dir = with_workload(OVERLAP, "");
    let ended = test_dir.call("sweep scenario.toml --vary topology.rate=100Gbps,200Gbps --out o");
    assert!(ended.exits(0).stdout.contains("exposed_communication"));
    let table = std::fs::read_to_string(test_dir.path("o/sweep.csv")).unwrap();
    assert_eq!(table.matches("the all-gather of flow-data").count(), 2, "{table}");
}

#[test]
fn in_random_jobs_the_parts_add_up_no_bound_is_beaten_and_streaming_changes_nothing() {
    let mut finished = 0;
    for seed in 0..16 {
        let test_dir = TestDir::new();
        let (scenario, scheme) = write_with_a_job(&test_dir, seed);
        let limit = "--set requirements.iteration_time=1ns";
        test_dir.call(&format!("run scenario.toml --scheme {scheme} {limit} --out o --threads 1"));
        let runs =
            [Run::open(&test_dir.run_folder("o", scheme, scenario.seed()).path("")).unwrap()];
        let verdict = Comparison::of(&runs).unwrap().verdict;
        assert_eq!(verdict.jobs, Comparison::within(&runs, 4096).unwrap().verdict.jobs);

        let Some(mean) = &verdict.jobs[0].iterations.mean else { continue };
        finished += 1;
        let (rank, path) = (&mean.most_exposed_rank, &mean.critical_path);
        let of_rank = rank.compute_ns + rank.exposed_communication_ns + rank.waiting_ns;
        assert!((of_rank - mean.iteration_time_ns).abs() < 0.01, "seed {seed}: {mean:?}");
        // Whatever the path does not cover counts as a late start, and ranks are at most 9 µs late.
        assert!(path.late_start_ns <= 9_000.0, "seed {seed}: {mean:?}");
        for (_, assessment, diagnosis) in verdict.failures() {
            let bound = diagnosis.best_possible.as_ref().map(|bound| bound.figure);
            assert!(bound <= assessment.worst, "seed {seed}: {diagnosis:?}");
        }
    }
    assert!(finished >= 4, "only {finished} jobs finished");
}

/// Each of two ranks writes 5 MB to host 2 after the second and the fourth iteration, which takes
/// 0.8 ms and a little.
const CHECKPOINTS: &str = "schemes = ['pfc-only']
topology = { kind = 'star', hosts = 5, rate = '100Gbps' }
[[jobs]]
tag = 'j'
ranks = '0-1'
iterations = 5
model = { parameters = 1e5, layers = 2, hidden = 8, sequence = 8 }
compute.forward = '1ms'
checkpoint = { servers = '2', every = 2, bytes = '10MB', blocking = false }
[[writes]]
servers = '3'
clients = '4'
bytes = '1kB'
[requirements]
write_max = 'under 0.5ms'
j-checkpoint.write_p50 = 'under 0.5ms'
";

#[test]
fn a_checkpoint_of_a_job_is_a_write() {
    let (printed, verdict) = run(&TestDir::with_scenario(CHECKPOINTS));
    let requirements = verdict["standings"][0]["requirements"].as_array().unwrap();
    assert_eq!(requirements.len(), 2);
    for requirement in requirements {
        assert_ms(&requirement["worst"], 0.8..=0.95);
        assert_eq!(requirement["cause"], "line_rate", "{printed}");
        assert_ms(&requirement["best_possible"]["figure"], 0.8..=0.9);
    }
}

#[test]
fn a_checkpoint_that_fails_misses_its_limit_although_no_iteration_waits_for_it() {
    let crash = "[[faults]]\nkind = 'crash'\na = 2\nat = '20ms'";
    let (_, verdict) = run(&TestDir::with_scenario(&format!("{CHECKPOINTS}{crash}")));
    for requirement in verdict["standings"][0]["requirements"].as_array().unwrap() {
        assert_eq!([&requirement["worst"], &requirement["cause"]], ["inf", "fault"]);
    }
}

#[test]
fn the_report_draws_the_slowest_iteration() {
    let blocking = CHECKPOINTS.replace("every = 2", "every = 3").replace("false", "true");
    // The expected times are those of the default hardware.
    let test_dir = TestDir::with_scenario(&format!("profile = 'none'\n{blocking}"));
    run(&test_dir);
    let page = std::fs::read_to_string(test_dir.path("o/report.html")).unwrap();
    assert!(page.contains("the slowest iteration of j takes 6.8") || page.contains("j takes 6.9"));
    assert!(page.contains("(number 3 of 5, whose mean is 6.2"));
}

#[test]
fn computation_does_not_dilute_the_share_of_time_for_which_a_job_is_paused() {
    let limits = "paused_share = 'under 10%'\nj.paused_share = 'under 10%'\n";
    let (load, _) = CHECKPOINTS.split_once("write_max").unwrap();
    let scenario = format!("{load}{limits}").replace("10MB", "100MB").replace("'1ms'", "'100ms'");
    let (_, verdict) = run(&TestDir::with_scenario(&scenario));
    for requirement in verdict["standings"][0]["requirements"].as_array().unwrap() {
        assert!(requirement["worst"].as_f64().unwrap() > 0.2, "{requirement}");
    }
}

#[test]
fn a_crash_within_a_computation_lengthens_the_iteration_and_is_its_cause() {
    // Both hosts crash, because one that went on would send to the other and wait for a timeout.
    let more = "[[faults]]\nkind = 'crash'\na = '0-1'\nat = '0.5ms'\nfor = '30ms'\n[requirements]\n\
                iteration_time = 'under 10ms'";
    let (printed, verdict) = run(&with_workload(OVERLAP, more));
    let requirement = &verdict["standings"][0]["requirements"][0];
    assert_ms(&requirement["worst"], 36.5..=36.7);
    assert_eq!(requirement["cause"], "fault", "{printed}");
    assert_ms(&requirement["best_possible"]["figure"], 5.99..=6.0);
}

#[test]
fn a_host_that_sends_to_a_crashed_one_waits_for_a_timeout_and_the_fault_is_the_cause() {
    let more = "[[faults]]\nkind = 'crash'\na = '0'\nat = '0.5ms'\nfor = '30ms'\n[requirements]\n\
                iteration_time = 'under 10ms'";
    let (printed, verdict) = run(&with_workload(OVERLAP, more));
    let requirement = &verdict["standings"][0]["requirements"][0];
    let expected = if crate::PROFILE.is_some() { 36.5..=36.7 } else { 4297.5..=4297.7 };
    assert_ms(&requirement["worst"], expected);
    assert_eq!(requirement["cause"], "fault", "{printed}");
    if crate::PROFILE.is_none() {
        assert!(requirement["evidence"].to_string().contains("timeout"), "{requirement}");
    }
}

#[test]
fn a_limit_on_bus_bandwidth_is_said_not_to_cover_a_job_of_programs() {
    let test_dir = TestDir::with_scenario(&format!("{CHECKPOINTS}bus_bandwidth = 'over 1GB/s'"));
    test_dir.call("describe scenario.toml").exits(0).complains("covers only [[training]]");
}

/// Runs one `[[training]]` load with these keys on a star, and returns the verdict on one `requirement`.
fn assess_training(profile: &str, keys: &str, requirement: &str) -> Value {
    let test_dir = TestDir::with_scenario(&format!(
        "profile = '{profile}'
        schemes = ['pfc-only']
        topology = {{ kind = 'star', hosts = 5, rate = '100Gbps' }}
        training = [{{ ranks = '0-3', bytes = '100kB', compute = '1ms', {keys} }}]
        requirements.{requirement}"
    ));
    test_dir.call("run scenario.toml --out o").exits(0);
    crate::harness::report(&test_dir, "")["standings"][0]["requirements"][0].clone()
}

#[test]
fn a_blocking_checkpoint_after_the_last_iteration_of_training_counts_in_its_time() {
    let assess = |blocking: bool| {
        let keys = format!(
            "iterations = 2, checkpoint = {{ servers = '4', bytes = '25MB', every = 2, blocking = {blocking} }}"
        );
        assess_training("ideal", &keys, "iteration_time = 'under 1.5ms'")
    };
    // The checkpoint needs the server's link for 2 ms, which is 1 ms for each iteration.
    let blocked = assess(true);
    assert!((2e6..2.3e6).contains(&blocked["worst"].as_f64().unwrap()), "{blocked}");
    assert!(blocked["cause_shares"]["line_rate"].as_f64().unwrap() > 0.4, "{blocked}");
    assert_eq!(assess(false)["mark"], "pass");
}

#[test]
fn a_reduce_includes_the_wait_for_a_straggler_that_sends_first() {
    for profile in ["none", "ideal", "simai"] {
        let keys =
            "collective = 'reduce', iterations = 3, stragglers = { ranks = '1-1', delay = '20ms' }";
        let missed = assess_training(profile, keys, "collective_time = 'under 10ms'");
        assert!((20e6..20.5e6).contains(&missed["worst"].as_f64().unwrap()), "{profile}: {missed}");
        assert_eq!(missed["cause"], "straggler", "{profile}: {missed}");
    }
}

/// The cause for which these `[[training]]` tables miss a limit on their `iteration_time`.
fn cause_of_training(tables: &str) -> Value {
    let test_dir = TestDir::with_scenario(&format!(
        "schemes = ['pfc-only']
        topology = {{ kind = 'star', hosts = 18 }}
        requirements.iteration_time = 'under 500us'
        training = [{tables}]"
    ));
    test_dir.call("run scenario.toml --out o").exits(0);
    crate::harness::report(&test_dir, "")["standings"][0]["requirements"][0]["cause"].clone()
}

#[test]
fn a_checkpoint_is_not_charged_for_the_ranks_that_are_still_in_the_collective() {
    let tables = "{ ranks = '0-15', collective = 'gather', bytes = '32MB', checkpoint = { servers = '16', bytes = '16kB' } }";
    assert_eq!(cause_of_training(tables), "line_rate");
}

#[test]
fn an_iteration_that_a_checkpoint_decides_is_not_explained_by_another_job() {
    let tables =
        "{ ranks = '0-3', bytes = '100kB', checkpoint = { servers = '16', bytes = '25MB' } },
        { ranks = '4-7', bytes = '100kB', stragglers = { ranks = '1-1', delay = '300us' } }";
    assert_eq!(cause_of_training(tables), "line_rate");
}

#[test]
fn the_collectives_of_an_iteration_are_those_of_the_job_that_misses() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']
        topology = { kind = 'star', hosts = 20 }
        requirements.iteration_time = 'under 1200us'
        training = [
            { ranks = '0-3', bytes = '4MB', iterations = 3, stragglers = { ranks = '1-1', delay = '300us' } },
            { ranks = '4-7', collective = 'gather', bytes = ['100kB', '2MB'], iterations = 3, stragglers = { ranks = '1-1', delay = '600us' }, checkpoint = { servers = '17', bytes = '8MB' } },
        ]",
    );
    test_dir.call("run scenario.toml --out o").exits(0);
    let missed = &crate::harness::report(&test_dir, "")["standings"][0]["requirements"][0];
    assert!(missed["evidence"].as_str().unwrap().contains("host-5"), "{missed}");
}

#[test]
fn a_limit_on_a_jobs_losses_covers_its_checkpoints() {
    let scenario = "schemes = ['dcqcn']
        topology = { kind = 'clos', hosts_per_leaf = 4, leaves = 3, spines = 2 }
        faults = [{ kind = 'crash', a = 9, at = '0us' }]
        [[jobs]]
        tag = 'llm'
        ranks = '0-7'
        iterations = 2
        model = { parameters = 1e6, layers = 2, hidden = 256, sequence = 128 }
        compute = { forward = '20us' }
        checkpoint = { servers = '8-9', every = 2, blocking = false, bytes = '2MB' }
        [requirements]
        llm.undelivered = 1000\n";
    let namesake =
        "[[writes]]\ntag = 'llm-checkpoint'\nclients = '10'\nservers = '9'\nbytes = '2MB'";
    for (more, code) in [("", 0), ("llm-checkpoint.undelivered = 0", 1), (namesake, 1)] {
        let test_dir = TestDir::with_scenario(&[scenario, more].concat());
        test_dir.call("run scenario.toml --require --threads 1 --out o").exits(code);
    }
}
