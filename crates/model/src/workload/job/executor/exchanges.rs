//! The operations of a rank that send or receive messages. Collectives, sends and receives are left
//! to a [`Participant`], and writes to a `Writer`.

use super::communications::{Communication, State};
use super::{Executor, JobContext, Task, Timer};
use crate::message::Waiting;
use crate::units::Time;
use crate::workload::collective::{Completion, CompletionKind, Participant};
use crate::workload::job::{Exchange, Job};
use crate::workload::{Granularity, Load, Unsent};

impl Executor {
    pub fn set_granularity(&mut self, granularity: Granularity) {
        self.granularity = granularity;
        for communication in self.communications.iter_mut() {
            if let State::Participant { participant, .. } = &mut communication.state {
                participant.set_granularity(granularity);
            }
        }
    }

    /// Adds the messages of the operations under way that have not been handed to the NIC.
    pub fn add_remaining(&self, load: &Load, job: &Job, unsent: &mut Unsent) {
        let waiting = Waiting::ForEarlierStep;
        for communication in self.communications.iter() {
            unsent.begin_part();
            match &communication.state {
                State::Participant { participant, plan, tag } => {
                    let launch = job.launch_of_plan(load, *plan, communication.ids.start, *tag);
                    unsent.add_of_launch(&participant.remaining(launch), launch);
                }
                State::Writer(writer) => unsent.add_of_writer(writer, &job.storage, waiting),
            }
        }
    }

    pub(super) fn begin_communication(&mut self, mut task: Task, cx: &mut JobContext<'_>) {
        let JobContext { now, load, job, .. } = *cx;
        task.began = Some(now);
        let exchange = job.exchange_of(load, task.iteration, self.rank, task.index);
        let exchange = exchange.expect("it is not a computation");
        let Exchange { ids, plan, traffic, .. } = exchange.clone();
        let state = if let Some(mut writer) = job.writer(load, &exchange) {
            writer.status = task.status;
            writer.post(&job.storage, cx.ready);
            State::Writer(writer)
        } else if let Some(plan) = plan {
            let launch = job.launch_of_plan(load, plan, ids.start, job.tag(load, traffic));
            let host = load.hosts[self.rank as usize];
            let position = launch.communicator.hosts().iter().position(|&member| member == host);
            let position = position.expect("a rank is in its communicators");
            let mut participant = Participant::new(position, launch.plan);
            participant.set_granularity(self.granularity);
            for completion in self.early.remove(&ids.start).unwrap_or_default() {
                participant.on_completion(now, completion, launch, cx.ready);
            }
            participant.begin(now, task.status, launch, cx.ready);
            State::Participant { participant, plan, tag: launch.tag }
        } else {
            // A collective of one rank has nothing to send.
            return self.end(task, cx);
        };
        let first_id = ids.start;
        self.communications.insert(Communication { task, ids, timer: Time::NEVER, state });
        self.after_progress(first_id, cx);
    }

    /// Passes a `completion` to its operation, and returns whether that is under way.
    pub(super) fn pass_on(&mut self, completion: Completion, cx: &mut JobContext<'_>) -> bool {
        let JobContext { now, load, job, .. } = *cx;
        let Some(communication) = self.communications.find(completion.id.0) else { return false };
        let first_id = communication.ids.start;
        match &mut communication.state {
            State::Participant { participant, plan, tag } => {
                let launch = job.launch_of_plan(load, *plan, first_id, *tag);
                participant.on_completion(now, completion, launch, cx.ready);
            }
            State::Writer(writer) => {
                if !writer.relay(completion, &job.storage, cx.ready) {
                    writer.on_acked(completion.id, completion.status, &job.storage);
                    writer.post(&job.storage, cx.ready);
                }
            }
        }
        self.after_progress(first_id, cx);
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

    pub(super) fn on_communication_timer(&mut self, first_id: u64, cx: &mut JobContext<'_>) {
        let Some(communication) = self.communications.find(first_id) else { return };
        if communication.timer > cx.now {
            return;
        }
        communication.timer = Time::NEVER;
        if let State::Participant { participant, plan, tag } = &mut communication.state {
            let launch = cx.job.launch_of_plan(cx.load, *plan, first_id, *tag);
            participant.on_timer(cx.now, launch, cx.ready);
        }
        self.after_progress(first_id, cx);
    }

    /// Ends the operation that has this first message id if it is complete, and otherwise sets its
    /// timer.
    fn after_progress(&mut self, first_id: u64, cx: &mut JobContext<'_>) {
        let communication = self.communications.find(first_id).expect("it is under way");
        let (outcome, timer) = match &communication.state {
            State::Participant { participant, .. } => {
                (participant.outcome(), participant.next_timer())
            }
            State::Writer(writer) => (writer.outcome(&cx.job.storage), Time::NEVER),
        };
        if let Some(outcome) = outcome {
            let task =
                Task { status: communication.task.status.max(outcome), ..communication.task };
            self.communications.remove(first_id);
            self.end(task, cx);
        } else if timer < communication.timer {
            communication.timer = timer;
            self.timers.add((timer, Timer::Communication(first_id)));
        }
    }
}
