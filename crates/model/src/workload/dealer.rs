//! Shares out a run's traffic. Only an index is made up front, so that the workloads themselves
//! can be made side by side.

use super::script::{Script, Task};
use super::{Flow, Index, Step, StepId, Watchers, Workload};
use crate::experiment::Experiment;
use crate::ids::NodeId;
use crate::prefetch::prefetch;

/// One host's flows lie far apart in memory, so each is asked for this many before its turn.
const AHEAD: usize = 4;

/// Makes any node's [`Workload`].
pub struct Dealer<'a> {
    experiment: &'a Experiment,
    flows: &'a Index,
    steps: Index,
    /// For each node, the loads that it is in, and its position in each.
    roles: Vec<Vec<(usize, u32)>>,
}

impl<'a> Dealer<'a> {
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
        let mut workload = Workload { script: self.script(node), ..Workload::default() };
        for &(load, position) in &self.roles[node.index()] {
            workload.join(&self.experiment.fabric, load, node, position);
        }
        workload
    }

    fn script(&self, node: NodeId) -> Script {
        let Experiment { flows, steps, .. } = self.experiment;
        let indexes = [self.flows, &self.steps];
        let [own_flows, own_steps] = indexes.map(|index| index.share(node));
        let lines = own_flows.positions.len() + own_steps.positions.len();
        let mut script = Script::with_capacity(lines, own_flows.cues + own_steps.cues);
        for (place, &position) in own_flows.positions.iter().enumerate() {
            if let Some(&[soon, .., later]) = own_flows.positions[place..].get(AHEAD..=2 * AHEAD) {
                self.flows.warm(soon, later);
                prefetch(&flows[soon as usize]);
            }
            let Flow { message, ref after, delay, .. } = flows[position as usize];
            let waiters = indexes.iter().flat_map(|index| index.waiting_for_flow(position));
            script.add(Task::Send(message), after, delay, &watchers(waiters, message.dst));
        }
        for &position in &own_steps.positions {
            let Step { action, ref after, delay, .. } = steps[position as usize];
            let waiters = indexes.iter().flat_map(|index| index.waiting_for_step(position));
            script.add(
                Task::Step(StepId(position), action),
                after,
                delay,
                &watchers(waiters, node),
            );
        }
        script
    }
}

/// Those who must be told of something that happens at `scene`.
fn watchers(waiters: impl Iterator<Item = NodeId>, scene: NodeId) -> Watchers {
    let mut watchers: Watchers = waiters.filter(|&host| host != scene).collect();
    watchers.sort_unstable();
    watchers.dedup();
    watchers
}
