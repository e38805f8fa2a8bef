//! The description of a run's traffic, from which hosts generate their messages as the run goes on.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::ReadyMessage;
use super::collective::Completion;
use super::job::Job;
use super::storage::{Storage, Writer};
use super::{Background, Collective, DependencyList, FlowList, Launch, Reads, Step, Writes};
use crate::ids::{MessageId, NodeId, Priority, TagId};
use crate::message::Message;
use crate::units::{Bytes, Duration};

/// All the traffic of a run. Message ids must be unique, and every pair of hosts that communicates
/// must be connected.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    /// The labels that [`TagId`]s refer to.
    pub tags: Vec<String>,
    /// Loads that generate their messages.
    pub loads: Vec<Load>,
    /// The messages that flow files list one by one. Flows that are due together start in this
    /// order. All the runs of a scenario share the list.
    pub flows: Arc<FlowList>,
    /// The operations of flow files that send nothing.
    pub steps: Vec<Step>,
    /// The senders and receivers between which a flow file keeps a connection for several messages.
    pub connected_pairs: BTreeSet<(NodeId, NodeId)>,
}

impl Traffic {
    /// Returns the priorities of the messages. A priority may be given more than once.
    pub fn priorities(&self) -> impl Iterator<Item = Priority> {
        let of_flows = self.flows.iter().map(|flow| flow.message.priority);
        self.loads.iter().flat_map(Load::priorities).chain(of_flows)
    }
}

/// A generator of messages.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Load {
    /// The label of the load's messages.
    pub tag: TagId,
    /// The priority of the load's messages.
    pub priority: Priority,
    /// The lowest id that one of the load's messages may have.
    pub first_id: MessageId,
    /// The hosts that send: ranks in order, the storage servers of reads, writers, or background hosts.
    pub hosts: Vec<NodeId>,
    /// The pattern of traffic, with its parameters.
    pub kind: LoadKind,
}

/// What the hosts of a [`Load`] send.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum LoadKind {
    /// One training job.
    Collective(Collective),
    /// A job whose ranks run programs.
    Job(Box<Job>),
    /// Many servers answering one client at once.
    Reads(Reads),
    /// Hosts writing to storage servers, which may be the checkpoints of a training job.
    Writes(Writes),
    /// Messages at random times.
    Background(Background),
}

/// A message of a flow file.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Flow {
    /// The source host.
    pub src: NodeId,
    /// The message to send.
    pub message: Message,
    /// The delay before the flow starts, counted from its last dependency, or from the start of the
    /// run if it has none.
    pub delay: Duration,
    /// The dependencies that must be resolved first. They must not form a cycle.
    pub after: DependencyList,
}

/// One of the times that a load makes the same collective or send on one communicator.
#[derive(Debug, Clone, Copy)]
pub struct Repetition {
    /// Tells this call from the load's others.
    pub call: u64,
    /// How often the load has made it before.
    pub place: u64,
}

impl Load {
    /// Returns how many operations all ranks run in all iterations, if the load is a job of programs.
    pub fn planned_operations(&self) -> u64 {
        let LoadKind::Job(job) = &self.kind else { return 0 };
        job.operations_per_iteration.saturating_mul(job.iterations.into())
    }

    /// Returns whether a collective library carries the load, which is so for training and for jobs.
    pub fn is_of_collectives(&self) -> bool {
        matches!(self.kind, LoadKind::Collective(_) | LoadKind::Job(_))
    }

    /// Returns the hosts to which this load may send data, with repeats.
    pub(crate) fn receivers(&self) -> Vec<NodeId> {
        match &self.kind {
            LoadKind::Collective(_) | LoadKind::Background(_) => self.hosts.clone(),
            LoadKind::Job(job) => [&self.hosts[..], &job.storage().hosts[..]].concat(),
            LoadKind::Reads(plan) => plan.reads.iter().map(|it| it.client).collect(),
            LoadKind::Writes(plan) => plan.storage.hosts.to_vec(),
        }
    }

    /// Returns the number of reads, writes or iterations in this load, and how many message ids each of
    /// them uses. Returns `None` for background traffic, whose ids are unbounded and must come
    /// after all others.
    pub fn operations(&self) -> Option<(u64, u64)> {
        match &self.kind {
            LoadKind::Collective(job) => Some((job.iterations().into(), job.ids_per_iteration())),
            LoadKind::Job(job) => Some((job.iterations.into(), job.ids_per_iteration())),
            LoadKind::Reads(reads) => Some((reads.reads.len() as u64, reads.fan_in.into())),
            LoadKind::Writes(writes) => {
                let (count, writers) = writes.count_and_writers(self.hosts.len());
                Some((count, writers.saturating_mul(writes.storage.ids(writes.bytes))))
            }
            LoadKind::Background(_) => None,
        }
    }

    /// Returns about how many messages this load sends, or 0 for background traffic.
    pub fn messages(&self) -> u64 {
        match &self.kind {
            LoadKind::Collective(job) => job.messages(),
            LoadKind::Job(job) => job.messages(),
            _ => self.operations().map_or(0, |(count, ids_each)| count.saturating_mul(ids_each)),
        }
    }

    /// Returns the collective operation that the message `id` belongs to, if it is one of this load's.
    pub fn launch_of(&self, id: MessageId) -> Option<Launch<'_>> {
        match &self.kind {
            LoadKind::Collective(job) => Some(job.launch(self, job.iteration_of(self, id)?)),
            LoadKind::Job(job) => job.launch_of(self, id),
            LoadKind::Reads(_) | LoadKind::Writes(_) | LoadKind::Background(_) => None,
        }
    }

    /// Returns which repetition of which call the slice `id` belongs to.
    pub fn repetition_of(&self, id: MessageId) -> Option<Repetition> {
        match &self.kind {
            LoadKind::Collective(job) => {
                let iteration = job.iteration_of(self, id)?;
                Some(Repetition { call: job.plan_index(iteration).into(), place: iteration.into() })
            }
            LoadKind::Job(job) => job.repetition(id.0.checked_sub(self.first_id.0)?),
            LoadKind::Reads(_) | LoadKind::Writes(_) | LoadKind::Background(_) => None,
        }
    }

    /// Returns an execution of the `plan` with this index. The load must be of collectives.
    #[inline(always)]
    pub(super) fn launch_of_plan(&self, plan: u32, first_id: u64, tag: TagId) -> Launch<'_> {
        match &self.kind {
            LoadKind::Collective(job) => Launch {
                communicator: job.communicator(),
                plan: &job.plans()[plan as usize],
                first_id: MessageId(first_id),
                priority: self.priority,
                tag,
            },
            LoadKind::Job(job) => job.launch_of_plan(self, plan, first_id, tag),
            _ => unreachable!("only collectives have plans"),
        }
    }

    /// Returns the write that the message `id` belongs to, if the load has writers that need relays.
    fn relayed_write_of(&self, id: MessageId) -> Option<(Writer, &Storage)> {
        match &self.kind {
            LoadKind::Job(job) if !job.storage().relays.is_empty() => {
                Some((job.write_of(self, id)?, job.storage()))
            }
            LoadKind::Writes(writes) if !writes.storage.relays.is_empty() => {
                Some((writes.shard_of(self, id)?, &writes.storage))
            }
            _ => None,
        }
    }

    /// Iterates over the priorities that the load's messages may have.
    pub fn priorities(&self) -> impl Iterator<Item = Priority> + use<> {
        let of_writes = match &self.kind {
            LoadKind::Job(job) => job.storage().priority,
            _ => None,
        };
        std::iter::once(self.priority).chain(of_writes)
    }

    pub(super) fn message(&self, number: u64, dst: NodeId, bytes: Bytes) -> Message {
        let id = MessageId(self.first_id.0 + number);
        Message { id, dst, bytes, priority: self.priority, tag: self.tag }
    }
}

/// Returns the collective operation that the message `id` belongs to, if any.
pub fn launch_of(loads: &[Load], id: MessageId) -> Option<Launch<'_>> {
    owner_of(loads, id)?.launch_of(id)
}

/// Returns the message in which a relay passes on the message `id`, if its receiver is only a relay.
pub fn next_leg(loads: &[Load], id: MessageId) -> Option<Message> {
    let load = owner_of(loads, id)?;
    if let Some(launch) = load.launch_of(id) {
        return launch.later_legs(id).first().map(|&(_, message)| message);
    }
    let (writer, storage) = load.relayed_write_of(id)?;
    writer.next_leg(id, storage)
}

/// Passes on a message that a GPU only forwards for another, and returns whether `completion` is of
/// such a message.
pub(super) fn forward(
    loads: &[Load],
    completion: Completion,
    ready: &mut Vec<ReadyMessage>,
) -> bool {
    let Some(load) = owner_of(loads, completion.id) else { return false };
    if let Some(launch) = load.launch_of(completion.id) {
        return launch.forward(completion, ready);
    }
    let write = load.relayed_write_of(completion.id);
    write.is_some_and(|(writer, storage)| writer.relay(completion, storage, ready))
}

/// Returns the generated load that the message `id` belongs to, if any.
pub fn owner_of(loads: &[Load], id: MessageId) -> Option<&Load> {
    loads.iter().filter(|load| load.first_id <= id).max_by_key(|load| load.first_id)
}
