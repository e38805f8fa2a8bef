//! Finds all that a run's own records say about a requirement that it missed: the waits, the bound and
//! the suspects. It names no cause, which is the task of [`Inquiry`].
//!
//! For a metric of time or bandwidth:
//!
//! 1. `intervals` chooses the reads, iterations or messages that decide the metric.
//! 2. `critical_path` cuts their time into transfers and the waits for late ranks.
//! 3. `usage` measures the traffic that each transfer met, on its links and on its `cuts`.
//! 4. `bottleneck` and `idle` divide each transfer's wait by what its links were doing, and `scale_up`
//!    does so for a transfer that did not use the network.
//! 5. `bounds` gives the best figure that is physically possible. `planned_bounds` does so before
//!    any run, and both rest on `demand`.
//!
//! `congestion` finds where pauses, queues and drops began. Only a bounded sample of transfers is
//! examined, so the cost does not grow with the number of slow messages.

mod bottleneck;
mod bounds;
mod congestion;
mod context;
mod costs;
mod critical_path;
mod cuts;
mod demand;
mod failures;
mod idle;
mod intervals;
mod iterations;
mod outages;
mod pause_origins;
mod planned_bounds;
mod scale_up;
mod suspects;
mod transfer;
mod usage;

use fabric_measure::units::Nanos;
use fabric_measure::{
    Figure, JobIterations, Metric, MetricKey, Metrics, Provenances, Requirement, Setup,
};
use fabric_records::{Error, LoadKind};
use itertools::Itertools;

use super::Analysis;
use super::keys::{EgressQueue, Span};
use super::reordering::find_reordering;
use crate::inquiry::{Inquiry, at_queue_limit, judged_figure};
use crate::waits::Waits;
use crate::{Bound, Cause};
use bottleneck::BottleneckAnalysis;
use context::Context;
use costs::{Costs, sample_by_weight};
use demand::Limit;
use intervals::MeasuredInterval;
pub use planned_bounds::best_possible;
use transfer::Transfer;
use usage::Query;

/// The most transfers whose links are examined for one requirement.
const MAX_TRANSFERS: usize = 64;

/// The most loads whose causes are sought, if several miss one requirement.
const MAX_LOADS: usize = 4;

/// What is said of a wait for slices that have no rows.
const WITHOUT_ROWS: &str = "The run is condensed, so it does not show what single slices waited for. \
                            `fabric-bench explain --slices` makes their rows again.";

/// A requirement that one load of a run missed, or the run as a whole.
pub(crate) struct Miss<'a> {
    requirement: &'a Requirement,
    /// If the requirement is on the worst of all loads, the tag of the one that is meant here.
    load: Option<&'a str>,
    /// The job or other part that has the figure, if its tag has several.
    part: Option<&'a str>,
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
    /// The requirements of the `setup` that these `metrics` do not meet. One that several loads miss is there
    /// for each of them, with the worst first.
    pub fn all(setup: &'a Setup, metrics: &'a Metrics, sources: &'a Provenances) -> Vec<Self> {
        let missed = |requirement: &'a Requirement, load: Option<&'a str>| {
            let tag = load.or(requirement.load.as_deref());
            let judged = Requirement { load: tag.map(str::to_owned), ..requirement.clone() };
            let is_missed = metrics.meets(&judged, sources) == Some(false);
            let figure = judged_figure(&judged, metrics, sources).filter(|_| is_missed)?;
            let source = sources.get(&judged.key());
            let tag = tag.or(source.and_then(|it| it.load.as_deref()));
            let part = source.and_then(|it| it.part.as_deref());
            let queue = source.and_then(|it| it.port.zip(it.priority));
            let host_group = source.and_then(|it| it.host_group);
            let span = source
                .and_then(|it| it.during_ns)
                .map(|(from_ns, until_ns)| Span { from_ns, until_ns });
            Some(Self { requirement, load, part, figure, tag, queue, span, host_group })
        };
        let by_load = |requirement: &'a Requirement| {
            let Some(worst) = missed(requirement, None) else { return Vec::new() };
            let metric = requirement.metric;
            // The last two cover all loads together, whichever of them has the last or the most.
            let is_of_worst_load = requirement.load.is_none()
                && metric.applies_to_one_load()
                && !matches!(metric, Metric::LastDelivery | Metric::Undelivered);
            let Some(tag) = worst.tag.filter(|_| is_of_worst_load) else { return vec![worst] };
            let part =
                sources.get(&MetricKey::of_load(tag, metric)).and_then(|it| it.part.as_deref());
            let keys = metrics.iter().map(|it| it.0).filter(|key| key.metric == metric);
            let others = keys.filter_map(|key| key.load.as_deref()).filter(|&it| it != tag);
            let mut others = Vec::from_iter(others.filter_map(|it| missed(requirement, Some(it))));
            others.sort_by(|a, b| metric.better().lead(a.figure, b.figure).total_cmp(&0.0));
            // A job's figure is that of one kind of its traffic, which has a tag too.
            let all = [Self { load: Some(tag), part, ..worst }].into_iter().chain(others);
            let is_same = |a: &Self, b: &Self| a.figure == b.figure && a.figure.is_normal();
            all.dedup_by(is_same).take(MAX_LOADS).collect()
        };
        setup.requirements.iter().flat_map(by_load).collect()
    }

    /// Whether diagnosing it needs the iterations of the run's jobs.
    pub fn concerns_iterations(&self) -> bool {
        use Metric::*;
        matches!(
            self.requirement.metric,
            IterationTime
                | IterationP99
                | ExposedCommunication
                | CriticalCollectiveTime
                | LastDelivery
        )
    }

    /// Whether a limit on drops is missed only because a lossless queue reached `switch.queue_limit`.
    fn is_at_queue_limit(&self) -> bool {
        self.figure == at_queue_limit(self.requirement)
    }

    fn covers(&self, tag: &str) -> bool {
        self.tag.is_none_or(|own| own == tag)
    }
}

/// What was measured for one missed requirement.
#[derive(Default)]
struct Breakdown {
    costs: Costs,
    /// What the costs are parts of, as in "the time of the iterations that fall short".
    whole: String,
    bound: Option<Limit>,
    /// If the figure is that of one job, its position among the run's loads.
    job: Option<u32>,
}

/// Opens an inquiry into each of the `misses`.
pub(super) fn inquire(
    analysis: &Analysis,
    setup: &Setup,
    jobs: &[JobIterations],
    misses: &[Miss],
) -> Result<Vec<Inquiry>, Error> {
    if misses.is_empty() {
        return Ok(Vec::new());
    }
    let cx = &Context::new(analysis, &setup.fabric, jobs);
    analysis.row_source.each(misses, |miss| {
        let Breakdown { costs, whole, bound, job } = analyse(cx, miss)?;
        let bound = bound.map(|Limit { figure, reason, cause }| {
            let is_of_one_sender =
                cause == Cause::LateStart && costs.amount(Cause::Straggler) > costs.amount(cause);
            let bound = Bound { figure: Figure(figure), seed: cx.run_index.summary.seed, reason };
            (bound, if is_of_one_sender { Cause::Straggler } else { cause })
        });
        let (metric, mut examples) = (miss.requirement.metric, costs.examples());
        if let Some(fault) = failures::first_fault(cx.run_index) {
            examples.entry(Cause::Fault).or_insert(fault);
        }
        Ok(Inquiry {
            requirement: miss.requirement.clone(),
            load: miss.load.map(str::to_owned),
            job: miss
                .part
                .filter(|_| job.is_some() && cx.run_index.summary.basis().is_packet())
                .map(str::to_owned),
            figure: miss.figure,
            bound,
            suspects: suspects::of(cx, miss, job, &costs)?,
            other_schemes: suspects::other_schemes(cx, metric),
            has_pauses: cx.run_index.summary.pause.frames > 0,
            waits: Waits { metric, whole, shares: costs.shares(), examples },
        })
    })
}

fn analyse(cx: &Context, miss: &Miss) -> Result<Breakdown, Error> {
    use Metric::*;
    let unbounded =
        |costs, whole: &str| Breakdown { costs, whole: whole.to_owned(), ..Breakdown::default() };
    let of_fabric = |whole| Ok(unbounded(congestion::costs(cx, miss)?, whole));
    match miss.requirement.metric {
        ReadP50 | ReadP99 | ReadMax | WriteP50 | WriteP99 | WriteMax | CollectiveTime
        | BusBandwidth | BusBandwidthMin => of_operations(cx, miss, None),
        IterationTime | IterationP99 | ExposedCommunication | CriticalCollectiveTime => {
            iterations::analyse(cx, miss)
        }
        LastDelivery => {
            let intervals = intervals::whole_run(cx, miss)?;
            let least = bounds::last_delivery(cx, miss.requirement.load.as_deref())?;
            let of_job = intervals.first().map(|run| iterations::shares_of_run(cx, run));
            let costs = match of_job.transpose()?.flatten() {
                Some(shares) => shares,
                None => time_shares(cx, &intervals)?,
            };
            let bound = Some(least.into_limit());
            Ok(Breakdown { bound, ..unbounded(costs, &time_of(cx, &intervals, "the run")) })
        }
        SlowdownP50 | SlowdownP99 => {
            let intervals = intervals::near_slowdown(cx, miss)?;
            let whole = time_of(cx, &intervals, "a message with about that slowdown");
            Ok(unbounded(time_shares(cx, &intervals)?, &whole))
        }
        Throughput => {
            let costs = time_shares(cx, &intervals::busy_time(cx, miss.tag, miss.host_group)?)?;
            let whole = "the time for which its connections had data to send";
            Ok(Breakdown {
                bound: bounds::connection_rate(cx, miss.tag)?,
                ..unbounded(costs, whole)
            })
        }
        VictimShare => {
            let intervals = intervals::busy_time(cx, Some("victim"), miss.host_group)?;
            let whole = "the time for which the victims had data to send";
            Ok(unbounded(time_shares(cx, &intervals)?, whole))
        }
        Undelivered => {
            let costs = time_shares(cx, &intervals::undelivered(cx, miss)?)?;
            Ok(unbounded(costs, "the time for which undelivered messages were held up"))
        }
        Fairness | FairnessMin => of_fairness(cx, miss),
        PausedShare | PausedShareMax => of_fabric("the time paused"),
        LongestPause => of_fabric("the longest pause"),
        PauseFrames => of_fabric("the pause frames"),
        PeakQueue => of_fabric("the deepest queue"),
        PeakBuffer => of_fabric("the queues of the fullest switch"),
        Overflow | Drops if miss.is_at_queue_limit() => of_fabric("the deepest queue"),
        Overflow | Drops => of_fabric("the drops"),
        TrimmedPackets => of_fabric("the trimmed packets"),
        Deadlocks => of_fabric("the deadlocks"),
    }
}

fn of_operations(
    cx: &Context,
    miss: &Miss,
    only: Option<&fabric_records::Load>,
) -> Result<Breakdown, Error> {
    let metric = miss.requirement.metric;
    let Some((load, intervals)) = intervals::operations(cx, miss, only)? else {
        return Ok(Breakdown::default());
    };
    let bound = || match intervals::storage_percentile(metric) {
        Some(percent) => bounds::storage(cx, load, percent),
        None => {
            let needs_first_alone = load.operations == 1 || metric == Metric::BusBandwidthMin;
            bounds::iteration(cx, load, needs_first_alone)
        }
    };
    let (least, costs) = cx.row_source.both(bound, || time_shares(cx, &intervals));
    let (least, costs) = (least?, costs?);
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
    let bound = Some(least.into_limit()).filter(|least| least.figure > 1.0);
    let bound = bound.map(|least| Limit { figure: convert(least.figure), ..least });
    let whole = if is_storage && miss.figure.is_finite() {
        format!("the {} that {noun} takes", Nanos(miss.figure))
    } else {
        time_of(cx, &intervals, noun)
    };
    Ok(Breakdown { costs, whole, bound, job: load.job })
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
    Ok(Breakdown { costs, whole, ..Breakdown::default() })
}

fn mean_time_ns(intervals: &[MeasuredInterval]) -> f64 {
    let weight: f64 = intervals.iter().map(|it| it.weight).sum();
    intervals.iter().map(|it| it.time_ns * (it.weight / weight)).sum()
}

/// "the 57 ms that an iteration takes".
fn time_of(cx: &Context, intervals: &[MeasuredInterval], noun: &str) -> String {
    if intervals.iter().any(|it| fabric_measure::delivered_ns(&it.last).is_none()) {
        return "the time for which messages that were never delivered were held up".to_owned();
    }
    if intervals.iter().any(|it| cx.lacks_rows(&it.last)) {
        return format!("the time that {noun} takes");
    }
    format!("the {} that {noun} takes", Nanos(mean_time_ns(intervals)))
}

/// How the time of the `intervals` divides among the kinds of wait, out of 1.
fn time_shares(cx: &Context, intervals: &[MeasuredInterval]) -> Result<Costs, Error> {
    let total_weight: f64 = intervals.iter().map(|it| it.weight).sum();
    let mut shares = Costs::default();
    let (condensed, intervals): (Vec<_>, Vec<_>) =
        intervals.iter().cloned().partition(|it| cx.lacks_rows(&it.last));
    for interval in condensed {
        shares.add(Cause::Unknown, interval.weight / total_weight, || WITHOUT_ROWS.to_owned());
    }
    let mut waits = Vec::new();
    for (interval, path) in intervals.iter().zip(critical_path::follow(cx, &intervals)?) {
        let share_per_ns = interval.weight / total_weight / interval.time_ns.max(1.0);
        shares.add_scaled(&path.costs, share_per_ns);
        waits.extend(
            path.waits.into_iter().map(|(it, time_ns)| ((interval, it), time_ns * share_per_ns)),
        );
    }
    add_waits(cx, waits, &mut shares)?;
    Ok(shares)
}

/// Divides `waits` by their kind. Each is a transfer, with its interval and the share that it stands for.
fn add_waits(
    cx: &Context,
    waits: Vec<((&MeasuredInterval, Transfer), f64)>,
    shares: &mut Costs,
) -> Result<(), Error> {
    let waits = sample_by_weight(waits, MAX_TRANSFERS);

    let (mut queries, mut pairs) = (Vec::new(), Vec::new());
    for ((interval, transfer), _) in &waits {
        queries.push(Query {
            span: transfer.span,
            resources: bottleneck::resources(cx, transfer),
            tag: interval.tag.as_deref(),
            except: Some(&transfer.message),
        });
        pairs.push(transfer.loss_query());
    }
    let usages = usage::measure(cx, &queries)?;
    let mut losses = failures::losses(cx, &pairs)?;
    let messages = Vec::from_iter(waits.iter().map(|((_, it), _)| (&it.message, it.span)));
    for (losses, reordering) in losses.iter_mut().zip(find_reordering(cx.run_index, &messages)?) {
        losses.reordering = reordering;
    }
    for ((((_, transfer), share), usages), losses) in waits.iter().zip(&usages).zip(losses) {
        let costs = if transfer.message.uses_network() {
            let analysis = BottleneckAnalysis::new(cx, transfer, usages);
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
