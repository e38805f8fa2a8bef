//! The event scheduler of one partition, which one thread runs at a time.
//!
//! There is no event queue across nodes. To run a time window of a logical process (LP), the
//! scheduler takes each node that has an event in the window, sorts that node's inbox, and lets
//! it process the whole window. This is safe because nothing that one node sends in a window can
//! arrive within it, and it is fast because the node's state stays in the cache. The `lookahead`
//! module says how long a window may be, `windows` chooses the windows, and `nodes` runs them.

mod arrival_heap;
mod at_barrier;
mod directory;
mod host_events;
mod layout;
mod mail;
mod nodes;
mod prefetch;
mod windows;

use std::ops::Range;

use fabric_model::ids::NodeId;
use fabric_model::packet::{Arrival, HostEvent};
use fabric_model::units::Time;
use fabric_model::{Fabric, Node, Outbox, ProgressCounters};

use crate::heartbeat::{Heartbeat, beat};
use crate::initial_state::InitialState;
use crate::lookahead::{HOST_LP, InputChannel, LP_TIERS, inputs, lp_of};
use crate::partitioning::Partitioning;
use crate::violation::Violation;
use arrival_heap::ArrivalHeap;
pub(crate) use directory::Directory;
pub(crate) use layout::ArrangedNodes;
use layout::EdgeGroup;
use mail::Scratch;
pub(crate) use mail::{Mail, Workspace};
pub(crate) use prefetch::MAX_CACHED_NODES;

/// The nodes of one partition, with their pending arrivals and the clocks of their LPs.
pub(crate) struct Scheduler<'a> {
    fabric: &'a Fabric,
    /// The nodes, in the order of [`ArrangedNodes`]. The scheduler refers to a node by its index
    /// here, which is also the number of its inbox.
    slots: Vec<NodeSlot>,
    /// Each node's progress counters at the last barrier, by index.
    node_progress: Vec<ProgressCounters>,
    /// The sum of `node_progress`.
    progress: ProgressCounters,
    /// The indices of the nodes that have run since the last barrier.
    changed: Vec<usize>,
    lps: [LogicalProcess; LP_TIERS.len()],
    edge_groups: Vec<EdgeGroup>,
    /// See [`layout::domains`].
    domains: Vec<Range<u32>>,
    directory: Directory,
    scratch: Box<Scratch>,
    /// Holds the inboxes, and receives all that the nodes send and record.
    outbox: Outbox,
    /// What is to be sent to other partitions, besides the packets in the inbox for them.
    exported_events: Vec<HostEvent>,
    exported_arrivals: Vec<Arrival>,
    /// A scratch list of the nodes that have events in the current window.
    due_indices: Vec<usize>,
    /// A scratch list of the next windows of the hosts and the leaves, each with its LP.
    edge_windows: Vec<(usize, (Time, Time))>,
    /// The index of the node that is running, or that ran last.
    running: usize,
    /// Whether the nodes are probably in this core's cache, so that their state needs no prefetching.
    pub is_cached: bool,
    violation: Option<Box<Violation>>,
    /// Set only in a subprocess.
    heartbeat: Option<&'a Heartbeat<'a>>,
}

/// A node, and the scheduler's state for it. It fills one cache line.
#[repr(align(64))]
struct NodeSlot {
    node: Node,
    heap: ArrivalHeap,
    /// The number of windows that the node has run plus the number of its arrivals, which measures
    /// its load for repartitioning.
    events: u32,
    /// Whether the node has not run since its invariants were checked and its counters were read.
    is_unchanged: bool,
    /// Whether the node has panicked or broken an invariant. Such a node is never run again.
    has_failed: bool,
}

/// The nodes of one tier in this partition, which share a clock.
struct LogicalProcess {
    /// The indices of the LP's nodes in [`Scheduler::slots`].
    indices: Range<usize>,
    /// The LP's nodes have processed every event before this time. It is `Time::NEVER` for an LP
    /// with no nodes.
    clock: Time,
    /// The input channels from the LPs of this partition.
    inputs: Vec<InputChannel>,
    /// The input channels from the LPs of other partitions.
    remote_inputs: Vec<InputChannel>,
}

impl<'a> Scheduler<'a> {
    /// Builds the scheduler for `nodes`, which must be all the nodes of one partition.
    pub fn new(
        fabric: &'a Fabric,
        partitioning: &Partitioning,
        nodes: Vec<(NodeId, InitialState)>,
    ) -> Self {
        Self::with_heartbeat(fabric, partitioning, nodes, None)
    }

    /// Does as [`Self::new`], for a scheduler that tells `heartbeat` of its progress.
    pub fn with_heartbeat(
        fabric: &'a Fabric,
        partitioning: &Partitioning,
        nodes: Vec<(NodeId, InitialState)>,
        heartbeat: Option<&'a Heartbeat<'a>>,
    ) -> Self {
        let nodes = ArrangedNodes::new(fabric, partitioning, nodes);
        let directory = Directory::new(partitioning, std::iter::once(nodes.ids()));
        Self::with_directory(fabric, (partitioning, directory), nodes, heartbeat)
    }

    /// Does as [`Self::with_heartbeat`], for `nodes` that are already in a `directory`.
    pub fn with_directory(
        fabric: &'a Fabric,
        (partitioning, directory): (&Partitioning, Directory),
        nodes: ArrangedNodes,
        heartbeat: Option<&'a Heartbeat<'a>>,
    ) -> Self {
        let ids = Vec::from_iter(nodes.ids());
        let ArrangedNodes { nodes, edge_groups } = nodes;
        let partition = partitioning.partition_of(ids[0]);
        let inputs = inputs(fabric, partitioning, partition, ids.iter().copied());
        let first_of = |lp| ids.partition_point(|&id| lp_of(id, fabric) < lp);
        let lps = std::array::from_fn(|lp| {
            let indices = first_of(lp)..first_of(lp + 1);
            let clock = if indices.is_empty() { Time::NEVER } else { Time::ZERO };
            let (inputs, remote_inputs) = inputs[lp].iter().partition(|it| it.is_local);
            LogicalProcess { indices, clock, inputs, remote_inputs }
        });
        let mut outbox = Outbox::tallying(fabric);
        outbox.events = Some(Vec::new());
        outbox.inboxes = directory.inboxes(partition, ids.len());
        let mut scheduler = Self {
            fabric,
            slots: Vec::with_capacity(ids.len()),
            node_progress: vec![ProgressCounters::default(); ids.len()],
            progress: ProgressCounters::default(),
            changed: (0..ids.len()).collect(),
            lps,
            edge_groups,
            domains: layout::domains(fabric, &ids[..first_of(HOST_LP + 1)]),
            directory,
            scratch: Box::default(),
            outbox,
            exported_events: Vec::new(),
            exported_arrivals: Vec::new(),
            due_indices: Vec::new(),
            edge_windows: Vec::new(),
            running: 0,
            is_cached: ids.len() <= MAX_CACHED_NODES,
            violation: None,
            heartbeat,
        };
        for (index, (id, state)) in nodes.into_iter().enumerate() {
            let (node, arrivals) = state.into_node(fabric, id);
            scheduler.outbox.inboxes.schedule(index, node.next_timer());
            scheduler.slots.push(NodeSlot {
                node,
                heap: ArrivalHeap::default(),
                events: 0,
                is_unchanged: false,
                has_failed: false,
            });
            arrivals.into_iter().for_each(|arrival| scheduler.accept(arrival));
            beat(heartbeat);
        }
        scheduler
    }

    /// Returns the time of the earliest pending arrival or timer in this partition.
    pub fn next_event(&self) -> Time {
        self.outbox.inboxes.next_event(&(0..self.slots.len()))
    }
}

#[cfg(test)]
mod tests;
