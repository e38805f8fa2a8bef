//! Decides whether the tiers take turns, or all run in every step.
//!
//! Tiers that take turns get windows of twice the lookahead, which makes for the least work. But a step lasts as long as
//! its longest task, so a few busy leaves then leave most threads idle in every other step. If all tiers run in each
//! step, with half the windows, those leaves run beside the hosts. See `journal/1321-tiers-side-by-side.md`.

use fabric_model::topology::{Tier, Topology};

use crate::partitioning::Partitioning;

/// The work is this many times as great if all tiers run in every step.
const COST_OF_HALF_WINDOWS: f64 = 1.1;
/// A change must promise this gain, because partitions move to other threads with it.
const LEAST_GAIN: f64 = 1.05;

/// The tiers that a step is for, if they take turns.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Turn {
    HostsAndSpines,
    LeavesAndCores,
}

/// Which partitions run in which steps.
pub(super) struct Turns {
    /// The turn of each partition.
    of_partition: Vec<Turn>,
    /// Whether every host is with its leaves, and so runs only when they need it.
    pub are_hosts_local: bool,
    /// Whether the tiers take turns now.
    pub are_taken: bool,
    may_change: bool,
}

impl Turns {
    pub fn new(partitioning: &Partitioning, topology: &Topology) -> Self {
        let are_hosts_local = partitioning.keeps_hosts_local(topology);
        let mut of_partition = vec![Turn::HostsAndSpines; partitioning.partitions()];
        for node in topology.nodes() {
            of_partition[partitioning.partition_of(node)] = match topology.tier(node) {
                Tier::Host if are_hosts_local => Turn::LeavesAndCores,
                Tier::Host | Tier::Spine => Turn::HostsAndSpines,
                Tier::Leaf | Tier::Core => Turn::LeavesAndCores,
            };
        }
        // The hosts of a domain that is cut can advance only by its latency in a step, so they must run in each.
        let are_taken = !partitioning.cuts_a_domain(topology);
        Self { of_partition, are_hosts_local, are_taken, may_change: are_taken && !are_hosts_local }
    }

    /// Returns whether `partition` may run in a step that has this `turn`.
    pub fn includes(&self, partition: usize, turn: Turn) -> bool {
        !self.are_taken || self.of_partition[partition] == turn
    }

    /// Chooses whichever would have been quicker for the recent `work` of each partition, on so many `threads`.
    pub fn reconsider(&mut self, work: &[u64], threads: usize) {
        let time_for = |turn: Option<Turn>| {
            let tasks = work
                .iter()
                .zip(&self.of_partition)
                .filter(|it| turn.is_none_or(|turn| *it.1 == turn));
            let (sum, longest) =
                tasks.fold((0, 0), |(sum, longest), (&it, _)| (sum + it, it.max(longest)));
            (sum / threads as u64).max(longest) as f64
        };
        let in_turns = time_for(Some(Turn::HostsAndSpines)) + time_for(Some(Turn::LeavesAndCores));
        let together = time_for(None) * COST_OF_HALF_WINDOWS;
        let (present, other) =
            if self.are_taken { (in_turns, together) } else { (together, in_turns) };
        self.are_taken ^= self.may_change && other * LEAST_GAIN < present;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tiers_run_side_by_side_only_while_a_long_task_would_leave_threads_idle() {
        let of_partition = [[Turn::HostsAndSpines; 4], [Turn::LeavesAndCores; 4]].concat();
        let mut turns =
            Turns { of_partition, are_hosts_local: false, are_taken: true, may_change: true };
        for (leaves, are_taken) in
            [([5, 5, 5, 5], true), ([20, 0, 0, 0], false), ([5, 5, 5, 5], true)]
        {
            turns.reconsider(&[[10; 4], leaves].concat(), 4);
            assert_eq!(
                (turns.are_taken, turns.includes(4, Turn::HostsAndSpines)),
                (are_taken, !are_taken)
            );
        }
    }
}
