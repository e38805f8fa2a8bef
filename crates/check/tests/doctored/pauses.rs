use fabric_records::{Incident, PauseRow, Status, Summary, Unrecorded, WatchdogRow};

use crate::records::{BOUND_NS, FAR, NEAR, Records};

const TOO_LONG: [&str; 1] = ["pauses beyond the bound"];

fn paused(times: &[(u64, u64)]) -> Records {
    let pause =
        |&(from_ns, until_ns)| PauseRow { node: NEAR, port: 2, priority: 3, from_ns, until_ns };
    Records { pauses: times.iter().map(pause).collect(), ..Records::clean() }
}

/// Two pauses that are too long only together, the later one first.
fn split_by(gap_ns: u64) -> Records {
    paused(&[(BOUND_NS + gap_ns, 2 * BOUND_NS), (0, BOUND_NS)])
}

#[test]
fn a_long_pause_is_caught_in_the_escape_class_too() {
    assert!(paused(&[(5, BOUND_NS + 5)]).keeps(3));
    let mut records = paused(&[(5, BOUND_NS + 6)]);
    assert_eq!(records.violations(3), TOO_LONG);
    records.pauses[0].priority = 8;
    assert_eq!(records.violations(3), TOO_LONG);
}

#[test]
fn a_release_shorter_than_a_frame_is_no_release() {
    assert_eq!(split_by(0).violations(3), TOO_LONG);
    assert_eq!(split_by(333).violations(3), TOO_LONG);
    assert!(split_by(334).keeps(3));
}

#[test]
fn under_cbfc_a_release_need_only_let_a_small_frame_leave_and_one_must_have_been_sent() {
    for (gap_ns, packets, priority, is_release) in
        [(7, 1, 3, true), (5, 1, 3, false), (7, 0, 3, false), (7, 1, 8, false)]
    {
        let mut records = sending(packets, &[(0, BOUND_NS), (BOUND_NS + gap_ns, 2 * BOUND_NS)]);
        records.summary.uses_cbfc = true;
        records.pauses.iter_mut().for_each(|pause| pause.priority = priority);
        assert_eq!(records.keeps(3), is_release, "{gap_ns} ns, {packets} packets, {priority}");
    }
}

#[test]
fn on_a_short_cable_a_release_need_only_let_a_small_packet_cross() {
    for (gap_ns, is_release) in [(5, false), (30, true)] {
        let mut records = split_by(gap_ns);
        records.ports.iter_mut().for_each(|port| port.delay_ps = 5_000);
        assert_eq!(records.keeps(3), is_release);
    }
}

#[test]
fn a_run_s_frames_may_be_smaller_than_ethernet_s_and_earn_a_pause_sooner() {
    // At 100 Gb/s, two frames of 40 bytes cross a cable of 5 ns in 16.4 ns, and two of 84 in 23.4 ns.
    for (bytes, gap_ns, is_release) in
        [(40, 15, false), (40, 16, true), (0, 22, false), (500, 23, true)]
    {
        let mut records = split_by(gap_ns);
        records.summary.smallest_frame_bytes = bytes;
        records.ports.iter_mut().for_each(|port| port.delay_ps = 5_000);
        assert_eq!(records.keeps(3), is_release, "{bytes} bytes, {gap_ns} ns");
    }
}

/// Pauses for twice the bound, each over before the wire has emptied.
fn brief(first_ns: u64, gap_ns: u64) -> Vec<(u64, u64)> {
    let starts = (first_ns..2 * BOUND_NS).step_by(2_700);
    starts.map(|from_ns| (from_ns, from_ns + 2_700 - gap_ns)).collect()
}

fn sending(packets: usize, times: &[(u64, u64)]) -> Records {
    let mut records = paused(times);
    records.ports.iter_mut().for_each(|port| port.sent_packets = packets as u64);
    records
}

#[test]
fn a_port_that_sends_a_frame_between_brief_pauses_is_not_stuck() {
    let busy = |times: &[_]| sending(times.len(), times);
    assert!(busy(&brief(0, 200)).keeps(3));
    assert_eq!(busy(&brief(0, 0)).violations(3), TOO_LONG);

    let after_a_long_one = [vec![(0, 50_000)], brief(50_200, 200)].concat();
    assert_eq!(busy(&after_a_long_one).violations(3), TOO_LONG);
}

#[test]
fn only_the_latency_of_the_paused_port_s_own_packets_makes_a_longer_pause_brief() {
    // Without latencies, a pause is brief if it lasts up to 4,005 ns.
    let starts = (0..2 * BOUND_NS).step_by(4_700);
    let times = Vec::from_iter(starts.map(|from_ns| (from_ns, from_ns + 4_500)));
    for (node, is_brief) in [(0, true), (NEAR, false)] {
        let mut records = sending(times.len(), &times);
        records.summary.nic_send_latency_ns = 500;
        for pause in &mut records.pauses {
            pause.node = node;
            pause.port = 1;
        }
        assert_eq!(records.keeps(3), is_brief, "{node}");
    }
}

#[test]
fn a_port_that_sends_nothing_between_brief_pauses_is_stuck() {
    assert_eq!(sending(10, &brief(0, 200)).violations(3), TOO_LONG);
}

#[test]
fn the_packets_of_a_live_node_that_was_killed_are_counted_by_its_peer_or_not_at_all() {
    let times = brief(0, 200);
    let keeps = |killed: &[u32], received: usize| {
        let mut records = sending(0, &times);
        records.ports.iter_mut().for_each(|port| port.received_packets = received as u64);
        records.summary.status = Status::Incomplete;
        records.summary.reason = Some(Summary::LIVE.to_owned());
        let gap = |&node| Unrecorded { node, from_ns: 2 * BOUND_NS, until_ns: 3 * BOUND_NS };
        records.summary.unrecorded = killed.iter().map(gap).collect();
        records.keeps(3)
    };
    assert!(keeps(&[NEAR], times.len()) && keeps(&[NEAR, FAR], 0));
    assert!(!keeps(&[NEAR], 10) && !keeps(&[FAR], 0));
}

#[test]
fn pauses_of_different_priorities_are_not_joined() {
    let mut records = split_by(0);
    records.pauses[0].priority = 8;
    assert!(records.keeps(3));
}

#[test]
fn a_run_that_ends_in_deadlock_breaks_the_promise_before_the_bound_is_reached() {
    let mut records = paused(&[(0, 10)]);
    records.summary.status = Status::Incomplete;
    records.summary.reason = Some("deadlock".to_owned());
    assert_eq!(records.violations(3), ["deadlocks that were never broken"]);
}

#[test]
fn a_reported_cycle_must_close() {
    let port = |(node, peer)| WatchdogRow {
        at_ns: 9,
        report: 0,
        incident: Incident::Deadlock,
        node,
        port: 2,
        peer,
        priority: 3,
        paused_since_ns: 0,
    };
    let watchdog = [(NEAR, FAR), (FAR, NEAR)].map(port).to_vec();
    let mut records = Records { watchdog, ..Records::clean() };
    assert!(records.keeps(3));
    records.watchdog.pop();
    assert_eq!(records.violations(3), ["reported cycles that do not close"]);
}

#[test]
fn a_pause_may_take_no_time_but_may_not_end_before_it_begins() {
    assert!(paused(&[(5, 5)]).keeps(3));
    assert_eq!(paused(&[(5, 4)]).violations(3), ["pauses that end before they begin"]);
}

#[test]
fn a_port_that_left_no_row_has_sent_only_what_its_peer_received() {
    let times = brief(0, 200);
    let mut records = sending(times.len(), &times);
    records.ports.retain(|port| port.node != NEAR);
    assert_eq!(records.violations(3), TOO_LONG);
    records.ports.iter_mut().for_each(|port| port.received_packets = times.len() as u64);
    assert!(records.keeps(3));
}
