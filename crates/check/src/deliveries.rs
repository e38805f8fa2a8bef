//! Promise 2: what senders were told agrees with what receivers got, once and in order.
//!
//! The two tables are read together, and a message is forgotten once it has met its delivery. Rows
//! in any order are judged alike, but in the order of time few are held at once.

use std::collections::hash_map::Entry;
use std::hash::BuildHasher;
use std::hint::black_box;

use fabric_records::{
    Condensed, DeliveryRow, Error, MessageCounts, MessageRow, NodeNames, Outcome, Records, Status,
    Summary, parallel,
};
use rayon::prelude::*;
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::folder::Totals;
use crate::order::OrderChecker;
use crate::unrecorded::Gaps;
use crate::{Finding, Promise};

const DUPLICATE: &str = "duplicate deliveries";
const WRONG_HOST: &str = "deliveries to the wrong host";
const WRONG_PLACE: &str = "deliveries under another connection or sequence";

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
    /// The receivers of those that were never sent. One failure can fail millions, so only this is kept of them.
    unsent: FxHashMap<u64, u32>,
    order: OrderChecker,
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

    fn union_if_disjoint(self, other: Self) -> Option<Self> {
        let (mut larger, smaller) =
            if self.0.len() < other.0.len() { (other, self) } else { (self, other) };
        for (place, bits) in smaller.0 {
            let word = larger.0.entry(place).or_default();
            if std::mem::replace(word, *word | bits) & bits != 0 {
                return None;
            }
        }
        Some(larger)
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
    let gaps = Gaps::of(summary);
    let count = |rows: &[MessageRow]| {
        let mut own = Totals::default();
        rows.iter().for_each(|message| own.add_message(message));
        own.messages
    };
    records.messages.summarise(count, |counts| totals.add_counts(counts))?;
    records.collectives.for_each(|slices| totals.add_slices(slices))?;
    let (mut finding, unjudged) = match are_sound_in_shards(records, names, gaps) {
        true => (Finding::new(Promise::ExactlyOnce), 0),
        false => judge(records, names, gaps)?,
    };
    for &failed in summary.condensed.iter().flat_map(|it| it.unlisted_failures.values()) {
        totals.add_counts(MessageCounts { total: failed, failed, ..MessageCounts::default() });
    }
    let counts = totals.messages;
    finding.evidence = format!(
        "{} messages delivered, {} failed, {} unfinished",
        counts.delivered,
        counts.failed,
        counts.unfinished()
    );
    if let Some(condensed) = &summary.condensed {
        add_check_during_run(&mut finding, condensed);
    }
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

/// Judges all the rows in order. Also returns how many messages cannot be judged.
fn judge(records: &Records, names: &NodeNames, gaps: Gaps<'_>) -> Result<(Finding, u64), Error> {
    let (mut matcher, mut deliveries) = (Matcher::new(names, gaps), records.deliveries.start());
    for group in 0..records.messages.group_count() {
        for message in records.messages.group(group)?.iter() {
            while let Some(it) = deliveries.next_if(|it| Some(it.at_ns) <= message.acked_ns)? {
                matcher.add_delivery(it);
            }
            matcher.add_message(message);
        }
    }
    while let Some(delivery) = deliveries.next_if(|_| true)? {
        matcher.add_delivery(delivery);
    }
    Ok(matcher.finish().0)
}

/// Judges shards of the connections side by side, and returns whether that shows the promise to be kept.
/// A shard could misname a violation, since it sees nothing of the others, so [`judge`] must name any.
fn are_sound_in_shards(records: &Records, names: &NodeNames, gaps: Gaps<'_>) -> bool {
    let tables = records.messages.held().zip(records.deliveries.held());
    let shards = rayon::current_num_threads();
    let Some((messages, deliveries)) = tables.filter(|_| shards > 1) else { return false };
    let shard_of = |connection: u64| (FxBuildHasher.hash_one(connection) % shards as u64) as usize;
    let (messages, deliveries) = parallel::join(
        || messages.shards(shards, |it| shard_of(it.connection.unwrap_or_default())),
        || deliveries.shards(shards, |it| shard_of(it.connection)),
    );
    let ids_if_sound = (messages, deliveries).into_par_iter().map(|(messages, deliveries)| {
        let mut matcher = Matcher::new(names, gaps);
        let mut deliveries = prefetched(deliveries, |it| it.at_ns ^ it.sequence).peekable();
        for message in
            prefetched(messages, |it| it.id ^ it.acked_ns.xor(it.connection).unwrap_or(0))
        {
            while let Some(it) = deliveries.next_if(|it| Some(it.at_ns) <= message.acked_ns) {
                matcher.add_delivery(it);
            }
            matcher.add_message(message);
        }
        deliveries.for_each(|delivery| matcher.add_delivery(delivery));
        let ((finding, unjudged), ids) = matcher.finish();
        (finding.violations.is_empty() && unjudged == 0).then_some(ids)
    });
    ids_if_sound.try_reduce(Ids::default, Ids::union_if_disjoint).is_some()
}

/// Iterates over rows that lie far apart. It first reads `fields` from each row of a piece, because a loop that
/// does nothing else waits for many at once.
fn prefetched<R>(pieces: Vec<Vec<&R>>, fields: impl Fn(&R) -> u64) -> impl Iterator<Item = &R> {
    let read =
        move |piece: &Vec<&R>| _ = black_box(piece.iter().fold(0, |all, it| all ^ fields(it)));
    pieces.into_iter().inspect(read).flatten()
}

/// Adds what a run found itself, as it replaced the rows of its slices with totals.
fn add_check_during_run(finding: &mut Finding, condensed: &Condensed) {
    finding.evidence += &format!(
        "; {} are slices without rows, so for those this rests on the run's own check of {} messages \
         as they were delivered",
        condensed.slices, condensed.checked_messages
    );
    for (kind, found) in &condensed.violations {
        let all = finding.violations.entry("violations found during the run").or_default();
        all.count = all.count.saturating_add(found.count);
        all.examples.push(format!("{kind}: {}, such as {}", found.count, found.example));
    }
}

impl<'a> Matcher<'a> {
    fn new(names: &'a NodeNames, gaps: Gaps<'a>) -> Self {
        let (listed, early, repeats, awaited, unsent, order) = Default::default();
        let finding = Finding::new(Promise::ExactlyOnce);
        Self { names, gaps, finding, listed, early, repeats, awaited, unsent, order }
    }

    fn add_message(&mut self, message: &MessageRow) {
        if !self.listed.insert(message.id) {
            self.finding
                .add_violation("messages listed twice", || format!("message {}", message.id));
        } else if let Some(delivery) = self.early.remove(&message.id) {
            self.pair(message, &delivery);
        } else if message.connection.or(message.sequence).is_none()
            && message.outcome != Outcome::Delivered
        {
            self.unsent.insert(message.id, message.dst);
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
        } else if let Some(dst) = self.unsent.remove(&delivery.id) {
            let violation = if delivery.host == dst { WRONG_PLACE } else { WRONG_HOST };
            self.finding.add_violation(violation, || describe(delivery, self.names));
        } else {
            self.finding.add_violation(DUPLICATE, || describe(delivery, self.names));
        }
    }

    fn pair(&mut self, message: &MessageRow, delivery: &DeliveryRow) {
        if let Some(violation) = violation(message, delivery) {
            self.finding.add_violation(violation, || describe(delivery, self.names));
        }
        self.order.add(message, Some(delivery.at_ns), self.gaps);
    }

    /// Judges all that has found no partner. Also returns how many messages cannot be judged, and the ids of all.
    fn finish(self) -> ((Finding, u64), Ids) {
        let Self {
            names,
            gaps,
            mut finding,
            listed,
            early,
            repeats: mut strays,
            awaited,
            mut order,
            ..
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
            order.add(message, None, gaps);
        }
        order.check(&mut finding);
        ((finding, unjudged), listed)
    }
}

/// What is wrong with the first delivery of a message.
fn violation(message: &MessageRow, delivery: &DeliveryRow) -> Option<&'static str> {
    let is_confirmed = message.outcome == Outcome::Delivered;
    let place = (Some(delivery.connection), Some(delivery.sequence));
    if delivery.host != message.dst {
        Some(WRONG_HOST)
    } else if place != (message.connection, message.sequence) {
        Some(WRONG_PLACE)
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
