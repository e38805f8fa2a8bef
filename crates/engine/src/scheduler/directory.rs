//! Tells in which partition each node is, and where it is among that partition's nodes.

use std::sync::Arc;

use fabric_model::ids::NodeId;
use fabric_model::inboxes::Inboxes;

use crate::partitioning::Partitioning;

/// The place of every node. The schedulers of one process share it, so it is in each core's cache only once.
#[derive(Clone)]
pub(crate) struct Directory {
    /// By node id: the node's partition, above its index there.
    places: Arc<[u32]>,
    index_bits: u32,
}

impl Directory {
    /// Returns a directory that has the indices of the nodes of some `partitions`, each of which lists them in order.
    pub fn new(
        partitioning: &Partitioning,
        partitions: impl Iterator<Item = impl Iterator<Item = NodeId>>,
    ) -> Self {
        let mut sizes = vec![0_usize; partitioning.partitions()];
        partitioning.by_node().for_each(|partition| sizes[partition] += 1);
        let index_bits =
            sizes.into_iter().fold(Inboxes::BLOCK, usize::max).next_power_of_two().ilog2();
        let first_place =
            |it: usize| u32::try_from(it << index_bits).expect("partitions are alike in size");
        let mut places = Vec::from_iter(partitioning.by_node().map(first_place));
        for nodes in partitions {
            (0..).zip(nodes).for_each(|(index, node)| places[node.index()] |= index);
        }
        Self { places: places.into(), index_bits }
    }

    #[inline(always)]
    pub fn partition_of(&self, node: NodeId) -> usize {
        (self.places[node.index()] >> self.index_bits) as usize
    }

    /// Returns empty inboxes for a `partition` that has so many `nodes`.
    pub(super) fn inboxes(&self, partition: usize, nodes: usize) -> Inboxes {
        let first = (partition as u32) << self.index_bits;
        Inboxes::new(Arc::clone(&self.places), first..first + nodes as u32)
    }
}
