//! `run --until`, which stops at a simulated time, and `run --require`, which is a gate for CI.

use crate::harness::{INCAST, Row, TestDir};

/// One short flow, two that would take minutes, and one that starts after a second.
fn endless() -> TestDir {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']\ntopology = { kind = 'star', hosts = 4 }\nflows = [{ file = 'f.csv' }]\n",
    );
    test_dir.write(
        "f.csv",
        "src,dst,bytes,start_ns\n3,0,1000,0\n0,2,1e12,0\n1,2,1e12,0\n3,1,1000,1e9\n",
    );
    test_dir
}

#[test]
fn every_engine_stops_at_the_time_and_says_what_was_unfinished() {
    let test_dir = endless();
    for (out, flags) in
        [("p", ""), ("f", "--engine fluid"), ("s", "--engine sampled"), ("w", "--coverage 30%")]
    {
        let ended = test_dir.call(&format!("run scenario.toml --until 2ms {flags} --out {out}"));
        ended.exits(0).prints("UNFINISHED: at 2 ms, 3 of 4 messages had not been delivered");
        let summary = test_dir.run_folder(out, "dcqcn", 1).summary();
        assert_eq!([&summary["status"], &summary["reason"]], ["incomplete", "time_limit"]);
        let stopped_ns = summary["fabric_time_ns"].as_u64().unwrap();
        assert!((2_000_000..2_010_000).contains(&stopped_ns), "{flags}: {stopped_ns}");
    }
}

#[test]
fn a_stop_between_barriers_or_in_a_silence_is_exact_in_every_placement() {
    let test_dir = endless();
    test_dir.write("late.csv", "src,dst,bytes,start_ns\n3,0,1000,0\n3,1,1000,1e9\n");
    for flows in ["f", "late"] {
        let placements = [("a", "--threads 1"), ("b", "--threads 2"), ("c", "--processes 2")];
        let [a, b, c] = placements.map(|(out, placement)| {
            let (flags, out) =
                (format!("--flows {flows}.csv {placement}"), format!("{flows}-{out}"));
            test_dir.call(&format!("run scenario.toml --until 333us {flags} --out {out}")).exits(0);
            let run = test_dir.run_folder(&out, "dcqcn", 1);
            assert_eq!(run.summary()["fabric_time_ns"], 333_000);
            run.digest()
        });
        assert!(a == b && b == c);
    }
    test_dir.call("run scenario.toml --until 0ms").exits(2).complains("until");
}

#[test]
fn a_time_that_is_never_reached_changes_nothing() {
    let test_dir = TestDir::with_scenario(INCAST);
    test_dir.call("run scenario.toml --scheme hpcc --out a").exits(0);
    test_dir.call("run scenario.toml --scheme hpcc --until 10s --out b").exits(0);
    assert_eq!(
        test_dir.run_folder("a", "hpcc", 1).digest(),
        test_dir.run_folder("b", "hpcc", 1).digest()
    );
}

#[test]
fn the_gate_opens_only_for_a_whole_run_that_meets_every_requirement() {
    let test_dir = TestDir::with_scenario(INCAST);
    let run = |flags: &str| test_dir.call(&format!("run scenario.toml --scheme hpcc {flags}"));
    run("--require --set requirements.read_p99=1s").exits(0);
    run("--require --set requirements.read_p99=1us").exits(1).prints("FAIL");
    run("--set requirements.read_p99=1us").exits(0);
    run("--require --set requirements.overflow=none --until 5us").exits(1);
    run("--require --out none").exits(2).complains("nothing to check");
    assert!(!test_dir.path("none").exists());
}

#[test]
fn a_sweep_says_that_a_limit_fails_only_where_a_whole_run_missed_it() {
    let test_dir = TestDir::with_scenario(INCAST);
    for (limit, of_whole_run, count) in [("1s", "pass", None), ("1us", "fail", Some("1"))] {
        let flags =
            format!("--vary until=5us,1s --set requirements.read_max={limit} --out {limit}");
        let ended = test_dir.call(&format!("sweep scenario.toml --scheme hpcc {flags}")).exits(0);
        let printed = ended.stdout;
        assert_eq!(printed.split_once("fails at ").map(|it| &it.1[..1]), count, "{printed}");
        let mut table = csv::Reader::from_path(test_dir.path(limit).join("sweep.csv")).unwrap();
        let marks = table.deserialize::<Row>().map(|row| row.unwrap()["requirements"].clone());
        assert_eq!(Vec::from_iter(marks), ["", of_whole_run]);
    }
}

#[test]
fn no_search_draws_a_conclusion_from_runs_that_were_stopped() {
    let test_dir = TestDir::with_scenario(&format!("{INCAST}[requirements]\nread_max = '1s'"));
    for command in ["buffer", "tune --budget 4", "advise --budget 8"] {
        let search = format!("{command} scenario.toml --scheme hpcc --seeds 1 --until 5us");
        test_dir.call(&search).exits(2).complains("`until` stopped every run");
    }
    let slow = "--scheme pfc-only --scheme hpcc --set scheme.hpcc.set.packet.payload=128B --until 250us --seeds 1";
    test_dir.call(&format!("buffer scenario.toml {slow}")).exits(0).prints("is sure to pass");
}

#[test]
fn stop_at_miss_changes_the_answer_of_no_search() {
    let scenario = "schemes = ['dcqcn']\ntopology = { kind = 'star', hosts = 5 }\n\
        reads = [{ clients = '0', servers = '1-4', bytes = '256KiB', count = 10, every = '1ms' }]\n\
        requirements.read_max = 'under 85us'\n";
    for search in ["tune --budget 4", "buffer", "advise --budget 8"] {
        let [whole, stopping] = ["", "stop_at_miss = true"].map(|setting| {
            let test_dir = TestDir::with_scenario(&format!("{scenario}{setting}"));
            let ended =
                test_dir.call(&format!("{search} scenario.toml --seeds 1 --fresh-seeds 2 --out o"));
            assert!(test_dir.path("o/sweep.csv").exists());
            ended.stdout
        });
        assert_eq!(whole, stopping);
    }
}

#[test]
fn a_sweep_counts_certain_misses_against_their_limit_alone() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn']
        stop_at_miss = true
        topology = { kind = 'star', hosts = 5 }
        reads = [{ clients = '0', servers = '1-4', bytes = '256KiB', count = 10, every = '1ms' }]
        requirements = { read_max = 'under 85us', undelivered = 0 }",
    );
    let ended =
        test_dir.call("sweep scenario.toml --vary reads.0.count=1,10,20 --threads 1 --out o");
    let said = ended.exits(0).stdout;
    assert!(said.contains("fails at 3 of 3") && said.matches("fails at").count() == 1, "{said}");

    // The reads so far are all late, but those that are left could still decide the median.
    let flags = "--vary reads.0.count=10,20 --set requirements.read_p50=85us --threads 1 --out all";
    let said = test_dir.call(&format!("sweep scenario.toml {flags}")).exits(0).stdout;
    assert!(said.contains("fails at 2 of 2") && said.matches("fails at").count() == 1, "{said}");
    assert!(said.contains("None of 2 points meets"), "{said}");
}

#[test]
fn no_change_is_advised_because_until_stopped_the_scenario_as_it_is() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['hpcc']
        topology = { kind = 'star', hosts = 2 }
        packet.payload = '128B'
        reads = [{ clients = '0', servers = '1', bytes = '1MiB' }]
        requirements.read_max = 'under 1s'",
    );
    let flags =
        "--vary packet.payload=128B,4096B --budget 80 --seeds 1 --fresh-seeds 2 --until 125us";
    test_dir
        .call(&format!("advise scenario.toml {flags}"))
        .exits(2)
        .complains("may need no change");
}
