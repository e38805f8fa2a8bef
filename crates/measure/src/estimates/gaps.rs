//! What the [gaps](fabric_records::Gap) of a run do to the intervals of its figures.

use fabric_records::{Effect, Gap, Load, LoadKind, Summary};
use itertools::Itertools;

use super::Interval;
use crate::{Better, Metric, MetricKey, Metrics, Provenance};

/// The ranks that a stall spares begin the next collective early and wait in it, so up to two are slow.
const MAX_SLOWED_COLLECTIVES: f64 = 2.0;

/// A job with so many collectives has shown its own luck in the fluid model, and so has a load with so many reads or writes.
const MANY_COLLECTIVES: u64 = 8;
const MANY_OPERATIONS: u64 = 400;

/// With packets, the unluckiest of those collectives can be so many times as far from their mean.
const WORST_LUCK: f64 = 2.0;

/// Returns the interval with these `ends`, widened by every gap of the `run` that can move its figure.
/// `unlucky` is that figure, if [luck](Effect::Luck) can have moved it.
pub(super) fn widen<'a>(
    mut ends: [f64; 2],
    unlucky: Option<f64>,
    key: &MetricKey,
    source: &mut Provenance,
    figures: &Metrics,
    run: &'a Summary,
) -> Interval<'a> {
    let Some(estimation) = &run.estimation else {
        source.confidence = None;
        return Interval {
            ends: [0.0, f64::INFINITY],
            reason: Some("the run has not recorded what it leaves out"),
        };
    };
    let mut reason = None;
    // Gaps with one reason are of different loads, so their stalls do not add up.
    let (mut unstalled, mut last_reason) = (ends, "");
    for gap in estimation.gaps.iter().filter(|gap| affects(gap, key, run)) {
        let before = ends;
        if std::mem::replace(&mut last_reason, &gap.reason) != gap.reason {
            unstalled = ends;
        }
        for &effect in &gap.effects {
            let [low, high] = match (effect, unlucky) {
                (Effect::Luck { ns }, Some(figure)) => {
                    let of = (source.load.as_deref(), key.metric);
                    with_luck(figure, ns as f64, of, figures, run).unwrap_or(ends)
                }
                (Effect::Stall { .. }, _) => {
                    reach(effect, unstalled, key.metric, source, figures, run)
                }
                _ => reach(effect, ends, key.metric, source, figures, run),
            };
            ends = [ends[0].min(low), ends[1].max(high)];
        }
        if ends != before
            || (reason.is_none() && gap.effects.iter().any(|&it| counts(key.metric, it)))
        {
            reason = Some(gap.reason.as_str());
        }
    }
    // A queue at its limit fails every requirement on drops, and that is sure once a window has shown it.
    let has_failed = run.sampling.as_ref().is_some_and(|it| it.lossless_queues_at_limit > 0);
    Interval { ends, reason: reason.filter(|_| !(has_failed && source.queues_at_limit.is_some())) }
}

/// Returns whether a `gap` is of a load that counts for the figure with this `key`.
fn affects(gap: &Gap, key: &MetricKey, run: &Summary) -> bool {
    let has_reads = |load: &Load| load.kind == LoadKind::Reads && gap.tags.contains(&load.tag);
    match (&key.load, key.metric) {
        _ if gap.tags.is_empty() => true,
        (Some(tag), _) => gap.tags.contains(tag),
        (None, Metric::ReadP50 | Metric::ReadP99 | Metric::ReadMax) => {
            run.loads.iter().any(has_reads)
        }
        (None, _) => true,
    }
}

/// Returns whether a `metric` counts the events that an `effect` allows.
fn counts(metric: Metric, effect: Effect) -> bool {
    match effect {
        Effect::Trims => metric == Metric::TrimmedPackets,
        Effect::Overflow => matches!(metric, Metric::Overflow | Metric::Drops),
        Effect::Drops => metric == Metric::Drops,
        Effect::Undelivered => metric == Metric::Undelivered,
        Effect::Deadlocks => metric == Metric::Deadlocks,
        Effect::Pauses => metric == Metric::PauseFrames,
        _ => false,
    }
}

/// Returns how far an `effect` can move the `ends` of an interval.
fn reach(
    effect: Effect,
    ends @ [low, high]: [f64; 2],
    metric: Metric,
    source: &Provenance,
    figures: &Metrics,
    run: &Summary,
) -> [f64; 2] {
    use Metric::*;
    let is_of_pauses = matches!(metric, PausedShare | PausedShareMax | PauseFrames | LongestPause);
    let is_at_most_one = matches!(metric, PausedShare | PausedShareMax | Fairness | FairnessMin);
    let most = if is_at_most_one { 1.0 } else { f64::INFINITY };
    let (up, down) = ([low, most], [0.0, high]);
    let (worse, better) = if metric.better() == Better::Lower { (up, down) } else { (down, up) };
    match (effect, metric) {
        _ if counts(metric, effect) => up,
        (Effect::Better, TrimmedPackets) => down,
        (_, Overflow | Drops | TrimmedPackets | Undelivered | Deadlocks) => ends,
        _ if is_of_pauses && run.lossless_priorities.is_empty() => ends,
        (Effect::Worse, _) => worse,
        (Effect::Better, _) => better,
        // A port stays paused until its own bytes leave, and those can be anywhere in a queue. One pause can be all of a transfer's time.
        (Effect::Pauses, LongestPause | PausedShare | PausedShareMax | VictimShare) => up,
        (
            Effect::Stall { percentiles: Some([median, p99, max]), .. },
            ReadP50 | ReadP99 | ReadMax | WriteP50 | WriteP99 | WriteMax,
        ) => {
            let [shorter_ns, longer_ns] = match metric {
                ReadP50 | WriteP50 => median,
                ReadP99 | WriteP99 => p99,
                _ => max,
            };
            [(low - shorter_ns as f64).max(0.0), high + longer_ns as f64]
        }
        (Effect::Stall { longer_ns, shorter_ns, count, .. }, _) => {
            let slowed_collectives = MAX_SLOWED_COLLECTIVES * count.unwrap_or(u64::MAX) as f64;
            let [best, worst] = if metric.better() == Better::Lower { ends } else { [high, low] };
            let after = |figure, ns| {
                let stall = Stall { ns, slowed_collectives };
                stall.applied_to(figure, (source.load.as_deref(), metric), figures, run)
            };
            match after(best, -(shorter_ns as f64)).zip(after(worst, longer_ns as f64)) {
                Some((a, b)) => [a.min(b).max(0.0), a.max(b)],
                None => [0.0, most],
            }
        }
        _ => ends,
    }
}

/// Returns the least and the most that a `figure` becomes if one message ends so many `ns` earlier or later.
fn with_luck(
    figure: f64,
    ns: f64,
    of @ (tag, metric): (Option<&str>, Metric),
    figures: &Metrics,
    run: &Summary,
) -> Option<[f64; 2]> {
    use Metric::*;
    let [earlier, later] = own_luck(ns, of, figures, run).unwrap_or([ns; 2]).map(|it| it.min(ns));
    let after = |ns: f64| match metric {
        SlowdownP99 => Some(ns * f64::INFINITY),
        Throughput | VictimShare | SlowdownP50 => {
            let own = figures.get(MetricKey { load: tag.map(str::to_owned), metric: LastDelivery });
            let time = own.or(figures.get(LastDelivery)).filter(|it| it.is_normal())?;
            let stretch = (time + ns).max(0.0) / time;
            Some(if metric == SlowdownP50 { figure * stretch } else { figure / stretch })
        }
        _ => Stall { ns, slowed_collectives: 1.0 }.applied_to(figure, of, figures, run),
    };
    let (a, b) = after(-earlier).zip(after(later))?;
    // No luck makes a message faster than it is on an empty fabric.
    let slowdown = match metric {
        ReadP50 | WriteP50 => Some(SlowdownP50),
        ReadP99 | WriteP99 => Some(SlowdownP99),
        _ => None,
    };
    let slowdown =
        slowdown.and_then(|metric| figures.get(MetricKey { load: tag.map(str::to_owned), metric }));
    Some([a.min(b).max(slowdown.map_or(0.0, |it| figure / it)), a.max(b)])
}

/// Returns the most that luck can shorten and lengthen a message's time as far as the `metric` goes, if the load has had enough operations
/// to show that. They must be further apart than the `ns` for which one stroke of luck lasts, or else they share it.
fn own_luck(
    ns: f64,
    (tag, metric): (Option<&str>, Metric),
    figures: &Metrics,
    run: &Summary,
) -> Option<[f64; 2]> {
    use Metric::*;
    let tag = tag?;
    let of_load = |metric| figures.get(MetricKey::of_load(tag, metric)).or(figures.get(metric));
    let own = run.loads.iter().filter(|it| it.tag == tag);
    let operations = own.clone().map(|it| it.operations);
    match metric {
        // It touches too few of them to move a median. But a tail may consist of the few that it touches, so a little less of it
        // takes that tail away, and a little more puts the tail among the slowest.
        ReadP50 | ReadP99 | WriteP50 | WriteP99 => {
            let reach = match metric {
                ReadP99 => [ns, of_load(ReadMax)? - of_load(metric)?],
                WriteP99 => [ns, of_load(WriteMax)? - of_load(metric)?],
                _ => [0.0; 2],
            };
            (operations.min()? >= MANY_OPERATIONS && ns < 0.01 * of_load(LastDelivery)?)
                .then_some(reach)
        }
        BusBandwidth | CollectiveTime | IterationTime => {
            let are_collectives =
                own.clone().all(|it| matches!(it.kind, LoadKind::Collective { .. }));
            let spread = of_load(CollectiveTime)?
                * (of_load(BusBandwidth)? / of_load(BusBandwidthMin)? - 1.0);
            (are_collectives
                && operations.min()? >= MANY_COLLECTIVES
                && ns < of_load(IterationTime)?)
            .then_some([WORST_LUCK * spread.max(0.0); 2])
        }
        _ => None,
    }
}

/// A time for which the traffic of a load stands still once.
#[derive(Clone, Copy)]
pub struct Stall {
    /// Its length. It is negative for a stall that is to be taken out of a figure.
    pub ns: f64,
    /// How many of the load's collectives it makes longer.
    pub slowed_collectives: f64,
}

impl Stall {
    /// Returns what the stall makes of a `figure` for the `metric` of the load with this `tag`, if that can be told from
    /// the other `figures` of its `run`.
    pub fn applied_to(
        self,
        figure: f64,
        (tag, metric): (Option<&str>, Metric),
        figures: &Metrics,
        run: &Summary,
    ) -> Option<f64> {
        use Metric::*;
        let own = run.loads.iter().filter(|load| match (&load.kind, tag) {
            (LoadKind::Job { tags, .. }, Some(tag)) if tags.iter().any(|it| it == tag) => true,
            _ => tag.is_none_or(|tag| load.tag == tag),
        });
        let iterations = own.clone().map(|load| load.operations).min().unwrap_or(1).max(1) as f64;
        let slowed_share = (self.slowed_collectives / iterations).min(1.0);
        let of_load = |metric| figures.get(MetricKey { load: tag.map(str::to_owned), metric });
        // The bandwidth of several collectives together, if this share of them has the stall.
        let bandwidth = |share: f64| {
            of_load(CollectiveTime).filter(|it| it.is_finite())?;
            let ns_per_byte = 1.0 / figure + self.ns * share / least_bus_bytes(own.clone())?;
            Some(1.0 / ns_per_byte.max(0.0)).filter(|it| !it.is_nan())
        };
        match metric {
            ReadP50 | ReadP99 | ReadMax | WriteP50 | WriteP99 | WriteMax | LastDelivery
            | IterationP99 => Some(figure + self.ns),
            IterationTime | ExposedCommunication | CriticalCollectiveTime => {
                Some(figure + self.ns / iterations)
            }
            CollectiveTime => Some(figure + self.ns * slowed_share),
            BusBandwidth => bandwidth(slowed_share),
            BusBandwidthMin => bandwidth(1.0),
            _ => None,
        }
    }
}

/// Returns the fewest bytes that any job among these `loads` counts for an iteration at its largest size. A
/// stall costs that job the most bandwidth.
fn least_bus_bytes<'a>(loads: impl Iterator<Item = &'a Load>) -> Option<f64> {
    let sizes = loads.filter_map(|load| match load.kind {
        LoadKind::Collective { bytes, bus_factor, .. } => {
            Some((load.job, bytes as f64 * bus_factor))
        }
        _ => None,
    });
    sizes.into_grouping_map().reduce(|a, _, b| a.max(b)).into_values().reduce(f64::min)
}
