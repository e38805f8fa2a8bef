//! Steps: the operations of a flow file that send nothing. A step computes, or matches a received
//! message with a posted receive as MPI does.
//!
//! Together with flows, steps can express GOAL schedules and htsim's triggers.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::ids::NodeId;
use crate::message::{CompletionStatus, Dependency};
use crate::units::{Duration, Time};

/// The dependencies of one flow or step, without duplicates.
pub type DependencyList = SmallVec<[Dependency; 2]>;

/// An operation that a host performs without sending anything. It fails if any of its dependencies
/// fails.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Step {
    /// The host that performs the step.
    pub host: NodeId,
    /// The dependencies that must be resolved first.
    pub after: DependencyList,
    /// The delay before the step starts, counted from its last dependency, or from the start of the
    /// run if it has none.
    pub delay: Duration,
    /// What the step does when it starts.
    pub action: Action,
}

/// What a [`Step`] does.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Action {
    /// Completes immediately.
    Nothing,
    /// Queues for one of the host's processors, and completes when its turn on the processor
    /// *begins*.
    Occupy {
        /// The processor, among those of the host.
        processor: u32,
        /// How long the processor is then busy.
        time: Duration,
    },
    /// Puts a token with this key in one of the host's mailboxes, and completes immediately.
    Put(MatchKey),
    /// Completes when it has taken the oldest token that matches this key. Steps that have waited
    /// longer choose first.
    Take(MatchKey),
}

/// The key of a token, or the pattern that a [`Action::Take`] asks for. As in MPI's tag matching, a
/// field of a pattern can be a wildcard, which is `None`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MatchKey {
    /// The mailbox, among those of the host.
    pub mailbox: u32,
    /// The rank that the token comes from.
    pub sender: Option<u32>,
    /// The token's tag.
    pub tag: Option<u64>,
}

impl MatchKey {
    /// Returns every pattern that matches a token with this key. Some of the four may be equal.
    pub fn patterns(self) -> [Self; 4] {
        let any_sender = Self { sender: None, ..self };
        [self, Self { tag: None, ..self }, any_sender, Self { tag: None, ..any_sender }]
    }
}

/// The processors and mailboxes that one host's steps share. A step that waits for a token (a
/// taker) is identified by its entry's index in the host's schedule.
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
    /// Reserves `processor` for `time`, as early as possible, and returns when the reservation
    /// begins.
    pub fn occupy(&mut self, now: Time, processor: u32, time: Duration) -> Time {
        let free_at = self.free_at.entry(processor).or_insert(now);
        let begin = now.max(*free_at);
        *free_at = begin + time;
        begin
    }

    /// Returns the first waiting taker whose pattern matches `token`. If there is none, the token
    /// is stored.
    pub fn put(&mut self, token: MatchKey, status: CompletionStatus) -> Option<u32> {
        let Mailbox { tokens, takers } = self.mailboxes.entry(token.mailbox).or_default();
        let Some(first) = takers.iter().position(|(pattern, _)| token.patterns().contains(pattern))
        else {
            tokens.push_back((token, status));
            return None;
        };
        takers.remove(first).map(|(_, taker)| taker)
    }

    /// Removes the oldest token that matches `pattern`, and returns its status. If there is none,
    /// `taker` is queued to wait for one.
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
