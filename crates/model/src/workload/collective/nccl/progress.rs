//! How far one rank has come in one of NCCL's operations, and when it may send each slice.
//!
//! Each connection has a buffer at both ends, which holds a *window* of slices. A thread group takes
//! its next step once the slices that it needs have arrived, and its send buffers have room. That frees
//! a place in each receive buffer, for which the rank sends a clear-to-send. The slice that the step
//! produces is handed to the NIC when the step's latency has passed and its own clear-to-send has come.
//! It leaves the send buffer when it is acknowledged.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::connections::Connections;
use super::pattern::{ConnectionId, Pattern, Steps};
use super::transport::{Address, Transport};
use crate::units::Time;
use crate::workload::collective::{Completion, CompletionKind, Launch};
use crate::workload::{CompletionStatus, Granularity, Message, ReadyMessage, Role, SortedQueue};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(in crate::workload::collective) struct Progress {
    /// The thread groups, of which those that have finished are `None`.
    thread_groups: Vec<Option<ThreadGroup>>,
    running: u32,
    shared: Shared,
}

/// What the thread groups of a rank have in common.
#[derive(Debug, Clone, Serialize, Deserialize)]
struct Shared {
    rank: usize,
    /// `Failed` once any message has failed. Everything that this rank has yet to send then fails too,
    /// without any delay.
    status: CompletionStatus,
    /// When the rank's start-up latency has passed.
    started_at: Time,
    granularity: Granularity,
    connections: Connections,
    /// How many messages have been posted and not acknowledged, in all stages together.
    unacked: u64,
    /// The slices and clear-to-sends that have arrived before their stages have begun, each with
    /// the number of slices that it stands for.
    early: Vec<(Address, u32)>,
    /// When the latency of a slice will have passed, for each thread group.
    timers: SortedQueue<(Time, u32)>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct ThreadGroup {
    number: u32,
    stage_index: u32,
    /// The indexes of the stage's connections in [`Shared::connections`].
    inbound: SmallVec<[u32; 4]>,
    outbound: SmallVec<[u32; 4]>,
    /// The steps that the stage has left.
    steps: Steps,
}

/// What a rank is given for each event, and where it puts its messages.
struct Event<'a> {
    now: Time,
    transport: Transport<'a>,
    ready: &'a mut Vec<ReadyMessage>,
}

/// How much has been posted on an outbound connection.
enum Posted {
    /// Not all slices that have been produced.
    Some,
    AllProduced,
    /// All its slices, in coarse units. It is the only connection of its stage.
    WholeConnection,
}

impl Progress {
    pub fn new(rank: usize) -> Self {
        let shared = Shared {
            rank,
            status: CompletionStatus::Succeeded,
            started_at: Time::NEVER,
            granularity: Granularity::Slices,
            connections: Connections::default(),
            unacked: 0,
            early: Vec::new(),
            timers: SortedQueue::default(),
        };
        Self { thread_groups: Vec::new(), running: 0, shared }
    }

    pub fn set_granularity(&mut self, granularity: Granularity) {
        self.shared.granularity = granularity;
    }

    pub fn begin(
        &mut self,
        now: Time,
        status: CompletionStatus,
        launch: Launch<'_>,
        ready: &mut Vec<ReadyMessage>,
    ) {
        let event = &mut Event { now, transport: Transport::new(launch), ready };
        let pattern = event.transport.pattern();
        self.shared.status = status;
        self.shared.started_at = now + event.transport.schedule.start_latency;
        self.shared.connections = Connections::new(pattern.open_connections());
        self.thread_groups.reserve_exact(pattern.thread_groups() as usize);
        for number in 0..pattern.thread_groups() {
            let thread_group = self.shared.enter_stage(number, 0, event);
            self.running += u32::from(thread_group.is_some());
            self.thread_groups.push(thread_group);
            self.advance(number, event);
        }
    }

    pub fn on_completion(
        &mut self,
        now: Time,
        completion: Completion,
        launch: Launch<'_>,
        ready: &mut Vec<ReadyMessage>,
    ) {
        let event = &mut Event { now, transport: Transport::new(launch), ready };
        if let Some(number) = self.shared.count(completion, event) {
            self.advance(number, event);
        }
    }

    pub fn on_timer(&mut self, now: Time, launch: Launch<'_>, ready: &mut Vec<ReadyMessage>) {
        let event = &mut Event { now, transport: Transport::new(launch), ready };
        while let Some((_, number)) = self.shared.timers.pop_first_if(|&(at, _)| at <= now) {
            self.advance(number, event);
        }
    }

    pub fn next_timer(&self) -> Time {
        self.shared.timers.first().map_or(Time::NEVER, |&(at, _)| at)
    }

    pub fn outcome(&self) -> Option<CompletionStatus> {
        (self.running == 0 && self.shared.unacked == 0).then_some(self.shared.status)
    }

    pub fn remaining(&self, launch: Launch<'_>) -> Vec<Message> {
        let (transport, mut messages) = (Transport::new(launch), Vec::new());
        let pattern = transport.pattern();
        for number in 0..pattern.thread_groups() {
            let (current, opened) = match self.thread_groups.get(number as usize) {
                Some(Some(group)) => (group.stage_index, &group.outbound[..]),
                Some(None) => continue,
                None => (0, &[][..]),
            };
            let mut posted = opened.iter().map(|&index| self.shared.connections.posted(index));
            let stages =
                (current..).map_while(|index| pattern.stage(self.shared.rank, number, index));
            for id in stages.flat_map(|stage| stage.outbound) {
                let path = transport.path(id);
                for slice in posted.next().unwrap_or(0)..path.connection.slices {
                    let slicing = &path.connection.slicing;
                    messages.extend(transport.stripes(path.forwards(0), slicing, slice));
                }
            }
        }
        messages
    }

    /// Lets the thread group `number` do all that it can.
    fn advance(&mut self, number: u32, event: &mut Event<'_>) {
        let (place, shared) = (&mut self.thread_groups[number as usize], &mut self.shared);
        while let Some(group) = place {
            while shared.try_step(group, event) {}
            let mut is_complete = group.steps.next().is_none();
            for &index in &group.outbound {
                match shared.post_due_slices(index, event) {
                    Posted::Some => is_complete = false,
                    Posted::AllProduced => {}
                    Posted::WholeConnection => is_complete = true,
                }
            }
            if !is_complete {
                return;
            }
            for &index in &group.inbound {
                shared.connections.close_inbound(index);
            }
            *place = shared.enter_stage(number, group.stage_index + 1, event);
            self.running -= u32::from(place.is_none());
        }
    }
}

impl Shared {
    /// Counts a `completion`, or passes it on if this host is only its relay. Returns the thread group
    /// that it may have let go on.
    fn count(&mut self, completion: Completion, event: &mut Event<'_>) -> Option<u32> {
        let address @ Address { connection: id, slice, .. } =
            event.transport.address_of(completion.id);
        if completion.kind == CompletionKind::Received
            && let Some(inbound) = self.connections.find_inbound(id)
        {
            self.status = self.status.max(completion.status);
            inbound.receive(slice, completion.slices);
            return Some(inbound.thread_group);
        }
        if event.transport.forward_at(address, completion, event.ready) {
            return None;
        }
        self.status = self.status.max(completion.status);
        // A slice that falls due in this instant is posted by the first event of its thread group.
        let may_be_due = self.timers.first().is_some_and(|&(at, _)| at <= event.now)
            || self.status == CompletionStatus::Failed;
        match (completion.kind, self.connections.outbound_in_place_of(id)) {
            (CompletionKind::Acked, Some(outbound)) => {
                self.unacked -= u64::from(completion.slices);
                let was_full = !outbound.has_room(event.transport.schedule.window);
                if outbound.id == id {
                    outbound.acked.add(slice, outbound.leg.stripes);
                }
                (was_full || may_be_due).then_some(outbound.thread_group)
            }
            (CompletionKind::Cleared, Some(outbound)) if outbound.id == id => {
                let was_awaited = outbound.cleared.complete < outbound.produced;
                outbound.clear(slice, completion.slices);
                (was_awaited || may_be_due).then_some(outbound.thread_group)
            }
            _ => {
                self.early.push((address, completion.slices));
                None
            }
        }
    }

    /// Opens the connections of a stage, and offers the empty buffers of the inbound ones to their
    /// senders. Returns `None` if the thread group `number` has no such stage.
    #[inline(never)]
    fn enter_stage(
        &mut self,
        number: u32,
        stage_index: u32,
        event: &mut Event<'_>,
    ) -> Option<ThreadGroup> {
        let transport = event.transport;
        let stage = transport.pattern().stage(self.rank, number, stage_index)?;
        let (mut inbound, mut outbound) = (SmallVec::new(), SmallVec::new());
        for id in stage.inbound {
            let path = transport.path(id);
            let index = self.connections.open_inbound(&path, number);
            let state = self.connections.inbound(index);
            for (first, slices) in take_early(&mut self.early, id) {
                state.receive(first, slices);
            }
            self.offer_free_slots(index, event);
            inbound.push(index);
        }
        for id in stage.outbound {
            let index = self.connections.open_outbound(&transport.path(id), number);
            for (first, slices) in take_early(&mut self.early, id) {
                self.connections.outbound(index).clear(first, slices);
            }
            outbound.push(index);
        }
        Some(ThreadGroup { number, stage_index, inbound, outbound, steps: stage.steps })
    }

    /// Takes the next step of a thread group, and returns whether that was possible.
    fn try_step(&mut self, group: &mut ThreadGroup, event: &mut Event<'_>) -> bool {
        let Some(step) = group.steps.next() else { return false };
        let (now, schedule) = (event.now, event.transport.schedule);
        let inbound = if step.receives { &group.inbound[..] } else { &[] };
        for &index in inbound {
            let state = self.connections.inbound(index);
            if state.consumed == state.received.complete {
                if state.has_arrived_in_units() {
                    group.steps = Steps::default();
                }
                return false;
            }
        }
        let outbound = if step.sends { &group.outbound[..] } else { &[] };
        for &index in outbound {
            if !self.connections.outbound(index).has_room(schedule.window) {
                return false;
            }
        }
        for &index in inbound {
            self.connections.inbound(index).consumed += 1;
            self.offer_free_slots(index, event);
        }
        for &index in outbound {
            let state = self.connections.outbound(index);
            state.produce(now);
            let due = now.max(self.started_at) + schedule.delay(state.leg.is_in_domain);
            if due > now && self.status == CompletionStatus::Succeeded {
                self.timers.add_unless_last((due, group.number));
            }
        }
        group.steps.advance();
        true
    }

    /// Sends clear-to-sends for the slots of an inbound connection's buffer that have become free.
    #[inline]
    fn offer_free_slots(&mut self, index: u32, Event { transport, ready, .. }: &mut Event<'_>) {
        let (state, window) = (self.connections.inbound(index), transport.schedule.window);
        let end = state.slices.min(state.consumed + window);
        if !self.granularity.is_coarse() {
            while state.cleared < end {
                ready.push(transport.clear_to_send(state.back, state.cleared, self.status));
                state.cleared += 1;
            }
            return;
        }
        // Inside a domain, half of a window is ample to keep a connection busy.
        let least =
            if state.back.is_in_domain && end < state.slices { window.div_ceil(2) } else { 1 };
        if state.cleared + least <= end {
            let role = Role::ClearToSends { count: (end - state.cleared) as u32 };
            let first = transport.clear_to_send(state.back, state.cleared, self.status);
            ready.push(ReadyMessage { role, ..first });
            state.cleared = end;
        }
    }

    /// Posts the slices of a connection that are due and cleared.
    fn post_due_slices(&mut self, index: u32, event: &mut Event<'_>) -> Posted {
        let (state, transport) = (self.connections.outbound(index), event.transport);
        let has_failed = self.status == CompletionStatus::Failed;
        while let Some(since) = state.next_cleared() {
            let due = self.started_at.max(since) + transport.schedule.delay(state.leg.is_in_domain);
            if due > event.now && !has_failed {
                break;
            }
            let mut role = Role::Held { since };
            if self.granularity.is_coarse() && !has_failed && transport.may_be_coarse(state.leg) {
                if state.posted == 0
                    && transport.schedule.has_units(self.granularity)
                    && let Some(messages) = transport.post_units(state.id, since, event.ready)
                {
                    self.unacked += messages;
                    return Posted::WholeConnection;
                }
                role = Role::Slices {
                    since,
                    count: 1,
                    window: 1,
                    is_last: state.posted + 1 == state.slices,
                };
            }
            for message in transport.stripes(state.leg, &state.slicing, state.posted) {
                event.ready.push(state.leg.data(message, self.status, role));
            }
            self.unacked += u64::from(state.leg.stripes);
            state.posted += 1;
        }
        if state.posted == state.produced { Posted::AllProduced } else { Posted::Some }
    }
}

/// Removes what has arrived `early` for the connection `id`. Returns the first slice of each, and their number.
fn take_early(
    early: &mut Vec<(Address, u32)>,
    id: ConnectionId,
) -> impl Iterator<Item = (u64, u32)> {
    early.extract_if(.., move |it| it.0.connection == id).map(|(it, slices)| (it.slice, slices))
}
