//! Who talks to whom.
//!
//! Two processes share a socket if a link joins their nodes. Some of those sockets form a tree,
//! down which each window is announced and up which the time of the next event is gathered. A
//! NIC's only socket is on the tree, so its packets ride with those messages, and while it has
//! nothing to do it is left asleep.

use std::collections::{BTreeSet, VecDeque};

use fabric_model::Fabric;
use serde::{Deserialize, Serialize};

use crate::partition::Partition;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Tree {
    /// Every part, each after its parent. The first is the root.
    pub order: Vec<usize>,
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
    pub fn new(fabric: &Fabric, partition: &Partition) -> Self {
        let (topology, parts) = (&fabric.topology, partition.parts());
        let mut neighbours = vec![BTreeSet::new(); parts];
        for node in topology.nodes() {
            let part = partition.part_of(node);
            let peers = topology.ports(node).iter().map(|port| partition.part_of(port.peer));
            neighbours[part].extend(peers.filter(|&peer| peer != part));
        }

        // Top switches have the highest ids, and starting from one keeps the tree shallow.
        let (mut order, mut parents) = (Vec::<usize>::new(), vec![None; parts]);
        let mut is_reached = vec![false; parts];
        for start in (0..parts).rev() {
            if std::mem::replace(&mut is_reached[start], true) {
                continue;
            }
            // An island hangs on the root by a socket that stands for no link.
            parents[start] = order.first().copied();
            let mut frontier = VecDeque::from([start]);
            while let Some(part) = frontier.pop_front() {
                order.push(part);
                for &next in &neighbours[part] {
                    if !std::mem::replace(&mut is_reached[next], true) {
                        parents[next] = Some(part);
                        frontier.push_back(next);
                    }
                }
            }
        }

        let off_tree = |(part, neighbours): (usize, BTreeSet<usize>)| -> Vec<usize> {
            let is_sibling =
                |&peer: &usize| parents[part] != Some(peer) && parents[peer] != Some(part);
            neighbours.into_iter().filter(is_sibling).collect()
        };
        let siblings: Vec<_> = neighbours.into_iter().enumerate().map(off_tree).collect();
        let mut is_always_needed: Vec<_> = siblings.iter().map(|s| !s.is_empty()).collect();
        for &part in order.iter().rev() {
            if let Some(parent) = parents[part] {
                is_always_needed[parent] |= is_always_needed[part];
            }
        }
        let mut is_metered = vec![false; parts];
        let metered = fabric.metered_host.map(|host| partition.part_of(host));
        std::iter::successors(metered, |&part| parents[part]).for_each(|it| is_metered[it] = true);
        Self { order, parents, siblings, is_always_needed, is_metered }
    }

    pub fn children(&self, part: usize) -> impl Iterator<Item = usize> {
        (0..self.parents.len()).filter(move |&child| self.parents[child] == Some(part))
    }

    /// Its parent, children and siblings.
    pub fn neighbours(&self, part: usize) -> BTreeSet<usize> {
        let siblings = self.siblings[part].iter().copied();
        self.children(part).chain(siblings).chain(self.parents[part]).collect()
    }

    /// Whether its parent is its only neighbour.
    pub fn is_twig(&self, part: usize) -> bool {
        self.siblings[part].is_empty() && self.children(part).next().is_none()
    }

    /// Whether it is an odd or an even number of steps from the root.
    pub fn parity(&self, part: usize) -> usize {
        std::iter::successors(self.parents[part], |&below| self.parents[below]).count() % 2
    }

    /// Whether all neighbours differ in parity, as the tiers of a Clos do.
    pub fn alternates(&self) -> bool {
        let mut parts = self.siblings.iter().enumerate();
        parts.all(|(part, all)| all.iter().all(|&other| self.parity(other) != self.parity(part)))
    }

    /// The child of `part` that `target` is, or is below.
    pub fn child_towards(&self, part: usize, target: usize) -> Option<usize> {
        let mut ancestors = std::iter::successors(Some(target), |&below| self.parents[below]);
        ancestors.find(|&below| self.parents[below] == Some(part))
    }
}
