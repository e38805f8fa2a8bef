//! Shares a machine's cores between runs.
//!
//! Threads of one run must synchronise with each other and separate runs need not, so one core for
//! each run is the most efficient. But 35 runs on 32 cores would then end with three runs on an
//! otherwise idle machine. The remainder of three therefore goes first, on ten or eleven cores each,
//! and the other runs follow as those cores become free. Runs that begin together divide the cores by their
//! expected work, so that they end together. While they simulate, their cores are in [one pool](SpareCores), which moves
//! them to the work that would end last. Once every run has started, it gets the cores of those that end too.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Condvar, Mutex, MutexGuard};

use fabric_engine::{CoreShare, Placement, SpareCores};
use itertools::Itertools;
use rayon::{ThreadPool, ThreadPoolBuilder};
use rustix::process::{Resource, getrlimit};

const NOT_POISONED: &str = "nothing panics while it is locked";

/// How many cores to use, given the limit on `threads` that the user set, if any.
pub fn usable_cores(threads: Option<NonZeroUsize>) -> usize {
    // The limit is only a ceiling, and a million threads could not be started.
    const MAX_THREADS: usize = 1024;
    threads.or(std::thread::available_parallelism().ok()).map_or(1, usize::from).min(MAX_THREADS)
}

/// The most runs that can be under way at once within this process's limit on open files.
pub(crate) fn most_runs_at_once() -> usize {
    // A run keeps its tables, its lock and its progress file open, and needs a few more at times.
    const FILES_PER_RUN: u64 = 29;
    const OTHER_FILES: u64 = 64;
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (limit.saturating_sub(OTHER_FILES) / FILES_PER_RUN).max(1).try_into().unwrap_or(usize::MAX)
}

/// The cores that one task holds, until it is dropped.
pub struct CoreAllocation<'a> {
    pool: &'a Pool,
    cores: usize,
    /// Its place among the tasks, by falling work.
    rank: usize,
}

#[derive(Default)]
struct Pool {
    free: Mutex<usize>,
    freed: Condvar,
    spare: SpareCores,
    /// The ranks of the tasks that have not had their turn. Tasks take turns only if all begin together.
    before_turn: Mutex<BTreeSet<usize>>,
}

impl Pool {
    fn before_turn(&self) -> MutexGuard<'_, BTreeSet<usize>> {
        self.before_turn.lock().expect(NOT_POISONED)
    }

    fn free(&self) -> MutexGuard<'_, usize> {
        self.free.lock().expect(NOT_POISONED)
    }
}

impl CoreAllocation<'_> {
    /// The placement for a run that can use up to `max_threads`. Cores beyond those are given back.
    pub fn placement(&mut self, max_threads: usize) -> Placement {
        Placement::Shared(self.share(max_threads))
    }

    pub(crate) fn share(&mut self, max_threads: usize) -> CoreShare {
        self.pool.spare.share(self.shrink_to(max_threads), max_threads)
    }

    /// Returns whether every task with more work has [had its turn](Self::end_turn).
    pub(crate) fn has_turn(&self) -> bool {
        self.pool.before_turn().first().is_none_or(|&first| first >= self.rank)
    }

    pub(crate) fn end_turn(&self) {
        self.pool.before_turn().remove(&self.rank);
    }

    /// Gives back all but `max_threads` of its cores, and says how many it still has.
    fn shrink_to(&mut self, max_threads: usize) -> usize {
        let spare = self.cores.saturating_sub(max_threads);
        self.cores -= spare;
        *self.pool.free() += spare;
        self.pool.freed.notify_one();
        self.cores
    }
}

impl Drop for CoreAllocation<'_> {
    fn drop(&mut self) {
        self.end_turn();
        self.shrink_to(0);
    }
}

/// Does `work` for each task, in order, on `cores` in all. No task begins once `should_stop` is
/// set, so the results may be fewer than the tasks. The first error or panic sets it, and a panic
/// is passed on to the caller once the other tasks have ended.
pub fn run_on_cores<Task: Sync, Done: Send, Failure: Send>(
    tasks: &[Task],
    cores: usize,
    should_stop: &AtomicBool,
    work: impl Fn(&Task, &mut CoreAllocation<'_>) -> Result<Done, Failure> + Sync,
) -> Result<Vec<Done>, Failure> {
    run_weighted_on_cores(tasks, &vec![1.0; tasks.len()], cores, should_stop, work)
}

/// Does as [`run_on_cores`], for tasks whose work is in proportion to these positive `weights`.
pub fn run_weighted_on_cores<Task: Sync, Done: Send, Failure: Send>(
    tasks: &[Task],
    weights: &[f64],
    cores: usize,
    should_stop: &AtomicBool,
    work: impl Fn(&Task, &mut CoreAllocation<'_>) -> Result<Done, Failure> + Sync,
) -> Result<Vec<Done>, Failure> {
    let pool = &Pool { free: Mutex::new(cores), ..Pool::default() };
    let mut ranks = vec![0; tasks.len()];
    let by_work = (0..tasks.len()).sorted_by(|&a, &b| weights[b].total_cmp(&weights[a]));
    by_work.enumerate().for_each(|(rank, position)| ranks[position] = rank);
    if tasks.len() <= cores && !weights.iter().all_equal() {
        pool.before_turn().extend(0..tasks.len());
    }
    let results = Mutex::new(Vec::new());
    // A caller that is one of rayon's threads does none of its pool's work while it waits here, and
    // all the others may be waiting too. So its tasks get pools of their own for their parallel parts.
    let is_called_from_rayon = rayon::current_thread_index().is_some();
    let execute = &|position: usize, cores, own_pool: Option<ThreadPool>| {
        let mut allocation = CoreAllocation { pool, cores, rank: ranks[position] };
        let mut work = || work(&tasks[position], &mut allocation);
        let result = catch_unwind(AssertUnwindSafe(|| match own_pool {
            Some(own_pool) => own_pool.install(work),
            None => work(),
        }));
        should_stop.fetch_or(!matches!(result, Ok(Ok(_))), Ordering::Relaxed);
        results.lock().expect("pushing does not panic").push((position, result));
    };
    std::thread::scope(|scope| {
        for position in 0..tasks.len() {
            let mut free =
                pool.freed.wait_while(pool.free(), |free| *free == 0).expect(NOT_POISONED);
            if should_stop.load(Ordering::Relaxed) {
                pool.before_turn().clear();
                break;
            }
            let taken = share(position, weights, *free, cores);
            *free -= taken;
            drop(free);
            let own_pool =
                is_called_from_rayon.then(|| ThreadPoolBuilder::new().num_threads(taken).build());
            let is_started = own_pool.transpose().is_ok_and(|own_pool| {
                let execute = move || execute(position, taken, own_pool);
                std::thread::Builder::new().spawn_scoped(scope, execute).is_ok()
            });
            // If the system allows no more threads, the task is done on this one.
            if !is_started {
                pool.before_turn().clear();
                execute(position, taken, None);
            }
        }
        let (mut free, mut left) = (pool.free(), 0);
        while *free + left < cores {
            left += *free;
            pool.spare.give(std::mem::take(&mut free));
            free = pool.freed.wait_while(free, |free| *free == 0).expect(NOT_POISONED);
        }
    });
    let mut results = results.into_inner().expect("pushing does not panic");
    results.sort_by_key(|&(position, _)| position);
    let unwrapped = results.into_iter().map(|(_, it)| it.unwrap_or_else(|it| resume_unwind(it)));
    // All are unwrapped first, so that an earlier task's error cannot hide a panic.
    Vec::from_iter(unwrapped).into_iter().collect()
}

/// How many of the `free` cores the task at `position` takes.
fn share(position: usize, weights: &[f64], free: usize, cores: usize) -> usize {
    let remainder = weights.len() % cores;
    let rest = &weights[position..if position < remainder { remainder } else { weights.len() }];
    let Some(most @ 2..) = (free + 1).checked_sub(rest.len()) else { return 1 };
    ((free as f64 * rest[0] / rest.iter().sum::<f64>()).round() as usize).clamp(1, most)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_stops_the_later_tasks_and_reaches_the_caller_with_its_message() {
        let should_stop = AtomicBool::new(false);
        let work = |&task: &u32, _: &mut CoreAllocation<'_>| -> Result<(), ()> {
            assert_eq!(task, 0, "a task began after the panic");
            panic!("the first task");
        };
        let panic = catch_unwind(|| run_on_cores(&[0, 1], 1, &should_stop, work)).unwrap_err();
        assert_eq!(panic.downcast_ref(), Some(&"the first task"));
        assert!(should_stop.into_inner());
    }

    #[test]
    fn the_runs_that_would_be_left_over_go_first_on_all_the_cores() {
        assert_eq!(first_shares(&[1.0; 35]), [11, 11, 10]);
        assert_eq!(share(3, &[1.0; 35], 11, 32), 1);
    }

    #[test]
    fn runs_that_begin_together_get_cores_by_their_work_and_none_has_to_wait() {
        assert_eq!(first_shares(&[1.0, 3.0].repeat(4)), [2, 6].repeat(4));
        assert_eq!(first_shares(&[1000.0, 1.0, 1.0]), [30, 1, 1]);
    }

    /// Returns the cores of the tasks that begin at once on 32.
    fn first_shares(weights: &[f64]) -> Vec<usize> {
        let take = |free: &mut usize, position| {
            let taken = (*free > 0).then(|| share(position, weights, *free, 32))?;
            *free -= taken;
            Some(taken)
        };
        (0..weights.len()).scan(32, take).collect()
    }

    #[test]
    fn tasks_never_hold_more_cores_than_there_are_and_results_keep_their_order() {
        let held = Mutex::new(0);
        let tasks: Vec<usize> = (0..50).collect();
        let results = run_on_cores(&tasks, 4, &AtomicBool::new(false), |&task, allocation| {
            let cores = allocation.shrink_to(3);
            *held.lock().unwrap() += cores;
            std::thread::yield_now();
            let mut held = held.lock().unwrap();
            *held -= cores;
            if *held + cores <= 4 { Ok(task) } else { Err("too many") }
        });
        assert_eq!(results, Ok(tasks));
    }

    #[test]
    fn the_last_task_is_offered_the_cores_of_those_that_have_ended() {
        let (all_have_begun, should_stop) = (std::sync::Barrier::new(3), AtomicBool::new(false));
        let gained = run_on_cores(&[0, 0, 6], 6, &should_stop, |&wanted, allocation| {
            let share = allocation.share(6);
            all_have_begun.wait();
            while share.cores() < wanted {
                std::thread::yield_now();
            }
            Ok::<_, ()>(if wanted > 0 { share.cores() } else { 0 })
        });
        assert_eq!(gained, Ok(vec![0, 0, 6]));
    }

    #[test]
    fn no_task_begins_after_one_has_failed() {
        let begun = Mutex::new(Vec::new());
        let results = run_on_cores(&[1, 2, 3], 1, &AtomicBool::new(false), |&task, _| {
            begun.lock().unwrap().push(task);
            if task == 2 { Err("broken") } else { Ok(()) }
        });
        assert_eq!((results, begun.into_inner().unwrap()), (Err("broken"), vec![1, 2]));
    }
}
