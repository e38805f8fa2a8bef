//! Makes a folder that another build wrote fit for this one.
//!
//! All the new files are written, checked and synced before any takes the place of an old one (`staging`).
//! Most of them are the nodes' files of the first two releases (`node_files`). The scenario's load goes on
//! only if this build plans the messages that the other one did (`schedule`).

mod first_event_log;
mod node_files;
mod schedule;
mod staging;

use std::fs;

use anyhow::{Context, Result, ensure};
use fabric_messaging::{BackupStore, Endpoint, latest_copy};
use fabric_model::Experiment;
use fabric_model::ids::NodeId;

use crate::checksum;
use crate::event_log::{Entry, EventLog};
use crate::folder::{DIRECTORY, EVENT_LOG, Folder, LOAD_LEFT_OUT, RECORD, WORKLOADS};
use crate::plan::{self, NodeFormat, Plan};
use crate::record_folder;
use schedule::RecordedSchedule;
use staging::Staging;

/// Upgrades the fabric in `folder` to this `build`, if another build wrote it. It also upgrades the folder of
/// any node that is not running, if that has come from before an upgrade.
pub fn upgrade(folder: &Folder, build: &str) -> Result<()> {
    let is_needed = |plan: &Plan| plan.needs_upgrade() || !outdated_nodes(folder, plan).is_empty();
    let plan = Plan::read(folder, build)?;
    if !is_needed(&plan) {
        return Ok(());
    }
    let _lock = folder.lock_for_starting()?;
    if folder.has_unfinished_upgrade() {
        staging::finish(folder, &plan)?;
    }
    let plan = Plan::read(folder, build)?;
    if !is_needed(&plan) {
        return Ok(());
    }
    ensure!(
        !plan.needs_upgrade() || plan.local_nodes().all(|id| folder.process(id).is_none()),
        "the nodes in {} run another build of fabric-bench. Run `live down` on every machine, and then \
         `live up`, which keeps the fabric's messages",
        folder.root().display()
    );
    let staging = Staging::begin(folder, &plan, build)?;
    for id in plan.fabric.topology.nodes().filter(|&id| folder.node(id).exists()) {
        folder.make_node_dir(id)?;
    }
    for (id, format) in outdated_nodes(folder, &plan) {
        node_files::stage(&staging, format, id)?;
    }
    if let Some((_, experiment)) = &plan.outdated {
        fill_new_backups(&staging)?;
        if plan.has_load && !is_same_schedule(&staging, experiment)? {
            staging.write(&folder.path(LOAD_LEFT_OUT), &[])?;
        }
        staging.write(&folder.path(WORKLOADS), &plan::encode_workloads(experiment)?)?;
        folder.mark_upgraded()?;
        note_former_backups(folder, &plan)?;
        if sets_record_aside(&plan) {
            // The first two releases had no such marker, and ignore it.
            if plan.local_nodes().any(|id| EventLog::is_in(&folder.node(id))) {
                folder.mark_under_way()?;
            }
            if folder.path(RECORD).is_dir() && record_folder::check_record(folder).is_err() {
                record_folder::set_aside(folder)?;
            }
        }
    }
    staging.write(&folder.path(DIRECTORY), plan.directory().as_bytes())?;
    staging.commit()
}

/// Whether the upgrade of a fabric with this `plan` moves its record away, since that does not list its own files.
pub fn sets_record_aside(plan: &Plan) -> bool {
    plan.outdated.as_ref().is_some_and(|(format, _)| *format != NodeFormat::Current)
}

/// The nodes whose files have an earlier format. Other machines' may have been copied here, for the record.
fn outdated_nodes(folder: &Folder, plan: &Plan) -> Vec<(NodeId, NodeFormat)> {
    // The files would be stamped with an id that may yet change.
    if !plan.is_id_agreed {
        return Vec::new();
    }
    let of_plan = plan.outdated.as_ref().map_or(NodeFormat::Current, |(format, _)| *format);
    let nodes = plan.fabric.topology.nodes();
    let formats = nodes.map(|id| (id, node_files::format_of(folder, plan, id, of_plan)));
    formats.filter(|&(id, it)| it != NodeFormat::Current && folder.process(id).is_none()).collect()
}

/// Whether this build's `experiment` has every message of the load that the event logs here know of.
fn is_same_schedule(staging: &Staging<'_>, experiment: &Experiment) -> Result<bool> {
    let mut recorded = RecordedSchedule::default();
    for id in experiment.fabric.topology.nodes() {
        let path = staging.latest(&staging.folder.node(id).join(EVENT_LOG));
        let entries: Vec<Entry> = EventLog::read_file(&path)?.unwrap_or_default();
        if !entries.iter().any(|entry| entry.is_foreign_to(staging.plan.id)) {
            recorded.add_event_log(&entries);
        }
    }
    Ok(recorded.agrees_with(experiment))
}

/// Lists for each NIC the backups on other machines that the earlier `fabric.json` gives it, and this build does
/// not. No file can be copied from there, so the NIC asks them itself.
fn note_former_backups(folder: &Folder, plan: &Plan) -> Result<()> {
    let listed = fs::read(folder.path(DIRECTORY)).unwrap_or_default();
    let listed: serde_json::Value = serde_json::from_slice(&listed).unwrap_or_default();
    for host in plan.local_hosts() {
        let (earlier, present) = (&listed["nodes"][host.index()]["backups"], plan.backups_of(host));
        let mut former: Vec<NodeId> = serde_json::from_value(earlier.clone()).unwrap_or_default();
        former.retain(|&id| {
            id.index() < plan.layout.homes.len()
                && !plan.layout.is_here(id)
                && !present.contains(&id)
        });
        if !former.is_empty() {
            let path = folder.former_backups(host);
            fabric_durable::write(&path, &checksum::encode(&former))
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
    }
    Ok(())
}

/// Another build may have chosen other backups. Each of a host's backups on this machine therefore gets
/// the latest copy of its journal that any folder here has, unless its own is as late. The host gets it if
/// its backups are all on other machines.
fn fill_new_backups(staging: &Staging<'_>) -> Result<()> {
    let Staging { folder, plan } = *staging;
    let topology = &plan.fabric.topology;
    for host in topology.hosts() {
        let copy_at = |node| BackupStore::path(&folder.node(node), host.0);
        let mut copies = vec![staging.latest(&Endpoint::journal_path(&folder.node(host)))];
        copies.extend(topology.nodes().map(copy_at));
        // If every copy is damaged, the NIC says so when it starts.
        let Ok(Some(latest)) = latest_copy(&copies, plan.id, host.0) else { continue };
        let backups = plan.backups_of(host).into_iter().filter(|&id| plan.layout.is_here(id));
        let mut keepers = Vec::from_iter(backups.map(|id| (id, copy_at(id))));
        // A journal that is corrupt or foreign is left for its NIC to report.
        if keepers.is_empty()
            && plan.layout.is_here(host)
            && latest_copy(&copies[..1], plan.id, host.0).is_ok()
        {
            keepers.push((host, Endpoint::journal_path(&folder.node(host))));
        }
        for (keeper, path) in keepers {
            let rivals = [staging.latest(&path), latest.clone()];
            if latest_copy(&rivals, plan.id, host.0)?.as_ref() != Some(&rivals[0]) {
                let journal = fs::read(&latest)
                    .with_context(|| format!("cannot read {}", latest.display()))?;
                folder.make_node_dir(keeper)?;
                staging.write(&path, &journal)?;
            }
        }
    }
    Ok(())
}
