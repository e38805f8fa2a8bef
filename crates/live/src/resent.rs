//! Gives each message of the scenario's load one row, however many processes of its sender had it.
//!
//! A restarted NIC posts its unfinished messages again, on new queue pairs. The receiver may have
//! delivered one of them from an earlier queue pair, and then only acknowledges the copy. The row of
//! such a message names the place at which it was delivered, and the time at which it was first due.

use std::collections::{BTreeMap, BTreeSet};

use fabric_model::ids::{NodeId, QpId};
use fabric_model::record::{Event, Posting, Record};
use fabric_model::units::Time;

use crate::event_log::{Entry, OutcomeKey, outcome_key};

/// A message's sender, its queue pair, and its sequence number there.
type Place = (NodeId, QpId, u64);

#[derive(Default)]
pub(crate) struct Resent {
    /// The hosts that have resumed their load, or that may have.
    hosts: BTreeSet<NodeId>,
    /// The outcomes that nodes have had from their neighbours.
    copies: BTreeMap<OutcomeKey, Record>,
}

impl Resent {
    /// Takes what its neighbours have sent out of a node's `entries`, which leaves what the node itself saw.
    pub fn take_copies(&mut self, entries: &mut Vec<Entry>) {
        for entry in entries.extract_if(.., |it| matches!(it, Entry::Copy(_))) {
            if let Entry::Copy(record) = entry {
                self.copies.extend(outcome_key(&record).map(|key| (key, record)));
            }
        }
    }

    pub fn add_event_log(&mut self, node: NodeId, entries: &[Entry]) {
        if entries.iter().any(|entry| matches!(entry, Entry::Resumed { .. })) {
            self.hosts.insert(node);
        }
    }

    /// Adds the copies that `records` lack, which stand in for the rows of lost disks and of other machines.
    pub fn add_copies(&mut self, records: &mut Vec<Record>) {
        records.iter().filter_map(outcome_key).for_each(|key| _ = self.copies.remove(&key));
        self.hosts.extend(self.copies.values().map(|record| record.node));
        records.extend(std::mem::take(&mut self.copies).into_values());
    }

    /// Merges what the processes of each restarted host say of its messages. `records` must have
    /// each node's in the order in which they were written, and none about clients' messages.
    /// `is_here` says whether a host is on this machine.
    pub fn merge(mut self, records: &mut Vec<Record>, is_here: impl Fn(NodeId) -> bool) {
        let is_end = |record: &&Record| matches!(record.event, Event::Ended { .. });
        let ends = records.iter().filter(is_end).filter_map(place_and_start);
        let ended = BTreeSet::from_iter(ends.map(|(place, _)| place));
        // The event log of another machine's host may be missing or old. A queue pair that it does not
        // mention may then be that of a later process.
        self.hosts.extend(records.iter().filter_map(|record| {
            let Event::Delivered { src, qp, .. } = record.event else { return None };
            let is_unknown = || ended.range((src, qp, 0)..=(src, qp, u64::MAX)).next().is_none();
            (!is_here(src) && is_unknown()).then_some(src)
        }));
        // A clear-to-send is in an event log only for the sake of a restart.
        records.retain(|record| match record.event {
            Event::Ended { message, .. } => !message.id.is_clear_to_send(),
            Event::Delivered { id, .. } | Event::BackedOff { id, .. } => !id.is_clear_to_send(),
            _ => true,
        });
        keep_last_counts_of_unlisted(records);
        self.drop_repeats(records);
        self.move_to_deliveries(records);
        self.close_gaps(records, &ended);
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
                let start = posting.map_or(place.start, |it| it.start.min(place.start));
                *posting = Some(Posting { start, ..place });
            }
        }
    }

    /// A copy that was not delivered leaves a gap in its queue pair's numbers, which is closed. That
    /// is a place at which a message has `ended`, or one after the last such, where a sender that was
    /// killed had yet to say what it had posted. Any other gap stays, for `check` to find.
    ///
    /// A sender that has lost its rows can only estimate when a message was first due, so
    /// none is said to start later than the next on its queue pair.
    fn close_gaps(&self, records: &mut [Record], ended: &BTreeSet<Place>) {
        let mut places: BTreeMap<Place, (u64, Time)> = BTreeMap::new();
        for (place, start) in records.iter().filter_map(place_and_start) {
            if self.hosts.contains(&place.0) {
                let (_, earliest) = places.entry(place).or_insert((0, start));
                *earliest = start.min(*earliest);
            }
        }
        let mut in_order = Vec::from_iter(places.iter_mut());
        for qp in in_order.chunk_by_mut(|(a, _), (b, _)| (a.0, a.1) == (b.0, b.1)) {
            let (mut next_old, mut next_new) = (0, 0);
            for (place, (sequence, _)) in &mut *qp {
                let (host, id, old) = **place;
                let later_end =
                    ended.range((host, id, next_old)..=(host, id, u64::MAX)).next_back();
                let known_until = later_end.map_or(next_old, |place| place.2.min(old));
                let copies = ended.range((host, id, next_old)..(host, id, known_until)).count();
                *sequence = next_new + (known_until - next_old - copies as u64);
                (next_old, next_new) = (old.saturating_add(1), sequence.saturating_add(1));
            }
            let mut next_start = Time::NEVER;
            for (_, (_, start)) in qp.iter_mut().rev() {
                next_start = next_start.min(*start);
                *start = next_start;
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

/// Each shutdown counts the unsent messages of a long load that get no row. This keeps the counts of each
/// node's last shutdown, less the messages that have got their first row since.
fn keep_last_counts_of_unlisted(records: &mut Vec<Record>) {
    let (mut shut_down_at, mut first_rows) = (BTreeMap::new(), BTreeMap::new());
    for &Record { at, node, ref event } in records.iter() {
        match event {
            Event::NodeTotals { .. } => _ = shut_down_at.insert(node, at),
            Event::Ended { message, .. } => {
                let (first_at, _) =
                    first_rows.entry(message.id).or_insert((at, (node, message.tag)));
                *first_at = at.min(*first_at);
            }
            _ => {}
        }
    }
    let mut listed_since = BTreeMap::new();
    for (at, (node, tag)) in first_rows.into_values() {
        *listed_since.entry((node, tag)).or_insert(0) +=
            u64::from(Some(&at) > shut_down_at.get(&node));
    }
    records.retain_mut(|Record { at, node, event }| {
        let Event::Unlisted { tag, messages } = event else { return true };
        *messages = messages.saturating_sub(listed_since.get(&(*node, *tag)).copied().unwrap_or(0));
        *messages > 0 && shut_down_at.get(node) == Some(at)
    });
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

#[cfg(test)]
mod tests {
    use fabric_model::ids::{MessageId, Priority, TagId};
    use fabric_model::record::Ending;
    use fabric_model::units::{Bytes, Duration};
    use fabric_model::workload::Message;

    use super::*;

    const SENDER: NodeId = NodeId(0);
    const RECEIVER: NodeId = NodeId(1);

    fn delivered(id: u64, qp: u32, sequence: u64) -> Record {
        let event = Event::Delivered { id: MessageId(id), src: SENDER, qp: QpId(qp), sequence };
        Record { at: Time::ZERO, node: RECEIVER, event }
    }

    fn acked(id: u64, qp: u32, sequence: u64) -> Record {
        let (bytes, priority) = (Bytes::ZERO, Priority::default());
        let message = Message { id: MessageId(id), dst: RECEIVER, bytes, priority, tag: TagId(0) };
        let posting = Some(Posting { start: Time::ZERO, qp: QpId(qp), sequence });
        let event = Event::Ended { message, posting, ending: Ending::Acked };
        Record { at: Time::ZERO, node: SENDER, event }
    }

    #[test]
    fn a_second_delivery_at_the_very_time_of_the_first_is_not_taken_for_it() {
        let mut resent = Resent::default();
        resent.take_copies(&mut vec![Entry::Copy(delivered(10, 0, 0))]);
        let mut records = vec![delivered(10, 1, 0)];
        resent.add_copies(&mut records);
        resent.merge(&mut records, |_| true);
        assert_eq!(records.len(), 2);
    }

    #[test]
    fn unsent_messages_without_a_row_are_counted_once_however_often_their_host_is_shut_down() {
        let record = |micros, event| Record {
            at: Time::ZERO + Duration::from_micros(micros),
            node: SENDER,
            event,
        };
        let unlisted =
            |micros, messages| record(micros, Event::Unlisted { tag: TagId(0), messages });
        let totals =
            Event::NodeTotals { buffer: Bytes::ZERO, peak_buffer: Bytes::ZERO, resent_packets: 0 };
        let row = |micros, id| record(micros, acked(id, 0, id).event);
        // After its second shutdown, the host ends a message that had a row and one that had none.
        let mut records = vec![unlisted(1, 100), row(2, 0), unlisted(2, 99), row(3, 0), row(3, 1)];
        records.push(record(2, totals));
        Resent::default().merge(&mut records, |_| true);
        records.retain(|it| matches!(it.event, Event::Unlisted { .. }));
        assert_eq!(records, [unlisted(2, 98)]);
    }

    #[test]
    fn a_gap_stays_unless_its_sender_may_have_restarted_unseen_on_another_machine() {
        let last_sequence = |mut records: Vec<Record>, is_here: bool| {
            records.push(delivered(12, 1, 2));
            Resent::default().merge(&mut records, |_| is_here);
            records.last().and_then(place_and_start).unwrap().0.2
        };
        assert_eq!(last_sequence(vec![], false), 0);
        assert_eq!(last_sequence(vec![acked(10, 0, 0)], false), 0);
        assert_eq!(last_sequence(vec![], true), 2);
        assert_eq!(last_sequence(vec![acked(12, 1, 2)], false), 2);
    }

    #[test]
    fn only_the_gaps_that_second_copies_leave_are_closed() {
        let mut resent = Resent::default();
        resent.add_event_log(SENDER, &[Entry::Resumed { at: Time::ZERO }]);
        // On the second queue pair, number 0 is a copy, and number 2 has vanished. Number 4 is a copy
        // whose sender was killed before it heard of it.
        let mut records = vec![delivered(10, 0, 0), acked(10, 1, 0)];
        records.extend([
            delivered(11, 1, 1),
            acked(11, 1, 1),
            delivered(13, 1, 3),
            acked(13, 1, 3),
        ]);
        records.push(delivered(15, 1, 5));
        resent.merge(&mut records, |_| true);
        let sequences = records.iter().filter_map(place_and_start).map(|(place, _)| place.2);
        assert_eq!(Vec::from_iter(sequences), [0, 0, 0, 0, 2, 2, 3]);
    }
}
