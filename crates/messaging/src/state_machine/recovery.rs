//! How an endpoint starts: it catches up with its backups, and then reserves an epoch.
//!
//! A NIC cannot tell by itself that its disk is old, so it answers nobody until it knows that its
//! durable state holds every commit that has had an effect. Each such commit is on a quorum of its
//! backups, and its LSN was reported to a leaf unless its only effect was a `failed` reply. The NIC
//! takes the latest copy that it hears of, and whom it must hear depends on its leaves:
//!
//! - Every leaf has been running since it last heard from this host, and they know an LSN above 0.
//!   That LSN is then exact, whatever has happened to any disk, so two backups are enough if one of
//!   them reaches it. Only a failure can lie beyond it. If there may be one, the two must also have
//!   kept running, since an old disk would hide it. Any two include one of every quorum.
//! - The same holds for an LSN of 0 if every leaf has that from a process which knew its history to be
//!   whole, such as the host's first, and no disk has more.
//! - One of several leaves is down, but two backups have kept running since they last stored a change.
//!   One of the two is in every quorum, so their later copy has every commit, whichever leaf knew of it.
//! - Otherwise the leaves' disks may be old too. Then every backup must answer, and so must every
//!   other host, since it may hold a receipt or a message from a later history.
//!
//! Commits that never had an effect may be left behind on some disk. So that they can never be
//! taken for later ones, each run of an endpoint numbers its commits in an epoch of its own. As
//! with a Paxos ballot, the epoch is on a quorum of backups and on a leaf's disk before anything is
//! written in it, and a backup takes nothing more from an earlier epoch. That also fences off a
//! process that was replaced while it was paused or cut off.

use std::mem;

use super::peer_evidence::PeerAnswers;
use super::shipping::{Backup, QUORUM};
use super::{Stage, StateMachine};
use crate::Error;
use crate::state::{DurableState, Entry, Progress};

/// What a leaf knows of one of its hosts, or what all the leaves of a host know together.
#[derive(Debug, Clone, Copy, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct LeafProgress {
    /// The furthest that the host has reported, according to the leaf's disk.
    pub progress: Progress,
    /// Whether the host has reported since the leaf started. If not, `progress` may be out of date.
    pub is_current: bool,
    /// Whether a process of the host has told the running leaf that it knows the host's whole history. Only
    /// then does an LSN of 0 show anything, because a leaf with an empty disk has that too.
    pub is_vouched_for: bool,
}

/// How sure a NIC can be that the copy of its journal which it starts from is the latest.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Freshness {
    /// The leaves have kept running, and the copy reaches the position that they know. If one
    /// of them is down, two backups that have kept running show the same.
    Proven,
    /// The leaves give no proof, and no disk shows a sign of loss. The copy is the latest, unless
    /// the NIC, the leaf and every backup that had a later one were all rolled back.
    Presumed,
    /// The leaves give no proof, and their disks or the NIC's are known to have lost data.
    Doubtful,
    /// The leaves give no proof, and no disk has anything. The host may never have been used.
    NoCopy,
}

impl StateMachine {
    /// Takes in the progress that the leaf stores. A leaf that has lost its disk may report less
    /// than before.
    pub fn handle_leaf_progress(&mut self, leaf_progress: LeafProgress) -> Result<(), Error> {
        if !leaf_progress.progress.is_valid() {
            return Ok(());
        }
        let known = self.leaf_progress.get_or_insert_default();
        known.progress = known.progress.join(leaf_progress.progress);
        // A NIC that found no copy, because no disk was mounted yet, may have reported LSN 0.
        known.is_current |= leaf_progress.is_current && leaf_progress.progress.lsn > 0;
        known.is_vouched_for = leaf_progress.is_vouched_for;
        self.check_for_later_history()
    }

    /// One of the host's leaves has had its time to answer, and has not. So its plane may be dead.
    pub fn set_is_a_leaf_down(&mut self, is_a_leaf_down: bool) {
        self.is_a_leaf_down = is_a_leaf_down;
    }

    /// Makes it reserve an epoch above this one, which a history that was given up may have used.
    pub fn set_spent_epoch(&mut self, epoch: u64) {
        self.spent_epoch = epoch;
    }

    /// The LSN from which this process has begun its epoch, or would begin it.
    pub fn lsn_before_epoch(&self) -> u64 {
        self.lsn_before_epoch.unwrap_or(self.state.lsn)
    }

    /// Whether any disk has shown that an earlier process has run as this endpoint.
    pub fn has_predecessor(&self) -> bool {
        self.highest_epoch > 0
    }

    /// Whether the durable state is known to hold all that this host has ever confirmed.
    pub fn has_caught_up(&self) -> bool {
        self.stage != Stage::CatchingUp
    }

    /// How sure it is of the copy that it catches up from. This is known at least one round before
    /// a backup's copy replaces its own, so that the caller can first record any doubt.
    pub fn freshness(&self) -> Option<Freshness> {
        self.freshness
    }

    /// Whether it has nothing to copy.
    pub fn is_unused(&self) -> bool {
        self.stage == Stage::Unused
    }

    /// Whether it needs connections to its backups.
    pub fn needs_backups(&self) -> bool {
        !self.is_unused() || self.doubt_round.is_some()
    }

    /// Whether every backup that can be reached has said how far its copy has got.
    pub(super) fn have_backups_answered(&self) -> bool {
        self.backups.iter().all(Backup::has_answered_or_is_unreachable)
    }

    /// Moves on through the stages, as far as the leaf's and the backups' answers allow.
    pub(super) fn recover(&mut self, now_ns: u64) -> Result<(), Error> {
        let Some(leaf) = self.leaf_progress else { return Ok(()) };
        self.check_for_later_history()?;
        if self.stage == Stage::CatchingUp && self.is_up_to_date(leaf)? {
            self.stage = Stage::Unused;
        }
        if matches!(self.stage, Stage::Unused | Stage::AskingPeers) {
            let held = self.backups.iter().filter_map(|backup| backup.held);
            let known = held.fold(leaf.progress.join(self.state.progress()), Progress::join);
            self.highest_epoch = self.highest_epoch.max(known.epoch);
        }
        // What a peer knows may be in a copy that has been put back at a backup since it was asked.
        let have_backups_answered = self.have_backups_answered();
        if self.has_caught_up() && have_backups_answered {
            self.check_peer_evidence();
        }
        if self.state.found_behind.is_some() {
            return Ok(());
        }
        if self.stage == Stage::Unused && (self.state.lsn > 0 || self.is_needed) {
            self.stage = Stage::AskingPeers;
        }
        self.dispel_doubt();
        if !self.needs_backups() {
            self.backups.iter_mut().for_each(Backup::reset);
        }
        // A backup's copy may be from a later time than the clock of a fabric that has lost its
        // disks. Serving before that time would record deliveries before their messages began.
        let is_clock_behind = now_ns < self.state.latest_ns;
        // An old durable state must not get a new epoch, or it would outrank a later copy that is
        // put back.
        if self.stage == Stage::AskingPeers
            && self.has_heard_enough_peers()
            && have_backups_answered
            && !is_clock_behind
        {
            self.reserve_epoch_after(self.highest_epoch.max(self.spent_epoch));
        } else if let Some(epoch) = self.rival_epoch(leaf) {
            self.reserve_epoch_after(epoch);
        }
        let replicated = self.replicated.unwrap_or_default();
        if self.stage == Stage::ReservingEpoch
            && replicated.epoch.min(leaf.progress.epoch) >= self.state.epoch
            && self.is_epoch_still_reserved()
        {
            self.stage = Stage::Serving;
            self.epoch_known_round = None;
            self.has_served = true;
            self.lsn_before_epoch = Some(self.state.lsn);
            self.record(Entry::BeginEpoch);
            for id in self.state.outbox.stream_ids() {
                self.retransmitters.entry(id).or_default();
            }
            self.early_bytes = 0;
            self.uncommitted_arrivals.clear();
            for (src, bytes) in mem::take(&mut self.early_datagrams) {
                self.handle_datagram(src, &bytes, now_ns);
            }
        }
        Ok(())
    }

    fn has_heard_enough_peers(&self) -> bool {
        match self.peer_answers {
            PeerAnswers::NotAsked => !self.has_predecessor(),
            PeerAnswers::Pending => false,
            PeerAnswers::FromAllThatAreUp => self.freshness == Some(Freshness::Proven),
            PeerAnswers::FromAll => true,
        }
    }

    fn reserve_epoch_after(&mut self, epoch: u64) {
        self.stage = Stage::ReservingEpoch;
        self.epoch_known_round = None;
        self.record(Entry::ReserveEpoch(epoch + 1));
    }

    /// An epoch that another process has reserved at a backup, and that this one must exceed before
    /// it may write there. Once this one has won its own epoch at a quorum, no other can. An epoch that a
    /// leaf knows, and that this process has not reported, counts too. The backups may have forgotten it.
    fn rival_epoch(&self, leaf: LeafProgress) -> Option<u64> {
        let reported = self.replicated.unwrap_or_default().epoch;
        let at_leaf = Some(leaf.progress.epoch).filter(|&epoch| epoch > reported);
        let reserved = self.backups.iter().filter_map(Backup::epoch_before_first_write);
        let epoch = reserved.chain(at_leaf).max()?;
        let is_rival = match self.stage {
            Stage::ReservingEpoch => epoch >= self.state.epoch,
            Stage::Serving => epoch > self.state.epoch,
            _ => false,
        };
        is_rival.then_some(epoch)
    }

    /// A backup or a leaf may turn out to know more than the durable state that was taken for the
    /// latest. An endpoint that has told nobody anything yet catches up again, and any other stops.
    fn check_for_later_history(&mut self) -> Result<(), Error> {
        let held = self.backups.iter().filter_map(|backup| Some(backup.held?.lsn));
        let latest = held.fold(self.committed_lsn(), u64::max);
        if self.stage == Stage::CatchingUp || latest <= self.state.lsn {
            return Ok(());
        }
        if self.has_served {
            return Err(Error::Superseded { own_lsn: self.state.lsn, latest_lsn: latest });
        }
        self.stage = Stage::CatchingUp;
        self.freshness = None;
        // A report would make a leaf's LSN pass for exact, although it may be old too.
        self.replicated = None;
        self.backups.iter_mut().for_each(Backup::reset);
        Ok(())
    }

    /// Takes a backup's copy in place of the durable state, if it is further on.
    pub fn restore(&mut self, copy: Box<DurableState>) {
        let is_newer = copy.lsn > self.state.lsn;
        let entry = Entry::Snapshot(copy);
        if self.stage == Stage::CatchingUp && is_newer && self.state.admits(&entry) {
            self.record(entry);
        }
    }

    /// If the durable state is not up to date, this asks for a copy that is, as soon as one is
    /// known.
    fn is_up_to_date(&mut self, leaf: LeafProgress) -> Result<bool, Error> {
        let held = self.backups.iter().filter_map(|backup| Some(backup.held?.lsn));
        let best = held.fold(self.state.lsn, u64::max);
        let have_all_answered = self.have_all_backups(|backup| backup.held.is_some());
        if best < leaf.progress.lsn && have_all_answered {
            // On several machines, another process may have written more since the backups answered.
            if !self.config.remote_backups.is_empty() && self.sought_lsn < leaf.progress.lsn {
                self.sought_lsn = leaf.progress.lsn;
                self.backups.iter_mut().for_each(Backup::reset);
                return Ok(false);
            }
            return Err(every_copy_is_lost(leaf.progress.lsn, best));
        }
        let is_proven_unused = leaf.is_vouched_for && best == 0;
        let has_proof = leaf.is_current
            || is_proven_unused
            || (self.is_a_leaf_down && self.has_two_current_copies());
        // A backup may restart with an old disk before its copy has been fetched.
        self.freshness.take_if(|it| *it == Freshness::Proven && !has_proof);
        let has_heard_enough = have_all_answered || (has_proof && self.has_heard_two_backups(leaf));
        if best < leaf.progress.lsn || !has_heard_enough {
            return Ok(false);
        }
        // A commit reaches the NIC's disk before any backup's, and an epoch reaches the leaf's disk
        // before anything is written in it. So no mere crash leaves either of them behind.
        let has_lost_data = self.state.lsn < best || !leaf.progress.has_reserved_epoch_of(best);
        self.freshness.get_or_insert(match best {
            _ if has_proof => Freshness::Proven,
            _ if has_lost_data => Freshness::Doubtful,
            0 => Freshness::NoCopy,
            _ => Freshness::Presumed,
        });
        if self.state.lsn < best {
            self.fetch_copy(best);
        }
        Ok(self.state.lsn >= best && (have_all_answered || self.knows_every_failure(leaf)))
    }

    /// Whether `has_answered` holds for every backup that is not gone for good.
    pub(super) fn have_all_backups(&self, has_answered: impl Fn(&Backup) -> bool) -> bool {
        // A host that was said to be gone may have returned on another machine.
        self.config.backups.iter().zip(&self.backups).all(|(id, backup)| {
            has_answered(backup) || (self.gone_hosts.contains(id) && backup.is_unreachable)
        })
    }

    /// Whether the backups that are up have all answered, and are at least two. In a fabric of two
    /// hosts, a journal that reaches the leaf's LSN stands in for one.
    fn has_heard_two_backups(&self, leaf: LeafProgress) -> bool {
        let stands_in = self.backups.len() <= QUORUM && self.state.lsn >= leaf.progress.lsn;
        let answers = self.backups.iter().filter(|backup| backup.held.is_some()).count();
        self.have_backups_answered() && answers + usize::from(stands_in) >= QUORUM
    }

    /// Whether two backups have all that they have ever stored. As with a leaf, an LSN of 0 proves nothing.
    fn has_two_current_copies(&self) -> bool {
        let is_current = |it: &&Backup| it.is_current && it.held.is_some_and(|held| held.lsn > 0);
        self.backups.iter().filter(is_current).count() >= QUORUM
    }

    /// Whether no client can have been told `failed` without the durable state knowing it, given
    /// that it reaches the leaf's exact LSN and every copy that was heard of.
    ///
    /// Such a message is pending here, or it failed in an epoch that this history never began.
    /// A quorum has stored the failure, so one of the backups with a current copy must be in every
    /// quorum. In a fabric of two hosts, each backup alone is a quorum.
    fn knows_every_failure(&self, leaf: LeafProgress) -> bool {
        let may_lack_one = self.state.outbox.has_pending()
            || !self.state.progress().has_begun(leaf.progress.epoch);
        let current = self.backups.iter().filter(|backup| backup.is_current);
        !may_lack_one || current.count() >= QUORUM
    }
}

fn every_copy_is_lost(leaf_lsn: u64, best: u64) -> Error {
    let evidence = format!(
        "its leaf has seen its journal reach LSN {leaf_lsn}, but neither its own disk nor any \
         backup's has more than {best}"
    );
    Error::Behind { evidence }
}
