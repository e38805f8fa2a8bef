//! The length of the shortest paths between any two hosts, from which a QP takes its base RTT.
//!
//! A table with an entry for each pair of hosts, or even of leaves, would not fit a large fabric.
//! But switches that have equal links to the same neighbours, such as the leaves of a pod, are equally
//! far from every other switch. They form a *class*, and the table has an entry for each pair of
//! classes that have hosts.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use crate::ids::{NodeId, PortId};
use crate::topology::{LinkProperties, Tier, Topology};
use crate::units::Duration;

/// Describes a set of paths. Each figure is the greatest that any of the paths has.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct PathLength {
    pub links: u32,
    /// The sum of what each link adds to a round trip.
    pub round_trip: Duration,
    /// The delay of the longest link.
    pub longest_link: Duration,
    /// Whether a link loses packets at random.
    pub has_loss: bool,
}

impl PathLength {
    /// Returns the length of one link that adds this much to a `round_trip`.
    pub fn of_link(cable: LinkProperties, round_trip: Duration) -> Self {
        Self { links: 1, round_trip, longest_link: cable.delay, has_loss: cable.loss > 0.0 }
    }

    /// Returns the length of these paths together with the `others`.
    pub fn union(self, others: Self) -> Self {
        Self {
            links: self.links.max(others.links),
            round_trip: self.round_trip.max(others.round_trip),
            longest_link: self.longest_link.max(others.longest_link),
            has_loss: self.has_loss || others.has_loss,
        }
    }

    /// Returns the length of the paths that routing takes, if it may take these or the `others`.
    fn shortest(self, others: Self) -> Self {
        match self.links.cmp(&others.links) {
            std::cmp::Ordering::Less => self,
            std::cmp::Ordering::Equal => self.union(others),
            std::cmp::Ordering::Greater => others,
        }
    }

    /// Returns the length of these paths if they go on along the `next`.
    fn then(self, next: Self) -> Self {
        let (links, round_trip) = (self.links + next.links, self.round_trip + next.round_trip);
        Self { links, round_trip, ..self.union(next) }
    }
}

/// The classes that one class leads to, in ascending order, each with the length of the way there.
type Row = Vec<(u32, PathLength)>;

/// The lengths of the shortest paths between a fabric's leaves.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct LeafDistances {
    /// The class of each switch, by node id. A host's entry means nothing.
    classes: Vec<u32>,
    /// For each class with a leaf, the way to every such class that it can reach. Its entry for
    /// itself is the way between two of its switches.
    rows: Arc<[Row]>,
}

/// Keeps the first search of a fabric's paths, which takes a tenth of a second for 16,384 hosts. A scenario is built
/// many times, and each build that has the same links then shares that result.
#[derive(Debug, Default)]
pub struct PathCache(OnceLock<(Classes, Arc<[Row]>)>);

/// The links of each class, and whether it has a leaf.
type Classes = (Vec<Row>, Vec<bool>);

impl LeafDistances {
    /// Searches `topology`, in which `length_of` measures a link.
    pub fn new(topology: &Topology, length_of: impl Fn(LinkProperties) -> PathLength) -> Self {
        Self::cached(topology, length_of, &PathCache::default())
    }

    /// Does as [`Self::new`], unless the `cache` has the result.
    pub fn cached(
        topology: &Topology,
        length_of: impl Fn(LinkProperties) -> PathLength,
        cache: &PathCache,
    ) -> Self {
        let mut classes = vec![0; topology.node_count()];
        let (mut by_neighbours, mut has_leaf) = (BTreeMap::new(), Vec::new());
        for switch in topology.nodes().filter(|&node| !topology.is_host(node)) {
            let mut neighbours = BTreeMap::<NodeId, PathLength>::new();
            for link in topology.ports(switch).iter().filter(|it| !topology.is_host(it.peer)) {
                let parallel = neighbours.entry(link.peer).or_default();
                *parallel = parallel.union(length_of(link.cable));
            }
            let unused = by_neighbours.len() as u32;
            let class = *by_neighbours.entry(Vec::from_iter(neighbours)).or_insert(unused);
            classes[switch.index()] = class;
            has_leaf.resize(by_neighbours.len(), false);
            has_leaf[class as usize] |= topology.tier(switch) == Tier::Leaf;
        }
        let mut links = vec![Row::new(); has_leaf.len()];
        for (neighbours, class) in by_neighbours {
            let to_classes = neighbours.iter().map(|&(peer, link)| (classes[peer.index()], link));
            links[class as usize] = Vec::from_iter(BTreeMap::from_iter(to_classes));
        }
        let row =
            |class| if has_leaf[class] { search(class, &links, &has_leaf) } else { Row::new() };
        let rows = || (0..links.len()).map(row).collect();
        let (key, known) = cache.0.get_or_init(|| ((links.clone(), has_leaf.clone()), rows()));
        let is_known = (&key.0, &key.1) == (&links, &has_leaf);
        Self { classes, rows: if is_known { known.clone() } else { rows() } }
    }

    /// Returns the class of a switch.
    pub fn class_of(&self, switch: NodeId) -> u32 {
        self.classes[switch.index()]
    }

    /// Returns the length of the paths on which host `src` sends to host `dst`, or `None` if nothing
    /// joins them. Unless `src` `uses_all_ports`, it uses only those that are on a shortest path.
    pub fn between(
        &self,
        (src, dst): (NodeId, NodeId),
        uses_all_ports: bool,
        topology: &Topology,
        length_of: impl Fn(LinkProperties) -> PathLength,
    ) -> Option<PathLength> {
        let from_port = |port: PortId| {
            let first = topology.ports(src)[port.index()];
            if first.peer == dst {
                return Some(length_of(first.cable));
            }
            let last_links = topology.ports(dst).iter().filter(|it| !topology.is_host(it.peer));
            let rest = last_links.filter_map(|last| {
                Some(self.between_leaves(first.peer, last.peer)?.then(length_of(last.cable)))
            });
            Some(length_of(first.cable).then(rest.reduce(PathLength::shortest)?))
        };
        let combine = if uses_all_ports { PathLength::union } else { PathLength::shortest };
        topology.ports_towards(src, dst).filter_map(from_port).reduce(combine)
    }

    /// Returns what gives, for a host, a length that none of its paths [to another host](Self::between) exceeds.
    pub fn bounds(
        &self,
        topology: &Topology,
        length_of: impl Fn(LinkProperties) -> PathLength,
    ) -> impl Fn(NodeId) -> PathLength {
        fn union(lengths: impl Iterator<Item = PathLength>) -> PathLength {
            lengths.fold(PathLength::default(), PathLength::union)
        }
        let of_classes =
            Vec::from_iter(self.rows.iter().map(|row| union(row.iter().map(|it| it.1))));
        let links = topology.hosts().flat_map(|host| topology.ports(host));
        let last = union(links.map(|it| length_of(it.cable)));
        move |src| {
            union(topology.ports(src).iter().map(|first| {
                let middle = of_classes.get(self.class_of(first.peer) as usize).copied();
                length_of(first.cable).then(middle.unwrap_or_default()).then(last)
            }))
        }
    }

    fn between_leaves(&self, a: NodeId, b: NodeId) -> Option<PathLength> {
        if a == b {
            return Some(PathLength::default());
        }
        let (row, class) = (&self.rows[self.class_of(a) as usize], self.class_of(b));
        // A row has all the classes of one plane, so two rows that begin differently have none in common.
        let first = row.first()?.0;
        if self.rows[class as usize].first()?.0 != first {
            return None;
        }
        // The classes of leaves usually have consecutive numbers.
        let guess = row.get(class.wrapping_sub(first) as usize).filter(|it| it.0 == class);
        let search = || row.get(row.binary_search_by_key(&class, |it| it.0).ok()?);
        Some(guess.or_else(search)?.1)
    }
}

/// Searches breadth-first from a switch of the class `from`, along the `links` of each class, and
/// returns the way to each class that `has_leaf`.
fn search(from: usize, links: &[Row], has_leaf: &[bool]) -> Row {
    // The class itself is not yet marked as reached, so the search finds its other switches too.
    let mut reached: Vec<Option<PathLength>> = vec![None; links.len()];
    let mut frontier = VecDeque::from([from]);
    while let Some(near) = frontier.pop_front() {
        let so_far = reached[near].unwrap_or_default();
        for &(far, link) in &links[near] {
            match &mut reached[far as usize] {
                // Most links lead back towards the start.
                Some(known) if known.links <= so_far.links => {}
                Some(known) => *known = known.shortest(so_far.then(link)),
                unreached => {
                    *unreached = Some(so_far.then(link));
                    frontier.push_back(far as usize);
                }
            }
        }
    }
    let leaves = (0..).zip(reached).filter(|&(class, _)| has_leaf[class as usize]);
    leaves.filter_map(|(class, way)| Some((class, way?))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::Random;
    use crate::topology::{Link, Routes};
    use crate::units::Rate;

    fn length_of(cable: LinkProperties) -> PathLength {
        PathLength::of_link(cable, cable.delay * 2)
    }

    fn link(a: usize, b: usize, micros: usize) -> Link {
        let cable = LinkProperties::new(Rate::REFERENCE, Duration::from_micros(micros as u64));
        Link { a: NodeId(a as u32), b: NodeId(b as u32), cable }
    }

    /// Follows every route from `node` to the host `dst`.
    fn by_routing(node: NodeId, dst: NodeId, topology: &Topology) -> Option<PathLength> {
        if node == dst {
            return Some(PathLength::default());
        }
        let ports = match topology.is_routing_node(node) {
            true => Routes::of(node, topology).ports_to(dst, topology).to_vec(),
            false => vec![PortId(0)],
        };
        let via = |port: PortId| {
            let link = topology.ports(node)[port.index()];
            Some(length_of(link.cable).then(by_routing(link.peer, dst, topology)?))
        };
        ports.into_iter().filter_map(via).reduce(PathLength::union)
    }

    #[test]
    fn a_cache_serves_only_the_links_that_it_was_made_for() {
        let is_switch = [false, false, true, true];
        let with =
            |micros| Topology::new(&is_switch, &[link(0, 2, 1), link(1, 3, 1), link(2, 3, micros)]);
        let cache = PathCache::default();
        let [first, other, again] =
            [1, 2, 1].map(|it| LeafDistances::cached(&with(it), length_of, &cache));
        assert!(Arc::ptr_eq(&first.rows, &again.rows));
        assert_eq!(other, LeafDistances::new(&with(2), length_of));
        assert_ne!(other, first);
    }

    #[test]
    fn the_table_agrees_with_the_routes_of_drawn_topologies() {
        const HOSTS: usize = 6;
        for seed in 0..500 {
            let mut random = Random::new(seed, "test", 0);
            let (switches, lengths) = (1 + random.below(8), 1 + random.below(3));
            let mut links = Vec::new();
            for host in (0..HOSTS).chain(0..2) {
                links.push(link(host, HOSTS + random.below(switches), 1 + random.below(lengths)));
            }
            for _ in 0..random.below(12) {
                let [a, b] = [0; 2].map(|_| HOSTS + random.below(switches));
                links.extend((a != b).then(|| link(a, b, 1 + random.below(lengths))));
            }
            let is_switch = Vec::from_iter((0..HOSTS + switches).map(|node| node >= HOSTS));
            let topology = Topology::new(&is_switch, &links);
            let distances = LeafDistances::new(&topology, length_of);
            for src in topology.hosts() {
                for dst in topology.hosts().filter(|&dst| dst != src) {
                    let found = distances.between((src, dst), false, &topology, length_of);
                    assert_eq!(found, by_routing(src, dst, &topology), "{src}-{dst}, seed {seed}");
                    let bound = distances.bounds(&topology, length_of)(src);
                    let over_all_ports = distances.between((src, dst), true, &topology, length_of);
                    assert_eq!(over_all_ports.unwrap_or_default().union(bound), bound);
                }
            }
        }
    }

    #[test]
    fn the_table_of_a_clos_has_an_entry_for_each_pair_of_pods() {
        let (pods, leaves, spines) = (4, 256, 8);
        let core = 2 * leaves + pods * spines;
        let mut links = Vec::from_iter((0..leaves).map(|host| link(host, leaves + host, 1)));
        for spine in 0..pods * spines {
            let of_pod = (0..leaves).filter(|leaf| leaf % pods == spine / spines);
            links.extend(of_pod.map(|leaf| link(leaves + leaf, 2 * leaves + spine, 1)));
            links.push(link(2 * leaves + spine, core + spine % spines, 1));
        }
        let is_switch = Vec::from_iter((0..core + spines).map(|node| node >= leaves));
        let distances = LeafDistances::new(&Topology::new(&is_switch, &links), length_of);
        assert_eq!(distances.rows.iter().map(Vec::len).sum::<usize>(), pods * pods);
    }
}
