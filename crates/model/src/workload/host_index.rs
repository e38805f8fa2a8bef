//! An index of flows or steps by host, and of the hosts that wait for each flow or step.

use super::flow_list::grown_to;
use super::list_arena::{ListArena, ListHead};
use super::{Dependency, DependencyList, FlowList};
use crate::ids::NodeId;
use crate::prefetch::prefetch;

/// Space is reserved for this many dependencies for each entry. Unused space costs nothing, because
/// its pages are never touched.
const DEPENDENCIES_EXPECTED: usize = 4;

/// An index of either the flows or the steps of a run, which are called its entries. An entry of
/// either kind can wait for both flows and steps.
#[derive(Debug, Default)]
pub struct HostIndex {
    /// The entries of each host, indexed by node id.
    by_host: Vec<HostEntries>,
    /// For each flow, by its index, the hosts with an entry that waits for the flow's delivery.
    flow_waiters: Vec<ListHead>,
    /// For each step, by its index, the hosts with an entry that waits for the step.
    step_waiters: Vec<ListHead>,
    waiter_lists: ListArena<NodeId>,
}

/// One host's entries.
#[derive(Debug, Default)]
pub(super) struct HostEntries {
    pub positions: Vec<u32>,
    /// The total number of dependencies of these entries.
    pub dependencies: usize,
}

impl HostIndex {
    /// Indexes `entries`, each of which is a host and what the entry waits for. A dependency on a
    /// flow that does not exist is ignored.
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

    /// Prefetches the first waiter of the flow at index `soon`, and the list head of the flow at
    /// `later`.
    pub(super) fn prefetch(&self, soon: u32, later: u32) {
        if let Some(&list) = self.flow_waiters.get(soon as usize) {
            self.waiter_lists.prefetch(list);
        }
        if let Some(head) = self.flow_waiters.get(later as usize) {
            prefetch(head);
        }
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
