//! All the shortest paths between two nodes, in the topology that the `ports` table gives.
//!
//! A large fabric has millions of pairs of hosts, and thousands of links between each pair. So the links between
//! two switches are never listed. The distances from those switches tell whether a link is among them.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use fabric_model::topology::Topology;
use fabric_records::{PortRow, Records, Tier};
use itertools::Itertools;
use rustc_hash::{FxHashMap, FxHashSet};

/// A node, and the number of one of its ports.
pub type PortKey = (u32, u16);

const OUT_OF_REACH: u16 = u16::MAX;

/// The number of hops from one switch to each switch, by its place.
type Distances = Arc<[u16]>;

/// Gives each switch of a run a place, counting from 0.
pub fn switch_places(records: &Records) -> FxHashMap<u32, usize> {
    let hosts = records.nodes.iter().filter(|it| it.tier == Tier::Host).map(|it| it.node);
    let hosts = FxHashSet::from_iter(hosts);
    let mut places = FxHashMap::default();
    for node in records.ports.iter().flat_map(|it| [it.node, it.peer]) {
        if !hosts.contains(&node) {
            let next = places.len();
            places.entry(node).or_insert(next);
        }
    }
    places
}

/// All the shortest paths from one switch to another.
#[derive(Clone)]
pub struct Segment {
    from: Distances,
    to: Distances,
    hops: u16,
}

impl Segment {
    /// Returns whether they include the link from one switch to another, which have these places.
    pub fn has_link(&self, [node, peer]: [usize; 2]) -> bool {
        u32::from(self.from[node]) + 1 + u32::from(self.to[peer]) == u32::from(self.hops)
    }

    /// Returns what tells it from every other segment that exists.
    pub fn identity(&self) -> [usize; 2] {
        [&self.from, &self.to].map(|it| it.as_ptr().addr())
    }
}

/// All the shortest paths from one node to another.
#[derive(Default)]
pub struct ShortestPaths {
    /// The ports by which they leave or reach a host.
    pub ends: Vec<PortKey>,
    pub segments: Vec<Segment>,
}

/// The links of a run's topology.
pub struct Graph<'a> {
    links: FxHashMap<u32, Vec<&'a PortRow>>,
    places: FxHashMap<u32, usize>,
    /// For each switch, the places of the switches next to it, and its distances if they have been needed.
    switches: Vec<(Vec<usize>, OnceLock<Distances>)>,
    /// The scenario's topology, if it has planes or a storage network to choose among.
    planes: Option<&'a Topology>,
}

impl<'a> Graph<'a> {
    /// What is left of the topology if these ports are `down`.
    pub fn without(
        records: &'a Records,
        fabric: Option<&'a Fabric>,
        down: &FxHashSet<PortKey>,
    ) -> Self {
        let mut links = FxHashMap::<_, Vec<_>>::default();
        for port in records.ports.iter().filter(|it| !down.contains(&(it.node, it.port))) {
            links.entry(port.node).or_default().push(port);
        }
        let places = switch_places(records);
        let mut switches = vec![(Vec::new(), OnceLock::new()); places.len()];
        for (node, &place) in &places {
            let peers = links.get(node).into_iter().flatten().filter_map(|it| places.get(&it.peer));
            switches[place].0 = peers.copied().dedup().collect();
        }
        let planes = fabric.map(|it| &it.topology).filter(|it| it.uses_all_planes());
        Self { links, places, switches, planes }
    }

    fn links_of(&self, node: u32) -> impl Iterator<Item = &'a PortRow> {
        self.links.get(&node).into_iter().flatten().copied()
    }

    /// The links of `host` that may carry its packets to `other`, which is a host or that host's switch.
    fn links_towards(&self, host: u32, other: u32) -> impl Iterator<Item = &'a PortRow> {
        let planes = self.planes.filter(|it| it.is_host(NodeId(host)) && it.is_host(NodeId(other)));
        self.links_of(host).filter(move |link| {
            planes.is_none_or(|it| {
                it.ports_towards(NodeId(host), NodeId(other)).any(|it| it.number() == link.port)
            })
        })
    }

    fn only_link(&self, host: u32, other: u32) -> Option<&'a PortRow> {
        self.links_towards(host, other).exactly_one().ok()
    }

    /// The ports by which all traffic from the host `src` to the host `dst` leaves the first and reaches the second,
    /// as far as each has only one link towards the other.
    pub fn only_ports(&self, src: u32, dst: u32) -> impl Iterator<Item = PortKey> {
        let first = self.only_link(src, dst).map(|it| (it.node, it.port));
        first.into_iter().chain(self.only_link(dst, src).map(|it| (it.peer, it.peer_port)))
    }

    /// The ports of `node` that lead to `peer`.
    pub fn ports_between(&self, node: u32, peer: u32) -> impl Iterator<Item = PortKey> {
        self.links_of(node).filter(move |link| link.peer == peer).map(|link| (link.node, link.port))
    }

    /// Returns the shortest paths from the host `src` to the host `dst`, but for their [`Self::only_ports`]. A
    /// host uses all its planes, even if one is longer, so its paths are the shortest from each of its links.
    pub fn shortest_paths(&self, src: u32, dst: u32) -> ShortestPaths {
        let [a, b] = [(src, dst), (dst, src)]
            .map(|(host, other)| self.only_link(host, other).map_or(host, |it| it.peer));
        let firsts = self.entrances(a, self.links_towards(a, b), |it| (it.node, it.port));
        let lasts = self.entrances(b, self.links_of(b), |it| (it.peer, it.peer_port));
        let hops_from = |first| {
            lasts.iter().map(|&(last, _)| self.distances(first)[last]).min().unwrap_or(OUT_OF_REACH)
        };
        let mut paths = ShortestPaths::default();
        if [a, b].iter().all(|it| !self.places.contains_key(it)) {
            paths.ends.extend(self.ports_between(a, b));
        }
        let uses_all_links = self.planes.is_some_and(|it| it.is_host(NodeId(a)));
        let fewest = firsts.iter().map(|&(first, _)| hops_from(first)).min();
        let fewest = fewest.filter(|_| paths.ends.is_empty());
        for &(first, first_port) in &firsts {
            let (from, hops) = (self.distances(first), hops_from(first));
            if hops == OUT_OF_REACH || !(uses_all_links || Some(hops) == fewest) {
                continue;
            }
            paths.ends.extend(first_port);
            for &(last, last_port) in lasts.iter().filter(|&&(last, _)| from[last] == hops) {
                paths.ends.extend(last_port);
                if hops > 0 {
                    let (from, to) = (from.clone(), self.distances(last).clone());
                    paths.segments.push(Segment { from, to, hops });
                }
            }
        }
        paths
    }

    /// Returns the place of `node` if it is a switch. For a host, it returns those of the switches that its `links`
    /// lead to, each with the `port` of that link.
    fn entrances(
        &self,
        node: u32,
        links: impl Iterator<Item = &'a PortRow>,
        port: impl Fn(&PortRow) -> PortKey,
    ) -> Vec<(usize, Option<PortKey>)> {
        match self.places.get(&node) {
            Some(&place) => vec![(place, None)],
            None => {
                links.filter_map(|it| Some((*self.places.get(&it.peer)?, Some(port(it))))).collect()
            }
        }
    }

    /// Returns the distances from the switch at the place `origin`. Hosts forward nothing.
    fn distances(&self, origin: usize) -> &Distances {
        self.switches[origin].1.get_or_init(|| {
            let mut distances = vec![OUT_OF_REACH; self.switches.len()];
            distances[origin] = 0;
            let mut queue = VecDeque::from([origin]);
            while let Some(near) = queue.pop_front() {
                for &far in &self.switches[near].0 {
                    if distances[near] + 1 < distances[far] {
                        distances[far] = distances[near] + 1;
                        queue.push_back(far);
                    }
                }
            }
            distances.into()
        })
    }
}
