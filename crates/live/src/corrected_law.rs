//! Lets a fabric whose plug-in has failed go on with a corrected one.
//!
//! The same law would end the NIC again as soon as it resent its pending messages. A law's state is in
//! no node's files, so only the plan has to change. Machines whose plug-ins differ do not link up.

use anyhow::{Result, ensure};
use fabric_model::Experiment;
use fabric_model::schemes::AnyScheme;

use crate::folder::Folder;
use crate::plan::{self, Origin, Plan};
use crate::status::StatusReport;

/// Whether the plan that is `asked` for, with its `experiment`, differs from the `saved` one only in a
/// plug-in that may have failed. A machine cannot know whether it has on another.
pub(crate) fn is_correction(
    folder: &Folder,
    saved: &Plan,
    asked: &Plan,
    mut experiment: Experiment,
) -> Result<bool> {
    let has_plugin = |plan: &Plan| matches!(plan.fabric.scheme, AnyScheme::Plugin(_));
    experiment.fabric.scheme = saved.fabric.scheme.clone();
    Ok(has_plugin(saved)
        && has_plugin(asked)
        && (folder.has_plugin_failed() || saved.layout.machines.len() > 1)
        && saved.fingerprint != asked.fingerprint
        && saved.fingerprint == plan::fingerprint(&experiment, asked.timing, &asked.layout)?)
}

/// Gives the `saved` plan the law of the one that is `asked` for, whose scenario is `origin`. If this is cut
/// short, it can be repeated.
pub(crate) fn adopt(
    folder: &Folder,
    saved: Plan,
    asked: Plan,
    mut origin: Origin,
    build: &str,
) -> Result<Plan> {
    let _lock = folder.lock_for_starting()?;
    ensure!(
        saved.local_nodes().all(|id| folder.process(id).is_none()),
        "the nodes in {} run another plug-in. Run `live down` on every machine, and repeat this",
        folder.root().display()
    );
    let clocks = saved.local_nodes().filter_map(|id| Some(StatusReport::read(folder, id)?.now));
    let now = clocks.max().unwrap_or_default().elapsed();
    origin.toml += &format!("\n# The live fabric ran another plug-in for its first {now}.\n");
    origin.write(folder)?;
    let plan = Plan { fingerprint: asked.fingerprint, fabric: asked.fabric, ..saved };
    plan.write(folder, build)?;
    folder.unmark_plugin_failed()?;
    Ok(plan)
}
