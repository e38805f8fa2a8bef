//! One host's part of the flow files.

use std::ops::Range;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::chains::{Chain, Chains};
use super::step::Resources;
use super::{Action, CompletionStatus, Dependency, Message, ReadyMessage, StepId};
use crate::ids::NodeId;
use crate::message::{Subscribers, Waiting};
use crate::timer_queue::TimerQueue;
use crate::units::{Duration, Time};

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct FlowSchedule {
    /// Each is taken when it is sent or done.
    lines: Vec<Option<Line>>,
    lines_left: usize,
    /// The lines' lists, end to end.
    dependencies: Vec<Dependency>,
    subscribers: Vec<NodeId>,
    /// The first line that waits for each dependency, and the others. An entry goes once its status is known.
    waiting: FxHashMap<Dependency, (u32, Chain)>,
    other_waiters: Chains<u32>,
    starts: TimerQueue<u32>,
    resources: Resources,
    /// Steps that are done, and the hosts that have yet to be told.
    pub news: Vec<(NodeId, StepId, CompletionStatus)>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct Line {
    task: Task,
    /// Its part of [`FlowSchedule::dependencies`], which shrinks as statuses become known.
    after: Range<u32>,
    delay: Duration,
    /// Its part of [`FlowSchedule::subscribers`].
    subscribers: Range<u32>,
    status: CompletionStatus,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) enum Task {
    Send(Message),
    Step(StepId, Action),
}

impl FlowSchedule {
    /// For so many `lines`, which wait for so many `dependencies` between them.
    pub fn with_capacity(lines: usize, dependencies: usize) -> Self {
        Self {
            lines: Vec::with_capacity(lines),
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
        let number = self.lines.len() as u32;
        for &dependency in after {
            let join = |(_, others): &mut _| self.other_waiters.add(others, number);
            self.waiting.entry(dependency).and_modify(join).or_insert((number, Chain::default()));
        }
        if after.is_empty() {
            self.starts.add(Time::ZERO + delay, number);
        }
        let (after, subscribers) =
            (append(&mut self.dependencies, after), append(&mut self.subscribers, subscribers));
        self.lines.push(Some(Line {
            task,
            after,
            delay,
            subscribers,
            status: CompletionStatus::Succeeded,
        }));
        self.lines_left += 1;
    }

    pub fn next_start(&self) -> Time {
        self.starts.next_time()
    }

    pub fn has_subscribers(&self) -> bool {
        self.lines.iter().flatten().any(|line| !line.subscribers.is_empty())
    }

    pub fn is_done(&self) -> bool {
        self.lines_left == 0
    }

    pub fn take_due(&mut self, now: Time, due: &mut Vec<ReadyMessage>) {
        while let Some(number) = self.starts.take_due(now) {
            if !self.act(now, number) {
                continue;
            }
            let Line { task, subscribers, status, .. } =
                self.lines[number as usize].take().expect("a line ends once");
            self.lines_left -= 1;
            let subscribers = Subscribers::from_slice(&self.subscribers[widen(&subscribers)]);
            match task {
                Task::Send(message) => {
                    due.push(ReadyMessage { subscribers, ..ReadyMessage::new(message, status) })
                }
                Task::Step(id, _) => {
                    self.news.extend(subscribers.into_iter().map(|host| (host, id, status)));
                    self.learn(now, Dependency::Done(id), status);
                }
            }
        }
    }

    /// Does a line's action, if it has one left. Returns false if the line must wait again.
    fn act(&mut self, now: Time, number: u32) -> bool {
        let line = self.line(number);
        let Task::Step(_, action) = &mut line.task else { return true };
        let status = line.status;
        match std::mem::replace(action, Action::Nothing) {
            Action::Nothing => true,
            Action::Occupy { processor, time } => {
                let begin = self.resources.occupy(now, processor, time);
                self.starts.add(begin, number);
                false
            }
            Action::Put(letter) => {
                if let Some(taker) = self.resources.put(letter, status) {
                    self.hand_over(now, taker, status);
                }
                true
            }
            Action::Take(wish) => {
                if let Some(status) = self.resources.take(wish, number) {
                    self.hand_over(now, number, status);
                }
                false
            }
        }
    }

    fn hand_over(&mut self, now: Time, taker: u32, letter: CompletionStatus) {
        let line = self.line(taker);
        line.status = line.status.max(letter);
        self.starts.add(now, taker);
    }

    pub fn learn(&mut self, now: Time, dependency: Dependency, status: CompletionStatus) {
        let Some((first, mut others)) = self.waiting.remove(&dependency) else { return };
        self.release(now, first, dependency, status);
        while let Some(number) = self.other_waiters.next(&mut others) {
            self.release(now, number, dependency, status);
        }
    }

    /// Has one line wait no longer for `dependency`.
    fn release(
        &mut self,
        now: Time,
        number: u32,
        dependency: Dependency,
        status: CompletionStatus,
    ) {
        let line = self.lines[number as usize].as_mut().expect("the line has not ended");
        line.status = line.status.max(status);
        let after = &mut self.dependencies[widen(&line.after)];
        let position = after.iter().position(|&awaited| awaited == dependency);
        after.swap(position.expect("the line waits for it"), after.len() - 1);
        line.after.end -= 1;
        if line.after.is_empty() {
            self.starts.add(now + line.delay, number);
        }
    }

    fn line(&mut self, number: u32) -> &mut Line {
        self.lines[number as usize].as_mut().expect("the line has not ended")
    }

    /// The messages that have not started, each with one thing that it waits for.
    pub fn remaining(&self) -> impl Iterator<Item = (Message, Waiting)> {
        self.lines.iter().flatten().filter_map(|line| {
            let Task::Send(message) = line.task else { return None };
            let waiting = match self.dependencies[widen(&line.after)].first() {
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

/// Says where in the `list` the `items` went.
fn append<T: Copy>(list: &mut Vec<T>, items: &[T]) -> Range<u32> {
    let start = list.len() as u32;
    list.extend_from_slice(items);
    start..list.len() as u32
}

fn widen(range: &Range<u32>) -> Range<usize> {
    range.start as usize..range.end as usize
}
