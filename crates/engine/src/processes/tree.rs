//! The graph of the subprocesses, and a spanning tree over it.
//!
//! Two subprocesses are neighbours if a link joins their nodes. The end of each window is broadcast
//! down the tree, and the time of the next event is reduced up it. A NIC's only neighbour is its
//! parent, so its packets travel inside those same messages, and it is not woken while it has no
//! event. Neighbours that are not joined by an edge of the tree are called *siblings*.

use std::collections::{BTreeSet, VecDeque};

use fabric_model::Fabric;
use serde::{Deserialize, Serialize};

use crate::partitioning::Partitioning;

/// A breadth-first spanning tree of the partitions.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Tree {
    /// All the partitions, each after its parent. The first is the root.
    pub top_down: Vec<usize>,
    pub parents: Vec<Option<usize>>,
    /// For each partition, its neighbours that are neither its parent nor its children.
    pub siblings: Vec<Vec<usize>>,
    /// For each partition, whether any partition in its subtree has siblings. Siblings exchange a
    /// message in every window in which packets follow their links, so such a subtree can never be
    /// skipped then.
    pub is_always_needed: Vec<bool>,
    /// For each partition, whether its subtree contains the metered host, whose meter must be read
    /// at every barrier.
    pub is_metered: Vec<bool>,
}

impl Tree {
    pub fn new(fabric: &Fabric, partitioning: &Partitioning) -> Self {
        let (topology, partitions) = (&fabric.topology, partitioning.partitions());
        let mut neighbours = vec![BTreeSet::new(); partitions];
        for node in topology.nodes() {
            let partition = partitioning.partition_of(node);
            let peers =
                topology.ports(node).iter().map(|port| partitioning.partition_of(port.peer));
            neighbours[partition].extend(peers.filter(|&peer| peer != partition));
        }

        // The top switches have the highest ids, and starting from one of them keeps the tree
        // shallow.
        let (mut top_down, mut parents) = (Vec::<usize>::new(), vec![None; partitions]);
        let mut is_reached = vec![false; partitions];
        for start in (0..partitions).rev() {
            if std::mem::replace(&mut is_reached[start], true) {
                continue;
            }
            // A disconnected part of the fabric is attached to the root by a socket that
            // corresponds to no link.
            parents[start] = top_down.first().copied();
            let mut frontier = VecDeque::from([start]);
            while let Some(partition) = frontier.pop_front() {
                top_down.push(partition);
                for &next in &neighbours[partition] {
                    if !std::mem::replace(&mut is_reached[next], true) {
                        parents[next] = Some(partition);
                        frontier.push_back(next);
                    }
                }
            }
        }

        let off_tree = |(partition, neighbours): (usize, BTreeSet<usize>)| -> Vec<usize> {
            let is_sibling = |&peer: &usize| {
                parents[partition] != Some(peer) && parents[peer] != Some(partition)
            };
            neighbours.into_iter().filter(is_sibling).collect()
        };
        let siblings: Vec<_> = neighbours.into_iter().enumerate().map(off_tree).collect();
        let mut is_always_needed: Vec<_> = siblings.iter().map(|s| !s.is_empty()).collect();
        for &partition in top_down.iter().rev() {
            if let Some(parent) = parents[partition] {
                is_always_needed[parent] |= is_always_needed[partition];
            }
        }
        let mut is_metered = vec![false; partitions];
        let metered = fabric.metered_host.map(|host| partitioning.partition_of(host));
        std::iter::successors(metered, |&partition| parents[partition])
            .for_each(|it| is_metered[it] = true);
        Self { top_down, parents, siblings, is_always_needed, is_metered }
    }

    pub fn children(&self, partition: usize) -> impl Iterator<Item = usize> {
        (0..self.parents.len()).filter(move |&child| self.parents[child] == Some(partition))
    }

    /// Returns the parent, the children and the siblings of `partition`.
    pub fn neighbours(&self, partition: usize) -> BTreeSet<usize> {
        let siblings = self.siblings[partition].iter().copied();
        self.children(partition).chain(siblings).chain(self.parents[partition]).collect()
    }

    /// Returns whether `partition` has no neighbour other than its parent.
    pub fn is_terminal(&self, partition: usize) -> bool {
        self.siblings[partition].is_empty() && self.children(partition).next().is_none()
    }

    /// Returns the depth of `partition` in the tree, modulo 2.
    pub fn parity(&self, partition: usize) -> usize {
        std::iter::successors(self.parents[partition], |&below| self.parents[below]).count() % 2
    }

    /// Returns whether all neighbours differ in parity, as the tiers of a Clos do. Pairwise
    /// synchronisation needs this, so that neighbours can take turns.
    pub fn is_bipartite(&self) -> bool {
        let mut partitions = self.siblings.iter().enumerate();
        partitions.all(|(partition, all)| {
            all.iter().all(|&other| self.parity(other) != self.parity(partition))
        })
    }

    /// Returns the child of `partition` whose subtree contains `target`, if there is one.
    pub fn child_towards(&self, partition: usize, target: usize) -> Option<usize> {
        let mut ancestors = std::iter::successors(Some(target), |&below| self.parents[below]);
        ancestors.find(|&below| self.parents[below] == Some(partition))
    }
}
