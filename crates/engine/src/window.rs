//! Simulates a window of a run with packets, from the state that another engine has handed over.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::Ordering;

use fabric_model::hand_over::HandOver;
use fabric_model::ids::{NodeId, PortId};
use fabric_model::packet::Arrival;
use fabric_model::record::{Event, Record};
use fabric_model::units::{Duration, Time};
use fabric_model::{CheckDepth, Experiment, Fabric, Node, Outbox};
use fabric_records::Incident;

use crate::barrier::{EPOCH, barrier_interval};
use crate::control::RunControl;
use crate::deadlock::{CycleFinder, DeadlockTest, Origin, Work};
use crate::error::Error;
use crate::horizon::Horizon;
use crate::initial_state::{InitialState, MigratingNode};
use crate::partitioning::Partitioning;
use crate::scheduler::Scheduler;
use crate::spare_cores::CoreShare;
use crate::threads::{ThreadBudget, with_executor};
use crate::violation::Violation;
use crate::wait_for::WaitForGraph;

/// How a window ended.
pub struct WindowEnd {
    /// The state of the hosts at the end, from which another window could go on.
    pub state: HandOver,
    /// The source and the destination of every packet that is still in the fabric.
    pub pairs_in_flight: BTreeSet<(NodeId, NodeId)>,
    /// Data packets and ACKs, once for each link crossed.
    pub transmissions: u64,
    /// The cycles of pauses that would have locked the fabric without the watchdog.
    pub deadlocks: u64,
    /// The cycles of pauses that may or may not lock it.
    pub untested_cycles: u64,
    /// Whether it began with the run and the load ended in it, so that its records are all those of a packet run.
    pub is_whole_run: bool,
}

/// What a window reports while it runs, in order of time.
pub enum WindowEvent {
    /// Some records, sorted by time and node. The last batch has the nodes' totals and the messages that
    /// are still on their QPs, but nothing of the load that is still to come.
    Records(Vec<Record>),
    /// The state of the hosts at the end of the warm-up. It is reported exactly once.
    WarmedUp(HandOver),
}

/// Simulates `experiment` with packets from `start` until the end of the `measured` time. The result
/// does not depend on the number of threads. The time before the measured one is the warm-up.
///
/// If the load is done sooner, the window ends where a run would. Its `cores` are limited to one while it needs no more.
pub fn run_window(
    experiment: &Experiment,
    start: HandOver,
    measured: Range<Time>,
    cores: &CoreShare,
    control: &RunControl<'_>,
    mut on_event: impl FnMut(WindowEvent),
) -> Result<WindowEnd, Error> {
    cores.limit_to(1);
    // Only the test of a cycle needs the start again, and as bytes that takes a fraction of the memory.
    let bytes = postcard::to_stdvec(&start).expect("a hand-over is plain data");
    let again = Box::new(move || postcard::from_bytes(&bytes).expect("these are its bytes"));
    let mut window = OpenWindow::of(experiment, (start, again), measured.end, cores, control);
    window.run_until(measured.start, |records| on_event(WindowEvent::Records(records)))?;
    on_event(WindowEvent::WarmedUp(HandOver { now: measured.start, ..window.state() }));
    window.run_until(measured.end, |records| on_event(WindowEvent::Records(records)))?;
    window.now = window.now.max(measured.start);
    window.finish(|records| on_event(WindowEvent::Records(records)))
}

type Start<'a> = Box<dyn Fn() -> HandOver + 'a>;

/// A window whose caller decides on the way how long it lasts.
pub struct OpenWindow<'a> {
    experiment: &'a Experiment,
    began: Time,
    /// Returns the state in which it began.
    start: Start<'a>,
    expected_end: Time,
    cores: &'a CoreShare,
    control: &'a RunControl<'a>,
    nodes: Nodes,
    /// The records of taking over, until the caller has had them.
    first_records: Vec<Record>,
    cycles: CycleFinder,
    work: Work,
    now: Time,
    /// The time before which nothing happens.
    next_event: Time,
    is_done: bool,
    is_drained: bool,
}

impl<'a> OpenWindow<'a> {
    /// Takes over in the state `start`. The `expected_end` only guides the sharing of `cores`.
    pub fn new(
        experiment: &'a Experiment,
        (start, expected_end): (&'a HandOver, Time),
        cores: &'a CoreShare,
        control: &'a RunControl<'a>,
    ) -> Self {
        cores.limit_to(1);
        Self::of(
            experiment,
            (start.clone(), Box::new(|| start.clone())),
            expected_end,
            cores,
            control,
        )
    }

    fn of(
        experiment: &'a Experiment,
        (state, start): (HandOver, Start<'a>),
        expected_end: Time,
        cores: &'a CoreShare,
        control: &'a RunControl<'a>,
    ) -> Self {
        let began = state.now;
        let (nodes, first_records) = take_over(&experiment.fabric, state);
        Self {
            experiment,
            began,
            start,
            expected_end,
            cores,
            control,
            nodes,
            first_records,
            cycles: CycleFinder::default(),
            work: Work::default(),
            now: began,
            next_event: began,
            is_done: false,
            is_drained: false,
        }
    }

    /// Replaces the end that is expected.
    pub fn expect_end(&mut self, at: Time) {
        self.expected_end = at;
    }

    /// Returns the time up to which it has been simulated.
    pub fn now(&self) -> Time {
        self.now
    }

    /// Returns whether the load is done, so that a run would have ended.
    pub fn is_drained(&self) -> bool {
        self.is_drained
    }

    /// Returns the data packets and ACKs so far, once for each link crossed.
    pub fn transmissions(&self) -> u64 {
        self.work.transmissions
    }

    /// Returns the state of the hosts.
    pub fn state(&self) -> HandOver {
        self.nodes.hand_over(&self.experiment.fabric, self.now)
    }

    /// Returns the last batch of records that the window would have if it ended now.
    pub fn totals(&self) -> Vec<Record> {
        let (fabric, mut out) = (&self.experiment.fabric, Outbox::default());
        for node in &self.nodes.nodes {
            node.clone().finish_without_workload(fabric, self.now, &mut out);
        }
        out.records
    }

    /// Goes on `until` that time, or until it is drained. Each batch of records is sorted by time and node.
    pub fn run_until(
        &mut self,
        until: Time,
        mut on_records: impl FnMut(Vec<Record>),
    ) -> Result<(), Error> {
        let (fabric, cores) = (&self.experiment.fabric, self.cores);
        let interval = barrier_interval(fabric);
        let length = (self.expected_end - self.began).as_picos().max(1) as f64;
        on_records(std::mem::take(&mut self.first_records));
        if self.is_drained || until <= self.next_event {
            self.now = if self.is_drained { self.now } else { self.now.max(until) };
            return Ok(());
        }
        cores.limit_to(crate::useful_threads(&fabric.topology));
        let budget = ThreadBudget { threads: cores.cores(), share: Some(cores), script: &[] };
        let states = std::mem::take(&mut self.nodes).into_states();
        self.nodes = with_executor(fabric, budget, states, |executor| {
            self.now = until;
            while self.next_event < until && !self.is_drained {
                if self.control.should_stop.load(Ordering::Relaxed) {
                    return Err(Error::StoppedInWindow);
                }
                let (from, end_of_epoch) = (self.next_event, self.next_event.next_multiple(EPOCH));
                let mut horizon = Horizon::after(from, interval, end_of_epoch.min(until));
                let (report, now) = (executor.advance_to(from, &mut horizon)?, horizon.time());
                report.ensure_no_violation(fabric, now)?;
                self.work.transmissions = report.progress.transmissions;
                if now == end_of_epoch.min(until) {
                    self.work.barriers += EPOCH.as_picos() / interval.as_picos();
                }
                let mut records = Vec::with_capacity(report.records.iter().map(Vec::len).sum());
                report.records.into_iter().for_each(|piece| records.extend(piece));
                records.sort_by_cached_key(|it| (it.at, it.node));
                records.iter().for_each(|record| self.cycles.observe(record, fabric));
                on_records(records);
                cores.set_progress(((now - self.began).as_picos() as f64 / length).min(1.0));
                // As in a run, an epoch that has begun keeps its last barrier.
                self.next_event = report.next_event;
                self.is_done = report.progress.busy_hosts == 0;
                if now < end_of_epoch {
                    let last = end_of_epoch - Duration::from_picos(1);
                    self.next_event = self.next_event.clamp(now, last);
                } else if self.is_done {
                    (self.now, self.is_drained) = (now, true);
                }
            }
            let unloaded = executor.unload()?;
            cores.limit_to(1);
            Ok(Nodes::of(unloaded, fabric))
        })?;
        Ok(())
    }

    /// Ends the window. Its last records have the nodes' totals and the messages that are still on their QPs.
    pub fn finish(mut self, on_records: impl FnOnce(Vec<Record>)) -> Result<WindowEnd, Error> {
        let Self { experiment, began, cores, control, work, now, .. } = self;
        let fabric = &experiment.fabric;
        self.nodes.check_invariants(fabric, now)?;
        let (state, pairs_in_flight) = (self.state(), self.nodes.pairs_in_flight());
        // A watchdog would act on a cycle that lasts, but without one this is the only sign of a deadlock.
        let ends_in_cycle = has_cycle(&self.nodes.nodes, fabric);
        let mut out = Outbox::default();
        let is_whole_run = self.is_done && began == Time::ZERO;
        let finish = if is_whole_run { Node::finish } else { Node::finish_without_workload };
        self.nodes.nodes.into_iter().for_each(|node| finish(node, fabric, now, &mut out));
        out.records.iter().for_each(|record| self.cycles.observe(record, fabric));
        on_records(out.records);
        let interventions = self.cycles.finish(fabric);
        let has_no_cycle = interventions.cycles.is_empty();
        cores.limit_to(if has_no_cycle { 1 } else { crate::useful_threads(&fabric.topology) });
        let test =
            DeadlockTest { experiment, control, threads: cores.cores(), work, progress: 1.0 };
        let states = |fabric: &Fabric| take_over(fabric, (self.start)()).0.into_states();
        let reports = test.judge_cycles(Origin { at: began, states: &states }, &interventions)?;
        let count = |incident| reports.iter().filter(|(it, _)| *it == incident).count() as u64;
        Ok(WindowEnd {
            state,
            pairs_in_flight,
            transmissions: work.transmissions,
            deadlocks: count(Incident::Deadlock),
            untested_cycles: count(Incident::UntestedCycle) + u64::from(ends_in_cycle),
            is_whole_run,
        })
    }
}

/// Returns the nodes at the hand-over, and the records of the operations that end with it.
fn take_over(fabric: &Fabric, start: HandOver) -> (Nodes, Vec<Record>) {
    let mut all = empty_fabric_at(fabric, start.now);
    let mut out = Outbox::default();
    for host in start.hosts {
        all.nodes[host.runner.host().index()].adopt(fabric, start.now, host, &mut out);
        for arrival in out.arrivals.drain(..) {
            all.arrivals[arrival.node.index()].push(arrival);
        }
    }
    out.records.retain(|it| matches!(it.event, Event::OperationEnded(_)));
    (all, out.records)
}

/// Returns the nodes and their pending arrivals as they are at `now`, if only the faults have happened.
fn empty_fabric_at(fabric: &Fabric, now: Time) -> Nodes {
    let idle = |id: NodeId| (id, InitialState::Load(Box::default()));
    let partitioning = Partitioning::exactly(&fabric.topology, 1);
    let nodes = fabric.topology.nodes().map(idle).collect();
    let mut scheduler = Scheduler::new(fabric, &partitioning, nodes);
    scheduler.run(now, |_, _| unreachable!("there is only one partition"));
    Nodes::of(scheduler.into_nodes(), fabric)
}

/// The nodes at a barrier in order of id, and the arrivals that are on their way to each.
#[derive(Default)]
struct Nodes {
    nodes: Vec<Node>,
    arrivals: Vec<Vec<Arrival>>,
}

impl Nodes {
    fn of(mut unloaded: Vec<MigratingNode>, fabric: &Fabric) -> Self {
        unloaded.sort_unstable_by_key(|node| node.id);
        let (nodes, arrivals) =
            unloaded.into_iter().map(|it| it.state.into_node(fabric, it.id)).unzip();
        Self { nodes, arrivals }
    }

    fn into_states(self) -> Vec<InitialState> {
        let pairs = self.nodes.into_iter().zip(self.arrivals);
        pairs.map(|(node, arrivals)| InitialState::Moved(node, arrivals)).collect()
    }

    fn check_invariants(&mut self, fabric: &Fabric, now: Time) -> Result<(), Error> {
        self.nodes.iter_mut().try_for_each(|node| {
            let checked = node.check_invariants(fabric, CheckDepth::Full);
            checked.map_err(|problem| Violation { node: node.id(), problem }.to_error(fabric, now))
        })
    }

    fn pairs_in_flight(&self) -> BTreeSet<(NodeId, NodeId)> {
        let all = self.nodes.iter().zip(&self.arrivals);
        all.flat_map(|(node, arrivals)| node.hosts_of_packets(arrivals)).collect()
    }

    fn hand_over(&self, fabric: &Fabric, now: Time) -> HandOver {
        let hosts = self.nodes.iter().zip(&self.arrivals).filter_map(|(node, arrivals)| {
            let mut host = node.host_state(fabric, &self.nodes)?;
            for event in arrivals.iter().filter(|arrival| arrival.port == PortId::OUT_OF_BAND) {
                host.runner.receive(event.clone());
            }
            Some(host)
        });
        HandOver { now, hosts: hosts.collect() }
    }
}

/// Returns whether paused queues of the `nodes` wait for each other in a cycle.
fn has_cycle(nodes: &[Node], fabric: &Fabric) -> bool {
    let mut graph = WaitForGraph::default();
    for node in nodes {
        for blockage in node.blockages() {
            let queue = (node.id(), blockage.egress.port, blockage.egress.priority);
            graph.add(blockage.ingress, queue, &fabric.topology);
        }
    }
    graph.find_cycle().is_some()
}
