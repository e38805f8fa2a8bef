//! What a switch writes into a data packet as it leaves: an ECN mark, and in-band telemetry (INT).

use serde::{Deserialize, Serialize};

use super::load_meter::LoadMeter;
use crate::context::Context;
use crate::descriptor::Descriptor;
use crate::ecn::PortEcn;
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId};
use crate::port::Port;
use crate::random::IndexedRandom;
use crate::telemetry::{Hop, Telemetry};
use crate::units::{Bytes, Rate, Time};

/// The ECN markers and the INT sources of one switch. Each list has an entry for each port.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct EcnAndInt {
    rates: Vec<Rate>,
    /// No port marks a packet that leaves at most this much behind.
    lowest_kmin: Bytes,
    /// What a hop's bytes sent and its queue are rounded down to.
    sent_unit: Bytes,
    queue_unit: Bytes,
    /// The thresholds for the port's rate, if the port marks.
    thresholds: Vec<Option<PortEcn>>,
    /// It is empty unless the scheme needs PINT.
    meters: Vec<LoadMeter>,
    /// Each port has its own streams, and reads them at the count of the bytes that it has sent. So
    /// the order in which different ports send affects no draw.
    marking_draws: IndexedRandom,
    rounding_draws: IndexedRandom,
}

impl EcnAndInt {
    pub fn new(fabric: &Fabric, id: NodeId) -> Self {
        let ports = fabric.topology.ports(id);
        let thresholds = ports.iter().map(|port| {
            let is_skipped =
                fabric.needs.skips_last_hop_marks && fabric.topology.is_host(port.peer);
            fabric.ecn_at(id, port.cable.rate).filter(|_| !is_skipped)
        });
        let [marking_draws, rounding_draws] =
            ["marks", "pint"].map(|it| IndexedRandom::new(fabric.seed, it, id.0.into()));
        Self {
            lowest_kmin: fabric.ecn.lowest_kmin,
            sent_unit: fabric.settings.telemetry.sent_unit,
            queue_unit: fabric.settings.telemetry.queue_unit,
            rates: ports.iter().map(|port| port.cable.rate).collect(),
            thresholds: thresholds.collect(),
            meters: ports.iter().filter_map(|_| fabric.needs.pint.map(LoadMeter::new)).collect(),
            marking_draws,
            rounding_draws,
        }
    }

    pub fn prefetch_rates(&self) {
        crate::prefetch(&self.rates[..]);
    }

    /// Marks a `packet` that leaves by `port` `at` this time, and leaves `depth` in its queue. It adds telemetry too,
    /// if the switch `stamps` that.
    #[inline(always)]
    pub fn write(
        &mut self,
        packet: &mut Descriptor,
        (port, link): (PortId, &mut Port),
        (depth, at): (Bytes, Time),
        stamps: bool,
        cx: &Context<'_>,
    ) {
        if depth > self.lowest_kmin
            && packet.header.is_data()
            && self.marks(port, link.sent_bytes(), depth)
        {
            packet.mark();
            link.count_marked(packet.header.priority());
        }
        if stamps
            && packet.header.is_data()
            && let Some(telemetry) = packet.telemetry_mut()
        {
            let hop =
                Hop { at, sent: link.sent_bytes(), queued: depth, rate: self.rates[port.index()] };
            if self.meters.is_empty() && telemetry.has_inline_slot() {
                self.append(telemetry, hop, port, cx);
            } else {
                self.stamp_otherwise(telemetry, port, (at, hop.sent, depth), cx);
            }
        }
    }

    /// Decides on a mark as RED does, by the `depth` of the queue that a packet leaves behind. Marking on
    /// arrival instead would add the packet's time in the queue to the control loop's delay.
    #[cold]
    #[inline(never)]
    fn marks(&self, port: PortId, sent: Bytes, depth: Bytes) -> bool {
        self.is_congested(port, depth, || self.marking_draws.unit(port.0.into(), sent.0))
    }

    /// Returns whether a queue of this `depth` at `port` is to be signalled. Between Kmin and Kmax, that takes a `draw`.
    #[inline(always)]
    pub fn is_congested(&self, port: PortId, depth: Bytes, draw: impl FnOnce() -> f64) -> bool {
        let Some(ecn) = self.thresholds[port.index()].filter(|it| depth > it.kmin) else {
            return false;
        };
        let ramp = (ecn.kmax - ecn.kmin).as_f64();
        let excess = (depth - ecn.kmin).as_f64();
        excess > ramp || draw() * ramp < ecn.pmax * excess
    }

    /// Adds this `hop` to a packet's INT header.
    #[inline(always)]
    fn append(&self, telemetry: &mut Telemetry, hop: Hop, port: PortId, cx: &Context<'_>) {
        let (sent, queued) =
            (hop.sent.rounded_down(self.sent_unit), hop.queued.rounded_down(self.queue_unit));
        telemetry.push(Hop { sent, queued, ..hop });
        let place = cx.node.0 << 10 ^ u32::from(port.0);
        telemetry.path = (telemetry.path ^ place).wrapping_mul(0x9E37_79B1);
    }

    /// Stamps a packet under PINT, or one whose path is unusually long.
    #[cold]
    #[inline(never)]
    fn stamp_otherwise(
        &mut self,
        telemetry: &mut Telemetry,
        port: PortId,
        (at, sent, queued): (Time, Bytes, Bytes),
        cx: &Context<'_>,
    ) {
        let hop = Hop { at, sent, queued, rate: self.rates[port.index()] };
        match self.meters.get_mut(port.index()) {
            _ if telemetry.is_full() => {}
            Some(meter) => {
                let draw = self.rounding_draws.unit(port.0.into(), sent.0);
                meter.stamp(telemetry, &hop, cx.fabric.base_rtt, draw);
            }
            None => self.append(telemetry, hop, port, cx),
        }
    }
}
