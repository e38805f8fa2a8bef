//! Steps: the operations of a flow file that send nothing. A step computes, or matches a received
//! message with a posted receive as MPI does.
//!
//! Together with flows, steps can express GOAL schedules and htsim's triggers.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::downtime::Downtime;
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
    /// run if it has none. After a dependency it is a computation, which stops while the host is down.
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
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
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
    /// Each token that nobody has taken, under every pattern that matches it.
    tokens: ByPattern<(MatchKey, CompletionStatus)>,
    /// Each taker that waits, under its pattern.
    takers: ByPattern<u32>,
    /// The number of the next token or taker that has to wait.
    next_number: u64,
}

/// What waits in the mailboxes, by a pattern and then by a number that gives the order of arrival. A
/// match is found without a search through all that waits, which can be millions of receives.
type ByPattern<T> = BTreeMap<(MatchKey, u64), T>;

/// Returns the number and the value of the oldest entry under `pattern`.
fn oldest<T: Copy>(entries: &ByPattern<T>, pattern: MatchKey) -> Option<(u64, T)> {
    let (&(_, number), &value) = entries.range((pattern, 0)..=(pattern, u64::MAX)).next()?;
    Some((number, value))
}

impl HostResources {
    /// Reserves `processor` for `time` outside the host's `downtime`, as early as possible, and returns when the
    /// reservation begins.
    pub fn occupy(
        &mut self,
        now: Time,
        processor: u32,
        time: Duration,
        downtime: &Downtime,
    ) -> Time {
        let free_at = self.free_at.entry(processor).or_insert(now);
        let begin = now.max(*free_at);
        *free_at = downtime.end_of_computation(begin, time);
        begin
    }

    /// Returns the first waiting taker whose pattern matches `token`. If there is none, the token
    /// is stored.
    pub fn put(&mut self, token: MatchKey, status: CompletionStatus) -> Option<u32> {
        let waiting = |pattern| oldest(&self.takers, pattern).map(|(number, _)| (number, pattern));
        if let Some((number, pattern)) = token.patterns().into_iter().filter_map(waiting).min() {
            return self.takers.remove(&(pattern, number));
        }
        let number = self.new_number();
        self.tokens.extend(token.patterns().map(|pattern| ((pattern, number), (token, status))));
        None
    }

    /// Removes the oldest token that matches `pattern`, and returns its status. If there is none,
    /// `taker` is queued to wait for one.
    pub fn take(&mut self, pattern: MatchKey, taker: u32) -> Option<CompletionStatus> {
        let Some((number, (token, status))) = oldest(&self.tokens, pattern) else {
            let number = self.new_number();
            self.takers.insert((pattern, number), taker);
            return None;
        };
        for pattern in token.patterns() {
            self.tokens.remove(&(pattern, number));
        }
        Some(status)
    }

    fn new_number(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const OK: CompletionStatus = CompletionStatus::Succeeded;

    /// A search through all that waits would need 10^12 comparisons for this, and so hours.
    #[test]
    fn a_million_receives_are_matched_with_sends_in_the_reverse_order() {
        let key = |tag: u32| MatchKey { mailbox: 1, sender: Some(0), tag: Some(tag.into()) };
        let (mut host, tags) = (HostResources::default(), 0..1_000_000);
        assert!(tags.clone().all(|tag| host.take(key(tag), tag).is_none()));
        assert!(tags.clone().rev().all(|tag| host.put(key(tag), OK) == Some(tag)));
        assert!(tags.clone().all(|tag| host.put(key(tag), OK).is_none()));
        assert!(tags.rev().all(|tag| host.take(key(tag), tag).is_some()));
        assert!(host.tokens.is_empty() && host.takers.is_empty());
    }

    fn key() -> impl Strategy<Value = MatchKey> {
        (0..2_u32, prop::option::of(0..2_u32), prop::option::of(0..2_u64))
            .prop_map(|(mailbox, sender, tag)| MatchKey { mailbox, sender, tag })
    }

    proptest! {
        #[test]
        fn the_oldest_match_is_chosen(actions in prop::collection::vec((any::<bool>(), key()), 0..200)) {
            let mut host = HostResources::default();
            let (mut tokens, mut takers) = (Vec::<MatchKey>::new(), Vec::new());
            for (number, (is_put, key)) in (0..).zip(actions) {
                if is_put {
                    let first = takers.iter().position(|(it, _)| key.patterns().contains(it));
                    prop_assert_eq!(host.put(key, OK), first.map(|first| takers.remove(first).1));
                    tokens.extend(first.is_none().then_some(key));
                } else {
                    let first = tokens.iter().position(|it| it.patterns().contains(&key));
                    let taken = first.map(|first| tokens.remove(first));
                    prop_assert_eq!(host.take(key, number).is_some(), taken.is_some());
                    takers.extend(taken.is_none().then_some((key, number)));
                }
            }
        }
    }
}
