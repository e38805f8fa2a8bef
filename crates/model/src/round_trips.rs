//! Unloaded round trips: that of each QP, and the longest that a run's traffic can have.
//!
//! A QP's base RTT is that of its own paths. Some figures must be the same for all QPs, such as the
//! thresholds of switches. Those follow from the paths between hosts that the traffic joins, so a part of
//! the fabric that carries nothing affects neither.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::ids::NodeId;
use crate::latency::Latency;
use crate::path_lengths::{LeafDistances, PathCache, PathLength};
use crate::settings::Settings;
use crate::topology::{LinkProperties, Paths, Topology};
use crate::units::{Bytes, Duration};
use crate::workload::{Load, LoadKind, Traffic, nic_of};

/// What a QP knows of the paths to its receiver before it has sent anything.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct UnloadedPaths {
    /// The longest round trip of a full packet and its ACK, unless `nic.base_rtt` is set.
    pub base_rtt: Duration,
    /// Whether a link loses packets at random.
    pub has_link_loss: bool,
}

/// Measures the paths between the hosts of one fabric.
#[derive(Clone, Copy)]
pub(crate) struct RoundTrips<'a> {
    pub topology: &'a Topology,
    pub settings: &'a Settings,
    /// The bytes that a data frame adds to its payload, and the size of an ACK frame.
    pub frames: (Bytes, Bytes),
}

/// The distances between leaves, with their [bounds](LeafDistances::bounds).
type Search<'a> = (&'a LeafDistances, &'a dyn Fn(NodeId) -> PathLength);

impl RoundTrips<'_> {
    /// Searches the fabric, for the methods that take its result.
    pub fn leaf_distances(self, cache: &PathCache) -> LeafDistances {
        LeafDistances::cached(self.topology, |cable| self.length_of(cable), cache)
    }

    /// Returns the length of the paths from `src` to `dst`, or `None` if nothing joins them.
    pub fn between(self, hosts: (NodeId, NodeId), distances: &LeafDistances) -> Option<PathLength> {
        let uses_all_ports =
            self.topology.uses_all_planes() || self.settings.nic.sprays_over_ports();
        distances.between(hosts, uses_all_ports, self.topology, |cable| self.length_of(cable))
    }

    /// Returns what a QP knows of paths of this `length`.
    pub fn of(self, length: PathLength) -> UnloadedPaths {
        let measured = || Latency::new(self.settings).round_trip(length.round_trip);
        let base_rtt = self.settings.nic.base_rtt.unwrap_or_else(measured);
        UnloadedPaths { base_rtt, has_link_loss: length.has_loss }
    }

    /// Returns the length of the paths that `traffic` can use. Without the `distances` between leaves,
    /// it is that of the whole fabric, as in simulators that give all QPs one base RTT.
    pub fn used_by(self, traffic: &Traffic, distances: Option<&LeafDistances>) -> PathLength {
        let Some(distances) = distances else { return self.of_fabric() };
        let hosts = self.hosts_of_flows(traffic);
        let search = (distances, &distances.bounds(self.topology, |it| self.length_of(it)) as _);
        let among_flows = self.among((&hosts, &hosts), None, search);
        let mut used =
            traffic.loads.iter().fold(None, |used, load| self.with_load(used, load, search));
        for flow in traffic.flows.iter() {
            // There may be millions of flows, and usually one of the first is as long as any can be.
            if among_flows.is_none_or(|most| used.is_some_and(|it| it.union(most) == it)) {
                break;
            }
            let own = self.used_between((flow.src, flow.message.dst), distances);
            used = used.into_iter().chain(own).reduce(PathLength::union);
        }
        let Some(mut used) = used else { return self.of_all_hosts(distances) };
        // The hosts of a flow file may wait for news of each other without sending to each other.
        if let Some(most) = among_flows
            && (traffic.flows.totals().has_dependencies || !traffic.steps.is_empty())
        {
            used.longest_link = used.longest_link.max(most.longest_link);
        }
        used
    }

    /// Returns the length of the paths between any two hosts.
    pub fn of_all_hosts(self, distances: &LeafDistances) -> PathLength {
        let hosts = Vec::from_iter(self.topology.hosts());
        let bounds = distances.bounds(self.topology, |it| self.length_of(it));
        self.among((&hosts, &hosts), None, (distances, &bounds)).unwrap_or_else(|| self.of_fabric())
    }

    /// Returns the longest round trip of the fabric, with its longest link and any loss, whether or not
    /// a shortest path has them.
    pub fn of_fabric(self) -> PathLength {
        let lengths = self.topology.cables().map(|cable| self.length_of(cable));
        let round_trip = Paths::new(self.topology).longest(|it| self.length_of(it).round_trip);
        PathLength { round_trip, ..lengths.fold(PathLength::default(), PathLength::union) }
    }

    fn length_of(self, cable: LinkProperties) -> PathLength {
        PathLength::of_link(cable, Latency::new(self.settings).link_round_trip(cable, self.frames))
    }

    fn hosts_of_flows(self, traffic: &Traffic) -> Vec<NodeId> {
        let mut takes_part = vec![false; self.topology.node_count()];
        let of_flows = traffic.flows.iter().flat_map(|flow| [flow.src, flow.message.dst]);
        for host in of_flows.chain(traffic.steps.iter().map(|step| step.host)) {
            takes_part[host.index()] = true;
        }
        self.topology.hosts().filter(|host| takes_part[host.index()]).collect()
    }

    /// Returns the union of the paths of a `load` with those that are `known`.
    fn with_load(
        self,
        known: Option<PathLength>,
        load: &Load,
        search: Search<'_>,
    ) -> Option<PathLength> {
        let hosts = &load.hosts[..];
        match &load.kind {
            LoadKind::Background(plan) if plan.in_pairs => (hosts.chunks_exact(2))
                .filter_map(|pair| self.used_between((pair[0], pair[1]), search.0))
                .chain(known)
                .reduce(PathLength::union),
            _ => self.among((hosts, &load.receivers()), known, search),
        }
    }

    /// Returns the length of the paths from any of the `senders` to any of the `receivers`, together with those that are `known`.
    fn among(
        self,
        (senders, receivers): (&[NodeId], &[NodeId]),
        mut known: Option<PathLength>,
        (distances, bound_of): Search<'_>,
    ) -> Option<PathLength> {
        let [senders, receivers] = [senders, receivers].map(|it| self.furthest(it, distances));
        for src in senders {
            // Cables of many lengths leave a hall a million pairs, and usually one of the first senders is as far as any.
            let cannot_add =
                |all: PathLength| self.exits(&src).iter().all(|&it| all.union(bound_of(it)) == all);
            if !known.is_some_and(cannot_add) {
                let own =
                    receivers.iter().filter_map(|&dst| self.used_between((src, dst), distances));
                known = own.chain(known).reduce(PathLength::union);
            }
        }
        known
    }

    /// Returns the hosts by which the data of `src` can enter the network.
    fn exits<'s>(&'s self, src: &'s NodeId) -> &'s [NodeId] {
        let domain = self.topology.domain_of(*src);
        domain.map_or(std::slice::from_ref(src), |it| self.topology.hosts_of_domain(it))
    }

    /// Returns a few of these `hosts`, which are as far from any other host as all of them are.
    ///
    /// Hosts whose leaves are of the same classes differ only in their own links, in being on another
    /// host's leaves, and in sharing its scale-up domain. So each such group keeps the host with the
    /// longest link, and the next one for each way of differing from that host.
    fn furthest(self, hosts: &[NodeId], distances: &LeafDistances) -> Vec<NodeId> {
        let topology = self.topology;
        let links = |host| topology.ports(host).iter();
        let mut hosts = hosts.to_vec();
        hosts.sort_by_cached_key(|&host| {
            std::cmp::Reverse(links(host).map(|it| self.length_of(it.cable).round_trip).max())
        });
        let mut groups = FxHashMap::<_, (NodeId, [bool; 4])>::default();
        hosts.retain(|&host| {
            let class_of = |peer| {
                if topology.is_host(peer) { Err(peer) } else { Ok(distances.class_of(peer)) }
            };
            let ways = links(host).map(|it| (class_of(it.peer), it.cable.loss > 0.0));
            let key = (SmallVec::<[_; 8]>::from_iter(ways), topology.is_storage(host));
            let (first, is_kept) = groups.entry(key).or_insert((host, [false; 4]));
            let has_other_leaf = !links(host).map(|it| it.peer).eq(links(*first).map(|it| it.peer));
            let has_other_domain = host != *first && !topology.share_domain(host, *first);
            let way = usize::from(has_other_leaf) * 2 + usize::from(has_other_domain);
            !std::mem::replace(&mut is_kept[way], true)
        });
        hosts
    }

    /// Returns the length of the paths that carry data from `src` to `dst`. There are none inside a
    /// scale-up domain. If no path joins the two, other GPUs of their domains relay the data.
    fn used_between(
        self,
        (src, dst): (NodeId, NodeId),
        distances: &LeafDistances,
    ) -> Option<PathLength> {
        let topology = self.topology;
        if src == dst || topology.share_domain(src, dst) {
            return None;
        }
        self.between((src, dst), distances).or_else(|| {
            let (exits, entry) = (self.exits(&src), nic_of(dst, topology));
            let relayed = exits.iter().filter_map(|&exit| self.between((exit, entry), distances));
            relayed.reduce(PathLength::union)
        })
    }
}
