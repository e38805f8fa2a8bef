//! Tests of when a sender goes back to `snd_una`, resends a single packet, probes or gives up.

use std::collections::BTreeSet;

use super::harness::{NodeHarness, SPAN, packet, pause, resume};
use crate::fault::FaultEvent;
use crate::ids::{Priority, PrioritySet};
use crate::packet::{Frame, Kind, Packet, QpProbe};
use crate::record::{Ending, Event};
use crate::settings::WatchdogAction::{Lossless, Off};
use crate::settings::{Balance, Recovery, Settings, TimeoutAction};
use crate::units::Duration;

/// Returns a sending host. Its base round trip is 10 µs, its RTO is 1,000 µs, and it gives up on a
/// message after 3,500 µs.
fn sender(messages: &[(u64, u64)], adjust: impl FnOnce(&mut Settings)) -> NodeHarness {
    NodeHarness::host(messages, |it| {
        it.nic.base_rtt = Some(Duration::from_micros(10));
        it.nic.rto = Duration::from_micros(1000);
        it.nic.give_up_after = Duration::from_micros(3500);
        adjust(it);
    })
}

/// Returns a reply that asks for packet number `next`, and answers a packet that was sent at
/// `sent_at` µs.
fn reply(kind: Kind, next: u64, sent_at: u32) -> Packet {
    Packet { stamp: sent_at * 1000, ..packet(kind, (1, 0), next) }
}

fn ack(next: u64, sent_at: u32) -> Frame {
    Frame::Packet(Box::new(reply(Kind::Ack, next, sent_at)))
}

fn nak(next: u64, sent_at: u32) -> Frame {
    Frame::Packet(Box::new(reply(Kind::Nak, next, sent_at)))
}

/// Returns a selective ACK, which says that packet `early` has arrived and packet `next` has not.
fn sack(next: u64, early: u64, sent_at: u32) -> Frame {
    let mut ack = reply(Kind::Ack, next, sent_at);
    ack.ext.get_or_insert_default().early = Some(SPAN * early);
    Frame::Packet(Box::new(ack))
}

fn endings(host: &NodeHarness) -> Vec<(u64, Ending)> {
    host.recorded(|event| match event {
        Event::Ended { ending, .. } => Some(*ending),
        _ => None,
    })
}

#[test]
fn a_nak_makes_the_sender_go_back_at_once_unless_an_ack_has_overtaken_it() {
    let mut host = sender(&[(0, 4)], |_| {});
    assert_eq!(host.at(10).sent_summary(0), "0 data#0, 1 data#1, 2 data#2, 3 data#3");
    assert_eq!(host.receive(0, nak(2, 3)).at(20).sent_summary(0), "10 data#2, 11 data#3");
    host.receive(0, ack(3, 10)).at(21).receive(0, nak(2, 3)).receive(0, ack(1, 0));
    assert_eq!(host.at(100).sent_summary(0), "");
}

#[test]
fn a_sender_that_keeps_losing_one_packet_waits_a_random_time_that_doubles_up_to_a_limit() {
    let mut host = sender(&[(0, 1)], |it| {
        it.nic.rto = Duration::MAX_INPUT;
        it.nic.give_up_after = Duration::MAX_INPUT;
    });
    let waits = Vec::from_iter((0..40).map(|losses| {
        let now = 3000 * (losses + 1);
        host.at(now).frames(0);
        let waited = host.receive(0, nak(0, 0)).at(now + 2999).frames(0)[0].0 - now;
        assert!(waited < 10 << losses.min(8), "{waited} after {losses}");
        waited
    }));
    assert!(waits[0] == 0 && waits[1..4].iter().sum::<u64>() > 0, "{waits:?}");
    assert!(waits.iter().any(|&waited| waited > 10 << 7), "{waits:?}");
}

#[test]
fn the_rto_runs_from_the_last_ack_that_advanced_snd_una() {
    let mut host = sender(&[(0, 2)], |_| {});
    host.at(300).receive(0, ack(1, 0)).at(600).receive(0, ack(1, 0)).frames(0);
    assert_eq!(host.at(2000).sent_summary(0), "1300 data#1");
}

#[test]
fn later_packets_do_not_put_off_the_timeout_but_an_idle_time_does() {
    let mut host = sender(&[(0, 1), (400, 1), (800, 1)], |_| {});
    host.at(10).receive(0, ack(1, 0)).at(900).frames(0);
    assert_eq!(host.at(2000).sent_summary(0), "1400 data#1, 1401 data#2");
}

#[test]
fn a_message_fails_when_give_up_after_has_passed_since_both_its_start_and_the_last_progress() {
    let mut host = sender(&[(0, 2), (2000, 1)], |_| {});
    host.at(300).receive(0, ack(1, 0)).at(600).receive(0, ack(1, 0)).at(10_000);
    assert_eq!(endings(&host), [(3800, Ending::Failed), (5500, Ending::Failed)]);
}

#[test]
fn a_message_that_is_held_by_a_pause_from_its_start_fails_too() {
    let mut host = sender(&[(100, 1)], |_| {});
    host.receive(0, pause()).run_with_keepalives_until(5000);
    assert_eq!(endings(&host), [(3600, Ending::Failed)]);
}

#[test]
fn packets_tell_the_receiver_what_was_given_up_until_an_ack_advances() {
    let mut host = sender(&[(0, 2), (4000, 1), (4100, 1)], |_| {});
    host.at(4010).receive(0, ack(3, 4000)).at(4200);
    let skips = host.packets(0).into_iter().filter_map(|(at, it)| Some((at, it.ext?.skip_to)));
    assert_eq!(Vec::from_iter(skips.filter(|(_, to)| to.0 > 0)), [(4000, SPAN * 2)]);
}

#[test]
fn a_reply_below_snd_una_to_a_later_packet_means_a_restart_and_the_message_is_resent() {
    let mut host = sender(&[(0, 1), (0, 2), (20, 1)], |_| {});
    host.at(10).receive(0, ack(2, 1)).at(30).frames(0);
    // The first message has completed, so it is never sent again.
    assert_eq!(
        host.receive(0, nak(0, 20)).at(40).sent_summary(0),
        "30 data#1, 31 data#2, 32 data#3"
    );
    // A duplicate of that NAK is stale, and is ignored.
    assert_eq!(host.receive(0, nak(0, 20)).at(100).sent_summary(0), "");
}

/// Returns what `host` sends until `micros`, without its keepalives if it `waits` while they are answered.
fn sent_until(host: &mut NodeHarness, micros: u64, waits: bool) -> Vec<(u64, Packet)> {
    let mut sent = host.at(micros).packets(0);
    sent.retain(|(_, packet)| !waits || packet.probe() != Some(QpProbe::Keepalive));
    sent
}

#[test]
fn a_sender_takes_another_path_when_it_has_timed_out_twice_on_one_packet() {
    for waits in [false, true] {
        let mut host = sender(&[(0, 1)], |it| it.nic.waits_while_answered = waits);
        let sent = sent_until(&mut host, 2900, waits);
        let paths = Vec::from_iter(sent.iter().map(|(_, packet)| packet.entropy));
        assert!(paths.len() == 3 && paths[0] == paths[1] && paths[1] != paths[2], "{paths:?}");
    }
}

#[test]
fn a_sender_takes_another_path_when_its_requests_for_credit_go_unanswered() {
    for waits in [false, true] {
        let mut host =
            sender(&[(0, 100)], |it| it.nic.waits_while_answered = waits).with_scheme("credit");
        let unasked = host.at(20).packets(0).into_iter().filter(|(_, it)| it.kind == Kind::Data);
        let sent = sent_until(host.receive(0, ack(unasked.count() as u64, 0)), 3400, waits);
        assert!(sent.iter().all(|(_, packet)| packet.kind == Kind::Request));
        assert_ne!(sent[0].1.entropy, sent[sent.len() - 1].1.entropy);
    }
}

#[test]
fn a_stalled_sender_probes_many_paths_and_resends_on_the_first_that_answers() {
    for waits in [false, true] {
        let mut host = sender(&[(0, 2)], |it| it.nic.waits_while_answered = waits);
        host.at(1900).packets(0);
        let probes = Vec::from_iter(host.at(2018).packets(0).into_iter().map(|(_, probe)| probe));
        assert!(probes.iter().all(|probe| probe.probe() == Some(QpProbe::Path)));
        assert_eq!(BTreeSet::from_iter(probes.iter().map(|probe| probe.entropy)).len(), 16);

        for probe in [&probes[5], &probes[9]] {
            let (entropy, ext) = (probe.entropy, probe.ext.clone());
            let answer = Packet { entropy, ext, ..reply(Kind::Ack, 0, 2000) };
            host.receive(0, Frame::Packet(Box::new(answer)));
        }
        let resent = Vec::from_iter(
            sent_until(&mut host, 2900, waits).into_iter().map(|(_, it)| it.entropy),
        );
        assert_eq!(resent, [probes[5].entropy; 2]);
        // An answer shows only that empty packets get through, so it gives the message no more time.
        assert_eq!(endings(host.at(5000)), [(3500, Ending::Failed)]);
    }
}

#[test]
fn a_sender_that_has_made_progress_ignores_a_late_answer_from_another_path() {
    let mut host = sender(&[(0, 2), (2200, 1)], |_| {});
    host.at(1900).packets(0);
    let sent = host.at(2100).packets(0);
    let (own, other) = (sent[0].1.entropy, &sent[5].1);
    let answer =
        Packet { entropy: other.entropy, ext: other.ext.clone(), ..reply(Kind::Ack, 0, 2000) };
    host.receive(0, ack(1, 2050)).at(2110).receive(0, Frame::Packet(Box::new(answer)));
    let later = Vec::from_iter(host.at(2900).packets(0).into_iter().map(|(_, it)| it.entropy));
    assert_eq!(later, [own]);
}

#[test]
fn a_backoff_is_recorded_once_when_the_scheme_first_slows_a_message_down() {
    let mut host = sender(&[(0, 1000)], |_| {}).with_scheme("dcqcn");
    host.at(10).receive(0, Frame::Packet(Box::new(reply(Kind::Cnp, 0, 0))));
    (1..4).for_each(|next| _ = host.at(20 + next).receive(0, ack(next, 0)));
    let noted = host.recorded(|event| matches!(event, Event::BackedOff { .. }).then_some(()));
    assert_eq!(noted.len(), 1);
}

#[test]
fn after_a_crash_a_host_sends_its_messages_from_their_beginnings_and_gets_no_more_time_for_them() {
    let mut host = sender(&[(0, 1), (0, 2)], |_| {});
    host.at(10).receive(0, ack(2, 1)).at(20).frames(0);
    assert_eq!(
        host.inject_fault(FaultEvent::Crash).at(100).sent_summary(0),
        "20 data#1, 21 data#2"
    );
    assert_eq!(endings(host.at(5000)), [(10, Ending::Acked), (3510, Ending::Failed)]);
}

#[test]
fn a_message_that_is_posted_after_a_long_rest_has_a_timeout_too() {
    let mut host = sender(&[(0, 1), (5000, 1)], |_| {});
    host.at(10).receive(0, ack(1, 0)).at(5500).frames(0);
    assert_eq!(host.at(6500).sent_summary(0), "6000 data#1");
}

#[test]
fn an_rto_while_a_pause_holds_back_every_packet_does_not_count_as_a_retry() {
    let mut host = sender(&[(10, 1)], |_| {});
    host.receive(0, pause())
        .run_with_keepalives_until(3100)
        .receive(0, resume())
        .at(3110)
        .frames(0);
    assert_eq!(host.receive(0, nak(0, 3100)).at(3200).sent_summary(0), "3110 data#0");
}

#[test]
fn allowing_for_restarts_does_not_change_the_wait_between_retries() {
    let tries = |nics_can_restart| {
        let mut host = sender(&[(0, 1)], |it| it.nic.rto = Duration::from_micros(30));
        host.fabric.nics_can_restart = nics_can_restart;
        host.at(3000).sent_summary(0)
    };
    assert!(tries(false).matches("data#0").count() > 5);
    assert_eq!(tries(true), tries(false));
}

/// Returns a host under selective repeat that has sent this many `packets`, one each microsecond
/// from time 0.
fn selective(packets: u64, adjust: impl FnOnce(&mut Settings)) -> NodeHarness {
    let mut host = sender(&[(0, packets)], |it| {
        it.nic.recovery = Recovery::SelectiveRepeat;
        adjust(it);
    });
    host.at(packets).frames(0);
    host
}

fn lossy_acks(settings: &mut Settings) {
    settings.nic.ack_priority = Some(Priority::CNP);
}

fn sprayed_and_lossy(settings: &mut Settings) {
    settings.routing.balance = Balance::Spray;
    lossy_acks(settings);
}

#[test]
fn on_one_path_a_packet_is_resent_as_soon_as_a_later_one_is_acknowledged_and_so_is_its_copy() {
    let mut host = selective(4, |_| {});
    host.at(11).receive(0, sack(0, 1, 1)).at(13).receive(0, sack(0, 3, 3));
    assert_eq!(host.at(20).sent_summary(0), "11 data#0, 13 data#2");
    assert_eq!(host.at(23).receive(0, sack(0, 2, 13)).at(900).sent_summary(0), "23 data#0");
}

#[test]
fn a_packet_is_resent_only_after_the_reorder_window_has_passed() {
    let window = |it: &mut Settings| it.nic.reorder_window = Some(Duration::from_micros(7));
    assert_eq!(
        selective(2, window).at(11).receive(0, sack(0, 1, 1)).at(20).sent_summary(0),
        "17 data#0"
    );
    // With spraying, the reorder window is at least the base round trip, and it has no limit if no
    // loss is expected.
    let sent =
        selective(2, sprayed_and_lossy).at(11).receive(0, sack(0, 1, 1)).at(30).sent_summary(0);
    assert_eq!(sent, "20 data#0");
    let mut lossless = selective(2, |it| it.routing.balance = Balance::Spray);
    assert_eq!(lossless.at(11).receive(0, sack(0, 1, 1)).at(999).sent_summary(0), "");
}

#[test]
fn the_reorder_window_grows_to_twice_the_reordering_seen_and_fades_by_an_eighth_each_round_trip() {
    let mut host = sender(&[(0, 2), (100, 2)], |it| {
        it.nic.recovery = Recovery::SelectiveRepeat;
        sprayed_and_lossy(it);
    });
    // The first packet takes 8 µs longer than the second.
    host.at(11).receive(0, sack(0, 1, 1)).at(18).receive(0, ack(2, 0)).at(111).frames(0);
    assert_eq!(host.receive(0, sack(2, 3, 101)).at(130).sent_summary(0), "124 data#2");
}

#[test]
fn where_losses_are_expected_a_silence_of_two_round_trips_resends_one_packet_ever_more_slowly() {
    let mut host = selective(1, lossy_acks);
    assert_eq!(host.at(200).sent_summary(0), "20 data#0, 60 data#0, 140 data#0");
    assert_eq!(selective(1, sprayed_and_lossy).at(80).sent_summary(0), "30 data#0");
    assert_eq!(selective(1, |_| {}).at(1100).sent_summary(0), "1000 data#0");
}

#[test]
fn after_two_doublings_the_wait_for_a_tail_loss_probe_grows_by_only_an_eighth() {
    let mut host = selective(1, lossy_acks);
    host.at(200).frames(0);
    assert_eq!(host.at(500).sent_summary(0), "230 data#0, 331 data#0, 445 data#0");
}

#[test]
fn the_tail_loss_probe_waits_two_of_the_latest_round_trips_after_the_last_ack() {
    let mut host = selective(2, lossy_acks);
    assert_eq!(host.at(15).receive(0, ack(1, 0)).at(60).sent_summary(0), "45 data#1");
}

#[test]
fn the_timeout_forgets_what_was_acknowledged_out_of_order() {
    let mut host = selective(3, |_| {});
    host.at(11).receive(0, sack(0, 1, 1)).at(20).frames(0);
    assert_eq!(host.at(1012).sent_summary(0), "1000 data#0, 1001 data#1, 1002 data#2");
    // The receiver has also forgotten packet 1, and its retransmission is lost.
    assert_eq!(host.receive(0, sack(1, 2, 1002)).at(1100).sent_summary(0), "1012 data#1");
}

/// Returns the NAK that answers a loss probe.
fn gap(next: u64, sent_at: u32) -> Frame {
    let mut nak = reply(Kind::Nak, next, sent_at);
    nak.ext.get_or_insert_default().probe = Some(QpProbe::Loss);
    Frame::Packet(Box::new(nak))
}

#[test]
fn a_sender_that_probes_resends_only_when_a_gap_is_reported_and_once_for_all_its_probes() {
    let mut host = sender(&[(0, 2)], |it| {
        it.nic.rto = Duration::from_micros(100);
        it.nic.timeout_action = TimeoutAction::Probe;
    });
    host.at(10).packets(0);
    let probes = host.at(350).packets(0);
    assert_eq!(probes.len(), 3);
    for (_, probe) in probes {
        assert_eq!((probe.offset, probe.frame()), (SPAN * 2, host.fabric.data_header));
    }
    assert_eq!(host.receive(0, gap(1, 100)).at(360).sent_summary(0), "350 data#1");
    assert_eq!(
        host.receive(0, gap(1, 200)).at(370).receive(0, gap(1, 300)).at(440).sent_summary(0),
        ""
    );
}

#[test]
fn where_a_probe_may_overtake_data_a_gap_must_last_before_it_counts() {
    let mut host = sender(&[(0, 1)], |it| {
        it.nic.rto = Duration::from_micros(100);
        it.nic.timeout_action = TimeoutAction::Probe;
        it.nic.recovery = Recovery::SelectiveRepeat;
        it.routing.balance = Balance::Spray;
    });
    host.at(150).packets(0);
    assert_eq!(host.receive(0, gap(0, 100)).at(199).sent_summary(0), "");
    host.at(250).packets(0);
    assert_eq!(host.receive(0, gap(0, 200)).at(260).sent_summary(0), "250 data#0");
}

/// The ACKs of the first two packets are lost, or the receiver has held them back.
#[test]
fn the_nak_of_a_probe_that_overtook_data_takes_what_it_acknowledges_out_of_flight() {
    let mut host = sender(&[(0, 1), (0, 2)], |it| {
        it.nic.rto = Duration::from_micros(100);
        it.nic.timeout_action = TimeoutAction::Probe;
        it.nic.recovery = Recovery::SelectiveRepeat;
        it.routing.balance = Balance::Spray;
    });
    host.at(150).packets(0);
    // The harness checks that the bytes in flight agree with `snd_una`.
    assert_eq!(host.receive(0, gap(2, 100)).at(199).sent_summary(0), "");
}

/// Keepalives go out after 438 µs without progress, and a probe's round trip takes 200 µs. If their
/// answers counted as progress, no gap would ever last the four round trips that make it a loss.
#[test]
fn answered_keepalives_do_not_hide_a_gap_for_ever() {
    let mut host = sender(&[(0, 1)], |it| {
        it.nic.rto = Duration::from_micros(200);
        it.nic.timeout_action = TimeoutAction::Probe;
        it.nic.recovery = Recovery::SelectiveRepeat;
        it.routing.balance = Balance::Spray;
    });
    host.at(10).packets(0);
    for now in (399..3000).step_by(200) {
        for (sent_at, sent) in host.at(now).packets(0) {
            match sent.probe() {
                Some(QpProbe::Loss) => host.receive(0, gap(0, sent_at as u32)),
                Some(QpProbe::Keepalive) => {
                    let answer = Packet { ext: sent.ext, ..reply(Kind::Ack, 0, sent_at as u32) };
                    host.receive(0, Frame::Packet(Box::new(answer)))
                }
                Some(QpProbe::Path) => panic!("a sprayed QP has no path to search for"),
                Some(QpProbe::Plane | QpProbe::Rtt) => panic!("the host has only one port"),
                Some(QpProbe::NotReady) => panic!("only a receiver says that"),
                None => return,
            };
        }
    }
    panic!("the lost packet was never resent");
}

#[test]
fn a_sender_that_probes_waits_while_keepalives_are_answered_and_else_resends_and_gives_up() {
    for is_answered in [true, false] {
        let mut host = sender(&[(0, 1)], |it| it.nic.timeout_action = TimeoutAction::Probe);
        let mut copies = 0;
        for micros in (500..10_000).step_by(500) {
            for (_, sent) in host.at(micros).packets(0) {
                copies += u32::from(sent.probe().is_none());
                if is_answered && sent.probe() == Some(QpProbe::Keepalive) {
                    let answer = Packet { ext: sent.ext, ..reply(Kind::Ack, 0, 0) };
                    host.receive(0, Frame::Packet(Box::new(answer)));
                }
            }
        }
        assert_eq!((copies == 1, endings(&host).is_empty()), (is_answered, is_answered));
    }
}

#[test]
fn acks_of_its_own_duplicates_keep_a_message_from_failing_but_only_while_they_last() {
    // Both packets wait in a queue for so long that they are resent three times.
    let mut host = sender(&[(0, 2)], |_| {});
    host.at(3300).receive(0, ack(1, 0));
    host.at(6000).receive(0, ack(1, 1000)).at(9000).receive(0, ack(1, 2000));
    // This ACK answers a packet that was sent after `snd_una` last moved, so it does not count as
    // progress.
    host.at(10_000).receive(0, ack(1, 9500)).at(20_000);
    assert_eq!(endings(&host), [(12_500, Ending::Failed)]);
}

#[test]
fn a_sender_whose_rto_is_longer_than_its_time_to_give_up_still_makes_a_last_try() {
    for rto in [2000, 3500, 100_000] {
        let mut host = sender(&[(0, 1)], |it| it.nic.rto = Duration::from_micros(rto));
        host.at(3400).frames(0);
        assert!(host.at(3490).sent_summary(0).contains("data#0"), "{rto}");
    }
}

#[test]
fn the_first_answer_of_a_restarted_receiver_is_progress_but_a_repeated_one_is_not() {
    let mut host = sender(&[(0, 1), (0, 2)], |_| {});
    host.at(10).receive(0, ack(2, 1)).at(3300).frames(0);
    assert_eq!(host.receive(0, nak(0, 3200)).at(3310).sent_summary(0), "3300 data#1, 3301 data#2");
    host.at(5000).receive(0, nak(0, 4900)).at(10_000);
    assert_eq!(endings(&host), [(10, Ending::Acked), (6800, Ending::Failed)]);
}

#[test]
fn an_answer_to_the_last_try_gives_a_message_more_time_but_only_once() {
    let mut host = sender(&[(0, 2)], |_| {});
    host.at(3400).frames(0);
    for now in (3410..9000).step_by(10) {
        for (sent_at, sent) in host.at(now).packets(0) {
            if sent.probe() == Some(QpProbe::Path) {
                let Packet { entropy, ext, .. } = sent;
                let answer = Packet { entropy, ext, ..reply(Kind::Ack, 0, sent_at as u32) };
                host.receive(0, Frame::Packet(Box::new(answer)));
            }
        }
    }
    assert!(matches!(endings(&host)[..], [(6900..7000, Ending::Failed)]), "{:?}", endings(&host));
}

#[test]
fn a_back_off_leaves_a_message_half_of_its_time_and_ends_with_progress() {
    let after_naks = || {
        let mut host = sender(&[(0, 2)], |it| it.nic.base_rtt = Some(Duration::from_micros(200)));
        (10..30).for_each(|now| _ = host.at(now).receive(0, nak(0, 0)));
        host.frames(0);
        host
    };
    assert!(after_naks().at(1800).sent_summary(0).contains("data#0"));
    assert_eq!(after_naks().at(30).receive(0, ack(1, 0)).at(40).sent_summary(0), "30 data#1");
}

#[test]
fn a_selective_ack_keeps_a_message_from_failing_though_its_first_packet_is_still_missing() {
    let mut host = selective(2, |_| {});
    host.at(3300).receive(0, sack(0, 1, 3200)).at(10_000);
    assert_eq!(endings(&host), [(6800, Ending::Failed)]);
}

#[test]
fn on_a_lossy_priority_the_rto_does_not_forget_selective_acks_while_new_ones_come() {
    let mut host = selective(3, |it| it.priorities.lossless = PrioritySet::EMPTY);
    host.at(11).receive(0, sack(0, 1, 1)).at(900).receive(0, sack(0, 2, 2)).frames(0);
    assert!(!host.at(1800).sent_summary(0).contains("data#1"));
}

#[test]
fn on_a_lossless_priority_answers_that_have_queued_for_an_rto_keep_a_message_from_failing() {
    let mut host = sender(&[(0, 2)], |_| {});
    host.at(1900).packets(0);
    let Packet { entropy, ext, .. } = host.at(2100).packets(0).remove(0).1;
    let answer = Packet { entropy, ext, ..reply(Kind::Ack, 0, 2000) };
    host.at(3200).receive(0, Frame::Packet(Box::new(answer))).at(10_000);
    assert_eq!(endings(&host), [(6700, Ending::Failed)]);
}

#[test]
fn a_message_that_a_pause_holds_does_not_fail_while_its_receiver_answers_the_last_try() {
    // The first message has left before the pause, and its ACK may be waiting. The second has not.
    let cases = [(0, false, Some(6950)), (100, false, None), (0, true, None), (100, true, None)];
    for (start, waits, fails_at) in cases {
        let mut host = sender(&[(start, 1)], |it| it.nic.waits_while_answered = waits);
        host.at(10).receive(0, pause());
        for now in (20..15_000).step_by(10) {
            for (_, sent) in host.run_with_keepalives_until(now).packets(0) {
                if sent.probe() == Some(QpProbe::Keepalive) {
                    let answer = Packet { ext: sent.ext, ..reply(Kind::Ack, 0, now as u32) };
                    host.receive(0, Frame::Packet(Box::new(answer)));
                }
            }
        }
        assert_eq!(endings(&host).first().map(|&(at, _)| at), fails_at);
    }
}

#[test]
fn by_default_a_sender_waits_for_as_long_as_nccl_would_while_some_keepalives_are_answered() {
    let seconds_to_fail = |give_up_ms, is_lossy: bool, action, answers_until_s: u64| {
        let mut host = NodeHarness::host(&[(0, 1)], |it| {
            it.nic.give_up_after = Duration::from_millis(give_up_ms);
            it.watchdog.action = action;
            if is_lossy {
                it.priorities.lossless = PrioritySet::EMPTY;
            }
        });
        let mut is_lost = [true, true, false].into_iter().cycle();
        for now in (0..answers_until_s * 1_000_000).step_by(1000) {
            for (_, sent) in host.at(now).packets(0) {
                if sent.probe() == Some(QpProbe::Keepalive) && is_lost.next() == Some(false) {
                    let answer = Packet { ext: sent.ext, ..reply(Kind::Ack, 0, 0) };
                    host.receive(0, Frame::Packet(Box::new(answer)));
                }
            }
        }
        let endings = endings(host.at((answers_until_s + 2) * 1_000_000));
        let [(at, Ending::Failed)] = endings[..] else { panic!("{endings:?}") };
        at as f64 / 1e6
    };
    for is_lossy in [false, true] {
        let with_answers = |until_s| seconds_to_fail(1000, is_lossy, Lossless, until_s);
        assert_eq!(with_answers(0), 1.0);
        assert!((4.0..5.0).contains(&with_answers(4)));
        assert!((34.0..36.5).contains(&with_answers(40)));
        // The wait is in proportion to the time to give up, even if that leaves few timeouts.
        assert!((3.4..3.65).contains(&seconds_to_fail(100, is_lossy, Lossless, 4)));
        assert!((68.0..73.0).contains(&seconds_to_fail(2000, is_lossy, Lossless, 80)));
    }
    // These buffers drain in far less than a second, so the data can only be in a deadlock.
    assert_eq!(seconds_to_fail(1000, false, Off, 4), 1.0);
}

#[test]
fn on_a_lossy_priority_a_timeout_resends_what_has_arrived_only_if_the_receiver_has_lost_it() {
    let mut host = selective(2, |it| it.priorities.lossless = PrioritySet::EMPTY);
    host.at(11).receive(0, sack(0, 1, 1)).frames(0);
    assert!(!host.at(1500).sent_summary(0).contains("data#1"));
    assert!(host.receive(0, ack(1, 1490)).at(2600).sent_summary(0).contains("data#1"));
}
