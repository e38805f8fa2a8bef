//! The record's rows for clients' messages, which come from the hosts' journals.
//!
//! A message is in its sender's journal, and in a backup's copy, before it is `accepted`. So it has
//! a row even if it never ends, or its NIC is killed or loses its disk.

use anyhow::{Result, anyhow};
use fabric_messaging::protocol::Outcome;
use fabric_messaging::{BackupStore, Endpoint, HistoryEntry, Role, read_history};
use fabric_model::ids::{MessageId, NodeId, Priority, QpId, TagId};
use fabric_model::record::{Ending, Event, Posting, Record, Waiting};
use fabric_model::units::{Bytes, Duration, Time};
use fabric_model::workload::Message;

use crate::folder::Folder;
use crate::plan::Plan;

/// Keeps clients' messages apart from the scenario's in the record.
const CLIENT_IDS: u64 = 1 << 63;

/// Returns every host's message history, from the latest copy of its journal in `folder`.
pub(crate) fn read(folder: &Folder, plan: &Plan) -> Result<Vec<(NodeId, HistoryEntry)>> {
    let mut history = Vec::new();
    for host in plan.fabric.topology.hosts() {
        let mut copies = vec![Endpoint::journal_path(&folder.node(host))];
        let backups = plan.backups_of(host).into_iter();
        copies.extend(backups.map(|backup| BackupStore::path(&folder.node(backup), host.0)));
        history
            .extend(read_history(&copies, plan.id, host.0)?.into_iter().map(|entry| (host, entry)));
    }
    Ok(history)
}

/// Returns the record for one entry of `host`'s history. A message that is still pending is
/// unfinished at `end`.
pub(crate) fn record(host: NodeId, entry: &HistoryEntry, tag: TagId, end: Time) -> Result<Record> {
    let (id, peer, sequence) =
        (MessageId(CLIENT_IDS | entry.id), NodeId(entry.peer), entry.sequence);
    let Role::Sender { started_ns, outcome } = entry.role else {
        let qp = stream(host, entry.priority);
        let event = Event::Delivered { id, src: peer, qp, sequence };
        return Ok(Record { at: time(entry.at_ns), node: host, event });
    };
    let (ending, at) = match outcome {
        Some(Outcome::Delivered) => (Ending::Acked, time(entry.at_ns)),
        Some(Outcome::Failed) => (Ending::Failed, time(entry.at_ns)),
        None => (Ending::Unfinished(Waiting::ForAck), end + Duration::from_picos(1)),
    };
    let (bytes, priority) = (Bytes(entry.bytes), priority(entry.priority)?);
    let (start, qp) = (time(started_ns), stream(peer, entry.priority));
    let event = Event::Ended {
        message: Message { id, dst: peer, bytes, priority, tag },
        posting: Some(Posting { start, qp, sequence }),
        ending,
    };
    Ok(Record { at, node: host, event })
}

/// A time from a journal. Only a forged one is beyond the longest run, and it must not overflow.
pub(crate) fn time(nanos: u64) -> Time {
    Time::ZERO + Duration::from_nanos(nanos.min(Duration::MAX_INPUT.as_nanos()))
}

pub(crate) fn priority(priority: u8) -> Result<Priority> {
    priority.try_into().map_err(|problem: String| anyhow!(problem))
}

/// In the record, clients' messages to one host at one priority are one connection, through all
/// restarts. No connection of a NIC has such a number.
fn stream(dst: NodeId, priority: u8) -> QpId {
    QpId(1 << 31 | dst.0 << 3 | u32::from(priority))
}
