//! Validation must refuse frames that would make a node send something sooner than the lookahead
//! allows.

use super::harness::{NodeHarness, packet, time};
use crate::ids::{MessageId, NodeId, PortId};
use crate::packet::{Arrival, Frame, Kind, MessageTrailer, OutOfBandEvent, Packet};
use crate::units::Duration;

/// Returns whether host 0 would accept this arrival, in a fabric that has no dependencies and in
/// which messages fail after 500 µs.
fn is_accepted(at: u64, port: PortId, frame: Frame) -> bool {
    let host = NodeHarness::host(&[], |it| it.nic.give_up_after = Duration::from_micros(500));
    Arrival { at: time(at), node: NodeId(0), port, frame }.is_well_formed(&host.fabric)
}

#[test]
fn no_packet_is_smaller_than_the_smallest_frame() {
    let ack = |frame_bytes| Box::new(Packet { frame_bytes, ..packet(Kind::Ack, (1, 0), 0) });
    assert!(is_accepted(5, PortId(0), Frame::Packet(ack(66))));
    assert!(!is_accepted(5, PortId(0), Frame::Packet(ack(1))));
}

#[test]
fn without_dependencies_an_out_of_band_event_comes_only_once_a_message_can_have_failed_and_nobody_waits_for_it()
 {
    let failure = |subscribers: &[NodeId]| {
        let trailer =
            MessageTrailer { id: MessageId(0), sequence: 0, subscribers: subscribers.into() };
        Frame::OutOfBand(Box::new(OutOfBandEvent::MessageAbandoned(trailer, None)))
    };
    assert!(is_accepted(501, PortId::OUT_OF_BAND, failure(&[])));
    assert!(!is_accepted(499, PortId::OUT_OF_BAND, failure(&[])));
    assert!(!is_accepted(501, PortId::OUT_OF_BAND, failure(&[NodeId(1)])));
}
