//! Losses, timeouts and changes of routes, against the packet engine.

use fabric_fluid::Fluid;
use fabric_model::units::{Duration, Time};

use crate::agreement::assert_agree;
use crate::harness::{Figures, TRIMMED, assert_near, experiment, fluid, packets};

/// Returns the figures of a fluid run under DCQCN, which must end within so many `milliseconds`.
fn ended_within(milliseconds: u64, text: &str) -> Figures {
    let (experiment, mut records) = (experiment(text, "dcqcn", &[]), Vec::new());
    let mut run = Fluid::new(&experiment).unwrap();
    run.advance(Time::ZERO + Duration::from_millis(milliseconds), 1, &mut records);
    assert!(run.is_idle());
    Figures::of(&experiment, &records)
}

#[test]
fn a_qp_goes_on_without_a_timeout_if_it_has_more_to_send_when_its_route_returns() {
    for fault in ["a = 1, at = '0us', for = '200us'", "a = 0, at = '110us', for = '10us'"] {
        let text = format!(
            "topology = {{ kind = 'star', hosts = 16 }}
             reads = [{{ tag = 'load', servers = '1-8', clients = '0', bytes = '1MiB', start = '100us' }}]
             faults = [{{ kind = 'link_down', b = 16, {fault} }}]"
        );
        assert_agree(&text, "pfc-only", &[], 0.3);
    }
}

#[test]
fn each_timeout_moves_a_qp_by_one_plane() {
    let text = "servers = { count = 4, gpus = 1, domain = 1 }
        topology = { kind = 'multi-plane', planes = 4, servers_per_leaf = 4, rate = '100Gbps' }
        training = [{ tag = 'load', ranks = 'all', bytes = '8MiB', start = '5ms' }]
        faults = [{ kind = 'link_down', a = 'leaf-0-2', b = 0, at = '0us' }]";
    assert_agree(text, "dcqcn", &["nccl.rto=20ms"], 0.05);
}

#[test]
fn a_qp_of_nccl_has_no_more_tries_than_it_counts() {
    for (outage, fails) in [("65ms", false), ("75ms", true)] {
        let text = format!(
            "topology = {{ kind = 'clos', hosts_per_leaf = 4, leaves = 2, spines = 2 }}
             training = [{{ ranks = 'all', bytes = '16MiB' }}]
             faults = [{{ kind = 'crash', a = 3, at = '1ms', for = '{outage}' }}]"
        );
        let experiment = experiment(&text, "dcqcn", &["nccl.rto=10ms"]);
        let both = [fluid, packets].map(|run| Figures::of(&experiment, &run(&experiment)));
        assert_eq!(both.map(|it| it.failed_messages > 0), [fails; 2]);
    }
}

#[test]
fn traffic_into_a_dead_end_waits_until_the_routes_have_converged() {
    let text = "topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 2, spines = 2 }
        training = [{ tag = 'load', ranks = 16, placement = 'spread', bytes = '8MiB' }]
        faults = [{ kind = 'link_down', a = 16, b = 18, at = '500us' }]
        routing.reconvergence = '100ms'";
    let experiment = experiment(text, "dcqcn", &[]);
    let end = Figures::of(&experiment, &fluid(&experiment)).loads["load"].end;
    assert!((50e3..110e3).contains(&end), "{end}");
}

#[test]
fn a_tail_loss_probe_spares_selective_repeat_its_timeouts() {
    let text = "topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2 }
        reads = [{ tag = 'load', servers = 16, clients = 2, count = 6, in_turn = true, bytes = '256KiB', within = '2ms' }]
        priorities.lossless = []
        switch.queue_limit = '200kB'";
    let [fluid, _] = assert_agree(text, "dcqcn", &["nic.recovery=selective-repeat"], 0.3);
    assert!(fluid.lost_packets > 0);
}

#[test]
fn go_back_n_gets_every_message_through_a_queue_that_keeps_overflowing() {
    let text = "seed = 742585
        servers = { count = 8, gpus = 4 }
        topology = { kind = 'rail-optimised', servers_per_leaf = 4, rate = '100Gbps', length = '2m-300m' }
        priorities.lossless = []
        switch = { buffer = '4MB', queue_limit = '300kB' }
        nic.rto = '1ms'
        reads = [{ tag = 'load', clients = '0', servers = '1-31', bytes = '100kB', count = 16, within = '2ms' }]";
    assert_eq!(ended_within(900, text).failed_messages, 0);
}

#[test]
fn each_message_has_its_own_time_before_it_fails() {
    let text = "topology = { kind = 'star', hosts = 2 }
        reads = [{ tag = 'load', servers = '1', clients = '0', bytes = '4kB', count = 20, every = '10ms', start = '5ms' }]
        faults = [{ kind = 'isolate', a = 0, at = '0us', for = '130ms' }]";
    let both = assert_agree(text, "dcqcn", &["nic.give_up_after=100ms", "nic.rto=2ms"], 0.01);
    assert_eq!(both.map(|it| it.failed_messages), [3; 2]);
}

#[test]
fn a_receiver_that_crashes_loses_the_part_of_a_message_that_it_had() {
    let text = "topology = { kind = 'star', hosts = 2 }
        reads = [{ tag = 'load', servers = '1', clients = '0', bytes = '100MB' }]
        faults = [{ kind = 'crash', a = 0, at = '6ms', for = '100us' }]";
    assert_agree(text, "pfc-only", &["nic.rto=200us"], 0.05);
}

#[test]
fn the_pause_of_a_link_ends_if_the_link_goes_down() {
    let text =
        "topology = { kind = 'clos', leaves = 2, hosts_per_leaf = 4, spines = 2, leaf_uplinks = 4 }
        switch.buffer = '2MB'
        reads = [{ servers = 3, clients = 1, bytes = '128KiB', count = 3 }]
        faults = [{ kind = 'link_down', a = 'leaf-0', b = 'spine-0', at = '51us' }]";
    assert!(ended_within(100, text).paused < 1000.0);
}

#[test]
fn flaps_under_spraying_put_no_second_copy_of_any_byte_into_the_queues() {
    let text = "topology = { kind = 'clos', hosts_per_leaf = 4, leaves = 3, spines = 2 }
        reads = [{ clients = '0', servers = '4-11', bytes = '256KiB', count = 5, every = '500us' }]
        routing = { balance = 'spray', reconvergence = '100us' }
        nic.recovery = 'selective-repeat'
        faults = [{ kind = 'link_down', a = 'leaf-0', b = 'spine-0', at = '520us', for = '30us', times = 20, every = '70us' }]";
    let experiment = experiment(text, "nscc", &[]);
    let [fluid, packets] =
        [fluid, packets].map(|run| Figures::of(&experiment, &run(&experiment)).peak_queue as f64);
    assert_near(fluid, packets, 0.15);
}

#[test]
fn a_fault_on_no_route_leaves_flowlets_and_turns_as_they_were() {
    let text =
        "topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 3, spines = 2, leaf_uplinks = 2 }
        training = [{ tag = 'load', ranks = '0-15', collective = 'all-to-all', bytes = '8MiB' }]
        routing.balance = 'adaptive-flowlet'";
    let fault =
        "faults=[{ kind = 'slow_link', a = 23, b = 'leaf-2', at = '500us', rate = '99Gbps' }]";
    let [healthy, faulty] = [&[][..], &[fault]].map(|sets| {
        let experiment = experiment(text, "dcqcn", sets);
        Figures::of(&experiment, &fluid(&experiment)).loads["load"].total_time
    });
    assert_eq!(healthy, faulty);
}

#[test]
fn a_link_that_is_slow_for_a_part_of_each_step_has_its_mean_rate() {
    let text = "topology = { kind = 'star', hosts = 2 }
        reads = [{ tag = 'load', clients = '0', servers = '1', bytes = '1MB' }]
        faults = [{ kind = 'slow_link', a = 2, b = 0, at = '100ns', rate = '7Gbps', for = '4800ns', times = 200, every = '5us' }]";
    assert_agree(text, "pfc-only", &[], 0.03);
}

#[test]
fn bit_errors_lose_as_many_packets_and_cost_as_much_time_as_with_packets() {
    let text = "topology = { kind = 'star', hosts = 2 }
        reads = [{ tag = 'load', clients = '0', servers = '1', bytes = '200MB' }]
        nic.rto = '100us'
        faults = [{ kind = 'bit_errors', a = 2, b = 0, ber = 2e-7, at = '2ms', for = '12ms' }]";
    let repeat = &["nic.recovery=selective-repeat"][..];
    for (scheme, sets) in [("pfc-only", &[][..]), ("pfc-only", repeat), ("nscc", TRIMMED)] {
        let [fluid, packets] = assert_agree(text, scheme, sets, 0.1);
        assert_near(fluid.lost_packets as f64, packets.lost_packets as f64, 0.25);
    }
}

#[test]
fn only_the_corruption_of_a_last_packet_costs_a_timeout() {
    let text = "topology = { kind = 'star', hosts = 2 }
        reads = [{ tag = 'load', clients = '0', servers = '1', bytes = '40kB', count = 2000, every = '3ms' }]
        nic.rto = '1ms'
        faults = [{ kind = 'bit_errors', a = 2, b = 0, ber = 2e-6, at = '0us' }]";
    let experiment = experiment(text, "pfc-only", &[]);
    let [fluid, packets] = [fluid, packets]
        .map(|run| Figures::of(&experiment, &run(&experiment)).loads["load"].total_time);
    assert_near(fluid, packets, 0.35);
}
