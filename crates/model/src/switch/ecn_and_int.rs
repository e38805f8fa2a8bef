//! What a switch writes into a data packet as it leaves: an ECN mark, and in-band telemetry (INT).

use serde::{Deserialize, Serialize};

use super::load_meter::LoadMeter;
use crate::context::Context;
use crate::ecn::PortEcn;
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId};
use crate::packet::{Kind, Packet};
use crate::port::Port;
use crate::random::IndexedRandom;
use crate::telemetry::{Hop, Telemetry};
use crate::units::{Bytes, Rate};

/// The ECN markers and the INT sources of one switch. Each list has an entry for each port.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct EcnAndInt {
    rates: Vec<Rate>,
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

    /// Marks and stamps a `packet` that is about to leave by `port`, and leaves `depth` in its queue.
    #[inline(always)]
    pub fn write(
        &mut self,
        packet: &mut Packet,
        (port, link): (PortId, &mut Port),
        depth: Bytes,
        cx: &Context<'_>,
    ) {
        if depth > cx.fabric.ecn.lowest_kmin
            && packet.kind == Kind::Data
            && self.marks(port, link.sent_bytes(), depth)
        {
            packet.is_marked = true;
            link.count_marked(packet.priority);
        }
        if cx.fabric.needs.telemetry
            && packet.kind == Kind::Data
            && let Some(telemetry) = packet.telemetry.as_mut().filter(|it| !it.is_full())
        {
            self.stamp(telemetry, port, link.sent_bytes(), depth, cx);
        }
    }

    /// Decides on a mark as RED does, by the `depth` of the queue that a packet leaves behind. Marking on
    /// arrival instead would add the packet's time in the queue to the control loop's delay.
    #[inline(always)]
    fn marks(&self, port: PortId, sent: Bytes, depth: Bytes) -> bool {
        let Some(ecn) = self.thresholds[port.index()].filter(|it| depth > it.kmin) else {
            return false;
        };
        let ramp = (ecn.kmax - ecn.kmin).as_f64();
        let excess = (depth - ecn.kmin).as_f64();
        excess > ramp || self.marking_draws.unit(port.0.into(), sent.0) * ramp < ecn.pmax * excess
    }

    /// Adds this hop to a packet's INT header: the bytes that `port` has `sent` so far, and the
    /// `depth` of the packet's queue.
    #[inline(always)]
    fn stamp(
        &mut self,
        telemetry: &mut Telemetry,
        port: PortId,
        sent: Bytes,
        depth: Bytes,
        cx: &Context<'_>,
    ) {
        let rate = self.rates[port.index()];
        if let Some(meter) = self.meters.get_mut(port.index()) {
            let hop = Hop { at: cx.now, sent, queued: depth, rate };
            let draw = self.rounding_draws.unit(port.0.into(), sent.0);
            return meter.stamp(telemetry, &hop, cx.fabric.base_rtt, draw);
        }
        let units = &cx.fabric.settings.telemetry;
        let place = cx.node.0 << 10 ^ u32::from(port.0);
        telemetry.path = (telemetry.path ^ place).wrapping_mul(0x9E37_79B1);
        telemetry.push(Hop {
            at: cx.now,
            sent: sent.rounded_down(units.sent_unit),
            queued: depth.rounded_down(units.queue_unit),
            rate,
        });
    }
}
