//! Shortest-path trees, which choose one representative among equal-cost paths.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::OnceLock;

use crate::ids::{NodeId, PortId};
use crate::topology::Topology;
use crate::units::{Duration, Rate};

/// The tree from each routing node, computed when first needed.
///
/// A host with one link to each of several planes is left out of all trees. Any switch reaches it by only
/// one of those links, and no path goes on from there.
pub(super) struct Trees {
    /// The index in `vertices` of each routing node that is in the trees.
    indexes: Vec<Option<u32>>,
    vertices: Vec<Vertex>,
}

struct Vertex {
    routing_node: u32,
    is_host: bool,
    edges: Vec<Edge>,
    tree: OnceLock<Tree>,
}

/// The best link to a neighbour.
struct Edge {
    to: u32,
    port: PortId,
    rate: Rate,
    delay: Duration,
}

struct Tree {
    /// For each vertex that is reached, the routing node before it on the path, and that one's egress port.
    previous: Vec<(u32, PortId)>,
    has_unequal_rates: bool,
}

/// Stands for the routing node before one that is not reached.
const NONE: u32 = u32::MAX;

/// The best path that the search has found to one vertex.
#[derive(Clone, Copy)]
struct Best {
    hops: u32,
    /// The path with the least of these is the representative. They are its slowest rate and its delay.
    rank: (Reverse<u64>, Duration),
    /// A number that stands for the rates of its hops.
    rates: usize,
}

impl Trees {
    pub fn new(topology: &Topology) -> Self {
        let mut count = 0..;
        let indexes =
            topology.routing_nodes.iter().map(|it| match is_left_out(it.node, topology) {
                true => None,
                false => count.next(),
            });
        let indexes = Vec::from_iter(indexes);
        let kept =
            (0..).zip(&*topology.routing_nodes).filter(|it| indexes[it.0 as usize].is_some());
        let vertices = kept.map(|(routing_node, own)| {
            let edges = own.neighbours.iter().filter_map(|&(far, port)| {
                let to = indexes[far as usize]?;
                let cable = topology.ports(own.node)[port.index()].cable;
                Some(Edge { to, port, rate: cable.rate, delay: cable.delay })
            });
            let (is_host, tree) = (topology.is_host(own.node), OnceLock::new());
            Vertex { routing_node, is_host, edges: edges.collect(), tree }
        });
        Self { vertices: vertices.collect(), indexes }
    }

    /// Returns the routing node before `to` on the path from `from`, and that one's egress port.
    pub fn previous(&self, from: u32, to: u32, topology: &Topology) -> Option<(u32, PortId)> {
        let Some(index) = self.indexes[to as usize] else {
            let [start, host] = [from, to].map(|it| topology.routing_nodes[it as usize].node);
            let link =
                topology.ports(host).iter().find(|it| topology.in_one_network(it.peer, start))?;
            return Some((topology.route_target(link.peer).routing_node, link.peer_port));
        };
        Some(self.tree(from).previous[index as usize]).filter(|&(near, _)| near != NONE)
    }

    /// Returns whether some equal-cost paths from this routing node differ in the rate of a hop, so that which
    /// is the quickest can depend on the size of a message.
    pub fn has_unequal_rates(&self, from: u32) -> bool {
        self.tree(from).has_unequal_rates
    }

    fn tree(&self, from: u32) -> &Tree {
        let index =
            self.indexes[from as usize].expect("paths from such a host start at its leaves");
        self.vertices[index as usize].tree.get_or_init(|| self.search(index as usize))
    }

    fn search(&self, from: usize) -> Tree {
        let count = self.vertices.len();
        let mut tree = Tree { previous: vec![(NONE, PortId(0)); count], has_unequal_rates: false };
        let start = Best { hops: 0, rank: (Reverse(u64::MAX), Duration::ZERO), rates: 0 };
        let mut best = vec![Best { hops: u32::MAX, ..start }; count];
        best[from] = start;
        let (mut frontier, mut lists) = (VecDeque::from([from]), RateLists(vec![Vec::new()]));
        while let Some(near) = frontier.pop_front() {
            let (vertex, so_far) = (&self.vertices[near], best[near]);
            let (Reverse(slowest), delay) = so_far.rank;
            for edge in &vertex.edges {
                let (far, hops) = (edge.to as usize, so_far.hops + 1);
                let known = &mut best[far];
                if known.hops < hops {
                    continue;
                }
                let rank = (Reverse(slowest.min(edge.rate.as_bps() as u64)), delay + edge.delay);
                let (rates, is_first) =
                    (lists.extended(so_far.rates, edge.rate), known.hops > hops);
                tree.has_unequal_rates |= !is_first && rates != known.rates;
                if is_first || rank < known.rank {
                    *known = Best { hops, rank, rates };
                    tree.previous[far] = (vertex.routing_node, edge.port);
                }
                if is_first && !self.vertices[far].is_host {
                    frontier.push_back(far);
                }
            }
        }
        tree
    }
}

/// Gives equal lists of rates equal numbers. For each list, it has those that are one rate longer.
struct RateLists(Vec<Vec<(Rate, usize)>>);

impl RateLists {
    /// Returns the number of the `list` with this number, followed by `rate`. The empty list is 0.
    fn extended(&mut self, list: usize, rate: Rate) -> usize {
        if let Some(&(_, longer)) = self.0[list].iter().find(|it| it.0 == rate) {
            return longer;
        }
        let longer = self.0.len();
        self.0[list].push((rate, longer));
        self.0.push(Vec::new());
        longer
    }
}

/// Returns whether `node` is a host whose links all go to switches of different planes.
fn is_left_out(node: NodeId, topology: &Topology) -> bool {
    let links = topology.ports(node);
    let is_alone = |index: usize| {
        let peer = links[index].peer;
        !topology.is_host(peer)
            && !links[..index].iter().any(|it| topology.in_one_network(it.peer, peer))
    };
    topology.uses_all_planes() && topology.is_host(node) && (0..links.len()).all(is_alone)
}
