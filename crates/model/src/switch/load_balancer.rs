//! How a switch chooses among equal-cost ports: by ECMP, by flowlets, or by spraying each packet.

use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId};
use crate::packet::Packet;
use crate::random::Random;
use crate::settings::Balance;
use crate::units::Time;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct LoadBalancer {
    /// The seed of the ECMP hash. It differs between switches, because otherwise every tier would
    /// make the same choice and leave links unused (hash polarisation).
    hash_seed: u64,
    /// The flowlet table, indexed by a flow's hash. It is empty unless the switch balances
    /// flowlets.
    flowlets: Vec<Flowlet>,
    random: Random,
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
struct Flowlet {
    /// A packet that comes at this time or later starts a new flowlet.
    expires: Time,
    /// The random number that chooses the flowlet's port. Flows that share this entry may have
    /// different candidates, so the port itself cannot be stored.
    draw: u32,
}

impl LoadBalancer {
    pub fn new(fabric: &Fabric, id: NodeId, hash_seed: u64) -> Self {
        let routing = &fabric.settings.routing;
        let entries = if routing.balance == Balance::Flowlet { routing.flowlet_entries } else { 0 };
        Self {
            hash_seed,
            flowlets: vec![Flowlet::default(); entries as usize],
            random: Random::new(fabric.seed, "balancer", id.0.into()),
        }
    }

    /// Chooses the egress port for `packet` among `candidates`, which must not be empty.
    #[inline(always)]
    pub fn pick(&mut self, packet: &Packet, candidates: &[PortId], cx: &Context<'_>) -> PortId {
        if let [only] = candidates {
            return *only;
        }
        let draw = match cx.fabric.settings.routing.balance {
            Balance::Ecmp => self.hash(packet, cx),
            Balance::Flowlet => self.follow_flowlet(packet, cx),
            Balance::Spray => self.random.bits() as u32,
        };
        candidates[(draw % candidates.len() as u32) as usize]
    }

    #[inline(always)]
    fn hash(&self, packet: &Packet, cx: &Context<'_>) -> u32 {
        cx.fabric.settings.routing.hash.of(packet, self.hash_seed, cx)
    }

    fn follow_flowlet(&mut self, packet: &Packet, cx: &Context<'_>) -> u32 {
        let entry = self.hash(packet, cx) as usize % self.flowlets.len();
        let flowlet = &mut self.flowlets[entry];
        if flowlet.expires <= cx.now {
            flowlet.draw = self.random.bits() as u32;
        }
        flowlet.expires = cx.now + cx.fabric.settings.routing.flowlet_gap;
        flowlet.draw
    }
}
