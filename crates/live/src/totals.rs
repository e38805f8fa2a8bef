//! Adds up the totals that a node has written, one set each time that it was shut down.

use std::collections::BTreeMap;

use fabric_model::ids::NodeId;
use fabric_model::record::{Event, PortTotals, PortTraffic, PriorityTotals, Record};
use fabric_model::units::{Bytes, Duration, Time};
use fabric_model::workload::Workload;
use fabric_model::{Fabric, Node, Outbox};

/// Returns a node's `records` with one set of totals: the sums of all its counts, and the largest
/// of its peaks. A node that was killed wrote none, but the tables need a row for every port.
pub(crate) fn with_one_set(node: NodeId, records: Vec<Record>, fabric: &Fabric) -> Vec<Record> {
    let mut blank = Outbox::default();
    Node::new(fabric, node, Workload::default()).finish(fabric, Time::ZERO, &mut blank);
    let (mut others, mut sums) = (Vec::new(), BTreeMap::<_, Record>::new());
    for mut record in blank.records.into_iter().chain(records) {
        let port = match record.event {
            Event::PortTotals { port, .. } => Some(port),
            Event::NodeTotals { .. } => None,
            _ => {
                others.push(record);
                continue;
            }
        };
        if let Some(earlier) = sums.remove(&port) {
            add_event(&mut record.event, earlier.event);
        }
        sums.insert(port, record);
    }
    others.extend(sums.into_values());
    others
}

fn add_event(sum: &mut Event, earlier: Event) {
    match (sum, earlier) {
        (Event::PortTotals { totals: sum, .. }, Event::PortTotals { totals, .. }) => {
            add_port(sum, *totals);
        }
        (
            Event::NodeTotals { buffer: size, peak_buffer: peak, resent_packets: resent },
            Event::NodeTotals { buffer, peak_buffer, resent_packets },
        ) => {
            *size = buffer.max(*size);
            *peak = peak_buffer.max(*peak);
            *resent = resent.add(resent_packets);
        }
        _ => unreachable!("totals are added only to their own kind"),
    }
}

fn add_port(sum: &mut PortTotals, earlier: PortTotals) {
    let mut by_priority = BTreeMap::new();
    for totals in earlier.by_priority.iter().chain(&sum.by_priority) {
        let entry = by_priority.entry(totals.priority);
        entry.and_modify(|sum| *sum = add_priority(*sum, *totals)).or_insert(*totals);
    }
    let (a, b) = (earlier, &*sum);
    *sum = PortTotals {
        traffic: PortTraffic {
            sent_packets: a.traffic.sent_packets.add(b.traffic.sent_packets),
            sent_bytes: a.traffic.sent_bytes.add(b.traffic.sent_bytes),
            received_packets: a.traffic.received_packets.add(b.traffic.received_packets),
            received_bytes: a.traffic.received_bytes.add(b.traffic.received_bytes),
        },
        marked_packets: a.marked_packets.add(b.marked_packets),
        trimmed_packets: a.trimmed_packets.add(b.trimmed_packets),
        pause_frames_sent: a.pause_frames_sent.add(b.pause_frames_sent),
        paused: a.paused.add(b.paused),
        peak_queue: a.peak_queue.max(b.peak_queue),
        filled: a.filled.or(b.filled),
        by_priority: by_priority.into_values().collect(),
    };
}

fn add_priority(a: PriorityTotals, b: PriorityTotals) -> PriorityTotals {
    PriorityTotals {
        priority: a.priority,
        sent_packets: a.sent_packets.add(b.sent_packets),
        sent_bytes: a.sent_bytes.add(b.sent_bytes),
        received_packets: a.received_packets.add(b.received_packets),
        received_bytes: a.received_bytes.add(b.received_bytes),
        pfc_frames_sent: a.pfc_frames_sent.add(b.pfc_frames_sent),
        pfc_frames_received: a.pfc_frames_received.add(b.pfc_frames_received),
        paused: a.paused.add(b.paused),
        resumes: a.resumes.add(b.resumes),
        marked_packets: a.marked_packets.add(b.marked_packets),
        peak_queue: a.peak_queue.max(b.peak_queue),
        peak_shared: a.peak_shared.max(b.peak_shared),
        peak_headroom: a.peak_headroom.max(b.peak_headroom),
        cnps_sent: a.cnps_sent.add(b.cnps_sent),
        cnps_handled: a.cnps_handled.add(b.cnps_handled),
        cnps_ignored: a.cnps_ignored.add(b.cnps_ignored),
        out_of_order_packets: a.out_of_order_packets.add(b.out_of_order_packets),
        naks_received: a.naks_received.add(b.naks_received),
        timeouts: a.timeouts.add(b.timeouts),
    }
}

/// A count whose sums saturate, because an event log may be forged.
trait Count {
    fn add(self, other: Self) -> Self;
}

impl Count for u64 {
    fn add(self, other: Self) -> Self {
        self.saturating_add(other)
    }
}

impl Count for Bytes {
    fn add(self, other: Self) -> Self {
        Self(self.0.saturating_add(other.0))
    }
}

impl Count for Duration {
    fn add(self, other: Self) -> Self {
        Self::from_picos(self.as_picos().saturating_add(other.as_picos()))
    }
}
