//! The versions of a server's folder, and the only readers of the earlier ones.
//!
//! | Version | Last written by | Results | Sweeps |
//! |---|---|---|---|
//! | 0 | 95afe40e | in the ledger | in the ledger |
//! | 1 | 578639dc | in the ledger, and in `store/records/*.result` | in the ledger |
//! | 2 | | records in the store | records in the store |
//!
//! An earlier record becomes the same record on every server, so they can all be merged by union.

pub(crate) mod bundles;
mod ledger;
mod records;
pub(crate) mod wal;

use std::fs;
use std::path::{Path, PathBuf};

pub(crate) use ledger::EarlierLedger;
pub(crate) use records::{records_in, remove_records};
use serde::{Deserialize, Serialize};

use crate::error::{At, Kind, Result};
use crate::store::{Records, Store, has_files};

const STORE_VERSION: u32 = 2;
const STORE_VERSION_FILE: &str = "store/version.json";
const LEDGER_VERSION_FILE: &str = "etcd/version";

/// What `store/version.json` says. Versions 0 and 1 have no such file.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Version {
    pub version: u32,
    /// The revision of the earlier ledger that the server had, or 0.
    #[serde(default)]
    pub earlier_ledger: i64,
    /// The end of that ledger's log, if it was the server's own.
    #[serde(default)]
    pub log_end: Option<wal::LogEnd>,
    /// The server has an earlier ledger that it could not read, or compare with enough others. It tries again at each start.
    #[serde(default)]
    pub has_unread_ledger: bool,
    /// The store is from version 0, and its files have yet to be looked through.
    #[serde(default)]
    pub has_unrecorded_results: bool,
    /// The server has read its ledger, but its store may still lack records. No file says so.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_under_way: bool,
}

impl Version {
    /// Returns `None` for a folder that is new, or of an earlier version. It refuses a later one.
    pub fn read(dir: &Path) -> Result<Option<Self>> {
        let json = fs::read(dir.join(STORE_VERSION_FILE)).unwrap_or_default();
        match serde_json::from_slice(&json).ok() {
            Some(Self { version, .. }) if version > STORE_VERSION => Err(Kind::Invalid.because(format!(
                "the store in {} has version {version}, and this build reads up to {STORE_VERSION}",
                dir.display()
            ))),
            version => Ok(version),
        }
    }

    /// The version that a store has once its earlier records are taken in. The `ledger` is `None` if it
    /// could not be read.
    pub fn of_earlier(store: &Store, ledger: Option<&EarlierLedger>) -> Self {
        Self {
            version: STORE_VERSION,
            earlier_ledger: ledger.map_or(0, |it| it.revision),
            log_end: ledger.filter(|it| it.revision > 0).and_then(|it| it.log_end),
            has_unread_ledger: ledger.is_none(),
            has_unrecorded_results: !store.dir.join("recorded").exists() && has_files(&store.dir),
            is_under_way: true,
        }
    }

    /// Whether another server's earlier ledger may have a confirmed write that this one's lacks.
    pub fn is_behind(&self, other: &Self) -> bool {
        match self.log_end.zip(other.log_end) {
            Some((own, others)) => own < others,
            None => self.earlier_ledger < other.earlier_ledger,
        }
    }

    pub fn write(self, dir: &Path) -> Result<()> {
        let (path, json) = (dir.join(STORE_VERSION_FILE), serde_json::to_vec(&self));
        fabric_durable::write(&path, &json.expect("it is plain data")).at(&path)
    }
}

/// Whether the folder has an earlier version's member, set aside or not. Once the cluster has gone on from that, it
/// says nothing of an empty store, which may have lost any number of later results.
pub(crate) fn has_ledger(dir: &Path) -> bool {
    let (is_aside, store) = (dir.join("etcd/earlier").exists(), dir.join("store"));
    let has_records = || Records(store.join("records")).file_names().is_ok_and(|it| !it.is_empty());
    match dir.join(LEDGER_VERSION_FILE).exists() {
        true => is_aside && (has_files(&store) || has_records()),
        false => is_aside || dir.join("etcd/data/member/wal").exists(),
    }
}

/// Moves an earlier version's member out of the way of the next one, and returns where it is.
pub(crate) fn set_ledger_aside(dir: &Path) -> Result<Option<PathBuf>> {
    let (data, aside) = (dir.join("etcd/data"), dir.join("etcd/earlier"));
    if has_ledger(dir) && !aside.exists() {
        fabric_durable::rename(&data, &aside).at(&data)?;
    }
    Ok(has_ledger(dir).then_some(aside))
}

/// Says that what is in `etcd/data` from now on is not needed at the next start.
pub(crate) fn note_ledger_version(dir: &Path) -> Result<()> {
    let path = dir.join(LEDGER_VERSION_FILE);
    if path.exists() {
        return Ok(());
    }
    fabric_durable::create_dir_all(fabric_durable::folder_of(&path)).at(&path)?;
    fabric_durable::write(&path, format!("{}\n", crate::ledger::VERSION).as_bytes()).at(&path)
}
