//! What servers ask of each other.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::Hash;
use crate::store::{RecordName, StoredRecord};

/// Asks a server to hold an intact, fsynced copy of each of these files.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StoreCopies {
    pub files: BTreeSet<Hash>,
    /// The index of a server that has them.
    pub source: usize,
}

/// Asks a server to fsync these records in its store.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StoreRecords {
    pub records: Vec<StoredRecord>,
}

/// Asks for the names of all the records in a server's store. It needs no quorum.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListRecords {}

/// Asks for those of these records of which a server has a sound copy. It needs no quorum.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadRecords {
    pub names: Vec<RecordName>,
}

/// Asks which of these files a server's store has, sound or not. It needs no quorum.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindFiles {
    pub files: BTreeSet<Hash>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FoundFiles {
    pub files: BTreeSet<Hash>,
    /// The store was made when its server started, so nothing was ever deleted from it before.
    pub is_store_new: bool,
}

/// The answer to [`StoreCopies`] and [`StoreRecords`]: the machine that now holds the copies.
#[derive(Serialize, Deserialize)]
pub(crate) struct CopyLocation {
    pub machine: String,
}

/// Remove those of these files that the ledger does not name. A recorded deletion names them all.
#[derive(Serialize, Deserialize)]
pub(crate) struct CollectGarbage {
    pub files: BTreeSet<Hash>,
}

/// A server answers this even before it has caught up.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetPeerStatus {}

/// What a server tells the other servers about its etcd member.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct PeerStatus {
    /// Its etcd, if that is running.
    pub etcd_pid: Option<u32>,
    /// Whether its member is etcd's Raft leader.
    pub is_leader: bool,
    /// Why it has not started etcd.
    pub waiting_because: Option<String>,
    /// Its store had files when it started, so the cluster is not new.
    #[serde(default)]
    pub had_files: bool,
    /// It is about to go on alone, and so to begin a new generation.
    #[serde(default)]
    pub is_rescuing: bool,
    /// It has caught up, and has followed the ledger ever since.
    #[serde(default)]
    pub is_healthy: bool,
    /// It has been healthy since it started, so its disk has not been exchanged since then.
    #[serde(default)]
    pub has_served: bool,
    /// Its store may have results of an earlier build, which no record names yet.
    #[serde(default)]
    pub is_unrecorded: bool,
    /// Which ledger its log and its marks belong to. Each rescue begins a later one.
    #[serde(default)]
    pub generation: u64,
    /// How far each server's log is known to have reached, by the server's index.
    #[serde(rename = "marks")]
    pub high_water_marks: BTreeMap<usize, u64>,
}

/// As [`GetPeerStatus`], but it takes a read of the disk.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetLog {}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Log {
    /// `None` if it has no log that etcd can start from.
    pub end: Option<LogEnd>,
    /// It has begun to rejoin, and may have no vote.
    pub is_joining: bool,
    /// It has kept a log from before it rejoined.
    #[serde(default)]
    pub has_log_aside: bool,
}

/// A log's last entry. They are ordered as Raft orders them in an election.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LogEnd {
    pub term: u64,
    pub index: u64,
}

/// Asks for the last entry, up to this index, that a server's log calls committed. It needs no quorum.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetCommitted {
    pub up_to: u64,
}

/// It is the same in all logs of one history.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CommittedEntry {
    pub term: u64,
    pub index: u64,
    pub checksum: u32,
}
