//! Fits the parameters a few at a time, each to the sizes that it limits.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;

use super::parameter::Parameter::{self, *};
use super::rack::Rack;
use super::{Calibration, Path, Point, fit};
use crate::Error;

/// Each stage builds on the settings of those before it, and does not fit them again.
const STAGES: [(Path, &[Parameter]); 6] = [
    (Path::Latency, &[NicLatency]),
    (Path::Bandwidth, &[NicEfficiency]),
    (Path::InDomain, &[StartLatency, ScaleUpRate, ScaleUpStepLatency]),
    (Path::LargeInDomain, &[ScaleUpRate]),
    (Path::AcrossNetwork, &[StartLatency, NetworkStepLatency]),
    (Path::LargeAcrossNetwork, &[NicEfficiency]),
];

/// Latencies are fitted only if some size is no larger than this. Otherwise they would make up for a wrong rate.
const MAX_SMALL_BYTES: u64 = 64 << 10;

/// A stage's settings are kept only if they lower its mean error by this much, which is one point.
const MIN_IMPROVEMENT: f64 = 0.01;

/// Adds to the settings that have been `found`, and returns the parameters that the `points` determine.
pub(super) fn fit_all(
    rack: &Rack,
    points: &[Point<'_>],
    found: &mut Calibration,
) -> Result<BTreeSet<Parameter>, Error> {
    let (settings, notes) = (found.settings.len(), found.notes.len());
    let determined = fit_others(rack, points, BTreeSet::new(), found)?;
    let is_efficiency = |it: &&String| NicEfficiency.keys().iter().any(|key| it.starts_with(key));
    let Some(efficiency) = found.settings[settings..].iter().find(is_efficiency).cloned() else {
        return Ok(determined);
    };
    // The latencies that were fitted before it have made up for the slower sending.
    found.settings.truncate(settings);
    found.settings.push(efficiency);
    found.notes.truncate(notes);
    fit_others(rack, points, BTreeSet::from([NicEfficiency]), found)
}

/// Goes through the stages once, for the parameters that are not yet `determined`.
fn fit_others(
    rack: &Rack,
    points: &[Point<'_>],
    mut determined: BTreeSet<Parameter>,
    found: &mut Calibration,
) -> Result<BTreeSet<Parameter>, Error> {
    for (path, parameters) in STAGES {
        let own = Vec::from_iter(points.iter().filter(|it| it.path == path && it.is_fitted));
        let mut open =
            Vec::from_iter(parameters.iter().copied().filter(|it| !determined.contains(it)));
        // One collective on one set of ranks shows only the sum of its start and its steps.
        if are_of_one_kind(&own) {
            open.retain(|it| !matches!(it, ScaleUpStepLatency | NetworkStepLatency));
        }
        let fits_latencies = matches!(path, Path::Latency | Path::InDomain | Path::AcrossNetwork);
        if !open.is_empty() && own.iter().any(|it| !fits_latencies || it.bytes <= MAX_SMALL_BYTES) {
            determined.extend(fit_stage(rack, &own, &open, found)?);
        }
        match path {
            Path::LargeInDomain => fit_protocols(rack, points, Path::InDomain, found)?,
            Path::AcrossNetwork => fit_protocols(rack, points, path, found)?,
            _ => {}
        }
    }
    Ok(determined)
}

/// Gives each of NCCL's protocols its own latencies, from the sizes on this `path` that it carries.
fn fit_protocols(
    rack: &Rack,
    points: &[Point<'_>],
    path: Path,
    found: &mut Calibration,
) -> Result<(), Error> {
    let mut by_protocol = BTreeMap::<_, Vec<_>>::new();
    for it in points.iter().filter(|it| it.path == path && it.is_fitted && is_mostly_latency(it)) {
        if let Some(protocol) = rack.protocol(it.test, it.bytes, &found.settings)? {
            by_protocol.entry(protocol).or_default().push(it);
        }
    }
    // A test inside a domain has shown what it takes to start, so the rest is in the network's steps.
    let knows_start = path == Path::AcrossNetwork
        && points.iter().any(|it| it.path == Path::InDomain && it.is_modelled);
    for (protocol, own) in by_protocol {
        let shows_steps = path == Path::AcrossNetwork && (knows_start || !are_of_one_kind(&own));
        let start = (!knows_start).then_some(StartLatencyOf(protocol));
        let step = shows_steps.then_some(NetworkStepLatencyOf(protocol));
        fit_stage(rack, &own, &Vec::from_iter(start.into_iter().chain(step)), found)?;
    }
    Ok(())
}

fn are_of_one_kind(points: &[&Point<'_>]) -> bool {
    points.iter().all(|it| it.test.kind == points[0].test.kind)
}

/// Returns whether the bytes of a `point` would take under half of its time at the best rate that its test
/// reached. A latency that was fitted to any other point would make up for a wrong rate.
fn is_mostly_latency(point: &Point<'_>) -> bool {
    point.test.times.iter().any(|(&bytes, times)| {
        times
            .iter()
            .any(|nanos| 2.0 * point.bytes as f64 * nanos < bytes as f64 * point.measured_ns)
    })
}

/// Does as [`fit_all`] for some `parameters`, and for `points` that are all of one path.
fn fit_stage(
    rack: &Rack,
    points: &[&Point<'_>],
    parameters: &[Parameter],
    found: &mut Calibration,
) -> Result<Vec<Parameter>, Error> {
    let with_start = parameters.iter().filter_map(|&it| Some((it, it.start(rack)?)));
    let (mut parameters, starts): (Vec<Parameter>, Vec<_>) = with_start.unzip();
    let settings = |values: &[Option<f64>]| {
        let own =
            parameters.iter().zip(values).filter_map(|(it, &value)| Some(it.assignments(value?)));
        Vec::from_iter(found.settings.iter().cloned().chain(own.flatten()))
    };
    let residuals = |values: &[Option<f64>]| -> Result<Vec<f64>, Error> {
        let sets = settings(values);
        points
            .par_iter()
            .map(|it| Ok((rack.time(it.test, it.bytes, &sets)? / it.measured_ns).ln()))
            .collect()
    };
    let mut values = fit::fit(&starts, &residuals)?;
    let is_at_limit = |&at: &usize| values[at].is_some_and(|it| parameters[at].is_at_limit(it));
    if let Some(at) = (0..values.len()).rfind(is_at_limit) {
        found.notes.push(format!(
            "No plausible value of {} explains the measurements, so none was fitted to them. Check that the \
             scenario has the rack's rates and latencies.",
            parameters.remove(at).keys().join(" and ")
        ));
        return fit_stage(rack, points, &parameters, found);
    }
    // Middling sizes run at the rate of their protocol. That rate varies here so that it does not bias the
    // latencies, but it is not the rate of the links, and is not kept.
    let auxiliary =
        parameters.iter().position(|&it| it == ScaleUpRate && points[0].path == Path::InDomain);
    let unfitted =
        Vec::from_iter((0..values.len()).map(|at| values[at].filter(|_| auxiliary == Some(at))));
    let gain = fit::mean_error(&residuals(&unfitted)?) - fit::mean_error(&residuals(&values)?);
    if let Some(at) = auxiliary {
        values[at] = None;
    }
    if gain > MIN_IMPROVEMENT {
        found.settings = settings(&values);
    }
    Ok(parameters.into_iter().zip(values).filter_map(|(it, value)| value.and(Some(it))).collect())
}
