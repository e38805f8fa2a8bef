//! What a host has received.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use super::{Chain, Letter, MAX_COUNTED, StreamId};
use crate::limits::{self, INBOX_BYTES};

/// How far a receiver has got in a stream.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    /// It has every letter from this sequence number on. The one before was given up.
    pub unbroken_from: u64,
    /// The sequence number that it waits for.
    pub next: u64,
    /// That of the letter before `next`.
    pub chain: Chain,
}

/// Letters from every stream in one line, at positions that count from 1.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Inbox {
    receipts: BTreeMap<StreamId, Receipt>,
    acknowledged: u64,
    letters: VecDeque<(StreamId, Letter)>,
    weight: usize,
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
        self.acknowledged + self.letters.len() as u64
    }

    pub fn at(&self, position: u64) -> Option<&(StreamId, Letter)> {
        self.letters.get(position.checked_sub(self.acknowledged + 1)? as usize)
    }

    pub fn weight(&self) -> usize {
        self.weight
    }

    /// Size does not matter, or small letters would starve large ones.
    pub fn has_room(&self) -> bool {
        self.weight < INBOX_BYTES
    }

    pub(super) fn is_sound(&self) -> bool {
        let letters = || self.letters.iter().map(|(_, letter)| letter);
        self.acknowledged < MAX_COUNTED
            && letters().all(Letter::is_sound)
            && self.weight == letters().map(|it| limits::weight(&it.payload)).sum()
    }

    pub(super) fn push(&mut self, stream: StreamId, letter: Letter) {
        let receipt = self.receipts.entry(stream).or_default();
        assert!(letter.sequence >= receipt.next, "a letter is received once");
        if letter.sequence > receipt.next {
            receipt.unbroken_from = letter.sequence;
        }
        receipt.next = letter.sequence + 1;
        receipt.chain = letter.chain();
        self.weight += limits::weight(&letter.payload);
        self.letters.push_back((stream, letter));
    }

    pub(super) fn free_through(&mut self, position: u64) {
        for (_, letter) in self.letters.drain(..(position - self.acknowledged) as usize) {
            self.weight -= limits::weight(&letter.payload);
        }
        self.acknowledged = position;
    }
}
