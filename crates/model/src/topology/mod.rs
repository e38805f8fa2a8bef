//! The shape of a fabric: nodes, the links between them, and shortest paths.
//!
//! A host with one link is reached through its neighbour, so routes lead to *anchors*: the
//! switches, and the few hosts with several links. That keeps tables small in a large fabric.

mod paths;
mod routes;

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

pub use paths::Paths;
pub(crate) use routes::{Outages, Routes};

use crate::ids::{NodeId, PortId};
use crate::units::{Duration, Rate};

/// What a node is, and for a switch how far it stands from the nearest host.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tier {
    /// A host with its NIC. It forwards nothing.
    Host,
    /// A switch with hosts on it.
    Leaf,
    /// A switch above the leaves.
    Spine,
    /// Any switch further up.
    Core,
}

/// The speed and length of a link, the same both ways.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Cable {
    /// At least 1 kb/s.
    pub rate: Rate,
    /// One way.
    pub delay: Duration,
    /// The probability that a packet is corrupted on its way.
    pub loss: f64,
}

impl Cable {
    /// A key that sorts the fastest cable first, and of equally fast ones the shortest. Choosing by
    /// it, and not by port number, keeps a choice independent of the order of a file's lines.
    pub fn preference(self) -> impl Ord + Copy {
        (Reverse(self.rate.as_bps() as u64), self.delay, self.loss.to_bits())
    }
}

/// A full-duplex link.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Link {
    /// One end.
    pub a: NodeId,
    /// The other end.
    pub b: NodeId,
    /// Its speed and length.
    pub cable: Cable,
}

/// A link as one of its ends sees it.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Attachment {
    /// The node at the far end.
    pub peer: NodeId,
    /// The port at the far end.
    pub peer_port: PortId,
    /// Its speed and length.
    pub cable: Cable,
}

/// Where routes to a node lead.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct RouteTarget {
    /// A position in the list of anchors.
    pub routing_node: u32,
    /// The anchor's port to the node, unless the node is the anchor.
    pub last_hop: Option<PortId>,
}

impl RouteTarget {
    /// Whether this is a host whose only link is to `switch`.
    pub fn is_behind(self, switch: Self) -> bool {
        self.routing_node == switch.routing_node
    }
}

/// A node that routes lead to.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct RoutingNode {
    node: NodeId,
    /// Each neighbouring anchor once, with the port of the best cable that leads to it.
    neighbours: Vec<(u32, PortId)>,
}

/// Nodes and links. Each node's ports follow the order of the links.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Topology {
    tiers: Vec<Tier>,
    ports: Vec<Vec<Attachment>>,
    route_targets: Vec<RouteTarget>,
    routing_nodes: Vec<RoutingNode>,
    /// For each anchor, the lowest anchor that it is joined to through switches.
    components: Vec<u32>,
}

impl Topology {
    /// The most ports that a node may have.
    pub const MAX_PORTS: usize = 32_768;

    /// Joins the nodes for which `is_switch` has an entry.
    ///
    /// # Panics
    /// If a link joins a node to itself or to an unknown one, or gives it too many ports.
    pub fn new(is_switch: &[bool], links: &[Link]) -> Self {
        let mut ports = vec![Vec::new(); is_switch.len()];
        for &Link { a, b, cable } in links {
            let [at_a, at_b] = [a, b].map(|end| ports[end.index()].len());
            assert!(a != b && at_a.max(at_b) < Self::MAX_PORTS, "link {a}-{b} cannot be made");
            ports[a.index()].push(Attachment { peer: b, peer_port: PortId(at_b as u16), cable });
            ports[b.index()].push(Attachment { peer: a, peer_port: PortId(at_a as u16), cable });
        }
        let tiers = tiers(is_switch, &ports);
        let (route_targets, routing_nodes) = routing_nodes(is_switch, &ports);
        let mut topology =
            Self { tiers, ports, route_targets, routing_nodes, components: Vec::new() };
        topology.components = topology.find_components();
        topology
    }

    /// Multiplies every link's rate by `factor`.
    pub fn scale_rates(&mut self, factor: f64) {
        self.ports.iter_mut().flatten().for_each(|port| port.cable.rate = port.cable.rate * factor);
    }

    /// How many nodes there are.
    pub fn node_count(&self) -> usize {
        self.tiers.len()
    }

    /// Every node, by id.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.tiers.len() as u32).map(NodeId)
    }

    /// Every host, by id.
    pub fn hosts(&self) -> impl Iterator<Item = NodeId> {
        self.nodes().filter(|&node| self.is_host(node))
    }

    /// Whether `node` exists and is a host.
    pub fn is_host(&self, node: NodeId) -> bool {
        self.tiers.get(node.index()) == Some(&Tier::Host)
    }

    /// What `node` is.
    pub fn tier(&self, node: NodeId) -> Tier {
        self.tiers[node.index()]
    }

    /// The links of `node`, by port.
    pub fn ports(&self, node: NodeId) -> &[Attachment] {
        &self.ports[node.index()]
    }

    /// The rates of all the links of `node` added up: the most that it can send, or receive.
    pub fn capacity(&self, node: NodeId) -> Rate {
        self.ports(node).iter().fold(Rate::default(), |sum, port| sum + port.cable.rate)
    }

    /// Every link's cable, once for each end.
    pub fn cables(&self) -> impl Iterator<Item = Cable> {
        self.ports.iter().flatten().map(|port| port.cable)
    }

    /// Each speed that a port of a switch has, slowest first.
    pub fn switch_port_rates(&self) -> Vec<Rate> {
        let switches = self.nodes().filter(|&node| !self.is_host(node));
        let mut rates: Vec<_> =
            switches.flat_map(|node| self.ports(node)).map(|port| port.cable.rate).collect();
        rates.sort_by(|a, b| a.as_bps().total_cmp(&b.as_bps()));
        rates.dedup();
        rates
    }

    /// Whether packets can go between two different hosts.
    pub fn connects(&self, a: NodeId, b: NodeId) -> bool {
        a != b && self.ports(a).iter().any(|port| self.leads_to(port.peer, b))
    }

    /// Whether `node` is `host`, or a switch from which it can be reached.
    pub(crate) fn leads_to(&self, node: NodeId, host: NodeId) -> bool {
        let component = |node| {
            (!self.is_host(node))
                .then(|| self.components[self.route_target(node).routing_node as usize])
        };
        let is_shared = |port: &Attachment| component(port.peer) == component(node);
        node == host || (!self.is_host(node) && self.ports(host).iter().any(is_shared))
    }

    /// Whether routes lead to `node` itself, and not to the one switch that it is on.
    pub fn is_routing_node(&self, node: NodeId) -> bool {
        self.route_target(node).last_hop.is_none()
    }

    pub(crate) fn route_target(&self, node: NodeId) -> RouteTarget {
        self.route_targets[node.index()]
    }

    /// Walks outwards from anchor `from`, through switches only, and calls `visit(near, far, port)`
    /// for every link of every shortest path. All links into a node come before any out of it.
    fn walk_shortest_paths(&self, from: u32, visit: impl FnMut(u32, u32, PortId)) {
        self.walk_allowed_paths(from, |_, _| true, visit);
    }

    /// The same, taking only the steps that `allows(near, far)`. Returns each anchor's distance.
    fn walk_allowed_paths(
        &self,
        from: u32,
        allows: impl Fn(u32, u32) -> bool,
        mut visit: impl FnMut(u32, u32, PortId),
    ) -> Vec<u32> {
        let mut distances = vec![u32::MAX; self.routing_nodes.len()];
        distances[from as usize] = 0;
        let mut frontier = std::collections::VecDeque::from([from]);
        while let Some(near) = frontier.pop_front() {
            let distance = distances[near as usize] + 1;
            for &(far, port) in &self.routing_nodes[near as usize].neighbours {
                if distances[far as usize] < distance || !allows(near, far) {
                    continue;
                }
                if distances[far as usize] == u32::MAX {
                    distances[far as usize] = distance;
                    if !self.is_host(self.routing_nodes[far as usize].node) {
                        frontier.push_back(far);
                    }
                }
                visit(near, far, port);
            }
        }
        distances
    }

    fn find_components(&self) -> Vec<u32> {
        let mut components = vec![u32::MAX; self.routing_nodes.len()];
        for (first, routing_node) in (0..).zip(&self.routing_nodes) {
            if components[first as usize] == u32::MAX && !self.is_host(routing_node.node) {
                components[first as usize] = first;
                self.walk_shortest_paths(first, |_, far, _| components[far as usize] = first);
            }
        }
        components
    }
}

fn tiers(is_switch: &[bool], ports: &[Vec<Attachment>]) -> Vec<Tier> {
    let mut tiers: Vec<_> =
        is_switch.iter().map(|&switch| if switch { Tier::Core } else { Tier::Host }).collect();
    for (below, tier) in [(Tier::Host, Tier::Leaf), (Tier::Leaf, Tier::Spine)] {
        for (node, ports) in ports.iter().enumerate() {
            if tiers[node] == Tier::Core && ports.iter().any(|p| tiers[p.peer.index()] == below) {
                tiers[node] = tier;
            }
        }
    }
    tiers
}

fn routing_nodes(
    is_switch: &[bool],
    ports: &[Vec<Attachment>],
) -> (Vec<RouteTarget>, Vec<RoutingNode>) {
    let only_uplink = |node: usize| match ports[node][..] {
        [uplink] if !is_switch[node] && is_switch[uplink.peer.index()] => Some(uplink),
        _ => None,
    };
    let nodes: Vec<_> = (0..ports.len()).filter(|&node| only_uplink(node).is_none()).collect();
    let routing_node_at =
        |node: NodeId| nodes.binary_search(&node.index()).ok().map(|at| at as u32);
    let route_target = |node| {
        let uplink = only_uplink(node);
        let routing_node =
            routing_node_at(uplink.map_or(NodeId(node as u32), |uplink| uplink.peer));
        RouteTarget {
            routing_node: routing_node.expect("a node is a routing node or is attached to one"),
            last_hop: uplink.map(|uplink| uplink.peer_port),
        }
    };
    let routing_node = |&node: &usize| {
        let own = (0..).map(PortId).zip(&ports[node]);
        let mut neighbours: Vec<_> =
            own.filter_map(|(id, port)| Some((routing_node_at(port.peer)?, id))).collect();
        neighbours.sort_by_key(|&(routing_node, id)| {
            (routing_node, ports[node][id.index()].cable.preference())
        });
        neighbours.dedup_by_key(|&mut (routing_node, _)| routing_node);
        RoutingNode { node: NodeId(node as u32), neighbours }
    };
    ((0..ports.len()).map(route_target).collect(), nodes.iter().map(routing_node).collect())
}
