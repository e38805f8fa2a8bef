//! Shares out a run's traffic. Only an index is made up front, so that the workloads themselves
//! can be made side by side.

use super::flow_schedule::{FlowSchedule, Task};
use super::{Flow, Index, Step, StepId, Subscribers, Workload};
use crate::experiment::Experiment;
use crate::ids::NodeId;
use crate::prefetch::prefetch;

/// One host's flows lie far apart in memory, so each is asked for this many before its turn.
const AHEAD: usize = 4;

/// Makes any node's [`Workload`].
pub struct WorkloadBuilder<'a> {
    experiment: &'a Experiment,
    flows: &'a Index,
    steps: Index,
    /// For each node, the loads that it is in, and its position in each.
    roles: Vec<Vec<(usize, u32)>>,
}

impl<'a> WorkloadBuilder<'a> {
    /// Finds who has a part in what.
    pub fn new(experiment: &'a Experiment) -> Self {
        let Experiment { fabric, flows, steps, .. } = experiment;
        let mut roles = vec![Vec::new(); fabric.topology.node_count()];
        for (number, load) in fabric.loads.iter().enumerate() {
            for (position, host) in (0..).zip(&load.hosts) {
                roles[host.index()].push((number, position));
            }
        }
        let steps = Index::of(steps.iter().map(|step| (step.host, &step.after)), flows);
        Self { experiment, flows: flows.index(), steps, roles }
    }

    /// That of `node`. A switch's is empty.
    pub fn workload(&self, node: NodeId) -> Workload {
        let mut workload = Workload { schedule: self.schedule(node), ..Workload::default() };
        for &(load, position) in &self.roles[node.index()] {
            workload.join(&self.experiment.fabric, load, node, position);
        }
        workload
    }

    fn schedule(&self, node: NodeId) -> FlowSchedule {
        let Experiment { flows, steps, .. } = self.experiment;
        let indexes = [self.flows, &self.steps];
        let [own_flows, own_steps] = indexes.map(|index| index.share(node));
        let lines = own_flows.positions.len() + own_steps.positions.len();
        let mut schedule =
            FlowSchedule::with_capacity(lines, own_flows.dependencies + own_steps.dependencies);
        for (place, &position) in own_flows.positions.iter().enumerate() {
            if let Some(&[soon, .., later]) = own_flows.positions[place..].get(AHEAD..=2 * AHEAD) {
                self.flows.prefetch(soon, later);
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

/// Those who must be told of something that happens at `scene`.
fn subscribers(waiters: impl Iterator<Item = NodeId>, scene: NodeId) -> Subscribers {
    let mut subscribers: Subscribers = waiters.filter(|&host| host != scene).collect();
    subscribers.sort_unstable();
    subscribers.dedup();
    subscribers
}
