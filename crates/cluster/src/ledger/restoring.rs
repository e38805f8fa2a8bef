//! Putting back the results and deletions that the stores have and the ledger has forgotten.

use std::collections::BTreeSet;

use super::sweeps::SweepRecord;
use super::{AsOf, Fence, Ledger, MAX_RUNS_IN_A_CHANGE, deletions, json_bytes, keys};
use crate::api::MAX_TEXT_BYTES;
use crate::error::{Kind, Result};
use crate::etcd::{Guard, Op, Range};
use crate::record::{Deletion, Occasion, RecordId};
use crate::{Hash, RunRecord};

/// The most records to put back in one call. Each result takes two of a change's 64 guards.
pub(crate) const MAX_RESTORED_AT_ONCE: usize = 25;

impl Ledger {
    /// Records deletions again, and deletes whatever they name that has come back. One for unheard
    /// stores names nothing, and can only make a result disputed.
    pub async fn restore_deletions(&self, forgotten: &[Deletion]) -> Result<()> {
        let ids = BTreeSet::from_iter(forgotten.iter().map(|deletion| deletion.id));
        let keys = Vec::from_iter(BTreeSet::from_iter(ids.iter().map(|id| id.key)));
        let sweeps = keys.iter().map(|&key| Range::only(keys::sweep(key)));
        for entry in self.etcd.first_of_each(sweeps.collect()).await?.iter().flatten() {
            let id = entry.parse::<SweepRecord>()?.id();
            if ids.contains(&id) {
                let cancelled_at = self.cancel(id.key, AsOf(entry.revision)).await?;
                self.forget(id.key, cancelled_at).await?;
            }
        }
        let for_unheard = deletions::ids_for_unheard(forgotten);
        self.change(&keys, &[], |records, ops| {
            for record in records {
                record.take_if(|record| ids.contains(&record.id()));
                record.iter_mut().for_each(|record| record.meet(&for_unheard));
            }
            if !for_unheard.is_empty() {
                ops.push(Op::put(keys::GC_REVISION.into(), &()));
            }
            ops.extend(forgotten.iter().map(deletions::put));
            Ok(())
        })
        .await
    }

    /// Puts the records of `runs` out of the reach of any deletion that has yet to be put back.
    pub async fn renew_records(&self, runs: &[Hash], now: Occasion) -> Result<()> {
        let records = self.read(runs).await?.into_iter().flatten();
        let due = Vec::from_iter(records.filter(|it| now.calls_for_renewal_of(it.occasion)));
        let longest = due.iter().map(json_bytes).max().unwrap_or(1);
        for due in due.chunks((MAX_TEXT_BYTES / longest).clamp(1, MAX_RUNS_IN_A_CHANGE)) {
            self.change(&Vec::from_iter(due.iter().map(|it| it.key)), &[], |records, _| {
                records.iter_mut().flatten().for_each(|record| record.renew(now));
                Ok(())
            })
            .await?;
        }
        Ok(())
    }

    /// Makes each of these records its run's again, unless the run has another result by now. It
    /// returns how many it put back, and fails if one of them has been deleted.
    ///
    /// One that is being simulated again for want of a sound copy is put back only if it was
    /// `found_again`.
    pub async fn restore_results(
        &self,
        forgotten: &[RunRecord],
        found_again: &BTreeSet<RecordId>,
    ) -> Result<usize> {
        let longest = forgotten.iter().map(json_bytes).max().unwrap_or(1);
        let mut restored = 0;
        for forgotten in forgotten.chunks((MAX_TEXT_BYTES / longest).max(1)) {
            let runs = Vec::from_iter(BTreeSet::from_iter(forgotten.iter().map(|it| it.key)));
            let mut fences = Vec::from_iter(forgotten.iter().map(|record| Fence {
                guard: Guard::Unchanged(keys::deletion(record.id()), 0),
                broken: Kind::Unavailable.because("a result was being deleted meanwhile"),
            }));
            fences.push(self.gc_revision().await?.into());
            let (mut forgotten, met) =
                (forgotten.to_vec(), self.deletions_for_unheard(&runs).await?);
            forgotten.iter_mut().for_each(|record| record.meet(&met));
            let restore = |records: &mut [Option<RunRecord>], _: &mut Vec<Op>| {
                let mut restored = 0;
                for (&run, record) in runs.iter().zip(records) {
                    for stored in forgotten.iter().filter(|stored| stored.key == run) {
                        let is_lost =
                            record.as_ref().is_some_and(|it| it.is_queued_in_place_of(stored));
                        if !is_lost || found_again.contains(&stored.id()) {
                            restored += usize::from(stored.restore_to(record));
                        }
                    }
                }
                Ok(restored)
            };
            restored += self.change(&runs, &fences, restore).await?;
        }
        Ok(restored)
    }
}
