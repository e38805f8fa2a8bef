//! The batches that a folder's commands have left on clusters.
//!
//! A cluster goes on with a batch whose command has ended, and the next command in the folder
//! replaces `state.json`. So each batch also has a hidden file there, from before it is submitted
//! until it is known to have ended.

use std::fs;
use std::path::{Path, PathBuf};

use fabric_records::read_plain;
use fabric_study::{Error, Key};
use serde::{Deserialize, Serialize};

use crate::cluster::Cluster;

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
        dir.join(format!("{PREFIX}{}", short(blake3::hash(name.as_bytes()))))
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
        self.cluster()?.into_runner(fabric_study::Retention::Records).cancel(self.batch)
    }

    /// Cancels the batch, unless its cluster has finished it, and so should go on listing it as ended.
    ///
    /// Equal batches are one sweep there, whoever submits them. It leaves one of another owner, and
    /// then returns why.
    pub fn cancel_unless_ended(&self) -> Result<Option<String>, Error> {
        self.cluster()?.cancel_unless_ended(self.batch)
    }

    fn cluster(&self) -> Result<Cluster, Error> {
        Cluster::open(&self.cluster_file())
    }

    /// If the command's working directory is gone, the path is tried from this one.
    pub fn cluster_file(&self) -> PathBuf {
        if self.working_dir.is_dir() {
            self.working_dir.join(&self.cluster)
        } else {
            self.cluster.clone()
        }
    }
}

/// The start of a hash, by which a cluster's commands name a sweep.
pub(super) fn short(hash: Key) -> String {
    hash.to_hex()[..12].to_owned()
}
