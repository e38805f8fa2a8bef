//! An interval holds what packets give, also where they do something that the fluid model does not.

use fabric_measure::Metric::{self, *};
use fabric_measure::MetricKey;
use fabric_scenario::{Request, Scenario};

use crate::runs::{Means, Outcome, run_scenario};

pub const FLUID: &[&str] = &["engine=fluid"];
pub const SAMPLED: &[&str] = &["engine=sampled", "coverage=10%"];

pub fn run(text: &str, sets: &[&str]) -> Outcome {
    run_under("dcqcn", text, sets)
}

pub fn run_under(scheme: &str, text: &str, sets: &[&str]) -> Outcome {
    let sets = crate::for_estimates(sets);
    let request = Request {
        text: Some(text.to_owned()),
        schemes: vec![scheme.into()],
        sets,
        ..Request::default()
    };
    run_scenario(&Scenario::load(&request).unwrap(), scheme, &Means::default())
}

pub fn interval(outcome: &Outcome, key: impl Into<MetricKey>) -> [f64; 2] {
    outcome.sources[&key.into()].interval.unwrap().map(|it| it.0)
}

/// Asserts that both engines' intervals of these `metrics` hold the packets' figures, for a reason with these `words`.
#[track_caller]
fn assert_held(text: &str, metrics: &[Metric], words: &str) {
    let packets = run(text, &[]);
    for engine in [FLUID, SAMPLED] {
        let estimate = run(text, engine);
        for &metric in metrics {
            let ([low, high], figure) =
                (interval(&estimate, metric), packets.metrics.get(metric).unwrap());
            assert!(
                (low..=high).contains(&figure),
                "{engine:?}, {metric}: {low} to {high} for {figure}"
            );
            let reason = estimate.sources[&metric.into()].unbounded.clone().unwrap_or_default();
            assert!(reason.contains(words), "{engine:?}, {metric}: {reason}");
        }
    }
}

const CLOS: &str =
    "topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 4, leaf_uplinks = 4 }\n";
const READS: &str =
    "reads = [{ servers = '8-31', clients = '0', count = 4, within = '5ms', bytes = '256KiB' }]\n";
const ALL_TO_ALL: &str =
    "training = [{ ranks = 'all', bytes = '16MiB', collective = 'all-to-all' }]\n";
const FLAP: &str = "topology = { kind = 'clos', leaves = 4, hosts_per_leaf = 4, spines = 2 }
    training = [{ ranks = 16, bytes = '1MiB', iterations = 20, placement = 'spread' }]
    faults = [{ kind = 'link_down', a = 'leaf-0', b = 'spine-0', at = '1ms', for = '1ms' }]
    nccl = { rto = '200ms', algo = 'tree' }";

#[test]
fn enough_headroom_and_routes_without_a_cycle_prove_that_nothing_is_lost() {
    let outcome = run(&format!("{CLOS}{READS}switch.buffer = '4MB'"), SAMPLED);
    assert!(outcome.summary.pause.frames > 0);
    for metric in [Overflow, Drops, Undelivered, Deadlocks] {
        assert_eq!(interval(&outcome, metric), [0.0; 2], "{metric}");
    }
}

#[test]
fn a_flap_can_cost_a_timeout_and_no_more_than_one_for_each_change() {
    assert!(run(FLAP, &[]).metrics.get(LastDelivery) > Some(200e6), "packets had no timeout");
    assert_held(FLAP, &[LastDelivery, IterationTime, BusBandwidth, BusBandwidthMin, Drops], "luck");
    let outcome = run(FLAP, SAMPLED);
    assert!((200e6..450e6).contains(&interval(&outcome, LastDelivery)[1]));
    assert_eq!(interval(&outcome, Undelivered), [0.0; 2]);
}

#[test]
fn routes_that_can_loop_leave_deadlocks_open() {
    assert_eq!(interval(&run(FLAP, SAMPLED), Deadlocks)[1], f64::INFINITY);
}

#[test]
fn a_fault_of_an_idle_host_changes_no_figure_and_no_interval() {
    let healthy = format!("{CLOS}{READS}switch.xoff = '300kB'\n");
    let faulty = format!("{healthy}faults = [{{ kind = 'crash', a = 1, at = '2ms' }}]");
    let [healthy, faulty] = [healthy, faulty].map(|it| interval(&run(&it, FLUID), ReadP99)[1]);
    assert!((faulty / healthy - 1.0).abs() < 0.05, "{faulty} for {healthy}");
}

#[test]
fn packets_to_a_dead_host_count_as_drops_although_no_window_has_them() {
    let text = "topology = { kind = 'star', hosts = 32 }
        training = [{ ranks = '0-15', bytes = '4MiB', iterations = 10 }]
        reads = [{ servers = '16-23', clients = '31', bytes = '256KiB', start = '20ms' }]
        faults = [{ kind = 'crash', a = 31, at = '1ms' }]";
    assert_held(text, &[Drops, Undelivered], "cuts hosts off");
}

#[test]
fn too_little_headroom_leaves_overflow_and_times_open() {
    let text = format!("{CLOS}{READS}switch = {{ buffer = '3MB', headroom = '4kB' }}");
    assert_held(&text, &[Overflow, ReadP99, LastDelivery], "headroom");
}

#[test]
fn go_back_n_at_a_full_lossy_queue_leaves_times_open() {
    let text = format!("{CLOS}{READS}priorities.lossless = []\nswitch.queue_limit = '300kB'");
    assert_held(&text, &[Overflow, ReadP99], "queue_limit");
}

#[test]
fn a_setting_that_is_not_modelled_is_named_and_leaves_times_open() {
    let text = "topology = { kind = 'clos', hosts_per_leaf = 16, leaves = 4, spines = 2 }
        reads = [{ servers = '16-63', clients = '0', bytes = '512KiB' }]
        nic.repace = false";
    assert_held(text, &[ReadP99], "`nic.repace`");
    for (settings, key) in [
        (
            "routing = { balance = 'adaptive-flowlet', flowlet_entries = 8 }",
            "routing.flowlet_entries",
        ),
        ("routing = { balance = 'adaptive-flowlet', flowlet_gap = '32us' }", "routing.flowlet_gap"),
        (
            "nic = { path_selection = 'oblivious', recovery = 'selective-repeat', entropy_values = 2 }",
            "nic.entropy_values",
        ),
    ] {
        assert_held(
            &format!("{CLOS}{ALL_TO_ALL}nccl.rto = '50ms'\n{settings}"),
            &[CollectiveTime],
            key,
        );
    }
}

#[test]
fn senders_that_give_up_in_a_queue_leave_deliveries_open() {
    let nic = "nic = { give_up_after = '100us', waits_while_answered = false }";
    assert_held(&format!("{CLOS}{READS}{nic}"), &[Undelivered], "give up");
}

#[test]
fn spraying_between_leaves_that_have_lost_different_spines_leaves_times_open() {
    let text = "topology = { kind = 'clos', hosts_per_leaf = 12, leaves = 2, spines = 3 }
        training = [{ ranks = 'all', bytes = '16MiB', collective = 'all-to-all', start = '3ms' }]
        routing.balance = 'spray'
        nic.recovery = 'selective-repeat'
        faults = [{ kind = 'link_down', a = 'leaf-0', b = 'spine-0', at = '0us' },
                  { kind = 'link_down', a = 'leaf-1', b = 'spine-1', at = '0us' }]";
    assert_held(text, &[CollectiveTime], "unequal capacity");
}

#[test]
fn a_peak_that_a_window_was_handed_is_no_lower_bound() {
    assert_held(
        &format!("topology = {{ kind = 'star', hosts = 64 }}\n{ALL_TO_ALL}"),
        &[PeakBuffer, PeakQueue],
        "",
    );
}

#[test]
fn a_window_that_holds_the_whole_run_gives_the_figures_of_packets() {
    let text = "topology = { kind = 'star', hosts = 16, rate = '400Gbps' }
        reads = [{ servers = '1-15', clients = '0', bytes = '20kB' }]";
    let [sampled, packets] = [SAMPLED, &[]].map(|it| run(text, it).metrics);
    assert_eq!(sampled, packets);
}

#[test]
fn a_slow_receiver_of_lossy_data_leaves_drops_open() {
    let nic = "nic.slow_receivers = [{ hosts = '0', rate = '50Gbps' }]\npriorities.lossless = []";
    let reads =
        "reads = [{ servers = '1', clients = '0', bytes = '600kB', count = 20, every = '100ms' }]";
    assert_held(&format!("{CLOS}{reads}\n{nic}"), &[Drops, ReadP99], "slow receiver");
}

#[test]
fn thinned_tables_do_not_change_the_count_of_trims() {
    let text = "topology = { kind = 'star', hosts = 32 }
        reads = [{ servers = '8-19', clients = '0,1', count = 40, bytes = '64KiB', every = '500us' }]
        training = [{ ranks = '20-31', bytes = '8MiB', iterations = 8 }]
        priorities.lossless = []
        nic.recovery = 'selective-repeat'
        switch.trimming.enabled = true";
    let [whole, thinned] = ["records.max_slice_rows=7000000", "records.max_slice_rows=1000"]
        .map(|it| run(text, &["engine=sampled", "coverage=20%", it]).metrics.get(TrimmedPackets));
    assert!(whole > Some(0.0));
    assert_eq!(whole, thinned);
}

#[test]
fn a_collective_begins_when_its_ranks_are_ready_also_if_receivers_learn_at_the_ack() {
    let text = "topology = { kind = 'star', hosts = 16, rate = '400Gbps', length = '3m' }
        training = [{ ranks = 16, bytes = '256KiB', iterations = 4, collective = 'all-to-all', compute = '500us' }]
        dependencies.receiver_learns = 'at-ack'";
    let [fluid, packets] =
        [FLUID, &[]].map(|it| run(text, it).metrics.get(CollectiveTime).unwrap());
    assert!((fluid / packets - 1.0).abs() < 0.15, "{fluid} for {packets}");
}

#[test]
fn a_run_without_any_message_finishes_without_windows() {
    let text = "topology = { kind = 'star', hosts = 4 }
        background = [{ hosts = 'all', load = 0.001, duration = '1ms', bytes = '4MB' }]";
    let summary = run(text, SAMPLED).summary;
    assert_eq!((summary.messages.total, summary.sampling.unwrap().windows.len()), (0, 0));
}

#[test]
fn a_gpu_without_a_nic_reads_at_the_rate_of_its_link_to_the_storage_network() {
    let text = "servers = { count = 4, gpus = 8, nics = 4 }
        storage = { hosts = 8, attach = 'own-network' }
        topology = { kind = 'rail-optimised', servers_per_leaf = 4 }
        reads = [{ servers = 'storage', clients = 'server-0', count = 8, in_turn = true, bytes = '256KiB' }]";
    assert_held(text, &[ReadP99], "");
}

#[test]
fn an_iteration_is_no_more_certain_than_the_blocking_checkpoint_that_fills_it() {
    let text = "topology = { kind = 'star', hosts = 10 }
        training = [{ ranks = '0-7', bytes = '64KiB', checkpoint = { servers = '8-9', bytes = '64MiB', blocking = true } }]";
    let outcome = run(text, FLUID);
    let [iteration, checkpoint] = [IterationTime, WriteMax].map(|it| interval(&outcome, it));
    assert!(iteration[1] - iteration[0] >= checkpoint[1] - checkpoint[0]);
}

#[test]
fn cnps_that_data_can_hold_up_leave_pauses_open() {
    let text = format!("{CLOS}{READS}nic.cnp_priority = 0\npriorities.strict = [3]");
    assert_held(&text, &[ReadP99], "nic.cnp_priority");
}

#[test]
fn a_window_of_small_transfers_does_not_hide_the_large_ones_of_the_same_tag() {
    let text = "topology = { kind = 'star', hosts = 4 }
        reads = [{ tag = 'both', servers = '1', clients = '0', bytes = '300kB', count = 4, every = '4ms' },
                 { tag = 'both', servers = '3', clients = '2', bytes = '1200kB', count = 4, every = '4ms', start = '2ms' }]";
    let [sampled, packets] = [SAMPLED, &[]].map(|it| run(text, it).metrics.get(ReadP99).unwrap());
    assert!((sampled / packets - 1.0).abs() < 0.05, "{sampled} for {packets}");
}

#[test]
fn a_stopped_run_counts_every_slice_that_is_under_way() {
    let text = "topology.kind = 'rail-optimised'
        servers = { count = 2, gpus = 4 }
        training = [{ ranks = 8, collective = 'all-to-all', bytes = '4MiB' }]";
    let total = |sets: &[&str]| run(text, sets).summary.messages.total;
    for until in ["until=30us", "until=40us"] {
        assert_eq!(total(&["engine=fluid", until]), total(&[]));
    }
}

#[test]
fn a_dynamic_threshold_leaves_room_for_cnps_although_the_fluid_model_fills_the_pool() {
    let text = "topology = { kind = 'star', hosts = 32, rate = '400Gbps' }
        reads = [{ servers = '1-31', clients = '0', bytes = '1MiB', count = 8, every = '20ms' }]
        switch.buffer = '16MB'
        fluid_steps = 'long'";
    assert_eq!(interval(&run(text, SAMPLED), Overflow), [0.0; 2]);
    assert_eq!(
        interval(&run(&format!("{text}\nswitch.alpha = 8"), SAMPLED), Overflow)[1],
        f64::INFINITY
    );
}

#[test]
fn feedback_that_data_can_hold_up_or_that_loads_a_link_leaves_times_open() {
    let large_grants = run_under("rccc", &format!("{CLOS}{READS}packet.cnp = '1KiB'"), FLUID);
    assert_eq!(interval(&large_grants, ReadP99)[1], f64::INFINITY);
    for (settings, key) in [
        ("nic.ack_priority = 0\npriorities.strict = [3, 6]", "nic.ack_priority"),
        ("priorities = { strict = [], weights = [1, 1, 1, 99, 1, 1, 1, 1] }", "priorities.weights"),
    ] {
        assert_held(&format!("{CLOS}{READS}{settings}"), &[ReadP99], key);
    }
}

#[test]
fn spraying_over_one_long_path_leaves_times_open() {
    let text = "topology = { kind = 'clos', hosts_per_leaf = 4, leaves = 2, spines = 4, links = [{ a = 'leaf-0', b = 'spine-0', length = '10km' }] }
        reads = [{ servers = '4', clients = '0', bytes = '64KiB', count = 20, every = '20ms' }]
        routing.balance = 'spray'
        nic.recovery = 'selective-repeat'";
    assert_held(text, &[ReadP50], "or delay");
}

#[test]
fn frames_that_take_longer_than_a_step_leave_the_times_of_other_priorities_open() {
    let text = "topology = { kind = 'star', hosts = 3, rate = '1Gbps' }
        packet.payload = '9000B'
        priorities = { lossless = [3, 4], strict = [4, 6] }
        writes = [{ servers = '0', clients = '1', bytes = '4MiB' }]
        reads = [{ servers = '1', clients = '0', bytes = '256B', count = 20, every = '1ms', priority = 4 }]";
    assert_held(text, &[ReadP50], "`packet.payload`");
}

#[test]
fn what_is_shorter_than_a_step_leaves_times_and_queues_open() {
    let star = "topology = { kind = 'star', hosts = 16 }
        reads = [{ clients = '0', servers = '4-11', bytes = '256KiB', count = 10, every = '5ms' }]\n";
    for (settings, words) in [
        (
            "faults = [{ kind = 'slow_link', a = 16, b = 0, at = '100ns', rate = '7Gbps', for = '4800ns', times = 200, every = '5us' }]",
            "few steps",
        ),
        (
            "watchdog.bound = '200us'\nnic.slow_receivers = [{ hosts = '0', rate = '7Gbps' }]\nswitch.xoff = '20kB'",
            "watchdog",
        ),
        ("switch.xoff = '20kB'", "XOFF"),
    ] {
        assert_held(&format!("{star}{settings}"), &[ReadP99, PeakQueue], words);
    }
}

#[test]
fn nothing_that_a_window_inherits_at_a_fault_is_a_lower_bound() {
    let outcome = run(FLAP, SAMPLED);
    assert_eq!([Drops, PeakQueue].map(|it| interval(&outcome, it)[0]), [0.0; 2]);
}

/// Packets have four times the queue of the fluid model here.
#[test]
fn a_queue_can_grow_for_as_long_as_an_rtt_probe_waits_in_it() {
    let text = "seed = 5100194
        topology = { kind = 'star', hosts = 32, rate = '25Gbps' }
        training = [{ ranks = '22,0,9,11,30,25,29,7', bytes = '16MiB', iterations = 2, algorithm = 'halving-doubling' }]
        background = [{ hosts = '13,29,21,14,16,22,20,11,26,24,1,30,4,12,6,9', load = 0.9, duration = '1ms', pairs = true, bytes = '100kB' }]
        nic.ack_priority = 6";
    let [packets, estimates @ ..] = [&[], FLUID, SAMPLED].map(|it| run_under("doca-rtt", text, it));
    for metric in [PeakQueue, PeakBuffer] {
        let exact = packets.metrics.get(metric).unwrap();
        for [low, high] in estimates.iter().map(|it| interval(it, metric)) {
            assert!((low..=high).contains(&exact), "{metric}: {low} to {high} for {exact}");
        }
    }
}
