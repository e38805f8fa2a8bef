//! What a scheduler does at a barrier, while none of its nodes is running: reporting, checking
//! invariants, taking snapshots, giving up its nodes and ending the run.

use fabric_model::CheckDepth;
use fabric_model::units::Time;

use super::{NodeSlot, Scheduler};
use crate::barrier::EPOCH;
use crate::barrier_report::BarrierReport;
use crate::heartbeat::beat;
use crate::initial_state::{InitialState, MigratingNode, Snapshot};
use crate::lookahead::HOST_LP;
use crate::violation::{Violation, catching_panics};

impl Scheduler<'_> {
    /// Returns this partition's report for the barrier at `now`, which takes the records produced
    /// since the last one.
    pub fn report(&mut self, now: Time) -> BarrierReport {
        let hosts = self.slots.get_mut(self.lps[HOST_LP].indices.clone()).unwrap_or_default();
        if let Some(host) = self.fabric.metered_host
            && now.elapsed().as_picos().is_multiple_of(EPOCH.as_picos())
            && let Ok(index) = hosts.binary_search_by_key(&host, |slot| slot.node.id())
        {
            hosts[index].node.read_meter(self.fabric, now, EPOCH, &mut self.outbox);
        }
        self.update_progress();
        let records = std::mem::take(&mut self.outbox.records);
        BarrierReport {
            progress: self.progress,
            next_event: self.next_event(),
            records: Vec::from_iter((!records.is_empty()).then_some(records)),
            snapshots: Vec::new(),
            violation: self.violation.clone(),
        }
    }

    /// Checks the invariants of the nodes that have run since the last barrier, and updates their
    /// progress counters. The other nodes cannot have changed, so a quiet epoch costs little.
    fn update_progress(&mut self) {
        let mut indices = std::mem::take(&mut self.changed);
        self.for_each_node(&indices, |scheduler, position| {
            let index = indices[position];
            let (slot, last) = (&mut scheduler.slots[index], &mut scheduler.node_progress[index]);
            slot.node.check_invariants(scheduler.fabric, CheckDepth::Counters)?;
            let progress = slot.node.progress(scheduler.fabric);
            scheduler.progress = scheduler.progress + progress - std::mem::replace(last, progress);
            slot.is_unchanged = true;
            beat(scheduler.heartbeat);
            Ok(())
        });
        indices.clear();
        self.changed = indices;
    }

    /// Returns a report with a snapshot of every node. Every arrival that other partitions have
    /// sent must already have been accepted, or the snapshots would lack it.
    pub fn save(&self) -> BarrierReport {
        let snapshot = |(index, NodeSlot { node, far_future, .. }): (usize, &NodeSlot)| {
            beat(self.heartbeat);
            Snapshot::of(node, self.inboxes[index].iter().chain(far_future.iter()))
        };
        let snapshots = self.slots.iter().enumerate().map(snapshot).collect();
        BarrierReport { snapshots, ..BarrierReport::empty() }
    }

    /// Takes the scheduler apart, and returns its nodes with their pending arrivals so that they
    /// can be repartitioned.
    pub fn into_nodes(mut self) -> Vec<MigratingNode> {
        let leave = |(index, NodeSlot { node, mut far_future, events, .. })| {
            let mut arrivals = std::mem::take(&mut self.inboxes[index]);
            far_future.restore(&mut arrivals, Time::NEVER);
            MigratingNode { id: node.id(), state: InitialState::Moved(node, arrivals), events }
        };
        self.slots.into_iter().enumerate().map(leave).collect()
    }

    /// Ends the run at `now`: checks every node's invariants in full, has it record its totals, and
    /// returns the final report. The scheduler has no nodes afterwards.
    pub fn finish(&mut self, now: Time) -> BarrierReport {
        self.update_progress();
        for NodeSlot { mut node, .. } in self.slots.drain(..) {
            let id = node.id();
            let outcome = catching_panics(|| {
                node.check_invariants(self.fabric, CheckDepth::Full)?;
                node.finish(self.fabric, now, &mut self.outbox);
                Ok(())
            });
            let violation = outcome.err().map(|problem| Box::new(Violation { node: id, problem }));
            Violation::keep_least(&mut self.violation, violation);
            beat(self.heartbeat);
        }
        self.report(now)
    }
}
