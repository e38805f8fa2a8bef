//! What a switch writes into a data packet as it leaves: an ECN mark, and in-band telemetry (INT).

use serde::{Deserialize, Serialize};

use super::load_meter::LoadMeter;
use crate::context::Context;
use crate::ecn::PortEcn;
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId};
use crate::packet::{Kind, Packet};
use crate::random::IndexedRandom;
use crate::telemetry::Hop;
use crate::units::{Bytes, Rate};

/// The ECN marker and the INT source of one egress port.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct EcnAndInt {
    rate: Rate,
    cold: Box<ColdState>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct ColdState {
    /// The thresholds for this port's rate, if the port marks.
    ecn: Option<PortEcn>,
    meter: Option<LoadMeter>,
    /// Each port has its own streams, and reads them at the count of the bytes that it has sent. So
    /// the order in which different ports send affects no draw.
    marking_draws: IndexedRandom,
    rounding_draws: IndexedRandom,
}

impl EcnAndInt {
    /// Returns those of a port of `switch` that has this `rate`, and whose link leads to `peer`.
    pub fn new(switch: NodeId, rate: Rate, peer: NodeId, fabric: &Fabric) -> Self {
        let is_skipped = fabric.needs.skips_last_hop_marks && fabric.topology.is_host(peer);
        let ecn = fabric.ecn_at(switch, rate).filter(|_| !is_skipped);
        let meter = fabric.needs.pint.map(LoadMeter::new);
        let [marking_draws, rounding_draws] =
            ["marks", "pint"].map(|it| IndexedRandom::new(fabric.seed, it, switch.0.into()));
        let cold = ColdState { ecn, meter, marking_draws, rounding_draws };
        Self { rate, cold: Box::new(cold) }
    }

    /// Marks a packet as RED does, by the `depth` of the queue that it leaves behind. Marking on
    /// arrival instead would add the packet's time in the queue to the control loop's delay. Returns
    /// whether it marked the packet.
    #[inline(always)]
    pub fn mark(&self, packet: &mut Packet, port: PortId, sent: Bytes, depth: Bytes) -> bool {
        let Some(ecn) = &self.cold.ecn else { return false };
        if depth <= ecn.kmin || packet.kind != Kind::Data {
            return false;
        }
        let ramp = (ecn.kmax - ecn.kmin).as_f64();
        let excess = (depth - ecn.kmin).as_f64();
        let draw = || self.cold.marking_draws.unit(port.0.into(), sent.0);
        let marks = excess > ramp || draw() * ramp < ecn.pmax * excess;
        packet.is_marked |= marks;
        marks
    }

    /// Adds this hop to a packet's INT header: the bytes that `port` has `sent` so far, and the
    /// `depth` of the packet's queue.
    #[inline(always)]
    pub fn stamp(
        &mut self,
        packet: &mut Packet,
        port: PortId,
        sent: Bytes,
        depth: Bytes,
        cx: &Context<'_>,
    ) {
        let Some(telemetry) = packet.telemetry.as_mut().filter(|it| !it.is_full()) else { return };
        if cx.fabric.needs.pint.is_some()
            && let Some(meter) = &mut self.cold.meter
        {
            let hop = Hop { at: cx.now, sent, queued: depth, rate: self.rate };
            let draw = self.cold.rounding_draws.unit(port.0.into(), sent.0);
            return meter.stamp(telemetry, &hop, cx.fabric.base_rtt, draw);
        }
        let units = &cx.fabric.settings.telemetry;
        let place = cx.node.0 << 10 ^ u32::from(port.0);
        telemetry.path = (telemetry.path ^ place).wrapping_mul(0x9E37_79B1);
        telemetry.push(Hop {
            at: cx.now,
            sent: sent.rounded_down(units.sent_unit),
            queued: depth.rounded_down(units.queue_unit),
            rate: self.rate,
        });
    }
}
