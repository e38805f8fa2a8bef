//! What servers ask of each other.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::{Blob, RequestId};
use crate::Hash;
use crate::certificates::{Endorsement, Serial};
use crate::members::{Change, Members};

/// Asks a server to hold an intact, fsynced copy of each of these files.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoreCopies {
    pub files: BTreeSet<Hash>,
    /// The index of a server that has them.
    pub source: usize,
    /// The subject and the id of the record that is to use them, if it has yet to be written.
    pub user: Option<(Hash, RequestId)>,
    /// The contents of one of the files, which the server then need not fetch.
    #[serde(default)]
    pub contents: Option<Blob>,
}

/// The answer to [`StoreCopies`]: the machine that now holds the copies.
#[derive(Serialize, Deserialize)]
pub(crate) struct CopyLocation {
    pub machine: String,
}

/// Asks which of these files a server's store has, sound or not. It needs no quorum.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindFiles {
    pub files: Vec<Hash>,
}

/// Asks what a server's earlier ledger said of each of these results, if it has just read that.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindEarlierResults {
    pub runs: Vec<Hash>,
}

/// The revision at which a ledger got a value, and that value's checksum.
pub(crate) type Fingerprint = (i64, Hash);

/// Asks a server to remove those of these files that are released and unused.
#[derive(Serialize, Deserialize)]
pub(crate) struct CollectGarbage {
    pub files: BTreeSet<Hash>,
}

/// Asks which files a server should hold, and can get no sound copy of.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListUnsound {}

/// Tells a server the latest list of servers that the caller knows, and asks for its own.
#[derive(Serialize, Deserialize)]
pub(crate) struct ShareMembers {
    pub known: Option<Members>,
}

/// Tells a server that its cluster is new, so that it may begin with an empty folder.
#[derive(Serialize, Deserialize)]
pub(crate) struct Init {
    /// That of the new cluster. A server with another is part of an earlier one, and does not begin.
    pub prefix: Option<String>,
}

/// Asks whether nothing in a server's folder shows that the cluster has ever begun.
#[derive(Serialize, Deserialize)]
pub(crate) struct IsBlank {}

/// Has a server go on with another token.
#[derive(Serialize, Deserialize)]
pub(crate) struct ChangeToken {
    /// As a server's file has it.
    pub token: String,
    /// By a server's key. Whoever has only the earlier token, or has seen a proof, must not shut the others out.
    pub signature: Option<Endorsement>,
}

/// Adds a server, or begins to remove one. The answer is the list after that.
#[derive(Serialize, Deserialize)]
pub(crate) struct ChangeMembers(pub Change);

/// Tells a server of certificates, by the index of their owner, that it may have to revoke.
#[derive(Serialize, Deserialize)]
pub(crate) struct HandCertificates(pub BTreeSet<(usize, Serial)>);

/// A server answers this even before it has caught up.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetPeerStatus {}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct PeerStatus {
    pub is_caught_up: bool,
    /// It lacks files of its share, or has yet to compare them with the records.
    #[serde(default)]
    pub lacks_files: bool,
    /// The latest time of any record in its store.
    pub high_water_mark: i64,
    /// It has an earlier version's ledger that it could not read.
    #[serde(default)]
    pub has_unread_ledger: bool,
    /// Why its disk keeps it from answering, if it does.
    #[serde(default)]
    pub store_trouble: Option<String>,
    /// Its etcd, if that is running.
    pub etcd_pid: Option<u32>,
    /// The major and the minor version that it last started.
    #[serde(default)]
    pub etcd_version: Option<(u32, u32)>,
    pub member: MemberState,
    /// The version of the list of servers that it and its etcd member have taken up.
    #[serde(default)]
    pub members_version: u32,
    /// The version of the list on its disk.
    #[serde(default)]
    pub stored_version: u32,
    /// Its number, from 1.
    #[serde(default)]
    pub number: usize,
    /// Its folder.
    #[serde(default)]
    pub folder: Option<FolderId>,
}

/// What `status` says of the `server` with this name while it [lacks files](PeerStatus::lacks_files).
pub(crate) fn warning_of_lack(server: &str) -> String {
    format!("{server} is still comparing or copying files")
}

/// Tells a folder from every copy of it on the same machine, whatever their paths.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct FolderId {
    device: u64,
    inode: u64,
}

impl FolderId {
    pub fn of(dir: &Path) -> Option<Self> {
        dir.metadata().ok().map(|it| Self { device: it.dev(), inode: it.ino() })
    }
}

impl PeerStatus {
    /// Whether these `answers` of the servers of `members` show that most have that list on their disks.
    pub fn most_have_stored<'a>(
        members: &Members,
        answers: impl Iterator<Item = &'a Self>,
    ) -> bool {
        let have_stored = answers.filter(|it| it.stored_version >= members.version);
        have_stored.count() >= crate::replica::majority(members.servers.len())
    }
}

/// What a server says of its etcd member.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct MemberState {
    /// Names the etcd that it is a member of. One that is founded later has a higher number.
    pub generation: Option<u64>,
    /// It has just made a linearizable read.
    pub has_quorum: bool,
    /// That etcd is full or damaged, and is to be replaced.
    pub is_spoilt: bool,
}
