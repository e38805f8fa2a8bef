//! The command that `run` suggests runs, and does what its sentence says.

use serde_json::Value;

use crate::harness::TestDir;

/// Two reads share an uplink on about one seed in eight, and then take twice as long.
const RARE_COLLISION: &str = "schemes = ['pfc-only']
    topology = { kind = 'clos', leaves = 2, hosts_per_leaf = 8, spines = 8 }
    reads = [{ servers = '0', clients = '8', bytes = '1MB' }, { servers = '1', clients = '9', bytes = '1MB' }]
    requirements.read_p99 = 'under 130us'";

fn json(test_dir: &TestDir, command: &str) -> Value {
    serde_json::from_str(&test_dir.call(&format!("{command} --json")).stdout).unwrap()
}

fn suggested(said: &Value) -> &str {
    said["next"]["command"].as_str().unwrap().strip_prefix("fabric-bench ").unwrap()
}

#[test]
fn the_suggested_search_has_the_seed_on_which_the_run_failed() {
    let test_dir = TestDir::with_scenario(RARE_COLLISION);
    let said = json(&test_dir, "run scenario.toml --seed 2 --seeds 40 --out o");
    let mark = &said["verdict"]["standings"][0]["requirements"][0];
    assert!(mark["mark"] == "fail" && mark["seed"] != 2, "{mark:#}");
    let advice = json(&test_dir, &format!("{} --budget 60 --out a", suggested(&said)));
    assert_eq!(advice["search_seeds"][0], mark["seed"]);
    assert!(advice["outcome"] != "meets" || advice["best"]["changes"][0].is_object(), "{advice:#}");
}

#[test]
fn the_command_for_more_seeds_keeps_the_runs_that_are_done() {
    let test_dir = TestDir::with_scenario(&RARE_COLLISION.replace("130us", "1s"));
    let said = json(&test_dir, "run scenario.toml --seeds 1 --out o");
    let again = json(&test_dir, suggested(&said));
    assert_eq!(again["runs"].as_array().unwrap().len(), 5);
    assert_eq!(again["runs"][0], said["runs"][0]);
}

#[test]
fn the_command_for_another_engine_keeps_a_scenario_whose_path_names_an_engine() {
    let test_dir = TestDir::new();
    std::fs::create_dir(test_dir.path("engine=fluid")).unwrap();
    test_dir.write("engine=fluid/s.toml", RARE_COLLISION.replace("130us", "95us"));
    let said = json(&test_dir, "run engine=fluid/s.toml --engine fluid --out o");
    assert_eq!(suggested(&said), "run engine=fluid/s.toml --engine sampled");
}

#[test]
fn the_command_for_more_seeds_runs_although_an_earlier_scheme_had_other_settings() {
    let test_dir = TestDir::with_scenario(&RARE_COLLISION.replace("130us", "1s"));
    test_dir.call("run scenario.toml --scheme hpcc --set nic.qps=2 --out o").exits(0);
    let said = json(&test_dir, "run scenario.toml --scheme dcqcn --out o");
    assert!(suggested(&said).contains("--seeds"), "{said:#}");
    test_dir.call(suggested(&said)).exits(0);
}
