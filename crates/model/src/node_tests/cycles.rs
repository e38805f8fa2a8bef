//! Probes that follow a chain of pauses, and what a switch does when one has gone round.

use super::harness::{FRAME, NodeHarness, control, lost, pause, pfc, resume, time};
use crate::control::{Control, PfcProbe, PfcQuery};
use crate::fault::FaultEvent;
use crate::ids::{NodeId, PortId, Priority, PrioritySet};
use crate::packet::{Frame, PfcFrame};
use crate::record::Incident::{Deadlock, SlowCycle};
use crate::record::{DropCause, PausedPort};
use crate::settings::Headroom;
use crate::settings::WatchdogAction::{self, Drop, Lossless};
use crate::units::{Bytes, Duration};

/// A node, its port, and since when that is paused.
type Paused = (u32, u16, u64);

const NEIGHBOUR: Paused = (5, 0, 0);
/// From port 3, round the triangle.
const ROUND: [Paused; 3] = [(4, 3, 0), (6, 1, 0), (5, 0, 0)];

fn chain(sent_at: u64, path: &[Paused]) -> PfcProbe {
    let port = |&(node, port, since)| PausedPort {
        node: NodeId(node),
        port: PortId(port),
        since: time(since),
    };
    PfcProbe {
        priority: Priority::ROCE,
        sent_at: time(sent_at),
        path: path.iter().map(port).collect(),
        may_drain: false,
    }
}

fn probe(sent_at: u64, path: &[Paused]) -> Frame {
    control(Control::Probe(chain(sent_at, path)))
}

fn question(cycle: PfcProbe) -> Frame {
    control(Control::Query(PfcQuery { priority: cycle.priority, cycle }))
}

fn answer(cycle: PfcProbe) -> Frame {
    control(Control::Stuck(PfcQuery { priority: cycle.priority, cycle }))
}

/// Port 3 is paused from the start, and holds so many packets of port 2. Two make that pause.
fn holding(packets: u64, action: WatchdogAction) -> NodeHarness {
    let mut switch = NodeHarness::switch(|it| {
        (it.switch.reserve, it.switch.xoff) = (Bytes::ZERO, Some(FRAME * 2));
        it.watchdog.action = action;
    });
    switch.receive(3, pause()).at(1).receive_data(packets, 2, 3);
    switch
}

/// Whether a probe that comes in at port 2 goes on by port 3.
fn passes_on(switch: &mut NodeHarness, at: u64, probe: Frame) -> bool {
    switch.run_with_keepalives_until(at).frames(3);
    switch.receive(2, probe).at(at + 1).sent_summary(3).contains("probe")
}

#[test]
fn a_probe_is_passed_on_once_with_the_port_that_it_has_come_to() {
    let mut switch = holding(2, Lossless);
    switch
        .at(200)
        .receive(2, probe(198, &[NEIGHBOUR]))
        .at(210)
        .receive(2, probe(198, &[NEIGHBOUR]));
    assert_eq!(switch.at(220).sent_summary(3), "200 probe[5, 4]");
}

#[test]
fn a_probe_whose_path_may_drain_does_not_stop_a_copy_whose_path_cannot() {
    for (kind, name) in
        [(Control::Probe as fn(_) -> _, "probe"), (Control::LastProbe, "last-probe")]
    {
        for (copies, forwarded) in [([true, true, false], 2), ([false, true, false], 1)] {
            let mut switch = holding(2, Lossless);
            switch.at(200).frames(3);
            for may_drain in copies {
                switch
                    .receive(2, control(kind(PfcProbe { may_drain, ..chain(198, &[NEIGHBOUR]) })));
            }
            let expected = vec![format!("200 {name}[5, 4]"); forwarded].join(", ");
            assert_eq!(switch.at(210).sent_summary(3), expected);
        }
    }
}

#[test]
fn only_a_probes_first_receiver_answers_it() {
    let mut switch = holding(0, Lossless);
    assert_eq!(switch.receive(2, probe(0, &[(6, 1, 0), NEIGHBOUR])).at(10).sent_summary(2), "");
}

#[test]
fn probes_that_are_passed_on_do_not_hold_up_an_answer() {
    let mut switch = holding(2, Lossless);
    // The link is busy until 201.
    switch.at(200).receive_data_as(Priority::CNP, 1, 0, 3);
    switch.receive(3, probe(198, &[(6, 0, 0)])).receive(2, probe(198, &[NEIGHBOUR]));
    assert_eq!(switch.at(210).sent_summary(3), "200 data#0/6, 201 alive, 201 probe[5, 4]");
}

#[test]
fn a_probe_stops_at_a_queue_that_has_been_paused_for_under_an_eighth_of_the_bound() {
    let mut switch = holding(2, Lossless);
    assert!(!passes_on(&mut switch, 124, probe(120, &[NEIGHBOUR])));
    assert!(passes_on(&mut switch, 125, probe(121, &[NEIGHBOUR])));
}

#[test]
fn a_timed_xon_in_a_long_pause_does_not_start_that_count_afresh() {
    for (ends, returns, is_stuck) in [(200, 202, true), (100, 102, false), (130, 240, false)] {
        let mut switch = holding(0, Lossless);
        switch
            .at(ends)
            .receive(3, resume())
            .at(returns)
            .receive(3, pause())
            .at(returns + 1)
            .receive_data(2, 2, 3);
        assert_eq!(passes_on(&mut switch, returns + 5, probe(returns, &[NEIGHBOUR])), is_stuck);
    }
}

#[test]
fn a_probe_stops_at_a_port_that_is_not_pausing_or_may_yet_drain_or_is_frozen() {
    assert!(!passes_on(&mut holding(1, Lossless), 200, probe(198, &[NEIGHBOUR])));

    let mut draining = holding(2, Lossless);
    draining.at(190).receive(0, pause()).at(191).receive_data(1, 2, 0);
    assert!(!passes_on(&mut draining, 200, probe(198, &[NEIGHBOUR])));
    // Now that one is stuck too.
    assert!(passes_on(&mut draining, 400, probe(398, &[NEIGHBOUR])));

    let mut frozen = holding(2, Lossless);
    assert!(!passes_on(frozen.inject_fault(FaultEvent::Freeze), 200, probe(198, &[NEIGHBOUR])));
}

#[test]
fn packets_beyond_a_queues_limit_may_yet_drain_too() {
    let mut switch = NodeHarness::switch(|it| it.switch.queue_limit = Some(FRAME));
    switch
        .receive(3, pause())
        .at(190)
        .receive(0, pause())
        .at(191)
        .receive_data(1, 2, 3)
        .receive_data(2, 2, 0);
    assert!(!passes_on(&mut switch, 200, probe(198, &[NEIGHBOUR])));
}

#[test]
fn packets_that_have_joined_a_stuck_queue_since_the_last_probe_are_counted() {
    let mut switch = holding(2, Lossless);
    assert!(passes_on(&mut switch, 200, probe(198, &[NEIGHBOUR])));
    assert!(passes_on(switch.receive_data(1, 2, 3), 210, probe(208, &[NEIGHBOUR])));
}

#[test]
fn a_queue_is_looked_through_again_in_time_though_it_is_as_deep_as_before() {
    let mut switch = holding(2, Lossless);
    assert!(passes_on(&mut switch, 200, probe(198, &[NEIGHBOUR])));
    switch.receive(3, resume()).at(210).receive(3, pause()).at(211).receive_data(2, 0, 3);
    switch.run_with_keepalives_until(400).frames(3);
    assert_eq!(
        switch.receive(0, probe(398, &[NEIGHBOUR])).at(401).sent_summary(3),
        "400 probe[5, 4]"
    );
}

#[test]
fn a_probe_stops_when_it_is_older_than_the_next_or_began_at_a_port_that_is_no_higher() {
    let mut switch = holding(2, Lossless);
    assert!(!passes_on(&mut switch, 400, probe(129, &[NEIGHBOUR])));
    assert!(!passes_on(&mut switch, 410, probe(400, &[(4, 2, 0), NEIGHBOUR])));
    // This is from its own port, but from another pause.
    assert!(!passes_on(&mut switch, 420, probe(400, &[(4, 3, 7), NEIGHBOUR])));
    assert_eq!(switch.incidents(), []);
}

#[test]
fn a_probe_that_comes_back_reports_the_cycle_tells_the_rest_of_it_and_frees_the_queue() {
    let mut switch = holding(2, Lossless);
    switch.at(280).receive(2, probe(270, &ROUND)).at(300);
    assert_eq!(switch.incidents(), [(280, Deadlock)]);
    assert_eq!(
        switch.sent_summary(3),
        "270 probe[4], 280 cycle[6, 5], 280 data#0/escape, 281 data#1/escape"
    );
    assert_eq!(switch.sent_summary(2), "1 pause, 281 resume");
}

/// The cycle [`ROUND`], one of whose pauses also waits for queues that are not on it.
fn may_drain(sent_at: u64) -> PfcProbe {
    PfcProbe { may_drain: true, ..chain(sent_at, &ROUND) }
}

#[test]
fn a_cycle_that_may_drain_is_a_deadlock_only_once_its_query_is_answered() {
    let mut switch = holding(2, Lossless);
    switch.at(280).receive(2, control(Control::Probe(may_drain(270))));
    switch.at(290).receive(2, question(may_drain(270))).at(300);
    assert_eq!(switch.sent_summary(3), "270 probe[4], 280 query[4, 6, 5]");
    assert_eq!(switch.sent_summary(2), "1 pause, 290 stuck[4, 6, 5]");
    switch.receive(3, answer(may_drain(270)));
    assert_eq!(switch.incidents(), [(280, SlowCycle), (300, Deadlock)]);
}

#[test]
fn a_pause_that_would_end_if_a_host_took_its_packets_is_no_deadlock_and_answers_no_query() {
    for (for_cycle, is_deadlock) in [(1, false), (3, true)] {
        let mut switch = holding(0, Lossless);
        switch.fabric.settings.switch.xon_offset = Bytes::ZERO;
        switch.receive(0, pause()).at(2).receive_data(for_cycle, 2, 3).receive_data(3, 2, 0);
        switch.run_with_keepalives_until(270).receive(2, question(may_drain(260)));
        assert_eq!(switch.at(280).sent_summary(3).contains("query"), is_deadlock);
        assert!(!switch.sent_summary(2).contains("stuck"));
        let found = if is_deadlock { Deadlock } else { SlowCycle };
        assert_eq!(switch.receive(2, probe(270, &ROUND)).incidents(), [(280, found)]);
    }
}

#[test]
fn a_cycle_that_may_drain_is_broken_too_after_an_eighth_of_the_time_to_give_up() {
    let mut switch = holding(2, Lossless);
    switch.fabric.settings.nic.give_up_after = Duration::from_millis(16);
    for at in [1990, 2000] {
        assert!(!switch.run_with_keepalives_until(at).sent_summary(3).contains("escape"));
        switch.receive(2, control(Control::Probe(may_drain(at))));
    }
    assert_eq!(switch.incidents(), [(1990, SlowCycle)]);
    assert!(switch.at(2010).sent_summary(3).contains("data#0/escape"));
}

#[test]
fn a_switch_sends_a_last_probe_as_it_releases_another_or_flushes_what_keeps_that_paused() {
    for (packets, action, from, sent) in [
        (2, Lossless, 600, "701 last-probe[4]"),
        (2, Drop, 404, "490 last-probe[4], 530 last-probe[4], 539 last-probe[4]"),
        (1, Lossless, 600, ""),
    ] {
        let mut switch = holding(packets, action);
        switch.run_with_keepalives_until(from).frames(3);
        assert_eq!(switch.run_with_keepalives_until(from + 136).sent_summary(3), sent);
    }
}

fn last_probe(sent_at: u64, path: &[Paused]) -> Frame {
    control(Control::LastProbe(PfcProbe { may_drain: true, ..chain(sent_at, path) }))
}

#[test]
fn a_last_probe_follows_any_pause_that_began_before_it_and_a_higher_port_takes_it_over() {
    let mut switch = holding(0, Lossless);
    switch.at(10).receive(3, resume()).at(20).receive(3, pause()).at(21).receive_data(2, 2, 3);
    switch.at(30).receive(2, last_probe(15, &[NEIGHBOUR]));
    switch.at(40).receive(2, last_probe(25, &[NEIGHBOUR]));
    switch.at(50).receive(2, last_probe(25, &[NEIGHBOUR]));
    switch.at(60).receive(2, last_probe(26, &[(4, 2, 0), NEIGHBOUR]));
    assert_eq!(switch.at(70).sent_summary(3), "40 last-probe[5, 4], 60 last-probe[4]");
}

#[test]
fn a_last_probe_without_an_origin_takes_one_at_the_lowest_switch_of_a_cycle() {
    let mut switch = holding(2, Lossless);
    assert_eq!(
        switch.at(30).receive(2, last_probe(20, &[])).at(40).sent_summary(3),
        "30 last-probe[4]"
    );
}

#[test]
fn a_last_probe_that_comes_back_reports_nothing_until_its_query_is_answered() {
    let mut switch = holding(2, Lossless);
    switch.at(30).receive(2, last_probe(20, &ROUND)).at(40);
    assert_eq!(switch.sent_summary(3), "30 query[4, 6, 5]");
    switch.receive(3, answer(may_drain(20)));
    assert_eq!(switch.incidents(), [(40, Deadlock)]);
}

#[test]
fn a_last_probe_whose_path_cannot_drain_has_a_query_of_its_own() {
    let mut switch = holding(2, Lossless);
    switch.at(30).receive(2, last_probe(20, &ROUND));
    switch.at(35).receive(2, control(Control::LastProbe(chain(20, &ROUND)))).at(40);
    assert_eq!(switch.sent_summary(3), "30 query[4, 6, 5], 35 query[4, 6, 5]");
    switch.receive(3, answer(chain(20, &ROUND)));
    assert_eq!(switch.incidents(), [(40, Deadlock)]);
}

/// A query that comes in at port 2 about the instant `sent_at`, for a cycle that goes on by port 3.
fn query(sent_at: u64) -> PfcProbe {
    PfcProbe { may_drain: true, ..chain(sent_at, &[NEIGHBOUR, ROUND[0], ROUND[1]]) }
}

#[test]
fn a_query_is_not_answered_for_a_pause_that_has_been_broken_since_the_instant_in_question() {
    for is_broken in [false, true] {
        let mut switch = holding(2, Lossless);
        if is_broken {
            switch.at(25).receive(3, resume()).at(28).receive(3, pause());
            switch.at(29).receive_data(2, 2, 3);
        }
        switch.at(40).receive(2, question(query(20)));
        switch.at(50).receive(3, answer(query(20))).at(60);
        assert_eq!(switch.sent_summary(2).contains("stuck"), !is_broken);
    }
}

#[test]
fn a_switch_remembers_a_wait_that_a_release_has_ended_and_has_the_next_switch_remember_too() {
    let resumed = PrioritySet::only(Priority::ROCE);
    let xon = PfcFrame { resume: resumed, after_release: resumed, ..PfcFrame::default() };
    for (sent_at, is_answered) in [(20, true), (31, false)] {
        let mut switch = holding(2, Lossless);
        switch.at(20).frames(2);
        switch.at(30).receive(3, Frame::Pfc(Box::new(xon))).at(40);
        assert!(matches!(&switch.frames(2)[..], [(_, Frame::Pfc(sent))] if **sent == xon));
        switch.receive(2, question(query(sent_at)));
        switch.at(50).receive(3, answer(query(sent_at))).at(60);
        assert_eq!(switch.sent_summary(2).contains("stuck"), is_answered);
    }
}

#[test]
fn a_query_is_not_answered_if_the_peer_had_yet_to_obey_an_xon() {
    let mut switch = NodeHarness::switch(|it| {
        (it.switch.reserve, it.switch.xoff) = (Bytes::ZERO, Some(FRAME * 2));
        (it.switch.latency, it.pfc.reaction) = (Duration::ZERO, Duration::from_micros(10));
    });
    switch.receive(3, pause()).at(11).receive_data(2, 2, 3);
    switch.at(20).receive(3, resume()).at(25).receive(3, pause()).at(36).receive_data(2, 2, 3);
    assert_eq!(switch.at(40).sent_summary(2), "11 pause, 31 resume, 36 pause");
    switch.frames(3);
    // The peer is resumed at 43, and is paused again at 48.
    for (sent_at, sent) in [(40, ""), (49, "49 query[5, 4, 6]")] {
        switch.at(sent_at).receive(2, question(query(sent_at)));
        assert_eq!(switch.sent_summary(3), sent);
    }
}

#[test]
fn a_packet_beyond_a_stuck_queues_limit_keeps_its_port_paused_whatever_else_leaves() {
    for (full, other) in [(3, 0), (0, 3)] {
        let mut switch = NodeHarness::switch(|it| it.switch.queue_limit = Some(FRAME * 2));
        switch.receive(3, pause()).receive(0, pause()).at(1).receive_data(2, 1, full);
        switch.receive_data(1, 2, full).receive_data(2, 2, other);
        switch.at(30).receive(2, last_probe(20, &[NEIGHBOUR]));
        switch.at(40).receive(2, question(query(20)));
        let sent = if full == 3 { "30 last-probe[5, 4], 40 query[5, 4, 6]" } else { "" };
        assert_eq!(switch.at(50).sent_summary(3), sent);
    }
}

#[test]
fn a_link_credit_does_not_hide_a_packet_beyond_a_queues_limit_from_the_last_probes() {
    let mut switch = NodeHarness::switch(|it| it.switch.queue_limit = Some(FRAME * 2));
    switch.receive(3, pause()).receive(0, pause()).at(1).receive_data(2, 1, 3);
    switch.receive_data(1, 2, 3).receive_data(2, 2, 0);
    let request = Control::CreditRequest { priority: Priority::ROCE, bytes: FRAME * 2 };
    switch.at(30).receive(2, control(request));
    switch.at(40).receive(2, question(query(20)));
    assert_eq!(switch.at(50).sent_summary(3), "30 last-probe[4], 40 query[5, 4, 6]");
}

/// Half of the pool waits at `Priority::TRIMMED` for the port that leads to `host`. That has lowered the
/// threshold of port 2, which has paused without using its headroom. All its packets wait for port 3.
fn crowded(host: u16) -> NodeHarness {
    let mut switch = NodeHarness::switch(|it| {
        it.priorities.lossless = vec![Priority::ROCE, Priority::TRIMMED].into();
        (it.switch.reserve, it.switch.xon_offset) = (Bytes::ZERO, Bytes::ZERO);
        (it.switch.buffer, it.switch.alpha, it.pfc.expires) = (Bytes(500_000), 8.0, true);
    });
    let pool = switch.fabric.buffer_layout(NodeId(4))[0].pool().0;
    let others = pool / 2 / FRAME.0;
    switch.receive(3, pause()).receive(host, pfc(&[Priority::TRIMMED], &[])).at(1);
    switch.receive_data_as(Priority::TRIMMED, others, 1, host.into());
    switch.receive_data((8 * (pool - others * FRAME.0)).div_ceil(9 * FRAME.0), 2, 3);
    assert_eq!(switch.at(10).sent_summary(2), "1 pause");
    switch
}

#[test]
fn a_pause_whose_threshold_rises_as_a_host_takes_another_prioritys_packets_is_no_deadlock() {
    for (expires, found) in [(true, SlowCycle), (false, Deadlock)] {
        let mut switch = crowded(0);
        // Without a refresh of its XOFF, the switch would never notice the higher threshold.
        switch.fabric.settings.pfc.expires = expires;
        switch.at(40).receive(2, question(query(20)));
        assert_eq!(switch.at(50).sent_summary(3).contains("query"), !expires);
        assert_eq!(switch.at(280).receive(2, probe(270, &ROUND)).incidents(), [(280, found)]);
    }
}

#[test]
fn a_query_follows_the_queues_that_kept_a_threshold_low_even_if_a_release_has_since_moved_them() {
    let other = PrioritySet::only(Priority::TRIMMED);
    for (is_moved, after_release, is_answered) in
        [(false, PrioritySet::EMPTY, true), (true, PrioritySet::EMPTY, false), (true, other, true)]
    {
        let mut switch = crowded(3);
        if is_moved {
            let xon = PfcFrame { resume: other, after_release, ..PfcFrame::default() };
            switch.at(30).receive(3, Frame::Pfc(Box::new(xon)));
        }
        switch.at(40).receive(2, question(query(20))).at(50).receive(3, answer(query(20)));
        assert_eq!(switch.at(60).sent_summary(2), "");
        let stuck = PfcQuery { cycle: query(20), priority: Priority::TRIMMED };
        switch.receive(3, control(Control::Stuck(stuck)));
        assert_eq!(switch.at(70).sent_summary(2).contains("stuck"), is_answered);
    }
}

#[test]
fn a_query_follows_a_port_that_a_crowded_pool_keeps_paused_even_if_a_host_takes_some_of_its_packets()
 {
    for (holder, sent) in [(3, "40 query[5, 4, 6], 40 query[5, 4, 6]"), (0, "")] {
        let mut switch = crowded(holder);
        switch.receive(1, pause()).at(12).receive_data(1, 2, 1);
        switch.at(40).receive(2, question(query(20)));
        assert_eq!(switch.at(50).sent_summary(3), sent);
    }
}

#[test]
fn a_last_probe_follows_a_port_that_a_crowded_pool_keeps_paused_too() {
    for (holder, sent) in [(3, "40 last-probe[5, 4]"), (0, "")] {
        let mut switch = crowded(holder);
        switch.receive(1, pause()).at(12).receive_data(1, 2, 1);
        switch.at(40).receive(2, last_probe(20, &[NEIGHBOUR]));
        assert_eq!(switch.at(50).sent_summary(3), sent);
    }
}

#[test]
fn a_switch_remembers_that_a_crowded_pool_kept_a_port_paused_when_a_release_ends_that() {
    let mut switch = crowded(3);
    switch.receive(1, pause()).at(12).receive_data(1, 2, 1);
    let resumed = PrioritySet::only(Priority::ROCE);
    let xon = PfcFrame { resume: resumed, after_release: resumed, ..PfcFrame::default() };
    switch.at(30).receive(3, Frame::Pfc(Box::new(xon)));
    switch.at(40).receive(2, question(query(20)));
    assert_eq!(switch.at(50).sent_summary(3).matches("query").count(), 2);
}

#[test]
fn a_switch_that_is_told_of_a_cycle_frees_its_queue_and_reports_nothing() {
    let mut switch = holding(2, Lossless);
    switch.at(200).receive(2, control(Control::Cycle(chain(190, &ROUND[..1])))).at(210);
    assert_eq!(switch.sent_summary(3), "200 data#0/escape, 201 data#1/escape");
    assert_eq!(switch.incidents(), []);
}

#[test]
fn the_shipping_watchdog_reports_a_cycle_once_and_not_as_a_storm_too() {
    let mut switch = holding(2, Drop);
    switch.at(280).receive(2, probe(270, &ROUND)).at(290).receive(2, probe(270, &ROUND)).at(1000);
    assert_eq!(switch.incidents(), [(280, Deadlock)]);
    assert_eq!(switch.drops(), [(540, DropCause::Watchdog); 2]);
}

#[test]
fn what_has_escaped_when_routes_change_keeps_no_port_paused_and_leaves_room_for_more() {
    let mut switch = NodeHarness::switch(|it| {
        (it.switch.reserve, it.switch.headroom) = (Bytes::ZERO, Headroom::Fixed(FRAME * 7));
        it.switch.buffer = FRAME * (4 * 7 + 5);
    });
    // Two frames and the headroom.
    switch.receive(0, pause()).at(2).receive_data_as(Priority::ESCAPE, 9, 2, 0);
    switch.at(10).inject_fault(FaultEvent::LinkDown(PortId(3))).at(20).receive_data_as(
        Priority::ESCAPE,
        2,
        2,
        0,
    );
    assert_eq!(switch.sent_summary(2), "2 pause/escape, 10 lost[6], 10 resume/escape");
    switch.at(30).receive_data_as(Priority::ESCAPE, 7, 2, 0);
    assert_eq!((switch.sent_summary(2), switch.drops()), ("30 pause/escape".to_owned(), vec![]));
    // Nor does it count against the loan for a timed XON, which is all that this pool can afford.
    assert_eq!(
        switch.run_with_keepalives_until(800).sent_summary(2),
        "730 resume/escape, 732 pause/escape"
    );
}

#[test]
fn escaped_packets_take_a_new_route_at_once() {
    let mut switch = holding(0, Lossless);
    switch.receive(3, pfc(&[Priority::ESCAPE], &[])).at(2).receive_data_as(
        Priority::ESCAPE,
        1,
        2,
        3,
    );
    switch.at(10).receive(2, lost(6, &[4])).at(20);
    assert!(switch.sent_summary(2).ends_with("10 data#0/escape"));
    // So do those that come later, while all others still take the old one.
    switch.receive_data_as(Priority::ESCAPE, 1, 2, 3).receive_data(1, 0, 3).at(30);
    assert_eq!(switch.sent_summary(2), "20 data#0/escape");
}
