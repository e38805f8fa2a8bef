//! Deleting runs. A deletion is checked whole before anything goes, takes only the versions that it
//! found, and can be repeated at any step.

use super::Client;
use crate::api::{
    DeleteRuns, Deleted, FindEarlierRuns, FindRun, ForgetSweep, ListRuns, MAX_RUNS, Versioned,
};
use crate::error::{Kind, Result};
use crate::run::check_may_delete;
use crate::{Hash, RunRecord};

impl Client {
    /// Deletes the runs whose keys start so. If one is unknown or has not ended, it deletes none.
    pub async fn delete_runs(&self, keys: &[String]) -> Result<Deleted> {
        let mut records = Vec::new();
        for key in keys {
            let call = FindRun { key: key.clone() };
            records.push(self.call(&Versioned { call, with_versions: true }).await?);
        }
        records.sort_by_key(|run| run.key);
        records.dedup_by_key(|run| run.key);
        self.delete(&records).await
    }

    /// Deletes a sweep's runs, those of earlier builds too, and then the sweep. If a run has not ended, it deletes nothing.
    pub async fn delete_sweep(&self, sweep: Hash) -> Result<Deleted> {
        let call = ListRuns { sweep: Some(sweep), limit: usize::MAX, ..ListRuns::default() };
        let mut runs = self.list_versioned(Versioned { call, with_versions: true }).await?.runs;
        let mut after = None;
        while let page = self.call(&FindEarlierRuns { sweep, after }).await?
            && let Some(last) = page.last()
        {
            after = Some(last.key);
            runs.extend(page);
        }
        runs.sort_by_key(|run| run.key);
        runs.dedup_by_key(|run| run.key);
        let deleted = self.delete(&runs).await?;
        match self.call(&ForgetSweep { sweep, only_if_empty: true }).await {
            Err(error) if error.kind == Kind::Gone => {
                Ok(Deleted { is_sweep_kept: true, ..deleted })
            }
            forgotten => forgotten.map(|()| deleted),
        }
    }

    async fn delete(&self, records: &[RunRecord]) -> Result<Deleted> {
        records.iter().try_for_each(|run| check_may_delete(run.key, &run.wanted_by))?;
        let mut kept = Vec::new();
        for delete in records.chunks(MAX_RUNS).map(DeleteRuns::of) {
            // The count leaves out what an earlier try has deleted, if its answer was lost.
            if self.call(&delete).await? < delete.runs.len() {
                let left = self.read_records(&delete.runs, true).await?;
                kept.extend(left.into_iter().flatten().map(|run| run.key));
            }
        }
        Ok(Deleted { count: records.len() - kept.len(), kept, is_sweep_kept: false })
    }
}
