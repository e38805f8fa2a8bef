//! Which host has which flows or steps, and which hosts wait for each.

use super::flow_list::grown_to;
use super::list_arena::{ListArena, ListHead};
use super::{Dependency, DependencyList, FlowList};
use crate::ids::NodeId;
use crate::prefetch::prefetch;

/// Room is made for so many for each entry. What is not used is never touched.
const DEPENDENCIES_EXPECTED: usize = 4;

/// Of a run's flows, or of its steps. What they wait for may be of either kind.
#[derive(Debug, Default)]
pub struct HostIndex {
    /// By node.
    by_host: Vec<HostEntries>,
    /// The hosts that wait for each delivery, by its flow's position.
    flow_waiters: Vec<ListHead>,
    /// The same for each step.
    step_waiters: Vec<ListHead>,
    waiter_lists: ListArena<NodeId>,
}

/// One host's entries.
#[derive(Debug, Default)]
pub(super) struct HostEntries {
    pub positions: Vec<u32>,
    /// How many dependencies they wait for between them.
    pub dependencies: usize,
}

impl HostIndex {
    /// Each of the `entries` is a host and what it waits for. Cues that name no flow are left out.
    pub(super) fn of<'a>(
        entries: impl Iterator<Item = (NodeId, &'a DependencyList)>,
        flows: &FlowList,
    ) -> Self {
        let waiter_lists = ListArena::with_capacity(entries.size_hint().0 * DEPENDENCIES_EXPECTED);
        let mut index =
            Self { waiter_lists, flow_waiters: Vec::with_capacity(flows.len()), ..Self::default() };
        for (position, (host, after)) in (0..).zip(entries) {
            let own = grown_to(&mut index.by_host, host.index());
            own.positions.push(position);
            own.dependencies += after.len();
            for &dependency in after {
                let waiters = match dependency {
                    Dependency::Delivered(id) => {
                        flows.position(id).map(|at| (&mut index.flow_waiters, at))
                    }
                    Dependency::Acked(_) => None,
                    Dependency::Done(step) => Some((&mut index.step_waiters, step.0 as usize)),
                };
                if let Some((waiters, at)) = waiters {
                    index.waiter_lists.add(grown_to(waiters, at), host);
                }
            }
        }
        index
    }

    pub(super) fn entries_of(&self, node: NodeId) -> &HostEntries {
        static NONE: HostEntries = HostEntries { positions: Vec::new(), dependencies: 0 };
        self.by_host.get(node.index()).unwrap_or(&NONE)
    }

    /// Starts loading into the cache who waits for the flow at `soon`, and where to look for `later`.
    pub(super) fn prefetch(&self, soon: u32, later: u32) {
        self.flow_waiters.get(soon as usize).inspect(|&&list| self.waiter_lists.prefetch(list));
        self.flow_waiters.get(later as usize).inspect(|&list| prefetch(list));
    }

    pub(super) fn waiting_for_flow(&self, position: u32) -> impl Iterator<Item = NodeId> {
        self.waiter_lists
            .iter(self.flow_waiters.get(position as usize).copied().unwrap_or_default())
    }

    pub(super) fn waiting_for_step(&self, position: u32) -> impl Iterator<Item = NodeId> {
        self.waiter_lists
            .iter(self.step_waiters.get(position as usize).copied().unwrap_or_default())
    }
}
