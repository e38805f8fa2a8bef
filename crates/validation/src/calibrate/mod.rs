//! Fits a few settings to measurements of the user's own rack. `docs/calibration.md` describes it for users.
//!
//! 1. `logs` cuts each file into `streams` and those into `section`s, which `nccl_tests` and `perftest` read.
//!    Each collective gets the `environment` that it ran with.
//! 2. The `rack` simulates one size of one test. Every other size is held out.
//! 3. Each of the `stages` gives some tests and `parameter`s to `fit`, which leaves alone those that the tests
//!    do not determine.
//! 4. All sizes are simulated before and after, and the `counters` are compared, for the `outcome`.

mod counters;
mod environment;
mod fit;
mod logs;
mod nccl_tests;
mod outcome;
mod parameter;
mod perftest;
mod rack;
mod section;
mod stages;
mod streams;
#[cfg(test)]
mod tests;

use std::path::PathBuf;

use fabric_measure::phrases::counted;
use fabric_model::units::Bytes;
use fabric_scenario::Scenario;
use rayon::prelude::*;

use crate::Error;
use crate::scratch::on_threads;
pub use counters::CounterComparison;
use logs::Logs;
pub use logs::measured_sizes;
pub use outcome::{Calibration, SizeComparison, TestComparison};
use parameter::Parameter;
use rack::Rack;
use section::{Test, TestKind};

/// What a test exercises.
#[derive(Clone, Copy, PartialEq)]
enum Path {
    Latency,
    Bandwidth,
    InDomain,
    /// The one size of a collective inside a domain that shows its rate.
    LargeInDomain,
    AcrossNetwork,
    /// The one size of a collective across the network that shows its rate.
    LargeAcrossNetwork,
}

/// A size is fitted only if it takes no more link transmissions than the first of these, because a fit repeats it
/// about a hundred times. It is simulated at all only up to the second.
const MAX_FITTED_WORK: f64 = 1e6;
const MAX_WORK: f64 = 5e7;
/// This many of a test's smallest sizes are used whatever they take.
const MIN_SIZES: usize = 2;

/// A stream of smaller messages than this may be limited by the NIC's message rate, which is not modelled.
const MIN_STREAMED_BYTES: u64 = 64 << 10;

/// A smaller collective than this may wait for latency, or for a poor choice of protocol, and not for its links.
const MIN_LARGE_BYTES: u64 = 128 << 20;

/// A larger error than this, in percent, gets a note. The first is for a test's largest size, and the second for
/// the others, whose measurements are noisier.
const MAX_QUIET_ERROR: f64 = 10.0;
const MAX_QUIET_ERROR_OF_OTHERS: f64 = 30.0;

/// One size of one test.
struct Point<'a> {
    test: &'a Test,
    path: Path,
    bytes: u64,
    measured_ns: f64,
    is_modelled: bool,
    is_fitted: bool,
}

/// Fits the fabric of a `scenario`, under its first scheme, to the logs in `files`. With 0 `threads`,
/// it uses every core.
pub fn calibrate(
    scenario: &Scenario,
    files: &[PathBuf],
    threads: usize,
) -> Result<Calibration, Error> {
    // Runs need rayon's global pool, so the threads that wait for them must belong to another.
    on_threads(threads, || fit_and_compare(scenario, files))
}

fn fit_and_compare(scenario: &Scenario, files: &[PathBuf]) -> Result<Calibration, Error> {
    let (rack, mut logs, mut found) =
        (Rack::of(scenario)?, Logs::default(), Calibration::default());
    files.iter().try_for_each(|path| logs.add(path))?;
    if logs.tests.is_empty() {
        return Err(Error::Reference(
            "counters alone determine nothing; add a log of nccl-tests or perftest".into(),
        ));
    }
    match Vec::from_iter(logs.mtus.iter().copied().map(Bytes))[..] {
        [mtu] if mtu != rack.fabric.settings.packet.payload => {
            found.settings.push(format!("packet.payload={mtu}"))
        }
        [a, b, ..] => {
            return Err(Error::Reference(format!(
                "the logs have MTUs of {a} and {b}; give those of one"
            )));
        }
        _ => {}
    }
    found.notes.append(&mut logs.notes);
    let mut points = Vec::new();
    for test in &logs.tests {
        found.notes.extend(rack.note_on_ports(test)?);
        points.extend(points_of(test, &rack, &mut found.notes)?);
    }
    let determined = stages::fit_all(&rack, &points, &mut found)?;
    for parameter in
        Parameter::MAIN.iter().filter(|it| !determined.contains(it) && it.start(&rack).is_some())
    {
        found.undetermined.push(format!(
            "{}: measure {}.",
            parameter.keys().join(" and "),
            parameter.needs()
        ));
    }
    found.undetermined.push(
        "switch.latency, buffers, thresholds and congestion control: they stay as the scenario has them. Take \
         them from your switches with `config import`."
            .to_owned(),
    );
    for own in points.chunk_by(|a, b| std::ptr::eq(a.test, b.test)) {
        compare(&rack, own, &mut found)?;
    }
    if !logs.counters.is_empty() {
        if let Some(it) = points
            .iter()
            .filter(|it| !matches!(it.path, Path::InDomain | Path::LargeInDomain))
            .max_by_key(|it| it.bytes)
        {
            let run = rack.run(it.test, it.bytes, &found.settings)?;
            found.counters = counters::compare(&logs.counters, &run)?;
        }
        let note = "No counters were compared. That needs `rx_prio*_bytes` above 0, and a test across the network.";
        found.notes.extend(found.counters.is_empty().then(|| note.to_owned()));
        found.notes.extend(counters::note_on_readings(&logs.counters));
    }
    Ok(found)
}

fn points_of<'a>(
    test: &'a Test,
    rack: &Rack,
    notes: &mut Vec<String>,
) -> Result<Vec<Point<'a>>, Error> {
    let hosts = rack.hosts(test)?;
    let path = match test.kind {
        TestKind::Latency { .. } => Path::Latency,
        TestKind::Bandwidth { .. } => Path::Bandwidth,
        _ if hosts[1..].iter().all(|&it| rack.fabric.topology.share_domain(hosts[0], it)) => {
            Path::InDomain
        }
        _ => Path::AcrossNetwork,
    };
    let obstacle = environment::obstacle(test, rack)?;
    notes.extend(match &obstacle {
        Some(reason) => {
            Some(format!("{}: nothing was fitted to this test, because {reason}.", test.place))
        }
        None => environment::note(test),
    });
    let (mut points, mut limited_by_depth) = (Vec::new(), None);
    for (position, (&bytes, times)) in test.times.iter().enumerate() {
        let work = if position < MIN_SIZES { 0.0 } else { rack.work(test, bytes)? };
        if work > MAX_WORK {
            notes.push(format!(
                "{}: sizes from {} up were left out, to save time.",
                test.place,
                Bytes(bytes)
            ));
            break;
        }
        let is_modelled =
            obstacle.is_none() && (path != Path::Bandwidth || bytes >= MIN_STREAMED_BYTES);
        let measured_ns = times.iter().sum::<f64>() / times.len() as f64;
        let mut is_fitted = position % 2 == 0 && work <= MAX_FITTED_WORK && is_modelled;
        if is_fitted && rack.may_wait_for_send_queue(test, bytes, measured_ns)? {
            (is_fitted, limited_by_depth) = (false, Some(Bytes(bytes)));
        }
        points.push(Point { test, path, bytes, measured_ns, is_modelled, is_fitted });
    }
    notes.extend(limited_by_depth.map(|size| {
        format!(
            "{}: up to {size}, this test may have had too few messages in flight to fill its path, so those sizes \
             give no NIC's rate. Raise its TX depth (-t), its outstanding reads (-o), its QPs (-q) or its size.",
            test.place
        )
    }));
    let large = match path {
        _ if obstacle.is_some() => return Ok(points),
        Path::InDomain => Path::LargeInDomain,
        Path::AcrossNetwork => Path::LargeAcrossNetwork,
        _ => return Ok(points),
    };
    let candidates = points.iter_mut().enumerate().filter(|it| it.1.bytes >= MIN_LARGE_BYTES);
    if let Some((_, point)) = candidates.max_by_key(|&(position, _)| (position % 2 == 0, position))
    {
        point.path = large;
        point.is_fitted = path == Path::InDomain
            || !rack.may_have_been_a_ring(test, point.bytes, point.measured_ns)?;
        notes.extend((!point.is_fitted).then(|| {
            format!(
                "{}: the model takes a tree at {}, but the time is nearer to that of a ring, so this test gives no \
                 NIC's rate. Measure with NCCL_ALGO=Ring, and put the command in the log or set `nccl.algo`.",
                test.place,
                Bytes(point.bytes)
            )
        }));
    }
    Ok(points)
}

/// Simulates the `points` of one test before and after.
fn compare(rack: &Rack, points: &[Point<'_>], found: &mut Calibration) -> Result<(), Error> {
    let size = |&Point { test, bytes, measured_ns, is_modelled, is_fitted, .. }: &Point<'_>| {
        let (before_ns, is_changed) = (rack.time(test, bytes, &[])?, !found.settings.is_empty());
        let after_ns =
            if is_changed { rack.time(test, bytes, &found.settings)? } else { before_ns };
        Ok(SizeComparison {
            bytes,
            fitted: is_fitted && is_changed,
            modelled: is_modelled,
            measured_ns,
            before_ns,
            after_ns,
        })
    };
    let sizes = points.par_iter().map(size).collect::<Result<Vec<_>, Error>>()?;
    let Test { place, kind, .. } = points[0].test;
    let largest = sizes.last().expect("a test has a size");
    let [_, error] = largest.errors();
    if error.abs() > MAX_QUIET_ERROR
        && points.iter().any(|it| it.is_modelled || it.path == Path::Bandwidth)
    {
        let suspects = match error > 0.0 {
            true => {
                "NVLS across servers and SHARP, which are not modelled, also make a rack faster"
            }
            false => {
                "A NIC's message rate and a GPU's own speed, which are not modelled, also make a rack slower"
            }
        };
        found.notes.push(format!(
            "{place}: the time of the largest size is still off by {error:+.0}%, so do not trust the model's \
             bandwidth here. Check the scenario's rates and NICs. {suspects}."
        ));
    }
    found.notes.extend(note_on_misfits(place, &sizes[..sizes.len() - 1]));
    let what = match kind {
        TestKind::Collective(operation, ranks) => {
            format!(
                "{operation} on {} ranks in {}",
                ranks.iter().sum::<usize>(),
                counted(ranks.len() as u64, "server")
            )
        }
        TestKind::Latency { is_round_trip: true } => {
            "round trip between the nearest two servers".to_owned()
        }
        TestKind::Latency { .. } => "one-way latency between the nearest two servers".to_owned(),
        TestKind::Bandwidth { .. } => "time for each message of a stream".to_owned(),
    };
    found.tests.push(TestComparison { title: format!("{place}: {what}"), sizes });
    Ok(())
}

/// Returns a note if the fit is far off at any of these `sizes`.
fn note_on_misfits(place: &str, sizes: &[SizeComparison]) -> Option<String> {
    let errors = sizes.iter().filter(|it| it.modelled).map(|it| (Bytes(it.bytes), it.errors()[1]));
    let misfits = Vec::from_iter(errors.filter(|it| it.1.abs() > MAX_QUIET_ERROR_OF_OTHERS));
    let (size, error) = misfits.iter().max_by(|a, b| a.1.abs().total_cmp(&b.1.abs()))?;
    Some(format!(
        "{place}: at {size}, the time is still off by {error:+.0}%. Do not trust the model at the {} where it is \
         over {MAX_QUIET_ERROR_OF_OTHERS}% off.",
        counted(misfits.len() as u64, "size")
    ))
}
