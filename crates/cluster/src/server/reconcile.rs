//! Makes the ledger and the stores agree on what was saved and what was deleted.
//!
//! A ledger can forget: it may be lost, restored from a backup, or founded on the wrong disks. The
//! stores' records say only what did happen, so whatever one side has and the other lacks is copied
//! across. Where a record has both a result and a deletion, the deletion holds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::timeout;

use super::Server;
use crate::api::{ListRecords, MAX_RUNS, ReadRecords};
use crate::error::{Kind, Result};
use crate::ledger::MAX_RESTORED_AT_ONCE;
use crate::process::run_blocking;
use crate::record::{Deletion, RecordId};
use crate::store::{RecordName, StoredRecord};
use crate::{Hash, RunRecord};

/// A server that is stopped, or whose disk hangs, must not hold up the others for long.
const WAIT_FOR_MORE_PEERS: Duration = Duration::from_secs(1);

/// Another server's index, and the names of the records in its store.
type PeerRecords = (usize, BTreeSet<RecordName>);

/// What this server's store had, and what the ledger had a moment later.
struct Comparison {
    own: BTreeSet<RecordName>,
    results: BTreeSet<RecordId>,
    deletions: BTreeMap<RecordId, Deletion>,
}

impl Server {
    /// Puts back what the ledger has forgotten, from every store that answers. A server does this
    /// whenever it has lost sight of the ledger, and answers nobody until it has.
    pub(super) async fn catch_up(&self) -> Result<()> {
        let comparison = loop {
            let peers = self.records_of_peers().await;
            self.check_enough_stores(1 + peers.len())?;
            let comparison = self.compare_records().await?;
            if self.put_back(&comparison, Some(&peers)).await? > 0 {
                continue;
            }
            let compared = Vec::from_iter(peers.iter().map(|it| it.0));
            if !self.store.is_unrecorded() {
                self.note_unheard_stores(&compared).await?;
                break comparison;
            }
            // Only now does the ledger name all that the other stores know was saved or deleted.
            self.take_in_unrecorded_results(&compared).await?;
        };
        self.fill_store(&comparison, |records| self.record_here(records)).await;
        Ok(())
    }

    /// Does the same with this server's store alone, while it serves. It returns the files that
    /// the recorded deletions name.
    pub(super) async fn reconcile(&self) -> Result<BTreeSet<Hash>> {
        let mut comparison = self.compare_records().await?;
        while self.put_back(&comparison, None).await? > 0 {
            comparison = self.compare_records().await?;
        }
        self.fill_store(&comparison, |records| async move { self.record(&records).await }).await;
        Ok(comparison.deletions.into_values().flat_map(|deletion| deletion.files).collect())
    }

    /// A server's own store may be from before anything that the ledger has forgotten. Where the
    /// servers run etcd, its quorum shows that most are up, but a team's etcd says nothing of them.
    fn check_enough_stores(&self, answering: usize) -> Result<()> {
        let needed = self.stores_to_compare();
        if self.file.runs_etcd() || answering >= needed {
            return Ok(());
        }
        Err(Kind::Unavailable.because(format!(
            "it must compare the ledger with {needed} servers' stores, and can read {answering}"
        )))
    }

    /// Each record is in two stores, so all but one will always do.
    fn stores_to_compare(&self) -> usize {
        let servers = self.server_clients.len();
        (servers / 2 + 1).min(servers - 1)
    }

    /// How many stores must record a deletion, so that every comparison with a team's etcd finds it.
    /// A server can say that it may lack a result, but not that any result may have been deleted.
    pub(super) fn stores_for_a_deletion(&self) -> usize {
        let servers = self.server_clients.len();
        if self.file.runs_etcd() { 1 } else { servers.min(servers + 1 - self.stores_to_compare()) }
    }

    /// Once half of the other servers have answered, the rest get only a moment more. One that is
    /// left out puts back what only it knows when it catches up itself.
    async fn records_of_peers(&self) -> Vec<PeerRecords> {
        let mut answers = FuturesUnordered::new();
        for peer in self.other_indices() {
            let names = self.server_clients[peer].call_although_unhealthy(&ListRecords {});
            answers.push(async move { (peer, names.await) });
        }
        let (half, mut peers) = (answers.len().div_ceil(2), Vec::new());
        loop {
            let patience = if peers.len() >= half { WAIT_FOR_MORE_PEERS } else { Duration::MAX };
            match timeout(patience, answers.next()).await {
                Ok(Some((peer, names))) => peers.extend(names.map(|names| (peer, names))),
                _ => return peers,
            }
        }
    }

    async fn compare_records(&self) -> Result<Comparison> {
        // In this order, a record that is in the store is in one of the ledger's two lists, unless
        // the ledger has forgotten it.
        let own = self.own_record_names().await?;
        let results = self.ledger.results().await?;
        Ok(Comparison { own, results, deletions: self.ledger.deletions().await? })
    }

    /// Returns how many records it put back in the ledger. There are `peers` while it catches up.
    async fn put_back(&self, known: &Comparison, peers: Option<&[PeerRecords]>) -> Result<usize> {
        let compared = peers.map(|peers| Vec::from_iter(peers.iter().map(|it| it.0)));
        let peers = peers.unwrap_or_default();
        let mut all = known.own.clone();
        all.extend(peers.iter().flat_map(|(_, names)| names));
        let (mut deletions, mut results) = (Vec::new(), Vec::new());
        // Of several results of one run, the newest comes first, and so becomes the run's.
        for &name in all.iter().rev() {
            match name {
                RecordName::Result(id) | RecordName::Deletion(id)
                    if known.deletions.contains_key(&id) => {}
                RecordName::Deletion(id) => deletions.push(id),
                RecordName::Result(id) if all.contains(&RecordName::Deletion(id)) => {}
                RecordName::Result(id) if known.results.contains(&id) => {}
                RecordName::Result(_) => results.push(name),
            }
        }
        let mut put_back = Vec::new();
        for ids in deletions.chunks(MAX_RESTORED_AT_ONCE) {
            let names = Vec::from_iter(ids.iter().map(|&id| RecordName::Deletion(id)));
            let mut found = self.read_from_stores(&names, peers).await?;
            let deletion = |&id| match found.remove(&RecordName::Deletion(id)) {
                Some(StoredRecord::Deletion(deletion)) => deletion,
                // Every copy is damaged, but its name still says what was deleted.
                _ => Deletion::new(id, BTreeSet::new()),
            };
            let forgotten = Vec::from_iter(ids.iter().map(deletion));
            self.ledger.restore_deletions(&forgotten).await?;
            put_back.extend(forgotten);
        }
        let mut stores = Vec::from_iter(peers.iter().map(|(index, names)| (*index, names)));
        stores.push((self.file.index(), &known.own));
        let runs =
            results.iter().map(|&(RecordName::Result(id) | RecordName::Deletion(id))| id.key);
        let runs = BTreeSet::from_iter(runs);
        let mut for_unheard = Vec::from_iter(known.deletions.values().chain(&put_back));
        for_unheard.retain(|it| !it.unheard.is_empty() && runs.contains(&it.id.key));
        let overruled = self.overruled(&for_unheard, &stores, compared.as_deref()).await?;
        let (mut restored, mut deletions) = (0, deletions.len());
        for names in results.chunks(MAX_RESTORED_AT_ONCE) {
            let found = match self.read_from_stores(names, peers).await {
                // While it serves, the ledger has not gone back, and the scrub logs what cannot be opened.
                Err(_) if compared.is_none() => self.read_those_that_open(names).await,
                found => found?,
            };
            let found = found.into_values().rev();
            let records = found.filter_map(|stored| match stored {
                StoredRecord::Result(record) => Some(*record),
                StoredRecord::Deletion(_) => None,
            });
            let (deleted, records): (Vec<_>, Vec<_>) =
                records.partition(|it| overruled.contains(it));
            let deleted = Vec::from_iter(deleted.iter().map(RunRecord::deletion));
            self.ledger.restore_deletions(&deleted).await?;
            deletions += deleted.len();
            let found_again = self.lost_results_found_again(&records).await?;
            restored += self.ledger.restore_results(&records, &found_again).await?;
        }
        if restored + deletions > 0 {
            tracing::warn!(
                "the ledger had forgotten results ({restored}) or deletions ({deletions}), which \
                 have been put back from the stores"
            );
        }
        Ok(restored + deletions)
    }

    /// Names those of `stored` that are being simulated again for want of a sound copy, and of which
    /// this store has one after all.
    async fn lost_results_found_again(&self, stored: &[RunRecord]) -> Result<BTreeSet<RecordId>> {
        let present = self.ledger.read(&Vec::from_iter(stored.iter().map(|it| it.key))).await?;
        let lost = stored.iter().zip(present).filter_map(|(stored, present)| {
            let files = stored.result.as_ref()?.files();
            present?.is_queued_in_place_of(stored).then(|| (stored.id(), files))
        });
        let (mut lost, store) = (BTreeMap::from_iter(lost), self.store.clone());
        run_blocking(move || {
            lost.retain(|_, files| files.iter().all(|&file| store.is_intact(file)));
            Ok(lost.into_keys().collect())
        })
        .await
    }

    /// Reads those records of this server's store that can be opened.
    async fn read_those_that_open(
        &self,
        names: &[RecordName],
    ) -> BTreeMap<RecordName, StoredRecord> {
        let mut found = BTreeMap::new();
        for &name in names {
            found.extend(self.read_from_stores(&[name], &[]).await.unwrap_or_default());
        }
        found
    }

    /// Reads each record from the first store that has a sound copy of it, if any has.
    async fn read_from_stores(
        &self,
        names: &[RecordName],
        peers: &[PeerRecords],
    ) -> Result<BTreeMap<RecordName, StoredRecord>> {
        let by_name = |records: Vec<StoredRecord>| records.into_iter().map(|it| (it.name(), it));
        let mut found = BTreeMap::from_iter(by_name(self.own_records(names.to_vec()).await?));
        for (peer, held) in peers {
            let is_wanted = |name: &RecordName| held.contains(name) && !found.contains_key(name);
            let names = Vec::from_iter(names.iter().copied().filter(is_wanted));
            if !names.is_empty() {
                let peer = &self.server_clients[*peer];
                found.extend(by_name(peer.call_although_unhealthy(&ReadRecords { names }).await?));
            }
        }
        Ok(found)
    }

    /// Gives `write` the records that the ledger has and this store lacks. A disk that does not
    /// take them is no reason to stop serving, so a failure is only logged.
    async fn fill_store<F: Future<Output = Result<()>>>(
        &self,
        Comparison { own, results, deletions }: &Comparison,
        write: impl Fn(Vec<StoredRecord>) -> F,
    ) {
        let is_due = |deletion: &&Deletion| {
            !own.contains(&RecordName::Deletion(deletion.id))
                || own.contains(&RecordName::Result(deletion.id))
        };
        let due = Vec::from_iter(deletions.values().filter(is_due).cloned());
        let lacking = results.iter().filter(|&&id| !own.contains(&RecordName::Result(id)));
        let lacking = Vec::from_iter(lacking.map(|id| id.key));
        let fill = async {
            if !due.is_empty() {
                write(due.into_iter().map(StoredRecord::Deletion).collect()).await?;
            }
            self.copy_results(&lacking, &write).await
        };
        if let Err(error) = fill.await {
            tracing::warn!("cannot copy the ledger's records to the store: {error}");
        }
    }

    /// Gives `write` the ledger's records of those `runs` that have a result.
    pub(super) async fn copy_results<F: Future<Output = Result<()>>>(
        &self,
        runs: &[Hash],
        write: impl Fn(Vec<StoredRecord>) -> F,
    ) -> Result<()> {
        for runs in runs.chunks(MAX_RUNS) {
            let mut records = Vec::from_iter(self.ledger.read(runs).await?.into_iter().flatten());
            records.retain(|record| record.result.is_some());
            write(records.into_iter().map(|it| StoredRecord::Result(it.into())).collect()).await?;
        }
        Ok(())
    }
}
