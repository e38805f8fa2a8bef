//! One window under both engines, as a pure function of the experiment and a restart point.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};

use fabric_engine::CoreShare;
use fabric_fluid::{Fluid, Signals, State};
use fabric_measure::Loads;
use fabric_model::hand_over::HandOver;
use fabric_model::ids::NodeId;
use fabric_model::record::Record;
use fabric_model::topology::Topology;
use fabric_model::units::{Duration, Time};
use fabric_model::{Experiment, Fabric};
use fabric_records::Summary;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::parts::{Part, Transfer};
use crate::progress::{ProgressByPart, ProgressMeter, Stream};
use crate::sample::{Sample, Window};
use crate::span::Span;
use crate::thinning::{Traffic, domain_of};
use crate::window::{PacketWindow, after_warm_up};

/// The fluid model's records are taken, and a cancellation is noticed, after so much simulated time.
const REPLAY_STRIDE: Duration = Duration::from_micros(500);

/// A window is not thinned if it would keep more than this share of its traffic.
const MAX_THINNED_SHARE: f64 = 0.7;

/// A part is taken whatever it shows, if twice as much would be more than this many times what can be afforded.
const MAX_OVERRUN: f64 = 8.0;

/// All that a window needs besides its run's experiment.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct WindowTask {
    /// A packed state of the fluid model from before the window, or nothing for the start of the run. Tasks share
    /// these megabytes, so they are not serialised, and whoever sends a task must send them too.
    #[serde(skip)]
    pub start: crate::PackedState,
    pub(crate) window: Window,
    /// The tags that requirements name, which get figures of their own however many tags there are.
    pub(crate) required_tags: Vec<String>,
    pub(crate) cost: f64,
    /// The share of the window's traffic that can be afforded.
    pub(crate) share: f64,
    /// It has these if it is a span of a run with full coverage.
    pub(crate) bounds: Option<crate::full_coverage::Bounds>,
}

/// Runs windows elsewhere than on the run's own cores.
pub trait WindowExecutor: Sync {
    /// Is called before the fluid pass of a run that will have windows. They come while the pass goes on, and are
    /// spans if the run has full coverage.
    fn pass_has_begun(&self, _has_spans: bool) {}

    /// Is called before and after the fluid pass waits for a window. The run's own cores are free meanwhile.
    fn set_pass_waiting(&self, _is_waiting: bool) {}

    /// Is called when the fluid pass no longer needs the run's own cores.
    fn pass_has_ended(&self) {}

    /// Is called when the run needs no more windows, not even those under way. It may go on with packets.
    fn windows_have_ended(&self) {}

    /// Returns how many windows wait for a core, beyond those that will get one soon.
    fn backlog(&self) -> usize {
        0
    }

    /// Returns how much of the [cost](WindowTask::cost) of the spans that are under way has been done.
    fn cost_done(&self) -> f64 {
        0.0
    }

    /// Returns whether an earlier try at the run has lacked memory, so that it should hold few states for its windows.
    fn is_short_of_memory(&self) -> bool {
        false
    }

    /// Returns what [`WindowTask::run`] gives, wherever and however often that has to be called. This is called
    /// for each window as soon as it is known, on a thread of its own.
    fn run(
        &self,
        task: &WindowTask,
        experiment: &Experiment,
        should_stop: &AtomicBool,
    ) -> Result<Sample, Error>;
}

impl WindowTask {
    /// Returns the work that the window is expected to take, in link transmissions.
    pub fn cost(&self) -> f64 {
        self.cost
    }

    /// Returns the work that all the spans of its run are expected to take, if it is a span of a run with full coverage.
    pub fn work_of_run(&self) -> Option<f64> {
        self.bounds.map(|it| it.work_of_run)
    }

    /// Simulates and measures the window. The result depends on neither `start` nor the number of `threads`.
    pub fn run(
        &self,
        experiment: &Experiment,
        threads: usize,
        should_stop: &AtomicBool,
    ) -> Result<Sample, Error> {
        self.run_on(experiment, &CoreShare::fixed(threads), should_stop)
    }

    /// Does as [`Self::run`] on a share of cores, which may grow meanwhile.
    pub fn run_on(
        &self,
        experiment: &Experiment,
        threads: &CoreShare,
        should_stop: &AtomicBool,
    ) -> Result<Sample, Error> {
        crate::error::catching_panics(|| self.simulate(experiment, threads, should_stop))
    }

    fn simulate(
        &self,
        experiment: &Experiment,
        threads: &CoreShare,
        should_stop: &AtomicBool,
    ) -> Result<Sample, Error> {
        if let Some(tag) = self.window.solo_tag() {
            return crate::solo::run(tag, experiment, threads, should_stop);
        }
        threads.expect(crate::cost::seconds_of_window(self.cost));
        if let Some(bounds) = self.bounds {
            let fluid = self.model(experiment, threads.cores())?;
            let replay = Replay { fluid, threads, should_stop };
            let packets = crate::full_coverage::run_span(bounds, experiment, replay)?;
            return Ok(Sample::of_span(self.window.clone(), packets));
        }
        let (fabric, span) = (&experiment.fabric, self.window.span);
        let span =
            Span { until: span.until.min(fabric.settings.stop_time()).max(span.from), ..span };
        let summary = fabric_engine::initial_summary(experiment, "window", "window");
        let summary = &Summary { engine: None, ..summary };
        let loads = &Loads::of(summary);
        // A copy of the model would double the memory, and only windows that begin at a restart point are thinned.
        let replay = || {
            let fluid = self.model(experiment, threads.cores())?;
            let mut replay = Replay { fluid, threads, should_stop };
            replay.advance(span.from, |_| {}).map(|_| replay)
        };
        let whole = replay()?.measure(span, loads, fabric)?;
        let measure_without = |are_left_out: &dyn Fn(NodeId) -> bool| {
            let mut replay = replay()?;
            replay.fluid.leave_out(are_left_out);
            replay.measure(span, loads, fabric)
        };
        let (share, side) = self.thinned(whole, &fabric.topology, measure_without)?;
        let (until, required_tags) = (span.until, &self.required_tags);
        let ranks_under_way = &side.ranks_under_way;
        let packets = PacketWindow { experiment, summary, until, required_tags, ranks_under_way };
        let mut packets = packets.run(side.start, threads, should_stop)?;
        packets.timeouts.retain(|part, _| !side.timeouts.contains(part));
        let (window, fluid_figures) = (self.window.clone(), Default::default());
        Ok(Sample {
            window,
            fluid: side.progress,
            fluid_signals: side.signals,
            fluid_figures,
            share,
            packets,
        })
    }

    /// Returns the smallest part of a `whole` window that is no less than can be afforded, and that the fluid model
    /// moves as fast without the rest. It comes with its share of the traffic.
    fn thinned(
        &self,
        whole: FluidSide,
        topology: &Topology,
        measure_without: impl Fn(&dyn Fn(NodeId) -> bool) -> Result<FluidSide, Error>,
    ) -> Result<(f64, FluidSide), Error> {
        let mut wanted = self.share;
        while wanted < MAX_THINNED_SHARE {
            let left_out = whole.traffic.domains_to_leave_out(wanted, topology);
            let are_kept = |host| !left_out.contains(&domain_of(host, topology));
            let share = whole.traffic.share_of(are_kept);
            if share < MAX_THINNED_SHARE {
                let part = measure_without(&|host| !are_kept(host))?;
                let is_last = 2.0 * share > MAX_OVERRUN * self.share;
                if is_last || whole.traffic.agrees_with(&part.traffic, are_kept) {
                    return Ok((share, part));
                }
            }
            wanted = 2.0 * wanted.max(share);
        }
        Ok((1.0, whole))
    }

    fn model<'a>(&self, experiment: &'a Experiment, threads: usize) -> Result<Fluid<'a>, Error> {
        if self.start.is_empty() {
            return Ok(Fluid::new(experiment)?);
        }
        let damaged = || Error::Refused("the restart point of a window is damaged".to_owned());
        Ok(Fluid::from_state(
            experiment,
            State::unpack(&self.start.bytes()?, threads).ok_or_else(damaged)?,
        )?)
    }
}

/// What the fluid model has done in a window.
struct FluidSide {
    /// The state from which packets are to do the same.
    start: HandOver,
    progress: ProgressByPart,
    signals: Signals,
    ranks_under_way: Vec<Stream>,
    traffic: Traffic,
    /// The parts that wait for a timeout at the end.
    timeouts: BTreeSet<Part>,
}

/// The fluid model, going over a part of its run again.
pub(crate) struct Replay<'a> {
    pub fluid: Fluid<'a>,
    pub threads: &'a CoreShare,
    pub should_stop: &'a AtomicBool,
}

impl Replay<'_> {
    /// Goes through a window, at whose start the model must be.
    fn measure(
        mut self,
        span: Span,
        loads: &Loads<'_>,
        fabric: &Fabric,
    ) -> Result<FluidSide, Error> {
        let (start, topology) = (self.fluid.snapshot_for_later(), &fabric.topology);
        let mut traffic = Traffic::default();
        traffic.add_under_way(&start.awake);
        let mut add_pairs = |records: &[Record]| {
            let transfers = records.iter().filter_map(|it| Transfer::of(it, topology));
            let within = transfers.filter(|it| it.span.until >= span.from);
            traffic.pairs.extend(within.map(|it| (it.src, it.message.dst, it.message.tag.0)));
        };
        self.advance(after_warm_up(span, fabric).from, &mut add_pairs)?;
        let mut meter = ProgressMeter::new(loads, topology, &self.fluid.snapshot_of_busy_qps());
        meter.discount(&self.fluid.pending_records());
        let mut on_records = |records: &[Record]| {
            add_pairs(records);
            meter.add(records);
        };
        let signals = self.advance(span.until, &mut on_records)?;
        on_records(&self.fluid.pending_records());
        let (end, ranks_under_way) = (self.fluid.snapshot_of_busy_qps(), meter.ranks_under_way());
        traffic.add_under_way(&end);
        traffic.of_ranks = meter.bytes_of_ranks(&end);
        let progress = meter.finish(&end);
        traffic.bytes = progress.values().map(|it| it.bytes).sum();
        // Most QPs of a large run are idle throughout any window, and opening them would take longer than its
        // packets. If packets get ahead of the fluid model and do need one, it is opened afresh.
        let used = FxHashSet::from_iter(traffic.pairs.iter().map(|&(src, dst, _)| (src, dst)));
        let start = self.fluid.complete(start, |src, dst| used.contains(&(src, dst)));
        let timeouts = crate::timeouts::of_fluid_model(&end, loads);
        Ok(FluidSide { start, progress, signals, ranks_under_way, traffic, timeouts })
    }

    pub fn advance(
        &mut self,
        until: Time,
        mut on_records: impl FnMut(&[Record]),
    ) -> Result<Signals, Error> {
        let (fluid, mut records, mut signals) = (&mut self.fluid, Vec::new(), Signals::default());
        while fluid.now() < until && !fluid.is_idle() {
            if self.should_stop.load(Ordering::Relaxed) {
                return Err(fabric_engine::Error::StoppedInWindow.into());
            }
            let next = fluid.next_event().max(fluid.now()).next_multiple(REPLAY_STRIDE);
            signals.add(fluid.advance(next.min(until), self.threads.cores(), &mut records));
            on_records(&records);
            records.clear();
        }
        Ok(signals)
    }
}

#[cfg(test)]
mod tests {
    use fabric_scenario::{Request, Scenario};

    use super::*;

    /// Returns a sample of four rings, which have a leaf each or else share two spines.
    fn sample(placement: &str, share: f64) -> Sample {
        let text = format!(
            "topology = {{ kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2, leaf_uplinks = 2 }}
             training = [{{ jobs = 4, ranks = 8, placement = '{placement}', bytes = '64MiB' }}]"
        );
        let request =
            Request { text: Some(text), schemes: vec!["dcqcn".into()], ..Request::default() };
        let experiment = Scenario::load(&request).unwrap().build("dcqcn", 1).unwrap();
        let window = Window { span: Span::of_nanos(1_000_000, 3_000_000), purpose: String::new() };
        let task = WindowTask {
            start: Default::default(),
            window,
            required_tags: Vec::new(),
            cost: 1.0,
            share,
            bounds: None,
        };
        task.run(&experiment, 1, &AtomicBool::new(false)).unwrap()
    }

    #[test]
    fn a_window_is_thinned_only_if_the_ranks_that_it_keeps_do_not_notice() {
        let [whole, thinned] = [1.0, 0.25].map(|share| sample("packed", share));
        let share = thinned.packets.transmissions as f64 / whole.packets.transmissions as f64;
        assert!((0.2..0.3).contains(&share) && (0.2..0.3).contains(&thinned.share), "{share}");
        assert_eq!((thinned.fluid.len(), thinned.packets.progress.len()), (1, 1));
        for (part, progress) in &thinned.packets.progress {
            assert_eq!(*progress, whole.packets.progress[part]);
        }
        assert_eq!(sample("spread", 0.25), sample("spread", 1.0));
    }
}
