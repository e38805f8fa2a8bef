//! Links and nodes fail. That costs time, and only messages to or from a lost host may fail.

use fabric_records::{
    DeliveryRow, DropCause, DropRow, FaultRow, NodeRow, Outcome, Status, WatchdogRow,
};

use crate::harness::{Results, Setup, assert_within, flow, latency_ns, took_ns};

const LEAF: u32 = 8;
const SPINE: u32 = 10;

/// Two leaves of four hosts and two spines, with two links for each pair. Each host of the first
/// rack sends 20 messages to one of the second.
fn busy_clos() -> Setup {
    Setup::clos("hosts_per_leaf = 4, leaves = 2, spines = 2")
        .set("nic.qps", 4)
        .flows((0..80).map(|number| flow(number % 4, 4 + number % 4, 300_000)))
}

fn resent(results: &Results) -> u64 {
    results.rows::<NodeRow>().iter().map(|node| node.resent_packets).sum()
}

#[track_caller]
fn assert_drops_only_at(results: &Results, nodes: &[u32]) {
    let drops = results.rows::<DropRow>();
    assert!(!drops.is_empty(), "the fault hit nothing");
    for drop in drops {
        assert!(drop.cause == DropCause::CrashedOrCut && nodes.contains(&drop.node), "{drop:?}");
    }
}

#[test]
fn a_link_that_fails_for_good_loses_what_was_on_it_and_is_routed_around() {
    let cut = format!("kind = 'link_down', a = {LEAF}, b = {SPINE}, at = '50us'");
    let results = busy_clos().load("faults", &cut).deliver();
    assert_drops_only_at(&results, &[LEAF, SPINE]);
    let before_the_cut = 2 * 50 * 12_500;
    let sent: u64 = results.ports(LEAF, SPINE).iter().map(|port| port.sent_bytes).sum();
    assert_within(sent, 1..before_the_cut);
}

#[test]
fn cutting_one_of_two_parallel_links_leaves_the_other_in_use() {
    let cut = format!("kind = 'link_down', a = {LEAF}, b = {SPINE}, link = 2, at = '0'");
    let results = busy_clos().load("faults", &cut).deliver();
    let ports = results.ports(LEAF, SPINE);
    assert!(ports[0].sent_packets > 0 && ports[1].sent_packets == 0, "{ports:?}");
    assert_eq!(results.rows::<FaultRow>()[0].port, Some(ports[1].port));
}

#[test]
fn every_message_arrives_once_and_in_order_whoever_crashes_in_the_middle_of_it() {
    for node in [0, 4, LEAF, LEAF + 1, SPINE] {
        for recovery in ["go-back-n", "selective-repeat"] {
            for scheme in ["dcqcn", "hpcc", "credit"] {
                let crash = format!("kind = 'crash', a = {node}, at = '130us', for = '3ms'");
                let clos = busy_clos().scheme(scheme).set("nic.recovery", recovery);
                let results = clos.load("faults", &crash).deliver();
                assert_within(resent(&results), 1..);
            }
        }
    }
}

#[test]
fn a_receiver_that_crashes_forgets_half_a_message_but_one_that_is_isolated_does_not() {
    let resent_after = |kind: &str| {
        let fault = format!("kind = '{kind}', a = 1, at = '400us', for = '10us'");
        resent(&Setup::incast(1, 10_000_000).load("faults", &fault).deliver())
    };
    // About 1,200 packets have arrived by then.
    assert_within(resent_after("isolate"), 1..100);
    assert_within(resent_after("crash"), 1_200..1_400);
}

#[test]
fn a_message_whose_ack_is_lost_in_a_crash_is_not_delivered_again() {
    // It is delivered after 2.02 µs, and its ACK would be back after 4.04, plus the latencies.
    let crash_ns = 2_500 + latency_ns(1);
    for node in [0, 1] {
        let crash = format!("kind = 'crash', a = {node}, at = '{crash_ns}ns', for = '1ms'");
        let results = Setup::incast(1, 64).load("faults", &crash).deliver();
        assert_eq!(resent(&results), 1);
        assert_within(results.rows::<DeliveryRow>()[0].at_ns, ..crash_ns);
    }
}

#[test]
fn messages_to_and_from_a_host_that_never_returns_fail_after_a_second_and_so_do_their_dependents() {
    for kind in ["crash", "isolate", "freeze", "pause_storm"] {
        let flows = [
            flow(0, 1, 2_000_000),
            flow(1, 0, 2_000_000),
            flow(2, 0, 64).after([0]),
            flow(2, 0, 64),
        ];
        let fault = format!("kind = '{kind}', a = 1, at = '20us'");
        let results = Setup::star(3).flows(flows).load("faults", &fault).run();
        assert_eq!(results.summary().status, Status::Finished, "{kind}");
        let outcomes: Vec<_> = results.messages().iter().map(|message| message.outcome).collect();
        // A storming NIC goes on sending until it is cut off, but hears no ACK.
        assert_eq!(
            outcomes,
            [Outcome::Failed, Outcome::Failed, Outcome::Failed, Outcome::Delivered]
        );
        assert_within(results.summary().simulated_time_ns, 1_000_000_000..1_010_000_000);
    }
}

#[test]
fn a_link_that_flaps_while_a_spine_is_down_still_carries_everything_in_the_end() {
    let faults = format!(
        "kind = 'link_down', a = {LEAF}, b = {SPINE}, at = '20us', for = '7us', times = 40, \
         every = '19us' }}, {{ kind = 'crash', a = {}, at = '60us', for = '2ms'",
        SPINE + 1
    );
    let results = busy_clos().load("faults", &faults).deliver();
    assert_eq!(results.rows::<FaultRow>().len(), 41);
    assert_drops_only_at(&results, &[LEAF, LEAF + 1, SPINE, SPINE + 1]);
}

#[test]
fn a_short_freeze_only_delays_packets() {
    for node in [4, LEAF, SPINE] {
        let freeze = format!("kind = 'freeze', a = {node}, at = '20us', for = '1ms'");
        let results = busy_clos().load("faults", &freeze).deliver();
        assert_eq!((results.rows::<DropRow>().len(), resent(&results)), (0, 0));
        assert_within(results.last_delivery_ns(), 1_020_000..);
    }
}

#[test]
fn congestion_windows_too_small_to_fill_a_frozen_spine_find_another_path_after_their_timeouts() {
    let freeze = format!("kind = 'freeze', a = {SPINE}, at = '20us'");
    let unwatched = busy_clos().scheme("hpcc").set("watchdog.action", "drop");
    let results = unwatched.load("faults", &freeze).deliver();
    assert_eq!((results.summary().watchdog.storms, results.rows::<DropRow>().len()), (0, 0));
    assert_within(resent(&results), 1..);

    // The default watchdog gets there first, and blames nobody else.
    let reports =
        busy_clos().scheme("hpcc").load("faults", &freeze).deliver().rows::<WatchdogRow>();
    assert!(!reports.is_empty() && reports.iter().all(|row| row.peer == SPINE), "{reports:?}");
}

/// Only one entropy value in four avoids the frozen spine in both directions, and the default second
/// has room for only 14 timeouts.
#[test]
fn senders_find_a_path_around_a_frozen_spine_that_no_watchdog_cuts_off() {
    let frozen = busy_clos().load("faults", &format!("kind = 'freeze', a = {SPINE}, at = '20us'"));
    let unwatched = frozen.set("watchdog.action", "drop");
    for scheme in ["hpcc", "credit"] {
        for seed in 1..=24 {
            let results = unwatched.clone().scheme(scheme).set("seed", seed).deliver();
            let (storms, drops) = (results.summary().watchdog.storms, results.rows::<DropRow>());
            assert_eq!((storms, drops.len()), (0, 0), "{scheme}, seed {seed}");
            assert_within(resent(&results), 1..);
        }
    }
}

#[test]
fn a_frozen_switch_that_never_fills_is_cut_off_too_so_that_a_longer_path_is_taken() {
    let links =
        ["0 2", "1 4", "2 3", "3 4", "2 5", "5 6", "6 4"].map(|l| format!("{l} 100Gbps 1us"));
    let detour = Setup::graph(2, 5, &links).flows([flow(0, 1, 64).start_ns(10)]);
    let results = detour.load("faults", "kind = 'freeze', a = 3, at = '0'").deliver();
    assert_eq!((results.summary().watchdog.storms, results.summary().pause.frames), (2, 0));
}

#[test]
fn a_host_with_two_links_moves_to_the_one_that_works() {
    let links = ["0 2", "0 3", "1 2", "1 3"].map(|ends| format!("{ends} 100Gbps 1us"));
    for switch in [2, 3] {
        let cut = format!("kind = 'link_down', a = 0, b = {switch}, at = '20us'");
        let both_ways = [flow(0, 1, 2_000_000), flow(1, 0, 2_000_000)];
        Setup::graph(2, 2, &links).flows(both_ways).load("faults", &cut).deliver();
    }
}

#[test]
fn random_faults_follow_the_seed_and_not_the_scheme() {
    let faults = |scheme: &str, seed: u64| {
        let drawn = busy_clos().load("random_faults", "count = 9, within = '1ms', longest = '1ms'");
        drawn.scheme(scheme).set("seed", seed).experiment().fabric.faults
    };
    assert_eq!(faults("dcqcn", 1).len(), 9);
    assert_eq!(faults("dcqcn", 1), faults("hpcc", 1));
    assert_ne!(faults("dcqcn", 1), faults("dcqcn", 2));
}

#[test]
fn a_resend_after_a_timeout_does_not_wait_for_a_pacing_gap_that_would_outlast_the_message() {
    // A millionth of a packet in each 4 µs round trip is one packet in 4 s.
    Setup::incast(1, 4096)
        .scheme("swift")
        .set("scheme.swift.min_window", 0.000001)
        .set("scheme.swift.max_window", 0.000001)
        .load("faults", "kind = 'isolate', a = 1, at = '0', for = '100us'")
        .deliver();
}

#[test]
fn requests_for_credit_find_a_way_past_a_switch_that_swallows_them() {
    let freeze = format!("kind = 'freeze', a = {SPINE}, at = '0'");
    busy_clos().scheme("credit").load("faults", &freeze).deliver();
}

/// Seven hosts send 2 MB each to host 0, which crashes in the middle of that for this long.
fn receiver_crashes_for(outage: &str) -> Setup {
    Setup::clos("hosts_per_leaf = 4, leaves = 2, spines = 2")
        .flows((1..8).map(|src| flow(src, 0, 2_000_000)))
        .load("faults", &format!("kind = 'crash', a = 0, at = '150us', for = '{outage}'"))
}

#[test]
fn messages_outlast_a_crash_of_their_receiver_that_ends_just_before_their_time_is_up() {
    for scheme in ["dcqcn", "hpcc", "credit", "nscc", "rccc"] {
        for delay in ["1us", "20us"] {
            receiver_crashes_for("990ms").scheme(scheme).set("topology.delay", delay).deliver();
        }
    }
}

#[test]
fn messages_outlast_a_crash_however_long_the_rto_is() {
    for (rto, outage) in [("537ms", "600ms"), ("4295ms", "1ms"), ("4295ms", "990ms")] {
        for scheme in ["dcqcn", "hpcc", "credit"] {
            receiver_crashes_for(outage).scheme(scheme).set("nic.rto", rto).deliver();
        }
    }
}

#[test]
fn a_scheme_goes_on_adjusting_its_rate_while_it_resends_to_a_receiver_that_has_restarted() {
    // Three flows join a long one, which in the second run has had to begin again.
    let last_of_three_ns = |setup: Setup, long_start_ns| {
        let long = flow(1, 0, 100_000_000).start_ns(long_start_ns);
        let late = (2..5).map(|src| flow(src, 0, 5_000_000).start_ns(7_000_000));
        let messages = setup.flows([long].into_iter().chain(late)).deliver().messages();
        messages[1..].iter().map(took_ns).max().unwrap()
    };
    for scheme in ["hpcc-pint", "powertcp", "timely"] {
        let star = Setup::star(5).scheme(scheme).set("nic.rto", "1ms");
        let crash = star.clone().load("faults", "kind = 'crash', a = 0, at = '5ms', for = '100us'");
        let usual_ns = last_of_three_ns(star, 6_000_000);
        assert_within(last_of_three_ns(crash, 0), ..usual_ns * 3 / 2);
    }
}

#[test]
fn a_round_trip_that_includes_a_freeze_does_not_stall_later_messages() {
    let flows =
        [flow(1, 0, 32 << 10).start_ns(1_000_000), flow(1, 0, 32 << 10).start_ns(2_000_000_000)];
    let setup = Setup::star(2).scheme("swift").flows(flows);
    let frozen = setup.load("faults", "kind = 'freeze', a = 0, at = '0us', for = '900ms'");
    // The second message may wait for one RTO of 67.1 ms.
    assert_within(frozen.deliver().last_delivery_ns(), ..2_068_000_000);
}

#[test]
fn a_straggler_makes_up_none_of_its_lateness_while_it_is_frozen() {
    let late = "ranks = '0-1', stragglers = { ranks = '0', delay = '2ms' }";
    let model = "model = { parameters = 1e4, layers = 1, hidden = 8, sequence = 8 }, compute.forward = '1us'";
    for (table, keys) in [("training", "bytes = '1kB'"), ("jobs", model)] {
        let setup = Setup::star(2).load(table, &format!("{late}, {keys}"));
        let frozen =
            setup.clone().load("faults", "kind = 'freeze', a = 0, at = '500us', for = '1ms'");
        let [frozen_ns, usual_ns] = [frozen, setup].map(|it| it.deliver().last_delivery_ns());
        assert_eq!(frozen_ns - usual_ns, 1_000_000, "{table}");
    }
}

#[test]
fn a_host_that_returns_and_is_then_lost_before_it_has_computed_fails_its_job() {
    let model = "model = { parameters = 1e4, layers = 1, hidden = 8, sequence = 8 }";
    let late = "stragglers = { ranks = '0', delay = '20ms' }";
    let thaws = "{ kind = 'freeze', a = 0, at = '5ms', for = '50ms' }";
    for (table, keys) in [
        ("training", "bytes = '1kB', iterations = 2, compute = '20ms'".to_owned()),
        ("training", format!("bytes = '1kB', {late}")),
        ("jobs", format!("{model}, compute.forward = '1us', {late}")),
        ("jobs", format!("{model}, compute.forward = '20ms'")),
    ] {
        for kind in ["crash", "freeze"] {
            let results = Setup::star(2)
                .load(table, &format!("ranks = '0-1', {keys}"))
                .set("faults", format!("[{thaws}, {{ kind = '{kind}', a = 0, at = '62ms' }}]"))
                .run();
            let summary = results.summary();
            assert!(summary.messages.failed > 0, "{kind}, {keys}");
            assert_within(summary.simulated_time_ns, 62_000_000..);
            // The other host may still send to it while it is back.
            let own = results.messages().into_iter().filter(|it| it.src == 0);
            let delivered = own.filter_map(|it| it.delivered_ns);
            assert_within(delivered.max().unwrap_or(0), ..5_000_000);
        }
    }
}
