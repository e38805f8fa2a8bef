//! Sets CPU affinity so that the subprocesses of one rack stay on the same few cores.
//!
//! A leaf and its NICs wake each other a million times in a run, for a few microseconds each time.
//! Without affinity, Linux moves them all over the machine, and the data that they exchange is
//! rarely in the cache.

use std::process::Child;

use fabric_model::ids::NodeId;
use fabric_model::topology::{Tier, Topology};
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::partitioning::Partitioning;

/// Each rack is confined to a group of about this many cores. With two, a subprocess can still
/// avoid a core that another program keeps busy.
const CORES_PER_GROUP: usize = 2;

/// An assignment of racks to groups of cores.
pub(super) struct RackAffinity {
    /// The cores that this process may use.
    cores: Vec<usize>,
    /// The group of each node, expressed as a partitioning with one partition for each group.
    racks: Partitioning,
}

impl RackAffinity {
    /// Assigns the racks to groups of cores. Returns `None` unless every node has its own
    /// subprocess and there are enough racks to keep all the groups busy.
    pub fn plan(topology: &Topology, processes: usize) -> Option<Self> {
        let allowed = sched_getaffinity(None).ok()?;
        let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)));
        let leaves = topology.nodes().filter(|&node| topology.tier(node) == Tier::Leaf);
        let groups = cores.len() / CORES_PER_GROUP;
        let is_worthwhile = processes == topology.node_count() && leaves.count() >= groups;
        is_worthwhile.then(|| Self { cores, racks: Partitioning::by_rack(topology, groups) })
    }

    /// Confines the `process` that runs `node` to the cores of its rack. A failure is ignored,
    /// because it costs only speed.
    pub fn assign(&self, node: NodeId, process: &Child) {
        let first_core = |group| group * self.cores.len() / self.racks.partitions();
        let (group, mut cores) = (self.racks.partition_of(node), CpuSet::new());
        self.cores[first_core(group)..first_core(group + 1)].iter().for_each(|&it| cores.set(it));
        _ = sched_setaffinity(Some(Pid::from_child(process)), &cores);
    }
}
