//! What a host has been given to send, and what became of it.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Chain, Letter, MAX_COUNTED, Receipt, StreamId};
use crate::limits::{self, ENDED_KEYS, KEY_BYTES, OUTBOX_BYTES, STREAM_BYTES};
use crate::protocol::Outcome;

/// A message's id is its host's number above this many bits of that host's own count.
const COUNT_BITS: u32 = 40;

/// A letter that has not ended.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Posted {
    pub letter: Letter,
    pub at_ns: u64,
    /// It is accepted once this mark is witnessed.
    pub mark: u64,
}

/// The sending end of a stream. Letters end in the order in which they were posted.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Stream {
    pub pending: VecDeque<Posted>,
    /// One more than the last sequence number that had a receipt.
    pub confirmed: u64,
    next: u64,
    chain: Chain,
    weight: usize,
}

impl Stream {
    /// Every letter before this sequence number has ended.
    pub fn floor(&self) -> u64 {
        self.next - self.pending.len() as u64
    }

    pub fn letter(&self, sequence: u64) -> Option<&Letter> {
        Some(&self.pending.get(sequence.checked_sub(self.floor())? as usize)?.letter)
    }

    fn is_sound(&self) -> bool {
        let letters = || self.pending.iter().map(|posted| &posted.letter);
        (self.pending.len() as u64..MAX_COUNTED).contains(&self.next)
            && letters().map(|it| it.sequence).eq(self.floor()..self.next)
            && letters().all(Letter::is_sound)
            && self.weight == letters().map(|it| limits::weight(&it.payload)).sum()
    }

    /// Whether the receiver's story could be of this stream. An old receipt always could.
    pub fn agrees_with(&self, receipt: Receipt) -> bool {
        let chain = self.letter(receipt.next).map_or(self.chain, |letter| letter.previous);
        receipt.next < self.floor()
            || receipt.next <= self.next
                && receipt.chain == chain
                && receipt.unbroken_from <= self.floor()
    }
}

/// What is remembered under a client's key.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Stub {
    pub stream: StreamId,
    pub sequence: u64,
    pub checksum: u32,
    pub outcome: Option<Outcome>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Outbox {
    streams: BTreeMap<StreamId, Stream>,
    stubs: BTreeMap<String, Stub>,
    /// Oldest first, which is how they are forgotten.
    ended_keys: VecDeque<String>,
    posted: u64,
    pending_weight: usize,
}

impl Outbox {
    pub fn stream(&self, id: StreamId) -> &Stream {
        static UNUSED: Stream =
            Stream { pending: VecDeque::new(), confirmed: 0, next: 0, chain: Chain(0), weight: 0 };
        self.streams.get(&id).unwrap_or(&UNUSED)
    }

    pub fn stream_ids(&self) -> impl Iterator<Item = StreamId> {
        self.streams.keys().copied()
    }

    pub fn stub(&self, key: &str) -> Option<Stub> {
        self.stubs.get(key).copied()
    }

    pub fn weight(&self) -> usize {
        self.pending_weight + self.stubs.len() * KEY_BYTES
    }

    /// Size does not matter, or small letters would starve large ones.
    pub fn has_room(&self, stream: StreamId) -> bool {
        self.pending_weight < OUTBOX_BYTES && self.stream(stream).weight < STREAM_BYTES
    }

    /// Numbers a message as the next on `stream`.
    pub fn next_letter(&self, host: u32, stream: StreamId, key: &str, payload: &Bytes) -> Letter {
        let stream = self.stream(stream);
        Letter {
            id: u64::from(host) << COUNT_BITS | self.posted,
            sequence: stream.next,
            previous: stream.chain,
            key: key.to_owned(),
            checksum: crc32fast::hash(payload),
            payload: payload.clone(),
        }
    }

    pub(super) fn is_sound(&self) -> bool {
        let streams = || self.streams.values();
        let pending = streams().flat_map(|it| &it.pending).map(|posted| &posted.letter.key);
        let mut keys = Vec::from_iter(pending.chain(&self.ended_keys));
        keys.sort_unstable();
        self.posted < MAX_COUNTED
            && streams().all(Stream::is_sound)
            && self.pending_weight == streams().map(|it| it.weight).sum()
            && keys.into_iter().eq(self.stubs.keys())
    }

    pub(super) fn admits(&self, id: StreamId, letter: &Letter) -> bool {
        letter.sequence == self.stream(id).next && !self.stubs.contains_key(&letter.key)
    }

    pub(super) fn push(&mut self, id: StreamId, posted: Posted) {
        let Letter { sequence, checksum, ref key, ref payload, .. } = posted.letter;
        self.stubs.insert(key.clone(), Stub { stream: id, sequence, checksum, outcome: None });
        self.posted += 1;
        self.pending_weight += limits::weight(payload);
        let stream = self.streams.entry(id).or_default();
        assert_eq!(sequence, stream.next, "a stream's numbers have no gaps");
        stream.next += 1;
        stream.chain = posted.letter.chain();
        stream.weight += limits::weight(payload);
        stream.pending.push_back(posted);
    }

    pub(super) fn end_oldest(&mut self, id: StreamId, outcome: Outcome) {
        let stream = self.streams.entry(id).or_default();
        let letter = stream.pending.pop_front().expect("only a pending letter ends").letter;
        if outcome == Outcome::Delivered {
            stream.confirmed = letter.sequence + 1;
        }
        stream.weight -= limits::weight(&letter.payload);
        self.pending_weight -= limits::weight(&letter.payload);
        self.stubs.get_mut(&letter.key).expect("a pending key is kept").outcome = Some(outcome);
        self.ended_keys.push_back(letter.key);
        if self.ended_keys.len() > ENDED_KEYS {
            self.stubs.remove(&self.ended_keys.pop_front().expect("there are too many"));
        }
    }
}
