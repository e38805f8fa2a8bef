//! One window of packets, as a pure function of the experiment and a hand-over.

mod selection;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;

use fabric_check::{CheckReport, Promise, check_records};
use fabric_engine::{
    CoreShare, RunControl, RunOutput, WindowEvent, run_window, write_all_rows_of_batches,
};
use fabric_measure::metrics::Measures;
use fabric_measure::{Loads, Metric, Metrics, Requirement, Setup};
use fabric_model::hand_over::HandOver;
use fabric_model::ids::NodeId;
use fabric_model::record::{Event, Record};
use fabric_model::settings::Engine;
use fabric_model::units::{Duration, Time};
use fabric_model::{Experiment, Fabric};
use fabric_records::{Records, Run, RunWriter, Summary};
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::parts::Part;
use crate::progress::{ProgressByPart, ProgressMeter, Stream};
use crate::span::Span;
use selection::Selection;

/// Queues and pauses have settled this many base round trips after a hand-over. See
/// `journal/220-the-hand-over.md`.
const WARM_UP_ROUND_TRIPS: u64 = 12;

/// The packets' side of a window.
pub(crate) struct PacketWindow<'a> {
    pub experiment: &'a Experiment,
    /// The summary with which a packet run of the experiment begins.
    pub summary: &'a Summary,
    pub until: Time,
    /// The tags that requirements name, which get figures of their own however many tags there are.
    pub required_tags: &'a [String],
    /// See [`ProgressMeter::ranks_under_way`].
    pub ranks_under_way: &'a [Stream],
}

/// What a window has shown. It takes some kilobytes.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct WindowResult {
    pub(crate) progress: ProgressByPart,
    /// The parts that wait for a retransmission timeout at the end and do not in the fluid model, with its length.
    pub(crate) timeouts: BTreeMap<Part, Duration>,
    /// The figures of the time after the warm-up, from what finished in it.
    pub(crate) figures: Metrics,
    /// For each share of time paused whose operation the window may have cut off, the nanoseconds that it is a share of.
    pub(crate) parts_paused: BTreeMap<String, u64>,
    /// See [`PausedTimes`].
    pub(crate) paused: Duration,
    /// The switches that paused another switch, or were paused by one.
    pub(crate) paused_switches: BTreeSet<NodeId>,
    pub(crate) lossless_queues_at_limit: u64,
    /// As [`Summary::losses_at_full_queues`] has them.
    pub(crate) losses: [u64; 3],
    pub(crate) failed_messages: u64,
    pub(crate) resent_packets: u64,
    /// How often the lossless watchdog released a port, and how many queues it moved to the escape class.
    pub(crate) watchdog: [u64; 2],
    pub(crate) deadlocks: u64,
    pub(crate) untested_cycles: u64,
    /// The number of each promise that was broken, with one way in which it was.
    pub(crate) broken_promises: Vec<(u8, String)>,
    pub(crate) transmissions: u64,
    /// See [`fabric_engine::WindowEnd::is_whole_run`].
    pub(crate) is_whole_run: bool,
    /// Only a span of a run with full coverage has this, and it takes megabytes.
    pub(crate) of_span: Option<crate::full_coverage::Outcome>,
}

/// Returns how long after a hand-over the packets' queues and pauses can be relied on.
pub(crate) fn warm_up(fabric: &Fabric) -> Duration {
    fabric.base_rtt * WARM_UP_ROUND_TRIPS
}

/// Returns the part of a window's `span` that follows its warm-up. The start of a run needs none.
pub(crate) fn after_warm_up(span: Span, fabric: &Fabric) -> Span {
    let warm_up = if span.from == Time::ZERO { Duration::ZERO } else { warm_up(fabric) };
    Span { from: (span.from + warm_up).min(span.until), ..span }
}

impl PacketWindow<'_> {
    /// Simulates and measures the window. The result does not depend on the number of `threads`.
    ///
    /// Its records are measured and checked as those of any run are, by way of a temporary run folder.
    pub fn run(
        &self,
        start: HandOver,
        threads: &CoreShare,
        should_stop: &AtomicBool,
    ) -> Result<WindowResult, Error> {
        let Self { experiment, until, .. } = *self;
        let measured = after_warm_up(Span { from: start.now, until }, &experiment.fabric);
        let scratch = scratch_folder()?;
        let dir = scratch.path().join("window");
        let summary = Summary { simulated_time_ns: until.as_nanos(), ..self.summary.clone() };
        let output = RunOutput { writer: RunWriter::create(&dir, &summary, "")?, summary };
        let control = &RunControl { on_progress: &|_| {}, should_stop };
        let simulated = write_all_rows_of_batches(experiment, output, |write| {
            let records = Selection::new(measured.from, &experiment.fabric, write);
            self.simulate(start, measured, records, threads, control)
        })?;
        self.measure(&Run::open(&dir)?, measured, simulated)
    }

    /// Returns the part of the result that needs no tables.
    fn simulate(
        &self,
        mut start: HandOver,
        measured: Span,
        mut records: Selection<'_>,
        threads: &CoreShare,
        control: &RunControl<'_>,
    ) -> Result<WindowResult, Error> {
        let Self { experiment, summary, until, .. } = *self;
        let fabric = &experiment.fabric;
        start.split_units(fabric);
        let (loads, mut meter) = (Loads::of(summary), None);
        let on_event = |event| match event {
            WindowEvent::WarmedUp(state) => {
                let begun = ProgressMeter::new(&loads, &fabric.topology, &state);
                meter = Some(begun.with_ranks_under_way(self.ranks_under_way));
            }
            WindowEvent::Records(batch) => {
                if let Some(meter) = &mut meter {
                    meter.add(&batch);
                }
                records.add(batch);
            }
        };
        let tallying = (start.now > Time::ZERO && experiment.is_condensed()).then(|| {
            // A packet run adds up the slices inside domains where they end, and this window would drop their records.
            let mut tallying = experiment.clone();
            tallying.fabric.settings.engine = Engine::Packet;
            tallying
        });
        let simulated = tallying.as_ref().unwrap_or(experiment);
        let end = run_window(simulated, start, measured.from..until, threads, control, on_event)?;
        let is_whole_run = end.is_whole_run && records.has_all();
        let drops = records.finish(is_whole_run, paths(&end.state, fabric));
        let (at_end, settled) = ((&end.state, &end.pairs_in_flight), until - warm_up(fabric));
        Ok(WindowResult {
            timeouts: crate::timeouts::at_end(at_end, &drops, settled, &loads, fabric),
            progress: meter.expect("the window has warmed up").finish(&end.state),
            transmissions: end.transmissions,
            deadlocks: end.deadlocks,
            untested_cycles: end.untested_cycles,
            is_whole_run,
            ..WindowResult::default()
        })
    }

    /// Completes what was `simulated` from the tables of its `run`, which cover this `span`.
    fn measure(
        &self,
        run: &Run,
        span: Span,
        simulated: WindowResult,
    ) -> Result<WindowResult, Error> {
        let experiment = self.experiment;
        let records = Records::read(run)?;
        let measures = Measures::of(&run.summary, &records, Some(&self.setup(experiment)))?;
        let (mut paused, mut paused_switches) = (PausedTimes::default(), BTreeSet::new());
        let topology = &experiment.fabric.topology;
        records.pauses.for_each(|pause| {
            paused.add(pause, span);
            let node = NodeId(pause.node);
            let ends = [node, topology.ports(node)[usize::from(pause.port) - 1].peer];
            if !ends.iter().any(|&it| topology.is_host(it)) {
                paused_switches.extend(ends);
            }
        })?;
        Ok(WindowResult {
            figures: of_finished(&measures),
            parts_paused: parts_paused(&measures),
            paused: paused.of_worst_queues(),
            paused_switches,
            lossless_queues_at_limit: measures.congestion.lossless_queues_at_limit,
            losses: run.summary.losses_at_full_queues(),
            failed_messages: run.summary.messages.failed,
            resent_packets: measures.congestion.resent_packets,
            watchdog: [run.summary.watchdog.releases, run.summary.watchdog.escapes],
            broken_promises: broken_promises(&check_records(run, &records)?),
            ..simulated
        })
    }

    fn setup(&self, experiment: &Experiment) -> Setup {
        let about = |tag: &String| Requirement {
            load: Some(tag.clone()),
            ..Requirement::parse(Metric::Undelivered, "none").expect("this is a requirement")
        };
        setup_of(experiment, self.required_tags.iter().map(about).collect())
    }
}

/// Returns the [`WindowResult::broken_promises`] of a `report`.
pub(crate) fn broken_promises(report: &CheckReport) -> Vec<(u8, String)> {
    let about_packets = report.findings.iter().filter(|it| it.promise != Promise::HonestStatus);
    let broken = about_packets.flat_map(|finding| {
        finding.violations.keys().map(|&way| (finding.promise as u8, way.to_owned()))
    });
    broken.collect()
}

/// Returns a temporary folder for runs that are only measured.
pub(crate) fn scratch_folder() -> Result<fabric_records::ScratchFolder, Error> {
    Ok(fabric_records::ScratchFolder::new()?)
}

/// Returns what measuring needs to know of a run of `experiment`.
pub(crate) fn setup_of(experiment: &Experiment, requirements: Vec<Requirement>) -> Setup {
    Setup {
        fabric: experiment.fabric.clone(),
        requirements,
        description: fabric_measure::Description::of(experiment),
        loads_in_domains: BTreeSet::new(),
    }
}

/// Returns `record` as it is measured, if it is. Losses and pauses count only `from` the end of the warm-up,
/// because the burst that fills the queues can cause some.
pub(crate) fn kept(mut record: Record, from: Time, fabric: &Fabric) -> Option<Record> {
    let uses_network = |peer| !fabric.topology.share_domain(record.node, peer);
    let is_kept = match &mut record.event {
        Event::Ended { message, .. } => uses_network(message.dst),
        Event::Delivered { src, .. } => uses_network(*src),
        Event::PauseEnded { since, .. } => {
            *since = from.max(*since);
            record.at > from
        }
        Event::Dropped { .. } => record.at >= from,
        Event::Trimmed(trims) => trims.from >= from,
        Event::PathUsed(_)
        | Event::WatchdogActed { .. }
        | Event::ArrivalsDiscarded { .. }
        | Event::PortTotals { .. }
        | Event::NodeTotals { .. } => true,
        _ => false,
    };
    is_kept.then_some(record)
}

/// Returns records that tell each QP's path. Paths are otherwise traced from the order in which QPs were opened,
/// which a window does not show.
fn paths(state: &HandOver, fabric: &Fabric) -> impl Iterator<Item = Record> {
    let hosts = state.hosts.iter().filter(|_| fabric.path_records().is_none());
    hosts.flat_map(|host| {
        host.qps.iter().filter(|qp| qp.posted > 0).map(|qp| Record {
            at: Time::ZERO,
            node: host.runner.host(),
            event: Event::QpMoved { qp: qp.id, port: qp.port, entropy: qp.entropy },
        })
    })
}

/// A window cuts messages off, and what never finishes has the worst figure. This returns the figures of the rest.
fn of_finished(measures: &Measures) -> Metrics {
    let figures = measures.metrics.iter().filter_map(|(key, figure)| {
        let is_pause = matches!(key.metric, Metric::PausedShare | Metric::PausedShareMax);
        match measures.sources.get(key).filter(|it| it.never_finished.is_some() && !is_pause) {
            Some(source) => Some((key.clone(), source.of_finished?.0)),
            None => Some((key.clone(), figure)),
        }
    });
    figures.collect()
}

/// Returns the [`WindowResult::parts_paused`] of a window with these `measures`.
fn parts_paused(measures: &Measures) -> BTreeMap<String, u64> {
    let parts = measures.sources.iter().filter_map(|(key, source)| {
        let (from_ns, until_ns) = source.during_ns?;
        source.never_finished.map(|_| (key.to_string(), until_ns - from_ns))
    });
    parts.collect()
}

/// For how long each queue was paused within a span.
#[derive(Default)]
pub(crate) struct PausedTimes(rustc_hash::FxHashMap<(u32, u16, u8), Duration>);

impl PausedTimes {
    /// Which queue is paused longest is a matter of chance, so so many are taken together.
    const WORST_QUEUES: usize = 8;

    pub fn add(&mut self, pause: &fabric_records::PauseRow, within: Span) {
        let paused = Span::of_nanos(pause.from_ns, pause.until_ns).overlap(within);
        *self.0.entry((pause.node, pause.port, pause.priority)).or_default() += paused;
    }

    /// Returns the sum over the queues that were paused longest.
    pub fn of_worst_queues(self) -> Duration {
        use itertools::Itertools;
        self.0.into_values().k_largest(Self::WORST_QUEUES).fold(Duration::ZERO, |sum, it| sum + it)
    }
}
