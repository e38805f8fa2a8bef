//! A NIC's own note of how far its leaves have seen its journal get.
//!
//! A NIC must serve while a plane is dead, although that plane's leaf may be the only one to know that every
//! copy of the journal has been rolled back. So the NIC notes its leaves' answers outside its own folder, and
//! the note stands in for a leaf that is down, or that has been rolled back too.
//! An old note only shows less, so it is never synced, and a
//! failure to write it stops nothing.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::Result;
use fabric_messaging::Progress;
use fabric_model::ids::NodeId;

use crate::checksum;
use crate::folder::{self, Folder};

pub(super) struct LeafCache {
    /// Checksummed numbers: a part of the fabric's id, an epoch, an LSN and the needed LSN.
    file: File,
    /// The first two of those again. An operator accepts a loss by deleting the other file, and the history
    /// that follows must not use the LSNs of the one that was given up.
    epoch_file: File,
    fabric_id: u64,
    progress: Progress,
    needed_lsn: u64,
    spent_epoch: u64,
    /// Whether nothing was noted at the start. This process's epoch may then be all that tells its history
    /// from one that was given up, so it counts as a change.
    is_new_history: bool,
}

impl LeafCache {
    pub fn open(folder: &Folder, fabric_id: u128, host: NodeId) -> Result<Self> {
        let fabric_id = fabric_id as u64;
        let (file, numbers) = open_numbers(&folder.leaf_cache(host))?;
        let (progress, needed_lsn) = match numbers[..] {
            [id, epoch, lsn] if id == fabric_id => (Progress { epoch, lsn }, lsn),
            [id, epoch, lsn, needed] if id == fabric_id => (Progress { epoch, lsn }, needed),
            _ => Default::default(),
        };
        let (epoch_file, numbers) = open_numbers(&folder.spent_epoch(host))?;
        let spent_epoch = match numbers[..] {
            [id, epoch] if id == fabric_id => epoch,
            _ => 0,
        };
        let is_new_history = progress.lsn == 0;
        let mut cache =
            Self { file, epoch_file, fabric_id, progress, needed_lsn, spent_epoch, is_new_history };
        cache.spend(progress.epoch);
        Ok(cache)
    }

    pub fn progress(&self) -> Progress {
        self.progress
    }

    /// The LSN of the last confirmed change. Only epochs in which nothing happened have followed it.
    pub fn needed_lsn(&self) -> u64 {
        self.needed_lsn
    }

    /// The highest epoch that was ever noted, in any history.
    pub fn spent_epoch(&self) -> u64 {
        self.spent_epoch
    }

    /// Notes the leaves' `progress`. This process began its epoch from `lsn_before_epoch`.
    pub fn set(&mut self, progress: Progress, lsn_before_epoch: u64) {
        let earlier = std::mem::replace(&mut self.progress, progress);
        if earlier == progress {
            return;
        }
        let Progress { epoch, lsn } = progress;
        if self.is_new_history || !Progress::is_start_of_epoch(lsn) {
            self.needed_lsn = lsn;
        } else if lsn_before_epoch > earlier.lsn || !Progress::is_start_of_epoch(lsn_before_epoch) {
            // The start of an epoch confirms the changes before it, which the note may have missed.
            self.needed_lsn = self.needed_lsn.max(lsn_before_epoch.min(lsn));
        }
        self.spend(epoch);
        _ = checksum::write_numbers(&self.file, [self.fabric_id, epoch, lsn, self.needed_lsn]);
    }

    fn spend(&mut self, epoch: u64) {
        if epoch > self.spent_epoch {
            self.spent_epoch = epoch;
            _ = checksum::write_numbers(&self.epoch_file, [self.fabric_id, epoch]);
        }
    }
}

/// Opens or makes the file at `path`, and reads its numbers as far as they are valid.
fn open_numbers(path: &Path) -> Result<(File, Vec<u64>)> {
    fabric_durable::create_dir_all(fabric_durable::folder_of(path))?;
    let (mut file, mut bytes) = (folder::open(path)?, Vec::new());
    file.read_to_end(&mut bytes)?;
    Ok((file, bytes.chunks(checksum::NUMBER_BYTES).map_while(checksum::read_number).collect()))
}
