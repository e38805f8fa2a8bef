//! Some nodes on one thread. Each lives through a whole window in turn, which keeps its state in
//! the cache and needs no queue of events across nodes. `lookahead` says how long a window can be.

mod far_future;
mod inboxes;
mod next_events;
mod prefetch;
mod sorter;

use std::ops::Range;

use fabric_model::ids::NodeId;
use fabric_model::packet::Arrival;
use fabric_model::units::Time;
use fabric_model::{CheckDepth, Fabric, Node, Outbox, ProgressCounters};

use crate::barrier_report::BarrierReport;
use crate::initial_state::{InitialState, MigratingNode, Snapshot};
use crate::lookahead::{HOST_LP, InputChannel, LP_TIERS, inputs, lp_of};
use crate::partitioning::Partitioning;
use crate::violation::{Violation, catching_panics};
use far_future::FarFutureQueue;
use inboxes::Inboxes;
use next_events::NextEventTimes;
use sorter::Sorter;

/// How many arrivals ahead of its turn the telemetry of a packet is warmed.
const TELEMETRY_PREFETCH_DISTANCE: usize = 6;

pub(crate) struct Scheduler<'a> {
    fabric: &'a Fabric,
    /// Band after band. A node's *place* is its position here.
    slots: Vec<NodeSlot>,
    /// Each node's last census, their sum, and the places of the nodes that have run since.
    node_progress: Vec<ProgressCounters>,
    progress: ProgressCounters,
    changed: Vec<usize>,
    lps: [LogicalProcess; LP_TIERS.len()],
    next_events: NextEventTimes,
    sorter: Sorter,
    /// There is an inbox for each node, and then one for each partition.
    inboxes: Inboxes,
    /// What nodes have produced. Its arrivals are moved to `inboxes` after each node has run.
    outbox: Outbox,
    /// Whether it has accepted anything that is not yet in the calendar.
    has_new_arrivals: bool,
    /// Kept for its memory.
    due_indices: Vec<usize>,
    violation: Option<Box<Violation>>,
}

#[repr(align(64))]
struct NodeSlot {
    node: Node,
    far_future: FarFutureQueue,
    /// Its windows and arrivals, counted.
    events: u64,
    is_unchanged: bool,
    /// Whether the node has panicked or broken an invariant. It is never run again.
    has_failed: bool,
}

struct LogicalProcess {
    indices: Range<usize>,
    /// Its nodes have done all that is due before this.
    clock: Time,
    /// The bands of this shard that it hears from.
    inputs: Vec<InputChannel>,
    /// And those of other parts.
    remote_inputs: Vec<InputChannel>,
}

impl<'a> Scheduler<'a> {
    pub fn new(
        fabric: &'a Fabric,
        partitioning: &Partitioning,
        mut nodes: Vec<(NodeId, InitialState)>,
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
        }
        scheduler
    }

    pub fn next_event(&mut self) -> Time {
        self.schedule_new_arrivals();
        self.next_events.next_event()
    }

    /// Takes in something for one of its nodes.
    #[inline(always)]
    pub fn accept(&mut self, arrival: Arrival) {
        // Its packet is in the cache of the core that sent it.
        arrival.prefetch();
        self.inboxes.put(arrival);
        self.has_new_arrivals = true;
    }

    /// Enters in the calendar what it has accepted.
    #[inline]
    fn schedule_new_arrivals(&mut self) {
        if std::mem::take(&mut self.has_new_arrivals) {
            self.dispatch_arrivals(&mut |_, _| panic!("mail goes to its node's part"));
        }
    }

    /// Enters what is new in its nodes' inboxes in the calendar, and has `export` empty other parts'.
    #[inline]
    fn dispatch_arrivals(&mut self, export: &mut impl FnMut(usize, &mut Vec<Arrival>)) {
        let indices = self.lps[LP_TIERS.len() - 1].indices.end;
        // A node that panicked has left what it sent in the outbox.
        self.inboxes.put_all(&mut self.outbox.arrivals);
        self.inboxes.visit_updated(|inbox, arrivals, due| match inbox.checked_sub(indices) {
            None => self.next_events.schedule(inbox, due),
            Some(partition) => export(partition, arrivals),
        });
    }

    /// Runs until `until`, skipping idle time, and hands `export` whatever is for another part.
    /// All that other parts send before then must have been accepted.
    pub fn run(&mut self, until: Time, mut export: impl FnMut(usize, Arrival)) {
        let mut export = |partition, arrivals: &mut Vec<_>| {
            arrivals.drain(..).for_each(|arrival| export(partition, arrival))
        };
        loop {
            self.skip_idle_time(until);
            if self.has_reached(until) {
                return;
            }
            for lp in 0..LP_TIERS.len() {
                self.advance(lp, self.safe_time(lp).min(until), &mut export);
            }
        }
    }

    /// Moves every clock up to the next event, or to `limit`, before which nothing more can come
    /// from other parts.
    pub fn skip_idle_time(&mut self, limit: Time) {
        if !self.has_reached(limit) {
            let floor = self.next_event().min(limit);
            self.lps.iter_mut().for_each(|lp| lp.clock = lp.clock.max(floor));
        }
    }

    /// Whether all its nodes have done all that is due before `time`.
    pub fn has_reached(&self, time: Time) -> bool {
        self.lps.iter().all(|lp| lp.clock >= time)
    }

    /// The nodes of `band` will send nothing more before this.
    pub fn clock(&self, lp: usize) -> Time {
        self.lps[lp].clock
    }

    /// The bands of other parts that `band` hears from.
    pub fn remote_inputs(&self, lp: usize) -> &[InputChannel] {
        &self.lps[lp].remote_inputs
    }

    /// How far `band` may run, for all that this shard's own nodes can still send it.
    pub fn safe_time(&self, lp: usize) -> Time {
        let inputs = self.lps[lp].inputs.iter();
        inputs.map(|input| input.safe_time(self.clock(input.lp))).fold(Time::NEVER, Time::min)
    }

    /// Runs `band` until `end`, and says whether any node had something to do. `export` must take
    /// all the mail that it is shown for another part.
    pub fn advance(
        &mut self,
        lp: usize,
        end: Time,
        export: &mut impl FnMut(usize, &mut Vec<Arrival>),
    ) -> bool {
        self.schedule_new_arrivals();
        let LogicalProcess { indices, clock, .. } = &mut self.lps[lp];
        if end <= *clock {
            return false;
        }
        let window = (std::mem::replace(clock, end), end);
        let mut due = std::mem::take(&mut self.due_indices);
        self.next_events.take_due(indices, end, &mut due);
        self.for_each_node(&due, |scheduler, position| {
            if lp == HOST_LP {
                scheduler.prefetch_hosts(&due[position + 1..]);
                scheduler.run_node::<true>(due[position], window);
            } else {
                scheduler.prefetch_switches(&due[position..]);
                scheduler.run_node::<false>(due[position], window);
            }
            Ok(())
        });
        if !due.is_empty() {
            self.dispatch_arrivals(export);
        }
        self.due_indices = due;
        !self.due_indices.is_empty()
    }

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
        // A host's first few were warmed before its turn.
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

    /// Calls `work` with each position in `places`. If it fails or panics, the node at that place
    /// is
    /// stopped, and the others still have their turns. One guard serves them all, which is cheaper.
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

    #[cold]
    fn fail(&mut self, index: usize, problem: String) {
        let slot = &mut self.slots[index];
        // Only a counted node is tested for failure before it runs, which saves a test in each
        // window.
        slot.is_unchanged = true;
        if !std::mem::replace(&mut slot.has_failed, true) {
            let violation = Violation { node: slot.node.id(), problem };
            Violation::keep_least(&mut self.violation, Some(Box::new(violation)));
        }
    }

    /// The state of its nodes at the stop at `now`.
    pub fn report(&mut self, now: Time) -> BarrierReport {
        let hosts = self.slots.get_mut(self.lps[HOST_LP].indices.clone()).unwrap_or_default();
        if let Some(host) = self.fabric.metered_host
            && let Ok(index) = hosts.binary_search_by_key(&host, |slot| slot.node.id())
        {
            hosts[index].node.read_meter(self.fabric, now, &mut self.outbox);
        }
        self.update_progress();
        let records = std::mem::take(&mut self.outbox.records);
        BarrierReport {
            progress: self.progress,
            next_event: self.next_event(),
            records: Vec::from_iter((!records.is_empty()).then_some(records)),
            snapshots: Vec::new(),
            violation: self.violation.clone(),
        }
    }

    /// Checks the invariants of the nodes that have run since the last stop, and brings their
    /// census
    /// up to date. In a quiet stretch that takes few nodes.
    fn update_progress(&mut self) {
        let mut indices = std::mem::take(&mut self.changed);
        self.for_each_node(&indices, |scheduler, position| {
            let index = indices[position];
            let (slot, last) = (&mut scheduler.slots[index], &mut scheduler.node_progress[index]);
            slot.node.check_invariants(scheduler.fabric, CheckDepth::Counters)?;
            let progress = slot.node.progress(scheduler.fabric);
            scheduler.progress = scheduler.progress + progress - std::mem::replace(last, progress);
            slot.is_unchanged = true;
            Ok(())
        });
        indices.clear();
        self.changed = indices;
    }

    /// Takes a snapshot of every node. All that other parts have sent must have been accepted.
    pub fn save(&self) -> BarrierReport {
        let snapshot = |(index, NodeSlot { node, far_future, .. }): (usize, &NodeSlot)| {
            Snapshot::of(node, self.inboxes[index].iter().chain(far_future.iter()))
        };
        let snapshots = self.slots.iter().enumerate().map(snapshot).collect();
        BarrierReport { snapshots, ..BarrierReport::empty() }
    }

    /// Gives up its nodes to be dealt again, each with how many events it has had here.
    pub fn into_nodes(mut self) -> Vec<MigratingNode> {
        let leave = |(index, NodeSlot { node, mut far_future, events, .. })| {
            let mut arrivals = std::mem::take(&mut self.inboxes[index]);
            far_future.restore(&mut arrivals, Time::NEVER);
            MigratingNode { id: node.id(), state: InitialState::Moved(node, arrivals), events }
        };
        self.slots.into_iter().enumerate().map(leave).collect()
    }

    /// Ends the run. The shard has no nodes afterwards.
    pub fn finish(&mut self, now: Time) -> BarrierReport {
        self.update_progress();
        for NodeSlot { mut node, .. } in self.slots.drain(..) {
            let id = node.id();
            let outcome = catching_panics(|| {
                node.check_invariants(self.fabric, CheckDepth::Full)?;
                node.finish(self.fabric, now, &mut self.outbox);
                Ok(())
            });
            let violation = outcome.err().map(|problem| Box::new(Violation { node: id, problem }));
            Violation::keep_least(&mut self.violation, violation);
        }
        self.report(now)
    }
}
