//! The parts of the time of a `[[training]]` load that its collectives' messages do not show.

use std::ops::Range;

use fabric_model::Fabric;
use fabric_model::workload::{
    self, Algorithm, Checkpoints, Collective, LoadKind, Operation, WriteStarts, Writes,
};
use fabric_records::{Error, Load, MessageRow, Records, Summary};
use itertools::Itertools;
use rustc_hash::FxHashMap;

use super::{Loads, delivered_ns};

/// The collectives whose data all goes to or from one rank.
const ROOTED: [Operation; 4] =
    [Operation::Broadcast, Operation::Reduce, Operation::Gather, Operation::Send];

/// The job that `load` is one size of, and the job's iterations at that size.
fn job_of<'a>(
    fabric: &'a Fabric,
    load: &Load,
) -> Option<(&'a workload::Load, &'a Collective, Range<u64>)> {
    let given = fabric.loads.get(load.job? as usize)?;
    let LoadKind::Collective(job) = &given.kind else { return None };
    let first = load.first_id.checked_sub(given.first_id.0)?.checked_div(load.ids_per_operation)?;
    Some((given, job, first..first.saturating_add(load.operations)))
}

/// For how many nanoseconds the ranks of a `[[training]]` load compute between its collectives.
pub fn compute_between(fabric: &Fabric, load: &Load) -> Option<f64> {
    job_of(fabric, load).map(|(_, job, _)| job.compute.as_nanos() as f64)
}

fn as_blocking_checkpoints(load: &workload::Load) -> Option<Checkpoints> {
    let LoadKind::Writes(Writes { starts: WriteStarts::Checkpoints(checkpoints), .. }) = load.kind
    else {
        return None;
    };
    checkpoints.is_blocking.then_some(checkpoints)
}

/// The blocking checkpoints that follow iterations of `load`: the first id of their own load, and their
/// numbers in that.
pub fn blocking_checkpoints(fabric: &Fabric, load: &Load) -> Option<(u64, Range<usize>)> {
    let (_, _, iterations) = job_of(fabric, load)?;
    fabric.loads.iter().find_map(|writes| {
        let checkpoints = as_blocking_checkpoints(writes).filter(|it| Some(it.job) == load.job)?;
        let before = |iteration| (iteration / u64::from(checkpoints.every)) as usize;
        Some((writes.first_id.0, before(iterations.start)..before(iterations.end)))
    })
}

/// Whether a job has stragglers, and ranks that send nothing until they have received. No message may then
/// show that those ranks were waiting.
fn can_hide_waits(job: &Collective) -> bool {
    !job.stragglers.ranks.is_empty()
        && job.plans().iter().any(|plan| {
            ROOTED.contains(&plan.call().operation) || plan.algorithm() == Algorithm::Tree
        })
}

/// Whether `load` can hide waits if it has stragglers, which only its scenario tells.
pub fn needs_scenario(load: &Load) -> bool {
    let fabric_records::LoadKind::Collective { name, algorithm, .. } = &load.kind else {
        return false;
    };
    ROOTED.iter().any(|it| it.to_string() == *name) || Algorithm::Tree.to_string() == *algorithm
}

/// When the first rank was ready for each iteration of the jobs that can hide that. An
/// iteration is known by the first id of its size's load, and by its number there.
///
/// A rank is ready once it has computed after its last message of the iteration before, or of a blocking
/// checkpoint after that, and has then been as late as the scenario says.
#[derive(Default)]
pub struct FirstRanks(FxHashMap<(u64, u64), FirstRank>);

struct FirstRank {
    ready_ns: u64,
    /// The most by which any rank begins the iteration later than another because it straggles.
    max_wait_ns: u64,
}

impl FirstRanks {
    /// Finds them among a run's messages.
    pub fn of(
        summary: &Summary,
        records: &Records,
        fabric: Option<&Fabric>,
    ) -> Result<Self, Error> {
        let hides_waits = |load: &workload::Load| matches!(&load.kind, LoadKind::Collective(job) if can_hide_waits(job));
        let Some(fabric) = fabric.filter(|it| it.loads.iter().any(hides_waits)) else {
            return Ok(Self::default());
        };
        let loads = Loads::of(summary);
        // The job that a message belongs to, and the iteration of that job which follows it.
        let next_iteration = |message: &MessageRow| {
            let (load, number) = loads.owner(message.id)?;
            if let Some((_, _, iterations)) = job_of(fabric, load) {
                return Some((load.job?, iterations.start + number + 1));
            }
            let mut own = fabric.loads.iter().filter(|it| it.first_id.0 == load.first_id);
            let checkpoints = own.find_map(as_blocking_checkpoints)?;
            Some((checkpoints.job, (number + 1) * u64::from(checkpoints.every)))
        };
        let mut ends_ns = FxHashMap::<_, FxHashMap<u32, u64>>::default();
        records.for_each_message_or_transfer(|message| {
            let next = next_iteration(message)
                .filter(|&(job, _)| hides_waits(&fabric.loads[job as usize]));
            let Some((next, (delivered_ns, acked_ns))) =
                next.zip(delivered_ns(message).zip(message.acked_ns))
            else {
                return;
            };
            for (host, at_ns) in [(message.dst, delivered_ns), (message.src, acked_ns)] {
                let end_ns = ends_ns.entry(next).or_default().entry(host).or_default();
                *end_ns = at_ns.max(*end_ns);
            }
        })?;

        let mut all = Self::default();
        for load in &summary.loads {
            let of_job = job_of(fabric, load).filter(|(given, ..)| hides_waits(given));
            let Some((index, (given, job, iterations))) = load.job.zip(of_job) else { continue };
            let is_reached =
                |&iteration: &u64| iteration == 0 || ends_ns.contains_key(&(index, iteration));
            for (number, iteration) in (0..).zip(iterations.take_while(is_reached)) {
                let lateness_ns = |rank| job.stragglers.lateness(rank, iteration as u32).as_nanos();
                let ready_ns = given.hosts.iter().enumerate().filter_map(|(rank, host)| {
                    let computed_ns = match ends_ns.get(&(index, iteration)) {
                        Some(ends_ns) => {
                            ends_ns.get(&host.0)?.saturating_add(job.compute.as_nanos())
                        }
                        None => job.start.as_nanos(),
                    };
                    Some(computed_ns.saturating_add(lateness_ns(rank)))
                });
                let lateness = (0..given.hosts.len()).map(lateness_ns).minmax().into_option();
                if let Some((ready_ns, (least_ns, most_ns))) = ready_ns.min().zip(lateness) {
                    let first = FirstRank { ready_ns, max_wait_ns: most_ns - least_ns };
                    all.0.insert((load.first_id, number), first);
                }
            }
        }
        Ok(all)
    }

    /// When an `operation` began, given when work on the first of its messages did.
    pub fn began_ns(&self, operation: (u64, u64), first_message_ns: u64) -> u64 {
        self.0.get(&operation).map_or(first_message_ns, |it| {
            it.ready_ns.clamp(first_message_ns.saturating_sub(it.max_wait_ns), first_message_ns)
        })
    }
}
