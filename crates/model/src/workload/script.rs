//! One host's part of the flow files.

use std::ops::Range;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::chains::{Chain, Chains};
use super::step::Resources;
use super::{Action, Cue, Due, Fate, Message, StepId};
use crate::agenda::Agenda;
use crate::ids::NodeId;
use crate::record::Waiting;
use crate::units::{Duration, Time};

/// The hosts that wait for a cue, other than the one where it happens.
pub(crate) type Watchers = SmallVec<[NodeId; 4]>;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Script {
    /// Each is taken when it is sent or done.
    lines: Vec<Option<Line>>,
    lines_left: usize,
    /// The lines' lists, end to end.
    cues: Vec<Cue>,
    watchers: Vec<NodeId>,
    /// The first line that waits for each cue, and the others. An entry goes once its fate is known.
    waiting: FxHashMap<Cue, (u32, Chain)>,
    other_waiters: Chains<u32>,
    starts: Agenda<u32>,
    resources: Resources,
    /// Steps that are done, and the hosts that have yet to be told.
    pub news: Vec<(NodeId, StepId, Fate)>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct Line {
    task: Task,
    /// Its part of [`Script::cues`], which shrinks as fates become known.
    after: Range<u32>,
    delay: Duration,
    /// Its part of [`Script::watchers`].
    watchers: Range<u32>,
    fate: Fate,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) enum Task {
    Send(Message),
    Step(StepId, Action),
}

impl Script {
    /// For so many `lines`, which wait for so many `cues` between them.
    pub fn with_capacity(lines: usize, cues: usize) -> Self {
        Self {
            lines: Vec::with_capacity(lines),
            cues: Vec::with_capacity(cues),
            waiting: FxHashMap::with_capacity_and_hasher(cues, Default::default()),
            ..Self::default()
        }
    }

    pub fn add(&mut self, task: Task, after: &[Cue], delay: Duration, watchers: &[NodeId]) {
        let number = self.lines.len() as u32;
        for &cue in after {
            let join = |(_, others): &mut _| self.other_waiters.add(others, number);
            self.waiting.entry(cue).and_modify(join).or_insert((number, Chain::default()));
        }
        if after.is_empty() {
            self.starts.add(Time::ZERO + delay, number);
        }
        let (after, watchers) =
            (append(&mut self.cues, after), append(&mut self.watchers, watchers));
        self.lines.push(Some(Line { task, after, delay, watchers, fate: Fate::Delivered }));
        self.lines_left += 1;
    }

    pub fn next_start(&self) -> Time {
        self.starts.next_time()
    }

    pub fn has_watchers(&self) -> bool {
        self.lines.iter().flatten().any(|line| !line.watchers.is_empty())
    }

    pub fn is_done(&self) -> bool {
        self.lines_left == 0
    }

    pub fn take_due(&mut self, now: Time, due: &mut Vec<Due>) {
        while let Some(number) = self.starts.take_due(now) {
            if !self.act(now, number) {
                continue;
            }
            let Line { task, watchers, fate, .. } =
                self.lines[number as usize].take().expect("a line ends once");
            self.lines_left -= 1;
            let watchers = Watchers::from_slice(&self.watchers[widen(&watchers)]);
            match task {
                Task::Send(message) => due.push(Due { watchers, ..Due::new(message, fate) }),
                Task::Step(id, _) => {
                    self.news.extend(watchers.into_iter().map(|host| (host, id, fate)));
                    self.learn(now, Cue::Done(id), fate);
                }
            }
        }
    }

    /// Does a line's action, if it has one left. Returns false if the line must wait again.
    fn act(&mut self, now: Time, number: u32) -> bool {
        let line = self.line(number);
        let Task::Step(_, action) = &mut line.task else { return true };
        let fate = line.fate;
        match std::mem::replace(action, Action::Nothing) {
            Action::Nothing => true,
            Action::Occupy { processor, time } => {
                let begin = self.resources.occupy(now, processor, time);
                self.starts.add(begin, number);
                false
            }
            Action::Put(letter) => {
                if let Some(taker) = self.resources.put(letter, fate) {
                    self.hand_over(now, taker, fate);
                }
                true
            }
            Action::Take(wish) => {
                if let Some(fate) = self.resources.take(wish, number) {
                    self.hand_over(now, number, fate);
                }
                false
            }
        }
    }

    fn hand_over(&mut self, now: Time, taker: u32, letter: Fate) {
        let line = self.line(taker);
        line.fate = line.fate.max(letter);
        self.starts.add(now, taker);
    }

    pub fn learn(&mut self, now: Time, cue: Cue, fate: Fate) {
        let Some((first, mut others)) = self.waiting.remove(&cue) else { return };
        self.release(now, first, cue, fate);
        while let Some(number) = self.other_waiters.next(&mut others) {
            self.release(now, number, cue, fate);
        }
    }

    /// Has one line wait no longer for `cue`.
    fn release(&mut self, now: Time, number: u32, cue: Cue, fate: Fate) {
        let line = self.lines[number as usize].as_mut().expect("the line has not ended");
        line.fate = line.fate.max(fate);
        let after = &mut self.cues[widen(&line.after)];
        let position = after.iter().position(|&awaited| awaited == cue);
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
            let waiting = match self.cues[widen(&line.after)].first() {
                None => Waiting::ForItsStart,
                Some(&(Cue::Delivered(id) | Cue::Acked(id))) => Waiting::ForMessage(id),
                Some(Cue::Done(_)) => Waiting::ForEarlierStep,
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
