//! The batches that a folder's commands have left on clusters.
//!
//! A cluster goes on with a batch whose command has ended, and the next command in the folder
//! replaces `state.json`. So each batch also has a hidden file there, from before it is submitted
//! until it is known to have ended.

use std::fs;
use std::path::{Path, PathBuf};

use fabric_cluster::api::{Follow, Sweep};
use fabric_cluster::{Hash, Kind, Remote};
use fabric_records::read_plain;
use fabric_study::{Error, Key, Runner};
use serde::{Deserialize, Serialize};

const PREFIX: &str = ".submitted-";

/// A batch that a cluster may still have in its queue.
#[derive(Serialize, Deserialize)]
pub(super) struct Submission {
    pub batch: Key,
    /// The cluster's file.
    pub cluster: PathBuf,
    /// What the path of that file is relative to.
    pub working_dir: PathBuf,
}

impl Submission {
    /// The `batch` that this process is to give to the cluster of that file.
    pub fn new(batch: Key, cluster: &Path) -> Self {
        // JSON cannot hold a path that is not UTF-8. Such a working directory counts as gone.
        let as_text = |path: &Path| PathBuf::from(&*path.to_string_lossy());
        let working_dir = as_text(&std::env::current_dir().unwrap_or_default());
        Self { batch, cluster: as_text(cluster), working_dir }
    }

    /// All that have a file in `dir`.
    pub fn all_in(dir: &Path) -> Vec<Self> {
        let read = |entry: fs::DirEntry| {
            entry.file_name().to_str()?.strip_prefix(PREFIX)?;
            serde_json::from_slice(&read_plain(&entry.path()).ok()?).ok()
        };
        fs::read_dir(dir).into_iter().flatten().flatten().filter_map(read).collect()
    }

    /// Its file in `dir`, which a command that is repeated takes over.
    pub fn path(&self, dir: &Path) -> PathBuf {
        let name = format!("{} {}", self.batch, self.working_dir.join(&self.cluster).display());
        dir.join(format!("{PREFIX}{}", Hash::of(name.as_bytes()).short()))
    }

    /// Durably writes its file in `dir`.
    pub fn record(&self, dir: &Path) -> Result<(), Error> {
        let (path, json) = (self.path(dir), serde_json::to_vec(self).expect("it is plain data"));
        fabric_durable::write(&path, &json).map_err(|cause| Error::File(path, cause.into()))
    }

    /// Removes its file from `dir`. One that stays only costs a call to the cluster later.
    pub fn forget(&self, dir: &Path) {
        _ = fs::remove_file(self.path(dir));
    }

    /// Cancels the batch on its cluster.
    pub fn cancel(&self) -> Result<(), Error> {
        self.remote()?.cancel(self.batch)
    }

    /// Cancels the batch, unless its cluster has finished it, and so should go on listing it as ended.
    ///
    /// Equal batches are one sweep there, whoever submits them. It leaves one of another owner, and
    /// then returns why.
    pub fn cancel_unless_ended(&self) -> Result<Option<String>, Error> {
        let remote = self.remote()?;
        let update = match remote.call(&Follow { sweep: self.batch.into(), since: 0 }) {
            Err(error) if matches!(error.kind, Kind::NotFound | Kind::Gone) => return Ok(None),
            update => update?,
        };
        let ended = update.changed.iter().filter(|(_, state)| !state.is_pending()).count();
        let Sweep { runs, owner, is_cancelled, .. } = update.status.sweep;
        if ended >= runs {
            return Ok(None);
        }
        if owner != remote.owner && !is_cancelled {
            return Ok(Some(format!("it belongs to {owner}; `sweeps cancel` ends it")));
        }
        remote.cancel(self.batch).map(|()| None)
    }

    fn remote(&self) -> Result<Remote, Error> {
        let file = self.working_dir.join(&self.cluster);
        // If the command's working directory is gone, the path is tried from this one.
        Ok(Remote::open(if self.working_dir.is_dir() { &file } else { &self.cluster })?)
    }
}
