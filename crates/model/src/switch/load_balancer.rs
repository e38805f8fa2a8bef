//! How a switch chooses among equal-cost ports: by ECMP, or anew for each flowlet or each packet.
//! A new choice is either random, or adaptive and based on the readings in `port_grades`.

use serde::{Deserialize, Serialize};

use super::port_grades::{EgressState, PortGrades};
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
    /// Present if routing is adaptive.
    grades: Option<Box<PortGrades>>,
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
struct Flowlet {
    /// A packet that comes at this time or later starts a new flowlet.
    expires: Time,
    /// The port that adaptive routing chose for the packet that started the flowlet.
    port: Option<PortId>,
    /// Flows that share this entry may have different candidates. This random number chooses the
    /// port of any flow that cannot use `port`.
    draw: u32,
}

impl LoadBalancer {
    pub fn new(fabric: &Fabric, id: NodeId, hash_seed: u64) -> Self {
        let (entries, graded_ports) = table_sizes(fabric, id);
        Self {
            hash_seed,
            flowlets: vec![Flowlet::default(); entries],
            random: Random::new(fabric.seed, "balancer", id.0.into()),
            grades: graded_ports.map(|ports| Box::new(PortGrades::new(ports))),
        }
    }

    /// Whether the tables have the sizes that the settings and the topology call for.
    pub fn fits(&self, fabric: &Fabric, id: NodeId) -> bool {
        let (entries, graded_ports) = table_sizes(fabric, id);
        self.flowlets.len() == entries
            && self.grades.as_ref().map(|it| it.port_count()) == graded_ports.map(Some)
    }

    /// Whether the next choice among several ports will read the state of all ports.
    #[inline(always)]
    pub fn is_reading_due(&self, now: Time) -> bool {
        self.grades.as_ref().is_some_and(|it| it.is_stale(now))
    }

    /// Returns what [`Self::pick`] will, if that depends on nothing but `packet` and its `candidates`.
    #[inline(always)]
    pub fn foresee(
        &self,
        packet: &Packet,
        candidates: &[PortId],
        cx: &Context<'_>,
    ) -> Option<PortId> {
        match (candidates, cx.fabric.settings.routing.balance) {
            ([only], _) => Some(*only),
            (_, Balance::Ecmp) => Some(select(candidates, self.hash(packet, cx))),
            _ => None,
        }
    }

    /// Chooses the egress port for `packet` among `candidates`, which must not be empty. ECMP does
    /// not read the `state` of the ports, so that is gathered only when it is needed.
    #[inline(always)]
    pub fn pick<'a>(
        &mut self,
        packet: &Packet,
        candidates: &[PortId],
        state: impl FnOnce() -> EgressState<'a>,
        cx: &Context<'_>,
    ) -> PortId {
        if let [only] = candidates {
            return *only;
        }
        match cx.fabric.settings.routing.balance {
            Balance::Ecmp => select(candidates, self.hash(packet, cx)),
            Balance::Spray => select(candidates, self.random.bits() as u32),
            Balance::Flowlet | Balance::AdaptiveFlowlet => {
                self.follow_flowlet(packet, candidates, state(), cx)
            }
            Balance::AdaptivePacket => self.least_congested(candidates, state(), cx),
        }
    }

    #[inline(always)]
    fn hash(&self, packet: &Packet, cx: &Context<'_>) -> u32 {
        cx.fabric.settings.routing.hash.of(packet, self.hash_seed, cx)
    }

    #[inline(never)]
    fn least_congested(
        &mut self,
        candidates: &[PortId],
        state: EgressState<'_>,
        cx: &Context<'_>,
    ) -> PortId {
        let grades = self.grades.as_mut().expect("routing is adaptive");
        grades.refresh(state, cx);
        grades.draw_best(candidates, &mut self.random)
    }

    /// Returns the port of the packet's flowlet. A new flowlet starts after a gap, and under
    /// adaptive routing also when the flowlet's port has failed.
    #[inline(never)]
    fn follow_flowlet(
        &mut self,
        packet: &Packet,
        candidates: &[PortId],
        state: EgressState<'_>,
        cx: &Context<'_>,
    ) -> PortId {
        let routing = &cx.fabric.settings.routing;
        // A reading is due whether or not a flowlet starts. Otherwise a port's load would be
        // averaged over all the time since the last one started.
        if let Some(grades) = &mut self.grades {
            grades.refresh(state, cx);
        }
        let entry = self.hash(packet, cx) as usize % self.flowlets.len();
        let flowlet = &mut self.flowlets[entry];
        if flowlet.expires <= cx.now {
            flowlet.draw = self.random.bits() as u32;
            flowlet.port = None;
        }
        if let Some(grades) = &mut self.grades
            && flowlet.port.is_none_or(|port| !state.is_usable(port))
        {
            flowlet.port = Some(grades.draw_best(candidates, &mut self.random));
        }
        flowlet.expires = cx.now + routing.flowlet_gap;
        let chosen = flowlet.port.filter(|port| candidates.contains(port));
        chosen.unwrap_or_else(|| select(candidates, flowlet.draw))
    }
}

#[inline(always)]
fn select(candidates: &[PortId], draw: u32) -> PortId {
    candidates[(draw % candidates.len() as u32) as usize]
}

/// Returns how many flowlet entries switch `id` needs, and how many of its ports need readings.
fn table_sizes(fabric: &Fabric, id: NodeId) -> (usize, Option<usize>) {
    let routing = &fabric.settings.routing;
    let entries = if routing.balance.has_flowlets() { routing.flowlet_entries } else { 0 };
    let ports = routing.balance.is_adaptive().then(|| fabric.topology.ports(id).len());
    (entries as usize, ports)
}
