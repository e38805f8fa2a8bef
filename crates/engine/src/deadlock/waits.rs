//! What the paused queues of a copy wait for, and which of the run's cycles is to blame if it has locked.

use std::collections::{BTreeMap, BTreeSet};

use fabric_model::record::{Blockage, PausedPort};
use fabric_model::topology::Topology;
use fabric_model::units::Time;

use super::cycles::{Cycle, PauseId};
use crate::error::Error;
use crate::executor::Executor;
use crate::wait_for::{Queue, WaitForGraph};

/// The wait-for graph of a copy at one barrier.
#[derive(Default)]
pub(super) struct Waits {
    graph: WaitForGraph,
    /// When the pause of each queue that another waits for began.
    paused_since: BTreeMap<Queue, Time>,
}

impl Waits {
    pub fn of(executor: &mut dyn Executor, topology: &Topology) -> Result<Self, Error> {
        let mut waits = Self::default();
        for snapshot in executor.save()?.iter().filter(|it| !topology.is_host(it.node)) {
            for Blockage { ingress, egress } in snapshot.decode().0.blockages() {
                let queue = (snapshot.node, egress.port, egress.priority);
                waits.graph.add(ingress, queue, topology);
                waits.paused_since.insert(queue, egress.since);
            }
        }
        Ok(waits)
    }

    pub fn has_cycle(&self) -> bool {
        self.graph.find_cycle().is_some()
    }

    /// Returns a cycle of the copy that the run itself has avoided, by what its watchdog did `at` that
    /// time. The run has no such pauses, so they are given that time too.
    pub fn averted_cycle(&self, at: Time) -> Option<Cycle> {
        let queues = self.graph.find_cycle()?;
        let ports = queues.iter().map(|&(node, port, _)| PausedPort { node, port, since: at });
        Some(Cycle { at, priority: queues[0].2, ports: ports.collect(), report: None })
    }

    /// Returns the index of the one of the run's `cycles` that is to be reported for this deadlock. The
    /// copy began at the first of them. The `reported` pauses are part of earlier deadlocks.
    pub fn blame(&self, cycles: &mut [Cycle], reported: &BTreeSet<PauseId>) -> usize {
        let first = &mut cycles[0];
        // The first cycle may be one that passes, or a wrong guess between parallel links, beside one that
        // was locked from the start of the copy.
        if !self.graph.has_cycle_of(&first.queues())
            && let Some(queues) = self.cycle_since_before(first.at, reported)
        {
            let paused = |queue @ &(node, port, _): &Queue| PausedPort {
                node,
                port,
                since: self.paused_since[queue],
            };
            first.priority = queues[0].2;
            first.ports = queues.iter().map(paused).collect();
            return 0;
        }
        // The copy may have locked only later, in a cycle that the run has had too.
        cycles.iter().position(|it| self.graph.has_cycle_of(&it.queues())).unwrap_or(0)
    }

    /// Returns a cycle whose pauses all began before `time`, and have not been `reported`.
    fn cycle_since_before(&self, time: Time, reported: &BTreeSet<PauseId>) -> Option<Vec<Queue>> {
        let mut graph = self.graph.clone();
        graph.retain(|queue @ (node, port, priority)| {
            let since = self.paused_since.get(&queue);
            since.is_some_and(|&it| it < time && !reported.contains(&(node, port, priority, it)))
        });
        graph.find_cycle()
    }
}
