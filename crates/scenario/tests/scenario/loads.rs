//! Loads that are drawn from a seed.

use std::collections::BTreeSet;

use fabric_model::ids::NodeId;
use fabric_model::units::{Duration, Time};
use fabric_model::workload::{Load, LoadKind, Read};

use crate::{Folder, SMALL, assert_refused, first_run, load, shipped};

const BACKGROUND: &str = "[[background]]\nhosts = 'all'\nload = 0.5\nduration = '1ms'\n";

fn reads(load: &Load) -> &[Read] {
    let LoadKind::Reads(plan) = &load.kind else { panic!("not reads") };
    &plan.reads
}

fn ids(load: &Load) -> Vec<u32> {
    load.hosts.iter().map(|host| host.0).collect()
}

#[test]
fn every_host_of_kestrel_has_one_role() {
    let run = first_run(shipped("kestrel-pinned", &["nccl.schedule=ideal"]));
    let loads = &run.fabric.loads;
    assert_eq!(run.tags, ["training", "storage", "bystander"]);
    let sizes: Vec<_> = loads.iter().map(|load| load.hosts.len()).collect();
    assert_eq!(sizes, [&[128; 12][..], &[384, 64]].concat());
    let senders: BTreeSet<_> = loads.iter().flat_map(|load| &load.hosts).collect();
    assert_eq!(senders.len(), 2048 - 64);

    let reads = reads(&loads[12]);
    assert!(reads.len() == 16 && reads.is_sorted_by_key(|read| read.at));
    assert!(
        reads.iter().all(|read| !senders.contains(&read.client) && read.at.as_nanos() < 20_000_000)
    );
    let (training, storage, bystanders) = (12 * 254 * (64u64 << 20), 16 << 26, 64 * 50_000_000);
    assert_eq!(run.expected_payload(), (training + storage + bystanders) as f64);
}

#[test]
fn the_load_follows_the_seed_and_not_the_scheme() {
    let scenario = shipped("kestrel-pinned", &[]).unwrap();
    let loads = |label, seed| scenario.build(label, seed).unwrap().fabric.loads;
    assert_eq!(loads("dcqcn", 2), loads("hpcc", 2));
    assert_ne!(loads("dcqcn", 2), loads("dcqcn", 3));
}

#[test]
fn the_incast_is_256_to_1_at_time_zero() {
    let loads = first_run(shipped("incast", &[])).fabric.loads;
    assert_eq!(loads[0].operations(), Some((1, 256)));
    assert_eq!((reads(&loads[0])[0].at, reads(&loads[0])[0].client), (Time::ZERO, NodeId(256)));
}

#[test]
fn counts_avoid_listed_hosts_and_a_packed_job_is_not_scattered() {
    let toml = r#"topology = { kind = "star", hosts = 12 }
        training = [
            { ranks = 4, bytes = "1MB" },
            { ranks = 2, jobs = 2, placement = "packed", bytes = "1MB" },
            { ranks = "11,0-2", jobs = 2, bytes = "1MB" },
        ]"#;
    let mut jobs: Vec<_> = first_run(load(toml, &[])).fabric.loads.iter().map(ids).collect();
    jobs[0].sort_unstable();
    assert_eq!(jobs, [&[7, 8, 9, 10][..], &[3, 4], &[5, 6], &[11, 0], &[1, 2]]);
}

#[test]
fn all_servers_leaves_out_the_clients() {
    let run = first_run(load(SMALL, &["reads.servers=all", "reads.clients=2-3"]));
    assert_eq!(ids(&run.fabric.loads[0]), [0, 1, 4, 5, 6, 7]);
}

#[test]
fn regular_reads_choose_clients_by_zipfs_law() {
    let sets = ["clients=0-2", "zipf=1", "count=11000", "start=5us", "every=1us"];
    let sets = sets.map(|set| format!("reads.{set}"));
    let run = first_run(load(SMALL, &sets.each_ref().map(String::as_str)));
    let reads = reads(&run.fabric.loads[0]);
    assert_eq!(reads[100].at.elapsed(), Duration::from_micros(105));
    for (client, expected) in [(0, 6000), (1, 3000), (2, 2000)] {
        let count = reads.iter().filter(|read| read.client.0 == client).count();
        assert!(count.abs_diff(expected) < 200, "client {client} read {count} times");
    }
}

#[test]
fn background_loads_come_last_and_interleave_their_ids() {
    let toml = format!("{BACKGROUND}bytes = '1kB'\n{BACKGROUND}bytes = '2kB'\n{SMALL}");
    let loads = first_run(load(&toml, &["background.1.hosts=0-1"])).fabric.loads;
    assert_eq!(loads.iter().map(|load| load.first_id.0).collect::<Vec<_>>(), [0, 4, 12]);
    for load in &loads[1..] {
        assert!(matches!(&load.kind, LoadKind::Background(plan) if plan.id_stride == 10));
    }
}

#[test]
fn sizes_are_the_same_inline_and_from_a_file() {
    let folder = Folder::new();
    let with_file = |points| {
        folder.write("sizes.txt", points);
        folder.load(&format!("{SMALL}{BACKGROUND}sizes = 'sizes.txt'"), &[])
    };
    let inline = format!("{SMALL}{BACKGROUND}sizes = [[0, 0], ['1kB', 50], ['3kB', 100]]");
    let run = first_run(load(&inline, &[]));
    assert!(
        matches!(&run.fabric.loads[1].kind, LoadKind::Background(plan) if plan.sizes.mean() == 1250.0)
    );
    assert_eq!(first_run(with_file("0 0\n1000 50\n3000 100\n")), run);

    assert_refused(with_file("0 0\n1000 50\n"), "sizes.txt:2", "not 100%");
    assert_refused(with_file("0 0\n1000 50\n900 100\n"), "sizes.txt:3", "out of order");
    assert_refused(with_file("0 0\n1000 nan\n3000 100\n"), "sizes.txt:2", "out of range");
    assert_refused(with_file("10 5\n1000 100\n"), "sizes.txt:1", "not at 0%");
    assert_refused(with_file("0 0\n0 100\n"), "s.toml:12", "every nanosecond");
}

#[test]
fn a_load_that_the_model_cannot_run_is_refused() {
    for (set, words) in [
        ("training.ranks=1", "at least 2"),
        ("training.ranks=1000", "only 2048 are free"),
        ("training.ranks=0-24", "same number"),
        ("training.ranks=0-4000000000", "node 2048 is a switch"),
        ("training.ranks=0-11,0-11", "listed twice"),
        ("training.jobs=0", "above 0"),
        ("training.iterations=0", "above 0"),
        ("reads.fan_in=385", "1 to 384"),
        ("reads.count=4000000000", "at most 10000000"),
        ("reads.every=1ms", "both"),
        ("reads.zipf=-1", "0 or more"),
        ("background.hosts=63", "even"),
        ("background.load=20", "at most 1"),
        ("background.sizes=[[1, 0]]", "not a size"),
        ("background.sizes=[['1B', 0], ['2B', 100]]", "exactly one"),
    ] {
        assert_refused(shipped("kestrel-pinned", &[set]), &format!("--set {set}"), words);
    }
    let sets = ["reads.count=3", "reads.every=600000s"];
    assert_refused(load(SMALL, &sets), sets[1], "11 days");
    let sets = ["reads.servers=0-3", "reads.clients=3-4"];
    assert_refused(load(SMALL, &sets), sets[1], "host-3 is both");
}

#[test]
fn random_hosts_on_a_split_fabric_are_refused_whatever_the_seed() {
    let folder = Folder::new();
    let links = ["0 4", "1 4", "2 5", "3 5"].map(|ends| format!("{ends} 1Gbps 1us 0\n")).concat();
    folder.write("t.txt", format!("6 2 4\n4 5\n{links}"));
    let toml = "[topology]\nkind = 'file'\nfile = 't.txt'\n[[training]]\nranks = 2\nbytes = '1kB'";
    for seed in 1..20 {
        assert_refused(folder.load(toml, &[&format!("seed={seed}")]), "s.toml:5", "unreachable");
    }
    assert!(folder.load(toml, &["training.placement=packed", "training.jobs=2"]).is_ok());
}
