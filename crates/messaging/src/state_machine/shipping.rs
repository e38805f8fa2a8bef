//! Log shipping: what each backup is sent, and how far the durable state is safely copied.
//!
//! Every backup is sent every commit, and the first to store it is enough. So a backup that is
//! slow or dead holds nothing up, and one that returns is sent a snapshot.

use std::mem;

use super::recovery::Stage;
use super::{Effect, StateMachine};
use crate::limits::BACKLOG_BYTES;
use crate::replication::{BackupRequest, BackupResponse};
use crate::state::{Entry, Progress};

/// What a NIC knows of one backup.
#[derive(Debug, Default)]
pub struct Backup {
    /// How far its copy has got, once it has answered on the present connection.
    pub held: Option<Progress>,
    /// How much of that it has stored at this endpoint's request.
    stored: Option<Progress>,
    is_response_due: bool,
    is_unreachable: bool,
    /// The entries since the last that it was sent. Without these, it needs a snapshot.
    backlog: Option<Backlog>,
}

#[derive(Debug, Default)]
struct Backlog {
    entries: Vec<Entry>,
    bytes: usize,
}

impl Backup {
    /// Forgets all that was learnt on a connection.
    pub fn reset(&mut self) {
        *self = Self::default();
    }

    pub fn enqueue(&mut self, entry: &Entry) {
        if let Some(backlog) = &mut self.backlog {
            backlog.bytes += entry.weight();
            backlog.entries.push(entry.clone());
        }
        self.backlog.take_if(|backlog| backlog.bytes > BACKLOG_BYTES);
    }
}

impl StateMachine {
    /// The backup at this `index` in the configuration has answered.
    pub fn handle_backup_response(&mut self, index: usize, response: BackupResponse) {
        let backup = &mut self.backups[index];
        backup.is_response_due = false;
        backup.is_unreachable = false;
        let progress = match response {
            BackupResponse::Holds(progress) => progress,
            BackupResponse::Stored(progress) => *backup.stored.insert(progress),
            BackupResponse::Copy(copy) => {
                let progress = copy.progress();
                self.restore(copy);
                progress
            }
        };
        self.backups[index].held = Some(progress).filter(Progress::is_valid);
    }

    /// The connection to a backup has failed. The backup may return with any disk.
    pub fn handle_backup_disconnect(&mut self, index: usize) {
        self.backups[index] = Backup { is_unreachable: true, ..Backup::default() };
    }

    /// A backup has not answered for a long time, though its connection stands.
    pub fn handle_backup_overdue(&mut self, index: usize) {
        self.backups[index].is_unreachable = true;
    }

    /// How far the durable state is on a second disk, which is what the leaf is to be told. There
    /// is nothing to tell until the endpoint has caught up.
    pub fn replicated(&self) -> Option<Progress> {
        self.replicated
    }

    /// A backup that does not answer, if the endpoint can get no further without one that does.
    pub fn awaited_backup(&self) -> Option<u32> {
        let is_unreachable = |backup: &Backup| backup.is_unreachable;
        let is_held_up = match self.stage {
            Stage::CatchingUp => true,
            _ if self.replicated == Some(self.state.progress()) => false,
            _ => self.backups.iter().all(|it| it.is_unreachable || self.has_stored_all(it)),
        };
        let index = self.backups.iter().position(is_unreachable).filter(|_| is_held_up)?;
        Some(self.config.backups[index])
    }

    /// Asks one of the backups whose copy reaches `lsn` for that copy.
    pub(super) fn fetch_copy(&mut self, lsn: u64) {
        let has_it = |backup: &Backup| backup.held.is_some_and(|held| held.lsn >= lsn);
        let is_fetching = |it: &Backup| has_it(it) && it.is_response_due && !it.is_unreachable;
        if !self.backups.iter().any(is_fetching)
            && let Some(index) =
                self.backups.iter().position(|it| has_it(it) && !it.is_response_due)
        {
            self.ask_backup(index, BackupRequest::Fetch);
        }
    }

    /// Gives each backup that is not busy its next request.
    pub(super) fn ship(&mut self) {
        for index in 0..self.backups.len() {
            if let Some(request) = self.next_request(index) {
                self.ask_backup(index, request);
            }
        }
    }

    /// Counts what the backups have stored. The local journal must have been committed.
    pub(super) fn count_copies(&mut self) {
        if !matches!(self.stage, Stage::ReservingEpoch | Stage::Serving) {
            return;
        }
        let backups = || self.config.backups.iter().zip(&self.backups);
        let others = || backups().filter(|&(&id, _)| Some(id) != self.config.leaf);
        // In the smallest fabrics the leaf is a backup too, so that a host can still accept and
        // acknowledge messages while all other hosts are down. A message that has entered the
        // inbox must outlive the leaf's disk as well, so the leaf's copy never confirms one.
        let safe_lsn = self.replicated.unwrap_or_default().lsn.max(self.committed_lsn());
        let does_leaf_count = others().next().is_none()
            || (others().all(|(_, backup)| backup.is_unreachable)
                && self.state.last_received_lsn <= safe_lsn);
        let counted = backups().filter(|&(&id, _)| does_leaf_count || Some(id) != self.config.leaf);
        let ours = self.state.progress();
        let stored = counted.filter_map(|(_, backup)| backup.stored);
        let stored = stored.filter(|&stored| ours.join(stored) == ours);
        let unreplicated = self.backups.is_empty().then_some(ours);
        self.replicated = stored.chain(unreplicated).chain(self.replicated).reduce(Progress::join);
    }

    fn has_stored_all(&self, backup: &Backup) -> bool {
        backup.stored == Some(self.state.progress())
    }

    fn next_request(&mut self, index: usize) -> Option<BackupRequest> {
        let backup = &mut self.backups[index];
        if backup.is_response_due || self.stage == Stage::Unused {
            return None;
        }
        let Some(held) = backup.held else {
            backup.backlog = None;
            return Some(BackupRequest::Query);
        };
        if matches!(self.stage, Stage::CatchingUp | Stage::AskingPeers) {
            return None;
        }
        let entries = match backup.backlog.as_mut() {
            Some(backlog) => mem::take(backlog).entries,
            // No two histories have an LSN in common, so this copy lacks at most the epoch.
            None if held.lsn == self.state.lsn => vec![Entry::ReserveEpoch(self.state.epoch)],
            None => vec![Entry::Snapshot(Box::new(self.state.clone()))],
        };
        backup.backlog.get_or_insert_default();
        (!entries.is_empty()).then_some(BackupRequest::Append(entries))
    }

    fn ask_backup(&mut self, index: usize, request: BackupRequest) {
        self.backups[index].is_response_due = true;
        self.backup_requests.push(Effect::AskBackup(index, request));
    }
}
