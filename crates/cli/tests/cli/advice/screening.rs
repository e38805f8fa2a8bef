//! Runs that stop at a certain miss, and searches that screen their candidates.

use serde_json::Value;

use super::{COLLISIONS, SCATTERED, advise, assert_meets};
use crate::harness::{TestDir, names_in};

/// The only run of a command with these `flags`, which `exits` with this code.
fn run(test_dir: &TestDir, flags: &str, exits: i32) -> Value {
    let printed = test_dir.call(&format!("run scenario.toml --json {flags}")).exits(exits).stdout;
    serde_json::from_str::<Value>(&printed).unwrap()["runs"][0].take()
}

/// The stored result of every run of the search or sweep in `out`.
fn stored(test_dir: &TestDir) -> Vec<Value> {
    let names = names_in(&test_dir.path("out/runs")).into_iter().filter(|it| it.ends_with(".json"));
    names.map(|name| super::read_json(test_dir, &format!("out/runs/{name}"))).collect()
}

#[test]
fn a_run_that_only_just_passes_is_never_stopped() {
    let reads = "reads = [{ servers = 3, clients = 1, count = 4, within = '1ms', bytes = '1MiB' }]";
    let test_dir =
        TestDir::with_scenario(&(COLLISIONS.replace("ranks = 16", "ranks = 12") + reads));
    for load in [
        "--set training.placement=packed",
        "--set training.iterations=3 --set training.compute=100us",
        "--set training.collective=all-to-all",
        "--set training.collective=broadcast --set nic.qps=8",
        "--set nic.qps=4 --set nccl.ib_split_data_on_qps=true",
        "--profile ideal --set training.collective=all-to-all",
    ] {
        let whole =
            run(&test_dir, &format!("{load} --threads 1 --set requirements.bus_bandwidth=any"), 0);
        let figure = |metric: &str| whole["metrics"][metric].as_f64().unwrap();
        let mut flags = format!("{load} --threads 1 --set stop_at_miss=true");
        for metric in ["bus_bandwidth", "bus_bandwidth_min"] {
            flags += &format!(" --set requirements.{metric}={:.4}GB/s", figure(metric) - 0.001);
        }
        for metric in ["collective_time", "read_p50", "read_max"] {
            flags += &format!(" --set requirements.{metric}={}ns", figure(metric).ceil());
        }
        assert_eq!(run(&test_dir, &flags, 0)["summary"]["digest"], whole["summary"]["digest"]);
    }
}

#[test]
fn a_hopeless_run_stops_early_in_every_placement_with_a_forecast_of_its_figure() {
    let test_dir = TestDir::with_scenario(&COLLISIONS.replace("over 4GB/s", "over 11GB/s"));
    let whole = run(&test_dir, "--threads 1 --set requirements.bus_bandwidth=any", 0);
    let stopped = ["--threads 1", "--threads 3", "--processes 2"].map(|placement| {
        run(&test_dir, &format!("{placement} --set stop_at_miss=true"), 3)["summary"].take()
    });
    assert!(
        stopped
            .iter()
            .all(|it| it["reason"] == "certain miss" && it["digest"] == stopped[0]["digest"])
    );
    let work = |summary: &Value| summary["link_transmissions"].as_f64().unwrap();
    assert!(work(&stopped[0]) < 0.5 * work(&whole["summary"]));

    test_dir.call("sweep scenario.toml --set stop_at_miss=true --threads 1 --out out");
    let bandwidth = |run: &Value| run["metrics"]["bus_bandwidth"].as_f64().unwrap();
    let ratio = bandwidth(&stored(&test_dir)[0]) / bandwidth(&whole);
    assert!((0.67..1.5).contains(&ratio), "{ratio}");
    let mut table = csv::Reader::from_path(test_dir.path("out/sweep.csv")).unwrap();
    let row: crate::harness::Row = table.deserialize().next().unwrap().unwrap();
    assert_eq!(
        ["requirements", "bus_bandwidth", "undelivered"].map(|it| &row[it]),
        ["fail", "", ""]
    );
}

#[test]
fn a_search_of_long_runs_stops_some_but_its_answer_rests_on_whole_ones() {
    let test_dir = TestDir::with_scenario(&COLLISIONS.replace("over 4GB/s", "over 2GB/s"));
    // Tiny packets make long runs of few messages.
    let flags = "--set packet.payload=64B --set nic.ack_every=64 --set requirements.bus_bandwidth=4.5GB/s \
                 --vary nic.qps=2,4 --pin routing,scheme,switch,nccl,pfc,priorities --budget 9 --fresh-seeds 2";
    let (advice, _) = advise(&test_dir, flags);
    assert_eq!(advice["outcome"], "meets", "{advice:#}");
    let trials = advice["trials"].as_array().unwrap();
    let estimates = Vec::from_iter(trials.iter().filter(|it| it["has_estimate"] == true));
    assert!(!estimates.is_empty(), "{advice:#}");
    assert!(
        estimates
            .iter()
            .all(|it| it["passes"] == false && it["defects"].as_array().unwrap().is_empty())
    );
}

#[test]
fn a_search_with_the_fluid_engine_confirms_its_answer_with_packets() {
    let test_dir = TestDir::with_scenario(COLLISIONS);
    let (advice, _) = advise(&test_dir, "--engine fluid --fresh-seeds 8");
    assert_meets(&test_dir, &advice);
    assert_ne!(advice["best"]["result"]["requirements"][0]["basis"], "fluid");
    assert!(stored(&test_dir).iter().any(|run| run["summary"]["engine"] == "fluid"));
}

/// Searches for a bus bandwidth over this `limit`, and returns how many runs were sampled. The answer's interval begins just
/// above 9.7 GB/s.
fn sampled_runs_of_search(limit: &str) -> usize {
    let test_dir = TestDir::with_scenario(&SCATTERED.replace("8GB/s", limit));
    // Small packets make long runs of few messages.
    let flags =
        "--set packet.payload=1KiB --set training.bytes=256MiB --coverage 5% --fresh-seeds 3";
    let (advice, ended) = advise(&test_dir, flags);
    assert_eq!(advice["outcome"], "meets", "{}", ended.stdout);
    assert_eq!(advice["best"]["result"]["requirements"][0]["basis"], "sampled");
    let runs = stored(&test_dir);
    let count = |engine: &str| runs.iter().filter(|it| it["summary"]["engine"] == engine).count();
    assert!(count("fluid") > 0);
    count("sampled")
}

#[test]
fn a_sampled_search_of_long_runs_gives_packets_only_to_its_scenario_and_its_answer() {
    // The answer has the search's seed, three fresh ones and more load. It uses no link that can be cut.
    assert_eq!(sampled_runs_of_search("7.5GB/s"), 1 + 5);
}

#[test]
fn a_sampled_search_whose_answer_only_just_passes_takes_no_more_packet_runs() {
    assert_eq!(sampled_runs_of_search("9.7GB/s"), 1 + 5);
}

#[test]
fn a_small_scenario_that_the_fluid_engine_refuses_is_searched_with_packets() {
    let test_dir = TestDir::with_scenario(&format!("{SCATTERED}nic.cnp_interval_scope = 'port'"));
    let (advice, _) = advise(&test_dir, "--engine sampled --fresh-seeds 2");
    assert_eq!(advice["outcome"], "meets");
    assert!(stored(&test_dir).iter().all(|run| run["summary"]["engine"] != "fluid"));
}

#[test]
fn a_run_whose_acks_are_held_up_is_not_stopped_while_its_data_arrives_on_time() {
    let test_dir = TestDir::with_scenario(
        "schemes = ['pfc-only']\ntopology = { kind = 'star', hosts = 20 }\n\
         switch = { xoff = '400kB', xon_offset = '300kB' }\nrequirements.collective_time = 'under 800us'\n\
         training = [{ ranks = '0,1', collective = 'broadcast', bytes = '8MiB' }]\n\
         reads = [{ servers = '1-18', clients = '19', bytes = '1MB', start = '200us' }]",
    );
    let stopping = run(&test_dir, "--threads 1 --require --set stop_at_miss=true", 0);
    assert_eq!(stopping["summary"]["status"], "finished");
}
