//! Collectives in the layout that users' scripts for nccl-tests read.

use crate::harness::{INCAST, TestDir, latency_ns};

const SWEEP: &str = "topology = { kind = 'star', hosts = 4 }\nnccl.schedule = 'ideal'\n\
    [[training]]\nranks = 4\ncollective = 'all-gather'\nbytes = ['1KiB', '1MiB']\n\
    stragglers = { ranks = 1, delay = '100us' }\n";

#[test]
fn a_sweep_is_exported_with_a_row_for_each_size_and_printed_before_the_answer() {
    let test_dir = TestDir::with_scenario(SWEEP);
    let printed = test_dir.call("run --verbose scenario.toml --out o").exits(0).stdout;
    let (before_answer, _) = printed.split_once("Did any queue overflow").unwrap();
    let run = test_dir.run_folder("o", "hpcc", 1);
    let exported = run.export("nccl-tests");
    assert_eq!(exported.matches("#  Rank").count(), 4);

    let rows: Vec<_> = exported.lines().filter(|line| !line.starts_with('#')).collect();
    assert!(
        before_answer.contains(&format!("hpcc: ring all-gather on 4 ranks\n{}", rows.join("\n")))
    );
    let cells: Vec<Vec<_>> = rows.iter().map(|row| row.split_whitespace().collect()).collect();
    let [small, large] = &cells[..] else { panic!("{exported}") };
    assert_eq!(large[..5], ["1048576", "65536", "float", "none", "-1"]);
    assert_eq!(large[8..], ["N/A"; 5]);
    let [micros, algorithm, bus] = [5, 6, 7].map(|column| large[column].parse::<f64>().unwrap());
    assert!((algorithm - 1048.576 / micros).abs() < 0.01 && (bus - algorithm * 0.75).abs() < 0.01);
    // The wait for the straggler counts, and then three steps of 2 µs and the latencies.
    let latencies = 3.0 * latency_ns(1) as f64 / 1000.0;
    assert!((106.0..107.0).contains(&(small[5].parse::<f64>().unwrap() - latencies)), "{exported}");

    test_dir.call("run o/hpcc/seed-1/scenario.toml --out again").exits(0);
    test_dir.run_folder("again", "hpcc", 1).assert_same_result_as(&run);
}

#[test]
fn a_run_without_collectives_has_none_to_print() {
    let test_dir = TestDir::with_scenario(INCAST);
    assert!(
        !test_dir.call("run --verbose scenario.toml --out o").exits(0).stdout.contains("busbw")
    );
    test_dir.call("export o/hpcc/seed-1 nccl-tests").exits(2).complains("has no collectives");
}

#[test]
fn a_jobs_collective_that_failed_has_no_time() {
    let job = "servers = { count = 4, gpus = 2 }\nnccl.rto = '200us'\n\
        topology = { kind = 'rail-optimised', servers_per_leaf = 2, rate = '100Gbps' }\n\
        [[jobs]]\nranks = 8\niterations = 3\n\
        model = { layers = 4, hidden = 512, sequence = 256, parameters = 10e6 }\n\
        parallelism = { tensor = 2, pipeline = 2, micro_batches = 2 }\n";
    let rows = |faults: &str| {
        let test_dir = TestDir::with_scenario(&format!("{faults}\n{job}"));
        test_dir.call("run scenario.toml --scheme dcqcn --out o").exits(0);
        let exported = test_dir.run_folder("o", "dcqcn", 1).export("nccl-tests");
        let rows = exported.lines().filter(|line| line.contains(" float "));
        Vec::from_iter(rows.map(|row| row.split_whitespace().nth(5) == Some("N/A")))
    };
    let healthy = rows("");
    assert!(!healthy.is_empty() && !healthy.contains(&true));
    assert_eq!(
        rows("faults = [{ kind = 'crash', a = 2, at = '900us' }]"),
        vec![true; healthy.len()]
    );
}

#[test]
fn the_export_of_an_estimate_says_that_it_is_one() {
    let test_dir = TestDir::with_scenario(SWEEP);
    for (engine, word) in [("packet", "simulated"), ("fluid", "estimated")] {
        test_dir.call(&format!("run scenario.toml --engine {engine} --out {engine}")).exits(0);
        let exported = test_dir.run_folder(engine, "hpcc", 1).export("nccl-tests");
        assert!(exported.contains(&format!("4 ranks, {word} by fabric-bench")), "{exported}");
    }
}
