//! The operations of a rank that send or receive messages. Collectives, sends and receives are left
//! to the host's `Participants`, and writes to a [`Writer`].

use serde::{Deserialize, Serialize};

use super::{Executor, JobContext, Task};
use crate::record::{Ending, OperationRecord, Waiting};
use crate::workload::collective::{Completion, CompletionKind};
use crate::workload::job::{Exchange, Job};
use crate::workload::participants::Start;
use crate::workload::storage::Writer;
use crate::workload::{Launch, Load};

/// An operation that has begun to communicate and has not ended.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Communication {
    pub task: Task,
    /// The first message id that is not this operation's.
    end_id: u64,
    /// Present if the operation is a write.
    pub writer: Option<Box<Writer>>,
}

impl Executor {
    /// Returns this rank's position in the communicator of `launch`.
    pub(super) fn position_in(&self, launch: Launch<'_>, load: &Load) -> usize {
        let host = load.hosts[self.rank as usize];
        let position = launch.communicator.hosts().iter().position(|&member| member == host);
        position.expect("a rank is in its communicators")
    }

    /// Returns this rank for a [replay](crate::workload::job::Replay), which must end each of [`Self::take_begun`].
    pub fn without_network(self) -> Self {
        Self { begun: Some(Vec::new()), ..self }
    }

    pub fn take_begun(&mut self) -> Vec<(u64, [u32; 2])> {
        self.begun.as_mut().map(std::mem::take).unwrap_or_default()
    }

    /// Iterates over the communications that have begun and have not ended.
    pub fn communications(&self) -> impl Iterator<Item = OperationRecord> {
        let ending = Ending::Unfinished(Waiting::ForAck);
        self.communications.values().map(move |it| self.record(&it.task, ending))
    }

    pub(super) fn begin_communication(&mut self, mut task: Task, cx: &mut JobContext<'_>) {
        let JobContext { now, load, job, .. } = *cx;
        task.began = Some(now);
        let exchange = job.exchange_of(load, task.iteration, self.rank, task.index);
        let exchange @ Exchange { ids, plan, traffic, .. } =
            &exchange.expect("it is not a computation");
        let mut writer = job.writer(load, exchange).map(Box::new);
        let outcome = if let Some(begun) = self.begun.as_mut().filter(|_| !ids.is_empty()) {
            begun.push((ids.start, [task.iteration, task.index]));
            None
        } else if let Some(writer) = &mut writer {
            writer.status = task.status;
            writer.post(&job.storage, cx.ready);
            writer.outcome(&job.storage)
        } else if let &Some(plan) = plan {
            let launch = job.launch_of_plan(load, plan, ids.start, job.tag(load, *traffic));
            let start = Start {
                owner: self.owner,
                launch,
                plan,
                position: self.position_in(launch, load),
                status: task.status,
                early: self.early.remove(&ids.start).unwrap_or_default(),
            };
            cx.participants.begin(now, start, cx.ready)
        } else {
            // A collective of one rank has nothing to send.
            Some(task.status)
        };
        match outcome {
            Some(status) => self.end(Task { status: task.status.max(status), ..task }, cx),
            None => {
                _ = self
                    .communications
                    .insert(ids.start, Communication { task, end_id: ids.end, writer })
            }
        }
    }

    /// Passes a `completion` to its write, and returns whether it belongs to one that is under way.
    pub fn continue_write(&mut self, completion: Completion, cx: &mut JobContext<'_>) -> bool {
        let (id, storage) = (completion.id, &cx.job.storage);
        let nearest = self.communications.range_mut(..=id.0).next_back();
        let Some((&first_id, Communication { writer: Some(writer), .. })) =
            nearest.filter(|(_, it)| id.0 < it.end_id)
        else {
            return false;
        };
        writer.on_acked(id, completion.status, storage);
        writer.post(storage, cx.ready);
        if let Some(status) = writer.outcome(storage) {
            self.on_ended(first_id, status, cx);
        }
        true
    }

    /// Keeps a `completion` until its operation begins, if that is one of this job's.
    pub fn keep_if_early(&mut self, completion: Completion, load: &Load, job: &Job) {
        if completion.kind != CompletionKind::Acked
            && let Some(exchange) = job.locate(load, completion.id)
        {
            self.early.entry(exchange.ids.start).or_default().push(completion);
        }
    }
}
