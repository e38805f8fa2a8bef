//! The graph of a fabric: its nodes and links, and the shortest paths through them.
//!
//! A host with a single link is always reached through its leaf, so forwarding tables need no entry
//! for it. They have entries only for *routing nodes*: the switches, and the hosts that are not
//! attached by a single link to a switch. Routing nodes that are `twins` share an entry. That keeps the
//! tables of a large fabric small.

mod device_name;
mod first_hops;
mod given_names;
mod medium;
mod name_lookup;
mod names;
mod paths;
mod port_names;
mod routes;
mod servers;
mod shared_routes;
mod twins;

use std::cmp::Reverse;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use device_name::DeviceName;
pub use medium::Medium;
pub use names::NodeName;
pub use paths::Paths;
pub use port_names::check_port_name;
pub(crate) use routes::{EcmpGroup, Outages, Route, Routes};
pub use servers::{GpuArchitecture, ScaleUp};

use crate::ids::{NodeId, PortId};
use crate::units::{Bytes, Duration, Length, Rate};
pub(crate) use shared_routes::RoutesOfNodes;
use twins::Twins;

/// A node's tier. A switch's tier follows from its distance to the nearest host.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Tier {
    /// A host with its NIC. It forwards nothing.
    Host,
    /// A switch with hosts attached to it, also called a ToR.
    Leaf,
    /// A switch that is attached to a leaf, but to no host.
    Spine,
    /// Any other switch.
    Core,
}

/// The properties of a link, which are the same in both directions.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct LinkProperties {
    /// The link rate, which is at least 1 kb/s.
    pub rate: Rate,
    /// The one-way propagation delay, which includes that of any transceivers.
    pub delay: Duration,
    /// The length from which `delay` was computed, unless the scenario gave the delay itself.
    pub length: Option<Length>,
    /// The probability that a packet is corrupted on its way.
    pub loss: f64,
    /// The PFC headroom that real switches were configured with for this cable, if that is known.
    pub headroom: Option<Bytes>,
}

impl LinkProperties {
    /// Makes a link that loses no packets.
    pub const fn new(rate: Rate, delay: Duration) -> Self {
        Self { rate, delay, length: None, loss: 0.0, headroom: None }
    }

    /// Returns this link with a cable of this `length`, and its delay. If no `medium` is given, the
    /// cable is of the usual one for its length.
    pub fn with_length(self, length: Length, medium: Option<Medium>) -> Self {
        let delay = medium.unwrap_or(Medium::usual_for(length)).delay(length);
        Self { delay, length: Some(length), ..self }
    }

    /// Returns a key that sorts the fastest cable first, and among equally fast ones the shortest.
    /// Port numbers depend on the order of a topology file's lines, so choices among parallel links
    /// use this key instead.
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
    /// The link's rate, delay and loss.
    pub cable: LinkProperties,
}

/// The link at one port of a node, as that node sees it.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Attachment {
    /// The node at the far end.
    pub peer: NodeId,
    /// The port at the far end.
    pub peer_port: PortId,
    /// The link's rate, delay and loss.
    pub cable: LinkProperties,
}

/// One direction of a link. Switches and NICs add different latencies, so the time that a packet
/// takes depends on what is at each end.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct DirectedLink {
    /// The link's rate, delay and loss.
    pub cable: LinkProperties,
    /// Whether the node that sends is a host.
    pub from_host: bool,
    /// Whether the node that receives is a host.
    pub to_host: bool,
}

impl DirectedLink {
    /// Returns the other direction of the same link.
    pub fn reversed(self) -> Self {
        Self { cable: self.cable, from_host: self.to_host, to_host: self.from_host }
    }
}

/// How to reach a node: follow the routes to a routing node, and from there take at most one more
/// hop.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct RouteTarget {
    /// The routing node, as an index into `Topology::routing_nodes`.
    pub routing_node: u32,
    /// The routing node's port to the destination, or `None` if it is itself the destination.
    pub last_hop: Option<PortId>,
}

impl RouteTarget {
    /// Returns whether this host's only link is to `switch`.
    pub fn is_behind(self, switch: Self) -> bool {
        self.routing_node == switch.routing_node
    }
}

/// A node for which forwarding tables have an entry: a switch, or a host that is not attached by a
/// single link to a switch.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct RoutingNode {
    node: NodeId,
    /// The index of each neighbouring routing node, in ascending order, with the port of the best
    /// link to it.
    neighbours: Vec<(u32, PortId)>,
}

/// The nodes and links of a fabric. Each node's ports are numbered in the order of its links. Clones share
/// the large tables.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Topology {
    tiers: Vec<Tier>,
    ports: Arc<[Vec<Attachment>]>,
    route_targets: Vec<RouteTarget>,
    routing_nodes: Arc<[RoutingNode]>,
    twins: Arc<Twins>,
    #[serde(skip)]
    shared_routes: shared_routes::SharedRoutes,
    /// The connected component of each routing node, named by its lowest switch. Hosts do not
    /// forward, so they join no components.
    components: Vec<u32>,
    switches_by_tier: [Vec<NodeId>; 4],
    roles: servers::HostRoles,
    /// The id that each node has in its topology file. It is empty unless nodes were renumbered.
    ids_in_file: Vec<u32>,
    given_names: given_names::GivenNames,
    port_names: port_names::PortNames,
}

impl Topology {
    /// The most ports that a node may have.
    pub const MAX_PORTS: usize = 32_768;

    /// Builds a topology with one node for each entry of `is_switch`, and these `links`.
    ///
    /// # Panics
    /// If a link joins a node to itself or to an unknown node, or gives a node too many ports.
    pub fn new(is_switch: &[bool], links: &[Link]) -> Self {
        let mut counts = vec![0; is_switch.len()];
        for end in links.iter().flat_map(|link| [link.a, link.b]) {
            counts[end.index()] += 1;
        }
        let mut ports = Vec::from_iter(counts.into_iter().map(Vec::with_capacity));
        for &Link { a, b, cable } in links {
            let [at_a, at_b] = [a, b].map(|end| ports[end.index()].len());
            assert!(a != b && at_a.max(at_b) < Self::MAX_PORTS, "link {a}-{b} cannot be made");
            ports[a.index()].push(Attachment { peer: b, peer_port: PortId(at_b as u16), cable });
            ports[b.index()].push(Attachment { peer: a, peer_port: PortId(at_a as u16), cable });
        }
        let tiers = tiers(is_switch, &ports);
        let (route_targets, routing_nodes) = routing_nodes(is_switch, &ports);
        let mut topology = Self {
            switches_by_tier: names::switches_by_tier(&tiers),
            tiers,
            ports: ports.into(),
            route_targets,
            routing_nodes: routing_nodes.into(),
            twins: Arc::default(),
            shared_routes: Default::default(),
            components: Vec::new(),
            roles: Default::default(),
            ids_in_file: Vec::new(),
            given_names: Default::default(),
            port_names: Default::default(),
        };
        topology.components = topology.find_components();
        topology.twins = Arc::new(Twins::of(&topology));
        topology
    }

    /// Returns this topology with the `ids` that its nodes had in the file that it was read from.
    pub fn with_ids_in_file(self, ids: Vec<u32>) -> Self {
        Self { ids_in_file: ids, ..self }
    }

    /// Returns the id that `node` has in its topology file. Other simulators seed a switch's ECMP hash
    /// with that id, so our paths are the same as theirs only if we do too.
    pub fn id_in_file(&self, node: NodeId) -> u32 {
        self.ids_in_file.get(node.index()).copied().unwrap_or(node.0)
    }

    /// Multiplies the rate of every link, and that of PCIe, by `factor`.
    pub fn scale_rates(&mut self, factor: f64) {
        self.roles.pcie_rate = self.roles.pcie_rate.map(|rate| rate * factor);
        Arc::make_mut(&mut self.ports)
            .iter_mut()
            .flatten()
            .for_each(|port| port.cable.rate = port.cable.rate * factor);
    }

    /// Multiplies the rate of every link between two switches by `factor`.
    pub fn scale_rates_between_switches(&mut self, factor: f64) {
        let is_switch = |node: usize| self.tiers[node] != Tier::Host;
        for (_, ports) in Arc::make_mut(&mut self.ports)
            .iter_mut()
            .enumerate()
            .filter(|(node, _)| is_switch(*node))
        {
            for port in ports.iter_mut().filter(|port| is_switch(port.peer.index())) {
                port.cable.rate = port.cable.rate * factor;
            }
        }
    }

    /// Gives all the uplinks of each switch their mean rate, so that they carry as much together as before.
    pub fn level_uplinks(&mut self) {
        for switch in (0..self.ports.len()).filter(|&it| self.tiers[it] != Tier::Host) {
            let ports = self.ports[switch].iter().copied().enumerate();
            let is_up = |port: &Attachment| self.tiers[port.peer.index()] > self.tiers[switch];
            let uplinks = Vec::from_iter(ports.filter(|(_, port)| is_up(port)));
            let total_bps: f64 = uplinks.iter().map(|(_, port)| port.cable.rate.as_bps()).sum();
            for &(position, Attachment { peer, peer_port, .. }) in &uplinks {
                let mean = Rate::from_bps(total_bps / uplinks.len() as f64);
                let ports = Arc::make_mut(&mut self.ports);
                ports[switch][position].cable.rate = mean;
                ports[peer.index()][peer_port.index()].cable.rate = mean;
            }
        }
    }

    /// Makes every link carry its packets without corrupting any.
    pub fn remove_loss(&mut self) {
        Arc::make_mut(&mut self.ports).iter_mut().flatten().for_each(|port| port.cable.loss = 0.0);
    }

    /// Lengthens every link's delay by the `extra` of the tier at each of its two ends.
    pub fn add_delay_at_each_end(&mut self, extra: impl Fn(Tier) -> Duration) {
        for (ports, &tier) in Arc::make_mut(&mut self.ports).iter_mut().zip(&self.tiers) {
            for port in ports {
                port.cable.delay += extra(tier) + extra(self.tiers[port.peer.index()]);
            }
        }
    }

    /// Returns the number of nodes.
    pub fn node_count(&self) -> usize {
        self.tiers.len()
    }

    /// Iterates over all nodes, in the order of their ids.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.tiers.len() as u32).map(NodeId)
    }

    /// Iterates over all hosts, in the order of their ids.
    pub fn hosts(&self) -> impl Iterator<Item = NodeId> {
        self.nodes().filter(|&node| self.is_host(node))
    }

    /// Whether `node` exists and is a host.
    pub fn is_host(&self, node: NodeId) -> bool {
        self.tiers.get(node.index()) == Some(&Tier::Host)
    }

    /// Returns the tier of `node`.
    pub fn tier(&self, node: NodeId) -> Tier {
        self.tiers[node.index()]
    }

    /// Returns the links of `node`, indexed by port.
    pub fn ports(&self, node: NodeId) -> &[Attachment] {
        &self.ports[node.index()]
    }

    /// Returns the sum of the rates of a node's links, which is the most that it can send or
    /// receive.
    pub fn capacity(&self, node: NodeId) -> Rate {
        self.ports(node).iter().fold(Rate::default(), |sum, port| sum + port.cable.rate)
    }

    /// Iterates over the cable at every port, so that each link appears twice.
    pub fn cables(&self) -> impl Iterator<Item = LinkProperties> {
        self.ports.iter().flatten().map(|port| port.cable)
    }

    /// Returns the direction in which `node` sends on the link at `port`.
    pub fn outgoing(&self, node: NodeId, port: PortId) -> DirectedLink {
        let Attachment { peer, cable, .. } = self.ports(node)[port.index()];
        DirectedLink { cable, from_host: self.is_host(node), to_host: self.is_host(peer) }
    }

    /// Returns the direction in which `node` receives on the link at `port`.
    pub fn incoming(&self, node: NodeId, port: PortId) -> DirectedLink {
        self.outgoing(node, port).reversed()
    }

    /// Iterates over the ids of the ports of `node`.
    pub fn port_ids(&self, node: NodeId) -> impl Iterator<Item = PortId> + use<> {
        (0..self.ports(node).len() as u16).map(PortId)
    }

    /// Iterates over both directions of every link.
    pub fn directed_links(&self) -> impl Iterator<Item = DirectedLink> {
        let of_node = move |node| self.port_ids(node).map(move |port| self.outgoing(node, port));
        self.nodes().flat_map(of_node)
    }

    /// Returns the distinct link rates of switch ports, slowest first.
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
        a != b && self.ports_towards(a, b).next().is_some()
    }

    /// Returns whether `node` is `host` itself, or a switch from which `host` can be reached.
    pub(crate) fn leads_to(&self, node: NodeId, host: NodeId) -> bool {
        node == host || self.ports(host).iter().any(|port| self.in_one_network(port.peer, node))
    }

    /// Returns whether `a` and `b` are switches that links between switches join.
    pub fn in_one_network(&self, a: NodeId, b: NodeId) -> bool {
        let component = |node| self.components[self.route_target(node).routing_node as usize];
        !self.is_host(a) && !self.is_host(b) && component(a) == component(b)
    }

    /// Returns whether forwarding tables have an entry for `node` itself. That is so for all nodes
    /// but hosts with a single link to a switch, which are reached through that switch.
    pub fn is_routing_node(&self, node: NodeId) -> bool {
        self.route_target(node).last_hop.is_none()
    }

    /// Returns how many entries a forwarding table has, apart from those for a switch's own neighbours.
    pub fn forwarding_entries(&self) -> usize {
        self.twins.destination_classes
    }

    pub(crate) fn route_target(&self, node: NodeId) -> RouteTarget {
        self.route_targets[node.index()]
    }

    /// Searches breadth-first from the routing node `from`, passing through switches only, and
    /// calls `visit(near, far, port)` for each hop of every shortest path. All hops into a node are
    /// visited before any hop out of it.
    fn walk_shortest_paths(&self, from: u32, visit: impl FnMut(u32, u32, PortId)) {
        self.walk_allowed_paths(from, |_, _| true, visit);
    }

    /// Searches as [`Self::walk_shortest_paths`] does, but takes only the hops for which
    /// `allows(near, far)` is true. Returns each routing node's distance, or `u32::MAX` if it is
    /// unreachable.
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
        for (first, routing_node) in (0..).zip(&*self.routing_nodes) {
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
    let mut indexes = vec![None; ports.len()];
    for (index, &node) in (0..).zip(&nodes) {
        indexes[node] = Some(index);
    }
    let routing_node_at = |node: NodeId| indexes[node.index()];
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
