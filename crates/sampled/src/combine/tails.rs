//! The percentiles of reads and writes.
//!
//! An operation that a window held from start to end gets the time that its packets took. Any other gets its
//! fluid time, stretched as the operations of about the percentile's time were. The percentile is then taken again.
//!
//! No engine can be faster than the receivers' links allow. So only the *excess* over that time is in doubt, and the
//! interval follows from it. `journal/312-intervals.md` has the measurements.

use std::collections::BTreeMap;

use fabric_measure::samples::nearest_rank;
use fabric_measure::{Metric, MetricKey};
use fabric_model::units::{Duration, Rate, Time};
use fabric_records::LoadKind;
use itertools::Itertools;

use super::fluid_run::FluidRun;
use super::range::Range;
use super::stretch::{self, Measured, SHARE_OF_CORRECTION};
use crate::parts::Part;
use crate::progress::Progress;
use crate::sample::Sample;
use crate::survey::Operation;

/// Two packet runs have percentiles that differ by about this factor, even if there is no excess.
const NOISE: f64 = 1.06;

/// Packets may lack this share of the excess, for each unit of [`disagreement`]. It is kept within the next range.
const DOUBT_PER_DISAGREEMENT: f64 = 3.5;
const DOUBT_OF_EXCESS: [f64; 2] = [0.3, 0.8];

/// Packets may have more of an excess too, by this share of what they may lack.
const UPWARD_SHARE_OF_DOUBT: f64 = 0.75;

/// The disagreement that is assumed before any has been measured. It counts as one operation.
const PRIOR_DISAGREEMENT: f64 = 0.3;

/// One rate cut that the fluid model lacks can stall a QP until its next increase, and so make an operation slow
/// that has no excess. That has made tails longer by this factor, and by less if packets are sprayed.
const UNSEEN_CUTS: f64 = 1.45;
const UNSEEN_CUTS_IF_SPRAYED: f64 = 1.1;

/// The standard deviation of the logarithm of a tail's stretch, over scenarios.
const FLUID_DEVIATION: f64 = 0.15;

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
    let worst = |of: &dyn Fn(&[Operation]) -> Option<f64>| {
        loads.iter().filter_map(|it| of(it)).reduce(f64::max)
    };
    let uncorrected = worst(&|all| percentile(all.iter().map(time), percent))?;
    let seen = seen(samples);
    // A tag may have several loads, and one that had no window keeps its fluid figure.
    let of_load = |all: &[Operation]| corrected(all, percent, &seen, run);
    let of_windows = worst(&of_load)
        .and_then(|_| worst(&|all| of_load(all).or(percentile(all.iter().map(time), percent))))
        .map(|it| it / uncorrected);
    let solo = solo(&MetricKey::of_load(tag, metric), fluid, solos);
    let Measured { stretch, weight } =
        solo.or(of_windows.map(|stretch| Measured { stretch, weight: 0.0 }))?;
    let figure = fluid * (weight * stretch + (1.0 - weight) * of_windows.unwrap_or(1.0));

    let excess = (figure - worst(&|all| at_line_rate(all, percent, run))?).max(0.0);
    let doubt = DOUBT_PER_DISAGREEMENT * worst(&|all| Some(disagreement(all, &seen)))?;
    let doubted = excess * doubt.clamp(DOUBT_OF_EXCESS[0], DOUBT_OF_EXCESS[1]);
    let [less, more] = [doubted, UPWARD_SHARE_OF_DOUBT * doubted]
        .map(|it| it.max(SHARE_OF_CORRECTION * (figure - fluid).abs()));
    let range = Range { figure, low: (figure - less).max(0.0), high: figure + more };
    let unseen_cuts = match run.has_lasting_rate_cuts() && percent > 50.0 {
        true if run.sprays() => UNSEEN_CUTS_IF_SPRAYED,
        true => UNSEEN_CUTS,
        false => 1.0,
    };
    // A solo cannot show what other loads do to this one. Only a window that holds a whole operation can.
    let is_whole = |it: &Operation| stretch_of(it, &seen).is_some_and(|it| it.1 >= WHOLE);
    let is_alone = run.experiment.tags.len() == 1;
    let weight = if is_alone || loads.iter().flatten().any(is_whole) { weight } else { 0.0 };
    let range = range
        .including(of_windows.filter(|_| !is_alone).map_or(figure, |it| figure.max(fluid * it)));
    let stalled = weight + (1.0 - weight) * unseen_cuts;
    let range = range.including(figure * stalled).widened(NOISE);
    // Parts of operations, or operations that are faster than the percentile, do not test it. A median needs one of about its own time.
    // Nor does one of a series, if each begins with the rates that the last has left.
    let inherits_rates = |own: &Operation| {
        run.keeps_rates_while_idle()
            && loads
                .iter()
                .flatten()
                .any(|it| it.receiver == own.receiver && it.span.from != own.span.from)
    };
    let telling =
        uncorrected / NOISE..=if percent > 50.0 { f64::INFINITY } else { uncorrected * NOISE };
    let tests_it =
        |it: &Operation| telling.contains(&time(it)) && is_whole(it) && !inherits_rates(it);
    let untested_share = if loads.iter().flatten().any(tests_it) { 0.0 } else { 1.0 - weight };
    let untested =
        run.with_fluid_interval(Range::exactly(figure), &MetricKey::of_load(tag, metric));
    let Range { low, high, .. } = untested.map(|end| figure + untested_share * (end - figure));
    let of_timeouts =
        worst(&|all| percentile(all.iter().map(|it| stall_of(it, all, samples)), percent))?;
    Some(Range { figure: figure.max(of_timeouts), ..range.including(low).including(high) })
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

/// Returns how much longer packets took than the fluid model when the load was alone, if it had a solo. The weight
/// is the share of the `fluid` figure that the load causes by itself.
fn solo(key: &MetricKey, fluid: f64, solos: &[&Sample]) -> Option<Measured> {
    let both = |it: &&Sample| it.fluid_figures.get(key).zip(it.packets.figures.get(key));
    let (alone, packets) = solos.iter().find_map(both)?;
    let (stretch, weight) = (packets / alone, (alone / fluid).min(fluid / alone));
    stretch.is_normal().then_some(Measured { stretch, weight })
}

fn seen(samples: &[Sample]) -> BTreeMap<Part, Seen> {
    let mut all = BTreeMap::<Part, Seen>::new();
    for sample in samples {
        for (part, fluid) in &sample.fluid {
            let Some(packets) = sample.packets.progress.get(part) else { continue };
            let seen = all.entry(*part).or_default();
            for (sum, more) in [(&mut seen.packets, packets), (&mut seen.fluid, fluid)] {
                sum.bytes += more.bytes;
                sum.busy += more.busy;
            }
        }
    }
    all
}

/// Returns the nanoseconds that the fluid model took for an `operation`.
fn time(operation: &Operation) -> f64 {
    operation.span.length().as_nanos().max(1) as f64
}

/// Returns by how much the engines differ on one of the `operations` that windows have held whole, as the root mean
/// square of a logarithm.
fn disagreement(operations: &[Operation], seen: &BTreeMap<Part, Seen>) -> f64 {
    let whole = operations.iter().filter_map(|it| stretch_of(it, seen)).filter(|it| it.1 >= WHOLE);
    let logarithms = Vec::from_iter(whole.map(|it| libm::log(it.0)).chain([PRIOR_DISAGREEMENT]));
    (logarithms.iter().map(|it| it * it).sum::<f64>() / logarithms.len() as f64).sqrt()
}

/// Returns the stretch of an `operation`, and the share of its time on which that rests.
fn stretch_of(operation: &Operation, seen: &BTreeMap<Part, Seen>) -> Option<(f64, f64)> {
    let seen = seen.get(&operation.part)?;
    let share = (seen.fluid.busy.as_nanos() as f64 / time(operation)).min(1.0);
    Some((stretch::between(seen.packets, seen.fluid)?, share))
}

/// Returns a percentile of the `operations` as the windows correct it, unless they have had none.
fn corrected(
    operations: &[Operation],
    percent: f64,
    seen: &BTreeMap<Part, Seen>,
    run: &FluidRun<'_>,
) -> Option<f64> {
    let fluid = percentile(operations.iter().map(time), percent)?;
    let own = |operation: &Operation| stretch_of(operation, seen);
    let measured = Vec::from_iter(operations.iter().filter_map(|operation| {
        let (stretch, share) = own(operation)?;
        let likeness = (time(operation) / fluid).min(fluid / time(operation));
        Some(Measured { stretch, weight: share * share * likeness * likeness })
    }));
    // Parts of operations, or operations of other times, say little about the percentile.
    let evidence = measured.iter().map(|it| it.weight).sum::<f64>().min(1.0);
    let usual = 1.0 + evidence * (stretch::mean(&measured, FLUID_DEVIATION, 0.0)?.figure - 1.0);
    let with_packets = |operation| match own(operation) {
        Some((stretch, WHOLE..)) => stretch * time(operation),
        _ => usual * time(operation),
    };
    let figure = percentile(operations.iter().map(with_packets), percent)?;
    if figure >= fluid || percent <= 50.0 || !run.can_look_back {
        return Some(figure);
    }
    // The fluid model's slowest operations were partly unlucky, so packets tend to do those faster. A packet run
    // has bad luck of its own, which may fall on the operations that had no window.
    let unseen = operations.iter().filter(|it| own(it).is_none()).count() as f64;
    Some(figure + (fluid - figure) / 2.0 * unseen / operations.len() as f64)
}

/// Returns a percentile of the `operations`, if each receiver took them in one by one at its full rate.
fn at_line_rate(operations: &[Operation], percent: f64, run: &FluidRun<'_>) -> Option<f64> {
    let (fabric, mut busy_until) = (&run.experiment.fabric, BTreeMap::new());
    let packet = &fabric.settings.packet;
    let on_wire = (fabric.largest_frame() + packet.gap).as_f64() / packet.payload.as_f64();
    let times = operations.iter().sorted_by_key(|it| it.span).map(|it| {
        let (topology, receiver) = (&fabric.topology, it.receiver);
        let rates = topology
            .ports_towards(receiver, it.sender)
            .map(|port| topology.outgoing(receiver, port).cable.rate);
        let length =
            rates.fold(Rate::default(), |sum, rate| sum + rate).byte_time().times(it.bytes);
        let until = busy_until.entry(it.receiver).or_insert(Time::ZERO);
        *until = it.span.from.max(*until) + length.scaled(on_wire);
        (*until - it.span.from + fabric.base_rtt.scaled(0.5)).as_nanos() as f64
    });
    percentile(times, percent)
}

fn percentile(times: impl Iterator<Item = f64>, percent: f64) -> Option<f64> {
    let mut times = Vec::from_iter(times);
    times.sort_by(f64::total_cmp);
    times.get(nearest_rank(percent, times.len()).checked_sub(1)?).copied()
}
