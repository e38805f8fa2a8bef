//! Keeps a process that has been replaced from winning back the nodes that have forgotten so.
//!
//! On several machines, a process may be replaced while it is paused or cut off. Its successor's epoch
//! fences it off at two backups and a leaf. But one of those that restarts with an old or empty disk
//! would take the first process's history, and then vote for it. So a backup or a leaf that has
//! restarted is *doubted*, and is given nothing to store, until the process has shown that it has no
//! successor.
//!
//! A backup and a leaf each keep only the latest connection from a host. So it is enough that a ping is
//! answered, on connections that have shown no later history, by nodes of which a successor would have
//! called one: two backups that are not doubted, or all the leaves if none is. Failing that, all the
//! backups must answer, as after a restart without proof. So must a leaf, since every backup that knew
//! of a successor may be among the doubted.
//!
//! A leaf hears of a successor's epoch before anything is written in it, but may miss the writes. So
//! the leaves show nothing while they know an epoch that this history has not begun. Until a leaf has
//! heard of it they do vouch for the first process, so the successor then asks its backups once more.

use super::StateMachine;
use super::shipping::{Backup, QUORUM};
use crate::replication::BackupRequest;

impl StateMachine {
    /// A backup or a leaf has been met that may have an old disk. Returns whether it is doubted.
    ///
    /// On a single machine none is, because a node's lock keeps a second process from starting.
    pub fn handle_restarted_node(&mut self) -> bool {
        let may_be_replaced = !self.config.remote_backups.is_empty();
        if may_be_replaced {
            self.doubt_round = Some(self.round);
        }
        may_be_replaced
    }

    /// The round in which a node was last doubted, until the doubt has been dispelled.
    pub fn doubt_round(&self) -> Option<u64> {
        self.doubt_round
    }

    /// No leaf is doubted, and each has answered a ping that was sent in this `round` or later.
    pub fn handle_leaves_pong(&mut self, round: u64) {
        self.leaves_pong_round = round;
    }

    /// Some leaf, which may be doubted, has answered a ping that was sent in this `round`.
    pub fn handle_any_leaf_pong(&mut self, round: u64) {
        self.any_leaf_pong_round = round;
    }

    /// Whether a quorum has held this process's epoch since a leaf has known it, which one now does.
    /// Before that, a backup may have forgotten the epoch and gone back to the process that this one replaces.
    pub(super) fn is_epoch_still_reserved(&mut self) -> bool {
        if self.config.remote_backups.is_empty() {
            return true;
        }
        let round = *self.epoch_known_round.get_or_insert(self.round);
        self.is_round_confirmed(round)
    }

    pub(super) fn dispel_doubt(&mut self) {
        let Some(round) = self.doubt_round else { return };
        let has_answered = |backup: &Backup| backup.pong_round >= round;
        let trusted = self.backups.iter().filter(|it| has_answered(it) && !it.is_doubted);
        let leaves_epoch = self.leaf_progress.unwrap_or_default().progress.epoch;
        if trusted.count() >= QUORUM
            || (self.leaves_pong_round >= round && self.state.progress().has_begun(leaves_epoch))
            || (self.any_leaf_pong_round >= round && self.have_all_backups(has_answered))
        {
            self.doubt_round = None;
            self.backups.iter_mut().for_each(|backup| backup.is_doubted = false);
            if self.is_unused() {
                self.vouch_for_empty_copies();
            }
        }
    }

    /// An unused endpoint writes nothing, so its leaves and backups could never say that they have kept
    /// running. This has them store and report nothing, which is all that there is.
    fn vouch_for_empty_copies(&mut self) {
        self.replicated.get_or_insert_default();
        for index in 0..self.backups.len() {
            if self.backups[index].held.is_some() {
                self.ask_backup(index, BackupRequest::Append(Vec::new()));
            }
        }
    }
}
