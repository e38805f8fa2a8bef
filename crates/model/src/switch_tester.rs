//! A traffic generator that is attached to every port of one switch, as in SONiC's buffer tests.
//!
//! It stops an egress port with XOFF, sends frames of any size whether or not it has been paused
//! itself, and watches for XOFF, XON and drops. A NIC does none of these, so the thresholds of a
//! buffer cannot be measured to the packet with an ordinary scenario.

use crate::context::Outbox;
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId, Priority, PrioritySet, QpId};
use crate::invariants::CheckDepth;
use crate::node::Node;
use crate::packet::{Arrival, Frame, Kind, Packet, PfcFrame};
use crate::record::Event;
use crate::units::{Bytes, Duration, Time};
use crate::workload::Workload;

/// One switch under test. All frames have the RoCE priority, and leave by one egress port.
///
/// The tester sends a single XOFF and no keepalives. So the egress stays stopped only if pauses do
/// not expire and the watchdog is off.
pub struct SwitchTester<'a> {
    fabric: &'a Fabric,
    switch: Node,
    egress: PortId,
    out: Outbox,
    now: Time,
    /// For each port: whether the last PFC frame that it sent was an XOFF.
    is_pausing: Vec<bool>,
    forwarded: u64,
    dropped: u64,
}

impl<'a> SwitchTester<'a> {
    /// Attaches to `switch`, and stops its `egress` port, which must lead to a host.
    pub fn new(fabric: &'a Fabric, switch: NodeId, egress: PortId) -> Self {
        let mut tester = Self {
            fabric,
            switch: Node::new(fabric, switch, Workload::default()),
            egress,
            out: Outbox::default(),
            now: Time::ZERO,
            is_pausing: vec![false; fabric.topology.ports(switch).len()],
            forwarded: 0,
            dropped: 0,
        };
        let xoff = PfcFrame { pause: PrioritySet::only(Priority::ROCE), ..PfcFrame::default() };
        tester.deliver(egress, Frame::Pfc(xoff), fabric.settings.pfc.reaction);
        tester
    }

    /// Sends one `frame` into the `ingress` port, at line rate.
    pub fn send(&mut self, ingress: PortId, frame: Bytes) {
        let ports = self.fabric.topology.ports(self.switch.id());
        let packet = Packet {
            kind: Kind::Data,
            src: ports[ingress.index()].peer,
            dst: ports[self.egress.index()].peer,
            qp: QpId(0),
            entropy: 0,
            offset: Bytes::ZERO,
            stamp: 0,
            frame_bytes: frame.0.try_into().expect("a frame's size fits its field"),
            priority: Priority::ROCE,
            ttl: Packet::INITIAL_TTL,
            is_marked: false,
            ack_request: true,
            coalesced: 0,
            early: [0; 4],
            is_routine: false,
            ends_message: false,
            telemetry: None,
            ext: None,
        };
        let byte_time = ports[ingress.index()].cable.rate.byte_time();
        let on_link = self.fabric.settings.packet.time_on_link(frame, byte_time);
        self.deliver(ingress, Frame::Packet(Box::new(packet)), on_link);
    }

    /// Restarts the egress port. Returns how many packets it has forwarded when `ingress` sends XON,
    /// or `None` if the queue empties and no XON has come.
    pub fn drain_until_xon(&mut self, ingress: PortId) -> Option<u64> {
        let xon = PfcFrame { resume: PrioritySet::only(Priority::ROCE), ..PfcFrame::default() };
        self.deliver(self.egress, Frame::Pfc(xon), Duration::ZERO);
        while self.is_pausing(ingress) {
            if self.switch.progress(self.fabric).buffered == Bytes::ZERO
                || self.switch.next_timer() == Time::NEVER
            {
                return None;
            }
            self.advance(None, self.switch.next_timer());
        }
        Some(self.forwarded)
    }

    /// Returns whether `port` has sent XOFF, and no XON since.
    pub fn is_pausing(&self, port: PortId) -> bool {
        self.is_pausing[port.index()]
    }

    /// Returns how many packets the switch has dropped.
    pub fn dropped(&self) -> u64 {
        self.dropped
    }

    /// Checks all the invariants of the switch.
    pub fn check_invariants(&mut self) -> Result<(), String> {
        self.switch.check_invariants(self.fabric, CheckDepth::Full)
    }

    /// Delivers `frame` now, and then lets the switch run for this `span`.
    fn deliver(&mut self, port: PortId, frame: Frame, span: Duration) {
        let arrival = Arrival { at: self.now, node: self.switch.id(), port, frame };
        self.advance(Some(arrival), self.now + span);
    }

    /// Runs the switch up to and including the time `last`, and takes note of what it has sent.
    fn advance(&mut self, arrival: Option<Arrival>, last: Time) {
        self.now = last + Duration::from_picos(1);
        self.switch.advance(self.fabric, arrival.into_iter(), self.now, &mut self.out);
        for Arrival { node, port, frame, .. } in self.out.arrivals.drain(..) {
            let from = self.fabric.topology.ports(node)[port.index()].peer_port;
            match frame {
                Frame::Packet(_) => self.forwarded += 1,
                Frame::Pfc(pfc) if pfc.pause.or(pfc.resume).contains(Priority::ROCE) => {
                    self.is_pausing[from.index()] = pfc.pause.contains(Priority::ROCE);
                }
                _ => {}
            }
        }
        let records = self.out.records.drain(..);
        self.dropped +=
            records.filter(|it| matches!(it.event, Event::Dropped { .. })).count() as u64;
    }
}
