//! Keeps room for records on a store that is full.
//!
//! Every store takes every record, also of the results that others hold for it. But a deletion needs a record before
//! it frees anything. So a full store hands files to the others as its records grow, and failing that, new results wait.

use std::time::Duration;

use tokio::time::sleep;

use super::Server;
use crate::error::{Kind, Result};
use crate::process::run_blocking;
use crate::replica::majority;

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

impl Server {
    pub(super) fn lacks_room_for_records(&self) -> bool {
        self.store.share_of_reserve_left() < REFUSE_BELOW
    }

    /// Fails if the record of a new result could take the room that most stores need for a deletion.
    pub(super) fn check_room_for_records(&self) -> Result<()> {
        let lacking = self.mirror().servers.values().filter(|it| it.lacks_room_for_records).count();
        let servers = self.list().clients.len();
        if servers.saturating_sub(lacking) < majority(servers) {
            return Err(Kind::DiskFull.because(
                "the disk is full on most servers, which keep their last room for deletions",
            ));
        }
        Ok(())
    }

    /// It hands over no more than its records take, since another program may be filling the disk.
    pub(super) async fn keep_room_for_records(&self) {
        let mut handed_bytes = 0;
        loop {
            sleep(POLL_INTERVAL).await;
            let store = self.store.clone();
            let is_short = move || store.share_of_reserve_left() < HAND_OVER_BELOW;
            let (store, check) = (self.store.clone(), is_short.clone());
            let files = run_blocking(move || Ok(check().then(|| store.list()))).await;
            let Ok(Some(mut files)) = files else { continue };
            fastrand::shuffle(&mut files);
            let (most, mut failures) = (self.replica().held().len() as u64 * BYTES_PER_RECORD, 0);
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
