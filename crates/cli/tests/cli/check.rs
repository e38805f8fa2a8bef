//! `fabric-bench check`, on real runs.

use crate::harness::{Ended, INCAST, TestDir};

/// Runs the shipped deadlock under a watchdog's `action`, and checks it.
fn check_deadlock(test_dir: &TestDir, action: &str) -> Ended {
    test_dir.write("scenario.toml", include_str!("../../../../scenarios/deadlock.toml"));
    test_dir.call(&format!("run scenario.toml --out o --set watchdog.action={action}"));
    test_dir.call("check o")
}

#[test]
fn the_lossless_watchdog_keeps_every_promise_through_a_deadlock() {
    let test_dir = TestDir::new();
    check_deadlock(&test_dir, "lossless").exits(0).prints("512 messages delivered");
    assert_ne!(test_dir.run_folder("o", "dcqcn", 1).summary()["watchdog"]["deadlocks"], 0);
}

#[test]
fn a_watchdog_that_drops_breaks_promise_1_with_the_count() {
    let test_dir = TestDir::new();
    let checked = check_deadlock(&test_dir, "drop").exits(1);
    let drops = &test_dir.run_folder("o", "dcqcn", 1).summary()["drops"];
    let count = drops["watchdog"].as_u64().unwrap() + drops["ttl"].as_u64().unwrap();
    checked
        .prints(&format!("promise 1 (no drops but by a fault): BROKEN; {count} lossless packets"))
        .prints("promise 3 (bounded pauses): kept");
}

#[test]
fn no_watchdog_breaks_promise_3() {
    check_deadlock(&TestDir::new(), "off")
        .exits(1)
        .prints("promise 1 (no drops but by a fault): kept")
        .prints("promise 3 (bounded pauses): BROKEN");
}

/// Runs `load` in a fabric that freezes at once. Returns the verdict on its scheme, and its check.
fn freeze(load: &str) -> (serde_json::Value, Ended) {
    let test_dir = TestDir::with_scenario(&format!(
        r#"schemes = ["pfc-only"]
        topology = {{ kind = "star", hosts = 4 }}
        watchdog.action = "off"
        faults = [{{ kind = "pause_storm", a = 1, at = "0us" }}]
        {load}
        [requirements]
        training.undelivered = "under 1000000""#
    ));
    test_dir.call("run scenario.toml --threads 2 --out o").exits(3).prints("deadlock");
    let verdict = std::fs::read(test_dir.path("o/verdict.json")).unwrap();
    let verdict: serde_json::Value = serde_json::from_slice(&verdict).unwrap();
    (verdict["standings"][0].clone(), test_dir.call("check o"))
}

#[test]
fn unsent_messages_count_as_undelivered_even_if_they_have_no_rows() {
    let job = r#"ranks = "0-3", bytes = "4MB", algorithm = "ring", channels = 1, compute = "10ms""#;
    let undelivered = |iterations: u64| {
        let (standing, checked) =
            freeze(&format!("training = [{{ {job}, iterations = {iterations} }}]"));
        checked.prints("promise 4 (honest status): kept");
        (standing["undelivered"].as_u64().unwrap(), standing["requirements"][0]["mark"].clone())
    };
    let [(of_one, _), (of_two, _)] = [1, 2].map(undelivered);
    // The second has far more iterations than rows.
    for iterations in [500_000, 3_000_000] {
        let expected = of_one + (iterations - 1) * (of_two - of_one);
        assert_eq!(undelivered(iterations), (expected, "fail".into()));
    }
}

#[test]
fn the_exit_code_is_that_of_the_worst_run() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("check .").exits(2).complains("no runs");

    test_dir.call("run scenario.toml --out o/sound").exits(0);
    test_dir.call("check o").exits(0).prints("2 kept every promise");

    let run = test_dir.run_folder("o/sound", "hpcc", 1);
    let mut summary = run.summary();
    (summary["status"], summary["reason"]) = ("incomplete".into(), "live".into());
    run.doctor("summary.json", summary.to_string());
    test_dir.call("check o").exits(3).prints("incomplete (live)");
    test_dir.call("check o/sound/dcqcn/seed-1").exits(0);

    std::fs::remove_file(run.path("drops.parquet")).unwrap();
    test_dir.call("check o").exits(2).complains("drops.parquet");

    test_dir.call("run scenario.toml --out o/cramped --set switch.headroom=5kB");
    test_dir.call("check o").exits(1).prints("overflow drops");
}

#[test]
#[cfg(target_os = "linux")]
fn a_sound_run_is_not_called_broken_for_lack_of_file_descriptors() {
    let test_dir = TestDir::with_scenario(crate::harness::INCAST);
    test_dir.call("run scenario.toml --scheme hpcc --out o").exits(0);
    let check_with = |files| {
        let checked = test_dir.start_under(&format!("prlimit --nofile={files}"), "check o").wait();
        assert!(!checked.stdout.contains("BROKEN"), "{}", checked.stdout);
        checked.stderr.contains("Too many open files") && checked.code == Some(2)
    };
    assert!(Vec::from_iter((4..12).map(check_with)).contains(&true));
}

#[test]
#[cfg(target_os = "linux")]
fn a_sound_run_is_not_called_broken_because_a_read_fails() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --scheme hpcc --out o").exits(0);
    for file in ["seed-1/messages.parquet", "seed-1/scenario.toml"] {
        let checked = test_dir.call_with_unreadable(file, "check o");
        checked.exits(2).complains(file).prints("1 unreadable");
    }
    test_dir.call("check o").exits(0);
}

#[test]
#[cfg(target_os = "linux")]
fn no_single_failed_call_on_a_table_makes_a_sound_run_broken() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --scheme hpcc --out o").exits(0);
    test_dir.call_with_each_failed_read("seed-1/drops.parquet", "check o", |checked| {
        assert!(!checked.stdout.contains("BROKEN"), "{}", checked.stdout);
    });
}

#[test]
#[cfg(target_os = "linux")]
fn a_changed_file_breaks_a_promise_although_another_cannot_be_read() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --scheme hpcc --out o").exits(0);
    test_dir.write("o/hpcc/seed-1/scenario.toml", INCAST);
    let checked = test_dir.call_with_unreadable("seed-1/messages.parquet", "check o");
    checked.exits(1).prints("scenario.toml");
}
