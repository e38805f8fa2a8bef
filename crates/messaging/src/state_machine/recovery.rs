//! How an endpoint starts: it catches up with its backups, and then reserves an epoch.
//!
//! A NIC cannot tell by itself that its disk is old, so it answers nobody until it knows that its
//! durable state holds every commit that has had an effect. Each such commit is on a backup's disk,
//! and its LSN was reported to the leaf. There are therefore two ways to know:
//!
//! - The leaf has been running since it last heard from this host. Its LSN is then exact, whatever
//!   has happened to any disk, and any copy that reaches this LSN will do.
//! - The leaf has restarted too, so its own disk may be old. Then every backup must answer, and the
//!   copy with the highest LSN is taken.
//!
//! Commits that never had an effect may be left behind on some disk. So that they can never be
//! taken for later ones, each run of an endpoint numbers its commits in an epoch of its own. As
//! with a Paxos ballot, the epoch is on a backup's disk and on the leaf's before anything is
//! written in it.

use std::mem;

use super::StateMachine;
use crate::Error;
use crate::state::{DurableState, Entry, Progress};

/// What a leaf knows of one of its hosts.
#[derive(Debug, Clone, Copy, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct LeafProgress {
    /// The furthest that the host has reported, according to the leaf's disk.
    pub progress: Progress,
    /// Whether the host has reported since the leaf started. If not, `progress` may be out of date.
    pub is_current: bool,
}

/// How sure a NIC can be that the copy of its journal which it starts from is the latest.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Freshness {
    /// The leaf has kept running, and the copy reaches the position that the leaf knows.
    Proven,
    /// The leaf has restarted too, and no disk shows a sign of loss. The copy is the latest, unless
    /// the NIC, the leaf and every backup that had a later one were all rolled back.
    Presumed,
    /// The leaf has restarted too, and its disk or the NIC's is known to have lost data.
    Doubtful,
    /// The leaf has restarted too, and no disk has anything. The host may never have been used.
    NoCopy,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Stage {
    /// The durable state may be old.
    CatchingUp,
    /// This host has never sent or received anything. It writes nothing until it is needed.
    Unused,
    /// The leaf and the backups know of nothing later, but other hosts may.
    AskingPeers,
    /// The durable state is up to date, and its epoch is on its way to a backup and to the leaf.
    ReservingEpoch,
    Serving,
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
        known.is_current |= leaf_progress.is_current;
        if self.stage != Stage::CatchingUp && known.progress.lsn > self.state.lsn {
            return Err(every_copy_is_lost(known.progress.lsn, self.state.lsn));
        }
        Ok(())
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

    /// Whether it has nothing to copy, and so needs no connection to its backups.
    pub fn is_unused(&self) -> bool {
        self.stage == Stage::Unused
    }

    /// Moves on through the stages, as far as the leaf's and the backups' answers allow.
    pub(super) fn recover(&mut self, now_ns: u64) -> Result<(), Error> {
        let Some(leaf) = self.leaf_progress else { return Ok(()) };
        if self.stage == Stage::CatchingUp && self.is_up_to_date(leaf)? {
            let held = self.backups.iter().filter_map(|backup| backup.held);
            self.highest_epoch =
                held.fold(leaf.progress.join(self.state.progress()), Progress::join).epoch;
            self.stage = Stage::Unused;
            if self.state.lsn == 0 && !self.is_needed {
                self.replicated = Some(Progress::default());
                self.backups.iter_mut().for_each(|backup| backup.reset());
            }
        }
        if self.has_caught_up() {
            self.check_peer_evidence();
        }
        if self.state.found_behind.is_some() {
            return Ok(());
        }
        if self.stage == Stage::Unused && (self.state.lsn > 0 || self.is_needed) {
            self.stage = Stage::AskingPeers;
        }
        // A backup's copy may be from a later time than the clock of a fabric that has lost its
        // disks. Serving before that time would record deliveries before their messages began.
        let is_clock_behind = now_ns < self.state.latest_ns;
        // An old durable state must not get a new epoch, or it would outrank a later copy that is
        // put back.
        if self.stage == Stage::AskingPeers && !self.awaits_peers && !is_clock_behind {
            self.stage = Stage::ReservingEpoch;
            self.record(Entry::ReserveEpoch(self.highest_epoch + 1));
        }
        let replicated = self.replicated.unwrap_or_default();
        if self.stage == Stage::ReservingEpoch
            && replicated.epoch.min(leaf.progress.epoch) >= self.state.epoch
        {
            self.stage = Stage::Serving;
            self.record(Entry::BeginEpoch);
            self.retransmitters =
                self.state.outbox.stream_ids().map(|id| (id, Default::default())).collect();
            for (src, bytes) in mem::take(&mut self.early_datagrams) {
                self.handle_datagram(src, &bytes, now_ns);
            }
        }
        Ok(())
    }

    /// Takes a backup's copy in place of the durable state, if it is further on.
    pub(super) fn restore(&mut self, copy: Box<DurableState>) {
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
        let have_all_answered = self.backups.iter().all(|backup| backup.held.is_some());
        if best < leaf.progress.lsn && have_all_answered {
            return Err(every_copy_is_lost(leaf.progress.lsn, best));
        }
        if best < leaf.progress.lsn || !(leaf.is_current || have_all_answered) {
            return Ok(false);
        }
        // A commit reaches the NIC's disk before any backup's, and an epoch reaches the leaf's disk
        // before anything is written in it. So no mere crash leaves either of them behind.
        let has_lost_data = self.state.lsn < best || !leaf.progress.has_reserved_epoch_of(best);
        self.freshness.get_or_insert(match best {
            _ if leaf.is_current => Freshness::Proven,
            _ if has_lost_data => Freshness::Doubtful,
            0 => Freshness::NoCopy,
            _ => Freshness::Presumed,
        });
        let needed = if leaf.is_current { leaf.progress.lsn } else { best };
        if self.state.lsn < needed {
            self.fetch_copy(needed);
        }
        Ok(self.state.lsn >= needed)
    }
}

fn every_copy_is_lost(leaf_lsn: u64, best: u64) -> Error {
    let evidence = format!(
        "its leaf has seen its journal reach LSN {leaf_lsn}, but neither its own disk nor any \
         backup's has more than {best}"
    );
    Error::Behind { evidence }
}
