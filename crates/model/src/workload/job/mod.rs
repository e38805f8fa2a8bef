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
mod numbering;
mod program;
mod replay;
#[cfg(test)]
mod tests;
mod timeline;

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub(super) use executor::{Executor, JobContext};
pub use program::{Op, OpKind, PointToPoint, Program, ProgramError, Programs, RankProgram, Slot};
pub use replay::{Replay, Timing};

use super::storage::Writer;
use super::{Algorithm, Communicator, CompletionStatus, Launch, Load, Plan, Storage, Stragglers};
use crate::ids::{MessageId, NodeId, Priority, TagId};
use crate::settings::Settings;
use crate::topology::Topology;
use crate::units::{Duration, Time};
use graph::{Graph, Series};
use matching::SharedSeries;
use numbering::{Exchange, Exchanges, Planner};

/// A job whose programs are known to match, placed on its hosts.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Job {
    /// Clones of the job share these, the graphs and the exchanges.
    programs: Arc<Programs>,
    /// One for each program.
    graphs: Arc<[Graph]>,
    exchanges: Arc<Exchanges>,
    /// About how many messages one iteration has.
    messages_per_iteration: u64,
    pub(super) operations_per_iteration: u64,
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

/// A collective or a send that one communicator makes some number of times in each iteration.
#[derive(Debug, Clone, Copy)]
pub struct PlannedCall<'a> {
    /// The hosts that take part.
    pub communicator: &'a Communicator,
    /// How it is carried out.
    pub plan: &'a Plan,
    /// The index of its kind of traffic in [`Programs::traffic`].
    pub traffic: u32,
    /// How many times it is made.
    pub count: u32,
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
        let planner = Planner { programs: &programs, hosts, storage: &storage, topology, settings };
        let exchanges = Arc::new(Exchanges::new(&matches, planner)?);
        let job = Self {
            operations_per_iteration: programs.operations(),
            programs: Arc::new(programs),
            graphs: graphs.into(),
            exchanges,
            messages_per_iteration: 0,
            storage,
            tags: Vec::new(),
            iterations: 1,
            start: Time::ZERO,
            stragglers: Stragglers::default(),
        };
        Ok(Self { messages_per_iteration: job.count_messages(), ..job })
    }

    fn count_messages(&self) -> u64 {
        let (mut ids_of_calls, mut of_calls) = (0_u64, 0.0);
        for PlannedCall { plan, count, .. } in self.planned_calls() {
            ids_of_calls = ids_of_calls.saturating_add(plan.ids().saturating_mul(count.into()));
            of_calls += plan.volume().messages * f64::from(count);
        }
        let of_writes = self.exchanges.ids.saturating_sub(ids_of_calls);
        of_writes.saturating_add(of_calls as u64)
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
        &self.exchanges.communicators
    }

    /// Returns how many message ids each iteration has. It may leave some of them unused.
    pub fn ids_per_iteration(&self) -> u64 {
        self.exchanges.ids
    }

    /// Iterates over the distinct collectives and sends of the job, with their communicators.
    pub fn plans(&self) -> impl Iterator<Item = (&Communicator, &Plan)> {
        self.exchanges
            .plans
            .iter()
            .map(|(number, plan)| (&self.exchanges.communicators[*number as usize], plan))
    }

    /// Iterates over the collectives and sends of one iteration. Those of one communicator are adjacent.
    pub fn planned_calls(&self) -> impl Iterator<Item = PlannedCall<'_>> {
        self.exchanges.counted_plans().map(|(plan, traffic, count)| {
            let (communicator, plan) = &self.exchanges.plans[plan as usize];
            PlannedCall {
                communicator: &self.exchanges.communicators[*communicator as usize],
                plan,
                traffic,
                count,
            }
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
        let calls: f64 =
            self.planned_calls().map(|it| it.plan.payload() * f64::from(it.count)).sum();
        calls * f64::from(self.iterations) + self.writes().map(|(.., bytes)| bytes).sum::<f64>()
    }

    /// Returns about how many messages the job sends in all iterations.
    pub fn messages(&self) -> u64 {
        self.messages_per_iteration.saturating_mul(self.iterations.into())
    }

    /// Lists hosts, each with a priority and an upper bound on how many others send to it on that
    /// priority in one communicator or for one rank's writes. A host may be listed many times.
    pub(crate) fn senders(&self, load: &Load) -> Vec<(NodeId, Priority, u64)> {
        let mut peers = vec![0; self.exchanges.communicators.len()];
        for (number, plan) in &self.exchanges.plans {
            let others = self.exchanges.communicators[*number as usize].ranks() as u64 - 1;
            let of_plan = match plan.algorithm() {
                Algorithm::Ring => others.min(plan.channels().into()),
                _ => others,
            };
            peers[*number as usize] = of_plan.max(peers[*number as usize]);
        }
        let mut senders = Vec::new();
        for (communicator, peers) in self.exchanges.communicators.iter().zip(peers) {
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
        Some(self.exchange_of(load, iteration, rank, index)?.ids)
    }

    /// Returns the collective or send that the message `id` belongs to, if it is one of this job's.
    pub(super) fn launch_of<'a>(&'a self, load: &Load, id: MessageId) -> Option<Launch<'a>> {
        self.launch(load, &self.locate(load, id)?)
    }

    /// Returns which repetition of which call has the id with this `number`, counted from the job's first.
    pub(super) fn repetition(&self, number: u64) -> Option<super::Repetition> {
        let iteration = number.checked_div(self.exchanges.ids)?;
        Some(self.exchanges.repetition(number % self.exchanges.ids, iteration))
    }

    /// Iterates over the collectives and sends of one `iteration`.
    pub(super) fn launches<'a>(
        &'a self,
        load: &'a Load,
        iteration: u32,
    ) -> impl Iterator<Item = Launch<'a>> {
        self.exchanges.iter(self.first_id(load, iteration)).filter_map(|it| self.launch(load, &it))
    }

    /// Returns the initial state of the write that the message `id` belongs to, if any.
    pub(super) fn write_of(&self, load: &Load, id: MessageId) -> Option<Writer> {
        self.writer(load, &self.locate(load, id)?)
    }

    /// Returns the initial state of an `exchange`, if it is a write.
    fn writer(&self, load: &Load, exchange: &Exchange) -> Option<Writer> {
        let (rank, bytes) = exchange.write?;
        Some(Writer {
            host: load.hosts[rank as usize],
            offset: self.storage.offset_of(rank),
            bytes,
            first_id: MessageId(exchange.ids.start),
            priority: self.storage.priority.unwrap_or(load.priority),
            tag: self.tag(load, exchange.traffic),
            posted: 0,
            acks: Default::default(),
            status: CompletionStatus::Succeeded,
        })
    }

    /// Returns the operations of `rank` that depend on none.
    pub fn roots(&self, rank: u32) -> &[u32] {
        &self.graph(rank).roots
    }

    /// Returns the operations of `rank` that depend on the one with this `index`.
    pub fn dependents(&self, rank: u32, index: u32) -> &[u32] {
        &self.graph(rank).dependents[index as usize]
    }

    fn graph(&self, rank: u32) -> &Graph {
        &self.graphs[self.programs.ranks[rank as usize].program as usize]
    }

    fn first_id(&self, load: &Load, iteration: u32) -> u64 {
        load.first_id.0 + u64::from(iteration) * self.exchanges.ids
    }

    fn exchange_of(&self, load: &Load, iteration: u32, rank: u32, index: u32) -> Option<Exchange> {
        let series = Series::of(self.programs.op(rank, index).kind)?;
        let name = SharedSeries::of(series, rank, &self.programs);
        let position = self.graph(rank).positions[index as usize];
        Some(self.exchanges.of(name, position, self.first_id(load, iteration)))
    }

    /// Returns the exchange that the message `id` belongs to, if any.
    fn locate(&self, load: &Load, id: MessageId) -> Option<Exchange> {
        let number = id.0.checked_sub(load.first_id.0)?;
        let iteration = number.checked_div(self.exchanges.ids)?;
        let offset = number % self.exchanges.ids;
        (iteration < self.iterations.into()).then(|| self.exchanges.at(offset, id.0 - offset))
    }

    fn launch<'a>(&'a self, load: &Load, exchange: &Exchange) -> Option<Launch<'a>> {
        let tag = self.tag(load, exchange.traffic);
        Some(self.launch_of_plan(load, exchange.plan?, exchange.ids.start, tag))
    }

    /// Returns an execution of the `plan` with this index.
    #[inline(always)]
    pub(super) fn launch_of_plan(
        &self,
        load: &Load,
        plan: u32,
        first_id: u64,
        tag: TagId,
    ) -> Launch<'_> {
        let (communicator, plan) = &self.exchanges.plans[plan as usize];
        let communicator = &self.exchanges.communicators[*communicator as usize];
        Launch { communicator, plan, first_id: MessageId(first_id), priority: load.priority, tag }
    }
}
