//! Packets that a link corrupts. The node that they reach throws them away, as a MAC would.

use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::fabric::Fabric;
use crate::ids::NodeId;
use crate::packet::{Arrival, Frame};
use crate::random::Random;
use crate::record::DropCause;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct LinkErrors(Random);

impl LinkErrors {
    /// Nothing, if all the links of `node` are sound.
    pub fn of(node: NodeId, fabric: &Fabric) -> Option<Self> {
        let has_any = fabric.topology.ports(node).iter().any(|port| port.cable.loss > 0.0);
        has_any.then(|| Self(Random::new(fabric.seed, "link errors", node.0.into())))
    }

    /// Whether `arrival` is lost, in which case that is written down. PFC frames never are.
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
