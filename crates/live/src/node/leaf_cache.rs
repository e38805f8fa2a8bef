//! A NIC's own note of how far its leaves have seen its journal get.
//!
//! A NIC must serve while a plane is dead, although that plane's leaf may be the only one to know that every
//! copy of the journal has been rolled back. So the NIC notes its leaves' answers outside its own folder, and
//! the note stands in for a leaf that is down, or that has been rolled back too.
//! An old note only shows less, so it is never synced, and a
//! failure to write it stops nothing.

use std::fs::File;
use std::io::Read;

use anyhow::Result;
use fabric_messaging::Progress;
use fabric_model::ids::NodeId;

use crate::checksum;
use crate::folder::{self, Folder};

pub(super) struct LeafCache {
    /// Checksummed numbers: a part of the fabric's id, an epoch and an LSN.
    file: File,
    fabric_id: u64,
    progress: Progress,
}

impl LeafCache {
    pub fn open(folder: &Folder, fabric_id: u128, host: NodeId) -> Result<Self> {
        let path = folder.leaf_cache(host);
        fabric_durable::create_dir_all(fabric_durable::folder_of(&path))?;
        let (mut file, mut bytes) = (folder::open(&path)?, Vec::new());
        file.read_to_end(&mut bytes)?;
        let numbers = bytes.chunks(checksum::NUMBER_BYTES).map_while(checksum::read_number);
        let fabric_id = fabric_id as u64;
        let progress = match Vec::from_iter(numbers)[..] {
            [id, epoch, lsn] if id == fabric_id => Progress { epoch, lsn },
            _ => Progress::default(),
        };
        Ok(Self { file, fabric_id, progress })
    }

    pub fn progress(&self) -> Progress {
        self.progress
    }

    pub fn set(&mut self, progress: Progress) {
        if std::mem::replace(&mut self.progress, progress) != progress {
            _ = checksum::write_numbers(&self.file, [self.fabric_id, progress.epoch, progress.lsn]);
        }
    }
}
