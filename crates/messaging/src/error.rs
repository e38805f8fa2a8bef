//! Why an endpoint cannot go on.

use std::io;
use std::path::{Path, PathBuf};

const REMEDY: &str = "Put back the latest folder of this NIC or of one of its backups, and restart \
                      it. If all are lost, leave the host down and say so with `live gone`, so that \
                      messages for it fail, or bring up a new fabric";

/// Why an endpoint cannot go on. After one it does nothing more.
#[derive(Debug, Clone, thiserror::Error)]
pub enum Error {
    /// The disk is full or failing.
    #[error("cannot keep the journal {}: {problem}. Free or mend the disk, and restart this node", path.display())]
    Disk {
        /// The journal's file.
        path: PathBuf,
        /// What the system said.
        problem: String,
    },
    /// A copy of the journal cannot be read for the fabric's record.
    #[error("cannot read {}: {problem}. Mend it, or move it away if it is lost, and repeat this", path.display())]
    Unreadable {
        /// The copy's file.
        path: PathBuf,
        /// What the system said.
        problem: String,
    },
    /// The journal is damaged in a way that no crash explains.
    #[error("the journal {} is corrupt at byte {offset}", path.display())]
    Corrupt {
        /// The journal's file.
        path: PathBuf,
        /// Where the first bad frame starts.
        offset: usize,
    },
    /// The journal is not this host's.
    #[error("the journal {} belongs to another host, fabric or version. If another version of this program made the fabric, carry on with that version. Otherwise move the file away, and restart this node", path.display())]
    Foreign {
        /// The journal's file.
        path: PathBuf,
    },
    /// No copy of the journal has all that others were told.
    #[error(
        "this NIC has an old or empty disk, and every copy of what it has forgotten is lost too: \
         {evidence}. It refuses to run, since it could lose a message or deliver one twice. {REMEDY}"
    )]
    Behind {
        /// Who knows better, and what.
        evidence: String,
    },
    /// No copy of the journal has got as far as a note outside the nodes' disks says.
    #[error(
        "this NIC, its leaves and its backups all came back with an old or empty disk. Its journal \
         had reached LSN {noted_lsn}, and no copy has more than {own_lsn}. It refuses to run, since \
         it would use inbox positions again and could deliver a message twice. Put back the latest \
         folder of this NIC or of one of its backups, and restart it. To accept the loss instead, \
         run `live down`, delete {} and that file of any other such host, and run `live up`",
        note.display()
    )]
    RolledBack {
        /// How far the latest copy has got.
        own_lsn: u64,
        /// How far the note says that the journal had got.
        noted_lsn: u64,
        /// The note's file.
        note: PathBuf,
    },
    /// Another process has run as this endpoint, and has written a later history.
    #[error(
        "this process has its journal up to LSN {own_lsn}, but another process of the same NIC \
         has written up to {latest_lsn}. This one stops, so that it overwrites nothing. Unless \
         the other is still running, restart this node, and it will catch up"
    )]
    Superseded {
        /// How far this process had got.
        own_lsn: u64,
        /// How far a backup or a leaf knows that the journal has got.
        latest_lsn: u64,
    },
    /// Clients cannot be served.
    #[error("cannot serve clients: {0}")]
    Listener(String),
}

impl Error {
    pub(crate) fn disk(path: &Path, error: &io::Error) -> Self {
        Self::Disk { path: path.to_owned(), problem: error.to_string() }
    }
}
