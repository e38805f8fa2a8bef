//! A *solo* is one load that both engines simulate alone, from the start: all its reads or writes, or one of its
//! collectives.
//!
//! A tail depends on the rates that its QPs have been left with, which build up over the whole run. A window
//! inherits those from the fluid model, and a solo does not. In a large run, reads are often so small a share of the
//! traffic that all of them cost less than a few windows. A window also inherits how far apart the ranks of a
//! collective are, which is most of the fluid model's error in a short one. See `journal/311-solos.md`.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use fabric_engine::{CoreShare, Placement, RunControl, RunOutput, initial_summary, write_records};
use fabric_fluid::{Fluid, Signals};
use fabric_measure::{Loads, Metrics};
use fabric_model::settings::Engine;
use fabric_model::units::{Duration, Time};
use fabric_model::workload::{Load, LoadKind, WriteStarts, Writes};
use fabric_model::{Census, Experiment};
use fabric_records::{Records, Run, RunWriter, Status, Summary};
use itertools::Itertools;

use crate::Error;
use crate::budget::{Budget, MIN_SHARE_FOR_EXACT};
use crate::parts::{Part, PartKind};
use crate::progress::{Progress, ProgressByPart};
use crate::sample::{Sample, Window};
use crate::span::Span;
use crate::window::{WindowResult, scratch_folder, setup_of};

/// Solos come on top of the budget for windows, and add at most this share of the default budget.
const MAX_SHARE: f64 = 0.4;

/// The traffic of reads or writes alone is sparse. In a run that is too large to look back, each packet then pays for its own
/// cache misses, and takes this many times as long as one of a window; see journal/1340.
const TIMES_WHEN_SPARSE: f64 = 3.0;

/// The fluid model notices a cancellation after so much simulated time.
const STRIDE: Duration = Duration::from_millis(1);

/// Returns the solos that the `budget` affords, each with the transmissions of a window that takes as long. Loads that have one of
/// the `required_tags` come first, then reads and writes, and then the cheapest.
pub(crate) fn choose(
    experiment: &Experiment,
    required_tags: &[String],
    budget: Budget,
) -> Vec<(Window, f64)> {
    let loads = experiment.fabric.loads.iter().filter(|load| is_independent(load));
    let costs = loads.unique_by(|load| load.tag.0).map(|load| {
        let tag = &experiment.tags[load.tag.0 as usize];
        let census = Census::of(&alone(experiment, tag));
        let is_collective = matches!(load.kind, LoadKind::Collective(_));
        (tag, is_collective, census.link_transmissions - census.ack_transmissions)
    });
    let mut left = MAX_SHARE
        * budget.default.min(budget.asked.max(MIN_SHARE_FOR_EXACT))
        * budget.transmissions;
    let mut chosen = Vec::new();
    for (tag, is_collective, cost) in costs.sorted_by_key(|&(tag, is_collective, cost)| {
        (!required_tags.contains(tag), is_collective, cost as u64)
    }) {
        if cost <= left {
            left -= cost;
            let times = if is_collective || budget.can_look_back { 1.0 } else { TIMES_WHEN_SPARSE };
            chosen.push((Window::solo(tag), cost * times));
        }
    }
    chosen
}

/// Returns whether a `load` is of collectives, reads or writes that wait for no other load.
fn is_independent(load: &Load) -> bool {
    matches!(
        load.kind,
        LoadKind::Collective(_)
            | LoadKind::Reads(_)
            | LoadKind::Writes(Writes { starts: WriteStarts::Planned(_), .. })
    )
}

/// Returns the `experiment` as a packet run that has only the solo of this `tag`.
fn alone(experiment: &Experiment, tag: &str) -> Experiment {
    let mut fabric = experiment.fabric.clone();
    fabric.loads.retain(|load| experiment.tags[load.tag.0 as usize] == tag && is_independent(load));
    for load in &mut fabric.loads {
        if let LoadKind::Collective(job) = &mut load.kind {
            job.keep_one_iteration();
        }
    }
    fabric.settings.engine = Engine::Packet;
    Experiment {
        fabric,
        flows: Default::default(),
        steps: Vec::new(),
        tags: experiment.tags.clone(),
    }
}

/// Simulates and measures the solo of the load with this `tag`.
pub(crate) fn run(
    tag: &str,
    whole: &Experiment,
    threads: &CoreShare,
    should_stop: &AtomicBool,
) -> Result<Sample, Error> {
    let (experiment, scratch) = (&alone(whole, tag), scratch_folder()?);
    threads.limit_to(1);
    let mut fluid_signals = Signals::default();
    let (_, fluid_figures, fluid) =
        measured(experiment, &scratch.path().join("fluid"), |output| {
            without_packets((experiment, whole), output, &mut fluid_signals, should_stop)
        })?;
    let (summary, figures, progress) =
        measured(experiment, &scratch.path().join("packets"), |output| {
            threads.limit_to(fabric_engine::useful_threads(&experiment.fabric.topology));
            let placement = Placement::Shared(threads.clone());
            let on_progress = &|_| {};
            fabric_engine::run(
                experiment,
                &placement,
                output,
                &RunControl { on_progress, should_stop },
            )?;
            threads.limit_to(1);
            ensure_wanted(should_stop)
        })?;
    let packets = WindowResult {
        figures,
        progress,
        transmissions: summary.link_transmissions,
        failed_messages: summary.messages.failed,
        watchdog: [summary.watchdog.releases, summary.watchdog.escapes],
        ..WindowResult::default()
    };
    Ok(Sample {
        window: Window::solo(tag),
        fluid,
        fluid_signals,
        fluid_figures,
        share: 0.0,
        packets,
    })
}

/// Returns the summary, the figures and the operations of the run that `simulate` writes into `folder`.
fn measured(
    experiment: &Experiment,
    folder: &Path,
    simulate: impl FnOnce(RunOutput) -> Result<(), Error>,
) -> Result<(Summary, Metrics, ProgressByPart), Error> {
    let summary = initial_summary(experiment, "solo", "solo");
    simulate(RunOutput { writer: RunWriter::create(folder, &summary, "")?, summary })?;
    let (run, setup) = (Run::open(folder)?, setup_of(experiment, Vec::new()));
    let records = Records::read(&run)?;
    let (figures, _) = Metrics::of(&run.summary, &records, Some(&setup))?;
    let operations = operations(experiment, &run.summary, &records)?;
    Ok((run.summary, figures, operations))
}

/// Returns the time of each read or write of a solo that was delivered, from its first start to its last delivery.
fn operations(
    experiment: &Experiment,
    summary: &Summary,
    records: &Records,
) -> Result<ProgressByPart, Error> {
    let tag = experiment.fabric.loads.first().map_or(0, |load| load.tag.0);
    let (loads, mut spans) = (Loads::of(summary), BTreeMap::<Part, Span>::new());
    records.messages.except_slices().for_each(|message| {
        let kind @ PartKind::Operation { .. } = PartKind::of(message.id, &loads) else { return };
        let span = message.start_ns.zip(fabric_measure::delivered_ns(message));
        let span = span.map_or(Span::at(Time::NEVER), |(from, until)| Span::of_nanos(from, until));
        let part = Part { tag, kind };
        spans.entry(part).and_modify(|it| *it = it.joined(span)).or_insert(span);
    })?;
    let delivered = spans.into_iter().filter(|it| it.1.until < Time::NEVER);
    let timed = |span: Span| Progress { busy: span.length(), ..Progress::default() };
    Ok(delivered.map(|(part, span)| (part, timed(span))).collect())
}

/// The fluid model's error depends on its steps, so the `experiment` takes those of the `whole` run that it corrects.
fn without_packets(
    (experiment, whole): (&Experiment, &Experiment),
    mut output: RunOutput,
    signals: &mut Signals,
    should_stop: &AtomicBool,
) -> Result<(), Error> {
    let (mut fluid, mut records) = (Fluid::of_part(experiment, whole)?, Vec::new());
    let stop_time = experiment.fabric.settings.stop_time();
    while !fluid.is_idle() && fluid.now() < stop_time {
        ensure_wanted(should_stop)?;
        let next = fluid.next_event().max(fluid.now()).next_multiple(STRIDE);
        signals.add(fluid.advance(next.min(stop_time), 1, &mut records));
    }
    output.summary.status = Status::Finished;
    output.summary.simulated_time_ns = fluid.now().as_nanos();
    // The fluid model records no paths, so they are traced from the hash.
    output.summary.path_records = None;
    fluid.finish(&mut records);
    Ok(write_records(experiment, records, output)?)
}

fn ensure_wanted(should_stop: &AtomicBool) -> Result<(), Error> {
    match should_stop.load(Ordering::Relaxed) {
        true => Err(fabric_engine::Error::StoppedInWindow.into()),
        false => Ok(()),
    }
}
