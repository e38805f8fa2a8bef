//! The durable state and its entries as journals of format 2 have them, which commit 9a084fb wrote.
//!
//! Its outbox, inbox and messages are those of [format 3](super::format_3). It reserved no epochs, and gave
//! one time to each commit. It kept no history, because the rows of the record were in the NIC's event log.

use serde::Deserialize;

use super::StreamId;
use super::format_3::{Change, Inbox, LSNS_PER_EPOCH_THEN, Message, Outbox, upgraded_lsn};
use crate::protocol::Outcome;

/// A snapshot that counts more failures in a row than this is taken to be damaged. Each takes memory.
const MAX_FAILURES_IN_A_ROW: usize = 1 << 24;

#[derive(Deserialize)]
pub struct DurableState {
    lsn: u64,
    outbox: Outbox,
    inbox: Inbox,
    found_behind: Option<String>,
}

#[derive(Deserialize)]
pub struct Commit {
    at_ns: u64,
    entries: Vec<Entry>,
}

#[derive(Deserialize)]
enum Entry {
    BeginEpoch,
    Submitted { stream: StreamId, message: Message, at_ns: u64 },
    Ended { stream: StreamId, outcome: Outcome },
    Received { stream: StreamId, message: Message },
    Acknowledged { position: u64 },
    FoundBehind { evidence: String },
}

/// Returns the epoch in which a journal of format 2 reached `lsn`.
pub fn epoch_of_format_2(lsn: u64) -> u64 {
    lsn / LSNS_PER_EPOCH_THEN
}

impl DurableState {
    /// Returns `None` if no entries could have made it.
    pub fn upgraded(self) -> Option<super::DurableState> {
        Some(super::DurableState {
            epoch: epoch_of_format_2(self.lsn),
            lsn: upgraded_lsn(self.lsn),
            outbox: self.outbox.upgraded(MAX_FAILURES_IN_A_ROW)?,
            inbox: self.inbox.upgraded(),
            found_behind: self.found_behind,
            ..super::DurableState::default()
        })
    }
}

impl Commit {
    /// Applies it to `state`, and returns `None` if no endpoint could have made it next.
    pub fn apply_to(self, state: &mut super::DurableState) -> Option<()> {
        let Self { at_ns, entries } = self;
        for entry in entries {
            let change = match entry {
                Entry::BeginEpoch => {
                    Change::ReserveEpoch(state.epoch + 1).apply_to(state)?;
                    Change::BeginEpoch
                }
                Entry::Submitted { stream, message, at_ns } => {
                    Change::Submitted { stream, message, at_ns }
                }
                Entry::Ended { stream, outcome } => Change::Ended { stream, outcome, at_ns },
                Entry::Received { stream, message } => Change::Received { stream, message, at_ns },
                Entry::Acknowledged { position } => Change::Acknowledged { position },
                Entry::FoundBehind { evidence } => Change::FoundBehind { evidence },
            };
            change.apply_to(state)?;
        }
        Some(())
    }
}
