//! Probes that follow a chain of pauses, and what a switch does when one has gone round.

use super::harness::{FRAME, NodeHarness, control, lost, pause, pfc, resume, time};
use crate::control::{Control, PfcProbe};
use crate::fault::FaultEvent;
use crate::ids::{NodeId, PortId, Priority};
use crate::packet::Frame;
use crate::record::Incident::Deadlock;
use crate::record::{DropCause, PausedPort};
use crate::settings::Headroom;
use crate::settings::WatchdogAction::{self, Drop, Lossless};
use crate::units::Bytes;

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
    }
}

fn probe(sent_at: u64, path: &[Paused]) -> Frame {
    control(Control::Probe(chain(sent_at, path)))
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

#[test]
fn a_cycle_that_also_waits_for_a_host_is_reported_and_broken_too() {
    let mut switch = holding(0, Lossless);
    switch.receive(0, pause()).at(2).receive_data(1, 2, 3).receive_data(3, 2, 0);
    switch.run_with_keepalives_until(280).receive(2, probe(270, &ROUND)).at(290);
    assert_eq!(switch.incidents(), [(280, Deadlock)]);
    assert!(switch.sent_summary(3).ends_with("280 data#0/escape"));
}

#[test]
fn a_passive_watchdog_releases_flushes_and_reports_nothing_while_its_peers_answer() {
    for action in [Lossless, Drop] {
        let mut switch = holding(2, action);
        switch.fabric.settings.watchdog.is_passive = true;
        switch.run_with_keepalives_until(280).receive(2, probe(270, &ROUND));
        let request = Control::CreditRequest { priority: Priority::ROCE, bytes: FRAME };
        switch.receive(2, control(request)).run_with_keepalives_until(3000);
        assert_eq!(switch.sent_summary(2), "1 pause");
        assert!(!switch.sent_summary(3).contains("data"));
        assert_eq!((switch.incidents(), switch.drops()), (vec![], vec![]));
    }
}

#[test]
fn a_passive_watchdog_still_gives_up_on_a_peer_that_does_not_answer() {
    for action in [Lossless, Drop] {
        let mut switch = holding(2, action);
        switch.fabric.settings.watchdog.is_passive = true;
        assert!(switch.at(1000).sent_summary(2).contains("resume"));
    }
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
