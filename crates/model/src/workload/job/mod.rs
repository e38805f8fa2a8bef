//! Whole jobs, in which each rank runs a program of computation, collectives, sends, receives and
//! writes to storage.
//!
//! [`Programs`] say what the ranks do. [`Job::new`] checks that they match, plans their collectives
//! for the hosts that they run on, and gives every operation its own range of message ids. Each
//! host then runs its rank's program with an `Executor`.

mod deadlock;
mod executor;
mod graph;
mod matching;
mod program;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use serde::{Deserialize, Serialize};

pub(super) use executor::{Executor, JobContext};
pub use program::{Op, OpKind, PointToPoint, Program, ProgramError, Programs, RankProgram, Slot};

use super::storage::Writer;
use super::{
    Algorithm, Call, Communicator, CompletionStatus, Launch, Load, Operation, Plan, Storage,
    Stragglers,
};
use crate::ids::{MessageId, NodeId, Priority, TagId};
use crate::settings::Settings;
use crate::topology::Topology;
use crate::units::{Bytes, Duration, Time};
use graph::{Graph, Series};
use matching::{Member, SharedSeries};

/// The most operations that all ranks together may have in one iteration. Checking them takes four
/// bytes for each.
pub const MAX_OPERATIONS: u64 = 1 << 26;

/// A job whose programs are known to match, placed on its hosts.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Job {
    programs: Programs,
    /// One for each program.
    graphs: Vec<Graph>,
    /// The groups of hosts that communicate. The two ends of a send form one of their own.
    communicators: Vec<Communicator>,
    /// The distinct plans, each with the index of its communicator in `communicators`.
    plans: Vec<(u32, Plan)>,
    /// All the exchanges of one iteration, in the order of their message ids.
    exchanges: Vec<Exchange>,
    /// The index of the first exchange of each series. The rest of the series follows it.
    first_exchanges: BTreeMap<SharedSeries, u32>,
    ids_per_iteration: u64,
    storage: Storage,
    /// The tag of each of the programs' kinds of traffic. The load's own tag stands in for any that
    /// are missing.
    pub tags: Vec<TagId>,
    /// How many times the programs are run. A rank begins an iteration when it has ended the last.
    pub iterations: u32,
    /// When the first iteration begins.
    pub start: Time,
    /// The ranks that begin each iteration late.
    pub stragglers: Stragglers,
}

/// An operation that sends messages, as all the ranks in it share it: one collective, one send with
/// its receive, or one write.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Exchange {
    /// Its first message id, counted from the iteration's first. Every exchange has at least one.
    offset: u64,
    /// An index into [`Job::plans`]. A write has none, and nor has a collective of a single rank.
    plan: Option<u32>,
    traffic: u32,
    /// For a write, the rank that makes it and its size.
    write: Option<(u32, Bytes)>,
}

impl Job {
    /// Returns a job of one iteration that starts at once, in which rank `n` runs on `hosts[n]`.
    ///
    /// # Panics
    /// If the number of hosts is not the number of ranks.
    pub fn new(
        programs: Programs,
        hosts: &[NodeId],
        storage: Storage,
        topology: &Topology,
        settings: &Settings,
    ) -> Result<Self, ProgramError> {
        assert_eq!(hosts.len(), programs.ranks.len(), "each rank has one host");
        let graphs = programs.graphs()?;
        let matches = programs.matches(&graphs)?;
        deadlock::check(&programs, &graphs, &matches)?;
        let mut job = Self {
            programs: Programs::default(),
            graphs: Vec::new(),
            communicators: Vec::new(),
            plans: Vec::new(),
            exchanges: Vec::new(),
            first_exchanges: BTreeMap::new(),
            ids_per_iteration: 0,
            storage,
            tags: Vec::new(),
            iterations: 1,
            start: Time::ZERO,
            stragglers: Stragglers::default(),
        };
        for (&series, members) in &matches {
            let ranks = series.ranks(&programs);
            let has_peers = ranks.len() > 1;
            if has_peers {
                let hosts = ranks.iter().map(|&rank| hosts[rank as usize]).collect();
                job.communicators.push(Communicator::new(hosts, topology));
            }
            job.first_exchanges.insert(series, job.exchanges.len() as u32);
            job.add_exchanges(&programs, members[0], has_peers, topology, settings)?;
        }
        Ok(Self { programs, graphs, ..job })
    }

    /// Adds an exchange for each operation of `member`. If it `has_peers`, they are planned for the
    /// communicator that was added last.
    fn add_exchanges(
        &mut self,
        programs: &Programs,
        member: Member<'_>,
        has_peers: bool,
        topology: &Topology,
        settings: &Settings,
    ) -> Result<(), ProgramError> {
        let mut known_plans = BTreeMap::new();
        for &index in member.ops {
            let refuse =
                |problem: &str, remedy| programs.error(member.rank, index, problem, remedy);
            let op = programs.op(member.rank, index);
            let (plan, ids) = match op.kind {
                OpKind::Write { .. } if self.storage.hosts.is_empty() => {
                    return Err(refuse("has no storage to write to", "name some storage hosts"));
                }
                OpKind::Write { bytes, .. } => (None, self.storage.ids(bytes)),
                _ if !has_peers => (None, 1),
                kind => {
                    let operation = match kind {
                        OpKind::Collective { operation, .. } => operation,
                        _ => Operation::Send,
                    };
                    let call = Call::new(operation, kind.bytes());
                    let plan = match known_plans.entry((operation as u8, call.bytes)) {
                        Entry::Occupied(known) => *known.get(),
                        Entry::Vacant(unknown) => {
                            let number = self.communicators.len() - 1;
                            let communicator = &self.communicators[number];
                            let plan = Plan::new(call, communicator, topology, settings);
                            let plan = plan.map_err(|invalid| {
                                let problem = format!("cannot run: {}", invalid.problem);
                                programs.error(member.rank, index, &problem, &invalid.remedy)
                            })?;
                            self.plans.push((number as u32, plan));
                            *unknown.insert(self.plans.len() as u32 - 1)
                        }
                    };
                    (Some(plan), self.plans[plan as usize].1.ids())
                }
            };
            let offset = self.ids_per_iteration;
            let is_write = matches!(op.kind, OpKind::Write { .. });
            let write = is_write.then(|| (member.rank, op.kind.bytes()));
            self.exchanges.push(Exchange { offset, plan, traffic: op.traffic, write });
            self.ids_per_iteration = offset.saturating_add(ids.max(1));
        }
        Ok(())
    }

    /// Returns what the ranks do.
    pub fn programs(&self) -> &Programs {
        &self.programs
    }

    /// Returns where writes go.
    pub fn storage(&self) -> &Storage {
        &self.storage
    }

    /// Returns the groups of hosts that perform collectives, and the pairs that send and receive.
    pub fn communicators(&self) -> &[Communicator] {
        &self.communicators
    }

    /// Returns how many message ids each iteration has. It may leave some of them unused.
    pub fn ids_per_iteration(&self) -> u64 {
        self.ids_per_iteration
    }

    /// Iterates over the distinct collectives and sends of the job, with their communicators.
    pub fn plans(&self) -> impl Iterator<Item = (&Communicator, &Plan)> {
        self.plans.iter().map(|(number, plan)| (&self.communicators[*number as usize], plan))
    }

    /// Iterates over the collectives and sends of one iteration, with the kind of traffic of each.
    pub fn planned_calls(&self) -> impl Iterator<Item = (&Communicator, &Plan, u32)> {
        self.exchanges.iter().filter_map(|exchange| {
            let (communicator, plan) = &self.plans[exchange.plan? as usize];
            Some((&self.communicators[*communicator as usize], plan, exchange.traffic))
        })
    }

    /// Iterates over all writes, with the rank that makes each and its total size over all
    /// iterations and replicas.
    pub fn writes(&self) -> impl Iterator<Item = (u32, &Op, f64)> {
        (0..self.programs.ranks.len() as u32).flat_map(move |rank| {
            let indexes = self.graph(rank).series.get(&Series::Writes).into_iter().flatten();
            indexes.filter_map(move |&index| {
                let op = self.programs.op(rank, index);
                let OpKind::Write { bytes, every, .. } = op.kind else { return None };
                let copies = f64::from(self.iterations / every) * f64::from(self.storage.replicas);
                Some((rank, op, bytes.as_f64() * copies))
            })
        })
    }

    /// Returns the payload bytes of all messages of all iterations, including those that stay
    /// within a scale-up domain.
    pub fn payload(&self) -> f64 {
        let calls: f64 = self.planned_calls().map(|(_, plan, _)| plan.payload()).sum();
        calls * f64::from(self.iterations) + self.writes().map(|(.., bytes)| bytes).sum::<f64>()
    }

    /// Returns about how many messages the job sends in all iterations.
    pub fn messages(&self) -> u64 {
        let ids_of_calls: u64 =
            self.planned_calls().map(|(_, plan, _)| plan.ids()).fold(0, u64::saturating_add);
        let of_calls: f64 = self.planned_calls().map(|(_, plan, _)| plan.volume().messages).sum();
        let of_writes = self.ids_per_iteration.saturating_sub(ids_of_calls);
        of_writes.saturating_add(of_calls as u64).saturating_mul(self.iterations.into())
    }

    /// Lists hosts, each with a priority and an upper bound on how many others send to it on that
    /// priority in one communicator or for one rank's writes. A host may be listed many times.
    pub(crate) fn senders(&self, load: &Load) -> Vec<(NodeId, Priority, u64)> {
        let mut peers = vec![0; self.communicators.len()];
        for (number, plan) in &self.plans {
            let others = self.communicators[*number as usize].ranks() as u64 - 1;
            let of_plan = match plan.algorithm() {
                Algorithm::Ring => others.min(plan.channels().into()),
                _ => others,
            };
            peers[*number as usize] = of_plan.max(peers[*number as usize]);
        }
        let mut senders = Vec::new();
        for (communicator, peers) in self.communicators.iter().zip(peers) {
            if !communicator.is_in_one_domain() {
                senders.extend(communicator.hosts().iter().map(|&it| (it, load.priority, peers)));
            }
        }
        let priority = self.storage.priority.unwrap_or(load.priority);
        for (rank, ..) in self.writes() {
            let (offset, firsts) =
                (self.storage.offset_of(rank), 0..self.storage.hosts_per_write());
            senders.extend(firsts.map(|index| (self.storage.host(offset, index), priority, 1)));
        }
        senders
    }

    /// Returns the time of all the computations of the distinct programs together. In a pipeline,
    /// they may have to run one after another.
    pub fn computation(&self) -> Duration {
        let picos = |op: &Op| match op.kind {
            OpKind::Compute { duration, .. } => duration.as_picos(),
            _ => 0,
        };
        let ops = self.programs.programs.iter().flat_map(|program| &program.ops);
        Duration::from_picos(ops.map(picos).fold(0, u64::saturating_add))
    }

    /// Returns the tag of the kind of `traffic`. `load` is the load that this job is.
    pub fn tag(&self, load: &Load, traffic: u32) -> TagId {
        self.tags.get(traffic as usize).copied().unwrap_or(load.tag)
    }

    /// Returns the message ids of the operation `index` of `rank` in `iteration`. Computation has
    /// none.
    pub fn ids_of(&self, load: &Load, iteration: u32, rank: u32, index: u32) -> Option<Range<u64>> {
        Some(self.ids(load, iteration, self.exchange_of(rank, index)?))
    }

    /// Returns the collective or send that the message `id` belongs to, if it is one of this job's.
    pub(super) fn launch_of<'a>(&'a self, load: &Load, id: MessageId) -> Option<Launch<'a>> {
        let (iteration, exchange) = self.locate(load, id)?;
        self.launch(load, iteration, exchange)
    }

    /// Iterates over the collectives and sends of one `iteration`.
    pub(super) fn launches<'a>(
        &'a self,
        load: &'a Load,
        iteration: u32,
    ) -> impl Iterator<Item = Launch<'a>> {
        (0..self.exchanges.len() as u32).filter_map(move |it| self.launch(load, iteration, it))
    }

    /// Returns the initial state of the write that the message `id` belongs to, if any.
    pub(super) fn write_of(&self, load: &Load, id: MessageId) -> Option<Writer> {
        let (iteration, exchange) = self.locate(load, id)?;
        self.writer(load, iteration, exchange)
    }

    /// Returns the initial state of an `exchange` in this `iteration`, if it is a write.
    fn writer(&self, load: &Load, iteration: u32, exchange: u32) -> Option<Writer> {
        let Exchange { traffic, write, .. } = self.exchanges[exchange as usize];
        let (rank, bytes) = write?;
        Some(Writer {
            host: load.hosts[rank as usize],
            offset: self.storage.offset_of(rank),
            bytes,
            first_id: MessageId(self.ids(load, iteration, exchange).start),
            priority: self.storage.priority.unwrap_or(load.priority),
            tag: self.tag(load, traffic),
            posted: 0,
            acks: Default::default(),
            status: CompletionStatus::Succeeded,
        })
    }

    fn graph(&self, rank: u32) -> &Graph {
        &self.graphs[self.programs.ranks[rank as usize].program as usize]
    }

    fn exchange_of(&self, rank: u32, index: u32) -> Option<u32> {
        let series = Series::of(self.programs.op(rank, index).kind)?;
        let first = self.first_exchanges[&SharedSeries::of(series, rank, &self.programs)];
        Some(first + self.graph(rank).positions[index as usize])
    }

    /// Returns the iteration and the exchange that the message `id` belongs to, if any.
    fn locate(&self, load: &Load, id: MessageId) -> Option<(u32, u32)> {
        let number = id.0.checked_sub(load.first_id.0)?;
        let iteration = number.checked_div(self.ids_per_iteration)?;
        let offset = number % self.ids_per_iteration;
        (iteration < self.iterations.into()).then(|| {
            let following = self.exchanges.partition_point(|exchange| exchange.offset <= offset);
            (iteration as u32, following as u32 - 1)
        })
    }

    fn ids(&self, load: &Load, iteration: u32, exchange: u32) -> Range<u64> {
        let base = load.first_id.0 + u64::from(iteration) * self.ids_per_iteration;
        let next = self.exchanges.get(exchange as usize + 1);
        let end = next.map_or(self.ids_per_iteration, |next| next.offset);
        base + self.exchanges[exchange as usize].offset..base + end
    }

    fn launch<'a>(&'a self, load: &Load, iteration: u32, exchange: u32) -> Option<Launch<'a>> {
        let Exchange { plan, traffic, .. } = self.exchanges[exchange as usize];
        let first_id = self.ids(load, iteration, exchange).start;
        Some(self.launch_of_plan(load, plan?, first_id, self.tag(load, traffic)))
    }

    /// Returns an execution of the `plan` with this index.
    fn launch_of_plan(&self, load: &Load, plan: u32, first_id: u64, tag: TagId) -> Launch<'_> {
        let (communicator, plan) = &self.plans[plan as usize];
        let communicator = &self.communicators[*communicator as usize];
        Launch { communicator, plan, first_id: MessageId(first_id), priority: load.priority, tag }
    }
}
