//! Runs the partitions of a fabric through an epoch, in steps whose tasks a pool of threads shares.
//!
//! The tiers usually take turns: one step runs the hosts and spines, and the next the leaves and core switches.
//! After each step the partitions exchange their arrivals and clocks. A tier then runs as far as the
//! slowest clock of each tier that sends to it allows. Every lookahead is positive, so the logical
//! process (LP) that is furthest behind can always run in its turn. A partition that has nothing to do before
//! the earliest safe time of its tiers is left out of a step. See `journal/322-threads-that-steal.md`.

use std::cell::RefCell;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use crossbeam_utils::CachePadded;
use fabric_forkjoin::Pool;
use fabric_model::Fabric;
use fabric_model::units::Time;

use super::channels::{Channels, Endpoints, Position, TaskTime};
use super::homes::Homes;
use super::spare_packets::SparePackets;
use super::turns::{Turn, Turns};
use super::{core_claim, stalls};
use crate::horizon::Horizon;
use crate::initial_state::InitialState;
use crate::lookahead::{CORE_LP, HOST_LP, InputChannel, LEAF_LP, LP_TIERS, SPINE_LP, lp_of};
use crate::partitioning::Partitioning;
use crate::scheduler::{ArrangedNodes, Directory, MAX_CACHED_NODES, Scheduler, Workspace};

/// The homes of the partitions are balanced after every so many steps.
const STEPS_PER_BALANCING: u64 = 64;

thread_local! {
    /// What this thread lends to each partition that it runs.
    static WORKSPACE: RefCell<Workspace> = RefCell::default();
}

/// All the nodes of a run, divided among schedulers.
pub(super) struct Partitions<'a> {
    partitions: Vec<CachePadded<Mutex<Partition<'a>>>>,
    /// The number of threads that share the partitions.
    pub threads: usize,
    channels: Channels,
    homes: Homes,
    spare_packets: SparePackets,
    steps: u64,
    /// The seconds of work in each step added up, and their squares.
    work_sums: (f64, f64),
    slowest: Position,
    /// For each LP, the inputs from other partitions that hold it back the most in any partition.
    strictest_inputs: [Vec<InputChannel>; LP_TIERS.len()],
    /// For each partition, a bit for each LP in which it has nodes.
    lps: Vec<u8>,
    turns: Turns,
    /// Whether a thread's share of the nodes fits in its core's cache.
    do_shares_fit: bool,
}

struct Partition<'a> {
    scheduler: Scheduler<'a>,
    endpoints: Endpoints,
    /// The core on which it last ran.
    core: usize,
}

impl<'a> Partitions<'a> {
    /// Divides the nodes, whose `states` and recent numbers of `events` are in order of id, for at most so
    /// many `threads`. The [`Self::work_of_a_step`] of earlier partitions tells how finely.
    pub fn new(
        fabric: &'a Fabric,
        (states, events): (Vec<InitialState>, Vec<u64>),
        (threads, work_of_a_step): (usize, Option<Duration>),
        pool: &mut Pool,
    ) -> Self {
        let topology = &fabric.topology;
        let partitioning = Partitioning::for_threads(fabric, threads, &events, work_of_a_step);
        let count = partitioning.partitions();
        let threads = threads.min(count);
        let homes = Homes::new(count, threads);
        let nodes = partitioning.split(states).into_iter();
        let nodes = map(pool, &homes, nodes, |it| ArrangedNodes::new(fabric, &partitioning, it));
        let directory = Directory::new(&partitioning, nodes.iter().map(ArrangedNodes::ids));
        let (mut channels, endpoints) = Channels::between(count, directory.clone());
        let build = |(number, (nodes, endpoints))| {
            let placed = (&partitioning, directory.clone());
            let scheduler = Scheduler::with_directory(fabric, placed, nodes, None);
            channels.publish(number, &scheduler, Time::NEVER, TaskTime::default());
            CachePadded::new(Mutex::new(Partition { scheduler, endpoints, core: 0 }))
        };
        let partitions = map(pool, &homes, nodes.into_iter().zip(endpoints).enumerate(), build);
        let strictest_inputs = std::array::from_fn(|lp| {
            let inputs = partitions.iter().map(|it| lock(it).scheduler.remote_inputs(lp).to_vec());
            InputChannel::strictest(inputs.flatten())
        });
        let (slowest, _) = channels.end_step(&Vec::from_iter(0..count));

        let mut lps = vec![0; count];
        for node in topology.nodes() {
            lps[partitioning.partition_of(node)] |= 1 << lp_of(node, fabric);
        }
        let do_shares_fit = topology.node_count() / threads <= MAX_CACHED_NODES;
        Self {
            partitions,
            threads,
            channels,
            homes,
            spare_packets: SparePackets::default(),
            steps: 0,
            work_sums: (0.0, 0.0),
            slowest,
            strictest_inputs,
            lps,
            turns: Turns::new(&partitioning, topology),
            do_shares_fit,
        }
    }

    /// Runs all nodes up to the barrier at the `horizon`, and delivers all that they have sent. Returns the
    /// time of the tasks, with the stalls of all steps added up.
    pub fn run(&mut self, horizon: &mut Horizon, pool: &mut Pool) -> TaskTime {
        if let [only] = &self.partitions[..] {
            let began = Instant::now();
            core_claim::refresh(began);
            lock(only)
                .scheduler
                .run_to(horizon, |_, _| unreachable!("there is no other partition"));
            return TaskTime { busy: began.elapsed(), stalled: Duration::ZERO };
        }
        let (mut tasks, mut total) = (Vec::new(), TaskTime::default());
        for turn in [Turn::HostsAndSpines, Turn::LeavesAndCores].into_iter().cycle() {
            let until = horizon.ahead_of(self.slowest.next_event);
            let is_over = self.slowest.next_event >= until;
            self.list_tasks((!is_over).then_some(turn), until, &mut tasks);
            self.homes.run(pool, &tasks, |number| self.step(number, turn, until));
            let (slowest, TaskTime { busy, stalled }) = self.channels.end_step(&tasks);
            self.slowest = slowest;
            total = TaskTime { busy: total.busy + busy, stalled: total.stalled + stalled };
            self.work_sums.0 += busy.as_secs_f64();
            self.work_sums.1 += busy.as_secs_f64() * busy.as_secs_f64();
            self.steps += 1;
            if self.steps.is_multiple_of(STEPS_PER_BALANCING) {
                self.balance_homes();
            }
            if is_over {
                break;
            }
        }
        total
    }

    /// Returns the mean work of a step on all threads, in which each step counts by its work.
    pub fn work_of_a_step(&self) -> Option<Duration> {
        Duration::try_from_secs_f64(self.work_sums.1 / self.work_sums.0).ok()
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
                || (turn.is_some_and(|turn| self.turns.includes(number, turn))
                    && !self.channels.pass_over(number, of_sets[usize::from(self.lps[number])]))
        }));
    }

    /// Returns the time, up to `until`, before which nothing can arrive on these `inputs` from other partitions.
    fn safe_time(&self, inputs: &[InputChannel], until: Time) -> Time {
        let clock_of = |lp: usize| self.slowest.clocks[lp].max(self.slowest.next_event.min(until));
        inputs.iter().map(|input| input.safe_time(clock_of(input.lp))).fold(until, Time::min)
    }

    fn balance_homes(&mut self) {
        self.turns.reconsider(&self.channels.work, self.threads);
        for turn in [Turn::HostsAndSpines, Turn::LeavesAndCores] {
            self.homes.balance(&self.channels.work, |it| self.turns.includes(it, turn));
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
        stalls::begin_task(began);
        let Partition { scheduler, endpoints, core } = &mut *lock(&self.partitions[number]);
        let last_core = std::mem::replace(core, rustix::thread::sched_getcpu());
        scheduler.is_cached = self.do_shares_fit && last_core == *core;
        scheduler.skip_to(self.slowest.next_event.min(until));
        let next_in_mail = WORKSPACE.with_borrow_mut(|workspace| {
            self.channels.collect(number, endpoints, &mut workspace.mail);
            scheduler.accept_mail(&mut workspace.mail);
            let next_in_mail = scheduler.run_in(workspace, |it| self.advance(it, turn, until));
            self.channels.send(endpoints, workspace);
            self.spare_packets.even_out(&mut workspace.packets);
            next_in_mail
        });
        let ended = Instant::now();
        let time = TaskTime { busy: ended - began, stalled: stalls::end_task(began, ended) };
        self.channels.publish(number, scheduler, next_in_mail, time);
    }

    /// Runs the LPs of a `scheduler` whose `turn` it is, as far as is safe.
    fn advance(&self, scheduler: &mut Scheduler<'_>, turn: Turn, until: Time) {
        let [hosts, spines, leaves, cores] = [HOST_LP, SPINE_LP, LEAF_LP, CORE_LP]
            .map(|lp| self.safe_time(scheduler.remote_inputs(lp), until));
        let Turns { are_taken, are_hosts_local, .. } = self.turns;
        if !are_taken || turn == Turn::HostsAndSpines {
            if are_taken && !are_hosts_local {
                scheduler.advance(HOST_LP, hosts);
            }
            scheduler.advance(SPINE_LP, spines);
        }
        if !are_taken || turn == Turn::LeavesAndCores {
            scheduler.advance_edge(hosts, leaves);
            scheduler.advance(CORE_LP, cores);
        }
    }
}

impl Drop for Partitions<'_> {
    /// The other threads' workspaces end with them.
    fn drop(&mut self) {
        WORKSPACE.take();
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
