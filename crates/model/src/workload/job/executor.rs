//! Runs the program of one rank.
//!
//! An operation is ready when its dependencies have ended. It begins when its stream is free too,
//! or when the collective before it on its communicator has ended. Operations are made as they
//! become ready, so the others take only one bit each.

mod exchanges;
mod remaining;

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use super::{Job, OpKind, Slot};
use crate::record::{Ending, OperationRecord, Waiting};
use crate::units::{Duration, Time};
use crate::workload::collective::Completion;
use crate::workload::downtime::Downtime;
use crate::workload::participants::{Owner, Participants};
use crate::workload::{CompletionStatus, Load, ReadyMessage, SortedQueue};
use exchanges::Communication;

/// If a job has more operations than this in an iteration, a run that ends early lists only those that were
/// ready. Each of the others takes a microsecond and 600 bytes to list, and its row has no time in it.
const MAX_OPERATIONS_LISTED: u64 = 1 << 18;

/// What an [`Executor`] is given for each event, and where it puts its results.
pub(in crate::workload) struct JobContext<'a> {
    pub now: Time,
    pub load: &'a Load,
    pub job: &'a Job,
    pub participants: &'a mut Participants,
    pub ready: &'a mut Vec<ReadyMessage>,
    pub records: &'a mut Vec<OperationRecord>,
}

/// The state of one rank of a [`Job`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(in crate::workload) struct Executor {
    owner: Owner,
    rank: u32,
    /// The iteration that the rank is in, or will begin next.
    iteration: u32,
    /// One bit for each operation of this iteration, which is set when it becomes ready. This is empty
    /// between iterations.
    was_ready: Vec<u8>,
    /// How many operations of this iteration have yet to end.
    unfinished: usize,
    /// `Failed` once any operation has failed. Later iterations then fail as a whole.
    status: CompletionStatus,
    /// For each operation of which only some dependencies have ended, how many have not, and the
    /// worst status so far.
    missing: BTreeMap<u32, (u32, CompletionStatus)>,
    /// The computations that are ready on each stream. The first has begun.
    streams: BTreeMap<u8, VecDeque<Task>>,
    /// How many collectives of this iteration have ended on each communicator.
    collectives_ended: BTreeMap<Slot, u32>,
    /// The collectives that are ready but wait for their communicator, by index.
    queued_collectives: BTreeMap<u32, Task>,
    /// The operations that are sending or receiving, by their first message id.
    communications: BTreeMap<u64, Communication>,
    /// The messages that arrived before their operation began, by its first message id.
    early: BTreeMap<u64, Vec<Completion>>,
    /// The operations that have ended and whose dependents have not been told. A queue keeps a long
    /// chain of instant operations from becoming a deep recursion. It is empty between events.
    ended: VecDeque<Task>,
    timers: SortedQueue<(Time, Timer)>,
    downtime: Downtime,
    /// Present only in a [replay](super::Replay), where nothing is sent. It has the first message id, the iteration and
    /// the index of each communication that has just begun.
    begun: Option<Vec<(u64, [u32; 2])>>,
}

/// An operation that has become ready.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Task {
    iteration: u32,
    index: u32,
    ready: Time,
    began: Option<Time>,
    waited_for: Option<u32>,
    status: CompletionStatus,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Timer {
    BeginIteration,
    /// The first computation of this stream ends.
    Stream(u8),
}

impl Executor {
    /// Returns the state of `rank` before the `job` starts.
    pub fn new(owner: Owner, rank: u32, job: &Job, downtime: Downtime) -> Self {
        let mut executor = Self {
            owner,
            rank,
            iteration: 0,
            was_ready: Vec::new(),
            unfinished: 0,
            status: CompletionStatus::Succeeded,
            missing: BTreeMap::new(),
            streams: BTreeMap::new(),
            collectives_ended: BTreeMap::new(),
            queued_collectives: BTreeMap::new(),
            communications: BTreeMap::new(),
            early: BTreeMap::new(),
            ended: VecDeque::new(),
            timers: SortedQueue::default(),
            downtime,
            begun: None,
        };
        executor.schedule_iteration(job.start, job);
        executor
    }

    pub fn next_timer(&self) -> Time {
        self.timers.first().map_or(Time::NEVER, |&(at, _)| at)
    }

    pub fn is_done(&self, job: &Job) -> bool {
        self.iteration == job.iterations && self.communications.is_empty()
    }

    /// Does whatever is due by now.
    pub fn on_timer(&mut self, cx: &mut JobContext<'_>) {
        while let Some((_, timer)) = self.timers.pop_first_if(|&(at, _)| at <= cx.now) {
            match timer {
                Timer::BeginIteration => self.begin_iteration(cx),
                Timer::Stream(stream) => self.end_computation(stream, cx),
            }
            self.release_dependents(cx);
        }
    }

    /// Handles the end of the operation that has this first message id.
    pub fn on_ended(&mut self, first_id: u64, status: CompletionStatus, cx: &mut JobContext<'_>) {
        let Communication { task, .. } =
            self.communications.remove(&first_id).expect("it is under way");
        self.end(Task { status: task.status.max(status), ..task }, cx);
        self.release_dependents(cx);
    }

    /// Records the operations that have not ended, because the run has. Later iterations are left
    /// out, because they may have any number of operations.
    pub fn finish(&self, job: &Job, records: &mut Vec<OperationRecord>) {
        let ending = Ending::Unfinished(Waiting::ForEarlierStep);
        let tasks = (self.streams.values().flatten())
            .chain(self.queued_collectives.values())
            .chain(self.communications.values().map(|it| &it.task));
        records.extend(tasks.map(|task| self.record(task, ending)));
        if job.operations_per_iteration > MAX_OPERATIONS_LISTED {
            return;
        }
        let is_waiting = |&index: &u32| !self.was_ready.is_empty() && !self.was_ready(index);
        for index in (0..job.programs.of(self.rank).ops.len() as u32).filter(is_waiting) {
            if !job.programs.op(self.rank, index).kind.is_skipped_in(self.iteration) {
                let task = self.task(index, Time::NEVER, None, self.status);
                records.push(OperationRecord { ready: None, ..self.record(&task, ending) });
            }
        }
    }

    /// Returns whether the operation with this `index` has become ready in the present iteration.
    fn was_ready(&self, index: u32) -> bool {
        self.was_ready.get(index as usize / 8).is_some_and(|bits| bits >> (index % 8) & 1 == 1)
    }

    fn schedule_iteration(&mut self, earliest: Time, job: &Job) {
        if job.programs.of(self.rank).ops.is_empty() {
            self.iteration = job.iterations;
        } else if self.iteration < job.iterations {
            let lateness = job.stragglers.lateness(self.rank as usize, self.iteration);
            self.timers
                .add((self.downtime.end_of_computation(earliest, lateness), Timer::BeginIteration));
        }
    }

    fn begin_iteration(&mut self, cx: &mut JobContext<'_>) {
        self.unfinished = cx.job.programs.of(self.rank).ops.len();
        self.was_ready = vec![0; self.unfinished.div_ceil(8)];
        for &index in &cx.job.graph(self.rank).roots {
            self.on_ready(self.task(index, cx.now, None, self.status), cx);
        }
    }

    fn end_iteration(&mut self, cx: &mut JobContext<'_>) {
        self.iteration += 1;
        self.was_ready.clear();
        self.collectives_ended.clear();
        // A message that arrived after its operation had ended was taken for an early one.
        let first_id = cx.job.first_id(cx.load, self.iteration);
        self.early = self.early.split_off(&first_id);
        self.schedule_iteration(cx.now, cx.job);
    }

    fn task(&self, index: u32, ready: Time, after: Option<u32>, status: CompletionStatus) -> Task {
        Task { iteration: self.iteration, index, ready, began: None, waited_for: after, status }
    }

    fn on_ready(&mut self, task: Task, cx: &mut JobContext<'_>) {
        self.was_ready[task.index as usize / 8] |= 1 << (task.index % 8);
        match cx.job.programs.op(self.rank, task.index).kind {
            kind if kind.is_skipped_in(self.iteration) => self.ended.push_back(task),
            OpKind::Compute { duration: Duration::ZERO, .. } => {
                self.end(Task { began: Some(cx.now), ..task }, cx);
            }
            OpKind::Compute { stream, .. } => {
                let queue = self.streams.entry(stream).or_default();
                queue.push_back(task);
                if queue.len() == 1 {
                    self.begin_computation(stream, task.waited_for, cx);
                }
            }
            OpKind::Collective { communicator, .. }
                if cx.job.graph(self.rank).positions[task.index as usize]
                    > self.collectives_ended.get(&communicator).copied().unwrap_or(0) =>
            {
                self.queued_collectives.insert(task.index, task);
            }
            OpKind::Write { is_blocking: false, .. } => {
                self.ended.push_back(task);
                self.begin_communication(task, cx);
            }
            _ => self.begin_communication(task, cx),
        }
    }

    /// Begins the first computation that is ready on `stream`, if there is one.
    fn begin_computation(&mut self, stream: u8, waited_for: Option<u32>, cx: &JobContext<'_>) {
        if let Some(task) = self.streams.get_mut(&stream).and_then(VecDeque::front_mut)
            && let OpKind::Compute { duration, .. } = cx.job.programs.op(self.rank, task.index).kind
        {
            task.began = Some(cx.now);
            task.waited_for = waited_for;
            let (end, status) = self.downtime.compute(cx.now, duration);
            task.status = task.status.max(status);
            self.timers.add((end, Timer::Stream(stream)));
        }
    }

    fn end_computation(&mut self, stream: u8, cx: &mut JobContext<'_>) {
        let task = self.streams.get_mut(&stream).and_then(VecDeque::pop_front);
        let task = task.expect("a stream has a timer only while it computes");
        self.begin_computation(stream, Some(task.index), cx);
        self.end(task, cx);
    }

    /// Records that `task` has ended, and queues it so that its dependents are released.
    fn end(&mut self, task: Task, cx: &mut JobContext<'_>) {
        let ending = match task.status {
            CompletionStatus::Succeeded => Ending::Acked,
            CompletionStatus::Failed => Ending::Failed,
        };
        cx.records.push(self.record(&task, ending));
        let kind = cx.job.programs.op(self.rank, task.index).kind;
        // A write that does not block released its dependents when it began.
        if !matches!(kind, OpKind::Write { is_blocking: false, .. }) {
            self.ended.push_back(task);
        }
    }

    fn release_dependents(&mut self, cx: &mut JobContext<'_>) {
        while let Some(task) = self.ended.pop_front() {
            let (program, graph) = (cx.job.programs.of(self.rank), cx.job.graph(self.rank));
            let index = task.index as usize;
            // A skipped write has no row and an asynchronous one has not ended, so their dependents
            // name what those waited for in turn.
            let cause = if task.began.is_some() { Some(task.index) } else { task.waited_for };
            self.status = self.status.max(task.status);
            if let OpKind::Collective { communicator, .. } = program.ops[index].kind {
                *self.collectives_ended.entry(communicator).or_default() += 1;
                if let Some(next) = graph.next_collectives[index]
                    && let Some(next) = self.queued_collectives.remove(&next)
                {
                    self.begin_communication(Task { waited_for: cause, ..next }, cx);
                }
            }
            for &next in &graph.dependents[index] {
                let all = (program.ops[next as usize].after.len() as u32, task.status);
                let (missing, status) = self.missing.remove(&next).unwrap_or(all);
                let status = status.max(task.status);
                if missing == 1 {
                    self.on_ready(self.task(next, cx.now, cause, status), cx);
                } else {
                    self.missing.insert(next, (missing - 1, status));
                }
            }
            self.unfinished -= 1;
            if self.unfinished == 0 {
                self.end_iteration(cx);
            }
        }
    }

    fn record(&self, task: &Task, ending: Ending) -> OperationRecord {
        OperationRecord {
            load: self.owner.load,
            rank: self.rank,
            iteration: task.iteration,
            index: task.index,
            ready: Some(task.ready),
            began: task.began,
            waited_for: task.waited_for,
            ending,
        }
    }
}
