//! The watchdog at both ends of a long pause, and when each of its steps comes.

use super::harness::{FRAME, NodeHarness, control, pause, pfc, resume, time};
use crate::control::{Control, PfcProbe};
use crate::fault::FaultEvent;
use crate::ids::{NodeId, PortId, Priority};
use crate::packet::Frame;
use crate::record::Incident::Storm;
use crate::record::{DropCause, Event, PausedPort};
use crate::settings::{Headroom, Settings, WatchdogAction};
use crate::units::{Bytes, Duration};

fn alive() -> Frame {
    control(Control::Alive)
}

fn probe_from(node: u32) -> Frame {
    let path = vec![PausedPort { node: NodeId(node), port: PortId(0), since: time(0) }];
    control(Control::Probe(PfcProbe { priority: Priority::ROCE, sent_at: time(0), path }))
}

/// When port 0 has first paused its peer since it was last asked.
fn next_pause(switch: &mut NodeHarness) -> u64 {
    let is_pause = |frame: &Frame| matches!(frame, Frame::Pfc(it) if !it.pause.is_empty());
    switch.frames(0).iter().find(|(_, frame)| is_pause(frame)).unwrap().0
}

#[test]
fn a_paused_port_probes_three_times_within_the_bound_and_spares_a_peer_that_answers() {
    let mut switch = NodeHarness::switch(|_| {});
    // An earlier pause does not count.
    switch.receive(0, pause()).at(50).receive(0, resume()).at(100).receive(0, pause());
    assert_eq!(
        switch.run_with_keepalives_until(1100).sent_summary(0),
        "370 probe[4], 640 probe[4], 910 probe[4]"
    );
    assert_eq!(switch.incidents(), []);
}

#[test]
fn a_peer_that_misses_any_probe_is_cut_off_a_tenth_of_the_bound_later() {
    for (last_heard, cut_at) in [(0, 370), (300, 640), (600, 910)] {
        let mut switch = NodeHarness::switch(|_| {});
        switch
            .receive(0, pause())
            .at(1)
            .receive_data(1, 1, 0)
            .run_with_keepalives_until(last_heard + 1)
            .at(1000);
        assert_eq!(switch.incidents(), [(cut_at, Storm)]);
        // What waited for it is lost, and so is what it sends.
        let drops = switch.receive_data(1, 0, 1).drops();
        assert_eq!(drops, [cut_at, 1000].map(|at| (at, DropCause::CrashedOrCut)));
    }
}

#[test]
fn a_switch_that_was_cut_off_is_taken_back_when_it_speaks_and_its_pause_is_timed_afresh() {
    let mut switch = NodeHarness::switch(|_| {});
    switch.receive(2, pause()).at(500).receive(2, alive()).at(1000);
    assert_eq!(switch.sent_summary(3), "370 lost[5], 500 lost[], 870 lost[5]");
    assert_eq!(switch.incidents(), [(370, Storm), (870, Storm)]);
}

#[test]
fn a_pause_of_another_priority_does_not_move_the_time_to_answer() {
    let mut switch = NodeHarness::switch(|_| {});
    switch.receive(0, pause()).at(50).receive(0, pfc(&[Priority::CNP], &[])).at(1000);
    assert_eq!(switch.incidents(), [(370, Storm)]);
}

#[test]
fn a_node_answers_probes_only_while_it_is_healthy_and_says_when_it_has_recovered() {
    for (begin, end) in
        [(FaultEvent::Freeze, FaultEvent::Unfreeze), (FaultEvent::StartStorm, FaultEvent::EndStorm)]
    {
        for mut node in [NodeHarness::switch(|_| {}), NodeHarness::host(&[], |_| {})] {
            assert_eq!(node.receive(0, probe_from(0)).at(10).sent_summary(0), "0 alive");
            // Two faults overlap.
            node.inject_fault(begin).at(20).inject_fault(begin).at(30).inject_fault(end);
            assert!(
                !node.at(40).receive(0, probe_from(0)).at(50).sent_summary(0).contains("alive")
            );
            assert!(node.inject_fault(end).at(60).sent_summary(0).contains("50 alive"));
        }
    }
}

#[test]
fn a_storm_pauses_all_that_each_peer_can_stop_until_it_ends() {
    let mut switch = NodeHarness::switch(|_| {});
    switch.inject_fault(FaultEvent::StartStorm).at(900).inject_fault(FaultEvent::EndStorm).at(2000);
    assert_eq!(switch.sent_summary(0), "0 pause, 900 resume, 900 alive");
    let to_a_switch = switch.sent_summary(2).replace("0 lost[], ", "");
    assert_eq!(to_a_switch, "0 pause+pause/escape, 900 resume+resume/escape, 900 alive");
}

#[test]
fn a_storm_that_returns_at_once_must_first_let_two_frames_in() {
    let mut switch = NodeHarness::switch(|_| {});
    switch.inject_fault(FaultEvent::StartStorm).at(100).inject_fault(FaultEvent::EndStorm);
    assert_eq!(switch.at(101).sent_summary(0), "0 pause, 100 resume, 100 alive");
    assert_eq!(next_pause(switch.inject_fault(FaultEvent::StartStorm).at(200)), 102);
}

#[test]
fn only_switches_miss_a_frozen_switchs_keepalives_and_only_under_the_lossless_watchdog() {
    for (action, is_missed) in [(WatchdogAction::Lossless, true), (WatchdogAction::Drop, false)] {
        let mut switch = NodeHarness::switch(|it| it.watchdog.action = action);
        switch.inject_fault(FaultEvent::Freeze).at(10);
        assert_eq!(
            [0, 2].map(|port| switch.sent_summary(port).contains("0 silence")),
            [false, is_missed]
        );
    }
}

#[test]
fn a_switch_is_cut_off_once_its_keepalives_have_been_missing_for_half_the_bound() {
    let silence = || control(Control::KeepalivesStopped);
    let mut switch = NodeHarness::switch(|_| {});
    switch.receive(2, silence()).at(100).receive(2, alive());
    switch.at(200).receive(2, silence()).at(300).receive(2, silence()).at(2000);
    assert_eq!(switch.incidents(), [(700, Storm)]);
}

#[test]
fn a_switch_that_has_been_cut_off_for_its_pause_is_not_cut_off_again_for_its_silence() {
    let mut switch = NodeHarness::switch(|_| {});
    switch.receive(2, pause()).receive(2, control(Control::KeepalivesStopped)).at(2000);
    assert_eq!(switch.incidents(), [(370, Storm)]);
}

#[test]
fn the_shipping_watchdog_flushes_a_queue_and_discards_until_the_pause_is_gone() {
    let mut switch = NodeHarness::switch(|it| it.watchdog.action = WatchdogAction::Drop);
    switch
        .receive(0, pause())
        .at(1)
        .receive_data(1, 1, 0)
        .at(1000)
        .receive_data(1, 1, 0)
        .receive(0, resume());
    switch.at(1100).receive_data(1, 1, 0).at(2000);
    assert_eq!(switch.incidents(), [(540, Storm)]);
    assert_eq!(switch.drops(), [540, 1000].map(|at| (at, DropCause::Watchdog)));
    assert!(switch.sent_summary(0).ends_with("1100 data#0"));
}

#[test]
fn the_shipping_watchdog_discards_what_arrives_on_a_shut_port_until_it_is_restored() {
    let mut switch = NodeHarness::switch(|it| it.watchdog.action = WatchdogAction::Drop);
    switch.receive(0, pause()).at(1).receive_data(1, 0, 1).at(1000).receive_data(1, 0, 1);
    switch.receive(0, resume()).at(1100).receive_data(1, 0, 1).at(2000);
    assert_eq!(switch.drops(), [(1000, DropCause::Watchdog)]);
    assert_eq!(switch.sent_summary(1), "1 data#0, 1100 data#0");
}

#[test]
fn the_shipping_watchdog_cuts_no_neighbour_off_though_its_probes_go_unanswered() {
    let mut switch = NodeHarness::switch(|it| it.watchdog.action = WatchdogAction::Drop);
    switch.receive(2, pause()).at(150).receive(2, pfc(&[Priority::CNP], &[])).at(2000);
    switch.receive_data(1, 2, 0).receive_data_as(Priority::try_from(0).unwrap(), 1, 2, 0);
    assert_eq!(switch.drops(), [(2000, DropCause::Watchdog)]);
    assert_eq!(switch.sent_summary(0), "2000 data#0/0");
}

#[test]
fn a_pause_that_is_answered_by_discarding_keeps_nothing_waiting_however_often_it_is_repeated() {
    let mut switch = NodeHarness::switch(|it| it.watchdog.action = WatchdogAction::Drop);
    switch.receive(0, pause()).at(600).receive(0, pause()).at(700).receive(0, resume()).at(2000);
    let ended = switch.recorded(|it| matches!(it, Event::PauseEnded { .. }).then_some(()));
    assert_eq!(ended, [(540, ())]);
}

#[test]
fn without_a_watchdog_nothing_is_done_at_either_end() {
    let mut switch = NodeHarness::switch(|it| {
        (it.watchdog.action, it.switch.queue_limit) = (WatchdogAction::Off, Some(FRAME));
    });
    switch.receive(2, pause()).at(1).receive_data(2, 0, 2).at(5000);
    assert_eq!([switch.sent_summary(0), switch.sent_summary(2)], ["1 pause", ""]);
}

/// Port 0 has paused its peer since 1, with its headroom full, and so many packets of the `pool`
/// are left. They all wait for port 2.
pub(super) fn congested(pool: u64) -> NodeHarness {
    congested_with(pool, |_| {})
}

/// Like [`congested`], for tests of the exact length of a timed XON, which follows the round trip.
pub(super) fn congested_without_latency(pool: u64) -> NodeHarness {
    congested_with(pool, |it| {
        it.switch.latency = Duration::ZERO;
        it.nic.send_latency = Duration::ZERO;
        it.nic.receive_latency = Duration::ZERO;
    })
}

fn congested_with(pool: u64, adjust: impl FnOnce(&mut Settings)) -> NodeHarness {
    let mut switch = NodeHarness::switch(|settings| {
        let it = &mut settings.switch;
        (it.reserve, it.headroom) = (Bytes::ZERO, Headroom::Fixed(FRAME * 7));
        (it.buffer, it.xoff) = (FRAME * (4 * 7 + 10 + pool), Some(FRAME * 10));
        it.lossy_alpha = 1000.0;
        adjust(settings);
    });
    switch.receive(2, pause()).at(1).receive_data(10 + 7, 0, 2);
    switch
}

#[test]
fn a_congested_port_lets_its_peer_in_for_a_round_trip_and_then_for_two_frames_at_a_time() {
    let mut switch = congested_without_latency(100);
    // The XOFF that ends a timed XON may wait for a frame, and so may the peer's last: two more come.
    switch
        .run_with_keepalives_until(710)
        .receive_data(6 + 2, 0, 2)
        .run_with_keepalives_until(1420)
        .receive_data(2 + 2, 0, 2);
    assert_eq!(switch.sent_summary(0), "1 pause, 701 resume, 707 pause, 1407 resume, 1409 pause");
    assert_eq!((switch.drops(), switch.incidents()), (vec![], vec![]));

    // Once it has drained, the pool has all its loans back.
    switch.receive(2, resume()).receive(3, pfc(&[Priority::CNP], &[])).at(1500);
    assert_eq!(switch.receive_data_as(Priority::CNP, 110 + 1, 1, 3).drops().len(), 1);
}

#[test]
fn what_is_lent_to_a_port_is_not_there_for_others() {
    let mut switch = congested_without_latency(100);
    switch.receive(3, pfc(&[Priority::CNP], &[])).run_with_keepalives_until(710);
    // A little over 8 packets are lent.
    assert_eq!(switch.receive_data_as(Priority::CNP, 100, 1, 3).drops().len(), 9);
}

#[test]
fn a_pool_that_could_not_afford_every_port_two_long_timed_xons_gives_a_short_one() {
    for (pool, ends_at) in [(67, 707), (66, 703), (5, 703)] {
        let said = congested_without_latency(pool).run_with_keepalives_until(800).sent_summary(0);
        assert_eq!(said, format!("1 pause, 701 resume, {ends_at} pause"), "{pool}");
    }
}

#[test]
fn a_frozen_switch_lets_nothing_in_until_it_thaws_and_then_at_once_if_its_pause_is_old() {
    for (thaws_at, passes_at) in [(100, 701), (300, 300), (900, 900)] {
        let mut switch = congested(100);
        switch
            .at(2)
            .inject_fault(FaultEvent::Freeze)
            .run_with_keepalives_until(thaws_at)
            .inject_fault(FaultEvent::Unfreeze);
        let said = switch
            .run_with_keepalives_until(950)
            .sent_summary(0)
            .replace(&format!("{thaws_at} alive, "), "");
        assert!(said.starts_with(&format!("1 pause, {passes_at} resume")), "{said}");
    }
}

#[test]
fn a_storm_does_not_cut_short_an_ordinary_release_by_a_switch_that_has_been_ill() {
    let mut switch = congested(100);
    switch.at(2).inject_fault(FaultEvent::Freeze).at(3).inject_fault(FaultEvent::Unfreeze).at(10);
    // It resumes when only one of its 17 packets is left.
    assert!(switch.receive(2, resume()).at(26).sent_summary(0).ends_with("25 resume"));
    assert_eq!(next_pause(switch.inject_fault(FaultEvent::StartStorm).at(100)), 27);
}

#[test]
fn the_first_storm_of_a_switch_does_not_cut_short_an_ordinary_release_either() {
    let mut switch = congested(100);
    assert!(switch.at(10).receive(2, resume()).at(26).sent_summary(0).ends_with("25 resume"));
    assert_eq!(next_pause(switch.inject_fault(FaultEvent::StartStorm).at(100)), 27);
}

#[test]
fn a_repeated_pause_holds_a_host_until_its_last_expiry_and_wakes_it_for_no_other() {
    let mut host = NodeHarness::host(&[], |it| {
        it.pfc.expires = true;
        it.watchdog.bound = Duration::from_millis(1000);
    });
    let first = host.receive(0, pause()).at(1).node.next_timer();
    let last = host.at(10).receive(0, pause()).at(11).node.next_timer();
    assert_eq!(last, first + Duration::from_micros(10));
    let is_end = |event: &Event| matches!(event, Event::PauseEnded { .. }).then_some(());
    let ends = [0, 1].map(|more| host.at(last.as_nanos() / 1000 + more).recorded(is_end).len());
    assert_eq!(ends, [0, 1]);
}
