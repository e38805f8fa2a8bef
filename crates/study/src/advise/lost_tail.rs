//! What a lost last packet would cost a run, as far as cuts cannot show it.
//!
//! Such a packet waits for a whole timeout. Its link and its time are known only if the run has a row for
//! each message and a path for each QP. In any other run the cuts miss it, and a long timeout would pass by luck.
//!
//! A timeout that is shorter than the reconvergence of routes can recur, since the packet may take the failed link
//! again. That depends on the link, the moment and the hashes, so no few cuts find the worst, even if they are aimed.

use fabric_explain::{Cause, Diagnosis};
use fabric_measure::{Figure, Metric, MetricKey};
use fabric_records::{Load, LoadKind, PathRecords};
use itertools::Itertools;

use super::candidate::Timeouts;
use crate::MeasuredRun;
use crate::weak_points::MAX_WEAK_POINTS;

/// Whether the weak points of this `run` are those of all the last packets that matter, and can all be cut.
pub(super) fn can_aim_at_last_packets(run: &MeasuredRun) -> bool {
    run.summary.path_records == Some(PathRecords::All)
        && run.summary.condensed.is_none()
        && run.weak_points.iter().filter(|it| !it.is_early).count() <= MAX_WEAK_POINTS
}

/// Returns the most nanoseconds for which a failed link can stop a QP of this `run`, or 0 if the cuts show that.
/// The first is for the NIC's timeout, and the second for NCCL's.
pub(super) fn unseen_waits_ns(run: &MeasuredRun, timeouts: Timeouts) -> [f64; 2] {
    [timeouts.nic, timeouts.nccl].map(|timeout| match run.busiest_link {
        None => 0.0,
        // A packet that is sent again just before the routes change is lost too.
        Some(_) if timeout < timeouts.reconvergence => {
            (timeouts.reconvergence + timeout).as_nanos() as f64
        }
        Some(_) if can_aim_at_last_packets(run) => 0.0,
        Some(_) => timeout.as_nanos() as f64,
    })
}

/// Returns a `run` as it would be if one operation of each load took its one of these `waits_ns` longer.
pub(super) fn with_lost_tails(run: &MeasuredRun, waits_ns: [f64; 2]) -> MeasuredRun {
    let mut result = run.clone();
    let delayed = |key: &MetricKey, figure| {
        let jobs = jobs_of(run, key);
        let alone = jobs.is_empty().then_some(None);
        let each = jobs.into_iter().map(Some).chain(alone);
        let figures = each.filter_map(|job| delayed(run, key, figure, job, waits_ns));
        figures.min_by(|&a, &b| key.metric.better().lead(a, b).total_cmp(&0.0)).unwrap_or(figure)
    };
    // Another load than before may then have the worst figure.
    let worst = |key: &MetricKey, figure_of: &dyn Fn(&MetricKey) -> Option<f64>| {
        let is_part =
            |it: &&MetricKey| *it == key || (key.load.is_none() && it.metric == key.metric);
        let parts = run.metrics.iter().map(|(it, _)| it).filter(is_part);
        let figures = parts.filter_map(|it| Some(delayed(it, figure_of(it)?)));
        figures.min_by(|&a, &b| key.metric.better().lead(a, b).total_cmp(&0.0))
    };
    let figure = |(key, own): (&MetricKey, f64)| {
        (key.clone(), worst(key, &|it| run.metrics.get(it)).unwrap_or(own))
    };
    result.metrics = run.metrics.iter().map(figure).collect();
    for (key, source) in &mut result.sources {
        for (side, Figure(end)) in source.interval.iter_mut().flatten().enumerate() {
            *end = worst(key, &|it| Some(run.sources.get(it)?.interval?[side].0)).unwrap_or(*end);
        }
    }
    for requirement in &run.requirements {
        if result.metrics.meets(requirement, &result.sources) == Some(false) {
            let evidence =
                "This figure includes the wait for a last packet that a failed link loses.";
            let waits = [(Cause::Fault, 1.0)].into();
            let diagnosis = Diagnosis { waits, ..Diagnosis::unknown(evidence) };
            result.diagnoses.push((requirement.clone(), diagnosis));
        }
    }
    result
}

/// The `figure` for this `key` after one wait, which strikes this `job` if the key has any. There is none if a
/// single operation cannot move the figure, or if no failed link can lose a packet of its load.
fn delayed(
    run: &MeasuredRun,
    key: &MetricKey,
    figure: f64,
    job: Option<&Load>,
    [nic_ns, nccl_ns]: [f64; 2],
) -> Option<f64> {
    use Metric::*;
    // One kind of a job's traffic may wait for another kind, which does leave its leaf.
    let has_other_traffic = job.is_some_and(|it| matches!(it.kind, LoadKind::Job { .. }));
    if !has_other_traffic && tag_of(run, key).is_some_and(|tag| run.local_loads.contains(tag)) {
        return None;
    }
    let source = run.sources.get(key);
    let iterations = job.map_or(1, |it| it.operations.max(1));
    let wait_ns = match (job, tag_of(run, key)) {
        (Some(_), Some(_)) => nccl_ns,
        (Some(_), None) => nccl_ns.max(nic_ns),
        (None, _) => nic_ns,
    };
    let is_maximum = source.is_some_and(|it| it.maximum_of.is_some());
    let ideal_ns = run
        .weak_points
        .iter()
        .filter(|it| !it.is_early)
        .map(|it| it.ideal_ns.max(1) as f64)
        .reduce(f64::min);
    match key.metric {
        ReadMax | WriteMax => Some(figure + nic_ns),
        ReadP50 | ReadP99 | WriteP50 | WriteP99 => is_maximum.then_some(figure + nic_ns),
        IterationP99 => (is_maximum || iterations < 100).then_some(figure + nccl_ns),
        SlowdownP50 | SlowdownP99 => is_maximum.then_some(figure + wait_ns / ideal_ns?),
        LastDelivery => Some(figure + wait_ns),
        CollectiveTime | IterationTime | ExposedCommunication | CriticalCollectiveTime => {
            Some(figure + nccl_ns / iterations as f64)
        }
        BusBandwidth | BusBandwidthMin => {
            let LoadKind::Collective { bytes, bus_factor, .. } = job?.kind else { return None };
            let iterations = if key.metric == BusBandwidth { iterations } else { 1 };
            let bus_bytes = bytes as f64 * bus_factor * iterations as f64;
            Some(1.0 / (1.0 / figure + nccl_ns / bus_bytes)).filter(|it| it.is_finite())
        }
        // The late message loses this much of its rate, and its load can lose no more.
        Throughput | VictimShare => Some(figure * ideal_ns? / (ideal_ns? + wait_ns)),
        // Rates that are lowered by a factor of at most k keep 4k / (k + 1)² of an even index (Kantorovich).
        Fairness | FairnessMin => {
            let factor = 1.0 + wait_ns / ideal_ns?;
            Some(figure * 4.0 * factor / (factor + 1.0) / (factor + 1.0))
        }
        PausedShare | PausedShareMax | PauseFrames | LongestPause | PeakQueue | PeakBuffer
        | Overflow | Drops | TrimmedPackets | Undelivered | Deadlocks => None,
    }
}

/// The tag of the load that has the figure for this `key`. There is none if the key must stand for all loads,
/// because they are too many to have figures of their own.
fn tag_of<'a>(run: &'a MeasuredRun, key: &'a MetricKey) -> Option<&'a String> {
    let has_parts =
        || run.metrics.iter().any(|(it, _)| it.metric == key.metric && it.load.is_some());
    key.load.as_ref().or_else(|| run.sources.get(key)?.load.as_ref().filter(|_| has_parts()))
}

/// Returns the jobs that the figure for this `key` covers, each at the largest of its sizes.
fn jobs_of<'a>(run: &'a MeasuredRun, key: &MetricKey) -> Vec<&'a Load> {
    let size = |load: &Load| match load.kind {
        LoadKind::Collective { bytes, .. } => Some(bytes),
        _ => None,
    };
    let tag = tag_of(run, key);
    let loads = run.summary.loads.iter().filter(|load| is_job_with(load, tag));
    let by_job = loads.into_grouping_map_by(|load| (size(load).is_some(), load.job));
    by_job.max_by_key(|_, load| size(load)).into_values().collect()
}

/// Whether a `load` is a job whose collectives have this `tag`, or any job if there is no tag.
fn is_job_with(load: &Load, tag: Option<&String>) -> bool {
    let of_traffic = match &load.kind {
        LoadKind::Job { tags, .. } => &tags[..],
        LoadKind::Collective { .. } => &[],
        _ => return false,
    };
    let is_checkpoint = load.checkpoints().is_some_and(|it| Some(&it.writes.tag) == tag);
    !is_checkpoint && tag.is_none_or(|tag| *tag == load.tag || of_traffic.contains(tag))
}
