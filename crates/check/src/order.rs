//! The half of promise 2 that is about order: each connection's messages arrive by sequence.

use fabric_records::{MessageRow, Outcome};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::Finding;

/// There may be a connection for every message, so they are walked in groups, side by side. It is a
/// prime, since connections' numbers come in steps.
const GROUPS: usize = 13;

/// Takes messages in any order. It keeps only those that come out of turn, or may be at fault.
#[derive(Default)]
pub(crate) struct Order([Group; GROUPS]);

/// Messages that have yet to be walked, by group.
#[derive(Default)]
pub(crate) struct Fates([Vec<Fate>; GROUPS]);

/// Some of the connections.
#[derive(Default)]
struct Group {
    lines: FxHashMap<Option<u64>, Line>,
    held_over: Vec<Fate>,
}

/// A message on a connection, and when a receiver first handed it over.
struct Fate {
    connection: Option<u64>,
    sequence: u64,
    id: u64,
    start_ns: Option<u64>,
    received_ns: Option<u64>,
    has_failed: bool,
}

/// How far one connection has been walked.
#[derive(Default)]
struct Line {
    next_sequence: u64,
    latest_start_ns: Option<u64>,
    latest_received_ns: Option<u64>,
}

impl Fates {
    pub fn add(&mut self, message: &MessageRow, received_ns: Option<u64>) {
        let MessageRow { connection, id, start_ns, outcome, .. } = *message;
        let (Some(sequence), has_failed) = (message.sequence, outcome == Outcome::Failed) else {
            return;
        };
        let waiting = &mut self.0[connection.unwrap_or_default() as usize % GROUPS];
        waiting.push(Fate { connection, sequence, id, start_ns, received_ns, has_failed });
    }
}

impl Order {
    /// Takes all of the `fates`.
    pub fn walk(&mut self, fates: &mut Fates) {
        self.0.par_iter_mut().zip(&mut fates.0).for_each(|(group, fates)| group.walk(fates));
    }

    pub fn check(self, finding: &mut Finding) {
        self.0.into_iter().for_each(|group| group.check(finding));
    }
}

impl Group {
    fn walk(&mut self, fates: &mut Vec<Fate>) {
        for fate in fates.drain(..) {
            let line = self.lines.entry(fate.connection).or_default();
            if line.offences(&fate).next().is_none() {
                line.pass(&fate);
            } else {
                self.held_over.push(fate);
            }
        }
    }

    /// Walks the rest of each connection, up to the last message that was received.
    fn check(mut self, finding: &mut Finding) {
        self.held_over.sort_unstable_by_key(|fate| (fate.connection, fate.sequence, fate.id));
        for fates in self.held_over.chunk_by(|a, b| a.connection == b.connection) {
            let line = self.lines.entry(fates[0].connection).or_default();
            let is_within =
                |it: &Fate| it.received_ns.is_some() || it.sequence < line.next_sequence;
            let Some(last) = fates.iter().rposition(is_within) else { continue };
            for fate in &fates[..=last] {
                let (id, sequence) = (fate.id, fate.sequence);
                let connection = fate.connection.unwrap_or_default();
                let describe =
                    || format!("message {id}, number {sequence} on connection {connection}");
                line.offences(fate).for_each(|offence| finding.breach(offence, describe));
                line.pass(fate);
            }
        }
    }
}

impl Line {
    /// What is wrong with `fate`, if it comes next.
    fn offences(&self, fate: &Fate) -> impl Iterator<Item = &'static str> + use<> {
        let is_in_turn =
            fate.sequence == self.next_sequence && fate.start_ns >= self.latest_start_ns;
        let is_early = fate.received_ns.is_some() && fate.received_ns < self.latest_received_ns;
        [
            (!is_in_turn).then_some("messages numbered out of turn"),
            (fate.received_ns.is_none() && !fate.has_failed).then_some("gaps"),
            is_early.then_some("deliveries out of order"),
        ]
        .into_iter()
        .flatten()
    }

    fn pass(&mut self, fate: &Fate) {
        self.next_sequence = self.next_sequence.max(fate.sequence.saturating_add(1));
        self.latest_start_ns = self.latest_start_ns.max(fate.start_ns);
        self.latest_received_ns = self.latest_received_ns.max(fate.received_ns);
    }
}
