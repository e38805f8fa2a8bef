//! A rank of an all-to-all that sends [joined units](super::super::joined).
//!
//! Each round is then one message and at most one clear-to-send, so the rank needs no thread groups. It gets them, and goes
//! on as any other [`Progress`], once it must tell channels apart: after a hand-over or a failure, or if a peer does.

use serde::{Deserialize, Serialize};

use super::{Event, Progress, ThreadGroup};
use crate::units::Time;
use crate::workload::collective::nccl::pattern::{ConnectionId, Pattern};
use crate::workload::collective::nccl::transport::Transport;
use crate::workload::collective::{Completion, CompletionKind, Launch, Remaining};
use crate::workload::{CompletionStatus, Granularity, Outcome, ReadyMessage, SortedQueue};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(in crate::workload::collective) struct Joined {
    rank: usize,
    granularity: Granularity,
    started_at: Time,
    /// For each of the rounds that run at once, the one that it sends in now, and the one that it receives in.
    sends: Vec<Sending>,
    receives: Vec<u32>,
    /// When the latency of each of the `sends` will have passed.
    timers: SortedQueue<(Time, u32)>,
    /// How many of the `sends` and `receives` have rounds left.
    running: u32,
    unacked: u64,
    /// The units and the clear-to-sends that have arrived and have not been used, each with its round.
    unused: Vec<(u32, Completion)>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Sending {
    round: u32,
    since: Time,
    is_due: bool,
}

impl Progress {
    /// Returns whether a rank that begins with this `status` sends joined units.
    pub fn can_join(&self, status: CompletionStatus, launch: Launch<'_>) -> bool {
        launch.is_joined_in(self.shared.granularity) && status == CompletionStatus::Succeeded
    }

    /// Does what [`Self::begin`] does, and returns the state that takes the place of this one.
    pub(in crate::workload::collective) fn begin_joined(
        &self,
        now: Time,
        launch: Launch<'_>,
        ready: &mut Vec<ReadyMessage>,
    ) -> Joined {
        let event = &mut Event { now, transport: Transport::new(&launch), ready };
        let at_once = event.transport.schedule.concurrent_rounds;
        let mut joined = Joined {
            rank: self.shared.rank,
            granularity: self.shared.granularity,
            started_at: now + event.transport.schedule.start_latency,
            sends: vec![Sending { round: 0, since: now, is_due: false }; at_once as usize],
            receives: vec![0; at_once as usize],
            timers: SortedQueue::default(),
            running: 2 * at_once,
            unacked: 0,
            unused: Vec::new(),
        };
        for round in 0..at_once {
            joined.begin_to_send(round, event);
            joined.begin_to_receive(round, event);
        }
        joined
    }

    /// Handles a joined `completion` as those of all its channels.
    #[inline(never)]
    pub(super) fn on_joined_completion(
        &mut self,
        now: Time,
        completion: Completion,
        launch: Launch<'_>,
        ready: &mut Vec<ReadyMessage>,
    ) {
        if self.shared.joined.is_some() {
            return self.on_completion_of_joined_ring(now, completion, launch, ready);
        }
        let Completion { id, kind, slices, status, is_joined } = completion;
        if launch.forward(completion, ready) {
            return;
        }
        let id = if kind == CompletionKind::Cleared { id.clear_to_send() } else { id };
        for part in
            launch.separate(Outcome { slices, is_joined, ..Outcome::of(id, status) }, Time::NEVER)
        {
            let id = part.message.id.cleared_message().unwrap_or(part.message.id);
            let part = Completion { id, slices: part.slices(), is_joined: false, ..completion };
            self.on_completion(now, part, launch, ready);
        }
    }
}

impl Joined {
    pub fn set_granularity(&mut self, granularity: Granularity) {
        self.granularity = granularity;
    }

    pub fn next_timer(&self) -> Time {
        self.timers.first().map_or(Time::NEVER, |&(at, _)| at)
    }

    pub fn outcome(&self) -> Option<CompletionStatus> {
        (self.running == 0 && self.unacked == 0).then_some(CompletionStatus::Succeeded)
    }

    pub fn remaining(&self, launch: Launch<'_>, most: usize) -> Remaining {
        self.with_thread_groups(self.started_at, launch).remaining(launch, most)
    }

    /// Handles a `completion`, or else the timers that are due. Returns the state that takes the place of this one, if the
    /// rank must tell its channels apart from now on.
    #[inline(never)]
    pub fn on_event(
        &mut self,
        now: Time,
        completion: Option<Completion>,
        launch: Launch<'_>,
        ready: &mut Vec<ReadyMessage>,
    ) -> Option<Progress> {
        if completion.is_some_and(|it| launch.forward(it, ready)) {
            return None;
        }
        let is_usual = |it: Completion| it.is_joined && it.status == CompletionStatus::Succeeded;
        if !self.granularity.is_coarse() || !completion.is_none_or(is_usual) {
            return Some(self.separate(now, completion, launch, ready));
        }
        let event = &mut Event { now, transport: Transport::new(&launch), ready };
        if let Some(completion) = completion {
            self.on_completion(completion, event);
        }
        while let Some((_, slot)) = self.timers.pop_first_if(|&(at, _)| at <= now) {
            self.sends[slot as usize].is_due = true;
            self.send_if_ready(slot as usize, event);
        }
        None
    }

    fn on_completion(&mut self, completion: Completion, event: &mut Event<'_>) {
        if completion.kind == CompletionKind::Acked {
            return self.unacked -= u64::from(completion.slices);
        }
        let number = event.transport.address_of(completion.id).connection.number;
        let round = number / u32::from(event.transport.schedule.channels);
        let slot = self.slot_of(round);
        if completion.kind == CompletionKind::Received && self.receives[slot] == round {
            return self.begin_to_receive(round + self.receives.len() as u32, event);
        }
        self.unused.push((round, completion));
        self.send_if_ready(slot, event);
    }

    fn slot_of(&self, round: u32) -> usize {
        round as usize % self.sends.len()
    }

    /// Returns whether a completion of this `kind` has come for a `round`, and forgets it.
    fn use_up(&mut self, round: u32, kind: CompletionKind) -> bool {
        let index = self.unused.iter().position(|it| (it.0, it.1.kind) == (round, kind));
        index.map(|it| self.unused.remove(it)).is_some()
    }

    /// Returns the connection on channel 0 on which the rank sends or receives in a `round`, if there is that round.
    fn connection(&self, round: u32, is_inbound: bool, event: &Event<'_>) -> Option<ConnectionId> {
        let channels = u32::from(event.transport.schedule.channels);
        let group = 2 * self.slot_of(round) as u32 * channels + u32::from(is_inbound);
        let index = round / self.sends.len() as u32;
        let stage = event.transport.pattern().stage(self.rank, group, index)?;
        stage.inbound.first().or(stage.outbound.first()).copied()
    }

    fn begin_to_receive(&mut self, mut round: u32, event: &mut Event<'_>) {
        let slot = self.slot_of(round);
        while self.use_up(round, CompletionKind::Received) {
            round += self.receives.len() as u32;
        }
        self.receives[slot] = round;
        let Some(id) = self.connection(round, true, event) else { return self.running -= 1 };
        let (transport, path) = (event.transport, event.transport.path(id));
        if path.cleared_at_start == 0 {
            let status = CompletionStatus::Succeeded;
            let (leg, window) = (path.backwards(path.legs() - 1), transport.schedule.window);
            event.ready.push(transport.joined_clear_to_send(leg, (0, window), status));
        }
    }

    fn begin_to_send(&mut self, round: u32, event: &mut Event<'_>) {
        let slot = self.slot_of(round);
        self.sends[slot] = Sending { round, since: event.now, is_due: false };
        let Some(id) = self.connection(round, false, event) else { return self.running -= 1 };
        let is_in_domain = event.transport.path(id).forwards(0).is_in_domain;
        let due = event.now.max(self.started_at) + event.transport.schedule.delay(is_in_domain);
        self.timers.add((due, slot as u32));
    }

    fn send_if_ready(&mut self, slot: usize, event: &mut Event<'_>) {
        let Sending { round, since, is_due: true } = self.sends[slot] else { return };
        let transport = event.transport;
        let number = round * u32::from(transport.schedule.channels);
        let path = transport.path(ConnectionId::new(self.rank, number));
        if path.cleared_at_start > 0 || self.use_up(round, CompletionKind::Cleared) {
            let unit = transport.joined_unit(&path, 0, since, CompletionStatus::Succeeded);
            self.unacked += u64::from(unit.slices());
            event.ready.push(unit);
            self.begin_to_send(round + self.sends.len() as u32, event);
        }
    }

    /// Returns the same rank with thread groups, which have opened the connections of their rounds and have taken no step.
    fn with_thread_groups(&self, now: Time, launch: Launch<'_>) -> Progress {
        // The clear-to-sends of these connections have been sent.
        let event = &mut Event { now, transport: Transport::new(&launch), ready: &mut Vec::new() };
        let mut progress = Progress::new(self.rank);
        let shared = &mut progress.shared;
        (shared.granularity, shared.started_at) = (self.granularity, self.started_at);
        (shared.unacked, shared.running) =
            (self.unacked, event.transport.pattern().thread_groups());
        progress.thread_groups.resize_with(shared.running as usize, ThreadGroup::default);
        for (number, group) in (0..).zip(&mut progress.thread_groups) {
            let slot = number as usize / 2 / usize::from(event.transport.schedule.channels);
            let round = if number % 2 == 1 { self.receives[slot] } else { self.sends[slot].round };
            shared.enter_stage(group, number, round / self.sends.len() as u32, event);
        }
        progress
    }

    #[cold]
    fn separate(
        &self,
        now: Time,
        completion: Option<Completion>,
        launch: Launch<'_>,
        ready: &mut Vec<ReadyMessage>,
    ) -> Progress {
        let mut progress = self.with_thread_groups(now, launch);
        if let Some(Completion { status, .. }) = completion {
            progress.shared.status = status;
        }
        let event = &mut Event { now, transport: Transport::new(&launch), ready };
        for (number, group) in (0..).zip(&mut progress.thread_groups) {
            progress.shared.advance(group, number, event);
        }
        for completion in self.unused.iter().map(|it| it.1).chain(completion) {
            progress.on_completion(now, completion, launch, ready);
        }
        progress
    }
}
