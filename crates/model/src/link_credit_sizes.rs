//! How large the lossless watchdog's link credits are, and how much memory it has for them.

use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId};
use crate::settings::{beyond_an_xoff, round_trip_of_pause};
use crate::units::Bytes;

/// Credit that is given on request leaves room for this many frames, so that the port can still be
/// released before the bound if its expedited packets are held up for a period or two.
const SPARE_FRAMES: u64 = 2;

/// The sizes for one ingress port. Credit counts bytes on the wire, and room counts bytes of buffer.
#[derive(Debug, Clone, Copy)]
pub(crate) struct LinkCreditSizes {
    /// The largest frame on the wire, which is also the smallest credit.
    pub frame: Bytes,
    /// What the peer needs in flight to use half of the link, if it is a switch. A host never
    /// requests credit, so it needs nothing.
    window: Bytes,
    /// The most bytes of buffer that one byte on the wire can take.
    density: f64,
}

impl LinkCreditSizes {
    pub fn at(node: NodeId, port: PortId, fabric: &Fabric) -> Self {
        let (settings, topology) = (&fabric.settings, &fabric.topology);
        let link = topology.incoming(node, port);
        let round_trip = round_trip_of_pause(link, settings, fabric.largest_frame())
            + beyond_an_xoff(link, settings);
        let window = Bytes(link.cable.rate.bytes_in(round_trip) as u64).min(Bytes::MAX_INPUT);

        // The frames that waste most of their cells are the smallest, and the next that needs one
        // more cell. A NIC has no cells.
        let (smallest, switch) = (settings.packet.smallest_frame(), fabric.switch_settings(node));
        let densities = [smallest, switch.in_cells(smallest) + Bytes(1)]
            .map(|frame| switch.in_cells(frame).as_f64() / (frame + settings.packet.gap).as_f64());
        Self {
            frame: fabric.largest_frame() + settings.packet.gap,
            window: if link.from_host { Bytes::ZERO } else { window },
            density: if link.to_host { 1.0 } else { densities[0].max(densities[1]).max(1.0) },
        }
    }

    /// The room that a credit needs. The last frame that is sent on it may exceed it.
    pub fn room_for(&self, credit: Bytes) -> Bytes {
        Bytes(((credit + self.frame).as_f64() * self.density).ceil() as u64)
    }

    /// The memory that the watchdog has for each port and priority, on top of the device's buffer.
    pub fn watchdog_memory(&self) -> Bytes {
        self.room_for(self.window + self.frame * (SPARE_FRAMES + 1)) + Bytes(1)
    }

    /// How much of a request can be granted with this much `room`, if that is a frame or more.
    pub fn answer(&self, requested: Bytes, room: Bytes) -> Option<Bytes> {
        let on_wire = Bytes((room.as_f64() / self.density) as u64);
        let affordable = on_wire.saturating_sub(self.frame * (SPARE_FRAMES + 1));
        (affordable >= self.frame).then(|| requested.clamp(self.frame, affordable))
    }
}
