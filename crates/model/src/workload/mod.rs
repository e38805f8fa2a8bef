//! The applications on the hosts: what they send, when, and what they wait for.
//!
//! [`Traffic`] describes the traffic of a whole run. It has [`Load`]s, which generate messages
//! (whole jobs, training collectives, storage reads and writes, and background traffic), and the
//! [`Flow`]s and [`Step`]s that flow files list one by one. Each host holds a [`Workload`], which
//! produces that host's messages as they become ready, so that they are never all in memory.

mod background;
mod builder;
mod checkpoints;
mod collective;
mod downtime;
mod envelope;
mod flow_list;
mod flow_schedule;
mod host_index;
mod incast;
pub mod job;
mod list_arena;
mod participants;
mod planned;
mod reads;
mod ready;
mod sorted_queue;
mod step;
mod storage;
mod traced;
mod traffic;
mod unsent;
mod writes;

use serde::{Deserialize, Serialize};

pub use background::{Background, Sizes};
pub use builder::WorkloadBuilder;
pub(crate) use collective::RingPlace;
pub use collective::{
    Algorithm, CLEAR_TO_SEND_BYTES, Call, Collective, Communicator, Crossing, Launch, Operation,
    Plan, SliceRoute, Stragglers, Volume, nic_of,
};
pub use envelope::Envelope;
pub use flow_list::{FlowList, FlowTotals};
pub use host_index::HostIndex;
pub(crate) use incast::largest_incast;
pub use planned::StorageMessage;
pub use reads::{Read, Reads};
pub use ready::ReadyMessage;
pub(crate) use ready::{Granularity, Role};
pub(crate) use sorted_queue::SortedQueue;
pub use step::{Action, DependencyList, MatchKey, Step};
pub use storage::Storage;
pub(crate) use traced::{TracedPair, traced_pairs};
pub use traffic::{Flow, Load, LoadKind, Repetition, Traffic, launch_of, next_leg, owner_of};
pub use writes::{Checkpoints, Write, WriteStarts, Writes};

pub(crate) use crate::message::{CompletionStatus, Outcome, Subscribers};
pub use crate::message::{Dependency, Message, StepId};

use crate::ids::NodeId;
use crate::message::Waiting;
use crate::random::Random;
use crate::record::OperationRecord;
use crate::topology::Topology;
use crate::units::{Bytes, Rate, Time};
use background::BackgroundSource;
use collective::{Completion, CompletionKind, Participant, Rank};
use downtime::Downtime;
use flow_schedule::FlowSchedule;
use job::{Executor, JobContext};
use participants::{Ended, Owner, Participants};
use reads::StorageServer;
use unsent::Unsent;
use writes::StorageClient;

/// The application on one host, which produces that host's messages. The fields that every event touches come
/// first.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[repr(C)]
pub struct Workload {
    /// Present if the host has flows or steps.
    schedule: Option<Box<FlowSchedule>>,
    /// The earliest timer of the `memberships`, and the index of the first that has it.
    next_timer: Option<(Time, u32)>,
    /// Whether any of the `memberships` is in a load of writes.
    has_writes: bool,
    /// Whether the host is in a scale-up domain, and so may have to forward for other GPUs.
    can_forward: bool,
    /// The operations of jobs that have ended, until they are recorded.
    ended_operations: Vec<OperationRecord>,
    participants: Participants,
    memberships: Vec<LoadMember>,
}

/// What has come of [`crate::WorkloadRunner::count_arrival`] or [`crate::WorkloadRunner::count_ack`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[must_use]
pub enum Counted {
    /// Nothing has changed, and the runner must be told in the general way.
    No,
    /// Nothing is left to do. No message has become due, and the next timer is as it was.
    Yes,
    /// [`crate::WorkloadRunner::go_on`] must follow, with this channel.
    LetsGoOn(u8),
}

/// This host's part in one [`Load`].
#[derive(Debug, Clone, Serialize, Deserialize)]
struct LoadMember {
    load: usize,
    /// When the member next acts by itself, or [`Time::NEVER`].
    timer: Time,
    generator: Generator,
    /// The message that starts at this member's next start time. Collectives do not use this,
    /// because their messages wait for receipts.
    upcoming: Option<Message>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
enum Generator {
    Rank(Rank),
    Executor(Box<Executor>),
    StorageServer(StorageServer),
    StorageClient(StorageClient),
    BackgroundSource(BackgroundSource),
}

impl LoadMember {
    /// Replaces `upcoming` with the generator's next message, and returns that message's start
    /// time.
    fn prepare_next(&mut self, load: &Load) -> Option<Time> {
        let next = match (&mut self.generator, &load.kind) {
            (Generator::StorageServer(server), LoadKind::Reads(plan)) => server.next(load, plan),
            (Generator::BackgroundSource(source), LoadKind::Background(plan)) => {
                source.next(load, plan)
            }
            _ => None,
        };
        self.upcoming = next.map(|(_, message)| message);
        next.map(|(start, _)| start)
    }
}

impl Workload {
    /// Returns the workload of a `host` that is in no load. It may still forward for other GPUs.
    pub(crate) fn empty(host: NodeId, topology: &Topology) -> Self {
        Self { can_forward: topology.domain_of(host).is_some(), ..Self::default() }
    }

    /// Adds this host to `load`, which has the index `number`, as the host at `position`.
    /// `capacity` is the total rate of the host's links, without one to a separate storage network.
    fn join(
        &mut self,
        load: &Load,
        number: usize,
        position: u32,
        capacity: Rate,
        seed: u64,
        downtime: &Downtime,
    ) {
        let owner = Owner { member: self.memberships.len() as u32, load: number as u32 };
        let (generator, start) = match &load.kind {
            LoadKind::Collective(job) => {
                let rank = Rank::new(owner, position as usize, job, downtime.clone());
                let start = rank.next_timer();
                (Generator::Rank(rank), Some(start))
            }
            LoadKind::Job(job) => {
                let executor = Executor::new(owner, position, job, downtime.clone());
                let start = Some(executor.next_timer());
                (Generator::Executor(Box::new(executor)), start)
            }
            LoadKind::Reads(_) => (Generator::StorageServer(StorageServer::new(position)), None),
            LoadKind::Writes(plan) => {
                self.has_writes = true;
                let client = StorageClient::new(position, plan);
                let start = client.next_start(plan);
                (Generator::StorageClient(client), start)
            }
            LoadKind::Background(plan) => {
                let offered = capacity * plan.load;
                // Durations are whole picoseconds, so the time of a single byte would be too
                // coarse. The mean gap is therefore scaled from the time of 1,000 bytes.
                let mean_gap =
                    offered.byte_time().times(Bytes(1000)).scaled(plan.sizes.mean() / 1e3);
                let stream = (number as u64) << 32 | u64::from(position);
                let random = Random::new(seed, "background", stream);
                (
                    Generator::BackgroundSource(BackgroundSource::new(
                        position, plan, mean_gap, random,
                    )),
                    None,
                )
            }
        };
        let mut member = LoadMember { load: number, timer: Time::NEVER, generator, upcoming: None };
        member.timer = start.or_else(|| member.prepare_next(load)).unwrap_or(Time::NEVER);
        self.memberships.push(member);
        self.find_next_timer();
    }

    /// Sets in what units the collectives send from now on.
    pub(crate) fn set_granularity(&mut self, granularity: Granularity) {
        self.participants.set_granularity(granularity);
    }

    /// Lets `visit` see and change each operation that is under way.
    pub(crate) fn visit_participants(&mut self, visit: impl FnMut(&mut Participant)) {
        self.participants.change_all(visit);
    }

    fn find_next_timer(&mut self) {
        let timers = self.memberships.iter().map(|member| member.timer).zip(0..);
        self.next_timer = timers.min_by_key(|&(at, _)| at);
    }

    /// Returns whether another host waits for one of this host's flows or steps, and so needs
    /// out-of-band events.
    pub fn has_subscribers(&self) -> bool {
        self.schedule.as_ref().is_some_and(|it| it.has_subscribers())
    }

    /// Returns whether a step of a flow file that takes time, such as a computation, has yet to end. No record
    /// shows that.
    pub fn has_timed_steps(&self) -> bool {
        self.schedule.as_ref().is_some_and(|it| it.has_timed_steps())
    }

    /// Returns whether the host has nothing of its own to do.
    pub fn is_empty(&self) -> bool {
        self.schedule.is_none() && self.memberships.is_empty()
    }

    /// See [`crate::WorkloadRunner::prefetch`].
    #[inline]
    pub(crate) fn prefetch(&self) {
        self.participants.current().inspect(|it| it.prefetch());
    }

    /// See [`crate::WorkloadRunner::prefetch_due`].
    #[inline(always)]
    pub(crate) fn prefetch_due(&self, until: Time, channels: u64) {
        if let Some(progress) = self.participants.current_of_nccl() {
            progress.prefetch_due(until, channels);
        }
    }

    /// Returns about how many timers the collective that had the last event has set.
    #[inline]
    pub(crate) fn timers(&self) -> usize {
        self.participants.current().map_or(0, Participant::timers)
    }

    /// Starts loading each table into the CPU cache that takes at most so many `bytes`.
    #[inline]
    pub(crate) fn prefetch_tables(&self, bytes: usize) {
        self.participants.current().inspect(|it| it.prefetch_all(bytes));
    }

    #[inline]
    pub(crate) fn next_start(&self) -> Time {
        let of_flows = self.schedule.as_ref().map_or(Time::NEVER, |it| it.next_start());
        let of_members = self.next_timer.map_or(Time::NEVER, |(at, _)| at);
        of_flows.min(of_members).min(self.participants.next_time())
    }

    /// Returns whether this workload will never produce another message.
    pub(crate) fn is_done(&self, loads: &[Load]) -> bool {
        let has_ended = |member: &LoadMember| match (&member.generator, &loads[member.load].kind) {
            (Generator::Rank(rank), LoadKind::Collective(job)) => rank.is_done(job),
            (Generator::Executor(executor), LoadKind::Job(job)) => executor.is_done(job),
            (Generator::StorageClient(client), LoadKind::Writes(plan)) => {
                client.is_done(&loads[member.load], plan)
            }
            _ => member.upcoming.is_none(),
        };
        self.schedule.as_ref().is_none_or(|it| it.is_done())
            && self.memberships.iter().all(has_ended)
    }

    /// Appends to `ready` the messages that start by `now`, and performs the steps that are due.
    #[inline]
    pub(crate) fn take_due(&mut self, now: Time, loads: &[Load], ready: &mut Vec<ReadyMessage>) {
        if let Some(schedule) = &mut self.schedule {
            schedule.take_due(now, ready);
        }
        loop {
            let of_participant = self.participants.due_timer(now);
            let is_first = |own| of_participant.is_none_or(|it| own <= (it.at, it.member));
            if let Some((_, index)) = self.next_timer.filter(|&own| own.0 <= now && is_first(own)) {
                self.on_member_timer(now, index, loads, ready);
            } else if of_participant.is_some_and(|it| self.participants.select(it.first_id)) {
                let ended =
                    self.participants.act(loads, |it, launch| it.on_timer(now, launch, ready));
                if let Some(ended) = ended {
                    self.on_operation_ended(now, ended, loads, ready);
                }
            } else {
                return;
            }
        }
    }

    #[inline(never)]
    fn on_member_timer(
        &mut self,
        now: Time,
        index: u32,
        loads: &[Load],
        ready: &mut Vec<ReadyMessage>,
    ) {
        let (member, participants) =
            (&mut self.memberships[index as usize], &mut self.participants);
        let load = &loads[member.load];
        if let Some(message) = member.upcoming {
            ready.push(ReadyMessage::new(message, CompletionStatus::Succeeded));
        }
        member.timer = match (&mut member.generator, &load.kind) {
            (Generator::Rank(rank), LoadKind::Collective(job)) => {
                rank.begin_iteration(now, load, job, participants, ready);
                rank.next_timer()
            }
            (Generator::Executor(executor), LoadKind::Job(job)) => {
                let records = &mut self.ended_operations;
                executor.on_timer(&mut JobContext { now, load, job, participants, ready, records });
                executor.next_timer()
            }
            (Generator::StorageClient(client), LoadKind::Writes(plan)) => {
                client.begin(CompletionStatus::Succeeded, load, plan, ready);
                client.next_start(plan).unwrap_or(Time::NEVER)
            }
            _ => member.prepare_next(load).unwrap_or(Time::NEVER),
        };
        self.after_progress(loads, ready);
    }

    /// Tells a rank that one of its operations has ended.
    #[inline(never)]
    fn on_operation_ended(
        &mut self,
        now: Time,
        ended: Ended,
        loads: &[Load],
        ready: &mut Vec<ReadyMessage>,
    ) {
        let member = &mut self.memberships[ended.member as usize];
        let load = &loads[member.load];
        member.timer = match (&mut member.generator, &load.kind) {
            (Generator::Rank(rank), LoadKind::Collective(job)) => {
                rank.end_iteration(now, ended.status, job);
                rank.next_timer()
            }
            (Generator::Executor(executor), LoadKind::Job(job)) => {
                let (participants, records) = (&mut self.participants, &mut self.ended_operations);
                let cx = &mut JobContext { now, load, job, participants, ready, records };
                executor.on_ended(ended.first_id, ended.status, cx);
                executor.next_timer()
            }
            _ => unreachable!("only ranks begin operations"),
        };
        self.after_progress(loads, ready);
    }

    /// Does what must follow whenever a member has acted.
    fn after_progress(&mut self, loads: &[Load], ready: &mut Vec<ReadyMessage>) {
        if self.has_writes {
            self.start_due_checkpoints(loads, ready);
        }
        self.find_next_timer();
    }

    /// Returns the steps that [`Self::take_due`] has completed, once for each other host that must
    /// be told. The caller must empty the list.
    pub(crate) fn completed_steps(
        &mut self,
    ) -> Option<&mut Vec<(NodeId, StepId, CompletionStatus)>> {
        Some(&mut self.schedule.as_mut()?.completed_steps)
    }

    /// Handles the resolution of a dependency. For a message to or from this host, call
    /// [`Self::on_message_completed`] or [`Self::on_message_acked`] instead.
    pub(crate) fn on_dependency_resolved(
        &mut self,
        now: Time,
        dependency: Dependency,
        status: CompletionStatus,
    ) {
        if let Some(schedule) = &mut self.schedule {
            schedule.resolve(now, dependency, status);
        }
    }

    /// Handles the delivery or failure of a message to this host, and appends to `ready` the
    /// messages that it releases immediately. This must be called exactly once for each message.
    #[inline(always)]
    pub(crate) fn on_message_completed(
        &mut self,
        now: Time,
        outcome @ Outcome { id, slices, is_joined, status, .. }: Outcome,
        loads: &[Load],
        ready: &mut Vec<ReadyMessage>,
    ) {
        if self.on_message_of_ring::<false>(now, outcome, loads, ready) {
            return;
        }
        self.on_dependency_resolved(now, Dependency::Delivered(id), status);
        let completion = |id, kind| Completion { id, kind, slices, is_joined, status };
        let Some(id) = id.cleared_message() else {
            return self.on_completion(now, completion(id, CompletionKind::Received), loads, ready);
        };
        if self.has_writes {
            // A relay reports the ACK of a write in this way.
            self.continue_writes(now, id, status, loads, ready);
        }
        self.on_completion(now, completion(id, CompletionKind::Cleared), loads, ready);
    }

    /// Handles the last ACK or the failure of a message from this host, and appends to `ready` the
    /// messages that it releases immediately. This must be called exactly once for each message.
    #[inline(always)]
    pub(crate) fn on_message_acked(
        &mut self,
        now: Time,
        outcome @ Outcome { id, slices, is_joined, status, .. }: Outcome,
        loads: &[Load],
        ready: &mut Vec<ReadyMessage>,
    ) {
        if id.is_clear_to_send() || self.on_message_of_ring::<true>(now, outcome, loads, ready) {
            return;
        }
        self.on_dependency_resolved(now, Dependency::Acked(id), status);
        if self.has_writes {
            self.continue_writes(now, id, status, loads, ready);
        }
        self.on_completion(
            now,
            Completion { id, kind: CompletionKind::Acked, slices, is_joined, status },
            loads,
            ready,
        );
    }

    /// Counts a message that has arrived on an open connection of the ring that had the last event. It `IS_OWN` if this host
    /// has sent it. Most messages are such, and most of those only change a count, which needs no look at the ring's plan.
    #[inline(always)]
    pub(crate) fn count_in_ring<const IS_OWN: bool>(
        &mut self,
        now: Time,
        outcome: Outcome,
    ) -> Counted {
        if outcome.channel == Outcome::UNKNOWN_CHANNEL || self.schedule.is_some() || self.has_writes
        {
            return Counted::No;
        }
        match self.participants.count_in_ring::<IS_OWN>(now, outcome) {
            None => Counted::No,
            Some(false) => Counted::Yes,
            Some(true) => Counted::LetsGoOn(outcome.channel),
        }
    }

    /// Does [`Self::count_in_ring`] and what must follow, and returns whether the message is such.
    #[inline(always)]
    fn on_message_of_ring<const IS_OWN: bool>(
        &mut self,
        now: Time,
        outcome: Outcome,
        loads: &[Load],
        ready: &mut Vec<ReadyMessage>,
    ) -> bool {
        let counted = self.count_in_ring::<IS_OWN>(now, outcome);
        if let Counted::LetsGoOn(channel) = counted {
            self.advance_ring(now, channel, loads, ready);
        }
        counted != Counted::No
    }

    #[inline(never)]
    pub(crate) fn advance_ring(
        &mut self,
        now: Time,
        channel: u8,
        loads: &[Load],
        ready: &mut Vec<ReadyMessage>,
    ) {
        let ended =
            self.participants.act(loads, |it, launch| it.advance_ring(now, channel, launch, ready));
        if let Some(ended) = ended {
            self.on_operation_ended(now, ended, loads, ready);
        }
    }

    /// Passes a completion to the operation that it belongs to.
    #[inline(always)]
    fn on_completion(
        &mut self,
        now: Time,
        completion: Completion,
        loads: &[Load],
        ready: &mut Vec<ReadyMessage>,
    ) {
        if !self.participants.select(completion.id.0) {
            return self.on_other_completion(now, completion, loads, ready);
        }
        let ended = self.participants.act(
            loads,
            #[inline(always)]
            |it, launch| it.on_completion(now, completion, launch, ready),
        );
        if let Some(ended) = ended {
            self.on_operation_ended(now, ended, loads, ready);
        }
    }

    /// Handles a completion that is for no participant. It may be one to forward, one of a job's write, or
    /// one of an operation that has not begun.
    #[inline(never)]
    fn on_other_completion(
        &mut self,
        now: Time,
        completion: Completion,
        loads: &[Load],
        ready: &mut Vec<ReadyMessage>,
    ) {
        if self.can_forward && traffic::forward(loads, completion, ready) {
            return;
        }
        for member in &mut self.memberships {
            let load = &loads[member.load];
            match (&mut member.generator, &load.kind) {
                (Generator::Rank(rank), LoadKind::Collective(job)) => {
                    rank.keep_if_early(completion, load, job);
                }
                (Generator::Executor(executor), LoadKind::Job(job)) => {
                    let (participants, records) =
                        (&mut self.participants, &mut self.ended_operations);
                    let cx = &mut JobContext { now, load, job, participants, ready, records };
                    if executor.continue_write(completion, cx) {
                        member.timer = executor.next_timer();
                        return self.find_next_timer();
                    }
                    executor.keep_if_early(completion, load, job);
                }
                _ => {}
            }
        }
    }

    pub(crate) fn has_ended_operations(&self) -> bool {
        !self.ended_operations.is_empty()
    }

    /// Removes and returns the operations of jobs that have ended since the last call.
    pub(crate) fn take_ended_operations(&mut self) -> impl Iterator<Item = OperationRecord> {
        self.ended_operations.drain(..)
    }

    /// Returns the operations of jobs that have not ended, so that a run which ends early can list
    /// them.
    pub(crate) fn unfinished_operations(&self, loads: &[Load]) -> Vec<OperationRecord> {
        let mut records = Vec::new();
        for member in &self.memberships {
            if let (Generator::Executor(executor), LoadKind::Job(job)) =
                (&member.generator, &loads[member.load].kind)
            {
                executor.finish(job, &mut records);
            }
        }
        records
    }

    /// Iterates over the first message id and the tag of each collective, send or receive that is under way.
    pub fn collectives_under_way(&self) -> impl Iterator<Item = (u64, crate::ids::TagId)> {
        self.participants.all()
    }

    /// Iterates over the collectives, sends, receives and writes of jobs that have begun and have not ended.
    pub fn communications_under_way(&self) -> impl Iterator<Item = OperationRecord> {
        let executors = self.memberships.iter().filter_map(|member| match &member.generator {
            Generator::Executor(executor) => Some(executor),
            _ => None,
        });
        executors.flat_map(|it| it.communications())
    }

    /// Returns the messages that have not started, so that a run which ends early can list them.
    /// Background traffic is left out, because there is no bound on how much of it is still to
    /// come.
    pub(crate) fn into_remaining(self, loads: &[Load]) -> Unsent<'_> {
        let mut unsent = Unsent::new(
            self.schedule.into_iter().flat_map(|it| Vec::from_iter(it.remaining())).collect(),
            loads,
        );
        for mut member in self.memberships {
            let load = &loads[member.load];
            unsent.begin_part();
            match (&member.generator, &load.kind) {
                (Generator::BackgroundSource(_), _) => continue,
                (Generator::Rank(rank), LoadKind::Collective(job)) => {
                    rank.add_remaining(loads, job, &self.participants, &mut unsent);
                }
                (Generator::Executor(executor), LoadKind::Job(job)) => {
                    executor.add_remaining(loads, job, &self.participants, &mut unsent);
                }
                (Generator::StorageClient(client), LoadKind::Writes(plan)) => {
                    client.clone().add_remaining(load, plan, &mut unsent);
                }
                _ => {}
            }
            while let Some(message) = member.upcoming {
                unsent.add([message], Waiting::ForItsStart);
                if let (Generator::StorageServer(server), LoadKind::Reads(plan)) =
                    (&member.generator, &load.kind)
                    && !unsent.has_room()
                {
                    unsent.count(message.tag, server.count_remaining(load, plan));
                    break;
                }
                member.prepare_next(load);
            }
        }
        unsent
    }
}
