//! Listing, showing, checking, saving and deleting runs.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::Server;
use crate::api::{
    DeleteRuns, FindRun, ListRuns, MAX_RUNS, MAX_TEXT_BYTES, ReadRuns, RunPage, SaveRun, VerifyRun,
};
use crate::bundle::is_plain_name;
use crate::error::{Kind, Result};
use crate::ledger::{AsOf, json_bytes};
use crate::record::RecordId;
use crate::store::StoredRecord;
use crate::{Hash, RunRecord, RunResult};

const MAX_NAME_BYTES: usize = 200;
const MAX_SEARCH_BYTES: usize = 1000;

impl Server {
    pub(super) async fn list_runs(self: Arc<Self>, query: ListRuns) -> Result<RunPage> {
        check_name(query.after.as_deref().unwrap_or_default())?;
        check_limit("bytes in a search", query.search.len(), MAX_SEARCH_BYTES)?;
        let warnings = self.warnings_of_doubt();
        let mut page = self.ledger.list(&query).await?;
        self.record_results(page.runs.iter().collect()).await?;
        for record in &mut page.runs {
            // A result whose files are lost must still be there to see, and to delete.
            _ = self.load_figures(record).await;
        }
        Ok(RunPage { warnings, ..page })
    }

    pub(super) async fn find_run(self: Arc<Self>, find: FindRun) -> Result<RunRecord> {
        check_name(&find.key)?;
        let mut record = self.find_or_deny(&find.key).await?;
        self.record_results(vec![&record]).await?;
        _ = self.load_figures(&mut record).await;
        Ok(record)
    }

    pub(super) async fn read_runs(
        self: Arc<Self>,
        read: ReadRuns,
    ) -> Result<Vec<Option<RunRecord>>> {
        check_limit("runs", read.runs.len(), MAX_RUNS)?;
        let mut records = match read.ledger_only {
            true => self.ledger.read(&read.runs).await?,
            false => self.read_or_deny(&read.runs).await?,
        };
        self.record_results(records.iter().flatten().collect()).await?;
        for record in records.iter_mut().flatten() {
            self.load_figures(record).await?;
        }
        Ok(records)
    }

    pub(super) async fn verify_run(self: Arc<Self>, verify: VerifyRun) -> Result<RunRecord> {
        let mut record = self.find_or_deny(&verify.run.to_string()).await?;
        self.record_results(vec![&record]).await?;
        let files = record.files();
        let Some(result) = &mut record.result else {
            let (run, state) = (record.key.short(), record.state);
            return Err(Kind::Invalid.because(format!("run {run} has no result: it is {state}")));
        };
        self.recount(files).await?.record_in(result);
        self.load_figures(&mut record).await?;
        Ok(record)
    }

    pub(super) async fn save_run(self: Arc<Self>, save: SaveRun, as_of: AsOf) -> Result<RunRecord> {
        let SaveRun { owner, mut result } = save;
        check_result(&result)?;
        check_name(&owner)?;
        let copies = self.replicate(result.files()).await?;
        as_of.check_nothing_deleted(copies.made_after)?;
        copies.record_in(&mut result);
        let now = self.occasion();
        self.ledger.renew_records(&[result.bundle], now).await?;
        let mut record = self.ledger.import(&owner, result, now, copies.made_after).await?;
        if record.result.is_some() {
            self.record(&[StoredRecord::Result(record.clone().into())]).await?;
        }
        record.result.iter_mut().for_each(|result| copies.record_in(result));
        self.load_figures(&mut record).await?;
        Ok(record)
    }

    pub(super) async fn delete_runs(
        self: Arc<Self>,
        delete: DeleteRuns,
        as_of: AsOf,
    ) -> Result<usize> {
        let DeleteRuns { runs, submitted } = delete;
        check_limit("runs", runs.len(), MAX_RUNS)?;
        if submitted.as_ref().is_some_and(|times| times.len() != runs.len()) {
            return Err(Kind::Invalid.because("`submitted` needs a time for each run"));
        }
        let named = submitted.map(|times| {
            BTreeSet::from_iter(runs.iter().zip(times).map(|(&run, at)| RecordId::new(run, at)))
        });
        let unheard = self.check_may_delete(&runs, named.as_ref()).await?;
        let mut seen =
            Vec::from_iter(self.ledger.read_as_of(&runs, as_of).await?.into_iter().flatten());
        seen.retain(|record| named.as_ref().is_none_or(|named| named.contains(&record.first_id())));
        let mut deletions = self.ledger.delete(&seen, &unheard).await?;
        let deleted = BTreeSet::from_iter(deletions.iter().map(|deletion| deletion.id.key));
        // This may repeat a request that changed the ledger, and got no further.
        let others = &BTreeSet::from_iter(runs) - &deleted;
        deletions.extend(self.ledger.deletions_of(&Vec::from_iter(others)).await?);

        let files = deletions.iter().flat_map(|deletion| &deletion.files).copied().collect();
        let records = Vec::from_iter(deletions.into_iter().map(StoredRecord::Deletion));
        self.record_in_at_least(self.stores_for_a_deletion(), &records).await?;
        self.collect_garbage_everywhere(files).await;
        Ok(deleted.len())
    }

    /// Names the records of those of `runs` whose result no server has a sound copy of, so that they
    /// can be simulated again. The stores keep them, since a disk that has one may yet come back.
    pub(super) async fn lost_results(&self, runs: &[Hash]) -> Result<BTreeSet<RecordId>> {
        let (unsound, mut lost) = (self.unsound().clone(), BTreeSet::new());
        if unsound.is_empty() {
            return Ok(lost);
        }
        for record in self.ledger.read(runs).await?.iter().flatten() {
            let files = record.result.as_ref().map(RunResult::files).unwrap_or_default();
            for &file in files.intersection(&unsound) {
                if self.is_lost(file).await? && lost.insert(record.id()) {
                    tracing::warn!("run {} has no sound copy, and is done again", record.key);
                }
            }
        }
        Ok(lost)
    }
}

pub(super) fn check_result(result: &RunResult) -> Result<()> {
    if !result.measured.is_result() {
        return Err(Kind::Invalid.because("an interrupted run is not a result"));
    }
    check_plain(&result.measured.summary.scheme)?;
    check_name(&result.measured.summary.scenario)?;
    check_limit("bytes in a summary", json_bytes(result), MAX_TEXT_BYTES)
}

/// Schemes and inputs give their names to folders and files on other people's machines.
pub(super) fn check_plain(name: &str) -> Result<()> {
    let refusal = || Kind::Invalid.because(format!("`{name}` is not a plain name"));
    is_plain_name(name).then_some(()).ok_or_else(refusal)
}

pub(super) fn check_name(name: &str) -> Result<()> {
    check_limit("bytes in a name", name.len(), MAX_NAME_BYTES)
}

pub(super) fn check_limit(what: &str, count: usize, most: usize) -> Result<()> {
    if count > most {
        return Err(Kind::TooLarge.because(format!("there are {count} {what}; the most is {most}")));
    }
    Ok(())
}
