//! How far one rank has come in one of NCCL's operations, and when it may send each slice.
//!
//! Each connection has a buffer at both ends, which holds a *window* of slices. A thread group takes
//! its next step once the slices that it needs have arrived, and its send buffers have room. That frees
//! a place in each receive buffer, for which the rank sends a clear-to-send. The slice that the step
//! produces is handed to the NIC when the step's latency has passed and its own clear-to-send has come.
//! It leaves the send buffer when it is acknowledged.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use super::pattern::{ConnectionId, Stage};
use super::transport::Transport;
use crate::timer_queue::TimerQueue;
use crate::units::Time;
use crate::workload::collective::{Completion, CompletionKind, Launch};
use crate::workload::{CompletionStatus, Message, ReadyMessage, Role};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(in crate::workload::collective) struct Progress {
    rank: usize,
    /// `Failed` once any message has failed. Everything that this rank has yet to send then fails too,
    /// without any delay.
    status: CompletionStatus,
    /// When the rank's start-up latency has passed.
    started_at: Time,
    /// The thread groups, of which those that have finished are `None`.
    thread_groups: Vec<Option<ThreadGroup>>,
    running: usize,
    /// The connections that are in use. An outbound one is also here if it has been cleared to send
    /// before its stage has begun, and an inbound one if slices have arrived by then.
    inbound: BTreeMap<ConnectionId, Inbound>,
    outbound: BTreeMap<ConnectionId, Outbound>,
    /// When the latency of a slice will have passed, for each thread group.
    timers: TimerQueue<u32>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct ThreadGroup {
    stage_index: u32,
    stage: Stage,
    steps_taken: u64,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Inbound {
    thread_group: Option<u32>,
    received: InOrderCount,
    consumed: u64,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Outbound {
    thread_group: Option<u32>,
    cleared: InOrderCount,
    /// When each slice was produced that has not been posted yet.
    waiting: VecDeque<Time>,
    posted: u64,
    acked: InOrderCount,
}

/// Counts the slices that are complete along with all before them. The messages of a connection may
/// end in any order, because they take different QPs.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct InOrderCount {
    complete: u64,
    /// For each later slice, how many of its messages have ended.
    partial: VecDeque<u16>,
}

impl InOrderCount {
    /// Counts one of the `messages` of `slice`.
    fn add(&mut self, slice: u64, messages: u16) {
        let index = (slice - self.complete) as usize;
        if self.partial.len() <= index {
            self.partial.resize(index + 1, 0);
        }
        self.partial[index] += 1;
        while self.partial.pop_front_if(|ended| *ended == messages).is_some() {
            self.complete += 1;
        }
    }
}

impl Progress {
    pub fn new(rank: usize) -> Self {
        Self {
            rank,
            status: CompletionStatus::Succeeded,
            started_at: Time::NEVER,
            thread_groups: Vec::new(),
            running: 0,
            inbound: BTreeMap::new(),
            outbound: BTreeMap::new(),
            timers: TimerQueue::default(),
        }
    }

    pub fn begin(
        &mut self,
        now: Time,
        status: CompletionStatus,
        launch: Launch<'_>,
        ready: &mut Vec<ReadyMessage>,
    ) {
        let transport = &Transport::new(launch);
        self.status = status;
        self.started_at = now + transport.schedule.start_latency;
        for number in 0..transport.pattern.thread_groups() {
            let thread_group = self.enter_stage(number, 0, transport, ready);
            self.running += usize::from(thread_group.is_some());
            self.thread_groups.push(thread_group);
            self.advance(now, number, transport, ready);
        }
    }

    pub fn on_completion(
        &mut self,
        now: Time,
        completion: Completion,
        launch: Launch<'_>,
        ready: &mut Vec<ReadyMessage>,
    ) {
        let transport = &Transport::new(launch);
        self.status = self.status.max(completion.status);
        let address = transport.address_of(completion.id);
        let (id, path) = (address.connection, transport.path(address.connection));
        let thread_group = match completion.kind {
            CompletionKind::Received => {
                let inbound = self.inbound.entry(id).or_default();
                inbound.received.add(address.slice, path.stripes);
                inbound.thread_group
            }
            CompletionKind::Cleared => {
                let outbound = self.outbound.entry(id).or_default();
                outbound.cleared.add(address.slice - path.cleared_at_start, 1);
                outbound.thread_group
            }
            CompletionKind::Acked => {
                let outbound = self.outbound.get_mut(&id).expect("the slice was posted");
                outbound.acked.add(address.slice, path.stripes);
                let thread_group = outbound.thread_group;
                if outbound.acked.complete == path.connection.slices {
                    self.outbound.remove(&id);
                }
                thread_group
            }
        };
        if let Some(number) = thread_group {
            self.advance(now, number, transport, ready);
        }
    }

    pub fn on_timer(&mut self, now: Time, launch: Launch<'_>, ready: &mut Vec<ReadyMessage>) {
        let transport = &Transport::new(launch);
        while let Some(number) = self.timers.take_due(now) {
            self.advance(now, number, transport, ready);
        }
    }

    pub fn next_timer(&self) -> Time {
        self.timers.next_time()
    }

    pub fn outcome(&self) -> Option<CompletionStatus> {
        (self.running == 0 && self.outbound.is_empty()).then_some(self.status)
    }

    pub fn remaining(&self, launch: Launch<'_>) -> Vec<Message> {
        let transport = &Transport::new(launch);
        let mut messages = Vec::new();
        for number in 0..transport.pattern.thread_groups() {
            let (current, opened) = match self.thread_groups.get(number as usize) {
                Some(Some(group)) => (group.stage_index, &group.stage.outbound[..]),
                Some(None) => continue,
                None => (0, &[][..]),
            };
            let stages =
                (current..).map_while(|index| transport.pattern.stage(self.rank, number, index));
            for id in stages.flat_map(|stage| stage.outbound) {
                let path = transport.path(id);
                let posted = match self.outbound.get(&id) {
                    Some(outbound) => outbound.posted,
                    // A connection is closed when its last slice has been acknowledged, although its
                    // stage may still be receiving.
                    None if opened.contains(&id) => continue,
                    None => 0,
                };
                for slice in posted..path.connection.slices {
                    let stripe =
                        |stripe| transport.data(&path, slice, 0, stripe, self.status).message;
                    messages.extend((0..path.stripes).map(stripe));
                }
            }
        }
        messages
    }

    /// Opens the connections of a stage, and offers the empty buffers of the inbound ones to their
    /// senders. Returns `None` if the thread group `number` has no such stage.
    fn enter_stage(
        &mut self,
        number: u32,
        stage_index: u32,
        transport: &Transport<'_>,
        ready: &mut Vec<ReadyMessage>,
    ) -> Option<ThreadGroup> {
        let stage = transport.pattern.stage(self.rank, number, stage_index)?;
        for &id in &stage.inbound {
            self.inbound.entry(id).or_default().thread_group = Some(number);
            let path = transport.path(id);
            let slices =
                path.cleared_at_start..transport.schedule.window.min(path.connection.slices);
            ready.extend(slices.map(|slice| transport.clear_to_send(&path, slice, self.status)));
        }
        for &id in &stage.outbound {
            self.outbound.entry(id).or_default().thread_group = Some(number);
        }
        Some(ThreadGroup { stage_index, stage, steps_taken: 0 })
    }

    /// Lets the thread group `number` do all that it can at `now`.
    fn advance(
        &mut self,
        now: Time,
        number: u32,
        transport: &Transport<'_>,
        ready: &mut Vec<ReadyMessage>,
    ) {
        let Some(mut group) = self.thread_groups[number as usize].take() else { return };
        loop {
            while group.steps_taken < group.stage.steps
                && self.try_step(now, number, &group, transport, ready)
            {
                group.steps_taken += 1;
            }
            let mut is_complete = group.steps_taken == group.stage.steps;
            for &id in &group.stage.outbound {
                is_complete &= self.post_due_slices(now, id, transport, ready);
            }
            if !is_complete {
                self.thread_groups[number as usize] = Some(group);
                return;
            }
            for id in &group.stage.inbound {
                self.inbound.remove(id);
            }
            match self.enter_stage(number, group.stage_index + 1, transport, ready) {
                Some(next) => group = next,
                None => return self.running -= 1,
            }
        }
    }

    /// Takes the next step of a thread group, and returns whether that was possible.
    fn try_step(
        &mut self,
        now: Time,
        number: u32,
        group: &ThreadGroup,
        transport: &Transport<'_>,
        ready: &mut Vec<ReadyMessage>,
    ) -> bool {
        let (step, window) = (transport.pattern.step(group.steps_taken), transport.schedule.window);
        let inbound = if step.receives { &group.stage.inbound[..] } else { &[] };
        let outbound = if step.sends { &group.stage.outbound[..] } else { &[] };
        let has_data = |it: &Inbound| it.consumed < it.received.complete;
        let has_room =
            |it: &Outbound| it.posted + (it.waiting.len() as u64) < it.acked.complete + window;
        if !inbound.iter().all(|id| has_data(&self.inbound[id]))
            || !outbound.iter().all(|id| has_room(&self.outbound[id]))
        {
            return false;
        }
        for &id in inbound {
            let state = self.inbound.get_mut(&id).expect("the stage opened it");
            let (path, next) = (transport.path(id), state.consumed + window);
            state.consumed += 1;
            if next < path.connection.slices {
                ready.push(transport.clear_to_send(&path, next, self.status));
            }
        }
        for &id in outbound {
            self.outbound.get_mut(&id).expect("the stage opened it").waiting.push_back(now);
            let due = now.max(self.started_at) + transport.path(id).delay;
            if due > now && self.status == CompletionStatus::Succeeded {
                self.timers.add(due, number);
            }
        }
        true
    }

    /// Posts the slices of a connection that are due and cleared, and returns whether none is left waiting.
    fn post_due_slices(
        &mut self,
        now: Time,
        id: ConnectionId,
        transport: &Transport<'_>,
        ready: &mut Vec<ReadyMessage>,
    ) -> bool {
        let Some(state) = self.outbound.get_mut(&id).filter(|it| !it.waiting.is_empty()) else {
            return true;
        };
        let path = transport.path(id);
        let has_failed = self.status == CompletionStatus::Failed;
        let is_due =
            |since: &mut Time| has_failed || self.started_at.max(*since) + path.delay <= now;
        while state.posted < path.cleared_at_start + state.cleared.complete
            && let Some(since) = state.waiting.pop_front_if(is_due)
        {
            for stripe in 0..path.stripes {
                let data = transport.data(&path, state.posted, 0, stripe, self.status);
                ready.push(ReadyMessage { role: Role::Held { since }, ..data });
            }
            state.posted += 1;
        }
        state.waiting.is_empty()
    }
}
