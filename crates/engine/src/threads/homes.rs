//! Gives each partition a *home*: the thread that runs it unless another has run out of work.
//!
//! A stolen partition takes its state to another core's cache, and brings it back in the next step. So homes follow
//! the measured work, which spares most thefts. Each thread also begins with its longest task, so that the tasks
//! which are left to steal are short. See `journal/1142-steps-on-many-threads.md`.

use std::cmp::Reverse;

use fabric_forkjoin::{MAX_TASKS_PER_THREAD, Pool};

/// A partition moves only if that takes at least this fraction off the work of the busiest thread.
const LEAST_GAIN: u64 = 16;

/// The partitions of each thread, in the order in which it runs them.
pub(super) struct Homes {
    by_thread: Vec<Vec<usize>>,
    /// The number of each partition's task in the pool.
    task_of: Vec<usize>,
    /// The inverse of `task_of`.
    partition_of: Vec<u16>,
}

impl Homes {
    /// Deals out so many `partitions` in turn.
    pub fn new(partitions: usize, threads: usize) -> Self {
        let of_thread = |thread| Vec::from_iter((thread..partitions).step_by(threads));
        let mut homes = Self {
            by_thread: (0..threads).map(of_thread).collect(),
            task_of: vec![0; partitions],
            partition_of: vec![0; threads * MAX_TASKS_PER_THREAD],
        };
        homes.number_tasks();
        homes
    }

    /// Calls `job` with each of these `partitions` in one phase of the `pool`.
    pub fn run(&self, pool: &mut Pool, partitions: &[usize], job: impl Fn(usize) + Sync) {
        let tasks = partitions.iter().map(|&partition| self.task_of[partition]);
        let partition_of = &self.partition_of[..];
        pool.run_each(self.by_thread.len(), tasks, &move |task| job(partition_of[task].into()));
    }

    /// Evens out the recent `work` of the partitions that share a step, which are those that `is_in_step` accepts.
    pub fn balance(&mut self, work: &[u64], is_in_step: impl Fn(usize) -> bool) {
        let work_of = |&partition: &usize| if is_in_step(partition) { work[partition] } else { 0 };
        let load_of = |partitions: &Vec<usize>| partitions.iter().map(work_of).sum::<u64>();
        let mut loads = Vec::from_iter(self.by_thread.iter().map(load_of));
        while let Some(from) = (0..loads.len()).max_by_key(|&thread| loads[thread])
            && let Some(to) = (0..loads.len())
                .filter(|&thread| self.by_thread[thread].len() < MAX_TASKS_PER_THREAD)
                .min_by_key(|&thread| loads[thread])
        {
            let gap = loads[from] - loads[to];
            let gains =
                self.by_thread[from].iter().map(work_of).map(|it| it.min(gap.saturating_sub(it)));
            let best = gains.enumerate().max_by_key(|&(_, gain)| gain);
            let Some((position, _)) = best.filter(|it| it.1 > loads[from] / LEAST_GAIN) else {
                break;
            };
            let partition = self.by_thread[from].remove(position);
            self.by_thread[to].push(partition);
            loads[from] -= work[partition];
            loads[to] += work[partition];
        }
        self.by_thread.iter_mut().for_each(|own| own.sort_by_key(|&it| Reverse(work[it])));
        self.number_tasks();
    }

    fn number_tasks(&mut self) {
        for (thread, partitions) in self.by_thread.iter().enumerate() {
            for (task, &partition) in (thread..).step_by(self.by_thread.len()).zip(partitions) {
                self.task_of[partition] = task;
                self.partition_of[task] = partition as u16;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use super::*;

    #[test]
    fn busy_partitions_that_share_a_home_are_spread_and_the_others_stay() {
        let mut homes = Homes::new(8, 2);
        homes.balance(&[50, 1, 60, 1, 40, 1, 900, 2], |partition| partition < 6);
        assert_eq!(homes.by_thread, [vec![6, 0, 4], vec![2, 7, 1, 3, 5]]);

        let ran = Mutex::new(Vec::new());
        homes.run(&mut Pool::new(2), &[0, 2, 5], |partition| ran.lock().unwrap().push(partition));
        let mut ran = ran.into_inner().unwrap();
        ran.sort_unstable();
        assert_eq!(ran, [0, 2, 5]);
    }

    #[test]
    fn no_thread_gets_more_partitions_than_its_queue_holds() {
        let mut homes = Homes::new(2 * MAX_TASKS_PER_THREAD - 1, 2);
        let work =
            Vec::from_iter((0..homes.task_of.len()).map(|it| u64::from(it < 8 && it % 2 == 0)));
        homes.balance(&work, |_| true);
        assert!(homes.by_thread.iter().all(|own| own.len() <= MAX_TASKS_PER_THREAD));
    }
}
