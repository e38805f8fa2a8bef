//! What a host has been given to send, and what became of it.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{ChainHash, Fingerprint, MAX_COUNTER, Message, Receipt, StreamId};
use crate::limits::{self, KEY_BYTES, OUTBOX_BYTES, STREAM_BYTES};
use crate::protocol::Outcome;

/// A message's id is its host's number above this many bits of that host's own count.
const COUNT_BITS: u32 = 40;

/// A message that has not ended.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct PendingMessage {
    pub message: Message,
    pub at_ns: u64,
    /// It is accepted once this LSN is stored by the leaf.
    pub lsn: u64,
}

/// The sending end of a stream. Messages end in the order in which they were posted.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Stream {
    pub pending: VecDeque<PendingMessage>,
    /// One more than the last sequence number that had a receipt.
    pub confirmed: u64,
    /// For each message that has failed since then, the hash of the stream's history before it.
    pub(super) failed_chains: Vec<ChainHash>,
    pub(super) next: u64,
    pub(super) chain: ChainHash,
    pub(super) weight: usize,
}

impl Stream {
    /// Every message before this sequence number has ended.
    pub fn floor(&self) -> u64 {
        self.next - self.pending.len() as u64
    }

    pub fn message(&self, sequence: u64) -> Option<&Message> {
        Some(&self.pending.get(sequence.checked_sub(self.floor())? as usize)?.message)
    }

    fn is_valid(&self) -> bool {
        let messages = || self.pending.iter().map(|pending| &pending.message);
        (self.pending.len() as u64..MAX_COUNTER).contains(&self.next)
            && messages().map(|it| it.sequence).eq(self.floor()..self.next)
            && self.floor().checked_sub(self.confirmed) == Some(self.failed_chains.len() as u64)
            && messages().all(Message::is_valid)
            && self.weight == messages().map(|it| limits::weight(&it.payload)).sum()
    }

    /// Whether the receipt is consistent with what this stream has sent. One that is older than the
    /// last that it accepted always is.
    pub fn agrees_with(&self, receipt: Receipt) -> bool {
        let Some(failed) = receipt.next.checked_sub(self.confirmed) else { return true };
        let chain = self.failed_chains.get(failed as usize).copied();
        let chain = chain.or(self.message(receipt.next).map(|message| message.previous));
        receipt.next <= self.next
            && receipt.chain.matches(chain.unwrap_or(self.chain))
            && receipt.unbroken_from <= self.floor()
    }
}

/// What is remembered under a client's key. It is never forgotten, since a client that repeated a
/// forgotten key would have its message delivered twice.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct KeyEntry {
    pub stream: StreamId,
    pub sequence: u64,
    pub payload: Fingerprint,
    pub outcome: Option<Outcome>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Outbox {
    pub(super) streams: BTreeMap<StreamId, Stream>,
    /// By the fingerprint of the key, so that a long key takes no more room than a short one.
    pub(super) key_entries: BTreeMap<Fingerprint, KeyEntry>,
    pub(super) submitted: u64,
    pub(super) pending_weight: usize,
}

impl Outbox {
    pub fn stream(&self, id: StreamId) -> &Stream {
        static UNUSED: Stream = Stream {
            pending: VecDeque::new(),
            confirmed: 0,
            failed_chains: Vec::new(),
            next: 0,
            chain: ChainHash([0; 8]),
            weight: 0,
        };
        self.streams.get(&id).unwrap_or(&UNUSED)
    }

    pub fn stream_ids(&self) -> impl Iterator<Item = StreamId> {
        self.streams.keys().copied()
    }

    pub fn has_pending(&self) -> bool {
        self.streams.values().any(|stream| !stream.pending.is_empty())
    }

    pub fn key_entry(&self, key: &str) -> Option<KeyEntry> {
        self.key_entries.get(&Fingerprint::of(key)).copied()
    }

    pub fn weight(&self) -> usize {
        self.pending_weight + self.key_entries.len() * KEY_BYTES
    }

    /// Size does not matter, or small messages would starve large ones.
    pub fn has_room(&self, stream: StreamId) -> bool {
        self.pending_weight < OUTBOX_BYTES && self.stream(stream).weight < STREAM_BYTES
    }

    /// Numbers a message as the next on `stream`.
    pub fn next_message(&self, host: u32, stream: StreamId, key: &str, payload: &Bytes) -> Message {
        let stream = self.stream(stream);
        Message {
            id: u64::from(host) << COUNT_BITS | self.submitted,
            sequence: stream.next,
            previous: stream.chain,
            key: key.to_owned(),
            checksum: crc32fast::hash(payload),
            payload: payload.clone(),
        }
    }

    pub(super) fn is_valid(&self) -> bool {
        let streams = || self.streams.values();
        let pending = streams().flat_map(|it| &it.pending);
        let mut keys = Vec::from_iter(pending.map(|it| Fingerprint::of(&it.message.key)));
        keys.sort_unstable();
        let unended = self.key_entries.iter().filter(|(_, entry)| entry.outcome.is_none());
        self.submitted < MAX_COUNTER
            && streams().all(Stream::is_valid)
            && self.pending_weight == streams().map(|it| it.weight).sum()
            && keys.iter().eq(unended.map(|(key, _)| key))
    }

    pub(super) fn admits(&self, id: StreamId, message: &Message) -> bool {
        message.sequence == self.stream(id).next && self.key_entry(&message.key).is_none()
    }

    pub(super) fn push(&mut self, id: StreamId, pending: PendingMessage) {
        let Message { sequence, ref key, ref payload, .. } = pending.message;
        let entry =
            KeyEntry { stream: id, sequence, payload: Fingerprint::of(payload), outcome: None };
        self.key_entries.insert(Fingerprint::of(key), entry);
        self.submitted += 1;
        self.pending_weight += limits::weight(payload);
        let stream = self.streams.entry(id).or_default();
        assert_eq!(sequence, stream.next, "a stream's numbers have no gaps");
        stream.next += 1;
        stream.chain = pending.message.chain();
        stream.weight += limits::weight(payload);
        stream.pending.push_back(pending);
    }

    pub(super) fn end_oldest(&mut self, id: StreamId, outcome: Outcome) {
        let stream = self.streams.entry(id).or_default();
        let message = stream.pending.pop_front().expect("only a pending message ends").message;
        if outcome == Outcome::Delivered {
            stream.confirmed = message.sequence + 1;
            stream.failed_chains = Vec::new();
        } else {
            stream.failed_chains.push(message.previous);
        }
        stream.weight -= limits::weight(&message.payload);
        self.pending_weight -= limits::weight(&message.payload);
        let entry = self.key_entries.get_mut(&Fingerprint::of(message.key));
        entry.expect("every key is kept").outcome = Some(outcome);
    }
}
