//! Simulates a window of a run with packets, from the state that another engine has handed over.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::Ordering;

use fabric_model::hand_over::HandOver;
use fabric_model::ids::{NodeId, PortId};
use fabric_model::packet::Arrival;
use fabric_model::record::Record;
use fabric_model::units::{Duration, Time};
use fabric_model::{CheckDepth, Experiment, Fabric, Node, Outbox};
use fabric_records::Incident;

use crate::barrier::{EPOCH, barrier_interval};
use crate::control::RunControl;
use crate::deadlock::{CycleFinder, DeadlockTest, Work};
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
    start: &HandOver,
    measured: Range<Time>,
    cores: &CoreShare,
    control: &RunControl<'_>,
    mut on_event: impl FnMut(WindowEvent),
) -> Result<WindowEnd, Error> {
    let fabric = &experiment.fabric;
    let (until, useful) = (measured.end, crate::useful_threads(&fabric.topology));
    let length = (until - start.now).as_picos().max(1) as f64;
    let interval = barrier_interval(fabric);
    let (mut cycles, mut work, mut from) = (CycleFinder::default(), Work::default(), start.now);
    let (mut drained_at, mut is_done) = (None, false);
    let mut run = |states, until: Time, on_event: &mut dyn FnMut(WindowEvent)| {
        cores.limit_to(useful);
        let budget = ThreadBudget { threads: cores.cores(), share: Some(cores), script: &[] };
        with_executor(fabric, budget, states, |executor| {
            while from < until && drained_at.is_none() {
                if control.should_stop.load(Ordering::Relaxed) {
                    return Err(Error::StoppedInWindow);
                }
                let end_of_epoch = from.next_multiple(EPOCH);
                let mut horizon = Horizon::after(from, interval, end_of_epoch.min(until));
                let (report, now) = (executor.advance_to(from, &mut horizon)?, horizon.time());
                report.ensure_no_violation(fabric, now)?;
                work.transmissions = report.progress.transmissions;
                if now == end_of_epoch.min(until) {
                    work.barriers += EPOCH.as_picos() / interval.as_picos();
                }
                let mut records = Vec::from_iter(report.records.into_iter().flatten());
                records.sort_by_key(|it| (it.at, it.node));
                records.iter().for_each(|record| cycles.observe(record, fabric));
                on_event(WindowEvent::Records(records));
                cores.set_progress((now - start.now).as_picos() as f64 / length);
                // As in a run, an epoch that has begun keeps its last barrier.
                (from, is_done) = (report.next_event, report.progress.busy_hosts == 0);
                if now < end_of_epoch {
                    from = from.clamp(now, end_of_epoch - Duration::from_picos(1));
                } else if is_done {
                    drained_at = Some(now);
                }
            }
            let unloaded = executor.unload()?;
            cores.limit_to(1);
            Ok(Nodes::of(unloaded, fabric))
        })
    };
    cores.limit_to(1);
    let warm = run(initial_states(fabric, start), measured.start, &mut on_event)?;
    on_event(WindowEvent::WarmedUp(warm.hand_over(fabric, measured.start)));
    let mut end = run(warm.into_states(), until, &mut on_event)?;
    let until = drained_at.unwrap_or(until).max(measured.start);
    end.check_invariants(fabric, until)?;
    let (state, pairs_in_flight) = (end.hand_over(fabric, until), end.pairs_in_flight());
    // A watchdog would act on a cycle that lasts, but without one this is the only sign of a deadlock.
    let ends_in_cycle = has_cycle(&end.nodes, fabric);
    let mut out = Outbox::default();
    let is_whole_run = is_done && start.now == Time::ZERO;
    let finish = if is_whole_run { Node::finish } else { Node::finish_without_workload };
    end.nodes.into_iter().for_each(|node| finish(node, fabric, until, &mut out));
    out.records.iter().for_each(|record| cycles.observe(record, fabric));
    on_event(WindowEvent::Records(out.records));
    let cycles = cycles.finish(fabric).cycles;
    cores.limit_to(if cycles.is_empty() { 1 } else { useful });
    let test = DeadlockTest { experiment, control, threads: cores.cores(), work, progress: 1.0 };
    let reports = test.judge_cycles(|| initial_states(fabric, start), &cycles)?;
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

/// Returns the state of every node at the hand-over, in order of id.
fn initial_states(fabric: &Fabric, start: &HandOver) -> Vec<InitialState> {
    let mut all = empty_fabric_at(fabric, start.now);
    let mut out = Outbox::default();
    for host in &start.hosts {
        all.nodes[host.runner.host().index()].adopt(fabric, start.now, host.clone(), &mut out);
        for arrival in out.arrivals.drain(..) {
            all.arrivals[arrival.node.index()].push(arrival);
        }
    }
    all.into_states()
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
