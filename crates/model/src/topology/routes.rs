//! Forwarding tables. A node's table lists, for each destination, all its ports that are on a
//! shortest path.

use std::cmp::Reverse;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::first_hops::{FirstHops, Way};
use super::twins::Destination;
use super::{Tier, Topology};
use crate::ids::{NodeId, PortId};
use crate::prefetch::{CACHE_LINE, prefetch};

const BY_MEMBER: u32 = u32::MAX;

/// The forwarding table of one node.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Routes {
    /// The class of the node, and its position there.
    own: (u32, u16),
    /// For each class of destinations, the range of `ports` that leads to it. Most share a range. If the end
    /// is [`BY_MEMBER`], each member has an entry of its own, and the start is the index of the first.
    ranges: Vec<(u32, u32)>,
    ports: Vec<PortId>,
}

/// The pairs of neighbouring routing nodes between which all links are down.
#[derive(Default)]
pub(crate) struct Outages(FxHashSet<(u32, u32)>);

impl Outages {
    /// Leaves out any of the `pairs` that the `topology` lacks, since they may come from damaged records.
    pub fn between(pairs: impl Iterator<Item = (NodeId, NodeId)>, topology: &Topology) -> Self {
        let pairs = pairs.filter(|&(a, b)| a.max(b).index() < topology.node_count());
        let routing_nodes = pairs.map(|(a, b)| {
            (topology.route_target(a).routing_node, topology.route_target(b).routing_node)
        });
        Self(routing_nodes.flat_map(|(a, b)| [(a, b), (b, a)]).collect())
    }

    fn ends(&self) -> impl Iterator<Item = u32> {
        self.0.iter().map(|&(near, _)| near)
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

    /// Returns whether a shortest path between two leaves has a [valley](Self::has_valley), once switches
    /// know that no link is left between each of the `lost` pairs of neighbours.
    pub fn has_valley_around(&self, lost: impl Iterator<Item = (NodeId, NodeId)>) -> bool {
        let outages = Outages::between(lost, self);
        let height = |routing_node: u32| {
            let node = self.routing_nodes[routing_node as usize].node;
            (self.tier(node), node)
        };
        let leaves = self.nodes().filter(|&node| self.tier(node) == Tier::Leaf);
        let leaves = Vec::from_iter(leaves.map(|leaf| self.route_target(leaf).routing_node));
        leaves.iter().any(|&leaf| {
            let mut has_descended = vec![false; self.routing_nodes.len()];
            let mut has_valley = has_descended.clone();
            let visit = |near: u32, far: u32, _| {
                let (descends, near, far) =
                    (height(far) < height(near), near as usize, far as usize);
                has_valley[far] |= has_valley[near] || (has_descended[near] && !descends);
                has_descended[far] |= descends;
            };
            self.walk_allowed_paths(leaf, |near, far| outages.is_up(near, far), visit);
            leaves.iter().any(|&it| has_valley[it as usize])
        })
    }
}

impl Routes {
    /// Computes the table of `node`, which must be a routing node, for a fabric without faults.
    pub fn of(node: NodeId, topology: &Topology) -> Self {
        Self::along(node, topology, std::iter::empty(), |_, _| true)
    }

    /// Computes the table of `node` with shortest paths that avoid the `outages`.
    pub fn around(node: NodeId, topology: &Topology, outages: &Outages) -> Self {
        Self::along(node, topology, outages.ends(), |near, far| outages.is_up(near, far))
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
        let root = root.map_or(own, |root| root as u32);
        let depths = distances(root);
        // The search skips hosts, so their depth is `u32::MAX`, which puts them below every switch.
        let is_down = |near: u32, far: u32| {
            outages.is_up(near, far) && depths[far as usize] > depths[near as usize]
        };
        let mut routes = Self::along(node, topology, outages.ends().chain([root]), is_down);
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

    /// Computes a table with the arguments of [`FirstHops::new`].
    fn along(
        node: NodeId,
        topology: &Topology,
        exceptions: impl Iterator<Item = u32>,
        allows: impl Fn(u32, u32) -> bool,
    ) -> Self {
        let routing_node_of = |node| topology.route_target(node).routing_node;
        let found = FirstHops::new(topology, routing_node_of(node), exceptions, allows);

        // Ports are listed with the highest neighbour first, as in HPCC's ns-3. Parallel links are
        // sorted by their cables, so that a hash picks the same cable whatever the order of a
        // file's lines.
        let links = (0..).map(PortId).zip(topology.ports(node));
        let mut candidates = Vec::from_iter(links.filter_map(|(id, link)| {
            let neighbour = found.position_of(routing_node_of(link.peer))?;
            Some((Reverse(neighbour), link.cable.preference(), id))
        }));
        candidates.sort_unstable();
        let (mut ports, mut known) = (Vec::new(), FxHashMap::default());
        let mut range_of = |way| {
            let start = ports.len() as u32;
            match way {
                Way::Direct(neighbour) => {
                    let first = candidates.partition_point(|it| it.0 < Reverse(neighbour));
                    let parallel = candidates[first..].iter().take_while(|it| it.0.0 == neighbour);
                    ports.extend(parallel.map(|it| it.2));
                    (start, ports.len() as u32)
                }
                Way::Through(set) => *known.entry(set).or_insert_with(|| {
                    let is_in_set =
                        |neighbour: usize| set[neighbour / 64] >> (neighbour % 64) & 1 == 1;
                    ports.extend(candidates.iter().filter(|it| is_in_set(it.0.0)).map(|it| it.2));
                    (start, ports.len() as u32)
                }),
            }
        };
        let twins = &*topology.twins;
        let mut ranges = vec![(0, 0); twins.destination_classes];
        for (number, class) in (0..).zip(&twins.classes[..twins.destination_classes]) {
            ranges[number as usize] = match class.members[..] {
                _ if found.is_uniform(number) => range_of(found.way_to_class(number)),
                [only] => range_of(found.way_to(only)),
                _ => {
                    let first = ranges.len() as u32;
                    ranges.extend(class.members.iter().map(|&it| range_of(found.way_to(it))));
                    (first, BY_MEMBER)
                }
            };
        }
        let Destination { class, member, .. } = twins.destinations[node.index()];
        Self { own: (class, member), ranges, ports }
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
        let Destination { class, member, ref last_hop } = topology.twins.destinations[host.index()];
        if (class, member) == self.own {
            return &std::slice::from_ref(last_hop)
                [..usize::from(*last_hop != PortId::OUT_OF_BAND)];
        }
        let (start, end) = match self.ranges[class as usize] {
            (first, BY_MEMBER) => self.ranges[first as usize + usize::from(member)],
            range => range,
        };
        &self.ports[start as usize..end as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::Random;
    use crate::topology::{Link, LinkProperties};
    use crate::units::{Duration, Rate};

    fn link(a: usize, b: usize) -> Link {
        let cable = LinkProperties::new(Rate::REFERENCE, Duration::from_micros(1));
        Link { a: NodeId(a as u32), b: NodeId(b as u32), cable }
    }

    /// Draws groups of three nodes, of which the first three are hosts. Groups are joined in full, so that
    /// their members are twins, and a few more links then set some apart.
    fn drawn_links(random: &mut Random) -> Vec<Link> {
        let mut links = Vec::new();
        for a in [0, 1, 1, 2, 2, 3, 4, 5, 6, 7] {
            let b = 3 + random.below(5);
            links.extend((0..9).filter(|_| a != b).map(|it| link(3 * a + it / 3, 3 * b + it % 3)));
        }
        for _ in 0..random.below(3) {
            let [a, b] = [0; 2].map(|_| random.below(24));
            links.extend((a != b).then(|| link(a, b)));
        }
        links
    }

    /// Returns the ports of `node` that are on a shortest path to `host`, by a search over all nodes.
    fn by_plain_search(
        node: NodeId,
        host: NodeId,
        topology: &Topology,
        outages: &Outages,
    ) -> Vec<PortId> {
        let (target, own) = (topology.route_target(host), topology.route_target(node).routing_node);
        if target.routing_node == own {
            return Vec::from_iter(target.last_hop);
        }
        let distances = topology.walk_allowed_paths(
            target.routing_node,
            |a, b| outages.is_up(a, b),
            |_, _, _| {},
        );
        let is_nearer = |port: &PortId| {
            let peer = topology.ports(node)[port.index()].peer;
            let next = topology.route_target(peer).routing_node;
            (peer == host || !topology.is_host(peer))
                && outages.is_up(own, next)
                && distances[next as usize] < distances[own as usize]
        };
        topology.port_ids(node).filter(is_nearer).collect()
    }

    #[test]
    fn tables_with_one_entry_for_twins_agree_with_a_search_over_all_nodes() {
        for seed in 0..300 {
            let mut random = Random::new(seed, "test", 0);
            let links = drawn_links(&mut random);
            let topology = Topology::new(&Vec::from_iter((0..24).map(|it| it >= 9)), &links);
            let down = (0..random.below(6)).map(|_| links[random.below(links.len())]);
            let outages = Outages::between(down.map(|it| (it.a, it.b)), &topology);
            for node in topology.nodes().filter(|&it| topology.is_routing_node(it)) {
                let routes = Routes::around(node, &topology, &outages);
                for host in topology.hosts() {
                    let mut found = routes.ports_to(host, &topology).to_vec();
                    found.sort_unstable();
                    let expected = by_plain_search(node, host, &topology, &outages);
                    assert_eq!(found, expected, "{node} to {host}, seed {seed}");
                }
            }
        }
    }

    #[test]
    fn hosts_on_the_same_leaves_of_all_planes_share_an_entry() {
        let (hosts, leaves) = (1024, 8);
        let leaf = |plane, index| hosts + plane * leaves + index;
        let mut links = Vec::new();
        for plane in 0..2 {
            links.extend((0..hosts).map(|host| link(host, leaf(plane, host % leaves))));
            links.extend((0..leaves).map(|index| link(leaf(plane, index), leaf(2, plane))));
        }
        let topology =
            Topology::new(&Vec::from_iter((0..leaf(2, 2)).map(|it| it >= hosts)), &links);
        assert_eq!(Routes::of(NodeId(leaf(2, 0) as u32), &topology).ranges.len(), leaves);
    }
}
