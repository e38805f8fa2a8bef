//! The percentiles of reads and writes.
//!
//! Each operation gets the best time that is known for it, and the percentile is then taken again:
//!
//! 1. A solo corrects the time of an operation as far as the load causes that by itself.
//! 2. For the rest, one that a window held from start to end gets the time that its packets took. Any other is stretched as
//!    the operations of about the percentile's time were.
//!
//! `journal/1181-what-windows-show.md` has the measurements.

use std::collections::BTreeMap;

use fabric_measure::Metric;
use fabric_measure::samples::nearest_rank;
use fabric_model::units::Duration;
use fabric_records::LoadKind;
use itertools::Itertools;

use super::fluid_run::FluidRun;
use super::range::Range;
use super::stretch::{self, Stretches};
use crate::parts::Part;
use crate::progress::Progress;
use crate::sample::Sample;
use crate::survey::Operation;

/// An operation counts as seen whole if windows have held this share of its time.
const WHOLE: f64 = 0.99;

/// What the windows have shown of one operation.
#[derive(Default, Clone, Copy)]
struct Seen {
    packets: Progress,
    fluid: Progress,
}

/// Returns the estimate of the `metric` of the reads or writes with this `tag`, which the fluid model has as
/// `fluid`, unless none of them has had packets.
pub(super) fn estimate(
    (tag, metric): (&str, Metric),
    fluid: f64,
    run: &FluidRun<'_>,
    samples: &[Sample],
    solos: &[&Sample],
) -> Option<Range> {
    let (loads, percent) = operations_of((tag, metric), run);
    let is_finished_in = |sample: &&Sample| {
        // A write that waits for ACKs before it posts more blocks has no message that is unfinished.
        loads.iter().flatten().all(|operation| {
            let progress = sample.packets.progress.get(&operation.part);
            progress.is_some_and(|it| !it.is_unfinished && it.bytes >= operation.payload.0 as i64)
        })
    };
    let worst = |of: &dyn Fn(&[Operation]) -> Option<f64>| {
        loads.iter().filter_map(|it| of(it)).reduce(f64::max)
    };
    let uncorrected = worst(&|all| percentile(all.iter().map(time), percent))?;
    if let Some(exact) = samples.iter().filter(|it| it.is_exact()).find(is_finished_in) {
        let time = |it: &Operation| exact.packets.progress[&it.part].busy.as_nanos() as f64;
        return worst(&|all| percentile(all.iter().map(time), percent)).map(Range::exactly);
    }
    let solo = solos.iter().copied().find(|it| it.window.solo_tag() == Some(tag));
    let (seen, alone) = (seen(samples), seen(solo));
    loads
        .iter()
        .flatten()
        .find(|it| seen.contains_key(&it.part) || alone.contains_key(&it.part))?;
    let each = loads.iter().filter_map(|all| corrected(all, percent, [&seen, &alone], run));
    let range =
        each.max_by(|a, b| a.figure.total_cmp(&b.figure))?.map(|it| it * fluid / uncorrected);
    let of_timeouts =
        worst(&|all| percentile(all.iter().map(|it| stall_of(it, all, samples)), percent))?;
    Some(Range { figure: range.figure.max(of_timeouts), ..range })
}

/// Returns the nanoseconds for which a window has left an `operation` waiting. Unless its timeout comes first, the
/// next of `all` that goes to the same receiver reveals its loss.
fn stall_of(operation: &Operation, all: &[Operation], samples: &[Sample]) -> f64 {
    let Some(&rto) = samples.iter().find_map(|it| it.packets.timeouts.get(&operation.part)) else {
        return 0.0;
    };
    let from = operation.span.from;
    let later = all
        .iter()
        .filter(|it| it.receiver == operation.receiver && it.span.from > operation.span.until);
    later.map(|it| it.span.from - from).fold(rto, Duration::min).as_nanos() as f64
}

/// Returns the operations of each load with this `tag` that the `metric` is about, and which percentile it is.
fn operations_of((tag, metric): (&str, Metric), run: &FluidRun<'_>) -> (Vec<Vec<Operation>>, f64) {
    let (kind, percent) = match metric {
        Metric::ReadP50 => (LoadKind::Reads, 50.0),
        Metric::ReadP99 => (LoadKind::Reads, 99.0),
        Metric::ReadMax => (LoadKind::Reads, 100.0),
        Metric::WriteP50 => (LoadKind::Writes, 50.0),
        Metric::WriteP99 => (LoadKind::Writes, 99.0),
        _ => (LoadKind::Writes, 100.0),
    };
    let loads = run.summary.loads.iter().filter(|it| it.tag == tag && it.kind == kind);
    (loads.map(|it| run.survey.operations_of(it.first_id)).collect(), percent)
}

fn seen<'a>(samples: impl IntoIterator<Item = &'a Sample>) -> BTreeMap<Part, Seen> {
    let mut all = BTreeMap::<Part, Seen>::new();
    for sample in samples {
        for (part, fluid) in &sample.fluid {
            let Some(packets) = sample.packets.progress.get(part) else { continue };
            let seen = all.entry(*part).or_default();
            for (sum, more) in [(&mut seen.packets, packets), (&mut seen.fluid, fluid)] {
                sum.bytes += more.bytes;
                sum.busy += more.busy;
                sum.is_unfinished = more.is_unfinished;
            }
        }
    }
    all
}

/// Returns the nanoseconds that the fluid model took for an `operation`.
fn time(operation: &Operation) -> f64 {
    operation.span.length().as_nanos().max(1) as f64
}

/// Returns the stretch of an `operation`, if windows have held it whole. The pace of a part says little about the rest.
fn stretch_of(operation: &Operation, seen: &BTreeMap<Part, Seen>) -> Option<f64> {
    let is_whole = |it: &&Seen| it.fluid.busy.as_nanos() as f64 >= WHOLE * time(operation);
    let &Seen { packets, fluid } = seen.get(&operation.part).filter(is_whole)?;
    if !packets.is_unfinished {
        return stretch::between(packets, fluid);
    }
    // The bytes that have arrived say nothing about those on their way. But packets have taken at least the window's time.
    Some(packets.busy.ratio(fluid.busy)).filter(|&it| it > 1.0 && it.is_finite())
}

/// Returns how much the error of one time says about that of another, from 0 to 1. Times that differ by a fifth count half.
fn likeness(a: f64, b: f64) -> f64 {
    let ratio = (a / b).min(b / a);
    ratio * ratio * ratio * ratio
}

/// Returns a percentile of the `operations`, which windows have `seen` and a solo may have had `alone`.
fn corrected(
    operations: &[Operation],
    percent: f64,
    [seen, alone]: [&BTreeMap<Part, Seen>; 2],
    run: &FluidRun<'_>,
) -> Option<Range> {
    let fluid = percentile(operations.iter().map(time), percent)?;
    // The stretch of an operation by its solo, and the share of its time that other loads cause.
    let of_solo = |operation: &Operation| {
        alone.get(&operation.part).map_or((1.0, 1.0), |Seen { packets, fluid }| {
            let own_share = likeness(fluid.busy.as_nanos() as f64, time(operation));
            (libm::pow(packets.busy.ratio(fluid.busy), own_share), 1.0 - own_share)
        })
    };
    let mut near = Stretches::default();
    for operation in operations {
        if let Some(stretch) = stretch_of(operation, seen) {
            near.add(stretch / of_solo(operation).0, likeness(time(operation), fluid));
        }
    }
    let usual = near.mean(1.0);
    let with_packets = |operation| {
        let (own, share_of_others) = of_solo(operation);
        let whole = stretch_of(operation, seen);
        time(operation) * own * libm::pow(whole.map_or(usual, |it| it / own), share_of_others)
    };
    let figure = percentile(operations.iter().map(with_packets), percent)?;
    // What is in doubt is the part of the figure that the solo does not have, or else the part beyond the median.
    let in_solo = operations
        .iter()
        .filter_map(|it| Some(alone.get(&it.part)?.packets.busy.as_nanos() as f64));
    let in_solo = percentile(in_solo, percent);
    let known = in_solo.or_else(|| percentile(operations.iter().map(with_packets), 50.0))?;
    let doubt = libm::log(figure / known.max(1.0)).abs().max(near.disagreement(1.0));
    // In a window, one of a series begins with the rates that the fluid model has been left with.
    let inherits_rates =
        run.keeps_rates_while_idle() && !operations.iter().map(|it| it.receiver).all_unique();
    let of_windows = if inherits_rates { 0.0 } else { near.weight() };
    let is_tested = of_windows + in_solo.map_or(0.0, |it| likeness(it, figure)) >= 0.5;
    Some(Range { is_tested, ..Range::about(figure, doubt / (1.0 + near.weight()).sqrt()) })
}

fn percentile(times: impl Iterator<Item = f64>, percent: f64) -> Option<f64> {
    let mut times = Vec::from_iter(times);
    times.sort_by(f64::total_cmp);
    times.get(nearest_rank(percent, times.len()).checked_sub(1)?).copied()
}
