//! Tests of how a receiver answers packets and delivers messages, and of when a slow receiver
//! pauses its link.

use super::harness::{FRAME, NodeHarness, SPAN, packet};
use super::link_credits::credit_return;
use crate::fault::FaultEvent;
use crate::ids::{MessageId, NodeId, PortId, Priority, QpId};
use crate::packet::{Frame, Kind, MessageTrailer, OutOfBandEvent, Packet, PacketExt, QpProbe};
use crate::record::{DropCause, Event};
use crate::settings::{AckEvery, Balance, CnpScope, HostList, Recovery, SlowReceivers};
use crate::units::Rate;
use crate::workload::CompletionStatus;

/// Returns the trailer of a message for whose delivery host 2 waits.
fn trailer(sequence: u64) -> MessageTrailer {
    MessageTrailer { id: MessageId(sequence), sequence, subscribers: [NodeId(2)].into() }
}

/// Returns data packet `number` of a QP whose messages have two packets each. It says that the
/// sender has abandoned everything before packet `skip_to`.
fn data_skipping(number: u64, skip_to: u64) -> Frame {
    let trailer = (number % 2 == 1).then(|| trailer(number / 2));
    let ext = (trailer.is_some() || skip_to > 0)
        .then(|| Box::new(PacketExt { trailer, skip_to: SPAN * skip_to, ..PacketExt::default() }));
    Frame::Packet(Box::new(Packet { ext, ..packet(Kind::Data, (1, 0), number) }))
}

/// Gives `host` the packets with these `numbers`, 10 µs apart, from `start` on.
fn arrive<'a>(host: &'a mut NodeHarness, start: u64, numbers: &[u64]) -> &'a mut NodeHarness {
    for (at, &number) in (start..).step_by(10).zip(numbers) {
        host.at(at).receive(0, data_skipping(number, 0));
    }
    host
}

fn delivered(host: &NodeHarness) -> Vec<(u64, u64)> {
    host.recorded(|event| match event {
        Event::Delivered { sequence, .. } => Some(*sequence),
        _ => None,
    })
}

fn selective() -> NodeHarness {
    NodeHarness::host(&[], |it| it.nic.recovery = Recovery::SelectiveRepeat)
}

#[test]
fn a_gap_causes_one_nak_and_another_each_time_the_sender_goes_back_and_loses_it_again() {
    let mut host = NodeHarness::host(&[], |_| {});
    let sent = arrive(&mut host, 0, &[0, 2, 3, 4, 2, 2, 3, 1, 4]).sent_summary(0);
    assert_eq!(sent, "0 ack#1, 10 nak#1, 40 nak#1, 50 nak#1, 70 ack#2, 80 nak#2");
    assert_eq!(delivered(&host), [(70, 0)]);
}

#[test]
fn packets_that_overtook_each_other_beyond_a_gap_cause_no_further_nak() {
    // The stamps wrap round between the sender's first try and its second.
    let start = (1 << 32) / 1000 - 50;
    let mut host = NodeHarness::host(&[], |_| {});
    let first_try = [(6, 6), (2, 2), (7, 7), (3, 3)];
    let second_try = [(2, 62), (4, 4), (3, 63)];
    for (at, (number, sent)) in
        (start + 30..).step_by(10).zip(first_try.into_iter().chain(second_try))
    {
        let stamp = ((start + sent) * 1000) as u32;
        host.at(at).receive(
            0,
            Frame::Packet(Box::new(Packet { stamp, ..packet(Kind::Data, (1, 0), number) })),
        );
    }
    let sent = host.at(start + 200).sent_summary(0);
    assert_eq!(sent, format!("{} nak#0, {} nak#0", start + 30, start + 70));
}

#[test]
fn a_duplicate_is_acknowledged_again_and_not_delivered() {
    for mut host in [NodeHarness::host(&[], |_| {}), selective()] {
        assert_eq!(
            arrive(&mut host, 0, &[0, 1, 0, 1]).sent_summary(0),
            "0 ack#1, 10 ack#2, 20 ack#2, 30 ack#2"
        );
        assert_eq!(delivered(&host), [(10, 0)]);
    }
}

#[test]
fn under_selective_repeat_out_of_order_packets_are_buffered_and_acknowledged_selectively() {
    let mut host = selective();
    let acks = arrive(&mut host, 0, &[3, 1, 0, 2]).packets(0).into_iter();
    let acks = acks.map(|(_, ack)| (ack.offset, ack.own_early(SPAN)));
    let expected = [(0, Some(3)), (0, Some(1)), (2, None), (4, None)];
    assert!(acks.eq(expected.map(|(next, early)| (SPAN * next, early.map(|it| SPAN * it)))));
    assert_eq!(delivered(&host), [(20, 0), (30, 1)]);
}

#[test]
fn a_message_that_was_given_up_is_never_delivered_after_a_later_one() {
    for mut host in [NodeHarness::host(&[], |_| {}), selective()] {
        arrive(&mut host, 0, &[1]).at(10).receive(0, data_skipping(2, 2));
        // Even after a crash, the receiver does not wait for the abandoned message again.
        arrive(host.inject_fault(FaultEvent::Crash), 20, &[0, 1, 2, 3]);
        assert_eq!(delivered(&host), [(50, 1)]);
    }
}

#[test]
fn a_crash_forgets_half_a_message_and_none_that_was_delivered() {
    let mut host = NodeHarness::host(&[], |_| {});
    arrive(&mut host, 0, &[0, 1, 2]).at(25).frames(0);
    host.inject_fault(FaultEvent::Crash).at(26).inject_fault(FaultEvent::Crash);
    let sent = arrive(&mut host, 30, &[3, 1, 2, 3]).sent_summary(0);
    assert_eq!(sent, "30 nak#2, 40 ack#2, 50 ack#3, 60 ack#4");
    assert_eq!(delivered(&host), [(10, 0), (60, 1)]);
}

#[test]
fn subscribers_hear_of_a_message_once_whether_it_or_its_failure_comes_first() {
    let give_up = |host: &mut NodeHarness| {
        let news = OutOfBandEvent::MessageAbandoned(trailer(0), Some((NodeId(1), QpId(0))));
        host.receive(PortId::OUT_OF_BAND.0, Frame::OutOfBand(Box::new(news)));
    };
    let told = |host: &mut NodeHarness| {
        Vec::from_iter(host.at(100).out.arrivals.iter().filter_map(|it| match &it.frame {
            Frame::OutOfBand(event)
                if let OutOfBandEvent::DependencyResolved(_, status) = **event =>
            {
                Some(status)
            }
            _ => None,
        }))
    };
    let mut late = NodeHarness::host(&[], |_| {});
    give_up(&mut late);
    assert_eq!(told(arrive(&mut late, 10, &[0, 1])), [CompletionStatus::Failed]);

    let mut in_time = NodeHarness::host(&[], |_| {});
    give_up(arrive(&mut in_time, 0, &[0, 1]).inject_fault(FaultEvent::Crash).at(20));
    assert_eq!(told(&mut in_time), [CompletionStatus::Succeeded]);
}

#[test]
fn acks_and_cnps_have_a_full_ttl_and_priorities_of_their_own() {
    let ack_priority = Priority::try_from(5).ok();
    let mut host =
        NodeHarness::host(&[], |it| it.nic.ack_priority = ack_priority).with_scheme("dcqcn");
    let marked = Packet { is_marked: true, ttl: 1, ..packet(Kind::Data, (1, 0), 0) };
    let replies = host.receive(0, Frame::Packet(Box::new(marked))).at(10).packets(0).into_iter();
    let replies = Vec::from_iter(replies.map(|(_, it)| (it.kind, it.priority.index(), it.ttl)));
    assert_eq!(replies, [(Kind::Cnp, 6, Packet::INITIAL_TTL), (Kind::Ack, 5, Packet::INITIAL_TTL)]);
}

/// Returns a slow receiver that needs `micros` to process a packet. It has room for ten packets,
/// and headroom for seven more.
fn slow(micros: f64) -> NodeHarness {
    NodeHarness::host(&[], |it| {
        let (hosts, rate) = (HostList::parse("0").unwrap(), Rate::from_gbps(8.0 / micros));
        it.nic.slow_receivers = vec![SlowReceivers { hosts, rate }];
        it.nic.receive_buffer = FRAME * 10;
    })
}

fn without_acks(sent: &str) -> String {
    Vec::from_iter(sent.split(", ").filter(|it| !it.contains("ack"))).join(", ")
}

#[test]
fn a_slow_receiver_pauses_when_its_buffer_is_full_and_resumes_when_it_is_half_empty() {
    let mut host = slow(10.0);
    for (at, numbers) in [(0, 0..10), (1, 10..17), (2, 17..18)] {
        numbers.for_each(|number| _ = host.at(at).receive(0, data_skipping(number, 0)));
    }
    assert_eq!(without_acks(&host.at(500).sent_summary(0)), "1 pause, 120 resume");
    assert_eq!(host.drops(), [(2, DropCause::Overflow)]);
}

#[test]
fn a_slow_receiver_spends_no_time_on_packets_that_it_discards_but_takes_them_in_turn() {
    let mut host = slow(100.0);
    // A duplicate and two packets beyond a gap come between those that are kept.
    let sent = arrive(&mut host, 0, &[0, 0, 2, 3, 1]).at(300).sent_summary(0);
    assert!(sent.starts_with("100 ack#1, 100 ack#1, 100 nak#1, 200 ack#2"), "{sent}");
    assert_eq!(arrive(&mut host, 400, &[0]).at(410).sent_summary(0), "400 ack#2");

    let mut host = slow(100.0);
    host.fabric.settings.nic.recovery = Recovery::SelectiveRepeat;
    assert_eq!(delivered(arrive(&mut host, 0, &[1, 1, 0]).at(400)), [(200, 0)]);
}

#[test]
fn lossy_packets_have_no_headroom_in_a_nic_and_pause_nobody() {
    let mut host = slow(10.0);
    host.receive_data_as(Priority::CNP, 11, 0, 0).at(5);
    assert_eq!((host.sent_summary(0), host.drops()), (String::new(), vec![(0, DropCause::Lossy)]));
}

#[test]
fn near_the_watchdogs_bound_a_slow_receiver_resumes_if_its_headroom_is_free() {
    // The headroom is free from 592 µs on, but the buffer would be half empty only at 1,577 µs.
    let mut host = slow(197.0);
    host.at(1).receive_data(13, 0, 0).at(1000);
    assert_eq!(without_acks(&host.sent_summary(0)), "1 pause, 701 resume");
}

#[test]
fn near_the_watchdogs_bound_a_slow_receiver_gives_link_credit_for_a_frame_while_its_headroom_is_in_use()
 {
    // The packets in the headroom take until 789 µs to drain, and the one sent on link credit until
    // 986 µs.
    let mut host = slow(197.0);
    host.at(1)
        .receive_data(14, 0, 0)
        .at(706)
        .receive_data(1, 0, 0)
        .receive(0, credit_return(0))
        .at(2000);
    assert_eq!(without_acks(&host.sent_summary(0)), "1 pause, 701 credit(1), 1401 resume");
    assert_eq!(host.drops(), []);
}

#[test]
fn a_frozen_host_keeps_packets_until_it_thaws_and_a_crash_loses_them() {
    for (has_crashed, sent, drops) in [(false, "20 ack#1, 20 ack#2", 0), (true, "", 2)] {
        let mut host = NodeHarness::host(&[], |_| {});
        host.inject_fault(FaultEvent::Freeze).at(1).receive_data(2, 0, 0).at(10);
        if has_crashed {
            host.inject_fault(FaultEvent::Crash);
        }
        let answered = host.at(20).inject_fault(FaultEvent::Unfreeze).at(30).sent_summary(0);
        assert_eq!(answered.trim_start_matches("20 alive").trim_start_matches(", "), sent);
        assert_eq!(host.drops().len(), drops);
    }
}

#[test]
fn a_slow_receiver_is_slow_only_with_data() {
    let mut host = slow(100.0);
    let acks = (0..20).map(|_| Frame::Packet(Box::new(packet(Kind::Ack, (1, 0), 0))));
    acks.for_each(|ack| _ = host.receive(0, ack));
    assert_eq!((host.at(10).sent_summary(0), host.drops()), (String::new(), vec![]));
}

#[test]
fn a_keepalive_overtakes_the_data_that_waits_in_a_slow_receiver_but_a_frozen_one_holds_it() {
    for (is_frozen, answers) in [(false, 1), (true, 0)] {
        let mut host = slow(100.0);
        if is_frozen {
            host.inject_fault(FaultEvent::Freeze);
        }
        let ext = PacketExt { probe: Some(QpProbe::Keepalive), ..PacketExt::default() };
        let data = packet(Kind::Data, (1, 0), 0);
        let keepalive = Packet { priority: Priority::CNP, ext: Some(Box::new(ext)), ..data };
        host.at(1).receive_data(5, 0, 0).receive(0, Frame::Packet(Box::new(keepalive)));
        assert_eq!(host.at(50).packets(0).len(), answers);
    }
}

#[test]
fn data_that_comes_as_a_host_thaws_goes_behind_what_has_waited() {
    let mut host = NodeHarness::host(&[], |_| {});
    arrive(host.inject_fault(FaultEvent::Freeze), 10, &[0])
        .at(20)
        .inject_fault(FaultEvent::Unfreeze);
    assert_eq!(delivered(arrive(&mut host, 20, &[1]).at(30)), [(20, 0)]);
}

/// Gives `host` data packets that neither end a message nor ask for an ACK, 10 µs apart. Those in
/// `marked` have an ECN mark.
fn arrive_unrequested(host: &mut NodeHarness, numbers: &[u64], marked: &[u64]) {
    for (at, &number) in (0..).step_by(10).zip(numbers) {
        let is_marked = marked.contains(&number);
        let data = Packet { ack_request: false, is_marked, ..packet(Kind::Data, (1, 0), number) };
        host.at(at).receive(0, Frame::Packet(Box::new(data)));
    }
}

#[test]
fn coalescing_holds_back_no_nak_no_ack_of_a_duplicate_and_no_mark_that_the_scheme_reads() {
    let answers = |scheme| {
        let mut host = NodeHarness::host(&[], |it| it.nic.ack_every = AckEvery::Packets(3))
            .with_scheme(scheme);
        arrive_unrequested(&mut host, &[0, 1, 2, 3, 4, 5, 5, 9], &[4]);
        host
    };
    assert_eq!(answers("dctcp").sent_summary(0), "20 ack#3, 40 ack#5, 60 ack#6, 70 nak#6");
    let (_, marked_ack) = answers("dctcp").packets(0).swap_remove(1);
    assert_eq!((marked_ack.is_marked, marked_ack.coalesced), (true, 1));
    let with_cnps = "20 ack#3, 40 cnp#0/6, 50 ack#6, 60 ack#6, 70 nak#6";
    assert_eq!(answers("dcqcn").sent_summary(0), with_cnps);
}

#[test]
fn a_coalesced_ack_reports_every_packet_that_still_waits_beyond_a_gap() {
    let mut host = NodeHarness::host(&[], |it| {
        it.nic.ack_every = AckEvery::Packets(4);
        it.nic.recovery = Recovery::SelectiveRepeat;
        it.routing.balance = Balance::Spray;
    });
    arrive_unrequested(&mut host, &[1, 5, 0, 3], &[]);
    let [(30, ack)] = &host.packets(0)[..] else { panic!("expected one ACK, after four packets") };
    assert_eq!((ack.offset, ack.own_early(SPAN)), (SPAN * 2, Some(SPAN * 3)));
    let mut early = Vec::new();
    ack.for_each_early(SPAN, |offset| early.push(offset));
    assert_eq!(early, [SPAN * 3, SPAN * 5]);
}

#[test]
fn the_interval_between_cnps_applies_to_each_qp_or_to_the_whole_port() {
    let notified = |scope| {
        let host = NodeHarness::host(&[], |it| it.nic.cnp_interval_scope = scope);
        let mut host = host.with_scheme("dcqcn");
        // The interval is 4 µs.
        for (at, src, number) in [(0, 1, 0), (1, 2, 0), (2, 1, 1), (4, 3, 0), (6, 1, 2)] {
            let data = Packet { is_marked: true, ..packet(Kind::Data, (src, 0), number) };
            host.at(at).receive(0, Frame::Packet(Box::new(data)));
        }
        let cnps = host.at(20).packets(0).into_iter().filter(|(_, it)| it.kind == Kind::Cnp);
        Vec::from_iter(cnps.map(|(at, cnp)| (at, cnp.dst.0)))
    };
    assert_eq!(notified(CnpScope::Qp), [(0, 1), (1, 2), (4, 3), (6, 1)]);
    assert_eq!(notified(CnpScope::Port), [(0, 1), (4, 3)]);
}
