//! Exactly-once messages between the hosts of a live fabric.
//!
//! The fabric carries [`Parcel`]s, which a restart can lose, repeat or reorder. Each NIC has an
//! [`Office`] that numbers its clients' messages, keeps them on disk, and sends them again until
//! the office at the other end has them on its disk too.
//!
//! | Layer | Holds | Touches |
//! |---|---|---|
//! | `ledger` | what must survive a crash, and the entries that change it | nothing |
//! | `clerk` | every decision, and what may be told to whom, when | nothing |
//! | `journal` | the ledger and its entries, in a file | the disk |
//! | `server`, [`client`] | the two ends of the [`protocol`] | sockets |
//! | `office` | the loop that joins them | all of these |

#[allow(missing_docs, reason = "only the fuzzer sees it")]
mod clerk;
pub mod client;
mod error;
mod frame;
#[doc(hidden)]
pub mod fuzzing;
mod journal;
#[allow(missing_docs, reason = "only the fuzzer sees it")]
mod ledger;
pub mod limits;
mod office;
pub mod protocol;
mod server;

use std::path::PathBuf;

pub use error::Error;
pub use office::Office;

/// What an office needs to know of its fabric.
#[derive(Debug, Clone)]
pub struct Config {
    /// Where it keeps its journal.
    pub dir: PathBuf,
    /// The host that it serves.
    pub host: u32,
    /// The hosts that may be sent to. Its own is ignored.
    pub hosts: Vec<u32>,
    /// Tells this fabric's journals from another's.
    pub fabric_id: u128,
    /// How long, in fabric time, a receipt may lag behind the transport's acknowledgement.
    pub resend_after_ns: u64,
    /// How long, in fabric time, a message waits on a stream that gets nowhere before it fails.
    pub give_up_after_ns: u64,
    /// What a client must say to be served.
    pub token: Option<String>,
}

/// Bytes for the fabric to carry to another host's office.
#[derive(Debug, Clone)]
pub struct Parcel {
    /// What to give [`Office::sent`], once, when the transport is done with it.
    pub ticket: u64,
    /// The host that it is for.
    pub dst: u32,
    /// From 0 to 7.
    pub priority: u8,
    /// At most [`limits::PARCEL_BYTES`].
    pub bytes: Vec<u8>,
}

/// What an office did last, before a restart.
#[derive(Debug, Default)]
pub struct LastCommit {
    /// When it did so.
    pub at_ns: u64,
    /// What it gave out, or was about to.
    pub notes: Vec<Note>,
}

/// Something for the run's record. It is on disk by the time that it is given out.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Note {
    /// A message has entered this host's inbox.
    Delivered {
        /// The same at both ends, and no other message's in the fabric.
        id: u64,
        /// The host that sent it.
        src: u32,
        /// From 0 to 7.
        priority: u8,
        /// Its place, from 0, among those with the same source, destination and priority.
        sequence: u64,
        /// The size of its payload.
        bytes: u64,
    },
    /// A message from this host has been confirmed, or given up.
    Ended {
        /// As in `Delivered`.
        id: u64,
        /// The host that it was for.
        dst: u32,
        /// From 0 to 7.
        priority: u8,
        /// As in `Delivered`.
        sequence: u64,
        /// The size of its payload.
        bytes: u64,
        /// When the office took it from its client.
        started_ns: u64,
        /// Whether its receipt came.
        is_delivered: bool,
    },
}
