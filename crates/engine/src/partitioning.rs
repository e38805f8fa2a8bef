//! Dealing nodes out to threads or processes.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;

use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use fabric_model::topology::{Tier, Topology};
use fabric_model::units::Duration;
use serde::{Deserialize, Serialize};

/// With fewer ports than this for each thread, meeting takes longer than working.
const PORTS_PER_THREAD: usize = 96;

/// An event takes a NIC about this many times as long as a switch.
const HOST_EVENT_COST: u64 = 2;

/// Nodes are dealt by their events only if a deal by ports has a part this much heavier.
const MAX_IMBALANCE: f64 = 1.5;

/// The most threads that are likely to make a run on `topology` faster.
pub fn useful_threads(topology: &Topology) -> usize {
    (topology.cables().count() / PORTS_PER_THREAD).max(1)
}

/// How far `count` processes or machines can run without hearing from each other. `None` is one for
/// each node.
pub fn lookahead_between_processes(fabric: &Fabric, count: Option<usize>) -> Duration {
    Partitioning::exactly(&fabric.topology, count.unwrap_or(usize::MAX))
        .lookahead_between_partitions(fabric)
}

/// Which part each node is in. No part is empty.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Partitioning {
    partition_of: Vec<u32>,
    partitions: usize,
}

impl Partitioning {
    /// At most `parts` parts, none of which parts a leaf from its hosts. Those links are the
    /// busiest and the shortest, and only links that are cut make parts wait for each other.
    pub fn by_rack(topology: &Topology, partitions: usize) -> Self {
        Self::by_weight(topology, partitions, weigh(topology, &vec![0; topology.node_count()]))
    }

    /// The same, for nodes that have lately had so many `events` each. A deal by ports gives each
    /// part its share of every tier, and tiers take turns, so it stays unless it is far more uneven.
    pub fn by_events(topology: &Topology, partitions: usize, events: &[u64]) -> Self {
        let weight = weigh(topology, events);
        let heaviest = |partitioning: &Self| {
            let mut loads = vec![0; partitioning.partitions];
            topology
                .nodes()
                .for_each(|node| loads[partitioning.partition_of(node)] += weight(node));
            loads.into_iter().max().unwrap_or(0) as f64
        };
        let by_ports = Self::by_rack(topology, partitions);
        let by_events = Self::by_weight(topology, partitions, &weight);
        if heaviest(&by_ports) > heaviest(&by_events) * MAX_IMBALANCE {
            by_events
        } else {
            by_ports
        }
    }

    fn by_weight(topology: &Topology, partitions: usize, weight: impl Fn(NodeId) -> u64) -> Self {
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

    /// `parts` parts, or one for each node if that is fewer.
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

    /// Gives each group, heaviest first, to the part that has least so far: one of its home parts,
    /// unless they are full.
    fn assign(topology: &Topology, mut groups: Vec<Group>, partitions: usize) -> Self {
        groups.sort_by_key(|group| Reverse(group.weight));
        let fair_share = groups.iter().map(|group| group.weight).sum::<u64>() / partitions as u64;
        let mut loads = vec![0; partitions];
        let mut partition_of = vec![0; topology.node_count()];
        let mut left = groups.len();
        for Group { nodes, weight, preferred } in groups {
            let lightest =
                |partitions: Range<usize>| partitions.min_by_key(|&partition| loads[partition]);
            let anywhere = lightest(0..partitions).expect("there is a part");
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

    pub fn partitions(&self) -> usize {
        self.partitions
    }

    pub fn partition_of(&self, node: NodeId) -> usize {
        self.partition_of[node.index()] as usize
    }

    /// Whether it deals all of `topology` to at most `most` parts, and just these `nodes` to `part`.
    pub fn assigns_exactly(
        &self,
        topology: &Topology,
        max_partitions: usize,
        (partition, nodes): (usize, impl Iterator<Item = NodeId>),
    ) -> bool {
        let own = || topology.nodes().filter(|&node| self.partition_of(node) == partition);
        self.partitions <= max_partitions
            && self.partition_of.len() == topology.node_count()
            && self.partition_of.iter().all(|&it| (it as usize) < self.partitions)
            && own().next().is_some()
            && own().eq(nodes)
    }

    /// Sorts one value for each node, by id, into a list for each part.
    pub fn split<T>(&self, by_node: Vec<T>) -> Vec<Vec<(NodeId, T)>> {
        let mut partitions: Vec<_> = (0..self.partitions).map(|_| Vec::new()).collect();
        for (node, value) in (0..).map(NodeId).zip(by_node) {
            partitions[self.partition_of(node)].push((node, value));
        }
        partitions
    }

    /// How far parts can run without hearing from each other.
    pub fn lookahead_between_partitions(&self, fabric: &Fabric) -> Duration {
        let topology = &fabric.topology;
        let ports = |node| topology.ports(node).iter().map(move |port| (node, port));
        let links = topology.nodes().flat_map(ports);
        let cut =
            links.filter(|(node, port)| self.partition_of(*node) != self.partition_of(port.peer));
        cut.map(|(_, port)| fabric.lookahead(port.cable))
            .fold(fabric.out_of_band_delay, Duration::min)
    }
}

/// The most parts that [`Partitioning::by_rack`] can make.
pub(crate) fn rack_count(topology: &Topology) -> usize {
    BTreeSet::from_iter(topology.nodes().map(|node| rack_of(node, topology))).len()
}

/// A host is in the rack of the node that its best link leads to. A switch has its own.
fn rack_of(node: NodeId, topology: &Topology) -> NodeId {
    let links = topology.ports(node).iter().filter(|_| topology.is_host(node));
    let uplink = links.min_by_key(|link| (link.cable.preference(), link.peer));
    uplink.map_or(node, |uplink| uplink.peer)
}

/// How much work each node is likely to be, given its recent `events`.
fn weigh<'a>(topology: &'a Topology, events: &'a [u64]) -> impl Fn(NodeId) -> u64 + 'a {
    // A node that has been idle may not stay so.
    let per_port = events.iter().sum::<u64>() / (topology.cables().count() as u64 * 16 + 1) + 1;
    move |node| {
        let expected = events[node.index()] + per_port * topology.ports(node).len() as u64;
        1 + expected * if topology.is_host(node) { HOST_EVENT_COST } else { 1 }
    }
}

/// Nodes that are not to be parted.
#[derive(Clone, Default)]
struct Group {
    nodes: Vec<NodeId>,
    weight: u64,
    /// The parts that it would best be in.
    preferred: Range<usize>,
}

/// Makes a share of the parts home to each pod, by its weight. Cables within a pod are short, so
/// the fewer parts it is spread over, the fewer must keep closely in step.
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

/// For each node below the core, the lowest node that it can reach without going up there.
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

#[cfg(test)]
mod tests {
    use fabric_scenario::{Request, Scenario};

    use super::*;

    /// How many of eight parts share Kestrel's first pod, if its hosts are so many times busier.
    fn partitions_with_the_first_pod(times_busier: f64) -> usize {
        let request = Request { scenario: Some("kestrel".into()), ..Request::default() };
        let topology = Scenario::load(&request).unwrap().build("hpcc", 1).unwrap().fabric.topology;
        let events = |node: NodeId| (1e3 * if node.0 < 512 { times_busier } else { 1.0 }) as u64;
        let partitioning =
            Partitioning::by_events(&topology, 8, &Vec::from_iter(topology.nodes().map(events)));
        let partitions = (0..512).map(|host| partitioning.partition_of(NodeId(host)));
        partitions.collect::<std::collections::BTreeSet<_>>().len()
    }

    #[test]
    fn a_pod_keeps_to_its_share_of_the_partitions_unless_it_has_most_of_the_work() {
        assert_eq!(partitions_with_the_first_pod(1.5), 2);
        assert_eq!(partitions_with_the_first_pod(100.0), 8);
    }
}
