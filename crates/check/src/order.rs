//! The half of promise 2 that is about order: each connection's messages arrive by sequence.

use fabric_records::{MessageRow, Outcome};
use rustc_hash::FxHashMap;

use crate::Finding;
use crate::unrecorded::Gaps;

/// Takes messages in any order. It keeps only those that come out of turn, or may be at fault.
#[derive(Default)]
pub(crate) struct OrderChecker {
    qps: FxHashMap<Option<u64>, QpProgress>,
    deferred: Vec<SequencedMessage>,
}

/// A message on a connection, and when a receiver first handed it over.
struct SequencedMessage {
    connection: Option<u64>,
    sequence: u64,
    id: u64,
    start_ns: Option<u64>,
    received_ns: Option<u64>,
    /// Whether it may lack a delivery, because it failed or its receiver has lost its rows.
    may_lack_delivery: bool,
    /// Whether the messages before it may have no rows at all.
    may_follow_lost_rows: bool,
}

/// How far one connection has been walked.
#[derive(Default)]
struct QpProgress {
    next_sequence: u64,
    latest_start_ns: Option<u64>,
    latest_received_ns: Option<u64>,
}

impl OrderChecker {
    pub fn add(&mut self, message: &MessageRow, received_ns: Option<u64>, gaps: Gaps<'_>) {
        let MessageRow { connection, id, start_ns, outcome, .. } = *message;
        let Some(sequence) = message.sequence else { return };
        let message = SequencedMessage {
            connection,
            sequence,
            id,
            start_ns,
            received_ns,
            may_lack_delivery: outcome == Outcome::Failed || gaps.may_hide_delivery(message),
            may_follow_lost_rows: gaps.may_hide_earlier_messages(message),
        };
        let progress = self.qps.entry(connection).or_default();
        if progress.violations(&message).next().is_none() {
            progress.advance(&message);
        } else {
            self.deferred.push(message);
        }
    }

    /// Walks the rest of each connection, up to the last message that was received.
    pub fn check(mut self, finding: &mut Finding) {
        self.deferred
            .sort_unstable_by_key(|message| (message.connection, message.sequence, message.id));
        for messages in self.deferred.chunk_by(|a, b| a.connection == b.connection) {
            let progress = self.qps.entry(messages[0].connection).or_default();
            let is_within = |it: &SequencedMessage| {
                it.received_ns.is_some() || it.sequence < progress.next_sequence
            };
            let Some(last) = messages.iter().rposition(is_within) else { continue };
            for message in &messages[..=last] {
                let (id, sequence) = (message.id, message.sequence);
                let connection = message.connection.unwrap_or_default();
                let describe =
                    || format!("message {id}, number {sequence} on connection {connection}");
                if message.may_follow_lost_rows {
                    progress.next_sequence = progress.next_sequence.max(sequence);
                }
                progress
                    .violations(message)
                    .for_each(|violation| finding.add_violation(violation, describe));
                progress.advance(message);
            }
        }
    }
}

impl QpProgress {
    /// What is wrong with `message`, if it comes next.
    fn violations(&self, message: &SequencedMessage) -> impl Iterator<Item = &'static str> + use<> {
        let is_in_turn =
            message.sequence == self.next_sequence && message.start_ns >= self.latest_start_ns;
        let is_early =
            message.received_ns.is_some() && message.received_ns < self.latest_received_ns;
        [
            (!is_in_turn).then_some("messages numbered out of turn"),
            (message.received_ns.is_none() && !message.may_lack_delivery).then_some("gaps"),
            is_early.then_some("deliveries out of order"),
        ]
        .into_iter()
        .flatten()
    }

    fn advance(&mut self, message: &SequencedMessage) {
        self.next_sequence = self.next_sequence.max(message.sequence.saturating_add(1));
        self.latest_start_ns = self.latest_start_ns.max(message.start_ns);
        self.latest_received_ns = self.latest_received_ns.max(message.received_ns);
    }
}
