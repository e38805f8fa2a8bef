//! The instants at which links go down or come back, and which traffic crosses those links.

use fabric_model::Fabric;
use fabric_model::ecmp::Tracer;
use fabric_model::fault::{Fault, FaultKind, Ports, dead_ports, lost_neighbours};
use fabric_model::ids::{NodeId, PortId};
use fabric_model::topology::Topology;
use fabric_model::units::{Duration, Time};
use itertools::Itertools;
use rustc_hash::FxHashMap;

use crate::span::Span;

/// All that faults do to the links between switches at one instant. The links of a host count too, if switches have a
/// choice of ways to it.
pub(super) struct Change<'a> {
    /// From the instant until the last switch has new routes.
    pub stale: Span,
    /// The links that go down or come back, and those that are down both before and after.
    pub ports: Ports,
    dead: Ports,
    pub loses_packets: bool,
    /// Whether some switch loses or regains a neighbour. Otherwise no route changes.
    pub changes_routes: bool,
    /// The routes while those links are up.
    tables: Tracer<'a>,
    /// Whether switches are sure to use those routes, so that a QP's hash tells its path.
    is_settled: bool,
    /// The [`Crossing`] of sprayed packets, by [`Self::class_of`] the receiver.
    known: FxHashMap<u64, OfSwitches>,
    /// The same by the classes of the sender and the receiver.
    of_hosts: FxHashMap<[u64; 2], Crossing>,
    has_host_links: bool,
    /// By node, how many switches there are up to it, and whether it has any of the `ports` or the `dead` ones.
    nodes: Vec<(u32, bool)>,
}

/// The crossings from each switch to one class of receivers, as far as they have been needed.
type OfSwitches = Vec<Option<Crossing>>;

/// The shares of some packets that cross the links of a [`Change`].
#[derive(Clone, Copy, Default)]
pub(super) struct Crossing {
    pub share: f32,
    /// Those that do so from a switch which has no other way, and therefore sends them on a detour.
    pub at_dead_end: f32,
}

pub(super) fn cuts_links(fault: &Fault) -> bool {
    match fault.kind {
        FaultKind::LinkDown { peer: _, port: _ } | FaultKind::Crash | FaultKind::Isolate => true,
        FaultKind::SlowLink { peer: _, port: _, rate: _ } => false,
        // The fluid model refuses all but the last.
        FaultKind::Freeze
        | FaultKind::PauseStorm { priority: _ }
        | FaultKind::SlowReceiver(_)
        | FaultKind::SlowSender(_)
        | FaultKind::BitErrors { peer: _, port: _, ber: _ } => false,
    }
}

/// Returns the time of the stale routes after each instant at which any link goes down or comes back, in order. No packet
/// meets a link that is down from the start, if the routes know of that at once.
pub(crate) fn stale_spans(fabric: &Fabric) -> Vec<Span> {
    let faults = fabric.faults.iter().filter(|it| cuts_links(it));
    let is_met = |&at: &Time| {
        at < fabric.settings.stop_time()
            && (at > Time::ZERO || fabric.settings.routing.reconvergence > Duration::ZERO)
    };
    let instants = faults.flat_map(|it| [it.from, it.until]).filter(is_met).sorted().dedup();
    instants
        .map(|from| Span { from, until: from + fabric.settings.routing.reconvergence })
        .collect()
}

impl<'a> Change<'a> {
    /// Returns the change with one of the [`stale_spans`]. The routes of the change before it were stale until `previous_end`.
    pub fn new(stale: Span, previous_end: Option<Time>, fabric: &'a Fabric) -> Self {
        let (topology, at) = (&fabric.topology, stale.from);
        let dead_at = |time| dead_ports(&fabric.faults, time, topology);
        let before =
            if at > Time::ZERO { dead_at(at - Duration::from_picos(1)) } else { Ports::default() };
        let after = dead_at(at);
        // Packets for a host that is out of reach are dropped, and take no detour.
        let has_way = |node| {
            let is_up = |port| !before.contains(&(node, port)) && !after.contains(&(node, port));
            !topology.is_host(node) || topology.port_ids(node).any(is_up)
        };
        let ports = before.symmetric_difference(&after).copied();
        let ports =
            Ports::from_iter(ports.filter(|&it| has_way(it.0) && has_way(peer_at(it, topology))));
        let dead = Ports::from_iter(before.intersection(&after).copied());
        let loses_packets = ports.iter().any(|it| after.contains(it));
        let is_mixed = loses_packets && ports.iter().any(|it| before.contains(it));
        let lost = [&before, &after].map(|it| lost_neighbours(it, topology)).concat();
        Self {
            stale,
            loses_packets,
            changes_routes: ports.iter().any(|&it| lost.contains(&(it.0, peer_at(it, topology)))),
            tables: Tracer::of_single_hops(fabric, lost_neighbours(&dead, topology).into_iter()),
            is_settled: !is_mixed && previous_end.is_none_or(|it| it < at),
            known: FxHashMap::default(),
            of_hosts: FxHashMap::default(),
            has_host_links: ports.iter().any(|it| topology.is_host(it.0)),
            nodes: nodes_of(ports.iter().chain(&dead), topology),
            ports,
            dead,
        }
    }

    /// Returns the links that a `fault` strikes, as if they were stale for as long as it lasts.
    pub fn of_fault(fault: &Fault, fabric: &'a Fabric) -> Self {
        let topology = &fabric.topology;
        let near =
            topology.port_ids(fault.node).filter(|&it| fault.strikes(fault.node, it, topology));
        let ports = Ports::from_iter(near.flat_map(|port| {
            let far = topology.ports(fault.node)[port.index()];
            [(fault.node, port), (far.peer, far.peer_port)]
        }));
        Self {
            stale: Span { from: fault.from, until: fault.until },
            loses_packets: true,
            changes_routes: false,
            tables: Tracer::of_single_hops(fabric, std::iter::empty()),
            is_settled: !fabric.faults.iter().any(cuts_links),
            known: FxHashMap::default(),
            of_hosts: FxHashMap::default(),
            has_host_links: ports.iter().any(|it| topology.is_host(it.0)),
            nodes: nodes_of(&ports, topology),
            ports,
            dead: Ports::default(),
        }
    }

    /// Returns the crossing of packets from `src` to `dst`, if each takes a path at random.
    pub fn of_sprayed(&mut self, src: NodeId, dst: NodeId) -> Crossing {
        let key = [src, dst].map(|it| self.class_of(it));
        if let Some(&known) = self.of_hosts.get(&key) {
            return known;
        }
        let mut known = self.known.remove(&key[1]).unwrap_or_default();
        let found = self.beyond(src, dst, &mut known);
        self.known.insert(key[1], known);
        if !self.has_host_links {
            self.of_hosts.insert(key, found);
        }
        found
    }

    /// Returns the crossings of the data and of the ACKs of a QP with this `port` and `entropy`, if its path is known.
    pub fn of_qp(
        &self,
        (src, dst): (NodeId, NodeId),
        (port, entropy): (PortId, u16),
    ) -> Option<[Crossing; 2]> {
        self.is_settled.then_some(())?;
        let (data, port) = self.follow((src, port), dst, entropy, true)?;
        Some([data, self.follow((dst, port), src, entropy, false)?.0])
    }

    fn topology(&self) -> &'a Topology {
        &self.tables.fabric().topology
    }

    /// Hosts at the same switches have the same crossings, unless the link of a host changes.
    fn class_of(&self, host: NodeId) -> u64 {
        let peers = self.topology().ports(host).iter().map(|it| u64::from(it.peer.0));
        let first = if self.has_host_links { u64::from(host.0) } else { 0 };
        peers.fold(first, |class, peer| (class ^ peer).wrapping_mul(0x9E37_79B9_7F4A_7C15))
    }

    /// Returns the crossing of sprayed packets on their way from `node` to `dst`.
    #[inline]
    fn beyond(&self, node: NodeId, dst: NodeId, known: &mut OfSwitches) -> Crossing {
        let (topology, place) = (self.topology(), self.nodes[node.index()].0 as usize);
        if node == dst {
            return Crossing::default();
        } else if topology.is_host(node) {
            return self.over(node, topology.ports_towards(node, dst), dst, known);
        } else if let Some(&Some(found)) = known.get(place) {
            return found;
        }
        let ports = self.tables.next_hops(node, (node, dst), 0, true).0;
        let found = self.over(node, ports.iter().copied(), dst, known);
        known.resize(known.len().max(place + 1), None);
        *known[place].insert(found)
    }

    /// Does as [`Self::beyond`] for a `node` that sends them by any of these `ports` that works.
    #[inline(never)]
    fn over(
        &self,
        node: NodeId,
        ports: impl Iterator<Item = PortId>,
        dst: NodeId,
        known: &mut OfSwitches,
    ) -> Crossing {
        let is_struck = self.nodes[node.index()].1;
        let ports =
            Vec::from_iter(ports.filter(|&it| !(is_struck && self.dead.contains(&(node, it)))));
        let (at_dead_end, weight) = (self.is_dead_end(node, &ports), 1.0 / ports.len() as f32);
        let mut sum = Crossing::default();
        for port in ports {
            let own = match is_struck && self.ports.contains(&(node, port)) {
                true => Crossing { share: 1.0, at_dead_end: at_dead_end.into() },
                false => self.beyond(peer_at((node, port), self.topology()), dst, known),
            };
            sum.share += weight * own.share;
            sum.at_dead_end += weight * own.at_dead_end;
        }
        sum
    }

    fn is_dead_end(&self, node: NodeId, ports: &[PortId]) -> bool {
        ports.iter().all(|&port| self.ports.contains(&(node, port)))
    }

    /// Follows one packet from its `first` port. Returns its crossing, and the port at which it arrives.
    fn follow(
        &self,
        first: (NodeId, PortId),
        dst: NodeId,
        entropy: u16,
        is_data: bool,
    ) -> Option<(Crossing, PortId)> {
        let (mut next, mut crossing) = (first, Crossing::default());
        loop {
            if self.ports.contains(&next) {
                crossing.share = 1.0;
            }
            let link = self.topology().ports(next.0)[next.1.index()];
            if link.peer == dst {
                return Some((crossing, link.peer_port));
            }
            let (ports, hash) = self.tables.next_hops(link.peer, (first.0, dst), entropy, is_data);
            let mut ports = ports.to_vec();
            ports.retain(|&port| !self.dead.contains(&(link.peer, port)));
            next = (link.peer, ports[(hash as usize).checked_rem(ports.len())?]);
            if crossing.share == 0.0 && self.is_dead_end(link.peer, &ports) {
                crossing.at_dead_end = 1.0;
            }
        }
    }
}

/// Returns the [`Change::nodes`] of a change that has these `ports`.
fn nodes_of<'p>(
    ports: impl IntoIterator<Item = &'p (NodeId, PortId)>,
    topology: &Topology,
) -> Vec<(u32, bool)> {
    let mut switches = 0;
    let of_node = |node| {
        switches += u32::from(!topology.is_host(node));
        (switches, false)
    };
    let mut nodes = Vec::from_iter(topology.nodes().map(of_node));
    ports.into_iter().for_each(|(node, _)| nodes[node.index()].1 = true);
    nodes
}

pub(super) fn peer_at((node, port): (NodeId, PortId), topology: &Topology) -> NodeId {
    topology.ports(node)[port.index()].peer
}
