//! Whatever keeps a port paused, the watchdog ends it within the bound.

mod reports;
mod sonic;

use fabric_model::ids::NodeId;
use fabric_records::{DropCause, DropRow, Incident, NodeRow, Outcome, PauseRow, WatchdogRow};

use crate::deadlock::ring;
use crate::harness::{
    Results, Setup, assert_within, cables_with_ideal_headroom_ns, flow, latency_ns,
};

#[track_caller]
fn assert_bounded(results: &Results) {
    let pause = results.summary().pause;
    assert_within(pause.longest_ns, 1..=pause.bound_ns.unwrap());
}

/// Four leaves and two spines. Spine 21 loses the first leaf, and until routes settle sends that
/// rack's packets to other leaves, which send half of them back.
fn looping_clos() -> Setup {
    Setup::clos("hosts_per_leaf = 4, leaves = 4, spines = 2, leaf_uplinks = 2")
        .set("switch.xoff", "100kB")
        .set("routing.reconvergence", "1ms")
        .flows((4..16).map(|src| flow(src, src % 4, 4_000_000)))
        .load("faults", "kind = 'link_down', a = 16, b = 21, at = '10us'")
}

#[test]
fn without_a_watchdog_a_brief_loop_leaves_a_deadlock_that_outlives_it() {
    let results = looping_clos().set("watchdog.action", "off").run();
    let summary = results.summary();
    assert_eq!(summary.reason.as_deref(), Some("deadlock"));
    assert!(summary.diagnosis[0].contains("spine-1 "), "{:?}", summary.diagnosis);
    // Routes have healed, and no retry has run out.
    assert_within(summary.simulated_time_ns, 1_000_000..60_000_000);
    assert_eq!(summary.messages.failed, 0);
}

#[test]
fn instant_rerouting_never_deadlocks() {
    looping_clos().set("watchdog.action", "off").set("routing.reconvergence", "0").deliver();
}

#[test]
fn the_lossless_watchdog_names_the_loop_and_breaks_it_without_a_drop_of_its_own() {
    let results = looping_clos().deliver();
    assert_bounded(&results);
    let cycle: Vec<_> =
        results.rows::<WatchdogRow>().into_iter().filter(|row| row.report == 0).collect();
    for (port, next) in cycle.iter().zip(cycle.iter().cycle().skip(1)) {
        assert_eq!((port.incident, port.peer), (Incident::Deadlock, next.node));
        assert_within(port.paused_since_ns, 10_000..port.at_ns);
    }
    assert!(cycle.iter().any(|port| port.node == 21), "{cycle:?}");
    for drop in results.rows::<DropRow>() {
        assert_eq!(drop.cause, DropCause::CrashedOrCut);
        // A packet that was on the link is dropped when it would have left the switch's pipeline.
        assert_within(drop.at_ns, 10_000..12_000 + latency_ns(1) - latency_ns(0));
    }
}

#[test]
fn a_ring_that_locks_again_and_again_is_freed_each_time() {
    for expires in [true, false] {
        let results = ring().set("pfc.expires", expires).set("watchdog.bound", "200us").deliver();
        assert_bounded(&results);
        assert_within(results.summary().watchdog.deadlocks, 2..);
        assert_eq!((results.summary().watchdog.storms, results.rows::<DropRow>().len()), (0, 0));
    }
}

#[test]
fn the_dropping_watchdog_flushes_queues_on_healthy_switches() {
    let results = looping_clos().set("watchdog.action", "drop").deliver();
    assert_within(results.summary().watchdog.deadlocks, 1..);
    assert_within(results.summary().drops.watchdog, 1..);
}

#[test]
fn looping_packets_expire_only_under_the_dropping_watchdog() {
    let expired = |action| {
        let light = looping_clos().scheme("hpcc").set("switch.xoff", "none");
        light.set("watchdog.action", action).deliver().summary().drops.ttl
    };
    assert_within(expired("drop"), 1..);
    assert_eq!(expired("lossless"), 0);
}

#[test]
fn plain_congestion_is_bounded_too_with_nothing_reordered_and_every_release_recorded() {
    // Eight times the buffer, so the packets that are let in must not pile up.
    let incast = Setup::incast(256, 1_000_000)
        .set("switch.queue_limit", "2MB")
        .set("watchdog.bound", "400us");
    let unwatched = incast.clone().set("watchdog.action", "off").deliver();
    assert_within(unwatched.summary().pause.longest_ns, 400_001..);

    let results = incast.deliver();
    assert_bounded(&results);
    assert_eq!(results.last_delivery_ns(), unwatched.last_delivery_ns());
    assert_only_released(&results);

    // Every pause that was cut short at 0.7 of the bound has its row.
    let is_cut_short = |pause: &&PauseRow| pause.until_ns - pause.from_ns > 279_000;
    let cut_short = results.rows::<PauseRow>().iter().filter(is_cut_short).count() as u64;
    assert_within(results.summary().watchdog.releases, 256..=cut_short);
    assert_eq!(results.rows::<WatchdogRow>().len() as u64, results.summary().watchdog.releases);
    assert_within(results.summary().watchdog.releases, cut_short * 9 / 10..);
}

/// The watchdog has released paused ports, and nothing was dropped, resent, cut off or escaped.
#[track_caller]
fn assert_only_released(results: &Results) {
    let was_refused = results.summary().pause.safe_bound_ns.is_some();
    let is_release = |row: &WatchdogRow| match row.incident {
        Incident::TimedXon | Incident::LinkCredit => true,
        Incident::Overrun => was_refused,
        _ => false,
    };
    assert!(results.rows::<WatchdogRow>().iter().all(is_release));
    assert!(results.rows::<DropRow>().is_empty());
    assert!(results.rows::<NodeRow>().iter().all(|node| node.resent_packets == 0));
}

/// 50 µs under `ideal`. A bound of under twelve round trips of a link is refused before the run, and
/// with the default latencies a round trip takes 4.74 µs. So there it is 57 µs.
fn short_bound() -> &'static str {
    if latency_ns(1) == 0 { "50us" } else { "57us" }
}

#[test]
fn a_bound_that_the_pool_cannot_pay_for_is_kept_by_link_credits() {
    let results = Setup::incast(64, 2_000_000)
        .pool_as_in_buffer_of(4_000_000, 65)
        .set("watchdog.bound", short_bound())
        .deliver();
    assert_bounded(&results);
    assert_only_released(&results);
}

#[test]
fn a_bound_that_the_link_cannot_serve_is_refused_and_nobody_is_dropped_or_cut_off() {
    // The link needs 86 µs for one frame from each sender.
    let incast = Setup::incast(256, 2_000_000).pool_as_in_buffer_of(16_000_000, 257);
    let refused = incast.clone().set("watchdog.bound", short_bound()).run();
    assert_eq!(refused.summary().reason.as_deref(), Some("bound_too_tight"));
    assert_only_released(&refused);

    let named_ns = refused.summary().pause.safe_bound_ns.unwrap();
    assert_within(named_ns, 86_000..=3 * 86_000);
    assert_bounded(&incast.set("watchdog.bound", format!("{named_ns}ns")).deliver());
}

#[test]
fn a_sender_far_from_a_slow_receiver_is_served_as_surely_as_one_beside_it() {
    // PFC alone gives each of the 15 senders on the receiver's leaf as much as all 48 others. One
    // frame from everybody takes 1.05 ms.
    let clos = Setup::clos("hosts_per_leaf = 16, leaves = 4, spines = 1, leaf_uplinks = 1")
        .load("nic.slow_receivers", "hosts = [0], rate = '2Gbps'")
        .set("switch.buffer", "1MB")
        .set("nic.rto", "900ms")
        .set("watchdog.bound", "2ms")
        .flows((1..64).map(|src| flow(src, 0, 400_000)));

    // With latencies and cables of 1 µs, a leaf's headroom alone would exceed its buffer. All switches
    // have one size of buffer, so a larger one would give the spine a larger pool. Cables that are
    // shorter by the latencies leave every switch the headroom and the pool that it has under `ideal`.
    let [to_host_ns, to_spine_ns] = cables_with_ideal_headroom_ns();
    let shortened = (clos.clone())
        .set("topology.host_leaf.delay", format!("{to_host_ns}ns"))
        .set("topology.leaf_spine.delay", format!("{to_spine_ns}ns"));
    let layouts = |setup: &Setup| {
        let fabric = setup.experiment().fabric;
        Vec::from_iter((64..69).map(|switch| fabric.buffer_layout(NodeId(switch))))
    };
    assert_eq!(layouts(&shortened), layouts(&clos.clone().ideal()));

    // The full cables are run too, with the leaves' pools kept as small.
    let mut setups = vec![shortened];
    setups.extend((latency_ns(1) > 0).then(|| clos.pool_as_in_buffer_of(1_000_000, 16)));
    for setup in setups {
        let results = setup.deliver();
        assert_bounded(&results);
        assert!(results.rows::<DropRow>().is_empty());
        assert!(results.rows::<NodeRow>().iter().all(|node| node.resent_packets == 0));
    }
}

#[test]
fn a_cycle_whose_ports_keep_giving_each_other_link_credits_is_still_found_and_broken() {
    // Six switches in a ring, with four hosts each. Every host sends two switches onwards, and to
    // the slow host 6, which needs 196 ms for all that.
    let host_links = (0..24).map(|host| (host, 24 + host % 6));
    let links = host_links.chain((0..6).map(|switch| (24 + switch, 24 + (switch + 1) % 6)));
    let links: Vec<_> = links.map(|(a, b)| format!("{a} {b} 100Gbps 1us")).collect();
    let onwards = (0..24).filter(|&src| src != 4).map(|src| flow(src, (src + 2) % 24, 833_333));
    let incast = (0..24).filter(|&src| src != 6).map(|src| flow(src, 6, 2_083_333));
    let results = Setup::graph(24, 6, &links)
        .scheme("dcqcn")
        .set("seed", 1_100_061)
        .set("switch.buffer", "2MB")
        .load("nic.slow_receivers", "hosts = [6], rate = '2Gbps'")
        .flows(onwards.chain(incast))
        .deliver();
    assert_bounded(&results);
    assert_within(results.last_delivery_ns(), ..300_000_000);
}

#[test]
fn with_the_timers_of_real_switches_the_dropping_watchdog_lets_a_long_pause_last() {
    let fault = "kind = 'pause_storm', a = 0, at = '5us', for = '300ms'";
    let storm = Setup::incast(2, 9_000_000).load("faults", fault).set("watchdog.action", "drop");
    let results = storm.set("watchdog.detection_time", "200ms").deliver();
    let times = |incident| {
        let rows = results.rows::<WatchdogRow>().into_iter();
        Vec::from_iter(rows.filter(|row| row.incident == incident).map(|row| row.at_ns / 1_000_000))
    };
    assert_eq!(times(Incident::Flush), [200]);
    // It polls every 100 ms, and the first poll that is 200 ms after the storm's end restores it.
    assert_within(times(Incident::Restore)[0], 500..=600);
    assert!(results.rows::<DropRow>().iter().all(|drop| drop.at_ns >= 200_000_000));
}

#[test]
#[should_panic(expected = "a bound of 5us cannot be kept")]
fn a_bound_of_about_a_round_trip_is_refused() {
    Setup::incast(2, 64).set("watchdog.bound", "5us").experiment();
}

/// Host 0 storms while two hosts of another rack send to it, and a third to its neighbour.
fn storm(duration: &str) -> Results {
    let flows = [flow(4, 0, 9_000_000), flow(5, 0, 9_000_000), flow(6, 1, 9_000_000)];
    Setup::clos("hosts_per_leaf = 4, leaves = 2, spines = 1, leaf_uplinks = 1")
        .set("switch.queue_limit", "200kB")
        .flows(flows)
        .load("faults", &format!("kind = 'pause_storm', a = 0, at = '5us', for = '{duration}'"))
        .run()
}

#[test]
fn a_storm_spreads_until_the_leaf_and_only_the_leaf_cuts_the_host_off() {
    let results = storm("none");
    assert_bounded(&results);
    let reports = results.rows::<WatchdogRow>();
    let reported: Vec<_> = reports.iter().map(|row| (row.incident, row.node, row.peer)).collect();
    assert_eq!(reported, [(Incident::Storm, 8, 0)]);
    let is_long = |pause: &PauseRow| pause.until_ns - pause.from_ns > 3_000_000;
    assert!(results.rows::<PauseRow>().iter().any(|pause| pause.node == 6 && is_long(pause)));
    assert!(results.rows::<DropRow>().iter().all(|drop| drop.dst == 0 && drop.node == 8));
    let outcomes: Vec<_> = results.messages().iter().map(|message| message.outcome).collect();
    assert_eq!(outcomes, [Outcome::Failed, Outcome::Failed, Outcome::Delivered]);
}

#[test]
fn a_host_that_was_cut_off_is_taken_back_when_its_storm_ends() {
    let results = storm("20ms");
    assert_bounded(&results);
    assert_eq!((results.summary().watchdog.storms, results.summary().messages.delivered), (1, 3));
}

#[test]
fn a_switch_that_freezes_or_storms_for_good_is_cut_off_and_routed_around() {
    for kind in ["freeze", "pause_storm"] {
        let results = Setup::clos("hosts_per_leaf = 4, leaves = 2, spines = 2")
            .set("switch.queue_limit", "200kB")
            .flows((0..8).map(|src| flow(src, (src + 4) % 8, 5_000_000)))
            .load("faults", &format!("kind = '{kind}', a = 10, at = '20us'"))
            .deliver();
        assert_bounded(&results);
        let reports = results.rows::<WatchdogRow>();
        assert!(!reports.is_empty() && reports.iter().all(|row| row.peer == 10), "{reports:?}");
    }
}

#[test]
fn a_storm_that_begins_late_in_an_ordinary_pause_does_not_stretch_it_past_the_bound() {
    for start_micros in (100..1_000).step_by(70) {
        let fault = format!("kind = 'pause_storm', a = 65, at = '{start_micros}us', for = '3ms'");
        let incast = Setup::incast(64, 100_000).set("topology.rate", "10Gbps");
        let tight = incast.set("switch.queue_limit", "100kB").set("watchdog.bound", "1ms");
        assert_bounded(&tight.load("faults", &fault).deliver());
    }
}

#[test]
fn a_node_that_is_well_only_for_moments_between_faults_cannot_keep_a_port_paused() {
    for (kind, node) in [("pause_storm", 0), ("pause_storm", 3), ("freeze", 0), ("freeze", 3)] {
        let blinking = format!(
            "kind = '{kind}', a = {node}, at = '5us', for = '2999900ns', every = '3ms', times = 9"
        );
        let star = Setup::star(3).flows([flow(1, 0, 20_000_000), flow(2, 0, 20_000_000)]);
        assert_bounded_across_short_gaps(&star.load("faults", &blinking).deliver());
    }
}

#[test]
fn being_cut_off_for_a_moment_does_not_give_a_frozen_switch_a_fresh_bound() {
    let spans = [(5_000, 3_000_000), (3_005_010, 3_403_430), (6_408_450, 8_000_000)];
    let freezes =
        spans.map(|(at, ns)| format!("kind = 'freeze', a = 5, at = '{at}ns', for = '{ns}ns'"));
    let pairs = [(1, 0), (2, 0), (3, 0), (4, 0), (0, 2), (2, 4), (3, 1)];
    let star = Setup::star(5).set("switch.buffer", "4MB").set("switch.queue_limit", "200kB");
    let star = star.flows(pairs.map(|(src, dst)| flow(src, dst, 4_000_000)));
    assert_bounded_across_short_gaps(&star.load("faults", &freezes.join(" }, { ")).deliver());
}

/// Checks the bound on pauses, counting pauses with less than a frame between them as one.
#[track_caller]
fn assert_bounded_across_short_gaps(results: &Results) {
    let mut pauses = results.rows::<PauseRow>();
    pauses.sort_by_key(|pause| (pause.node, pause.port, pause.from_ns));
    let is_one_pause = |a: &PauseRow, b: &PauseRow| {
        (a.node, a.port) == (b.node, b.port) && b.from_ns - a.until_ns < 335
    };
    for joined in pauses.chunk_by(is_one_pause) {
        assert_within(joined[joined.len() - 1].until_ns - joined[0].from_ns, ..=10_000_000);
    }
}

/// Two failed links make the routes of a Clos form a cycle, and two hosts take in only this `rate`.
fn cycle_with_slow_receivers(seed: u64, rate: &str) -> Setup {
    let cuts = "kind = 'link_down', a = 'leaf-0', b = 'spine-0', at = '0us' }, \
                { kind = 'link_down', a = 'leaf-1', b = 'spine-1', at = '0us'";
    let load = "hosts = 'all', start = '2ms', duration = '300us', load = 0.9, bytes = '128KiB'";
    Setup::clos("hosts_per_leaf = 2, leaves = 4, spines = 2, leaf_uplinks = 2")
        .scheme("dcqcn")
        .set("seed", seed)
        .set("switch.buffer", "4MB")
        .load("faults", cuts)
        .load("background", load)
        .load("nic.slow_receivers", &format!("hosts = [0, 2], rate = '{rate}'"))
}

#[test]
fn a_deadlock_is_reported_only_if_the_pauses_would_not_end_without_a_watchdog() {
    for seed in 1..=20 {
        let setup = cycle_with_slow_receivers(seed, "1Gbps");
        let is_locked =
            setup.clone().set("watchdog.action", "off").run().summary().reason.is_some();
        let results = setup.deliver();
        assert_bounded(&results);
        assert_eq!(results.summary().watchdog.deadlocks > 0, is_locked, "seed {seed}");
    }
}

/// A ring of eight with two slow receivers, which a random campaign drew. Six ports of its cycle are
/// paused within 4 ms, most of them almost from the start, and the other two only at 4.6 ms.
fn cycle_that_closes_late() -> Setup {
    #[rustfmt::skip]
    const SECOND_CABLES: [(u32, u32); 17] = [
        (0, 5), (1, 7), (3, 2), (7, 6), (8, 2), (9, 4), (10, 5), (12, 6), (14, 1), (16, 2), (18, 6),
        (19, 7), (20, 0), (21, 2), (25, 1), (27, 6), (28, 3),
    ];
    let of_host = |(host, switch)| format!("{{ a = 'h{host}', b = 's{switch}' }}");
    let onwards = |switch| format!("{{ a = 's{switch}', b = 's{}' }}", (switch + 1) % 8);
    let cables: Vec<_> = ((0..32).map(|host| of_host((host, host % 8))))
        .chain((0..8).chain([2]).map(onwards))
        .chain(SECOND_CABLES.map(of_host))
        .collect();
    let names = |kind, count| (0..count).map(|it| format!("{kind}{it}")).collect::<Vec<_>>();
    let (hosts, switches, cables) = (names('h', 32), names('s', 8), cables.join(", "));
    let background = "hosts = 'all', duration = '25us', load = 0.95";
    Setup::new(&format!(
        "seed = 12720149
        priorities.lossless = [0]
        packet.payload = '4096B'
        switch = {{ buffer = '32MB', queue_limit = '100kB' }}
        nccl = {{ p2p_net_chunksize = '4KiB', pxn_disable = true }}
        nic.cnp_priority = 0
        nic.recovery = 'selective-repeat'
        nic.ack_every = '1MB'
        topology.kind = 'cables'
        topology.rate = '400Gbps'
        topology.length = '2km'
        topology.devices = [
            {{ role = 'host', names = {hosts:?} }},
            {{ role = 'switch', names = {switches:?} }},
        ]
        topology.cables = [{cables}]
        background = [
            {{ {background}, priority = 0, bytes = '1228800B' }},
            {{ {background}, priority = 7, bytes = '122880B' }},
        ]"
    ))
    .load("nic.slow_receivers", "hosts = [0, 22], rate = '2Gbps'")
    .load(
        "writes",
        "priority = 0, tag = 'writes1', clients = '0-1', servers = '2-31', count = 1, \
         within = '1000us', bytes = '17066667B', stripes = 2, replicas = 1, block = '262144B', \
         depth = 8",
    )
    .load(
        "training",
        "priority = 7, tag = 'training2', collective = 'all-reduce', iterations = 1, \
         ranks = '23,4,15,25,16,7,0,18,26,29,8,6', bytes = '1422223B'",
    )
}

#[test]
fn a_deadlock_that_closes_shortly_before_the_watchdog_ends_one_of_its_pauses_is_reported() {
    let unwatched = cycle_that_closes_late().set("watchdog.action", "off").run();
    assert_eq!(unwatched.summary().reason.as_deref(), Some("deadlock"));
    for (action, bound) in [("lossless", 10), ("lossless", 8), ("lossless", 7), ("drop", 10)] {
        let setup = cycle_that_closes_late().set("watchdog.bound", format!("{bound}ms"));
        let rows = setup.set("watchdog.action", action).run().rows::<WatchdogRow>();
        let cycle = Vec::from_iter(rows.iter().filter(|row| row.incident == Incident::Deadlock));
        assert_eq!(cycle.len(), 8, "{action} within {bound} ms");
        // It closed before the watchdog did anything, so the two runs had not drifted apart.
        assert!(cycle.iter().all(|row| row.paused_since_ns < rows[0].at_ns));
    }
}

#[test]
fn a_deadlock_that_the_watchdog_breaks_before_probes_can_confirm_it_is_reported() {
    // The cycle closes at 4.65 ms, and frames take up to 0.32 ms to find and confirm it.
    for (action, bound) in [("lossless", 6800), ("lossless", 6650), ("drop", 8620)] {
        let setup = cycle_that_closes_late().set("watchdog.bound", format!("{bound}us"));
        let rows = setup.set("watchdog.action", action).run().rows::<WatchdogRow>();
        let cycle = Vec::from_iter(rows.iter().filter(|row| row.incident == Incident::Deadlock));
        assert_eq!(cycle.len(), 8, "{action} within {bound} µs");
        assert!(cycle.iter().all(|row| row.paused_since_ns < rows[0].at_ns));
    }
}

#[test]
fn a_cycle_that_ends_by_itself_is_reported_but_not_as_a_deadlock() {
    let found = (1..=20).filter(|&seed| {
        let results = cycle_with_slow_receivers(seed, "1Gbps").deliver();
        let rows = results.rows::<WatchdogRow>();
        results.summary().watchdog.deadlocks == 0
            && rows.iter().any(|row| row.incident == Incident::SlowCycle)
    });
    assert!(found.count() > 0);
}

/// A ring of five, two of whose switches are joined by two links, which a random campaign drew.
fn ring_with_parallel_links() -> Setup {
    let names =
        |kind, count| Vec::from_iter((0..count).map(|it| format!("'{kind}{it}'"))).join(", ");
    let (hosts, switches) = (names('h', 20), names('s', 5));
    let to_host = |(host, switch)| format!("{{ a = 'h{host}', b = 's{switch}' }}");
    let ring = [0, 1, 2, 3, 4, 2].map(|it| format!("{{ a = 's{it}', b = 's{}' }}", (it + 1) % 5));
    let second_links =
        [(5, 3), (7, 3), (10, 1), (11, 2), (12, 4), (13, 3), (14, 3), (15, 2), (17, 2), (18, 1)];
    let cables = (0..20).map(|host| to_host((host, host % 5))).chain(ring);
    let cables = Vec::from_iter(cables.chain(second_links.map(to_host))).join(", ");
    let read = "clients = '0-1', servers = '2-19', within = '100us'";
    let background = "hosts = 'all', duration = '20us', load = 0.95";
    Setup::new(&format!(
        "seed = 12740115
        priorities.lossless = [3, 4]
        routing = {{ balance = 'flowlet', flowlet_gap = '10us' }}
        switch = {{ buffer = '8MB', alpha = 0.02 }}
        nic.slow_receivers = [{{ hosts = [0, 1], rate = '1Gbps' }}]
        topology.kind = 'cables'
        topology.rate = '800Gbps'
        topology.delay = '10ns'
        topology.devices = [
            {{ role = 'host', names = [{hosts}] }},
            {{ role = 'switch', names = [{switches}] }},
        ]
        topology.cables = [{cables}]
        reads = [
            {{ {read}, priority = 4, tag = 'reads0', count = 2, bytes = '37926B' }},
            {{ {read}, priority = 3, tag = 'reads1', count = 1, bytes = '75852B' }},
        ]
        background = [
            {{ {background}, priority = 3, bytes = '1228800B' }},
            {{ {background}, priority = 4, bytes = '122880B' }},
        ]"
    ))
    .load(
        "training",
        "priority = 4, tag = 'training3', collective = 'all-reduce', ranks = '0-19', \
         iterations = 3, bytes = '11378B' }, \
         { priority = 4, tag = 'training4', collective = 'all-reduce', ranks = '0-1', \
         iterations = 1, bytes = ['17B', '100kB'], channels = 2, compute = '5us'",
    )
    .load(
        "writes",
        "priority = 4, tag = 'writes2', clients = '0-0', servers = '1-19', count = 1, depth = 2, \
         within = '100us', bytes = '682667B', stripes = 1, replicas = 1, block = '32768B'",
    )
    .load(
        "jobs",
        "priority = 4, tag = 'jobs5', ranks = '0-7', iterations = 1, compute.forward = '1us', \
         model = { parameters = 42666, layers = 4, hidden = 64, sequence = 8 }, \
         parallelism = { pipeline = 2, micro_batches = 2, sequence = false, sharding = 'full' }",
    )
}

#[test]
fn a_deadlock_is_reported_although_a_cycle_by_a_parallel_link_ends_by_itself() {
    if crate::PROFILE.is_some() {
        // Whether these cycles form depends on the hardware's latencies.
        return;
    }
    let unwatched = ring_with_parallel_links().set("watchdog.action", "off").run();
    assert_eq!(unwatched.summary().reason.as_deref(), Some("deadlock"));
    for action in ["lossless", "drop"] {
        let rows =
            ring_with_parallel_links().set("watchdog.action", action).run().rows::<WatchdogRow>();
        let cycle = Vec::from_iter(rows.iter().filter(|row| row.incident == Incident::Deadlock));
        assert_eq!(cycle.len(), 5, "{action}");
        assert!(cycle.iter().all(|row| row.paused_since_ns < rows[0].at_ns));
    }
}

/// A ring of four with a crowded pool and three lossless priorities, which a random campaign drew.
fn crowded_ring(seed: u64) -> Setup {
    let hosts = (0..8).map(|host| (host, host % 4)).chain([(4, 2), (6, 2), (7, 3)]);
    let hosts = hosts.map(|(host, switch)| format!("{{ a = 'h{host}', b = 's{switch}' }}"));
    let mut cables = Vec::from_iter(hosts);
    cables.splice(8..8, (0..4).map(|it| format!("{{ a = 's{it}', b = 's{}' }}", (it + 1) % 4)));
    let cables = cables.join(", ");
    let background = "hosts = 'all', duration = '68us', load = 0.95";
    Setup::new(&format!(
        "seed = {seed}
        priorities.lossless = [0, 2, 3]
        packet = {{ payload = '1024B', clock_tick = '1ps' }}
        routing.balance = 'spray'
        switch = {{ latency = '0ns', alpha = 0.02, buffer = '2MB' }}
        watchdog.bound = '4ms'
        scheme.dcqcn = {{ hyper_increase = '400Gbps', sends_cnps = false }}
        nccl = {{ collapse_in_domain = false, ll128_buffsize = '61440B' }}
        nic.recovery = 'selective-repeat'
        nic.waits_while_answered = false
        topology.kind = 'cables'
        topology.rate = '100Gbps'
        topology.delay = '1us'
        topology.devices = [
            {{ role = 'host', names = ['h0', 'h1', 'h2', 'h3', 'h4', 'h5', 'h6', 'h7'] }},
            {{ role = 'switch', names = ['s0', 's1', 's2', 's3'] }},
        ]
        topology.cables = [{cables}]
        background = [
            {{ {background}, priority = 0, bytes = '30720B' }},
            {{ {background}, priority = 2, bytes = '30720B' }},
            {{ {background}, priority = 3, bytes = '307200B' }},
        ]"
    ))
    .scheme("dcqcn")
    .load("nic.slow_receivers", "hosts = [0, 1], rate = '5Gbps'")
    .load(
        "training",
        "priority = 2, tag = 'training0', collective = 'all-reduce', iterations = 1, \
         ranks = '4,5,2,0,6,3,1,7', bytes = '800001B', algorithm = 'halving-doubling' }, \
         { priority = 3, tag = 'training1', collective = 'all-to-all', iterations = 1, \
         ranks = '0-4', bytes = '1B'",
    )
}

#[test]
fn a_cycle_that_a_rising_threshold_ends_is_not_reported_as_a_deadlock() {
    // Whether such a cycle forms depends on the hardware's latencies, so each profile has a seed.
    let seed = if crate::PROFILE == Some("ideal") { 65 } else { 4 };
    let unwatched = crowded_ring(seed).set("watchdog.action", "off").run();
    assert_eq!(unwatched.summary().reason, None);
    let results = crowded_ring(seed).deliver();
    assert_eq!(results.summary().watchdog.deadlocks, 0);
    assert!(results.rows::<WatchdogRow>().iter().any(|row| row.incident == Incident::SlowCycle));
}
