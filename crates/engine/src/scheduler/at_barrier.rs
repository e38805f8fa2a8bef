//! What a scheduler does at a barrier, while none of its nodes is running: reporting, checking
//! invariants, taking snapshots, giving up its nodes and ending the run.

use fabric_model::inboxes::InboxEntry;
use fabric_model::units::Time;
use fabric_model::{CheckDepth, Node};
use serde::ser::{Serialize, SerializeSeq, Serializer};

use super::arrival_heap::ArrivalHeap;
use super::{NodeSlot, Scheduler};
use crate::barrier::EPOCH;
use crate::barrier_report::BarrierReport;
use crate::checkpoint::StateSender;
use crate::heartbeat::beat;
use crate::initial_state::{InitialState, MigratingNode, Snapshot};
use crate::violation::{Violation, catching_panics};

/// The arrivals that are on their way to one node. They are serialised as a list of them would be.
struct PendingArrivals<'a> {
    inbox: &'a [InboxEntry],
    /// The time from which those in the `inbox` count.
    base: Time,
    heap: &'a ArrivalHeap,
}

impl Serialize for PendingArrivals<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut list =
            serializer.serialize_seq(Some(self.inbox.len() + self.heap.iter().count()))?;
        self.inbox.iter().try_for_each(|it| list.serialize_element(&it.to_arrival(self.base)))?;
        self.heap.iter().try_for_each(|it| list.serialize_element(it))?;
        list.end()
    }
}

impl Scheduler<'_> {
    /// Returns this partition's report for the barrier at `now`, which takes the records produced
    /// since the last one.
    pub fn report(&mut self, now: Time) -> BarrierReport {
        if let Some(host) = self.fabric.metered_host
            && now.elapsed().as_picos().is_multiple_of(EPOCH.as_picos())
            && let Some(slot) = self.slots.get_mut(self.outbox.inboxes.number_of(host))
        {
            slot.node.read_meter(self.fabric, now, EPOCH, &mut self.outbox);
        }
        self.update_progress();
        self.outbox.record_tally();
        // The next epoch will have about as many records, and growing a list to that size would copy them.
        let next = Vec::with_capacity(self.outbox.records.len() * 9 / 8);
        let records = std::mem::replace(&mut self.outbox.records, next);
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
        for index in indices.drain(..) {
            let (slot, last) = (&mut self.slots[index], &mut self.node_progress[index]);
            slot.is_unchanged = true;
            let outcome = catching_panics(|| {
                slot.node.check_invariants(self.fabric, CheckDepth::Counters)?;
                let progress = slot.node.progress(self.fabric);
                self.progress = self.progress + progress - std::mem::replace(last, progress);
                Ok(())
            });
            if let Err(problem) = outcome {
                self.fail(index, problem);
            }
            beat(self.heartbeat);
        }
        self.changed = indices;
    }

    /// Returns a report with a snapshot of every node. Every arrival that other partitions have
    /// sent must already have been accepted, or the snapshots would lack it.
    pub fn save(&self) -> BarrierReport {
        let snapshots =
            self.nodes_with_arrivals().map(|(node, it)| Snapshot::of(node, it)).collect();
        BarrierReport { snapshots, ..BarrierReport::empty() }
    }

    /// Encodes the same snapshots into `out`, without holding any of them.
    pub fn save_to(&self, out: &mut StateSender) {
        self.nodes_with_arrivals().for_each(|(node, it)| Snapshot::encode(node, it, out));
    }

    fn nodes_with_arrivals(&self) -> impl Iterator<Item = (&Node, PendingArrivals<'_>)> {
        self.slots.iter().enumerate().map(|(index, NodeSlot { node, heap, .. })| {
            beat(self.heartbeat);
            let inboxes = &self.outbox.inboxes;
            (node, PendingArrivals { inbox: &inboxes[index].entries, base: inboxes.base(), heap })
        })
    }

    /// Takes the scheduler apart, and returns its nodes with their pending arrivals so that they
    /// can be repartitioned.
    pub fn into_nodes(mut self) -> Vec<MigratingNode> {
        let leave = |(index, NodeSlot { node, heap, events, .. })| {
            let base = self.outbox.inboxes.base();
            let packets = self.outbox.inboxes[index].entries.drain(..);
            let arrivals = packets.map(|it| it.into_arrival(base)).chain(heap.into_arrivals());
            let (id, events) = (node.id(), u64::from(events));
            MigratingNode { id, state: InitialState::Moved(node, arrivals.collect()), events }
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
