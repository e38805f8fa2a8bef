//! Random packet loss on links. The receiving node discards a corrupted packet, as a MAC would.

use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::fabric::Fabric;
use crate::fault::{Fault, FaultKind};
use crate::ids::{NodeId, PortId};
use crate::packet::{Arrival, Frame, Kind, Packet};
use crate::random::Random;
use crate::record::DropCause;

/// What decides which of one node's arriving packets are corrupted.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct LinkErrors {
    random: Random,
    /// The faults that corrupt bits, each with a port that it strikes and its bit error rate.
    faults: Vec<(Fault, PortId, f64)>,
}

impl LinkErrors {
    /// Returns `None` if no link of `node` ever loses packets.
    pub fn of(node: NodeId, fabric: &Fabric) -> Option<Self> {
        let (topology, mut faults) = (&fabric.topology, Vec::new());
        for &fault in &fabric.faults {
            if let FaultKind::BitErrors { ber, .. } = fault.kind {
                let ports = topology.port_ids(node).filter(|&it| fault.strikes(node, it, topology));
                faults.extend(ports.map(|port| (fault, port, ber)));
            }
        }
        let has_any =
            !faults.is_empty() || topology.ports(node).iter().any(|port| port.cable.loss > 0.0);
        has_any.then(|| Self {
            random: Random::new(fabric.seed, "link errors", node.0.into()),
            faults,
        })
    }

    /// Takes up the faults of `fabric`, and keeps its place in its random stream.
    pub fn adopt_faults(&mut self, node: NodeId, fabric: &Fabric) {
        self.faults = Self::of(node, fabric).map(|it| it.faults).unwrap_or_default();
    }

    /// Decides whether `arrival` was corrupted, and if so records the drop. Only packets are ever
    /// lost, and never PFC or control frames.
    pub fn should_drop(&mut self, arrival: &Arrival, cx: &mut Context<'_>) -> bool {
        let Frame::Packet(packet) = &arrival.frame else { return false };
        let cable = cx.fabric.topology.ports(cx.node)[arrival.port.index()].cable;
        let mut loss = cable.loss;
        for &(fault, port, ber) in &self.faults {
            if port == arrival.port && fault.is_in_force(cx.now) {
                let bits = exposed_bytes(packet) * 8.0;
                loss -= (1.0 - loss) * libm::expm1(bits * libm::log1p(-ber));
            }
        }
        let is_lost = self.random.unit() < loss;
        if is_lost {
            cx.record_drop(arrival.port, packet, DropCause::LinkError);
        }
        is_lost
    }
}

/// Returns how many bytes must cross without an error for `packet` to arrive. The keepalive of a work
/// request stands for the request's data, so it must be lost as often. Its answer need not.
fn exposed_bytes(packet: &Packet) -> f64 {
    let urgent = packet.ext.as_ref().and_then(|ext| ext.urgent.as_ref());
    let of_data = urgent.filter(|_| packet.kind == Kind::Data).map(|it| it.payload_of_data);
    packet.frame().as_f64() + of_data.unwrap_or_default().as_f64()
}
