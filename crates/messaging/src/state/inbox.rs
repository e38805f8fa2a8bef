//! What a host has received.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use super::{ChainHash, MAX_COUNTER, Message, StreamId};
use crate::limits::{self, INBOX_BYTES};

/// A cumulative delivery receipt: how far a receiver has got in a stream.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    /// It has every message from this sequence number on. The one before was given up.
    pub unbroken_from: u64,
    /// The sequence number that it waits for.
    pub next: u64,
    /// That of the message before `next`.
    pub chain: ChainHash,
}

/// Messages from every stream in one line, at positions that count from 1.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Inbox {
    pub(super) receipts: BTreeMap<StreamId, Receipt>,
    pub(super) acknowledged: u64,
    pub(super) messages: VecDeque<(StreamId, Message)>,
    pub(super) weight: usize,
}

impl Inbox {
    pub fn receipt(&self, stream: StreamId) -> Receipt {
        self.receipts.get(&stream).copied().unwrap_or_default()
    }

    /// The last position that has been freed.
    pub fn acknowledged(&self) -> u64 {
        self.acknowledged
    }

    pub fn last_position(&self) -> u64 {
        self.acknowledged + self.messages.len() as u64
    }

    pub fn at(&self, position: u64) -> Option<&(StreamId, Message)> {
        self.messages.get(position.checked_sub(self.acknowledged + 1)? as usize)
    }

    pub fn weight(&self) -> usize {
        self.weight
    }

    /// Size does not matter, or small messages would starve large ones.
    pub fn has_room(&self) -> bool {
        self.weight < INBOX_BYTES
    }

    pub(super) fn is_valid(&self) -> bool {
        let messages = || self.messages.iter().map(|(_, message)| message);
        self.acknowledged < MAX_COUNTER
            && messages().all(Message::is_valid)
            && self.weight == messages().map(|it| limits::weight(&it.payload)).sum()
    }

    pub(super) fn push(&mut self, stream: StreamId, message: Message) {
        let receipt = self.receipts.entry(stream).or_default();
        assert!(message.sequence >= receipt.next, "a message is received once");
        if message.sequence > receipt.next {
            receipt.unbroken_from = message.sequence;
        }
        receipt.next = message.sequence + 1;
        receipt.chain = message.chain();
        self.weight += limits::weight(&message.payload);
        self.messages.push_back((stream, message));
    }

    pub(super) fn free_through(&mut self, position: u64) {
        for (_, message) in self.messages.drain(..(position - self.acknowledged) as usize) {
            self.weight -= limits::weight(&message.payload);
        }
        self.acknowledged = position;
    }
}
