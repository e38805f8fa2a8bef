//! Takes an earlier version's folder in, with the readers of [`crate::earlier`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tokio::time::sleep;

use super::limits::check_limit;
use super::{Disk, Server, etcd_process, lock};
use crate::api::{FindEarlierResults, FindFiles, Fingerprint, GetPeerStatus, MAX_RUNS, RequestId};
use crate::catalog::{AsOf, Sealed};
use crate::earlier::{self, EarlierLedger, Version, bundles};
use crate::error::Result;
use crate::process::run_blocking;
use crate::replica::{majority, names};
use crate::{Hash, RunRecord};

const RETRY_AFTER: Duration = Duration::from_millis(200);
/// An earlier member that has not answered by then is taken to be broken.
const TIME_TO_START: Duration = Duration::from_secs(60);

impl Server {
    /// Gives the store the records of this version. It is done again if it is interrupted.
    pub(super) async fn upgrade(&self, disk: Disk) -> Result<()> {
        let (dir, known) = (self.dir.clone(), *lock(&self.version));
        let data = run_blocking(move || earlier::set_ledger_aside(&dir)).await?;
        let version = match known {
            Some(version) => version,
            None => {
                let (store, has_files) =
                    (self.store.clone(), crate::store::has_files(&self.store.dir));
                let ledger = match data {
                    Some(data) => self.read_own_earlier_ledger(&data).await?,
                    None if !self.file.runs_etcd() && has_files => self.read_teams_ledger().await?,
                    None => EarlierLedger::default(),
                };
                let version = Version::of_earlier(&store, ledger.revision);
                *lock(&self.earlier_results) = ledger.results.clone();
                *lock(&self.version) = Some(version);
                let is_latest =
                    ledger.revision > 0 && ledger.revision >= self.latest_ledger(disk).await;
                let votes = self.vote_on_results(&ledger.results).await;
                let records = run_blocking(move || {
                    let mut records = earlier::records_in(&store)?;
                    let counts = |it: &Sealed| *votes.get(&it.record.subject).unwrap_or(&is_latest);
                    records.extend(ledger.into_records(&store).into_iter().filter(counts));
                    Ok(records)
                });
                self.store_records(records.await?, None).await?;
                version.write(&self.dir)?;
                version
            }
        };
        if !version.has_unrecorded_results {
            self.replica().note_results_recorded();
        }
        let store = self.store.clone();
        run_blocking(move || earlier::remove_records(&store)).await
    }

    pub(super) async fn find_earlier_results(
        self: Arc<Self>,
        FindEarlierResults { runs }: FindEarlierResults,
    ) -> Result<Vec<Option<Fingerprint>>> {
        check_limit("runs", runs.len(), MAX_RUNS)?;
        let results = lock(&self.earlier_results);
        Ok(runs.iter().map(|run| results.get(run).copied()).collect())
    }

    /// For each result that differs between ledgers at one revision, whether this server's text is
    /// the one that most servers have. A result is left out if no text is.
    async fn vote_on_results(&self, own: &BTreeMap<Hash, Fingerprint>) -> BTreeMap<Hash, bool> {
        let (mut votes, most) = (BTreeMap::new(), majority(self.server_clients.len()));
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

    /// Makes a record of each result that only a file tells of, once this server has caught up.
    ///
    /// Deleting a result took it from every server that was up, and left no record. That was most
    /// servers, or with a team's etcd any one. So unless every ledger is lost, a file that so many
    /// stores lack is kept, but not served.
    pub(super) async fn take_in_unrecorded_results(&self) -> Result<()> {
        let version = *lock(&self.version);
        let Some(version) = version.filter(|it| it.has_unrecorded_results) else { return Ok(()) };
        let (store, named) = (self.store.clone(), self.named_files());
        let (found, others) = run_blocking(move || Ok(bundles::sort_files(&store, &named))).await?;
        let (others, holders) = (Arc::new(others), self.count_holders(&found).await);
        let has_ledger = version.earlier_ledger > 0 || self.latest_ledger(Disk::Trusted).await > 0;
        let servers = self.server_clients.len();
        let needed = if self.file.runs_etcd() { majority(servers) } else { servers };
        // Another server may have taken one in meanwhile, and then every store gets a copy.
        self.read().await?;
        for bundle in &found - &self.named_files() {
            let (store, others) = (self.store.clone(), others.clone());
            let run = match has_ledger && holders[&bundle] < needed {
                true => Err("other stores lack it, so it may have been deleted".to_owned()),
                false => run_blocking(move || bundles::read(&store, bundle, &others)).await?,
            };
            match run {
                Ok(run) => self.take_in(bundle, run).await?,
                Err(why) => tracing::warn!("file {bundle} is kept, but not taken in: {why}"),
            }
        }
        let version = Version { has_unrecorded_results: false, ..version };
        version.write(&self.dir)?;
        *lock(&self.version) = Some(version);
        self.replica().note_results_recorded();
        Ok(())
    }

    /// Of two bundles of one run, either may have been saved with `save`. So unless a ledger knew the
    /// first, both are kept under their own hashes too.
    async fn take_in(&self, bundle: Hash, run: RunRecord) -> Result<()> {
        let first = self.catalogued(&[run.key]).await?.pop().flatten();
        let runs = match first.filter(|first| first.result.is_some()) {
            Some(first) if first.files() == run.files() => return Ok(()),
            Some(first) => {
                let unknown = [first, run].into_iter().filter(|it| it.owner == bundles::OWNER);
                unknown
                    .filter_map(|it| Some(RunRecord { key: it.result.as_ref()?.bundle, ..it }))
                    .collect()
            }
            None => vec![run],
        };
        for mut run in runs {
            let copies = self.replicate(run.files(), None).await?;
            run.result.iter_mut().for_each(|result| copies.record_in(result));
            let id = RequestId::of(&(run.key, run.result.as_ref().map(|it| it.bundle)));
            if !self.replica().catalog.knows(run.key, id) {
                let record = self.replica().catalog.save(id, &run, AsOf::NOW)?;
                self.write(vec![record]).await?;
            }
        }
        tracing::warn!("file {bundle} is a result of an earlier build, and has been taken in");
        Ok(())
    }

    fn named_files(&self) -> BTreeSet<Hash> {
        let catalog = &self.replica().catalog;
        &catalog.files_in_use() | &catalog.released_files()
    }

    async fn count_holders(&self, files: &BTreeSet<Hash>) -> BTreeMap<Hash, usize> {
        let mut holders = BTreeMap::from_iter(files.iter().map(|&file| (file, 1)));
        for files in Vec::from_iter(files.iter().copied()).chunks(MAX_RUNS) {
            let find = FindFiles { files: files.to_vec() };
            for server_client in self.other_servers() {
                for file in server_client.call_although_unhealthy(&find).await.unwrap_or_default() {
                    *holders.entry(file).or_default() += 1;
                }
            }
        }
        holders
    }

    /// The highest revision of the other servers' earlier ledgers. A lower one may still have results
    /// that were deleted. It waits for every server, or for those that the operator says are enough.
    async fn latest_ledger(&self, disk: Disk) -> i64 {
        let servers = self.server_clients.len();
        let needed = match disk {
            Disk::Unverified => servers,
            Disk::Trusted => majority(servers),
            Disk::LastSurvivor => 1,
        };
        loop {
            let ask = self.other_servers().map(|it| it.call_although_unhealthy(&GetPeerStatus {}));
            let answers = join_all(Vec::from_iter(ask)).await;
            let revisions = Vec::from_iter(answers.into_iter().map(|it| it.ok()?.earlier_ledger));
            let silent = self.other_indices().zip(&revisions).filter(|it| it.1.is_none());
            let silent = Vec::from_iter(silent.map(|it| it.0));
            if servers - silent.len() >= needed {
                return revisions.into_iter().flatten().max().unwrap_or(0);
            }
            self.note_trouble(format!("{} must be upgraded and answer", names(&silent)));
            sleep(RETRY_AFTER).await;
        }
    }

    /// Starts the earlier member as an etcd of its own, which is etcd's documented way to recover one.
    async fn read_own_earlier_ledger(&self, data: &std::path::Path) -> Result<EarlierLedger> {
        let flags = ["--force-new-cluster".to_owned()];
        let mut child = etcd_process::start(&self.file, &self.dir, data, &flags)?;
        let (etcd, began) = (EarlierLedger::client(&self.file)?, Instant::now());
        let ledger = loop {
            match EarlierLedger::read(&etcd).await {
                Ok(ledger) => break ledger,
                Err(error)
                    if began.elapsed() > TIME_TO_START
                        || matches!(child.try_wait(), Ok(Some(_))) =>
                {
                    tracing::warn!("cannot read the earlier ledger in {}: {error}", data.display());
                    break EarlierLedger::default();
                }
                Err(_) => sleep(RETRY_AFTER).await,
            }
        };
        _ = child.kill().await;
        Ok(ledger)
    }

    async fn read_teams_ledger(&self) -> Result<EarlierLedger> {
        let etcd = EarlierLedger::client(&self.file)?;
        loop {
            match EarlierLedger::read(&etcd).await {
                Ok(ledger) => return Ok(ledger),
                Err(error) => self.note_trouble(format!("cannot read the earlier ledger: {error}")),
            }
            sleep(RETRY_AFTER).await;
        }
    }
}
