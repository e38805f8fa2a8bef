//! Steps of a schedule that send nothing: computing, and matching what arrives with who wants it.
//!
//! Together with flows they express GOAL schedules and htsim's triggers.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::ids::NodeId;
use crate::message::{CompletionStatus, Dependency};
use crate::units::{Duration, Time};

/// What something waits for, each named once.
pub type DependencyList = SmallVec<[Dependency; 2]>;

/// Something that a host does without sending. If what it waited for failed, so does it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Step {
    /// Where.
    pub host: NodeId,
    /// What must happen first.
    pub after: DependencyList,
    /// Its start, counted from the last of `after` or else from the start of the run.
    pub delay: Duration,
    /// What it does then.
    pub action: Action,
}

/// What a [`Step`] does.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Action {
    /// It is done at once.
    Nothing,
    /// It queues for one of the host's processors, and is done when its turn *begins*.
    Occupy {
        /// Which one.
        processor: u32,
        /// How long the turn lasts.
        time: Duration,
    },
    /// It leaves a letter in one of the host's mailboxes, and is done at once.
    Put(MatchKey),
    /// It is done when it has taken the oldest letter that fits. Earlier takers choose first.
    Take(MatchKey),
}

/// What is written on a letter, or what a taker asks for. A taker's `None` fits anything.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MatchKey {
    /// Which mailbox.
    pub mailbox: u32,
    /// Who it is from.
    pub sender: Option<u32>,
    /// What it is about.
    pub tag: Option<u64>,
}

impl MatchKey {
    /// Everything that a taker could ask for and get this letter. Some may be the same.
    pub fn patterns(self) -> [Self; 4] {
        let any_sender = Self { sender: None, ..self };
        [self, Self { tag: None, ..self }, any_sender, Self { tag: None, ..any_sender }]
    }
}

/// What the steps of one host share. Takers are known by their line in its schedule.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct HostResources {
    free_at: FxHashMap<u32, Time>,
    mailboxes: FxHashMap<u32, Mailbox>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Mailbox {
    tokens: VecDeque<(MatchKey, CompletionStatus)>,
    takers: VecDeque<(MatchKey, u32)>,
}

impl HostResources {
    /// Books the next turn on `processor`, and says when it begins.
    pub fn occupy(&mut self, now: Time, processor: u32, time: Duration) -> Time {
        let free_at = self.free_at.entry(processor).or_insert(now);
        let begin = now.max(*free_at);
        *free_at = begin + time;
        begin
    }

    /// Gives the letter to a taker that waits for it, or else keeps it.
    pub fn put(&mut self, token: MatchKey, status: CompletionStatus) -> Option<u32> {
        let Mailbox { tokens, takers } = self.mailboxes.entry(token.mailbox).or_default();
        let Some(first) = takers.iter().position(|(pattern, _)| token.patterns().contains(pattern))
        else {
            tokens.push_back((token, status));
            return None;
        };
        takers.remove(first).map(|(_, taker)| taker)
    }

    /// Takes a letter and tells its status, or else leaves `taker` waiting for one.
    pub fn take(&mut self, pattern: MatchKey, taker: u32) -> Option<CompletionStatus> {
        let Mailbox { tokens, takers } = self.mailboxes.entry(pattern.mailbox).or_default();
        let Some(first) = tokens.iter().position(|(token, _)| token.patterns().contains(&pattern))
        else {
            takers.push_back((pattern, taker));
            return None;
        };
        tokens.remove(first).map(|(_, status)| status)
    }
}
