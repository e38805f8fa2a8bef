//! The order of a queue, its feedback and its pauses, against the packet engine.

use std::collections::BTreeMap;

use fabric_model::record::{Event, Record};

use crate::agreement::assert_agree;
use crate::harness::{Figures, SPRAYED, assert_near, experiment, fluid, micros, packets};

const ONCE: &str = "count = 1, within = '0us'";

/// Returns the figures of the fluid engine with long steps, and those of packets.
fn with_long_steps(text: &str, scheme: &str) -> [Figures; 2] {
    let experiment = experiment(text, scheme, &["fluid_steps=long"]);
    [fluid, packets].map(|run| Figures::of(&experiment, &run(&experiment)))
}

/// Returns the microseconds of the longest pause under `pfc-only`, in the fluid engine and with packets.
fn longest_pauses(text: &str) -> [f64; 2] {
    let experiment = experiment(text, "pfc-only", &[]);
    let length = |record: &Record| match record.event {
        Event::PauseEnded { since, .. } => micros(record.at - since),
        _ => 0.0,
    };
    [fluid, packets].map(|run| run(&experiment).iter().map(length).fold(0.0, f64::max))
}

/// Returns the microseconds of each read, in a run that has only reads with this `fan_in`.
fn read_times(records: &[Record], fan_in: u64) -> impl Iterator<Item = f64> + use<> {
    let mut times = BTreeMap::<u64, f64>::new();
    for Record { at, event, .. } in records {
        if let Event::Ended { message, posting: Some(posting), .. } = event {
            let time = times.entry(message.id.0 / fan_in).or_default();
            *time = time.max(micros(*at - posting.start));
        }
    }
    times.into_values()
}

#[test]
fn a_flow_that_fills_a_link_in_rounds_does_not_overtake_the_bytes_that_wait_there() {
    let text = format!(
        "topology = {{ kind = 'star', hosts = 3, length = '100m' }}
         reads = [{{ tag = 'other', servers = '1', clients = '0', fan_in = 1, bytes = '40MB', {ONCE} }},
                  {{ tag = 'load', servers = '2', clients = '0', fan_in = 1, bytes = '200KB', start = '1010us', {ONCE} }}]"
    );
    let [fluid, packets] = with_long_steps(&text, "pfc-only").map(|it| it.loads["load"].longest);
    assert_near(fluid, packets, 0.1);
}

#[test]
fn cnps_stop_an_incast_through_three_queues_no_sooner_than_with_packets() {
    let text = format!(
        "packet.payload = '4096B'
         switch = {{ queue_limit = 'none', buffer = '32MB' }}
         topology = {{ kind = 'clos', leaves = 6, spines = 4, hosts_per_leaf = 12, length = '30m' }}
         reads = [{{ servers = 24, clients = 1, placement = 'spread', fan_in = 24, bytes = '1MiB', {ONCE} }}]"
    );
    // Senders that are cut too soon all recover together, and then build a deeper queue than the first.
    let [fluid, packets] = with_long_steps(&text, "dcqcn").map(|it| it.peak_queue as f64);
    assert_near(fluid, packets, 0.15);
}

#[test]
fn incasts_that_overlap_get_enough_cnps_to_stall_as_they_do_with_packets() {
    let text = "fluid_steps = 'long'
        packet.payload = '4096B'
        switch = { queue_limit = 'none', buffer = '64MB' }
        topology = { kind = 'clos', leaves = 6, spines = 4, hosts_per_leaf = 12, rate = '200Gbps', length = '10m' }
        reads = [{ servers = 24, clients = 8, placement = 'spread', fan_in = 24, bytes = '256KiB', count = 300, within = '80ms' }]";
    let experiment = experiment(text, "dcqcn", SPRAYED);
    let [fluid, packets] = [fluid, packets].map(|run| {
        let mut times = Vec::from_iter(read_times(&run(&experiment), 24));
        times.sort_by(|a, b| b.total_cmp(a));
        times[..6].iter().sum()
    });
    assert_near(fluid, packets, 0.08);
}

#[test]
fn telemetry_slows_small_incasts_no_more_than_with_packets() {
    let text = "packet.payload = '4096B'
        topology = { kind = 'clos', leaves = 8, spines = 6, hosts_per_leaf = 12, length = '10m' }
        [[reads]]
        servers = 24
        clients = 4
        placement = 'spread'
        fan_in = 12
        bytes = '128KiB'
        count = 150
        within = '40ms'";
    let experiment = experiment(text, "hpcc", &["fluid_steps=long"]);
    let [fluid, packets] =
        [fluid, packets].map(|run| read_times(&run(&experiment), 12).sum::<f64>());
    assert_near(fluid, packets, 0.1);
}

#[test]
fn a_pause_lasts_until_the_bytes_that_caused_it_reach_the_head_of_their_queue() {
    let text = format!(
        "switch = {{ queue_limit = 'none', buffer = '16MB' }}
         topology = {{ kind = 'star', hosts = 18 }}
         reads = [{{ tag = 'other', servers = '1-16', clients = '0', fan_in = 16, bytes = '600KB', {ONCE} }},
                  {{ tag = 'load', servers = '17', clients = '0', fan_in = 1, bytes = '8MB', start = '60us', {ONCE} }}]"
    );
    let [fluid, packets] = longest_pauses(&text);
    assert_near(fluid, packets, 0.1);
}

#[test]
fn a_fault_elsewhere_does_not_prolong_the_pauses_of_an_incast() {
    let text = format!(
        "switch = {{ queue_limit = 'none', buffer = '16MB', xoff = '500KB' }}
         topology = {{ kind = 'clos', leaves = 2, spines = 2, hosts_per_leaf = 12 }}
         reads = [{{ tag = 'load', servers = '1-8', clients = '0', fan_in = 8, bytes = '4MB', {ONCE} }}]
         faults = [{{ kind = 'link_down', a = 'leaf-1', b = 'spine-0', at = '500us' }}]
         watchdog.bound = '100ms'"
    );
    let experiment = experiment(&text, "pfc-only", &[]);
    let [fluid, packets] =
        [fluid, packets].map(|run| Figures::of(&experiment, &run(&experiment)).loads["load"].end);
    assert_near(fluid, packets, 0.03);
}

#[test]
fn short_answers_that_meet_within_a_step_cross_the_last_link_one_after_another() {
    let text = format!(
        "profile = 'ideal'
         topology = {{ kind = 'star', hosts = 32, length = '3m' }}
         reads = [{{ tag = 'load', servers = '1-31', clients = '0', bytes = '256B', {ONCE} }}]"
    );
    assert_agree(&text, "dcqcn", &[], 0.1);
}

#[test]
fn a_long_cable_delivers_a_round_trip_of_bytes_after_each_xoff() {
    let text = "switch = { buffer = '256MB', xoff = '200kB' }
        reads = [{ tag = 'load', servers = '0-7', clients = '8', bytes = '16MiB' }]
        [topology]
        kind = 'clos'
        hosts_per_leaf = 8
        leaves = 2
        spines = 1
        leaf_uplinks = 1
        leaf_spine = { rate = '400Gbps', length = '40km' }";
    let [fluid, packets] = assert_agree(text, "pfc-only", &[], 0.05);
    assert_near(fluid.peak_queue as f64, packets.peak_queue as f64, 0.1);
    assert_agree(text, "pfc-only", &["topology.leaf_spine.rate=110Gbps"], 0.15);
}

#[test]
fn a_slow_receiver_has_one_queue_for_all_priorities() {
    let text = "topology = { kind = 'star', hosts = 8 }
        reads = [{ tag = 'load', servers = '1', clients = '0', bytes = '256KiB', start = '200us' }]
        writes = [{ servers = '0', clients = '2', bytes = '16MiB', priority = 4 }]
        nic.slow_receivers = [{ hosts = '0', rate = '20Gbps' }]
        priorities = { lossless = [3, 4], strict = [4, 6] }";
    assert_agree(text, "dcqcn", &[], 0.3);
}

#[test]
fn the_peak_of_a_buffer_is_that_of_all_its_queues_together() {
    let text = "topology = { kind = 'star', hosts = 40 }
        reads = [{ servers = '0-31', clients = '32-39', count = 8, in_turn = true, bytes = '64KiB' }]";
    let experiment = experiment(text, "dcqcn", &[]);
    let held = |record: &Record| match record.event {
        Event::NodeTotals { peak_buffer, .. } => peak_buffer.as_f64(),
        _ => 0.0,
    };
    let [fluid, packets] =
        [fluid, packets].map(|run| run(&experiment).iter().map(held).fold(0.0, f64::max));
    assert_near(fluid, packets, 0.1);
}

#[test]
fn the_releases_of_the_lossless_watchdog_are_recorded() {
    let text = "topology = { kind = 'clos', hosts_per_leaf = 16, leaves = 4, spines = 2 }
        reads = [{ servers = '16-63', clients = '0', bytes = '1MiB' }]
        switch.buffer = '8MB'";
    for (bound, acts) in [("watchdog.bound=200us", true), ("watchdog.bound=10ms", false)] {
        let experiment = experiment(text, "pfc-only", &[bound]);
        let is_release = |it: &Record| matches!(it.event, Event::WatchdogActed { .. });
        assert_eq!([fluid, packets].map(|run| run(&experiment).iter().any(is_release)), [acts; 2]);
    }
}

#[test]
fn without_a_watchdog_no_pause_ends_at_its_bound() {
    let text = "topology = { kind = 'star', hosts = 25 }
        reads = [{ servers = '1-24', clients = '0', bytes = '2MB' }]
        nic.slow_receivers = [{ hosts = '0', rate = '5Gbps' }]
        watchdog = { action = 'off', bound = '200us' }";
    let [fluid, packets] = longest_pauses(text);
    assert!(fluid > 2000.0 && packets > 2000.0, "{fluid} and {packets}");
}

#[test]
fn the_releases_of_the_watchdog_let_in_no_more_than_a_slow_receiver_drains() {
    let text = "topology = { kind = 'star', hosts = 16 }
        reads = [{ clients = '0', servers = '4-11', bytes = '256KiB', count = 4, every = '500us' }]
        watchdog.bound = '200us'
        nic.slow_receivers = [{ hosts = '0', rate = '7Gbps' }]
        switch.xoff = '20kB'";
    let experiment = experiment(text, "pfc-only", &[]);
    let [fluid, packets] =
        [fluid, packets].map(|run| Figures::of(&experiment, &run(&experiment)).peak_queue as f64);
    assert_near(fluid, packets, 0.3);
}

#[test]
fn a_sprayed_message_waits_for_its_packets_on_the_longest_path() {
    let text = "topology = { kind = 'clos', hosts_per_leaf = 4, leaves = 2, spines = 4, links = [{ a = 'leaf-0', b = 'spine-0', length = '10km' }] }
        reads = [{ clients = '0', servers = '7', bytes = '256KiB' }]";
    let experiment = experiment(text, "dcqcn", SPRAYED);
    let is_delivery = |it: &Record| matches!(it.event, Event::Delivered { .. });
    let [fluid, packets] = [fluid, packets]
        .map(|run| micros(run(&experiment).into_iter().find(is_delivery).unwrap().at.elapsed()));
    assert_near(fluid, packets, 0.05);
}

#[test]
fn a_short_message_does_not_wait_for_the_round_of_a_long_one_at_its_nic() {
    let text = "topology = { kind = 'star', hosts = 3, rate = '25Gbps' }
        reads = [{ tag = 'other', servers = '0', clients = '1', bytes = '2MB' },
                 { tag = 'load', servers = '0', clients = '2', bytes = '20kB', start = '310us' }]";
    let experiment = experiment(text, "dcqcn", &["fluid_steps=long"]);
    let [fluid, packets] = [fluid, packets]
        .map(|run| Figures::of(&experiment, &run(&experiment)).loads["load"].longest);
    assert_near(fluid, packets, 0.2);
}

#[test]
fn without_repacing_a_packet_at_the_lowest_rate_holds_its_qp_for_the_whole_gap() {
    let text = "topology = { kind = 'star', hosts = 9 }
        reads = [{ tag = 'load', servers = '1-8', clients = '0', bytes = '4MiB' }]
        scheme.dcqcn.rate_on_first_cnp = '1Mbps'
        scheme.dcqcn.hyper_increase = '5Gbps'";
    for (repace, is_held) in [("nic.repace=false", true), ("nic.repace=true", false)] {
        let experiment = experiment(text, "dcqcn", &[repace]);
        let both = [fluid, packets].map(|run| Figures::of(&experiment, &run(&experiment)));
        // A packet takes 33 ms at that rate.
        assert_eq!(both.map(|it| it.loads["load"].end > 33e3), [is_held; 2]);
    }
}

#[test]
fn pauses_fill_the_queues_of_a_route_with_many_more_hops_than_a_clos() {
    let switches = Vec::from_iter((0..10).map(|it| format!("s{it}")));
    let chain: String =
        switches.array_windows().map(|[a, b]| format!("{{ a = '{a}', b = '{b}' }}, ")).collect();
    let text = format!(
        "topology.kind = 'cables'
         topology.devices = [{{ role = 'host', names = ['a', 'b'] }}, {{ role = 'switch', names = {switches:?} }}]
         topology.cables = [{chain}{{ a = 'a', b = 's0' }}, {{ a = 'b', b = 's9', rate = '25Gbps' }}]
         switch.xoff = '200kB'
         reads = [{{ tag = 'load', servers = '0', clients = '1', fan_in = 1, bytes = '30MB', {ONCE} }}]"
    );
    let [fluid, packets] = assert_agree(&text, "pfc-only", &[], 0.03);
    assert_near(fluid.paused, packets.paused, 0.25);
}
