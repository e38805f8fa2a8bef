//! Makes an ordinary run folder of the nodes' event logs and the hosts' journals.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use fabric_model::Experiment;
use fabric_model::fault::{Fault, FaultKind};
use fabric_model::ids::{NodeId, Priority, TagId};
use fabric_model::record::{Ending, Event, PauseUnderWay, Posting, Record, Waiting};
use fabric_model::units::{Bytes, Duration, Time};
use fabric_model::workload::Message;
use fabric_records::{RunWriter, Summary};

use crate::event_log::{Entry, EventLog};
use crate::folder::{Folder, fabric_id_in};
use crate::gaps::Gaps;
use crate::plan::{Origin, Plan};
use crate::recorded::Recorded;
use crate::resent::Resent;
use crate::status::StatusReport;
use crate::{client_rows, tentative, totals};

/// The tag of messages that only their receivers wrote down.
const UNCONFIRMED: &str = "unconfirmed";

/// Writes the run folder from every event log in `folder`, in place of any earlier one, and returns
/// its path.
pub fn gather(folder: &Folder, plan: &Plan) -> Result<PathBuf> {
    let Origin { name, label, toml, files, mut tags } = Origin::read(folder)?;
    let mut fabric = plan.fabric.clone();
    let (mut records, mut end, mut event_logs) = (Vec::new(), Time::ZERO, 0);
    let mut builds = BTreeSet::new();
    let mut gaps = Gaps::default();
    let mut resent = Resent::default();
    let mut recorded = Recorded::read(folder, plan).context("the record cannot be written")?;
    for node in plan.fabric.topology.nodes() {
        let entries = event_log_of(folder, plan, node)?;
        event_logs += usize::from(entries.is_some());
        let mut entries = entries.unwrap_or_default();
        if plan.can_load_be_taken_over() {
            let last_reported = StatusReport::read(folder, node).unwrap_or_default().now;
            recorded.relayed.extend(tentative::relayed(plan, node, &entries, last_reported));
        }
        entries.retain(|entry| !matches!(entry, Entry::Bookmark { .. }));
        let mut entries = recorded.extend(node, entries)?;
        end = entries.iter().map(Entry::at).fold(end, Time::max);
        resent.take_copies(&mut entries);
        for entry in &entries {
            if let Entry::Started { build, .. } = entry {
                builds.insert(build.clone());
            }
        }
        gaps.add_event_log(node, &entries);
        resent.add_event_log(node, &entries);
        fabric.faults.extend(outages(node, &entries));
        records.extend(totals::with_one_set(node, records_in(node, entries), &plan.fabric));
    }
    resent.add_copies(&mut records);
    if plan.can_load_be_taken_over() {
        tentative::withhold(&mut records, &recorded.relayed);
    }
    resent.merge(&mut records, |host| plan.layout.is_here(host));
    let history = client_rows::read(folder, plan).context("the record cannot be written")?;
    end = history.iter().map(|(_, entry)| client_rows::time(entry.at_ns)).fold(end, Time::max);
    let unrecorded = gaps.finish(&records, end, plan.timing.max_skew());
    for (host, entry) in &history {
        records.push(client_rows::record(*host, entry, plan.client_tag, end)?);
    }
    records.extend(unconfirmed(&records, TagId(tags.len() as u32), end));
    tags.push(UNCONFIRMED.to_owned());

    let nodes = fabric.topology.node_count();
    let experiment = Experiment { fabric, flows: Default::default(), steps: Vec::new(), tags };
    if let Some(record) = records.iter().find(|record| !record.is_well_formed(&experiment)) {
        bail!(
            "the record cannot be written: an event log is of another fabric, as it says {record:?}"
        );
    }
    let summary = Summary {
        reason: Some(Summary::LIVE.to_owned()),
        build: (!builds.is_empty()).then(|| Vec::from_iter(builds).join("+")),
        unrecorded,
        simulated_time_ns: end.as_nanos(),
        placement: format!("live, with the records of {event_logs} of its {nodes} processes"),
        attempts: 1,
        ..fabric_engine::initial_summary(&experiment, &name, &label)
    };
    let inputs = Vec::from_iter(files.iter().map(|(name, bytes)| (&**name, &**bytes)));
    crate::record_folder::replace(folder, |dir| {
        let writer = RunWriter::create_with_inputs(dir, &summary, &toml, &inputs)?;
        fabric_engine::write_records(
            &experiment,
            records,
            fabric_engine::RunOutput { writer, summary },
        )?;
        recorded.write(folder, plan, dir)
    })
}

/// The entries on the disk of `node`, if that is here. A node refuses the folder of another fabric, so that is as
/// good as a lost disk.
fn event_log_of(folder: &Folder, plan: &Plan, node: NodeId) -> Result<Option<Vec<Entry>>> {
    let dir = folder.node(node);
    let entries = match fabric_id_in(&dir) {
        Some(id) if id != plan.id => None,
        _ => EventLog::read(&dir).context("the record cannot be written")?,
    };
    Ok(entries.filter(|all| !all.iter().any(|it| it.is_foreign_to(plan.id))))
}

/// Each time that a neighbour was gone, as `node` saw it.
fn outages(node: NodeId, entries: &[Entry]) -> Vec<Fault> {
    let fault = |peer, from, until| Fault {
        from,
        until,
        node,
        kind: FaultKind::LinkDown { peer, port: None },
    };
    let (mut faults, mut down_since) = (Vec::new(), BTreeMap::new());
    for entry in entries {
        match *entry {
            Entry::Link { at, peer, is_up: false } => _ = down_since.entry(peer).or_insert(at),
            Entry::Link { at, peer, is_up: true } => {
                faults.extend(down_since.remove(&peer).map(|from| fault(peer, from, at)));
            }
            _ => {}
        }
    }
    faults.extend(down_since.into_iter().map(|(peer, from)| fault(peer, from, Time::NEVER)));
    faults
}

/// The records among the `entries` of `node`. A pause that was under way when the node was killed
/// ends at the last time at which it was logged.
fn records_in(node: NodeId, entries: Vec<Entry>) -> Vec<Record> {
    let (mut records, mut unended) = (Vec::new(), BTreeMap::new());
    for entry in entries {
        match entry {
            Entry::Record(record) => {
                if let Event::PauseEnded { port, priority, since } = record.event {
                    unended.remove(&PauseUnderWay { port, priority, since });
                }
                records.push(record);
            }
            Entry::StillPaused { at, pause } => _ = unended.insert(pause, at),
            _ => {}
        }
    }
    for (PauseUnderWay { port, priority, since }, at) in unended {
        records.push(Record { at, node, event: Event::PauseEnded { port, priority, since } });
    }
    records
}

/// A row for each message that only its receiver wrote down: one of the scenario's load whose
/// sender died before it heard, or a client's whose sender's journal is on another machine. Its
/// size is not known. It started no sooner than the one before it.
fn unconfirmed(records: &[Record], tag: TagId, end: Time) -> Vec<Record> {
    let (mut known, mut starts) = (BTreeSet::new(), BTreeMap::new());
    for record in records {
        if let Event::Ended { message, posting, .. } = record.event {
            known.insert(message.id);
            starts.extend(posting.map(|it| ((record.node, it.qp, it.sequence), it.start)));
        }
    }
    let row = |record: &Record| {
        let Event::Delivered { id, src, qp, sequence } = record.event else { return None };
        known.insert(id).then(|| {
            let before = starts.range((src, qp, 0)..(src, qp, sequence));
            let start = before.map(|(_, &start)| start).next_back().unwrap_or_default();
            let (dst, bytes, priority) = (record.node, Bytes::ZERO, Priority::default());
            let event = Event::Ended {
                message: Message { id, dst, bytes, priority, tag },
                posting: Some(Posting { start, qp, sequence }),
                ending: Ending::Unfinished(Waiting::ForAck),
            };
            Record { at: end + Duration::from_picos(1), node: src, event }
        })
    };
    records.iter().filter_map(row).collect()
}

#[cfg(test)]
mod tests {
    use fabric_model::ids::PortId;

    use super::*;

    #[test]
    fn an_event_log_that_names_a_port_which_does_not_exist_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, node) = (Folder::at(dir.path()).unwrap(), NodeId(0));
        let plan = Plan::make(&folder, &crate::Options::default()).unwrap();
        std::fs::create_dir_all(folder.node(node)).unwrap();
        let mut event_log = EventLog::open(&folder.node(node), drop).unwrap();
        let event = Event::PortTotals { port: PortId(99), totals: Box::default() };
        event_log.add(Entry::Record(Record { at: Time::ZERO, node, event }));
        event_log.flush().unwrap();
        assert!(gather(&folder, &plan).unwrap_err().to_string().contains("another fabric"));
    }

    #[test]
    fn a_folder_that_cannot_be_searched_is_not_taken_for_a_lost_disk() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::at(dir.path()).unwrap();
        let plan = Plan::make(&folder, &crate::Options::default()).unwrap();
        // Not even root can look below a link to itself.
        let node = folder.node(NodeId(0));
        std::fs::create_dir_all(node.parent().unwrap()).unwrap();
        std::os::unix::fs::symlink(&node, &node).unwrap();
        let error = format!("{:#}", gather(&folder, &plan).unwrap_err());
        assert!(error.contains(&format!("cannot read {}", node.display())), "{error}");
        std::fs::remove_file(&node).unwrap();
        gather(&folder, &plan).unwrap();
    }
}
