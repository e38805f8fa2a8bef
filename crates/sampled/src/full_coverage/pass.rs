//! The run's own thread. It goes ahead with the fluid model, starts the spans, and hands their records to the recorder.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use fabric_engine::{CoreShare, MemoryNeeds, NetworkModel, RunControl};
use fabric_fluid::{Fluid, State};
use fabric_measure::Loads;
use fabric_model::record::{Ending, Event, Record};
use fabric_model::units::{Duration, Time};
use fabric_model::{Census, Experiment, ProgressCounters};
use fabric_records::{SampledWindow, Sampling, Summary};
use serde_bytes::Bytes;

use super::output::Output;
use super::plan::{Bounds, GRAIN, MAX_OVERLAPS_APART, Plan};
use super::stitch::Stitcher;
use super::task::Outcome;
use crate::budget::Budget;
use crate::cost::seconds_of_window;
use crate::effort::PassEffort;
use crate::gaps::{self, Evidence, ExposureMeter, Usage};
use crate::sample::{Sample, Window};
use crate::sampler::Sampler;
use crate::span::Span;
use crate::survey::Survey;
use crate::task::WindowTask;
use crate::{Error, PackedState, Simulation, WindowExecutor};

const PURPOSE: &str = "full coverage";

/// The pass waits while the states of the spans that have not ended take more than [`MemoryNeeds::for_saved_states`]. If others
/// do those spans, they may also take this share of the memory that no run has reserved, and half of the free disk.
const SHARE_OF_FREE_MEMORY: f64 = 0.25;

/// It also waits while so many spans wait for a core, since a checkpoint has nothing of what lies beyond the spans that
/// have been joined. A run that has lacked memory takes turns: its fluid model
/// cuts so many spans, and is then put away until they have ended.
const FEW_SPANS: usize = 6;

/// Each slot takes a barrier of all threads, and has at most so many of the [`GRAIN`].
const MAX_GRAINS_PER_SLOT: u64 = 5;

/// Why the pass has ended early.
pub(super) enum Stop {
    /// See [`Outcome::Diverged`]. A run that ends within its first span becomes a packet run in the same way.
    Diverged,
    Failed(Error),
}

/// A hand-over, with all that the pass needs to go on from there.
#[derive(Clone, Default)]
struct Start<S = PackedState> {
    at: Time,
    /// The packed state of the fluid model. It is empty at the start of the run, and once the span has ended.
    state: S,
    exposure: Vec<u8>,
}

/// The fluid model, cut into spans.
struct Cutter<'a> {
    fluid: Fluid<'a>,
    plan: Plan,
    survey: Survey,
    stop_time: Time,
    /// Since when some QP has been waiting for a timeout that outlasts an overlap, and whether one of those is too long for spans.
    waiting: Option<(Time, bool)>,
    /// Whether no QP can be waiting, because none was and none has lost a packet or a route since.
    is_clear: bool,
    /// Whether such a wait has lasted too long.
    has_stalled: bool,
}

pub(super) struct SpanPass<'scope, 'a> {
    experiment: &'a Experiment,
    loads: &'a Loads<'a>,
    budget: Budget,
    max_bytes_of_states: usize,
    is_short_of_memory: bool,
    executor: Option<&'a dyn WindowExecutor>,
    control: &'a RunControl<'a>,
    /// It is `None` once the fluid model has ended, and has left its `usage`.
    cutter: Option<Cutter<'a>>,
    usage: Option<(Usage, Survey)>,
    /// It is also `None` while it is put away. This and the `open` start are then all that is left of it.
    put_away: Option<Survey>,
    exposure: Option<ExposureMeter<'a>>,
    /// The start of the span whose end the fluid model has yet to reach.
    open: Start,
    /// The latest start that still had its state when its span was joined. A resumed run goes on from there.
    restart: Start<Arc<[u8]>>,
    /// The spans that have been started and not joined, each with its transmissions in the fluid model.
    started: VecDeque<(Start, Window, f64)>,
    /// The samples of the others, without their outputs, and the sum of their transmissions.
    joined: (Vec<Sample>, f64),
    /// How many spans had ended in earlier attempts.
    restored: usize,
    /// The highest share of the run that has been said to be done. A span may be lost, or turn out to be longer.
    highest: Cell<f64>,
    stitcher: Stitcher,
    pub sampler: Sampler<'scope, 'a>,
    pub stop: Option<Stop>,
}

/// A checkpoint. Its last samples are those that have not been joined.
type Saved<'a> = ((Time, &'a [u8], &'a [u8]), Survey, (Vec<Sample>, f64), Vec<Sample>, Stitcher);

impl<'a> Cutter<'a> {
    fn new(experiment: &'a Experiment, fluid: Fluid<'a>, budget: Budget) -> Self {
        let (fabric, mut survey) = (&experiment.fabric, Survey::default());
        survey.step = fluid.step();
        Self {
            fluid,
            plan: Plan::of(fabric, budget),
            survey,
            stop_time: fabric.settings.stop_time(),
            waiting: None,
            is_clear: false,
            has_stalled: false,
        }
    }

    fn has_ended(&self) -> bool {
        self.fluid.is_idle() || self.fluid.now() >= self.stop_time
    }

    /// Takes one slot, and returns whether the span that began `from` then ends there.
    fn advance(&mut self, from: Time, threads: usize, records: &mut Vec<Record>) -> bool {
        let Self { fluid, plan, survey, .. } = self;
        let begins = fluid.next_event().min(self.stop_time).max(fluid.now());
        let slot = plan.overlap.min(GRAIN * MAX_GRAINS_PER_SLOT);
        let signals = fluid.advance(begins.next_multiple(slot), threads, records);
        let now = fluid.now();
        survey.add_slot(Span { from: begins, until: now }, signals);
        let transmissions = survey.transmissions_in(Span { from, until: now });
        let is_enough = plan.is_enough(now - from, transmissions);
        self.is_clear &=
            signals.lost_packets == signals.trimmed_packets && !fluid.may_have_outages();
        let is_at_seam = self.may_hand_over(begins) && is_enough && !self.has_ended();
        if is_at_seam {
            // A run that resumes at this hand-over knows no more.
            (self.waiting, self.is_clear) = (None, false);
        }
        is_at_seam
    }

    /// Notes the waits for timeouts, after a slot that `began` then.
    ///
    /// Packets that take over know nothing of such a wait, and only those that were there from its start can show whether it is
    /// real. So a span goes on until the wait is over. If short waits follow each other without end, it cannot.
    fn may_hand_over(&mut self, began: Time) -> bool {
        let (now, overlap) = (self.fluid.now(), self.plan.overlap);
        let longest = overlap * MAX_OVERLAPS_APART;
        self.has_stalled |=
            self.waiting.is_some_and(|(since, is_long)| is_long && began - since > longest);
        let timeout = if self.is_clear { None } else { self.fluid.last_awaited_timeout() };
        self.is_clear = timeout.is_none();
        self.waiting = timeout.filter(|&it| it > now + overlap).map(|timeout| {
            let (since, is_long) = self.waiting.unwrap_or((now, false));
            (since, is_long || timeout > now + longest)
        });
        self.waiting.is_none_or(|(since, is_long)| !is_long && now - since > longest)
    }
}

/// Returns false if the run has a time limit, and the fluid model does not both reach a seam and end before that. Spans would be
/// in vain then.
pub(super) fn may_have_spans(
    experiment: &Experiment,
    budget: Budget,
    cores: &CoreShare,
    control: &RunControl<'_>,
) -> bool {
    if experiment.fabric.settings.stop_time() == Time::NEVER {
        return true;
    }
    // The pass reports a refusal or a cancellation.
    let Ok(fluid) = Fluid::new(experiment) else { return true };
    let (mut cutter, mut has_seam) = (Cutter::new(experiment, fluid, budget), false);
    while !cutter.has_ended() {
        has_seam |= cutter.advance(Time::ZERO, cores.cores(), &mut Vec::new());
        if cutter.has_stalled {
            return false;
        }
        if control.should_stop.load(Ordering::Relaxed) {
            return true;
        }
    }
    has_seam && cutter.fluid.is_idle()
}

impl<'scope, 'a> SpanPass<'scope, 'a> {
    pub fn new(
        (experiment, loads): (&'a Experiment, &'a Loads<'a>),
        budget: Budget,
        sampler: Sampler<'scope, 'a>,
        Simulation { control, executor, .. }: &Simulation<'a>,
    ) -> Result<Self, Error> {
        let free = executor.map_or(0.0, |_| MemoryNeeds::available() as f64 * SHARE_OF_FREE_MEMORY);
        let fluid = Fluid::new(experiment)?;
        sampler.cores.expect(PassEffort::of(experiment, &Census::of(experiment)).seconds());
        Ok(Self {
            experiment,
            loads,
            budget,
            max_bytes_of_states: MemoryNeeds::for_saved_states().max(free as u64) as usize,
            is_short_of_memory: executor.is_some_and(|it| it.is_short_of_memory()),
            executor: *executor,
            control,
            cutter: Some(Cutter::new(experiment, fluid, budget)),
            usage: None,
            put_away: None,
            exposure: ExposureMeter::of(experiment),
            open: Start::default(),
            restart: Start::default(),
            started: VecDeque::new(),
            joined: Default::default(),
            restored: 0,
            highest: Cell::default(),
            stitcher: Stitcher::default(),
            sampler,
            stop: None,
        })
    }

    /// Takes one slot of the fluid model, and starts the span that ends with it.
    fn go_ahead(&mut self, mut cutter: Cutter<'a>) {
        let (threads, mut records) = (self.sampler.cores.cores(), Vec::new());
        let is_at_seam = cutter.advance(self.open.at, threads, &mut records);
        let Cutter { fluid, survey, .. } = &cutter;
        self.sampler
            .cores
            .set_progress((survey.transmissions() / self.budget.transmissions).min(1.0));
        if let Some(meter) = &mut self.exposure {
            meter.add(&records, Some(fluid), self.loads);
        }
        let is_failure =
            |it: &Record| matches!(it.event, Event::Ended { ending: Ending::Failed, .. });
        let is_only_span = cutter.has_ended() && self.open.at == Time::ZERO;
        if cutter.has_stalled || is_only_span || records.iter().any(is_failure) {
            self.stop = Some(Stop::Diverged);
        } else if is_at_seam || cutter.has_ended() {
            let next = is_at_seam.then(|| Start {
                at: fluid.now(),
                state: self.keep(fluid.state().pack(threads)),
                exposure: postcard::to_stdvec(&self.exposure.as_ref().map(|it| &it.exposure))
                    .expect("it is plain data"),
            });
            self.start_span(&cutter, next);
        }
        match cutter.has_ended() {
            true => self.end_fluid_model(cutter),
            false => self.cutter = Some(cutter),
        }
    }

    /// Returns how many bytes the states of the spans that have been started take in memory, and on disk.
    fn bytes_of_states(&self) -> [usize; 2] {
        let states = || self.started.iter().map(|it| &it.0.state);
        [false, true]
            .map(|is_so| states().filter(|it| it.is_on_disk() == is_so).map(PackedState::len).sum())
    }

    /// Keeps the state of the next span. It goes to disk if other machines would otherwise have to wait for room in memory.
    fn keep(&self, state: Vec<u8>) -> PackedState {
        let [in_memory, on_disk] = self.bytes_of_states();
        let fits = in_memory + self.open.state.len() + state.len() < self.max_bytes_of_states;
        match fits || self.executor.is_none() || self.is_short_of_memory {
            true => Arc::<[u8]>::from(state).into(),
            false => PackedState::on_disk_if_it_fits(state, on_disk),
        }
    }

    /// Frees the fluid model of a run that has lacked memory, if it is at a hand-over.
    fn make_way_for_spans(&mut self) {
        let Start { at, state, .. } = &self.open;
        let may_go = self.is_short_of_memory && !state.is_empty();
        if let Some(cutter) = self.cutter.take_if(|it| may_go && it.fluid.now() == *at) {
            self.put_away = Some(cutter.survey);
        }
    }

    /// Returns the fluid model in this packed `state`.
    fn cutter_at(&self, state: &[u8], survey: Survey) -> Option<Cutter<'a>> {
        let state = State::unpack(state, self.sampler.cores.cores())?;
        let fluid = Fluid::from_state(self.experiment, state).ok()?;
        Some(Cutter { survey, ..Cutter::new(self.experiment, fluid, self.budget) })
    }

    /// Starts the open span, unless an earlier attempt has joined it, and opens the `next`.
    fn start_span(&mut self, Cutter { fluid, plan, survey, .. }: &Cutter<'a>, next: Option<Start>) {
        let (from, overlap) = (self.open.at, plan.overlap);
        let work_of_run = self.budget.work_of_window(self.budget.transmissions);
        let bounds =
            Some(Bounds { from, next: next.as_ref().map(|it| it.at), overlap, work_of_run });
        let start = std::mem::replace(&mut self.open, next.unwrap_or_default());
        if self.joined.0.last().is_some_and(|it| it.window.span.from >= from) {
            return;
        }
        let span = Span { from, until: fluid.now() };
        let (window, transmissions) =
            (Window { span, purpose: PURPOSE.to_owned() }, survey.transmissions_in(span));
        self.sampler.add(WindowTask {
            start: start.state.clone(),
            window: window.clone(),
            required_tags: Vec::new(),
            cost: self.budget.work_of_window(transmissions),
            share: 1.0,
            bounds,
        });
        self.started.push_back((start, window, transmissions));
    }

    fn end_fluid_model(&mut self, Cutter { fluid, survey, .. }: Cutter<'a>) {
        if fluid.progress().busy_hosts > 0 {
            self.stop = Some(Stop::Diverged);
        }
        if let Some(meter) = &mut self.exposure {
            meter.add(&fluid.pending_records(), Some(&fluid), self.loads);
        }
        let (observed, end, mut totals) = (fluid.observations(), fluid.now(), Vec::new());
        fluid.finish(&mut totals);
        self.usage = Some((Usage::of(observed, &totals, end, &self.experiment.fabric), survey));
        self.sampler.end_pass();
    }

    /// Appends the records of the first span that has not been joined, and returns whether it had ended.
    fn join_next(&mut self, records: &mut Vec<Record>) -> bool {
        let (samples, first) = (&mut self.sampler.samples, self.started.front());
        let place =
            first.and_then(|(_, window, _)| samples.iter().position(|it| it.window == *window));
        let Some(mut sample) = place.map(|it| samples.swap_remove(it)) else { return false };
        let (start, _, transmissions) = self.started.pop_front().expect("it has been found");
        let output = match sample.packets.of_span.take() {
            Some(Outcome::Output { packed, .. }) => Output::unpack(&packed),
            _ => None,
        };
        match output {
            Some(output) => self.stitcher.add(output, start.at, &self.experiment.fabric, records),
            None => self.stop = Some(Stop::Diverged),
        }
        self.joined.0.push(sample);
        self.joined.1 += transmissions;
        if let Ok(state) = start.state.bytes()
            && !state.is_empty()
        {
            self.restart = Start { at: start.at, state, exposure: start.exposure };
        }
        true
    }

    /// Drops the states that no span needs any more, and returns whether there is room for another.
    fn has_room(&mut self) -> bool {
        for (start, window, _) in self.started.iter_mut().skip(1) {
            if self.sampler.sample_of(window).is_some() {
                start.state = PackedState::default();
            }
        }
        let held = self.started.iter().filter(|it| !it.0.state.is_empty());
        let spans = if self.is_short_of_memory { held.count() } else { self.sampler.backlog() };
        spans < FEW_SPANS && self.bytes_of_states()[0] < self.max_bytes_of_states
    }

    /// Returns what gives the share of the run that is done, with the parts of the spans under way, until the pass goes on.
    fn done(&self) -> impl Fn(&Sampler<'_, '_>) -> f64 + use<'a> {
        let Self { budget, executor, .. } = *self;
        let cost = |transmissions| budget.work_of_window(transmissions);
        let started: f64 = self.started.iter().map(|it| cost(it.2)).sum();
        let joined = cost(self.joined.1) + cost(0.0) * (self.joined.0.len() as f64 - 1.0);
        let all = self.usage.as_ref().map_or(budget.transmissions, |it| it.1.transmissions());
        let cut = self.joined.1 + self.started.iter().map(|it| it.2).sum::<f64>();
        let [joined, started, uncut] =
            [joined, started, cost((all - cut).max(0.0)) - cost(0.0)].map(seconds_of_window);
        move |sampler| {
            let elsewhere = seconds_of_window(executor.map_or(0.0, |it| it.cost_done()));
            let done = joined + started - sampler.seconds().left + elsewhere;
            (done / (joined + started + uncut).max(f64::MIN_POSITIVE)).clamp(0.0, 1.0)
        }
    }

    /// Adds what the spans have shown to the `summary` of a run that has finished.
    pub fn complete(&mut self, mut summary: Summary) -> Summary {
        let (samples, seams) = (&self.joined.0, std::mem::take(&mut self.stitcher.seams));
        let (usage, survey) = self.usage.as_mut().expect("the fluid model has ended");
        usage.longest_pause = Duration::from_nanos(summary.pause.longest_ns);
        let evidence = Evidence {
            experiment: self.experiment,
            usage,
            meter: self.exposure.as_ref(),
            waiting: &BTreeMap::new(),
            survey: Some(survey),
            samples: &Vec::from_iter(samples),
            seams: &seams,
        };
        let estimation = gaps::find(&evidence);
        let mut broken_promises = BTreeMap::<u8, BTreeSet<String>>::new();
        for (promise, way) in samples.iter().flat_map(|it| &it.packets.broken_promises) {
            broken_promises.entry(*promise).or_default().insert(way.clone());
        }
        let listed = |Sample { window, packets, .. }: &Sample| SampledWindow {
            from_ns: window.span.from.as_nanos(),
            until_ns: window.span.until.as_nanos(),
            purpose: window.purpose.clone(),
            link_transmissions: packets.transmissions,
        };
        let sampling = Sampling {
            coverage: 1.0,
            windows: samples.iter().map(listed).collect(),
            broken_promises: broken_promises.into_iter().collect(),
            seams,
            late_ns: self.stitcher.late_ns(),
            ..Sampling::default()
        };
        // Each span has checked its own deliveries. The recorder has seen only their totals.
        summary.condensed.iter_mut().for_each(|it| it.violations.clear());
        let hashed = postcard::to_stdvec(&(&summary.digest, &sampling)).expect("it is plain data");
        Summary {
            digest: Some(blake3::hash(&hashed).to_string()),
            sampling: Some(Box::new(sampling)),
            estimation: Some(Box::new(estimation)),
            ..summary
        }
    }
}

impl NetworkModel for SpanPass<'_, '_> {
    fn advance(&mut self, records: &mut Vec<Record>) -> bool {
        if !self.is_short_of_memory || self.cutter.is_none() {
            self.sampler.poll();
        }
        let mut has_more = true;
        let has_diverged = |it: &Sample| it.packets.of_span == Some(Outcome::Diverged);
        if let Some(error) = self.sampler.failure.take() {
            self.stop = Some(Stop::Failed(error));
        } else if self.sampler.samples.iter().any(has_diverged) {
            self.stop = Some(Stop::Diverged);
        } else if self.join_next(records) {
            // The recorder takes one span at a time.
        } else if self.has_room()
            && let Some(cutter) = self.cutter.take()
        {
            self.go_ahead(cutter);
        } else if let Some(survey) = self.put_away.take_if(|_| self.started.is_empty()) {
            let state = self.open.state.bytes().expect("such a run keeps its states in memory");
            self.cutter = Some(self.cutter_at(&state, survey).expect("it packed this"));
        } else if self.started.is_empty() {
            has_more = self.stitcher.replay_jobs(&self.experiment.fabric, records);
        } else {
            self.make_way_for_spans();
            let (done, control, highest) = (self.done(), self.control, &self.highest);
            let backlog = self.sampler.backlog();
            self.sampler.wait_for_one_with(&|sampler| {
                highest.update(|it| it.max(done(sampler)));
                (control.on_progress)(highest.get());
                // Other machines take spans without the end of any, and must not run out of them.
                !sampler.has_executor() || sampler.backlog() >= backlog
            });
        }
        if self.now() >= self.experiment.fabric.settings.stop_time() {
            self.stop = Some(Stop::Diverged);
        }
        has_more && self.stop.is_none()
    }

    fn keeps_time_order(&self) -> bool {
        false
    }

    fn now(&self) -> Time {
        self.stitcher.now
    }

    fn progress(&self) -> ProgressCounters {
        ProgressCounters { transmissions: self.stitcher.transmissions, ..Default::default() }
    }

    fn share_done(&self) -> f64 {
        self.highest.update(|it| it.max(self.done()(&self.sampler)));
        self.highest.get()
    }

    fn save(&self) -> Vec<u8> {
        let Start { at, state, exposure } = &self.restart;
        let survey = self.cutter.as_ref().map(|it| &it.survey).or(self.put_away.as_ref());
        let survey = survey.or(self.usage.as_ref().map(|it| &it.1)).expect("one of them has it");
        let start = (at, Bytes::new(state), Bytes::new(exposure));
        postcard::to_stdvec(&(start, survey, &self.joined, &self.sampler.samples, &self.stitcher))
            .expect("it is plain data")
    }

    fn is_about_to_shrink(&self) -> bool {
        false
    }

    fn has_got_on(&self) -> bool {
        self.joined.0.len() + self.sampler.samples.len() > self.restored
    }

    fn restore(&mut self, saved: &[u8]) -> bool {
        let Ok(((at, state, exposure), mut survey, joined, samples, stitcher)) =
            postcard::from_bytes::<Saved<'_>>(saved)
        else {
            return false;
        };
        if !state.is_empty() {
            survey.slots.retain(|it| it.span.until <= at);
            let cutter = self.cutter_at(state, survey);
            let Some((cutter, found)) = cutter.zip(postcard::from_bytes(exposure).ok()) else {
                return false;
            };
            if let (Some(meter), Some(found)) = (&mut self.exposure, found) {
                meter.exposure = found;
            }
            self.cutter = Some(cutter);
        }
        self.restart = Start { at, state: state.into(), exposure: exposure.to_vec() };
        self.open =
            Start { at, state: self.restart.state.clone().into(), exposure: exposure.to_vec() };
        (self.joined, self.stitcher) = (joined, stitcher);
        self.sampler.restore(samples);
        self.restored = self.joined.0.len() + self.sampler.samples.len();
        true
    }

    fn finish(&mut self, records: &mut Vec<Record>) {
        records.extend(std::mem::take(&mut self.stitcher.counters).into_records(self.now()));
    }
}
