//! Runs the chosen windows side by side, and beside the fluid pass.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use fabric_engine::{Checkpoints, MemoryNeeds, RunControl, SpareCores, WindowThreads};
use fabric_model::Experiment;
use fabric_model::units::Time;

use crate::Error;
use crate::cores::Cores;
use crate::sample::{Sample, Window};
use crate::task::{WindowExecutor, WindowTask};

const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// A window may take minutes, so the progress is reported this often even if none has ended.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

/// So many windows share the cores that the pass leaves, unless each would have less than one. With fewer threads
/// each, the last would go on long after the pass.
const WINDOWS_BESIDE_PASS: usize = 4;

/// What the windows of one run have in common.
pub(crate) struct Means<'a> {
    pub experiment: &'a Experiment,
    pub executor: Option<&'a dyn WindowExecutor>,
    pub checkpoints: Option<Checkpoints<'a>>,
    /// Each window holds a whole fabric, so a large one shares its memory among several cores.
    pub memory: Option<MemoryNeeds>,
    /// The cores for which no window is left. Those under way borrow them.
    pub idle: SpareCores,
    /// The run's cancellation.
    pub should_stop: &'a AtomicBool,
    /// It is set when nobody waits for the windows any more.
    pub is_over: AtomicBool,
}

/// The windows of one run. Only the run's own thread starts them, between its other work.
pub(crate) struct Sampler<'scope, 'env> {
    scope: &'scope Scope<'scope, 'env>,
    means: &'env Means<'env>,
    pub cores: Cores,
    is_in_pass: bool,
    waiting: Vec<WindowTask>,
    running: Vec<Running<'scope>>,
    /// Those of an earlier attempt at the run too.
    pub samples: Vec<Sample>,
    saved_at: Instant,
    failure: Option<Error>,
}

struct Running<'scope> {
    thread: ScopedJoinHandle<'scope, Result<Sample, Error>>,
    cores: usize,
    cost: f64,
    from: Time,
}

impl<'scope, 'env> Sampler<'scope, 'env> {
    /// Reads the samples that an earlier attempt has saved. This must come before the fluid pass takes a checkpoint.
    pub fn new(scope: &'scope Scope<'scope, 'env>, means: &'env Means<'env>, cores: Cores) -> Self {
        let saved = means.checkpoints.and_then(|checkpoints| {
            postcard::from_bytes(&zstd::decode_all(&checkpoints.read_annex()?[..]).ok()?).ok()
        });
        Self {
            scope,
            means,
            cores,
            is_in_pass: true,
            waiting: Vec::new(),
            running: Vec::new(),
            samples: saved.unwrap_or_default(),
            saved_at: Instant::now(),
            failure: None,
        }
    }

    /// Has a window run, unless it has a sample already.
    pub fn add(&mut self, task: WindowTask) {
        if self.sample_of(&task.window).is_none() {
            self.waiting.insert(self.waiting.partition_point(|it| it.cost < task.cost), task);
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

    /// Starts what windows it can, and returns how many cores they leave free.
    pub fn poll(&mut self) -> usize {
        // A run whose last windows leave its own cores idle would only keep more of them from the other runs.
        if self.is_in_pass || !self.waiting.is_empty() || self.means.idle.is_empty() {
            self.cores.grow();
        }
        for ended in self.running.extract_if(.., |it| it.thread.is_finished()) {
            match ended.thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)) {
                Ok(sample) => self.samples.push(sample),
                Err(error) => _ = self.failure.get_or_insert(error),
            }
        }
        // The pass keeps half of the cores, because the later windows wait for its end.
        let kept = if self.is_in_pass { self.cores.all.div_ceil(2) } else { 0 };
        let (usable, cost) = (self.cores.all - kept, self.cost_left());
        let mut free = self.cores.all - self.running.iter().map(|it| it.cores).sum::<usize>();
        while let Some(task) = self.waiting.last().filter(|_| self.failure.is_none()) {
            // The largest goes first, on its share of the cores, so that all end at about the same time.
            let share = (task.cost / cost * usable as f64).round() as usize;
            // The run has reserved the memory of one window.
            let further = self.means.memory.filter(|_| free < self.cores.all && free > kept);
            let least = further.map_or(1, |it| it.cores_per_window().min(self.cores.all));
            let cores = match self.means.executor {
                Some(_) => 0,
                None if self.is_in_pass => least.max(usable / WINDOWS_BESIDE_PASS),
                None => share.min(free).max(least),
            };
            if cores > free.saturating_sub(kept) {
                break;
            }
            free -= cores;
            self.start_largest(cores);
        }
        free
    }

    fn start_largest(&mut self, cores: usize) {
        let task = self.waiting.pop().expect("a window waits");
        let (cost, Means { experiment, executor, idle, is_over, .. }) = (task.cost, self.means);
        let from = task.window.span.from;
        let work = move || match executor {
            Some(executor) => executor.run(&task, experiment, is_over),
            None => task.run_on(experiment, WindowThreads { own: cores, spare: idle }, is_over),
        };
        match std::thread::Builder::new().spawn_scoped(self.scope, work) {
            Ok(thread) => self.running.push(Running { thread, cores, cost, from }),
            Err(error) => self.failure = Some(fabric_engine::Error::no_thread(error).into()),
        }
    }

    fn cost_left(&self) -> f64 {
        self.waiting.iter().map(|it| it.cost).chain(self.running.iter().map(|it| it.cost)).sum()
    }

    /// Returns when each window begins that has no sample yet.
    pub fn unfinished(&self) -> impl Iterator<Item = Time> {
        let waiting = self.waiting.iter().map(|it| it.window.span.from);
        waiting.chain(self.running.iter().map(|it| it.from))
    }

    /// Lends the windows the cores of the pass, until one has ended and a core is free. Returns false if none will.
    pub fn wait_for_one(&mut self) -> bool {
        let executor = self.means.executor.inspect(|it| it.set_pass_waiting(true));
        let has_ended = self.lend_cores();
        if let Some(executor) = executor {
            executor.set_pass_waiting(false);
        }
        has_ended
    }

    fn lend_cores(&mut self) -> bool {
        self.is_in_pass = false;
        self.poll();
        self.is_in_pass = true;
        let samples = self.samples.len();
        while !self.running.is_empty() && !self.means.should_stop.load(Ordering::Relaxed) {
            std::thread::sleep(POLL_INTERVAL);
            if self.poll() > 0 && self.samples.len() > samples {
                return true;
            }
        }
        false
    }

    /// Lets the windows have all the cores.
    pub fn end_pass(&mut self) {
        self.is_in_pass = false;
        if let Some(executor) = self.means.executor {
            executor.pass_has_ended();
        }
    }

    /// Waits until every window has a sample. `control` gets the share of them that has ended.
    pub fn wait(&mut self, control: &RunControl<'_>) -> Result<(), Error> {
        let (all, mut lent, mut saved) = (self.cost_left(), 0, 0);
        let mut reported_at = Instant::now();
        loop {
            let free = self.poll();
            if self.samples.len() > saved || reported_at.elapsed() >= PROGRESS_INTERVAL {
                (control.on_progress)(1.0 - self.cost_left() / all.max(1.0));
                reported_at = Instant::now();
            }
            if self.samples.len() > saved {
                self.save(false);
                saved = self.samples.len();
            }
            if control.should_stop.load(Ordering::Relaxed) {
                self.save(true);
                return Err(fabric_engine::Error::StoppedInWindow.into());
            }
            if let Some(error) = self.failure.take() {
                return Err(error);
            }
            if self.running.is_empty() {
                self.means.idle.take(lent);
                return Ok(());
            }
            if self.waiting.is_empty() {
                self.means.idle.give(free - lent);
                lent = free;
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
    }
}
