//! The order in which a scheduler keeps its nodes, so that those which run together are adjacent.

use std::ops::Range;

use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use rustc_hash::FxHashMap;

use crate::initial_state::InitialState;
use crate::lookahead::{HOST_LP, LEAF_LP, lp_of};
use crate::partitioning::{Partitioning, edge_groups};

/// Smaller edge groups are merged, because prefetching starts afresh in each.
const MIN_HOSTS_IN_GROUP: usize = 48;

/// The scheduler's indices of the nodes in one or more [`edge_groups`].
pub(super) struct EdgeGroup {
    pub hosts: Range<usize>,
    pub leaves: Range<usize>,
}

/// All the nodes of a partition, sorted by LP, edge group, scale-up domain and id.
pub(crate) struct ArrangedNodes {
    pub(super) nodes: Vec<(NodeId, InitialState)>,
    pub(super) edge_groups: Vec<EdgeGroup>,
}

impl ArrangedNodes {
    pub fn new(
        fabric: &Fabric,
        partitioning: &Partitioning,
        mut nodes: Vec<(NodeId, InitialState)>,
    ) -> Self {
        Self { edge_groups: arrange(fabric, partitioning, &mut nodes), nodes }
    }

    pub fn ids(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.iter().map(|&(id, _)| id)
    }
}

fn arrange<T>(
    fabric: &Fabric,
    partitioning: &Partitioning,
    nodes: &mut [(NodeId, T)],
) -> Vec<EdgeGroup> {
    let topology = &fabric.topology;
    let partition = partitioning.partition_of(nodes[0].0);
    let ids = nodes.iter().map(|&(id, _)| id);
    let edge = ids.filter(|&id| [HOST_LP, LEAF_LP].contains(&lp_of(id, fabric)));
    let mut group_of = FxHashMap::default();
    // The numbers of hosts and of leaves in each group.
    let mut sizes = vec![(0, 0)];
    for group in edge_groups(topology, edge, |id| partitioning.partition_of(id) == partition) {
        if sizes.last().is_some_and(|&(hosts, _)| hosts >= MIN_HOSTS_IN_GROUP) {
            sizes.push((0, 0));
        }
        let number = sizes.len() - 1;
        let hosts = group.iter().filter(|&&id| topology.is_host(id)).count();
        sizes[number].0 += hosts;
        sizes[number].1 += group.len() - hosts;
        group_of.extend(group.into_iter().map(|id| (id, number)));
    }
    nodes.sort_by_cached_key(|&(id, _)| {
        (lp_of(id, fabric), group_of.get(&id).copied(), topology.domain_of(id), id)
    });
    let (mut host, mut leaf) = (0, nodes.partition_point(|it| lp_of(it.0, fabric) < LEAF_LP));
    let place = |(hosts, leaves)| {
        host += hosts;
        leaf += leaves;
        EdgeGroup { hosts: host - hosts..host, leaves: leaf - leaves..leaf }
    };
    sizes.into_iter().map(place).collect()
}

/// Returns, for each of the arranged `hosts`, the indices of those that share its scale-up domain. The
/// range is empty for a host that shares it with none of them. A fabric without domains needs no list.
pub(super) fn domains(fabric: &Fabric, hosts: &[NodeId]) -> Vec<Range<u32>> {
    if fabric.topology.scale_up().is_none() {
        return Vec::new();
    }
    let mut ranges = Vec::with_capacity(hosts.len());
    for domain in hosts.chunk_by(|&a, &b| fabric.topology.share_domain(a, b)) {
        let (start, end) = (ranges.len(), ranges.len() + domain.len());
        ranges.resize(end, if domain.len() > 1 { start as u32..end as u32 } else { 0..0 });
    }
    ranges
}
