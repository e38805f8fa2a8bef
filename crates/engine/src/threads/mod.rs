//! A shard on each of a team of threads.
//!
//! The caller's thread is the first of them, and gives the others their orders. Between two of the
//! conductor's stops they keep in step by themselves (`stepper`): mail and clocks pass through the
//! `post`, and `hearing` says how far they let a band run. At a stop the `foreman` may ask for a
//! larger or smaller team, and the nodes are then dealt again.

mod channels;
mod core_claim;
mod input_clocks;
mod ring;
mod spin_wait;
mod stopwatch;
mod tuner;
mod worker;

use std::iter::Cycle;
use std::slice::Iter;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use cpu_time::ThreadTime;
use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use fabric_model::units::Time;

use crate::executor::{BarrierReport, Executor, count_with_noun};
use crate::initial_state::{InitialState, Snapshot};
use crate::partitioning::{Partitioning, rack_count};
use crate::{Error, SpareCores};
use channels::Channels;
use spin_wait::receive;
use tuner::{CpuUsage, Sample, ThreadTuner};
use worker::PartitionWorker;

enum Command {
    Load { partitioning: Arc<Partitioning>, nodes: Vec<(NodeId, InitialState)>, channels: Channels },
    Advance { from: Time, until: Time },
    Save,
    Unload,
    Finish { now: Time },
}

/// The answer to any order. What does not apply is empty.
struct Reply {
    report: BarrierReport,
    /// Each with how many events it has had since it was dealt.
    nodes: Vec<(NodeId, InitialState, u64)>,
    usage: CpuUsage,
}

/// One thread, whether or not it is in the team.
struct ThreadState<'a> {
    fabric: &'a Fabric,
    worker: Option<PartitionWorker<'a>>,
    has_peer_panicked: &'a AtomicBool,
}

struct ThreadExecutor<'a> {
    own: ThreadState<'a>,
    others: Vec<(Sender<Command>, Receiver<Reply>)>,
    /// Starts another thread.
    spawn: &'a dyn Fn() -> (Sender<Command>, Receiver<Reply>),
    borrowed: BorrowedCores,
    active: usize,
    tuner: ThreadTuner,
    script: Cycle<Iter<'a, usize>>,
    /// What the foreman has asked for. It is put off until the run is known to go on.
    next_active: Option<usize>,
    resize_time: Duration,
    transmissions: Option<u64>,
}

/// The cores that a team has taken on since it began.
#[derive(Default)]
struct BorrowedCores {
    spare: SpareCores,
    taken: usize,
    max_threads: usize,
}

/// How many threads a run may have.
#[derive(Default)]
pub(crate) struct ThreadBudget<'a> {
    /// The most that it begins with.
    pub threads: usize,
    /// The most that it may grow to, on cores that it finds here.
    pub growth: Option<(usize, &'a SpareCores)>,
    /// Sizes that overrule the foreman, if there are any.
    pub script: &'a [usize],
}

/// Deals the nodes to a team of threads, and lends that to `conduct`.
pub(crate) fn with_executor<T>(
    fabric: &Fabric,
    ThreadBudget { threads, growth, script }: ThreadBudget<'_>,
    states: Vec<InitialState>,
    coordinate: impl FnOnce(&mut dyn Executor) -> T,
) -> T {
    let partitioning = Partitioning::by_rack(&fabric.topology, threads);
    let active = partitioning.partitions();
    let has_peer_panicked = &AtomicBool::new(false);
    let thread = || ThreadState { fabric, worker: None, has_peer_panicked };
    let borrowed = growth.filter(|&(max_threads, _)| max_threads > active).map_or_else(
        BorrowedCores::default,
        |(max_threads, spare)| {
            let max_threads = max_threads.min(cores()).min(rack_count(&fabric.topology));
            BorrowedCores {
                spare: spare.clone(),
                taken: 0,
                max_threads: max_threads.saturating_sub(active),
            }
        },
    );
    std::thread::scope(|scope| {
        let spawn = &|| {
            let ((commands, command_receiver), (reply_sender, replies)) = (channel(), channel());
            let mut thread = thread();
            scope.spawn(move || {
                while let Some(command) = receive(&command_receiver) {
                    _ = reply_sender.send(thread.execute(command));
                }
            });
            (commands, replies)
        };
        let mut executor = ThreadExecutor {
            own: thread(),
            others: (1..active).map(|_| spawn()).collect(),
            spawn,
            borrowed,
            active,
            tuner: ThreadTuner::new(active, if active == 1 { 1 } else { active.min(cores()) }),
            script: script.iter().cycle(),
            next_active: None,
            resize_time: Duration::ZERO,
            transmissions: None,
        };
        executor.distribute(partitioning, states);
        coordinate(&mut executor)
    })
}

/// How many this process may use. Finding out reads several files.
pub(crate) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

impl ThreadState<'_> {
    fn execute(&mut self, command: Command) -> Reply {
        let began = ThreadTime::now();
        let (mut report, mut nodes, mut busy_time) =
            (BarrierReport::empty(), Vec::new(), Duration::ZERO);
        match (command, &mut self.worker) {
            (Command::Load { partitioning, nodes, channels }, worker) => {
                *worker = Some(PartitionWorker::new(
                    self.fabric,
                    &partitioning,
                    nodes,
                    channels,
                    self.has_peer_panicked,
                ));
            }
            (Command::Advance { from, until }, Some(worker)) => {
                busy_time = worker.run(from, until);
                report = worker.scheduler.report(until);
            }
            (Command::Save, Some(worker)) => report = worker.scheduler.save(),
            (Command::Finish { now }, Some(worker)) => report = worker.scheduler.finish(now),
            (Command::Unload, worker) => {
                nodes = worker.take().map_or(nodes, |it| it.scheduler.into_nodes())
            }
            (_, None) => unreachable!("only the team gets orders"),
        }
        let cpu_time = began.elapsed();
        Reply { report, nodes, usage: CpuUsage { cpu_time, min_cpu_time: cpu_time, busy_time } }
    }
}

impl Drop for ThreadState<'_> {
    fn drop(&mut self) {
        self.has_peer_panicked.fetch_or(std::thread::panicking(), Ordering::Relaxed);
    }
}

impl Drop for BorrowedCores {
    fn drop(&mut self) {
        self.spare.give(self.taken);
    }
}

impl ThreadExecutor<'_> {
    /// Starts a thread for each spare core that it can use, and lets the foreman try them.
    fn grow(&mut self) {
        let cores = self.borrowed.spare.take(self.borrowed.max_threads - self.borrowed.taken);
        if cores > 0 {
            self.borrowed.taken += cores;
            self.others.extend((0..cores).map(|_| (self.spawn)()));
            self.next_active = self.tuner.allow_more(cores).or(self.next_active);
        }
    }

    /// Has each of the team carry out the next of `orders`, all at once, and adds up their reports.
    fn broadcast(&mut self, mut commands: impl FnMut() -> Command) -> Reply {
        let (own_command, others) = (commands(), &self.others[..self.active - 1]);
        others.iter().for_each(|(other, _)| _ = other.send(commands()));
        let mut total = self.own.execute(own_command);
        for (_, replies) in others {
            let mut reply = receive(replies).expect("no thread of this run has panicked");
            total.report.merge(reply.report);
            total.nodes.append(&mut reply.nodes);
            total.usage = total.usage.with_other_threads(reply.usage);
        }
        total
    }

    fn distribute(&mut self, partitioning: Partitioning, states: Vec<InitialState>) {
        let all_channels = Channels::between(&self.own.fabric.topology, &partitioning);
        let mut assignments = partitioning.split(states).into_iter().zip(all_channels);
        self.active = partitioning.partitions();
        let partitioning = Arc::new(partitioning);
        self.broadcast(|| {
            let (nodes, channels) = assignments.next().expect("there is a share for each");
            Command::Load { partitioning: partitioning.clone(), nodes, channels }
        });
    }

    fn resize(&mut self, active: usize) {
        let began = Instant::now();
        let mut nodes = self.broadcast(|| Command::Unload).nodes;
        nodes.sort_unstable_by_key(|&(id, ..)| id);
        let (states, events): (_, Vec<_>) = nodes.into_iter().map(|(_, a, b)| (a, b)).unzip();
        self.distribute(
            Partitioning::by_events(&self.own.fabric.topology, active, &events),
            states,
        );
        self.resize_time = began.elapsed();
    }
}

impl Executor for ThreadExecutor<'_> {
    fn advance(&mut self, from: Time, until: Time) -> Result<BarrierReport, Error> {
        self.grow();
        let asked_for = self.next_active.take();
        if let Some(active) = self.script.next().copied().or(asked_for)
            && active != self.active
        {
            self.resize(active);
        }
        let began = Instant::now();
        let Reply { report, usage, .. } = self.broadcast(|| Command::Advance { from, until });
        let sent = report.progress.transmissions;
        if let Some(before) = self.transmissions.replace(sent) {
            let (transmissions, wall) = (sent.saturating_sub(before), began.elapsed());
            let epoch = Sample { epochs: 1, transmissions, wall, usage };
            self.next_active = self.tuner.observe(epoch, self.resize_time);
        }
        Ok(report)
    }

    fn save(&mut self) -> Result<Vec<Snapshot>, Error> {
        Ok(self.broadcast(|| Command::Save).report.snapshots)
    }

    fn finish(&mut self, now: Time) -> Result<BarrierReport, Error> {
        // After a quiet tail, one thread would have every connection to free.
        if self.active * 4 <= self.tuner.max_threads() {
            self.resize(self.tuner.max_threads());
        }
        Ok(self.broadcast(|| Command::Finish { now }).report)
    }

    fn placement(&self) -> String {
        count_with_noun(self.others.len() + 1, "thread", "threads")
    }
}
