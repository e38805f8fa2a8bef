//! Having the stores record each result and each deletion, before anybody is told of it.

use std::collections::BTreeSet;
use std::sync::{Arc, MutexGuard};

use super::Server;
use crate::RunRecord;
use crate::api::{CopyLocation, ListRecords, MAX_REQUEST_BYTES, ReadRecords, StoreRecords};
use crate::error::Result;
use crate::ledger::json_bytes;
use crate::process::run_blocking;
use crate::store::{RecordName, StoredRecord};

impl Server {
    /// Has records fsynced on two machines, or fails. The ledger must have them already.
    pub(super) async fn record(&self, records: &[StoredRecord]) -> Result<()> {
        self.record_in_at_least(1, records).await
    }

    /// As [`Self::record`], but it also fails unless so many `stores` take them.
    pub(super) async fn record_in_at_least(
        &self,
        stores: usize,
        records: &[StoredRecord],
    ) -> Result<()> {
        let longest = records.iter().map(json_bytes).max().unwrap_or(1);
        for records in records.chunks((MAX_REQUEST_BYTES / 2 / longest).max(1)) {
            let names = records.iter().map(StoredRecord::name);
            self.only_here().extend(names.clone());
            self.record_here(records.to_vec()).await?;
            let request = StoreRecords { records: records.to_vec() };
            self.require_enough(self.ask_peers_to_hold(request, stores).await)?.require(stores)?;
            let mut only_here = self.only_here();
            names.for_each(|name| _ = only_here.remove(&name));
        }
        Ok(())
    }

    /// Anybody can read a result in the ledger as soon as it is committed, and the server that
    /// committed it may die before it has had it recorded. So whoever is about to tell of results
    /// first records those that are not known to be.
    pub(super) async fn record_results(&self, runs: Vec<&RunRecord>) -> Result<()> {
        let with_result = Vec::from_iter(runs.into_iter().filter(|run| run.result.is_some()));
        let name = |run: &&RunRecord| RecordName::Result(run.id());
        let (store, mut absent) = (self.store.clone(), BTreeSet::new());
        absent.extend(with_result.iter().map(name));
        let absent = run_blocking(move || {
            absent.retain(|&name| !store.records.has(name));
            Ok(absent)
        })
        .await?;
        let is_due =
            |run: &&RunRecord| absent.contains(&name(run)) || self.only_here().contains(&name(run));
        let due = with_result.into_iter().filter(is_due);
        self.record(&Vec::from_iter(due.map(|run| StoredRecord::Result(run.clone().into())))).await
    }

    pub(super) async fn record_here(&self, records: Vec<StoredRecord>) -> Result<()> {
        let store = self.store.clone();
        run_blocking(move || store.records.write(&records)).await
    }

    pub(super) async fn own_record_names(&self) -> Result<BTreeSet<RecordName>> {
        let store = self.store.clone();
        run_blocking(move || store.records.list()).await
    }

    /// Leaves out those that are missing or damaged.
    pub(super) async fn own_records(&self, names: Vec<RecordName>) -> Result<Vec<StoredRecord>> {
        let store = self.store.clone();
        run_blocking(move || {
            names.iter().filter_map(|&it| store.records.read(it).transpose()).collect()
        })
        .await
    }

    pub(super) async fn store_records(
        self: Arc<Self>,
        request: StoreRecords,
    ) -> Result<CopyLocation> {
        self.record_here(request.records).await?;
        Ok(CopyLocation { machine: self.machine.clone() })
    }

    pub(super) async fn list_records(
        self: Arc<Self>,
        _: ListRecords,
    ) -> Result<BTreeSet<RecordName>> {
        self.own_record_names().await
    }

    pub(super) async fn read_records(
        self: Arc<Self>,
        read: ReadRecords,
    ) -> Result<Vec<StoredRecord>> {
        super::runs::check_limit("records", read.names.len(), crate::api::MAX_RUNS)?;
        self.own_records(read.names).await
    }

    fn only_here(&self) -> MutexGuard<'_, BTreeSet<RecordName>> {
        self.records_only_here.lock().expect("nothing panics while it is locked")
    }
}
