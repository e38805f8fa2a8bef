//! The library, with a cluster to do its runs.

use fabric_bench::{Options, Scenario, Sweep};

use super::Cluster;
use crate::harness::INCAST;
use crate::library::digests;

#[test]
fn the_library_gives_the_same_digests_on_a_cluster_and_reuses_its_results() {
    let cluster = Cluster::with_workers(2);
    let scenario: Scenario = INCAST.parse().unwrap();
    let there = Options::new().cluster(cluster.test_dir.path("c/cluster.toml"));
    let here = scenario.compare(&Options::new().threads(2)).unwrap();
    assert_eq!(digests(&scenario.compare(&there).unwrap()), digests(&here));
    assert_eq!(cluster.runs().len(), 2);
    assert_eq!(Sweep::new(&scenario).run(&there).unwrap().counts().reused, 2);
}
