//! Loads of storage writes: those of single hosts at fixed times, and the checkpoints of a job that
//! repeats a collective.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::storage::{Storage, Writer};
use super::{CompletionStatus, Load, ReadyMessage, Unsent};
use crate::ids::MessageId;
use crate::message::Waiting;
use crate::units::{Bytes, Time};

/// A series of writes by the hosts of a load.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Writes {
    /// Where the data goes.
    pub storage: Storage,
    /// What one writer stores in one write, before it is replicated.
    pub bytes: Bytes,
    /// Who writes, and when.
    pub starts: WriteStarts,
}

/// What starts the writes of a load.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum WriteStarts {
    /// Each write has one writer and a fixed time. They are in order of time.
    Planned(Vec<Write>),
    /// Each write is a checkpoint, in which every rank of a training job is a writer.
    Checkpoints(Checkpoints),
}

/// One write by one host.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Write {
    /// When it starts.
    pub at: Time,
    /// The writer's position among the load's hosts.
    pub writer: u32,
    /// Random bits that choose its storage hosts.
    pub draw: u32,
}

/// When the ranks of a training job write their checkpoints.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Checkpoints {
    /// The index of the job's load, which comes earlier and has the same hosts.
    pub job: u32,
    /// A rank writes each time that it has finished this many more iterations.
    pub every: u32,
    /// How many checkpoints there are.
    pub count: u32,
    /// Whether a rank waits for the servers' ACKs before it goes on computing.
    pub is_blocking: bool,
}

impl Writes {
    /// Returns the number of writes, and the number of writers in each. The load has this many
    /// `hosts`.
    pub fn count_and_writers(&self, hosts: usize) -> (u64, u64) {
        match &self.starts {
            WriteStarts::Planned(writes) => (writes.len() as u64, 1),
            WriteStarts::Checkpoints(checkpoints) => (checkpoints.count.into(), hosts as u64),
        }
    }

    /// Returns the payload bytes of all writes, with their replicas.
    pub fn payload(&self, hosts: usize) -> f64 {
        let (count, writers) = self.count_and_writers(hosts);
        self.bytes.as_f64() * f64::from(self.storage.replicas) * count as f64 * writers as f64
    }

    /// Returns the initial state of the shard of a checkpoint that the message `id` belongs to.
    pub(super) fn shard_of(&self, load: &Load, id: MessageId) -> Option<Writer> {
        let WriteStarts::Checkpoints(checkpoints) = &self.starts else { return None };
        let turn = id.0.checked_sub(load.first_id.0)? / self.storage.ids(self.bytes);
        let (number, position) = (turn / load.hosts.len() as u64, turn % load.hosts.len() as u64);
        (number < checkpoints.count.into()).then(|| self.writer(load, number, position as u32))
    }

    /// Returns the initial state of every writer, with the number of its write and any fixed start.
    pub(super) fn all_writers(&self, load: &Load) -> Vec<(u64, Option<Time>, Writer)> {
        let (count, writers) = self.count_and_writers(load.hosts.len());
        let turns = (0..count).flat_map(|number| (0..writers as u32).map(move |it| (number, it)));
        let writer = |(number, position): (u64, u32)| match &self.starts {
            WriteStarts::Planned(writes) => {
                let Write { at, writer, .. } = writes[number as usize];
                (number, Some(at), self.writer(load, number, writer))
            }
            WriteStarts::Checkpoints(_) => (number, None, self.writer(load, number, position)),
        };
        turns.map(writer).collect()
    }

    /// Returns the initial state of the host at `position` in the write `number`.
    fn writer(&self, load: &Load, number: u64, position: u32) -> Writer {
        let (offset, turn) = match &self.starts {
            WriteStarts::Planned(writes) => (writes[number as usize].draw, number),
            WriteStarts::Checkpoints(_) => {
                let turn = number * load.hosts.len() as u64 + u64::from(position);
                (self.storage.offset_of(position), turn)
            }
        };
        Writer {
            host: load.hosts[position as usize],
            offset,
            bytes: self.bytes,
            first_id: MessageId(load.first_id.0 + turn * self.storage.ids(self.bytes)),
            priority: self.storage.priority.unwrap_or(load.priority),
            tag: load.tag,
            posted: 0,
            acks: Default::default(),
            status: CompletionStatus::Succeeded,
        }
    }
}

/// Generates the writes of one host.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct StorageClient {
    position: u32,
    /// The number of the next write that this host takes part in, or the number of writes if there
    /// is none.
    next_write: u64,
    /// The writes that have begun and have not ended, by their first message ids.
    writers: BTreeMap<u64, Writer>,
}

impl StorageClient {
    pub fn new(position: u32, plan: &Writes) -> Self {
        let mut client = Self { position, next_write: 0, writers: BTreeMap::new() };
        client.skip_writes_of_others(plan);
        client
    }

    fn skip_writes_of_others(&mut self, plan: &Writes) {
        if let WriteStarts::Planned(writes) = &plan.starts {
            let later = writes[self.next_write as usize..].iter();
            self.next_write += later.take_while(|it| it.writer != self.position).count() as u64;
        }
    }

    /// Returns when this host's next write starts, if the plan fixes that.
    pub fn next_start(&self, plan: &Writes) -> Option<Time> {
        let WriteStarts::Planned(writes) = &plan.starts else { return None };
        writes.get(self.next_write as usize).map(|write| write.at)
    }

    /// Returns how many checkpoints this host has begun to write.
    pub fn checkpoints_begun(&self) -> u64 {
        self.next_write
    }

    pub fn is_done(&self, load: &Load, plan: &Writes) -> bool {
        self.writers.is_empty() && self.next_write == plan.count_and_writers(load.hosts.len()).0
    }

    /// Begins this host's next write, and appends its first messages to `ready`. With the `status`
    /// `Failed`, all its messages fail without being sent.
    pub fn begin(
        &mut self,
        status: CompletionStatus,
        load: &Load,
        plan: &Writes,
        ready: &mut Vec<ReadyMessage>,
    ) {
        let mut writer = Writer { status, ..plan.writer(load, self.next_write, self.position) };
        writer.post(&plan.storage, ready);
        self.writers.insert(writer.first_id.0, writer);
        self.next_write += 1;
        self.skip_writes_of_others(plan);
    }

    /// Handles the last ACK or the failure of any message from this host, and appends to `ready` the
    /// message that it makes room for. If it ends a write, this returns that write's outcome.
    pub fn on_message_acked(
        &mut self,
        id: MessageId,
        status: CompletionStatus,
        plan: &Writes,
        ready: &mut Vec<ReadyMessage>,
    ) -> Option<CompletionStatus> {
        let latest = self.writers.range_mut(..=id.0).next_back();
        let (&first_id, writer) = latest.filter(|(_, it)| it.has_posted(id))?;
        writer.on_acked(id, status, &plan.storage);
        writer.post(&plan.storage, ready);
        let outcome = writer.outcome(&plan.storage)?;
        self.writers.remove(&first_id);
        Some(outcome)
    }

    /// Adds the messages that this host has not handed to the NIC: first those of the writes that
    /// have begun, and then those of later writes.
    pub fn add_remaining(mut self, load: &Load, plan: &Writes, unsent: &mut Unsent<'_>) {
        for writer in self.writers.values() {
            unsent.add_of_writer(writer, &plan.storage, Waiting::ForEarlierStep);
            unsent.begin_part();
        }
        let waiting = match plan.starts {
            WriteStarts::Planned(_) => Waiting::ForItsStart,
            WriteStarts::Checkpoints(_) => Waiting::ForEarlierStep,
        };
        while self.next_write < plan.count_and_writers(load.hosts.len()).0 {
            let writer = plan.writer(load, self.next_write, self.position);
            unsent.add_of_writer(&writer, &plan.storage, waiting);
            self.next_write += 1;
            self.skip_writes_of_others(plan);
        }
    }
}
