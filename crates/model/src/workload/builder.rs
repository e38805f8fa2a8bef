//! Divides a run's traffic among the hosts. Only an index is built in advance, so that the hosts'
//! workloads can then be built in parallel.

use super::downtime::Downtime;
use super::flow_schedule::{FlowSchedule, Task};
use super::{Flow, FlowList, HostIndex, Load, Step, StepId, Workload};
use crate::fault::Fault;
use crate::ids::NodeId;
use crate::prefetch::prefetch;
use crate::topology::Topology;

/// One host's flows lie far apart in memory, so each is prefetched this many flows before it is
/// read.
const AHEAD: usize = 4;

/// Builds the [`Workload`] of any node. [`crate::Experiment::workload_builder`] returns one.
pub struct WorkloadBuilder<'a> {
    topology: &'a Topology,
    seed: u64,
    loads: &'a [Load],
    faults: &'a [Fault],
    flows: &'a FlowList,
    flow_index: &'a HostIndex,
    steps: &'a [Step],
    step_index: HostIndex,
    /// For each node, the index of each load that it takes part in, and its position in that load.
    memberships: Vec<Vec<(usize, u32)>>,
}

impl<'a> WorkloadBuilder<'a> {
    /// Indexes the loads, flows and steps by host.
    pub(crate) fn new(
        topology: &'a Topology,
        seed: u64,
        loads: &'a [Load],
        faults: &'a [Fault],
        flows: &'a FlowList,
        steps: &'a [Step],
    ) -> Self {
        let mut memberships = vec![Vec::new(); topology.node_count()];
        for (number, load) in loads.iter().enumerate() {
            for (position, host) in (0..).zip(&load.hosts) {
                memberships[host.index()].push((number, position));
            }
        }
        let step_index = HostIndex::of(steps.iter().map(|step| (step.host, &step.after)), flows);
        Self {
            topology,
            seed,
            loads,
            faults,
            flows,
            flow_index: flows.index(),
            steps,
            step_index,
            memberships,
        }
    }

    /// Builds the workload of `node`. A switch's workload is empty.
    pub fn workload(&self, node: NodeId) -> Workload {
        let downtime = Downtime::of(node, self.faults);
        let mut workload = Workload {
            schedule: Some(self.schedule(node, &downtime)).filter(|it| !it.is_done()).map(Box::new),
            ..Workload::empty(node, self.topology)
        };
        for &(load, position) in &self.memberships[node.index()] {
            workload.join(
                &self.loads[load],
                load,
                position,
                self.topology.nic_rate(node),
                self.seed,
                &downtime,
            );
        }
        workload
    }

    fn schedule(&self, node: NodeId, downtime: &Downtime) -> FlowSchedule {
        let Self { flows, steps, .. } = *self;
        let indexes = [self.flow_index, &self.step_index];
        let [own_flows, own_steps] = indexes.map(|index| index.entries_of(node));
        let entries = own_flows.positions.len() + own_steps.positions.len();
        let mut schedule =
            FlowSchedule::with_capacity(entries, own_flows.dependencies + own_steps.dependencies);
        schedule.downtime = downtime.clone();
        for (place, &position) in own_flows.positions.iter().enumerate() {
            if let Some(&[soon, .., later]) = own_flows.positions[place..].get(AHEAD..=2 * AHEAD) {
                self.flow_index.prefetch(soon, later);
                prefetch(&flows[soon as usize]);
            }
            let Flow { message, ref after, delay, .. } = flows[position as usize];
            let waiters = indexes.iter().flat_map(|index| index.waiting_for_flow(position));
            schedule.add(Task::Send(message), after, delay, &subscribers(waiters, message.dst));
        }
        for &position in &own_steps.positions {
            let Step { action, ref after, delay, .. } = steps[position as usize];
            let waiters = indexes.iter().flat_map(|index| index.waiting_for_step(position));
            schedule.add(
                Task::Step(StepId(position), action),
                after,
                delay,
                &subscribers(waiters, node),
            );
        }
        schedule
    }
}

/// Returns the hosts that must be sent an out-of-band event when a dependency occurs at `origin`:
/// each of the `waiters` once, except `origin` itself.
fn subscribers(waiters: impl Iterator<Item = NodeId>, origin: NodeId) -> Vec<NodeId> {
    let mut subscribers: Vec<_> = waiters.filter(|&host| host != origin).collect();
    subscribers.sort_unstable();
    subscribers.dedup();
    subscribers
}
