use fabric_records::{DropCause, DropRow, FaultKind, FaultRow, Incident, TrimRow, WatchdogRow};

use crate::records::{FAR, NEAR, Records};

const UNEXPLAINED: [&str; 1] = ["drops that no fault explains"];

/// From 10 µs until 20 µs.
fn fault(kind: FaultKind, a: u32, b: Option<u32>) -> FaultRow {
    FaultRow {
        from_ns: 10_000,
        until_ns: Some(20_000),
        kind,
        a,
        b,
        port: None,
        storm_priority: None,
        slow_rate_bps: None,
    }
}

/// `NEAR` drops a packet for host 1, at its first link to `FAR`.
fn drop_at(at_ns: u64, cause: DropCause, faults: &[FaultRow]) -> Records {
    let drop = DropRow { at_ns, node: NEAR, port: 2, priority: 3, src: 0, dst: 1, cause };
    Records { drops: vec![drop], faults: faults.to_vec(), ..Records::clean() }
}

#[test]
fn no_fault_excuses_an_overflow_a_flush_or_an_expiry() {
    for cause in [DropCause::Overflow, DropCause::Watchdog, DropCause::Ttl, DropCause::Lossy] {
        let mut records = drop_at(15_000, cause, &[fault(FaultKind::Freeze, FAR, None)]);
        assert!(!records.keeps(1), "{cause}");
        records.drops[0].priority = 8;
        assert!(!records.keeps(1), "{cause} in the escape class");
        records.drops[0].priority = 1;
        assert!(records.keeps(1), "{cause} on a lossy priority");
    }
}

#[test]
fn a_drop_on_a_healthy_node_is_caught() {
    for elsewhere in [vec![], vec![fault(FaultKind::Crash, 0, None)]] {
        assert_eq!(drop_at(15_000, DropCause::CrashedOrCut, &elsewhere).violations(1), UNEXPLAINED);
    }
}

#[test]
fn a_drop_is_excused_on_for_or_addressed_to_what_a_fault_disabled() {
    for &kind in FaultKind::ALL {
        for (a, b) in [(NEAR, FAR), (FAR, NEAR), (1, FAR)] {
            // A link that is only degraded is not disabled, and so excuses no such drop.
            let is_disabled = !kind.degrades_links();
            let fault = fault(kind, a, (kind == FaultKind::LinkDown || !is_disabled).then_some(b));
            assert_eq!(
                drop_at(15_000, DropCause::CrashedOrCut, &[fault]).keeps(1),
                is_disabled,
                "{kind} {a}"
            );
        }
    }
}

#[test]
fn only_bit_errors_that_are_in_force_excuse_a_corrupted_packet() {
    let is_excused = |at_ns, kind| {
        drop_at(at_ns, DropCause::LinkError, &[fault(kind, NEAR, Some(FAR))]).keeps(1)
    };
    assert!(is_excused(15_000, FaultKind::BitErrors));
    assert!(!is_excused(15_000, FaultKind::SlowLink) && !is_excused(1, FaultKind::BitErrors));
    assert!(!is_excused(20_001, FaultKind::BitErrors));
    let elsewhere = fault(FaultKind::BitErrors, 1, Some(FAR));
    assert!(!drop_at(15_000, DropCause::LinkError, &[elsewhere]).keeps(1));
}

#[test]
fn a_slow_link_excuses_no_overflow() {
    let slow = fault(FaultKind::SlowLink, NEAR, Some(FAR));
    let mut records = drop_at(15_000, DropCause::Overflow, &[slow]);
    for port in &mut records.ports {
        port.least_rate_bps = Some(port.rate_bps / 16);
    }
    assert!(!records.keeps(1));
    records.drops.clear();
    assert!(records.keeps(1));
}

#[test]
fn a_fault_excuses_nothing_before_it_begins_or_once_the_wire_has_emptied() {
    for a in [FAR, 1] {
        let drop =
            |at_ns| drop_at(at_ns, DropCause::CrashedOrCut, &[fault(FaultKind::Crash, a, None)]);
        assert_eq!(drop(9_999).violations(1), UNEXPLAINED);
        assert!(drop(10_000).keeps(1) && drop(21_300).keeps(1));
        assert_eq!(drop(21_400).violations(1), UNEXPLAINED);
    }
}

#[test]
fn only_a_storm_or_a_freeze_excuses_the_few_more_nanoseconds_that_the_news_of_its_end_takes() {
    let hangs = [FaultKind::PauseStorm, FaultKind::Freeze].map(|kind| (kind, 21_349));
    for (kind, last_ns) in [(FaultKind::Crash, 21_335)].into_iter().chain(hangs) {
        let drop = |at_ns| drop_at(at_ns, DropCause::CrashedOrCut, &[fault(kind, FAR, None)]);
        assert!(drop(last_ns).keeps(1), "{kind}");
        assert_eq!(drop(last_ns + 1).violations(1), UNEXPLAINED);
    }
}

#[test]
fn the_news_of_a_storms_end_takes_as_long_as_the_runs_own_control_frames() {
    let drop = |at_ns| {
        let storm = fault(FaultKind::PauseStorm, FAR, None);
        let mut records = drop_at(at_ns, DropCause::CrashedOrCut, &[storm]);
        records.summary.control_frame_bytes = 1_000;
        records
    };
    assert!(drop(21_495).keeps(1));
    assert_eq!(drop(21_496).violations(1), UNEXPLAINED);
}

#[test]
fn a_cut_link_does_not_excuse_the_one_beside_it() {
    let cut = |port| FaultRow { port: Some(port), ..fault(FaultKind::LinkDown, NEAR, Some(FAR)) };
    assert!(drop_at(15_000, DropCause::CrashedOrCut, &[cut(2)]).keeps(1));
    assert_eq!(drop_at(15_000, DropCause::CrashedOrCut, &[cut(3)]).violations(1), UNEXPLAINED);
}

#[test]
fn only_a_lossy_link_may_corrupt_a_packet() {
    let mut records = drop_at(15_000, DropCause::LinkError, &[]);
    assert_eq!(records.violations(1), ["errors on a link that has no loss"]);
    records.ports.iter_mut().for_each(|port| port.loss_ppb = 1);
    assert!(records.keeps(1));
}

#[test]
fn cutting_off_a_healthy_node_is_caught() {
    let storm = WatchdogRow {
        at_ns: 15_000,
        report: 0,
        incident: Incident::Storm,
        node: FAR,
        port: 1,
        peer: 1,
        priority: 3,
        paused_since_ns: 11_000,
    };
    let mut records = Records { watchdog: vec![storm], ..Records::clean() };
    records.faults = vec![fault(FaultKind::PauseStorm, FAR, None)];
    assert_eq!(records.violations(1), ["storms blamed on a healthy node"]);

    records.faults = vec![fault(FaultKind::PauseStorm, 1, None)];
    assert!(records.keeps(1));

    records.watchdog[0].at_ns = 30_000;
    assert_eq!(records.violations(1), ["storms blamed on a healthy node"]);
}

/// Both links between the switches are down from 10 µs until 20 µs.
fn switches_parted() -> FaultRow {
    fault(FaultKind::LinkDown, NEAR, Some(FAR))
}

/// Host 0 drops a packet for host 1. Its own link is up.
fn drop_at_the_source(at_ns: u64) -> DropRow {
    let cause = DropCause::CrashedOrCut;
    DropRow { at_ns, node: 0, port: 1, priority: 3, src: 0, dst: 1, cause }
}

#[test]
fn a_path_that_has_come_back_excuses_nothing_though_another_link_is_still_down() {
    let for_good = FaultRow { port: Some(3), until_ns: None, ..switches_parted() };
    let mut records = Records { faults: vec![switches_parted(), for_good], ..Records::clean() };
    records.drops = [15_000, 21_335].map(drop_at_the_source).to_vec();
    assert!(records.keeps(1));
    records.drops.push(drop_at_the_source(21_336));
    assert_eq!(records.violations(1), UNEXPLAINED);
}

#[test]
fn a_host_with_two_links_forwards_nothing_but_can_be_reached_by_either() {
    let mut records = Records { faults: vec![switches_parted()], ..Records::clean() };
    records.link(1, 4, NEAR);
    records.drops = vec![drop_at_the_source(15_000)];
    assert_eq!(records.violations(1), UNEXPLAINED);

    records.drops = vec![DropRow { node: FAR, src: 1, dst: 0, ..drop_at_the_source(15_000) }];
    assert!(records.keeps(1));
}

#[test]
fn no_fault_parts_a_host_from_itself_or_from_a_host_that_it_has_a_cable_to() {
    let mut records =
        Records { faults: vec![fault(FaultKind::Crash, NEAR, None)], ..Records::clean() };
    records.link(0, 4, 1);
    for dst in [0, 1] {
        records.drops = vec![DropRow { port: 4, dst, ..drop_at_the_source(15_000) }];
        assert_eq!(records.violations(1), UNEXPLAINED, "{dst}");
    }
}

#[test]
fn the_links_of_a_node_that_left_no_rows_are_known_from_their_other_ends() {
    let mut records = drop_at(15_000, DropCause::CrashedOrCut, &[]);
    records.faults =
        vec![FaultRow { port: Some(2), ..fault(FaultKind::LinkDown, FAR, Some(NEAR)) }];
    records.ports.retain(|port| port.node != FAR);
    assert!(records.keeps(1));
}

#[test]
fn a_flapping_path_excuses_the_drops_of_each_outage_and_none_between() {
    let mut records = Records::clean();
    records.faults = vec![FaultRow { port: Some(3), until_ns: None, ..switches_parted() }];
    for from_ns in (1..=9).map(|flap| flap * 100_000) {
        records.faults.push(FaultRow { from_ns, until_ns: Some(from_ns + 1), ..switches_parted() });
        records.drops.extend([from_ns - 1, from_ns].map(drop_at_the_source));
    }
    assert!(records.printed().contains("9 lossless packets dropped without excuse, 9 with one"));
}

#[test]
fn only_lossy_packets_may_be_trimmed_and_the_summary_must_count_them() {
    let trims = |priority| TrimRow {
        from_ns: 1_000,
        until_ns: 2_000,
        node: NEAR,
        port: 2,
        priority,
        src: 0,
        dst: 1,
        packets: 7,
    };
    let mut records = Records { trims: vec![trims(1)], ..Records::clean() };
    assert!(records.keeps(1) && !records.keeps(4));
    records.summary.trimmed_packets = 7;
    assert!(records.keeps(4));
    records.trims = vec![trims(3)];
    assert_eq!(records.violations(1), ["lossless packets trimmed"]);
}

/// A packet takes 1,335 ns on the cable, plus 900 ns in the pipelines if it goes to the switch, or
/// 100 ns if it goes to the host.
fn with_latencies(mut records: Records) -> Records {
    records.summary.nic_send_latency_ns = 200;
    records.summary.switch_latency_ns = 700;
    records.summary.nic_receive_latency_ns = 100;
    records
}

#[test]
fn each_end_of_a_link_is_excused_only_for_the_latency_of_the_packets_that_come_to_it() {
    let cut = fault(FaultKind::LinkDown, 1, Some(FAR));
    // `NEAR` has no path to host 1 for as long as `FAR` cannot use the link.
    for (node, port, last_ns) in [(1, 1, 21_435), (FAR, 1, 22_235), (NEAR, 2, 22_235)] {
        let drop = |at_ns| {
            let drops = vec![DropRow { node, port, ..drop_at_the_source(at_ns) }];
            with_latencies(Records { drops, faults: vec![cut.clone()], ..Records::clean() })
        };
        assert!(drop(last_ns).keeps(1), "{node}");
        assert_eq!(drop(last_ns + 1).violations(1), UNEXPLAINED, "{node}");
    }
}

#[test]
fn a_peer_may_be_cut_off_for_one_trip_in_each_direction_after_its_fault() {
    for (node, peer) in [(FAR, 1), (1, FAR)] {
        let storm_at = |at_ns| {
            let storm = WatchdogRow {
                at_ns,
                report: 0,
                incident: Incident::Storm,
                node,
                port: 1,
                peer,
                priority: 3,
                paused_since_ns: 11_000,
            };
            let faults = vec![fault(FaultKind::Freeze, peer, None)];
            with_latencies(Records { watchdog: vec![storm], faults, ..Records::clean() })
        };
        assert!(storm_at(23_684).keeps(1), "{node}");
        assert_eq!(storm_at(23_685).violations(1), ["storms blamed on a healthy node"], "{node}");
    }
}
