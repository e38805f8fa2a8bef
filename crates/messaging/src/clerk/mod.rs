//! Every decision of an office, without I/O or a clock.
//!
//! A round is: any number of `handle_*` calls, then [`Clerk::decide`], whose entries the caller
//! makes durable, and only then [`Clerk::release`].

mod courier;
mod peers;
mod recovery;
mod sessions;
mod shipping;
#[cfg(test)]
mod simulation;
#[cfg(test)]
mod stories;
mod testimony;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use courier::Courier;
use recovery::Stage;
pub use recovery::{Freshness, Witnessed};
use sessions::Session;
use shipping::Backup;
pub use testimony::Testimony;

use crate::ledger::{Entry, Ledger, Progress, StreamId};
use crate::protocol::Reply;
use crate::replication::BackupRequest;
use crate::{Config, Error, Parcel};

/// Names a client's connection. None is used twice.
pub type ClientId = u64;

/// Something that the world outside will learn.
#[derive(Debug)]
pub enum Effect {
    Parcel(Parcel),
    Reply(ClientId, Reply),
    /// A request for the backup at this index in the configuration.
    AskBackup(usize, BackupRequest),
}

pub struct Clerk {
    config: Config,
    ledger: Ledger,
    /// Applied to the ledger, but not yet handed to the journal.
    entries: Vec<Entry>,
    stage: Stage,
    /// How sure it is of the copy that it catches up from, once it has chosen one.
    freshness: Option<Freshness>,
    /// All that the leaf has vouched for, once it has spoken.
    witnessed: Option<Witnessed>,
    /// Effects, by the mark that they wait for.
    held: BTreeMap<u64, Vec<Effect>>,

    /// In the order of the configuration.
    backups: Vec<Backup>,
    backup_requests: Vec<Effect>,
    replicated: Option<Progress>,
    /// The highest epoch that anyone knew of when the office caught up.
    highest_epoch: u64,
    /// Whether a client or a peer is waiting for the office to start serving.
    is_wanted: bool,
    /// The parcels that came before it did, with their sources, and the sum of their weights.
    early_parcels: Vec<(u32, Vec<u8>)>,
    early_bytes: usize,
    /// Whether other hosts are still being asked what they know of this one.
    awaits_peers: bool,
    /// What they have said, until it has been compared with the ledger.
    testimonies: BTreeMap<u32, Testimony>,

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
            backups: config.backups.iter().map(|_| Backup::default()).collect(),
            config,
            ledger,
            entries: Vec::new(),
            stage: Stage::CatchingUp,
            freshness: None,
            witnessed: None,
            held: BTreeMap::new(),
            backup_requests: Vec::new(),
            replicated: None,
            highest_epoch: 0,
            is_wanted: false,
            early_parcels: Vec::new(),
            early_bytes: 0,
            awaits_peers: false,
            testimonies: BTreeMap::new(),
            couriers: BTreeMap::new(),
            tickets: BTreeMap::new(),
            last_ticket: 0,
            receipts_owed: BTreeSet::new(),
            sessions: BTreeMap::new(),
        }
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// Acts on the passing of time. Returns what must be on disk before the next `release`.
    pub fn decide(&mut self, now_ns: u64) -> Result<Vec<Entry>, Error> {
        self.recover(now_ns)?;
        if self.is_open() {
            self.give_up_overdue(now_ns);
            self.send_receipts();
            self.send_letters(now_ns);
            self.feed_receivers();
        }
        Ok(mem::take(&mut self.entries))
    }

    /// Returns the requests for backups, and the effects that no lost disk could now take back.
    pub fn release(&mut self) -> Result<Vec<Effect>, Error> {
        assert!(self.entries.is_empty(), "entries are written before their effects are let out");
        // A backup may have been given a later copy since, so the office first tries to catch up.
        if self.has_caught_up()
            && let Some(evidence) = self.ledger.found_behind.clone()
        {
            return Err(Error::Behind { evidence });
        }
        self.count_copies();
        self.ship();
        let later = self.held.split_off(&(self.witnessed_mark() + 1));
        let mut effects = mem::take(&mut self.backup_requests);
        effects.extend(mem::replace(&mut self.held, later).into_values().flatten());
        Ok(effects)
    }

    fn witnessed_mark(&self) -> u64 {
        self.witnessed.unwrap_or_default().progress.mark
    }

    /// Whether the ledger can be trusted, as far as anyone has said, and may be written to.
    fn is_open(&self) -> bool {
        self.stage == Stage::Serving && self.ledger.found_behind.is_none()
    }

    fn record(&mut self, entry: Entry) {
        self.backups.iter_mut().for_each(|backup| backup.enqueue(&entry));
        self.ledger.apply(entry.clone());
        self.entries.push(entry);
    }

    fn hold(&mut self, mark: u64, effect: Effect) {
        self.held.entry(mark).or_default().push(effect);
    }
}
