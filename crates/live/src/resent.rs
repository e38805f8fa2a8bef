//! Gives each message of the scenario's load one row, however many processes of its sender had it.
//!
//! A restarted NIC posts its unfinished messages again, on new queue pairs. The receiver may have
//! delivered one of them from an earlier queue pair, and then only acknowledges the copy. The row of
//! such a message names the place at which it was delivered, and the time at which it was first due.

use std::collections::{BTreeMap, BTreeSet};

use fabric_model::ids::{MessageId, NodeId, QpId};
use fabric_model::record::{Event, Posting, Record};
use fabric_model::units::Time;

use crate::event_log::Entry;

/// A message's sender, its queue pair, and its sequence number there.
type Place = (NodeId, QpId, u64);

#[derive(Default)]
pub(crate) struct Resent {
    /// The hosts that have resumed their load.
    hosts: BTreeSet<NodeId>,
    /// When each message that they posted again was first due.
    starts: BTreeMap<MessageId, Time>,
}

impl Resent {
    pub fn add_event_log(&mut self, node: NodeId, entries: &[Entry]) {
        for entry in entries {
            let Entry::Resumed { starts, .. } = entry else { continue };
            self.hosts.insert(node);
            for &(id, start) in starts {
                self.starts.entry(id).or_insert(start);
            }
        }
    }

    /// Merges what the processes of each restarted host say of its messages. `records` must have
    /// each node's in the order in which they were written, and none about clients' messages.
    pub fn merge(&self, records: &mut Vec<Record>) {
        // A clear-to-send is in an event log only for the sake of a restart.
        records.retain(|record| match record.event {
            Event::Ended { message, .. } => !message.id.is_clear_to_send(),
            Event::Delivered { id, .. } | Event::BackedOff { id, .. } => !id.is_clear_to_send(),
            _ => true,
        });
        self.drop_repeats(records);
        self.move_to_deliveries(records);
        self.close_gaps(records);
    }

    /// Keeps the last word on each message and operation, since `down` ends those that are under
    /// way as unfinished. Of what is recorded when a message is posted, it keeps the first.
    fn drop_repeats(&self, records: &mut Vec<Record>) {
        let (mut messages, mut operations) = (BTreeSet::new(), BTreeSet::new());
        records.reverse();
        records.retain(|record| match &record.event {
            _ if !self.hosts.contains(&record.node) => true,
            Event::Ended { message, .. } => messages.insert(message.id),
            Event::OperationEnded(operation) => operations.insert(operation.key()),
            _ => true,
        });
        records.reverse();
        let (mut held, mut cleared) = (BTreeSet::new(), BTreeSet::new());
        records.retain(|record| match record.event {
            _ if !self.hosts.contains(&record.node) => true,
            Event::Held { id, .. } => held.insert(id),
            Event::Cleared { first, .. } => cleared.insert(first),
            _ => true,
        });
    }

    fn move_to_deliveries(&self, records: &mut [Record]) {
        let mut deliveries = BTreeMap::new();
        for record in records.iter() {
            if let Event::Delivered { id, src, qp, sequence } = record.event
                && self.hosts.contains(&src)
            {
                deliveries.entry(id).or_insert(Posting { start: record.at, qp, sequence });
            }
        }
        for record in records {
            let Event::Ended { message, posting, .. } = &mut record.event else { continue };
            let delivery = deliveries.get(&message.id).copied();
            if let Some(place) = delivery.or(*posting) {
                let first_due = self.starts.get(&message.id).copied();
                let others = posting.map(|it| it.start).into_iter().chain(first_due);
                *posting = Some(Posting { start: others.fold(place.start, Time::min), ..place });
            }
        }
    }

    /// A copy that was not delivered leaves a gap in its queue pair's numbers, so these are counted
    /// afresh. A sender that has lost its rows can only estimate when a message was first due, so
    /// none is said to start later than the next on its queue pair.
    fn close_gaps(&self, records: &mut [Record]) {
        let mut places: BTreeMap<Place, (u64, Time)> = BTreeMap::new();
        for (place, start) in records.iter().filter_map(place_and_start) {
            if self.hosts.contains(&place.0) {
                let (_, earliest) = places.entry(place).or_insert((0, start));
                *earliest = start.min(*earliest);
            }
        }
        let mut in_order = Vec::from_iter(places.iter_mut());
        for qp in in_order.chunk_by_mut(|(a, _), (b, _)| (a.0, a.1) == (b.0, b.1)) {
            let mut next_start = Time::NEVER;
            for (index, (_, (sequence, start))) in qp.iter_mut().enumerate().rev() {
                next_start = next_start.min(*start);
                (*sequence, *start) = (index as u64, next_start);
            }
        }
        for record in records {
            let found = place_and_start(record).and_then(|(place, _)| places.get(&place));
            match (&mut record.event, found) {
                (Event::Delivered { sequence, .. }, Some(&(new, _))) => *sequence = new,
                (Event::Ended { posting: Some(posting), .. }, Some(&(sequence, start))) => {
                    *posting = Posting { start, sequence, ..*posting };
                }
                _ => {}
            }
        }
    }
}

/// The place of the message that `record` is about, and a time by which it had started.
fn place_and_start(record: &Record) -> Option<(Place, Time)> {
    match record.event {
        Event::Delivered { src, qp, sequence, .. } => Some(((src, qp, sequence), record.at)),
        Event::Ended { posting: Some(Posting { start, qp, sequence }), .. } => {
            Some(((record.node, qp, sequence), start))
        }
        _ => None,
    }
}
