//! The routes of QPs, around the links that are down. A switch avoids its own dead ports at once, and
//! learns of the others after [`time_to_converge`].

use fabric_model::Fabric;
use fabric_model::ecmp::Tracer;
use fabric_model::fault::{self, Ports};
use fabric_model::ids::{NodeId, PortId};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::board::LinkId;
use crate::clock::{Picos, time};
use crate::links::Links;
use crate::ports::{Port, PortTable};

pub(crate) type Hops = SmallVec<[LinkId; 6]>;

/// The ports by which a packet leaves its NIC and each switch.
type Exits = SmallVec<[Port; 6]>;

/// The links of one QP. Both lists are empty if the QP has no way to its receiver.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[repr(C)]
pub(crate) struct Route {
    pub data: Hops,
    pub acks: Hops,
    /// The latency of the data's cables and pipelines.
    pub fixed: Picos,
    /// What each byte of a packet adds to that, because switches store and forward.
    pub byte_time: f32,
    /// How much longer a sprayed packet takes if it crosses the longest cable of each link.
    pub skew: f32,
    /// The part of `fixed` that the links between switches take.
    inner: f32,
    /// The time from a packet's arrival until its ACK is back, without queueing.
    pub back: Picos,
}

impl Route {
    /// Returns how long a packet of this size takes to the receiver, once it has left the NIC.
    #[inline]
    pub fn there(&self, packet: u64) -> Picos {
        self.fixed + (self.byte_time * packet as u32 as f32) as i64 as Picos
    }

    /// Returns how much later a packet of this size reaches the receiver's switch than one from a host of that switch.
    pub fn between_switches(&self, packet: u64) -> Picos {
        let switches = self.acks.len().saturating_sub(1).max(1) as f32;
        (self.inner + self.byte_time * packet as f32 * (1.0 - 1.0 / switches)) as Picos
    }
}

/// What decides a QP's route.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Address {
    pub src: NodeId,
    pub dst: NodeId,
    pub port: PortId,
    pub entropy: u16,
}

/// Picks one of a switch's working ports, given the ECMP hash.
pub(crate) type Chooser<'a> = &'a mut dyn FnMut(NodeId, &[PortId], u32) -> PortId;

pub(crate) fn by_hash(_: NodeId, ports: &[PortId], hash: u32) -> PortId {
    ports[hash as usize % ports.len()]
}

/// Returns how long switches keep their old routes. With packets, each takes between half of `routing.reconvergence`
/// and all of it.
pub(crate) fn time_to_converge(fabric: &Fabric) -> Picos {
    let longest = fabric.settings.routing.reconvergence.as_picos();
    longest.midpoint(longest / 2)
}

/// The forwarding tables at one time.
pub(crate) struct Routing<'a> {
    pub healthy: Tracer<'a>,
    /// The tables that switches use, unless those are the healthy ones.
    installed: Option<Tracer<'a>>,
    /// The same for the tables that they will have once they know of every fault.
    converged: Option<Tracer<'a>>,
    ports: PortTable,
    dead_ports: Ports,
    /// The nodes that have any of those.
    struck: FxHashSet<NodeId>,
}

/// Returns the ports whose links faults have cut `at` that time.
fn dead_ports(fabric: &Fabric, at: Picos) -> Ports {
    fault::dead_ports(&fabric.faults, time(at), &fabric.topology)
}

/// Returns the tables that avoid the `dead` ports, if all the links between some two neighbours are down.
fn tables_around<'a>(dead: &Ports, fabric: &'a Fabric) -> Option<Tracer<'a>> {
    let lost = fault::lost_neighbours(dead, &fabric.topology);
    (!lost.is_empty()).then(|| Tracer::of_single_hops(fabric, lost.into_iter()))
}

impl<'a> Routing<'a> {
    pub fn new(fabric: &'a Fabric, links: &Links) -> Self {
        let healthy = Tracer::of_single_hops(fabric, std::iter::empty());
        let (dead_ports, struck) = Default::default();
        let ports = PortTable::new(fabric, links);
        Self { healthy, installed: None, converged: None, ports, dead_ports, struck }
    }

    /// Takes down the links that faults have cut at `now`, and no others.
    pub fn move_to(&mut self, now: Picos) {
        let fabric = self.healthy.fabric();
        self.dead_ports = dead_ports(fabric, now);
        self.struck = self.dead_ports.iter().map(|it| it.0).collect();
        self.converged = tables_around(&self.dead_ports, fabric);
        let known_at = now.checked_sub(time_to_converge(fabric));
        self.installed = known_at.and_then(|at| tables_around(&dead_ports(fabric, at), fabric));
    }

    /// Returns whether a QP has a route from its port, or will have one once the routes have converged.
    pub fn connects(&self, address: Address) -> bool {
        let tracer = self.converged.as_ref().unwrap_or(&self.healthy);
        self.follow_tables(tracer, address, true, &mut by_hash).is_some()
    }

    pub fn works(&self, node: NodeId, port: PortId) -> bool {
        self.dead_ports.is_empty() || !self.dead_ports.contains(&(node, port))
    }

    /// Returns the route of a QP, or `None` if a fault leaves it none from its port.
    pub fn route(&self, address: Address, links: &Links, choose: Chooser<'_>) -> Option<Route> {
        let (ports, data) = (&self.ports, self.follow(address, true, choose)?);
        let port = data.last()?.peer_port;
        let back = Address { src: address.dst, dst: address.src, port, ..address };
        let acks = self.follow(back, false, &mut by_hash)?;
        let between_switches = data.get(1..data.len() - 1).unwrap_or_default();
        let reaction = self.healthy.fabric().settings.nic.reaction.as_picos();
        let intake = links.intakes.get(&address.dst).copied();
        Some(Route {
            data: data.iter().map(|it| it.link).chain(intake).collect(),
            acks: acks.iter().map(|it| it.link).collect(),
            fixed: ports.sum(&data, |it| it.fixed),
            inner: ports.sum(between_switches, |it| it.fixed) as f32,
            skew: ports.sum(&data, |it| it.skew) as f32,
            byte_time: ports.sum(&data[1..], |it| it.of_kilobyte) as f32 / 1000.0,
            back: ports.sum(&acks, |it| it.of_ack) + reaction,
        })
    }

    /// Returns the egress ports of a packet.
    ///
    /// A switch that knows no way to the receiver uses its healthy table, which works again once a link has returned.
    /// A switch that is a dead end passes packets to its other neighbours, so sprayed ones find a way at once.
    /// So do others, unless that neighbour sends them back.
    fn follow(&self, address: Address, is_data: bool, choose: Chooser<'_>) -> Option<Exits> {
        let is_sprayed = self.healthy.fabric().settings.max_paths_at_once() > 1.0;
        let mut tracers = self.installed.iter().chain([&self.healthy]);
        tracers.find_map(|it| self.follow_tables(it, address, is_data, choose)).or_else(|| {
            let converged = self.converged.as_ref()?;
            (is_sprayed || !self.loops(address, is_data)).then_some(())?;
            self.follow_tables(converged, address, is_data, choose)
        })
    }

    /// Returns whether the stale tables and the detours of dead ends bring a packet to some switch twice.
    fn loops(&self, Address { src, dst, port, entropy }: Address, is_data: bool) -> bool {
        let tracer = self.installed.as_ref().unwrap_or(&self.healthy);
        let topology = &tracer.fabric().topology;
        let peer_at = |node, port: PortId| topology.ports(node)[port.index()].peer;
        let (mut node, mut seen) = (peer_at(src, port), SmallVec::<[NodeId; 8]>::new());
        while node != dst {
            if seen.contains(&node) {
                return true;
            }
            seen.push(node);
            let (listed, hash) = tracer.next_hops(node, (src, dst), entropy, is_data);
            let works = |&port: &PortId| self.works(node, port);
            let mut ports = Vec::from_iter(listed.iter().copied().filter(works));
            if ports.is_empty() {
                let others = topology.port_ids(node).filter(works);
                ports.extend(others.filter(|&it| !topology.is_host(peer_at(node, it))));
            }
            if ports.is_empty() {
                return true;
            }
            node = peer_at(node, by_hash(node, &ports, hash));
        }
        false
    }

    fn follow_tables(
        &self,
        tracer: &Tracer<'_>,
        Address { src, dst, port, entropy }: Address,
        is_data: bool,
        choose: Chooser<'_>,
    ) -> Option<Exits> {
        let mut exits = Exits::new();
        let mut next = Some((src, port)).filter(|_| self.works(src, port))?;
        loop {
            let link = self.ports.at(next.0, next.1);
            exits.push(link);
            if link.peer == dst {
                return Some(exits);
            }
            let (mut ports, hash) = tracer.next_hops(link.peer, (src, dst), entropy, is_data);
            let working: SmallVec<[PortId; 64]>;
            if self.struck.contains(&link.peer) {
                working = ports.iter().copied().filter(|&it| self.works(link.peer, it)).collect();
                ports = &working;
            }
            if ports.is_empty() {
                return None;
            }
            next = (link.peer, choose(link.peer, ports, hash));
        }
    }
}
