//! Making copies, counting them, and removing them.
//!
//! A file's name says which servers are meant to hold it, so there is no placement to keep track of:
//! a server repairs itself by getting whatever of its share the records use and it lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;

use super::Server;
use super::limits::check_limit;
use crate::api::{
    Blob, CollectGarbage, CopyLocation, FindFiles, ListUnsound, MAX_RUNS, RequestId, StoreCopies,
};
use crate::error::{Kind, Result};
use crate::process::run_blocking;
use crate::server_client::ServerClient;
use crate::{Hash, RunResult, machine};

/// Once there are enough copies, the other servers get this long to be counted.
const WAIT_FOR_MORE: Duration = Duration::from_millis(200);

/// Longer than servers take to find each other again after an election.
const WAIT_FOR_ANOTHER_COPY: Duration = Duration::from_secs(10);

/// No machine restarts in less than this.
const MIN_TIME_TO_REBOOT: Duration = Duration::from_secs(2);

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
    /// For each file, the machines of its holders.
    holders: BTreeMap<Hash, Vec<String>>,
    last_error: Option<crate::Error>,
}

impl Copies {
    fn add(&mut self, done: &StoreCopies, machine: &str) {
        for &file in &done.files {
            self.holders.entry(file).or_default().push(machine.to_owned());
        }
    }

    fn machines(&self) -> usize {
        self.holders.values().map(machine::count).min().unwrap_or(0)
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
        let copies = self.make_copies(files, user, contents).await?;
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
            let copies = self.make_copies(files.clone(), None, None).await?;
            if self.is_enough(&copies) || began.elapsed() >= WAIT_FOR_ANOTHER_COPY {
                return Ok(copies);
            }
            tokio::time::sleep(WAIT_FOR_MORE).await;
        }
    }

    /// Has each file held by the first servers for it that are up, or failing that by all that are.
    async fn make_copies(
        &self,
        files: BTreeSet<Hash>,
        user: Promise,
        contents: Option<Blob>,
    ) -> Result<Copies> {
        let (source, began) = (self.file.index(), Instant::now());
        let all = Arc::new(StoreCopies { files, source, user, contents });
        if self.members.copies < self.members.servers.len() {
            let mut shares = BTreeMap::<usize, BTreeSet<Hash>>::new();
            for &file in &all.files {
                for index in self.up_and_ranked_for(file).into_iter().take(self.members.copies) {
                    shares.entry(index).or_default().insert(file);
                }
            }
            let at_hand = all.contents.as_ref().map(|Blob(it)| (Hash::of(it), it));
            let share = |files: BTreeSet<Hash>| {
                let contents =
                    at_hand.filter(|it| files.contains(&it.0)).map(|it| Blob(it.1.clone()));
                Arc::new(StoreCopies { files, source, user, contents })
            };
            let requests = shares.into_iter().map(|(index, files)| (index, share(files))).collect();
            // Two boot ids may be one machine before and after a reboot, unless one is this server's.
            let is_sure = |copies: &Copies| {
                let mut holders = copies.holders.values();
                began.elapsed() < MIN_TIME_TO_REBOOT
                    || holders.all(|it| it.contains(&self.machine) || machine::count(it) > 2)
            };
            if let Ok(copies) = self.ask_for_copies(requests).await
                && self.is_enough(&copies)
                && is_sure(&copies)
            {
                return Ok(copies);
            }
        }
        let up = Vec::from_iter(self.replica().partners(self.uptime()).chain([source]));
        self.ask_for_copies(up.into_iter().map(|index| (index, all.clone())).collect()).await
    }

    /// Makes each request of its server. It fails if one of this server fails, which comes first.
    async fn ask_for_copies(
        &self,
        mut requests: BTreeMap<usize, Arc<StoreCopies>>,
    ) -> Result<Copies> {
        let files = requests.values().flat_map(|request| &request.files);
        let mut copies =
            Copies { holders: files.map(|&it| (it, Vec::new())).collect(), last_error: None };
        if let Some(own) = requests.remove(&self.file.index()) {
            self.ensure_durable(&own).await?;
            copies.add(&own, &self.machine);
        }
        // These are tasks, so that a slow server still gets its copy.
        let ask = |(index, request): (usize, Arc<StoreCopies>)| {
            let server_client = self.server_clients[&index].clone();
            tokio::spawn(async move { (server_client.call(&*request).await, request) })
        };
        let mut answers: FuturesUnordered<_> = requests.into_iter().map(ask).collect();
        loop {
            let is_enough = self.is_enough(&copies);
            let timeout_duration = if is_enough { WAIT_FOR_MORE } else { Duration::MAX };
            match tokio::time::timeout(timeout_duration, answers.next()).await {
                Ok(Some(Ok((Ok(holder), request)))) => copies.add(&request, &holder.machine),
                Ok(Some(Ok((Err(error), _)))) => copies.last_error = Some(error),
                _ => return Ok(copies),
            }
        }
    }

    /// Removes this server's copy of a file that others should hold, once each has checked and
    /// fsynced its own.
    pub(super) async fn hand_over(&self, file: Hash) -> Result<()> {
        let request = StoreCopies {
            files: [file].into(),
            source: self.file.index(),
            user: None,
            contents: None,
        };
        let mut copies = Copies { holders: BTreeMap::new(), last_error: None };
        for index in self.members.holders_of(file) {
            copies.add(&request, &self.server_clients[&index].call(&request).await?.machine);
        }
        if self.is_enough(&copies) {
            self.store.remove(file);
        }
        Ok(())
    }

    /// This server and those in touch with it, those that should hold `file` first.
    pub(super) fn up_and_ranked_for(&self, file: Hash) -> Vec<usize> {
        let up = Vec::from_iter(self.replica().partners(self.uptime()).chain([self.file.index()]));
        self.members.ranked_for(file).into_iter().filter(|index| up.contains(index)).collect()
    }

    /// The files of which some server that should hold them can get no sound copy.
    pub(super) async fn unsound_anywhere(&self) -> BTreeSet<Hash> {
        let (mut unsound, servers) = (self.unsound().clone(), self.mirror().servers.clone());
        for index in
            self.other_indices().filter(|it| servers.get(it).is_some_and(|it| it.unobtainable > 0))
        {
            unsound.extend(
                self.server_clients[&index].call(&ListUnsound {}).await.unwrap_or_default(),
            );
        }
        unsound
    }

    fn is_enough(&self, copies: &Copies) -> bool {
        if self.replica().is_one_machine() {
            copies.holders.values().all(|it| it.len() >= self.server_clients.len().min(2))
        } else {
            copies.machines() >= 2
        }
    }

    /// The other servers that are in touch.
    fn peers(&self) -> Vec<ServerClient> {
        let replica = self.replica();
        replica.partners(self.uptime()).map(|index| self.server_clients[&index].clone()).collect()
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
        let others = [source].into_iter().chain(self.up_and_ranked_for(file));
        let others = others.filter(|&index| index != self.file.index());
        let others = Vec::from_iter(others.filter_map(|index| self.server_clients.get(&index)));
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
