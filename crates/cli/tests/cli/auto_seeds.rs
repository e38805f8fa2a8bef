//! `--seeds auto`, and the key `seeds` of a scenario.

use fabric_bench::search::{Advising, Search};
use fabric_bench::{Options, Scenario};
use serde_json::{Value, json};

use crate::harness::{INCAST, TestDir, names_in};

/// Hashes decide between the first two, which draw other paths. The third is far slower.
const CLOSE_RACE: &str = r#"
schemes = ["dcqcn", "two", "slow"]
seeds = "auto"
topology = { kind = "clos", leaves = 4, hosts_per_leaf = 4, spines = 4 }
training = [{ ranks = 16, placement = "random", bytes = "4MiB" }]
requirements = { bus_bandwidth = "over 40GB/s" }
scheme.two = { base = "dcqcn", set = { nic.qps = 2 } }
scheme.slow = { base = "dcqcn", set = { switch.latency = "40us" } }
"#;

fn verdict(test_dir: &TestDir) -> Value {
    serde_json::from_slice(&std::fs::read(test_dir.path("out/verdict.json")).unwrap()).unwrap()
}

#[test]
fn close_schemes_get_more_seeds_than_one_that_has_lost_and_the_folder_keeps_that_verdict() {
    let test_dir = TestDir::with_scenario(CLOSE_RACE);
    let command = "run scenario.toml --threads 2 --out out";
    test_dir.call(command).exits(0);
    let seeds = |scheme: &str| names_in(&test_dir.path("out").join(scheme)).len();
    assert!(seeds("dcqcn") > 5 && seeds("two") == seeds("dcqcn"));
    assert_eq!(seeds("slow"), 5);
    let first = verdict(&test_dir);
    assert_eq!(first["scope"]["missing"], json!([]));
    assert_eq!(first["auto_seeds"]["limit"], 15);

    test_dir.call("report out").exits(0).prints("The place of slow was settled after 5 seeds");
    assert_eq!(verdict(&test_dir), first);

    for lost in ["out/two/seed-7", "out/dcqcn/seed-10"] {
        std::fs::remove_dir_all(test_dir.path(lost)).unwrap();
    }
    test_dir.call(&format!("{command} --resume")).exits(0);
    assert_eq!(verdict(&test_dir), first);
}

#[test]
fn the_flag_wins_over_the_scenario_and_a_bad_count_is_refused() {
    let test_dir = TestDir::with_scenario(&format!("seeds = 3\n{INCAST}"));
    for (flag, count) in [("", 3), ("--seeds 1", 1), ("--seeds auto --scheme hpcc", 5)] {
        test_dir.call(&format!("run scenario.toml --threads 2 --out {count} {flag}")).exits(0);
        assert_eq!(names_in(&test_dir.path(&format!("{count}/hpcc"))).len(), count);
    }
    for flag in ["--seeds many", "--set seeds=0", "--set seeds=[1,2]"] {
        test_dir
            .call(&format!("run scenario.toml {flag}"))
            .exits(2)
            .complains("to 100000, or auto");
    }
}

#[test]
fn the_library_adds_seeds_to_a_comparison_and_refuses_them_for_a_search() {
    let (scenario, options) =
        (INCAST.parse::<Scenario>().unwrap(), Options::new().auto_seeds().threads(2));
    let results = scenario.compare(&options).unwrap();
    assert!(results.verdict().auto_seeds.is_some() && results.verdict().seeds.len() >= 5);
    let error = Search::advice(&scenario, &Advising::default(), &options).err().unwrap();
    assert!(error.to_string().contains("fixed number of seeds"), "{error}");
}

#[test]
fn a_command_that_was_killed_early_in_a_round_ends_with_the_same_verdict() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['dcqcn-paper', 'dctcp']\nseed = 521\nseeds = 'auto'\nswitch.buffer = '1500kB'\n\
         topology = { kind = 'clos', leaves = 2, hosts_per_leaf = 4, spines = 2 }\n\
         reads = [{ servers = 5, clients = 2, count = 3, within = '100us', bytes = '128KiB' }]\n\
         requirements = { read_p99 = 'under 167212ns', peak_queue = 'under 474012B' }\n",
    );
    test_dir.call("run scenario.toml --out out").exits(0);
    let whole = verdict(&test_dir);
    for seed in 526..=535 {
        _ = std::fs::remove_dir_all(test_dir.path(&format!("out/dcqcn-paper/seed-{}", seed + 1)));
        _ = std::fs::remove_dir_all(test_dir.path(&format!("out/dctcp/seed-{seed}")));
    }
    assert_eq!(names_in(&test_dir.path("out/dcqcn-paper")).len(), 6);
    test_dir.call("run scenario.toml --out out --resume").exits(0);
    assert_eq!(verdict(&test_dir), whole);
}
