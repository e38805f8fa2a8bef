//! A fork-join pool for phases that take microseconds.
//!
//! A phase ends when its tasks are done, whichever threads did them. So unlike a barrier, it does not wait for a
//! thread that has no work or has lost its core between tasks. Each task has a home thread, whose cache holds its
//! data from the last phase, and a thread that has run out steals from the others. Rayon has no such affinity, and
//! its threads fall asleep between phases. journal/270 compares the three.

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU64, AtomicUsize, fence};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

/// A phase on `n` threads may have the tasks below `n` times this.
pub const MAX_TASKS_PER_THREAD: usize = u64::BITS as usize;

/// A helper polls for this long before it sleeps. Waking it costs the caller about 10 µs in a virtual machine.
const POLLING_TIME: Duration = Duration::from_millis(2);

/// On a crowded machine the caller spins for this long before it sleeps, and elsewhere for [`POLLING_TIME`]. It never
/// yields, because everything waits for it.
const WAITING_TIME: Duration = Duration::from_micros(300);

/// After this long, a helper that polls offers its core to other programs. It holds no task, so nobody waits for it.
const SPINNING_TIME: Duration = Duration::from_micros(20);

const SPINS_BETWEEN_CLOCK_READS: u32 = 64;

type Job<'a> = &'a (dyn Fn(usize) + Sync);

/// Threads that help their owner with one phase after another. Each is started when it first has a task.
pub struct Pool {
    shared: Arc<Shared>,
    /// The threads by number. Number 0 is the caller.
    helpers: Vec<Option<JoinHandle<()>>>,
    masks: Vec<u64>,
    waiting_time: Duration,
    time_asleep: Duration,
    lent: LentCores,
}

/// How many of a [`Pool`]'s cores do other work for a while. So many of its helpers sleep, and the others steal their
/// tasks. Clones share the count.
#[derive(Debug, Clone, Default)]
pub struct LentCores(Arc<AtomicUsize>);

impl LentCores {
    /// Says that so many `cores` are lent, from the next phase on. The caller of a phase always keeps its own.
    pub fn set(&self, cores: usize) {
        self.0.store(cores, Relaxed);
    }
}

struct Shared {
    queues: Vec<Queue>,
    unfinished: Unfinished,
    panic: Mutex<Option<Box<dyn Any + Send>>>,
    is_closed: AtomicBool,
}

/// How many tasks of the phase have not ended.
#[repr(align(128))]
struct Unfinished(AtomicUsize);

/// The tasks whose home is one thread, with all that is needed to run them, in one cache line.
#[derive(Default)]
#[repr(align(128))]
struct Queue {
    /// Bit `i` stands for the task `i * threads + home`. Whoever clears a bit runs its task.
    tasks: AtomicU64,
    threads: AtomicUsize,
    /// The address of the phase's [`Job`].
    job: AtomicPtr<()>,
    is_asleep: AtomicBool,
    /// Whether the thread's core is [lent](LentCores).
    is_lent: AtomicBool,
}

impl Pool {
    /// Makes a pool of at most so many `threads`, the caller's included.
    pub fn new(threads: usize) -> Self {
        let shared = Shared {
            queues: (0..threads).map(|_| Queue::default()).collect(),
            unfinished: Unfinished(0.into()),
            panic: None.into(),
            is_closed: false.into(),
        };
        let helpers = (0..threads).map(|_| None).collect();
        Self {
            shared: shared.into(),
            helpers,
            masks: vec![0; threads],
            waiting_time: WAITING_TIME,
            time_asleep: Duration::ZERO,
            lent: LentCores::default(),
        }
    }

    /// Makes it leave so many cores alone as are `lent` when a phase begins.
    #[must_use]
    pub fn lending(mut self, lent: LentCores) -> Self {
        self.lent = lent;
        self
    }

    /// Returns the count of its cores that do other work.
    pub fn lent_cores(&self) -> &LentCores {
        &self.lent
    }

    /// Returns the most threads that a phase can use.
    pub fn threads(&self) -> usize {
        self.helpers.len()
    }

    /// Says whether threads often lose their cores, as is assumed at first. Only then is it worth the caller's while to
    /// sleep soon, which offers them its own but delays the end of a phase.
    pub fn set_crowded(&mut self, is_crowded: bool) {
        self.waiting_time = if is_crowded { WAITING_TIME } else { POLLING_TIME };
    }

    /// Returns for how long the caller has slept in all phases, while it waited for long tasks.
    pub fn time_asleep(&self) -> Duration {
        self.time_asleep
    }

    /// Returns whether any phase has had a task for another thread than the caller's.
    pub fn has_started_threads(&self) -> bool {
        self.helpers.iter().any(Option::is_some)
    }

    /// Calls `job` once with each of the `tasks`, on so many `threads`, and returns when all calls have.
    /// A task's home is its number modulo `threads`. If a call panics, so does this, once the others have ended.
    pub fn run(&mut self, threads: usize, tasks: &[usize], job: &(dyn Fn(usize) + Sync)) {
        self.run_each(threads, tasks.iter().copied(), job);
    }

    /// Does as [`Self::run`], for `tasks` that are in no list.
    pub fn run_each(&mut self, threads: usize, tasks: impl Iterator<Item = usize>, job: Job<'_>) {
        let (shared, masks) = (&self.shared, &mut self.masks[..threads]);
        masks.fill(0);
        for task in tasks {
            assert!(task / threads < MAX_TASKS_PER_THREAD, "task {task} has no place in a queue");
            masks[task % threads] |= 1 << (task / threads);
        }
        let homes = || masks.iter().copied().enumerate().filter(|&(_, mask)| mask != 0);
        for (home, _) in homes().filter(|&(home, _)| home > 0) {
            if self.helpers[home].is_none() {
                let shared = Arc::clone(shared);
                // The tasks of a thread that cannot be started are stolen.
                self.helpers[home] =
                    std::thread::Builder::new().spawn(move || shared.help(home)).ok();
            }
        }
        // From here until no task is unfinished, nothing may unwind, because other threads use `job`.
        shared.unfinished.0.store(homes().map(|it| it.1.count_ones() as usize).sum(), Relaxed);
        let present = threads.saturating_sub(self.lent.0.load(Relaxed));
        for (home, mask) in homes() {
            let queue = &shared.queues[home];
            queue.is_lent.store(home >= present, Relaxed);
            queue.threads.store(threads, Relaxed);
            queue.job.store(std::ptr::from_ref::<Job<'_>>(&job).cast_mut().cast(), Relaxed);
            queue.tasks.store(mask, Release);
        }
        fence(SeqCst);
        for (home, _) in homes().filter(|&(home, _)| home < present) {
            let is_asleep = &shared.queues[home].is_asleep;
            if is_asleep.load(Relaxed)
                && let Some(helper) = &self.helpers[home]
            {
                is_asleep.store(false, Relaxed);
                helper.thread().unpark();
            }
        }
        shared.work(0, threads);
        let has_ended = || shared.unfinished.0.load(Acquire) == 0;
        while !spin_until(has_ended, self.waiting_time, Duration::MAX) {
            // A thread has a long task or has lost its core, which it may now take over.
            let began = Instant::now();
            std::thread::sleep(WAITING_TIME / 8);
            self.time_asleep += began.elapsed();
        }
        let panic = shared.panic.lock().expect("nothing panics while it is locked").take();
        if let Some(panic) = panic {
            resume_unwind(panic);
        }
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.shared.is_closed.store(true, Relaxed);
        for helper in self.helpers.iter().flatten() {
            helper.thread().unpark();
        }
    }
}

impl Shared {
    fn help(&self, home: usize) {
        let queue = &self.queues[home];
        while !self.is_closed.load(Relaxed) {
            let is_called = || queue.tasks.load(Acquire) != 0 || queue.is_lent.load(Relaxed);
            if spin_until(is_called, POLLING_TIME, SPINNING_TIME) && !queue.is_lent.load(Relaxed) {
                self.work(home, queue.threads.load(Relaxed));
            } else {
                queue.is_asleep.store(true, SeqCst);
                if queue.tasks.load(SeqCst) == 0 || queue.is_lent.load(SeqCst) {
                    std::thread::park();
                }
                queue.is_asleep.store(false, Relaxed);
            }
        }
    }

    /// Runs the tasks of the `own` queue, and then those that are left in the other `threads`' queues.
    fn work(&self, own: usize, threads: usize) {
        for home in (own..threads).chain(0..own) {
            let (queue, mut done) = (&self.queues[home], 0);
            let mut tasks = queue.tasks.load(Relaxed);
            while tasks != 0 {
                // Thieves take from the other end, so the same tasks tend to stay at home.
                let bit = if home == own { tasks.trailing_zeros() } else { tasks.ilog2() };
                tasks = queue.tasks.fetch_and(!(1 << bit), Acquire);
                if tasks & (1 << bit) != 0 {
                    // SAFETY: `Pool::run` stored the address before it set the bit that this thread has just
                    // cleared. It neither returns nor stores another until the task is counted as finished below.
                    #[expect(unsafe_code, reason = "the threads outlive what each phase borrows")]
                    let job = unsafe { *queue.job.load(Relaxed).cast::<Job<'_>>() };
                    let task = bit as usize * queue.threads.load(Relaxed) + home;
                    if let Err(panic) = catch_unwind(AssertUnwindSafe(|| job(task))) {
                        self.panic
                            .lock()
                            .expect("nothing panics while it is locked")
                            .get_or_insert(panic);
                    }
                    done += 1;
                }
                tasks &= !(1 << bit);
            }
            if done > 0 {
                self.unfinished.0.fetch_sub(done, Release);
            }
        }
    }
}

/// Returns whether the `condition` holds within the `timeout`. It yields once it has spun for `spinning_time`.
#[inline(never)]
fn spin_until(condition: impl Fn() -> bool, timeout: Duration, spinning_time: Duration) -> bool {
    let mut since = None;
    loop {
        for _ in 0..SPINS_BETWEEN_CLOCK_READS {
            if condition() {
                return true;
            }
            std::hint::spin_loop();
        }
        let waited = since.get_or_insert_with(Instant::now).elapsed();
        if waited > timeout {
            return false;
        } else if waited > spinning_time {
            std::thread::yield_now();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_phase_runs_its_tasks_once_and_sees_the_last_phases_writes() {
        let mut pool = Pool::new(5);
        let counts = Vec::from_iter((0..64).map(|_| AtomicUsize::new(0)));
        let mut expected = [0; 64];
        for phase in 0..3000 {
            let tasks = Vec::from_iter((phase % 3..64).step_by(1 + phase % 7));
            pool.run(1 + phase % 5, &tasks, &|task| {
                assert_eq!(counts[task].load(Relaxed), expected[task]);
                counts[task].store(expected[task] + 1, Relaxed);
            });
            for task in tasks {
                expected[task] += 1;
            }
            assert!(counts.iter().map(|it| it.load(Relaxed)).eq(expected));
        }
    }

    #[test]
    fn a_thread_that_has_fallen_asleep_is_woken() {
        let (mut pool, meeting) = (Pool::new(2), std::sync::Barrier::new(2));
        for _ in 0..3 {
            pool.run(2, &[0, 1], &|_| _ = meeting.wait());
            while !pool.shared.queues[1].is_asleep.load(Relaxed) {
                std::thread::yield_now();
            }
        }
        assert!(pool.has_started_threads());
    }

    #[test]
    fn a_thread_whose_core_is_lent_sleeps_and_comes_back() {
        let (mut pool, meeting) = (Pool::new(2), std::sync::Barrier::new(2));
        let (caller, done) = (std::thread::current().id(), AtomicUsize::new(0));
        for _ in 0..3 {
            pool.lent_cores().set(1);
            pool.run(2, &[0, 1], &|_| {});
            while !pool.shared.queues[1].is_asleep.load(Relaxed) {
                std::thread::yield_now();
            }
            pool.run(2, &[0, 1, 2, 3], &|_| {
                done.fetch_add(usize::from(std::thread::current().id() == caller), Relaxed);
            });
            pool.lent_cores().set(0);
            pool.run(2, &[0, 1], &|_| _ = meeting.wait());
        }
        assert_eq!(done.into_inner(), 12);
    }

    #[test]
    fn a_panic_reaches_the_caller_after_the_other_tasks_have_ended() {
        let (mut pool, ended) = (Pool::new(3), AtomicUsize::new(0));
        let job = |task| {
            assert!(task != 4, "four");
            ended.fetch_add(1, Relaxed);
        };
        let panic = catch_unwind(AssertUnwindSafe(|| pool.run(3, &[0, 1, 2, 3, 4, 5], &job)));
        assert_eq!(panic.unwrap_err().downcast_ref(), Some(&"four"));
        pool.run(3, &[1, 2], &job);
        assert_eq!(ended.load(Relaxed), 7);
    }
}
