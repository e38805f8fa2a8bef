//! Records which ports each QP's data took at this switch, in runs whose paths cannot be computed
//! afterwards from the ECMP hash.
//!
//! The log holds one entry for each QP and pair of ports, and turns all its entries into records
//! when the first packet of the next [`crate::record::PathUse::INTERVAL`] comes. It sets no timer and draws no
//! random number, so it cannot change what the switch does.

mod table;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::Switch;
use super::port_priority_table::QueueId;
use crate::context::Context;
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId, PrioritySet};
use crate::packet::{Kind, Packet, QpProbe};
use crate::record::{Event, PathRecords};
use crate::units::{Bytes, Duration, Time};
use table::PathTable;

/// The least time between two occasions on which all the packets of one queue are logged.
const MIN_WHOLE_QUEUE_SPACING: Duration = Duration::from_millis(10);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct PathLog {
    scope: PathRecords,
    table: PathTable,
    /// For each queue that has been paused, when all its packets were last logged.
    whole_queue_logged_at: FxHashMap<QueueId, Time>,
    /// For each port, the priorities whose queues may hold packets that were not logged.
    unlogged: Vec<PrioritySet>,
}

impl PathLog {
    /// Returns a log for switch `id`, if the run needs one.
    pub fn new(fabric: &Fabric, id: NodeId) -> Option<Box<Self>> {
        let scope = fabric.path_records()?;
        let ports = fabric.topology.ports(id);
        let byte_times = ports.iter().map(|port| port.cable.rate.byte_time());
        Some(Box::new(Self {
            scope,
            // A sprayed QP uses most ports of a switch, and an entry for each would be about one for
            // each packet. So neighbouring ports then share an entry.
            table: PathTable::new(scope == PathRecords::Congested, byte_times.collect()),
            whole_queue_logged_at: FxHashMap::default(),
            unlogged: vec![PrioritySet::EMPTY; ports.len()],
        }))
    }

    /// Whether the log's tables fit a switch with this many `ports`.
    pub fn fits(&self, ports: usize) -> bool {
        self.unlogged.len() == ports && self.table.fits(ports)
    }

    /// Notes that `packet` is now at its egress port, behind this `depth`. `bytes` is zero unless the
    /// packet has just arrived.
    #[inline(always)]
    fn note(
        &mut self,
        packet: &Packet,
        ports: (PortId, PortId),
        depth: Bytes,
        bytes: Bytes,
        cx: &mut Context<'_>,
    ) {
        if self.table.has_expired(cx.now) {
            std::hint::cold_path();
            self.flush(cx);
        }
        self.table.note((packet.src, packet.qp, packet.priority), ports, (cx.now, depth), bytes);
    }

    /// Turns every entry into a record.
    #[inline(never)]
    pub fn flush(&mut self, cx: &mut Context<'_>) {
        self.table.restart(cx.now).for_each(|used| cx.record(Event::PathUsed(used)));
    }
}

impl Switch {
    /// Logs a packet that has just been routed to `egress`, if the log's scope includes it.
    #[inline(always)]
    pub(super) fn log_path(
        &mut self,
        packet: &Packet,
        (ingress, egress): (PortId, PortId),
        cx: &mut Context<'_>,
    ) {
        let Some(log) = self.path_log.as_mut().filter(|_| is_logged(packet)) else {
            return;
        };
        let (priority, settings) = (packet.priority, &cx.fabric.settings);
        let (link, depth) = (&self.ports[egress.index()], self.queues.bytes((egress, priority)));
        let is_wanted = log.scope == PathRecords::All
            || depth >= settings.records.queue_floor
            || link.is_blocked(priority)
            || self.ports[ingress.index()].is_pausing(priority);
        if is_wanted {
            log.note(packet, (ingress, egress), depth, settings.packet.on_wire(packet.frame()), cx);
        } else {
            log.unlogged[egress.index()].insert(priority);
        }
    }

    /// Logs packets that wait in `queue`, if it is paused. The switch calls this at each PFC timer
    /// of the queue, and so at least when a pause begins and when it is refreshed.
    ///
    /// What is logged as a packet arrives shows the first pause that it meets, unless the queue was
    /// then too shallow to log it. Such packets are at the head, and are logged as a pause begins.
    /// A packet may also stay for later pauses. Logging the whole queue for every pause would cost
    /// several times as much as the simulation, so that is done only now and then.
    #[cold]
    #[inline(never)]
    pub(super) fn log_paused_queue(&mut self, queue: QueueId, cx: &mut Context<'_>) {
        let (egress, priority) = queue;
        let Some(log) = &mut self.path_log else { return };
        let Some(since) = self.ports[egress.index()].paused_since(priority) else { return };
        let is_due = |&last: &Time| last < since && last + MIN_WHOLE_QUEUE_SPACING <= cx.now;
        let limit = if log.whole_queue_logged_at.get(&queue).is_none_or(is_due) {
            log.whole_queue_logged_at.insert(queue, cx.now);
            Bytes::MAX_INPUT
        } else if log.unlogged[egress.index()].contains(priority) {
            cx.fabric.settings.records.queue_floor
        } else {
            return;
        };
        log.unlogged[egress.index()].remove(priority);
        let mut ahead = Bytes::ZERO;
        for queued in self.queues.iter(queue) {
            if ahead >= limit {
                break;
            }
            ahead += queued.size(cx.fabric.switch_settings(cx.node));
            if is_logged(&queued.packet) {
                log.note(&queued.packet, (queued.ingress, egress), Bytes::ZERO, Bytes::ZERO, cx);
            }
        }
    }
}

/// Returns whether `packet` shows a path of its QP's data. A path probe tries a path that the data
/// may never take.
fn is_logged(packet: &Packet) -> bool {
    packet.kind == Kind::Data
        && (packet.ends_message || !matches!(packet.probe(), Some(QpProbe::Path | QpProbe::Plane)))
}
