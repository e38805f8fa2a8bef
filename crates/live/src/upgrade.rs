//! Makes a folder that another build wrote fit for this one.
//!
//! Each step can be repeated, and the plan is written last. So an upgrade that is cut short is simply
//! done again. Journals are upgraded by the nodes that open them.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use fabric_messaging::{BackupStore, Endpoint, latest_copy};
use fabric_model::ids::NodeId;
use fabric_model::record::{Event, Incident, Record};

use crate::event_log::{Entry, EventLog};
use crate::folder::{Folder, RECORD};
use crate::node::upgrade_marks;
use crate::plan::{self, Plan};
use crate::plan_file::NodeFormat;

/// Where a record goes that has no list of its own files, so that `down` cannot tell them from a user's.
const EARLIER_RECORD: &str = "record-before-upgrade";

/// Upgrades the fabric in `folder` to this `build`, if another build wrote it.
pub fn upgrade(folder: &Folder, build: &str) -> Result<()> {
    let _lock = folder.lock_for_starting()?;
    let mut plan = Plan::read(folder, build)?;
    let Some((format, experiment)) = plan.outdated.take() else { return Ok(()) };
    ensure!(
        plan.local_nodes().all(|id| folder.process(id).is_none()),
        "the nodes in {} run another build of fabric-bench. Run `live down` on every machine, and then \
         `live up`, which keeps the fabric's messages",
        folder.root().display()
    );
    if format == NodeFormat::Unnumbered {
        for id in plan.local_nodes().filter(|&id| EventLog::is_in(&folder.node(id))) {
            upgrade_unnumbered_node(folder, &plan, id)?;
        }
        set_record_aside(folder)?;
    }
    fill_new_backups(folder, &plan)?;
    plan::write_workloads(folder, &experiment)?;
    plan.write(folder, build)
}

fn upgrade_unnumbered_node(folder: &Folder, plan: &Plan, id: NodeId) -> Result<()> {
    let dir = folder.node(id);
    upgrade_marks(&dir, plan, id)?;
    // A storm had the number that a slow cycle has now.
    EventLog::rewrite(&dir, |entry| {
        if let Entry::Record(Record { event: Event::Watchdog { incident, .. }, .. }) = entry
            && *incident == Incident::SlowCycle
        {
            *incident = Incident::Storm;
        }
    })?;
    if plan.fabric.topology.is_host(id) {
        folder.mark_started(id)?;
    }
    folder.mark_under_way()
}

fn set_record_aside(folder: &Folder) -> Result<()> {
    let (record, aside) = (folder.path(RECORD), folder.path(EARLIER_RECORD));
    if record.is_dir() && crate::record_folder::check_record(folder).is_err() && !aside.exists() {
        fabric_durable::rename(&record, &aside)
            .with_context(|| format!("cannot move {}", record.display()))?;
    }
    Ok(())
}

/// Another build may have chosen other backups. Each of a host's backups on this machine therefore gets
/// the latest copy of its journal that any folder here has, unless its own is as late.
fn fill_new_backups(folder: &Folder, plan: &Plan) -> Result<()> {
    let topology = &plan.fabric.topology;
    for host in topology.hosts() {
        let copy_at = |node| BackupStore::path(&folder.node(node), host.0);
        let mut copies = vec![Endpoint::journal_path(&folder.node(host))];
        copies.extend(topology.nodes().map(copy_at));
        // If every copy is damaged, the NIC says so when it starts.
        let Ok(Some(latest)) = latest_copy(&copies, plan.id, host.0) else { continue };
        for backup in plan.backups_of(host).into_iter().filter(|&id| plan.layout.is_here(id)) {
            let rivals = [copy_at(backup), latest.clone()];
            if latest_copy(&rivals, plan.id, host.0)?.as_ref() != Some(&rivals[0]) {
                copy(&latest, &rivals[0])
                    .with_context(|| format!("cannot write {}", rivals[0].display()))?;
            }
        }
    }
    Ok(())
}

fn copy(from: &Path, to: &Path) -> std::io::Result<()> {
    fabric_durable::create_dir_all(fabric_durable::folder_of(to))?;
    fabric_durable::write(to, &fs::read(from)?)
}
