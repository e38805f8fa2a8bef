//! One host's share of the flow files: a dependency graph of messages to send and steps to take.

use std::ops::Range;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::downtime::Downtime;
use super::list_arena::{ListArena, ListHead};
use super::step::HostResources;
use super::{Action, CompletionStatus, Dependency, Message, ReadyMessage, StepId};
use crate::ids::NodeId;
use crate::message::{Subscribers, Waiting};
use crate::timer_queue::TimerQueue;
use crate::units::{Duration, Time};

/// Tracks what each of one host's flows and steps still waits for, and starts it when it is ready.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct FlowSchedule {
    /// The host's flows and steps. An entry becomes `None` when its message is posted or its step
    /// completes.
    entries: Vec<Option<Entry>>,
    entries_left: usize,
    /// The dependencies of all entries, concatenated to save an allocation for each entry.
    dependencies: Vec<Dependency>,
    subscribers: Vec<NodeId>,
    /// For each unresolved dependency, the first entry that waits for it, and a list of the others
    /// in `other_waiters`.
    waiting: FxHashMap<Dependency, (u32, ListHead)>,
    other_waiters: ListArena<u32>,
    starts: TimerQueue<u32>,
    resources: HostResources,
    /// When the host makes no progress on the time of a step.
    pub downtime: Downtime,
    /// Completed steps, each with a host that has not yet been told of it.
    pub completed_steps: Vec<(NodeId, StepId, CompletionStatus)>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct Entry {
    task: Task,
    /// The range of [`FlowSchedule::dependencies`] that holds this entry's.
    after: Range<u32>,
    /// How many of those have not been resolved.
    unresolved: u32,
    delay: Duration,
    /// The range of [`FlowSchedule::subscribers`] that holds the hosts which wait for this entry.
    subscribers: Range<u32>,
    status: CompletionStatus,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) enum Task {
    Send(Message),
    Step(StepId, Action),
}

impl FlowSchedule {
    /// Creates an empty schedule with room for these numbers of entries and of dependencies in all.
    pub fn with_capacity(entries: usize, dependencies: usize) -> Self {
        Self {
            entries: Vec::with_capacity(entries),
            dependencies: Vec::with_capacity(dependencies),
            waiting: FxHashMap::with_capacity_and_hasher(dependencies, Default::default()),
            ..Self::default()
        }
    }

    pub fn add(
        &mut self,
        task: Task,
        after: &[Dependency],
        delay: Duration,
        subscribers: &[NodeId],
    ) {
        let number = self.entries.len() as u32;
        for &dependency in after {
            let join = |(_, others): &mut _| self.other_waiters.add(others, number);
            self.waiting
                .entry(dependency)
                .and_modify(join)
                .or_insert((number, ListHead::default()));
        }
        if after.is_empty() {
            self.starts.add(Time::ZERO + delay, number);
        }
        let (after, subscribers) =
            (append(&mut self.dependencies, after), append(&mut self.subscribers, subscribers));
        self.entries.push(Some(Entry {
            task,
            unresolved: after.end - after.start,
            after,
            delay,
            subscribers,
            status: CompletionStatus::Succeeded,
        }));
        self.entries_left += 1;
    }

    pub fn next_start(&self) -> Time {
        self.starts.next_time()
    }

    pub fn has_subscribers(&self) -> bool {
        self.entries.iter().flatten().any(|entry| !entry.subscribers.is_empty())
    }

    /// Returns whether any step that has not ended takes time of its own.
    pub fn has_timed_steps(&self) -> bool {
        self.entries.iter().flatten().any(|entry| match entry.task {
            Task::Send(_) => false,
            Task::Step(_, Action::Occupy { time, .. }) if time > Duration::ZERO => true,
            Task::Step(..) => entry.delay > Duration::ZERO,
        })
    }

    pub fn is_done(&self) -> bool {
        self.entries_left == 0
    }

    pub fn take_due(&mut self, now: Time, ready: &mut Vec<ReadyMessage>) {
        while let Some(number) = self.starts.take_due(now) {
            if !self.act(now, number) {
                continue;
            }
            let Entry { task, subscribers, status, .. } =
                self.entries[number as usize].take().expect("the entry ends once");
            self.entries_left -= 1;
            let subscribers = &self.subscribers[widen(&subscribers)];
            match task {
                Task::Send(message) => {
                    let subscribers = Subscribers::from(subscribers);
                    ready.push(ReadyMessage { subscribers, ..ReadyMessage::new(message, status) })
                }
                Task::Step(id, _) => {
                    self.completed_steps.extend(subscribers.iter().map(|&host| (host, id, status)));
                    self.resolve(now, Dependency::Done(id), status);
                }
            }
        }
    }

    /// Performs the action of entry `number`, if it has one left. Returns false if the entry now
    /// has to wait for a processor or a token.
    fn act(&mut self, now: Time, number: u32) -> bool {
        let entry = self.entry(number);
        let Task::Step(_, action) = &mut entry.task else { return true };
        let status = entry.status;
        match std::mem::replace(action, Action::Nothing) {
            Action::Nothing => true,
            Action::Occupy { processor, time } => {
                let begin = self.resources.occupy(now, processor, time, &self.downtime);
                self.starts.add(begin, number);
                false
            }
            Action::Put(token) => {
                if let Some(taker) = self.resources.put(token, status) {
                    self.complete_take(now, taker, status);
                }
                true
            }
            Action::Take(pattern) => {
                if let Some(status) = self.resources.take(pattern, number) {
                    self.complete_take(now, number, status);
                }
                false
            }
        }
    }

    fn complete_take(&mut self, now: Time, taker: u32, status: CompletionStatus) {
        let entry = self.entry(taker);
        entry.status = entry.status.max(status);
        self.starts.add(now, taker);
    }

    pub fn resolve(&mut self, now: Time, dependency: Dependency, status: CompletionStatus) {
        let Some((first, mut others)) = self.waiting.remove(&dependency) else { return };
        self.release(now, first, status);
        while let Some(number) = self.other_waiters.next(&mut others) {
            self.release(now, number, status);
        }
    }

    /// Notes that one of the dependencies of entry `number` has been resolved. If it was the last,
    /// the entry is scheduled to start after its delay.
    fn release(&mut self, now: Time, number: u32, status: CompletionStatus) {
        let entry = self.entries[number as usize].as_mut().expect("the entry has not ended");
        entry.status = entry.status.max(status);
        entry.unresolved -= 1;
        if entry.unresolved == 0 {
            let (end, status) = match entry.task {
                Task::Send(_) => (now + entry.delay, CompletionStatus::Succeeded),
                Task::Step(..) => self.downtime.compute(now, entry.delay),
            };
            entry.status = entry.status.max(status);
            self.starts.add(end, number);
        }
    }

    fn entry(&mut self, number: u32) -> &mut Entry {
        self.entries[number as usize].as_mut().expect("the entry has not ended")
    }

    /// Returns the messages that have not started, each with one of the things that it waits for.
    pub fn remaining(&self) -> impl Iterator<Item = (Message, Waiting)> {
        self.entries.iter().flatten().filter_map(|entry| {
            let Task::Send(message) = entry.task else { return None };
            let mut after = self.dependencies[widen(&entry.after)].iter();
            let waiting = match after.find(|&it| self.waiting.contains_key(it)) {
                None => Waiting::ForItsStart,
                Some(&(Dependency::Delivered(id) | Dependency::Acked(id))) => {
                    Waiting::ForMessage(id)
                }
                Some(Dependency::Done(_)) => Waiting::ForEarlierStep,
            };
            Some((message, waiting))
        })
    }
}

/// Appends `items` to `list`, and returns the range that they occupy.
fn append<T: Copy>(list: &mut Vec<T>, items: &[T]) -> Range<u32> {
    let start = list.len() as u32;
    list.extend_from_slice(items);
    start..list.len() as u32
}

fn widen(range: &Range<u32>) -> Range<usize> {
    range.start as usize..range.end as usize
}
