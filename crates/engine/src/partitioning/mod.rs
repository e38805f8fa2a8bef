//! Assigns nodes to partitions, one for each process or machine, and several for each thread.
//!
//! Partitions wait for each other only because of the links that run between them. A good
//! partitioning therefore cuts long links and keeps short ones inside a partition, while giving
//! every partition about the same work. It affects only the speed of a run.

mod tasks;

use std::cmp::Reverse;
use std::ops::Range;

use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use fabric_model::topology::{Tier, Topology};
use fabric_model::units::Duration;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

/// With fewer ports than this for each thread, the threads spend more time synchronising than
/// simulating. A port that is faster than 100 Gb/s counts as several.
const PORTS_PER_THREAD: u64 = 96;

/// An event at a NIC takes about this many times as long to simulate as one at a switch.
const HOST_EVENT_COST: u64 = 2;

/// Returns the largest number of threads that is likely to make a run on `topology` faster.
pub fn useful_threads(topology: &Topology) -> usize {
    let ports = topology.cables().map(|cable| (cable.rate.as_bps() / 100e9).max(1.0) as u64);
    (ports.sum::<u64>() / PORTS_PER_THREAD).max(1) as usize
}

/// Returns the lookahead between `count` processes or machines: the simulated time for which they
/// can run without exchanging messages. A `count` of `None` means one process for each node.
pub fn lookahead_between_processes(fabric: &Fabric, count: Option<usize>) -> Duration {
    Partitioning::exactly(&fabric.topology, count.unwrap_or(usize::MAX))
        .lookahead_between_partitions(fabric)
}

/// An assignment of every node to a partition. No partition is empty.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Partitioning {
    partition_of: Vec<u32>,
    partitions: usize,
}

impl Partitioning {
    /// Makes at most `partitions` partitions, balanced by their numbers of ports, and keeps each
    /// leaf with its hosts. The links inside a rack are the busiest and the shortest, so cutting
    /// them would cost the most synchronisation.
    pub fn by_rack(topology: &Topology, partitions: usize) -> Self {
        let no_events = vec![0; topology.node_count()];
        let weight = weigh(topology, &no_events);
        let mut racks = vec![Group::default(); topology.node_count()];
        for node in topology.nodes() {
            let rack = &mut racks[rack_of(node, topology).index()];
            rack.nodes.push(node);
            rack.weight += weight(node);
        }
        racks.retain(|rack| !rack.nodes.is_empty());
        let partitions = partitions.clamp(1, racks.len());
        keep_pods_together(&mut racks, topology, partitions);
        Self::assign(topology, racks, partitions)
    }

    /// Makes exactly `partitions` partitions, or one for each node if there are fewer nodes. Racks
    /// are split only if there are too few of them.
    pub fn exactly(topology: &Topology, partitions: usize) -> Self {
        let nodes = topology.node_count();
        if partitions >= nodes {
            return Self { partition_of: (0..nodes as u32).collect(), partitions: nodes };
        }
        let by_rack = Self::by_rack(topology, partitions);
        if by_rack.partitions == partitions {
            return by_rack;
        }
        let alone = |node| Group {
            nodes: vec![node],
            weight: topology.ports(node).len() as u64 + 1,
            preferred: 0..partitions,
        };
        Self::assign(topology, topology.nodes().map(alone).collect(), partitions)
    }

    /// Assigns the groups greedily, heaviest first. A group goes to the lightest of its preferred
    /// partitions. It goes to the lightest partition overall if the preferred one is overloaded, or
    /// if a partition would otherwise be left empty.
    fn assign(topology: &Topology, mut groups: Vec<Group>, partitions: usize) -> Self {
        groups.sort_by_key(|group| Reverse(group.weight));
        let fair_share = groups.iter().map(|group| group.weight).sum::<u64>() / partitions as u64;
        let mut loads = vec![0; partitions];
        let mut partition_of = vec![0; topology.node_count()];
        let mut left = groups.len();
        for Group { nodes, weight, preferred } in groups {
            let lightest =
                |partitions: Range<usize>| partitions.min_by_key(|&partition| loads[partition]);
            let anywhere = lightest(0..partitions).expect("there is a partition");
            let is_needed = loads.iter().filter(|&&load| load == 0).count() >= left;
            let has_room = |&partition: &usize| loads[partition] + weight <= fair_share;
            let is_as_good = |&partition: &usize| loads[partition] <= loads[anywhere] + weight / 2;
            let in_preferred = lightest(preferred)
                .filter(|partition| has_room(partition) || is_as_good(partition));
            let partition = in_preferred.filter(|_| !is_needed).unwrap_or(anywhere);
            loads[partition] += weight;
            left -= 1;
            nodes.iter().for_each(|node| partition_of[node.index()] = partition as u32);
        }
        Self { partition_of, partitions }
    }

    /// Returns the number of partitions.
    pub fn partitions(&self) -> usize {
        self.partitions
    }

    pub fn partition_of(&self, node: NodeId) -> usize {
        self.partition_of[node.index()] as usize
    }

    /// Returns the partition of each node, in order of id.
    pub fn by_node(&self) -> impl Iterator<Item = usize> {
        self.partition_of.iter().map(|&it| it as usize)
    }

    /// Validates a partitioning that came from another machine. Returns whether it assigns all of
    /// `topology` to at most `max_partitions` partitions, and assigns exactly `nodes`, of which
    /// there must be at least one, to `partition`.
    pub fn assigns_exactly(
        &self,
        topology: &Topology,
        max_partitions: usize,
        partition: usize,
        nodes: impl Iterator<Item = NodeId>,
    ) -> bool {
        let own = || topology.nodes().filter(|&node| self.partition_of(node) == partition);
        self.partitions <= max_partitions
            && self.partition_of.len() == topology.node_count()
            && self.partition_of.iter().all(|&it| (it as usize) < self.partitions)
            && own().next().is_some()
            && own().eq(nodes)
    }

    /// Distributes one value for each node, given in order of node id, into one list for each
    /// partition.
    pub fn split<T>(&self, by_node: Vec<T>) -> Vec<Vec<(NodeId, T)>> {
        let mut partitions: Vec<_> = (0..self.partitions).map(|_| Vec::new()).collect();
        for (node, value) in (0..).map(NodeId).zip(by_node) {
            partitions[self.partition_of(node)].push((node, value));
        }
        partitions
    }

    /// Returns the minimum lookahead between any two partitions, over the links and scale-up domains
    /// that are cut and the delay of out-of-band events.
    pub fn lookahead_between_partitions(&self, fabric: &Fabric) -> Duration {
        let topology = &fabric.topology;
        let ports = |node| topology.ports(node).iter().map(move |port| (node, port));
        let links = topology.nodes().flat_map(ports);
        let cut =
            links.filter(|(node, port)| self.partition_of(*node) != self.partition_of(port.peer));
        cut.map(|(_, port)| fabric.lookahead(topology.incoming(port.peer, port.peer_port)))
            .chain(
                topology.scale_up().filter(|_| self.cuts_a_domain(topology)).map(|it| it.latency),
            )
            .fold(fabric.out_of_band_delay, Duration::min)
    }

    /// Returns whether every host is in one partition with its leaves and its scale-up domain.
    pub fn keeps_hosts_local(&self, topology: &Topology) -> bool {
        let is_local = |host| {
            let mut peers = topology.ports(host).iter().map(|port| port.peer);
            peers.all(|peer| self.partition_of(peer) == self.partition_of(host))
        };
        topology.hosts().all(is_local) && !self.cuts_a_domain(topology)
    }

    /// Returns whether any scale-up domain has hosts in different partitions.
    pub fn cuts_a_domain(&self, topology: &Topology) -> bool {
        topology.domains().map(|domain| topology.hosts_of_domain(domain)).any(|hosts| {
            hosts.iter().any(|&host| self.partition_of(host) != self.partition_of(hosts[0]))
        })
    }
}

/// Returns the *edge groups* of these hosts and leaves, among the nodes that `is_included` accepts. A group's
/// nodes are joined by the links of hosts and by scale-up domains. It is usually a rack, or the racks of a
/// set of rails.
pub(crate) fn edge_groups(
    topology: &Topology,
    nodes: impl Iterator<Item = NodeId>,
    is_included: impl Fn(NodeId) -> bool,
) -> Vec<Vec<NodeId>> {
    let (mut seen, mut seen_domains) = (FxHashSet::default(), FxHashSet::default());
    let mut groups = Vec::new();
    for first in nodes {
        let (mut group, mut unvisited) = (Vec::new(), vec![first]);
        while let Some(node) = unvisited.pop() {
            if !is_included(node) || !seen.insert(node) {
                continue;
            }
            group.push(node);
            let peers = topology.ports(node).iter().map(|port| port.peer);
            unvisited.extend(peers.filter(|&it| topology.is_host(it) || topology.is_host(node)));
            if let Some(domain) = topology.domain_of(node).filter(|it| seen_domains.insert(it.0)) {
                unvisited.extend(topology.hosts_of_domain(domain));
            }
        }
        groups.extend((!group.is_empty()).then_some(group));
    }
    groups
}

/// Returns the node that identifies the rack of `node`. For a host that is the peer on its
/// preferred link, usually its leaf. Each switch identifies a rack of its own.
fn rack_of(node: NodeId, topology: &Topology) -> NodeId {
    let links = topology.ports(node).iter().filter(|_| topology.is_host(node));
    let uplink = links.min_by_key(|link| (link.cable.preference(), link.peer));
    uplink.map_or(node, |uplink| uplink.peer)
}

/// Returns a function that estimates the work of simulating a node, from its recent `events` and
/// its number of ports.
fn weigh<'a>(topology: &'a Topology, events: &'a [u64]) -> impl Fn(NodeId) -> u64 + 'a {
    // A node that has been idle may become busy, so each port also counts for a few events.
    let per_port = events.iter().sum::<u64>() / (topology.cables().count() as u64 * 16 + 1) + 1;
    move |node| {
        let expected = events[node.index()] + per_port * topology.ports(node).len() as u64;
        1 + expected * if topology.is_host(node) { HOST_EVENT_COST } else { 1 }
    }
}

/// A set of nodes that must be in the same partition.
#[derive(Clone, Default)]
struct Group {
    nodes: Vec<NodeId>,
    weight: u64,
    /// The partitions to which the group should be assigned if they have room.
    preferred: Range<usize>,
}

/// Gives each pod a range of preferred partitions, in proportion to its weight. Cables within a pod
/// are short, so the partitions that share a pod must synchronise often, and there should be few of
/// them.
fn keep_pods_together(groups: &mut [Group], topology: &Topology, partitions: usize) {
    let pods = pods(topology);
    let mut members: Vec<_> = (groups.iter_mut())
        .filter_map(|group| Some((pods[group.nodes[0].index()]?, group)))
        .collect();
    members.sort_by_key(|&(pod, _)| pod);
    let total: u64 = members.iter().map(|(_, group)| group.weight).sum();
    let position = |weight: u64| weight as f64 / total as f64 * partitions as f64;
    let mut before = 0;
    for pod in members.chunk_by_mut(|a, b| a.0 == b.0) {
        let after = before + pod.iter().map(|(_, group)| group.weight).sum::<u64>();
        let middle = position((before + after) / 2) as usize;
        let first = (position(before).round() as usize).min(middle);
        let preferred = first..(position(after).round() as usize).clamp(middle + 1, partitions);
        pod.iter_mut().for_each(|(_, group)| group.preferred = preferred.clone());
        before = after;
    }
}

/// Labels each node with its pod, which is the lowest node id that it can reach without crossing a
/// core switch. Core switches are in no pod.
fn pods(topology: &Topology) -> Vec<Option<NodeId>> {
    let mut pods = vec![None; topology.node_count()];
    for first in topology.nodes() {
        let mut unvisited = vec![first];
        while let Some(node) = unvisited.pop() {
            if topology.tier(node) != Tier::Core && pods[node.index()].is_none() {
                pods[node.index()] = Some(first);
                unvisited.extend(topology.ports(node).iter().map(|port| port.peer));
            }
        }
    }
    pods
}
