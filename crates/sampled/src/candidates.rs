//! The times of a run that are worth packets, in one list for each reason.

use std::cmp::Reverse;

use fabric_fluid::Signals;
use fabric_measure::{Metric, MetricKey};
use fabric_model::random::Random;
use fabric_model::units::{Duration, Time};
use fabric_records::{Load, LoadKind};
use itertools::Itertools;
use rustc_hash::FxHashMap;

use crate::combine::FluidRun;
use crate::span::Span;
use crate::survey::{MAX_TAGS, Operation};
use crate::window::warm_up;

/// The purpose of a window around the beginning or the end of a fault.
pub(crate) const OF_A_FAULT: &str = "a fault";

/// The most times in one list, other than that of the faults.
const MAX_CANDIDATES: usize = 48;

/// A receiver still counts as busy after a break of so many warm-ups, since its senders have yet to recover.
const MAX_BREAK_IN_WARM_UPS: u64 = 2;

/// The metrics that depend on how fast some traffic moves.
const OF_SPEED: &[Metric] = &[
    Metric::IterationTime,
    Metric::IterationP99,
    Metric::ExposedCommunication,
    Metric::CriticalCollectiveTime,
    Metric::CollectiveTime,
    Metric::BusBandwidth,
    Metric::BusBandwidthMin,
    Metric::SlowdownP50,
    Metric::SlowdownP99,
    Metric::LastDelivery,
    Metric::Throughput,
    Metric::VictimShare,
    Metric::WriteP50,
    Metric::WriteP99,
    Metric::WriteMax,
];

/// The times that are worth packets for one reason, with the most useful first.
pub(crate) struct Candidates {
    pub purpose: String,
    /// Whether they bear on one of the figures that were asked about.
    pub is_decisive: bool,
    /// Whether they are worst cases, for which no window at another time can stand.
    pub is_of_worst: bool,
    pub targets: Vec<Target>,
}

/// One time that is worth packets.
#[derive(Clone, Copy)]
pub(crate) struct Target {
    pub span: Span,
    /// If it is a read or a write, since when its receiver has been busy with others. It is timed only if a window
    /// holds all of it, and the queues and rate cuts that slow it come from those others.
    pub busy_since: Option<Time>,
}

/// Returns the lists of a `run`, and says which can decide the figures with these `keys`.
pub(crate) fn of(run: &FluidRun<'_>, keys: &[MetricKey]) -> Vec<Candidates> {
    use Metric::*;
    let mut random = Random::new(run.experiment.fabric.seed, "windows", 0);
    let asks = |metrics: &[Metric], tag: Option<&str>| {
        let is_about = |key: &MetricKey| tag.is_none_or(|tag| run.can_decide(key, tag));
        keys.iter().any(|key| metrics.contains(&key.metric) && is_about(key))
    };
    let list = |purpose: &str, is_decisive, spans: Vec<Span>| Candidates {
        purpose: purpose.to_owned(),
        is_decisive,
        is_of_worst: false,
        targets: spans.into_iter().map(|span| Target { span, busy_since: None }).collect(),
    };
    // A few bytes can decide whether a queue overflows, and the timeouts that follow decide every time.
    let drops = worst_slots(run, |it| it.lost_packets - it.trimmed_packets);
    let mut lists = vec![
        list(OF_A_FAULT, true, faults(run)),
        list("dropped packets", asks(&[Overflow, Drops], None), drops),
    ];
    // Senders that go by telemetry drift apart when they share a NIC, and fill queues. All are alike in the fluid model.
    if run.can_look_back && run.experiment.fabric.needs.telemetry {
        let is_decisive = keys.is_empty() || asks(&[PeakBuffer, PeakQueue], None);
        lists.push(list("collectives that overlap", is_decisive, overlaps(run)));
    }
    for load in &run.summary.loads {
        let (noun, [median, tails @ ..]) = match load.kind {
            LoadKind::Reads => ("read", [ReadP50, ReadP99, ReadMax]),
            LoadKind::Writes => ("write", [WriteP50, WriteP99, WriteMax]),
            _ => continue,
        };
        for (kind, metrics, share) in [("slow", &tails[..], 0.01), ("typical", &[median], 0.5)] {
            let targets = operations_near(share, load, run, &mut random);
            let purpose = format!("a {kind} {noun} of {}", load.tag);
            let is_decisive = asks(metrics, Some(&load.tag));
            lists.push(Candidates { purpose, is_decisive, is_of_worst: true, targets });
        }
    }
    for (key, source) in run.sources.iter().filter(|(key, _)| key.metric == PausedShare) {
        let Some((from_ns, until_ns)) = source.during_ns else { continue };
        let is_decisive = keys
            .iter()
            .any(|it| it.load == key.load && matches!(it.metric, PausedShare | PausedShareMax));
        let purpose = format!("the pauses of {}", key.load.as_deref().unwrap_or("any load"));
        let spans = vec![Span::of_nanos(from_ns, until_ns)];
        lists.push(Candidates { is_of_worst: true, ..list(&purpose, is_decisive, spans) });
    }
    for (tag, busy) in run.experiment.tags.iter().zip(&run.survey.busy_times) {
        let mut spans = Vec::from_iter(busy.times.iter().copied().map(Span::at));
        random.shuffle(&mut spans);
        spans.truncate(MAX_CANDIDATES);
        lists.push(list(&format!("traffic of {tag}"), asks(OF_SPEED, Some(tag)), spans));
    }
    let of_buffers = asks(&[Overflow, Drops, TrimmedPackets, PeakQueue], None);
    let of_pauses =
        asks(&[PausedShare, PausedShareMax, PauseFrames, LongestPause, Deadlocks], None);
    lists.extend([
        list(
            "a full buffer",
            asks(&[PeakBuffer], None),
            worst_slots(run, |it| it.fullest_buffer.max(it.deepest_queue).0),
        ),
        list("a deep queue", of_buffers, worst_slots(run, |it| it.deepest_queue.0)),
        list("a long pause", of_pauses, worst_slots(run, |it| it.longest_pause.as_picos())),
        list("many pauses", of_pauses, worst_slots(run, |it| it.pauses)),
        list("a large incast", false, worst_slots(run, |it| it.largest_fan_in.into())),
        list("trimmed packets", of_buffers, worst_slots(run, |it| it.trimmed_packets)),
    ]);
    lists.retain(|list| !list.targets.is_empty());
    lists
}

/// Returns the beginnings of the faults, and then their ends, as far as they come before the traffic's end.
fn faults(run: &FluidRun<'_>) -> Vec<Span> {
    let faults = || run.experiment.fabric.faults.iter();
    let times = faults().map(|it| it.from).sorted().chain(faults().map(|it| it.until).sorted());
    times.filter(|&time: &Time| time < run.survey.end()).dedup().map(Span::at).collect()
}

/// Returns the longest times for which two collectives of one rank use the network together.
fn overlaps(run: &FluidRun<'_>) -> Vec<Span> {
    let is_on_network =
        |tag: &str| run.tags_under(tag).iter().any(|&it| !run.survey.is_off_network(it));
    let tags = Vec::from_iter(
        run.experiment.tags.iter().take(MAX_TAGS as usize).filter(|it| is_on_network(it)),
    );
    let (mut latest, mut found) = (FxHashMap::<u32, Span>::default(), Vec::new());
    // Without the table there are only fewer candidates, and measuring has read it already.
    _ = run.records.operations.for_each(|row| {
        let counts = row.collective.is_some()
            && tags.iter().any(|it| Some(it.as_str()) == row.tag.as_deref());
        let Some((from_ns, until_ns)) = row.began_ns.zip(row.ended_ns).filter(|_| counts) else {
            return;
        };
        let span = Span::of_nanos(from_ns, until_ns);
        if let Some(last) =
            latest.insert(row.host, span).filter(|it| it.overlap(span) > Duration::ZERO)
        {
            found.push(Span { from: last.from.max(span.from), until: last.until.min(span.until) });
        }
    });
    found.into_iter().k_smallest_by_key(MAX_CANDIDATES, |it| (Reverse(it.length()), *it)).collect()
}

/// Returns the reads or writes of `load` around the one that this `share` of them is slower than. That one and
/// the slowest of those come first.
fn operations_near(
    share: f64,
    load: &Load,
    run: &FluidRun<'_>,
    random: &mut Random,
) -> Vec<Target> {
    let all = run.survey.operations_of(load.first_id);
    let rank = (share * all.len() as f64) as usize;
    let reach = rank.min(all.len() / 10).max(MAX_CANDIDATES / 2);
    let near = rank.saturating_sub(reach)..(rank + reach).min(all.len());
    let mut ranks = Vec::from_iter(near.clone());
    if rank > 0 {
        random.shuffle(&mut ranks);
    }
    let ranks = [rank, near.start].into_iter().chain(ranks).unique();
    let target = |own: &Operation| {
        let others = all.iter().filter(|it| it.receiver == own.receiver).map(|it| it.span);
        let pause = warm_up(&run.experiment.fabric) * MAX_BREAK_IN_WARM_UPS;
        let since =
            others.sorted_by_key(|it| Reverse(it.until)).fold(own.span.from, |since, it| {
                if it.until + pause > since { since.min(it.from) } else { since }
            });
        Target { span: own.span, busy_since: Some(since) }
    };
    ranks.filter_map(|rank| all.get(rank)).take(MAX_CANDIDATES).map(target).collect()
}

/// Returns the slots with the most of a `signal`, each from before its longest pause began.
fn worst_slots(run: &FluidRun<'_>, signal: impl Fn(&Signals) -> u64) -> Vec<Span> {
    let slots = run.survey.slots.iter().filter(|slot| signal(&slot.signals) > 0);
    let worst =
        slots.k_smallest_by_key(MAX_CANDIDATES, |it| (Reverse(signal(&it.signals)), it.span));
    worst.map(|it| Span { from: it.span.from - it.signals.longest_pause, ..it.span }).collect()
}
