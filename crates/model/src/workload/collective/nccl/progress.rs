//! How far one rank has come in one of NCCL's operations, and when it may send each slice.
//!
//! Each connection has a buffer at both ends, which holds a *window* of slices. A thread group takes
//! its next step once the slices that it needs have arrived, and its send buffers have room. That frees
//! a place in each receive buffer, for which the rank sends a clear-to-send. The slice that the step
//! produces is handed to the NIC when the step's latency has passed and its own clear-to-send has come.
//! It leaves the send buffer when it is acknowledged.

mod by_channel;
mod dilated;
mod joined;
mod joined_ring;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::connections::{Inbound, Outbound};
use super::dilation::Dilation;
use super::pattern::{ConnectionId, Pattern, Steps};
use super::transport::{Address, Leg, Transport};
use crate::prefetch::{prefetch, prefetch_table};
use crate::units::{Duration, Time};
use crate::workload::collective::{Completion, CompletionKind, Launch, Remaining};
use crate::workload::{CompletionStatus, Granularity, ReadyMessage, Role, SortedQueue};
use by_channel::Numbering;
use dilated::Dilated;
pub(in crate::workload::collective) use joined::Joined;
use joined_ring::JoinedRing;

/// A rank with no more thread groups than this prefetches them all, before it knows which an event is for.
const MAX_PREFETCHED_GROUPS: usize = 4;

#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C)]
pub(crate) struct Progress {
    thread_groups: Vec<ThreadGroup>,
    shared: Shared,
}

/// What the thread groups of a rank have in common.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C)]
struct Shared {
    numbering: Numbering,
    /// When the latency of a slice will have passed, for each thread group.
    timers: SortedQueue<(Time, u32)>,
    /// When the rank's start-up latency has passed.
    started_at: Time,
    /// How many messages have been posted and not acknowledged, in all stages together.
    unacked: u64,
    /// How many thread groups have not finished.
    running: u32,
    /// `Failed` once any message has failed. Everything that this rank has yet to send then fails too,
    /// without any delay.
    status: CompletionStatus,
    granularity: Granularity,
    /// Present while the rank counts in the units of a dilated ring.
    dilated: Option<Dilated>,
    /// Present while one thread group of a ring stands for all.
    joined: Option<JoinedRing>,
    rank: usize,
    /// The slices and clear-to-sends that have arrived before their stages have begun, each with
    /// the number of slices that it stands for.
    early: Vec<(Address, u32)>,
}

/// A thread group with the connections of its stage. Most have at most one in each direction, so all that a
/// step needs lies together in four cache lines.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[repr(C, align(64))]
struct ThreadGroup {
    outbound: SmallVec<[Outbound; 1]>,
    /// The steps that the stage has left.
    steps: Steps,
    /// The index of the stage, or `None` if the group has finished.
    stage: Option<u32>,
    inbound: SmallVec<[Inbound; 1]>,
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
            numbering: Numbering::NONE,
            timers: SortedQueue::default(),
            started_at: Time::NEVER,
            unacked: 0,
            running: 0,
            status: CompletionStatus::Succeeded,
            granularity: Granularity::Slices,
            dilated: None,
            joined: None,
            rank,
            early: Vec::new(),
        };
        Self { thread_groups: Vec::new(), shared }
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
        let event = &mut Event { now, transport: Transport::new(&launch), ready };
        let shared = &mut self.shared;
        shared.status = status;
        shared.numbering = Numbering::of(event.transport.schedule);
        shared.started_at = now + event.transport.schedule.start_latency;
        shared.running = event.transport.pattern().thread_groups();
        if let Granularity::Coarse { dilates_rings: true, .. } = shared.granularity
            && let Some(dilation) = event.transport.schedule.dilation
        {
            shared.dilate(dilation, event);
        }
        shared.join_if_possible(event);
        self.thread_groups.resize_with(shared.running as usize, ThreadGroup::default);
        for (number, group) in (0..).zip(&mut self.thread_groups) {
            shared.enter_stage(group, number, 0, event);
            shared.advance(group, number, event);
        }
    }

    #[inline(always)]
    pub fn on_completion(
        &mut self,
        now: Time,
        completion: Completion,
        launch: Launch<'_>,
        ready: &mut Vec<ReadyMessage>,
    ) {
        let Completion { id, kind, slices, status, is_joined } = completion;
        if is_joined {
            return self.on_joined_completion(now, completion, launch, ready);
        }
        let (transport, shared) = (Transport::new(&launch), &mut self.shared);
        let address @ Address { slice, leg, .. } = transport.address_of(id);
        if kind == CompletionKind::Acked && leg > 0 {
            // Nothing waits for the ACKs of a relay.
            return;
        }
        if slices == 0 {
            return self.on_signal(address, status, &mut Event { now, transport, ready });
        }
        let is_unit = shared.dilated.is_some() && kind != CompletionKind::Cleared;
        let slices = if is_unit { 1 } else { slices };
        let number = thread_group_of(&self.thread_groups, address, kind, &transport);
        let group = &mut self.thread_groups[number as usize];
        let is_own = |leg: Leg| leg.first_id == address.first_id;
        let outbound = |it: &&mut Outbound| leg == 0 && is_own(it.leg);
        let may_go_on = match kind {
            CompletionKind::Received => {
                prefetch(group);
                group
                    .inbound
                    .iter_mut()
                    .find(|it| is_own(it.back))
                    .map(|it| it.receive(slice, slices))
            }
            CompletionKind::Cleared => {
                group.outbound.iter_mut().find(outbound).map(|it| it.clear(slice, slices))
            }
            CompletionKind::Acked => {
                // A stage may end before its last ACKs have come.
                shared.unacked -= u64::from(slices);
                let open = group.outbound.iter_mut().find(outbound);
                Some(open.is_some_and(|it| {
                    it.acknowledge(slice, transport.schedule.window)
                        || (is_unit && it.has_arrived())
                }))
            }
        };
        let Some(may_go_on) = may_go_on else {
            return shared.forward_or_keep(address, completion, &transport, ready);
        };
        shared.status = shared.status.max(status);
        // A slice that falls due in this instant is posted by the first event of its thread group.
        if may_go_on || shared.next_timer() <= now || shared.status == CompletionStatus::Failed {
            shared.advance(group, number, &mut Event { now, transport, ready });
        }
    }

    #[inline(always)]
    pub fn on_timer(&mut self, now: Time, launch: Launch<'_>, ready: &mut Vec<ReadyMessage>) {
        let event = &mut Event { now, transport: Transport::new(&launch), ready };
        while let Some((_, number)) = self.shared.timers.pop_first_if(|&(at, _)| at <= now) {
            if let Some(&(_, next)) = self.shared.timers.first() {
                prefetch(&self.thread_groups[next as usize]);
            }
            self.shared.advance(&mut self.thread_groups[number as usize], number, event);
        }
    }

    #[inline]
    pub fn next_timer(&self) -> Time {
        self.shared.next_timer()
    }

    #[inline]
    pub fn outcome(&self) -> Option<CompletionStatus> {
        (self.shared.running == 0 && self.shared.unacked == 0).then_some(self.shared.status)
    }

    #[inline]
    pub fn timers(&self) -> usize {
        self.shared.timers.len()
    }

    #[inline]
    pub fn prefetch(&self) {
        self.shared.timers.prefetch();
        if self.thread_groups.len() <= MAX_PREFETCHED_GROUPS {
            self.thread_groups.iter().for_each(prefetch);
        }
    }

    #[inline]
    pub fn prefetch_all(&self, bytes: usize) {
        self.shared.timers.prefetch_all(bytes);
        prefetch_table(&self.thread_groups, bytes);
    }

    /// Once `most` messages are listed, this takes time for each connection and not for each slice.
    pub fn remaining(&self, launch: Launch<'_>, most: usize) -> Remaining {
        if self.shared.joined.is_some() {
            let mut separate = self.clone();
            separate.separate_channels();
            return separate.remaining(launch, most);
        }
        let (transport, mut remaining) = (Transport::new(&launch), Remaining::default());
        let pattern = transport.pattern();
        for number in 0..pattern.thread_groups() {
            let (current, opened) = match self.thread_groups.get(number as usize) {
                Some(ThreadGroup { stage: Some(stage), outbound, .. }) => (*stage, &outbound[..]),
                Some(_) => continue,
                None => (0, &[][..]),
            };
            let mut posted = opened.iter().map(|it| it.posted);
            let stages =
                (current..).map_while(|index| pattern.stage(self.shared.rank, number, index));
            for id in stages.flat_map(|stage| stage.outbound) {
                let path = transport.path(id);
                let (leg, slicing) = (path.forwards(0), &path.connection.slicing);
                let slices = posted.next().unwrap_or(0)..path.connection.slices;
                let count = slices.len() as u64 * u64::from(leg.stripes);
                let messages = slices.flat_map(|slice| transport.stripes(leg, slicing, slice));
                let before = remaining.listed.len();
                remaining.listed.extend(messages.take(most - before));
                let unlisted = count - (remaining.listed.len() - before) as u64;
                remaining.unlisted += unlisted * u64::from(path.legs());
            }
        }
        remaining
    }
}

/// Returns the thread group that has the connection of a completion, if that is open.
#[inline(always)]
fn thread_group_of(
    groups: &[ThreadGroup],
    address: Address,
    kind: CompletionKind,
    transport: &Transport<'_>,
) -> u32 {
    let is_inbound = kind == CompletionKind::Received;
    let [usual, otherwise] = transport.pattern().thread_groups_of(address.connection, is_inbound);
    let is_own = |it: &Outbound| it.leg.first_id == address.first_id;
    if usual != otherwise
        && groups[usual as usize].stage.is_none()
        && groups[otherwise as usize].outbound.iter().any(is_own)
    {
        otherwise
    } else {
        usual
    }
}

impl Shared {
    #[inline]
    fn next_timer(&self) -> Time {
        self.timers.first().map_or(Time::NEVER, |&(at, _)| at)
    }

    /// Handles a completion whose connection is not open, because this host is only its relay or has not
    /// reached its stage.
    #[inline(never)]
    fn forward_or_keep(
        &mut self,
        address: Address,
        completion: Completion,
        transport: &Transport<'_>,
        ready: &mut Vec<ReadyMessage>,
    ) {
        if !transport.forward_at(address, completion, ready) {
            self.status = self.status.max(completion.status);
            self.early.push((address, completion.slices));
        }
    }

    /// Opens the connections of the stage with this `index`, and offers the empty buffers of the inbound ones
    /// to their senders. If there is no such stage, the thread group has finished.
    #[inline(never)]
    fn enter_stage(
        &mut self,
        group: &mut ThreadGroup,
        number: u32,
        index: u32,
        event: &mut Event<'_>,
    ) {
        let transport = event.transport;
        let stage = transport.pattern().stage(self.rank, number, index);
        group.stage = stage.is_some().then_some(index);
        group.inbound.clear();
        group.outbound.clear();
        let Some(stage) = stage else { return self.running -= 1 };
        let dilation = self.dilated.map(|it| it.dilation);
        group.steps =
            dilation.map_or(stage.steps, |it| Steps::in_rounds(1, it.units + it.lead, it.lead));
        let path = |id| {
            let mut path = transport.path(id);
            if let Some(Dilation { units, lead, .. }) = dilation {
                path.connection.slices = units;
                // No large unit may reach a rank that has not begun, where a hand-over would not find it.
                path.cleared_at_start = path.cleared_at_start.min(lead);
            }
            path
        };
        for id in stage.inbound {
            let mut inbound = Inbound::open(&path(id));
            for (first, slices) in take_early(&mut self.early, id) {
                inbound.receive(first, slices);
            }
            self.offer_free_slots(&mut inbound, event);
            group.inbound.push(inbound);
        }
        for id in stage.outbound {
            let mut outbound = Outbound::open(&path(id));
            for (first, slices) in take_early(&mut self.early, id) {
                outbound.clear(first, slices);
            }
            group.outbound.push(outbound);
        }
    }

    /// Lets the thread group with this `number` do all that it can.
    fn advance(&mut self, group: &mut ThreadGroup, number: u32, event: &mut Event<'_>) {
        while let Some(stage) = group.stage {
            self.take_steps(group, number, event);
            let mut is_complete = group.steps.next().is_none();
            for outbound in &mut group.outbound {
                match self.post_due_slices(outbound, event) {
                    Posted::Some => is_complete = false,
                    Posted::AllProduced => {
                        is_complete &= self.dilated.is_none() || outbound.has_arrived()
                    }
                    Posted::WholeConnection => is_complete = true,
                }
            }
            if !is_complete {
                return;
            }
            self.enter_stage(group, number, stage + 1, event);
        }
    }

    /// Takes as many steps of a thread group as are possible.
    #[inline(always)]
    fn take_steps(&mut self, group: &mut ThreadGroup, number: u32, event: &mut Event<'_>) {
        let (now, schedule) = (event.now, event.transport.schedule);
        let (inbound, outbound) = (&mut group.inbound[..], &mut group.outbound[..]);
        while let Some(step) = group.steps.next() {
            if step.receives && !inbound.iter().all(Inbound::has_data) {
                if inbound[0].has_arrived_in_units() {
                    group.steps = Steps::default();
                }
                return;
            }
            if step.sends && !outbound.iter().all(|it| it.has_room(schedule.window)) {
                return;
            }
            for state in inbound.iter_mut().filter(|_| step.receives) {
                state.consumed += 1;
                self.offer_free_slots(state, event);
                if self.dilated.is_some() && state.consumed == state.slices && state.back.number > 0
                {
                    self.confirm(state, event);
                }
            }
            for state in outbound.iter_mut().filter(|_| step.sends) {
                let due = now.max(self.started_at) + self.delay(state.leg, state.produced, event);
                state.produce(now);
                if due > now && self.status == CompletionStatus::Succeeded {
                    self.timers.add_unless_last((due, number));
                }
            }
            group.steps.advance();
        }
    }

    /// Returns how long the rank takes from having the data of a `slice` to sending it.
    #[inline(always)]
    fn delay(&self, leg: Leg, slice: u32, event: &Event<'_>) -> Duration {
        match &self.dilated {
            Some(it) if slice >= 2 * it.dilation.lead => it.delays[usize::from(leg.is_in_domain)],
            _ => event.transport.schedule.delay(leg.is_in_domain),
        }
    }

    /// Sends clear-to-sends for the slots of an inbound connection's buffer that have become free.
    #[inline(always)]
    fn offer_free_slots(
        &self,
        state: &mut Inbound,
        Event { transport, ready, .. }: &mut Event<'_>,
    ) {
        let window = transport.schedule.window;
        let end = state.slices.min(state.consumed + window);
        if !self.granularity.is_coarse() {
            let (slices, back) = (state.cleared..end, state.back);
            state.cleared = state.cleared.max(end);
            ready.extend(slices.map(|slice| transport.clear_to_send(back, slice, self.status)));
            return;
        }
        // Inside a domain or a dilated ring, half of a window is ample to keep a connection busy.
        let is_ample = state.back.is_in_domain || self.dilated.is_some();
        let least = if is_ample && end < state.slices { window.div_ceil(2) } else { 1 };
        if state.cleared + least <= end {
            let mut first = transport.clear_to_send(state.back, state.cleared, self.status);
            let count = end - state.cleared;
            first.role = match self.joined {
                Some(_) => Role::JoinedClearToSends { count },
                None => Role::ClearToSends { count },
            };
            ready.push(first);
            state.cleared = end;
        }
    }

    /// Posts the slices of a connection that are due and cleared.
    #[inline(always)]
    fn post_due_slices(&mut self, state: &mut Outbound, event: &mut Event<'_>) -> Posted {
        while let Some(since) = state.next_cleared() {
            if self
                .dilated
                .is_some_and(|it| it.missing_signals > 0 && state.posted >= it.dilation.units / 2)
            {
                break;
            }
            let delay = self.delay(state.leg, state.posted, event);
            if self.started_at.max(since) + delay > event.now
                && self.status == CompletionStatus::Succeeded
            {
                break;
            }
            if self.post(state, since, event) {
                return Posted::WholeConnection;
            }
        }
        if state.posted == state.produced { Posted::AllProduced } else { Posted::Some }
    }

    /// Posts the next slice of a connection, whose data the rank has had `since` then. Returns whether it has
    /// posted all slices at once instead.
    #[inline(never)]
    fn post(
        &mut self,
        state: &mut Outbound,
        since: Time,
        Event { transport, ready, .. }: &mut Event<'_>,
    ) -> bool {
        let mut role = Role::Held { since };
        if self.granularity.is_coarse()
            && self.status == CompletionStatus::Succeeded
            && transport.may_be_coarse(state.leg)
        {
            if state.posted == 0
                && transport.schedule.has_units(self.granularity)
                && let Some(messages) = transport.post_units(state.leg, since, ready)
            {
                self.unacked += messages;
                return true;
            }
            role = Role::Slices {
                since,
                count: 1,
                window: 1,
                is_last: state.posted + 1 == state.slices,
            };
        }
        let is_dilated = self.dilated.is_some_and(|it| state.posted >= it.dilation.lead);
        if self.joined.is_some() {
            let unit = (state.posted, is_dilated);
            ready.push(transport.joined_ring_unit(
                state.leg,
                &state.slicing,
                unit,
                since,
                self.status,
            ));
        } else if is_dilated {
            ready.extend(transport.dilated_stripes(
                state.leg,
                &state.slicing,
                state.posted,
                since,
                self.status,
            ));
        } else {
            let messages = transport.stripes(state.leg, &state.slicing, state.posted);
            ready.extend(messages.map(|message| state.leg.data(message, self.status, role)));
        }
        self.unacked += u64::from(state.leg.stripes);
        state.posted += 1;
        false
    }
}

/// Removes what has arrived `early` for the connection `id`. Returns the first slice of each, and their number.
fn take_early(
    early: &mut Vec<(Address, u32)>,
    id: ConnectionId,
) -> impl Iterator<Item = (u32, u32)> {
    early.extract_if(.., move |it| it.0.connection == id).map(|(it, slices)| (it.slice, slices))
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_thread_group_fills_four_cache_lines() {
        assert_eq!(size_of::<super::ThreadGroup>(), 256);
    }
}
