//! Corrects the figures of the fluid pass by what the windows have shown, and says what they have left open.
//! [`fabric_measure::estimates`] makes intervals of that.
//!
//! | Figures | Corrected by | In |
//! |---|---|---|
//! | Iterations, collectives and throughputs | How much longer packets took to move the same load, in windows and in a solo | `stretch` |
//! | Reads and writes | Their solo, the times of those that had packets, and their ratio for the others | `tails` |
//! | Jobs that lose packets | The timeouts that windows have left running | `stalls` |
//! | Pauses, queues, losses and deadlocks | What the packets did, scaled by what the windows left out | `fabric` |

mod fabric;
mod fluid_run;
mod range;
mod stalls;
mod stretch;
mod tails;

use std::collections::{BTreeMap, BTreeSet};

use fabric_measure::{Better, Metric, MetricKey, Provenances};
use fabric_model::units::Time;
use fabric_records::{Doubt, Engine, Estimate, SampledWindow, Sampling, Summary};

pub(crate) use fluid_run::FluidRun;

use crate::Error;
use crate::sample::Sample;
use crate::span::Span;
use fabric::FabricEvidence;
use range::Range;

/// What the windows and solos add to the summary of a run.
pub(crate) struct Combined {
    pub sampling: Sampling,
    /// What each figure rests on. The intervals leave the gaps out.
    pub sources: Provenances,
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
        let Range { figure, low, high, spread, is_tested } = worst_of_loads(key, own, &ranges);
        let doubt = spread.map(|spread| Doubt { core: [low, high], spread, is_tested });
        let (fluid, high) = (run.metrics.get(key)?, high.is_finite().then_some(high));
        Some((key.to_string(), Estimate { fluid, figure, low, high, doubt }))
    });
    let packets = || samples.iter().map(|sample| &sample.packets);
    let mut broken_promises = BTreeMap::<u8, BTreeSet<String>>::new();
    for (promise, way) in packets().flat_map(|it| &it.broken_promises) {
        broken_promises.entry(*promise).or_default().insert(way.clone());
    }
    let [overflow, lossy_drops, trimmed_packets] =
        std::array::from_fn(|kind| packets().map(|it| it.losses[kind]).sum());
    let mut sampling = Sampling {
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
        ..Sampling::default()
    };
    let all = Vec::from_iter(samples.iter().chain(solos.iter().copied()));
    let watchdog = std::array::from_fn(|kind| all.iter().map(|it| it.packets.watchdog[kind]).sum());
    Ok(Combined { sources: set_intervals(&mut sampling, run), sampling, watchdog })
}

/// Gives the estimates of a `sampling` their ends, and returns the sources of all the figures of its `run`.
fn set_intervals(sampling: &mut Sampling, run: &FluidRun<'_>) -> Provenances {
    let (engine, mut sources) = (Some(Engine::Sampled), run.sources.clone());
    let summary =
        Summary { engine, sampling: Some(Box::new(sampling.clone())), ..run.summary.clone() };
    fabric_measure::estimates::apply(&summary, run.metrics.clone(), &mut sources);
    for (key, source) in &sources {
        let estimate = sampling.estimates.get_mut(&key.to_string()).filter(|it| it.doubt.is_some());
        if let Some((estimate, [low, high])) = estimate.zip(source.interval) {
            (estimate.low, estimate.high) = (low.0, high.0.is_finite().then_some(high.0));
        }
    }
    sources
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
    let stretch_of = |tag: &str| stretch::of_tag(tag, run, samples, solos);
    let tag = run.tag_of(key)?;
    let range = match key.metric {
        ReadP50 | ReadP99 | ReadMax | WriteP50 | WriteP99 | WriteMax => {
            // The checkpoint of a job is far longer than a window, and its pace in one says little of its end.
            return tails::estimate((tag, key.metric), fluid, run, samples, solos);
        }
        LastDelivery if run.slowest_operation(tag).is_some() => {
            let (slowest, time) = run.slowest_operation(tag)?;
            // Timeouts are added below.
            let Range { low, spread, .. } =
                tails::estimate((tag, slowest), time, run, samples, solos)?;
            Range::about(fluid + low - time, spread.unwrap_or_default()).untested()
        }
        IterationTime | IterationP99 | LastDelivery => {
            let own = stretch_of(tag)?;
            let metric = if key.metric == LastDelivery { LastDelivery } else { IterationTime };
            let (mut delay, mut spreads, mut times) = (0.0, 0.0, f64::MIN_POSITIVE);
            for (tag, time) in run.network_times(tag, metric) {
                let stretch = stretch_of(tag);
                delay += time * stretch.map_or(0.0, |it| it.figure - 1.0);
                spreads += time * stretch.unwrap_or(own).spread?;
                times += time;
            }
            // Windows measure only the mean pace, which does not test the slowest iteration or the last message.
            Range {
                is_tested: key.metric == IterationTime,
                ..Range::about(fluid + delay, spreads / times)
            }
        }
        CollectiveTime | ExposedCommunication | CriticalCollectiveTime => {
            stretch_of(tag)?.map(|it| fluid * it)
        }
        BusBandwidth => stretch_of(tag)?.map(|it| fluid / it),
        // These are of the worst collective or the worst group.
        BusBandwidthMin | Throughput => stretch_of(tag)?.map(|it| fluid / it).untested(),
        _ => return None,
    };
    let mut range = stalls::add(range, (tag, key.metric), run, samples);
    if *key == LastDelivery.into() {
        range.figure = range.figure.max(stalls::end_of_last(samples));
    }
    Some(range)
}
