//! Exactly-once messages between the hosts of a live fabric.
//!
//! The fabric carries [`Datagram`]s, which a restart can lose, repeat or reorder. Each NIC has an
//! [`Endpoint`] that numbers its clients' messages, keeps them on disk, and sends them again until
//! the endpoint at the other end has them on its disk too. Every endpoint's journal is replicated
//! to other nodes, from which it catches up if it returns with an old or empty disk.
//!
//! | Layer | Holds | Touches |
//! |---|---|---|
//! | `state` | what must survive a crash, and the entries that change it | nothing |
//! | `state_machine` | every decision, and what may be told to whom, when | nothing |
//! | `journal`, `disk_write` | the durable state and its entries, in a file | the disk |
//! | `replication` | the connections between a NIC and its backups, and a backup's copies | sockets, the disk |
//! | `server`, [`client`] | the two ends of the [`protocol`] | sockets |
//! | `endpoint` | the loop that joins them | all of these |

pub mod client;
mod disk_write;
mod endpoint;
mod error;
mod frame;
#[doc(hidden)]
pub mod fuzzing;
mod journal;
pub mod limits;
pub mod protocol;
mod record;
#[allow(missing_docs, reason = "only the fuzzer sees it")]
mod replication;
mod server;
#[allow(missing_docs, reason = "only the fuzzer sees it")]
mod state;
#[allow(missing_docs, reason = "only the fuzzer sees it")]
mod state_machine;

use std::path::PathBuf;

pub use disk_write::{DiskWrite, MAX_WRITE_TIME};
pub use endpoint::{Endpoint, Witness};
pub use error::Error;
pub use record::{journal_with_history, latest_copy, read_history};
pub use replication::{BackupStore, Dialer, JournalCopy};
pub use state::format_2::epoch_of_format_2;
pub use state::format_3::upgraded_lsn;
pub use state::{HistoryEntry, Progress, Role};
pub use state_machine::{Freshness, LeafProgress, PeerAnswers, PeerEvidence, WallClock};

/// What an endpoint needs to know of its fabric.
#[derive(Debug, Clone)]
pub struct Config {
    /// Where it keeps its journal.
    pub dir: PathBuf,
    /// The host that it serves.
    pub host: u32,
    /// The hosts that may be sent to. Its own is ignored.
    pub hosts: Vec<u32>,
    /// The nodes that keep copies of its journal. With none, its own disk has the only copy.
    pub backups: Vec<u32>,
    /// Those of the backups that are on other machines. If there are any, every quorum has one.
    pub remote_backups: Vec<u32>,
    /// A node that stores how far its journal has got. If that is one of only two backups, its copy
    /// is a last resort.
    pub leaf: Option<u32>,
    /// Tells this fabric's journals from another's.
    pub fabric_id: u128,
    /// How long, in simulated time, a receipt may lag behind the transport's acknowledgement.
    pub resend_after_ns: u64,
    /// How long, in simulated time, a message waits on a stream that gets nowhere before it fails.
    pub give_up_after_ns: u64,
    /// What a client must know to be served.
    pub token: String,
}

/// Bytes for the fabric to carry to another host's endpoint.
#[derive(Debug, Clone)]
pub struct Datagram {
    /// What to give [`Endpoint::sent`], once, when the transport is done with it.
    pub datagram_id: u64,
    /// The host that it is for.
    pub dst: u32,
    /// How it must travel.
    pub kind: DatagramKind,
    /// At most [`limits::DATAGRAM_BYTES`].
    pub bytes: Vec<u8>,
}

/// What a [`Datagram`] holds, which decides how the fabric must carry it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DatagramKind {
    /// A client's message. Unless something fails, those for one host at one priority must arrive
    /// in the order in which they were sent.
    Data {
        /// From 0 to 7.
        priority: u8,
    },
    /// A receipt, a query or its answer. It is small, and must not wait behind anybody's data: a
    /// message whose receipt is very late fails, although it has arrived.
    Control,
}
