//! The durable state and its entries as journals of format 3 have them, which commit 95afe40e wrote.
//!
//! That format had CRCs where there are now BLAKE3 hashes, and the payloads to hash again are mostly gone.
//! So a stream's history before the upgrade is [`ChainHash::UNKNOWN`], and the key of a message that had
//! ended keeps its payload's CRC.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use serde::Deserialize;

use super::{ChainHash, Fingerprint, HistoryEntry, LSNS_PER_EPOCH, StreamId, inbox, outbox};
use crate::protocol::Outcome;

pub(super) const LSNS_PER_EPOCH_THEN: u64 = 1_000_000_000;

/// Returns what an LSN from a journal of format 3 is now. It keeps its epoch, and its place in that.
pub fn upgraded_lsn(lsn: u64) -> u64 {
    let first = (lsn / LSNS_PER_EPOCH_THEN).saturating_mul(LSNS_PER_EPOCH);
    first.saturating_add(lsn % LSNS_PER_EPOCH_THEN)
}

#[derive(Deserialize)]
pub(super) struct Message {
    id: u64,
    sequence: u64,
    _previous: u32,
    key: String,
    checksum: u32,
    payload: Bytes,
}

#[derive(Deserialize)]
struct Stream {
    /// Each with its time and its LSN.
    pending: Vec<(Message, u64, u64)>,
    confirmed: u64,
    next: u64,
    _chain: u32,
    weight: usize,
}

#[derive(Deserialize)]
struct KeyEntry {
    stream: StreamId,
    sequence: u64,
    checksum: u32,
    outcome: Option<Outcome>,
}

#[derive(Deserialize)]
pub(super) struct Outbox {
    streams: BTreeMap<StreamId, Stream>,
    key_entries: BTreeMap<String, KeyEntry>,
    _ended_keys: Vec<String>,
    submitted: u64,
    pending_weight: usize,
}

#[derive(Deserialize)]
struct Receipt {
    unbroken_from: u64,
    next: u64,
    _chain: u32,
}

#[derive(Deserialize)]
pub(super) struct Inbox {
    receipts: BTreeMap<StreamId, Receipt>,
    acknowledged: u64,
    messages: Vec<(StreamId, Message)>,
    weight: usize,
}

#[derive(Deserialize)]
pub struct DurableState {
    epoch: u64,
    lsn: u64,
    outbox: Outbox,
    inbox: Inbox,
    last_received_lsn: u64,
    found_behind: Option<String>,
    latest_ns: u64,
    history: Vec<HistoryEntry>,
}

#[derive(Deserialize)]
pub struct Commit(Vec<Change>);

#[derive(Deserialize)]
pub(super) enum Change {
    Snapshot(Box<DurableState>),
    ReserveEpoch(u64),
    BeginEpoch,
    Submitted { stream: StreamId, message: Message, at_ns: u64 },
    Ended { stream: StreamId, outcome: Outcome, at_ns: u64 },
    Received { stream: StreamId, message: Message, at_ns: u64 },
    Acknowledged { position: u64 },
    FoundBehind { evidence: String },
}

impl Message {
    fn upgraded(self) -> super::Message {
        let Self { id, sequence, key, checksum, payload, .. } = self;
        super::Message { id, sequence, previous: ChainHash::UNKNOWN, key, checksum, payload }
    }
}

impl Stream {
    /// Returns `None` if it counts more than `max_failed` failures since its last receipt.
    fn upgraded(self, max_failed: usize) -> Option<outbox::Stream> {
        let Self { pending, confirmed, next, weight, .. } = self;
        let failed = next.checked_sub(pending.len() as u64)?.checked_sub(confirmed)?;
        let failed = usize::try_from(failed).ok().filter(|&it| it <= max_failed)?;
        let upgrade = |(message, at_ns, lsn): (Message, _, _)| outbox::PendingMessage {
            message: message.upgraded(),
            at_ns,
            lsn: upgraded_lsn(lsn),
        };
        Some(outbox::Stream {
            pending: pending.into_iter().map(upgrade).collect(),
            confirmed,
            failed_chains: vec![ChainHash::UNKNOWN; failed],
            next,
            chain: ChainHash::UNKNOWN,
            weight,
        })
    }
}

impl Outbox {
    pub(super) fn upgraded(self, max_failed: usize) -> Option<outbox::Outbox> {
        let Self { streams, key_entries, submitted, pending_weight, .. } = self;
        let streams = streams.into_iter().map(|(id, it)| Some((id, it.upgraded(max_failed)?)));
        let key_entries = key_entries.into_iter().map(|(key, entry)| {
            let KeyEntry { stream, sequence, checksum, outcome } = entry;
            let payload = Fingerprint::of_checksum(checksum);
            (Fingerprint::of(key), outbox::KeyEntry { stream, sequence, payload, outcome })
        });
        let (streams, key_entries) = (streams.collect::<Option<_>>()?, key_entries.collect());
        Some(outbox::Outbox { streams, key_entries, submitted, pending_weight })
    }
}

impl Inbox {
    pub(super) fn upgraded(self) -> inbox::Inbox {
        let Self { receipts, acknowledged, messages, weight } = self;
        let receipts = receipts.into_iter().map(|(id, Receipt { unbroken_from, next, .. })| {
            (id, inbox::Receipt { unbroken_from, next, chain: ChainHash::UNKNOWN })
        });
        let messages = VecDeque::from_iter(messages.into_iter().map(|it| (it.0, it.1.upgraded())));
        inbox::Inbox { receipts: receipts.collect(), acknowledged, messages, weight }
    }
}

impl DurableState {
    /// Returns `None` if no entries could have made it.
    pub fn upgraded(self) -> Option<super::DurableState> {
        Some(super::DurableState {
            epoch: self.epoch,
            lsn: upgraded_lsn(self.lsn),
            outbox: self.outbox.upgraded(self.history.len())?,
            inbox: self.inbox.upgraded(),
            last_received_lsn: upgraded_lsn(self.last_received_lsn),
            found_behind: self.found_behind,
            latest_ns: self.latest_ns,
            history: self.history,
        })
    }
}

impl Commit {
    /// Applies it to `state`, and returns `None` if no endpoint could have made it next.
    pub fn apply_to(self, state: &mut super::DurableState) -> Option<()> {
        self.0.into_iter().try_for_each(|change| change.apply_to(state))
    }
}

impl Change {
    pub(super) fn apply_to(self, state: &mut super::DurableState) -> Option<()> {
        use super::Entry as Now;
        let mut grown = None;
        let entry = match self {
            Change::Snapshot(snapshot) => Now::Snapshot(snapshot.upgraded()?.into()),
            Change::ReserveEpoch(epoch) => Now::ReserveEpoch(epoch),
            Change::BeginEpoch => Now::BeginEpoch,
            Change::Submitted { stream, message, at_ns } => {
                // Format 3 forgot the keys of long-ended messages, so they could be used again.
                if state.outbox.key_entry(&message.key).is_some_and(|it| it.outcome.is_some()) {
                    state.outbox.key_entries.remove(&Fingerprint::of(&message.key));
                }
                grown = Some(stream);
                Now::Submitted { stream, message: message.upgraded(), at_ns }
            }
            Change::Ended { stream, outcome, at_ns } => Now::Ended { stream, outcome, at_ns },
            Change::Received { stream, message, at_ns } => {
                grown = Some(stream);
                Now::Received { stream, message: message.upgraded(), at_ns }
            }
            Change::Acknowledged { position } => Now::Acknowledged { position },
            Change::FoundBehind { evidence } => Now::FoundBehind { evidence },
        };
        state.admits(&entry).then(|| state.apply(entry))?;
        // The other end may have only a snapshot, and so be unable to compute the same hash.
        if let Some(stream) = grown.and_then(|id| state.outbox.streams.get_mut(&id)) {
            stream.chain = ChainHash::UNKNOWN;
        }
        if let Some(receipt) = grown.and_then(|id| state.inbox.receipts.get_mut(&id)) {
            receipt.chain = ChainHash::UNKNOWN;
        }
        Some(())
    }
}
