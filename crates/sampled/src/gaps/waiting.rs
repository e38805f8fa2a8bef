//! Which tags wait for which, so that a gap of one tag reaches all that it can delay.

use fabric_model::Experiment;
use fabric_model::workload::job::OpKind;
use fabric_model::workload::{LoadKind, WriteStarts};
use itertools::Itertools;

/// Returns the ids of the tags that a delay of the `tag` with this id can delay, including itself.
///
/// All the traffic of a job waits for the rest. Its checkpoints wait for the job, and it waits for them if they block.
pub(super) fn delayed_by(tag: u32, experiment: &Experiment) -> Vec<u32> {
    let fabric = &experiment.fabric;
    if fabric.has_dependencies {
        return (0..experiment.tags.len() as u32).collect();
    }
    let mut delayed = vec![tag];
    for load in &fabric.loads {
        let (family, in_background) = match &load.kind {
            LoadKind::Job(job) if load.tag.0 == tag || job.tags.iter().any(|it| it.0 == tag) => {
                let ops = job.programs().programs.iter().flat_map(|it| &it.ops);
                let are_awaited = ops.filter_map(|op| match op.kind {
                    OpKind::Compute { .. } => None,
                    OpKind::Write { is_blocking, .. } => Some((op.traffic, is_blocking)),
                    _ => Some((op.traffic, true)),
                });
                let are_awaited = are_awaited.into_grouping_map().max().into_iter();
                let free = are_awaited.filter(|it| !it.1).map(|it| job.tag(load, it.0));
                (Vec::from_iter(job.tags.iter().copied().chain([load.tag])), free.collect())
            }
            LoadKind::Writes(writes) => {
                let WriteStarts::Checkpoints(it) = writes.starts else { continue };
                let family = vec![load.tag, fabric.loads[it.job as usize].tag];
                (family, Vec::from_iter((!it.is_blocking).then_some(load.tag)))
            }
            _ => continue,
        };
        if family.iter().any(|it| it.0 == tag) && in_background.iter().all(|it| it.0 != tag) {
            delayed.extend(family.iter().map(|it| it.0));
        }
    }
    delayed.into_iter().sorted().dedup().collect()
}

/// Returns the names of the tags that a delay of any of these `tags` can delay.
pub(super) fn names_delayed_by(
    tags: impl IntoIterator<Item = u32>,
    experiment: &Experiment,
) -> Vec<String> {
    let all = tags.into_iter().unique().flat_map(|it| delayed_by(it, experiment));
    all.sorted().dedup().map(|it| experiment.tags[it as usize].clone()).collect()
}
