//! Runs the programs of all jobs again without a network, with a given duration for each collective, send, receive and write.
//!
//! The durations may have been measured in separate simulations of parts of a run. The replay puts them on one time axis.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use serde::{Deserialize, Serialize};

use super::{Executor, Job, JobContext};
use crate::fault::Fault;
use crate::ids::MessageId;
use crate::record::{Event, OperationRecord, Record};
use crate::units::{Duration, Time};
use crate::workload::downtime::Downtime;
use crate::workload::participants::{Owner, Participants};
use crate::workload::{CompletionStatus, Load, LoadKind};

/// How long one rank's part in a communication takes.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Timing {
    /// It ends so long after the last of its ranks has begun it.
    AfterLastRank(Duration),
    /// It ends so long after this rank has begun it.
    AfterOwnStart(Duration),
}

/// The state of a replay.
#[derive(Serialize, Deserialize)]
pub struct Replay {
    now: Time,
    /// The ranks of each load. Only jobs have any.
    ranks: Vec<Vec<Executor>>,
    due: BinaryHeap<Reverse<(Time, Due)>>,
    /// The communications that some of their ranks have yet to begin, by their first message ids.
    gathering: BTreeMap<u64, Gathering>,
}

/// A timer of a rank, or the end of its communication that has this first message id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Due {
    load: u32,
    rank: u32,
    first_id: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct Gathering {
    missing: usize,
    waiting: Vec<(Duration, Due)>,
}

fn job_of(load: &Load) -> Option<&Job> {
    let LoadKind::Job(job) = &load.kind else { return None };
    Some(job)
}

impl Replay {
    /// Returns the jobs among the `loads` as they are before they start.
    pub fn new(loads: &[Load], faults: &[Fault]) -> Self {
        let (ranks, due, gathering) = Default::default();
        let mut replay = Self { now: Time::ZERO, ranks, due, gathering };
        for (number, load) in (0..).zip(loads) {
            let mut ranks = Vec::new();
            for (job, (rank, &host)) in job_of(load).into_iter().cycle().zip((0..).zip(&load.hosts))
            {
                let (owner, downtime) =
                    (Owner { member: 0, load: number }, Downtime::of(host, faults));
                let executor = Executor::new(owner, rank, job, downtime).without_network();
                replay.schedule(executor.next_timer(), Due { load: number, rank, first_id: None });
                ranks.push(executor);
            }
            replay.ranks.push(ranks);
        }
        replay
    }

    /// Handles the next event, and appends the operations that it ends to `records`. Returns false if no event is left.
    /// `timing_of` is given the [key](OperationRecord::key) of each communication that begins.
    pub fn step(
        &mut self,
        loads: &[Load],
        timing_of: impl Fn([u32; 4]) -> Timing,
        records: &mut Vec<Record>,
    ) -> bool {
        let Some(Reverse((now, due))) = self.due.pop() else { return self.release_oldest() };
        let load = &loads[due.load as usize];
        let job = job_of(load).expect("only jobs have ranks");
        let executor = &mut self.ranks[due.load as usize][due.rank as usize];
        let (participants, mut ended) = (&mut Participants::default(), Vec::new());
        let ready = &mut Vec::new();
        let cx = &mut JobContext { now, load, job, participants, ready, records: &mut ended };
        let earlier_timer = executor.next_timer();
        match due.first_id {
            Some(first_id) => executor.on_ended(first_id, CompletionStatus::Succeeded, cx),
            None => executor.on_timer(cx),
        }
        let (timer, begun) = (executor.next_timer(), executor.take_begun());
        self.now = now;
        if timer != earlier_timer {
            self.schedule(timer, Due { first_id: None, ..due });
        }
        for (first_id, [iteration, index]) in begun {
            let launch = load.launch_of(MessageId(first_id));
            let ranks = launch.map_or(1, |it| it.communicator.ranks());
            let timing = timing_of([due.load, due.rank, iteration, index]);
            self.begin(Due { first_id: Some(first_id), ..due }, (first_id, ranks), timing);
        }
        let node = load.hosts[due.rank as usize];
        let record = |it: OperationRecord| Record {
            at: now,
            node,
            event: Event::OperationEnded(Box::new(it)),
        };
        records.extend(ended.into_iter().map(record));
        true
    }

    fn schedule(&mut self, at: Time, due: Due) {
        if at != Time::NEVER {
            self.due.push(Reverse((at, due)));
        }
    }

    fn begin(&mut self, end: Due, (first_id, ranks): (u64, usize), timing: Timing) {
        let new = || Gathering { missing: ranks, waiting: Vec::new() };
        let gathering = self.gathering.entry(first_id).or_insert_with(new);
        gathering.missing -= 1;
        match timing {
            Timing::AfterLastRank(duration) => gathering.waiting.push((duration, end)),
            Timing::AfterOwnStart(duration) => self.due.push(Reverse((self.now + duration, end))),
        }
        if gathering.missing == 0 {
            self.release(first_id);
            self.gathering.remove(&first_id);
        }
    }

    fn release(&mut self, first_id: u64) {
        let waiting = self.gathering.get_mut(&first_id).map(|it| std::mem::take(&mut it.waiting));
        for (duration, end) in waiting.unwrap_or_default() {
            self.schedule(self.now + duration, end);
        }
    }

    /// A rank may have ended after the last rank's start without having waited for it. Such waits can form a cycle if
    /// they were seen in separate simulations, so this ends one. It returns false if there is none.
    fn release_oldest(&mut self) -> bool {
        let oldest = self.gathering.iter().find(|(_, it)| !it.waiting.is_empty());
        oldest.map(|(&first_id, _)| first_id).map(|it| self.release(it)).is_some()
    }
}
