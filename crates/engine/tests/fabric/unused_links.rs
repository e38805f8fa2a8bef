//! Links that a load cannot use change nothing, and each QP has the base RTT of its own paths.

use fabric_model::ids::NodeId;
use fabric_model::schemes::AnyScheme;

use crate::harness::{Setup, assert_within, flow, took_ns};

/// Two pods of one leaf with eight hosts, whose links to the core have this `delay`.
fn two_pods(delay: &str) -> Setup {
    let shape = "hosts_per_leaf = 8, leaves = 2, spines = 2, core = 1, pods = 2, leaf_uplinks = 4";
    Setup::clos(shape).set("topology.spine_core.delay", delay)
}

/// Returns when each message began, was delivered and was acknowledged.
fn times(setup: &Setup) -> Vec<[Option<u64>; 3]> {
    setup
        .deliver()
        .messages()
        .iter()
        .map(|it| [it.start_ns, it.delivered_ns, it.acked_ns])
        .collect()
}

#[test]
fn long_links_to_an_idle_core_change_no_time_under_any_scheme() {
    // Each pod has an incast of its own, and in the first one message waits for news of another.
    let reads = "servers = '9-15', clients = '8', bytes = '500kB'";
    let flows = || (1..8).map(|src| flow(src, 0, 500_000)).chain([flow(1, 2, 1000).after([3])]);
    for scheme in AnyScheme::all().iter().map(AnyScheme::name) {
        for lossless in ["[3]", "[]"] {
            let [short, long] = ["1us", "50us"].map(|delay| {
                let setup = two_pods(delay).scheme(scheme).flows(flows()).load("reads", reads);
                let setup = setup.set("nic.recovery", "selective-repeat");
                let setup = setup.set("switch.trimming.enabled", lossless == "[]");
                times(&setup.set("priorities.lossless", lossless))
            });
            assert!(short == long, "{scheme}, with lossless priorities {lossless}");
        }
    }
}

#[test]
fn a_window_is_sized_for_its_own_path_although_another_load_crosses_long_links() {
    let flows = || (1..7).map(|src| flow(src, 0, 2_000_000)).chain([flow(7, 8, 20_000_000)]);
    for scheme in ["hpcc", "swift", "dctcp", "credit"] {
        let [short, long] = ["1us", "50us"].map(|it| two_pods(it).scheme(scheme).flows(flows()));
        assert!(times(&short)[..6] == times(&long)[..6], "{scheme}");
        // The distant flow still fills its link.
        let distant = &long.deliver().messages()[6];
        assert_within(took_ns(distant) as f64 / distant.ideal_ns as f64, 1.0..1.15);
    }
}

#[test]
fn an_idle_storage_network_changes_no_time() {
    let servers = "servers = { count = 4, gpus = 2 }\ntopology.kind = 'rail-optimised'";
    for scheme in ["hpcc", "nscc", "credit"] {
        let [short, long] = ["100Gbps", "1Gbps"].map(|rate| {
            let storage = format!("{{ hosts = 2, attach = 'own-network', rate = '{rate}' }}");
            let setup = Setup::new(servers).scheme(scheme).set("storage", storage);
            times(&setup.flows([2, 4, 6].map(|src| flow(src, 0, 1_000_000))))
        });
        let without = Setup::new(servers).scheme(scheme);
        let without = times(&without.flows([2, 4, 6].map(|src| flow(src, 0, 1_000_000))));
        assert!(short == long && short == without, "{scheme}");
    }
}

#[test]
fn idle_hosts_do_not_change_the_paths_that_a_nic_draws() {
    let servers = "servers = { count = 4, gpus = 2 }\ntopology.kind = 'rail-optimised'";
    for selection in ["reps", "mixed"] {
        let setup = || {
            let setup = Setup::new(servers).scheme("nscc").set("topology.servers_per_leaf", 2);
            let setup = setup.set("nic.recovery", "selective-repeat").set("nic.qps", 2);
            let flows = [4, 4, 5, 5, 6, 6].map(|src| flow(src, src - 4, 1_000_000));
            setup.set("nic.path_selection", selection).flows(flows)
        };
        let with_storage = setup().set("storage", "{ hosts = 2, attach = 'own-network' }");
        assert!(times(&setup()) == times(&with_storage), "{selection}");
    }
}

#[test]
fn a_lossy_link_elsewhere_does_not_make_a_qp_expect_loss() {
    let setup = two_pods("1us").set("topology.spine_core.loss", 0.01).flows([flow(0, 8, 1)]);
    let fabric = setup.experiment().fabric;
    let has_loss = |dst| fabric.unloaded_paths(NodeId(0), NodeId(dst)).has_link_loss;
    assert_eq!([1, 8].map(has_loss), [false, true]);
}

#[test]
fn every_qp_has_the_fabrics_longest_round_trip_under_the_ideal_profile() {
    let fabric = two_pods("50us").ideal().flows([flow(0, 1, 1)]).experiment().fabric;
    assert_within(
        fabric.unloaded_paths(NodeId(0), NodeId(1)).base_rtt.as_nanos(),
        208_000..215_000,
    );
    assert_eq!(fabric.out_of_band_delay.as_nanos(), 50_000);
}

#[test]
fn near_senders_do_not_yield_a_receiver_to_far_ones_under_nscc() {
    let flows = [1, 2, 3, 8, 9, 10].map(|src| flow(src, 0, 10_000_000));
    let messages = two_pods("5us").scheme("nscc").flows(flows).deliver().messages();
    let [near, far] =
        [&messages[..3], &messages[3..]].map(|it| it.iter().map(took_ns).sum::<u64>());
    assert_within(near as f64 / far as f64, 0.5..1.2);
}
