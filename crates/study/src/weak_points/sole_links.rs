//! The links between switches whose failure cuts a fabric in two.

use std::collections::{BTreeMap, HashMap, HashSet};

use fabric_measure::{Metric, Setup};
use fabric_model::Fabric;
use fabric_model::ecmp::Tracer;
use fabric_model::ids::{NodeId, PortId};
use fabric_records::{Error, MessageRow, Records};
use petgraph::algo::bridges;
use petgraph::graph::UnGraph;
use petgraph::visit::EdgeRef;

use super::WeakPoint;

/// Whether the requirements allow the load with this `tag` to lose so many messages of its `own`, of so many in `all`.
fn may_lose(setup: &Setup, tag: &str, (own, all): (u64, u64)) -> bool {
    let limits = setup.requirements.iter().filter(|it| it.metric == Metric::Undelivered);
    let mut limits =
        limits.filter(|it| it.load.as_deref().is_none_or(|load| load == tag)).peekable();
    limits.peek().is_some()
        && limits.all(|it| it.is_met_by(if it.load.is_some() { own } else { all } as f64))
}

/// Returns a link without which more messages have no path than may be lost, at the run's start.
pub(super) fn fatal_link(records: &Records, setup: &Setup) -> Result<Option<WeakPoint>, Error> {
    let Some(sole_links) = SoleLinks::of(&setup.fabric) else { return Ok(None) };
    let topology = &setup.fabric.topology;
    let is_host = |node: NodeId| node.index() < topology.node_count() && topology.is_host(node);
    let mut by_pair = HashMap::<_, u64>::new();
    let add = |message: &MessageRow| {
        let (src, dst) = (NodeId(message.src), NodeId(message.dst));
        if message.uses_network() && is_host(src) && is_host(dst) {
            *by_pair.entry((src, dst, message.tag.clone())).or_default() += 1;
        }
    };
    records.for_each_message_or_transfer(add)?;
    let mut by_link = BTreeMap::<_, HashMap<_, u64>>::new();
    for ((src, dst, tag), count) in by_pair {
        for link in sole_links.between(src, dst).unwrap_or_default() {
            *by_link.entry(link).or_default().entry(tag.clone()).or_default() += count;
        }
    }
    let fatal = by_link.into_iter().find(|(_, by_tag)| {
        let all = by_tag.values().sum();
        by_tag.iter().any(|(tag, &own)| !may_lose(setup, tag, (own, all)))
    });
    Ok(fatal.map(|((node, port), _)| WeakPoint { node: node.0, port: port.number(), at_ns: 0 }))
}

struct SoleLinks<'a> {
    /// The ends of each, in both orders.
    ends: HashSet<(NodeId, NodeId)>,
    tracer: Tracer<'a>,
}

impl<'a> SoleLinks<'a> {
    /// Returns `None` if the `fabric` has none.
    fn of(fabric: &'a Fabric) -> Option<Self> {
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
    fn between(&self, src: NodeId, dst: NodeId) -> Option<Vec<(NodeId, PortId)>> {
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
