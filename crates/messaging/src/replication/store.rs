//! A backup's end of replication: the copies that one node keeps of other hosts' journals.

use std::collections::BTreeMap;
use std::io;
use std::net::Shutdown;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Weak};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use fabric_tls::Stream;
use parking_lot::Mutex;

use super::{BackupRequest, BackupResponse, receive, send, tune};
use crate::journal::{Journal, Owner};
use crate::state::{DurableState, Progress};
use crate::{Error, MAX_WRITE_TIME};

/// How often a backup tells its NIC that a slow write is still under way.
const WRITING_PERIOD: Duration = Duration::from_millis(500);

/// The copies that a node keeps. Each NIC that is connected has a thread, because the whole fabric
/// would wait for a node whose event loop waited for so many writes.
pub struct BackupStore {
    dir: PathBuf,
    fabric_id: u128,
    /// The latest connection from each host.
    sessions: BTreeMap<u32, Session>,
    /// How far this process has taken each host's copy, over all connections.
    last_stored: BTreeMap<u32, Arc<Mutex<Option<Progress>>>>,
}

struct Session {
    stream: Weak<Stream>,
    thread: JoinHandle<Result<(), Error>>,
}

impl BackupStore {
    /// Keeps its copies in `dir`. It touches nothing until a NIC connects.
    pub fn new(dir: &Path, fabric_id: u128) -> Self {
        Self {
            dir: dir.to_owned(),
            fabric_id,
            sessions: BTreeMap::new(),
            last_stored: BTreeMap::new(),
        }
    }

    /// The file in which a node whose folder is `dir` keeps its copy of `host`'s journal.
    pub fn path(dir: &Path, host: u32) -> PathBuf {
        dir.join(format!("backup-{host}"))
    }

    /// Serves a connection that `host` has opened and authenticated.
    ///
    /// The host's previous connection is ended first, so that a write from a NIC that has died
    /// cannot land after those of its successor. If that connection had already ended because the
    /// copy could not be written, this returns the error. The new one is served in any case.
    pub fn serve(&mut self, host: u32, stream: Stream) -> Result<(), Error> {
        let mut previous = self.sessions.remove(&host);
        let finished = previous.take_if(|session| session.thread.is_finished());
        let (path, owner) = (Self::path(&self.dir, host), Owner::new(self.fabric_id, host));
        let stream = Arc::new(stream);
        let watched = Arc::downgrade(&stream);
        let last_stored = self.last_stored.entry(host).or_default().clone();
        let spawned = thread::Builder::new().spawn(move || {
            if let Some(session) = previous {
                _ = session.end();
            }
            keep_copy(&stream, &path, owner, &mut last_stored.lock())
        });
        if let Ok(thread) = spawned {
            self.sessions.insert(host, Session { stream: watched, thread });
        }
        finished.map_or(Ok(()), Session::end)
    }
}

impl Drop for BackupStore {
    fn drop(&mut self) {
        for session in std::mem::take(&mut self.sessions).into_values() {
            _ = session.end();
        }
    }
}

impl Session {
    fn end(self) -> Result<(), Error> {
        if let Some(stream) = self.stream.upgrade() {
            _ = stream.socket().shutdown(Shutdown::Both);
        }
        self.thread.join().expect("keeping a copy does not panic")
    }
}

/// Tells a NIC that its backup is writing, so that it can tell a slow disk from a node that has stopped.
struct WriteReporter {
    /// When the write that is under way began. It is locked while a report is sent.
    began_at: Arc<Mutex<Option<Instant>>>,
    /// Dropping this ends the thread.
    _alive: mpsc::Sender<()>,
}

impl WriteReporter {
    fn start(stream: &Arc<Stream>) -> Self {
        let began_at = Arc::new(Mutex::new(None::<Instant>));
        let (watched, stream) = (began_at.clone(), Arc::downgrade(stream));
        let (_alive, ended) = mpsc::channel();
        // Without the thread, a slow disk only looks like one that has failed.
        _ = thread::Builder::new().spawn(move || {
            while ended.recv_timeout(WRITING_PERIOD) == Err(RecvTimeoutError::Timeout) {
                let began_at = watched.lock();
                if began_at.is_some_and(|at| at.elapsed() < MAX_WRITE_TIME)
                    && let Some(stream) = stream.upgrade()
                {
                    _ = send(&stream, &BackupResponse::Writing);
                }
            }
        });
        Self { began_at, _alive }
    }

    fn during<T>(&self, write: impl FnOnce() -> T) -> T {
        *self.began_at.lock() = Some(Instant::now());
        let result = write();
        *self.began_at.lock() = None;
        result
    }
}

/// Answers requests until the connection ends, which is no error: the NIC dials again.
fn keep_copy(
    stream: &Arc<Stream>,
    path: &Path,
    owner: Owner,
    last_stored: &mut Option<Progress>,
) -> Result<(), Error> {
    if tune(stream).is_err() {
        return Ok(());
    }
    // Most hosts of a large fabric never have a client, so no file is made before the first write.
    let exists = path.try_exists().map_err(|error: io::Error| Error::disk(path, &error))?;
    let (mut journal, mut copy) = (None, DurableState::default());
    if exists {
        let (opened, state) = Journal::open_or_set_aside(path, owner)?;
        journal = Some(opened);
        copy = state;
    }
    let mut reporter = None;
    while let Ok(request) = receive::<BackupRequest>(stream)
        && let Some(response) = request.apply_to(&mut copy, last_stored)
    {
        if let BackupRequest::Append(entries) = &request
            && !entries.is_empty()
        {
            reporter.get_or_insert_with(|| WriteReporter::start(stream)).during(|| {
                let journal = match &mut journal {
                    Some(journal) => journal,
                    None => journal.insert(Journal::open(path, owner)?.0),
                };
                journal.commit(entries, &copy)
            })?;
        }
        if send(stream, &response).is_err() {
            break;
        }
    }
    Ok(())
}
