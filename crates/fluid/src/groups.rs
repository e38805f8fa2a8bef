//! Groups of switches that act as one, because packets are sprayed over them.
//!
//! Sprayed packets spread evenly over the switches above a node. In a Clos, those switches therefore hold
//! equal queues, and all the ports from one group to another can be one link. A sprayed QP then has a
//! single route, and costs no more than any other.

use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use fabric_model::invalid::Invalid;
use fabric_model::settings::PathSelection;
use fabric_model::topology::{Tier, Topology};
use rustc_hash::FxHashMap;

pub(crate) fn sprays(fabric: &Fabric) -> bool {
    let settings = &fabric.settings;
    settings.routing.balance.is_per_packet() || settings.nic.path_selection != PathSelection::Fixed
}

/// Returns the group of each node, which is named by its lowest node.
pub(crate) fn of(fabric: &Fabric) -> Result<Vec<u32>, Invalid> {
    let topology = &fabric.topology;
    let mut parents = Vec::from_iter(0..topology.node_count() as u32);
    if !sprays(fabric) {
        return Ok(parents);
    }
    let sides = sides(topology);
    let lowest = usize::from(!fabric.settings.nic.sprays_over_ports());
    for &tier in &[Tier::Host, Tier::Leaf, Tier::Spine][lowest..] {
        // A switch above each group, on each side.
        let mut known = FxHashMap::default();
        for node in topology.nodes().filter(|&node| topology.tier(node) == tier) {
            let group = root(&mut parents, node.0);
            for peer in above(node, topology) {
                let other = *known.entry((group, sides[peer.index()])).or_insert(peer.0);
                join(&mut parents, other, peer.0);
            }
        }
    }
    let groups = Vec::from_iter(topology.nodes().map(|node| root(&mut parents, node.0)));
    let is_level = |node| {
        let tier = topology.tier(node);
        tier != Tier::Host && topology.ports(node).iter().any(|it| topology.tier(it.peer) == tier)
    };
    if topology.nodes().any(is_level) || !leaves_reach_whole_groups(&groups, topology) {
        return Err(Invalid::new(
            &["routing.balance", "nic.path_selection"],
            "the fluid engine models spraying only in a Clos, and this fabric is not one",
            "use `--engine packet`",
        ));
    }
    let table_of = |node: u32| fabric.named_table(NodeId(node));
    let odd = (0..).zip(&groups).filter(|&(node, &group)| table_of(node) != table_of(group));
    if let Some(table) = odd.flat_map(|(node, &group)| table_of(node).or(table_of(group))).next() {
        let key = table.key();
        return Err(Invalid::new(
            &[&key],
            format!(
                "the fluid engine does not model `{key}`, since packets are sprayed over that switch and others"
            ),
            "use `--engine packet`",
        ));
    }
    Ok(groups)
}

/// Returns a number for each node. Switches above one node that have different numbers lead to different hosts, so no
/// packet is sprayed over both.
///
/// The sides are the storage network and the rest. In a rail-only fabric each rail is a side, though storage hosts have a
/// link to all.
fn sides(topology: &Topology) -> Vec<Option<u32>> {
    let mut parents = Vec::from_iter(0..topology.node_count() as u32);
    let is_inside = |node| !topology.is_storage(node) && !topology.is_in_storage_network(node);
    for node in topology.nodes().filter(|&node| is_inside(node)) {
        for peer in above(node, topology).filter(|&peer| is_inside(peer)) {
            join(&mut parents, node.0, peer.0);
        }
    }
    topology.nodes().map(|node| is_inside(node).then(|| root(&mut parents, node.0))).collect()
}

fn join(parents: &mut [u32], a: u32, b: u32) {
    let (a, b) = (root(parents, a), root(parents, b));
    parents[a.max(b) as usize] = a.min(b);
}

fn above(node: NodeId, topology: &Topology) -> impl Iterator<Item = NodeId> {
    let peers = topology.ports(node).iter().map(|port| port.peer);
    peers.filter(move |&peer| topology.tier(peer) > topology.tier(node))
}

fn root(parents: &mut [u32], mut node: u32) -> u32 {
    while parents[node as usize] != node {
        parents[node as usize] = parents[parents[node as usize] as usize];
        node = parents[node as usize];
    }
    node
}

/// Returns whether each group of leaves is linked to most of the switches of each group above it. A few
/// missing cables are fine, but a chain of leaves that each see other spines is no Clos.
fn leaves_reach_whole_groups(groups: &[u32], topology: &Topology) -> bool {
    let mut sizes = vec![0; groups.len()];
    for &group in groups {
        sizes[group as usize] += 1;
    }
    let leaves = topology.nodes().filter(|&node| topology.tier(node) == Tier::Leaf);
    let mut links = Vec::from_iter(leaves.flat_map(|leaf| {
        above(leaf, topology).map(move |spine| ([leaf, spine].map(|it| groups[it.index()]), spine))
    }));
    links.sort_unstable();
    links.dedup();
    links
        .chunk_by(|a, b| a.0 == b.0)
        .all(|spines| spines.len() * 2 > sizes[spines[0].0[1] as usize])
}
