//! All that an office must remember across a crash.
//!
//! It changes only by [`Entry`], so replaying the journal's entries rebuilds it exactly.

mod history;
mod inbox;
mod outbox;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use history::{Note, Role};
pub use inbox::{Inbox, Receipt};
pub use outbox::{Outbox, Posted, Stream};

use crate::limits::{self, MESSAGE_BYTES, OVERHEAD_BYTES};
use crate::protocol::{Outcome, check_key};

/// The marks of an epoch start at this multiple of its number, so they are above all earlier ones.
const MARKS_PER_EPOCH: u64 = 1_000_000_000;

/// About what a [`Note`] takes in a journal.
const NOTE_BYTES: usize = 32;

/// No office counts so far, and one that goes on from here does not overflow.
const MAX_COUNTED: u64 = u64::MAX / 2;

/// The host at a stream's other end, and its priority.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamId {
    pub peer: u32,
    pub priority: u8,
}

/// A hash of a stream's history up to some letter. If two offices have different ones for the same
/// sequence number, the sender has used that number twice.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chain(u32);

/// A client's message, numbered.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Letter {
    pub id: u64,
    pub sequence: u64,
    pub previous: Chain,
    pub key: String,
    /// The payload's CRC-32, taken as it came from the client.
    pub checksum: u32,
    pub payload: Bytes,
}

impl Letter {
    /// Whether a client could have sent it. Its key goes into a line of its receiver's protocol.
    pub fn is_sound(&self) -> bool {
        check_key(&self.key).is_ok()
            && self.sequence < MAX_COUNTED
            && self.payload.len() <= MESSAGE_BYTES
    }

    pub fn chain(&self) -> Chain {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.previous.0);
        hasher.update(&self.checksum.to_le_bytes());
        hasher.update(self.key.as_bytes());
        Chain(hasher.finalize())
    }
}

/// How far a ledger has got.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The last epoch that was reserved. Each run of a NIC writes in an epoch of its own.
    pub epoch: u64,
    /// The position of the last entry. It only grows, though not in even steps.
    pub mark: u64,
}

impl Progress {
    /// The least progress that includes both.
    #[must_use]
    pub fn join(self, other: Self) -> Self {
        Self { epoch: self.epoch.max(other.epoch), mark: self.mark.max(other.mark) }
    }

    /// Whether the epoch in which `mark` was written had been reserved by then.
    pub(crate) fn has_reserved_epoch_of(self, mark: u64) -> bool {
        mark / MARKS_PER_EPOCH <= self.epoch
    }

    pub(crate) fn is_sound(&self) -> bool {
        self.epoch < MAX_COUNTED / MARKS_PER_EPOCH && self.has_reserved_epoch_of(self.mark)
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Entry {
    /// Replaces the whole ledger, with a backup's copy at a NIC or with the NIC's at a backup.
    Snapshot(Box<Ledger>),
    /// The office intends to write in this epoch. The mark does not change.
    ReserveEpoch(u64),
    /// The first entry in the epoch that was reserved.
    BeginEpoch,
    /// A client has handed over a message.
    Posted { stream: StreamId, letter: Letter, at_ns: u64 },
    /// The stream's oldest pending letter has been confirmed or given up.
    Ended { stream: StreamId, outcome: Outcome, at_ns: u64 },
    /// A letter has entered the inbox.
    Received { stream: StreamId, letter: Letter, at_ns: u64 },
    /// A client is done with the inbox up to this position.
    Acknowledged { position: u64 },
    /// A peer has shown that this ledger is behind. A restart must not forget that. The mark does
    /// not change, so that any later copy can still replace the ledger.
    FoundBehind { evidence: String },
}

impl Entry {
    /// Roughly what it takes to write down.
    pub fn weight(&self) -> usize {
        match self {
            Self::Snapshot(ledger) => ledger.weight(),
            Self::Posted { letter, .. } | Self::Received { letter, .. } => {
                limits::weight(&letter.payload)
            }
            _ => OVERHEAD_BYTES,
        }
    }
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Ledger {
    /// See [`Progress`].
    pub epoch: u64,
    pub mark: u64,
    pub outbox: Outbox,
    pub inbox: Inbox,
    /// The mark at which a letter last entered the inbox.
    pub last_received_mark: u64,
    pub found_behind: Option<String>,
    /// The latest simulated time in any entry.
    pub latest_ns: u64,
    /// A note for each letter that has been received or has ended.
    history: Vec<Note>,
}

impl Ledger {
    pub fn progress(&self) -> Progress {
        Progress { epoch: self.epoch, mark: self.mark }
    }

    /// Whether entries could have made it. One that is read from a disk must be, before it is used.
    pub fn is_sound(&self) -> bool {
        self.progress().is_sound() && self.outbox.is_sound() && self.inbox.is_sound()
    }

    /// Whether an office could have made `entry` next. Only then may it be applied.
    pub fn admits(&self, entry: &Entry) -> bool {
        let (outbox, inbox) = (&self.outbox, &self.inbox);
        match entry {
            Entry::Snapshot(ledger) => ledger.is_sound(),
            Entry::ReserveEpoch(epoch) => Progress { epoch: *epoch, mark: self.mark }.is_sound(),
            Entry::BeginEpoch => self.epoch * MARKS_PER_EPOCH > self.mark,
            Entry::FoundBehind { .. } => true,
            Entry::Posted { stream, letter, .. } => {
                letter.is_sound() && outbox.admits(*stream, letter)
            }
            Entry::Ended { stream, .. } => !outbox.stream(*stream).pending.is_empty(),
            Entry::Received { stream, letter, .. } => {
                letter.is_sound() && letter.sequence >= inbox.receipt(*stream).next
            }
            Entry::Acknowledged { position } => {
                (inbox.acknowledged()..=inbox.last_position()).contains(position)
            }
        }
    }

    pub fn apply(&mut self, entry: Entry) {
        if !matches!(entry, Entry::ReserveEpoch(_) | Entry::FoundBehind { .. }) {
            self.mark += 1;
        }
        match entry {
            Entry::Snapshot(ledger) => *self = *ledger,
            Entry::ReserveEpoch(epoch) => self.epoch = epoch,
            Entry::BeginEpoch => self.mark = self.epoch * MARKS_PER_EPOCH,
            Entry::Posted { stream, letter, at_ns } => {
                let at_ns = self.advance_clock(at_ns);
                self.outbox.push(stream, Posted { letter, at_ns, mark: self.mark });
            }
            Entry::Ended { stream, outcome, at_ns } => {
                let at_ns = self.advance_clock(at_ns);
                let posted = &self.outbox.stream(stream).pending[0];
                let role = Role::Sender { started_ns: posted.at_ns, outcome: Some(outcome) };
                self.history.push(Note::new(stream, &posted.letter, role, at_ns));
                self.outbox.end_oldest(stream, outcome);
            }
            Entry::Received { stream, letter, at_ns } => {
                let at_ns = self.advance_clock(at_ns);
                self.history.push(Note::new(stream, &letter, Role::Receiver, at_ns));
                self.last_received_mark = self.mark;
                self.inbox.push(stream, letter);
            }
            Entry::Acknowledged { position } => self.inbox.free_through(position),
            Entry::FoundBehind { evidence } => self.found_behind = Some(evidence),
        }
    }

    /// A note for every message that this host has received or accepted, pending ones last.
    pub fn notes(&self) -> Vec<Note> {
        let pending = self.outbox.stream_ids().flat_map(|stream| {
            self.outbox.stream(stream).pending.iter().map(
                move |Posted { letter, at_ns, .. }| {
                    Note::new(
                        stream,
                        letter,
                        Role::Sender { started_ns: *at_ns, outcome: None },
                        *at_ns,
                    )
                },
            )
        });
        self.history.iter().copied().chain(pending).collect()
    }

    /// Roughly what it takes to write down.
    pub fn weight(&self) -> usize {
        self.outbox.weight() + self.inbox.weight() + self.history.len() * NOTE_BYTES
    }

    /// A NIC that returns with an old disk may have an old clock for a moment, but the record must
    /// keep its messages in order. Returns the time to record.
    fn advance_clock(&mut self, at_ns: u64) -> u64 {
        self.latest_ns = self.latest_ns.max(at_ns);
        self.latest_ns
    }
}
