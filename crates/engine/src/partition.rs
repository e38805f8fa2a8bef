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
const FAR_HEAVIER: f64 = 1.5;

/// The most threads that are likely to make a run on `topology` faster.
pub fn useful_threads(topology: &Topology) -> usize {
    (topology.cables().count() / PORTS_PER_THREAD).max(1)
}

/// How far `count` processes or machines can run without hearing from each other. `None` is one for
/// each node.
pub fn lookahead_between_processes(fabric: &Fabric, count: Option<usize>) -> Duration {
    Partition::exactly(&fabric.topology, count.unwrap_or(usize::MAX)).window_between_parts(fabric)
}

/// Which part each node is in. No part is empty.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Partition {
    part_of: Vec<u32>,
    parts: usize,
}

impl Partition {
    /// At most `parts` parts, none of which parts a leaf from its hosts. Those links are the
    /// busiest and the shortest, and only links that are cut make parts wait for each other.
    pub fn by_rack(topology: &Topology, parts: usize) -> Self {
        Self::by_weight(topology, parts, weigh(topology, &vec![0; topology.node_count()]))
    }

    /// The same, for nodes that have lately had so many `events` each. A deal by ports gives each
    /// part its share of every tier, and tiers take turns, so it stays unless it is far more uneven.
    pub fn by_events(topology: &Topology, parts: usize, events: &[u64]) -> Self {
        let weight = weigh(topology, events);
        let heaviest = |partition: &Self| {
            let mut loads = vec![0; partition.parts];
            topology.nodes().for_each(|node| loads[partition.part_of(node)] += weight(node));
            loads.into_iter().max().unwrap_or(0) as f64
        };
        let by_ports = Self::by_rack(topology, parts);
        let by_events = Self::by_weight(topology, parts, &weight);
        if heaviest(&by_ports) > heaviest(&by_events) * FAR_HEAVIER { by_events } else { by_ports }
    }

    fn by_weight(topology: &Topology, parts: usize, weight: impl Fn(NodeId) -> u64) -> Self {
        let mut racks = vec![Group::default(); topology.node_count()];
        for node in topology.nodes() {
            let rack = &mut racks[rack_of(node, topology).index()];
            rack.nodes.push(node);
            rack.weight += weight(node);
        }
        racks.retain(|rack| !rack.nodes.is_empty());
        let parts = parts.clamp(1, racks.len());
        keep_pods_together(&mut racks, topology, parts);
        Self::deal(topology, racks, parts)
    }

    /// `parts` parts, or one for each node if that is fewer.
    pub fn exactly(topology: &Topology, parts: usize) -> Self {
        let nodes = topology.node_count();
        if parts >= nodes {
            return Self { part_of: (0..nodes as u32).collect(), parts: nodes };
        }
        let by_rack = Self::by_rack(topology, parts);
        if by_rack.parts == parts {
            return by_rack;
        }
        let alone = |node| Group {
            nodes: vec![node],
            weight: topology.ports(node).len() as u64 + 1,
            home: 0..parts,
        };
        Self::deal(topology, topology.nodes().map(alone).collect(), parts)
    }

    /// Gives each group, heaviest first, to the part that has least so far: one of its home parts,
    /// unless they are full.
    fn deal(topology: &Topology, mut groups: Vec<Group>, parts: usize) -> Self {
        groups.sort_by_key(|group| Reverse(group.weight));
        let fair_share = groups.iter().map(|group| group.weight).sum::<u64>() / parts as u64;
        let mut loads = vec![0; parts];
        let mut part_of = vec![0; topology.node_count()];
        let mut left = groups.len();
        for Group { nodes, weight, home } in groups {
            let lightest = |parts: Range<usize>| parts.min_by_key(|&part| loads[part]);
            let anywhere = lightest(0..parts).expect("there is a part");
            let is_needed = loads.iter().filter(|&&load| load == 0).count() >= left;
            let has_room = |&part: &usize| loads[part] + weight <= fair_share;
            let is_as_good = |&part: &usize| loads[part] <= loads[anywhere] + weight / 2;
            let at_home = lightest(home).filter(|part| has_room(part) || is_as_good(part));
            let part = at_home.filter(|_| !is_needed).unwrap_or(anywhere);
            loads[part] += weight;
            left -= 1;
            nodes.iter().for_each(|node| part_of[node.index()] = part as u32);
        }
        Self { part_of, parts }
    }

    pub fn parts(&self) -> usize {
        self.parts
    }

    pub fn part_of(&self, node: NodeId) -> usize {
        self.part_of[node.index()] as usize
    }

    /// Whether it deals all of `topology` to at most `most` parts, and just these `nodes` to `part`.
    pub fn deals(
        &self,
        topology: &Topology,
        most: usize,
        (part, nodes): (usize, impl Iterator<Item = NodeId>),
    ) -> bool {
        let own = || topology.nodes().filter(|&node| self.part_of(node) == part);
        self.parts <= most
            && self.part_of.len() == topology.node_count()
            && self.part_of.iter().all(|&it| (it as usize) < self.parts)
            && own().next().is_some()
            && own().eq(nodes)
    }

    /// Sorts one value for each node, by id, into a list for each part.
    pub fn split<T>(&self, by_node: Vec<T>) -> Vec<Vec<(NodeId, T)>> {
        let mut parts: Vec<_> = (0..self.parts).map(|_| Vec::new()).collect();
        for (node, value) in (0..).map(NodeId).zip(by_node) {
            parts[self.part_of(node)].push((node, value));
        }
        parts
    }

    /// How far parts can run without hearing from each other.
    pub fn window_between_parts(&self, fabric: &Fabric) -> Duration {
        let topology = &fabric.topology;
        let ports = |node| topology.ports(node).iter().map(move |port| (node, port));
        let links = topology.nodes().flat_map(ports);
        let cut = links.filter(|(node, port)| self.part_of(*node) != self.part_of(port.peer));
        cut.map(|(_, port)| fabric.lookahead(port.cable))
            .fold(fabric.out_of_band_delay, Duration::min)
    }
}

/// The most parts that [`Partition::by_rack`] can make.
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
    home: Range<usize>,
}

/// Makes a share of the parts home to each pod, by its weight. Cables within a pod are short, so
/// the fewer parts it is spread over, the fewer must keep closely in step.
fn keep_pods_together(groups: &mut [Group], topology: &Topology, parts: usize) {
    let pods = pods(topology);
    let mut members: Vec<_> = (groups.iter_mut())
        .filter_map(|group| Some((pods[group.nodes[0].index()]?, group)))
        .collect();
    members.sort_by_key(|&(pod, _)| pod);
    let total: u64 = members.iter().map(|(_, group)| group.weight).sum();
    let position = |weight: u64| weight as f64 / total as f64 * parts as f64;
    let mut before = 0;
    for pod in members.chunk_by_mut(|a, b| a.0 == b.0) {
        let after = before + pod.iter().map(|(_, group)| group.weight).sum::<u64>();
        let middle = position((before + after) / 2) as usize;
        let first = (position(before).round() as usize).min(middle);
        let home = first..(position(after).round() as usize).clamp(middle + 1, parts);
        pod.iter_mut().for_each(|(_, group)| group.home = home.clone());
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
    fn parts_with_the_first_pod(times_busier: f64) -> usize {
        let request = Request { scenario: Some("kestrel".into()), ..Request::default() };
        let topology = Scenario::load(&request).unwrap().build("hpcc", 1).unwrap().fabric.topology;
        let events = |node: NodeId| (1e3 * if node.0 < 512 { times_busier } else { 1.0 }) as u64;
        let partition =
            Partition::by_events(&topology, 8, &Vec::from_iter(topology.nodes().map(events)));
        let parts = (0..512).map(|host| partition.part_of(NodeId(host)));
        parts.collect::<std::collections::BTreeSet<_>>().len()
    }

    #[test]
    fn a_pod_keeps_to_its_share_of_the_parts_unless_it_has_most_of_the_work() {
        assert_eq!(parts_with_the_first_pod(1.5), 2);
        assert_eq!(parts_with_the_first_pod(100.0), 8);
    }
}
