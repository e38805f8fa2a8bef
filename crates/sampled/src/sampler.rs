//! Runs the chosen windows side by side, and beside the fluid pass.
//!
//! The pass and each window have a share of the command's cores. A window begins as soon as there are a core and memory for it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use fabric_engine::{Checkpoints, CoreShare, MemoryNeeds, Reservation, WindowMemory};
use fabric_model::Experiment;
use fabric_model::units::Time;

use crate::Error;
use crate::cost::seconds_of_window;
use crate::sample::{Sample, Window};
use crate::share_done::WindowSeconds;
use crate::task::{WindowExecutor, WindowTask};
use crate::work_left::Taken;

const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// A window may take minutes, so the progress is reported this often even if none has ended.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

/// What the windows of one run have in common.
pub(crate) struct Means<'a> {
    pub experiment: &'a Experiment,
    pub executor: Option<&'a dyn WindowExecutor>,
    pub checkpoints: Option<Checkpoints<'a>>,
    /// Each window holds a whole fabric, so memory may limit how many are under way.
    pub memory: Option<MemoryNeeds>,
    /// The run's cancellation.
    pub should_stop: &'a AtomicBool,
    /// It is set when nobody waits for the windows any more.
    pub is_over: AtomicBool,
}

/// The windows of one run. Only the run's own thread starts them, between its other work.
pub(crate) struct Sampler<'scope, 'env> {
    scope: &'scope Scope<'scope, 'env>,
    means: &'env Means<'env>,
    /// The cores of the run's own thread, and the most that it can use.
    pub cores: CoreShare,
    useful_cores: usize,
    /// It is `None` if an executor runs the windows.
    memory: Option<WindowMemory>,
    /// The most cores that the pass and the windows have had together.
    pub most_cores: usize,
    /// The seconds of work that the run's own thread has left, while it waits for windows.
    held_up: f64,
    /// The sum of the work of waiting windows and of that, which the running windows were last told of.
    told_behind: f64,
    /// The cost of all the windows that it has been given, with or without a sample.
    given: f64,
    /// What the windows that have ended in this attempt have taken.
    taken: Taken,
    /// The core-seconds of all windows, for which the run's own cores are charged, and until when those have been counted.
    charged: (f64, Instant),
    waiting: Vec<WindowTask>,
    running: Vec<Running<'scope>>,
    /// Those of an earlier attempt at the run too.
    pub samples: Vec<Sample>,
    saved_at: Instant,
    pub failure: Option<Error>,
}

struct Running<'scope> {
    thread: ScopedJoinHandle<'scope, Result<Sample, Error>>,
    /// It has none if an executor runs it.
    cores: Option<CoreShare>,
    cost: f64,
    from: Time,
}

impl<'scope, 'env> Sampler<'scope, 'env> {
    /// Reads the samples that an earlier attempt has saved. This must come before the fluid pass takes a checkpoint.
    pub fn new(
        scope: &'scope Scope<'scope, 'env>,
        means: &'env Means<'env>,
        cores: CoreShare,
    ) -> Self {
        let saved = means.checkpoints.and_then(|checkpoints| {
            postcard::from_bytes(&zstd::decode_all(&checkpoints.read_annex()?[..]).ok()?).ok()
        });
        let useful_cores = fabric_engine::useful_threads(&means.experiment.fabric.topology);
        let most_cores = cores.cores();
        cores.limit_to(useful_cores);
        Self {
            scope,
            means,
            cores,
            useful_cores,
            memory: means.memory.filter(|_| means.executor.is_none()).map(MemoryNeeds::of_windows),
            most_cores,
            held_up: 0.0,
            told_behind: 0.0,
            given: 0.0,
            taken: Taken::default(),
            charged: (0.0, Instant::now()),
            waiting: Vec::new(),
            running: Vec::new(),
            samples: saved.unwrap_or_default(),
            saved_at: Instant::now(),
            failure: None,
        }
    }

    /// Has a window run, unless it has a sample already.
    pub fn add(&mut self, task: WindowTask) {
        self.given += task.cost;
        if self.sample_of(&task.window).is_none() {
            // The largest window goes first. Spans go in order of time, since each is joined only after all before it.
            let is_later = |it: &WindowTask| task.bounds.is_none() && it.cost < task.cost;
            self.waiting.insert(self.waiting.partition_point(is_later), task);
        }
    }

    /// Takes the `samples` of a checkpoint, whose windows need not run again.
    pub fn restore(&mut self, mut samples: Vec<Sample>) {
        samples.retain(|sample| self.sample_of(&sample.window).is_none());
        self.waiting.retain(|task| samples.iter().all(|it| it.window != task.window));
        self.samples.extend(samples);
    }

    pub fn sample_of(&self, window: &Window) -> Option<&Sample> {
        self.samples.iter().find(|sample| sample.window == *window)
    }

    /// Takes the samples of the windows that have ended, and starts what others it can.
    pub fn poll(&mut self) {
        self.collect();
        let (mut begun, pool) = (Vec::new(), self.cores.pool());
        // All have their shares before any begins, so that the first does not take every core.
        while let Some(task) = self.waiting.last().filter(|_| self.failure.is_none()) {
            let means = match &mut self.memory {
                Some(memory) => {
                    // A reservation counts for some time after it is dropped, so none is made without a core.
                    let Some(cores) = pool.try_share(self.useful_cores) else { break };
                    let Some(memory) = memory.try_reserve() else { break };
                    cores.expect(seconds_of_window(task.cost));
                    Some((cores, memory))
                }
                None => None,
            };
            begun.extend(self.waiting.pop().map(|task| (task, means)));
        }
        if let Some(memory) = self.memory.as_mut().filter(|_| self.waiting.is_empty()) {
            memory.stop_waiting();
        }
        let has_changed = !begun.is_empty();
        begun.into_iter().for_each(|(task, means)| self.start(task, means));
        let waiting = self.waiting.iter().map(|it| seconds_of_window(it.cost)).sum::<f64>();
        let behind = (waiting + self.held_up) / self.running.len().max(1) as f64;
        if std::mem::replace(&mut self.told_behind, behind) != behind || has_changed {
            self.shares().for_each(|cores| cores.set_work_behind(behind));
        }
        let held = self.shares().chain([&self.cores]).map(CoreShare::held).sum::<usize>();
        self.most_cores = self.most_cores.max(held.min(self.cores.pool().total()));
    }

    fn collect(&mut self) {
        let held = self.shares().map(CoreShare::held).sum::<usize>();
        let mut core_seconds = self.charged.1.elapsed().as_secs_f64() * held as f64;
        for ended in self.running.extract_if(.., |it| it.thread.is_finished()) {
            // The cores of an executor are not known, so its windows are taken to keep to their plan.
            let planned = seconds_of_window(ended.cost);
            core_seconds += if ended.cores.is_none() { planned } else { 0.0 };
            self.taken.by_windows += ended.cores.as_ref().map_or(planned, CoreShare::core_seconds);
            self.taken.planned_for_windows += planned;
            match ended.thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)) {
                Ok(sample) => self.samples.push(sample),
                Err(error) => _ = self.failure.get_or_insert(error),
            }
        }
        self.charged = (self.charged.0 + core_seconds, Instant::now());
        self.cores.charge(core_seconds);
    }

    fn shares(&self) -> impl Iterator<Item = &CoreShare> {
        self.running.iter().filter_map(|it| it.cores.as_ref())
    }

    fn start(&mut self, task: WindowTask, means: Option<(CoreShare, Reservation)>) {
        let Means { experiment, executor, is_over, .. } = self.means;
        let (cost, from) = (task.cost, task.window.span.from);
        let cores = means.as_ref().map(|(cores, _)| cores.clone());
        let work = move || match means {
            Some((cores, _memory)) => {
                let sample = task.run_on(experiment, &cores, is_over);
                cores.limit_to(0);
                sample
            }
            None => {
                executor.expect("a window has cores or an executor").run(&task, experiment, is_over)
            }
        };
        match std::thread::Builder::new().spawn_scoped(self.scope, work) {
            Ok(thread) => self.running.push(Running { thread, cores, cost, from }),
            Err(error) => self.failure = Some(fabric_engine::Error::no_thread(error).into()),
        }
    }

    fn has_windows_left(&self) -> bool {
        !self.running.is_empty() || !(self.waiting.is_empty() || self.failure.is_some())
    }

    fn cost_left(&self) -> f64 {
        let left =
            |it: &Running<'_>| it.cost * (1.0 - it.cores.as_ref().map_or(0.0, CoreShare::progress));
        self.waiting.iter().map(|it| it.cost).chain(self.running.iter().map(left)).sum()
    }

    /// Returns what one core would take for the windows that it has been given.
    pub fn seconds(&self) -> WindowSeconds {
        let [given, left] = [self.given, self.cost_left()].map(seconds_of_window);
        WindowSeconds { given, left }
    }

    /// Returns what this attempt has taken.
    pub fn taken(&self) -> Taken {
        Taken { by_pass: self.cores.core_seconds() - self.charged.0, ..self.taken }
    }

    /// Returns whether the windows run elsewhere than on the cores of the pass.
    pub fn has_executor(&self) -> bool {
        self.means.executor.is_some()
    }

    /// Returns whether they do, and no earlier try at the run has lacked memory.
    pub fn has_room_elsewhere(&self) -> bool {
        self.means.executor.is_some_and(|it| !it.is_short_of_memory())
    }

    /// Returns how many windows wait for a core or for memory.
    pub fn backlog(&self) -> usize {
        self.waiting.len() + self.means.executor.map_or(0, |it| it.backlog())
    }

    /// Returns when each window begins that has no sample yet.
    pub fn unfinished(&self) -> impl Iterator<Item = Time> {
        let waiting = self.waiting.iter().map(|it| it.window.span.from);
        waiting.chain(self.running.iter().map(|it| it.from))
    }

    /// Lends the windows the cores of the pass, until one has ended and a core is free. Returns false if none will.
    pub fn wait_for_one(&mut self) -> bool {
        self.wait_for_one_with(&|_| true)
    }

    /// Does as [`Self::wait_for_one`], and calls `on_wait` about once a second meanwhile. The wait ends if that returns false.
    pub fn wait_for_one_with(&mut self, on_wait: &dyn Fn(&Self) -> bool) -> bool {
        let executor = self.means.executor.inspect(|it| it.set_pass_waiting(true));
        let has_ended = self.lend_cores(on_wait);
        if let Some(executor) = executor {
            executor.set_pass_waiting(false);
        }
        has_ended
    }

    fn lend_cores(&mut self, on_wait: &dyn Fn(&Self) -> bool) -> bool {
        let (samples, mut reported_at) = (self.samples.len(), Instant::now());
        self.cores.limit_to(0);
        self.held_up = self.cores.seconds_left();
        while self.has_windows_left() && !self.means.should_stop.load(Ordering::Relaxed) {
            self.collect();
            if self.samples.len() == samples {
                self.poll();
            } else if self.cores.try_resume(self.useful_cores) {
                break;
            }
            if reported_at.elapsed() >= PROGRESS_INTERVAL {
                if !on_wait(self) {
                    break;
                }
                reported_at = Instant::now();
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        self.cores.limit_to(self.useful_cores);
        self.held_up = 0.0;
        self.samples.len() > samples
    }

    /// Leaves the run's own thread one core, on which it chooses and combines windows.
    pub fn end_pass(&mut self) {
        self.cores.limit_to(1);
        if let Some(executor) = self.means.executor {
            executor.pass_has_ended();
        }
    }

    /// Waits until every window has a sample. From time to time, `on_progress` gets the share of them that is done.
    pub fn wait(&mut self, on_progress: &dyn Fn(&Self, f64)) -> Result<(), Error> {
        self.cores.limit_to(0);
        let waited = self.wait_without_cores(on_progress);
        self.cores.limit_to(1);
        waited
    }

    fn wait_without_cores(&mut self, on_progress: &dyn Fn(&Self, f64)) -> Result<(), Error> {
        let (all, mut saved) = (self.cost_left(), 0);
        let mut reported_at = Instant::now();
        loop {
            self.poll();
            if self.samples.len() > saved || reported_at.elapsed() >= PROGRESS_INTERVAL {
                on_progress(self, 1.0 - self.cost_left() / all.max(1.0));
                reported_at = Instant::now();
            }
            if self.samples.len() > saved {
                self.save(false);
                saved = self.samples.len();
            }
            if self.means.should_stop.load(Ordering::Relaxed) {
                self.save(true);
                return Err(fabric_engine::Error::StoppedInWindow.into());
            }
            if let Some(error) = self.failure.take() {
                return Err(error);
            }
            if !self.has_windows_left() {
                return Ok(());
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Keeps the samples beside the run's checkpoints, if that `is_urgent` or is due.
    fn save(&mut self, is_urgent: bool) {
        let Some(checkpoints) = self.means.checkpoints else { return };
        let interval = checkpoints.interval.unwrap_or(checkpoints.store.min_interval());
        if is_urgent || self.saved_at.elapsed() >= interval {
            let bytes = postcard::to_stdvec(&self.samples).expect("samples are plain data");
            // If this fails, only time is lost, and only after a crash.
            _ = zstd::encode_all(&bytes[..], 1).and_then(|it| checkpoints.write_annex(&it));
            self.saved_at = Instant::now();
        }
    }
}

impl Drop for Sampler<'_, '_> {
    fn drop(&mut self) {
        self.means.is_over.store(true, Ordering::Relaxed);
        self.means.executor.inspect(|it| it.windows_have_ended());
    }
}

#[cfg(test)]
mod tests {
    use fabric_engine::SpareCores;
    use fabric_scenario::{Request, Scenario};

    use super::*;
    use crate::budget::Budget;
    use crate::full_coverage::Bounds;
    use crate::span::Span;

    /// Gives `test` a sampler whose run has the only core.
    fn without_a_core(test: impl FnOnce(&mut Sampler<'_, '_>)) {
        let text = "engine = 'sampled'\ncoverage = '10%'\ntopology = { kind = 'star', hosts = 4 }\ntraining = [{ ranks = 4, bytes = '64MiB' }]";
        let request = Request { text: Some(text.to_owned()), ..Request::default() };
        let experiment = &Scenario::load(&request).unwrap().build("dcqcn", 1).unwrap();
        let memory = Budget::of(experiment).map(|it| it.memory);
        let (should_stop, is_over) = (&false.into(), false.into());
        let means =
            &Means { experiment, executor: None, checkpoints: None, memory, should_stop, is_over };
        std::thread::scope(|scope| {
            test(&mut Sampler::new(scope, means, SpareCores::default().share(1, 1)))
        });
    }

    fn task(from_ns: u64, cost: f64, bounds: Option<Bounds>) -> WindowTask {
        let window = Window { span: Span::of_nanos(from_ns, from_ns + 1), purpose: String::new() };
        WindowTask {
            start: Default::default(),
            window,
            required_tags: Vec::new(),
            cost,
            share: 1.0,
            bounds,
        }
    }

    #[test]
    fn spans_begin_in_order_of_time_and_windows_with_the_largest() {
        for (bounds, order) in [(Some(Bounds::default()), [0, 1, 2]), (None, [1, 2, 0])] {
            without_a_core(|sampler| {
                (0..)
                    .zip([1.0, 9.0, 5.0])
                    .for_each(|(from, cost)| sampler.add(task(from, cost, bounds)));
                assert!(
                    sampler.waiting.iter().rev().map(|it| it.window.span.from.as_nanos()).eq(order)
                );
            });
        }
    }

    #[test]
    fn a_window_that_has_no_core_reserves_no_memory() {
        without_a_core(|sampler| {
            sampler.add(task(0, 1.0, None));
            (0..1000).for_each(|_| sampler.poll());
            assert_eq!(
                (sampler.waiting.len(), sampler.memory.as_ref().unwrap().reservations()),
                (1, 0)
            );
        });
    }
}
