//! Converts the files that the first two releases left in a node's folder.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use fabric_messaging::{
    BackupStore, Endpoint, Error, epoch_of_format_2, journal_with_history, latest_copy,
    upgraded_lsn,
};
use fabric_model::ids::NodeId;
use fabric_model::record::{Event, Incident, Record};

use super::first_event_log::{self, Converted};
use super::staging::Staging;
use crate::checksum;
use crate::event_log::{Entry, EventLog};
use crate::folder::{EVENT_LOG, Folder, GUARD_FILE, fabric_id_in};
use crate::plan::{NodeFormat, Plan};
use crate::status::{STATUS_FILE, StatusReport};
use crate::wiring::neighbours;

/// Returns the format of the files of `node`. They may have been copied from another machine or from a backup,
/// so the format `of_plan` counts only if they do not show their own.
///
/// Each release has added a field to the status report. Their files have no id but in journals, and a folder
/// of another fabric is left as it is, for its node to refuse.
pub(super) fn format_of(
    folder: &Folder,
    plan: &Plan,
    node: NodeId,
    of_plan: NodeFormat,
) -> NodeFormat {
    let dir = folder.node(node);
    let format = match StatusReport::read_fields(folder, node) {
        Some(fields) if fields.get("awaited_keeper").is_some() => NodeFormat::Current,
        Some(fields) if fields.get("awaited_backup").is_some() => NodeFormat::Second,
        Some(_) => NodeFormat::First,
        None if fabric_id_in(&dir) == Some(plan.id) => NodeFormat::Current,
        None => format_of_marks(&dir, plan, node).unwrap_or(of_plan),
    };
    let has_foreign_journal = |host: NodeId| {
        let path = if host == node {
            Endpoint::journal_path(&dir)
        } else {
            BackupStore::path(&dir, host.0)
        };
        matches!(latest_copy(&[path], plan.id, host.0), Err(Error::Foreign { .. }))
    };
    if format == NodeFormat::Current || plan.fabric.topology.hosts().any(has_foreign_journal) {
        return NodeFormat::Current;
    }
    format
}

/// Returns the earlier format of a leaf's folder, going by how many numbers it has stored for each host.
fn format_of_marks(dir: &Path, plan: &Plan, node: NodeId) -> Option<NodeFormat> {
    let saved = fs::read(dir.join(GUARD_FILE)).ok()?;
    let saved: Vec<_> =
        saved.chunks(checksum::NUMBER_BYTES).map(checksum::read_number).collect::<Option<_>>()?;
    let entries = EventLog::read(dir).ok().flatten().unwrap_or_default();
    if *saved.first()? == plan.id as u64
        || entries.iter().any(|it| matches!(it, Entry::Started { .. }))
    {
        return None;
    }
    let topology = &plan.fabric.topology;
    let hosts = topology
        .hosts()
        .filter(|&it| topology.ports(it).first().is_some_and(|it| it.peer == node))
        .count();
    let formats = [(NodeFormat::First, hosts), (NodeFormat::Second, 2 * hosts)];
    formats.into_iter().find(|&(_, numbers)| numbers == saved.len()).map(|(format, _)| format)
}

/// Stages the files of `node`, which have this `format`, and checks that they can be read back.
pub(super) fn stage(staging: &Staging<'_>, format: NodeFormat, node: NodeId) -> Result<()> {
    let path = staging.folder.node(node).join(EVENT_LOG);
    let entries = match format {
        NodeFormat::Current => return Ok(()),
        NodeFormat::Second => EventLog::read_file(&path)?.map(renumber_storms),
        NodeFormat::First => {
            let converted = EventLog::read_file(&path)?.map(first_event_log::convert);
            stage_journal(staging, node, converted.as_ref())?;
            converted.map(|it| it.entries)
        }
    };
    if let Some(entries) = entries {
        staging.write(&path, &EventLog::encode(&entries)?)?;
        EventLog::read_file::<Entry>(&staging.latest(&path))?;
    }
    if let Some(report) = StatusReport::read(staging.folder, node) {
        staging.write(&path.with_file_name(STATUS_FILE), &report.encode()?)?;
    }
    stage_marks(staging, format, node)
}

/// In the second release, a storm had the number that a slow cycle has now.
fn renumber_storms(mut entries: Vec<Entry>) -> Vec<Entry> {
    for entry in &mut entries {
        if let Entry::Record(Record { event: Event::Watchdog { incident, .. }, .. }) = entry
            && *incident == Incident::SlowCycle
        {
            *incident = Incident::Storm;
        }
    }
    entries
}

/// Moves the rows of clients' messages from a host's `event_log` to its journal.
fn stage_journal(staging: &Staging<'_>, host: NodeId, event_log: Option<&Converted>) -> Result<()> {
    let path = Endpoint::journal_path(&staging.folder.node(host));
    if !path.exists() {
        return Ok(());
    }
    let rows = event_log.map(|it| it.client_rows.clone()).unwrap_or_default();
    match journal_with_history(&path, staging.plan.id, host.0, rows) {
        // The NIC says so when it starts, and the other hosts' messages must not wait for that one.
        Err(Error::Corrupt { .. } | Error::Foreign { .. }) => {}
        journal => {
            staging.write(&path, &journal?)?;
            latest_copy(&[staging.latest(&path)], staging.plan.id, host.0)?;
        }
    }
    Ok(())
}

/// A leaf's file had no id, and only the hosts whose first port leads there. The first release stored an
/// LSN for each, and the second an epoch too.
fn stage_marks(staging: &Staging<'_>, format: NodeFormat, node: NodeId) -> Result<()> {
    let (plan, dir) = (staging.plan, staging.folder.node(node));
    let (path, topology) = (dir.join(GUARD_FILE), &plan.fabric.topology);
    // Commit c35146c9 converted this file even if its upgrade then failed.
    if !path.exists() || fabric_id_in(&dir) == Some(plan.id) {
        return Ok(());
    }
    let saved = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut saved = saved.chunks(checksum::NUMBER_BYTES).map(checksum::read_number);
    let mut next_position = || {
        let lsn = saved.next()?;
        let is_first = format == NodeFormat::First;
        let epoch = if is_first { lsn.map(epoch_of_format_2) } else { saved.next()? };
        Some([upgraded_lsn(lsn?), epoch?])
    };
    let mut numbers = vec![plan.id as u64, (plan.id >> 64) as u64];
    for host in neighbours(&plan.fabric, node).into_iter().filter(|&it| topology.is_host(it)) {
        let had_it = topology.ports(host)[0].peer == node;
        numbers.extend(had_it.then(&mut next_position).flatten().unwrap_or_default());
    }
    staging.write(&path, &checksum::encode_numbers(numbers))
}
