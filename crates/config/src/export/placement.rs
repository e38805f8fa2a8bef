//! The hosts of storage and of background traffic.
//!
//! Results depend on where a load runs, but no switch or NIC is configured with that. So an export lists
//! the hosts, for whoever places the applications. Those of jobs are in NCCL's `ranks.csv`.

use std::collections::BTreeSet;

use fabric_model::ids::NodeId;
use fabric_model::workload::{Load, LoadKind};
use itertools::Itertools;

use super::{Export, File, Format, cabling};

/// Returns the hosts of a `load` with their roles, or none if it is a job.
fn roles(load: &Load) -> Vec<(&'static str, NodeId)> {
    let with_role = |role, hosts: &[NodeId]| Vec::from_iter(hosts.iter().map(|&host| (role, host)));
    match &load.kind {
        LoadKind::Collective(_) | LoadKind::Job(_) => Vec::new(),
        LoadKind::Reads(plan) => {
            let clients = BTreeSet::from_iter(plan.reads.iter().map(|read| read.client));
            let clients = with_role("client", &Vec::from_iter(clients));
            [with_role("server", &load.hosts), clients].concat()
        }
        LoadKind::Writes(plan) => {
            [with_role("server", &plan.storage.hosts), with_role("client", &load.hosts)].concat()
        }
        LoadKind::Background(_) => with_role("peer", &load.hosts),
    }
}

/// Returns `placement.csv`, if there are such loads.
pub(super) fn file(export: &Export) -> Option<File> {
    let (fabric, tags) = (&export.experiment.fabric, &export.experiment.tags);
    let rows = Vec::from_iter(fabric.loads.iter().flat_map(|load| {
        roles(load).into_iter().map(|(role, host)| {
            let tag = tags[load.tag.0 as usize].clone();
            [tag, role.to_owned(), fabric.topology.name(host).to_string()]
        })
    }));
    let header = ["tag", "role", "host"];
    (!rows.is_empty()).then(|| cabling::csv("placement.csv", header, rows.into_iter().unique()))
}

/// Says which files have the loads' hosts, when these `formats` are exported.
pub(super) fn sentence(export: &Export, formats: &[Format]) -> Option<String> {
    let fabric = &export.experiment.fabric;
    let of_jobs =
        crate::classes::jobs(fabric).next().map(|_| match formats.contains(&Format::Nccl) {
            true => "ranks.csv",
            false => "the ranks.csv of `--format nccl`",
        });
    let has_others = fabric.loads.iter().any(|load| !roles(load).is_empty());
    let files = of_jobs.into_iter().chain(has_others.then_some("placement.csv")).join(" and ");
    (!files.is_empty()).then(|| {
        format!("No file places a load. The results are for the hosts that are listed in {files}.")
    })
}
