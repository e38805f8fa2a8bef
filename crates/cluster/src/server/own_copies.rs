//! Getting, confirming and removing this server's own copies.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};

use super::limits::check_limit;
use super::{Server, lock, replaced};
use crate::Hash;
use crate::api::{
    Blob, Call, CollectGarbage, CopyLocation, FindFiles, MAX_RUNS, RequestId, StoreCopies,
};
use crate::earlier::bundles::is_tar;
use crate::error::{Kind, Result};
use crate::members::server_name;
use crate::placement::{Placement, ranked_for};
use crate::process::run_blocking;
use crate::server_client::ServerClient;

/// A file may be about to be used for this long after it was written or confirmed.
pub(super) const KEEP_UNUSED_FOR: Duration = Duration::from_secs(600);

/// Files that have been confirmed for a record which the catalog may not have yet.
pub(super) struct Pin {
    record: (Hash, RequestId),
    files: BTreeSet<Hash>,
    since: Instant,
}

/// Asks for the files that a server has confirmed for records which may not have been written yet.
#[derive(Serialize, Deserialize)]
pub(super) struct ListPinned {}

impl Call for ListPinned {
    const PATH: &str = "/api/peer/pinned";
    const DEADLINE: Duration = Duration::from_secs(20);
    type Reply = BTreeSet<Hash>;
}

impl Server {
    pub(super) async fn store_copies(
        self: Arc<Self>,
        request: StoreCopies,
    ) -> Result<CopyLocation> {
        self.ensure_durable(&request.into()).await?;
        Ok(CopyLocation { machine: self.machine.clone() })
    }

    pub(super) async fn ensure_durable(&self, request: &Arc<StoreCopies>) -> Result<()> {
        if let Some(record) = request.user {
            let pin = Pin { record, files: request.files.clone(), since: Instant::now() };
            self.pins.lock().await.push(pin);
        }
        // This comes after the pin, so a removal knows of every copy that was counted here.
        if self.is_leaving() {
            let name = server_name(self.file.index());
            return Err(Kind::Unavailable.because(format!("{name} is being removed")));
        }
        lock(&self.handing_over).retain(|file, _| !request.files.contains(file));
        match request.user {
            Some(_) => self.note_files_of_new_record(&request.files).await?,
            None => self.note_late_copies(request.files.clone()).await?,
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
            self.copy_from_peers(file, request.source).await?;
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
    pub(super) async fn ensure_local_copy(&self, file: Hash) -> Result<bool> {
        self.note_late_copies([file].into()).await?;
        self.copy_from_peers(file, self.file.index()).await
    }

    /// Does as [`Self::ensure_local_copy`], but notes nothing, and asks the `source` first.
    pub(super) async fn copy_from_peers(&self, file: Hash, source: usize) -> Result<bool> {
        let store = self.store.clone();
        if run_blocking(move || Ok(store.is_intact(file))).await? {
            return Ok(false);
        }
        let others = [source].into_iter().chain(ranked_for(file, self.stores_up()));
        let others = others.filter(|&index| index != self.file.index());
        let others = Vec::from_iter(others.filter_map(|index| self.client_of(index).ok()));
        let mut last_error = Kind::MissingFile
            .because(format!("no server that is up has a sound copy of file {}", file.short()));
        for server_client in others {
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
        // The next comparison finds a file that is missing, but a damaged one could wait for hours.
        if self.store.path(file).exists() && self.unsound().insert(file) {
            self.unobtainable.fetch_add(1, Relaxed);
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
        let (store, mut unused, mut releases) = (self.store.clone(), BTreeSet::new(), Vec::new());
        {
            let catalog = &self.replica().catalog;
            let is_known = |(subject, id)| catalog.knows(subject, id);
            pins.retain(|pin| !is_known(pin.record) && pin.since.elapsed() < KEEP_UNUSED_FOR);
            if !files.is_empty() {
                unused = &(&files & &catalog.released_files()) - &catalog.files_in_use();
                releases = replaced::releases_of(catalog, &unused);
            }
        }
        let has_unread_ledger = super::lock(&self.version).is_some_and(|it| it.has_unread_ledger);
        // No file is pinned until this has ended, even if the caller hangs up.
        run_blocking(move || {
            unused = &unused - &replaced::files_to_keep(&store, releases);
            unused.retain(|file| pins.iter().all(|pin| !pin.files.contains(file)));
            // Runs share their inputs, and only that ledger says which of them its results need.
            unused.retain(|&file| !has_unread_ledger || is_tar(&store.path(file)));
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

    /// Removes this server's copy of a file that others should hold, once each has checked and
    /// fsynced its own.
    ///
    /// Two servers may differ for a moment on where a file belongs, and each count on the other. So
    /// the copy stays if anybody has asked this server to hold it meanwhile.
    pub(super) async fn hand_over(&self, file: Hash) {
        let placement = self.placement();
        self.hand_over_by(file, &placement, &placement.holders_of(file)).await;
    }

    /// Does so by this `placement`, if enough servers take the file and those that are `needed` are among them. Returns
    /// whether it has.
    pub(super) async fn hand_over_by(
        &self,
        file: Hash,
        placement: &Placement,
        needed: &[usize],
    ) -> bool {
        let turn = RequestId::default();
        lock(&self.handing_over).insert(file, turn);
        let copies = self.place_by(placement, [file].into()).await;
        let is_held = needed.iter().all(|&it| copies.has(file, it)) && self.is_enough(&copies);
        let mut handing_over = lock(&self.handing_over);
        let is_removed = handing_over.remove(&file) == Some(turn) && is_held;
        if is_removed {
            self.store.remove(file);
        }
        is_removed
    }

    /// Whether this server is being removed, or is no longer on the list.
    pub(super) fn is_leaving(&self) -> bool {
        self.list().members.leaving == Some(self.file.index()) || !self.is_listed()
    }

    pub(super) async fn list_pinned(self: Arc<Self>, _: ListPinned) -> Result<BTreeSet<Hash>> {
        Ok(self.pins.lock().await.iter().flat_map(|pin| &pin.files).copied().collect())
    }

    /// The other servers that are in touch.
    pub(super) fn peers(&self) -> Vec<ServerClient> {
        let replica = self.replica();
        replica.partners(self.uptime()).filter_map(|index| self.client_of(index).ok()).collect()
    }
}
