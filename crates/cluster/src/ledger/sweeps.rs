//! Sweeps in the ledger. They live here, so that a client can go away.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::{AsOf, Fence, GcRevision, Ledger, MAX_RUNS_IN_A_CHANGE, deletions, json_bytes, keys};
use crate::api::{JobSpec, MAX_TEXT_BYTES, Sweep};
use crate::error::{Kind, Result};
use crate::etcd::{Entry, Guard, Op, Range};
use crate::record::{Deletion, Occasion, RecordId};
use crate::{Hash, RunRecord, State, SweepRequest};

/// A value can be a whole table, and a listing has no use for that.
const MAX_VARIED_CHARS: usize = 400;

/// What the ledger has of a sweep. It can also be read as a plain [`Sweep`].
#[derive(Serialize, Deserialize)]
pub(super) struct SweepRecord {
    #[serde(flatten)]
    sweep: Sweep,
    /// When it was made or last renewed.
    #[serde(flatten)]
    occasion: Occasion,
    /// How far each renewal has moved its id from `submitted`, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    moved_us: Vec<i64>,
}

impl SweepRecord {
    pub fn id(&self) -> RecordId {
        self.id_after(self.moved_us.last().copied().unwrap_or(0))
    }

    fn id_after(&self, moved_us: i64) -> RecordId {
        RecordId::new(self.sweep.id, self.sweep.submitted).moved_by(moved_us)
    }

    /// Gives it another id, once after each break, and says whether it did.
    fn renew(&mut self, now: Occasion) -> bool {
        let is_due = now.calls_for_renewal_of(self.occasion);
        if is_due {
            self.occasion = now;
            self.moved_us.push(self.moved_us.last().unwrap_or(&0) + RecordId::step_us());
        }
        is_due
    }

    /// A backup may have it under any id that it has had.
    fn deletions(&self) -> impl Iterator<Item = Deletion> {
        let ids = [&0].into_iter().chain(&self.moved_us).map(|&it| self.id_after(it));
        ids.map(|id| Deletion::new(id, [self.sweep.outline].into()))
    }
}

impl Ledger {
    /// A sweep that is there already keeps its place in the queue, and its owner unless it was
    /// cancelled. It is renewed after a break, since a disk that is away may have a deletion of it
    /// from before this request.
    pub async fn open_sweep(
        &self,
        fresh: &Sweep,
        now: Occasion,
        at: GcRevision,
        as_of: AsOf,
    ) -> Result<()> {
        let key = keys::sweep(fresh.id);
        let entry = self.etcd.get(key.clone()).await?;
        let mut record = match &entry {
            Some(entry) => entry.parse()?,
            None => SweepRecord { sweep: fresh.clone(), occasion: now, moved_us: Vec::new() },
        };
        if !record.renew(now) && entry.is_some() && !record.sweep.is_cancelled {
            return Ok(());
        }
        let revision = entry.map_or(0, |entry| entry.revision);
        as_of.check(revision).and(as_of.check_nothing_deleted(at))?;
        if std::mem::take(&mut record.sweep.is_cancelled) {
            record.sweep.owner.clone_from(&fresh.owner);
        }
        let sweep = &record.sweep;
        let ops = [Op::put(key, &record), Op::put(keys::use_by(sweep.outline, sweep.id), &())];
        self.apply_within([unchanged(sweep.id, revision), at.into()], &ops).await
    }

    /// Returns a sweep, and the revision at which it was last written.
    async fn sweep(&self, id: Hash) -> Result<(SweepRecord, i64)> {
        let missing = || Kind::NotFound.because(format!("there is no sweep `{id}`"));
        let entry = self.etcd.get(keys::sweep(id)).await?.ok_or_else(missing)?;
        Ok((entry.parse()?, entry.revision))
    }

    async fn apply_within<const N: usize>(&self, fences: [Fence; N], ops: &[Op]) -> Result<()> {
        let is_done = self.etcd.transact(&fences.map(|fence| fence.guard), ops).await?;
        is_done.then_some(()).ok_or(Kind::Unavailable.because("the ledger changed meanwhile"))
    }

    /// Reads a sweep that the caller has seen before. It fails with [`Kind::Gone`] if the sweep was
    /// deleted, and with [`Kind::NotFound`] if the ledger has forgotten it.
    pub async fn opened_sweep(&self, id: Hash) -> Result<Entry> {
        if let Some(entry) = self.etcd.get(keys::sweep(id)).await? {
            return Ok(entry);
        }
        Err(match self.deletions_of(&[id]).await?.is_empty() {
            true => Kind::NotFound.because(format!("there is no sweep `{id}`; submit it again")),
            false => Kind::Gone.because("the sweep was deleted"),
        })
    }

    pub async fn sweeps(&self) -> Result<Vec<Sweep>> {
        let all = self.etcd.whole_range(Range::under(keys::SWEEPS)).await?;
        all.entries.iter().map(|entry| entry.parse()).collect()
    }

    /// Adds jobs, each with its position, and counts those that have a result already. A run whose
    /// result is `lost` is queued again.
    pub async fn submit(
        &self,
        id: Hash,
        jobs: &BTreeMap<Hash, (usize, &JobSpec)>,
        lost: &BTreeSet<RecordId>,
        now: Occasion,
        at: GcRevision,
    ) -> Result<usize> {
        let cancelled = Kind::Gone.because("the sweep was cancelled");
        let entry = self.opened_sweep(id).await?;
        let sweep: Sweep = entry.parse()?;
        if sweep.is_cancelled {
            return Err(cancelled);
        }
        let fences = [unchanged(id, entry.revision), at.into()];

        let mut runs: Vec<_> = jobs.keys().copied().collect();
        runs.sort_by_key(|run| jobs[run].0);
        let longest = jobs.values().map(|(_, job)| json_bytes(job)).max().unwrap_or(0);
        let at_once = (MAX_TEXT_BYTES / longest.max(1)).clamp(1, MAX_RUNS_IN_A_CHANGE);
        let mut reused = 0;
        for runs in runs.chunks(at_once) {
            let met = self.deletions_for_unheard(runs).await?;
            let add_all = |records: &mut [Option<RunRecord>], ops: &mut Vec<Op>| {
                for (&run, record) in runs.iter().zip(&mut *records) {
                    let lost = record.take_if(|it| lost.contains(&it.id()));
                    let added = add(&sweep, run, jobs[&run], now, record, ops);
                    added.duplicates.extend(lost.iter().flat_map(RunRecord::deletions));
                    added.known_deletions.extend(met.iter().filter(|it| it.key == run));
                }
                Ok(records.iter().flatten().filter(|record| record.result.is_some()).count())
            };
            reused += self.change(runs, &fences, add_all).await?;
        }
        Ok(reused)
    }

    /// The sweep's runs that were added or have ended after a revision, and the revision now.
    pub async fn members(&self, sweep: Hash, after: i64) -> Result<(Vec<(Hash, State)>, i64)> {
        let mut range = Range::under(&keys::members(sweep));
        range.changed_after = after;
        let page = self.etcd.whole_range(range).await?;
        let members = page.entries.iter().map(|entry| Ok((entry.key_part(2)?, entry.parse()?)));
        Ok((members.collect::<Result<_>>()?, page.revision()))
    }

    /// Gives the revision at which the sweep was marked as cancelled.
    pub async fn cancel(&self, id: Hash, as_of: AsOf) -> Result<AsOf> {
        let (mut record, mut revision) = self.sweep(id).await?;
        // This comes first, so that a submission that is still going on adds nothing more.
        if !record.sweep.is_cancelled {
            as_of.check(revision)?;
            record.sweep.is_cancelled = true;
            let mark = Op::put(keys::sweep(id), &record);
            self.apply_within([unchanged(id, revision)], &[mark]).await?;
            (record, revision) = self.sweep(id).await?;
        }
        if record.sweep.is_cancelled {
            match self.withdraw_requests(id, revision).await {
                // The sweep has been submitted again, and so wants its runs.
                Err(error) if error.kind == Kind::Gone => {}
                withdrawn => withdrawn?,
            }
        }
        Ok(if record.sweep.is_cancelled { AsOf(revision) } else { as_of })
    }

    async fn withdraw_requests(&self, id: Hash, cancelled_at: i64) -> Result<()> {
        let broken = Kind::Gone.because("the sweep is no longer cancelled");
        let fences = [Fence { broken, ..unchanged(id, cancelled_at) }];
        let stop = |records: &mut [Option<RunRecord>], _: &mut Vec<Op>| {
            records.iter_mut().flatten().for_each(|record| record.withdraw_request(id));
            Ok(())
        };
        for wave in self.pending(id).await?.chunks(4 * MAX_RUNS_IN_A_CHANGE) {
            let changes =
                wave.chunks(MAX_RUNS_IN_A_CHANGE).map(|it| self.change(it, &fences, stop));
            try_join_all(changes.collect::<Vec<_>>()).await?;
        }
        Ok(())
    }

    /// Gives the sweep's outline, which it no longer uses.
    pub async fn forget(&self, id: Hash, as_of: AsOf) -> Result<Hash> {
        let (record, revision) = self.sweep(id).await?;
        as_of.check(revision)?;
        if !self.pending(id).await?.is_empty() {
            return Err(Kind::Invalid.because("the sweep has runs left; cancel it first"));
        }
        let outline = record.sweep.outline;
        let mut ops = vec![
            Op::delete(keys::sweep(id)),
            Op::delete(keys::use_by(outline, id)),
            Op::Delete(Range::under(&keys::members(id))),
        ];
        ops.extend(record.deletions().map(|it| deletions::put(&it)));
        self.apply_within([unchanged(id, revision)], &ops).await.map(|()| outline)
    }

    async fn pending(&self, sweep: Hash) -> Result<Vec<Hash>> {
        let (members, _) = self.members(sweep, 0).await?;
        Ok(members.iter().filter(|(_, state)| state.is_pending()).map(|&(run, _)| run).collect())
    }
}

/// Holds for as long as nobody opens, cancels or forgets the sweep after `revision`.
fn unchanged(sweep: Hash, revision: i64) -> Fence {
    let broken = Kind::Unavailable.because("the sweep changed meanwhile");
    Fence { guard: Guard::Unchanged(keys::sweep(sweep), revision), broken }
}

fn add<'a>(
    sweep: &Sweep,
    run: Hash,
    (position, job): (usize, &JobSpec),
    occasion: Occasion,
    record: &'a mut Option<RunRecord>,
    ops: &mut Vec<Op>,
) -> &'a mut RunRecord {
    let had_job = record.as_ref().is_some_and(|record| record.state.is_pending());
    let record = record.get_or_insert_with(|| RunRecord {
        inputs: job.inputs.clone(),
        varied: job.varied.chars().take(MAX_VARIED_CHARS).collect(),
        occasion,
        ..RunRecord::new(run, &sweep.name, &job.label, job.seed, &sweep.owner)
    });
    record.end_dispute();
    record.request(SweepRequest { sweep: sweep.id, owner: sweep.owner.clone(), position });
    if record.state.is_pending() && !had_job {
        ops.push(Op::put(keys::job(run), job));
    }
    let state = if record.state.is_pending() { State::Queued } else { record.state };
    ops.push(Op::put(keys::member(sweep.id, run), &state));
    record
}
