//! Shortest paths between hosts, as lists of cables. [`crate::Latency`] turns them into unloaded
//! times.

mod cut;
mod trees;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::{Mutex, OnceLock};

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{Attachment, LinkProperties, Routes, Topology};
use crate::ids::{NodeId, PortId};
use crate::units::Duration;
use cut::Cut;
use trees::Trees;

/// The cables of one path, in order.
type Cables = SmallVec<[LinkProperties; 8]>;

/// The most paths to one node that are kept as contenders. Only a topology that was made for the
/// purpose has more.
const MAX_CONTENDERS: usize = 256;

/// Finds one representative shortest path for each pair of hosts, and caches the searches.
///
/// If equal-cost paths have different cables, the representative is the one whose slowest link is
/// fastest, and among those the one with the least delay. The order of the links makes no
/// difference.
pub struct Paths<'a> {
    topology: &'a Topology,
    trees: OnceLock<Trees>,
    /// From each routing node whose paths have unequal rates, the contenders to every other.
    contenders: Vec<OnceLock<Vec<Vec<Cables>>>>,
    has_unequal_parallel_links: OnceLock<bool>,
    /// The forwarding table of each routing node, computed when first needed.
    routes: Vec<OnceLock<Routes>>,
    /// What [`Self::cuts`] has found so far.
    cuts: Mutex<FxHashMap<(NodeId, NodeId), Vec<Cut>>>,
}

impl<'a> Paths<'a> {
    /// Returns the topology whose paths these are.
    pub(crate) fn topology(&self) -> &'a Topology {
        self.topology
    }

    /// Creates an empty cache of paths.
    pub fn new(topology: &'a Topology) -> Self {
        let count = topology.routing_nodes.len();
        let (contenders, routes) = (vec![OnceLock::new(); count], vec![OnceLock::new(); count]);
        Self {
            topology,
            trees: OnceLock::new(),
            contenders,
            has_unequal_parallel_links: OnceLock::new(),
            routes,
            cuts: Mutex::default(),
        }
    }

    /// Returns, for each of the `cables` [between](Self::between) two hosts, how many of its kind the
    /// packets of one message can use at once. They take at most `max_width` paths, and leave by
    /// one port of their host, so it is worked out only if a later cable is slower than that, or if
    /// `dst` has several links to one network.
    pub fn widths(
        &self,
        (src, dst): (NodeId, NodeId),
        cables: &[LinkProperties],
        max_width: f64,
    ) -> SmallVec<[f64; 8]> {
        let mut widths = SmallVec::from_elem(1.0, cables.len());
        let topology = self.topology;
        if max_width <= 1.0
            || (cables.iter().all(|cable| cable.rate >= cables[0].rate)
                && topology.nic_ports(dst).count() <= topology.networks_of(&[dst]))
        {
            return widths;
        }
        let links = topology.ports_towards(src, dst).map(|port| topology.ports(src)[port.index()]);
        for link in links.filter(|link| cables.first().is_some_and(|it| it.rate == link.cable.rate))
        {
            let cuts = self.cuts(link.peer, dst);
            for ((width, cable), cut) in widths.iter_mut().zip(cables).skip(1).zip(cuts) {
                *width = (cut.bps() / cable.rate.as_bps()).min(max_width).max(*width);
            }
        }
        widths
    }

    /// Returns, for each hop from the switch `first` to the host `dst`, all the links that shortest
    /// paths take there.
    fn cuts(&self, first: NodeId, dst: NodeId) -> Vec<Cut> {
        let topology = self.topology;
        let walk = || {
            let (mut cuts, mut reached) = (Vec::new(), BTreeSet::from([first]));
            while !reached.is_empty() && !reached.contains(&dst) {
                let links = Vec::from_iter(reached.iter().flat_map(|&node| {
                    let routes = &self.routes[topology.route_target(node).routing_node as usize];
                    let ports =
                        routes.get_or_init(|| Routes::of(node, topology)).ports_to(dst, topology);
                    ports.iter().map(move |port| topology.ports(node)[port.index()])
                }));
                cuts.push(Cut::of(&links));
                reached = links.iter().map(|link| link.peer).collect();
            }
            cuts
        };
        let mut known = self.cuts.lock().expect("no walk panics");
        known.entry((first, dst)).or_insert_with(walk).clone()
    }

    /// Returns the cables from host `src` to host `dst`, in order. The list is empty if the hosts
    /// are not connected.
    pub fn between(&self, src: NodeId, dst: NodeId) -> SmallVec<[LinkProperties; 8]> {
        let topology = self.topology;
        if !self.starts_at_each_leaf(src) {
            return self.along_tree(src, dst);
        }
        let paths = topology.ports_towards(src, dst).map(|port| {
            let first = topology.ports(src)[port.index()];
            let mut cables = self.along_tree(first.peer, dst);
            cables.insert(0, first.cable);
            cables
        });
        paths.min_by_key(|cables| (cables.len(), rank_of(cables))).unwrap_or_default()
    }

    /// Returns those shortest paths from host `src` to host `dst` that may be the quickest for some
    /// size of message. That is only the [representative](Self::between) unless their rates differ.
    pub fn contenders(&self, src: NodeId, dst: NodeId) -> Vec<Cables> {
        let topology = self.topology;
        if !self.starts_at_each_leaf(src) {
            return self.contenders_from(src, dst);
        }
        let mut all = Vec::new();
        for port in topology.ports_towards(src, dst) {
            for cables in self.contenders_via(topology.ports(src)[port.index()], dst) {
                add_contender(&mut all, cables);
            }
        }
        all
    }

    /// Returns the contenders to host `dst` that begin with this `first` link of another host.
    pub(crate) fn contenders_via(&self, first: Attachment, dst: NodeId) -> Vec<Cables> {
        if first.peer == dst {
            return vec![Cables::from_slice(&[first.cable])];
        }
        let mut all = self.contenders_from(first.peer, dst);
        for cables in &mut all {
            cables.insert(0, first.cable);
        }
        all
    }

    /// Returns the contenders from any node `src` to host `dst`.
    fn contenders_from(&self, src: NodeId, dst: NodeId) -> Vec<Cables> {
        let topology = self.topology;
        let (from, to) = (topology.route_target(src), topology.route_target(dst));
        if !self.trees().has_unequal_rates(from.routing_node) && !self.has_unequal_parallel_links()
        {
            return vec![self.along_tree(src, dst)];
        }
        let by_node = self.contenders[from.routing_node as usize].get_or_init(|| {
            let mut by_node = vec![Vec::new(); topology.routing_nodes.len()];
            by_node[from.routing_node as usize].push(Cables::new());
            topology.walk_shortest_paths(from.routing_node, |near, far, port| {
                // The walk names only one of several parallel links.
                let ports = topology.ports(topology.routing_nodes[near as usize].node);
                for link in ports.iter().filter(|link| link.peer == ports[port.index()].peer) {
                    for mut cables in by_node[near as usize].clone() {
                        cables.push(link.cable);
                        add_contender(&mut by_node[far as usize], cables);
                    }
                }
            });
            by_node
        });
        let [first, last] =
            [from, to].map(|end| end.last_hop.map(|port| self.cable(end.routing_node, port)));
        let with_ends =
            |cables: &Cables| first.iter().chain(cables).chain(&last).copied().collect();
        by_node[to.routing_node as usize].iter().map(with_ends).collect()
    }

    /// Returns whether any two links between the same nodes differ in their rates.
    fn has_unequal_parallel_links(&self) -> bool {
        let has_unequal = |node| {
            let mut rates = FxHashMap::default();
            let mut links = self.topology.ports(node).iter();
            links.any(|link| *rates.entry(link.peer).or_insert(link.cable.rate) != link.cable.rate)
        };
        *self.has_unequal_parallel_links.get_or_init(|| self.topology.nodes().any(has_unequal))
    }

    fn trees(&self) -> &Trees {
        self.trees.get_or_init(|| Trees::new(self.topology))
    }

    /// Returns whether paths from `host` are found by searching from each of its leaves. Many hosts
    /// share those searches, whereas one from each host would take the square of their number.
    fn starts_at_each_leaf(&self, host: NodeId) -> bool {
        let topology = self.topology;
        topology.uses_all_planes() && topology.is_host(host) && topology.is_routing_node(host)
    }

    /// Returns the cables from any node `src` to host `dst`, using the tree of the former.
    fn along_tree(&self, src: NodeId, dst: NodeId) -> SmallVec<[LinkProperties; 8]> {
        let topology = self.topology;
        let (from, to) = (topology.route_target(src), topology.route_target(dst));
        let trees = self.trees();
        let cable = |routing_node, port| self.cable(routing_node, port);
        let mut cables: SmallVec<_> =
            to.last_hop.map(|p| cable(to.routing_node, p)).into_iter().collect();
        let mut reached = to.routing_node;
        while reached != from.routing_node {
            let Some((near, port)) = trees.previous(from.routing_node, reached, topology) else {
                return SmallVec::new();
            };
            cables.push(cable(near, port));
            reached = near;
        }
        cables.extend(from.last_hop.map(|port| cable(from.routing_node, port)));
        cables.reverse();
        cables
    }

    /// Returns the largest sum of `cost` over the cables of any shortest path between two hosts.
    pub fn longest(&self, cost: impl Fn(LinkProperties) -> Duration) -> Duration {
        let topology = self.topology;
        // For each routing node, the costs of the last hops to its two furthest hosts, furthest
        // first.
        let mut last_hops = vec![[None; 2]; topology.routing_nodes.len()];
        for route_target in topology.hosts().map(|host| topology.route_target(host)) {
            let last_hop =
                route_target.last_hop.map(|port| cost(self.cable(route_target.routing_node, port)));
            let [first, second] = &mut last_hops[route_target.routing_node as usize];
            *second = Some(last_hop.unwrap_or_default()).max(*second);
            if second > first {
                std::mem::swap(first, second);
            }
        }
        // For each routing node and each of its ports, the highest cost among the parallel links to
        // that port's peer.
        let worst_links = topology.routing_nodes.iter().map(|routing_node| {
            let ports = topology.ports(routing_node.node);
            let mut by_peer = FxHashMap::<NodeId, Duration>::default();
            for port in ports {
                let worst = by_peer.entry(port.peer).or_default();
                *worst = cost(port.cable).max(*worst);
            }
            Vec::from_iter(ports.iter().map(|port| by_peer[&port.peer]))
        });
        let worst_links = Vec::from_iter(worst_links);

        // For each leaf, the highest cost of a link from a host whose paths start at each of its
        // leaves, and that host.
        let mut entries = vec![None; topology.routing_nodes.len()];
        let mut longest = Duration::ZERO;
        for host in topology.hosts().filter(|&host| self.starts_at_each_leaf(host)) {
            for port in topology.ports(host) {
                let entry = &mut entries[topology.route_target(port.peer).routing_node as usize];
                *entry = Some((cost(port.cable), host)).max(*entry);
                longest = longest.max(cost(port.cable));
            }
        }

        for (from, &[first, second]) in (0..).zip(&last_hops) {
            let node = topology.routing_nodes[from as usize].node;
            let entry = entries[from as usize];
            let entry_cost = entry.map(|(cost, _)| cost);
            if let Some((first, second)) = first.zip(second.max(entry_cost)) {
                longest = longest.max(first + second);
            }
            let Some(first) = first.max(entry_cost).filter(|_| !self.starts_at_each_leaf(node))
            else {
                continue;
            };
            let mut costs = vec![Duration::ZERO; topology.routing_nodes.len()];
            topology.walk_shortest_paths(from, |near, far, port| {
                let so_far = costs[near as usize] + worst_links[near as usize][port.index()];
                costs[far as usize] = costs[far as usize].max(so_far);
                // A storage network carries nothing from one GPU to another.
                let end = topology.routing_nodes[far as usize].node;
                let is_used = !topology.is_host(end)
                    || entry.is_none_or(|(_, host)| topology.carries(node, host, end));
                if let Some(last_hop) = last_hops[far as usize][0].filter(|_| is_used) {
                    longest = longest.max(first + so_far + last_hop);
                }
            });
        }
        longest
    }

    fn cable(&self, routing_node: u32, port: PortId) -> LinkProperties {
        self.topology.ports(self.topology.routing_nodes[routing_node as usize].node)[port.index()]
            .cable
    }
}

fn delay_of(path: &[LinkProperties]) -> Duration {
    path.iter().map(|cable| cable.delay).sum()
}

/// Orders equal-cost paths so that the least is their representative.
fn rank_of(path: &[LinkProperties]) -> (Reverse<Option<u64>>, Duration) {
    (Reverse(path.iter().map(|cable| cable.rate.as_bps() as u64).min()), delay_of(path))
}

/// Adds a `path` to the `contenders` unless one of them is as good, and removes those that it is as
/// good as.
///
/// Rates are compared hop by hop, because their order matters. A short last packet arrives sooner if a
/// slow cable comes before a fast one, whereas only a fast first cable can fill several paths at once.
fn add_contender(contenders: &mut Vec<Cables>, path: Cables) {
    let is_as_good = |a: &Cables, b: &Cables| {
        a.len() == b.len()
            && a.iter().zip(b).all(|(a, b)| a.rate >= b.rate)
            && delay_of(a) <= delay_of(b)
    };
    if contenders.iter().any(|known| is_as_good(known, &path)) {
        return;
    }
    contenders.retain(|known| !is_as_good(&path, known));
    if contenders.len() < MAX_CONTENDERS {
        contenders.push(path);
    }
}
