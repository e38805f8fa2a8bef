//! A run's links and pauses, by port and time.

use std::ops::Range;
use std::sync::OnceLock;

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use fabric_records::{
    Error, FaultKind, FaultRow, Incident, NodeName, NodeNames, PortName, PortRow, Records, Summary,
    Tier, WatchdogRow,
};
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::keys::{PortKey, Span};
use super::pauses::Pauses;

/// A port, with enough to name it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct Port {
    /// Its node.
    pub node: u32,
    /// That node's level.
    pub tier: Tier,
    /// Its number on the node.
    pub port: u16,
    /// The node that it sends to.
    pub peer: u32,
    /// That node's level.
    pub peer_tier: Tier,
    /// The name of its node.
    pub node_name: NodeName,
    /// The name of the node that it sends to.
    pub peer_name: NodeName,
    /// What to call it on its node.
    #[serde(skip_serializing_if = "PortName::is_number")]
    pub name: PortName,
}

pub struct Link {
    pub port: Port,
    pub row: PortRow,
}

impl Link {
    pub fn time_for(&self, bytes: u64) -> u64 {
        (bytes as f64 * 8e9 / self.row.rate_bps.max(1) as f64) as u64
    }
}

type LazyLink = OnceLock<Option<Box<Link>>>;

pub struct RunIndex<'a> {
    pub summary: &'a Summary,
    pub records: &'a Records,
    pub names: NodeNames,
    /// `None` if the run's scenario could not be read.
    pub fabric: Option<&'a Fabric>,
    pub(super) pauses: Pauses,
    /// The hosts that take in less than their links carry, even without a fault.
    pub slow_receivers: Vec<u32>,
    tiers: FxHashMap<u32, Tier>,
    /// Names are large and few ports are ever asked for, so a link is made when it is first needed.
    /// They are in order of node and port.
    links: Vec<(&'a PortRow, LazyLink)>,
    /// Where the `links` of each node are.
    places: FxHashMap<u32, Range<usize>>,
}

impl<'a> RunIndex<'a> {
    pub fn of(
        summary: &'a Summary,
        records: &'a Records,
        fabric: Option<&'a Fabric>,
    ) -> Result<Self, Error> {
        let tiers: FxHashMap<_, _> = records.nodes.iter().map(|it| (it.node, it.tier)).collect();
        let names = NodeNames::from_rows(&records.nodes).with_ports(&records.ports);
        let mut rows = Vec::from_iter(&records.ports);
        rows.sort_by_key(|it| (it.node, it.port));
        rows.dedup_by_key(|it| (it.node, it.port));
        let (mut places, mut end) = (FxHashMap::default(), 0);
        for of_node in rows.chunk_by(|a, b| a.node == b.node) {
            places.insert(of_node[0].node, end..end + of_node.len());
            end += of_node.len();
        }
        let links = rows.into_iter().map(|row| (row, OnceLock::new())).collect();
        let slow = fabric.iter().flat_map(|fabric| {
            fabric.topology.hosts().filter(|&it| fabric.receive_rate(it).is_some())
        });
        Ok(Self {
            summary,
            records,
            fabric,
            pauses: Pauses::of(records)?,
            slow_receivers: slow.map(|host| host.0).collect(),
            tiers,
            links,
            places,
            names,
        })
    }

    fn lazy_links_of(&self, node: u32) -> &[(&'a PortRow, LazyLink)] {
        self.places.get(&node).map_or(&[], |places| &self.links[places.clone()])
    }

    /// The rows of the ports of `node`, in order. A search of the whole fabric reads these, and makes no links.
    pub fn port_rows_of(&self, node: u32) -> impl Iterator<Item = &'a PortRow> {
        self.lazy_links_of(node).iter().map(|it| it.0)
    }

    /// Whether the run has a switch with this number.
    pub fn is_switch(&self, node: u32) -> bool {
        self.tiers.get(&node).is_some_and(|&tier| tier != Tier::Host)
    }

    pub fn link(&self, (node, port): PortKey) -> Option<&Link> {
        let links = self.lazy_links_of(node);
        // Ports are numbered from 1, and only a damaged table lacks any.
        let usual = links.get(usize::from(port).wrapping_sub(1)).filter(|it| it.0.port == port);
        let search = || links.get(links.binary_search_by_key(&port, |it| it.0.port).ok()?);
        let &(row, ref link) = usual.or_else(search)?;
        let make = || {
            let PortRow { node, port, peer, .. } = *row;
            let (tier, peer_tier) = (*self.tiers.get(&node)?, *self.tiers.get(&peer)?);
            let (node_name, peer_name) = (self.names.of(node), self.names.of(peer));
            let port = Port {
                node,
                tier,
                port,
                peer,
                peer_tier,
                node_name,
                peer_name,
                name: PortName::of(row),
            };
            Some(Box::new(Link { port, row: row.clone() }))
        };
        link.get_or_init(make).as_deref()
    }

    /// The key of the scenario that keeps `switch` from marking with ECN, if the scheme needs marks.
    pub fn key_that_stops_ecn(&self, switch: u32) -> Option<String> {
        self.fabric
            .filter(|it| switch < it.topology.node_count() as u32)?
            .key_that_stops_ecn(NodeId(switch))
    }

    /// The links of `node`, whose ports are numbered from 1.
    pub fn links_of(&self, node: u32) -> impl Iterator<Item = &Link> {
        (1..=u16::MAX).map_while(move |port| self.link((node, port)))
    }

    /// The network, such as a plane, through which a `switch` reaches `host`. It is known by the position of
    /// the host's first link to it. If the scenario could not be read, all are taken for one.
    pub fn network_to(&self, host: u32, switch: u32) -> u16 {
        let topology = self.fabric.map(|it| &it.topology);
        let topology = topology.filter(|it| host.max(switch) < it.node_count() as u32);
        let position = topology.and_then(|topology| {
            let mut peers = topology.ports(NodeId(host)).iter().map(|link| link.peer);
            peers.position(|it| it.0 == switch || topology.in_one_network(it, NodeId(switch)))
        });
        position.unwrap_or(0) as u16
    }

    /// The [networks](Self::network_to) that packets from `src` can take to `dst`.
    pub fn networks_between(&self, src: u32, dst: u32) -> impl Iterator<Item = u16> {
        let topology = self.fabric.map(|it| &it.topology);
        let topology =
            topology.filter(|it| [src, dst].iter().all(|&host| it.is_host(NodeId(host))));
        let ports = topology.into_iter().flat_map(move |topology| {
            let ports = topology.ports_towards(NodeId(dst), NodeId(src));
            ports
                .map(move |it| self.network_to(dst, topology.ports(NodeId(dst))[it.index()].peer.0))
        });
        ports.chain(topology.is_none().then_some(0))
    }

    /// The rows of the deadlocks that formed in the run itself. One that formed only in a copy without
    /// the watchdog's help has no pause that began before its report.
    pub fn locked_ports(&self) -> impl Iterator<Item = &WatchdogRow> {
        let rows = self.records.watchdog.iter();
        rows.filter(|it| it.incident == Incident::Deadlock && it.paused_since_ns < it.at_ns)
    }

    /// The faults that are in force at some time in `span`.
    pub fn faults_during(&self, span: Span) -> impl Iterator<Item = &'a FaultRow> {
        self.records.faults.iter().filter(move |fault| {
            fault.from_ns <= span.until_ns && fault.until_ns.is_none_or(|it| it >= span.from_ns)
        })
    }

    /// The fault of this `kind` that `node` has at some time in `span`.
    pub fn fault_of(&self, node: u32, kind: FaultKind, span: Span) -> Option<&'a FaultRow> {
        self.faults_during(span).find(|fault| (fault.a, fault.kind) == (node, kind))
    }

    /// The fault that makes `node` pause `priority` at its peers whatever its queues hold.
    pub fn hang_of(&self, node: u32, priority: u8, span: Span) -> Option<&'a FaultRow> {
        self.faults_during(span).find(|fault| {
            fault.a == node
                && fault.storm_priority.is_none_or(|it| it == priority)
                && matches!(fault.kind, FaultKind::PauseStorm | FaultKind::Freeze)
        })
    }
}
