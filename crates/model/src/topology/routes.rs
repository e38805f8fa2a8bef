//! Forwarding tables. A node's table lists, for each destination, all its ports that are on a
//! shortest path.

use std::cmp::Reverse;
use std::hint::select_unpredictable;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::first_hops::{FirstHops, Way};
use super::twins::Destination;
use super::{Tier, Topology};
use crate::ids::{NodeId, PortId};
use crate::prefetch::{CACHE_LINE, prefetch};

/// The range of ports towards a destination that cannot be reached.
const NO_WAY: (u32, u32) = (0, 1);

/// The forwarding table of one node.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Routes {
    /// The class of the node, and its position there.
    own: (u32, u16),
    /// For each class of destinations, where its entries in `groups` are.
    classes: Vec<ClassEntry>,
    /// The start and the length of a range of `ports`. Most entries share a range.
    groups: Vec<(u32, u32)>,
    /// It begins with [`PortId::OUT_OF_BAND`], which is the only port of the range [`NO_WAY`].
    ports: Vec<PortId>,
}

/// The index of a class's first entry, above a bit that is set if each member has an entry of its own.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct ClassEntry(u32);

impl ClassEntry {
    #[inline(always)]
    fn index_for(self, member: u16) -> usize {
        (self.0 >> 1) as usize + (self.0 & 1) as usize * usize::from(member)
    }
}

/// What a forwarding table says of one packet: its port, or the group among which the port is yet to be chosen.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Route {
    /// It is [`PortId::OUT_OF_BAND`] unless the port is decided.
    port: PortId,
    len: u16,
    start: u32,
}

/// Equal-cost ports, as a range of a table's list of ports.
#[derive(Debug, Clone, Copy)]
pub(crate) struct EcmpGroup {
    /// No other group of the table has the same start.
    pub start: usize,
    len: usize,
}

impl Route {
    /// The route of a packet that has to be looked up again.
    pub const UNKNOWN: Self = Self { port: PortId::OUT_OF_BAND, len: 0, start: 0 };

    #[inline(always)]
    pub fn port(self) -> Option<PortId> {
        (self.port != PortId::OUT_OF_BAND).then_some(self.port)
    }

    /// Returns the index of the port for prefetching, which is just before the first if there is none.
    #[inline(always)]
    pub fn index_to_prefetch(self) -> usize {
        self.port.0 as i16 as usize
    }

    #[inline(always)]
    pub fn decide(&mut self, port: PortId) {
        self.port = port;
    }

    /// Returns the group, if it has several ports.
    #[inline(always)]
    pub fn group(self) -> Option<EcmpGroup> {
        (self.len > 1).then_some(EcmpGroup { start: self.start as usize, len: self.len.into() })
    }
}

/// [`Routes`] with all else that a lookup reads, so that a loop of lookups can keep it in registers.
#[derive(Clone, Copy)]
pub(crate) struct Table<'a> {
    own: (u32, u16),
    classes: &'a [ClassEntry],
    groups: &'a [(u32, u32)],
    ports: &'a [PortId],
    destinations: &'a [Destination],
}

impl Table<'_> {
    /// Returns the route towards `host`, on which a `hash` chooses among equal-cost ports.
    #[inline(always)]
    pub fn hashed_route(self, host: NodeId, hash: u32) -> Route {
        let (destination, (start, len)) = self.look_up(host);
        let listed = self.ports[(start + hash % len) as usize];
        let port = select_unpredictable(self.is_own(destination), destination.last_hop, listed);
        Route { port, len: 0, start: 0 }
    }

    /// Returns the route towards `host`, which leaves the choice among equal-cost ports open.
    #[inline(always)]
    pub fn open_route(self, host: NodeId) -> Route {
        let (destination, (start, len)) = self.look_up(host);
        let only = select_unpredictable(len == 1, self.ports[start as usize], PortId::OUT_OF_BAND);
        let port = select_unpredictable(self.is_own(destination), destination.last_hop, only);
        Route { port, len: len as u16, start }
    }

    /// Returns where `host` is, and the range of ports towards its routing node. Destinations are unpredictable, so
    /// no lookup branches.
    #[inline(always)]
    fn look_up(self, host: NodeId) -> (Destination, (u32, u32)) {
        let destination = self.destinations[host.index()];
        let class = self.classes[destination.class as usize];
        (destination, self.groups[class.index_for(destination.member)])
    }

    #[inline(always)]
    fn is_own(self, destination: Destination) -> bool {
        ((destination.class ^ self.own.0) | u32::from(destination.member ^ self.own.1)) == 0
    }
}

/// The pairs of neighbouring routing nodes between which all links are down.
#[derive(Default, PartialEq)]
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
        // Links work in both directions, so the paths from a leaf are those to it, reversed.
        self.unlike_leaves(&Outages::default()).any(|leaf| {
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
        self.unlike_leaves(&outages).any(|leaf| {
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

    /// Iterates over the routing nodes of the leaves, but for those that reach the same switches as an earlier one in spite of
    /// the `outages`, and only higher ones. Their paths go up and down as that one's do.
    fn unlike_leaves(&self, outages: &Outages) -> impl Iterator<Item = u32> {
        let tier = |routing_node: u32| self.tier(self.routing_nodes[routing_node as usize].node);
        let leaves = (0..self.routing_nodes.len() as u32).filter(move |&it| tier(it) == Tier::Leaf);
        let mut seen = FxHashSet::default();
        leaves.filter(move |&leaf| {
            let neighbours = self.routing_nodes[leaf as usize].neighbours.iter().map(|it| it.0);
            let switches = Vec::from_iter(
                neighbours.filter(|&it| tier(it) != Tier::Host && outages.is_up(leaf, it)),
            );
            switches.iter().any(|&it| tier(it) == Tier::Leaf) || seen.insert(switches)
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
        for range in routes.groups.iter_mut().filter(|range| **range == NO_WAY) {
            *range = range_from(start, &routes.ports);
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
        let (mut ports, mut known) = (vec![PortId::OUT_OF_BAND], FxHashMap::default());
        let mut range_of = |way| {
            let start = ports.len() as u32;
            match way {
                Way::Direct(neighbour) => {
                    let first = candidates.partition_point(|it| it.0 < Reverse(neighbour));
                    let parallel = candidates[first..].iter().take_while(|it| it.0.0 == neighbour);
                    ports.extend(parallel.map(|it| it.2));
                    range_from(start, &ports)
                }
                Way::Through(set) => *known.entry(set).or_insert_with(|| {
                    let is_in_set =
                        |neighbour: usize| set[neighbour / 64] >> (neighbour % 64) & 1 == 1;
                    ports.extend(candidates.iter().filter(|it| is_in_set(it.0.0)).map(|it| it.2));
                    range_from(start, &ports)
                }),
            }
        };
        let twins = &*topology.twins;
        let (mut classes, mut groups) = (Vec::with_capacity(twins.destination_classes), Vec::new());
        for (number, class) in (0..).zip(&twins.classes[..twins.destination_classes]) {
            let first = groups.len() as u32;
            if found.is_uniform(number) {
                let range = range_of(found.way_to_class(number));
                let is_new = groups.last() != Some(&range);
                groups.extend(is_new.then_some(range));
                classes.push(ClassEntry((first - u32::from(!is_new)) << 1));
            } else {
                groups.extend(class.members.iter().map(|&it| range_of(found.way_to(it))));
                classes.push(ClassEntry(first << 1 | 1));
            }
        }
        let Destination { class, member, .. } = twins.destinations[node.index()];
        Self { own: (class, member), classes, groups, ports }
    }

    /// Prefetches the table, unless it has more cache lines than so many `lookups` could touch.
    pub fn prefetch_for(&self, lookups: usize) {
        let (classes, groups, ports) = (&self.classes[..], &self.groups[..], &self.ports[..]);
        if size_of_val(classes) + size_of_val(groups) + size_of_val(ports) <= lookups * CACHE_LINE {
            prefetch(ports);
            prefetch(groups);
            prefetch(classes);
        }
    }

    /// Returns the equal-cost ports towards `host`. The list is empty if the host is unreachable.
    #[inline(always)]
    pub fn ports_to<'a>(&'a self, host: NodeId, topology: &'a Topology) -> &'a [PortId] {
        let table = self.table(topology);
        let (destination, (start, len)) = table.look_up(host);
        let ports = match table.is_own(destination) {
            true => std::slice::from_ref(&table.destinations[host.index()].last_hop),
            false => &self.ports[start as usize..][..len as usize],
        };
        if ports == [PortId::OUT_OF_BAND] { &[] } else { ports }
    }

    /// Returns the ports of a `group` of this table.
    #[inline(always)]
    pub fn ports_in(&self, group: EcmpGroup) -> &[PortId] {
        &self.ports[group.start..][..group.len]
    }

    #[inline(always)]
    pub fn table<'a>(&'a self, topology: &'a Topology) -> Table<'a> {
        let Self { own, classes, groups, ports } = self;
        Table { own: *own, classes, groups, ports, destinations: &topology.twins.destinations }
    }
}

/// Returns the range of the `ports` from `start` on.
fn range_from(start: u32, ports: &[PortId]) -> (u32, u32) {
    match ports.len() as u32 - start {
        0 => NO_WAY,
        len => (start, len),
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
    fn a_leaf_that_has_lost_a_link_is_not_taken_for_its_like() {
        // Hosts 0 to 3 are on the leaves 4 to 7, and each of those has a link to the spines 8 and 9.
        let links = (0..4).flat_map(|it| [link(it, 4 + it), link(4 + it, 8), link(4 + it, 9)]);
        let topology =
            Topology::new(&Vec::from_iter((0..10).map(|it| it >= 4)), &Vec::from_iter(links));
        assert_eq!(topology.unlike_leaves(&Outages::default()).count(), 1);
        let has_valley = |lost: &[(u32, u32)]| {
            topology.has_valley_around(lost.iter().map(|&(a, b)| (NodeId(a), NodeId(b))))
        };
        assert!(!topology.has_valley() && !has_valley(&[(6, 8), (7, 8)]));
        assert!(has_valley(&[(6, 8), (7, 9)]));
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
        assert_eq!(Routes::of(NodeId(leaf(2, 0) as u32), &topology).classes.len(), leaves);
    }
}
