//! All that an office must remember across a crash.
//!
//! It changes only by [`Entry`], so replaying the journal's entries rebuilds it exactly.

mod inbox;
mod outbox;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use inbox::{Inbox, Receipt};
pub use outbox::{Outbox, Posted, Stream};

use crate::Note;
use crate::limits::MESSAGE_BYTES;
use crate::protocol::{Outcome, check_key};

/// Each life of an office starts its marks at a multiple of this. A copy of the disk that holds
/// the unwitnessed end of one life is then behind all that a later life did without that end.
const MARKS_PER_LIFE: u64 = 1_000_000_000;

/// No office counts so far, and one that goes on from here does not overflow.
const MOST_COUNTED: u64 = u64::MAX / 2;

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
            && self.sequence < MOST_COUNTED
            && self.payload.len() <= MESSAGE_BYTES
    }

    pub fn chain(&self) -> Chain {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.previous.0);
        hasher.update(&self.checksum.to_le_bytes());
        hasher.update(self.key.as_bytes());
        Chain(hasher.finalize())
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Entry {
    /// The first entry since the office was opened.
    NewLife,
    /// A client has handed over a message.
    Posted { stream: StreamId, letter: Letter, at_ns: u64 },
    /// The stream's oldest pending letter has been confirmed or given up.
    Ended { stream: StreamId, outcome: Outcome },
    /// A letter has entered the inbox.
    Received { stream: StreamId, letter: Letter },
    /// A client is done with the inbox up to this position.
    Acknowledged { position: u64 },
    /// A peer has shown that this ledger is behind. A restart must not forget that.
    FoundBehind { evidence: String },
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Ledger {
    /// Grows with every entry.
    pub mark: u64,
    pub outbox: Outbox,
    pub inbox: Inbox,
    pub found_behind: Option<String>,
}

impl Ledger {
    /// Whether entries could have made it. One that is read from a disk must be, before it is used.
    pub fn is_sound(&self) -> bool {
        self.mark < MOST_COUNTED && self.outbox.is_sound() && self.inbox.is_sound()
    }

    /// Whether an office could have made `entry` next. Only then may it be applied.
    pub fn admits(&self, entry: &Entry) -> bool {
        let (outbox, inbox) = (&self.outbox, &self.inbox);
        match entry {
            Entry::NewLife | Entry::FoundBehind { .. } => true,
            Entry::Posted { stream, letter, .. } => {
                letter.is_sound() && outbox.admits(*stream, letter)
            }
            Entry::Ended { stream, .. } => !outbox.stream(*stream).pending.is_empty(),
            Entry::Received { stream, letter } => {
                letter.is_sound() && letter.sequence >= inbox.receipt(*stream).next
            }
            Entry::Acknowledged { position } => {
                (inbox.acknowledged()..=inbox.last_position()).contains(position)
            }
        }
    }

    pub fn apply(&mut self, entry: Entry) {
        self.mark += 1;
        match entry {
            Entry::NewLife => self.mark = self.mark.next_multiple_of(MARKS_PER_LIFE),
            Entry::Posted { stream, letter, at_ns } => {
                self.outbox.push(stream, Posted { letter, at_ns, mark: self.mark });
            }
            Entry::Ended { stream, outcome } => self.outbox.end_oldest(stream, outcome),
            Entry::Received { stream, letter } => self.inbox.push(stream, letter),
            Entry::Acknowledged { position } => self.inbox.free_through(position),
            Entry::FoundBehind { evidence } => self.found_behind = Some(evidence),
        }
    }

    /// What the run's record should say of an entry that is about to be applied.
    pub fn note_for(&self, entry: &Entry) -> Option<Note> {
        match entry {
            Entry::Received { stream, letter } => Some(Note::Delivered {
                id: letter.id,
                src: stream.peer,
                priority: stream.priority,
                sequence: letter.sequence,
                bytes: letter.payload.len() as u64,
            }),
            Entry::Ended { stream, outcome } => {
                let Posted { letter, at_ns, .. } = &self.outbox.stream(*stream).pending[0];
                Some(Note::Ended {
                    id: letter.id,
                    dst: stream.peer,
                    priority: stream.priority,
                    sequence: letter.sequence,
                    bytes: letter.payload.len() as u64,
                    started_ns: *at_ns,
                    is_delivered: *outcome == Outcome::Delivered,
                })
            }
            _ => None,
        }
    }

    /// Roughly what it takes to write down.
    pub fn weight(&self) -> usize {
        self.outbox.weight() + self.inbox.weight()
    }
}
