//! Searches whose runs a cluster does.

use super::{Cluster, THERE};

const COLLISIONS: &str = r#"
schemes = ["dcqcn"]
topology = { kind = "clos", leaves = 4, hosts_per_leaf = 4, spines = 4 }
training = [{ ranks = 16, placement = "random", bytes = "4MiB" }]
requirements = { bus_bandwidth = "over 4GB/s" }
"#;

#[test]
fn advice_is_the_same_on_a_cluster_as_on_one_machine() {
    assert_same_advice("--budget 40 --fresh-seeds 4");
}

#[test]
fn sampled_advice_is_the_same_on_a_cluster_as_on_one_machine() {
    assert_same_advice("--coverage 50% --fresh-seeds 2 --pin nic.qps,nccl,scheme,switch");
}

fn assert_same_advice(flags: &str) {
    let cluster = Cluster::with_workers(2);
    cluster.test_dir.write("collisions.toml", COLLISIONS);
    let advise = format!("advise collisions.toml {flags}");
    cluster.test_dir.call(&format!("{advise} --out there {THERE}")).exits(0).prints("more load");
    cluster.test_dir.call(&format!("{advise} --out here --threads 2")).exits(0);
    for name in ["advice.json", "advised.toml"] {
        let read = |out| std::fs::read_to_string(cluster.test_dir.path(out).join(name)).unwrap();
        assert_eq!(read("there"), read("here"));
    }
}

#[test]
fn a_tuning_finds_the_same_on_a_cluster_as_on_one_machine() {
    let cluster = Cluster::with_workers(2);
    let tune = "tune scenario.toml --objective peak_queue --budget 4 --seeds 1 --fresh-seeds 2";
    cluster.test_dir.call(&format!("{tune} --out there {THERE}")).exits(0);
    cluster.test_dir.call(&format!("{tune} --out here --threads 2")).exits(0);
    for name in ["tuning.json", "sweep.csv"] {
        let read = |out| std::fs::read_to_string(cluster.test_dir.path(out).join(name)).unwrap();
        assert_eq!(read("there"), read("here"));
    }
}

#[test]
fn every_command_that_simulates_obeys_the_environment_and_says_where_it_runs() {
    let cluster = Cluster::with_workers(2);
    let call = |value: &str, command: &str| {
        let wrapper = format!("env FABRIC_BENCH_CLUSTER={value}");
        cluster.test_dir.start_under(&wrapper, command).wait().exits(0)
    };
    let commands = [
        "run scenario.toml --seed 10",
        "sweep scenario.toml --seed 20 --vary switch.buffer=8MB",
        "tune scenario.toml --seed 30 --objective peak_queue --budget 2 --seeds 1 --fresh-seeds 2",
        "buffer scenario.toml --seed 40 --seeds 1 --fresh-seeds 1 --from 8MB --to 8MB",
    ];
    for (index, command) in commands.iter().enumerate() {
        let before = cluster.runs().len();
        call("", &format!("{command} --threads 2 --out here-{index}"))
            .complains("Running on this machine.");
        assert_eq!(cluster.runs().len(), before, "{command}");

        call("c/cluster.toml", &format!("{command} --out there-{index}")).complains(
            "Running on the cluster of c/cluster.toml, which FABRIC_BENCH_CLUSTER names",
        );
        assert!(cluster.runs().len() > before, "{command}");
    }
    call("c/cluster.toml", "cluster status").prints("up, leads etcd");
    call("c/cluster.toml", "sweep --watch there-1").prints("runs done");
    call("c/cluster.toml", "run here-0 --resume").complains("Running on this machine although");
}

#[test]
fn automatic_seeds_give_the_same_verdict_on_a_cluster_as_on_one_machine() {
    let cluster = Cluster::with_workers(2);
    let two = r#"scheme.two = { base = "dcqcn", set = { nic.qps = 2 } }"#;
    cluster.test_dir.write("race.toml", COLLISIONS.to_owned() + two);
    let verdict = |place: &str| {
        let command = format!("run race.toml --scheme dcqcn,two --seeds auto --json {place}");
        let printed = cluster.test_dir.call(&command).exits(0).stdout;
        serde_json::from_str::<serde_json::Value>(&printed).unwrap()["verdict"].take()
    };
    let there = verdict(&format!("--out there {THERE}"));
    assert!(there["seeds"].as_array().unwrap().len() > 5);
    assert_eq!(there["standings"], verdict("--out here --threads 2")["standings"]);
}
