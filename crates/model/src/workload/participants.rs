//! The collectives, sends and receives that are under way on one host.
//!
//! Nearly all of a host's events are for these, and for the same one as the event before. So that one is kept
//! in the host's own memory, and the rank that began it hears of it again only when it ends.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::collective::{Completion, NcclProgress, Participant};
use super::{CompletionStatus, Granularity, Launch, Load, Outcome, ReadyMessage};
use crate::ids::TagId;
use crate::units::Time;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[repr(C)]
pub(super) struct Participants {
    /// The first of `other_timers`.
    next_other_timer: Option<Timer>,
    /// The one that had the last event.
    current: Option<Running>,
    /// The others, by their first message ids.
    others: BTreeMap<u64, Box<Running>>,
    other_timers: BTreeSet<Timer>,
    granularity: Granularity,
}

/// Identifies a rank: by its index among its host's memberships, and by the index of its load.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Owner {
    pub member: u32,
    pub load: u32,
}

/// A rank's call of an operation.
pub(super) struct Start<'a> {
    pub owner: Owner,
    pub launch: Launch<'a>,
    /// The index of the launch's plan among those of its load.
    pub plan: u32,
    /// The rank's position in the communicator.
    pub position: usize,
    /// `Failed` if something that the rank waited for has failed.
    pub status: CompletionStatus,
    /// The completions that have arrived already, from ranks that are ahead.
    pub early: Vec<Completion>,
}

/// An operation that has ended on one rank.
pub(super) struct Ended {
    pub member: u32,
    pub first_id: u64,
    pub status: CompletionStatus,
}

/// When a participant next acts by itself. Those of one instant act in this order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Timer {
    pub at: Time,
    pub member: u32,
    pub first_id: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C)]
pub(super) struct Running {
    timer: Time,
    ids: Range<u64>,
    owner: Owner,
    plan: u32,
    tag: TagId,
    participant: Participant,
}

impl Participants {
    /// Sets in what units all operations send from now on.
    pub fn set_granularity(&mut self, granularity: Granularity) {
        self.granularity = granularity;
        self.change_all(|participant| participant.set_granularity(granularity));
    }

    /// Applies a `change` to every participant, which may move its timer.
    pub fn change_all(&mut self, mut change: impl FnMut(&mut Participant)) {
        for running in self.current.iter_mut().chain(self.others.values_mut().map(|it| &mut **it)) {
            change(&mut running.participant);
            running.timer = running.participant.next_timer();
        }
        let timers = self.others.values().map(|running| running.timer());
        self.other_timers = timers.filter(|timer| timer.at != Time::NEVER).collect();
        self.next_other_timer = self.other_timers.first().copied();
    }

    /// Begins an operation. Returns how it has ended, if it has nothing left to wait for.
    pub fn begin(
        &mut self,
        now: Time,
        Start { owner, launch, plan, position, status, early }: Start<'_>,
        ready: &mut Vec<ReadyMessage>,
    ) -> Option<CompletionStatus> {
        let mut participant = Participant::new(position, launch.plan);
        participant.set_granularity(self.granularity);
        participant.begin(now, status, launch, ready);
        for completion in early {
            participant.on_completion(now, completion, launch, ready);
        }
        let outcome = participant.outcome();
        if outcome.is_none() {
            let ids = launch.first_id.0..launch.first_id.0 + launch.plan.ids().max(1);
            let (timer, tag) = (participant.next_timer(), launch.tag);
            self.make_current(Running { timer, ids, owner, plan, tag, participant });
        }
        outcome
    }

    /// Returns when any participant next acts by itself, or [`Time::NEVER`].
    #[inline]
    pub fn next_time(&self) -> Time {
        let of_others = self.next_other_timer.map_or(Time::NEVER, |it| it.at);
        self.current.as_ref().map_or(of_others, |it| it.timer.min(of_others))
    }

    /// Returns the first timer, if it is due by `now`.
    #[inline]
    pub fn due_timer(&self, now: Time) -> Option<Timer> {
        let of_current = self.current.as_ref().filter(|it| it.timer <= now).map(Running::timer);
        match (of_current, self.next_other_timer.filter(|it| it.at <= now)) {
            (Some(current), Some(other)) => Some(current.min(other)),
            (current, other) => current.or(other),
        }
    }

    /// Makes the operation of the message `id` the current one, and returns whether it is under way.
    #[inline]
    pub fn select(&mut self, id: u64) -> bool {
        self.current.as_ref().is_some_and(|it| it.ids.contains(&id)) || self.select_other(id)
    }

    /// Lets the current participant `act`, and returns its operation if that has thereby ended.
    #[inline(always)]
    pub fn act(
        &mut self,
        loads: &[Load],
        act: impl FnOnce(&mut Participant, Launch<'_>),
    ) -> Option<Ended> {
        let running = self.current.as_mut()?;
        let launch = running.launch(loads);
        act(&mut running.participant, launch);
        running.timer = running.participant.next_timer();
        let status = running.participant.outcome()?;
        let ended = Ended { member: running.owner.member, first_id: running.ids.start, status };
        self.current = None;
        Some(ended)
    }

    /// See [`NcclProgress::count_in_ring`].
    #[inline(always)]
    pub fn count_in_ring<const IS_OWN: bool>(
        &mut self,
        now: Time,
        outcome: Outcome,
    ) -> Option<bool> {
        let running = self.current.as_mut()?;
        running.participant.of_nccl_mut()?.count_in_ring::<IS_OWN>(outcome, running.timer <= now)
    }

    /// Returns the one that had the last event, if it takes NCCL's steps.
    #[inline(always)]
    pub fn current_of_nccl(&self) -> Option<&NcclProgress> {
        self.current()?.of_nccl()
    }

    /// Returns the operation that has this first message id, with its participant.
    pub fn under_way<'a>(
        &self,
        first_id: u64,
        loads: &'a [Load],
    ) -> Option<(Launch<'a>, &Participant)> {
        let current = self.current.as_ref().filter(|it| it.ids.start == first_id);
        let running = current.or_else(|| self.others.get(&first_id).map(|it| &**it))?;
        Some((running.launch(loads), &running.participant))
    }

    /// Iterates over the first message id and the tag of each.
    pub fn all(&self) -> impl Iterator<Item = (u64, TagId)> {
        let all = self.current.iter().chain(self.others.values().map(|it| &**it));
        all.map(|it| (it.ids.start, it.tag))
    }

    /// Returns the one that had the last event.
    #[inline]
    pub fn current(&self) -> Option<&Participant> {
        self.current.as_ref().map(|running| &running.participant)
    }

    #[inline(never)]
    fn select_other(&mut self, id: u64) -> bool {
        let nearest = self.others.range(..=id).next_back().filter(|(_, it)| id < it.ids.end);
        let Some((&first_id, _)) = nearest else { return false };
        let running = self.others.remove(&first_id).expect("it has been found");
        self.other_timers.remove(&running.timer());
        self.make_current(*running);
        true
    }

    fn make_current(&mut self, running: Running) {
        if let Some(former) = self.current.replace(running) {
            if former.timer != Time::NEVER {
                self.other_timers.insert(former.timer());
            }
            self.others.insert(former.ids.start, Box::new(former));
        }
        self.next_other_timer = self.other_timers.first().copied();
    }
}

impl Running {
    fn timer(&self) -> Timer {
        Timer { at: self.timer, member: self.owner.member, first_id: self.ids.start }
    }

    #[inline(always)]
    fn launch<'a>(&self, loads: &'a [Load]) -> Launch<'a> {
        loads[self.owner.load as usize].launch_of_plan(self.plan, self.ids.start, self.tag)
    }
}
