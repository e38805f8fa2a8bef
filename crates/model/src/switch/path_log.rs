//! Records which ports each QP's data took at this switch, in runs whose paths cannot be computed
//! afterwards from the ECMP hash.
//!
//! The log holds one entry for each QP and pair of ports, and turns all its entries into records
//! when the first packet of the next [`crate::record::PathUse::INTERVAL`] comes. It sets no timer and draws no
//! random number, so it cannot change what the switch does.

mod table;

use std::hint::select_unpredictable;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::Switch;
use super::port_priority_table::QueueId;
use crate::context::Context;
use crate::descriptor::Descriptor;
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId, PrioritySet};
use crate::packet::QpProbe;
use crate::record::{Event, PathRecords};
use crate::units::{Bytes, Duration, Time};
use table::PathTable;
pub(super) use table::{Notes, Visit};

/// The least time between two occasions on which all the packets of one queue are logged.
const MIN_WHOLE_QUEUE_SPACING: Duration = Duration::from_millis(10);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct PathLog {
    /// A packet is logged if it finds this much in its queue, or meets a pause.
    least_depth: Bytes,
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
        Some(Box::new(Self {
            least_depth: match scope {
                PathRecords::All => Bytes::ZERO,
                PathRecords::Congested => fabric.settings.records.queue_floor,
            },
            // A sprayed QP uses most ports of a switch, and an entry for each would be about one for
            // each packet. So neighbouring ports then share an entry.
            table: PathTable::new(scope == PathRecords::Congested),
            whole_queue_logged_at: FxHashMap::default(),
            unlogged: vec![PrioritySet::EMPTY; ports.len()],
        }))
    }

    /// Whether the log's tables fit a switch with this many `ports`.
    pub fn fits(&self, ports: usize) -> bool {
        self.unlogged.len() == ports && self.table.fits(ports)
    }

    /// Whether to log a packet that meets no pause, and finds this `depth` in its `queue`. It `shows_path` if the log
    /// has such packets at all.
    #[inline(always)]
    pub fn wants(&mut self, (egress, priority): QueueId, depth: Bytes, shows_path: bool) -> bool {
        if depth >= self.least_depth {
            return shows_path;
        }
        let (unlogged, only) = (&mut self.unlogged[egress.index()], PrioritySet::only(priority));
        *unlogged = unlogged.or(select_unpredictable(shows_path, only, PrioritySet::EMPTY));
        false
    }

    /// Logs a `visit` that begins now.
    fn add(&mut self, visit: Visit, cx: &mut Context<'_>) {
        if self.table.has_expired(cx.now) {
            self.flush(cx);
        }
        self.table.add(visit, cx.now);
    }

    /// Does as [`Self::add`] more quickly, for a caller that then has the log [take the notes](Self::take_notes).
    #[inline(always)]
    pub fn note(&mut self, visit: Visit, notes: &mut Notes, cx: &mut Context<'_>) {
        if self.table.has_expired(cx.now) {
            std::hint::cold_path();
            self.take_notes(notes);
            self.flush(cx);
        }
        self.table.note(visit, cx.now, notes);
    }

    #[inline(always)]
    pub fn take_notes(&mut self, notes: &mut Notes) {
        self.table.take_notes(notes);
    }

    /// Turns every entry into a record.
    #[cold]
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
        packet: &Descriptor,
        ports @ (ingress, egress): (PortId, PortId),
        cx: &mut Context<'_>,
    ) {
        let Some(log) = self.path_log.as_mut().filter(|_| shows_path(packet)) else { return };
        let (header, link) = (packet.header, &self.ports[egress.index()]);
        let queue @ (_, priority) = (egress, header.priority());
        let depth = self.queues.bytes(queue);
        if link.is_blocked(priority)
            || self.ports[ingress.index()].is_pausing(priority)
            || log.wants(queue, depth, true)
        {
            let (wait, bytes) =
                (link.nominal_time_for(depth), cx.fabric.settings.packet.on_wire(header.frame()));
            log.add(Visit { connection: header.connection(), ports, wait, bytes }, cx);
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
            if shows_path(&queued.packet) {
                let (connection, ports) =
                    (queued.packet.header.connection(), (queued.ingress, egress));
                log.add(Visit { connection, ports, wait: Duration::ZERO, bytes: Bytes::ZERO }, cx);
            }
        }
    }
}

/// Returns whether `packet` shows a path of its QP's data. A path probe tries a path that the data
/// may never take.
#[inline(always)]
fn shows_path(packet: &Descriptor) -> bool {
    let tries_path = || matches!(packet.probe(), Some(QpProbe::Path | QpProbe::Plane));
    packet.header.is_data() && !(packet.header.is_special() && tries_path())
}
