//! Deleting runs. The ledger keeps a [`Deletion`] in the place of each deleted record.

use std::collections::{BTreeMap, BTreeSet};

use super::{Ledger, MAX_RUNS_IN_A_CHANGE, json_bytes, keys};
use crate::api::MAX_TEXT_BYTES;
use crate::error::{Kind, Result};
use crate::etcd::{Entry, Op, Range};
use crate::record::{Deletion, RecordId, Unheard};
use crate::{Hash, RunRecord};

impl Ledger {
    /// Deletes exactly these records, and leaves any later record or result of the same run alone.
    /// It returns the deletions that it made.
    pub async fn delete(&self, seen: &[RunRecord], unheard: &Unheard) -> Result<Vec<Deletion>> {
        let runs = Vec::from_iter(BTreeSet::from_iter(seen.iter().map(|record| record.key)));
        let had_result =
            BTreeMap::from_iter(seen.iter().map(|it| (it.first_id(), it.result.is_some())));
        let delete = |records: &mut [Option<RunRecord>], ops: &mut Vec<Op>| {
            let named = records
                .iter_mut()
                .filter_map(|it| it.take_if(|it| had_result.contains_key(&it.first_id())));
            let mut deletions = Vec::new();
            for record in named {
                if record.state.is_pending() {
                    let (run, state) = (record.key.short(), record.state);
                    let problem = format!("run {run} is {state}; cancel its sweep first");
                    return Err(Kind::Invalid.because(problem));
                }
                // A run that failed or was cancelled keeps its record when it is asked for again.
                if record.result.is_some() && !had_result[&record.first_id()] {
                    return Err(Kind::Unavailable.because("a run has got a result meanwhile"));
                }
                deletions.extend(record.deletions());
                // This has an id of its own, since an unheard store may have deleted this very record,
                // and then got another. Whoever deletes a run without a result means to delete none.
                if record.result.is_some() && !unheard.is_empty() {
                    deletions.push(Deletion::for_unheard(record.key, unheard));
                }
            }
            ops.extend(deletions.iter().map(put));
            // From this very moment, no request that was sent earlier may bring a run back.
            if !deletions.is_empty() {
                ops.push(Op::put(keys::GC_REVISION.into(), &()));
            }
            Ok(deletions)
        };
        let mut deletions = Vec::new();
        let bytes = |record: &RunRecord| record.deletions().map(|it| json_bytes(&it)).sum();
        let longest: usize = seen.iter().map(bytes).max().unwrap_or(1);
        for runs in runs.chunks((MAX_TEXT_BYTES / longest).clamp(1, MAX_RUNS_IN_A_CHANGE)) {
            deletions.extend(self.change(runs, &[], delete).await?);
        }
        Ok(deletions)
    }

    /// Lets the stores remove files that were uploaded for a commit which was then refused.
    pub async fn discard_upload(&self, bundle: Hash, files: BTreeSet<Hash>) -> Result<()> {
        let id = RecordId::new(bundle, jiff::Timestamp::now());
        self.etcd.apply(&[put(&Deletion::new(id, files))]).await
    }

    /// Returns every deletion of these runs. One request may have made several of each.
    pub async fn deletions_of(&self, runs: &[Hash]) -> Result<Vec<Deletion>> {
        let ranges = runs.iter().map(|&run| Range::under(&keys::deletions(run)));
        let entries = self.etcd.page_of_each(ranges.collect()).await?;
        entries.iter().flatten().map(Entry::parse).collect()
    }

    /// Names the deletions of `runs` that are meant for unheard stores. Whoever then writes a record
    /// must be fenced by a [`super::GcRevision`] from before this call, so that it misses none.
    pub(super) async fn deletions_for_unheard(&self, runs: &[Hash]) -> Result<Vec<RecordId>> {
        Ok(ids_for_unheard(&self.deletions_of(runs).await?))
    }

    pub async fn deletions(&self) -> Result<BTreeMap<RecordId, Deletion>> {
        let all = self.etcd.whole_range(Range::under(keys::DELETIONS)).await?;
        all.entries.iter().map(|entry| entry.parse().map(|it: Deletion| (it.id, it))).collect()
    }
}

pub(super) fn ids_for_unheard(deletions: &[Deletion]) -> Vec<RecordId> {
    deletions.iter().filter(|it| !it.unheard.is_empty()).map(|it| it.id).collect()
}

pub(super) fn put(deletion: &Deletion) -> Op {
    Op::put(keys::deletion(deletion.id), deletion)
}
