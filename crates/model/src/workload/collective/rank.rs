//! The state of one rank of a training job, which alternates between computing and communicating.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Collective;
use super::pattern::Channels;
use crate::ids::MessageId;
use crate::units::Time;
use crate::workload::{CompletionStatus, Load, Message, ReadyMessage};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(in crate::workload) struct Rank {
    rank: usize,
    /// The iteration that this rank is in or, while it computes, the one that it will begin next.
    iteration: u32,
    is_computing: bool,
    /// For each transfer of this iteration that has had some of its prerequisites, how many are
    /// missing.
    missing_receipts: BTreeMap<u32, u32>,
    /// For each transfer of this iteration, whether it has been handed to the NIC.
    made: Vec<bool>,
    received: usize,
    /// Transfers that arrived before this rank began their iteration, from ranks that are ahead of
    /// it.
    early: Vec<(MessageId, CompletionStatus)>,
    /// `Failed` once any received transfer has failed. Everything that this rank has yet to send
    /// then fails too.
    status: CompletionStatus,
}

impl Rank {
    pub fn new(rank: usize) -> Self {
        Self {
            rank,
            iteration: 0,
            is_computing: true,
            missing_receipts: BTreeMap::new(),
            made: Vec::new(),
            received: 0,
            early: Vec::new(),
            status: CompletionStatus::Succeeded,
        }
    }

    pub fn is_done(&self, job: &Collective) -> bool {
        self.iteration == job.iterations()
    }

    /// Returns when this rank begins its next iteration, if it could begin at `time`. That is later
    /// if the rank is a straggler.
    pub fn ready_after(&self, time: Time, job: &Collective) -> Time {
        time + job.stragglers.lateness(self.rank, self.iteration)
    }

    /// Begins an iteration, and appends to `ready` the transfers that can be sent. If everything
    /// that the iteration needs has already arrived, this returns when the next iteration begins.
    pub fn begin(
        &mut self,
        now: Time,
        load: &Load,
        job: &Collective,
        ready: &mut Vec<ReadyMessage>,
    ) -> Option<Time> {
        let pattern = self.pattern(load, job);
        self.is_computing = false;
        self.made = vec![false; pattern.sends(self.rank) as usize];
        for index in 0..pattern.sends(self.rank) {
            if pattern.prerequisite_count(self.rank, index) == 0 {
                self.make(index, &pattern, load, job, ready);
            }
        }
        for (id, status) in std::mem::take(&mut self.early) {
            self.count_receipt(id, status, load, job, ready);
        }
        self.complete(now, job)
    }

    /// Handles a transfer to this rank, and appends to `ready` the transfers that it releases. If
    /// it completes the iteration, this returns when the next one begins.
    pub fn receive(
        &mut self,
        now: Time,
        id: MessageId,
        status: CompletionStatus,
        load: &Load,
        job: &Collective,
        ready: &mut Vec<ReadyMessage>,
    ) -> Option<Time> {
        self.count_receipt(id, status, load, job, ready);
        self.complete(now, job)
    }

    /// Returns the messages that this rank has not yet handed to the NIC.
    pub fn remaining(&self, load: &Load, job: &Collective) -> Vec<Message> {
        let is_made = |iteration, index| {
            iteration == self.iteration && !self.is_computing && self.made[index as usize]
        };
        let mut messages = Vec::new();
        for iteration in self.iteration..job.iterations() {
            let pattern = job.pattern(iteration, load.hosts.len());
            let unmade = (0..pattern.sends(self.rank)).filter(|&index| !is_made(iteration, index));
            messages
                .extend(unmade.map(|index| self.message(iteration, index, &pattern, load, job)));
        }
        messages
    }

    fn pattern(&self, load: &Load, job: &Collective) -> Channels {
        job.pattern(self.iteration, load.hosts.len())
    }

    fn count_receipt(
        &mut self,
        id: MessageId,
        status: CompletionStatus,
        load: &Load,
        job: &Collective,
        ready: &mut Vec<ReadyMessage>,
    ) {
        let (number, sends) = (id.0 - load.first_id.0, job.ids_per_rank(load.hosts.len()));
        let (index, turn) = ((number % sends) as u32, (number / sends) as usize);
        let (sender, iteration) = (turn % load.hosts.len(), (turn / load.hosts.len()) as u32);
        if self.is_computing || iteration != self.iteration {
            return self.early.push((id, status));
        }
        self.received += 1;
        self.status = self.status.max(status);
        let pattern = self.pattern(load, job);
        for next in pattern.dependents(sender, index) {
            match self
                .missing_receipts
                .remove(&next)
                .unwrap_or_else(|| pattern.prerequisite_count(self.rank, next))
            {
                1 => self.make(next, &pattern, load, job, ready),
                missing_receipts => _ = self.missing_receipts.insert(next, missing_receipts - 1),
            }
        }
    }

    fn complete(&mut self, now: Time, job: &Collective) -> Option<Time> {
        if self.is_computing || self.received < self.made.len() {
            return None;
        }
        self.iteration += 1;
        self.received = 0;
        self.is_computing = true;
        (!self.is_done(job)).then(|| self.ready_after(now + job.compute, job))
    }

    fn make(
        &mut self,
        index: u32,
        pattern: &Channels,
        load: &Load,
        job: &Collective,
        ready: &mut Vec<ReadyMessage>,
    ) {
        self.made[index as usize] = true;
        let message = self.message(self.iteration, index, pattern, load, job);
        ready.push(ReadyMessage {
            channel: pattern.channel(index) as u8,
            ..ReadyMessage::new(message, self.status)
        });
    }

    fn message(
        &self,
        iteration: u32,
        index: u32,
        pattern: &Channels,
        load: &Load,
        job: &Collective,
    ) -> Message {
        let transfer = pattern.transfer(self.rank, index);
        let turn = u64::from(iteration) * load.hosts.len() as u64 + self.rank as u64;
        let number = turn * job.ids_per_rank(load.hosts.len()) + u64::from(index);
        load.message(number, load.hosts[transfer.to], transfer.data.bytes)
    }
}
