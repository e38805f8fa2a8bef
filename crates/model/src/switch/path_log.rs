//! Records which ports each QP's data took at this switch, in runs whose paths cannot be computed
//! afterwards from the ECMP hash.
//!
//! The log holds one entry for each QP and pair of ports, and turns all its entries into records
//! when the first packet of the next [`PathUse::INTERVAL`] comes. It sets no timer and draws no
//! random number, so it cannot change what the switch does.
//!
//! Entries are seldom in the cache. So packets are noted in a short list first, and their entries are
//! updated together, which lets the misses overlap. `journal/331-the-cost-of-recording-paths.md` has the gain.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::Switch;
use super::port_priority_table::QueueId;
use crate::context::Context;
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId, Priority, PrioritySet, QpId};
use crate::packet::{Kind, Packet, QpProbe};
use crate::record::{Event, PathRecords, PathUse, PortGroup};
use crate::units::{ByteTime, Bytes, Duration, Time};

/// The least time between two occasions on which all the packets of one queue are logged.
const MIN_WHOLE_QUEUE_SPACING: Duration = Duration::from_millis(10);

/// How many packets are noted before their entries are updated.
const MAX_NOTES: usize = 32;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct PathLog {
    scope: PathRecords,
    /// The packets that are not yet in the `entries`.
    notes: Vec<Note>,
    entries: FxHashMap<Key, Entry>,
    /// The record of each entry, but for the two fields that the entry itself holds.
    uses: Vec<PathUse>,
    /// The end of the interval that the entries belong to.
    expires: Time,
    /// For each queue that has been paused, when all its packets were last logged.
    whole_queue_logged_at: FxHashMap<QueueId, Time>,
    /// For each port, the priorities whose queues may hold packets that were not logged.
    unlogged: Vec<PrioritySet>,
    /// For each port, the time that it takes to send a byte.
    byte_times: Vec<ByteTime>,
}

/// One packet at this switch. Its key has the ports themselves.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Note {
    key: Key,
    from: Time,
    until: Time,
    bytes: Bytes,
}

/// The part of a [`PathUse`] that every packet changes.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Entry {
    until: Time,
    bytes: Bytes,
    /// The position of the rest in [`PathLog::uses`].
    position: usize,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct Key {
    src: NodeId,
    qp: QpId,
    priority: Priority,
    /// The ingress and the egress port, each divided by the number of ports that share an entry.
    ports: [u16; 2],
}

impl PathLog {
    /// Returns a log for switch `id`, if the run needs one.
    pub fn new(fabric: &Fabric, id: NodeId) -> Option<Box<Self>> {
        let scope = fabric.path_records()?;
        let ports = fabric.topology.ports(id);
        Some(Box::new(Self {
            scope,
            notes: Vec::new(),
            entries: FxHashMap::default(),
            uses: Vec::new(),
            expires: Time::ZERO,
            whole_queue_logged_at: FxHashMap::default(),
            unlogged: vec![PrioritySet::EMPTY; ports.len()],
            byte_times: ports.iter().map(|port| port.cable.rate.byte_time()).collect(),
        }))
    }

    /// Whether the log's tables fit a switch with this many `ports`.
    pub fn fits(&self, ports: usize) -> bool {
        let exists =
            |used: &PathUse| used.ingress.last_index().max(used.egress.last_index()) < ports;
        [self.unlogged.len(), self.byte_times.len()] == [ports; 2]
            && self.notes.iter().flat_map(|it| it.key.ports).all(|it| usize::from(it) < ports)
            && self.entries.values().all(|entry| entry.position < self.uses.len())
            && self.uses.iter().all(exists)
    }

    /// Notes that `packet` is at `egress` from now `until` some time. `bytes` is zero unless the
    /// packet has just arrived.
    #[inline(always)]
    fn note(
        &mut self,
        packet: &Packet,
        (ingress, egress): (PortId, PortId),
        until: Time,
        bytes: Bytes,
        cx: &mut Context<'_>,
    ) {
        if cx.now >= self.expires {
            self.flush(cx);
            self.expires = cx.now.next_multiple(PathUse::INTERVAL);
        }
        let Packet { src, qp, priority, .. } = *packet;
        let key = Key { src, qp, priority, ports: [ingress.0, egress.0] };
        self.notes.push(Note { key, from: cx.now, until, bytes });
        if self.notes.len() >= MAX_NOTES {
            self.update_entries();
        }
    }

    /// Moves the notes into the entries.
    #[inline(never)]
    fn update_entries(&mut self) {
        // A sprayed QP uses most ports of a switch, and an entry for each would be about one for
        // each packet. So neighbouring ports then share an entry.
        let shares_entries = self.scope == PathRecords::Congested;
        for Note { mut key, from, until, bytes } in self.notes.drain(..) {
            let Key { src, qp, priority, ports } = key;
            if shares_entries {
                key.ports = ports.map(|it| it / PortGroup::MAX_SPREAD);
            }
            let ports = ports.map(PortId);
            let entry = self.entries.entry(key).or_insert_with(|| {
                let [ingress, egress] = ports.map(PortGroup::only);
                self.uses.push(PathUse { src, qp, priority, ingress, egress, from, until, bytes });
                Entry { until, bytes: Bytes::ZERO, position: self.uses.len() - 1 }
            });
            entry.until = entry.until.max(until);
            entry.bytes += bytes;
            if shares_entries {
                let used = &mut self.uses[entry.position];
                used.ingress.insert(ports[0]);
                used.egress.insert(ports[1]);
            }
        }
    }

    /// Turns every entry into a record, in an order that does not depend on the hash map.
    #[cold]
    pub fn flush(&mut self, cx: &mut Context<'_>) {
        self.update_entries();
        let mut entries = Vec::from_iter(self.entries.drain());
        entries.sort_unstable_by_key(|&(key, _)| key);
        for (_, Entry { until, bytes, position }) in entries {
            cx.record(Event::PathUsed(PathUse { until, bytes, ..self.uses[position] }));
        }
        self.uses.clear();
    }
}

impl Switch {
    /// Logs a packet that has just been routed to `egress`, if the log's scope includes it.
    #[cold]
    #[inline(never)]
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
            // The packet cannot leave before the queue ahead of it has, so a pause that begins
            // within that time holds it up.
            let wait = log.byte_times[egress.index()].times(depth);
            let until = cx.now + wait.min(PathUse::INTERVAL);
            log.note(packet, (ingress, egress), until, settings.packet.on_wire(packet.frame()), cx);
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
                log.note(&queued.packet, (queued.ingress, egress), cx.now, Bytes::ZERO, cx);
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
