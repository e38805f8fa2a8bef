//! What `--until` counts as left undone, and what it leaves alone.

use serde_json::Value;

use crate::harness::TestDir;

fn summary(test_dir: &TestDir, scheme: &str, flags: &str) -> Value {
    _ = std::fs::remove_dir_all(test_dir.path("o"));
    let run = format!("run scenario.toml --scheme {scheme} --out o --threads 2 --json {flags}");
    let printed: Value = serde_json::from_str(&test_dir.call(&run).exits(0).stdout).unwrap();
    let mut summary = test_dir.run_folder("o", scheme, 1).summary();
    summary["metrics"] = printed["runs"][0]["metrics"].clone();
    summary
}

#[track_caller]
fn assert_same_total_at_any_time(load: &str) {
    let test_dir = TestDir::with_scenario(&format!(
        "topology.kind = 'rail-optimised'\nservers = {{ count = 2, gpus = 4 }}\nstorage.hosts = 2\n{load}"
    ));
    let whole = summary(&test_dir, "dcqcn", "");
    for percent in [1, 7, 20, 35, 50, 65] {
        let until_ns = whole["fabric_time_ns"].as_u64().unwrap() * percent / 100;
        let stopped = summary(&test_dir, "dcqcn", &format!("--until {until_ns}ns"));
        assert_eq!(stopped["reason"], "time_limit");
        let count = |key: &str| stopped["messages"][key].as_f64().unwrap();
        assert_eq!(
            stopped["metrics"]["undelivered"].as_f64(),
            Some(count("total") - count("delivered"))
        );
        assert_eq!(stopped["messages"]["total"], whole["messages"]["total"], "at {percent}%");
    }
}

#[test]
fn the_legs_of_relays_are_counted() {
    let load =
        "training = [{ ranks = 8, collective = 'all-to-all', bytes = '16MiB', iterations = 3 }]";
    assert_same_total_at_any_time(load);
}

#[test]
fn a_jobs_later_operations_iterations_and_checkpoints_are_counted() {
    let load = "[[jobs]]\nranks = 8\niterations = 5\ncompute = { forward = '20us' }
        model = { parameters = 1e6, layers = 2, hidden = 256, sequence = 512, experts = 4, experts_per_token = 2, expert_parameters = 5e5 }
        parallelism = { pipeline = 2, expert = 4, micro_batches = 2, bucket = '300kB' }
        checkpoint = { every = 2 }";
    assert_same_total_at_any_time(load);
}

#[test]
fn a_run_whose_load_ends_just_before_the_stop_time_is_not_changed() {
    let test_dir = TestDir::with_scenario(
        "topology = { kind = 'star', hosts = 17 }\nreads = [{ clients = '0', servers = '1-16', bytes = '1MiB' }]",
    );
    let whole = summary(&test_dir, "rccc", "");
    let acked_ns = test_dir.run_folder("o", "rccc", 1).column("messages", "acked_ns");
    let limited =
        summary(&test_dir, "rccc", &format!("--until {}ns", acked_ns.iter().max().unwrap() + 1000));
    for key in ["status", "digest", "fabric_time_ns"] {
        assert_eq!(limited[key], whole[key], "{key}");
    }
}

#[test]
fn a_run_that_is_stopped_just_after_a_failure_counts_what_relays_have_yet_to_hear_of() {
    let test_dir = TestDir::with_scenario(
        "topology.kind = 'rail-only'
        servers = { count = 2, gpus = 4 }
        training = [{ ranks = 8, collective = 'all-to-all', bytes = '64KiB', iterations = 3 }]
        faults = [{ kind = 'crash', a = 1, at = '1us' }]
        nccl.rto = '100us'",
    );
    for flags in ["", "--set records.max_slice_rows=0"] {
        let whole = summary(&test_dir, "dcqcn", flags);
        let rows = test_dir.run_folder("o", "dcqcn", 1).rows("messages");
        let failures = rows.iter().filter_map(|row| row["failed_ns"].parse::<u64>().ok());
        let failures = std::collections::BTreeSet::from_iter(failures);
        assert!(failures.len() > 3);
        for at_ns in failures.iter().step_by(failures.len().div_ceil(8)) {
            let stopped = summary(&test_dir, "dcqcn", &format!("{flags} --until {}ns", at_ns + 1));
            assert_eq!(stopped["messages"]["total"], whole["messages"]["total"], "{at_ns}");
        }
    }
}

#[test]
fn a_schedule_that_has_yet_to_compute_is_stopped_although_its_hosts_only_await_news() {
    let test_dir = TestDir::with_scenario(
        "topology = { kind = 'star', hosts = 4 }
        flows = [{ file = 'work.goal' }]
        dependencies = { receiver_learns = 'at-ack', out_of_band_delay = '100us' }",
    );
    for (work, computes) in [("work: calc 50000000\nwork requires got\n", true), ("", false)] {
        let receiver = format!("rank 1 {{\ngot: recv 4096b from 0\n{work}}}\n");
        test_dir
            .write("work.goal", format!("num_ranks 2\nrank 0 {{\nsend 4096b to 1\n}}\n{receiver}"));
        for engine in ["", "--set engine=fluid"] {
            let stopped = summary(&test_dir, "dcqcn", &format!("{engine} --until 50us"));
            assert_eq!(stopped["reason"] == "time_limit", computes, "{engine}");
            assert_eq!(stopped["status"] == "finished", !computes, "{engine}");
            // The fluid engine stops at the end of its step.
            let latest_ns = if engine.is_empty() { 50_000 } else { 55_000 };
            let stopped_ns = stopped["fabric_time_ns"].as_u64().unwrap();
            assert!(!computes || (50_000..=latest_ns).contains(&stopped_ns), "{engine}");
        }
    }
}
