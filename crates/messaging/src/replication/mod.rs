//! Primary-backup replication of a host's durable state.
//!
//! A NIC ships every commit to a few other nodes, its backups. Once a quorum of them has the commit
//! on disk, the NIC reports its [`Progress`] to its leaves, and once a leaf has that on disk the
//! commit may have effects. A NIC that starts with an old or empty disk fetches the latest copy.
//!
//! The decisions are in `state_machine/recovery.rs` and `state_machine/shipping.rs`. This module
//! has the messages, the NIC's end of a connection (`link`) and the backup's end (`store`).

mod link;
mod store;

use std::io::{self, Write};

use fabric_tls::Stream;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use link::{Dialer, Link};
pub use store::BackupStore;

use crate::frame;
use crate::state::{DurableState, Entry, Progress};

/// From a NIC to a backup, which answers each request before it is sent the next.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum BackupRequest {
    /// Opens every connection. The answer is [`BackupResponse::Holds`].
    Query,
    /// The answer is [`BackupResponse::Copy`].
    Fetch,
    /// The answer is [`BackupResponse::Stored`], once the entries are on disk.
    Append(Vec<Entry>),
    /// The answer is [`BackupResponse::Pong`], which shows that no other process of the host has called
    /// since this connection was opened.
    Ping,
}

/// From a backup to a NIC.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum BackupResponse {
    Holds {
        progress: Progress,
        /// Whether the backup has taken an `Append` since it started, and its copy is as that left it. If
        /// not, the copy may be older than one that it has confirmed, even if it has got further since.
        is_current: bool,
    },
    Copy(Box<DurableState>),
    Stored(Progress),
    Pong,
    /// Not an answer, but a sign that the answer to an `Append` waits only for a slow disk.
    Writing,
}

impl BackupRequest {
    /// Carries the request out on a backup's `copy`. Returns `None` if no NIC could have sent it,
    /// or if it would take the copy back to an earlier epoch or LSN. The copy must then be
    /// discarded, since some of the entries may have been applied.
    ///
    /// `last_stored` is how far the backup has taken the copy since it started. It is kept in memory,
    /// so that it cannot be rolled back with the disk.
    pub fn apply_to(
        &self,
        copy: &mut DurableState,
        last_stored: &mut Option<Progress>,
    ) -> Option<BackupResponse> {
        Some(match self {
            Self::Query => {
                let progress = copy.progress();
                let is_current = *last_stored == Some(progress);
                BackupResponse::Holds { progress, is_current }
            }
            Self::Ping => BackupResponse::Pong,
            Self::Fetch => BackupResponse::Copy(Box::new(copy.clone())),
            Self::Append(entries) => {
                for entry in entries {
                    if !copy.admits(entry) {
                        return None;
                    }
                    let before = copy.progress();
                    copy.apply(entry.clone());
                    if !copy.progress().includes(before) {
                        return None;
                    }
                }
                *last_stored = Some(copy.progress());
                BackupResponse::Stored(copy.progress())
            }
        })
    }
}

/// A node's copy of a host's journal, which is empty if it has none.
pub struct JournalCopy(pub(crate) Box<DurableState>);

impl JournalCopy {
    /// Asks for it on a connection that a [`Dialer`] has made, and waits for the answer.
    pub fn fetch(stream: &Stream) -> io::Result<Self> {
        tune(stream).and_then(|()| send(stream, &BackupRequest::Fetch))?;
        match receive(stream)? {
            BackupResponse::Copy(copy) => Ok(Self(copy)),
            _ => Err(io::ErrorKind::InvalidData.into()),
        }
    }

    /// The LSN of its last entry.
    pub fn lsn(&self) -> u64 {
        self.0.lsn
    }
}

/// Makes a connection fail when the other machine stops acknowledging what is sent. TCP's own
/// backoff would otherwise leave it stalled long after a partition has healed.
fn tune(stream: &Stream) -> io::Result<()> {
    let socket = stream.socket();
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(socket).set_tcp_user_timeout(Some(crate::limits::TCP_USER_TIMEOUT))?;
    socket.set_nonblocking(false)?;
    socket.set_read_timeout(None)?;
    crate::server::tune(socket)
}

fn send(mut stream: &Stream, message: &impl Serialize) -> io::Result<()> {
    stream.write_all(&frame::encode(message)).and_then(|()| stream.flush())
}

fn receive<T: DeserializeOwned>(stream: &Stream) -> io::Result<T> {
    frame::read(stream)
}
