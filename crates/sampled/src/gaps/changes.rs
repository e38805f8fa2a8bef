//! The instants at which links go down or come back, and which traffic crosses those links.

use fabric_model::Fabric;
use fabric_model::ecmp::Tracer;
use fabric_model::fault::{Fault, FaultKind, Ports, dead_ports, lost_neighbours};
use fabric_model::ids::{NodeId, PortId};
use fabric_model::topology::Topology;
use fabric_model::units::{Duration, Time};
use itertools::Itertools;
use rustc_hash::FxHashMap;

use super::drift::MAX_DRIFT;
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
    /// The [`Crossing`] of sprayed packets, by switch and [`Self::class_of`] the receiver.
    known: FxHashMap<(NodeId, u64), Crossing>,
    /// The same by the classes of the sender and the receiver.
    of_hosts: FxHashMap<[u64; 2], Crossing>,
    /// When those two are next emptied.
    forgets_at: Time,
    has_host_links: bool,
}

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
            forgets_at: out_of_reach(stale.until),
            has_host_links: ports.iter().any(|it| topology.is_host(it.0)),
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
            forgets_at: Time::NEVER,
            has_host_links: ports.iter().any(|it| topology.is_host(it.0)),
            ports,
            dead: Ports::default(),
        }
    }

    /// Frees the crossings that it remembers, if few transfers can still meet it by `now`. Those of a hall take 20 MB.
    pub fn forget_if_past(&mut self, now: Time) {
        if now > self.forgets_at {
            (self.known, self.of_hosts) = Default::default();
            self.forgets_at = out_of_reach(now);
        }
    }

    /// Returns the crossing of packets from `src` to `dst`, if each takes a path at random.
    pub fn of_sprayed(&mut self, src: NodeId, dst: NodeId) -> Crossing {
        let key = [src, dst].map(|it| self.class_of(it));
        if let Some(&known) = self.of_hosts.get(&key) {
            return known;
        }
        let found = self.beyond(src, dst);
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
    fn beyond(&mut self, node: NodeId, dst: NodeId) -> Crossing {
        let (topology, key) = (self.topology(), (node, self.class_of(dst)));
        let mut ports = match topology.is_host(node) {
            _ if node == dst => return Crossing::default(),
            true => Vec::from_iter(topology.ports_towards(node, dst)),
            false => match self.known.get(&key) {
                Some(&known) => return known,
                None => self.tables.next_hops(node, (node, dst), 0, true).0.to_vec(),
            },
        };
        ports.retain(|&port| !self.dead.contains(&(node, port)));
        let (at_dead_end, weight) = (self.is_dead_end(node, &ports), 1.0 / ports.len() as f32);
        let mut sum = Crossing::default();
        for port in ports {
            let own = match self.ports.contains(&(node, port)) {
                true => Crossing { share: 1.0, at_dead_end: at_dead_end.into() },
                false => self.beyond(peer_at((node, port), topology), dst),
            };
            sum.share += weight * own.share;
            sum.at_dead_end += weight * own.at_dead_end;
        }
        if !topology.is_host(node) {
            self.known.insert(key, sum);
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

/// Returns a time from which no [drift](super::drift) takes a transfer back to the time `at`.
fn out_of_reach(at: Time) -> Time {
    at + at.elapsed().scaled(MAX_DRIFT)
}

pub(super) fn peer_at((node, port): (NodeId, PortId), topology: &Topology) -> NodeId {
    topology.ports(node)[port.index()].peer
}
