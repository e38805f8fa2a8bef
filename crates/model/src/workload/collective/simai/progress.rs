//! How far one rank has got with a collective that follows SimAI's schedule.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use super::Schedule;
use crate::units::Time;
use crate::workload::collective::participant::{Completion, CompletionKind};
use crate::workload::collective::{Algorithm, Launch, plan};
use crate::workload::{CompletionStatus, Message, ReadyMessage};

/// The state of one rank.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(in crate::workload::collective) struct Progress {
    rank: u32,
    /// For each stream, how many of its steps have been released.
    released: Vec<u32>,
    /// For each stream, how many of the messages that it waits for have arrived without a gap.
    received: Vec<u32>,
    /// The stream and step of each message that has overtaken an earlier one. Every message has its own
    /// connection and path, so that can happen, but a rank takes the steps in order.
    overtakers: BTreeSet<(u32, u32)>,
    /// The released messages that are waiting out the start delay: when each starts, and its index.
    delayed: VecDeque<(Time, u64)>,
    /// How many messages to and from this rank have ended.
    completions: u64,
    is_done: bool,
    /// Once anything has failed, all the rank's further messages fail without being sent.
    status: CompletionStatus,
}

impl Progress {
    pub fn new(rank: usize, schedule: &Schedule) -> Self {
        Self {
            rank: rank as u32,
            released: vec![0; schedule.streams() as usize],
            received: vec![0; schedule.streams() as usize],
            overtakers: BTreeSet::new(),
            delayed: VecDeque::new(),
            completions: 0,
            is_done: false,
            status: CompletionStatus::Succeeded,
        }
    }

    /// Releases the first message of every stream that does not have to wait for one to relay.
    pub fn begin(&mut self, now: Time, status: CompletionStatus, launch: Launch<'_>) {
        let schedule = schedule_of(launch);
        self.status = status;
        for stream in (0..schedule.streams()).filter(|&it| !schedule.is_relay(it)) {
            self.release(stream, now + schedule.start_delay, schedule);
        }
    }

    #[inline(never)]
    pub fn on_completion(&mut self, now: Time, completion: Completion, launch: Launch<'_>) {
        let schedule = schedule_of(launch);
        self.status = self.status.max(completion.status);
        self.completions += 1;
        self.is_done = self.completions == 2 * schedule.messages_per_rank();
        if completion.kind == CompletionKind::Acked || schedule.algorithm != Algorithm::Ring {
            return;
        }
        let (sender, index) = launch.locate(completion.id);
        let (step, senders_stream) = schedule.split(index);
        let (_, stream) = schedule.destination(sender as u32, senders_stream);
        self.overtakers.insert((stream, step));
        while self.overtakers.remove(&(stream, self.received[stream as usize])) {
            self.received[stream as usize] += 1;
            self.release(stream, now + schedule.step_delay, schedule);
        }
    }

    /// Releases the next message of `stream`, if it has one, to start at `at`. That is put off if need
    /// be, so that messages start in the order in which they were released.
    fn release(&mut self, stream: u32, at: Time, schedule: &Schedule) {
        let step = &mut self.released[stream as usize];
        if *step < schedule.steps {
            let at = self.delayed.back().map_or(at, |&(last, _)| at.max(last));
            self.delayed.push_back((at, schedule.index_of(*step, stream)));
            *step += 1;
        }
    }

    #[inline(never)]
    pub fn on_timer(&mut self, now: Time, launch: Launch<'_>, ready: &mut Vec<ReadyMessage>) {
        let schedule = schedule_of(launch);
        while let Some((_, index)) = self.delayed.pop_front_if(|(at, _)| *at <= now) {
            ready.push(ReadyMessage::new(self.message(index, schedule, launch), self.status));
        }
    }

    pub fn next_timer(&self) -> Time {
        self.delayed.front().map_or(Time::NEVER, |&(at, _)| at)
    }

    pub fn outcome(&self) -> Option<CompletionStatus> {
        self.is_done.then_some(self.status)
    }

    /// Returns the messages that have not been handed to the NIC.
    pub fn remaining(&self, launch: Launch<'_>) -> Vec<Message> {
        let schedule = schedule_of(launch);
        let unreleased = (0..).zip(&self.released).flat_map(|(stream, &released)| {
            (released..schedule.steps).map(move |step| schedule.index_of(step, stream))
        });
        let indices = self.delayed.iter().map(|&(_, index)| index).chain(unreleased);
        indices.map(|index| self.message(index, schedule, launch)).collect()
    }

    fn message(&self, index: u64, schedule: &Schedule, launch: Launch<'_>) -> Message {
        let (peer, _) = schedule.destination(self.rank, schedule.split(index).1);
        let dst = launch.communicator.hosts()[peer as usize];
        launch.message(self.rank as usize, index, dst, schedule.message_bytes)
    }
}

fn schedule_of(launch: Launch<'_>) -> &Schedule {
    let plan::Schedule::Simai(schedule) = &launch.plan.schedule else {
        unreachable!("a rank's progress is of the same kind as its plan")
    };
    schedule
}

impl Schedule {
    /// Returns the index of a message among those of its sender.
    fn index_of(&self, step: u32, stream: u32) -> u64 {
        u64::from(step) * u64::from(self.streams()) + u64::from(stream)
    }

    /// Returns the step and the stream of the message with this `index`.
    fn split(&self, index: u64) -> (u32, u32) {
        let streams = u64::from(self.streams());
        ((index / streams) as u32, (index % streams) as u32)
    }
}
