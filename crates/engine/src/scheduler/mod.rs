//! The event scheduler of one partition, which runs on one thread.
//!
//! There is no event queue across nodes. To run a time window of a logical process (LP), the
//! scheduler takes each node that has an event in the window, sorts that node's arrivals, and lets
//! it process the whole window. This is safe because nothing that one node sends in a window can
//! arrive within it, and it is fast because the node's state stays in the cache. The `lookahead`
//! module says how long a window may be.

mod at_barrier;
mod far_future;
mod inboxes;
mod next_events;
mod prefetch;
mod sorter;

use std::ops::Range;

use fabric_model::ids::NodeId;
use fabric_model::packet::Arrival;
use fabric_model::units::Time;
use fabric_model::{Fabric, Node, Outbox, ProgressCounters};

use crate::heartbeat::{Heartbeat, beat};
use crate::initial_state::InitialState;
use crate::lookahead::{HOST_LP, InputChannel, LP_TIERS, inputs, lp_of};
use crate::partitioning::Partitioning;
use crate::violation::{Violation, catching_panics};
use far_future::FarFutureQueue;
use inboxes::Inboxes;
use next_events::NextEventTimes;
use sorter::Sorter;

/// A packet's in-band telemetry (INT) is prefetched this many arrivals before the node handles the
/// packet.
const TELEMETRY_PREFETCH_DISTANCE: usize = 6;

/// A host's window can be as short as a look at the clock, so only one in this many is followed by
/// a heartbeat.
const HOSTS_PER_HEARTBEAT: usize = 32;

/// The nodes of one partition, with their pending arrivals and the clocks of their LPs.
pub(crate) struct Scheduler<'a> {
    fabric: &'a Fabric,
    /// The nodes, sorted by LP and then by id. The scheduler refers to a node by its index here.
    slots: Vec<NodeSlot>,
    /// Each node's progress counters at the last barrier, by index.
    node_progress: Vec<ProgressCounters>,
    /// The sum of `node_progress`.
    progress: ProgressCounters,
    /// The indices of the nodes that have run since the last barrier.
    changed: Vec<usize>,
    lps: [LogicalProcess; LP_TIERS.len()],
    next_events: NextEventTimes,
    sorter: Sorter,
    /// The pending arrivals. There is an inbox for each local node, followed by one for each
    /// partition, which holds the arrivals for that partition's nodes.
    inboxes: Inboxes,
    /// Receives all that the nodes send and record. Its arrivals are moved to `inboxes` after each
    /// node has run.
    outbox: Outbox,
    /// Whether arrivals have been accepted that `next_events` does not know of yet.
    has_new_arrivals: bool,
    /// A scratch list of the nodes that have events in the current window, kept to reuse its
    /// allocation.
    due_indices: Vec<usize>,
    violation: Option<Box<Violation>>,
    /// Set only in a subprocess.
    heartbeat: Option<&'a Heartbeat<'a>>,
}

/// A node, and the scheduler's state for it.
#[repr(align(64))]
struct NodeSlot {
    node: Node,
    far_future: FarFutureQueue,
    /// The number of windows that the node has run plus the number of its arrivals, which measures
    /// its load for repartitioning.
    events: u64,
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
        mut nodes: Vec<(NodeId, InitialState)>,
        heartbeat: Option<&'a Heartbeat<'a>>,
    ) -> Self {
        nodes.sort_by_key(|&(id, _)| (lp_of(id, fabric), id));
        let partition = partitioning.partition_of(nodes[0].0);
        let elsewhere = |id| (nodes.len() + partitioning.partition_of(id)) as u32;
        let mut inbox_of: Vec<_> = fabric.topology.nodes().map(elsewhere).collect();
        (0..).zip(&nodes).for_each(|(index, (id, _))| inbox_of[id.index()] = index);
        let inputs = inputs(fabric, partitioning, nodes.iter().map(|&(id, _)| id));
        let first_of = |lp| nodes.partition_point(|&(id, _)| lp_of(id, fabric) < lp);
        let lps = std::array::from_fn(|lp| {
            let indices = first_of(lp)..first_of(lp + 1);
            let clock = if indices.is_empty() { Time::NEVER } else { Time::ZERO };
            let (inputs, remote_inputs) =
                inputs[lp].iter().partition(|it| it.partition == partition);
            LogicalProcess { indices, clock, inputs, remote_inputs }
        });
        let mut scheduler = Self {
            fabric,
            slots: Vec::with_capacity(nodes.len()),
            node_progress: vec![ProgressCounters::default(); nodes.len()],
            progress: ProgressCounters::default(),
            changed: (0..nodes.len()).collect(),
            lps,
            next_events: NextEventTimes::new(nodes.len()),
            sorter: Sorter::default(),
            inboxes: Inboxes::new(nodes.len() + partitioning.partitions(), inbox_of),
            outbox: Outbox::default(),
            has_new_arrivals: false,
            due_indices: Vec::new(),
            violation: None,
            heartbeat,
        };
        for (index, (id, state)) in nodes.into_iter().enumerate() {
            let (node, arrivals) = state.into_node(fabric, id);
            scheduler.next_events.schedule(index, node.next_timer());
            scheduler.slots.push(NodeSlot {
                node,
                far_future: FarFutureQueue::default(),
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
    pub fn next_event(&mut self) -> Time {
        self.schedule_new_arrivals();
        self.next_events.next_event()
    }

    /// Adds an arrival to the inbox of its node, which must be in this partition.
    #[inline(always)]
    pub fn accept(&mut self, arrival: Arrival) {
        // The packet is probably still in the cache of the core that sent it.
        arrival.prefetch();
        self.inboxes.put(arrival);
        self.has_new_arrivals = true;
    }

    /// Enters the arrivals that have been accepted from other partitions in `next_events`.
    #[inline]
    fn schedule_new_arrivals(&mut self) {
        if std::mem::take(&mut self.has_new_arrivals) {
            self.dispatch_arrivals();
        }
    }

    /// Enters the new arrivals for local nodes in `next_events`.
    #[inline]
    fn dispatch_arrivals(&mut self) {
        let nodes = self.node_progress.len();
        // A node that panicked has left what it sent in the outbox.
        self.inboxes.put_all(&mut self.outbox.arrivals);
        self.inboxes.visit_updated(|inbox, due| {
            if inbox < nodes {
                self.next_events.schedule(inbox, due);
            }
        });
    }

    /// Returns each partition that has been sent arrivals, with those arrivals for the caller to take.
    pub fn exports(&mut self) -> impl Iterator<Item = (usize, &mut Vec<Arrival>)> {
        let lists = self.inboxes.starting_at(self.node_progress.len());
        lists.enumerate().filter(|(_, arrivals)| !arrivals.is_empty())
    }

    /// Runs all the LPs until `until`, skipping idle time, and passes each arrival for another
    /// partition to `export`. Every arrival from other partitions that is due before `until` must
    /// already have been accepted.
    pub fn run(&mut self, until: Time, mut export: impl FnMut(usize, Arrival)) {
        loop {
            let idle_until = self.next_event().min(until);
            self.skip_to(idle_until);
            if idle_until == until {
                break;
            }
            for lp in 0..LP_TIERS.len() {
                self.advance(lp, self.safe_time(lp).min(until));
            }
        }
        for (partition, arrivals) in self.exports() {
            arrivals.drain(..).for_each(|arrival| export(partition, arrival));
        }
    }

    /// Advances every LP's clock to `time`. The caller guarantees that no event is pending before
    /// then, and that none will arrive.
    pub fn skip_to(&mut self, time: Time) {
        self.lps.iter_mut().for_each(|lp| lp.clock = lp.clock.max(time));
    }

    /// Returns the clock of `lp`. Its nodes will send nothing more before that time.
    pub fn clock(&self, lp: usize) -> Time {
        self.lps[lp].clock
    }

    /// Returns the input channels of `lp` from other partitions.
    pub fn remote_inputs(&self, lp: usize) -> &[InputChannel] {
        &self.lps[lp].remote_inputs
    }

    /// Returns the safe time of `lp` with respect to the LPs of this partition. The caller must
    /// take other partitions into account.
    pub fn safe_time(&self, lp: usize) -> Time {
        let inputs = self.lps[lp].inputs.iter();
        inputs.map(|input| input.safe_time(self.clock(input.lp))).fold(Time::NEVER, Time::min)
    }

    /// Runs one window of `lp`, from its clock until `end`. What it sends to other partitions is
    /// added to [`Self::exports`].
    pub fn advance(&mut self, lp: usize, end: Time) {
        self.schedule_new_arrivals();
        let LogicalProcess { indices, clock, .. } = &mut self.lps[lp];
        if end <= *clock {
            return;
        }
        let window = (std::mem::replace(clock, end), end);
        let mut due = std::mem::take(&mut self.due_indices);
        self.next_events.take_due(indices, end, &mut due);
        self.for_each_node(&due, |scheduler, position| {
            if lp == HOST_LP {
                scheduler.prefetch_hosts(&due[position + 1..]);
                scheduler.run_node::<true>(due[position], window);
                beat(scheduler.heartbeat.filter(|_| position % HOSTS_PER_HEARTBEAT == 0));
            } else {
                scheduler.prefetch_switches(&due[position..]);
                scheduler.run_node::<false>(due[position], window);
                beat(scheduler.heartbeat);
            }
            Ok(())
        });
        if !due.is_empty() {
            self.dispatch_arrivals();
        }
        self.due_indices = due;
    }

    /// Runs the node at `index` through one window, from `start` until just before `end`.
    #[inline(always)]
    fn run_node<const IS_HOST: bool>(&mut self, index: usize, window @ (start, end): (Time, Time)) {
        let NodeSlot { node, far_future, events, is_unchanged, has_failed } =
            &mut self.slots[index];
        if *is_unchanged {
            if *has_failed {
                return self.inboxes[index].clear();
            }
            *is_unchanged = false;
            self.changed.push(index);
        }
        let inbox = &mut self.inboxes[index];
        let (mut due, next_arrival) = far_future.take(inbox, window, &mut self.sorter);
        let is_late = due.first().and_then(Option::as_ref).is_some_and(|first| first.at < start);
        assert!(!is_late, "an arrival came too late for its window");
        *events += 1 + due.len() as u64;
        let has_telemetry = self.fabric.needs.telemetry;
        let prefetch_telemetry = |arrival: &Arrival| {
            if IS_HOST { arrival.prefetch_echoed_int() } else { arrival.prefetch_int_slot() }
        };
        // For a host, `prefetch_hosts` has already prefetched the INT of the first few arrivals.
        if has_telemetry && !IS_HOST {
            due.iter().take(TELEMETRY_PREFETCH_DISTANCE).flatten().for_each(prefetch_telemetry);
        }
        let arrivals = std::iter::from_fn(|| {
            if has_telemetry && let Some(Some(coming)) = due.get(TELEMETRY_PREFETCH_DISTANCE) {
                prefetch_telemetry(coming);
            }
            due.split_off_first_mut()?.take()
        });
        node.advance(self.fabric, arrivals, end, &mut self.outbox);
        if !self.outbox.arrivals.is_empty() {
            self.inboxes.put_all(&mut self.outbox.arrivals);
        }
        self.next_events.schedule(index, node.next_timer().min(next_arrival));
    }

    /// Calls `work` with each position in `indices`. If a call fails or panics, that node is marked
    /// as failed, and the remaining nodes are still processed. Panics are caught around the whole
    /// loop, which is cheaper than doing so for each node.
    #[inline(always)]
    fn for_each_node(
        &mut self,
        indices: &[usize],
        mut work: impl FnMut(&mut Self, usize) -> Result<(), String>,
    ) {
        let mut position = 0;
        while position < indices.len() {
            let outcome = catching_panics(|| {
                while position < indices.len() {
                    work(self, position)?;
                    position += 1;
                }
                Ok(())
            });
            if let Err(problem) = outcome {
                self.fail(indices[position], problem);
                position += 1;
            }
        }
    }

    /// Marks the node at `index` as failed, and keeps the violation for the next report.
    #[cold]
    fn fail(&mut self, index: usize, problem: String) {
        let slot = &mut self.slots[index];
        // `run_node` tests `has_failed` only if this flag is set, which saves a branch in most
        // windows.
        slot.is_unchanged = true;
        if !std::mem::replace(&mut slot.has_failed, true) {
            let violation = Violation { node: slot.node.id(), problem };
            Violation::keep_least(&mut self.violation, Some(Box::new(violation)));
        }
    }
}
