//! Keeps room for records on a store that is full.
//!
//! Every store takes every record, also of the results that others hold for it. But a deletion needs a record before
//! it frees anything. So a full store hands files to the others as its records grow, and failing that, new results wait.

use std::time::Duration;

use tokio::time::sleep;

use super::Server;
use crate::error::{Kind, Result};
use crate::process::run_blocking;
use crate::store::Store;

/// Below this share of its reserve, a store hands files over.
const HAND_OVER_BELOW: f64 = 0.75;
/// Below this share in most stores, no result is taken.
const REFUSE_BELOW: f64 = 0.5;
/// About the most that a record takes on a disk.
const BYTES_PER_RECORD: u64 = 8 << 10;
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// So many files that nobody takes show that the others are full too.
const MAX_FAILURES: usize = 16;
const RETRY_AFTER: Duration = Duration::from_secs(5);

/// Whether `store` has only the room left that deletions need.
pub(super) fn lacks_room(store: &Store) -> bool {
    store.share_of_reserve_left() < REFUSE_BELOW
}

impl Server {
    /// Fails if the record of a new result could take the room that most stores need for a deletion.
    pub(super) fn check_room_for_records(&self) -> Result<()> {
        if !self.replica().most_have_room(self.uptime()) {
            return Err(Kind::DiskFull.because(
                "the disk is full on most servers, which keep their last room for deletions",
            ));
        }
        Ok(())
    }

    /// Another program may be filling the disk. So it hands nothing over unless its records could be the cause, and no
    /// more than they take.
    pub(super) async fn keep_room_for_records(&self) {
        let mut handed_bytes = 0;
        loop {
            sleep(POLL_INTERVAL).await;
            let (store, records) = (self.store.clone(), self.replica().count() as u64);
            let (most, mut failures) = (records * BYTES_PER_RECORD, 0);
            let look = run_blocking(move || {
                let is_short = store.share_of_reserve_left() < HAND_OVER_BELOW;
                let is_cause = store.share_of_reserve(most, records) >= 1.0 - HAND_OVER_BELOW;
                Ok((lacks_room(&store), (is_short && is_cause).then(|| store.list())))
            });
            let Ok((is_lacking, files)) = look.await else { continue };
            self.replica().note_room(is_lacking);
            let Some(mut files) = files else { continue };
            fastrand::shuffle(&mut files);
            let is_short = || self.store.share_of_reserve_left() < HAND_OVER_BELOW;
            let others = self.placement().without(self.file.index());
            for file in files {
                if handed_bytes >= most || failures >= MAX_FAILURES || !is_short() {
                    break;
                }
                let bytes = self.store.path(file).metadata().map_or(0, |it| it.len());
                match self.hand_over_by(file, &others, &[]).await {
                    true => handed_bytes += bytes,
                    false => failures += 1,
                }
            }
            if is_short() {
                sleep(RETRY_AFTER).await;
            }
        }
    }
}
