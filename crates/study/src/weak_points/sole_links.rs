//! The links between switches whose failure cuts a fabric in two.

use std::collections::HashSet;

use fabric_model::Fabric;
use fabric_model::ecmp::Tracer;
use fabric_model::ids::{NodeId, PortId};
use petgraph::algo::bridges;
use petgraph::graph::UnGraph;
use petgraph::visit::EdgeRef;

pub(super) struct SoleLinks<'a> {
    /// The ends of each, in both orders.
    ends: HashSet<(NodeId, NodeId)>,
    tracer: Tracer<'a>,
}

impl<'a> SoleLinks<'a> {
    /// Returns `None` if the `fabric` has none.
    pub fn of(fabric: &'a Fabric) -> Option<Self> {
        let topology = &fabric.topology;
        let peers = |node| topology.ports(node).iter().map(|port| port.peer);
        let switches = topology.nodes().filter(|&node| !topology.is_host(node));
        let links = switches.flat_map(|a| {
            peers(a).filter(move |&b| a < b && !topology.is_host(b)).map(move |b| (a.0, b.0))
        });
        let graph = UnGraph::<(), ()>::from_edges(HashSet::<_>::from_iter(links));
        let ends = bridges(&graph)
            .map(|link| [link.source(), link.target()].map(|it| NodeId(it.index() as u32)));
        let ends = ends.filter(|&[a, b]| peers(a).filter(|&peer| peer == b).count() == 1);
        let ends = HashSet::from_iter(ends.flat_map(|[a, b]| [(a, b), (b, a)]));
        (!ends.is_empty())
            .then(|| Self { ends, tracer: Tracer::of_single_hops(fabric, std::iter::empty()) })
    }

    /// Returns the switch and the port of each one on a path from the host `src` to the host `dst`.
    pub fn between(&self, src: NodeId, dst: NodeId) -> Option<Vec<(NodeId, PortId)>> {
        let topology = &self.tracer.fabric().topology;
        // A host with several planes has another way.
        let port = topology.ports_towards(src, dst).next()?;
        if !topology.ports_of_other_planes((src, port), dst, |_| true).is_empty() {
            return None;
        }
        let mut node = topology.ports(src)[port.index()].peer;
        let mut found = Vec::new();
        while !topology.is_host(node) {
            let port = *self.tracer.next_hops(node, (node, dst), 0, true).0.first()?;
            let peer = topology.ports(node)[port.index()].peer;
            if self.ends.contains(&(node, peer)) {
                found.push((node, port));
            }
            node = peer;
        }
        Some(found)
    }
}
