//! The applications on the hosts: what they send, when, and what they wait for.
//!
//! [`Traffic`] describes the load. Each host then holds a [`Workload`], which makes that host's
//! messages one at a time as they fall due.

mod background;
mod builder;
mod collective;
mod flow_list;
mod flow_schedule;
mod host_index;
mod incast;
mod list_arena;
mod reads;
mod step;
mod traffic;

use serde::{Deserialize, Serialize};

pub use background::{Background, Sizes};
pub use builder::WorkloadBuilder;
pub use collective::{Algorithm, Collective, Operation, Stragglers};
pub use flow_list::{FlowList, FlowTotals};
pub use host_index::HostIndex;
pub(crate) use incast::largest_incast;
pub use reads::{Read, Reads};
pub use step::{Action, DependencyList, MatchKey, Step};
pub use traffic::{Flow, Load, LoadKind, Traffic};

pub(crate) use crate::message::{CompletionStatus, Subscribers};
pub use crate::message::{Dependency, Message, StepId};

use crate::ids::{MessageId, NodeId};
use crate::message::Waiting;
use crate::random::Random;
use crate::timer_queue::TimerQueue;
use crate::units::{Bytes, Rate, Time};
use background::BackgroundSource;
use collective::Rank;
use flow_schedule::FlowSchedule;
use reads::StorageServer;

/// A message whose time has come.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct ReadyMessage {
    pub message: Message,
    pub subscribers: Subscribers,
    /// The worst status of those it waited for. After a failure it is not sent, and fails too.
    pub status: CompletionStatus,
    /// Each channel has its own connections to the destination.
    pub channel: u8,
}

impl ReadyMessage {
    fn new(message: Message, status: CompletionStatus) -> Self {
        Self { message, subscribers: Subscribers::new(), status, channel: 0 }
    }
}

/// One host's share of the traffic.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Workload {
    schedule: FlowSchedule,
    memberships: Vec<LoadMember>,
    /// When each member, by position, next has something to do.
    next_starts: TimerQueue<u32>,
}

/// A host's part in one load.
#[derive(Debug, Clone, Serialize, Deserialize)]
struct LoadMember {
    load: usize,
    generator: Generator,
    /// The message that its next turn starts, for actors that wait for nothing.
    upcoming: Option<Message>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
enum Generator {
    Rank(Rank),
    StorageServer(StorageServer),
    BackgroundSource(BackgroundSource),
}

impl LoadMember {
    /// Draws the message after `upcoming`, and returns its start.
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
    /// Makes this host, whose links add up to `capacity`, member `position` of load `number`.
    fn join(&mut self, load: &Load, number: usize, position: u32, capacity: Rate, seed: u64) {
        let (generator, start) = match &load.kind {
            LoadKind::Collective(job) => {
                let rank = Rank::new(position as usize);
                let start = rank.ready_after(job.start, job);
                (Generator::Rank(rank), Some(start))
            }
            LoadKind::Reads(_) => (Generator::StorageServer(StorageServer::new(position)), None),
            LoadKind::Background(plan) => {
                let offered = capacity * plan.load;
                // The time of one byte would be rounded too coarsely.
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
        let mut member = LoadMember { load: number, generator, upcoming: None };
        if let Some(start) = start.or_else(|| member.prepare_next(load)) {
            self.next_starts.add(start, self.memberships.len() as u32);
        }
        self.memberships.push(member);
    }

    /// Whether some host must be told, outside the fabric, how this one is getting on.
    pub fn has_subscribers(&self) -> bool {
        self.schedule.has_subscribers()
    }

    pub(crate) fn next_start(&self) -> Time {
        self.schedule.next_start().min(self.next_starts.next_time())
    }

    /// Whether it will never make another message.
    pub(crate) fn is_done(&self, loads: &[Load]) -> bool {
        let has_ended = |member: &LoadMember| match (&member.generator, &loads[member.load].kind) {
            (Generator::Rank(rank), LoadKind::Collective(job)) => rank.is_done(job),
            _ => member.upcoming.is_none(),
        };
        self.schedule.is_done() && self.memberships.iter().all(has_ended)
    }

    /// Adds to `due` the messages that start by `now`.
    pub(crate) fn take_due(&mut self, now: Time, loads: &[Load], ready: &mut Vec<ReadyMessage>) {
        self.schedule.take_due(now, ready);
        while let Some(number) = self.next_starts.take_due(now) {
            let member = &mut self.memberships[number as usize];
            let load = &loads[member.load];
            ready.extend(
                member
                    .upcoming
                    .map(|message| ReadyMessage::new(message, CompletionStatus::Succeeded)),
            );
            let next_start = match (&mut member.generator, &load.kind) {
                (Generator::Rank(rank), LoadKind::Collective(job)) => {
                    rank.begin(now, load, job, ready)
                }
                _ => member.prepare_next(load),
            };
            next_start.into_iter().for_each(|at| self.next_starts.add(at, number));
        }
    }

    /// The steps that [`Self::take_due`] has done, each with another host that waits for it.
    pub(crate) fn take_completed_steps(&mut self) -> Vec<(NodeId, StepId, CompletionStatus)> {
        std::mem::take(&mut self.schedule.completed_steps)
    }

    /// Learns of any dependency but the delivery of a message to this host.
    pub(crate) fn on_dependency_resolved(
        &mut self,
        now: Time,
        dependency: Dependency,
        status: CompletionStatus,
    ) {
        self.schedule.resolve(now, dependency, status);
    }

    /// Learns the status of a message to this host, exactly once, and adds to `due` whatever that
    /// starts at once.
    pub(crate) fn on_message_completed(
        &mut self,
        now: Time,
        (id, status): (MessageId, CompletionStatus),
        loads: &[Load],
        ready: &mut Vec<ReadyMessage>,
    ) {
        self.schedule.resolve(now, Dependency::Delivered(id), status);
        for (number, member) in (0..).zip(&mut self.memberships) {
            let load = &loads[member.load];
            let (Generator::Rank(rank), LoadKind::Collective(job)) =
                (&mut member.generator, &load.kind)
            else {
                continue;
            };
            let ids = u64::from(job.iterations()) * job.ids_per_iteration(load.hosts.len());
            if (load.first_id.0..load.first_id.0 + ids).contains(&id.0)
                && let Some(at) = rank.receive(now, (id, status), load, job, ready)
            {
                self.next_starts.add(at, number);
            }
        }
    }

    /// Makes every message that has not started, for the record of a run that ends early.
    /// Background traffic is left out, since there is no bound on how much of it is yet to come.
    pub(crate) fn into_remaining(self, loads: &[Load]) -> Vec<(Message, Waiting)> {
        let mut remaining: Vec<_> = self.schedule.remaining().collect();
        for mut member in self
            .memberships
            .into_iter()
            .filter(|member| !matches!(member.generator, Generator::BackgroundSource(_)))
        {
            let load = &loads[member.load];
            if let (Generator::Rank(rank), LoadKind::Collective(job)) =
                (&member.generator, &load.kind)
            {
                let steps = rank.remaining(load, job).into_iter();
                remaining.extend(steps.map(|message| (message, Waiting::ForEarlierStep)));
            }
            while let Some(message) = member.upcoming {
                remaining.push((message, Waiting::ForItsStart));
                member.prepare_next(load);
            }
        }
        remaining
    }
}
