//! Event logs as the first release, commit 9a084fb, wrote them.
//!
//! Its events have other numbers than today's. It also kept the rows of clients' messages, which are now in
//! the hosts' journals.

use fabric_messaging::protocol::Outcome;
use fabric_messaging::{HistoryEntry, Role};
use fabric_model::ids::{MessageId, NodeId, PortId, Priority, QpId};
use fabric_model::record::{
    self, DropCause, Ending, Incident, PausedPort, PortTotals, PortTraffic, Posting,
};
use fabric_model::units::{Bytes, Duration, Time};
use fabric_model::workload::Message;
use serde::Deserialize;

use crate::event_log;

#[derive(Deserialize)]
pub(super) enum Entry {
    Record(Record),
    Link {
        at: Time,
        peer: NodeId,
        is_up: bool,
    },
    /// A row of a client's message, which is true of a journal that has reached `lsn`.
    ClientRow {
        lsn: u64,
        record: Record,
    },
    /// The NIC has gone on from a journal that ended at `lsn`, so earlier rows beyond that are void.
    Retraction {
        _at: Time,
        lsn: u64,
    },
}

#[derive(Deserialize)]
pub(super) struct Record {
    at: Time,
    node: NodeId,
    event: Event,
}

#[derive(Deserialize)]
enum Event {
    Ended(Message, Option<Posting>, Ending),
    Delivered(MessageId, NodeId, QpId, u64),
    BackedOff(MessageId, QpId),
    Dropped(PortId, Priority, NodeId, NodeId, DropCause),
    PauseEnded(PortId, Priority, Time),
    QueueSampled(PortId, Priority, Bytes, Bytes),
    Metered(NodeId, Time, Bytes),
    Watchdog(bool, Priority, Vec<PausedPort>),
    Blocked(PortId, PortId, Priority),
    PortTotals(PortId, Totals),
    NodeTotals(Bytes, Bytes, u64),
}

#[derive(Deserialize)]
struct Totals {
    traffic: PortTraffic,
    marked_packets: u64,
    pause_frames_sent: u64,
    paused: Duration,
    peak_queue: Bytes,
    filled: Option<(Time, Duration)>,
}

/// What an event log held, in today's terms.
#[derive(Default)]
pub(super) struct Converted {
    pub entries: Vec<event_log::Entry>,
    /// Each has the LSN from which it is true.
    pub client_rows: Vec<(u64, HistoryEntry)>,
}

pub(super) fn convert(entries: Vec<Entry>) -> Converted {
    let mut converted = Converted::default();
    for entry in entries {
        match entry {
            Entry::Record(Record { at, node, event }) => {
                let record = record::Record { at, node, event: event.upgraded() };
                converted.entries.push(event_log::Entry::Record(record));
            }
            Entry::Link { at, peer, is_up } => {
                converted.entries.push(event_log::Entry::Link { at, peer, is_up });
            }
            Entry::ClientRow { lsn, record } => {
                converted.client_rows.extend(record.into_history().map(|row| (lsn, row)));
            }
            Entry::Retraction { lsn, .. } => converted.client_rows.retain(|row| row.0 <= lsn),
        }
    }
    converted
}

impl Record {
    /// A receiver's row had no size, and the number of its connection ended in three bits for the priority.
    fn into_history(self) -> Option<HistoryEntry> {
        let (id, peer, qp, sequence, bytes, role) = match self.event {
            Event::Delivered(id, src, qp, sequence) => (id, src, qp, sequence, 0, Role::Receiver),
            Event::Ended(message, Some(Posting { start, qp, sequence }), ending) => {
                let is_acked = ending == Ending::Acked;
                let outcome = Some(if is_acked { Outcome::Delivered } else { Outcome::Failed });
                let role = Role::Sender { started_ns: start.as_nanos(), outcome };
                (message.id, message.dst, qp, sequence, message.bytes.0, role)
            }
            _ => return None,
        };
        let (id, priority) = (id.0.checked_sub(MessageId::LIMIT)?, (qp.0 % 8) as u8);
        let at_ns = self.at.as_nanos();
        Some(HistoryEntry { at_ns, id, peer: peer.0, priority, sequence, bytes, role })
    }
}

impl Event {
    fn upgraded(self) -> record::Event {
        use record::Event as Now;
        match self {
            Self::Ended(message, posting, ending) => Now::Ended { message, posting, ending },
            Self::Delivered(id, src, qp, sequence) => Now::Delivered { id, src, qp, sequence },
            Self::BackedOff(id, qp) => Now::BackedOff { id, qp },
            Self::Dropped(port, priority, src, dst, cause) => {
                Now::Dropped { port, priority, src, dst, cause }
            }
            Self::PauseEnded(port, priority, since) => Now::PauseEnded { port, priority, since },
            Self::QueueSampled(port, priority, bytes, peak) => {
                Now::QueueSampled { port, priority, bytes, peak }
            }
            Self::Metered(src, since, bytes) => Now::Metered { src, since, bytes },
            Self::Watchdog(is_storm, priority, ports) => {
                let incident = if is_storm { Incident::Storm } else { Incident::Deadlock };
                Now::Watchdog { incident, priority, ports }
            }
            Self::Blocked(ingress, egress, priority) => Now::Blocked { ingress, egress, priority },
            Self::PortTotals(port, totals) => {
                let totals = PortTotals {
                    traffic: totals.traffic,
                    marked_packets: totals.marked_packets,
                    pause_frames_sent: totals.pause_frames_sent,
                    paused: totals.paused,
                    peak_queue: totals.peak_queue,
                    filled: totals.filled,
                    ..PortTotals::default()
                };
                Now::PortTotals { port, totals: totals.into() }
            }
            Self::NodeTotals(buffer, peak_buffer, resent_packets) => {
                Now::NodeTotals { buffer, peak_buffer, resent_packets }
            }
        }
    }
}
