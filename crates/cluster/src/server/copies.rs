//! Making copies, counting them, and removing them.
//!
//! Every server is meant to hold every file, so there is no placement to keep track of: a server
//! repairs itself by getting whatever the records use and it lacks.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;

use super::Server;
use super::limits::check_limit;
use crate::api::{Blob, CollectGarbage, CopyLocation, FindFiles, MAX_RUNS, RequestId, StoreCopies};
use crate::error::{Kind, Result};
use crate::process::run_blocking;
use crate::server_client::ServerClient;
use crate::{Hash, RunResult, machine};

/// Once there are enough copies, the other servers get this long to be counted.
const WAIT_FOR_MORE: Duration = Duration::from_millis(200);

/// Longer than servers take to find each other again after an election.
const WAIT_FOR_ANOTHER_COPY: Duration = Duration::from_secs(10);

/// A file may be about to be used for this long after it was written or confirmed.
pub(super) const KEEP_UNUSED_FOR: Duration = Duration::from_secs(600);

/// The subject and the id of a record that is about to be written. Its files are kept until it is.
pub(super) type Promise = Option<(Hash, RequestId)>;

/// Files that have been confirmed for a record which the catalog may not have yet.
pub(super) struct Pin {
    record: (Hash, RequestId),
    files: BTreeSet<Hash>,
    since: Instant,
}

/// The servers that have just checked and fsynced some files.
pub(super) struct Copies {
    /// Each one's machine. The server that counts is among them, and was alive while the others
    /// answered, so one with another boot id is not this machine after a reboot.
    holders: Vec<String>,
    last_error: Option<crate::Error>,
}

impl Copies {
    fn machines(&self) -> usize {
        machine::count(&self.holders)
    }

    pub fn record_in(&self, result: &mut RunResult) {
        let summary = &mut result.measured.summary;
        (summary.saved, summary.copies) = (self.machines() >= 2, self.machines() as u32);
    }
}

impl Server {
    /// Puts files on two machines, or fails. If all the servers are on one, two of them will do.
    pub(super) async fn replicate(&self, files: BTreeSet<Hash>, user: Promise) -> Result<Copies> {
        self.replicate_with(files, user, None).await
    }

    /// Does as [`Self::replicate`]. One of the files may be in no store yet, and have these `contents`.
    pub(super) async fn replicate_with(
        &self,
        files: BTreeSet<Hash>,
        user: Promise,
        contents: Option<Blob>,
    ) -> Result<Copies> {
        let copies = self.copy_to_all_servers(files, user, contents).await?;
        if self.is_enough(&copies) {
            return Ok(copies);
        }
        let last_error =
            copies.last_error.unwrap_or(Kind::Unavailable.because("no other one is up"));
        let kind =
            if last_error.kind == Kind::DiskFull { Kind::DiskFull } else { Kind::Unavailable };
        Err(kind.because(format!("no second machine takes a copy: {last_error}")))
    }

    /// As [`Self::replicate`], for files that the caller can send. It need not wait to hear whether a
    /// server that is unhealthy has them.
    pub(super) async fn replicate_or_request_upload(
        &self,
        files: BTreeSet<Hash>,
        user: Promise,
    ) -> Result<Copies> {
        for &file in files.iter().filter(|&&file| !self.store.path(file).exists()) {
            self.ensure_local_copy(file, self.file.index()).await.map_err(|error| {
                match error.kind {
                    Kind::Unavailable => Kind::MissingFile.because(error),
                    _ => error,
                }
            })?;
        }
        self.replicate(files, user).await
    }

    /// Counts the copies of files that have been saved. A stall hides the others' copies
    /// for a moment. It therefore tries for a while before it says "only one".
    pub(super) async fn recount(&self, files: BTreeSet<Hash>) -> Result<Copies> {
        let began = Instant::now();
        loop {
            let copies = self.copy_to_all_servers(files.clone(), None, None).await?;
            if self.is_enough(&copies) || began.elapsed() >= WAIT_FOR_ANOTHER_COPY {
                return Ok(copies);
            }
            tokio::time::sleep(WAIT_FOR_MORE).await;
        }
    }

    /// Has every server that is up hold the files.
    async fn copy_to_all_servers(
        &self,
        files: BTreeSet<Hash>,
        user: Promise,
        contents: Option<Blob>,
    ) -> Result<Copies> {
        let request = Arc::new(StoreCopies { files, source: self.file.index(), user, contents });
        self.ensure_durable(&request).await?;
        let mut copies = Copies { holders: vec![self.machine.clone()], last_error: None };
        // These are tasks, so that a slow server still gets its copy.
        let ask = |server_client: ServerClient| {
            let request = request.clone();
            tokio::spawn(async move { server_client.call(&*request).await })
        };
        let mut answers: FuturesUnordered<_> = self.peers().into_iter().map(ask).collect();
        loop {
            let is_enough = self.is_enough(&copies);
            let timeout_duration = if is_enough { WAIT_FOR_MORE } else { Duration::MAX };
            match tokio::time::timeout(timeout_duration, answers.next()).await {
                Ok(Some(Ok(Ok(holder)))) => copies.holders.push(holder.machine),
                Ok(Some(Ok(Err(error)))) => copies.last_error = Some(error),
                _ => return Ok(copies),
            }
        }
    }

    fn is_enough(&self, copies: &Copies) -> bool {
        if self.replica().is_one_machine() {
            copies.holders.len() >= self.server_clients.len().min(2)
        } else {
            copies.machines() >= 2
        }
    }

    /// The other servers that are in touch.
    fn peers(&self) -> Vec<ServerClient> {
        let replica = self.replica();
        replica.partners(self.uptime()).map(|index| self.server_clients[index].clone()).collect()
    }

    pub(super) async fn store_copies(
        self: Arc<Self>,
        request: StoreCopies,
    ) -> Result<CopyLocation> {
        self.ensure_durable(&request.into()).await?;
        Ok(CopyLocation { machine: self.machine.clone() })
    }

    async fn ensure_durable(&self, request: &Arc<StoreCopies>) -> Result<()> {
        if let Some(record) = request.user {
            let pin = Pin { record, files: request.files.clone(), since: Instant::now() };
            self.pins.lock().await.push(pin);
        }
        let (store, at_hand) = (self.store.clone(), request.clone());
        let lacking = run_blocking(move || {
            if let Some(Blob(contents)) = &at_hand.contents {
                store.admit_contents(contents)?;
            }
            let (here, lacking): (Vec<_>, Vec<_>) =
                at_hand.files.iter().partition(|&&file| store.is_intact(file));
            here.into_iter().try_for_each(|file| store.confirm(file)).map(|()| lacking)
        });
        for file in lacking.await? {
            self.ensure_local_copy(file, request.source).await?;
            let store = self.store.clone();
            run_blocking(move || store.confirm(file)).await?;
        }
        Ok(())
    }

    pub(super) async fn find_files(self: Arc<Self>, find: FindFiles) -> Result<Vec<Hash>> {
        let (FindFiles { mut files }, store) = (find, self.store.clone());
        check_limit("files", files.len(), MAX_RUNS)?;
        run_blocking(move || {
            files.retain(|&file| store.path(file).exists());
            Ok(files)
        })
        .await
    }

    /// Makes sure that this server has an intact copy of `file`, and returns whether it had to
    /// fetch one.
    pub(super) async fn ensure_local_copy(&self, file: Hash, source: usize) -> Result<bool> {
        let store = self.store.clone();
        if run_blocking(move || Ok(store.is_intact(file))).await? {
            return Ok(false);
        }
        let likeliest =
            self.server_clients.get(source).filter(|_| source != self.file.index()).cloned();
        let mut last_error = Kind::MissingFile
            .because(format!("no server that is up has a sound copy of file {}", file.short()));
        for server_client in likeliest.into_iter().chain(self.peers()) {
            match server_client.copy_to(&self.store, file).await {
                Ok(()) => return Ok(true),
                Err(error) if error.kind == Kind::DiskFull => return Err(error),
                Err(error) if error.kind == Kind::MissingFile => {}
                // What a peer has against this server, such as its token, is not the caller's fault.
                Err(error) if error.kind.is_client_error() => {
                    last_error = Kind::Unavailable.because(format!("a peer says: {error}"))
                }
                Err(error) => last_error = error,
            }
        }
        Err(last_error)
    }

    /// Whether every server answers, and none has a sound copy of `file`.
    pub(super) async fn is_lost(&self, file: Hash) -> Result<bool> {
        for server_client in self.other_servers() {
            let copied = server_client.copy_to(&self.store, file).await;
            if !copied.is_err_and(|error| error.kind == Kind::MissingFile) {
                return Ok(false);
            }
        }
        let store = self.store.clone();
        run_blocking(move || Ok(!store.is_intact(file))).await
    }

    pub(super) async fn collect_garbage(
        self: Arc<Self>,
        CollectGarbage { files }: CollectGarbage,
    ) -> Result<()> {
        self.read().await?;
        let mut pins = self.pins.clone().lock_owned().await;
        let (store, mut unused) = (self.store.clone(), BTreeSet::new());
        {
            let catalog = &self.replica().catalog;
            let is_known = |(subject, id)| catalog.knows(subject, id);
            pins.retain(|pin| !is_known(pin.record) && pin.since.elapsed() < KEEP_UNUSED_FOR);
            if !files.is_empty() {
                unused = &(&files & &catalog.released_files()) - &catalog.files_in_use();
            }
        }
        // No file is pinned until this has ended, even if the caller hangs up.
        run_blocking(move || {
            unused.retain(|file| pins.iter().all(|pin| !pin.files.contains(file)));
            unused.into_iter().for_each(|file| store.remove(file));
            Ok(())
        })
        .await
    }

    /// A server that misses this finds the deletion when it next scrubs.
    pub(super) async fn collect_garbage_everywhere(self: &Arc<Self>, files: BTreeSet<Hash>) {
        let (peers, collect) = (self.peers(), CollectGarbage { files: files.clone() });
        let others = join_all(
            peers.iter().map(|server_client| server_client.call(&collect)).collect::<Vec<_>>(),
        );
        _ = tokio::join!(others, self.clone().collect_garbage(CollectGarbage { files }));
    }
}
