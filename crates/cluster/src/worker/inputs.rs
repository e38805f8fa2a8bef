//! A worker's copies of its runs' input files.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use super::Worker;
use crate::Hash;
use crate::api::JobSpec;
use crate::error::{At, Result};

/// Inputs that no attempt uses are kept for later runs, up to this many.
const MAX_UNUSED_FILES: usize = 256;
/// They may take this much, unless that is over a tenth of the disk's free room.
const MAX_UNUSED_BYTES: u64 = 1 << 30;

impl Worker {
    /// The runs of a sweep share their inputs, so these stay until the worker is idle or has too many.
    pub(super) async fn get_inputs(&self, job: &JobSpec) -> Result<()> {
        let dir = self.inputs_dir();
        self.limit_unused_inputs();
        for file in job.stored_files().into_values() {
            let path = dir.join(file.to_string());
            if !path.exists() {
                fs::create_dir_all(&dir).at(&dir)?;
                let staged = tempfile::NamedTempFile::new_in(&dir).at(&dir)?.into_temp_path();
                self.client.download(file, &staged).await?;
                staged.persist(&path).at(&path)?;
            }
        }
        Ok(())
    }

    /// Gives up what was kept for further runs.
    pub(super) fn clear_unused(&self) {
        self.idle_processes().end_all();
        if self.tasks().is_empty() {
            _ = fs::remove_dir_all(self.inputs_dir());
        }
    }

    fn limit_unused_inputs(&self) {
        let used = BTreeSet::from_iter(self.tasks().values().flat_map(|it| it.inputs.clone()));
        let entries = fs::read_dir(self.inputs_dir()).into_iter().flatten().flatten();
        let unused = Vec::from_iter(entries.filter(|entry| {
            entry.file_name().to_string_lossy().parse::<Hash>().is_ok_and(|it| !used.contains(&it))
        }));
        let bytes: u64 = unused.iter().flat_map(|it| it.metadata()).map(|it| it.len()).sum();
        let free = rustix::fs::statvfs(&self.scratch).map_or(0, |it| it.f_bavail * it.f_frsize);
        if unused.len() > MAX_UNUSED_FILES || bytes > MAX_UNUSED_BYTES.min(free / 10) {
            unused.iter().for_each(|entry| _ = fs::remove_file(entry.path()));
        }
    }

    pub(super) fn inputs_dir(&self) -> PathBuf {
        self.scratch.join("inputs")
    }
}
