//! The applications on the hosts: what they send, when, and what they wait for.
//!
//! [`Traffic`] describes the load. Each host then holds a [`Workload`], which makes that host's
//! messages one at a time as they fall due.

mod background;
mod builder;
mod chains;
mod collective;
mod convergence;
mod flow_list;
mod flow_schedule;
mod index;
mod reads;
mod step;
mod traffic;

use serde::{Deserialize, Serialize};

pub use background::{Background, Sizes};
pub use builder::WorkloadBuilder;
pub use collective::{Algorithm, Collective, Operation, Stragglers};
pub(crate) use convergence::largest_incast;
pub use flow_list::{FlowList, Tally};
pub use index::Index;
pub use reads::{Read, Reads};
pub use step::{Action, Address, DependencyList, Step};
pub use traffic::{Flow, Load, LoadKind, Traffic};

pub(crate) use crate::message::{CompletionStatus, Subscribers};
pub use crate::message::{Dependency, Message, StepId};

use crate::ids::{MessageId, NodeId};
use crate::message::Waiting;
use crate::random::Random;
use crate::timer_queue::TimerQueue;
use crate::units::{Bytes, Rate, Time};
use background::Talker;
use collective::Rank;
use flow_schedule::FlowSchedule;
use reads::Server;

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
    roles: Vec<Role>,
    /// When each role, by position, next has something to do.
    turns: TimerQueue<u32>,
}

/// A host's part in one load.
#[derive(Debug, Clone, Serialize, Deserialize)]
struct Role {
    load: usize,
    actor: Actor,
    /// The message that its next turn starts, for actors that wait for nothing.
    upcoming: Option<Message>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
enum Actor {
    Rank(Rank),
    Server(Server),
    Talker(Talker),
}

impl Role {
    /// Draws the message after `upcoming`, and returns its start.
    fn look_ahead(&mut self, load: &Load) -> Option<Time> {
        let next = match (&mut self.actor, &load.kind) {
            (Actor::Server(server), LoadKind::Reads(plan)) => server.next(load, plan),
            (Actor::Talker(talker), LoadKind::Background(plan)) => talker.next(load, plan),
            _ => None,
        };
        self.upcoming = next.map(|(_, message)| message);
        next.map(|(start, _)| start)
    }
}

impl Workload {
    /// Makes this host, whose links add up to `capacity`, member `position` of load `number`.
    fn join(&mut self, load: &Load, number: usize, position: u32, capacity: Rate, seed: u64) {
        let (actor, start) = match &load.kind {
            LoadKind::Collective(job) => {
                let rank = Rank::new(position as usize);
                let start = rank.ready_after(job.start, job);
                (Actor::Rank(rank), Some(start))
            }
            LoadKind::Reads(_) => (Actor::Server(Server::new(position)), None),
            LoadKind::Background(plan) => {
                let offered = capacity * plan.load;
                // The time of one byte would be rounded too coarsely.
                let mean_gap =
                    offered.byte_time().times(Bytes(1000)).scaled(plan.sizes.mean() / 1e3);
                let stream = (number as u64) << 32 | u64::from(position);
                let random = Random::new(seed, "background", stream);
                (Actor::Talker(Talker::new(position, plan, mean_gap, random)), None)
            }
        };
        let mut role = Role { load: number, actor, upcoming: None };
        if let Some(start) = start.or_else(|| role.look_ahead(load)) {
            self.turns.add(start, self.roles.len() as u32);
        }
        self.roles.push(role);
    }

    /// Whether some host must be told, outside the fabric, how this one is getting on.
    pub fn has_subscribers(&self) -> bool {
        self.schedule.has_subscribers()
    }

    pub(crate) fn next_start(&self) -> Time {
        self.schedule.next_start().min(self.turns.next_time())
    }

    /// Whether it will never make another message.
    pub(crate) fn is_done(&self, loads: &[Load]) -> bool {
        let has_ended = |role: &Role| match (&role.actor, &loads[role.load].kind) {
            (Actor::Rank(rank), LoadKind::Collective(job)) => rank.is_done(job),
            _ => role.upcoming.is_none(),
        };
        self.schedule.is_done() && self.roles.iter().all(has_ended)
    }

    /// Adds to `due` the messages that start by `now`.
    pub(crate) fn take_due(&mut self, now: Time, loads: &[Load], due: &mut Vec<ReadyMessage>) {
        self.schedule.take_due(now, due);
        while let Some(number) = self.turns.take_due(now) {
            let role = &mut self.roles[number as usize];
            let load = &loads[role.load];
            due.extend(
                role.upcoming
                    .map(|message| ReadyMessage::new(message, CompletionStatus::Succeeded)),
            );
            let next_turn = match (&mut role.actor, &load.kind) {
                (Actor::Rank(rank), LoadKind::Collective(job)) => rank.begin(now, load, job, due),
                _ => role.look_ahead(load),
            };
            next_turn.into_iter().for_each(|at| self.turns.add(at, number));
        }
    }

    /// The steps that [`Self::take_due`] has done, each with another host that waits for it.
    pub(crate) fn take_news(&mut self) -> Vec<(NodeId, StepId, CompletionStatus)> {
        std::mem::take(&mut self.schedule.news)
    }

    /// Learns of any dependency but the delivery of a message to this host.
    pub(crate) fn learn_of_dependency(
        &mut self,
        now: Time,
        dependency: Dependency,
        status: CompletionStatus,
    ) {
        self.schedule.learn(now, dependency, status);
    }

    /// Learns the status of a message to this host, exactly once, and adds to `due` whatever that
    /// starts at once.
    pub(crate) fn learn(
        &mut self,
        now: Time,
        (id, status): (MessageId, CompletionStatus),
        loads: &[Load],
        due: &mut Vec<ReadyMessage>,
    ) {
        self.schedule.learn(now, Dependency::Delivered(id), status);
        for (number, role) in (0..).zip(&mut self.roles) {
            let load = &loads[role.load];
            let (Actor::Rank(rank), LoadKind::Collective(job)) = (&mut role.actor, &load.kind)
            else {
                continue;
            };
            let ids = u64::from(job.iterations()) * job.ids_per_iteration(load.hosts.len());
            if (load.first_id.0..load.first_id.0 + ids).contains(&id.0)
                && let Some(at) = rank.receive(now, (id, status), load, job, due)
            {
                self.turns.add(at, number);
            }
        }
    }

    /// Makes every message that has not started, for the record of a run that ends early.
    /// Background traffic is left out, since there is no bound on how much of it is yet to come.
    pub(crate) fn into_remaining(self, loads: &[Load]) -> Vec<(Message, Waiting)> {
        let mut remaining: Vec<_> = self.schedule.remaining().collect();
        for mut role in
            self.roles.into_iter().filter(|role| !matches!(role.actor, Actor::Talker(_)))
        {
            let load = &loads[role.load];
            if let (Actor::Rank(rank), LoadKind::Collective(job)) = (&role.actor, &load.kind) {
                let steps = rank.remaining(load, job).into_iter();
                remaining.extend(steps.map(|message| (message, Waiting::ForEarlierStep)));
            }
            while let Some(message) = role.upcoming {
                remaining.push((message, Waiting::ForItsStart));
                role.look_ahead(load);
            }
        }
        remaining
    }
}
