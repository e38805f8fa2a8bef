//! Having the servers make copies, and counting them.
//!
//! [`Placement`] says which servers are meant to hold a file, so there is nothing to keep track of:
//! a server repairs itself by getting whatever of its share the records use and it lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use super::Server;
use crate::api::{Blob, FindFiles, ListUnsound, MAX_RUNS, RequestId, StoreCopies};
use crate::error::{Kind, Result};
use crate::placement::Placement;
use crate::{Hash, RunResult, machine};

/// Once there are enough copies, the other servers get this long to be counted.
const WAIT_FOR_MORE: Duration = Duration::from_millis(200);

/// Longer than servers take to find each other again after an election.
const WAIT_FOR_ANOTHER_COPY: Duration = Duration::from_secs(10);

/// No machine restarts in less than this.
const MIN_TIME_TO_REBOOT: Duration = Duration::from_secs(2);

/// The subject and the id of a record that is about to be written. Its files are kept until it is.
pub(super) type Promise = Option<(Hash, RequestId)>;

/// The servers that have just answered that they hold some files.
pub(super) struct Copies {
    /// For each file, the machines of its holders by their indices.
    holders: BTreeMap<Hash, BTreeMap<usize, String>>,
    pub last_error: Option<crate::Error>,
}

impl Copies {
    fn none_of(files: &BTreeSet<Hash>) -> Self {
        Self { holders: files.iter().map(|&it| (it, BTreeMap::new())).collect(), last_error: None }
    }

    fn add<'a>(&mut self, files: impl IntoIterator<Item = &'a Hash>, server: usize, machine: &str) {
        for &file in files {
            self.holders.entry(file).or_default().insert(server, machine.to_owned());
        }
    }

    /// The servers that hold `file`, with their machines.
    pub fn of(&self, file: Hash) -> impl Iterator<Item = (usize, &String)> {
        self.holders.get(&file).into_iter().flatten().map(|(&server, machine)| (server, machine))
    }

    pub fn only_of(&self, files: &BTreeSet<Hash>) -> Self {
        let holders = |&file| (file, self.holders.get(&file).cloned().unwrap_or_default());
        Self { holders: files.iter().map(holders).collect(), last_error: None }
    }

    pub fn has(&self, file: Hash, server: usize) -> bool {
        self.of(file).any(|(holder, _)| holder == server)
    }

    fn machines(&self) -> usize {
        self.holders.values().map(|it| machine::count(it.values())).min().unwrap_or(0)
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
        if user.is_some() {
            self.check_room_for_records()?;
        }
        let copies = self.make_copies(files.clone(), user, contents).await?;
        if self.is_enough(&copies) {
            return Ok(copies);
        }
        let last_error =
            copies.last_error.unwrap_or(Kind::Unavailable.because("no other one is up"));
        let kind =
            if last_error.kind == Kind::DiskFull { Kind::DiskFull } else { Kind::Unavailable };
        // The caller may give up, and no record would then name its files. Each further try makes them new again.
        if let (Kind::DiskFull, Some((subject, _))) = (kind, user) {
            self.release_unrecorded(subject, files).await;
        }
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
            self.note_files_of_new_record(&[file].into()).await?;
            self.copy_from_peers(file, self.file.index()).await.map_err(|error| {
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

    /// Has each file held where it belongs, or failing that by all the servers that are up.
    async fn make_copies(
        &self,
        files: BTreeSet<Hash>,
        user: Promise,
        contents: Option<Blob>,
    ) -> Result<Copies> {
        let (mut placement, began) = (self.placement(), Instant::now());
        let all = Arc::new(StoreCopies { files, source: self.file.index(), user, contents });
        if placement.copies < self.list().clients.len() {
            // Two boot ids may be one machine before and after a reboot, unless one is this server's.
            let is_sure = |machines: &BTreeMap<usize, String>| {
                began.elapsed() < MIN_TIME_TO_REBOOT
                    || machines.values().any(|it| *it == self.machine)
                    || machine::count(machines.values()) > 2
            };
            if let Ok(copies) = self.store_own_share_first(&all, &placement).await
                && self.is_enough(&copies)
                && copies.holders.values().all(is_sure)
            {
                return Ok(copies);
            }
        }
        placement.copies = usize::MAX;
        self.store_own_share_first(&all, &placement).await
    }

    /// Fails if this server cannot store its share, since the caller may then do better elsewhere.
    async fn store_own_share_first(
        &self,
        all: &Arc<StoreCopies>,
        placement: &Placement,
    ) -> Result<Copies> {
        let (mut copies, own, up) =
            (Copies::none_of(&all.files), self.file.index(), self.stores_up());
        let is_own =
            |&file: &Hash| placement.holders_among(file, |it| up.contains(&it)).contains(&own);
        let share = part_of(all, all.files.iter().copied().filter(is_own).collect());
        if !share.files.is_empty() {
            self.ensure_durable(&share).await?;
            copies.add(&share.files, own, &self.machine);
        }
        Ok(self.ask_for_copies(all, placement, copies, WAIT_FOR_MORE).await)
    }

    /// Has files that some store has checked and fsynced where they belong, however long that takes.
    pub(super) async fn place(&self, files: BTreeSet<Hash>) -> Copies {
        self.place_by(&self.placement(), files).await
    }

    pub(super) async fn place_by(&self, placement: &Placement, files: BTreeSet<Hash>) -> Copies {
        let (none, source) = (Copies::none_of(&files), self.file.index());
        let all = Arc::new(StoreCopies { files, source, user: None, contents: None });
        self.ask_for_copies(&all, placement, none, Duration::MAX).await
    }

    /// Adds to `copies` until each file is where it belongs. In place of a server that is away or
    /// refuses, it asks the next. Once there are enough, each further answer gets `wait_for_more`.
    async fn ask_for_copies(
        &self,
        all: &Arc<StoreCopies>,
        placement: &Placement,
        mut copies: Copies,
        wait_for_more: Duration,
    ) -> Copies {
        let (mut willing, mut asked) = (self.stores_up(), BTreeSet::new());
        let mut answers = FuturesUnordered::new();
        loop {
            let mut shares = BTreeMap::<usize, BTreeSet<Hash>>::new();
            for &file in &all.files {
                let can_hold = |server| copies.has(file, server) || willing.contains(&server);
                for server in placement.holders_among(file, can_hold) {
                    if !copies.has(file, server) && asked.insert((server, file)) {
                        shares.entry(server).or_default().insert(file);
                    }
                }
            }
            for (server, files) in shares {
                let (client, request) = (self.client_of(server), part_of(all, files));
                // These are tasks, so that a slow server still gets its copy.
                answers.push(tokio::spawn(async move {
                    let answer = async { client?.call_store(&*request).await }.await;
                    (server, request, answer)
                }));
            }
            let patience = if self.is_enough(&copies) { wait_for_more } else { Duration::MAX };
            match tokio::time::timeout(patience, answers.next()).await {
                Ok(Some(Ok((server, request, Ok(holder))))) => {
                    copies.add(&request.files, server, &holder.machine);
                }
                Ok(Some(Ok((server, _, Err(error))))) => {
                    willing.retain(|&it| it != server);
                    copies.last_error = Some(error);
                }
                _ => return copies,
            }
        }
    }

    /// Asks each server that is up which of these files its disk has now, sound or not.
    pub(super) async fn find_copies(&self, files: &BTreeSet<Hash>) -> Copies {
        let (mut copies, mut servers) = (Copies::none_of(files), self.stores_up());
        let machines = self.replica().standing().memory.machines.clone();
        for files in Vec::from_iter(files.iter().copied()).chunks(MAX_RUNS) {
            let answers = self.ask_each(servers, &FindFiles { files: files.to_vec() }).await;
            servers = answers.keys().copied().collect();
            for (server, found) in answers {
                copies.add(&found, server, machines.get(&server).map_or(machine::UNKNOWN, |it| it));
            }
        }
        copies
    }

    pub(super) fn placement(&self) -> Placement {
        Placement::new(&self.list().members, &self.replica().standing().memory.machines)
    }

    /// The files of which some server that should hold them can get no sound copy.
    ///
    /// A fetch may have shown that to another server a moment ago, so each is asked.
    pub(super) async fn unsound_anywhere(&self) -> BTreeSet<Hash> {
        let others = Vec::from_iter(self.replica().partners(self.uptime()));
        let theirs = self.ask_each(others, &ListUnsound {}).await.into_values().flatten();
        theirs.chain(self.unsound().clone()).collect()
    }

    pub(super) fn is_enough(&self, copies: &Copies) -> bool {
        copies.holders.values().all(|it| self.are_enough(&Vec::from_iter(it.values())))
    }

    /// Whether a file may be confirmed that has one copy on each of these `machines`.
    pub(super) fn are_enough(&self, machines: &[&String]) -> bool {
        machine::count(machines.iter().copied()) >= 2
            || self.replica().is_one_machine() && machines.len() >= self.list().clients.len().min(2)
    }
}

/// The request for some of the `files` of `all`.
fn part_of(all: &Arc<StoreCopies>, files: BTreeSet<Hash>) -> Arc<StoreCopies> {
    if files == all.files {
        return all.clone();
    }
    let contents = all.contents.as_ref().filter(|Blob(it)| files.contains(&Hash::of(it)));
    let contents = contents.map(|Blob(it)| Blob(it.clone()));
    Arc::new(StoreCopies { files, source: all.source, user: all.user, contents })
}
