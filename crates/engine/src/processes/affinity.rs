//! Keeps the processes of a rack on the same few cores.
//!
//! A leaf and its NICs wake each other a million times, for microseconds each. Left to itself, Linux
//! moves them all over the machine, and little that they share is ever in the cache.

use std::process::Child;

use fabric_model::ids::NodeId;
use fabric_model::topology::{Tier, Topology};
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::partitioning::Partitioning;

/// With two, a process can still avoid a core that some other program keeps busy.
const CORES_PER_GROUP: usize = 2;

pub(super) struct RackAffinity {
    cores: Vec<usize>,
    racks: Partitioning,
}

impl RackAffinity {
    /// `None` unless every node has a process, and there are enough racks to keep all cores busy.
    pub fn plan(topology: &Topology, processes: usize) -> Option<Self> {
        let allowed = sched_getaffinity(None).ok()?;
        let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)));
        let leaves = topology.nodes().filter(|&node| topology.tier(node) == Tier::Leaf);
        let groups = cores.len() / CORES_PER_GROUP;
        let is_worthwhile = processes == topology.node_count() && leaves.count() >= groups;
        is_worthwhile.then(|| Self { cores, racks: Partitioning::by_rack(topology, groups) })
    }

    /// If the system refuses, that costs only time.
    pub fn assign(&self, node: NodeId, process: &Child) {
        let first_core = |group| group * self.cores.len() / self.racks.partitions();
        let (group, mut cores) = (self.racks.partition_of(node), CpuSet::new());
        self.cores[first_core(group)..first_core(group + 1)].iter().for_each(|&it| cores.set(it));
        _ = sched_setaffinity(Some(Pid::from_child(process)), &cores);
    }
}
