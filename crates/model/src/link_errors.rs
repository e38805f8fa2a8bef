//! Random packet loss on links. The receiving node discards a corrupted packet, as a MAC would.

use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::fabric::Fabric;
use crate::ids::NodeId;
use crate::packet::{Arrival, Frame};
use crate::random::Random;
use crate::record::DropCause;

/// The random stream that decides which of one node's arriving packets are corrupted.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct LinkErrors(Random);

impl LinkErrors {
    /// Returns `None` if no link of `node` loses packets.
    pub fn of(node: NodeId, fabric: &Fabric) -> Option<Self> {
        let has_any = fabric.topology.ports(node).iter().any(|port| port.cable.loss > 0.0);
        has_any.then(|| Self(Random::new(fabric.seed, "link errors", node.0.into())))
    }

    /// Decides whether `arrival` was corrupted, and if so records the drop. Only packets are ever
    /// lost, and never PFC or control frames.
    pub fn should_drop(&mut self, arrival: &Arrival, cx: &mut Context<'_>) -> bool {
        let Frame::Packet(packet) = &arrival.frame else { return false };
        let cable = cx.fabric.topology.ports(cx.node)[arrival.port.index()].cable;
        let is_lost = self.0.unit() < cable.loss;
        if is_lost {
            cx.record_drop(arrival.port, packet, DropCause::LinkError);
        }
        is_lost
    }
}
