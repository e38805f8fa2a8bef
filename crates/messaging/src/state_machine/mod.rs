//! Every decision of an endpoint, without I/O or a clock.
//!
//! A round is: any number of `handle_*` calls, then [`StateMachine::decide`], whose entries the
//! caller makes durable, and only then [`StateMachine::release`]. While a slow disk holds that up, the
//! caller offers no request, datagram or backup's answer, and calls [`StateMachine::await_own_disk`].

mod fencing;
mod patience;
mod peer_evidence;
mod peers;
mod recovery;
mod retransmitter;
mod sessions;
mod shipping;
#[cfg(test)]
mod simulation;
mod slow_disks;
#[cfg(test)]
mod step_tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;

pub use patience::WallClock;
pub use peer_evidence::{PeerAnswers, PeerEvidence};
pub use recovery::{Freshness, LeafProgress};
use retransmitter::Retransmitter;
use sessions::Session;
use shipping::Backup;

use crate::protocol::Reply;
use crate::replication::BackupRequest;
use crate::state::{DurableState, Entry, Progress, StreamId};
use crate::{Config, Datagram, Error};

/// Names a client's connection. None is used twice.
pub type ClientId = u64;

/// Something that the world outside will learn.
#[derive(Debug)]
pub enum Effect {
    Datagram(Datagram),
    Reply(ClientId, Reply),
    /// A request for the backup at this index in the configuration.
    AskBackup(usize, BackupRequest),
}

/// A reply that waits for the backups to confirm the `round` in which it was made, and after that
/// for a leaf to store `lsn`.
struct UnconfirmedReply {
    round: u64,
    lsn: u64,
    client: ClientId,
    reply: Reply,
}

pub struct StateMachine {
    config: Config,
    state: DurableState,
    /// Applied to the durable state, but not yet handed to the journal.
    entries: Vec<Entry>,
    stage: Stage,
    /// Whether it has ever reached [`Stage::Serving`].
    has_served: bool,
    /// How sure it is of the copy that it catches up from, once it has chosen one.
    freshness: Option<Freshness>,
    /// The furthest progress that a leaf has said that it stores, once one has answered.
    leaf_progress: Option<LeafProgress>,
    is_a_leaf_down: bool,
    is_a_leaf_writing: bool,
    /// The leaves' LSN when the backups were last asked again, because no copy seemed to reach it.
    sought_lsn: u64,
    /// The number of the present round, from 1.
    round: u64,
    /// Oldest first.
    unconfirmed_replies: VecDeque<UnconfirmedReply>,
    /// Effects, by the LSN that they wait for.
    held: BTreeMap<u64, Vec<Effect>>,

    /// In the order of the configuration.
    backups: Vec<Backup>,
    backup_requests: Vec<Effect>,
    replicated: Option<Progress>,
    /// See [`Self::doubt_round`] and [`Self::handle_leaves_pong`].
    doubt_round: Option<u64>,
    leaves_pong_round: u64,
    any_leaf_pong_round: u64,
    /// The round in which a leaf was found to know the epoch that is being reserved.
    epoch_known_round: Option<u64>,
    /// The highest epoch that anyone knew of when the endpoint caught up.
    highest_epoch: u64,
    /// An epoch that has been used, although every disk may have forgotten it.
    spent_epoch: u64,
    /// The LSN that the durable state had when this process last began an epoch.
    lsn_before_epoch: Option<u64>,
    /// Whether a client or a peer is waiting for the endpoint to start serving.
    is_needed: bool,
    /// The datagrams that came before it did, with their sources, and the sum of their weights.
    early_datagrams: Vec<(u32, Vec<u8>)>,
    early_bytes: usize,
    peer_answers: PeerAnswers,
    gone_hosts: BTreeSet<u32>,
    /// What other hosts have said, until it has been compared with the durable state.
    peer_evidence: BTreeMap<u32, PeerEvidence>,

    /// One for each stream that has something under way.
    retransmitters: BTreeMap<StreamId, Retransmitter>,
    /// The message in each datagram that the transport still has.
    in_transport: BTreeMap<u64, (StreamId, u64)>,
    last_datagram_id: u64,
    receipts_owed: BTreeSet<StreamId>,
    /// For each stream, the LSN of its latest arrival, until that is committed. That of one which came
    /// before the endpoint served is not known yet.
    uncommitted_arrivals: BTreeMap<StreamId, Option<u64>>,
    /// Since when it has waited for disks without making up for that time.
    disk_wait_since_ns: Option<u64>,
    wall_clock: Option<WallClock>,

    sessions: BTreeMap<ClientId, Session>,
    /// The positions in the inbox that have arrived since this process started, and that no client
    /// has been sent.
    unseen: BTreeSet<u64>,
}

impl StateMachine {
    pub fn new(config: Config, state: DurableState) -> Self {
        Self {
            backups: config.backups.iter().map(|_| Backup::default()).collect(),
            config,
            state,
            entries: Vec::new(),
            stage: Stage::CatchingUp,
            has_served: false,
            freshness: None,
            leaf_progress: None,
            is_a_leaf_down: false,
            is_a_leaf_writing: false,
            sought_lsn: 0,
            round: 1,
            unconfirmed_replies: VecDeque::new(),
            held: BTreeMap::new(),
            backup_requests: Vec::new(),
            replicated: None,
            doubt_round: None,
            leaves_pong_round: 0,
            any_leaf_pong_round: 0,
            epoch_known_round: None,
            highest_epoch: 0,
            spent_epoch: 0,
            lsn_before_epoch: None,
            is_needed: false,
            early_datagrams: Vec::new(),
            early_bytes: 0,
            peer_answers: PeerAnswers::FromAll,
            gone_hosts: BTreeSet::new(),
            peer_evidence: BTreeMap::new(),
            retransmitters: BTreeMap::new(),
            in_transport: BTreeMap::new(),
            last_datagram_id: 0,
            receipts_owed: BTreeSet::new(),
            uncommitted_arrivals: BTreeMap::new(),
            disk_wait_since_ns: None,
            wall_clock: None,
            sessions: BTreeMap::new(),
            unseen: BTreeSet::new(),
        }
    }

    pub fn state(&self) -> &DurableState {
        &self.state
    }

    /// Acts on the passing of time. Returns what must be on disk before the next `release`.
    pub fn decide(&mut self, now_ns: u64) -> Result<Vec<Entry>, Error> {
        self.recover(now_ns)?;
        self.excuse_slow_disks(now_ns);
        if self.is_open() {
            self.give_up_overdue(now_ns);
            self.send_receipts();
            self.send_messages(now_ns);
            self.feed_receivers();
        }
        Ok(mem::take(&mut self.entries))
    }

    /// Returns the requests for backups, and the effects that no lost disk could now take back.
    pub fn release(&mut self) -> Result<Vec<Effect>, Error> {
        assert!(self.entries.is_empty(), "entries are written before their effects are let out");
        // A backup may have been given a later copy since, so the endpoint first tries to catch up.
        if self.has_caught_up()
            && let Some(evidence) = self.state.found_behind.clone()
        {
            return Err(Error::Behind { evidence });
        }
        self.count_copies();
        self.ship();
        self.round += 1;
        while self.unconfirmed_replies.front().is_some_and(|it| self.is_round_confirmed(it.round))
            && let Some(UnconfirmedReply { lsn, client, reply, .. }) =
                self.unconfirmed_replies.pop_front()
        {
            self.hold(lsn, Effect::Reply(client, reply));
        }
        let later = self.held.split_off(&(self.final_lsn() + 1));
        let mut effects = mem::take(&mut self.backup_requests);
        effects.extend(mem::replace(&mut self.held, later).into_values().flatten());
        Ok(effects)
    }

    /// The LSN up to which the journal is on this disk and on a quorum, and known to a leaf.
    fn committed_lsn(&self) -> u64 {
        self.leaf_progress.unwrap_or_default().progress.lsn
    }

    /// The LSN up to which no other process can replace the journal's entries with its own.
    ///
    /// Entries of an earlier epoch may be on a quorum, and still lose to the higher LSN of a process
    /// that began an epoch in between. As in Raft, they are safe only once an entry of the present
    /// epoch has followed them there.
    fn final_lsn(&self) -> u64 {
        let replicated = self.replicated.filter(|it| it.has_begun(self.state.epoch));
        replicated.unwrap_or_default().lsn.min(self.committed_lsn())
    }

    /// Whether the durable state can be trusted, as far as anyone has said, and may be written to.
    fn is_open(&self) -> bool {
        self.stage == Stage::Serving && self.state.found_behind.is_none()
    }

    fn record(&mut self, entry: Entry) {
        self.backups.iter_mut().for_each(|backup| backup.enqueue(&entry));
        self.state.apply(entry.clone());
        self.entries.push(entry);
    }

    fn hold(&mut self, lsn: u64, effect: Effect) {
        self.held.entry(lsn).or_default().push(effect);
    }
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Stage {
    /// The durable state may be old.
    CatchingUp,
    /// This host has never sent or received anything. It writes nothing until it is needed.
    Unused,
    /// The leaf and the backups know of nothing later, but other hosts may.
    AskingPeers,
    /// The durable state is up to date, and its epoch is on its way to the backups and to a leaf.
    ReservingEpoch,
    Serving,
}
