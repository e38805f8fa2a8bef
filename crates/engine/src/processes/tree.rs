//! Who talks to whom.
//!
//! Two processes share a socket if a link joins their nodes. Some of those sockets form a tree,
//! down which each window is announced and up which the time of the next event is gathered. A
//! NIC's only socket is on the tree, so its packets ride with those messages, and while it has
//! nothing to do it is left asleep.

use std::collections::{BTreeSet, VecDeque};

use fabric_model::Fabric;
use serde::{Deserialize, Serialize};

use crate::partitioning::Partitioning;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Tree {
    /// Every part, each after its parent. The first is the root.
    pub top_down: Vec<usize>,
    pub parents: Vec<Option<usize>>,
    /// For each part, its neighbours that are neither its parent nor its children.
    pub siblings: Vec<Vec<usize>>,
    /// For each part, whether it or one below it has siblings, and so is needed in every window
    /// in which packets go by their links.
    pub is_always_needed: Vec<bool>,
    /// For each part, whether it or one below it has a meter to read at every stop.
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

        // Top switches have the highest ids, and starting from one keeps the tree shallow.
        let (mut top_down, mut parents) = (Vec::<usize>::new(), vec![None; partitions]);
        let mut is_reached = vec![false; partitions];
        for start in (0..partitions).rev() {
            if std::mem::replace(&mut is_reached[start], true) {
                continue;
            }
            // An island hangs on the root by a socket that stands for no link.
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

    /// Its parent, children and siblings.
    pub fn neighbours(&self, partition: usize) -> BTreeSet<usize> {
        let siblings = self.siblings[partition].iter().copied();
        self.children(partition).chain(siblings).chain(self.parents[partition]).collect()
    }

    /// Whether its parent is its only neighbour.
    pub fn is_terminal(&self, partition: usize) -> bool {
        self.siblings[partition].is_empty() && self.children(partition).next().is_none()
    }

    /// Whether it is an odd or an even number of steps from the root.
    pub fn parity(&self, partition: usize) -> usize {
        std::iter::successors(self.parents[partition], |&below| self.parents[below]).count() % 2
    }

    /// Whether all neighbours differ in parity, as the tiers of a Clos do.
    pub fn is_bipartite(&self) -> bool {
        let mut partitions = self.siblings.iter().enumerate();
        partitions.all(|(partition, all)| {
            all.iter().all(|&other| self.parity(other) != self.parity(partition))
        })
    }

    /// The child of `part` that `target` is, or is below.
    pub fn child_towards(&self, partition: usize, target: usize) -> Option<usize> {
        let mut ancestors = std::iter::successors(Some(target), |&below| self.parents[below]);
        ancestors.find(|&below| self.parents[below] == Some(partition))
    }
}
