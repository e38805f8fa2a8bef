//! Traffic is measured and explained only by the networks that it can take.

use serde_json::Value;

use crate::harness::TestDir;

/// Each leaf has four GPUs and one uplink, so routing has no choice.
const FABRIC: &str = "schemes = ['pfc-only']
    servers = { count = 16, gpus = 1 }
    topology = { kind = 'rail-optimised', servers_per_leaf = 4, oversubscription = 4, rate = '100Gbps' }";

/// In this network any two GPUs are on one leaf, and so nearer than in their own.
const STORAGE: &str = "storage = { hosts = 16, attach = 'own-network' }";

/// Runs a scenario with these `parts`, and returns its verdict.
fn verdict(parts: &[&str]) -> Value {
    let test_dir = TestDir::with_scenario(&parts.join("\n"));
    test_dir.call("run scenario.toml --out out --threads 1").exits(0);
    serde_json::from_slice(&std::fs::read(test_dir.path("out/verdict.json")).unwrap()).unwrap()
}

fn first_requirement(parts: &[&str]) -> Value {
    verdict(parts)["standings"][0]["requirements"][0].clone()
}

#[test]
fn an_idle_storage_network_hides_no_pause_between_gpus() {
    let load = "reads = [{ servers = '4-15', clients = '0', bytes = '3MB' }]
        requirements.paused_share = 'under 5%'
        routing.balance = 'flowlet'";
    let [alone, beside] = ["", STORAGE].map(|it| first_requirement(&[FABRIC, load, it]));
    assert_eq!(alone["mark"], "fail");
    assert_eq!(beside["worst"], alone["worst"]);
}

#[test]
fn the_pauses_of_a_storage_network_do_not_count_for_traffic_between_gpus() {
    let load = "training = [{ ranks = '0,4', bytes = '32MiB' }]
        writes = [{ servers = 'storage-0', clients = '0-15', count = 16, in_turn = true, bytes = '8MB' }]
        requirements = { training.paused_share = 'under 5%', writes.paused_share = 'under 5%' }
        routing.balance = 'flowlet'";
    let verdict = verdict(&[FABRIC, STORAGE, load]);
    let requirements = verdict["standings"][0]["requirements"].as_array().unwrap();
    assert_eq!(requirements.len(), 2);
    for it in requirements {
        assert_eq!(it["worst"] == 0.0, it["requirement"]["load"] == "training", "{it}");
    }
}

#[test]
fn a_second_link_at_each_host_does_not_make_a_full_uplink_a_collision() {
    let all_to_all = "training = [{ ranks = '0-15', collective = 'all-to-all', bytes = '8MiB' }]
        requirements.paused_share = 'under 1%'";
    let reads =
        "reads = [{ servers = '8-15', clients = '0-3', in_turn = true, count = 4, bytes = '1MB' }]
        requirements.read_p99 = 'under 1.5ms'";
    let assess = |fabric: &str, load, storage| {
        first_requirement(&[fabric, "switch.xoff = '200kB'", load, storage])
    };
    for (load, cause) in [(all_to_all, "congestion_control"), (reads, "line_rate")] {
        let [alone, beside] = ["", STORAGE].map(|it| assess(FABRIC, load, it));
        assert_eq!((&alone["cause"], &beside["cause"]), (&cause.into(), &cause.into()));
        assert_eq!(beside["best_possible"], alone["best_possible"]);
    }
    let on_planes = assess(&FABRIC.replace("rail-optimised", "multi-plane"), all_to_all, "");
    assert_eq!(on_planes["cause"], "congestion_control", "{on_planes}");
}

#[test]
fn an_incast_is_not_blamed_for_the_queue_of_another_network_or_priority() {
    let own_network = "servers = { count = 16, gpus = 1 }
        storage = { hosts = 8, attach = 'own-network' }
        topology = { kind = 'rail-optimised', servers_per_leaf = 16, rate = '100Gbps' }
        switch.xoff = '300kB'
        reads = [{ servers = 'storage', clients = '0', bytes = '60kB', start = '200us' }]
        training = [{ ranks = '0-2', collective = 'gather', bytes = '64MB' }]";
    let own_priority = "topology = { kind = 'star', hosts = 32 }
        priorities.lossless = [3, 4]
        switch.queue_limit = '1MB'
        reads = [{ servers = '16-23', clients = '0', bytes = '100kB', priority = 4 }]
        training = [{ ranks = '0-15', collective = 'gather', bytes = '64MB' }]";
    let incast = |load: &str| verdict(&["schemes = ['pfc-only']", load])["incasts"][0].clone();
    for load in [own_network, own_priority] {
        assert_eq!(incast(load)["answer"], "no_pause_needed", "{load}");
    }
    let larger = own_network.replace("60kB", "2MB");
    assert_eq!(incast(&larger)["answer"], "too_late");
    let first_to_fill = own_priority.replace("100kB", "1MB").replace("'0-15'", "'0-2'");
    assert!(incast(&first_to_fill)["queue_full_after_ns"].is_u64());
}
