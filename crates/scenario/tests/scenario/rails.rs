//! Servers, storage hosts, and fabrics with rails and planes.

use fabric_model::ids::{NodeId, ServerId};
use fabric_model::topology::{Paths, Tier, Topology};
use fabric_model::units::{Duration, Rate};
use fabric_model::workload::LoadKind;

use crate::{Folder, assert_refused, first_run, load};

/// 16 servers of 4 GPUs, in four groups.
const RAILS: &str = r#"[servers]
count = 16
gpus = 4
[topology]
kind = "rail-optimised"
servers_per_leaf = 4
[[background]]
hosts = "0,4"
bytes = "1MB"
load = 0.1
duration = "10us"
"#;

const CLOS: &str = r#"[servers]
gpus = 2
[topology]
kind = "clos"
hosts_per_leaf = 8
leaves = 4
spines = 2
[[background]]
hosts = "0,4"
bytes = "1MB"
load = 0.1
duration = "10us"
"#;

const READS: &str = "reads=[{servers=4,clients=2,bytes='1kB'}]";

fn topology(toml: &str, sets: &[&str]) -> Topology {
    first_run(load(toml, sets)).fabric.topology
}

fn switch_counts(topology: &Topology) -> [usize; 3] {
    [Tier::Leaf, Tier::Spine, Tier::Core].map(|tier| topology.switches(tier).len())
}

/// The number of links on the path between two hosts, or 0 if there is none.
fn hops(topology: &Topology, src: u32, dst: u32) -> usize {
    Paths::new(topology).between(NodeId(src), NodeId(dst)).len()
}

fn peers(topology: &Topology, node: u32) -> Vec<String> {
    topology.ports(NodeId(node)).iter().map(|port| topology.name(port.peer).to_string()).collect()
}

/// The links that the first switch of `tier` has downwards and upwards.
fn links_down_and_up(topology: &Topology, tier: Tier) -> (usize, usize) {
    let switch = topology.switches(tier)[0];
    let down = topology.ports(switch).iter().filter(|port| port.peer < switch).count();
    (down, topology.ports(switch).len() - down)
}

#[test]
fn the_same_nic_of_every_server_in_a_group_goes_to_the_same_leaf() {
    let fabric = topology(RAILS, &[]);
    assert_eq!(switch_counts(&fabric), [16, 4, 0]);
    assert_eq!(fabric.hosts_of(ServerId(5)), [20, 21, 22, 23].map(NodeId));
    assert_eq!(fabric.name(NodeId(22)).to_string(), "server-5/nic-2");
    assert_eq!(peers(&fabric, 22), ["leaf-6"]);
    assert_eq!([hops(&fabric, 2, 14), hops(&fabric, 2, 15), hops(&fabric, 2, 18)], [2, 4, 4]);
    assert_eq!(peers(&topology(RAILS, &["topology.rails=1"]), 22), ["leaf-1"]);
}

#[test]
fn the_default_spines_have_as_many_ports_as_the_leaves() {
    let sets = ["servers.count=256", "servers.gpus=8", "topology.servers_per_leaf=32"];
    let fabric = topology(RAILS, &sets);
    assert_eq!(switch_counts(&fabric), [64, 32, 0]);
    assert_eq!(links_down_and_up(&fabric, Tier::Leaf), (32, 32));
    assert_eq!(links_down_and_up(&fabric, Tier::Spine), (64, 0));
}

#[test]
fn each_tier_is_oversubscribed_as_asked() {
    let sets = ["topology.pods=4", "topology.oversubscription=2", "topology.spines=8"];
    let fabric = topology(RAILS, &[&sets[..], &["topology.spine_oversubscription=4"]].concat());
    assert_eq!(links_down_and_up(&fabric, Tier::Leaf), (4, 2));
    assert_eq!(links_down_and_up(&fabric, Tier::Spine), (4, 1));
    assert_eq!([hops(&fabric, 0, 1), hops(&fabric, 0, 63)], [4, 6]);
    let uneven = ["topology.spines=4", "topology.oversubscription=2"];
    assert_refused(load(RAILS, &uneven), "oversubscription=2", "cannot be spread over 4");
}

#[test]
fn every_pair_of_hosts_is_joined_in_three_tiers_whatever_the_core() {
    for core in 1..=9 {
        let fabric = topology(RAILS, &["topology.pods=2", &format!("topology.core={core}")]);
        assert_eq!(switch_counts(&fabric)[2], core);
        assert!((1..64).all(|host| (2..=6).contains(&hops(&fabric, 0, host))), "{core}");
    }
}

#[test]
fn tiers_take_their_own_rates_and_lengths() {
    let sets = ["topology.host_leaf.length=2m", "topology.leaf_spine.rate=800Gbps"];
    let fabric = topology(RAILS, &sets);
    assert_eq!(links_down_and_up(&fabric, Tier::Leaf), (4, 2));
    let path = Paths::new(&fabric).between(NodeId(0), NodeId(1));
    assert_eq!(path[0].delay, Duration::from_picos(9_200));
    assert_eq!((path[1].rate, path[1].delay), (Rate::from_gbps(800.0), Duration::from_micros(1)));
}

#[test]
fn nothing_joins_the_rails_of_a_rail_only_fabric() {
    let fabric = topology(RAILS, &["topology.kind=rail-only"]);
    assert_eq!([hops(&fabric, 1, 5), hops(&fabric, 1, 61), hops(&fabric, 1, 60)], [2, 4, 0]);
    let one_group = ["topology.kind=rail-only", "topology.servers_per_leaf=16"];
    assert_eq!(switch_counts(&topology(RAILS, &one_group)), [4, 0, 0]);
    let across = load(RAILS, &["topology.kind=rail-only", "background.hosts='0,1,4,5'"]);
    assert_refused(across, "'0,1,4,5'", "no switch joins their rails");
}

#[test]
fn each_plane_is_a_separate_copy_of_the_fabric() {
    let fabric = topology(RAILS, &["topology.kind=multi-plane", "topology.planes=3"]);
    assert_eq!(switch_counts(&fabric), [48, 12, 0]);
    assert_eq!(peers(&fabric, 22), ["leaf-6", "leaf-22", "leaf-38"]);
}

#[test]
fn a_server_may_have_more_or_fewer_nics_than_gpus() {
    assert_eq!(peers(&topology(RAILS, &["servers.nics=8"]), 1), ["leaf-1", "leaf-1"]);
    assert_eq!(peers(&topology(CLOS, &["servers.nics=4"]), 9), ["leaf-1", "leaf-1"]);
    let fabric = topology(RAILS, &["servers.nics=2"]);
    let names = [4, 5, 6, 7].map(|host| fabric.name(NodeId(host)).to_string());
    assert_eq!(names, ["server-1/nic-0", "server-1/gpu-1", "server-1/nic-1", "server-1/gpu-3"]);
    let sets = ["servers.nics=2", "background.hosts='1,4'"];
    assert_refused(load(RAILS, &sets), "'1,4'", "server-0/gpu-1 has no NIC");
}

#[test]
fn a_domain_may_span_servers_or_be_part_of_one() {
    let nvl72 = topology(RAILS, &["servers.gpu=gb200", "servers.count=36"]);
    assert_eq!(nvl72.domains().len(), 2);
    assert!(
        nvl72.share_domain(NodeId(0), NodeId(71)) && !nvl72.share_domain(NodeId(71), NodeId(72))
    );
    let pairs = topology(RAILS, &["servers.domain=2"]);
    assert!(pairs.share_domain(NodeId(0), NodeId(1)) && !pairs.share_domain(NodeId(1), NodeId(2)));
    assert_eq!(topology(RAILS, &["servers.domain=1"]).scale_up(), None);
}

#[test]
fn storage_hosts_have_leaves_of_their_own_or_share_those_of_the_gpus() {
    let own = topology(RAILS, &["storage.hosts=6"]);
    assert_eq!(own.name(NodeId(69)).to_string(), "storage-5");
    assert_eq!((peers(&own, 69), hops(&own, 69, 0)), (vec!["leaf-17".into()], 4));
    let shared = topology(RAILS, &["storage.hosts=16", "storage.attach=shared-leaves"]);
    assert_eq!(peers(&shared, 69), ["leaf-5"]);
    assert_eq!(links_down_and_up(&shared, Tier::Leaf), (5, 5));
    let rail_only = topology(RAILS, &["storage.hosts=2", "topology.kind=rail-only"]);
    assert!((0..64).all(|gpu| hops(&rail_only, 64, gpu) == 4));

    let clos = |attach| topology(CLOS, &["storage.hosts=8", attach]);
    assert_eq!(clos("storage.attach=own-leaves").storage_hosts()[0], NodeId(24));
    let shared = clos("storage.attach=shared-leaves");
    assert_eq!(shared.storage_hosts(), [6, 7, 14, 15, 22, 23, 30, 31].map(NodeId));
    assert_eq!(shared.hosts_of(ServerId(3)), [8, 9].map(NodeId));
}

#[test]
fn a_storage_network_carries_nothing_between_gpus() {
    let sets = ["storage.hosts=4", "storage.attach=own-network", "topology.kind=rail-only"];
    let fabric = topology(RAILS, &sets);
    let storage = fabric.storage_hosts()[0];
    assert!((0..64).all(|gpu| fabric.connects(storage, NodeId(gpu))));
    assert_eq!(fabric.ports(NodeId(0))[1].cable.rate, Rate::from_gbps(100.0));
    assert!(!fabric.connects(NodeId(0), NodeId(5)));
    assert_eq!([hops(&fabric, 0, 5), hops(&fabric, 0, storage.0)], [0, 4]);
}

#[test]
fn a_job_takes_whole_servers_and_numbers_its_ranks_within_each_first() {
    let training = "training=[{jobs=3,ranks=6,bytes='1MB'}]";
    let run = first_run(load(RAILS, &[training, "storage.hosts=4"]));
    let fabric = &run.fabric;
    let mut servers = std::collections::BTreeSet::new();
    for job in &fabric.loads[..3] {
        let indices = job.hosts.iter().map(|&host| fabric.topology.local_index(host));
        assert_eq!(Vec::from_iter(indices), [0, 1, 2, 3, 0, 1]);
        servers.extend(job.hosts.iter().map(|&host| fabric.topology.server_of(host).unwrap()));
    }
    assert_eq!(servers.len(), 6);
    assert!(!servers.contains(&ServerId(0)), "the background load lists one of its GPUs");
    let too_many = "training=[{jobs=8,ranks=5,bytes='1MB'}]";
    assert_refused(load(RAILS, &[too_many]), "bytes='1MB'}]", "whole servers");
}

#[test]
fn reads_go_from_storage_hosts_to_gpus_that_also_train() {
    let training = "training=[{ranks=64,bytes='1MB'}]";
    let run = first_run(load(RAILS, &[READS, training, "background=[]", "storage.hosts=8"]));
    let (topology, reads) = (&run.fabric.topology, &run.fabric.loads[1]);
    assert!(reads.hosts.len() == 4 && reads.hosts.iter().all(|&host| topology.is_storage(host)));
    let LoadKind::Reads(plan) = &reads.kind else { panic!("the second load is the reads") };
    assert!(topology.server_of(plan.reads[0].client).is_some());
    assert_refused(load(RAILS, &[READS, "storage.hosts=3"]), "'1kB'}]", "4 storage hosts");
}

#[test]
fn a_resolved_scenario_builds_the_same_fabric() {
    let cases: [(&str, &[&str]); 4] = [
        (RAILS, &["topology.pods=2", "topology.oversubscription=1.5", "storage.hosts=5"]),
        (RAILS, &["topology.kind=multi-plane", "storage={hosts=5,attach='own-network'}"]),
        (RAILS, &["topology.kind=rail-only", "topology.servers_per_leaf=16"]),
        (CLOS, &["storage={hosts=4,attach='shared-leaves',rate='400Gbps'}", "servers.nics=1"]),
    ];
    for (toml, sets) in cases {
        let scenario = load(toml, sets).unwrap();
        let again = Folder::new().load(&scenario.resolved("dcqcn", 1).toml, &[]);
        assert_eq!(first_run(again).fabric.topology, topology(toml, sets), "{sets:?}");
    }
}

#[test]
fn absurd_counts_are_refused_or_built_but_never_panic() {
    let keys = "servers.count servers.gpus servers.nics servers.domain storage.hosts \
                storage.hosts_per_leaf topology.servers_per_leaf topology.rails topology.planes \
                topology.oversubscription topology.leaf_uplinks topology.spines topology.pods \
                topology.spine_oversubscription topology.spine_uplinks topology.core";
    for key in keys.split_whitespace() {
        for value in [0, 1, 3, 1 << 21, u32::MAX] {
            for attach in ["own-leaves", "shared-leaves", "own-network"] {
                let storage = format!("storage={{hosts=4,attach='{attach}'}}");
                let sets = [&storage[..], "topology.pods=2", &format!("{key}={value}")];
                if let Err(error) = load(RAILS, &sets) {
                    assert!(!error.remedy().is_empty(), "{sets:?}");
                }
            }
        }
    }
}

#[test]
fn a_full_storage_leaf_is_oversubscribed_as_asked_and_so_are_the_others() {
    let sets = ["storage.hosts=16", "storage.hosts_per_leaf=16", "topology.oversubscription=2"];
    for pods in ["topology.pods=1", "topology.pods=2"] {
        let scenario = load(RAILS, &[&sets[..], &[pods]].concat()).unwrap();
        let again = topology(&scenario.resolved("dcqcn", 1).toml, &[]);
        let fabric = first_run(Ok(scenario)).fabric.topology;
        assert_eq!(links_down_and_up(&fabric, Tier::Leaf), (4, 2));
        let storage_leaf = fabric.ports(fabric.storage_hosts()[0])[0].peer;
        assert_eq!(fabric.ports(storage_leaf).len(), 16 + 8);
        assert!(again == fabric);
    }
}
