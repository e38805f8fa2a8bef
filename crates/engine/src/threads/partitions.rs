//! Runs the partitions of a fabric through an epoch, in steps whose tasks a pool of threads shares.
//!
//! The tiers take turns: one step runs the hosts and spines, and the next the leaves and core switches.
//! After each step the partitions exchange their arrivals and clocks. A tier then runs as far as the
//! slowest clock of each tier that sends to it allows. Every lookahead is positive, so the logical
//! process (LP) that is furthest behind can always run in its turn. A partition that has nothing to do before
//! the earliest safe time of its tiers is left out of a step. See `journal/322-threads-that-steal.md`.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use crossbeam_utils::CachePadded;
use fabric_forkjoin::Pool;
use fabric_model::Fabric;
use fabric_model::topology::Tier;
use fabric_model::units::Time;

use super::channels::{Channels, Position};
use super::core_claim;
use super::homes::Homes;
use crate::horizon::Horizon;
use crate::initial_state::InitialState;
use crate::lookahead::{CORE_LP, HOST_LP, InputChannel, LEAF_LP, LP_TIERS, SPINE_LP, lp_of};
use crate::partitioning::Partitioning;
use crate::scheduler::{MAX_CACHED_NODES, Scheduler};

/// The homes of the partitions are balanced after every so many steps.
const STEPS_PER_BALANCING: u64 = 64;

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
    homes: Homes,
    steps: u64,
    slowest: Position,
    /// For each LP, the inputs from other partitions that hold it back the most in any partition.
    strictest_inputs: [Vec<InputChannel>; LP_TIERS.len()],
    /// For each partition, a bit for each LP in which it has nodes.
    lps: Vec<u8>,
    /// For each partition, whether it has nodes to run in each [`Turn`].
    turns: Vec<[bool; 2]>,
    /// Whether every host is with its leaves, and so runs only when they need it.
    are_hosts_local: bool,
    /// Whether a thread's share of the nodes fits in its core's cache.
    do_shares_fit: bool,
}

struct Partition<'a> {
    scheduler: Scheduler<'a>,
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
        let homes = Homes::new(count, threads);
        let partitions = map(pool, &homes, numbered, |(number, nodes)| {
            let mut scheduler = Scheduler::new(fabric, &partitioning, nodes);
            channels.publish(number, &mut scheduler, Instant::now());
            CachePadded::new(Mutex::new(Partition { scheduler, core: 0 }))
        });
        let strictest_inputs = std::array::from_fn(|lp| {
            let inputs = partitions.iter().map(|it| lock(it).scheduler.remote_inputs(lp).to_vec());
            InputChannel::strictest(inputs.flatten())
        });
        let slowest = channels.end_step(&Vec::from_iter(0..count));

        let are_hosts_local = partitioning.keeps_hosts_local(topology);
        // The hosts of a domain that is cut can advance only by its latency in a step, so they take both.
        let of_hosts = [!are_hosts_local, are_hosts_local || partitioning.cuts_a_domain(topology)];
        let mut turns = vec![[false; 2]; count];
        let mut lps = vec![0; count];
        for node in topology.nodes() {
            lps[partitioning.partition_of(node)] |= 1 << lp_of(node, fabric);
            turns[partitioning.partition_of(node)] = match topology.tier(node) {
                Tier::Host => of_hosts,
                Tier::Spine => [true, false],
                Tier::Leaf | Tier::Core => [false, true],
            };
        }
        let do_shares_fit = topology.node_count() / threads <= MAX_CACHED_NODES;
        Self {
            partitions,
            threads,
            channels,
            homes,
            steps: 0,
            slowest,
            strictest_inputs,
            lps,
            turns,
            are_hosts_local,
            do_shares_fit,
        }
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
        let (mut tasks, mut busy_nanos) = (Vec::new(), 0);
        for turn in [Turn::HostsAndSpines, Turn::LeavesAndCores].into_iter().cycle() {
            let until = horizon.ahead_of(self.slowest.next_event);
            let is_over = self.slowest.next_event >= until;
            self.list_tasks((!is_over).then_some(turn), until, &mut tasks);
            self.homes.run(pool, &tasks, |number| self.step(number, turn, until));
            let work = |channels: &Channels| tasks.iter().map(|&it| channels.work[it]).sum::<u64>();
            let before = work(&self.channels);
            self.slowest = self.channels.end_step(&tasks);
            busy_nanos += work(&self.channels) - before;
            self.steps += 1;
            if self.steps.is_multiple_of(STEPS_PER_BALANCING) {
                self.balance_homes();
            }
            if is_over {
                break;
            }
        }
        Duration::from_nanos(busy_nanos)
    }

    /// Replaces the `tasks` with the partitions that have mail, or have events that they can handle in this `turn`.
    fn list_tasks(&mut self, turn: Option<Turn>, until: Time, tasks: &mut Vec<usize>) {
        let safe_times = self.strictest_inputs.each_ref().map(|it| self.safe_time(it, until));
        let of_sets: [Time; 1 << LP_TIERS.len()] = std::array::from_fn(|set| {
            let lps = (0..LP_TIERS.len()).filter(|lp| set >> lp & 1 == 1);
            lps.map(|lp| safe_times[lp]).fold(until, Time::min)
        });
        tasks.clear();
        tasks.extend((0..self.partitions.len()).filter(|&number| {
            self.channels.has_mail(number)
                || (turn.is_some_and(|turn| self.turns[number][turn as usize])
                    && !self.channels.pass_over(number, of_sets[usize::from(self.lps[number])]))
        }));
    }

    /// Returns the time, up to `until`, before which nothing can arrive on these `inputs` from other partitions.
    fn safe_time(&self, inputs: &[InputChannel], until: Time) -> Time {
        let clock_of = |lp: usize| self.slowest.clocks[lp].max(self.slowest.next_event.min(until));
        inputs.iter().map(|input| input.safe_time(clock_of(input.lp))).fold(until, Time::min)
    }

    fn balance_homes(&mut self) {
        for is_first in [true, false] {
            self.homes.balance(&self.channels.work, |it| self.turns[it][0] == is_first);
        }
        // Half is remembered, so that one slow step does not move a partition.
        self.channels.work.iter_mut().for_each(|work| *work /= 2);
    }

    /// Calls `work` with every scheduler in parallel, and returns the results.
    pub fn map<R: Send>(
        &self,
        pool: &mut Pool,
        work: impl Fn(&mut Scheduler<'a>) -> R + Sync,
    ) -> Vec<R> {
        map(pool, &self.homes, self.partitions.iter(), |it| work(&mut lock(it).scheduler))
    }

    /// Does as [`Self::map`], but gives the schedulers away.
    pub fn drain<R: Send>(
        &mut self,
        pool: &mut Pool,
        work: impl Fn(Scheduler<'a>) -> R + Sync,
    ) -> Vec<R> {
        let partitions = self.partitions.drain(..).map(CachePadded::into_inner);
        map(pool, &self.homes, partitions, |it| work(it.into_inner().expect(NO_PANIC).scheduler))
    }

    /// Does one partition's part of a step.
    fn step(&self, number: usize, turn: Turn, until: Time) {
        let began = Instant::now();
        core_claim::refresh(began);
        let Partition { scheduler, core } = &mut *lock(&self.partitions[number]);
        let last_core = std::mem::replace(core, rustix::thread::sched_getcpu());
        scheduler.is_cached = self.do_shares_fit && last_core == *core;
        scheduler.skip_to(self.slowest.next_event.min(until));
        self.channels.collect(number, scheduler);
        let [hosts, spines, leaves, cores] = [HOST_LP, SPINE_LP, LEAF_LP, CORE_LP]
            .map(|lp| self.safe_time(scheduler.remote_inputs(lp), until));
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
        self.channels.publish(number, scheduler, began);
    }
}

const NO_PANIC: &str = "no thread of this run has panicked";

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect(NO_PANIC)
}

/// Calls `work` with each of the `items` on its home thread, if that is free, and returns the results.
fn map<T: Send, R: Send>(
    pool: &mut Pool,
    homes: &Homes,
    items: impl Iterator<Item = T>,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let cells = Vec::from_iter(items.map(|item| Mutex::new((Some(item), None))));
    homes.run(pool, &Vec::from_iter(0..cells.len()), |number| {
        let (item, result) = &mut *lock(&cells[number]);
        *result = item.take().map(&work);
    });
    cells.into_iter().filter_map(|cell| cell.into_inner().expect(NO_PANIC).1).collect()
}
