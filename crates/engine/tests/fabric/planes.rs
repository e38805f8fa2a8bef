//! Hosts with several ports: planes, several NICs for a GPU, and a separate storage network.

use fabric_engine::Placement;
use fabric_records::{PortPriorityRow, PortRow};

use crate::harness::{Results, Setup, assert_within, flow};

/// Eight servers of two GPUs, in two groups. Links have 100 Gb/s.
fn rails(kind: &str) -> Setup {
    let topology = format!("{{ kind = '{kind}', servers_per_leaf = 4, rate = '100Gbps' }}");
    Setup::new(&format!("servers = {{ count = 8, gpus = 2 }}\ntopology = {topology}"))
}

/// Each GPU of the first group sends four messages of 1 MB to its rail's GPU in the next server.
fn ring(setup: Setup) -> Setup {
    setup.flows((0..32).map(|number| flow(number % 8, (number + 2) % 8, 1_000_000)))
}

/// Returns the bytes that `node` sent on each of its ports.
fn sent_by(results: &Results, node: u32) -> Vec<u64> {
    let ports = results.rows::<PortRow>().into_iter();
    ports.filter(|port| port.node == node).map(|port| port.sent_bytes).collect()
}

#[test]
fn every_pair_of_gpus_uses_all_planes_and_all_nics() {
    for (planes, nics) in [(4, 2), (2, 4), (1, 8)] {
        let setup =
            rails("rail-optimised").set("topology.planes", planes).set("servers.nics", nics);
        // One port takes 82 µs for one of the messages, so no two of them can have shared a link.
        assert_within(ring(setup).deliver().last_delivery_ns(), 80_000..100_000);
    }
}

#[test]
fn traffic_between_gpus_keeps_off_a_storage_network_that_would_be_a_shorter_path() {
    let setup = rails("rail-optimised").set("storage", "{ hosts = 2, attach = 'own-network' }");
    let across_rails = setup.clone().flows((0..8).map(|_| flow(0, 3, 100_000))).set("nic.qps", 8);
    assert_eq!(sent_by(&across_rails.deliver(), 0)[1], 0);

    let reads = setup.load("reads", "servers = 'all', clients = '0', bytes = '1MB'").deliver();
    assert!(
        matches!(sent_by(&reads, 0)[..], [0, acks] if acks > 0),
        "only ACKs leave, by the storage link"
    );
}

#[test]
fn queue_pairs_leave_a_plane_that_has_failed_at_either_end() {
    // Nodes 16 to 19 are the leaves of the first plane.
    let setup = rails("multi-plane").flows((0..8).map(|src| flow(src, src + 8, 2_000_000)));
    for leaf in [16, 18] {
        let failing =
            setup.clone().load("faults", &format!("kind = 'crash', a = {leaf}, at = '20us'"));
        let digest = failing.deliver().summary().digest.clone();
        assert_eq!(failing.run_on(&Placement::Threads(3)).summary().digest, digest);
    }
}

#[test]
fn a_failure_at_the_far_end_of_a_plane_costs_one_timeout() {
    let flows = (0..32).map(|number| flow(8 + number % 8, number % 8, 100_000));
    let setup = rails("multi-plane").flows(flows).set("nic.qps", 4).set("nic.rto", "5ms");
    for fault in ["kind = 'crash', a = 'leaf-0'", "kind = 'link_down', a = 0, b = 'leaf-0'"] {
        let failing = setup.clone().load("faults", &format!("{fault}, at = '0us'"));
        assert_within(failing.deliver().last_delivery_ns(), 5_000_000..5_500_000);
    }
}

/// Four QPs from host 0 to host 1, one on each of four planes, with an RTO of 5 ms. The receiver has
/// lost its links to all the planes but `working`.
fn one_plane_of_four(working: u32) -> Setup {
    let topology = "{ kind = 'multi-plane', planes = 4, servers_per_leaf = 2, rate = '100Gbps' }";
    let faults = (0..4).filter(|&leaf| leaf != working);
    let faults =
        faults.map(|leaf| format!("kind = 'link_down', a = 1, b = 'leaf-{leaf}', at = '0us'"));
    let setup = Setup::new(&format!("servers = {{ count = 2, gpus = 1 }}\ntopology = {topology}"));
    with_faults(setup, faults).flows((0..4).map(|_| flow(0, 1, 100_000))).set("nic.rto", "5ms")
}

/// Adds several faults, each written as the keys of an inline table.
fn with_faults(setup: Setup, faults: impl IntoIterator<Item = String>) -> Setup {
    setup.load("faults", &Vec::from_iter(faults).join(" }, { "))
}

#[test]
fn each_timeout_tries_the_next_plane_whether_senders_resend_or_probe() {
    for scheme in ["dcqcn", "nscc", "rccc", "credit"] {
        for action in ["resend", "probe"] {
            for working in 0..4 {
                let setup = one_plane_of_four(working).scheme(scheme);
                let results = setup.set("nic.timeout_action", action).deliver();
                // The QP that starts just after the working plane needs three timeouts.
                assert_within(results.last_delivery_ns(), 15_000_000..16_000_000);
            }
        }
    }
}

#[test]
fn senders_keep_trying_both_planes_until_a_crashed_receiver_returns_on_one() {
    // The receiver is on leaf 0 in the first plane, and on leaf 4 in the second.
    for (leaf, outage_ms) in [(0, 12), (0, 17), (4, 12), (4, 17)] {
        let faults = [
            format!("kind = 'crash', a = 'leaf-{leaf}', at = '0us'"),
            format!("kind = 'crash', a = 0, at = '0us', for = '{outage_ms}ms'"),
        ];
        let flows = (0..2).map(|_| flow(8, 0, 100_000));
        let setup = with_faults(rails("multi-plane"), faults).flows(flows).set("nic.rto", "5ms");
        assert_within(setup.deliver().last_delivery_ns(), ..(outage_ms + 10) * 1_000_000);
    }
}

#[test]
fn a_probing_sender_stays_on_a_plane_in_which_its_data_is_only_waiting() {
    // The incast takes 2 ms, and its queues hold packets for several RTOs.
    let setup = rails("multi-plane")
        .scheme("pfc-only")
        .flows((0..512).map(|number| flow(8 + number % 8, 0, 100_000)))
        .set("nic.qps", 64)
        .set("nic.rto", "100us");
    let timeouts = |action| {
        let results = setup.clone().set("nic.timeout_action", action).deliver();
        results.rows::<PortPriorityRow>().iter().map(|row| row.timeouts).sum::<u64>()
    };
    assert!(timeouts("resend") > 0);
    assert_eq!(timeouts("probe"), 0);
}

#[test]
fn the_last_try_finds_the_only_plane_that_works_however_few_timeouts_came_before() {
    for scheme in ["dcqcn", "hpcc", "nscc", "rccc", "credit"] {
        for action in ["resend", "probe"] {
            for working in 0..4 {
                let setup = one_plane_of_four(working).scheme(scheme).set("nic.rto", "600ms");
                setup.set("nic.timeout_action", action).deliver();
            }
        }
    }
}

#[test]
fn a_queue_pair_that_fails_over_to_a_faster_port_uses_its_whole_rate() {
    let links = ["0 2 10Gbps 1us", "1 2 10Gbps 1us", "0 3 100Gbps 1us", "1 3 100Gbps 1us"];
    // The QP begins on the fast port or the slow one. If on the fast, it moves twice.
    let cuts = "kind = 'link_down', a = 0, b = 3, at = '60us', for = '40us' }, \
                { kind = 'link_down', a = 0, b = 2, at = '200us'";
    let schemes = ["pfc-only", "dcqcn", "hpcc", "swift", "credit", "rccc"];
    for (scheme, seed) in schemes.into_iter().flat_map(|it| (1..5).map(move |seed| (it, seed))) {
        let setup = Setup::graph(2, 2, &links).scheme(scheme).set("nic.qps", 1);
        let setup = setup
            .set("nic.recovery", "selective-repeat")
            .set("routing.reconvergence", "10us")
            .load("faults", cuts)
            .set("nic.rto", "500us")
            .set("seed", seed)
            .flows([flow(0, 1, 25_000_000).start_ns(50_000)]);
        let took_ns = setup.deliver().last_delivery_ns();
        assert!(took_ns < 6_000_000, "{scheme} took {took_ns} ns, and 10 Gb/s takes 20 ms");
    }
}

/// Host 0 has a link to each of so many `leaves`, which are the nodes from 4 on. All but the `working` one
/// lose their links to the spine, which is node 2. Host 1 is on another leaf.
fn one_leaf_of(leaves: u32, working: u32) -> Setup {
    let links = (4..4 + leaves).flat_map(|leaf| [(0, leaf), (leaf, 2)]).chain([(1, 3), (3, 2)]);
    let links = Vec::from_iter(links.map(|(a, b)| format!("{a} {b} 25Gbps 1us")));
    let dead = (4..4 + leaves).filter(|&leaf| leaf != 4 + working);
    let faults = dead.map(|leaf| format!("kind = 'link_down', a = {leaf}, b = 2, at = '0us'"));
    let setup = with_faults(Setup::graph(2, 2 + leaves, &links), faults);
    setup.set("nic.rto", "1ms").set("routing.reconvergence", "10us")
}

#[test]
fn a_queue_pair_leaves_a_dead_path_although_it_is_still_sending_at_each_timeout() {
    for working in 0..2 {
        // The message takes 3.3 ms, and two timeouts come before it.
        let setup = one_leaf_of(2, working).flows([flow(0, 1, 10_000_000)]);
        assert_within(setup.deliver().last_delivery_ns(), ..5_500_000);

        // Here it takes 3.3 ms too, after one timeout.
        let fault = format!("kind = 'link_down', a = 0, b = 'leaf-{}', at = '0us'", 4 * working);
        let setup = rails("multi-plane").load("faults", &fault).set("nic.rto", "1ms");
        assert_within(
            setup.flows([flow(8, 0, 40_000_000)]).deliver().last_delivery_ns(),
            ..4_500_000,
        );
    }
}

#[test]
fn three_timeouts_find_the_only_leaf_of_a_host_that_still_has_an_uplink() {
    for scheme in ["dcqcn", "swift", "credit", "rccc"] {
        for (working, bytes) in (0..6).flat_map(|it| [(it, 1), (it, 1_000_000)]) {
            let setup = one_leaf_of(6, working).scheme(scheme).flows([flow(0, 1, bytes)]);
            let sprayed = setup.clone().set("nic.recovery", "selective-repeat");
            for setup in [setup, sprayed.set("routing.balance", "spray")] {
                let took_ns = setup.deliver().last_delivery_ns();
                assert!(took_ns < 4_000_000, "{took_ns} ns in {setup:?}");
            }
        }
    }
}

#[test]
fn a_job_with_eight_tries_survives_on_the_only_leaf_that_still_has_an_uplink() {
    for working in 0..6 {
        let setup = one_leaf_of(6, working).load("training", "ranks = 'all', bytes = '1MB'");
        let nccl = setup.set("nccl.schedule", "nccl").set("nccl.ib_retry_cnt", 7);
        nccl.set("nccl.rto", "1ms").deliver();
    }
}
