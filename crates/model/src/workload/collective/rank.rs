//! The state of one rank of a training job, which alternates between computing and communicating.

use serde::{Deserialize, Serialize};

use super::{Collective, Completion, Participant};
use crate::units::Time;
use crate::workload::downtime::Downtime;
use crate::workload::{CompletionStatus, Granularity, Load, ReadyMessage, Unsent};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(in crate::workload) struct Rank {
    rank: usize,
    /// The iteration that this rank is in or, while it computes, the one that it will begin next.
    iteration: u32,
    /// The rank's part in the current iteration, or `None` while it computes.
    participant: Option<Box<Participant>>,
    /// When the rank begins its next iteration, or [`Time::NEVER`] if that is not known yet.
    begins_at: Time,
    /// Completions that arrived before this rank began their iteration, from ranks that are ahead of
    /// it.
    early: Vec<Completion>,
    /// `Failed` once an iteration has failed. Everything that this rank has yet to send then fails
    /// too.
    status: CompletionStatus,
    downtime: Downtime,
    granularity: Granularity,
}

impl Rank {
    pub fn new(rank: usize, job: &Collective, downtime: Downtime) -> Self {
        Self {
            rank,
            iteration: 0,
            participant: None,
            begins_at: job.start + job.stragglers.lateness(rank, 0),
            early: Vec::new(),
            status: CompletionStatus::Succeeded,
            downtime,
            granularity: Granularity::Slices,
        }
    }

    pub fn set_granularity(&mut self, granularity: Granularity) {
        self.granularity = granularity;
        if let Some(participant) = &mut self.participant {
            participant.set_granularity(granularity);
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

    /// Returns when [`Self::on_timer`] must next be called.
    pub fn next_timer(&self) -> Time {
        self.participant.as_ref().map_or(self.begins_at, |it| it.next_timer())
    }

    /// Begins the next iteration if that is due, and otherwise continues the current one.
    pub fn on_timer(
        &mut self,
        now: Time,
        load: &Load,
        job: &Collective,
        ready: &mut Vec<ReadyMessage>,
    ) {
        if let Some(participant) = &mut self.participant {
            participant.on_timer(now, job.launch(load, self.iteration), ready);
        } else if self.begins_at <= now {
            let launch = job.launch(load, self.iteration);
            let mut participant = Participant::new(self.rank, launch.plan);
            participant.set_granularity(self.granularity);
            let is_due =
                |it: &mut Completion| job.iteration_of(load, it.id) == Some(self.iteration);
            for completion in self.early.extract_if(.., is_due) {
                participant.on_completion(now, completion, launch, ready);
            }
            participant.begin(now, self.status, launch, ready);
            self.participant = Some(Box::new(participant));
            self.begins_at = Time::NEVER;
        }
        self.end_iteration_if_complete(now, job);
    }

    /// Handles a `completion` if it belongs to the iteration that is under way, and returns whether it does.
    pub fn on_completion(
        &mut self,
        now: Time,
        completion: Completion,
        load: &Load,
        job: &Collective,
        ready: &mut Vec<ReadyMessage>,
    ) -> bool {
        let Some(participant) = &mut self.participant else { return false };
        let launch = job.launch(load, self.iteration);
        if completion.id.0.wrapping_sub(launch.first_id.0) >= launch.plan.ids() {
            return false;
        }
        participant.on_completion(now, completion, launch, ready);
        self.end_iteration_if_complete(now, job);
        true
    }

    /// Keeps a `completion` if it belongs to an iteration that this rank has yet to begin.
    pub fn keep_if_early(&mut self, completion: Completion, load: &Load, job: &Collective) {
        if job.iteration_of(load, completion.id).is_some_and(|it| it >= self.iteration) {
            self.early.push(completion);
        }
    }

    /// Adds the messages that this rank has not yet handed to the NIC.
    pub fn add_remaining(&self, load: &Load, job: &Collective, unsent: &mut Unsent) {
        let mut iteration = self.iteration;
        while iteration < job.iterations() {
            let launch = job.launch(load, iteration);
            let participant = self.participant.as_ref().filter(|_| iteration == self.iteration);
            let messages = match participant {
                Some(participant) => participant.remaining(launch),
                None => Participant::new(self.rank, launch.plan).remaining(launch),
            };
            unsent.add_of_launch(&messages, launch);
            iteration += 1;
            if participant.is_none() && !unsent.has_room() {
                // The other iterations of this size have as many messages.
                let count = messages.len() as u64 + launch.count_later_legs(&messages);
                let next_size = iteration.next_multiple_of(job.iterations_per_size);
                unsent.count(launch.tag, count * u64::from(next_size - iteration));
                iteration = next_size;
            }
        }
    }

    fn end_iteration_if_complete(&mut self, now: Time, job: &Collective) {
        let Some(status) = self.participant.as_ref().and_then(|it| it.outcome()) else { return };
        self.status = status;
        self.participant = None;
        self.iteration += 1;
        self.schedule_next_iteration(now, job);
    }

    fn schedule_next_iteration(&mut self, now: Time, job: &Collective) {
        if !self.is_done(job) {
            // A host that never returns still posts its messages, so that they fail and the run ends.
            let computed = self.downtime.end_of_computation(now, job.compute);
            self.begins_at = computed.unwrap_or(now + job.compute)
                + job.stragglers.lateness(self.rank, self.iteration);
        }
    }
}
