//! Keeps a machine's own record from counting a delivery that only this machine may know of.
//!
//! If the machine is replaced, its successor delivers such a message of the load, since it cannot know better.
//! So a delivery counts only once its outcome has reached another machine. No node waits to hear that, because
//! the clocks show it. Outcomes travel ahead of clocks, and a load runs only while its host has a way to a keeper
//! on another machine. So that keeper has all that is older than the skew between their clocks.

use std::collections::BTreeSet;

use fabric_model::ids::MessageId;
use fabric_model::record::{Ending, Event, Record, Waiting};
use fabric_model::units::{Duration, Time};

use crate::event_log::Entry;

/// The messages whose deliveries may not have left this machine.
#[derive(Default)]
pub(crate) struct Tentative(BTreeSet<MessageId>);

impl Tentative {
    /// Takes in a host's own `entries`. Its last process has reported the time `last_reported`.
    pub fn add_event_log(&mut self, entries: &[Entry], last_reported: Time, skew: Duration) {
        let mut lives =
            entries.chunk_by(|_, next| !matches!(next, Entry::Started { .. })).peekable();
        let mut relayed_until = Time::ZERO;
        while let Some(life) = lives.next() {
            let is_shut_down =
                life.iter().any(|it| is(it, |it| matches!(it, Event::NodeTotals { .. })));
            let last_entry_at = life.iter().map(Entry::at).max().unwrap_or_default();
            let is_reported = lives.peek().is_none() && !is_shut_down;
            let end = if is_reported { last_entry_at.max(last_reported) } else { last_entry_at };
            // A load that is taken up again has first passed on all its earlier outcomes.
            let is_running = |it: &&Entry| {
                matches!(it, Entry::Resumed { .. })
                    || is(it, |it| matches!(it, Event::Delivered { .. }))
            };
            if life.iter().find(is_running).is_some_and(|first| first.at() + skew < end) {
                relayed_until = relayed_until.max(end - skew);
            }
        }
        self.0.extend(entries.iter().filter_map(|entry| match *entry {
            Entry::Record(Record { at, event: Event::Delivered { id, .. }, .. }) => {
                (at >= relayed_until).then_some(id)
            }
            _ => None,
        }));
    }

    /// Leaves those messages unfinished.
    pub fn withhold(&self, records: &mut Vec<Record>) {
        records.retain_mut(|record| match &mut record.event {
            Event::Delivered { id, .. } => !self.0.contains(id),
            Event::Ended { message, ending: ending @ Ending::Acked, .. }
                if self.0.contains(&message.id) =>
            {
                *ending = Ending::Unfinished(Waiting::ForAck);
                true
            }
            _ => true,
        });
    }
}

fn is(entry: &Entry, has_kind: impl Fn(&Event) -> bool) -> bool {
    matches!(entry, Entry::Record(record) if has_kind(&record.event))
}
