//! The results of version 0 that only their files tell of.
//!
//! Each gets a *provisional* record, without an owner and perhaps under its bundle's hash. If the
//! ledger is read after all, its record takes the place of that one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::api::{FindFiles, MAX_RUNS, RequestId};
use crate::catalog::{AsOf, Catalog, Name, Sealed};
use crate::earlier::{Version, bundles};
use crate::error::Result;
use crate::process::run_blocking;
use crate::replica::majority;
use crate::server::{Disk, Server, lock};
use crate::{Hash, RunRecord};

impl Server {
    /// Makes a record of each result that only a file tells of, once this server has caught up.
    ///
    /// Deleting a result took it from every server that was up, and left no record. That was most
    /// servers, or with a team's etcd any one. So unless every ledger is lost, a file that so many
    /// stores lack is kept, but not served.
    pub(in crate::server) async fn take_in_unrecorded_results(&self) -> Result<()> {
        let version = *lock(&self.version);
        let Some(version) = version.filter(|it| it.has_unrecorded_results) else { return Ok(()) };
        self.replace_provisional_records().await?;
        let (store, named) = (self.store.clone(), self.named_files());
        let (found, others) = run_blocking(move || Ok(bundles::sort_files(&store, &named))).await?;
        let (others, holders) = (Arc::new(others), self.count_holders(&found).await);
        let has_ledger = version.earlier_ledger > 0
            || self.versions_of_others(Disk::Trusted).await.iter().any(|it| it.earlier_ledger > 0);
        let servers = self.list().clients.len();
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
            let id = provisional_id(run.key, run.result.as_ref().map(|it| it.bundle));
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

    async fn replace_provisional_records(&self) -> Result<()> {
        let doubled = doubled_results(&self.replica().catalog);
        for names in doubled.chunks(MAX_RUNS) {
            let mut records = Vec::new();
            for run in self.stored_runs(names.to_vec()).await? {
                let provisional = Vec::from_iter(own_record(&self.replica().catalog, run.key));
                let provisional = self.stored_runs(provisional).await?.pop();
                records.extend(merge(&self.replica().catalog, &run, provisional)?);
            }
            self.write(records).await?;
        }
        Ok(())
    }
}

fn provisional_id(key: Hash, bundle: Option<Hash>) -> RequestId {
    RequestId::of(&(key, bundle))
}

/// The keys under which `bundle`, which is the result of `run`, has had a provisional record.
fn provisional_keys(catalog: &Catalog, run: Hash, bundle: Hash) -> BTreeSet<Hash> {
    let is_known = |&key: &Hash| catalog.knows(key, provisional_id(key, Some(bundle)));
    [run, bundle].into_iter().filter(is_known).collect()
}

/// The records from an earlier ledger whose bundles have had provisional records too. Only records
/// of this version name boots.
fn doubled_results(catalog: &Catalog) -> Vec<Name> {
    let records = catalog.runs_from(Hash::MIN).flat_map(|(run, _)| catalog.live_records_of(run));
    let doubled = records.filter(|(_, record)| {
        let is_doubled = |&file: &Hash| !provisional_keys(catalog, record.subject, file).is_empty();
        record
            .listing()
            .is_some_and(|it| it.origin.boots.is_empty() && it.files.iter().any(is_doubled))
    });
    doubled.map(|&(name, _)| name).collect()
}

/// A record of this version that counts for `key`, such as a provisional one.
fn own_record(catalog: &Catalog, key: Hash) -> Option<Name> {
    let mut live = catalog.live_records_of(key);
    live.find(|(_, record)| record.origin().is_some_and(|it| !it.boots.is_empty())).map(|it| it.0)
}

/// The records after which the ledger's `run` is listed once, or not at all if its provisional record
/// was deleted. The run's own comes last, so a merge that is interrupted is done again.
///
/// A run that was both submitted and saved has two bundles, and the `provisional` record under its key may
/// have the other one. That stays if the ledger's bundle was deleted.
fn merge(
    catalog: &Catalog,
    run: &RunRecord,
    provisional: Option<RunRecord>,
) -> Result<Vec<Sealed>> {
    let Some(bundle) = run.result.as_ref().map(|it| it.bundle) else { return Ok(Vec::new()) };
    let id = RequestId::of(&("merge", run.key, bundle));
    if catalog.run(run.key).is_none() || catalog.knows(run.key, id) {
        return Ok(Vec::new());
    }
    let was_deleted = |&key: &Hash| {
        catalog.live_records_of(key).any(|(_, record)| record.is_deletion() && record.id != id)
            && own_record(catalog, key).is_none()
    };
    if provisional_keys(catalog, run.key, bundle).iter().all(was_deleted) {
        if own_record(catalog, run.key).is_some() {
            let kept = provisional.map(|it| RunRecord { owner: run.owner.clone(), ..it });
            return kept.iter().map(|kept| catalog.save(id, kept, AsOf::NOW)).collect();
        }
        let deletion = catalog.delete(RequestId::default(), run.key, None, AsOf::NOW)?;
        return Ok(Vec::from_iter(deletion));
    }
    let mut records = Vec::new();
    // A bundle that has been saved with `save` is a result of its own.
    let mut ids = catalog.live_records_of(bundle).map(|(_, record)| record.id);
    if ids.all(|it| it == provisional_id(bundle, Some(bundle))) {
        records.extend(catalog.delete(id, bundle, None, AsOf::NOW)?);
    }
    records.push(catalog.save(id, run, AsOf::NOW)?);
    Ok(records)
}
