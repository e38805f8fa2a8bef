//! One run of the fluid engine, from its start or a checkpoint to its last records.

mod packing;

use std::sync::Mutex;

use fabric_forkjoin::{LentCores, Pool};
use fabric_model::hand_over::HandOver;
use fabric_model::ids::{NodeId, PortId, QpId, TagId};
use fabric_model::invalid::Invalid;
use fabric_model::record::{Ending, Event, Record, Waiting};
use fabric_model::units::{Bytes, Duration, Time};
use fabric_model::workload::Workload;
use fabric_model::{Experiment, ProgressCounters, WorkloadRunner};
use serde::{Deserialize, Serialize};

use crate::batches::{self, Batches};
use crate::board::Board;
use crate::clock::{NEVER, Picos, picos, time};
use crate::context::{self, Context};
use crate::domain::{self, Domain};
use crate::host::Host;
use crate::link_shard::{self, LinkShard};
use crate::network::Network;
use crate::observations::Observations;
use crate::physics::Physics;
use crate::queue::BusyLink;
use crate::resolution::Resolution;
use crate::shard::{Shard, Team};
use crate::signals::Signals;
use crate::snapshot::Snapshot;
use crate::stepper::Stepper;
use crate::{snapshot, totals};

/// A run of the fluid engine.
pub struct Fluid<'a> {
    net: Network<'a>,
    state: State,
    /// The shards of the last call, and the threads that step them.
    team: Option<Team>,
    pool: Pool,
    /// They are empty between calls, and keep their memory.
    batches: Vec<Mutex<Batches>>,
}

/// All that changes during a run. With the run's [`Experiment`], it is a checkpoint. It is saved
/// with [`Self::pack`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct State {
    now: Picos,
    /// When something happens next, unless a fault comes first.
    next_event: Picos,
    /// They are serialised apart, in pieces.
    #[serde(skip)]
    domains: Vec<Domain>,
    board: Board,
    busy_links: Vec<BusyLink>,
    /// The bytes that NICs have sent, and the same times the links of their routes.
    sent_bytes: u64,
    link_bytes: u64,
    /// The bytes that receivers have accepted.
    arrived_bytes: u64,
    /// When the last step that was taken began.
    last_step: Picos,
    physics: Physics,
}

impl<'a> Fluid<'a> {
    /// Begins a run, or refuses it if the experiment uses something that the engine does not model.
    pub fn new(experiment: &'a Experiment) -> Result<Self, Invalid> {
        Self::of_part(experiment, experiment)
    }

    /// Does as [`Self::new`] for an `experiment` that has a part of the load of a `whole` one. It takes the steps and
    /// the shortcuts of that whole, so that it has the same errors. [`Self::from_state`] cannot continue such a run.
    pub fn of_part(experiment: &'a Experiment, whole: &Experiment) -> Result<Self, Invalid> {
        let net = Network::new(experiment, Resolution::of(whole))?;
        let builder = experiment.workload_builder();
        let fabric = &experiment.fabric;
        let (members, _) = domain::layout(&fabric.topology);
        let host = |&id| Host::new(&net, WorkloadRunner::new(fabric, id, builder.workload(id)));
        let domains = Vec::from_iter(
            (0..)
                .zip(&members)
                .map(|(number, ids)| Domain::new(number, ids.iter().map(host).collect())),
        );
        let state = State {
            now: 0,
            next_event: domains.iter().map(Domain::next_event).min().unwrap_or(NEVER),
            domains,
            board: Board::new(net.links.all.len(), net.classes.len(), net.links.pools.len()),
            busy_links: Vec::new(),
            sent_bytes: 0,
            link_bytes: 0,
            arrived_bytes: 0,
            last_step: 0,
            physics: Physics::default(),
        };
        let mut fluid = Self { net, state, team: None, pool: Pool::new(1), batches: Vec::new() };
        fluid.publish_capacities();
        Ok(fluid)
    }

    /// Continues a run of `experiment` from a `state` that [`Self::state`] has returned.
    pub fn from_state(experiment: &'a Experiment, state: State) -> Result<Self, Invalid> {
        let mut net = Network::new(experiment, Resolution::of(experiment))?;
        let (members, _) = domain::layout(&experiment.fabric.topology);
        if !state.board.has_size(net.links.all.len(), net.classes.len(), net.links.pools.len())
            || !members.iter().map(Vec::len).eq(state.domains.iter().map(|it| it.hosts.len()))
        {
            return Err(Invalid::new(
                &[],
                "the saved state is that of another fabric",
                "begin the run again",
            ));
        }
        if let Some(before) = state.now.checked_sub(net.step) {
            net.move_to(before);
        }
        Ok(Self { net, state, team: None, pool: Pool::new(1), batches: Vec::new() })
    }

    /// Returns the run's state.
    pub fn state(&self) -> &State {
        &self.state
    }

    /// Returns the time up to which the run has been simulated.
    pub fn now(&self) -> Time {
        time(self.state.now)
    }

    /// Returns whether any step has had enough work to be run on several threads.
    pub fn has_used_threads(&self) -> bool {
        self.pool.has_started_threads()
    }

    /// Returns the count by which other work borrows some of the threads that [`Self::advance`] is given.
    pub fn lent_cores(&self) -> LentCores {
        self.pool.lent_cores().clone()
    }

    /// Returns the length of a step.
    pub fn step(&self) -> Duration {
        Duration::from_picos(self.net.step)
    }

    /// Returns a time before which nothing happens, or [`Time::NEVER`] if the run [is idle](Self::is_idle).
    pub fn next_event(&self) -> Time {
        if self.is_idle() {
            Time::NEVER
        } else {
            time(self.state.next_event.min(self.net.next_change()))
        }
    }

    /// Returns whether nothing will ever happen again, because the load is done or waits for ever.
    pub fn is_idle(&self) -> bool {
        self.state.next_event == NEVER
    }

    /// Runs on up to so many `threads` to the first end of a step that is not before `until`, or until the run is
    /// idle. Neither the threads nor the times at which calls end change any result.
    ///
    /// The new `records` are appended in order of time and node. If `until` is a multiple of 100 µs, the
    /// run stops exactly there, and no later call gives an earlier record.
    pub fn advance(&mut self, until: Time, threads: usize, records: &mut Vec<Record>) -> Signals {
        let until = picos(until).checked_next_multiple_of(self.net.step).unwrap_or(NEVER);
        let (first_record, link_bytes) = (records.len(), self.state.link_bytes);
        let mut signals = Signals::default();
        while self.state.now < until && !self.is_idle() {
            if self.net.move_to(self.state.now) {
                signals.has_fault = true;
                self.follow_routes();
            }
            let stop = until.min(self.net.next_change());
            if self.state.next_event < stop {
                signals.add(self.run_steps(stop, threads, records));
            }
            if !self.is_idle() {
                self.state.now = stop;
            }
        }
        // Records are large, so sorting their keys is quicker than moving them about.
        records[first_record..].sort_by_cached_key(|record| (record.at, record.node));
        self.state.sent_bytes += signals.bytes.0;
        signals.transmissions =
            self.state.link_bytes / self.net.packet - link_bytes / self.net.packet;
        signals.pauses += self.paused_queues();
        signals
    }

    fn publish_capacities(&mut self) {
        for (cell, link) in self.state.board.links.iter_mut().zip(&self.net.links.all) {
            cell.capacity = link.capacity as u64;
            cell.reverse = link.reverse;
        }
    }

    fn follow_routes(&mut self) {
        self.publish_capacities();
        let cx = Context::new(&self.net, &self.state.board, self.state.now);
        for domain in &mut self.state.domains {
            domain.follow_routes(&cx);
        }
        self.state.next_event = self.state.now;
    }

    fn run_steps(&mut self, until: Picos, threads: usize, records: &mut Vec<Record>) -> Signals {
        let State {
            now,
            next_event,
            domains,
            board,
            busy_links,
            link_bytes,
            arrived_bytes,
            last_step,
            physics,
            ..
        } = &mut self.state;
        let threads = threads.clamp(1, domains.len().max(1));
        if self.pool.threads() < threads {
            self.pool = Pool::new(threads).lending(self.pool.lent_cores().clone());
        }
        self.team.take_if(|team| team.threads != threads);
        let divide = || Team::new(domain::layout(&self.net.fabric.topology).1, domains, threads);
        let team = &*self.team.get_or_insert_with(divide);
        let mut rest = &mut domains[..];
        let context = || Context::new(&self.net, board, *now);
        let shard = |(number, &size): (usize, &usize)| {
            let domains = rest.split_off_mut(..size).expect("each domain is in one shard");
            Mutex::new(Shard::new(team, number, domains, context()))
        };
        let shards = team.sizes.iter().enumerate().map(shard).collect();
        let parts = link_shard::count_for(threads);
        let mut link_shards = Vec::from_iter((0..parts).map(|it| LinkShard::new(it, context())));
        for link in busy_links.drain(..) {
            link_shards[batches::shard_of(link.id, parts)].links.push(link);
        }
        let link_shards = link_shards.into_iter().map(Mutex::new).collect();
        if self.batches.len() != threads {
            self.batches = (0..threads).map(|_| Mutex::new(Batches::new(parts))).collect();
        }
        let (pool, batches) = (&mut self.pool, &mut self.batches[..]);
        let mut stepper =
            Stepper { team, shards, link_shards, batches, pool, board, physics, last_step };
        (*now, *next_event) = stepper.run(*next_event, until, &self.net);
        let (mut signals, mut contexts) = (Signals::default(), Vec::new());
        for shard in &mut stepper.shards {
            let shard = shard.get_mut().expect("a panic ends the run");
            signals.add(shard.cx.signals);
            *link_bytes += shard.cx.link_bytes;
            *arrived_bytes += shard.cx.arrived_bytes;
            contexts.push(&mut shard.cx);
        }
        for shard in &mut stepper.link_shards {
            let shard = shard.get_mut().expect("a panic ends the run");
            signals.add(shard.cx.signals);
            busy_links.append(&mut shard.links);
            contexts.push(&mut shard.cx);
        }
        busy_links.sort_by_cached_key(|link| link.id);
        context::gather_records(&mut contexts, records);
        signals
    }

    /// Takes the workloads and the messages of the hosts that `are_left_out` away. That must be true of all the hosts
    /// of a scale-up domain, or of none. The run cannot finish afterwards.
    pub fn leave_out(&mut self, are_left_out: impl Fn(NodeId) -> bool) {
        let (fabric, cx) =
            (self.net.fabric, Context::new(&self.net, &self.state.board, self.state.now));
        for (number, domain) in (0..).zip(&mut self.state.domains) {
            let ids = Vec::from_iter(domain.hosts.iter().map(|host| host.runner.host()));
            if are_left_out(ids[0]) {
                let qps = domain.hosts.iter_mut().flat_map(|host| &mut host.nic.qps);
                qps.for_each(|qp| qp.leave_queues(&cx));
                let idle =
                    |id| Host::new(&self.net, WorkloadRunner::new(fabric, id, Workload::default()));
                *domain = Domain::new(number, ids.into_iter().map(idle).collect());
            } else {
                let mut hosts = std::mem::take(&mut domain.hosts);
                hosts
                    .iter_mut()
                    .for_each(|host| host.deliveries.retain(|it| !are_left_out(it.src)));
                *domain = Domain::new(number, hosts);
            }
        }
    }

    /// Returns how far the run has got. The load is done when no host is busy.
    pub fn progress(&self) -> ProgressCounters {
        let of_host = |host: &Host| {
            let is_sending =
                host.nic.wakes_at != NEVER || host.nic.completions.next_time() != NEVER;
            host.runner.progress(self.net.fabric, is_sending)
        };
        let hosts = self.state.domains.iter().flat_map(|domain| &domain.hosts);
        let of_network = ProgressCounters {
            buffered: Bytes(self.state.board.pools.iter().map(|pool| pool.get()).sum()),
            transmissions: self.state.link_bytes / self.net.packet,
            work: Bytes(self.state.sent_bytes / self.net.packet * self.net.payload),
            ..ProgressCounters::default()
        };
        hosts.map(of_host).sum::<ProgressCounters>() + of_network
    }

    /// Returns whether any host has a step of a flow file left that takes time.
    pub fn has_timed_steps(&self) -> bool {
        let mut hosts = self.state.domains.iter().flat_map(|domain| &domain.hosts);
        hosts.any(|host| host.runner.workload().has_timed_steps())
    }

    /// Returns how many queues are paused now.
    pub fn paused_queues(&self) -> u64 {
        self.state.busy_links.iter().map(BusyLink::pauses).sum()
    }

    /// Returns the conditions that the run has met so far.
    pub fn observations(&self) -> Observations {
        let State { domains, board, physics, arrived_bytes, .. } = &self.state;
        let breach = physics.breach(self.is_idle().then_some(*arrived_bytes), board, &self.net);
        Observations::of(domains, board, &self.net, breach)
    }

    /// Returns the port and the entropy value of a `qp` of `host`, unless its place has gone to a later QP.
    pub fn path_of(&self, host: NodeId, qp: QpId) -> Option<(PortId, u16)> {
        let (topology, domains) = (&self.net.fabric.topology, &self.state.domains);
        let domain = topology.domain_of(host).map_or_else(
            || {
                let first = topology.domains().len();
                first + domains[first..].partition_point(|it| it.hosts[0].runner.host() < host)
            },
            |it| it.index(),
        );
        let nic = &domains.get(domain)?.hosts.iter().find(|it| it.runner.host() == host)?.nic;
        nic.address_of(qp.0).map(|it| (it.port, it.entropy))
    }

    /// Returns the state of all hosts, for the packet engine to take over.
    pub fn snapshot(&self) -> HandOver {
        self.complete(self.snapshot_for_later(), |_, _| true)
    }

    /// Does as [`Self::snapshot`], if it is not yet known which of the idle QPs will be needed.
    pub fn snapshot_for_later(&self) -> Snapshot {
        Snapshot::take(&self.state.domains, self.state.now, &self.net)
    }

    /// Returns the state in an earlier `snapshot` of this run, with only the QPs between the hosts that `are_needed`.
    pub fn complete(
        &self,
        snapshot: Snapshot,
        are_needed: impl Fn(NodeId, NodeId) -> bool,
    ) -> HandOver {
        snapshot.complete(are_needed, &self.net)
    }

    /// Does as [`Self::snapshot`], but leaves out the workloads and the QPs that have no message.
    pub fn snapshot_of_busy_qps(&self) -> HandOver {
        snapshot::take(&self.state.domains, self.state.now, &self.net, false)
    }

    /// Returns the latest time at which a QP that has lost packets or its route will notice, unless later packets show that sooner.
    /// A [snapshot](Self::snapshot) has no such waits, so packets that take over resend at once.
    pub fn last_awaited_timeout(&self) -> Option<Time> {
        let hosts = self.state.domains.iter().flat_map(|domain| &domain.hosts);
        hosts
            .flat_map(|host| host.nic.open_qps())
            .filter_map(|qp| qp.awaited_timeout())
            .max()
            .map(time)
    }

    /// Returns whether any QP may be waiting for a timeout because it has had no route. That is far quicker than
    /// [`Self::last_awaited_timeout`].
    pub fn may_have_outages(&self) -> bool {
        self.state.board.last_retry.get() > self.state.now
    }

    /// Returns the tag of the oldest message on each QP. It looks only at one host in so many as the `stride`, and
    /// successive values of `turn` give the other hosts.
    pub fn tags_under_way(&self, stride: usize, turn: usize) -> impl Iterator<Item = TagId> {
        let hosts = self.state.domains.iter().flat_map(|domain| &domain.hosts);
        let qps = hosts.skip(turn % stride).step_by(stride).flat_map(|host| host.nic.open_qps());
        qps.filter_map(|qp| Some(qp.messages.front()?.ready.message.tag))
    }

    /// Returns the records of the slices on the network that have ended and are not recorded yet. Later records
    /// will count those slices again.
    pub fn pending_records(&self) -> Vec<Record> {
        let hosts = self.state.domains.iter().flat_map(|domain| &domain.hosts);
        let qps = hosts.flat_map(|host| host.nic.in_order(|qp| qp.tally.open.is_some()));
        let open = qps
            .filter_map(|qp| Some((qp.address.src, Event::SlicesEnded(Box::new(qp.tally.open?)))));
        open.map(|(node, event)| Record { at: self.now(), node, event }).collect()
    }

    /// Ends the run. Records what has not finished, and the totals of every port and node.
    pub fn finish(self, records: &mut Vec<Record>) {
        let first_record = records.len();
        records.extend(self.pending_records());
        let State { now, domains, board, busy_links, .. } = self.state;
        let mut cx = Context::new(&self.net, &board, now);
        for link in busy_links {
            link.finish(&mut cx);
        }
        for host in domains.into_iter().flat_map(|domain| domain.hosts) {
            let src = host.runner.host();
            for (ready, posting) in host.nic.unfinished() {
                let (message, ending) = (ready.message, Ending::Unfinished(Waiting::ForAck));
                cx.record(now, src, Event::Ended { message, posting: Some(posting), ending });
                if let messages @ 1.. = u64::from(ready.slices()).saturating_sub(1) {
                    cx.record(now, src, Event::Unlisted { tag: message.tag, messages });
                }
            }
            host.runner.finish(self.net.fabric, time(now), &mut cx.out);
        }
        totals::record(&mut cx);
        context::gather_records(&mut [&mut cx], records);
        records[first_record..].sort_by_cached_key(|record| record.node);
    }
}
