//! What an empty fabric would do: the yardstick for slowdowns and for schemes' base round trip.

use std::sync::OnceLock;

use smallvec::SmallVec;

use super::{Cable, Topology};
use crate::ids::{NodeId, PortId};
use crate::settings::PacketSettings;
use crate::units::{Bytes, Duration};

/// The anchor and port by which each anchor is reached from one of them.
type Tree = Vec<Option<(u32, PortId)>>;

/// One shortest path for each pair of hosts, found when first asked for.
///
/// Where equal-cost paths have different cables, the one through the lowest ids stands for all.
pub struct Paths<'a> {
    topology: &'a Topology,
    /// For each source anchor.
    trees: Vec<OnceLock<Tree>>,
}

impl<'a> Paths<'a> {
    /// Knows no path yet.
    pub fn new(topology: &'a Topology) -> Self {
        Self { topology, trees: vec![OnceLock::new(); topology.anchors.len()] }
    }

    /// The cables from host `src` to host `dst`, in order, or none if they are not connected.
    pub fn between(&self, src: NodeId, dst: NodeId) -> SmallVec<[Cable; 8]> {
        let topology = self.topology;
        let (from, to) = (topology.address(src), topology.address(dst));
        let tree = self.trees[from.anchor as usize].get_or_init(|| {
            let mut tree = vec![None; topology.anchors.len()];
            topology.walk_shortest_paths(from.anchor, |near, far, port| {
                tree[far as usize].get_or_insert((near, port));
            });
            tree
        });
        let cable = |anchor: u32, port: PortId| {
            topology.ports(topology.anchors[anchor as usize].node)[port.index()].cable
        };
        let mut cables: SmallVec<_> =
            to.last_hop.map(|p| cable(to.anchor, p)).into_iter().collect();
        let mut reached = to.anchor;
        while reached != from.anchor {
            let Some((near, port)) = tree[reached as usize] else { return SmallVec::new() };
            cables.push(cable(near, port));
            reached = near;
        }
        cables.extend(from.last_hop.map(|port| cable(from.anchor, port)));
        cables.reverse();
        cables
    }

    /// From the start of a lone message at line rate to its last ACK, with no telemetry.
    pub fn ideal_time(
        &self,
        src: NodeId,
        dst: NodeId,
        bytes: Bytes,
        sizes: &PacketSettings,
    ) -> Duration {
        let cables = self.between(src, dst);
        let time = |frame, cable: &Cable| sizes.time_on_link(frame, cable.rate.byte_time());
        let full_packets = bytes.0.saturating_sub(1) / sizes.payload.0;
        let last_frame = bytes - sizes.payload * full_packets + sizes.header;

        // Times at which the first packet, the last full one and the very last leave each link,
        // leaving out propagation, which is the same for all.
        let (mut first, mut slowest, mut last) = (Duration::ZERO, Duration::ZERO, Duration::ZERO);
        for cable in &cables {
            if full_packets > 0 {
                let full = time(sizes.payload + sizes.header, cable);
                (first, slowest) = (first + full, slowest.max(full));
                last = last.max(first + slowest * (full_packets - 1));
            }
            last += time(last_frame, cable);
        }
        last + cables.iter().map(|cable| cable.delay * 2 + time(sizes.ack, cable)).sum()
    }

    /// The most that `cost` adds up to over the path between any two hosts.
    pub fn longest(&mut self, cost: impl Fn(Cable) -> Duration) -> Duration {
        let topology = self.topology;
        let first_hop = |&host: &NodeId| topology.ports(host).first().map(|port| cost(port.cable));
        // Only the two furthest hosts on each anchor can be the ends of the longest path.
        let mut hosts: Vec<_> = topology.hosts().filter(|host| first_hop(host).is_some()).collect();
        let anchor = |host: &NodeId| topology.address(*host).anchor;
        hosts.sort_by_cached_key(|host| (anchor(host), std::cmp::Reverse(first_hop(host))));
        let groups: Vec<_> = hosts.chunk_by(|a, b| anchor(a) == anchor(b)).collect();

        let mut longest = Duration::ZERO;
        for (position, group) in groups.iter().enumerate() {
            let others = groups[position + 1..].iter().map(|other| &other[0]);
            for &dst in group.get(1).into_iter().chain(others) {
                longest = longest.max(self.between(group[0], dst).into_iter().map(&cost).sum());
            }
            self.trees[anchor(&group[0]) as usize].take();
        }
        longest
    }
}
