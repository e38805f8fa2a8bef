//! Takes an earlier version's folder in, with the readers of [`crate::earlier`].

mod ledger_reader;
mod unrecorded;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::limits::check_limit;
use super::{Disk, Server, lock};
use crate::Hash;
use crate::api::{Call, FindEarlierResults, Fingerprint, MAX_RUNS};
use crate::catalog::Sealed;
use crate::earlier::{self, EarlierLedger, Version};
use crate::error::Result;
use crate::process::run_blocking;
use crate::replica::{majority, names};

const RETRY_AFTER: Duration = Duration::from_millis(200);

/// Asks a server what it has found in its earlier ledger. The answer is `None` while it reads that.
#[derive(Serialize, Deserialize)]
pub(super) struct GetStoreVersion {}

impl Call for GetStoreVersion {
    const PATH: &str = "/api/peer/version";
    const DEADLINE: Duration = Duration::from_secs(1);
    type Reply = Option<Version>;
}

impl Server {
    /// Gives the store the records of this version. It changes no earlier data until they are durable,
    /// and is done again if it is interrupted or could not read the earlier ledger.
    pub(super) async fn upgrade(&self, disk: Disk) -> Result<()> {
        let dir = self.dir.clone();
        lock(&self.version).take_if(|version| version.has_unread_ledger);
        let data = run_blocking(move || earlier::set_ledger_aside(&dir)).await?;
        let known = *lock(&self.version);
        let version = match known {
            Some(version) => version,
            None => loop {
                let has_files = crate::store::has_files(&self.store.dir);
                let ledger = match &data {
                    Some(data) => self.read_own_earlier_ledger(data).await?,
                    None if !self.file.runs_etcd() && has_files => {
                        Some(self.read_teams_ledger().await?)
                    }
                    None => Some(EarlierLedger::default()),
                };
                if let Some(version) = self.take_in_earlier_records(ledger, disk).await? {
                    break version;
                }
            },
        };
        if !version.has_unrecorded_results {
            self.replica().note_results_recorded();
        }
        let store = self.store.clone();
        run_blocking(move || earlier::remove_records(&store)).await
    }

    /// Only the latest of the servers' ledgers counts, since another may have results that were deleted.
    /// While most servers cannot read theirs, none is known to be that one. Returns `None` if the server
    /// with the latest was lost before this one had its records, so that the choice must be made again.
    async fn take_in_earlier_records(
        &self,
        ledger: Option<EarlierLedger>,
        disk: Disk,
    ) -> Result<Option<Version>> {
        let mut version = Version::of_earlier(&self.store, ledger.as_ref());
        let (store, ledger) = (self.store.clone(), ledger.unwrap_or_default());
        *lock(&self.earlier_results) = ledger.results.clone();
        *lock(&self.version) = Some(version);
        let others =
            if ledger.revision > 0 { self.versions_of_others(disk).await } else { Vec::new() };
        let unreadable = others.iter().filter(|it| it.has_unread_ledger && it.earlier_ledger == 0);
        if disk == Disk::Unverified && unreadable.count() >= majority(self.list().clients.len()) {
            tracing::warn!(
                "the earlier ledger is left for a later start, since most servers cannot read theirs. \
                 If those are lost for good, start this server once with --trust-this-disk"
            );
            version.has_unread_ledger = true;
            *lock(&self.version) = Some(version);
        }
        let ledger_counts = ledger.revision > 0 && !version.has_unread_ledger;
        let is_latest = ledger_counts && !others.iter().any(|it| version.is_behind(it));
        let votes = self.vote_on_results(&ledger.results).await;
        let records = run_blocking(move || {
            let mut records = earlier::records_in(&store)?;
            // A part asks for nothing by itself, and a sweep that wins a vote needs its own.
            let counts = |it: &Sealed| {
                *votes.get(&it.record.subject).unwrap_or(&is_latest)
                    || ledger_counts && it.record.part().is_some()
            };
            records.extend(ledger.into_records(&store).into_iter().filter(counts));
            Ok(records)
        });
        self.store_records(records.await?, None).await?;
        let is_behind = ledger_counts && !is_latest;
        if is_behind && disk == Disk::Unverified && !self.copy_a_later_ledger(version).await {
            return Ok(None);
        }
        version.is_under_way = false;
        version.write(&self.dir)?;
        *lock(&self.version) = Some(version);
        Ok(Some(version))
    }

    /// Waits until a server with a later ledger than this one's `own` has ended its upgrade, and its records
    /// have been copied since. Returns false if there is no longer such a server.
    ///
    /// A server that the list lacks gets no records, and needs none in order to leave.
    async fn copy_a_later_ledger(&self, own: Version) -> bool {
        let wait = async {
            let mut reading = None;
            loop {
                let has_all = reading.as_ref().is_some_and(|it| self.replica().has_heard_all(it));
                let mut later = self.versions_of_others(Disk::Unverified).await;
                later.retain(|it| own.is_behind(it));
                if later.is_empty() {
                    return false;
                } else if later.iter().all(|it| it.is_under_way) {
                    reading = None;
                } else if has_all {
                    return true;
                } else if reading.is_none() {
                    reading = self.read().await.ok();
                }
                sleep(RETRY_AFTER).await;
            }
        };
        let mut lists = self.lists();
        tokio::select! {
            is_behind = wait => is_behind,
            _ = lists.wait_for(|it| !it.members.has(&self.file)) => true,
            () = self.replicate_records() => false,
        }
    }

    pub(super) async fn find_earlier_results(
        self: Arc<Self>,
        FindEarlierResults { runs }: FindEarlierResults,
    ) -> Result<Vec<Option<Fingerprint>>> {
        check_limit("runs", runs.len(), MAX_RUNS)?;
        let results = lock(&self.earlier_results);
        Ok(runs.iter().map(|run| results.get(run).copied()).collect())
    }

    /// For each run or sweep that differs between ledgers at one revision, whether this server's text is
    /// the one that most servers have. One is left out if no text is.
    async fn vote_on_results(&self, own: &BTreeMap<Hash, Fingerprint>) -> BTreeMap<Hash, bool> {
        let (mut votes, most) = (BTreeMap::new(), majority(self.list().clients.len()));
        let mut others = Vec::from_iter(self.other_servers());
        for runs in Vec::from_iter(own.keys().copied()).chunks(MAX_RUNS) {
            let (find, mut answers) = (FindEarlierResults { runs: runs.to_vec() }, Vec::new());
            for other in std::mem::take(&mut others) {
                if let Ok(answer) = other.call_although_unhealthy(&find).await {
                    answers.push(answer);
                    others.push(other);
                }
            }
            for (at, run) in runs.iter().enumerate() {
                let texts = answers.iter().filter_map(|it| *it.get(at)?).chain([own[run]]);
                let texts = Vec::from_iter(texts.filter(|it| it.0 == own[run].0));
                let has_won = |text: &&Fingerprint| {
                    (most..texts.len()).contains(&texts.iter().filter(|it| it == text).count())
                };
                votes.extend(texts.iter().find(has_won).map(|&text| (*run, text == own[run])));
            }
        }
        votes
    }

    /// Waits for every other server to have read its ledger, or for those that the operator says are enough.
    async fn versions_of_others(&self, disk: Disk) -> Vec<Version> {
        let servers = self.list().clients.len();
        let needed = match disk {
            Disk::Unverified => servers,
            Disk::Trusted => majority(servers),
            Disk::LastSurvivor => 1,
        };
        loop {
            let ask = self
                .other_servers()
                .map(|it| async move { it.call_although_unhealthy(&GetStoreVersion {}).await });
            let answers = join_all(Vec::from_iter(ask)).await;
            let versions = Vec::from_iter(answers.into_iter().map(|it| it.ok()?));
            let silent = self.other_indices().zip(&versions).filter(|it| it.1.is_none());
            let silent = Vec::from_iter(silent.map(|it| it.0));
            if servers - silent.len() >= needed {
                return versions.into_iter().flatten().collect();
            }
            self.note_trouble(format!("{} must be upgraded and answer", names(&silent)));
            sleep(RETRY_AFTER).await;
        }
    }
}
