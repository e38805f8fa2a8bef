//! Frames that would make a node send something sooner than other nodes allow for.

use super::harness::{NodeHarness, packet, time};
use crate::ids::{MessageId, NodeId, PortId};
use crate::packet::{Arrival, Frame, Kind, MessageTrailer, OutOfBandEvent, Packet};
use crate::units::Duration;

/// Host 0 of a fabric without dependencies, where messages fail after 500.
fn takes(at: u64, port: PortId, frame: Frame) -> bool {
    let host = NodeHarness::host(&[], |it| it.nic.give_up_after = Duration::from_micros(500));
    Arrival { at: time(at), node: NodeId(0), port, frame }.is_well_formed(&host.fabric)
}

#[test]
fn no_packet_is_smaller_than_the_smallest_frame() {
    let ack = |frame_bytes| Box::new(Packet { frame_bytes, ..packet(Kind::Ack, (1, 0), 0) });
    assert!(takes(5, PortId(0), Frame::Packet(ack(66))));
    assert!(!takes(5, PortId(0), Frame::Packet(ack(1))));
}

#[test]
fn without_dependencies_news_comes_only_once_a_message_can_have_failed_and_nobody_waits_for_it() {
    let failure = |subscribers: &[NodeId]| {
        let trailer =
            MessageTrailer { id: MessageId(0), sequence: 0, subscribers: subscribers.into() };
        Frame::OutOfBand(Box::new(OutOfBandEvent::MessageAbandoned(trailer, None)))
    };
    assert!(takes(501, PortId::OUT_OF_BAND, failure(&[])));
    assert!(!takes(499, PortId::OUT_OF_BAND, failure(&[])));
    assert!(!takes(501, PortId::OUT_OF_BAND, failure(&[NodeId(1)])));
}
