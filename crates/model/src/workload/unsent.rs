//! The messages that a host has not sent when a run ends early.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use super::collective::{Participant, Remaining};
use super::storage::Writer;
use super::{Launch, Load, Message, Storage};
use crate::ids::TagId;
use crate::message::Waiting;

/// Loads with more messages than this would exhaust the memory if they were all listed at once.
const MAX_LISTED_IN_FULL: u64 = 1 << 22;
/// About how many are listed of such loads, by all hosts together.
const LISTED_OF_MORE: usize = 1 << 18;

/// Lists the first messages of each part of a host's work, and counts the others. That count includes the
/// legs on which relays would pass them on. For a listed message, the recorder adds those.
pub(crate) struct Unsent<'a> {
    pub listed: Vec<(Message, Waiting)>,
    /// How many of each tag are not listed.
    pub unlisted: BTreeMap<TagId, u64>,
    loads: &'a [Load],
    /// Finding this reads all the loads, so a host that has nothing left does without it.
    most_of_a_part: OnceCell<usize>,
    /// How many were listed before the current part.
    before_part: usize,
}

impl<'a> Unsent<'a> {
    /// Begins with these `listed` messages. The limit on further ones depends only on the `loads`,
    /// so it is the same in every placement.
    pub(super) fn new(listed: Vec<(Message, Waiting)>, loads: &'a [Load]) -> Self {
        let (unlisted, before_part) = (BTreeMap::new(), listed.len());
        Self { listed, unlisted, loads, most_of_a_part: OnceCell::new(), before_part }
    }

    /// Returns how many more messages of the current part may be listed.
    fn room(&self) -> usize {
        let most = self.most_of_a_part.get_or_init(|| {
            let planned = self.loads.iter().map(Load::messages).fold(0, u64::saturating_add);
            let members: usize = self.loads.iter().map(|load| load.hosts.len()).sum();
            match planned {
                ..=MAX_LISTED_IN_FULL => usize::MAX,
                _ => LISTED_OF_MORE.div_ceil(members.max(1)),
            }
        });
        most - (self.listed.len() - self.before_part)
    }

    /// Begins a load, or an operation that is under way. One without an unfinished message would
    /// pass for complete, so each has its own limit.
    pub(super) fn begin_part(&mut self) {
        self.before_part = self.listed.len();
    }

    pub(super) fn has_room(&self) -> bool {
        self.room() > 0
    }

    /// Adds `messages` to the current part. They must have one tag, and an exact size hint.
    pub(super) fn add(&mut self, messages: impl IntoIterator<Item = Message>, waiting: Waiting) {
        let (mut messages, room) = (messages.into_iter(), self.room());
        self.listed.extend(messages.by_ref().take(room).map(|message| (message, waiting)));
        let left = messages.size_hint().0 as u64;
        if let Some(next) = messages.next() {
            self.count(next.tag, left);
        }
    }

    /// Adds the remaining messages of a `participant` in a collective to the current part.
    pub(super) fn add_of_launch(&mut self, participant: &Participant, launch: Launch<'_>) {
        let Remaining { listed, unlisted } = participant.remaining(launch, self.room());
        self.count(launch.tag, unlisted);
        self.add(listed, Waiting::ForEarlierStep);
    }

    /// Adds the remaining messages of a `writer` to the current part.
    pub(super) fn add_of_writer(&mut self, writer: &Writer, storage: &Storage, waiting: Waiting) {
        let messages = writer.remaining(storage);
        if storage.sender_for(writer.host) != writer.host {
            self.count(writer.tag, messages.size_hint().0.saturating_sub(self.room()) as u64);
        }
        self.add(messages, waiting);
    }

    /// Counts so many `messages` without listing them.
    pub(super) fn count(&mut self, tag: TagId, messages: u64) {
        if messages > 0 {
            let count = self.unlisted.entry(tag).or_default();
            *count = count.saturating_add(messages);
        }
    }
}
