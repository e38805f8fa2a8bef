//! Subtracts and adds the totals of ports and nodes, so that each span counts only its own time.

use std::collections::BTreeMap;

use fabric_model::ids::{NodeId, PortId, Priority};
use fabric_model::record::{Event, PortTotals, PriorityTotals, Record};
use fabric_model::units::{Bytes, Duration, Time};
use serde::{Deserialize, Serialize};

/// The totals of all nodes.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Counters(BTreeMap<NodeId, OfNode>);

#[derive(Default, Serialize, Deserialize)]
struct OfNode {
    ports: BTreeMap<PortId, PortTotals>,
    discarded_arrivals: BTreeMap<(PortId, Priority), u64>,
    buffer: Bytes,
    peak_buffer: Bytes,
    resent_packets: u64,
}

impl Counters {
    /// Reads the `records` with which a run ends.
    pub fn of(records: Vec<Record>) -> Self {
        let mut all = Self::default();
        for Record { node, event, .. } in records {
            let own = all.0.entry(node).or_default();
            match event {
                Event::PortTotals { port, totals } => _ = own.ports.insert(port, *totals),
                Event::ArrivalsDiscarded { port, priority, packets } => {
                    *own.discarded_arrivals.entry((port, priority)).or_default() += packets;
                }
                Event::NodeTotals { buffer, peak_buffer, resent_packets } => {
                    (own.buffer, own.peak_buffer) = (buffer, peak_buffer);
                    own.resent_packets = resent_packets;
                }
                _ => {}
            }
        }
        all
    }

    /// Returns what has been counted since the `earlier` totals of the same simulation. Peaks stay as they are.
    pub fn since(mut self, earlier: &Self) -> Self {
        self.merge(earlier, u64::saturating_sub);
        self
    }

    pub fn add(&mut self, later: &Self) {
        self.merge(later, u64::saturating_add);
    }

    fn merge(&mut self, other: &Self, sum: fn(u64, u64) -> u64) {
        for (&node, other) in &other.0 {
            let own = self.0.entry(node).or_default();
            own.buffer = other.buffer;
            own.peak_buffer = own.peak_buffer.max(other.peak_buffer);
            own.resent_packets = sum(own.resent_packets, other.resent_packets);
            for (&queue, &packets) in &other.discarded_arrivals {
                let count = own.discarded_arrivals.entry(queue).or_default();
                *count = sum(*count, packets);
            }
            for (&port, other) in &other.ports {
                merge_port(own.ports.entry(port).or_default(), other, sum);
            }
        }
    }

    /// Returns the records with which a run ends `at` that time.
    pub fn into_records(self, at: Time) -> impl Iterator<Item = Record> {
        self.0.into_iter().flat_map(move |(node, own)| {
            let OfNode { ports, discarded_arrivals, buffer, peak_buffer, resent_packets } = own;
            let discarded = discarded_arrivals.into_iter().filter(|it| it.1 > 0);
            let discarded = discarded.map(|((port, priority), packets)| Event::ArrivalsDiscarded {
                port,
                priority,
                packets,
            });
            let ports =
                ports.into_iter().map(|(port, it)| Event::PortTotals { port, totals: it.into() });
            let of_node = Event::NodeTotals { buffer, peak_buffer, resent_packets };
            discarded.chain(ports).chain([of_node]).map(move |event| Record { at, node, event })
        })
    }
}

fn merge_port(own: &mut PortTotals, other: &PortTotals, sum: fn(u64, u64) -> u64) {
    for (own, other) in [
        (&mut own.traffic.sent_packets, other.traffic.sent_packets),
        (&mut own.traffic.sent_bytes.0, other.traffic.sent_bytes.0),
        (&mut own.traffic.received_packets, other.traffic.received_packets),
        (&mut own.traffic.received_bytes.0, other.traffic.received_bytes.0),
        (&mut own.marked_packets, other.marked_packets),
        (&mut own.trimmed_packets, other.trimmed_packets),
        (&mut own.pause_frames_sent, other.pause_frames_sent),
    ] {
        *own = sum(*own, other);
    }
    own.paused = Duration::from_picos(sum(own.paused.as_picos(), other.paused.as_picos()));
    own.peak_queue = own.peak_queue.max(other.peak_queue);
    own.filled = own.filled.or(other.filled);
    for other in &other.by_priority {
        merge_priority(
            PriorityTotals::find_or_add(&mut own.by_priority, other.priority),
            other,
            sum,
        );
    }
}

fn merge_priority(own: &mut PriorityTotals, other: &PriorityTotals, sum: fn(u64, u64) -> u64) {
    for (own, other) in [
        (&mut own.sent_packets, other.sent_packets),
        (&mut own.sent_bytes.0, other.sent_bytes.0),
        (&mut own.received_packets, other.received_packets),
        (&mut own.received_bytes.0, other.received_bytes.0),
        (&mut own.pfc_frames_sent, other.pfc_frames_sent),
        (&mut own.pfc_frames_received, other.pfc_frames_received),
        (&mut own.resumes, other.resumes),
        (&mut own.marked_packets, other.marked_packets),
        (&mut own.cnps_sent, other.cnps_sent),
        (&mut own.cnps_handled, other.cnps_handled),
        (&mut own.cnps_ignored, other.cnps_ignored),
        (&mut own.out_of_order_packets, other.out_of_order_packets),
        (&mut own.naks_received, other.naks_received),
        (&mut own.timeouts, other.timeouts),
    ] {
        *own = sum(*own, other);
    }
    own.paused = Duration::from_picos(sum(own.paused.as_picos(), other.paused.as_picos()));
    own.peak_queue = own.peak_queue.max(other.peak_queue);
    own.peak_shared = own.peak_shared.max(other.peak_shared);
    own.peak_headroom = own.peak_headroom.max(other.peak_headroom);
}
