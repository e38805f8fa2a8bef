//! A switch has the settings of its own tier, wherever they are used or shown.

use serde_json::json;

use crate::harness::TestDir;

const CLOS: &str =
    "topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2, leaf_uplinks = 2 }
    reads = [{ clients = '0', servers = '8-31', bytes = '8MiB' }]\n";

fn digest(scenario: &str, scheme: &str) -> String {
    let test_dir = TestDir::with_scenario(scenario);
    test_dir.call(&format!("run scenario.toml --scheme {scheme} --out o --threads 2")).exits(0);
    test_dir.run_folder("o", scheme, 1).digest()
}

#[test]
fn a_tier_with_its_own_chip_takes_nothing_from_the_other_chip() {
    let [first, second] = [
        "preset = 'tomahawk-3', spine.preset = 'spectrum-3'",
        "preset = 'spectrum-3', leaf.preset = 'tomahawk-3'",
    ]
    .map(|chips| digest(&format!("{CLOS}switch = {{ latency = '700ns', {chips} }}"), "pfc-only"));
    assert_eq!(first, second);
}

#[test]
fn a_tier_trims_by_its_own_cells() {
    let [shared, own] = ["", "leaf."].map(|table| {
        let scenario = format!(
            "topology = {{ kind = 'star', hosts = 33 }}\nnic.recovery = 'selective-repeat'
             reads = [{{ clients = '0', servers = '1-32', bytes = '1MiB', priority = 7 }}]
             switch = {{ trimming = {{ enabled = true, threshold_bdps = 0.02 }}, {table}cell = '192B' }}"
        );
        digest(&scenario, "nscc")
    });
    assert_eq!(shared, own);
}

#[test]
fn the_ecn_thresholds_that_are_shown_are_those_of_each_tier() {
    let test_dir = TestDir::with_scenario(&format!(
        "{CLOS}schemes = ['dcqcn']\nswitch.leaf.ecn = {{ kmin = '20kB', kmax = '80kB' }}
         switch.spine.ecn = {{ kmin = '30kB', kmax = '90kB' }}"
    ));
    let described = test_dir.call("describe scenario.toml").exits(0);
    assert!(!described.stdout.contains("Kmin 400kB"));
    described.prints("on 100Gbps leaf ports").prints("on 100Gbps spine ports");
    test_dir.call("run scenario.toml --out o --threads 2").exits(0);
    let summary = test_dir.run_folder("o", "dcqcn", 1).summary();
    let listed = summary["ecn"].as_array().unwrap().iter();
    let listed = Vec::from_iter(listed.map(|it| json!([it["tier"], it["kmin_bytes"]])));
    assert_eq!(listed, [json!(["leaf", 20_000]), json!(["aggregation", 30_000])]);
    let page = std::fs::read_to_string(test_dir.path("o/report.html")).unwrap();
    assert!(["20000", "30000"].iter().any(|kmin| page.contains(&format!("\"ecn_bytes\":[{kmin}"))));

    let too_deep =
        "describe scenario.toml --set switch.leaf.ecn.kmin=1GB --set switch.leaf.ecn.kmax=2GB";
    test_dir.call(too_deep).complains("`switch.leaf.ecn.kmin`");
}

#[test]
fn a_slow_receiver_takes_nothing_from_cells_that_no_switch_has() {
    let [shared, own] = ["cell = '256B'", "cell = '1B', leaf.cell = '256B'"].map(|cells| {
        let scenario = format!(
            "topology = {{ kind = 'star', hosts = 4, delay = '2us' }}\nwatchdog.bound = '100us'
             nic.slow_receivers = [{{ hosts = [0], rate = '1Gbps' }}]\nswitch = {{ {cells} }}
             reads = [{{ clients = '0', servers = '1-3', bytes = '4MB' }}]"
        );
        digest(&scenario, "pfc-only")
    });
    assert_eq!(shared, own);
}
