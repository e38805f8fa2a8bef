//! The sets of links that traffic must cross whatever its routes are.
//!
//! A *zone* is a host, a leaf switch with its hosts, or a pod. Leaves or pods that share hosts, as those of
//! several planes do, are one zone. All traffic that leaves or enters a
//! zone crosses the links at its edge, so their total rate gives a bound that holds for any
//! routing. Comparing one of those links with their mean shows whether the hash was uneven.
//!
//! A separate storage network has zones of its own, and its links are at the edge of no zone of the GPUs' fabric.
//!
//! Traffic inside a scale-up domain crosses none of these. Its only cuts are the scale-up links of its
//! two GPUs, each of which is a zone with no port at its edge.

use std::collections::VecDeque;
use std::ops::Range;

use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use fabric_model::topology::{ScaleUp, Tier, Topology};
use fabric_records::MessageRow;
use smallvec::SmallVec;

use crate::keys::PortKey;

/// Hosts, leaves and pods.
const LEVELS: usize = 3;
/// The level of the zones that stand for scale-up links.
const SCALE_UP: usize = LEVELS;

/// The switches that some traffic can pass through.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Network {
    /// All but those of a separate storage network.
    Main,
    Storage,
    /// For a storage host that has links to each, and another such host.
    Both,
}

impl Network {
    fn includes(self, topology: &Topology, node: NodeId) -> bool {
        self == Self::Both || topology.is_host(node) || self == Self::of_switch(topology, node)
    }

    fn of_switch(topology: &Topology, switch: NodeId) -> Self {
        if topology.is_in_storage_network(switch) { Self::Storage } else { Self::Main }
    }

    /// The network that `node` is a switch of, or has links to.
    fn of(topology: &Topology, node: NodeId) -> Self {
        let peers = topology.ports(node).iter().map(|link| Self::of_switch(topology, link.peer));
        match topology.is_host(node) {
            true => peers.reduce(|a, b| if a == b { a } else { Self::Both }).unwrap_or(Self::Main),
            false => Self::of_switch(topology, node),
        }
    }
}

/// The links at the edge of one zone, in one direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Cut {
    zone: u32,
    pub is_inbound: bool,
}

struct Zone {
    network: Network,
    level: usize,
    /// Its host or its first switch.
    node: u32,
    /// Whether it has the leaves or pods of several planes or rails, because they share hosts.
    is_joined: bool,
    /// The links at its edge: the end inside the zone, and the end outside.
    edge: Vec<(PortKey, PortKey)>,
    bytes_per_ns: f64,
    min_delay_in_ns: f64,
    min_delay_out_ns: f64,
}

/// All the cuts of a fabric.
pub(super) struct Cuts<'a> {
    pub fabric: &'a Fabric,
    zones: Vec<Zone>,
    /// For each network that traffic can use, and each node, its zone at each level.
    zones_of: [Vec<[Option<u32>; LEVELS + 1]>; 3],
    /// For each node, [its network](Network::of).
    networks: Vec<Network>,
    /// For each network and level, whether one link can be at the edge of two of its zones.
    has_adjacent_zones: [[bool; LEVELS]; 3],
    /// What a packet adds to its payload on a link, under the scheme that adds least.
    overhead_bytes: f64,
}

impl<'a> Cuts<'a> {
    pub fn of(fabric: &'a Fabric) -> Self {
        let Fabric { topology, settings, .. } = fabric;
        // The time of each packet is rounded by up to one tick, which is normally a picosecond.
        let fastest_bps = topology.cables().map(|cable| cable.rate.as_bps()).fold(0.0, f64::max);
        let tick_ps = settings.packet.clock_tick.map_or(1, |tick| tick.as_picos());
        let rounding_bytes = tick_ps as f64 * fastest_bps / 8e12;
        let mut cuts = Self {
            fabric,
            zones: Vec::new(),
            zones_of: Default::default(),
            networks: topology.nodes().map(|node| Network::of(topology, node)).collect(),
            has_adjacent_zones: Default::default(),
            overhead_bytes: (settings.packet.header + settings.packet.gap).as_f64()
                - rounding_bytes,
        };
        cuts.add_zones(Network::Main);
        if cuts.networks.contains(&Network::Storage) {
            cuts.add_zones(Network::Storage);
        }
        if topology.storage_hosts().iter().any(|it| cuts.networks[it.index()] == Network::Both) {
            cuts.add_zones(Network::Both);
        }
        if let Some(scale_up) = topology.scale_up() {
            for host in topology.hosts().filter(|&host| topology.domain_of(host).is_some()) {
                cuts.add_scale_up_link(host, scale_up);
            }
        }
        cuts
    }

    fn add_zones(&mut self, network: Network) {
        let topology = &self.fabric.topology;
        self.zones_of[network as usize] = vec![[None; LEVELS + 1]; topology.node_count()];
        for level in 0..LEVELS {
            let first_node = if level == 0 { Tier::Host } else { Tier::Leaf };
            for node in topology.nodes().filter(|&node| network.includes(topology, node)) {
                if topology.tier(node) == first_node && self.zone(network, node.0, level).is_none()
                {
                    self.add_zone(network, node, level);
                }
            }
        }
    }

    fn add_scale_up_link(&mut self, host: NodeId, scale_up: ScaleUp) {
        self.zones_of[Network::Main as usize][host.index()][SCALE_UP] =
            Some(self.zones.len() as u32);
        self.zones.push(Zone {
            network: Network::Main,
            level: SCALE_UP,
            node: host.0,
            is_joined: false,
            edge: Vec::new(),
            bytes_per_ns: scale_up.rate.as_bps() / 8e9,
            min_delay_in_ns: 0.0,
            min_delay_out_ns: 0.0,
        });
    }

    /// Returns the rate and latency from `src` to `dst`, if they are in one scale-up domain.
    pub fn scale_up_between(&self, src: u32, dst: u32) -> Option<ScaleUp> {
        let topology = &self.fabric.topology;
        topology.scale_up().filter(|_| topology.share_domain(NodeId(src), NodeId(dst)))
    }

    /// Grows a zone outwards from `first_node`, and notes the links at which it ends.
    fn add_zone(&mut self, network: Network, first_node: NodeId, level: usize) {
        let topology = &self.fabric.topology;
        let zones_of = &mut self.zones_of[network as usize];
        let belongs = |node, from| match topology.tier(node) {
            // A link between two hosts must be at the edge of only their own zones, or its delay would count twice.
            Tier::Host => {
                level > 0 && !topology.ports(node).iter().any(|it| topology.is_host(it.peer))
            }
            Tier::Leaf if level == 1 => topology.is_host(from),
            Tier::Leaf | Tier::Spine => level == 2,
            Tier::Core => false,
        };
        let number = Some(self.zones.len() as u32);
        let mut zone = Zone {
            network,
            level,
            node: first_node.0,
            is_joined: false,
            edge: Vec::new(),
            bytes_per_ns: 0.0,
            min_delay_in_ns: f64::INFINITY,
            min_delay_out_ns: f64::INFINITY,
        };
        zones_of[first_node.index()][level] = number;
        let mut pending = vec![first_node];
        while let Some(node) = pending.pop() {
            for (port, link) in (1..).zip(topology.ports(node)) {
                let peer_zone = &mut zones_of[link.peer.index()][level];
                if *peer_zone == number || !network.includes(topology, link.peer) {
                    continue;
                }
                if peer_zone.is_none() && belongs(link.peer, node) {
                    zone.is_joined |= topology.is_host(node);
                    *peer_zone = number;
                    pending.push(link.peer);
                    continue;
                }
                self.has_adjacent_zones[network as usize][level] |= peer_zone.is_some();
                zone.edge.push(((node.0, port), (link.peer.0, link.peer_port.number())));
                zone.bytes_per_ns += link.cable.rate.as_bps() / 8e9;
                let inbound = topology.outgoing(link.peer, link.peer_port);
                let fixed_ns = |link| self.fabric.latency().fixed(link).as_picos() as f64 / 1e3;
                zone.min_delay_in_ns = zone.min_delay_in_ns.min(fixed_ns(inbound));
                zone.min_delay_out_ns = zone.min_delay_out_ns.min(fixed_ns(inbound.reversed()));
            }
        }
        self.zones.push(zone);
    }

    fn zone(&self, network: Network, node: u32, level: usize) -> Option<u32> {
        self.zones_of[network as usize].get(node as usize)?[level]
    }

    /// The network that carries packets between two hosts, or that the link between two nodes is part of.
    fn network_between(&self, a: u32, b: u32) -> Network {
        let topology = &self.fabric.topology;
        match [a, b].map(|node| self.networks.get(node as usize).copied().unwrap_or(Network::Main))
        {
            [Network::Main, _] | [_, Network::Main] => Network::Main,
            [Network::Storage, _] | [_, Network::Storage] => Network::Storage,
            _ if topology.is_storage(NodeId(a)) || topology.is_storage(NodeId(b)) => Network::Both,
            _ => Network::Main,
        }
    }

    /// The cuts that everything from `src` to `dst` must cross, those of the two hosts first.
    pub fn between(&self, src: u32, dst: u32) -> SmallVec<[Cut; 2 * LEVELS]> {
        let is_in_domain = self.scale_up_between(src, dst).is_some();
        self.at_levels(if is_in_domain { SCALE_UP..SCALE_UP + 1 } else { 0..LEVELS }, src, dst)
    }

    fn at_levels(&self, levels: Range<usize>, src: u32, dst: u32) -> SmallVec<[Cut; 2 * LEVELS]> {
        let mut cuts = SmallVec::new();
        for level in levels {
            let network =
                if level == SCALE_UP { Network::Main } else { self.network_between(src, dst) };
            let (from, to) = (self.zone(network, src, level), self.zone(network, dst, level));
            if from != to {
                cuts.extend(from.map(|zone| Cut { zone, is_inbound: false }));
                cuts.extend(to.map(|zone| Cut { zone, is_inbound: true }));
            }
        }
        cuts
    }

    /// The host, if the cut is that of one host's own links.
    pub fn host_of(&self, cut: Cut) -> Option<u32> {
        let zone = &self.zones[cut.zone as usize];
        (zone.level == 0).then_some(zone.node)
    }

    /// The ports by which traffic crosses the cut.
    pub fn links(&self, cut: Cut) -> impl ExactSizeIterator<Item = PortKey> {
        let edge = self.zones[cut.zone as usize].edge.iter();
        edge.map(move |&(inside, outside)| if cut.is_inbound { outside } else { inside })
    }

    /// Whether the link from `node` to `peer` is part of the cut.
    pub fn contains(&self, cut: Cut, node: u32, peer: u32) -> bool {
        let Zone { network, level, .. } = self.zones[cut.zone as usize];
        let is_inside = |node| self.zone(network, node, level) == Some(cut.zone);
        is_inside(peer) == cut.is_inbound
            && is_inside(node) != cut.is_inbound
            && [node, peer].iter().all(|&it| network.includes(&self.fabric.topology, NodeId(it)))
    }

    pub fn bytes_per_ns(&self, cut: Cut) -> f64 {
        self.zones[cut.zone as usize].bytes_per_ns
    }

    /// How fast the host behind the cut takes data in, if that is slower than its links.
    pub fn slow_receive_rate(&self, cut: Cut) -> Option<f64> {
        let host = self.host_of(cut).filter(|_| cut.is_inbound)?;
        let rate = self.fabric.receive_rate(NodeId(host))?;
        Some(rate.as_bps() / 8e9).filter(|&receive_rate| receive_rate < self.bytes_per_ns(cut))
    }

    /// Returns the name of `node`.
    pub fn node(&self, node: u32) -> String {
        self.fabric.topology.name(NodeId(node)).to_string()
    }

    /// "the link into host-3", "the 16 links out of leaf-2".
    pub fn name(&self, cut: Cut) -> String {
        let Zone { level, node, is_joined, edge, .. } = &self.zones[cut.zone as usize];
        let links = match edge.len() {
            _ if *level == SCALE_UP => "scale-up link".to_owned(),
            1 => "link".to_owned(),
            count => format!("{count} links"),
        };
        let direction = if cut.is_inbound { "into" } else { "out of" };
        let position = ["", "", "the pod of ", ""][*level];
        let node = self.fabric.topology.name(NodeId(*node));
        let others = match (is_joined, level) {
            (false, _) => "",
            (true, 1) => " and the other leaves of its hosts",
            (true, _) => " and the other pods of its hosts",
        };
        format!("the {links} {direction} {position}{node}{others}")
    }

    /// The least that a message of this size takes of a link, with its packets' headers.
    pub fn wire_bytes(&self, payload: u64) -> f64 {
        let packets = payload.div_ceil(self.fabric.settings.packet.payload.0).max(1);
        (payload as f64 + packets as f64 * self.overhead_bytes).max(0.0)
    }

    /// The least that `message` takes of each of its cuts.
    pub fn bytes_of(&self, message: &MessageRow) -> f64 {
        self.bytes_between(message.src, message.dst, message.bytes)
    }

    /// The least that a message with this `payload` takes of each cut between `src` and `dst`.
    pub fn bytes_between(&self, src: u32, dst: u32, payload: u64) -> f64 {
        match self.scale_up_between(src, dst) {
            // The time of each transfer is rounded by up to a picosecond.
            Some(scale_up) => (payload as f64 - scale_up.rate.as_bps() / 8e12).max(0.0),
            None => self.wire_bytes(payload),
        }
    }

    /// Whether the cut is a GPU's scale-up link, whose transfers have no headers.
    pub fn is_scale_up(&self, cut: Cut) -> bool {
        self.zones[cut.zone as usize].level == SCALE_UP
    }

    /// A lower bound on the latency of cables, switches and NICs from `src` to `dst`, by any route.
    pub fn min_delay_ns(&self, src: u32, dst: u32) -> f64 {
        if let Some(scale_up) = self.scale_up_between(src, dst) {
            return scale_up.latency.as_picos() as f64 / 1e3;
        }
        let network = self.network_between(src, dst);
        let has_adjacent_zones = self.has_adjacent_zones[network as usize];
        let of_level = |level| {
            let (from, to) = self.zone(network, src, level).zip(self.zone(network, dst, level))?;
            let out = self.zones[from as usize].min_delay_out_ns;
            let back = self.zones[to as usize].min_delay_in_ns;
            let delay_ns = if has_adjacent_zones[level] { out.max(back) } else { out + back };
            (from != to && delay_ns.is_finite()).then_some(delay_ns)
        };
        (0..LEVELS).filter_map(of_level).sum()
    }

    /// Whether `node` is `src`, `dst` or a switch on some shortest path between them.
    pub fn is_on_shortest_path(&self, src: u32, dst: u32, node: u32) -> bool {
        let (topology, network) = (&self.fabric.topology, self.network_between(src, dst));
        let hops = |from, to| hop_count(topology, network, from, to, None);
        let forwards = !topology.is_host(NodeId(node)) && network.includes(topology, NodeId(node));
        let through = || Some(hops(src, node).filter(|_| forwards)? + hops(node, dst)?);
        node == src || node == dst || through().is_some_and(|it| Some(it) == hops(src, dst))
    }

    /// Whether routing could have taken traffic from `src` to `dst` past `link`, by a path that is
    /// no longer.
    pub fn has_alternative(&self, src: u32, dst: u32, link: PortKey) -> bool {
        let (topology, network) = (&self.fabric.topology, self.network_between(src, dst));
        let shortest = hop_count(topology, network, src, dst, None);
        shortest.is_some() && hop_count(topology, network, src, dst, Some(link)) == shortest
    }
}

fn hop_count(
    topology: &Topology,
    network: Network,
    src: u32,
    dst: u32,
    avoided: Option<PortKey>,
) -> Option<u32> {
    let mut is_seen = vec![false; topology.node_count()];
    *is_seen.get_mut(src as usize)? = true;
    let mut pending = VecDeque::from([(NodeId(src), 1)]);
    while let Some((node, hops)) = pending.pop_front() {
        for (port, link) in (1..).zip(topology.ports(node)) {
            if avoided == Some((node.0, port)) || !network.includes(topology, link.peer) {
                continue;
            }
            if link.peer.0 == dst {
                return Some(hops);
            }
            if !is_seen[link.peer.index()] && !topology.is_host(link.peer) {
                is_seen[link.peer.index()] = true;
                pending.push_back((link.peer, hops + 1));
            }
        }
    }
    None
}
