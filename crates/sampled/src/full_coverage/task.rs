//! One span, as a pure function of the experiment and a state of the fluid model.

use std::collections::{BTreeMap, BTreeSet};

use fabric_check::check_records;
use fabric_engine::{OpenWindow, RunControl, RunOutput, write_batches};
use fabric_fluid::Signals;
use fabric_model::hand_over::HandOver;
use fabric_model::ids::{MessageId, NodeId, TagId};
use fabric_model::record::{Event, Record};
use fabric_model::units::{Duration, Time};
use fabric_model::{Experiment, Fabric};
use fabric_records::{Inheritance, Records, Run, RunWriter, Seam, Summary};
use itertools::Itertools;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::counters::Counters;
use super::drift::{self, Comparison, is_gathering};
use super::ledger::{Delivery, Ledger, Progress, Sent, Work};
use super::output::{self, Output};
use super::plan::{Bounds, GRAIN, MAX_OVERLAPS_APART};
use super::rates::{HeldBack, Pairs, held_back};
use super::units::Unit;
use crate::Error;
use crate::span::Span;
use crate::task::Replay;
use crate::window::{WindowResult, after_warm_up, broken_promises, kept, scratch_folder};

/// Packets that have lost nothing wait for no timeout, and may take so many times as long to catch up. Among the many QPs of a large
/// fabric, one is often cut to a small part of its rate in the fluid model.
const PATIENCE_WITHOUT_DROPS: u64 = 10;

/// Each look at whether they have caught up comes this much later than the one before.
const GROWTH_OF_STEPS: f64 = 1.25;

/// The engines count the last bytes of a message differently, by up to so many packets.
const PACKETS_OF_SLACK: u64 = 2;

/// What a span returns.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Outcome {
    /// A packed [`Output`].
    Output(#[serde(with = "serde_bytes")] Vec<u8>),
    /// Messages have failed, the fabric has locked, or one engine waits for a long timeout. The state from which the next
    /// span starts is then not like the one in which this span ends.
    Diverged,
}

/// What the fluid model does in a span.
struct FluidSide {
    start: HandOver,
    /// How far it has come at the next hand-over, or at its end.
    progress: Progress,
    /// The hosts between which it has had traffic by then, and the rates that it hands over for them.
    pairs: Pairs,
    held_back: BTreeMap<TagId, HeldBack>,
    longest_pause: Duration,
    /// What it has delivered by that hand-over, and not yet ended.
    deliveries: Vec<Delivery>,
    /// What it ends between the seams.
    messages: Vec<Sent>,
    operations: Vec<[u32; 4]>,
}

/// The packets of a span, and what has been noted of them.
struct Packets<'a> {
    fabric: &'a Fabric,
    bounds: Bounds,
    ledger: Ledger<'a>,
    events: Vec<Record>,
    /// The times of stale routes, and the switches with pauses between them at such a time.
    stale: Vec<Span>,
    paused_switches: BTreeSet<NodeId>,
    /// Takes the records on which the promises are checked.
    to_check: &'a mut dyn FnMut(Vec<Record>),
}

/// Simulates the span with these `bounds`. The `fluid` model must not be past its start.
pub(crate) fn run_span(
    bounds: Bounds,
    experiment: &Experiment,
    fluid: Replay<'_>,
) -> Result<WindowResult, Error> {
    let Replay { threads: cores, should_stop, .. } = fluid;
    let diverged = WindowResult { of_span: Some(Outcome::Diverged), ..WindowResult::default() };
    let fabric = &experiment.fabric;
    let Some(mut side) = FluidSide::of(fluid, bounds, fabric)? else { return Ok(diverged) };
    side.start.split_units(fabric);
    let scratch = scratch_folder()?;
    let dir = scratch.path().join("span");
    let summary = fabric_engine::initial_summary(experiment, "span", "span");
    let summary = Summary { engine: None, ..summary };
    let folder = RunOutput { writer: RunWriter::create(&dir, &summary, "")?, summary };
    let control = &RunControl { on_progress: &|_| {}, should_stop };
    let simulated = write_batches(experiment, folder, |to_check| {
        let (events, paused_switches) = Default::default();
        let (ledger, stale) =
            (Ledger::new(fabric, &side.start, &[]), crate::gaps::stale_spans(fabric));
        let packets = Packets { fabric, bounds, ledger, events, stale, paused_switches, to_check };
        let expected_end = side.progress.now + bounds.overlap;
        let window = OpenWindow::new(experiment, (&side.start, expected_end), cores, control);
        packets.simulate(window, &side, experiment)
    })?;
    let Some((mut output, result)) = simulated else { return Ok(diverged) };
    let run = Run::open(&dir)?;
    let Summary { drops, trimmed_packets, pause, .. } = &run.summary;
    output.seam = Seam {
        overflow: drops.overflow + drops.lossy,
        drops: drops.total(),
        trimmed_packets: *trimmed_packets,
        longest_pause_ns: pause.longest_ns,
        longest_fluid_pause_ns: side.longest_pause.as_nanos(),
        ..output.seam
    };
    Ok(WindowResult {
        broken_promises: broken_promises(&check_records(&run, &Records::read(&run)?)?),
        losses: run.summary.losses_at_full_queues(),
        of_span: Some(Outcome::Output(output.pack())),
        ..result
    })
}

impl FluidSide {
    /// Returns `None` if no later span could start from the model's state.
    fn of(mut replay: Replay<'_>, bounds: Bounds, fabric: &Fabric) -> Result<Option<Self>, Error> {
        replay.advance(bounds.from, |_| {})?;
        let start = replay.fluid.snapshot();
        let mut ledger = Ledger::new(fabric, &start, &replay.fluid.pending_records());
        let until = bounds.next.unwrap_or(Time::NEVER);
        let Signals { longest_pause, .. } =
            replay.advance(until, |records| records.iter().for_each(|it| ledger.add(it)))?;
        let (snapshot, pending) =
            (replay.fluid.snapshot_for_later(), replay.fluid.pending_records());
        let state = &snapshot.awake;
        let (progress, mut deliveries) =
            (ledger.progress(state, &pending), ledger.deliveries_without_acks(state));
        let busy = state.hosts.iter().flat_map(|it| &it.qps).filter(|it| !it.messages.is_empty());
        let is_stalled = busy.map(|it| it.idle_until - state.now).max()
            > Some(bounds.overlap * MAX_OVERLAPS_APART);
        let pairs = bounds.next.map(|_| ledger.pairs(state, &pending)).unwrap_or_default();
        let used = FxHashSet::from_iter(pairs.values().flatten());
        let state = replay.fluid.complete(snapshot, |src, dst| used.contains(&(src, dst)));
        let held_back = held_back(&state, &pairs, fabric);
        drop(state);
        replay
            .advance(bounds.next_seam(), |records| records.iter().for_each(|it| ledger.add(it)))?;
        let is_own = |time: Time| bounds.seam() <= time && time < bounds.next_seam();
        deliveries.retain(|it| !ledger.messages.contains_key(&it.id));
        let messages = ledger.messages.into_values().filter(|it| is_own(it.acked));
        let operations = ledger.operations.into_iter().filter(|(_, it)| is_own(it.1));
        let operations = operations.map(|it| it.0).sorted_unstable().collect();
        let side = Self {
            start,
            progress,
            pairs,
            held_back,
            longest_pause,
            deliveries,
            messages: messages.collect(),
            operations,
        };
        Ok((!is_stalled && !ledger.has_failure).then_some(side))
    }

    /// Returns how the rates that it hands over differ from those of the `packets` at that instant.
    fn inherited_in_place_of(
        &self,
        packets: &HandOver,
        fabric: &Fabric,
    ) -> Vec<(TagId, Inheritance)> {
        let of_packets = held_back(packets, &self.pairs, fabric);
        let all = self.held_back.iter();
        all.filter_map(|(tag, own)| Some((*tag, own.against(&of_packets[tag])?))).collect()
    }

    /// Returns the messages that had been delivered at the hand-over. Packets end those without a record.
    fn delivered_at_start(&self) -> BTreeSet<MessageId> {
        let all = self.start.hosts.iter().flat_map(|it| &it.qps).flat_map(|it| &it.messages);
        all.filter(|it| it.is_delivered).map(|it| it.message.message.id).collect()
    }

    /// Returns whether packets that have made this `progress` have done all that the fluid model has.
    fn is_matched_by(&self, packets: &Ledger<'_>, progress: &Progress, fabric: &Fabric) -> bool {
        let slack = (fabric.settings.packet.payload.0 * PACKETS_OF_SLACK) as i64;
        let is_behind = |(unit, fluid): (&Unit, &Work)| match progress.units.get(unit) {
            _ if is_gathering(*unit, fluid, &fabric.loads) => false,
            None => fluid.bytes > 0 || !fluid.is_under_way,
            Some(own) if !own.is_under_way => false,
            Some(_) if !fluid.is_under_way && unit.is_of_training(&fabric.loads) => true,
            Some(own) => own.bytes + slack < fluid.bytes,
        };
        self.operations.iter().all(|it| packets.operations.contains_key(it))
            && self.messages.iter().all(|it| packets.messages.contains_key(&it.message.id))
            && !self.progress.units.iter().any(is_behind)
    }
}

impl Packets<'_> {
    fn note(&mut self, records: Vec<Record>, is_at_end: bool) {
        let Self { fabric, bounds, .. } = *self;
        let within = Span { from: bounds.seam(), until: bounds.next_seam() };
        for record in &records {
            if !is_at_end {
                self.ledger.add(record);
            }
            self.events.extend(output::event_within(record, within));
            if let Event::PauseEnded { port, since, .. } = record.event {
                let ends = [record.node, fabric.topology.ports(record.node)[port.index()].peer];
                let is_near =
                    |it: &Span| it.from <= record.at && since <= it.until + bounds.overlap;
                if self.stale.iter().any(is_near)
                    && !ends.iter().any(|&it| fabric.topology.is_host(it))
                {
                    self.paused_switches.extend(ends);
                }
            }
        }
        let settled = after_warm_up(Span { from: bounds.from, until: Time::NEVER }, fabric).from;
        let needed = records.into_iter().filter(|it| !matches!(it.event, Event::PathUsed(_)));
        (self.to_check)(needed.filter_map(|it| kept(it, settled, fabric)).collect());
    }

    fn run_until(&mut self, window: &mut OpenWindow<'_>, until: Time) -> Result<(), Error> {
        let until = until.min(self.fabric.settings.stop_time());
        Ok(window.run_until(until, |records| self.note(records, false))?)
    }

    /// Goes on until the packets have done what the fluid model has, and have made up for the `losses` that they had at the
    /// hand-over, of which the next span knows nothing. Returns `None` if they do not soon enough.
    fn catch_up(
        &mut self,
        window: &mut OpenWindow<'_>,
        fluid: &FluidSide,
        losses: &FxHashSet<(NodeId, MessageId, u64)>,
    ) -> Result<Option<Progress>, Error> {
        let Bounds { next, overlap, .. } = self.bounds;
        let mut step = overlap;
        while !self.ledger.has_failure {
            let state = window.state();
            let progress = self.ledger.progress(&state, &[]);
            let has_recovered = self.ledger.possible_losses(&state).is_disjoint(losses);
            drop(state);
            let now = progress.now;
            let may_end = (next.is_some() && has_recovered) || window.is_drained();
            if may_end && fluid.is_matched_by(&self.ledger, &progress, self.fabric) {
                return Ok(Some(progress));
            }
            let patience = if self.ledger.has_drops() { 1 } else { PATIENCE_WITHOUT_DROPS };
            let latest = fluid.progress.now + overlap * (MAX_OVERLAPS_APART * patience);
            if window.is_drained() || now >= latest.min(self.fabric.settings.stop_time()) {
                break;
            }
            self.run_until(window, (now + step).next_multiple(GRAIN) - GRAIN)?;
            step = step.scaled(GROWTH_OF_STEPS);
        }
        Ok(None)
    }

    fn simulate(
        mut self,
        mut window: OpenWindow<'_>,
        fluid: &FluidSide,
        experiment: &Experiment,
    ) -> Result<Option<(Output, WindowResult)>, Error> {
        let (Self { fabric, bounds, .. }, delivered) = (&self, fluid.delivered_at_start());
        let (fabric, bounds) = (*fabric, *bounds);
        let ended_at_once = fluid.messages.iter().filter(|it| delivered.contains(&it.message.id));
        self.ledger.messages.extend(ended_at_once.map(|it| (it.message.id, *it)));
        let totals =
            |it: &OpenWindow<'_>| (Counters::of(it.totals()), it.transmissions(), it.now());
        self.run_until(&mut window, bounds.seam())?;
        let (before, sent_before, _) = totals(&window);
        self.run_until(&mut window, fluid.progress.now.next_multiple(GRAIN) - GRAIN)?;
        let state = window.state();
        let at_hand_over = self.ledger.progress(&state, &[]);
        let losses = self.ledger.possible_losses(&state);
        let inherited = fluid.inherited_in_place_of(&state, fabric);
        drop(state);
        let mut at_seam = None;
        if bounds.next.is_some() {
            self.run_until(&mut window, bounds.next_seam())?;
            at_seam = Some(totals(&window));
        }
        let Some(at_end) = self.catch_up(&mut window, fluid, &losses)? else { return Ok(None) };
        let (after, sent, seam) = at_seam.unwrap_or_else(|| totals(&window));
        let end = window.finish(|records| self.note(records, true))?;
        if end.deadlocks + end.untested_cycles > 0 {
            return Ok(None);
        }
        let (from, packets) = (bounds.from, [&at_hand_over, &at_end]);
        let units = Comparison { experiment, from, fluid: &fluid.progress, packets }.units();
        let Self { mut ledger, mut events, paused_switches, .. } = self;
        let is_own = |it: &Record| (bounds.seam()..bounds.next_seam()).contains(&it.at);
        events.extend(ledger.backoffs.drain(..).filter(is_own));
        let with_packets =
            |it: &Delivery| Delivery { at: ledger.delivery_of(it.id).unwrap_or(it.at), ..*it };
        let deliveries = fluid.deliveries.iter().map(with_packets).collect();
        let messages = fluid.messages.iter().map(|it| ledger.messages[&it.message.id]);
        let messages = messages.sorted_unstable_by_key(|it| (it.posting.start, it.message.id));
        let operations = fluid.operations.iter().map(|key| {
            let (timing, unit) =
                output::timing(ledger.operations[key], &mut ledger, (from, &at_end), fabric);
            (*key, timing, unit)
        });
        let drifts = drift::by_tag(&units, &inherited, experiment);
        let mut output = Output {
            operations: operations.collect(),
            messages: messages.collect(),
            deliveries,
            slices: output::slices(ledger.carried, &units, fabric),
            events,
            counters: after.since(&before),
            qps: Vec::new(),
            carries: units.iter().filter_map(|it| Some((it.unit, it.carry()?))).collect(),
            of_training: drift::of_training(&units, &fabric.loads),
            seam: Seam { at_ns: seam.as_nanos(), drifts, ..Seam::default() },
            transmissions: sent - sent_before,
        };
        output.name_qps([&fluid.start, &end.state], fabric);
        let transmissions = end.transmissions;
        Ok(Some((
            output,
            WindowResult { transmissions, paused_switches, ..WindowResult::default() },
        )))
    }
}
