//! Corrects the figures of the fluid pass by what the windows have shown, and gives each an interval.
//!
//! | Figures | Corrected by | In |
//! |---|---|---|
//! | Iterations, collectives and throughputs | How much longer packets took to move the same load | `stretch` |
//! | Reads and writes | Their solo, the times of those that had packets, and their ratio for the others | `tails` |
//! | Jobs that lose packets | The timeouts that windows have left running | `stalls` |
//! | Pauses, queues, losses and deadlocks | What the packets did, scaled by what the windows left out | `fabric` |
//!
//! `journal/221-combining-windows.md` and `journal/312-intervals.md` have the measurements behind the widths of the intervals.

mod fabric;
mod fluid_run;
mod range;
mod stalls;
mod stretch;
mod tails;

use std::collections::{BTreeMap, BTreeSet};

use fabric_measure::estimates::FLUID_TAIL_ERROR;
use fabric_measure::{Better, Metric, MetricKey};
use fabric_model::units::Time;
use fabric_records::{Estimate, SampledWindow, Sampling};

pub(crate) use fluid_run::FluidRun;

use crate::Error;
use crate::sample::Sample;
use crate::span::Span;
use fabric::FabricEvidence;
use range::Range;

/// What the windows and solos add to the summary of a run.
pub(crate) struct Combined {
    pub sampling: Sampling,
    /// The sums of [`crate::window::WindowResult::watchdog`].
    pub watchdog: [u64; 2],
}

/// Returns what the summary says of a `run` with these `samples`, which are in order of time and may overlap.
pub(crate) fn combine(
    run: &FluidRun<'_>,
    samples: &[Sample],
    solos: &[&Sample],
) -> Result<Combined, Error> {
    let (mut covered, mut covered_until) = (0.0, Time::ZERO);
    for sample in samples {
        let Span { from, until } = sample.window.span;
        let new = Span { from: from.max(covered_until), until: until.max(covered_until) };
        covered += sample.share * run.survey.transmissions_in(new);
        covered_until = new.until;
    }
    let coverage = (covered / run.survey.transmissions().max(1.0)).min(1.0);
    let fabric = FabricEvidence::of(run, samples, solos, coverage)?;
    let of_key = |(key, fluid): (&MetricKey, f64)| {
        let range = of_whole_run(samples, key)
            .or_else(|| fabric.estimate(key, fluid))
            .or_else(|| estimate(run, samples, solos, key, fluid))?;
        (range.figure.is_finite() && range.low.is_finite()).then(|| (key.clone(), range))
    };
    let finished = run.metrics.iter().filter(|(key, fluid)| {
        fluid.is_finite() && run.sources.get(key).is_none_or(|it| it.never_finished.is_none())
    });
    let ranges = BTreeMap::from_iter(finished.filter_map(of_key));
    let estimates = ranges.iter().filter_map(|(key, &own)| {
        let Range { figure, low, high } = worst_of_loads(key, own, &ranges);
        let high = high.is_finite().then_some(high);
        Some((key.to_string(), Estimate { fluid: run.metrics.get(key)?, figure, low, high }))
    });
    let packets = || samples.iter().map(|sample| &sample.packets);
    let mut broken_promises = BTreeMap::<u8, BTreeSet<String>>::new();
    for (promise, way) in packets().flat_map(|it| &it.broken_promises) {
        broken_promises.entry(*promise).or_default().insert(way.clone());
    }
    let [overflow, lossy_drops, trimmed_packets] =
        std::array::from_fn(|kind| packets().map(|it| it.losses[kind]).sum());
    let sampling = Sampling {
        coverage,
        windows: samples.iter().map(listed).collect(),
        solos: solos.iter().map(|it| it.window.purpose.clone()).collect(),
        broken_promises: broken_promises.into_iter().collect(),
        lossless_queues_at_limit: packets()
            .map(|it| it.lossless_queues_at_limit)
            .max()
            .unwrap_or(0),
        overflow,
        lossy_drops,
        trimmed_packets,
        estimates: estimates.collect(),
    };
    let all = Vec::from_iter(samples.iter().chain(solos.iter().copied()));
    let watchdog = std::array::from_fn(|kind| all.iter().map(|it| it.packets.watchdog[kind]).sum());
    Ok(Combined { sampling, watchdog })
}

fn listed(sample: &Sample) -> SampledWindow {
    SampledWindow {
        from_ns: sample.window.span.from.as_nanos(),
        until_ns: sample.window.span.until.as_nanos(),
        purpose: sample.window.purpose.clone(),
        link_transmissions: sample.packets.transmissions,
    }
}

/// A figure of the whole run is that of its worst load, and packets may make another load the worst.
fn worst_of_loads(key: &MetricKey, own: Range, all: &BTreeMap<MetricKey, Range>) -> Range {
    let of_loads = all.iter().filter(|(it, _)| key.load.is_none() && it.metric == key.metric);
    let worse = if key.metric.better() == Better::Lower { f64::max } else { f64::min };
    of_loads.fold(own, |worst, (_, &range)| worst.zip(range, worse))
}

/// Returns the exact figure, if one window has had the whole run and delivered all of it.
fn of_whole_run(samples: &[Sample], key: &MetricKey) -> Option<Range> {
    let mut exact = samples.iter().filter(|it| it.is_exact()).map(|it| &it.packets);
    let whole = exact.find(|it| it.is_whole_run && it.failed_messages == 0)?;
    whole.figures.get(key).map(Range::exactly)
}

/// Returns the estimate of a figure of the load, unless no window has had any of that load.
fn estimate(
    run: &FluidRun<'_>,
    samples: &[Sample],
    solos: &[&Sample],
    key: &MetricKey,
    fluid: f64,
) -> Option<Range> {
    use Metric::*;
    let stretch_of = |tag: &str| stretch::of_tag(tag, run, samples);
    if key.metric == VictimShare {
        let control = stretch_of("control").map_or(1.0, |it| it.figure);
        return Some(stretch_of("victim")?.for_a_tail().map(|it| fluid * control / it));
    }
    let tag = run.tag_of(key)?;
    let range = match key.metric {
        ReadP50 | ReadP99 | ReadMax | WriteP50 | WriteP99 | WriteMax => {
            // The checkpoint of a job is far longer than a window.
            let as_traffic =
                || Some(run.with_fluid_interval(stretch_of(tag)?.map(|it| fluid * it), key));
            return tails::estimate((tag, key.metric), fluid, run, samples, solos)
                .or_else(as_traffic);
        }
        IterationP99 => stretch_of(tag)?.for_a_tail().map(|it| fluid * it),
        IterationTime | LastDelivery => {
            let delays = run.network_times(tag, key.metric).into_iter().map(|(tag, time)| {
                let unmeasured =
                    match run.tags_under(tag).into_iter().all(|it| run.survey.is_off_network(it)) {
                        true => stretch::OFF_NETWORK,
                        false => stretch::UNMEASURED,
                    };
                stretch_of(tag).unwrap_or(unmeasured).map(|it| time * (it - 1.0))
            });
            stretch_of(tag)?;
            let range =
                delays.fold(Range::exactly(fluid), |sum, delay| sum.zip(delay, |a, b| a + b));
            // The last read or write can be as far off as the slowest.
            let tails = [ReadMax, WriteMax].into_iter().filter_map(|metric| {
                let key = MetricKey::of_load(tag, metric);
                let longest = run.metrics.get(&key)?;
                Some(estimate(run, samples, solos, &key, longest)?.map(|it| fluid + it - longest))
            });
            // So can the last of other messages, since windows measure only their mean pace.
            let longest = run.survey.longest_message(&run.tags_under(tag)).as_nanos() as f64;
            let last =
                Range::exactly(longest).widened(FLUID_TAIL_ERROR).map(|it| fluid + it - longest);
            tails
                .chain([last])
                .fold(range, |range, tail| range.including(tail.low).including(tail.high))
        }
        CollectiveTime | ExposedCommunication | CriticalCollectiveTime => {
            stretch_of(tag)?.map(|it| fluid * it)
        }
        BusBandwidth => stretch_of(tag)?.map(|it| fluid / it),
        BusBandwidthMin => stretch_of(tag)?.for_a_tail().map(|it| fluid / it),
        // It is that of the worst group, and windows measure only the mean pace of all.
        Throughput => run.with_fluid_interval(stretch_of(tag)?.map(|it| fluid / it), key),
        _ => return None,
    };
    let mut range = stalls::add(range, (tag, key.metric), run, samples);
    if *key == LastDelivery.into() {
        range.figure = range.figure.max(stalls::end_of_last(samples));
    }
    Some(range)
}
