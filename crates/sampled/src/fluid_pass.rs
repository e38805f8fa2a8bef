//! The fluid model's pass over a whole run, in the form in which the engine records it.

use std::time::Instant;

use fabric_engine::{LentCores, MemoryNeeds, NetworkModel};
use fabric_fluid::{Fluid, State};
use fabric_measure::{Loads, Metric, Requirement};
use fabric_model::record::{Event, Record};
use fabric_model::units::{Duration, Time};
use fabric_model::{Census, Experiment, ProgressCounters};
use fabric_records::{LoadKind, Summary};

use crate::Error;
use crate::budget::Budget;
use crate::cost::seconds_of_windows;
use crate::early::EarlyWindows;
use crate::effort::{PassEffort, Spent};
use crate::gaps::{Exposure, ExposureMeter, Usage};
use crate::restart_points::RestartPoints;
use crate::sample::{Sample, Window};
use crate::sampler::Sampler;
use crate::share_done::ShareDone;
use crate::span::Span;
use crate::survey::{MAX_TAGS, Survey};
use crate::task::WindowTask;
use crate::waits::Waits;
use crate::work_left::{Taken, WorkLeft};

/// The model is advanced by slots, which are the resolution of the survey. Each takes a barrier of all threads,
/// so they are short only until [`SHORT_SLOTS_UNTIL`], within which a small run has ended.
const SHORT_SLOT: Duration = Duration::from_micros(100);
const LONG_SLOT: Duration = Duration::from_micros(500);
const SHORT_SLOTS_UNTIL: Duration = Duration::from_millis(50);

const NOT_FINISHED: &str = "nothing follows the end of a run";

/// What a sampled run notes during the pass.
pub(crate) struct Notes {
    pub budget: Budget,
    pub required_tags: Vec<String>,
    pub survey: Survey,
    pub restart_points: RestartPoints,
    pub early: EarlyWindows,
}

impl Notes {
    pub fn new(
        experiment: &Experiment,
        requirements: &[Requirement],
        summary: &Summary,
        budget: Budget,
    ) -> Self {
        let required_tags = Vec::from_iter(requirements.iter().filter_map(|it| it.load.clone()));
        let required = summary.loads.iter().filter(|load| required_tags.contains(&load.tag));
        let of_jobs = Vec::from_iter(required.flat_map(|load| match &load.kind {
            LoadKind::Job { tags, .. } => &tags[..],
            _ => &[],
        }));
        let is_about_any_load = |it: &Requirement| {
            use Metric::{Deadlocks, Drops, Overflow, Undelivered};
            it.load.is_none() && !matches!(it.metric, Overflow | Drops | Deadlocks | Undelivered)
        };
        let all_decide = required_tags.is_empty() || requirements.iter().any(is_about_any_load);
        let decisive = (0..MAX_TAGS)
            .zip(&experiment.tags)
            .filter(|(_, tag)| all_decide || required_tags.contains(tag) || of_jobs.contains(tag));
        let decisive = Vec::from_iter(decisive.map(|(id, _)| id));
        let early = EarlyWindows::new(experiment, &decisive, budget);
        let (survey, restart_points) = Default::default();
        Self { budget, required_tags, survey, restart_points, early }
    }

    /// Gives the `sampler` the early windows that have ended by `now`.
    fn start_early_windows(&mut self, now: Time, sampler: &mut Sampler<'_, '_>) {
        let known = self.early.windows.len();
        self.early.close(&self.survey, now);
        self.early.windows[known..].iter().for_each(|it| sampler.add(self.task(it)));
    }

    /// In a run that cannot look back, keeps only the restart points of the windows that have no sample yet. It
    /// waits for windows to end while those points leave no room for another.
    fn release_points(&mut self, now: Time, sampler: &mut Sampler<'_, '_>) {
        let next = self.early.next_start().map(|from| [from, now]);
        loop {
            let starts = sampler.unfinished().chain(next.into_iter().flatten());
            self.restart_points.keep_for(starts);
            if !self.restart_points.is_nearly_full() || !sampler.wait_for_one() {
                return;
            }
        }
    }

    /// Returns the task for a `window` that the pass has left behind.
    pub fn task(&self, window: &Window) -> WindowTask {
        let transmissions = self.survey.transmissions_in(window.span);
        let share = self.early.share_to_keep(window.span, &self.survey);
        WindowTask {
            share,
            bounds: None,
            start: self.restart_points.last_until(window.span.from).into(),
            window: window.clone(),
            required_tags: self.required_tags.clone(),
            cost: self.budget.work_of_window(transmissions * share.sqrt()),
        }
    }
}

pub(crate) struct FluidPass<'scope, 'a> {
    experiment: &'a Experiment,
    loads: &'a Loads<'a>,
    /// It is `None` once the run has ended.
    fluid: Option<Fluid<'a>>,
    /// It is known once the run has ended.
    pub usage: Option<Usage>,
    pub notes: Option<Notes>,
    pub waits: Option<Waits>,
    pub exposure: Option<ExposureMeter<'a>>,
    pub effort: PassEffort,
    pub share: ShareDone,
    pub work_left: WorkLeft,
    /// It has the pass's cores.
    pub sampler: Sampler<'scope, 'a>,
}

/// A checkpoint. The restart points come first, so that their blobs are those of the checkpoint before.
type Saved<'a> = (
    Option<(RestartPoints, Survey, EarlyWindows)>,
    Vec<Sample>,
    Option<Waits>,
    Option<Exposure>,
    (Spent, Taken),
    &'a [u8],
);

impl<'scope, 'a> FluidPass<'scope, 'a> {
    pub fn new(
        experiment: &'a Experiment,
        sampler: Sampler<'scope, 'a>,
        loads: &'a Loads<'a>,
        mut notes: Option<Notes>,
    ) -> Result<Self, Error> {
        let fluid = Fluid::new(experiment)?;
        if let Some(notes) = &mut notes {
            notes.survey.step = fluid.step();
            if !notes.budget.can_look_back && sampler.has_room_elsewhere() {
                notes.restart_points.make_room_for_helpers(MemoryNeeds::available());
            }
        }
        let effort = PassEffort::of(experiment, &Census::of(experiment));
        let (budget, cores) = (notes.as_ref().map(|it| it.budget), sampler.cores.cores());
        Ok(Self {
            experiment,
            loads,
            waits: Waits::of(experiment),
            exposure: ExposureMeter::of(experiment),
            share: ShareDone::new(&effort, budget, cores, sampler.has_executor()),
            work_left: WorkLeft::new(effort.seconds(), budget.map_or(0.0, seconds_of_windows)),
            effort,
            fluid: Some(fluid),
            usage: None,
            notes,
            sampler,
        })
    }

    fn note(&mut self, records: &[Record]) {
        self.effort.add_records(records);
        if let Some(notes) = &mut self.notes {
            notes.survey.add_records(records, self.loads, &self.experiment.fabric.topology);
        }
        if let Some(waits) = &mut self.waits {
            waits.add_records(records, self.loads, self.experiment);
        }
        if let Some((meter, fluid)) = self.exposure.as_mut().zip(self.fluid.as_ref()) {
            meter.add(records, Some(fluid), self.loads);
        }
    }

    fn fluid(&self) -> &Fluid<'a> {
        self.fluid.as_ref().expect(NOT_FINISHED)
    }
}

impl NetworkModel for FluidPass<'_, '_> {
    fn advance(&mut self, records: &mut Vec<Record>) -> bool {
        let fluid = self.fluid.as_mut().expect(NOT_FINISHED);
        if fluid.is_idle() {
            return false;
        }
        let stop_time = self.experiment.fabric.settings.stop_time();
        let from = fluid.next_event().min(stop_time - Duration::from_picos(1)).max(fluid.now());
        let slot = if from.elapsed() < SHORT_SLOTS_UNTIL { SHORT_SLOT } else { LONG_SLOT };
        let until = from.next_multiple(slot).min(stop_time);
        if let Some(notes) = self.notes.as_mut().filter(|it| !it.budget.can_look_back) {
            notes.release_points(fluid.now(), &mut self.sampler);
        }
        self.sampler.poll();
        let threads = self.sampler.cores.cores();
        self.effort.add_pauses(fluid.paused_queues(), until - from);
        let Some(notes) = &mut self.notes else {
            fluid.advance(until, threads, records);
            self.note(records);
            return !self.fluid().is_idle();
        };
        let Notes { budget, survey, restart_points, early, .. } = notes;
        if early.open(survey, fluid, until, self.experiment) {
            restart_points.take(fluid, threads);
        } else if budget.can_look_back {
            restart_points.offer(fluid, threads);
        }
        let began = Instant::now();
        let signals = fluid.advance(until, threads, records);
        restart_points.work_since += began.elapsed().as_secs_f64() * threads as f64;
        survey.add_slot(Span { from, until: fluid.now() }, signals);
        notes.start_early_windows(fluid.now(), &mut self.sampler);
        self.note(records);
        !self.fluid().is_idle()
    }

    fn cores_to_lend(&self) -> Option<(usize, LentCores)> {
        Some((self.sampler.cores.held().max(1), self.fluid().lent_cores()))
    }

    fn now(&self) -> Time {
        self.fluid().now()
    }

    fn progress(&self) -> ProgressCounters {
        self.fluid().progress()
    }

    fn has_timed_steps(&self) -> bool {
        self.fluid().has_timed_steps()
    }

    fn share_done(&self) -> f64 {
        let done = self.effort.share_done(self.progress());
        self.sampler.cores.set_progress(done);
        let windows = self.sampler.seconds();
        let packets = windows.left + self.share.unchosen(done, windows);
        let left = self.work_left.seconds(done, packets, self.sampler.taken());
        self.sampler.cores.set_core_seconds_left(left);
        self.share.during_pass(done, windows)
    }

    fn save(&self) -> Vec<u8> {
        let noted = self.notes.as_ref().map(|notes| {
            let Notes { restart_points: points, survey, early, budget, .. } = notes;
            (if budget.can_look_back { points.thinned() } else { points.clone() }, survey, early)
        });
        let state = self.fluid().state().pack(self.sampler.cores.cores());
        fabric_engine::to_exact_vec(&(
            noted,
            &self.sampler.samples,
            &self.waits,
            self.exposure.as_ref().map(|it| &it.exposure),
            (&self.effort.spent, self.work_left.taken(self.sampler.taken())),
            serde_bytes::Bytes::new(&state),
        ))
        .expect("a state is plain data")
    }

    fn is_about_to_shrink(&self) -> bool {
        // Such a run holds a point only until its window has ended.
        self.notes
            .as_ref()
            .is_some_and(|it| !it.budget.can_look_back && it.restart_points.are_many_to_save())
    }

    fn is_saved_at_end(&self) -> bool {
        // A run with an executor takes turns with others, and every turn would repeat the end of its pass.
        self.sampler.has_executor() && !self.is_about_to_shrink()
    }

    fn restore(&mut self, saved: &[u8]) -> bool {
        let Ok((noted, samples, waits, exposure, effort, state)) =
            postcard::from_bytes::<Saved<'_>>(saved)
        else {
            return false;
        };
        let Some(state) = State::unpack(state, self.sampler.cores.cores()) else { return false };
        let Ok(fluid) = Fluid::from_state(self.experiment, state) else { return false };
        (self.fluid, self.waits) = (Some(fluid), waits);
        if let Some((meter, exposure)) = self.exposure.as_mut().zip(exposure) {
            meter.exposure = exposure;
        }
        (self.effort.spent, self.work_left.earlier) = effort;
        self.sampler.restore(samples);
        if let Some((notes, (restart_points, survey, early))) = self.notes.as_mut().zip(noted) {
            notes.restart_points.restore(restart_points);
            notes.survey = survey;
            notes.early = early;
            notes.early.windows.iter().for_each(|it| self.sampler.add(notes.task(it)));
        }
        true
    }

    fn finish(&mut self, records: &mut Vec<Record>) {
        self.sampler.cores.limit_to(1);
        if let Some(notes) = &mut self.notes {
            notes.start_early_windows(Time::NEVER, &mut self.sampler);
            if !notes.budget.can_look_back {
                // No further window will be chosen, and each task holds its own point until it ends.
                notes.restart_points = RestartPoints::default();
            }
            self.sampler.poll();
        }
        let (fluid, first_total) = (self.fluid.take().expect(NOT_FINISHED), records.len());
        let (observed, end) = (fluid.observations(), fluid.now());
        if let Some(meter) = &mut self.exposure {
            meter.add(&fluid.pending_records(), Some(&fluid), self.loads);
        }
        fluid.finish(records);
        if let Some(meter) = &mut self.exposure {
            let unfinished =
                records[first_total..].iter().filter(|it| matches!(it.event, Event::Ended { .. }));
            meter.add(unfinished, None, self.loads);
        }
        self.usage =
            Some(Usage::of(observed, &records[first_total..], end, &self.experiment.fabric));
        // The totals of each QP's last slices come only now.
        self.note(records);
    }
}
