//! Marks the figures of a run that did not simulate every packet, and gives each an interval.
//!
//! A figure that windows have corrected has both in the run's summary. Any other is the fluid model's,
//! and its interval is the error that `validate fluid` has shown for its kind. Both hold only for what the
//! fluid model simulates, so the run's `gaps` then widen them or take their ends away.

mod gaps;

use std::collections::BTreeMap;

use fabric_records::{Engine, Load, LoadKind, Summary};

pub use gaps::Stall;

use crate::{Better, Figure, Metric, MetricKey, Metrics, Provenance, Provenances, Unit};

/// The factor by which the fluid model may be off in the time that a large transfer takes.
pub const FLUID_TRANSFER_ERROR: f64 = 1.35;

/// The same for a tail, which a few messages decide.
pub const FLUID_TAIL_ERROR: f64 = 2.0;

/// The same for peaks and counts of the fabric.
pub const FLUID_FABRIC_ERROR: f64 = 4.0;

/// By how much the fluid model may be off in a share or an index.
const FLUID_SHARE_ERROR: f64 = 0.3;

/// With fewer operations, the 99th percentile is only the slowest.
const MIN_OPERATIONS_FOR_P99: u64 = 100;

/// Returns the figures of a `run` whose tables gave the `measured` ones, and notes in `sources` what each
/// rests on.
pub(crate) fn apply(run: &Summary, measured: Metrics, sources: &mut Provenances) -> Metrics {
    if run.basis() == Engine::Packet {
        return measured;
    }
    let sampled = |key: &MetricKey| run.sampling.as_ref()?.estimates.get(&key.to_string());
    // A window that held the whole run has had the luck of a packet run.
    let inexact = |key: &MetricKey, fluid| {
        sampled(key).map_or(Some(fluid), |it| (it.high != Some(it.low)).then_some(it.figure))
    };
    let mut intervals = BTreeMap::new();
    for (key, fluid) in measured.iter() {
        let of_load = || Provenance { load: key.load.clone(), ..Provenance::default() };
        let source = sources.entry(key.clone()).or_insert_with(of_load);
        let ends = match sampled(key) {
            Some(it) => [it.low, it.high.unwrap_or(f64::INFINITY)],
            // Whether a load finishes can depend on single packets, and no window is long enough to show it.
            None if source.never_finished.is_some() => [0.0, f64::INFINITY],
            None => fluid_interval(key, fluid, &measured, run),
        };
        source.basis = if sampled(key).is_some() { Engine::Sampled } else { Engine::Fluid };
        let ends = match inexact(key, fluid) {
            Some(figure) => with_waits(ends, [fluid, figure], key.metric, source, run),
            None => ends,
        };
        let ends =
            within_a_step(on_any_critical_path(ends, key.metric, &measured), key.metric, run);
        intervals.insert(key, gaps::widen(ends, inexact(key, fluid), key, source, &measured, run));
    }
    for (key, time) in measured.iter().filter(|it| it.0.metric == Metric::IterationTime) {
        let more = error_of_checkpoint(time, &sources[key], &intervals, &measured, run);
        if let Some((own, [less, more])) = intervals.get_mut(key).zip(more) {
            own.ends = [(own.ends[0] - less).max(0.0), own.ends[1] + more];
        }
    }
    for (key, fluid) in measured.iter() {
        if let Some(skew) = error_of_skew(key.metric, &sources[key], &measured, run)
            && let Some(figure) = inexact(key, fluid)
            && let Some(Interval { ends, .. }) = intervals.get_mut(key)
        {
            *ends = [ends[0].min(figure - skew).max(0.0), ends[1].max(figure + skew)];
        }
    }
    for (key, own) in &intervals {
        let Interval { ends, reason } = with_other_loads(key, own.clone(), &intervals);
        let source = sources.get_mut(key).expect("every estimate has been given a source");
        (source.interval, source.unbounded) = (Some(ends.map(Figure)), reason.map(str::to_owned));
    }
    let figure = |key, fluid| sampled(key).map_or(fluid, |it| it.figure);
    measured.iter().map(|(key, fluid)| (key.clone(), figure(key, fluid))).collect()
}

/// The least and the most that a packet run is expected to give, with the gap that has widened them, if one has.
#[derive(Clone)]
struct Interval<'a> {
    ends: [f64; 2],
    reason: Option<&'a str>,
}

/// A read or a write that waits on its QP behind a long message inherits the whole error of that message. Windows have
/// corrected the `fluid` figure of the `metric` to `figure`.
fn with_waits(
    [low, high]: [f64; 2],
    [fluid, figure]: [f64; 2],
    metric: Metric,
    source: &Provenance,
    run: &Summary,
) -> [f64; 2] {
    let key = MetricKey { load: source.load.clone(), metric }.to_string();
    let waiting = run.estimation.as_ref().and_then(|it| it.waiting.get(&key));
    let Some(waiting) = waiting.filter(|_| fluid.is_finite()) else { return [low, high] };
    let is_decisive = waiting.fluid_ns as f64 >= fluid;
    let earlier = if is_decisive { waiting.fluid_ns.saturating_sub(waiting.least_ns) } else { 0 };
    [low.min(figure - earlier as f64).max(0.0), high.max(waiting.most_ns as f64 + figure - fluid)]
}

/// The fluid model knows no time more exactly than a step, and windows begin in its state.
fn within_a_step([low, high]: [f64; 2], metric: Metric, run: &Summary) -> [f64; 2] {
    let is_time = metric.unit() == Unit::Nanoseconds && high > 0.0;
    let step = run.estimation.as_ref().filter(|_| is_time).map_or(0.0, |it| it.step_ns as f64);
    [(low - step).max(0.0), high + step]
}

/// Where several kinds of traffic overlap, a microsecond can move the critical path from one to another. So one kind can
/// have none of that path, or the part of the others too.
fn on_any_critical_path([low, high]: [f64; 2], metric: Metric, all: &Metrics) -> [f64; 2] {
    if metric != Metric::CriticalCollectiveTime {
        return [low, high];
    }
    let of_loads = all.iter().filter(|(key, _)| key.metric == metric && key.load.is_some());
    match &Vec::from_iter(of_loads.map(|it| it.1))[..] {
        [] | [_] => [low, high],
        times => [0.0, high.max(times.iter().sum())],
    }
}

/// Returns by how much less and how much more than its `time` an iteration of `[[training]]` can take, because a part of
/// it may be a blocking checkpoint. Other jobs count their checkpoints among their exposed communication.
fn error_of_checkpoint(
    time: f64,
    source: &Provenance,
    all: &BTreeMap<&MetricKey, Interval<'_>>,
    figures: &Metrics,
    run: &Summary,
) -> Option<[f64; 2]> {
    let mut jobs = run.loads.iter().filter(|it| matches!(it.kind, LoadKind::Collective { .. }));
    let job = jobs.find(|it| Some(&it.tag) == source.load.as_ref())?;
    let key = MetricKey::of_load(&format!("{}-checkpoint", job.tag), Metric::WriteMax);
    let ([low, high], whole) = (all.get(&key)?.ends, figures.get(key).filter(|it| it.is_normal())?);
    Some([whole - low, high - whole].map(|error| error.max(0.0) * (time / whole).min(1.0)))
}

/// A checkpoint is timed from the start of its first rank, and each rank starts when its own iteration ends. If a `metric` is
/// the time of a checkpoint, returns how much nearer together or further apart those starts can be with packets.
/// Windows measure only the mean pace of a job, so they do not narrow that.
fn error_of_skew(metric: Metric, source: &Provenance, all: &Metrics, run: &Summary) -> Option<f64> {
    if !matches!(metric, Metric::WriteP50 | Metric::WriteP99 | Metric::WriteMax) {
        return None;
    }
    let job = source.load.as_ref()?.strip_suffix("-checkpoint")?;
    let key = MetricKey::of_load(job, Metric::IterationTime);
    let [earliest, latest] = fluid_interval(&key, all.get(&key)?, all, run);
    Some(latest - earliest)
}

/// A figure of the whole run is that of its worst load, and packets may make another load the worst.
fn with_other_loads<'a>(
    key: &MetricKey,
    own: Interval<'a>,
    all: &BTreeMap<&MetricKey, Interval<'a>>,
) -> Interval<'a> {
    let better = key.metric.better();
    let end = usize::from(better == Better::Lower);
    let of_loads = all.iter().filter(|(it, _)| key.load.is_none() && it.metric == key.metric);
    of_loads.fold(own, |mut worst, (_, other)| {
        if better.lead(other.ends[end], worst.ends[end]) < 0.0 {
            (worst.ends[end], worst.reason) = (other.ends[end], other.reason.or(worst.reason));
        }
        worst
    })
}

/// Returns for each generated load that counts for the figure with this `key` whether it is a job.
fn are_jobs(key: &MetricKey, run: &Summary) -> Vec<bool> {
    let of_load = |load: &Load| {
        let tags = if let LoadKind::Job { tags, .. } = &load.kind { &tags[..] } else { &[] };
        let counts = key.load.as_ref().is_none_or(|it| *it == load.tag || tags.contains(it));
        counts.then_some(matches!(load.kind, LoadKind::Job { .. } | LoadKind::Collective { .. }))
    };
    run.loads.iter().filter_map(of_load).collect()
}

/// The phases of a job come at other times with packets, so a few reads or writes beside it can meet congestion that they
/// all miss in the fluid model. Returns how many times more than theirs the worst slowdown of the run is.
fn at_the_worst_time(key: &MetricKey, all: &Metrics, run: &Summary) -> f64 {
    let are_few =
        |it: &Load| Some(&it.tag) == key.load.as_ref() && it.operations < MIN_OPERATIONS_FOR_P99;
    let applies =
        run.loads.iter().any(are_few) && are_jobs(&key.metric.into(), run).contains(&true);
    let own = all.get(MetricKey { load: key.load.clone(), metric: Metric::SlowdownP99 });
    let both = all.get(Metric::SlowdownP99).zip(own).filter(|_| applies);
    both.map_or(1.0, |(worst, own)| (worst / own).max(1.0))
}

/// Returns the least and the most that a packet run is expected to give for a fluid `figure`.
fn fluid_interval(key: &MetricKey, figure: f64, all: &Metrics, run: &Summary) -> [f64; 2] {
    use Metric::*;
    let within = |factor: f64| [figure / factor, figure * factor];
    let are_jobs = are_jobs(key, run);
    match key.metric {
        _ if figure.is_infinite() => [0.0, f64::INFINITY],
        IterationTime => {
            let of = |metric| all.get(MetricKey { load: key.load.clone(), metric });
            let parts = [ExposedCommunication, CriticalCollectiveTime, CollectiveTime];
            let network = parts.into_iter().filter_map(of).reduce(f64::max).unwrap_or(figure);
            let network = network.min(figure);
            [1.0 / FLUID_TRANSFER_ERROR, FLUID_TRANSFER_ERROR]
                .map(|it| figure + network * (it - 1.0))
        }
        CollectiveTime | BusBandwidth | ExposedCommunication | CriticalCollectiveTime => {
            within(FLUID_TRANSFER_ERROR)
        }
        LastDelivery if !are_jobs.is_empty() && !are_jobs.contains(&false) => {
            within(FLUID_TRANSFER_ERROR)
        }
        // One message decides when any other load ends, so the time of that message is a tail.
        LastDelivery => {
            let of = |metric| all.get(MetricKey { load: key.load.clone(), metric });
            let longest = [ReadMax, WriteMax].into_iter().filter_map(of).reduce(f64::max);
            let tail = longest.map_or(figure, |it| it.min(figure));
            let [low, high] =
                [1.0 / FLUID_TAIL_ERROR, FLUID_TAIL_ERROR].map(|it| figure + tail * (it - 1.0));
            [low.min(figure / FLUID_TRANSFER_ERROR), high.max(figure * FLUID_TRANSFER_ERROR)]
        }
        // The fluid model keeps only the totals of a connection's slices, whose percentiles are not those of single slices.
        SlowdownP99 if are_jobs.contains(&true) => [0.0, f64::INFINITY],
        ReadP99 | ReadMax | WriteP99 | WriteMax => [
            figure / FLUID_TAIL_ERROR,
            figure * FLUID_TAIL_ERROR * at_the_worst_time(key, all, run),
        ],
        ReadP50 | WriteP50 | SlowdownP50 | SlowdownP99 | IterationP99 | BusBandwidthMin
        | Throughput => within(FLUID_TAIL_ERROR),
        PausedShare | PausedShareMax | PauseFrames | LongestPause | Deadlocks
            if run.lossless_priorities.is_empty() =>
        {
            [0.0; 2]
        }
        // The fluid model shares a link evenly among equal QPs. With packets, their phases can favour a few.
        Fairness | FairnessMin => [0.0, (figure + FLUID_SHARE_ERROR).min(figure.max(1.0))],
        VictimShare => [0.0, figure + FLUID_SHARE_ERROR],
        // One pause can be all of a share, and packets need not have that pause.
        PausedShare | PausedShareMax => [0.0, (figure + FLUID_SHARE_ERROR).min(figure.max(1.0))],
        // A message is lost only with its packets.
        Undelivered if figure == 0.0 && run.drops.total() == 0 => [0.0; 2],
        // Only packets show whether headroom is enough, and whether a cycle of pauses locks.
        Overflow | Drops | TrimmedPackets | Undelivered | Deadlocks => [0.0, f64::INFINITY],
        // A pause of the fluid model lasts whole steps, and packets can have many pauses in one step.
        PauseFrames => [0.0, f64::INFINITY],
        LongestPause if figure == 0.0 => [0.0, f64::INFINITY],
        // A queue that only just reaches XOFF need not reach it with packets.
        LongestPause => [0.0, figure * FLUID_FABRIC_ERROR],
        PeakQueue | PeakBuffer => {
            let in_step = run.estimation.as_ref().map_or(0.0, |it| it.step_bytes as f64);
            // The bursts in which NICs send add to every queue, so only the deepest is sure to be in a buffer.
            let deepest = all.get(PeakQueue).unwrap_or_default();
            [
                (deepest - in_step).max(0.0) / FLUID_FABRIC_ERROR,
                figure * FLUID_FABRIC_ERROR + in_step,
            ]
        }
    }
}

#[cfg(test)]
mod tests {
    use fabric_records::{Estimate, Estimation, Sampling};

    use super::*;

    /// Returns the interval of the whole run, if windows have had only the slower of two loads.
    fn interval(estimation: Option<Estimation>) -> [f64; 2] {
        let [steady, burst] = ["steady", "burst"].map(|it| MetricKey::of_load(it, Metric::ReadP99));
        let (whole, seen) = (
            MetricKey::from(Metric::ReadP99),
            Estimate { fluid: 10.0, figure: 10.0, low: 9.0, high: Some(11.0) },
        );
        let estimates = [&whole, &steady].map(|key| (key.to_string(), seen)).into();
        let run = Summary {
            engine: Some(Engine::Sampled),
            sampling: Some(Box::new(Sampling { estimates, ..Sampling::default() })),
            estimation: estimation.map(Box::new),
            ..Summary::default()
        };
        let mut sources = Provenances::new();
        apply(
            &run,
            Metrics::from_iter([(whole.clone(), 10.0), (steady, 10.0), (burst, 8.0)]),
            &mut sources,
        );
        sources[&whole].interval.unwrap().map(|it| it.0)
    }

    #[test]
    fn the_interval_of_the_whole_run_reaches_as_far_as_that_of_a_load_that_had_no_window() {
        assert_eq!(interval(Some(Estimation::default())), [9.0, 16.0]);
    }

    #[test]
    fn an_estimate_whose_gaps_were_not_recorded_has_no_bounds() {
        assert_eq!(interval(None), [0.0, f64::INFINITY]);
    }
}
