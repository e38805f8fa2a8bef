//! What `kestrel` and `kestrel-lean` promise about their size, as far as it shows without a run.

use std::collections::BTreeSet;

use fabric_model::hardware::features::pausing_queue_limit;
use fabric_model::ids::NodeId;
use fabric_model::workload::{LoadKind, Reads};
use fabric_model::{Census, Experiment};

use crate::{first_run, shipped};

fn reads(run: &Experiment) -> (&[NodeId], &Reads) {
    let found = run.fabric.loads.iter().find_map(|load| match &load.kind {
        LoadKind::Reads(reads) => Some((&load.hosts[..], reads)),
        _ => None,
    });
    found.expect("it has reads")
}

#[test]
fn kestrel_carries_the_pinned_bytes_and_reads_in_no_more_link_transmissions() {
    let [kestrel, pinned] = ["kestrel", "kestrel-pinned"].map(|name| shipped(name, &[]).unwrap());
    for (scheme, seed) in [("dcqcn", 1), ("hpcc", 1), ("dcqcn", 2)] {
        let [kestrel, pinned] = [&kestrel, &pinned].map(|it| it.build(scheme, seed).unwrap());
        assert!(kestrel.expected_payload() >= pinned.expected_payload());
        let [size, pinned_size] = [&kestrel, &pinned].map(|run| {
            let (_, reads) = reads(run);
            (reads.reads.len(), reads.fan_in, reads.bytes)
        });
        assert_eq!(size, pinned_size);
        let [counted, most] = [&kestrel, &pinned].map(|it| Census::of(it).link_transmissions);
        assert!(counted <= most, "{counted} against {most} under {scheme} on seed {seed}");
    }
}

#[test]
fn both_kestrels_have_96_switches_and_their_reads_share_leaves_with_training() {
    for name in ["kestrel", "kestrel-lean"] {
        let run = first_run(shipped(name, &[]));
        let topology = &run.fabric.topology;
        assert_eq!((topology.hosts().count(), topology.node_count()), (2048, 2048 + 96));
        let leaf_of = |host: &NodeId| topology.ports(*host)[0].peer;
        let jobs = run.fabric.loads.iter().filter(|it| matches!(it.kind, LoadKind::Collective(_)));
        let training_leaves = BTreeSet::from_iter(jobs.flat_map(|job| &job.hosts).map(leaf_of));
        let (servers, plan) = reads(&run);
        let mut hosts = servers.iter().chain(plan.reads.iter().map(|read| &read.client));
        assert!(hosts.all(|host| training_leaves.contains(&leaf_of(host))), "{name}");
    }
}

#[test]
fn the_lean_kestrel_has_the_same_load() {
    let [kestrel, lean] = ["kestrel", "kestrel-lean"].map(|name| first_run(shipped(name, &[])));
    assert_eq!(kestrel.expected_payload(), lean.expected_payload());
    assert_eq!(kestrel.fabric.loads.len(), lean.fabric.loads.len());
}

#[test]
fn no_scenario_that_states_requirements_pauses_at_a_queue_limit() {
    let files = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios")).unwrap();
    let files = files.map(|it| it.unwrap().path());
    let mut checked = 0;
    for file in files.filter(|it| it.extension().is_some_and(|it| it == "toml")) {
        let name = file.file_stem().unwrap().to_str().unwrap();
        // The pinned benchmark never changes, and `live` has no load.
        if ["kestrel-pinned", "live"].contains(&name) {
            continue;
        }
        let scenario = shipped(name, &[]).unwrap();
        if scenario.requirements().is_empty() {
            continue;
        }
        for label in scenario.labels() {
            let settings = scenario.build(label, 1).unwrap().fabric.settings;
            assert_eq!(pausing_queue_limit(&settings), None, "{name} under {label}");
        }
        checked += 1;
    }
    assert!(checked >= 4, "{checked}");
}
