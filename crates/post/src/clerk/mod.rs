//! Every decision of an office, without I/O or a clock.
//!
//! A round is: any number of `handle_*` calls, then [`Clerk::decide`], whose entries the caller
//! makes durable, and only then [`Clerk::release`].

mod courier;
mod peers;
mod sessions;
#[cfg(test)]
mod simulation;
#[cfg(test)]
mod stories;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use courier::Courier;
use sessions::Session;

use crate::ledger::{Entry, Ledger, StreamId};
use crate::protocol::Reply;
use crate::{Config, Error, Note, Parcel};

/// Names a client's connection. None is used twice.
pub type ClientId = u64;

/// Something that the world outside will learn.
#[derive(Debug)]
pub enum Effect {
    Parcel(Parcel),
    Reply(ClientId, Reply),
    Note(Note),
}

pub struct Clerk {
    config: Config,
    ledger: Ledger,
    /// Applied to the ledger, but not yet handed to the journal.
    entries: Vec<Entry>,
    has_written: bool,
    /// The highest mark that the leaf has vouched for, once it has spoken.
    witnessed: Option<u64>,
    /// Effects, by the mark that they wait for.
    held: BTreeMap<u64, Vec<Effect>>,

    /// One for each stream that has something under way.
    couriers: BTreeMap<StreamId, Courier>,
    /// The letter in each parcel that the transport still has.
    tickets: BTreeMap<u64, (StreamId, u64)>,
    last_ticket: u64,
    receipts_owed: BTreeSet<StreamId>,

    sessions: BTreeMap<ClientId, Session>,
}

impl Clerk {
    pub fn new(config: Config, ledger: Ledger) -> Self {
        Self {
            couriers: ledger.outbox.stream_ids().map(|id| (id, Courier::default())).collect(),
            config,
            ledger,
            entries: Vec::new(),
            has_written: false,
            witnessed: None,
            held: BTreeMap::new(),
            tickets: BTreeMap::new(),
            last_ticket: 0,
            receipts_owed: BTreeSet::new(),
            sessions: BTreeMap::new(),
        }
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// The leaf holds `mark`. A leaf that has lost its disk holds less than it once did.
    pub fn handle_witness(&mut self, mark: u64) -> Result<(), Error> {
        let ours = self.ledger.mark;
        if mark > ours {
            let evidence = format!("its journal ends at mark {ours}, but its leaf has seen {mark}");
            return Err(Error::Behind { evidence });
        }
        self.witnessed = self.witnessed.max(Some(mark));
        self.check_standing()
    }

    /// Acts on the passing of time. Returns what must be on disk before the next `release`.
    pub fn decide(&mut self, now_ns: u64) -> Vec<Entry> {
        if self.is_open() {
            self.give_up_overdue(now_ns);
            self.send_receipts();
            self.send_letters(now_ns);
            self.feed_receivers();
        }
        mem::take(&mut self.entries)
    }

    /// The effects that no old disk could now take back unnoticed.
    pub fn release(&mut self) -> Result<Vec<Effect>, Error> {
        assert!(self.entries.is_empty(), "entries are written before their effects are let out");
        self.check_standing()?;
        let later = self.held.split_off(&self.witnessed.map_or(0, |mark| mark + 1));
        Ok(mem::replace(&mut self.held, later).into_values().flatten().collect())
    }

    fn check_standing(&self) -> Result<(), Error> {
        self.ledger.found_behind.clone().map_or(Ok(()), |evidence| Err(Error::Behind { evidence }))
    }

    /// Whether the ledger can be trusted, as far as anyone has said.
    fn is_open(&self) -> bool {
        self.witnessed.is_some() && self.ledger.found_behind.is_none()
    }

    fn record(&mut self, entry: Entry) {
        if !mem::replace(&mut self.has_written, true) {
            self.record(Entry::NewLife);
        }
        // A note waits for no witness: a crash in the meantime would leave a hole in the record.
        if let Some(note) = self.ledger.note_for(&entry) {
            self.hold(0, Effect::Note(note));
        }
        self.ledger.apply(entry.clone());
        self.entries.push(entry);
    }

    fn hold(&mut self, mark: u64, effect: Effect) {
        self.held.entry(mark).or_default().push(effect);
    }
}
