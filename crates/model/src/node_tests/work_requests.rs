//! Messages with a payload, their completions, and receivers that restart.

use super::harness::{NodeHarness, PAYLOAD, time};
use crate::Node;
use crate::fault::{Fault, FaultKind};
use crate::ids::{MessageId, NodeId, Priority};
use crate::packet::{Frame, Packet, QpProbe};
use crate::record::{Ending, Event};
use crate::schemes::AnyScheme;
use crate::settings::{Recovery, TimeoutAction};
use crate::units::{Duration, Time};
use crate::verbs::{Completion, WorkRequest};
use crate::workload::Workload;

/// Returns host `id`, with no workload.
fn host(id: u32, nics_can_restart: bool) -> NodeHarness {
    let mut host = NodeHarness::host(&[], |_| {});
    host.fabric.nics_can_restart = nics_can_restart;
    host.node = Node::new(&host.fabric, NodeId(id), Workload::default());
    host
}

/// Returns a request for host 1 whose payload fills two and a half packets, all different.
fn request(number: u64) -> WorkRequest {
    WorkRequest {
        id: id(number),
        dst: NodeId(1),
        priority: Priority::ROCE,
        channel: u8::MAX,
        max_retry_backoff: None,
        is_urgent: false,
        payload: (0..PAYLOAD.0 * 5 / 2).map(|at| ((at + number) % 251) as u8).collect(),
    }
}

fn id(number: u64) -> MessageId {
    MessageId(MessageId::LIMIT + number)
}

fn received(number: u64) -> Completion {
    Completion::Received { src: NodeId(0), payload: request(number).payload }
}

fn post(sender: &mut NodeHarness, at: u64, request: WorkRequest) {
    let NodeHarness { node, fabric, out, .. } = sender.at(at);
    node.post_send(fabric, time(at), request, out);
}

fn carry(packets: Vec<(u64, Packet)>, to: &mut NodeHarness) {
    for (_, packet) in packets {
        to.receive(0, Frame::Packet(Box::new(packet)));
    }
}

fn restart(receiver: &mut NodeHarness, at: u64) {
    let NodeHarness { node, fabric, out, .. } = receiver.at(at);
    *node = Node::restarted(fabric, NodeId(1), 7);
    node.resume(fabric, time(at), Workload::default(), &out.records.clone(), out);
}

#[test]
fn payloads_arrive_whole_and_progress_is_reported_only_for_acks_that_advance() {
    for nics_can_restart in [false, true] {
        let mut sender = host(0, nics_can_restart);
        let mut receiver = host(1, nics_can_restart);
        receiver.fabric.ack_interval = 1;
        post(&mut sender, 0, request(0));
        post(&mut sender, 0, request(1));
        carry(sender.at(10).packets(0), receiver.at(10));
        assert_eq!(receiver.out.completions, [received(0), received(1)]);

        let mut acks = receiver.at(20).packets(0);
        acks.insert(1, acks[0].clone());
        carry(acks, sender.at(20));
        let expected = [id(0), id(1)].map(|id| {
            let sent = Completion::Sent { id, is_acked: true };
            [Completion::Progress(id), Completion::Progress(id), sent]
        });
        assert_eq!(sender.out.completions, expected.concat());
    }
}

#[test]
fn a_request_that_is_given_up_completes_once_and_a_message_of_the_workload_does_not() {
    let mut sender =
        NodeHarness::host(&[(0, 1)], |it| it.nic.give_up_after = Duration::from_micros(100));
    post(&mut sender, 0, request(0));
    assert_eq!(sender.at(1000).out.completions, [Completion::Sent { id: id(0), is_acked: false }]);
}

#[test]
fn a_receiver_that_has_restarted_does_not_wait_for_the_messages_that_it_had_before() {
    let mut sender = host(0, true);
    let mut receiver = host(1, true);
    post(&mut sender, 0, request(0));
    carry(sender.at(10).packets(0), receiver.at(10));
    carry(receiver.at(20).packets(0), sender.at(20));

    restart(&mut receiver, 20);
    post(&mut sender, 30, request(1));
    carry(sender.at(40).packets(0), receiver.at(40));
    assert_eq!(receiver.out.completions, [received(0), received(1)]);
}

#[test]
fn a_receiver_that_has_restarted_acknowledges_a_message_of_the_workload_and_delivers_it_once() {
    for had_arrived in [false, true] {
        let mut sender = NodeHarness::host(&[(0, 1)], |_| {});
        sender.fabric.nics_can_restart = true;
        let (mut receiver, packets) = (host(1, true), sender.at(10).packets(0));
        if had_arrived {
            carry(packets.clone(), receiver.at(10));
        }
        receiver.at(20).packets(0);
        restart(&mut receiver, 20);
        carry(packets, receiver.at(30));
        assert_eq!(receiver.at(40).packets(0).len(), 1);
        let is_delivery = |event: &Event| matches!(event, Event::Delivered { .. }).then_some(());
        assert_eq!(receiver.recorded(is_delivery).len(), 1);
    }
}

#[test]
fn the_workloads_messages_wait_for_a_restarted_receiver_to_resume_and_requests_do_not() {
    let recoveries = [Recovery::GoBackN, Recovery::SelectiveRepeat];
    let actions = [TimeoutAction::Resend, TimeoutAction::Probe];
    for (recovery, action) in recoveries.into_iter().flat_map(|it| actions.map(|to| (it, to))) {
        let mut sender = NodeHarness::host(&[(0, 3), (0, 1), (0, 2)], |it| {
            (it.nic.recovery, it.nic.timeout_action) = (recovery, action);
            it.nic.rto = Duration::from_micros(100);
            it.nic.give_up_after = Duration::from_micros(1000);
        });
        sender.fabric.nics_can_restart = true;
        let mut receiver = host(1, true);
        receiver.fabric.settings = sender.fabric.settings.clone();
        receiver.node = Node::restarted(&receiver.fabric, NodeId(1), 7);
        post(&mut sender, 0, request(0));
        let deliveries = |receiver: &NodeHarness| {
            receiver.recorded(|it| matches!(it, Event::Delivered { .. }).then_some(())).len()
        };
        for at in (10..12_000).step_by(10) {
            carry(sender.at(at).packets(0), receiver.at(at));
            carry(receiver.packets(0), &mut sender);
            if at == 10_000 {
                assert_eq!(receiver.out.completions, [received(0)]);
                assert_eq!(deliveries(&receiver), 1);
                let NodeHarness { node, fabric, out, .. } = &mut receiver;
                node.resume(fabric, time(at), Workload::default(), &[], out);
            }
        }
        assert_eq!(deliveries(&receiver), 4, "{recovery:?}, {action:?}");
        let is_acked = |it: &Event| matches!(it, Event::Ended { ending: Ending::Acked, .. });
        assert_eq!(sender.recorded(|it| is_acked(it).then_some(())).len(), 4);
    }
}

#[test]
fn a_request_that_is_lost_repeatedly_never_waits_much_longer_than_its_limit_on_backoff() {
    let rto = Duration::from_micros(30);
    let tries = |max_retry_backoff| {
        let mut sender = host(0, true);
        sender.fabric.settings.nic.rto = rto;
        post(&mut sender, 0, WorkRequest { max_retry_backoff, ..request(0) });
        sender.at(3000).packets(0)
    };
    let is_regular =
        |tries: &[(u64, Packet)]| tries.windows(2).all(|pair| pair[1].0 - pair[0].0 <= 3 * 30);

    let limited = tries(Some(rto));
    assert!(limited.last().unwrap().0 > 2900);
    assert!(is_regular(&limited));
    assert!(!is_regular(&tries(None)));
}

#[test]
fn a_payload_arrives_whole_although_its_last_packets_wait_for_many_times_the_time_to_give_up() {
    let [mut sender, mut receiver] = [0, 1].map(|id| {
        let mut host = host(id, true);
        host.fabric.settings.nic.give_up_after = Duration::from_micros(400);
        host
    });
    post(&mut sender, 0, request(0));
    let mut queued = sender.at(10).packets(0);
    carry(vec![queued.remove(0)], receiver.at(10));
    for now in (20..4000).step_by(10) {
        let mut keepalives = sender.at(now).packets(0);
        keepalives.retain(|(_, packet)| packet.probe() == Some(QpProbe::Keepalive));
        carry(keepalives, receiver.at(now));
        carry(receiver.packets(0), &mut sender);
    }
    carry(queued, receiver.at(4000));
    assert_eq!(receiver.out.completions, [received(0)]);
}

#[test]
fn a_request_is_delivered_soon_after_an_outage_has_shrunk_the_window_to_its_minimum() {
    deliver_after_an_outage(Duration::from_micros(400));
    deliver_after_an_outage(Duration::from_millis(10_000));
}

/// The request that follows the outage has this time to `give_up_after`.
fn deliver_after_an_outage(give_up_after: Duration) {
    let [mut sender, mut receiver] = [0, 1].map(|id| {
        let mut host = host(id, true).with_scheme("swift");
        host.fabric.nics_can_restart = true;
        host.fabric.settings.nic.rto = Duration::from_micros(30);
        host.fabric.settings.nic.give_up_after = Duration::from_micros(400);
        host
    });
    let request = |number| WorkRequest {
        max_retry_backoff: Some(Duration::from_micros(30)),
        ..request(number)
    };
    // Every try of the first request is lost, so Swift ends at one packet in 1,000 round trips.
    post(&mut sender, 0, request(0));
    sender.at(500).packets(0);
    assert!(sender.out.completions.contains(&Completion::Sent { id: id(0), is_acked: false }));

    // The second has three packets, and none may wait for more than one RTO.
    sender.fabric.settings.nic.give_up_after = give_up_after;
    post(&mut sender, 500, request(1));
    for now in 501..600 {
        carry(sender.at(now).packets(0), receiver.at(now));
        carry(receiver.packets(0), &mut sender);
    }
    assert_eq!(receiver.out.completions, [received(1)]);
}

const GIVE_UP_AFTER_US: u64 = 400;

/// Returns hosts 0 and 1 under this `scheme`, with the RTO of a real NIC and far less time to give up.
fn impatient_pair(scheme: &str) -> [NodeHarness; 2] {
    [0, 1].map(|id| {
        let mut host = host(id, true).with_scheme(scheme);
        host.fabric.nics_can_restart = true;
        host.fabric.settings.nic.give_up_after = Duration::from_micros(GIVE_UP_AFTER_US);
        host
    })
}

/// Carries all that the receiver sends, and those of the sender's packets that `gets_through` at their
/// time. Returns when the first request ended and whether it was acknowledged.
fn end_of_request(
    [sender, receiver]: &mut [NodeHarness; 2],
    gets_through: impl Fn(u64, &Packet) -> bool,
) -> Option<(u64, bool)> {
    (1..50 * GIVE_UP_AFTER_US).step_by(2).find_map(|now| {
        let mut packets = sender.at(now).packets(0);
        packets.retain(|(_, packet)| gets_through(now, packet));
        carry(packets, receiver.at(now));
        carry(receiver.packets(0), sender);
        sender.out.completions.drain(..).find_map(|completion| match completion {
            Completion::Sent { is_acked, .. } => Some((now, is_acked)),
            _ => None,
        })
    })
}

#[test]
fn a_request_is_resent_soon_after_a_short_outage_however_long_the_rto_is() {
    for scheme in AnyScheme::all() {
        for is_urgent in [false, true] {
            let mut pair = impatient_pair(scheme.name());
            post(&mut pair[0], 0, WorkRequest { is_urgent, payload: vec![1], ..request(0) });
            let end = end_of_request(&mut pair, |now, _| now > 20);
            let is_soon = end.is_some_and(|(at, is_acked)| is_acked && at < GIVE_UP_AFTER_US / 2);
            assert!(is_soon, "{}: {end:?}", scheme.name());
        }
    }
}

#[test]
fn a_request_fails_in_the_end_if_its_probes_show_that_every_try_is_lost() {
    for action in [TimeoutAction::Resend, TimeoutAction::Probe] {
        let mut pair = impatient_pair("dcqcn");
        pair[0].fabric.settings.nic.timeout_action = action;
        pair[0].fabric.settings.switch.buffer = PAYLOAD * 100;
        post(&mut pair[0], 0, request(0));
        let (at, is_acked) = end_of_request(&mut pair, |_, it| it.probe().is_some()).unwrap();
        assert!(!is_acked && (34..=35).contains(&(at / GIVE_UP_AFTER_US)), "{action:?}: {at}");
    }
}

/// Lets only keepalives through for 45 times the time to give up, as a strict priority can.
fn is_not_starved(now: u64, packet: &Packet) -> bool {
    now > 45 * GIVE_UP_AFTER_US || packet.probe() == Some(QpProbe::Keepalive)
}

#[test]
fn a_request_that_is_only_starved_does_not_fail_however_often_it_is_resent() {
    for action in [TimeoutAction::Resend, TimeoutAction::Probe] {
        let mut pair = impatient_pair("dcqcn");
        pair[0].fabric.settings.nic.timeout_action = action;
        pair[0].fabric.settings.switch.buffer = PAYLOAD * 100;
        post(&mut pair[0], 0, request(0));
        assert!(end_of_request(&mut pair, is_not_starved).unwrap().1, "{action:?}");
    }
}

#[test]
fn bit_errors_fail_a_request_in_time_but_not_one_whose_packet_is_small_enough_to_cross() {
    for is_small in [false, true] {
        let mut pair = impatient_pair("dcqcn");
        let NodeHarness { node, fabric, .. } = &mut pair[1];
        let peer = fabric.topology.ports(NodeId(1))[0].peer;
        // One full packet in 3,000 gets through.
        let kind = FaultKind::BitErrors { peer, port: None, ber: 1.0 / PAYLOAD.as_f64() };
        fabric.set_faults(vec![Fault {
            from: Time::ZERO,
            until: Time::NEVER,
            node: NodeId(1),
            kind,
        }]);
        *node = Node::new(fabric, NodeId(1), Workload::default());
        let payload = if is_small { vec![1] } else { request(0).payload };
        post(&mut pair[0], 0, WorkRequest { payload, ..request(0) });
        let waits_briefly = |now, it: &Packet| is_not_starved(now + 42 * GIVE_UP_AFTER_US, it);
        let (at, is_acked) = end_of_request(&mut pair, waits_briefly).unwrap();
        assert_eq!((is_acked, at > 2 * GIVE_UP_AFTER_US), (is_small, is_small), "{at}");
    }
}
