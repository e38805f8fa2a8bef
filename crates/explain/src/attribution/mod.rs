//! Finds why a run missed a requirement. `docs/causes.md` describes the method.
//!
//! For a metric of time or bandwidth:
//!
//! 1. `intervals` chooses the reads, iterations or messages that decide the metric.
//! 2. `critical_path` cuts their time into transfers and the waits for late ranks.
//! 3. `usage` measures the traffic that each transfer met, on its links and on its `cuts`.
//! 4. `bottleneck` and `idle` divide what each transfer waited among the causes, and `scale_up`
//!    does so for a transfer that did not use the network.
//! 5. `bounds` gives the best figure that is physically possible. `planned_bounds` does so before
//!    any run, and both rest on `demand`.
//!
//! If a load failed without any of its messages being under way, `unsent` finds what stopped it.
//! `congestion` does the same for the metrics of pauses, queues and drops. Only a bounded sample of
//! transfers is examined, so the cost does not grow with the number of slow messages.

mod backlog;
mod bottleneck;
mod bounds;
mod colliding_steps;
mod congestion;
mod context;
mod costs;
mod critical_path;
mod cuts;
mod demand;
mod equal_shares;
mod failures;
mod idle;
mod intervals;
mod iterations;
mod pause_origins;
mod planned_bounds;
mod scale_up;
mod stale_routes;
mod transfer;
mod uneven_cuts;
mod unsent;
mod usage;
mod without_faults;

use std::collections::BTreeMap;

use fabric_measure::phrases::{capitalised, listed, percent};
use fabric_measure::units::Nanos;
use fabric_measure::{
    Better, Figure, JobIterations, Metric, Metrics, Provenances, Requirement, Setup, show,
};
use fabric_records::{Error, LoadKind, MessageRow};
use itertools::Itertools;

use super::Analysis;
use super::reordering::find_reordering;
use super::run_index::{EgressQueue, Span};
use crate::{Bound, Cause, Diagnoses, Diagnosis, allowed_share};
use bottleneck::BottleneckAnalysis;
use context::Context;
use costs::{Costs, sample_by_weight};
use demand::MinTime;
use intervals::MeasuredInterval;
pub use planned_bounds::best_possible;
use transfer::Transfer;
use usage::Query;

/// The most transfers whose links are examined for one requirement.
const MAX_TRANSFERS: usize = 64;

/// Line rate may exceed what the bound proves by this share of the time without being corrected,
/// unless that would double it.
const MIN_SURPLUS: f64 = 0.03;

/// A cause that costs less than this share of the time is not named beside the main one.
const MIN_FURTHER_SHARE: f64 = 0.05;

/// A path counts as mostly idle if the scheme accounts for more than this share of the time.
const MOSTLY_IDLE: f64 = 0.75;

/// A requirement that a run missed.
pub(crate) struct Miss<'a> {
    requirement: &'a Requirement,
    figure: f64,
    /// The tag of the load that has the figure.
    tag: Option<&'a str>,
    /// The port and priority that have the figure.
    queue: Option<EgressQueue>,
    /// The time that the figure is a share of, if it is that of one operation.
    span: Option<Span>,
    /// The group of hosts that has the figure, if the flows with that tag form several.
    host_group: Option<u32>,
}

impl<'a> Miss<'a> {
    /// The requirements of the `setup` that these `metrics` do not meet.
    pub fn all(setup: &'a Setup, metrics: &Metrics, sources: &'a Provenances) -> Vec<Self> {
        let missed = |requirement: &'a Requirement| {
            let key = requirement.key();
            let figure =
                metrics.get(&key).filter(|_| metrics.meets(requirement, sources) == Some(false))?;
            // A figure that would pass misses only because its load never finished.
            let is_unfinished =
                requirement.is_met_by(figure) && requirement.metric.better() == Better::Lower;
            let figure = if is_unfinished { f64::INFINITY } else { figure };
            let source = sources.get(&key);
            let tag = requirement.load.as_deref().or(source.and_then(|it| it.load.as_deref()));
            let queue = source.and_then(|it| it.port.zip(it.priority));
            let host_group = source.and_then(|it| it.host_group);
            let span = source
                .and_then(|it| it.during_ns)
                .map(|(from_ns, until_ns)| Span { from_ns, until_ns });
            Some(Self { requirement, figure, tag, queue, span, host_group })
        };
        setup.requirements.iter().filter_map(missed).collect()
    }

    /// Whether diagnosing it needs the iterations of the run's jobs.
    pub fn concerns_iterations(&self) -> bool {
        use Metric::*;
        matches!(
            self.requirement.metric,
            IterationTime | ExposedCommunication | CriticalCollectiveTime | LastDelivery
        )
    }

    /// Whether the figure is an endless time or no bandwidth, because some operation never ended.
    fn is_of_unfinished_load(&self) -> bool {
        match self.requirement.metric.better() {
            Better::Lower => self.figure.is_infinite(),
            Better::Higher => self.figure == 0.0,
        }
    }

    fn covers(&self, tag: &str) -> bool {
        self.tag.is_none_or(|own| own == tag)
    }
}

/// What was measured for one missed requirement.
struct Breakdown {
    costs: Costs,
    /// What the costs are parts of, as in "the time of the iterations that fall short".
    whole: String,
    /// The best possible figure, and what sets it.
    bound: Option<(f64, String)>,
}

/// Diagnoses each of the `misses`.
pub(super) fn diagnose(
    analysis: &Analysis,
    setup: &Setup,
    jobs: &[JobIterations],
    misses: &[Miss],
) -> Result<Diagnoses, Error> {
    if misses.is_empty() {
        return Ok(Diagnoses::new());
    }
    let cx = &Context::new(analysis, &setup.fabric, jobs);
    analysis.row_source.each(misses, |miss| {
        let Breakdown { mut costs, mut whole, bound } = analyse(cx, miss)?;
        let counts_failures =
            miss.requirement.metric == Metric::Undelivered || miss.is_of_unfinished_load();
        if costs.total() == 0.0 && counts_failures {
            (costs, whole) = unsent::costs(cx, miss)?;
        }
        let figure_without_faults = without_faults::limit_faults(cx, miss, &mut costs)?;
        let cause_shares = costs.shares();
        let cause = match figure_without_faults {
            // The faults explain less than half of the gap, so the cause is that of the rest.
            Some(figure) => {
                let mut rest = costs.clone();
                rest.take(Cause::Fault, f64::INFINITY);
                Cause::main(&rest.shares(), miss.requirement, figure)
            }
            None => Cause::main(&cause_shares, miss.requirement, miss.figure),
        };
        let allowed = allowed_share(miss.requirement, miss.figure);
        let mut evidence = match cause_shares.get(&cause) {
            // Line rate can be a small part of the time and yet explain most of the gap.
            Some(&share)
                if matches!(cause, Cause::LineRate | Cause::Compute)
                    && allowed > 0.0
                    && share > allowed =>
            {
                format!(
                    "{} {} of {whole}, and the requirement allows only {} of it. {}",
                    lead_in(cause),
                    percent(share),
                    percent(allowed),
                    costs.example(cause)
                )
            }
            Some(&share) => format!(
                "{} {} of {whole}. {}{}",
                lead_in(cause),
                percent(share),
                costs.example(cause),
                further_causes(miss, cause, &cause_shares).unwrap_or_default()
            ),
            None => "The records show nothing that explains it.".to_owned(),
        };
        if let Some(figure) = figure_without_faults {
            let figure = show(miss.requirement.metric.unit(), figure);
            evidence += &format!(" Without faults, it would still be about {figure}.");
        }
        let seed = cx.run_index.summary.seed;
        let best_possible =
            bound.map(|(figure, reason)| Bound { figure: Figure(figure), seed, reason });
        Ok((miss.requirement.clone(), Diagnosis { cause, evidence, cause_shares, best_possible }))
    })
}

/// If the `main` cause costs clearly less time than must go, a reader should not expect that its
/// cure is enough. This then returns a sentence, after a space, that names the next largest causes.
fn further_causes(miss: &Miss, main: Cause, shares: &BTreeMap<Cause, f64>) -> Option<String> {
    use Metric::*;
    let is_time_of_operation = matches!(
        miss.requirement.metric,
        ReadP50
            | ReadP99
            | ReadMax
            | WriteP50
            | WriteP99
            | WriteMax
            | CollectiveTime
            | BusBandwidth
            | BusBandwidthMin
            | IterationTime
    );
    let allowed = allowed_share(miss.requirement, miss.figure);
    let gap = 1.0 - allowed;
    if !is_time_of_operation || allowed == 0.0 || shares[&main] + MIN_FURTHER_SHARE > gap {
        return None;
    }
    let is_further = |&(&cause, &share): &(&Cause, &f64)| {
        share >= MIN_FURTHER_SHARE && ![main, Cause::LineRate, Cause::Compute].contains(&cause)
    };
    let largest = shares.iter().filter(is_further).k_largest_by(2, |a, b| a.1.total_cmp(b.1));
    let causes = listed(largest.map(|(cause, &share)| format!("{cause} ({})", percent(share))))?;
    Some(format!(" The requirement needs {} less time, so look also at {causes}.", percent(gap)))
}

fn lead_in(cause: Cause) -> &'static str {
    match cause {
        Cause::Unknown => "The records do not explain",
        Cause::Compute => "Computation accounts for",
        Cause::LineRate => "Sending at line rate accounts for",
        Cause::Latency => "Latency accounts for",
        Cause::CongestionControl => "The scheme accounts for",
        Cause::PathCollisions => "The choice of paths accounts for",
        Cause::OtherTraffic => "Other traffic on the same bottleneck accounts for",
        Cause::Pauses => "Pauses that began elsewhere account for",
        Cause::Reordering => "Packets that arrive out of order account for",
        Cause::Straggler => "Waiting for a late sender accounts for",
        Cause::SlowReceiver => "A slow receiver accounts for",
        Cause::Fault => "A failure accounts for",
        Cause::LateStart => "Waiting for the load to start accounts for",
        Cause::Headroom => "Too little PFC headroom accounts for",
    }
}

fn analyse(cx: &Context, miss: &Miss) -> Result<Breakdown, Error> {
    use Metric::*;
    let unbounded = |costs, whole: &str| Breakdown { costs, whole: whole.to_owned(), bound: None };
    let of_fabric = |whole| Ok(unbounded(congestion::costs(cx, miss)?, whole));
    let of_undelivered = || {
        let costs = time_shares(cx, &intervals::undelivered(cx, miss)?)?;
        Ok(unbounded(costs, "the time for which undelivered messages were held up"))
    };
    match miss.requirement.metric {
        ReadP50 | ReadP99 | ReadMax | WriteP50 | WriteP99 | WriteMax | CollectiveTime
        | BusBandwidth | BusBandwidthMin => of_operations(cx, miss, None),
        IterationTime | ExposedCommunication | CriticalCollectiveTime => {
            iterations::analyse(cx, miss)
        }
        LastDelivery => {
            let intervals = intervals::whole_run(cx, miss)?;
            let least = bounds::last_delivery(cx, miss.requirement.load.as_deref())?;
            let of_job = intervals.first().map(|run| iterations::shares_of_run(cx, run));
            let mut costs = match of_job.transpose()?.flatten() {
                Some(shares) => shares,
                None => time_shares(cx, &intervals)?,
            };
            let needed_ns = least.line_rate_ns.max(chained_serialisation_ns(cx, &intervals)?);
            let needed = needed_ns / mean_time_ns(&intervals);
            discount_knock_on(&mut costs, needed, Cause::CongestionControl);
            let costs = with_line_rate(costs, &least, miss.figure);
            let mut costs = with_slow_receiver(costs, &least, miss.figure, miss.requirement.limit);
            if let Some(run) = intervals.first().filter(|_| blames_scheme(&costs, miss)) {
                let allowed = allowed_share(miss.requirement, miss.figure);
                colliding_steps::charge(cx, run, |_| true, allowed, &mut costs)?;
            }
            let whole = time_of(&intervals, "the run");
            Ok(Breakdown { costs, whole, bound: Some((least.time_ns(), least.reason)) })
        }
        SlowdownP50 | SlowdownP99 => of_slowdown(cx, miss),
        Throughput => Ok(Breakdown {
            costs: message_time_shares(cx, &intervals::busy_time(cx, miss.tag, miss.host_group)?)?,
            whole: "the time for which its connections had data to send".to_owned(),
            bound: bounds::connection_rate(cx, miss.tag)?,
        }),
        VictimShare => {
            let costs = message_time_shares(
                cx,
                &intervals::busy_time(cx, Some("victim"), miss.host_group)?,
            )?;
            Ok(unbounded(costs, "the time for which the victims had data to send"))
        }
        Undelivered => of_undelivered(),
        PausedShare | PausedShareMax if miss.is_of_unfinished_load() => of_undelivered(),
        Fairness | FairnessMin => of_fairness(cx, miss),
        PausedShare | PausedShareMax => of_fabric("the time paused"),
        LongestPause => of_fabric("the longest pause"),
        PauseFrames => of_fabric("the pause frames"),
        PeakQueue => of_fabric("the deepest queue"),
        PeakBuffer => of_fabric("the queues of the fullest switch"),
        Overflow | Drops => of_fabric("the drops"),
        TrimmedPackets => of_fabric("the trimmed packets"),
        Deadlocks => of_fabric("the deadlocks"),
    }
}

/// Whether these `shares` would name the scheme for missing a limit that is above zero.
fn blames_scheme(shares: &Costs, miss: &Miss) -> bool {
    miss.requirement.limit > 0.0
        && Cause::main(&shares.shares(), miss.requirement, miss.figure) == Cause::CongestionControl
}

/// The time that the critical path of a whole `run` needs at line rate, if it runs through a flow file
/// with dependencies, and otherwise 0. Those messages follow each other because the file says so, and
/// not as a knock-on effect, but the bound knows nothing of that.
fn chained_serialisation_ns(cx: &Context, run: &[MeasuredInterval]) -> Result<f64, Error> {
    if !cx.fabric.has_dependencies || run.iter().any(|it| cx.owner(it.last.id).is_some()) {
        return Ok(0.0);
    }
    let paths = critical_path::follow(cx, run)?;
    Ok(paths.iter().map(|path| path.costs.amount(Cause::LineRate)).sum())
}

/// [`time_shares`] for intervals that are single messages.
fn message_time_shares(cx: &Context, intervals: &[MeasuredInterval]) -> Result<Costs, Error> {
    let mut shares = time_shares(cx, intervals)?;
    // Messages that share a link which is mostly idle overlap only because they are slow.
    let is_mostly_idle = shares.amount(Cause::CongestionControl) > MOSTLY_IDLE;
    let least = if is_mostly_idle { Cause::CongestionControl } else { Cause::Pauses };
    discount_knock_on(&mut shares, serialisation_share(cx, intervals), least);
    Ok(shares)
}

/// The share of the time of single messages that sending their own bytes takes.
fn serialisation_share(cx: &Context, intervals: &[MeasuredInterval]) -> f64 {
    let weighted = |it: &MeasuredInterval| {
        let alone = Transfer::of(cx, &it.last, Span::at(0));
        it.weight * alone.serialisation_ns / it.time_ns.max(1.0)
    };
    let total_weight: f64 = intervals.iter().map(|it| it.weight).sum();
    intervals.iter().map(weighted).sum::<f64>() / total_weight
}

fn of_operations(
    cx: &Context,
    miss: &Miss,
    only: Option<&fabric_records::Load>,
) -> Result<Breakdown, Error> {
    let metric = miss.requirement.metric;
    let Some((load, intervals)) = intervals::operations(cx, miss, only)? else {
        return Ok(Breakdown { costs: Costs::default(), whole: String::new(), bound: None });
    };
    let bound = || match intervals::storage_percentile(metric) {
        Some(percent) => bounds::storage(cx, load, percent),
        None => {
            let needs_first_alone = load.operations == 1 || metric == Metric::BusBandwidthMin;
            bounds::iteration(cx, load, needs_first_alone)
        }
    };
    let (least, costs) = cx.row_source.both(bound, || time_shares(cx, &intervals));
    let (least, mut costs) = (least?, costs?);
    let is_storage = matches!(load.kind, LoadKind::Reads | LoadKind::Writes);
    let noun = match load.kind {
        LoadKind::Reads => "such a read",
        LoadKind::Writes => "such a write",
        _ => "an iteration",
    };
    // A bus bandwidth and a time are inversely proportional, so one function converts both ways.
    let convert = |figure: f64| match load.kind {
        LoadKind::Collective { bytes, bus_factor, .. } if metric != Metric::CollectiveTime => {
            bytes as f64 * bus_factor / figure
        }
        _ => figure,
    };
    // Only a surplus over the job's own bound is worth another pass over the messages.
    let own = least.line_rate_ns / mean_time_ns(&intervals);
    let has_surplus = costs.amount(Cause::LineRate) > own + MIN_SURPLUS.min(own);
    if !is_storage && has_surplus {
        let shared = bounds::iteration_among_jobs(cx, load)?;
        let needed_ns = shared.as_ref().map_or(0.0, |it| it.time_ns).max(least.line_rate_ns);
        let needed = needed_ns / mean_time_ns(&intervals);
        discount_knock_on(&mut costs, needed, Cause::Latency);
        // Jobs with one tag are measured as one load, but each is other traffic to the rest.
        if let Some(shared) = shared {
            let surplus = costs.amount(Cause::LineRate).min(needed) - own;
            let of_other_jobs = costs.take(Cause::LineRate, surplus);
            costs.add(Cause::OtherTraffic, of_other_jobs, || shared.reason);
        }
    } else {
        discount_knock_on(&mut costs, least.line_rate_ns / mean_time_ns(&intervals), Cause::Pauses);
    }
    let [time_ns, limit_ns] = [miss.figure, miss.requirement.limit].map(convert);
    let costs = with_line_rate(costs, &least, time_ns);
    let mut costs = with_slow_receiver(costs, &least, time_ns, limit_ns);
    let weightiest = intervals.iter().max_by(|a, b| a.weight.total_cmp(&b.weight));
    if let Some(interval) = weightiest.filter(|_| blames_scheme(&costs, miss)) {
        let allowed = limit_ns / interval.time_ns;
        equal_shares::charge_other_loads(cx, load, interval, allowed, &mut costs)?;
        equal_shares::charge_collisions(cx, load, interval, allowed, &mut costs)?;
        if blames_scheme(&costs, miss) {
            let operation = load.operation_of(interval.last.id);
            let is_own = |it: &MessageRow| load.operation_of(it.id) == operation;
            colliding_steps::charge(cx, interval, is_own, allowed, &mut costs)?;
        }
    }
    let bound = (least.time_ns() > 1.0).then(|| (convert(least.time_ns()), least.reason));
    let whole = if is_storage && miss.figure.is_finite() {
        format!("the {} that {noun} takes", Nanos(miss.figure))
    } else {
        time_of(&intervals, noun)
    };
    Ok(Breakdown { costs, whole, bound })
}

fn of_slowdown(cx: &Context, miss: &Miss) -> Result<Breakdown, Error> {
    let intervals = intervals::near_slowdown(cx, miss)?;
    let mut costs = message_time_shares(cx, &intervals)?;
    let needed = serialisation_share(cx, &intervals);
    if costs.amount(Cause::LineRate) > needed + MIN_SURPLUS {
        let earlier = backlog::earlier_waits(cx, &intervals)?;
        charge_surplus(&mut costs, needed, earlier, Cause::Pauses);
    }
    // A slowdown is relative to the time alone, which already includes the latency.
    let included = miss.figure.recip() - needed;
    let latency = costs.take(Cause::Latency, included);
    costs.add(Cause::LineRate, latency, || "Even alone, a message has a slowdown of 1.".to_owned());
    let whole = time_of(&intervals, "a message with about that slowdown");
    Ok(Breakdown { costs, whole, bound: None })
}

/// Unfairness is what the slowest messages of an incast lose and the fastest do not.
fn of_fairness(cx: &Context, miss: &Miss) -> Result<Breakdown, Error> {
    let [slow, fast] = intervals::unfair_incast(cx, miss)?;
    let whole =
        "the time by which the slowest senders of the least fair incast lag the fastest".to_owned();
    let sizes = || slow.iter().chain(&fast).map(|it| it.last.bytes);
    let mut costs = Costs::default();
    if sizes().max().unwrap_or(0) / 2 > sizes().min().unwrap_or(0) {
        let unequal = "Its messages differ in size, so even equal shares would give them \
                       unequal throughputs.";
        costs.add(Cause::Unknown, 1.0, || unequal.to_owned());
    } else {
        costs.add_scaled(&time_shares(cx, &slow)?, mean_time_ns(&slow));
        for (cause, share) in time_shares(cx, &fast)?.shares() {
            costs.take(cause, share * mean_time_ns(&fast));
        }
    }
    Ok(Breakdown { costs, whole, bound: None })
}

fn mean_time_ns(intervals: &[MeasuredInterval]) -> f64 {
    let weight: f64 = intervals.iter().map(|it| it.weight).sum();
    intervals.iter().map(|it| it.time_ns * (it.weight / weight)).sum()
}

/// "the 57 ms that an iteration takes".
fn time_of(intervals: &[MeasuredInterval], noun: &str) -> String {
    if intervals.iter().any(|it| fabric_measure::delivered_ns(&it.last).is_none()) {
        return "the time for which messages that were never delivered were held up".to_owned();
    }
    format!("the {} that {noun} takes", Nanos(mean_time_ns(intervals)))
}

/// A hold-up lets work pile up, and transfers that would have overlapped then follow each other, so
/// line rate seems to take more than the share that is `needed`. That surplus is a knock-on effect.
/// It goes to the causes from `least` on in their order, up to as much as they cost directly.
fn discount_knock_on(shares: &mut Costs, needed: f64, least: Cause) {
    charge_surplus(shares, needed, shares.clone(), least);
}

/// Does what [`discount_knock_on`] does, for the hold-ups whose costs are `direct`.
fn charge_surplus(shares: &mut Costs, needed: f64, mut direct: Costs, least: Cause) {
    for cause in direct.shares().into_keys().filter(|&it| it < least) {
        direct.take(cause, f64::INFINITY);
    }
    let surplus = shares.amount(Cause::LineRate) - needed;
    let moved = shares.take(Cause::LineRate, surplus.min(direct.total()));
    shares.add_scaled(&direct, moved / direct.total());
}

/// Raises the share of line rate to what the bound proves, at the expense of all other causes.
fn with_line_rate(mut shares: Costs, least: &MinTime, time_ns: f64) -> Costs {
    let proven = (least.line_rate_ns / time_ns).min(1.0);
    let measured = shares.amount(Cause::LineRate);
    // The bound's own words are clearer than an example, if it accounts for most of that share.
    if proven < measured * 0.8 || shares.total() == 0.0 {
        return shares;
    }
    shares.take(Cause::LineRate, measured);
    let line_rate = proven.max(measured);
    let mut raised = Costs::default();
    raised.add(Cause::LineRate, line_rate, || capitalised(&least.line_rate_reason));
    raised.add_scaled(&shares, (1.0 - line_rate) / shares.total());
    raised
}

/// If a slow receiver alone rules out `limit_ns`, raises its share to what the bound proves, at the
/// expense of all causes but line rate. The critical path misses such a receiver if some other
/// message, which was held up for another reason, happened to end last.
fn with_slow_receiver(mut shares: Costs, least: &MinTime, time_ns: f64, limit_ns: f64) -> Costs {
    let line_rate = shares.amount(Cause::LineRate);
    let proven = (least.time_ns() / time_ns).min(1.0) - line_rate;
    let is_ruled_out = least.is_of_slow_receiver && least.time_ns() > limit_ns;
    if !is_ruled_out || proven <= shares.amount(Cause::SlowReceiver) || shares.total() == 0.0 {
        return shares;
    }
    let mut raised = Costs::default();
    raised.add(Cause::LineRate, line_rate, || shares.example(Cause::LineRate).to_owned());
    raised.add(Cause::SlowReceiver, proven, || least.reason.clone());
    shares.take(Cause::LineRate, line_rate);
    shares.take(Cause::SlowReceiver, f64::INFINITY);
    raised.add_scaled(&shares, (1.0 - line_rate - proven) / shares.total());
    raised
}

/// How the time of the `intervals` divides among the causes, out of 1.
fn time_shares(cx: &Context, intervals: &[MeasuredInterval]) -> Result<Costs, Error> {
    let total_weight: f64 = intervals.iter().map(|it| it.weight).sum();
    let mut shares = Costs::default();
    let mut waits = Vec::new();
    for (interval, path) in intervals.iter().zip(critical_path::follow(cx, intervals)?) {
        let share_per_ns = interval.weight / total_weight / interval.time_ns.max(1.0);
        shares.add_scaled(&path.costs, share_per_ns);
        waits.extend(
            path.waits.into_iter().map(|(it, time_ns)| ((interval, it), time_ns * share_per_ns)),
        );
    }
    add_waits(cx, waits, &mut shares)?;
    Ok(shares)
}

/// Divides `waits` among the causes. Each is a transfer, with its interval and the share that it stands for.
fn add_waits(
    cx: &Context,
    waits: Vec<((&MeasuredInterval, Transfer), f64)>,
    shares: &mut Costs,
) -> Result<(), Error> {
    let mut waits = sample_by_weight(waits, MAX_TRANSFERS);
    transfer::find_queues(cx, waits.iter_mut().map(|((_, transfer), _)| transfer).collect())?;

    let (mut queries, mut pairs) = (Vec::new(), Vec::new());
    for ((interval, transfer), _) in &waits {
        queries.push(Query {
            span: transfer.span,
            resources: bottleneck::resources(cx, transfer),
            tag: interval.tag.as_deref(),
            except: Some(&transfer.message),
        });
        pairs.push(transfer.loss_query(cx));
    }
    let usages = usage::measure(cx, &queries)?;
    let mut losses = failures::losses(cx, &pairs)?;
    let messages = Vec::from_iter(waits.iter().map(|((_, it), _)| (&it.message, it.span)));
    for (losses, reordering) in losses.iter_mut().zip(find_reordering(cx.run_index, &messages)?) {
        losses.reordering = reordering;
    }
    for ((((interval, transfer), share), usages), losses) in waits.iter().zip(&usages).zip(losses) {
        let costs = if transfer.message.uses_network() {
            let analysis = BottleneckAnalysis::new(cx, transfer, interval.interval_kind, usages);
            let mut costs = analysis.costs();
            idle::add(&analysis, losses, &mut costs);
            costs
        } else {
            scale_up::costs(cx, transfer, usages)
        };
        shares.add_scaled(&costs, share / costs.total());
    }
    Ok(())
}
