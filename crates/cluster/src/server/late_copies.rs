//! Keeps each file on one and the same server for as long as a backup may take.
//!
//! The stores are copied one by one, so a backup misses a file that moves from a store which it has yet to read to one
//! which it has read. A copy is *late* for a day if its server got it after a record had named it. A surplus copy stays
//! while all those of the servers that should hold the file are late and younger than it, unless its disk is nearly full.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Server;
use super::limits::check_limit;
use super::replaced::LONGEST_BACKUP;
use crate::Hash;
use crate::api::{Call, MAX_RUNS};
use crate::error::Result;
use crate::process::run_blocking;

/// Asks of which of these files a server has a copy, and for how much of the longest backup it has had each.
#[derive(Serialize, Deserialize)]
pub(super) struct FindLastingCopies {
    files: Vec<Hash>,
}

impl Call for FindLastingCopies {
    const PATH: &str = "/api/peer/lasting";
    const DEADLINE: Duration = Duration::from_secs(20);
    type Reply = Vec<(Hash, Duration)>;
}

impl Server {
    /// Comes before this server takes `files` for a new record. An earlier record may name them too, and a server that
    /// has its whole share has those already.
    pub(super) async fn note_files_of_new_record(&self, files: &BTreeSet<Hash>) -> Result<()> {
        if !self.lacks_files() {
            return Ok(());
        }
        let in_use = self.replica().catalog.files_in_use();
        self.note_late_copies(files & &in_use).await
    }

    /// Comes before this server takes `files` that a record may have named for some time.
    pub(super) async fn note_late_copies(&self, files: BTreeSet<Hash>) -> Result<()> {
        let store = self.store.clone();
        run_blocking(move || {
            let mut absent = files.into_iter().filter(|&file| !store.path(file).exists());
            absent.try_for_each(|file| store.mark_as_late(file))
        })
        .await
    }

    pub(super) async fn find_lasting_copies(
        self: Arc<Self>,
        FindLastingCopies { files }: FindLastingCopies,
    ) -> Result<Vec<(Hash, Duration)>> {
        check_limit("files", files.len(), MAX_RUNS)?;
        run_blocking(move || {
            let here = files.into_iter().filter(|&file| self.store.path(file).exists());
            Ok(here.map(|file| (file, self.store.held_for(file, LONGEST_BACKUP))).collect())
        })
        .await
    }

    /// Those of these `surplus` files whose copies here no backup can need.
    pub(super) async fn needless_for_backups(&self, surplus: BTreeSet<Hash>) -> BTreeSet<Hash> {
        if self.store.is_nearly_full() {
            return surplus;
        }
        let (placement, mut needless) = (self.placement(), BTreeSet::new());
        for files in Vec::from_iter(surplus).chunks(MAX_RUNS) {
            let find = FindLastingCopies { files: files.to_vec() };
            let mut of_holders = Vec::new();
            for (server, found) in self.ask_each(self.stores_up(), &find).await {
                let is_holder = |it: &(Hash, _)| placement.holders_of(it.0).contains(&server);
                of_holders.extend(found.into_iter().filter(is_holder));
            }
            // The ages here are taken last, so a slow answer can only keep a copy.
            let store = self.store.clone();
            let outlasted = run_blocking(move || {
                of_holders.retain(|&(file, age)| age >= store.held_for(file, LONGEST_BACKUP));
                Ok(of_holders)
            });
            needless.extend(outlasted.await.into_iter().flatten().map(|it| it.0));
        }
        needless
    }
}
