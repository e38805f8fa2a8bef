//! The bytes that a live NIC carries.

use super::harness::{NodeHarness, PAYLOAD, time};
use crate::Node;
use crate::ids::{NodeId, Priority};
use crate::packet::{Frame, Packet};
use crate::parcel::{Parcel, Restart};
use crate::units::Duration;
use crate::workload::Workload;

fn live(id: u32) -> NodeHarness {
    let mut host = NodeHarness::host(&[], |_| {});
    host.fabric.is_live = true;
    host.node = Node::new(&host.fabric, NodeId(id), Workload::default());
    host
}

/// Two and a half packets, no two of them alike.
fn contents(ticket: u64) -> Vec<u8> {
    (0..PAYLOAD.0 * 5 / 2).map(|at| ((at + ticket) % 251) as u8).collect()
}

fn post(sender: &mut NodeHarness, at: u64, ticket: u64) {
    let parcel =
        Parcel { ticket, dst: NodeId(1), priority: Priority::ROCE, bytes: contents(ticket) };
    let NodeHarness { node, fabric, out, .. } = sender.at(at);
    node.post(fabric, time(at), parcel, out);
}

fn carry(packets: Vec<(u64, Packet)>, to: &mut NodeHarness) {
    packets.into_iter().for_each(|(_, packet)| _ = to.receive(0, Frame::Packet(Box::new(packet))));
}

#[test]
fn parcels_arrive_whole_and_their_sender_hears_that_one_is_moving_only_while_it_gets_further() {
    let (mut sender, mut receiver) = (live(0), live(1));
    (0..2).for_each(|ticket| post(&mut sender, 0, ticket));
    carry(sender.at(10).packets(0), receiver.at(10));
    assert_eq!(receiver.out.parcels, [0, 1].map(|ticket| (NodeId(0), contents(ticket))));

    let mut acks = receiver.at(20).packets(0);
    acks.insert(1, acks[0].clone());
    carry(acks, sender.at(20));
    let moving = sender.out.moving.iter().filter_map(|&id| Parcel::ticket_of(id));
    assert_eq!(Vec::from_iter(moving), [0, 0, 1, 1]);
}

#[test]
fn a_receiver_that_has_restarted_does_not_wait_for_the_parcels_that_it_had_before() {
    let (mut sender, mut receiver) = (live(0), live(1));
    post(&mut sender, 0, 0);
    carry(sender.at(10).packets(0), receiver.at(10));
    carry(receiver.at(20).packets(0), sender.at(20));

    receiver.node =
        Node::restarted(&receiver.fabric, NodeId(1), Restart { at: time(20), random: 7 });
    post(&mut sender, 30, 1);
    carry(sender.at(40).packets(0), receiver.at(40));
    assert_eq!(receiver.out.parcels, [0, 1].map(|ticket| (NodeId(0), contents(ticket))));
}

#[test]
fn a_parcel_that_is_lost_again_and_again_never_waits_much_longer_than_a_timeout() {
    let mut sender = live(0);
    sender.fabric.settings.nic.retransmit_timeout = Duration::from_micros(30);
    post(&mut sender, 0, 0);

    let tries = sender.at(3000).packets(0);

    assert!(tries.last().unwrap().0 > 2900);
    assert!(tries.windows(2).all(|pair| pair[1].0 - pair[0].0 <= 3 * 30));
}
