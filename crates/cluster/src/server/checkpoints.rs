//! The checkpoints of pending runs, in `pending/<run>/` beside the store.
//!
//! They promise nothing: one that is lost or damaged only costs time, and its reader checks it. So
//! they have no records, nobody repairs them, and a worker makes the copies itself.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fabric_engine::{CheckpointFolder, CheckpointStore};

use super::{Server, lock};
use crate::Hash;
use crate::api::{Blob, GetBlob, ListCheckpoints, PublishCheckpoints, PutBlob};
use crate::error::{Kind, Result};
use crate::process::{local, run_blocking};

const CLEAR_EVERY: Duration = Duration::from_secs(2);

impl Server {
    pub(super) async fn put_blob(self: Arc<Self>, put: PutBlob) -> Result<()> {
        let PutBlob { run, blob: Blob(bytes) } = put;
        lock(&self.uploads).note_blob(run, Instant::now());
        let stored = async {
            if !self.mirror().queue.has(run) {
                return Err(Kind::Gone.because("the run is not pending"));
            }
            if self.store.room_bytes()? < bytes.len() as u64 {
                return Err(Kind::DiskFull.because("there is no room for a checkpoint"));
            }
            let folder = self.checkpoints_of(run);
            run_blocking(move || folder.put(blake3::hash(&bytes), &bytes).map_err(local)).await
        };
        stored.await.inspect_err(|_| lock(&self.uploads).end(run))
    }

    pub(super) async fn get_blob(self: Arc<Self>, get: GetBlob) -> Result<Blob> {
        let folder = self.checkpoints_of(get.run);
        let missing = |error| Kind::MissingFile.because(error);
        run_blocking(move || folder.get(get.blob.into()).map(Blob).map_err(missing)).await
    }

    pub(super) async fn publish_checkpoints(
        self: Arc<Self>,
        publish: PublishCheckpoints,
    ) -> Result<Option<Vec<Hash>>> {
        let (run, is_strained) = (publish.attempt.run, self.admission.is_strained());
        if !lock(&self.uploads).admit(run, publish.unsaved, is_strained, Instant::now()) {
            return Ok(None);
        }
        let lacking = self.publish_if_whole(publish).await;
        if lacking.as_ref().ok().is_none_or(Vec::is_empty) {
            lock(&self.uploads).end(run);
        }
        lacking.map(Some)
    }

    /// Returns the blobs that this server lacks.
    async fn publish_if_whole(
        &self,
        PublishCheckpoints { attempt, checkpoints, needed, .. }: PublishCheckpoints,
    ) -> Result<Vec<Hash>> {
        self.check_may_checkpoint(attempt).await?;
        let folder = self.checkpoints_of(attempt.run);
        let lacking = run_blocking(move || {
            let lacking =
                Vec::from_iter(needed.iter().copied().filter(|&it| !folder.has(it.into())));
            if lacking.is_empty() {
                let [checkpoints, needed] = [checkpoints, needed]
                    .map(|hashes| Vec::from_iter(hashes.into_iter().map(Into::into)));
                folder.publish(&checkpoints, &needed).map_err(local)?;
            }
            Ok(lacking)
        })
        .await?;
        if lacking.is_empty() {
            self.note_progress(attempt).await?;
        }
        Ok(lacking)
    }

    pub(super) async fn list_checkpoints(
        self: Arc<Self>,
        list: ListCheckpoints,
    ) -> Result<Vec<Hash>> {
        let folder = self.checkpoints_of(list.run);
        run_blocking(move || Ok(folder.published().into_iter().map(Into::into).collect())).await
    }

    /// Removes those of runs that have ended.
    pub(super) async fn clear_checkpoints(&self) {
        loop {
            tokio::time::sleep(CLEAR_EVERY).await;
            let entries = std::fs::read_dir(&self.pending_dir).into_iter().flatten().flatten();
            let runs = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
            // A mirror that is still catching up knows of no runs.
            let has_ended =
                |&run: &Hash| self.check_health().is_ok() && !self.mirror().queue.has(run);
            for dir in Vec::from_iter(runs.filter(has_ended).map(|run| self.pending(run))) {
                _ = tokio::fs::remove_dir_all(dir).await;
            }
        }
    }

    fn checkpoints_of(&self, run: Hash) -> CheckpointFolder {
        CheckpointFolder::of(&self.pending(run))
    }

    fn pending(&self, run: Hash) -> PathBuf {
        self.pending_dir.join(run.to_string())
    }
}
