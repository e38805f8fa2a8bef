//! The state of one rank of a training job, which alternates between computing and communicating.

use serde::{Deserialize, Serialize};

use super::{Collective, Completion, Participant};
use crate::units::Time;
use crate::workload::downtime::Downtime;
use crate::workload::participants::{Owner, Participants, Start};
use crate::workload::{CompletionStatus, Load, ReadyMessage, Unsent};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(in crate::workload) struct Rank {
    owner: Owner,
    rank: usize,
    /// The iteration that this rank is in or, while it computes, the one that it will begin next.
    iteration: u32,
    /// When the rank begins its next iteration, or [`Time::NEVER`] if that is not known yet.
    begins_at: Time,
    /// Completions that arrived before this rank began their iteration, from ranks that are ahead of
    /// it.
    early: Vec<Completion>,
    /// `Failed` once an iteration has failed. Everything that this rank has yet to send then fails
    /// too.
    status: CompletionStatus,
    downtime: Downtime,
}

impl Rank {
    pub fn new(owner: Owner, rank: usize, job: &Collective, downtime: Downtime) -> Self {
        Self {
            owner,
            rank,
            iteration: 0,
            begins_at: downtime.end_of_computation(job.start, job.stragglers.lateness(rank, 0)),
            early: Vec::new(),
            status: CompletionStatus::Succeeded,
            downtime,
        }
    }

    pub fn is_done(&self, job: &Collective) -> bool {
        self.iteration == job.iterations()
    }

    pub fn iterations_ended(&self) -> u32 {
        self.iteration
    }

    pub fn status(&self) -> CompletionStatus {
        self.status
    }

    /// Keeps a rank that has just ended an iteration from computing, until [`Self::unblock`].
    pub fn block(&mut self) {
        self.begins_at = Time::NEVER;
    }

    /// Lets the rank compute its next iteration, because what it waited for has ended with `status`.
    pub fn unblock(&mut self, now: Time, status: CompletionStatus, job: &Collective) {
        self.status = self.status.max(status);
        self.schedule_next_iteration(now, job);
    }

    /// Returns when [`Self::begin_iteration`] must next be called, which may be [`Time::NEVER`].
    pub fn next_timer(&self) -> Time {
        self.begins_at
    }

    /// Adds the next iteration to the `participants`. [`Self::end_iteration`] must be called when it ends there.
    pub fn begin_iteration(
        &mut self,
        now: Time,
        load: &Load,
        job: &Collective,
        participants: &mut Participants,
        ready: &mut Vec<ReadyMessage>,
    ) {
        let is_due = |it: &mut Completion| job.iteration_of(load, it.id) == Some(self.iteration);
        let start = Start {
            owner: self.owner,
            launch: job.launch(load, self.iteration),
            plan: job.plan_index(self.iteration),
            position: self.rank,
            status: self.status,
            early: self.early.extract_if(.., is_due).collect(),
        };
        self.begins_at = Time::NEVER;
        if let Some(status) = participants.begin(now, start, ready) {
            self.end_iteration(now, status, job);
        }
    }

    pub fn end_iteration(&mut self, now: Time, status: CompletionStatus, job: &Collective) {
        self.status = status;
        self.iteration += 1;
        self.schedule_next_iteration(now, job);
    }

    /// Keeps a `completion` if it belongs to an iteration that this rank has yet to begin.
    pub fn keep_if_early(&mut self, completion: Completion, load: &Load, job: &Collective) {
        if job.iteration_of(load, completion.id).is_some_and(|it| it >= self.iteration) {
            self.early.push(completion);
        }
    }

    /// Adds the messages that this rank has not yet handed to the NIC.
    pub fn add_remaining(
        &self,
        loads: &[Load],
        job: &Collective,
        participants: &Participants,
        unsent: &mut Unsent<'_>,
    ) {
        let (load, mut iteration) = (&loads[self.owner.load as usize], self.iteration);
        while iteration < job.iterations() {
            let launch = job.launch(load, iteration);
            let under_way = participants.under_way(launch.first_id.0, loads).map(|it| it.1);
            let unbegun = Participant::new(self.rank, launch.plan);
            unsent.add_of_launch(under_way.unwrap_or(&unbegun), launch);
            iteration += 1;
            if under_way.is_none() && !unsent.has_room() {
                // The other iterations of this size have as many messages.
                let count = Participant::count_messages(self.rank, launch);
                let next_size = iteration.next_multiple_of(job.iterations_per_size);
                unsent.count(launch.tag, count * u64::from(next_size - iteration));
                iteration = next_size;
            }
        }
    }

    fn schedule_next_iteration(&mut self, now: Time, job: &Collective) {
        if !self.is_done(job) {
            let lateness = job.stragglers.lateness(self.rank, self.iteration);
            self.begins_at = self.downtime.end_of_computation(now, job.compute + lateness);
        }
    }
}
