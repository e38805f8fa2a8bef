//! How a switch chooses among equal-cost ports: by ECMP, or anew for each flowlet or each packet.
//! A new choice is either random, or adaptive and based on the readings in `port_grades`.

use serde::{Deserialize, Serialize};

use super::port_grades::{Choice, PortGrades};
use super::queues::Queues;
use crate::context::Context;
use crate::descriptor::Header;
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId};
use crate::port::Port;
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
            grades: graded_ports.map(|_| Box::new(PortGrades::new(fabric.topology.ports(id)))),
        }
    }

    /// Whether the tables have the sizes that the settings and the topology call for.
    pub fn fits(&self, fabric: &Fabric, id: NodeId) -> bool {
        let (entries, graded_ports) = table_sizes(fabric, id);
        self.flowlets.len() == entries
            && self.grades.as_ref().map(|it| it.port_count()) == graded_ports
    }

    /// Whether the next choice among several ports needs a new reading of all ports. That is so whether or not a
    /// flowlet starts. Otherwise a port's load would be averaged over all the time since the last one started.
    #[inline(always)]
    pub fn is_reading_due(&self, now: Time) -> bool {
        self.grades.as_ref().is_some_and(|it| it.is_stale(now))
    }

    pub fn hash_key(&self) -> u64 {
        self.hash_seed
    }

    /// Forgets what it knows of the groups of a forwarding table that has been replaced.
    pub fn forget_groups(&mut self) {
        self.grades.iter_mut().for_each(|grades| grades.forget_groups());
    }

    pub fn prefetch_readings(&self) {
        self.grades.iter().for_each(|grades| grades.prefetch());
    }

    /// Takes a reading that [is due](Self::is_reading_due). All ports must have caught up.
    pub fn read_ports(&mut self, ports: &[Port], queues: &Queues, cx: &Context<'_>) {
        self.grades.iter_mut().for_each(|grades| grades.refresh(ports, queues, cx));
    }

    /// Chooses the egress port for `packet` among the candidates, which must not be empty. If there are several,
    /// no reading may be due.
    #[inline(always)]
    pub fn pick(
        &mut self,
        packet: Header,
        choice @ (candidates, _): Choice<'_>,
        ports: &[Port],
        cx: &Context<'_>,
    ) -> PortId {
        match (candidates, cx.fabric.settings.routing.balance, &mut self.grades) {
            ([only], ..) => *only,
            (_, Balance::AdaptivePacket, Some(grades)) => {
                grades.draw_best(choice, &mut self.random)
            }
            (_, Balance::Spray, _) => select(candidates, self.random.bits() as u32),
            (_, Balance::Ecmp, _) => select(candidates, self.hash(packet, cx)),
            _ => self.follow_flowlet(packet, choice, ports, cx),
        }
    }

    #[inline(never)]
    fn hash(&self, packet: Header, cx: &Context<'_>) -> u32 {
        cx.fabric.settings.routing.hash.of(packet, self.hash_seed, cx)
    }

    /// Returns the port of the packet's flowlet. A new flowlet starts after a gap, and under
    /// adaptive routing also when the flowlet's port has failed.
    #[inline(never)]
    fn follow_flowlet(
        &mut self,
        packet: Header,
        choice @ (candidates, _): Choice<'_>,
        ports: &[Port],
        cx: &Context<'_>,
    ) -> PortId {
        let routing = &cx.fabric.settings.routing;
        let entry = self.hash(packet, cx) as usize % self.flowlets.len();
        let flowlet = &mut self.flowlets[entry];
        if flowlet.expires <= cx.now {
            flowlet.draw = self.random.bits() as u32;
            flowlet.port = None;
        }
        if let Some(grades) = &mut self.grades
            && flowlet.port.is_none_or(|port| !ports.get(port.index()).is_some_and(Port::is_usable))
        {
            flowlet.port = Some(grades.draw_best(choice, &mut self.random));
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
