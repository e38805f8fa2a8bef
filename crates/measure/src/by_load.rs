//! The metrics of traffic, measured for each part of the load on its own.
//!
//! A mean or a percentile over everything improves whenever easy traffic is added, so a failing job
//! could hide among good ones. Each training job, each other load and each tag is therefore
//! measured alone, and a metric is the worst of their figures.

use std::collections::{BTreeMap, BTreeSet};

use fabric_model::Fabric;
use fabric_records::{Load, LoadKind, Status, Summary};
use itertools::Itertools;

use super::operations::Operation;
use super::slowdowns::{DeliveryCounts, Group, Slowdowns};
use super::worst::WorstLoads;
use super::{HostGroups, Series, blocking_checkpoints, bus_bandwidth, compute_between};
use crate::loads::Loads;
use crate::part::Part;
use crate::samples::{is_maximum, nearest_rank};
use crate::units::{Fairness, Nanos};
use crate::{Figure, Metric, Provenance, Samples};

pub(super) const FAIRNESS_METRICS: [Metric; 2] = [Metric::Fairness, Metric::FairnessMin];

const ITERATION_METRICS: [Metric; 2] = [Metric::IterationTime, Metric::IterationP99];
const READ_METRICS: [Metric; 3] = [Metric::ReadP50, Metric::ReadP99, Metric::ReadMax];
const WRITE_METRICS: [Metric; 3] = [Metric::WriteP50, Metric::WriteP99, Metric::WriteMax];

const SLOWDOWN_PERCENTILES: [(Metric, f64); 2] =
    [(Metric::SlowdownP50, 50.0), (Metric::SlowdownP99, 99.0)];

/// Returns the percentiles that are the [neighbours](Provenance::neighbours) of the median of so many samples.
fn around_median(count: usize) -> [f64; 2] {
    let distance = (100.0 / count as f64).clamp(5.0, 49.0);
    [50.0 - distance, 50.0 + distance]
}

/// Measures the figures that come from single messages, reads and iterations.
pub(crate) fn of_messages<'a>(
    summary: &Summary,
    (operations, slowdowns): (&[(&Load, Vec<Operation>)], &Slowdowns),
    fabric: Option<&Fabric>,
    host_groups: &HostGroups,
    reported_tags: &'a BTreeSet<&'a str>,
) -> WorstLoads<'a> {
    let (loads, groups) = (Loads::of(summary), &slowdowns.groups);
    let mut worst = WorstLoads::new(reported_tags);
    let mut names = offer_operations(&mut worst, operations, fabric, summary);
    names.extend(backgrounds_that_share_tags(summary));
    slowdowns.for_each_group(|position, sorted| {
        let (group, counts) = &groups[position];
        let mut source = group.part.source(&names, &host_groups.names);
        source.part = source.part.map(|name| format!("{name}, messages of {}", group.class));
        let percentiles = counts.percentiles(sorted);
        offer_slowdowns(&mut worst, percentiles, counts, &source);
        if let Some(tag) = group.part.job_tag(&loads) {
            let source = Provenance { load: Some(tag.to_owned()), ..source };
            worst.offer_again(|worst| offer_slowdowns(worst, percentiles, counts, &source));
        }
    });
    offer_deliveries(&mut worst, groups, |part| [Some(&part.tag), None]);
    let job_tags =
        BTreeSet::from_iter(groups.iter().filter_map(|(group, _)| group.part.job_tag(&loads)));
    // Another load, or a part of another job, may have the job's own tag, and then counts with it.
    worst.offer_again(|worst| {
        offer_deliveries(worst, groups, |part| {
            [part.job_tag(&loads), job_tags.get(&*part.tag).copied()]
        });
    });
    worst
}

impl DeliveryCounts {
    fn finished(&self) -> usize {
        self.on_network.saturating_sub(self.undelivered) as usize
    }

    /// The median between its neighbours, and the 99th percentile, of the messages that finished. It is given the `sorted`
    /// slowdowns of all, each with its count. The others are infinitely slow, and so come last.
    fn percentiles(&self, sorted: impl Iterator<Item = (f64, u64)>) -> Option<[f64; 4]> {
        let [below, above] = around_median(self.finished());
        let ranks =
            [below, 50.0, above, 99.0].map(|percent| nearest_rank(percent, self.finished()));
        let mut wanted = ranks.into_iter().filter(|&rank| rank <= self.finished()).peekable();
        let (mut found, mut passed) = (Vec::new(), 0u64);
        for (figure, count) in sorted {
            passed = passed.saturating_add(count);
            while wanted.next_if(|&rank| rank as u64 <= passed).is_some() {
                found.push(figure);
            }
        }
        found.try_into().ok()
    }
}

/// Offers one group's [`percentiles`](DeliveryCounts::percentiles).
fn offer_slowdowns(
    worst: &mut WorstLoads,
    percentiles: Option<[f64; 4]>,
    counts: &DeliveryCounts,
    source: &Provenance,
) {
    let offer = |worst: &mut WorstLoads| {
        let Some([below, median, above, p99]) = percentiles else { return };
        let figures = [(median, Some([below, above].map(Figure))), (p99, None)];
        for ((metric, percent), (figure, neighbours)) in
            SLOWDOWN_PERCENTILES.into_iter().zip(figures)
        {
            let maximum_of = is_maximum(percent, counts.finished()).then_some(counts.on_network);
            let with_count = || Provenance { maximum_of, neighbours, ..source.clone() };
            worst.offer_from(metric, source.load.as_deref(), figure, with_count);
        }
    };
    if counts.undelivered == 0 {
        return offer(worst);
    }
    let metrics = SLOWDOWN_PERCENTILES.map(|(metric, _)| metric);
    worst.offer_never_finished(&metrics, counts.undelivered, source);
    worst.offer_remainder(offer);
}

/// Offers each load of reads or writes, and each training job at its largest size. Returns what to call each
/// load, by its first id.
fn offer_operations(
    worst: &mut WorstLoads,
    loads: &[(&Load, Vec<Operation>)],
    fabric: Option<&Fabric>,
    Summary { status, sampling, .. }: &Summary,
) -> BTreeMap<u64, String> {
    let status = *status;
    let parts = Vec::from_iter(loads.chunk_by(|(a, _), (b, _)| is_same_job(a, b)));
    let kind_of = |part: &[(&Load, _)]| {
        let Load { tag, kind, .. } = part[0].0;
        (tag.clone(), *kind == LoadKind::Reads, *kind == LoadKind::Writes)
    };
    let counts = parts.iter().counts_by(|part| kind_of(part));
    let mut numbers = BTreeMap::<_, usize>::new();
    let mut names = BTreeMap::new();
    for part in parts {
        let number = numbers.entry(kind_of(part)).or_default();
        *number += 1;
        let largest = part.iter().max_by_key(|(load, _)| collective_bytes(load));
        let (load, operations) = largest.expect("a chunk is never empty");
        let name = name_of(load, (counts[&kind_of(part)] > 1).then_some(*number));
        let source = Provenance {
            load: Some(load.tag.clone()),
            part: Some(name.clone()),
            ..Provenance::default()
        };
        let never_ends = |it: &&Operation| it.time(status) == Some(Nanos::NEVER);
        let unfinished = part.iter().flat_map(|(_, operations)| operations).filter(never_ends);
        let left_out = part.iter().map(|(load, kept)| load.operations - kept.len() as u64);
        let never_finished = left_out.fold(unfinished.count() as u64, u64::saturating_add);
        let late_ns = sampling.as_ref().and_then(|it| it.late_ns.get(&load.first_id));
        let compute_ns = fabric.and_then(|fabric| compute_between(fabric, load));
        let compute_ns = compute_ns.map(|it| it + late_ns.copied().unwrap_or(0) as f64);
        let checkpoints = fabric.and_then(|fabric| {
            let (first_id, numbers) = blocking_checkpoints(fabric, load)?;
            loads.iter().find(|(it, _)| it.first_id == first_id)?.1.get(numbers)
        });
        let (stuck, written): (Vec<_>, Vec<_>) =
            checkpoints.unwrap_or_default().iter().partition(never_ends);
        let offer_iterations = |worst: &mut WorstLoads, operations: &[Operation]| {
            offer_iteration_time(worst, operations, &written, compute_ns, &source);
        };
        if matches!(load.kind, LoadKind::Job { .. }) {
            // The iterations of a job of programs are measured from its operations.
        } else if never_finished > 0 {
            if compute_ns.is_some() {
                worst.offer_never_finished(&ITERATION_METRICS, never_finished, &source);
            }
            let metrics = match load.kind {
                LoadKind::Reads => READ_METRICS,
                LoadKind::Writes => WRITE_METRICS,
                _ => [Metric::CollectiveTime, Metric::BusBandwidth, Metric::BusBandwidthMin],
            };
            worst.offer_never_finished(&metrics, never_finished, &source);
            if load.kind == LoadKind::Reads && operations.iter().any(Operation::is_incast) {
                worst.offer_never_finished(&FAIRNESS_METRICS, never_finished, &source);
            }
            let finished = Vec::from_iter(operations.iter().filter(|it| !never_ends(it)).copied());
            worst.offer_remainder(|worst| {
                offer_finished(worst, load, &finished, &source);
                offer_iterations(worst, &finished);
            });
        } else {
            offer_finished(worst, load, operations, &source);
            if stuck.is_empty() {
                offer_iterations(worst, operations);
            } else {
                worst.offer_never_finished(&ITERATION_METRICS, stuck.len() as u64, &source);
                worst.offer_remainder(|worst| offer_iterations(worst, operations));
            }
        }
        for (load, _) in part {
            // A job's checkpoints have its first id too, and come after it.
            names.entry(load.first_id).or_insert_with(|| name.clone());
        }
    }
    names
}

/// Offers the times of the iterations of a training job with these `collectives` and blocking
/// `checkpoints`. Any other load has no `compute_ns`.
fn offer_iteration_time(
    worst: &mut WorstLoads,
    collectives: &[Operation],
    checkpoints: &[&Operation],
    compute_ns: Option<f64>,
    source: &Provenance,
) {
    let span = Operation::span_of(collectives.iter().chain(checkpoints.iter().copied()));
    if let Some((span, compute_ns)) = span.zip(compute_ns).filter(|_| !collectives.is_empty()) {
        // No computation comes before the first collective, so the span lacks one.
        let time_ns = (span.0 + compute_ns) / collectives.len() as f64;
        worst.offer_from(Metric::IterationTime, source.load.as_deref(), time_ns, || source.clone());
        // Each iteration lasts until the next begins, and the last has what remains.
        let starts = Vec::from_iter(collectives.iter().filter_map(Operation::start_ns).sorted());
        let others =
            Vec::from_iter(starts.array_windows().map(|[from, until]| (until - from) as f64));
        let last = span.0 + compute_ns - others.iter().sum::<f64>();
        let p99 = Samples::from_iter(others.into_iter().chain([last])).percentile(99.0);
        let maximum_of = is_maximum(99.0, starts.len()).then_some(starts.len() as u64);
        let with_count = || Provenance { maximum_of, ..source.clone() };
        worst.offer_from(
            Metric::IterationP99,
            source.load.as_deref(),
            p99.unwrap_or(last),
            with_count,
        );
    }
}

/// Offers the figures of some `operations` of a `load`, all of which finished.
fn offer_finished(
    worst: &mut WorstLoads,
    load: &Load,
    operations: &[Operation],
    source: &Provenance,
) {
    let name = source.part.as_deref().unwrap_or_default();
    let times: Samples<Nanos> =
        operations.iter().filter_map(|it| it.time(Status::Finished)).collect();
    if let LoadKind::Collective { bytes, bus_factor, .. } = load.kind {
        let bandwidth = |time| bus_bandwidth(bytes, bus_factor, time).0;
        let (fastest, highest) = (times.min().map(f64::from), times.min().map(bandwidth));
        for (metric, figure, best) in [
            (Metric::CollectiveTime, times.mean().map(f64::from), fastest),
            (Metric::BusBandwidth, times.mean().map(bandwidth), highest),
            (Metric::BusBandwidthMin, times.max().map(bandwidth), highest),
        ] {
            if let Some(figure) = figure {
                let neighbours = best.map(|it| [Figure(it); 2]);
                worst.offer_from(metric, Some(&load.tag), figure, || Provenance {
                    neighbours,
                    ..source.clone()
                });
            }
        }
    } else if load.kind == LoadKind::Writes {
        offer_times(worst, WRITE_METRICS, &load.tag, &times, name);
    } else {
        offer_times(worst, READ_METRICS, &load.tag, &times, name);
        let fairness = operations.iter().filter_map(Operation::fairness).collect();
        offer_fairness(worst, &fairness, source);
    }
}

/// Offers the median, the 99th percentile and the maximum of `times`, as these three `metrics`.
fn offer_times(
    worst: &mut WorstLoads,
    metrics: [Metric; 3],
    tag: &str,
    times: &Samples<Nanos>,
    name: &str,
) {
    let count = times.iter().len();
    for (metric, percent) in metrics.into_iter().zip([50.0, 99.0, 100.0]) {
        if let Some(time) = times.percentile(percent) {
            let is_in_disguise = percent < 100.0 && is_maximum(percent, count);
            let maximum_of = is_in_disguise.then_some(count as u64);
            let around = around_median(count).map(|it| times.percentile(it).unwrap_or(time));
            worst.offer_from(metric, Some(tag), time.0, || Provenance {
                load: Some(tag.to_owned()),
                part: Some(name.to_owned()),
                maximum_of,
                neighbours: (percent == 50.0).then(|| around.map(|it| Figure(it.0))),
                ..Provenance::default()
            });
        }
    }
}

pub(super) fn offer_fairness(
    worst: &mut WorstLoads,
    incasts: &Samples<Fairness>,
    source: &Provenance,
) {
    for (metric, index) in
        [(Metric::Fairness, incasts.mean()), (Metric::FairnessMin, incasts.min())]
    {
        if let Some(index) = index {
            worst.offer_from(metric, source.load.as_deref(), index.0, || source.clone());
        }
    }
}

/// Offers the total of each tag. A group counts under all its `tags_of`, which must differ.
fn offer_deliveries<'a>(
    worst: &mut WorstLoads,
    groups: &'a [(Group, DeliveryCounts)],
    tags_of: impl Fn(&'a Part) -> [Option<&'a str>; 2],
) {
    let mut by_tag = BTreeMap::<&str, DeliveryCounts>::new();
    let tagged = groups.iter().flat_map(|(group, counts)| {
        tags_of(&group.part).into_iter().flatten().map(move |tag| (tag, counts))
    });
    for (tag, counts) in tagged {
        let total = by_tag.entry(tag).or_default();
        total.undelivered = total.undelivered.saturating_add(counts.undelivered);
        total.last_delivery_ns = total.last_delivery_ns.max(counts.last_delivery_ns);
    }
    for (tag, DeliveryCounts { undelivered, last_delivery_ns, .. }) in by_tag {
        let last = last_delivery_ns.filter(|_| undelivered == 0).map_or(Nanos::NEVER, Nanos::from);
        let part = || Some(tag.to_owned());
        worst.offer(Metric::LastDelivery, Some(tag), last.0, None, part);
        worst.offer(Metric::Undelivered, Some(tag), undelivered as f64, None, part);
    }
}

/// The first id and the name of each background load whose tag another one has too.
pub(super) fn backgrounds_that_share_tags(summary: &Summary) -> BTreeMap<u64, String> {
    let loads = summary.loads.iter().filter(|load| load.kind == LoadKind::Background);
    let sharing = loads.into_group_map_by(|load| &load.tag).into_values().filter(|it| it.len() > 1);
    let numbered = sharing.flat_map(|loads| (1..).zip(loads));
    numbered.map(|(number, load)| (load.first_id, name_of(load, Some(number)))).collect()
}

/// Whether `next` is a further size of the same training job. Older run folders do not number their
/// jobs, so there a job is taken to go on for as long as its sizes grow.
fn is_same_job(load: &Load, next: &Load) -> bool {
    match load.job {
        Some(job) => next.job == Some(job),
        None => {
            (&load.tag, Series::of(&load.kind)) == (&next.tag, Series::of(&next.kind))
                && collective_bytes(load) < collective_bytes(next)
        }
    }
}

fn collective_bytes(load: &Load) -> Option<u64> {
    match load.kind {
        LoadKind::Collective { bytes, .. } => Some(bytes),
        _ => None,
    }
}

/// `number` tells it from the other jobs, or the other loads of its kind, that have its tag.
fn name_of(load: &Load, number: Option<usize>) -> String {
    let tag = &load.tag;
    match (Series::of(&load.kind), number) {
        (Some(series), Some(number)) => format!("job {number} of {tag}, the {series}"),
        (None, Some(number)) => format!("load {number} of {tag}"),
        (_, None) => tag.clone(),
    }
}
