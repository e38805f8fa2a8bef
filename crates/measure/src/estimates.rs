//! Marks the figures of a run that did not simulate every packet, and gives each an interval.
//!
//! A figure that windows have corrected is in the run's summary, and any other is the fluid model's. Its interval is made in
//! three steps:
//!
//! 1. The `cores` allow for what the run itself leaves open, such as the length of a step.
//! 2. The `widths` add the error that was measured for such figures, scaled by how far the run's windows disagree.
//! 3. The `gaps` allow for what the fluid model does not simulate, and may take an end away.

mod cores;
mod gaps;
mod seams;
mod widths;

use std::collections::BTreeMap;

use fabric_records::{Engine, Estimate, LoadKind, Summary};

use cores::Subject;
pub use cores::{fluid_error_of_operations, fluid_error_of_transfers, rests_on_few_operations};
pub use gaps::Stall;
pub use seams::offset_at_full_coverage;
pub use widths::{Evidence, Width};

use crate::{Better, Figure, Metric, MetricKey, Metrics, Provenance, Provenances, Unit};

/// By how much the fluid model may be off in a share or an index.
const FLUID_SHARE_ERROR: f64 = 0.3;

/// Why an estimate that [is not current](is_current) has no bounds, in words that can follow "because".
pub const OF_OTHER_BUILD: &str =
    "another version made the estimate, and only this version's errors are known";

/// Returns whether a run of this `build` was simulated by this code.
///
/// The widths were measured on this fluid model, and the gaps were found when the run was made. So they say nothing about an
/// estimate of another build, whose marks are all unsure.
pub fn is_current(build: Option<&str>) -> bool {
    build == Some(crate::BUILD)
}

/// Takes both ends off the interval of a figure whose run [is not current](is_current). An exact figure stays as it is.
pub fn withdraw(source: &mut Provenance) {
    if !source.basis.is_packet() {
        source.interval = Some([0.0, f64::INFINITY].map(Figure));
        source.unbounded = Some(OF_OTHER_BUILD.to_owned());
        (source.confidence, source.evidence) = (None, None);
    }
}

/// Returns the figures of a `run` whose tables gave the `measured` ones, and notes in `sources` what each
/// rests on.
pub fn apply(run: &Summary, measured: Metrics, sources: &mut Provenances) -> Metrics {
    if run.basis() == Engine::Packet {
        sources.values_mut().for_each(|it| it.neighbours = None);
        return measured;
    }
    let sampled = |key: &MetricKey| run.sampling.as_ref()?.estimates.get(&key.to_string());
    let mut intervals = BTreeMap::new();
    for (key, fluid) in measured.iter() {
        let tag = sources.get(key).map_or(key.load.clone(), |it| it.load.clone());
        let of_collectives =
            sources.get(&MetricKey { load: tag.clone(), metric: Metric::CollectiveTime });
        let fastest_ns = of_collectives.and_then(|it| Some(it.neighbours?[0].0));
        let of_load = || Provenance { load: key.load.clone(), ..Provenance::default() };
        let source = sources.entry(key.clone()).or_insert_with(of_load);
        let neighbours = source.neighbours.map(|ends| ends.map(|it| it.0));
        let subject = Subject {
            metric: key.metric,
            tag: tag.as_deref(),
            fluid,
            neighbours,
            fastest_ns,
            all: &measured,
            run,
        };
        let (ends, unlucky) = before_gaps(subject, sampled(key), source);
        intervals.insert(key, gaps::widen(ends, unlucky, key, source, &measured, run));
    }
    let figure = |key: &MetricKey, fluid| sampled(key).map_or(fluid, |it| it.figure);
    let figures: Metrics =
        measured.iter().map(|(key, it)| (key.clone(), figure(key, it))).collect();
    for (key, own) in figures.iter() {
        let Some((part, share)) = operation_within(key, &sources[key], &figures, run) else {
            continue;
        };
        let (whole, [low, high]) = (figures.get(&part).unwrap_or_default(), intervals[&part].ends);
        if let Some(Interval { ends, .. }) = intervals.get_mut(key).filter(|it| it.ends != [own; 2])
        {
            let [low, high] = [low, high].map(|end| own + share * (end - whole));
            *ends = [ends[0].min(low).max(0.0), ends[1].max(high)];
        }
    }
    for (key, own) in &intervals {
        let Interval { ends, reason } = with_other_loads(key, own.clone(), &intervals);
        let source = sources.get_mut(key).expect("every estimate has been given a source");
        (source.interval, source.unbounded) = (Some(ends.map(Figure)), reason.map(str::to_owned));
        if !is_current(run.build.as_deref()) {
            withdraw(source);
        }
    }
    figures
}

/// The least and the most that a packet run is expected to give, with the gap that has widened them, if one has.
#[derive(Clone)]
struct Interval<'a> {
    ends: [f64; 2],
    reason: Option<&'a str>,
}

/// Returns the interval of a figure that windows may have `sampled`, and notes in its `source` what that rests on. It also
/// returns the figure, if the interval does not yet allow for the luck of single messages.
fn before_gaps(
    subject: Subject<'_>,
    sampled: Option<&Estimate>,
    source: &mut Provenance,
) -> ([f64; 2], Option<f64>) {
    let Subject { fluid, run, .. } = subject;
    if !run.seams().is_empty() {
        return seams::interval(subject, run.seams(), source);
    }
    let figure = sampled.map_or(fluid, |it| it.figure);
    source.basis = if sampled.is_some() { Engine::Sampled } else { Engine::Fluid };
    (source.evidence, source.confidence) = (None, None);
    let (ends, spread, is_tested) = match sampled {
        Some(Estimate { doubt: Some(doubt), .. }) => (doubt.core, doubt.spread, doubt.is_tested),
        // A window that held the whole run has had the luck of a packet run.
        Some(it) if it.high == Some(it.low) => return ([it.low; 2], None),
        Some(it) => {
            let ends = [it.low, it.high.unwrap_or(f64::INFINITY)];
            return (subject.core(figure, ends, false), Some(figure));
        }
        // Whether a load finishes can depend on single packets, and no window is long enough to show it.
        None if source.never_finished.is_some() || fluid.is_infinite() => {
            return ([0.0, f64::INFINITY], Some(figure));
        }
        None => match without_width(subject) {
            Some(ends) => return (ends, Some(figure)),
            None => (fluid_core(subject), 0.0, false),
        },
    };
    // Collectives that overlap pass their skew on, and a window inherits that.
    let is_tested = is_tested && !subject.may_overlap();
    // The spread of tested collectives has how uneven they are.
    let subject = match is_tested && subject.fastest_ns.is_some() {
        true => Subject { neighbours: None, fastest_ns: None, ..subject },
        false => subject,
    };
    let engine = if is_tested { Engine::Sampled } else { Engine::Fluid };
    let width = Width::of((engine, subject.metric_of_width()), run.estimation.as_deref());
    let core = subject.core(figure, ends, true).map(Figure);
    let evidence = Evidence { core, network_share: subject.network_share(), spread, is_tested };
    (source.evidence, source.confidence) = (Some(evidence), width.map(|it| it.confidence));
    let [mut low, mut high] = width.map_or([0.0, f64::INFINITY], |it| evidence.ends(it));
    // The fluid engine's rows were measured mostly without windows, and an untested figure is no surer than a tested one.
    let of_tested =
        Width::of((Engine::Sampled, subject.metric_of_width()), run.estimation.as_deref());
    if let Some([least, most]) = of_tested.filter(|_| spread > 0.0).map(|it| evidence.ends(it)) {
        (low, high) = (low.min(least), high.max(most));
    }
    // A peak is one moment's meeting of bursts, which need not meet with packets. Only a window can show that they do.
    let is_unseen_peak = sampled.is_none() && subject.metric.unit() == Unit::Bytes;
    ([if is_unseen_peak { 0.0 } else { low }, high], Some(figure))
}

/// Returns the interval of a fluid figure whose error is no factor, because it can be nothing under one engine only.
fn without_width(subject: Subject<'_>) -> Option<[f64; 2]> {
    use Metric::*;
    let Subject { metric, fluid, run, .. } = subject;
    Some(match metric {
        _ if subject.is_percentile_of_slices() => [0.0, f64::INFINITY],
        PausedShare | PausedShareMax | PauseFrames | LongestPause | Deadlocks
            if run.lossless_priorities.is_empty() =>
        {
            [0.0; 2]
        }
        // The fluid model shares a link evenly among equal QPs. With packets, their phases can favour a few.
        // One pause can be all of a share of time paused, and packets need not have that pause.
        Fairness | FairnessMin | PausedShare | PausedShareMax => {
            [0.0, (fluid + FLUID_SHARE_ERROR).min(fluid.max(1.0))]
        }
        VictimShare => [0.0, fluid + FLUID_SHARE_ERROR],
        // A message is lost only with its packets.
        Undelivered if fluid == 0.0 && run.drops.total() == 0 => [0.0; 2],
        // Only packets show whether headroom is enough, and whether a cycle of pauses locks.
        Overflow | Drops | TrimmedPackets | Undelivered | Deadlocks => [0.0, f64::INFINITY],
        // A pause of the fluid model lasts whole steps, and packets can have many pauses in one step.
        PauseFrames => [0.0, f64::INFINITY],
        LongestPause if fluid == 0.0 => [0.0, f64::INFINITY],
        _ => return None,
    })
}

/// Returns what the fluid model alone leaves open of a figure.
fn fluid_core(Subject { metric, fluid, all, .. }: Subject<'_>) -> [f64; 2] {
    match metric {
        // A queue that only just reaches XOFF need not reach it with packets.
        Metric::LongestPause => [0.0, fluid],
        // The bursts in which NICs send add to every queue, so only the deepest is sure to be in a buffer.
        Metric::PeakBuffer => [all.get(Metric::PeakQueue).unwrap_or_default().min(fluid), fluid],
        _ => [fluid; 2],
    }
}

/// If the figure with this `key` can hold a whole read or write, returns the key of the slowest, and the share of its error
/// that the figure inherits.
///
/// A load ends with its last read or write. An iteration of `[[training]]` may include a blocking checkpoint, while other
/// jobs count their checkpoints among their exposed communication.
fn operation_within(
    key: &MetricKey,
    source: &Provenance,
    figures: &Metrics,
    run: &Summary,
) -> Option<(MetricKey, f64)> {
    let load = run.loads.iter().find(|it| Some(&it.tag) == source.load.as_ref())?;
    let part = match (key.metric, &load.kind) {
        (Metric::LastDelivery, LoadKind::Reads) => MetricKey::of_load(&load.tag, Metric::ReadMax),
        (Metric::LastDelivery, LoadKind::Writes) => MetricKey::of_load(&load.tag, Metric::WriteMax),
        (Metric::IterationTime, LoadKind::Collective { .. }) => {
            MetricKey::of_load(&format!("{}-checkpoint", load.tag), Metric::WriteMax)
        }
        _ => return None,
    };
    let share = figures.get(key)? / figures.get(&part)?;
    share.is_normal().then(|| (part, share.min(1.0)))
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

#[cfg(test)]
mod tests {
    use fabric_records::{Estimation, Sampling};

    use super::*;

    /// Returns the interval of the whole run, if windows have had only the slower of two loads.
    fn interval(build: &str, estimation: Option<Estimation>) -> [f64; 2] {
        let [steady, burst] = ["steady", "burst"].map(|it| MetricKey::of_load(it, Metric::ReadP99));
        let (whole, seen) = (
            MetricKey::from(Metric::ReadP99),
            Estimate { fluid: 10.0, figure: 10.0, low: 9.0, high: Some(11.0), doubt: None },
        );
        let estimates = [&whole, &steady].map(|key| (key.to_string(), seen)).into();
        let run = Summary {
            build: Some(build.to_owned()),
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
        let width = Width::of((Engine::Fluid, Metric::ReadP99), None).unwrap();
        let [low, high] = interval(crate::BUILD, Some(Estimation::default()));
        assert!(low == 9.0 && high > 11.0);
        assert!((high / 8.0 - (width.usual * width.reach).exp()).abs() < 1e-9);
    }

    #[test]
    fn an_estimate_whose_gaps_were_not_recorded_has_no_bounds() {
        assert_eq!(interval(crate::BUILD, None), [0.0, f64::INFINITY]);
    }

    #[test]
    fn an_estimate_of_another_build_has_no_bounds_although_it_has_no_gap() {
        let stored = Estimation { hosts: 16, ..Estimation::default() };
        assert_eq!(interval("8c27eb2987f2ec01", Some(stored)), [0.0, f64::INFINITY]);
    }

    #[test]
    fn an_estimate_of_the_model_whose_errors_were_not_measured_has_no_bounds() {
        let stored = r#"{ "step_ns": 5000, "step_bytes": 1, "gaps": [
            { "reason": "a wait", "effects": ["better"], "load": "burst" }] }"#;
        assert_eq!(
            interval("0123456789abcdef", Some(serde_json::from_str(stored).unwrap())),
            [0.0, f64::INFINITY]
        );
    }
}
