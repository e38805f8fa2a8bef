//! The executor that runs the nodes on a pool of threads, the caller's among them.
//!
//! Within an epoch the threads share the steps of the `partitions`, which take `turns`, and pass arrivals and clocks
//! through the `channels`. At a barrier, the `tuner` may ask for more or fewer threads, and the nodes are
//! then repartitioned.

mod channels;
mod core_claim;
mod exchange;
mod homes;
mod partitions;
mod spare_packets;
mod stalls;
mod tuner;
mod turns;

use std::iter::Cycle;
use std::slice::Iter;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use cpu_time::ThreadTime;
use fabric_forkjoin::Pool;
use fabric_model::Fabric;
use fabric_model::units::Time;

use crate::barrier_report::BarrierReport;
use crate::checkpoint::StateSender;
use crate::error::Error;
use crate::executor::{Executor, count_with_noun};
use crate::horizon::Horizon;
use crate::initial_state::{InitialState, MigratingNode, Snapshot};
use crate::scheduler::Scheduler;
use crate::spare_cores::CoreShare;
use channels::TaskTime;
use partitions::Partitions;
use tuner::{CpuUsage, Sample, ThreadTuner};

/// The partitions follow the traffic: they are made again whenever the nodes have run for this many
/// times as long as that took, or as [`LEAST_RESIZE_TIME`].
const RUNS_PER_RESIZE: u32 = 100;
const LEAST_RESIZE_TIME: Duration = Duration::from_millis(1);

/// A run keeps its cores until the nodes have run for this many times as long as the last repartitioning took.
const RUNS_PER_CHANGE_OF_SHARE: u32 = 15;

/// A long epoch gets a barrier after this much wall time, divided by the threads that the run may use.
/// A run can then be stopped soon, its records take little memory, and barriers take little of its time.
const THREAD_TIME_BETWEEN_BARRIERS: Duration = Duration::from_millis(500);
/// A barrier cuts a window short and checks every node that has run, which takes a large fabric several milliseconds.
/// So barriers are this far apart on any number of threads, once new partitions have been measured for as long.
const LEAST_TIME_BETWEEN_BARRIERS: Duration = Duration::from_millis(200);
/// A run with a script is a test of what must not depend on the placement, so it has many such barriers.
const THREAD_TIME_BETWEEN_SCRIPTED_BARRIERS: Duration = Duration::from_micros(300);

/// The machine is crowded if stalls take more than one part in so many of the time.
const CROWDED_FROM: u32 = 10;

/// The [`Executor`] on the caller's thread.
struct ThreadExecutor<'a> {
    fabric: &'a Fabric,
    partitions: Partitions<'a>,
    pool: Pool,
    /// The most threads that the run may use now.
    threads: usize,
    /// The most that it has ever been allowed.
    most_threads: usize,
    share: Option<&'a CoreShare>,
    tuner: ThreadTuner,
    script: Cycle<Iter<'a, usize>>,
    /// The number of threads that the tuner has asked for. Repartitioning is put off until the next
    /// epoch starts, because the run may end at this barrier.
    next_active: Option<usize>,
    /// The wall time that the last repartitioning took.
    resize_time: Duration,
    /// The wall time for which the nodes have run since then.
    time_since_resize: Duration,
    /// The total number of transmissions at the last barrier.
    transmissions: Option<u64>,
}

/// The limits on the number of threads that a run uses.
#[derive(Default)]
pub(crate) struct ThreadBudget<'a> {
    /// The largest number of threads that the run starts with.
    pub threads: usize,
    /// If set, it says at each barrier how many threads the run may use from then on.
    pub share: Option<&'a CoreShare>,
    /// If not empty, the numbers of threads to use in successive epochs, whatever the tuner asks
    /// for.
    pub script: &'a [usize],
}

/// Starts the threads, distributes the nodes among them, and calls `coordinate` with the executor.
/// The threads end when that call returns.
pub(crate) fn with_executor<T, E: From<Error>>(
    fabric: &Fabric,
    ThreadBudget { threads, share, script }: ThreadBudget<'_>,
    states: Vec<InitialState>,
    coordinate: impl FnOnce(&mut dyn Executor) -> Result<T, E>,
) -> Result<T, E> {
    let active = threads.min(fabric.topology.hosts().count()).max(1);
    let mut pool = Pool::new(share.map_or(active, CoreShare::max).max(active));
    let events = vec![0; states.len()];
    coordinate(&mut ThreadExecutor {
        fabric,
        partitions: Partitions::new(fabric, (states, events), (active, None), &mut pool),
        pool,
        threads: active,
        most_threads: active,
        share,
        tuner: ThreadTuner::new(active, if active == 1 { 1 } else { active.min(cores()) }),
        script: script.iter().cycle(),
        next_active: None,
        resize_time: Duration::ZERO,
        time_since_resize: Duration::ZERO,
        transmissions: None,
    })
}

/// Returns the number of cores that this process may use. Finding that out reads several files, so
/// avoid calling this often.
pub(crate) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

impl Drop for ThreadExecutor<'_> {
    fn drop(&mut self) {
        core_claim::release();
    }
}

impl ThreadExecutor<'_> {
    /// Takes or returns the cores that its share says, and tells the tuner.
    fn follow_share(&mut self) {
        let may_resize = self.time_since_resize >= self.resize_time * RUNS_PER_CHANGE_OF_SHARE;
        let Some(threads) = self.share.filter(|_| may_resize).map(CoreShare::cores) else { return };
        if std::mem::replace(&mut self.threads, threads) != threads {
            let limit = threads.min(cores()).min(self.fabric.topology.hosts().count());
            self.most_threads = self.most_threads.max(limit);
            self.next_active = self.tuner.set_limit(limit).or(self.next_active);
        }
    }

    fn are_partitions_stale(&self) -> bool {
        self.partitions.threads > 1
            && self.time_since_resize > self.resize_time.max(LEAST_RESIZE_TIME) * RUNS_PER_RESIZE
    }

    /// Asks every scheduler for a `report`, and merges those.
    fn gather(
        &mut self,
        report: impl Fn(&mut Scheduler<'_>) -> BarrierReport + Sync,
    ) -> BarrierReport {
        let mut total = BarrierReport::empty();
        self.partitions.map(&mut self.pool, report).into_iter().for_each(|it| total.merge(it));
        total
    }

    fn take_nodes(&mut self) -> Vec<MigratingNode> {
        let nodes = self.partitions.drain(&mut self.pool, Scheduler::into_nodes);
        nodes.into_iter().flatten().collect()
    }

    /// Repartitions the nodes for at most `active` threads, using the number of events that each
    /// node has had.
    fn resize(&mut self, active: usize) {
        let began = Instant::now();
        let mut nodes = self.take_nodes();
        nodes.sort_unstable_by_key(|node| node.id);
        let nodes = nodes.into_iter().map(|node| (node.state, node.events)).unzip();
        let shape = (active.min(self.threads), self.partitions.work_of_a_step());
        self.partitions = Partitions::new(self.fabric, nodes, shape, &mut self.pool);
        (self.resize_time, self.time_since_resize) = (began.elapsed(), Duration::ZERO);
    }
}

impl Executor for ThreadExecutor<'_> {
    fn advance(&mut self, from: Time, until: Time) -> Result<BarrierReport, Error> {
        self.advance_to(from, &mut Horizon::at(until))
    }

    fn advance_to(&mut self, from: Time, horizon: &mut Horizon) -> Result<BarrierReport, Error> {
        self.follow_share();
        let (scripted, asked_for) = (self.script.next().copied(), self.next_active.take());
        if let Some(active) = scripted.or(asked_for)
            && active != self.partitions.threads
        {
            self.resize(active);
        } else if self.are_partitions_stale() {
            self.resize(self.partitions.threads);
        }
        let (began, cpu_began) = (Instant::now(), ThreadTime::now());
        // The first barrier comes early, because nothing is measured before it.
        if self.transmissions.is_some() {
            let threads = self.threads as u32;
            let least = LEAST_TIME_BETWEEN_BARRIERS.min(self.time_since_resize);
            let usual = (THREAD_TIME_BETWEEN_BARRIERS / threads).max(least);
            horizon.recede_until(
                began + scripted.map_or(usual, |_| THREAD_TIME_BETWEEN_SCRIPTED_BARRIERS / threads),
            );
        }
        let slept = self.pool.time_asleep();
        let TaskTime { busy: busy_time, stalled } = self.partitions.run(horizon, &mut self.pool);
        let report = self.gather(|scheduler| scheduler.report(horizon.time()));
        // All threads wait for one that loses its core during a task, and for this one at any time.
        let available = cpu_began.elapsed() + (self.pool.time_asleep() - slept);
        let min_cpu_time = available.saturating_sub(stalled);
        self.pool.set_crowded(stalled > available / CROWDED_FROM);
        let cpu_time = min_cpu_time * self.partitions.threads as u32;
        let usage = CpuUsage { cpu_time, min_cpu_time, busy_time };
        let sent = report.progress.transmissions;
        if let Some(before) = self.transmissions.replace(sent) {
            let transmissions = sent.saturating_sub(before);
            let wall = began.elapsed();
            self.time_since_resize += wall;
            // The tuner tells the load by the work in an equal simulated time.
            let epoch =
                Sample { epochs: horizon.intervals_since(from), transmissions, wall, usage };
            // The first partitions knew nothing of the traffic, so they are no reason to try fewer threads.
            if !(self.resize_time.is_zero() && self.are_partitions_stale() && self.tuner.fits()) {
                self.next_active = self.tuner.observe(epoch, self.resize_time);
            }
        }
        Ok(report)
    }

    fn save(&mut self) -> Result<Vec<Snapshot>, Error> {
        Ok(self.gather(|scheduler| scheduler.save()).snapshots)
    }

    fn save_to(&mut self, out: &mut StateSender) -> Result<(), Error> {
        let out = Mutex::new(out);
        self.partitions.map(&mut self.pool, |scheduler| {
            scheduler.save_to(&mut out.lock().expect("a node is plain data"));
        });
        Ok(())
    }

    fn unload(&mut self) -> Result<Vec<MigratingNode>, Error> {
        Ok(self.take_nodes())
    }

    fn finish(&mut self, now: Time) -> Result<BarrierReport, Error> {
        // After a quiet end to the run, few threads are active. Freeing the state of every queue
        // pair is then worth spreading over all the threads again.
        if self.partitions.threads * 4 <= self.tuner.max_threads() {
            self.resize(self.tuner.max_threads());
        }
        let report = self.gather(|scheduler| scheduler.finish(now));
        // A run that has been stopped may have a million packets in flight, which one thread would free otherwise.
        self.partitions.drain(&mut self.pool, drop);
        Ok(report)
    }

    fn placement(&self) -> String {
        count_with_noun(self.most_threads, "thread", "threads")
    }
}
