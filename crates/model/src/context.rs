//! What a switch or a NIC is handed while it acts: the fabric, the time, and where its output goes.

use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId, Priority};
use crate::packet::{Arrival, Frame, OutOfBandEvent, Packet};
use crate::packet_pool::PacketPool;
use crate::record::{DropCause, Event, Record};
use crate::trays::Trays;
use crate::units::Time;
use crate::verbs::Completion;

/// All that a device may know and touch, beyond itself.
pub(crate) struct Context<'a> {
    pub fabric: &'a Fabric,
    pub node: NodeId,
    pub now: Time,
    pub out: &'a mut Outbox,
}

/// What nodes have sent and written down, for the engine to take away.
#[derive(Debug, Default)]
pub struct Outbox {
    /// None is due sooner than [`Fabric::lookahead`] or [`Fabric::out_of_band_delay`] after it was sent.
    pub arrivals: Trays,
    /// Each node's are in order of time.
    pub records: Vec<Record>,
    /// What NICs report about work requests, in order. It stays empty unless someone posts one.
    pub completions: Vec<Completion>,
    pub(crate) packet_pool: PacketPool,
}

impl Outbox {
    /// One that sorts arrivals into these trays.
    pub fn with(arrivals: Trays) -> Self {
        Self { arrivals, ..Self::default() }
    }
}

impl Context<'_> {
    pub fn move_to(&mut self, time: Time) {
        assert!(time >= self.now, "time went backwards at node {}", self.node);
        self.now = time;
    }

    pub fn record(&mut self, event: Event) {
        self.out.records.push(Record { at: self.now, node: self.node, event });
    }

    /// Throws away a packet for which there is no room.
    pub fn drop_for_room(&mut self, port: PortId, packet: &Packet) {
        let is_lossless = self.is_lossless(packet.priority);
        let cause = if is_lossless { DropCause::Overflow } else { DropCause::Lossy };
        self.record_drop(port, packet, cause);
    }

    pub fn record_drop(&mut self, port: PortId, packet: &Packet, cause: DropCause) {
        let (priority, src, dst) = (packet.original_priority(), packet.src, packet.dst);
        self.record(Event::Dropped { port, priority, src, dst, cause });
    }

    pub fn is_lossless(&self, priority: Priority) -> bool {
        self.fabric.settings.priorities.lossless.contains(priority) || priority == Priority::ESCAPE
    }

    /// Tells another host something, outside the fabric.
    pub fn send_out_of_band(&mut self, host: NodeId, event: OutOfBandEvent) {
        self.out.arrivals.put(Arrival {
            at: self.now + self.fabric.out_of_band_delay,
            node: host,
            port: PortId::OUT_OF_BAND,
            frame: Frame::OutOfBand(Box::new(event)),
        });
    }
}
