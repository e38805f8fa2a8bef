//! All that an endpoint must remember across a crash.
//!
//! It changes only by [`Entry`], so replaying the journal's entries rebuilds it exactly.

pub mod format_2;
pub mod format_3;
mod history;
mod inbox;
mod outbox;

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use history::{HistoryEntry, Role};
pub use inbox::{Inbox, Receipt};
pub use outbox::{Outbox, PendingMessage, Stream};

use crate::limits::{self, MESSAGE_BYTES, OVERHEAD_BYTES};
use crate::protocol::{Outcome, check_key};

/// The LSNs of an epoch start at this multiple of its number, so they are above all earlier ones.
/// No run of a NIC writes so many entries, since the history of their messages would take terabytes
/// of memory.
const LSNS_PER_EPOCH: u64 = 100_000_000_000;

/// About what a [`HistoryEntry`] takes in a journal.
const HISTORY_ENTRY_BYTES: usize = 32;

/// No endpoint counts so far, and one that goes on from here does not overflow.
const MAX_COUNTER: u64 = u64::MAX / 2;

/// The host at a stream's other end, and its priority.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamId {
    pub peer: u32,
    pub priority: u8,
}

/// A hash of a stream's history up to some message. If two endpoints have different ones for the
/// same sequence number, the sender has used that number twice.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainHash([u8; 8]);

impl ChainHash {
    /// Stands for a history from a journal of [format 3](format_3).
    const UNKNOWN: Self = Self([0xff; 8]);

    /// Whether both may stand for the same history.
    pub fn matches(self, other: Self) -> bool {
        self == other || [self, other].contains(&Self::UNKNOWN)
    }
}

/// 16 bytes of the BLAKE3 hash of a key or a payload. Unlike a CRC, it can stand for those bytes:
/// two that are equal come from equal bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fingerprint([u8; 16]);

impl Fingerprint {
    pub fn of(bytes: impl AsRef<[u8]>) -> Self {
        Self(*blake3::hash(bytes.as_ref()).as_bytes().first_chunk().expect("it has 32"))
    }

    /// Stands for a payload of which a journal of [format 3](format_3) has kept only the CRC-32.
    fn of_checksum(checksum: u32) -> Self {
        Self(u128::from(checksum).to_le_bytes())
    }

    /// Whether it stands for this `payload`.
    pub fn matches(self, payload: &[u8]) -> bool {
        self == Self::of(payload) || self == Self::of_checksum(crc32fast::hash(payload))
    }
}

/// A client's message, numbered.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Message {
    pub id: u64,
    pub sequence: u64,
    pub previous: ChainHash,
    pub key: String,
    /// The payload's CRC-32, taken as it came from the client.
    pub checksum: u32,
    pub payload: Bytes,
}

impl Message {
    /// Whether a client could have sent it. Its key goes into a line of its receiver's protocol.
    pub fn is_valid(&self) -> bool {
        check_key(&self.key).is_ok()
            && self.sequence < MAX_COUNTER
            && self.payload.len() <= MESSAGE_BYTES
    }

    pub fn chain(&self) -> ChainHash {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.previous.0);
        hasher.update(&Fingerprint::of(&self.key).0);
        hasher.update(&self.payload);
        ChainHash(*hasher.finalize().as_bytes().first_chunk().expect("it has 32"))
    }
}

/// How far a journal has got.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The last epoch that was reserved. Each run of a NIC writes in an epoch of its own.
    pub epoch: u64,
    /// The log sequence number (LSN) of the last entry. It only grows, and jumps at each new epoch.
    pub lsn: u64,
}

impl Progress {
    /// The least progress that includes both.
    #[must_use]
    pub fn join(self, other: Self) -> Self {
        Self { epoch: self.epoch.max(other.epoch), lsn: self.lsn.max(other.lsn) }
    }

    /// Whether it is at least as far as `other`, in both its epoch and its LSN.
    pub(crate) fn includes(self, other: Self) -> bool {
        self.join(other) == self
    }

    /// Whether the epoch in which `lsn` was written had been reserved by then.
    pub(crate) fn has_reserved_epoch_of(self, lsn: u64) -> bool {
        lsn / LSNS_PER_EPOCH <= self.epoch
    }

    /// Whether `lsn` is that of an epoch's first entry, which changes nothing else.
    pub fn is_start_of_epoch(lsn: u64) -> bool {
        lsn.is_multiple_of(LSNS_PER_EPOCH)
    }

    /// Whether the last entry was written in `epoch`, or in a later one.
    pub(crate) fn has_begun(self, epoch: u64) -> bool {
        self.lsn / LSNS_PER_EPOCH >= epoch
    }

    pub(crate) fn is_valid(&self) -> bool {
        self.epoch < MAX_COUNTER / LSNS_PER_EPOCH && self.has_reserved_epoch_of(self.lsn)
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Entry {
    /// Replaces the whole durable state, with a backup's copy at a NIC or with the NIC's at a
    /// backup.
    Snapshot(Box<DurableState>),
    /// The endpoint intends to write in this epoch. The LSN does not change.
    ReserveEpoch(u64),
    /// The first entry in the epoch that was reserved.
    BeginEpoch,
    /// A client has handed over a message.
    Submitted { stream: StreamId, message: Message, at_ns: u64 },
    /// The stream's oldest pending message has been confirmed or given up.
    Ended { stream: StreamId, outcome: Outcome, at_ns: u64 },
    /// A message has entered the inbox.
    Received { stream: StreamId, message: Message, at_ns: u64 },
    /// A client is done with the inbox up to this position.
    Acknowledged { position: u64 },
    /// A peer has shown that this durable state is behind. A restart must not forget that. The LSN
    /// does not change, so that any later copy can still replace the durable state.
    FoundBehind { evidence: String },
}

impl Entry {
    /// Roughly what it takes to write down.
    pub fn weight(&self) -> usize {
        match self {
            Self::Snapshot(state) => state.weight(),
            Self::Submitted { message, .. } | Self::Received { message, .. } => {
                limits::weight(&message.payload)
            }
            _ => OVERHEAD_BYTES,
        }
    }
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct DurableState {
    /// See [`Progress`].
    pub epoch: u64,
    pub lsn: u64,
    pub outbox: Outbox,
    pub inbox: Inbox,
    /// The LSN at which a message last entered the inbox.
    pub last_received_lsn: u64,
    pub found_behind: Option<String>,
    /// The latest simulated time in any entry.
    pub latest_ns: u64,
    /// An entry for each message that has been received or has ended.
    history: Vec<HistoryEntry>,
}

impl DurableState {
    pub fn progress(&self) -> Progress {
        Progress { epoch: self.epoch, lsn: self.lsn }
    }

    /// Whether entries could have made it. One that is read from a disk must be, before it is used.
    pub fn is_valid(&self) -> bool {
        self.progress().is_valid() && self.outbox.is_valid() && self.inbox.is_valid()
    }

    /// Whether an endpoint could have made `entry` next. Only then may it be applied.
    pub fn admits(&self, entry: &Entry) -> bool {
        let (outbox, inbox) = (&self.outbox, &self.inbox);
        match entry {
            Entry::Snapshot(state) => state.is_valid(),
            Entry::ReserveEpoch(epoch) => Progress { epoch: *epoch, lsn: self.lsn }.is_valid(),
            Entry::BeginEpoch => self.epoch * LSNS_PER_EPOCH > self.lsn,
            Entry::FoundBehind { .. } => true,
            Entry::Submitted { stream, message, .. } => {
                message.is_valid() && outbox.admits(*stream, message)
            }
            Entry::Ended { stream, .. } => !outbox.stream(*stream).pending.is_empty(),
            Entry::Received { stream, message, .. } => {
                message.is_valid() && message.sequence >= inbox.receipt(*stream).next
            }
            Entry::Acknowledged { position } => {
                (inbox.acknowledged()..=inbox.last_position()).contains(position)
            }
        }
    }

    pub fn apply(&mut self, entry: Entry) {
        if !matches!(entry, Entry::ReserveEpoch(_) | Entry::FoundBehind { .. }) {
            self.lsn += 1;
        }
        match entry {
            Entry::Snapshot(state) => *self = *state,
            Entry::ReserveEpoch(epoch) => self.epoch = epoch,
            Entry::BeginEpoch => self.lsn = self.epoch * LSNS_PER_EPOCH,
            Entry::Submitted { stream, message, at_ns } => {
                let at_ns = self.advance_clock(at_ns);
                self.outbox.push(stream, PendingMessage { message, at_ns, lsn: self.lsn });
            }
            Entry::Ended { stream, outcome, at_ns } => {
                let at_ns = self.advance_clock(at_ns);
                let pending = &self.outbox.stream(stream).pending[0];
                let role = Role::Sender { started_ns: pending.at_ns, outcome: Some(outcome) };
                self.history.push(HistoryEntry::new(stream, &pending.message, role, at_ns));
                self.outbox.end_oldest(stream, outcome);
            }
            Entry::Received { stream, message, at_ns } => {
                let at_ns = self.advance_clock(at_ns);
                self.history.push(HistoryEntry::new(stream, &message, Role::Receiver, at_ns));
                self.last_received_lsn = self.lsn;
                self.inbox.push(stream, message);
            }
            Entry::Acknowledged { position } => self.inbox.free_through(position),
            Entry::FoundBehind { evidence } => self.found_behind = Some(evidence),
        }
    }

    /// An entry for every message that this host has received or accepted, pending ones last.
    pub fn history(&self) -> Vec<HistoryEntry> {
        let pending = self.outbox.stream_ids().flat_map(|stream| {
            self.outbox.stream(stream).pending.iter().map(
                move |PendingMessage { message, at_ns, .. }| {
                    HistoryEntry::new(
                        stream,
                        message,
                        Role::Sender { started_ns: *at_ns, outcome: None },
                        *at_ns,
                    )
                },
            )
        });
        self.history.iter().copied().chain(pending).collect()
    }

    /// Begins the history with those of the `earlier` entries that it lacks.
    pub fn prepend_history(&mut self, earlier: impl Iterator<Item = HistoryEntry>) {
        let mut known = BTreeSet::from_iter(self.history().into_iter().map(|entry| entry.id));
        self.history.splice(..0, earlier.filter(|entry| known.insert(entry.id)));
        self.latest_ns = self.history.iter().map(|it| it.at_ns).fold(self.latest_ns, u64::max);
    }

    /// Roughly what it takes to write down.
    pub fn weight(&self) -> usize {
        self.outbox.weight() + self.inbox.weight() + self.history.len() * HISTORY_ENTRY_BYTES
    }

    /// A NIC that returns with an old disk may have an old clock for a moment, but the record must
    /// keep its messages in order. Returns the time to record.
    fn advance_clock(&mut self, at_ns: u64) -> u64 {
        self.latest_ns = self.latest_ns.max(at_ns);
        self.latest_ns
    }
}
