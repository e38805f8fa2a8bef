//! Chooses the reads, iterations or messages that decide a metric.

use std::collections::BTreeMap;
use std::sync::Arc;

use fabric_measure::{
    Backgrounds, FirstRanks, HostGroups, JainSums, Loads, Metric, NO_SHARE, SizeClass,
    blocking_checkpoints, compute_between, delivered_ns, samples, share, slowdown,
};
use fabric_model::random::Random;
use fabric_records::{Error, Load, LoadKind, MessageRow, Records, TransferRow};
use itertools::Itertools;
use rustc_hash::FxHashMap;

use super::costs::sample_by_weight;
use super::{Context, Miss};

/// The most reads or iterations whose critical paths are followed.
const MAX_OPERATIONS: usize = 8;
/// The same for single messages.
const MAX_MESSAGES: usize = 48;
/// A sample stands for a percentile if it is within this factor of it.
const NEAR_PERCENTILE: f64 = 1.25;
/// Messages outside reads make an incast if this many start together, as in `measure`.
const MIN_INCAST_MESSAGES: usize = 8;

/// With fewer senders than this, no start is usual and so none is late.
const MIN_HOSTS_FOR_LATENESS: usize = 4;

/// Something whose time counts towards a metric.
#[derive(Clone)]
pub(super) struct MeasuredInterval {
    /// The message that ended it, or the first that failed.
    pub last: MessageRow,
    pub interval_kind: IntervalKind,
    /// Whether it ends when the sender of `last` has its ACK, and not when that is delivered.
    pub ends_with_ack: bool,
    /// Whether it is a whole checkpoint, which is timed from the first block of its first rank.
    pub is_checkpoint: bool,
    pub time_ns: f64,
    /// How much it counts, relative to the other intervals.
    pub weight: f64,
    /// The tag of its own load. `None` if the metric covers all traffic together.
    pub tag: Option<Arc<str>>,
    /// The hosts that begin to send long after most others, and when they do.
    pub late_starts: Vec<(u32, u64)>,
}

/// What a [`MeasuredInterval`] is.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum IntervalKind {
    /// A read or an iteration.
    Operation,
    /// Everything from the start of the run.
    Run,
    /// One message, until its sender has the last ACK.
    Acknowledged,
    /// One message of an incast, until it is delivered.
    IncastMember,
}

impl MeasuredInterval {
    /// If the message was not delivered, the interval is its attempt up to when its sender gave up.
    pub fn new(
        cx: &Context,
        last: &MessageRow,
        interval_kind: IntervalKind,
        time_ns: u64,
        weight: f64,
    ) -> Self {
        let time_ns = match (delivered_ns(last), last.start_ns) {
            (None, Some(start_ns)) => {
                (cx.run_index.summary.simulated_time_ns.saturating_sub(start_ns))
                    .min(cx.timers_of(last.id).give_up_after.as_nanos())
            }
            _ => time_ns,
        };
        let tag = Some(last.tag.clone());
        Self {
            last: last.clone(),
            interval_kind,
            ends_with_ack: interval_kind == IntervalKind::Acknowledged,
            is_checkpoint: false,
            time_ns: time_ns as f64,
            weight,
            tag,
            late_starts: Vec::new(),
        }
    }
}

/// Some messages that end together.
#[derive(Default)]
struct Group {
    first_start_ns: Option<u64>,
    last: Option<MessageRow>,
}

impl Group {
    fn add(&mut self, message: &MessageRow) {
        self.first_start_ns = self.first_start_ns.into_iter().chain(message.began_ns()).min();
        // Of the messages that were not delivered, the others waited for the first to start.
        let rank = |it: &MessageRow| match delivered_ns(it) {
            Some(at_ns) => (false, at_ns),
            None => (true, u64::MAX - it.start_ns.unwrap_or(u64::MAX)),
        };
        if self.last.as_ref().is_none_or(|last| rank(message) > rank(last)) {
            // Rows come in order of time, so nearly every one is the last so far. Cloning the tag
            // each time would make threads contend for its reference count.
            let kept = self.last.take().map(|last| last.tag).filter(|tag| *tag == message.tag);
            let tag = kept.unwrap_or_else(|| message.tag.clone());
            self.last = Some(MessageRow { tag, ..*message });
        }
    }

    fn merge(&mut self, other: Self) {
        self.first_start_ns = self.first_start_ns.into_iter().chain(other.first_start_ns).min();
        if let Some(last) = &other.last {
            self.add(last);
        }
    }

    fn time_ns(&self) -> f64 {
        let ends = self.last.as_ref().and_then(delivered_ns).zip(self.first_start_ns);
        ends.map_or(f64::INFINITY, |(last_ns, first_ns)| last_ns.saturating_sub(first_ns) as f64)
    }
}

/// The reads or iterations that the metric covers, by the first message id of their load.
fn operations_by_load(
    cx: &Context,
    miss: &Miss,
    loads: &Loads,
) -> Result<BTreeMap<u64, Vec<Group>>, Error> {
    let is_measured = |kind: &LoadKind| match miss.requirement.metric {
        Metric::ReadP50 | Metric::ReadP99 | Metric::ReadMax => *kind == LoadKind::Reads,
        Metric::WriteP50 | Metric::WriteP99 | Metric::WriteMax => *kind == LoadKind::Writes,
        _ => matches!(kind, LoadKind::Collective { .. }),
    };
    let add = |groups: &mut FxHashMap<_, Group>, message: &MessageRow| {
        if let Some((load, number)) = loads.checkpoint_or_owner(message)
            && is_measured(&load.kind)
            && miss.covers(&load.tag)
        {
            groups.entry((load.first_id, number)).or_default().add(message);
        }
    };
    let Records { messages, transfers, .. } = cx.run_index.records;
    let is_storage = storage_percentile(miss.requirement.metric).is_some();
    let messages = if is_storage { messages.except_slices() } else { messages };
    let of_rows = |rows: &[TransferRow]| {
        let mut groups = FxHashMap::default();
        rows.iter().for_each(|transfer| add(&mut groups, &transfer.as_message()));
        groups
    };
    let mut of_transfers = Vec::new();
    transfers.summarise(of_rows, |groups| of_transfers.extend(groups))?;
    let parts = cx.row_source.each(&Vec::from_iter(0..messages.group_count()), |&part| {
        let mut groups = FxHashMap::default();
        messages.group(part)?.iter().for_each(|message| add(&mut groups, message));
        Ok(groups)
    })?;
    let mut groups = BTreeMap::<_, Group>::new();
    for (key, part) in parts.into_iter().flatten().chain(of_transfers) {
        groups.entry(key).or_default().merge(part);
    }
    let mut by_load = BTreeMap::<_, Vec<_>>::new();
    let first_ranks = FirstRanks::of(cx.run_index.summary, cx.run_index.records, Some(cx.fabric))?;
    for (operation @ (first_id, _), mut group) in groups {
        group.first_start_ns = group.first_start_ns.map(|it| first_ranks.began_ns(operation, it));
        by_load.entry(first_id).or_default().push(group);
    }
    Ok(by_load)
}

/// The load whose figure the metric reports, and those of its reads or iterations that decide it.
/// A caller that already knows the load gives it as the `only` one.
pub(super) fn operations<'a>(
    cx: &Context<'a>,
    miss: &Miss,
    only: Option<&Load>,
) -> Result<Option<(&'a Load, Vec<MeasuredInterval>)>, Error> {
    let metric = miss.requirement.metric;
    let loads = Loads::of(cx.run_index.summary);
    let mut by_load = operations_by_load(cx, miss, &loads)?;
    by_load.retain(|&first_id, _| only.is_none_or(|load| load.first_id == first_id));

    // Each load is measured alone, so the one that is meant is the one that has the figure.
    let figure_of = |load: &Load, time_ns: f64| match (metric, &load.kind) {
        (
            Metric::BusBandwidth | Metric::BusBandwidthMin,
            &LoadKind::Collective { bytes, bus_factor, .. },
        ) => fabric_measure::bus_bandwidth(bytes, bus_factor, time_ns.into()).0,
        _ => time_ns,
    };
    let candidates = by_load.iter().filter_map(|(&first_id, groups)| {
        let (owner, _) = loads.owner(first_id)?;
        let load = owner.checkpoints().map_or(owner, |it| &it.writes);
        let times: samples::Samples<f64> = groups.iter().map(Group::time_ns).collect();
        let time_ns = match storage_percentile(metric) {
            _ if times.infinite_count() > 0 || metric == Metric::BusBandwidthMin => times.max()?,
            Some(percent) => times.percentile(percent)?,
            None => times.mean()?,
        };
        let figure = figure_of(load, time_ns);
        Some((
            load,
            groups,
            if figure == miss.figure {
                0.0
            } else {
                metric.better().lead(figure, miss.figure).abs()
            },
        ))
    });
    let Some((load, groups, _)) = candidates.min_by(|a, b| a.2.total_cmp(&b.2)) else {
        return Ok(None);
    };

    // An iteration adds to the gap of a mean the time by which it overruns the limit.
    // If some never end, however, they alone decide the figure.
    let is_mean = matches!(metric, Metric::BusBandwidth | Metric::CollectiveTime)
        && groups.iter().all(|it| it.time_ns().is_finite());
    let weighted = groups.iter().filter_map(|group| {
        let (figure, limit) = (figure_of(load, group.time_ns()), miss.requirement.limit);
        let shortfall = metric.better().lead(limit, figure);
        let overrun_ns = match metric {
            Metric::BusBandwidth => group.time_ns() * shortfall / limit,
            _ => shortfall,
        };
        let weight = if is_mean && miss.figure.is_finite() { overrun_ns } else { 1.0 };
        let counts =
            if miss.figure.is_infinite() || !is_mean { is_near(figure, miss.figure) } else { true };
        let has_started = group.last.as_ref()?.start_ns.is_some();
        (counts && shortfall >= 0.0 && has_started)
            .then_some((group, weight.max(f64::MIN_POSITIVE)))
    });
    let intervals = sample_by_weight(weighted.collect(), MAX_OPERATIONS).into_iter().filter_map(
        |(group, weight)| {
            let (last, time_ns) = (group.last.as_ref()?, group.time_ns() as u64);
            let interval =
                MeasuredInterval::new(cx, last, IntervalKind::Operation, time_ns, weight);
            let is_of_job = loads.checkpoint_of(last).is_some();
            Some(MeasuredInterval {
                is_checkpoint: is_of_job || cx.is_checkpoint(last.id),
                ..interval
            })
        },
    );
    Ok(Some((load, intervals.collect())))
}

/// A `[[training]]` load at one size, with its blocking checkpoints.
#[derive(Default)]
pub(super) struct Training<'a> {
    pub load: Option<&'a Load>,
    /// The time that the checkpoints add in all.
    pub checkpoints_ns: f64,
    /// A sample of them. If some never end, it has only those.
    pub checkpoints: Vec<MeasuredInterval>,
}

/// The load whose iterations take `iteration_ns`, among those whose collectives `miss` covers.
pub(super) fn training<'a>(
    cx: &Context<'a>,
    miss: &Miss,
    iteration_ns: f64,
) -> Result<Training<'a>, Error> {
    let loads = Loads::of(cx.run_index.summary);
    let by_load = operations_by_load(cx, miss, &loads)?;
    let mut written = BTreeMap::<_, Group>::new();
    cx.run_index.records.messages.for_each(|message| {
        if let Some((owner, number)) =
            loads.owner(message.id).filter(|(it, _)| it.kind == LoadKind::Writes)
            && cx.is_checkpoint(message.id)
        {
            written.entry((owner.first_id, number as usize)).or_default().add(message);
        }
    })?;
    let candidates = by_load.iter().filter_map(|(&first_id, collectives)| {
        let (load, _) = loads.owner(first_id)?;
        let (writes, numbers) = blocking_checkpoints(cx.fabric, load).unwrap_or_default();
        let own = written.range((writes, numbers.start)..(writes, numbers.end));
        let checkpoints = Vec::from_iter(own.map(|(_, group)| group));
        let mut whole = Group::default();
        for group in collectives.iter().chain(checkpoints.iter().copied()) {
            whole.merge(Group { first_start_ns: group.first_start_ns, last: group.last.clone() });
        }
        let time_ns =
            (whole.time_ns() + compute_between(cx.fabric, load)?) / load.operations as f64;
        let error_ns = if time_ns == iteration_ns { 0.0 } else { (time_ns - iteration_ns).abs() };
        Some((error_ns, load, collectives, checkpoints))
    });
    let Some((_, load, collectives, checkpoints)) = candidates.min_by(|a, b| a.0.total_cmp(&b.0))
    else {
        return Ok(Training::default());
    };

    // A rank begins to write while others are still in the collective, and that time is the collective's.
    let end_ns = |group: &Group| group.last.as_ref().and_then(delivered_ns);
    let ends_ns = Vec::from_iter(collectives.iter().filter_map(end_ns).sorted());
    let added_ns = |checkpoint: &Group| {
        let Some(until_ns) = end_ns(checkpoint) else { return f64::INFINITY };
        let earlier = &ends_ns[..ends_ns.partition_point(|&it| it <= until_ns)];
        checkpoint.time_ns().min((until_ns - earlier.last().unwrap_or(&0)) as f64)
    };
    let total_ns: f64 = checkpoints.iter().map(|it| added_ns(it)).sum();
    let deciding =
        checkpoints.into_iter().filter(|it| added_ns(it).is_finite() == total_ns.is_finite());
    let weighted =
        deciding.map(|it| (it, if total_ns.is_finite() { added_ns(it).max(1.0) } else { 1.0 }));
    let intervals = sample_by_weight(weighted.collect(), MAX_OPERATIONS).into_iter().filter_map(
        |(group, weight)| {
            let last = group.last.as_ref().filter(|it| it.start_ns.is_some())?;
            let time_ns = (added_ns(group) as u64).max(1);
            let interval =
                MeasuredInterval::new(cx, last, IntervalKind::Operation, time_ns, weight);
            Some(MeasuredInterval { is_checkpoint: true, ..interval })
        },
    );
    Ok(Training { load: Some(load), checkpoints_ns: total_ns, checkpoints: intervals.collect() })
}

/// The percentile of reads or writes that `metric` is, if it is one.
pub(super) fn storage_percentile(metric: Metric) -> Option<f64> {
    match metric {
        Metric::ReadP50 | Metric::WriteP50 => Some(50.0),
        Metric::ReadP99 | Metric::WriteP99 => Some(99.0),
        Metric::ReadMax | Metric::WriteMax => Some(100.0),
        _ => None,
    }
}

fn is_near(figure: f64, percentile: f64) -> bool {
    figure == percentile
        || (1.0 / NEAR_PERCENTILE..=NEAR_PERCENTILE).contains(&(figure / percentile))
}

/// The run up to its last delivery, or the first message that was never delivered.
pub(super) fn whole_run(cx: &Context, miss: &Miss) -> Result<Vec<MeasuredInterval>, Error> {
    // With no tag in the requirement every load counts, whichever of them happens to end last.
    let tag = miss.requirement.load.as_deref();
    let mut all = Group::default();
    let mut first_starts = FxHashMap::default();
    cx.run_index.records.for_each_message_or_transfer(|message| {
        if cx.is_under(&message.tag, tag) {
            all.add(message);
            let first_ns = first_starts.entry(message.src).or_insert(u64::MAX);
            *first_ns = message.start_ns.unwrap_or(u64::MAX).min(*first_ns);
        }
    })?;
    let Some(last) = all.last else { return Ok(Vec::new()) };
    // A host is late if it takes ten times as long to begin as two thirds of the hosts do.
    let starts = Vec::from_iter(first_starts.values().copied().sorted());
    let usual_ns = starts[(starts.len() - 1) * 2 / 3];
    let late_starts = first_starts
        .into_iter()
        .filter(|&(_, at_ns)| starts.len() >= MIN_HOSTS_FOR_LATENESS && at_ns / 10 > usual_ns)
        .collect();
    let interval =
        MeasuredInterval::new(cx, &last, IntervalKind::Run, delivered_ns(&last).unwrap_or(0), 1.0);
    Ok(vec![MeasuredInterval { tag: tag.map(Arc::from), late_starts, ..interval }])
}

/// Keeps a sample of messages, in which each one's chance follows its weight (priority sampling,
/// by Duffield, Lund and Thorup). The draw depends only on the message's id.
#[derive(Default)]
struct Reservoir {
    /// The priority, the weight and the message.
    kept: Vec<(f64, f64, MessageRow)>,
    /// The highest priority that has been turned away.
    threshold: f64,
}

impl Reservoir {
    fn offer(&mut self, message: &MessageRow, weight: f64) {
        let priority = weight / Random::new(0, "sample", message.id).unit().max(1e-12);
        if priority > self.threshold {
            self.kept.push((priority, weight, message.clone()));
            if self.kept.len() > 2 * MAX_MESSAGES {
                self.trim();
            }
        }
    }

    fn trim(&mut self) {
        self.kept.sort_by(|a, b| b.0.total_cmp(&a.0));
        self.threshold = self.kept.get(MAX_MESSAGES).map_or(self.threshold, |it| it.0);
        self.kept.truncate(MAX_MESSAGES);
    }

    /// Each message with its own weight, and the weight that it stands for.
    fn finish(mut self) -> impl Iterator<Item = (MessageRow, f64, f64)> {
        self.trim();
        self.kept.into_iter().map(move |(_, weight, row)| (row, weight, weight.max(self.threshold)))
    }
}

/// Messages whose slowdown is near the percentile, from the size class that has it.
pub(super) fn near_slowdown(cx: &Context, miss: &Miss) -> Result<Vec<MeasuredInterval>, Error> {
    let mut class = None;
    let mut by_class = BTreeMap::<_, Reservoir>::new();
    cx.run_index.records.messages.for_each(|message| {
        let figure = slowdown(message).0;
        let counts = is_near(figure, miss.figure) && !miss.requirement.is_met_by(figure);
        if counts
            && message.uses_network()
            && message.start_ns.is_some()
            && cx.is_under(&message.tag, miss.tag)
        {
            by_class.entry(SizeClass::of(message.bytes)).or_default().offer(message, 1.0);
            if figure == miss.figure {
                class = Some(SizeClass::of(message.bytes));
            }
        }
    })?;
    let sample = class.and_then(|class| by_class.remove(&class)).unwrap_or_default();
    Ok(until_acknowledged(cx, sample))
}

fn until_acknowledged(cx: &Context, sample: Reservoir) -> Vec<MeasuredInterval> {
    let interval = |(row, ..): (MessageRow, _, _)| {
        let time_ns =
            row.acked_ns.zip(row.start_ns).map_or(0, |(end, start)| end.saturating_sub(start));
        MeasuredInterval::new(cx, &row, IntervalKind::Acknowledged, time_ns, 1.0)
    };
    sample.finish().map(interval).collect()
}

/// A sample of the time for which the QPs of the load with this `tag` were busy. If a
/// `host_group` is given, only the flows between its hosts count.
pub(super) fn busy_time(
    cx: &Context,
    tag: Option<&str>,
    host_group: Option<u32>,
) -> Result<Vec<MeasuredInterval>, Error> {
    let loads = Loads::of(cx.run_index.summary);
    let backgrounds = Backgrounds::of(Some(cx.fabric));
    let host_groups = HostGroups::of(cx.run_index.summary, cx.run_index.records, &backgrounds)?;
    let mut busy_until = FxHashMap::default();
    let mut reservoir = Reservoir::default();
    cx.run_index.records.messages.for_each(|message| {
        if let Some(start_ns) = message.start_ns
            && tag.is_none_or(|tag| *message.tag == *tag)
            && message.uses_network()
            && loads.owner(message.id).is_none()
            && (host_group.is_none() || host_groups.group_of(tag, message.src) == host_group)
        {
            let end_ns = message.ended_ns().unwrap_or(cx.run_index.summary.simulated_time_ns);
            let until_ns = busy_until.entry(message.connection).or_insert(0);
            reservoir.offer(message, end_ns.saturating_sub(start_ns.max(*until_ns)) as f64);
            *until_ns = end_ns.max(*until_ns);
        }
    })?;
    let interval = |(row, time_ns, weight)| {
        MeasuredInterval::new(cx, &row, IntervalKind::Acknowledged, time_ns as u64, weight)
    };
    Ok(reservoir.finish().map(interval).collect())
}

/// A sample of the messages that started and were never delivered.
pub(super) fn undelivered(cx: &Context, miss: &Miss) -> Result<Vec<MeasuredInterval>, Error> {
    undelivered_among(cx, |message| cx.is_under(&message.tag, miss.tag))
}

/// A sample of the messages that are wanted, started, and were never delivered.
pub(super) fn undelivered_among(
    cx: &Context,
    is_wanted: impl Fn(&MessageRow) -> bool,
) -> Result<Vec<MeasuredInterval>, Error> {
    let mut reservoir = Reservoir::default();
    cx.run_index.records.messages.for_each(|message| {
        if delivered_ns(message).is_none() && message.start_ns.is_some() && is_wanted(message) {
            reservoir.offer(message, 1.0);
        }
    })?;
    Ok(reservoir
        .finish()
        .map(|(row, ..)| MeasuredInterval::new(cx, &row, IntervalKind::Operation, 0, 1.0))
        .collect())
}

/// Of the least fair incast, some of the slowest quarter of its messages and some of the fastest.
pub(super) fn unfair_incast(
    cx: &Context,
    miss: &Miss,
) -> Result<[Vec<MeasuredInterval>; 2], Error> {
    let (loads, messages) = (Loads::of(cx.run_index.summary), &cx.run_index.records.messages);
    let mut members = messages.sorter();
    messages.for_each(|message| {
        let incast = match (loads.owner(message.id), message.start_ns) {
            (Some((load, read)), _) if load.kind == LoadKind::Reads => {
                [u64::MAX, load.first_id + read]
            }
            (_, Some(start_ns)) if loads.may_be_in_listed_incast(message) => {
                [message.dst.into(), start_ns]
            }
            _ => return,
        };
        if message.uses_network() && miss.covers(&message.tag) {
            // A throughput is never negative, so its bits sort as it does.
            let bits = share(message).map_or(NO_SHARE, f64::to_bits);
            members.push([incast[0], incast[1], bits, message.id]);
        }
    })?;
    let members = members.sort();
    let mut worst: Option<(f64, Vec<u64>)> = None;
    for ((kind, _), incast) in &members.iter().chunk_by(|&[kind, which, ..]| (kind, which)) {
        let (mut shares, mut count) = (JainSums::default(), 0);
        let compared = incast.inspect(|_| count += 1).filter(|&[.., bits, _]| bits != NO_SHARE);
        let ids = Vec::from_iter(compared.map(|[.., bits, id]| {
            shares.add(f64::from_bits(bits));
            id
        }));
        if let Some(fairness) = shares.fairness()
            && (kind == u64::MAX || count >= MIN_INCAST_MESSAGES)
            && worst.as_ref().is_none_or(|(least, _)| fairness.0 < *least)
        {
            worst = Some((fairness.0, ids));
        }
    }
    let ids = worst.map(|(_, ids)| ids).unwrap_or_default();
    let quarter = ids.len().div_ceil(4);
    let wanted = [&ids[..quarter], &ids[ids.len() - quarter..]]
        .map(|ids| Vec::from_iter(ids.iter().step_by(quarter.div_ceil(MAX_OPERATIONS).max(1))));
    let mut intervals = [Vec::new(), Vec::new()];
    messages.for_each(|row| {
        if let Some(side) = wanted.iter().position(|ids| ids.contains(&&row.id)) {
            let time_ns = delivered_ns(row)
                .zip(row.start_ns)
                .map_or(0, |(end, start)| end.saturating_sub(start));
            intervals[side].push(MeasuredInterval::new(
                cx,
                row,
                IntervalKind::IncastMember,
                time_ns,
                1.0,
            ));
        }
    })?;
    Ok(intervals)
}
