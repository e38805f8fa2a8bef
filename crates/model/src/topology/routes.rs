//! Forwarding tables. A node's table lists, for each destination, all its ports that are on a
//! shortest path.

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::{Tier, Topology};
use crate::ids::{NodeId, PortId};
use crate::prefetch::{CACHE_LINE, prefetch};

/// The forwarding table of one node.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Routes {
    own_routing_node: u32,
    /// For each routing node, the range of `ports` that leads to it. Most destinations share a
    /// range.
    ranges: Vec<(u32, u32)>,
    ports: Vec<PortId>,
}

/// The pairs of neighbouring routing nodes between which all links are down.
#[derive(Default)]
pub(crate) struct Outages(FxHashSet<(u32, u32)>);

impl Outages {
    pub fn between(pairs: impl Iterator<Item = (NodeId, NodeId)>, topology: &Topology) -> Self {
        let routing_nodes = pairs.map(|(a, b)| {
            (topology.route_target(a).routing_node, topology.route_target(b).routing_node)
        });
        Self(routing_nodes.flat_map(|(a, b)| [(a, b), (b, a)]).collect())
    }

    fn is_up(&self, near: u32, far: u32) -> bool {
        !self.0.contains(&(near, far))
    }
}

impl Topology {
    /// Returns whether a shortest path to some host has a *valley*, which is a switch that is lower than
    /// the switches before and after it, by tier and then by id. Every cycle has a valley at its lowest
    /// switch. So the queues of a fabric without one, such as a Clos, can wait for each other in a cycle
    /// only after a fault.
    pub fn has_valley(&self) -> bool {
        let height = |routing_node: u32| {
            let node = self.routing_nodes[routing_node as usize].node;
            (self.tier(node), node)
        };
        let leaves = self.nodes().filter(|&node| self.tier(node) == Tier::Leaf);
        // Links work in both directions, so the paths from a leaf are those to it, reversed.
        leaves.map(|leaf| self.route_target(leaf).routing_node).any(|leaf| {
            let (mut has_descended, mut found) = (vec![false; self.routing_nodes.len()], false);
            self.walk_shortest_paths(leaf, |near, far, _| {
                if height(far) < height(near) {
                    has_descended[far as usize] = true;
                } else {
                    found |= has_descended[near as usize];
                }
            });
            found
        })
    }
}

impl Routes {
    /// Computes the table of `node`, which must be a routing node, for a fabric without faults.
    pub fn of(node: NodeId, topology: &Topology) -> Self {
        Self::along(node, topology, |_, _| true)
    }

    /// Computes the table of `node` with shortest paths that avoid the `outages`.
    pub fn around(node: NodeId, topology: &Topology, outages: &Outages) -> Self {
        Self::along(node, topology, |near, far| outages.is_up(near, far))
    }

    /// Computes the table of `node` for the escape class, avoiding the `outages`. These routes
    /// never turn from down to up, so queues that follow them cannot wait in a cycle (up*/down*
    /// routing: Schroeder et al., 1991).
    ///
    /// Up means towards the root, which is the reachable switch with the lowest id. A packet goes
    /// down as soon as that can take it to its destination. Unreachable destinations must not be
    /// looked up.
    pub fn up_down(node: NodeId, topology: &Topology, outages: &Outages) -> Self {
        let own = topology.route_target(node).routing_node;
        let is_host = |routing_node: u32| {
            topology.is_host(topology.routing_nodes[routing_node as usize].node)
        };
        let distances = |from| {
            topology.walk_allowed_paths(
                from,
                |a, b| outages.is_up(a, b) && !is_host(b),
                |_, _, _| {},
            )
        };
        let root = distances(own).iter().position(|&distance| distance != u32::MAX);
        let depths = distances(root.map_or(own, |root| root as u32));
        // The search skips hosts, so their depth is `u32::MAX`, which puts them below every switch.
        let is_down = |near: u32, far: u32| {
            outages.is_up(near, far) && depths[far as usize] > depths[near as usize]
        };
        let mut routes = Self::along(node, topology, is_down);
        let start = routes.ports.len() as u32;
        let ports = (0..).map(PortId).zip(topology.ports(node));
        let up =
            ports.filter(|(_, port)| is_down(topology.route_target(port.peer).routing_node, own));
        routes.ports.extend(up.map(|(id, _)| id));
        for range in routes.ranges.iter_mut().filter(|(start, end)| start == end) {
            *range = (start, routes.ports.len() as u32);
        }
        routes
    }

    fn along(node: NodeId, topology: &Topology, allows: impl Fn(u32, u32) -> bool) -> Self {
        let own_routing_node = topology.route_target(node).routing_node;
        let neighbours = &topology.routing_nodes[own_routing_node as usize].neighbours;
        let bit_of =
            |routing_node| neighbours.binary_search_by_key(&routing_node, |&(far, _)| far).ok();

        // For each destination, a bit mask of the neighbours through which a shortest path to it
        // leaves.
        let words = neighbours.len().div_ceil(64).max(1);
        let mut first_hops = vec![0u64; topology.routing_nodes.len() * words];
        topology.walk_allowed_paths(own_routing_node, allows, |near, far, _| {
            let (from, to) = (near as usize * words, far as usize * words);
            if near != own_routing_node {
                (0..words).for_each(|word| first_hops[to + word] |= first_hops[from + word]);
            } else if let Some(bit) = bit_of(far) {
                first_hops[to + bit / 64] |= 1 << (bit % 64);
            }
        });

        // Ports are listed with the highest neighbour first, as in HPCC's ns-3. Parallel links are
        // sorted by their cables, so that a hash picks the same cable whatever the order of a
        // file's lines.
        let mut candidates: Vec<_> = (0..).map(PortId).zip(topology.ports(node)).collect();
        candidates.sort_by_key(|(_, port)| (std::cmp::Reverse(port.peer), port.cable.preference()));
        let mut ports = Vec::new();
        let mut add_range = |bits: &[u64]| {
            let start = ports.len() as u32;
            let is_first_hop = |peer| {
                let bit = bit_of(topology.route_target(peer).routing_node);
                bit.is_some_and(|bit| bits[bit / 64] & 1 << (bit % 64) != 0)
            };
            ports.extend(candidates.iter().filter(|(_, p)| is_first_hop(p.peer)).map(|(id, _)| id));
            (start, ports.len() as u32)
        };
        let mut known = FxHashMap::default();
        let ranges = first_hops.chunks(words);
        let ranges = ranges.map(|bits| *known.entry(bits).or_insert_with(|| add_range(bits)));
        Self { own_routing_node, ranges: ranges.collect(), ports }
    }

    /// Prefetches the table, unless it has more cache lines than so many `lookups` could touch.
    pub fn prefetch_for(&self, lookups: usize) {
        let (ranges, ports) = (&self.ranges[..], &self.ports[..]);
        if size_of_val(ranges) + size_of_val(ports) <= lookups * CACHE_LINE {
            prefetch(ranges);
            prefetch(ports);
        }
    }

    /// Returns the equal-cost ports towards `host`. The list is empty if the host is unreachable.
    #[inline(always)]
    pub fn ports_to<'a>(&'a self, host: NodeId, topology: &'a Topology) -> &'a [PortId] {
        let route_target = &topology.route_targets[host.index()];
        if route_target.routing_node == self.own_routing_node {
            return route_target.last_hop.as_slice();
        }
        let (start, end) = self.ranges[route_target.routing_node as usize];
        &self.ports[start as usize..end as usize]
    }
}
