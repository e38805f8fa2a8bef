//! Listing, showing, checking, saving and deleting runs.

use std::sync::Arc;

use super::Server;
use crate::api::{
    DeleteRuns, FindRun, ListRuns, MAX_RUNS, MAX_TEXT_BYTES, ReadRuns, RunPage, SaveRun, VerifyRun,
};
use crate::bundle::is_plain_name;
use crate::error::{Kind, Result};
use crate::ledger::{json_bytes, keys};
use crate::{RunRecord, RunResult};

const MAX_NAME_BYTES: usize = 200;
const MAX_SEARCH_BYTES: usize = 1000;

impl Server {
    pub(super) async fn list_runs(self: Arc<Self>, query: ListRuns) -> Result<RunPage> {
        check_name(query.after.as_deref().unwrap_or_default())?;
        check_limit("bytes in a search", query.search.len(), MAX_SEARCH_BYTES)?;
        self.ledger.list(&query).await
    }

    pub(super) async fn find_run(self: Arc<Self>, find: FindRun) -> Result<RunRecord> {
        check_name(&find.key)?;
        self.ledger.find(keys::RUNS, &find.key).await
    }

    pub(super) async fn read_runs(
        self: Arc<Self>,
        read: ReadRuns,
    ) -> Result<Vec<Option<RunRecord>>> {
        check_limit("runs", read.runs.len(), MAX_RUNS)?;
        self.ledger.read(&read.runs).await
    }

    pub(super) async fn verify_run(self: Arc<Self>, verify: VerifyRun) -> Result<RunRecord> {
        let mut record = self.ledger.read_one(verify.run).await?;
        let files = record.files();
        let Some(result) = &mut record.result else {
            let (run, state) = (record.key.short(), record.state);
            return Err(Kind::Invalid.because(format!("run {run} has no result: it is {state}")));
        };
        self.recount(files).await?.record_in(result);
        Ok(record)
    }

    pub(super) async fn save_run(self: Arc<Self>, save: SaveRun) -> Result<RunRecord> {
        let SaveRun { owner, mut result } = save;
        check_result(&result)?;
        check_name(&owner)?;
        let copies = self.replicate([result.bundle].into()).await?;
        copies.record_in(&mut result);
        let mut record = self.ledger.import(&owner, result, copies.made_after).await?;
        record.result.iter_mut().for_each(|result| copies.record_in(result));
        Ok(record)
    }

    pub(super) async fn delete_runs(self: Arc<Self>, delete: DeleteRuns) -> Result<usize> {
        check_limit("runs", delete.runs.len(), MAX_RUNS)?;
        let deleted = self.ledger.delete(&delete.runs).await?;
        self.collect_garbage_everywhere(deleted.iter().flat_map(RunRecord::files).collect()).await;
        Ok(deleted.len())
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
