//! Runs the chosen windows side by side, each under both engines from the same state.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use fabric_fluid::Fluid;
use fabric_measure::Requirement;
use fabric_model::record::Record;
use fabric_model::units::{Duration, Time};
use fabric_model::{Census, Experiment};
use itertools::Itertools;

use crate::Error;
use crate::cores::{Cores, Lease};
use crate::fluid_pass::Notes;
use crate::progress::ProgressMeter;
use crate::sample::{Sample, Window};
use crate::saved_samples::SavedSamples;
use crate::span::Span;
use crate::window::{WindowExecutor, WindowTask, after_warm_up};

/// The fluid model's records are taken, and a cancellation is noticed, after so much simulated time.
const REPLAY_STRIDE: Duration = Duration::from_millis(1);

pub(crate) struct Sampler<'a> {
    pub experiment: &'a Experiment,
    pub requirements: &'a [Requirement],
    pub notes: &'a Notes<'a>,
    pub cores: &'a Cores,
    pub executor: Option<&'a dyn WindowExecutor>,
    pub saved: &'a SavedSamples<'a>,
    pub should_stop: &'a AtomicBool,
}

/// Fluid models that have reached the end of one window, and can go on to a later one.
type IdleModels<'a> = Mutex<Vec<Fluid<'a>>>;

impl<'a> Sampler<'a> {
    /// Returns a sample of each of the `windows`, in no particular order. `on_progress` gets the share of them
    /// that has begun.
    pub fn sample(
        &self,
        windows: Vec<Window>,
        on_progress: impl Fn(f64),
    ) -> Result<Vec<Sample>, Error> {
        let cost = |window: &Window| self.notes.survey.transmissions_in(window.span) + 1.0;
        let (saved, windows): (Vec<_>, Vec<_>) =
            windows.into_iter().map(|it| self.saved.get(&it).ok_or(it)).partition_result();
        let all: f64 = windows.iter().map(cost).sum();
        let max_threads = fabric_engine::useful_threads(&self.experiment.fabric.topology);
        // Each window holds a whole fabric, so a large one shares its memory among several cores.
        let needs = fabric_engine::MemoryNeeds::of(self.experiment, &Census::of(self.experiment));
        let (idle, has_failed) = (&IdleModels::default(), &AtomicBool::new(false));
        std::thread::scope(|scope| {
            let (mut threads, mut begun) = (Vec::new(), 0.0);
            for (window, has_successor) in self.in_order_of_start(windows, all) {
                // A window that is more than one core's share of all would otherwise end last by far.
                let share = (cost(&window) / all * self.cores.count() as f64).ceil() as usize;
                let wanted = if self.executor.is_some() { 1 } else { share.min(max_threads) };
                let lease = self.cores.lease(wanted.max(needs.cores_per_window()));
                if has_failed.load(Ordering::Relaxed) {
                    break;
                }
                on_progress(begun / all);
                begun += cost(&window);
                let work = move || {
                    let sample = self.sample_one(window, has_successor, lease, idle);
                    sample
                        .inspect(|it| self.saved.add(it))
                        .inspect_err(|_| has_failed.store(true, Ordering::Relaxed))
                };
                let spawned = std::thread::Builder::new().spawn_scoped(scope, work);
                threads.push(spawned.map_err(fabric_engine::Error::no_thread)?);
            }
            let join = |thread: std::thread::ScopedJoinHandle<'_, _>| {
                thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
            };
            threads.into_iter().map(join).chain(saved.into_iter().map(Ok)).collect()
        })
    }

    /// Puts the largest windows first. The others take turns among the restart points, so that each can go on
    /// with the fluid model that the one before it has left. Says of each whether a later one will do so.
    fn in_order_of_start(&self, mut windows: Vec<Window>, all: f64) -> Vec<(Window, bool)> {
        let Notes { survey, restart_points, .. } = self.notes;
        let large = all / (4 * self.cores.count()) as f64;
        let cost = |window: &Window| survey.transmissions_in(window.span);
        let mut first = Vec::from_iter(windows.extract_if(.., |it| cost(it) > large));
        first.sort_by(|a, b| cost(b).total_cmp(&cost(a)));
        windows.sort_by_key(|window| window.span);
        let point = |window: &Window| restart_points.count_until(window.span.from);
        let turns = windows.chunk_by(|a, b| point(a) == point(b)).flat_map(|group| {
            group.iter().enumerate().map(|(turn, it)| (turn, (it.clone(), turn + 1 < group.len())))
        });
        let rest = turns.sorted_by_key(|&(turn, _)| turn).map(|(_, it)| it);
        first.into_iter().map(|window| (window, false)).chain(rest).collect()
    }

    fn sample_one(
        &self,
        window: Window,
        has_successor: bool,
        lease: Lease<'_>,
        idle: &IdleModels<'a>,
    ) -> Result<Sample, Error> {
        let Span { from, until } = window.span;
        let mut fluid = self.model_before(from, idle)?;
        self.advance(&mut fluid, from, lease.count, |_| {})?;
        let mut task = WindowTask::new(&fluid.snapshot(), until, self.requirements);
        let fabric = &self.experiment.fabric;
        self.advance(&mut fluid, after_warm_up(window.span, fabric).from, lease.count, |_| {})?;
        let mut meter = ProgressMeter::new(self.notes.loads, &fabric.topology, &fluid.snapshot());
        meter.discount(&fluid.pending_records());
        self.advance(&mut fluid, until, lease.count, |records| meter.add(records))?;
        meter.add(&fluid.pending_records());
        task.ranks_under_way = meter.ranks_under_way();
        let progress = meter.finish(&fluid.snapshot());
        idle.lock().expect("pushing does not panic").extend(has_successor.then_some(fluid));
        let packets = match self.executor {
            Some(executor) => {
                drop(lease);
                executor.run(&task, self.should_stop)?
            }
            None => task.run(self.experiment, lease.count, self.should_stop)?,
        };
        Ok(Sample { window, fluid: progress, packets })
    }

    /// Returns a fluid model that is as near to `time` as there is one, and not beyond it.
    fn model_before(&self, time: Time, idle: &IdleModels<'a>) -> Result<Fluid<'a>, Error> {
        let points = &self.notes.restart_points;
        let mut idle = idle.lock().expect("nothing panics while it is locked");
        let is_near = |now| now <= time && points.count_until(now) == points.count_until(time);
        let near = idle.iter().map(Fluid::now).enumerate().filter(|&(_, now)| is_near(now));
        if let Some((index, _)) = near.max_by_key(|&(_, now)| now) {
            return Ok(idle.swap_remove(index));
        }
        drop(idle);
        points.last_until(time, self.experiment)
    }

    fn advance(
        &self,
        fluid: &mut Fluid<'_>,
        until: Time,
        threads: usize,
        mut on_records: impl FnMut(&[Record]),
    ) -> Result<(), Error> {
        let mut records = Vec::new();
        while fluid.now() < until && !fluid.is_idle() {
            if self.should_stop.load(Ordering::Relaxed) {
                return Err(fabric_engine::Error::StoppedInWindow.into());
            }
            let next = fluid.next_event().max(fluid.now()).next_multiple(REPLAY_STRIDE);
            fluid.advance(next.min(until), threads, &mut records);
            on_records(&records);
            records.clear();
        }
        Ok(())
    }
}
