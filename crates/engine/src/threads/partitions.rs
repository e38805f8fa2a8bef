//! Runs the partitions of a fabric through an epoch, in steps whose tasks a pool of threads shares.
//!
//! The tiers take turns: one step runs the hosts and spines, and the next the leaves and core switches.
//! After each step the partitions exchange their arrivals and clocks. A tier then runs as far as the
//! slowest clock of each tier that sends to it allows. Every lookahead is positive, so the logical
//! process (LP) that is furthest behind can always run in its turn. See `journal/322-threads-that-steal.md`.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use crossbeam_utils::CachePadded;
use fabric_forkjoin::Pool;
use fabric_model::Fabric;
use fabric_model::topology::Tier;
use fabric_model::units::Time;

use super::channels::{Channels, Position};
use super::core_claim;
use crate::horizon::Horizon;
use crate::initial_state::InitialState;
use crate::lookahead::{CORE_LP, HOST_LP, LEAF_LP, SPINE_LP};
use crate::partitioning::Partitioning;
use crate::scheduler::{MAX_CACHED_NODES, Scheduler};

/// The tiers that a step is for.
#[derive(Clone, Copy)]
enum Turn {
    HostsAndSpines,
    LeavesAndCores,
}

/// All the nodes of a run, divided among schedulers.
pub(super) struct Partitions<'a> {
    partitions: Vec<CachePadded<Mutex<Partition<'a>>>>,
    /// The number of threads that share the partitions.
    pub threads: usize,
    channels: Channels,
    slowest: Position,
    /// For each partition, whether it has nodes to run in each [`Turn`].
    turns: Vec<[bool; 2]>,
    /// Whether every host is with its leaves, and so runs only when they need it.
    are_hosts_local: bool,
    /// Whether a thread's share of the nodes fits in its core's cache.
    do_shares_fit: bool,
}

struct Partition<'a> {
    scheduler: Scheduler<'a>,
    /// The wall time for which threads have run it in this epoch.
    busy_time: Duration,
    /// The core on which it last ran.
    core: usize,
}

impl<'a> Partitions<'a> {
    /// Divides the nodes, whose `states` and recent numbers of `events` are in order of id, for at most so
    /// many `threads`.
    pub fn new(
        fabric: &'a Fabric,
        (states, events): (Vec<InitialState>, Vec<u64>),
        threads: usize,
        pool: &mut Pool,
    ) -> Self {
        let topology = &fabric.topology;
        let partitioning = Partitioning::for_threads(fabric, threads, &events);
        let count = partitioning.partitions();
        let (threads, mut channels) = (threads.min(count), Channels::between(count));
        let numbered = partitioning.split(states).into_iter().enumerate();
        let partitions = map(pool, threads, numbered, |(number, nodes)| {
            let mut scheduler = Scheduler::new(fabric, &partitioning, nodes);
            channels.publish(number, &mut scheduler);
            CachePadded::new(Mutex::new(Partition {
                scheduler,
                busy_time: Duration::ZERO,
                core: 0,
            }))
        });
        let slowest = channels.end_step(&Vec::from_iter(0..count));

        let are_hosts_local = partitioning.keeps_hosts_local(topology);
        // The hosts of a domain that is cut can advance only by its latency in a step, so they take both.
        let of_hosts = [!are_hosts_local, are_hosts_local || partitioning.cuts_a_domain(topology)];
        let mut turns = vec![[false; 2]; count];
        for node in topology.nodes() {
            turns[partitioning.partition_of(node)] = match topology.tier(node) {
                Tier::Host => of_hosts,
                Tier::Spine => [true, false],
                Tier::Leaf | Tier::Core => [false, true],
            };
        }
        let do_shares_fit = topology.node_count() / threads <= MAX_CACHED_NODES;
        Self { partitions, threads, channels, slowest, turns, are_hosts_local, do_shares_fit }
    }

    /// Runs all nodes up to the barrier at the `horizon`, and delivers all that they have sent. Returns the
    /// wall time for which all threads together were simulating rather than waiting.
    pub fn run(&mut self, horizon: &mut Horizon, pool: &mut Pool) -> Duration {
        if let [only] = &self.partitions[..] {
            let began = Instant::now();
            core_claim::refresh(began);
            lock(only)
                .scheduler
                .run_to(horizon, |_, _| unreachable!("there is no other partition"));
            return began.elapsed();
        }
        let mut tasks = Vec::new();
        for turn in [Turn::HostsAndSpines, Turn::LeavesAndCores].into_iter().cycle() {
            let until = horizon.ahead_of(self.slowest.next_event);
            let is_over = self.slowest.next_event >= until;
            let has_work = |&number: &usize| {
                self.channels.has_mail(number) || (self.turns[number][turn as usize] && !is_over)
            };
            tasks.clear();
            tasks.extend((0..self.partitions.len()).filter(has_work));
            pool.run(self.threads, &tasks, &|number| self.step(number, turn, until));
            self.slowest = self.channels.end_step(&tasks);
            if is_over {
                break;
            }
        }
        self.partitions.iter().map(|it| std::mem::take(&mut lock(it).busy_time)).sum()
    }

    /// Calls `work` with every scheduler in parallel, and returns the results.
    pub fn map<R: Send>(
        &self,
        pool: &mut Pool,
        work: impl Fn(&mut Scheduler<'a>) -> R + Sync,
    ) -> Vec<R> {
        map(pool, self.threads, self.partitions.iter(), |it| work(&mut lock(it).scheduler))
    }

    /// Does as [`Self::map`], but gives the schedulers away.
    pub fn drain<R: Send>(
        &mut self,
        pool: &mut Pool,
        work: impl Fn(Scheduler<'a>) -> R + Sync,
    ) -> Vec<R> {
        let partitions = self.partitions.drain(..).map(CachePadded::into_inner);
        map(pool, self.threads, partitions, |it| work(it.into_inner().expect(NO_PANIC).scheduler))
    }

    /// Does one partition's part of a step.
    fn step(&self, number: usize, turn: Turn, until: Time) {
        let began = Instant::now();
        core_claim::refresh(began);
        let Partition { scheduler, busy_time, core } = &mut *lock(&self.partitions[number]);
        let last_core = std::mem::replace(core, rustix::thread::sched_getcpu());
        scheduler.is_cached = self.do_shares_fit && last_core == *core;
        let idle_until = self.slowest.next_event.min(until);
        scheduler.skip_to(idle_until);
        self.channels.collect(number, scheduler);
        let [hosts, spines, leaves, cores] = [HOST_LP, SPINE_LP, LEAF_LP, CORE_LP].map(|lp| {
            let inputs = scheduler.remote_inputs(lp).iter();
            let clock_of = |lp: usize| self.slowest.clocks[lp].max(idle_until);
            inputs.map(|input| input.safe_time(clock_of(input.lp))).fold(until, Time::min)
        });
        match turn {
            Turn::HostsAndSpines => {
                if !self.are_hosts_local {
                    scheduler.advance(HOST_LP, hosts);
                }
                scheduler.advance(SPINE_LP, spines);
            }
            Turn::LeavesAndCores => {
                scheduler.advance_edge(hosts, leaves);
                scheduler.advance(CORE_LP, cores);
            }
        }
        self.channels.publish(number, scheduler);
        *busy_time += began.elapsed();
    }
}

const NO_PANIC: &str = "no thread of this run has panicked";

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect(NO_PANIC)
}

/// Calls `work` with each of the `items` on its home thread, if that is free, and returns the results.
fn map<T: Send, R: Send>(
    pool: &mut Pool,
    threads: usize,
    items: impl Iterator<Item = T>,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let cells = Vec::from_iter(items.map(|item| Mutex::new((Some(item), None))));
    pool.run(threads, &Vec::from_iter(0..cells.len()), &|number| {
        let (item, result) = &mut *lock(&cells[number]);
        *result = item.take().map(&work);
    });
    cells.into_iter().filter_map(|cell| cell.into_inner().expect(NO_PANIC).1).collect()
}
