//! A job that waits once for a long timeout fails its limit on bus bandwidth, however the run is made.

use serde_json::Value;

use crate::harness::TestDir;

/// Ten iterations of about 2.5 ms, of which one loses its packets and waits 4.29 s.
const STALLED: &str = "schemes = ['dcqcn']
topology = { kind = 'clos', leaves = 2, hosts_per_leaf = 4, spines = 1, leaf_uplinks = 1, rate = '400Gbps' }
training = [{ ranks = '0-7', bytes = '64MiB', iterations = 10 }]
requirements = { bus_bandwidth = 'over 35GB/s', collective_time = 'under 10s' }
faults = [{ kind = 'link_down', a = 'leaf-0', b = 'spine-0', at = '5ms', for = '1ms' }]
";
const BUS_BYTES: f64 = 1.75 * (64 << 20) as f64;

/// Returns the verdict on the bus bandwidth and on the collective time.
fn assess(test_dir: &TestDir, flags: &str) -> [Value; 2] {
    test_dir.call(&format!("run scenario.toml --threads 1 --out out {flags}")).exits(0);
    let verdict: Value =
        serde_json::from_slice(&std::fs::read(test_dir.path("out/verdict.json")).unwrap()).unwrap();
    let all = verdict["standings"][0]["requirements"].as_array().unwrap();
    ["bus_bandwidth", "collective_time"]
        .map(|metric| all.iter().find(|it| it["requirement"]["metric"] == metric).unwrap().clone())
}

#[test]
fn the_bus_bandwidth_is_that_of_nccl_tests_and_the_fault_is_its_cause() {
    for flags in ["", "--set records.max_slice_rows=0"] {
        let test_dir = TestDir::with_scenario(STALLED);
        let [bandwidth, time] = assess(&test_dir, flags);
        let figure = bandwidth["worst"].as_f64().unwrap();
        assert!((figure * time["worst"].as_f64().unwrap() / BUS_BYTES - 1.0).abs() < 1e-9);
        assert!(bandwidth["mark"] == "fail" && bandwidth["cause"] == "fault", "{bandwidth:#}");
        let table = test_dir.run_folder("out", "dcqcn", 1).export("nccl-tests");
        assert!(figure < 0.3 && table.ends_with(&format!(": {figure:.4}\n")), "{figure}: {table}");
        let row = test_dir.call("report out").exits(0).stdout;
        let row = row.lines().find(|it| it.contains("bus bandwidth, mean")).unwrap();
        assert!(row.contains(&format!("{figure:.3} GB/s")), "{figure}: {row}");
    }
}

#[test]
fn an_estimate_counts_the_stall_at_its_full_length() {
    let exact = 10.0 * BUS_BYTES / 4.32e9;
    for engine in ["fluid", "sampled"] {
        let [bandwidth, _] =
            assess(&TestDir::with_scenario(STALLED), &format!("--engine {engine}"));
        let error = bandwidth["worst"].as_f64().unwrap() / exact - 1.0;
        assert!(bandwidth["mark"] != "pass" && error.abs() < 0.02, "{engine}: {bandwidth:#}");
    }
}

#[test]
fn a_run_stops_at_the_stall_because_later_iterations_cannot_make_up_for_it() {
    let test_dir = TestDir::with_scenario(STALLED);
    let run = "run scenario.toml --threads 1 --out out --set stop_at_miss=true";
    test_dir.call(run).exits(3).prints("certain miss");
}
