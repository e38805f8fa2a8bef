//! Promise 2: what senders were told agrees with what receivers got, once and in order.
//!
//! The two tables are read together, and a message is forgotten once it has met its delivery. Rows
//! in any order are judged alike, but in the order of time few are held at once.

use std::collections::hash_map::Entry;

use fabric_records::{
    DeliveryRow, Error, MessageRow, NodeNames, Outcome, Records, Status, Summary, TableCursor,
};
use rustc_hash::FxHashMap;

use crate::folder::Totals;
use crate::order::{MessageBatch, OrderChecker};
use crate::unrecorded::Gaps;
use crate::{Finding, Promise};

const DUPLICATE: &str = "duplicate deliveries";
/// The order of so many messages is judged while as many more are paired.
const MESSAGES_AT_ONCE: usize = 1 << 14;

/// Pairs messages with their deliveries.
struct Matcher<'a> {
    names: &'a NodeNames,
    gaps: Gaps<'a>,
    finding: Finding,
    listed: Ids,
    /// The first delivery of each message that has not been listed yet.
    early: FxHashMap<u64, DeliveryRow>,
    /// Further deliveries of those.
    repeats: Vec<DeliveryRow>,
    /// The messages that have had no delivery yet.
    awaited: FxHashMap<u64, MessageRow>,
    messages: MessageBatch,
}

/// A set that takes a few bits for each id, if they are close together.
#[derive(Default)]
struct Ids(FxHashMap<u64, u64>);

impl Ids {
    /// Says whether it is new.
    fn insert(&mut self, id: u64) -> bool {
        let (word, bit) = (self.0.entry(id / 64).or_default(), 1 << (id % 64));
        std::mem::replace(word, *word | bit) & bit == 0
    }

    fn contains(&self, id: u64) -> bool {
        self.0.get(&(id / 64)).is_some_and(|word| word & 1 << (id % 64) != 0)
    }
}

pub(crate) fn check(
    summary: &Summary,
    records: &Records,
    names: &NodeNames,
    totals: &mut Totals,
) -> Result<Finding, Error> {
    let (listed, early, repeats, awaited, messages) = Default::default();
    let finding = Finding::new(Promise::ExactlyOnce);
    let gaps = Gaps::of(summary);
    let mut matcher = Matcher { names, gaps, finding, listed, early, repeats, awaited, messages };
    let mut deliveries = records.deliveries.start();
    let (mut order, mut paired) = (OrderChecker::default(), MessageBatch::default());
    for group in 0..records.messages.group_count() {
        for messages in records.messages.group(group)?.chunks(MESSAGES_AT_ONCE) {
            std::mem::swap(&mut paired, &mut matcher.messages);
            let pair = || matcher.add_messages(messages, &mut deliveries, totals);
            rayon::join(pair, || order.walk(&mut paired)).0?;
        }
    }
    while let Some(delivery) = deliveries.next_if(|_| true)? {
        matcher.add_delivery(delivery);
    }
    let ((mut finding, unjudged), counts) = (matcher.finish(order), totals.messages);
    finding.evidence = format!(
        "{} messages delivered, {} failed, {} unfinished",
        counts.delivered,
        counts.failed,
        counts.unfinished()
    );
    if summary.unlisted() > 0 {
        finding.evidence +=
            &format!("; {} more were never sent, and have no rows", summary.unlisted());
    }
    if unjudged > 0 {
        finding.evidence +=
            &format!("; {unjudged} not judged, because their receivers have lost their rows");
    }
    // A sender may give up without breaking this promise, but on a sound fabric it should not.
    if counts.failed > 0 && records.faults.into_iter().next().is_none() {
        finding.evidence += "; WARNING: messages failed although no link or node did, so they were \
                             dropped or starved for longer than `nic.give_up_after`";
    }
    if summary.status == Status::Finished && counts.unfinished() > 0 {
        records.messages.for_each(|message| {
            if message.outcome == Outcome::Unfinished {
                finding.add_violation("unfinished messages in a finished run", || {
                    name(message, names)
                });
            }
        })?;
    }
    Ok(finding)
}

impl Matcher<'_> {
    /// Adds each of the `messages` after the `deliveries` that came before it was acknowledged.
    fn add_messages(
        &mut self,
        messages: &[MessageRow],
        deliveries: &mut TableCursor<'_, DeliveryRow>,
        totals: &mut Totals,
    ) -> Result<(), Error> {
        for message in messages {
            while let Some(it) = deliveries.next_if(|it| Some(it.at_ns) <= message.acked_ns)? {
                self.add_delivery(it);
            }
            totals.add_message(message);
            self.add_message(message);
        }
        Ok(())
    }

    fn add_message(&mut self, message: &MessageRow) {
        if !self.listed.insert(message.id) {
            self.finding
                .add_violation("messages listed twice", || format!("message {}", message.id));
        } else if let Some(delivery) = self.early.remove(&message.id) {
            self.pair(message, &delivery);
        } else {
            self.awaited.insert(message.id, message.clone());
        }
    }

    fn add_delivery(&mut self, delivery: &DeliveryRow) {
        if !self.listed.contains(delivery.id) {
            match self.early.entry(delivery.id) {
                Entry::Vacant(first) => _ = first.insert(delivery.clone()),
                Entry::Occupied(_) => self.repeats.push(delivery.clone()),
            }
        } else if let Some(message) = self.awaited.remove(&delivery.id) {
            self.pair(&message, delivery);
        } else {
            self.finding.add_violation(DUPLICATE, || describe(delivery, self.names));
        }
    }

    fn pair(&mut self, message: &MessageRow, delivery: &DeliveryRow) {
        if let Some(violation) = violation(message, delivery) {
            self.finding.add_violation(violation, || describe(delivery, self.names));
        }
        self.messages.add(message, Some(delivery.at_ns), self.gaps);
    }

    /// Judges all that has found no partner. Also returns how many messages cannot be judged.
    fn finish(self, mut order: OrderChecker) -> (Finding, u64) {
        let Self {
            names,
            gaps,
            mut finding,
            listed,
            early,
            repeats: mut strays,
            awaited,
            mut messages,
        } = self;
        strays.extend(early.into_values());
        strays.sort_by_key(|delivery| (delivery.at_ns, delivery.id));
        for delivery in strays {
            let is_known = listed.contains(delivery.id);
            let violation = if is_known { DUPLICATE } else { "deliveries of unknown messages" };
            finding.add_violation(violation, || describe(&delivery, names));
        }
        let mut unreceived = Vec::from_iter(awaited.values());
        unreceived.sort_by_key(|message| message.id);
        let mut unjudged = 0;
        for message in unreceived {
            if message.outcome == Outcome::Delivered && gaps.may_hide_delivery(message) {
                unjudged += 1;
            } else if message.outcome == Outcome::Delivered {
                finding.add_violation("reported delivered but never received", || {
                    name(message, names)
                });
            }
            messages.add(message, None, gaps);
        }
        order.walk(&mut messages);
        order.check(&mut finding);
        (finding, unjudged)
    }
}

/// What is wrong with the first delivery of a message.
fn violation(message: &MessageRow, delivery: &DeliveryRow) -> Option<&'static str> {
    let is_confirmed = message.outcome == Outcome::Delivered;
    let place = (Some(delivery.connection), Some(delivery.sequence));
    if delivery.host != message.dst {
        Some("deliveries to the wrong host")
    } else if place != (message.connection, message.sequence) {
        Some("deliveries under another connection or sequence")
    } else if message.start_ns.is_none_or(|start_ns| delivery.at_ns < start_ns) {
        Some("deliveries before the start")
    } else if is_confirmed && message.acked_ns.is_none_or(|acked_ns| acked_ns < delivery.at_ns) {
        Some("deliveries after the acknowledgement")
    } else if is_confirmed && message.delivered_ns != Some(delivery.at_ns) {
        Some("deliveries at another time than reported")
    } else {
        None
    }
}

fn name(MessageRow { id, src, dst, .. }: &MessageRow, names: &NodeNames) -> String {
    let [src, dst] = [src, dst].map(|&host| names.of(host));
    format!("message {id} from {src} to {dst}")
}

fn describe(
    DeliveryRow { at_ns, host, id, connection, sequence }: &DeliveryRow,
    names: &NodeNames,
) -> String {
    let host = names.of(*host);
    format!("at {at_ns} ns, {host} got message {id}, number {sequence} on connection {connection}")
}
