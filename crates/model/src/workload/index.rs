//! Which host has which flows or steps, and which hosts wait for each.

use super::chains::{Chain, Chains};
use super::flow_list::grown_to;
use super::{Dependency, DependencyList, FlowList};
use crate::ids::NodeId;
use crate::prefetch::prefetch;

/// Room is made for so many for each entry. What is not used is never touched.
const DEPENDENCIES_EXPECTED: usize = 4;

/// Of a run's flows, or of its steps. What they wait for may be of either kind.
#[derive(Debug, Default)]
pub struct Index {
    /// By node.
    shares: Vec<Share>,
    /// The hosts that wait for each delivery, by its flow's position.
    flow_waiters: Vec<Chain>,
    /// The same for each step.
    step_waiters: Vec<Chain>,
    chains: Chains<NodeId>,
}

/// One host's entries.
#[derive(Debug, Default)]
pub(super) struct Share {
    pub positions: Vec<u32>,
    /// How many dependencies they wait for between them.
    pub dependencies: usize,
}

impl Index {
    /// Each of the `entries` is a host and what it waits for. Cues that name no flow are left out.
    pub(super) fn of<'a>(
        entries: impl Iterator<Item = (NodeId, &'a DependencyList)>,
        flows: &FlowList,
    ) -> Self {
        let chains = Chains::with_capacity(entries.size_hint().0 * DEPENDENCIES_EXPECTED);
        let mut index =
            Self { chains, flow_waiters: Vec::with_capacity(flows.len()), ..Self::default() };
        for (position, (host, after)) in (0..).zip(entries) {
            let share = grown_to(&mut index.shares, host.index());
            share.positions.push(position);
            share.dependencies += after.len();
            for &dependency in after {
                let waiters = match dependency {
                    Dependency::Delivered(id) => {
                        flows.position(id).map(|at| (&mut index.flow_waiters, at))
                    }
                    Dependency::Acked(_) => None,
                    Dependency::Done(step) => Some((&mut index.step_waiters, step.0 as usize)),
                };
                if let Some((waiters, at)) = waiters {
                    index.chains.add(grown_to(waiters, at), host);
                }
            }
        }
        index
    }

    pub(super) fn share(&self, node: NodeId) -> &Share {
        static NONE: Share = Share { positions: Vec::new(), dependencies: 0 };
        self.shares.get(node.index()).unwrap_or(&NONE)
    }

    /// Starts loading into the cache who waits for the flow at `soon`, and where to look for `later`.
    pub(super) fn prefetch(&self, soon: u32, later: u32) {
        self.flow_waiters.get(soon as usize).inspect(|&&chain| self.chains.prefetch(chain));
        self.flow_waiters.get(later as usize).inspect(|&chain| prefetch(chain));
    }

    pub(super) fn waiting_for_flow(&self, position: u32) -> impl Iterator<Item = NodeId> {
        self.chains.iter(self.flow_waiters.get(position as usize).copied().unwrap_or_default())
    }

    pub(super) fn waiting_for_step(&self, position: u32) -> impl Iterator<Item = NodeId> {
        self.chains.iter(self.step_waiters.get(position as usize).copied().unwrap_or_default())
    }
}
