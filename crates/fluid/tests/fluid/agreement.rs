//! The fluid engine against the packet engine, on loads that are small and not chaotic.

use fabric_model::schemes::AnyScheme;

use crate::harness::{Figures, SPRAYED, TRIMMED, assert_near, experiment, fluid, packets};

/// Asserts that the load with the tag `load` moves the same bytes in both engines, and ends within this
/// `share` of the time.
#[track_caller]
pub fn assert_agree(text: &str, scheme: &str, sets: &[&str], share: f64) -> [Figures; 2] {
    let experiment = experiment(text, scheme, sets);
    let both = [fluid, packets].map(|run| Figures::of(&experiment, &run(&experiment)));
    println!("{scheme} {sets:?}: {both:?}");
    let [fluid, packets] = both.each_ref().map(|figures| &figures.loads["load"]);
    assert_eq!(fluid.bytes, packets.bytes);
    assert_near(fluid.end, packets.end, share);
    both
}

#[test]
fn collectives_on_an_idle_fabric_take_as_long_as_with_packets() {
    for (collective, bytes) in
        [("all-reduce", "64KiB"), ("all-reduce", "32MiB"), ("all-to-all", "16MiB")]
    {
        let text = format!(
            "topology = {{ kind = 'star', hosts = 8 }}
             servers.gpus = 2
             training = [{{ tag = 'load', ranks = 'all', bytes = '{bytes}', collective = '{collective}' }}]"
        );
        assert_agree(&text, "dcqcn", &[], 0.03);
    }
}

#[test]
fn the_ranks_of_a_relayed_all_to_all_build_as_deep_a_queue_as_with_packets() {
    let text = "servers = { count = 4, gpus = 8, gpu = 'h800' }
         topology = { kind = 'rail-optimised', servers_per_leaf = 2, oversubscription = 2 }
         training = [{ tag = 'load', ranks = 'all', bytes = '96MiB', collective = 'all-to-all' }]";
    let [fluid, packets] = assert_agree(text, "pfc-only", &["switch.queue_limit=none"], 0.1);
    assert_near(fluid.peak_queue as f64, packets.peak_queue as f64, 0.5);
}

const CLOS: &str = "topology = { kind = 'clos', leaves = 4, spines = 4, hosts_per_leaf = 8 }\n";
const INCASTS: &str = "reads = [{ tag = 'load', servers = 12, clients = 1, fan_in = 12, bytes = '1MB', \
                       count = 3, within = '1ms' }]\n";

#[test]
fn every_scheme_ends_an_incast_when_it_does_with_packets_and_builds_as_deep_a_queue() {
    for scheme in AnyScheme::all() {
        // These have no window, so their slowest QP depends on a few random events.
        let is_chaotic = ["dcqcn", "dcqcn-paper", "timely"].contains(&scheme.name());
        let share = if is_chaotic { 0.25 } else { 0.05 };
        let [fluid, packets] = assert_agree(&format!("{CLOS}{INCASTS}"), scheme.name(), &[], share);
        // A step's arrivals count in the depth, which matters only if there is hardly a queue.
        assert_near(fluid.peak_queue as f64 + 1e6, packets.peak_queue as f64 + 1e6, 0.25);
    }
}

/// The queue takes longer than `probe_timeout`, so a QP has several probes under way, and each answer cuts its rate.
#[test]
fn overdue_rtt_probes_end_the_pauses_of_an_incast_as_they_do_with_packets() {
    let text = "topology = { kind = 'star', hosts = 9 }
         reads = [{ tag = 'load', servers = '1-8', clients = '0', bytes = '16MB' }]";
    let [fluid, packets] = assert_agree(text, "doca-rtt", &[], 0.1);
    assert_near(fluid.paused, packets.paused, 0.2);
}

#[test]
fn a_switch_trims_as_many_packets_of_an_incast_as_with_packets() {
    let [fluid, packets] = assert_agree(&format!("{CLOS}{INCASTS}"), "nscc", TRIMMED, 0.03);
    assert_near(fluid.lost_packets as f64, packets.lost_packets as f64, 0.25);
    assert_near(fluid.resent_packets as f64, packets.resent_packets as f64, 0.25);
}

#[test]
fn pauses_spread_from_an_incast_and_hold_up_a_ring_as_they_do_with_packets() {
    let ring = "training = [{ tag = 'load', ranks = 16, placement = 'random', bytes = '4MiB' }]\n";
    let [_, alone] = assert_agree(&format!("{CLOS}{ring}"), "pfc-only", &[], 0.05);
    let text = format!("{CLOS}{ring}{}", INCASTS.replace("'load'", "'incast'"));
    let [fluid, packets] = assert_agree(&text, "pfc-only", &["switch.buffer=6MB"], 0.1);
    assert!(packets.loads["load"].end > 2.0 * alone.loads["load"].end);
    assert_near(fluid.paused, packets.paused, 0.2);
}

#[test]
fn spraying_avoids_the_collisions_of_ecmp_and_loses_the_capacity_of_a_failed_spine() {
    let rings = "training = [{ tag = 'load', jobs = 4, ranks = 8, placement = 'random', bytes = '16MiB' }]\n";
    let text = format!("{CLOS}{rings}");
    let [hashed, _] = assert_agree(&text, "dctcp", &[], 0.1);
    let [sprayed, _] = assert_agree(&text, "dctcp", SPRAYED, 0.05);
    let faults = "faults = [{ kind = 'crash', a = 'spine-0', at = '0us' }, { kind = 'crash', a = 'spine-1', at = '0us' }]";
    let sets = [SPRAYED, &["routing.reconvergence=1us", "nccl.rto=200us"]].concat();
    let [degraded, _] = assert_agree(&(text + faults), "dctcp", &sets, 0.1);
    for slower in [hashed, degraded] {
        assert!(slower.loads["load"].end > 1.3 * sprayed.loads["load"].end);
    }
}

#[test]
fn priorities_share_a_link_by_their_weights_as_they_do_with_packets() {
    let read = "clients = '0', fan_in = 2, count = 1, within = '0us'";
    let text = format!(
        "topology = {{ kind = 'star', hosts = 5 }}
         priorities = {{ lossless = [3, 4], weights = [1, 1, 1, 1, 3, 1, 1, 1] }}
         reads = [{{ tag = 'load', servers = '1-2', bytes = '3MB', priority = 4, {read} }},
                  {{ tag = 'other', servers = '3-4', bytes = '9MB', {read} }}]"
    );
    let [fluid, _] = assert_agree(&text, "pfc-only", &[], 0.02);
    assert_near(fluid.loads["load"].longest, 8.0 * 81.6, 0.03);
}

#[test]
fn dilated_rings_take_as_long_as_with_packets_whether_latency_or_bandwidth_limits_them() {
    for bytes in ["1MiB", "16MiB"] {
        let ring = format!(
            "topology = {{ kind = 'clos', leaves = 6, spines = 4, hosts_per_leaf = 8 }}
             training = [{{ tag = 'load', ranks = 'all', bytes = '{bytes}', algorithm = 'ring' }}]"
        );
        assert_agree(
            &ring,
            "dcqcn",
            &["nccl.max_nchannels=2", "nccl.proto=ll128", "packet.payload=4096B"],
            0.04,
        );
    }
}

#[test]
fn a_late_rank_holds_up_a_whole_dilated_ring() {
    let ring = "topology = { kind = 'star', hosts = 96 }
        [[training]]
        tag = 'load'
        ranks = 'all'
        bytes = '256KiB'
        algorithm = 'ring'
        iterations = 6
        stragglers = { ranks = 4, jitter = '10ms' }";
    assert_agree(ring, "dcqcn", &["nccl.max_nchannels=1", "nccl.proto=ll128"], 0.03);
}

#[test]
fn a_flow_that_is_planned_in_rounds_shares_its_link_with_one_that_comes_later() {
    for (server, client) in [(2, 0), (1, 3)] {
        let read = "fan_in = 1, count = 1, within = '0us'";
        let text = format!(
            "topology = {{ kind = 'star', hosts = 4 }}
             reads = [{{ tag = 'other', servers = '1', clients = '0', bytes = '40MB', {read} }},
                      {{ tag = 'load', servers = '{server}', clients = '{client}', bytes = '8MB', start = '1010us', {read} }}]"
        );
        assert_agree(&text, "pfc-only", &[], 0.04);
    }
}

#[test]
fn a_ring_across_two_sites_is_as_slow_as_its_long_hops_make_it() {
    let text = "switch.buffer = '256MB'
        training = [{ tag = 'load', ranks = 128, bytes = '16MiB', algorithm = 'ring', placement = 'packed' }]
        topology = { kind = 'clos', hosts_per_leaf = 64, leaves = 2, spines = 1, leaf_uplinks = 2, leaf_spine.length = '40km' }";
    assert_agree(text, "dcqcn", &[], 0.1);
}

#[test]
fn telemetry_shows_a_new_flowlet_that_its_links_were_idle() {
    let text = "topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2, rate = '400Gbps', length = '3m' }
        reads = [{ tag = 'load', servers = '14,6,23,0,30,12,21,24,25,5,3,1', clients = '9', count = 40, bytes = '64KiB', every = '300us' }]";
    let [fluid, packets] = assert_agree(text, "hpcc", &["routing.balance=flowlet"], 0.01);
    assert_near(fluid.loads["load"].longest, packets.loads["load"].longest, 0.2);
}

#[test]
fn a_spine_that_is_short_of_capacity_still_gets_its_share_of_sprayed_packets() {
    let text = "topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 8 }
        training = [{ tag = 'load', ranks = 'all', bytes = '8MiB', collective = 'all-to-all' }]
        faults = [{ kind = 'slow_link', a = 'leaf-0', b = 'spine-0', at = '0us', rate = '10Gbps' }]";
    assert_agree(text, "pfc-only", SPRAYED, 0.3);
}

#[test]
fn a_chain_of_small_messages_takes_the_sum_of_their_times_one_way() {
    let text = "topology = { kind = 'star', hosts = 32, length = '1m' }
        training = [{ tag = 'load', ranks = 'all', bytes = '64KiB', algorithm = 'ring' }]";
    assert_agree(text, "dcqcn", &["nccl.schedule=ideal"], 0.1);
}

#[test]
fn the_byte_counter_of_dcqcn_keeps_all_the_bytes_of_a_step() {
    let text = "topology = { kind = 'star', hosts = 3, rate = '400Gbps' }
        reads = [{ tag = 'load', servers = '1-2', clients = '0', bytes = '32MiB' }]
        scheme.dcqcn = { rate_on_first_cnp = '100Gbps', increase_bytes = '64KiB', cut_period = '1ms' }";
    assert_agree(text, "dcqcn", &[], 0.02);
}

#[test]
fn under_telemetry_the_senders_at_the_receivers_leaf_end_first() {
    let text = "topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2, rate = '100Gbps' }
        reads = [{ tag = 'load', servers = '1-3,8-10,16-18,24-26', clients = '0', bytes = '64KiB' }]";
    let [fluid, packets] = assert_agree(text, "hpcc", &[], 0.05);
    assert_near(fluid.loads["load"].total_time, packets.loads["load"].total_time, 0.08);
}

#[test]
fn storage_reaches_every_rail_of_a_rail_only_fabric_whose_nics_spray() {
    for attach in ["own-leaves", "shared-leaves"] {
        let text = format!(
            "servers = {{ count = 4, gpus = 4 }}
             storage = {{ hosts = 4, attach = '{attach}' }}
             topology = {{ kind = 'rail-only', servers_per_leaf = 2, rate = '100Gbps' }}
             reads = [{{ tag = 'load', servers = 'storage', clients = '0-15', bytes = '2MB', count = 16, in_turn = true }}]"
        );
        assert_agree(&text, "nscc", TRIMMED, 0.15);
    }
}
