//! The wait-for graph of paused queues. A queue waits for the paused queues at the next switch that
//! hold packets from it.

use std::collections::{BTreeMap, BTreeSet};

use fabric_model::ids::{NodeId, PortId, Priority};
use fabric_model::topology::Topology;

/// A paused egress queue.
pub(crate) type Queue = (NodeId, PortId, Priority);

#[derive(Default, Clone)]
pub(crate) struct WaitForGraph {
    waits: BTreeMap<Queue, BTreeSet<Queue>>,
}

impl WaitForGraph {
    /// Adds that the `awaited` queue holds packets from its switch's `ingress` port, which has paused
    /// its peer.
    pub fn add(&mut self, ingress: PortId, awaited: Queue, topology: &Topology) {
        let (node, _, priority) = awaited;
        let upstream = topology.ports(node)[ingress.index()];
        let waiter = (upstream.peer, upstream.peer_port, priority);
        self.waits.entry(waiter).or_default().insert(awaited);
    }

    /// Removes the queues that are not `wanted`.
    pub fn retain(&mut self, wanted: impl Fn(Queue) -> bool) {
        self.waits.retain(|&queue, _| wanted(queue));
    }

    /// Returns whether each of these queues waits for the next, and the last for the first.
    pub fn has_cycle_of(&self, queues: &[Queue]) -> bool {
        let mut edges = queues.iter().zip(queues.iter().cycle().skip(1));
        edges.all(|(waiter, awaited)| self.waits.get(waiter).is_some_and(|it| it.contains(awaited)))
    }

    /// Returns the queues of one cycle, if there is any.
    pub fn find_cycle(&self) -> Option<Vec<Queue>> {
        // This is a depth-first search, which removes each queue that turns out to lead to no cycle.
        let (mut waits, mut trail) = (self.waits.clone(), Vec::new());
        loop {
            let Some(&last) = trail.last() else {
                trail.push(*waits.first_key_value()?.0);
                continue;
            };
            let Some(next) = waits.get_mut(&last).and_then(BTreeSet::pop_first) else {
                waits.remove(&last);
                trail.pop();
                continue;
            };
            match trail.iter().position(|&queue| queue == next) {
                Some(start) => return Some(trail.split_off(start)),
                None => trail.push(next),
            }
        }
    }
}
