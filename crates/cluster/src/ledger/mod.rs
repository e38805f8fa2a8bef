//! The ledger: runs, sweeps and leases, in etcd.
//!
//! A run changes only through [`Ledger::change`], which writes its record and all that follows from
//! it in one transaction, and only if nobody else has changed it since it was read.

mod attempts;
mod deletions;
pub(crate) mod keys;
mod listing;
mod rendezvous;
mod restoring;
mod sweeps;

use std::collections::BTreeSet;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

pub(crate) use attempts::LEASE;
pub(crate) use restoring::MAX_RESTORED_AT_ONCE;

use crate::error::{Error, Kind, Result};
use crate::etcd::{Entry, Etcd, Guard, Op, Range};
use crate::record::Occasion;
use crate::{AttemptId, Hash, RunRecord, RunResult, SweepRequest, WorkerId};
use listing::Listing;

/// With its fences, a change may have 64 guards.
const MAX_RUNS_IN_A_CHANGE: usize = 50;
const WORKERS_AT_ONCE: usize = 32;
const MAX_TRIES: usize = 20;

pub(crate) struct Ledger {
    pub etcd: Etcd,
    /// A thousand workers wait here rather than inside etcd, where they would delay the leases,
    /// the heartbeat and people's requests as well.
    worker_permits: Semaphore,
}

/// The part of a pending run's record that a server needs in order to hand the run out.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct PendingRun {
    pub wanted_by: Vec<SweepRequest>,
    /// Oldest first. Any but the first is a backup attempt.
    pub open: Vec<AttemptId>,
    #[serde(default)]
    pub crashed_on: Vec<WorkerId>,
}

/// Something besides the runs that a change depends on.
pub(crate) struct Fence {
    guard: Guard,
    broken: Error,
}

/// The revision of [`keys::GC_REVISION`] from before some files were copied. If it is the same at a
/// commit, no store has removed anything in between.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct GcRevision(pub i64);

impl From<GcRevision> for Fence {
    fn from(gc_revision: GcRevision) -> Self {
        Self {
            guard: Guard::Unchanged(keys::GC_REVISION.into(), gc_revision.0),
            broken: Kind::Unavailable.because("files were being removed meanwhile"),
        }
    }
}

/// The ledger's revision when a request was sent. A request that is held up may be taken up long
/// after its caller has gone on through another server, and must not undo what was done since.
#[derive(Debug, Clone, Copy)]
pub(crate) struct AsOf(pub i64);

impl AsOf {
    /// Stands for a request that does not say.
    pub const UNDATED: Self = Self(i64::MAX);

    /// Fails if `revision` came after the request. A caller that still waits then sends it afresh.
    pub fn check(self, revision: i64) -> Result<()> {
        let overtaken = || Kind::Unavailable.because("another request has overtaken this one");
        (revision <= self.0).then_some(()).ok_or_else(overtaken)
    }

    /// Fails if anything may have been deleted after the request, since each deletion advances the
    /// [`GcRevision`]. The fence that `at` makes carries this on to the transaction.
    pub fn check_nothing_deleted(self, at: GcRevision) -> Result<()> {
        self.check(at.0)
    }
}

impl Ledger {
    pub fn new(etcd: Etcd) -> Self {
        Self { etcd, worker_permits: Semaphore::new(WORKERS_AT_ONCE) }
    }

    pub async fn revision(&self) -> Result<i64> {
        Ok(self.etcd.range(&Range::only(keys::GC_REVISION.into())).await?.revision())
    }

    /// Fails if a request is dated later than now. It was then sent before the ledger went back, and
    /// its date says nothing of what has been done since.
    pub async fn check_date(&self, as_of: AsOf) -> Result<()> {
        if as_of.0 == AsOf::UNDATED.0 {
            return Ok(());
        }
        AsOf(self.revision().await?).check(as_of.0)
    }

    pub async fn gc_revision(&self) -> Result<GcRevision> {
        Ok(GcRevision(self.etcd.get(keys::GC_REVISION.into()).await?.map_or(0, |it| it.revision)))
    }

    /// Whether a build from before the stores' records has used this ledger. A server of that build
    /// wrote its machine alone, whereas later ones write their build in the same transaction.
    pub async fn is_of_an_earlier_build(&self) -> Result<bool> {
        let machines = self.etcd.whole_range(Range::under(keys::MACHINES)).await?.entries;
        let builds = self.etcd.whole_range(Range::under(keys::BUILDS)).await?.entries;
        Ok(machines.iter().any(|machine| builds.iter().all(|it| it.created != machine.created)))
    }

    pub async fn read(&self, runs: &[Hash]) -> Result<Vec<Option<RunRecord>>> {
        self.read_as_of(runs, AsOf::UNDATED).await
    }

    /// Fails if one of the records was written after the request.
    pub async fn read_as_of(&self, runs: &[Hash], as_of: AsOf) -> Result<Vec<Option<RunRecord>>> {
        let entries = self.entries(runs).await?;
        entries.iter().flatten().try_for_each(|entry| as_of.check(entry.revision))?;
        entries.iter().map(|entry| entry.as_ref().map(Entry::parse).transpose()).collect()
    }

    /// The one value below `folder` whose key starts so.
    pub async fn find<T: DeserializeOwned>(&self, folder: &str, start: &str) -> Result<T> {
        let what = folder.trim_end_matches('/');
        let range = Range::under(&format!("{folder}{start}")).at_most(2);
        match &self.etcd.range(&range).await?.entries[..] {
            [entry] if !start.is_empty() => entry.parse(),
            [] => Err(Kind::NotFound.because(format!("there is no {what} `{start}`"))),
            _ => Err(Kind::Invalid.because(format!("`{start}` could be more than one {what}"))),
        }
    }

    /// Keeps a result that was made elsewhere.
    pub async fn import(
        &self,
        owner: &str,
        result: RunResult,
        now: Occasion,
        at: GcRevision,
    ) -> Result<RunRecord> {
        let summary = &result.measured.summary;
        let mut fresh =
            RunRecord::new(result.bundle, &summary.scenario, &summary.scheme, summary.seed, owner);
        let (runs, fences) = ([fresh.key], [at.into()]);
        let met = self.deletions_for_unheard(&runs).await?;
        fresh.occasion = now;
        fresh.meet(&met);
        fresh.keep(result);
        self.change(&runs, &fences, |records, _| {
            let record = records[0].get_or_insert(fresh.clone());
            record.end_dispute();
            Ok(record.clone())
        })
        .await
    }

    /// Returns the record that the run has afterwards. One without a result gives way, and so does
    /// a disputed one to one that is not.
    pub async fn keep_unless_present(&self, fresh: RunRecord, at: GcRevision) -> Result<RunRecord> {
        let (runs, fences) = ([fresh.key], [at.into()]);
        self.change(&runs, &fences, |records, _| {
            records[0].take_if(|it| it.is_disputed() && !fresh.is_disputed());
            if records[0].as_ref().is_some_and(|it| it.result.is_none()) {
                fresh.restore_to(&mut records[0]);
            }
            Ok(records[0].get_or_insert(fresh.clone()).clone())
        })
        .await
    }

    /// Every file that the stores should hold.
    pub async fn files_in_use(&self) -> Result<BTreeSet<Hash>> {
        let uses = self.etcd.whole_range(Range::under(keys::USES)).await?;
        uses.entries.iter().map(|entry| entry.key_part(1)).collect()
    }

    /// Returns those of `files` that nothing uses. It first advances [`keys::GC_REVISION`], which
    /// fails every commit that made its copies earlier, so that none can come to use a file that is
    /// then removed.
    pub async fn begin_garbage_collection(&self, files: &BTreeSet<Hash>) -> Result<Vec<Hash>> {
        self.etcd.apply(&[Op::put(keys::GC_REVISION.into(), &())]).await?;
        let ranges = files.iter().map(|&file| Range::under(&keys::uses(file)).at_most(1));
        let uses = self.etcd.first_of_each(ranges.collect()).await?;
        Ok(files.iter().zip(uses).filter(|(_, used)| used.is_none()).map(|it| *it.0).collect())
    }

    async fn entries(&self, runs: &[Hash]) -> Result<Vec<Option<Entry>>> {
        self.etcd.first_of_each(runs.iter().map(|&run| Range::only(keys::run(run))).collect()).await
    }

    /// Reads `runs`, lets `edit` change them and add operations of its own, and writes it all at
    /// once. If another server got in between, it starts again.
    async fn change<T>(
        &self,
        runs: &[Hash],
        fences: &[Fence],
        edit: impl Fn(&mut [Option<RunRecord>], &mut Vec<Op>) -> Result<T>,
    ) -> Result<T> {
        for _ in 0..MAX_TRIES {
            let (mut before, mut guards) = (Vec::new(), Vec::new());
            for (&run, entry) in runs.iter().zip(self.entries(runs).await?) {
                let revision = entry.as_ref().map_or(0, |entry| entry.revision);
                guards.push(Guard::Unchanged(keys::run(run), revision));
                before.push(entry.as_ref().map(Entry::parse::<RunRecord>).transpose()?);
            }
            let (mut after, mut ops) = (before.clone(), Vec::new());
            let answer = edit(&mut after, &mut ops)?;
            for pair in before.iter().zip(&after) {
                match pair {
                    (before, Some(after)) if before.as_ref() != Some(after) => {
                        write(before.as_ref(), after, &mut ops);
                    }
                    (Some(before), None) => erase(before, &mut ops),
                    _ => {}
                }
            }
            guards.extend(fences.iter().map(|fence| fence.guard.clone()));
            if ops.is_empty() || self.etcd.transact(&guards, &ops).await? {
                return Ok(answer);
            }
            for fence in fences {
                if !self.etcd.transact(std::slice::from_ref(&fence.guard), &[]).await? {
                    return Err(fence.broken.clone());
                }
            }
        }
        Err(Kind::Unavailable.because("others keep changing the same runs"))
    }
}

/// How much room `value` takes in etcd, which refuses a request of more than 1.5 MB.
pub(crate) fn json_bytes(value: &impl Serialize) -> usize {
    serde_json::to_vec(value).expect("it is plain data").len()
}

fn write(before: Option<&RunRecord>, after: &RunRecord, ops: &mut Vec<Op>) {
    let run = after.key;
    ops.push(Op::put(keys::run(run), after));
    let replaced = before.filter(|before| before.first_id() != after.first_id());
    ops.extend(replaced.map(|replaced| Op::delete(keys::listing(replaced))));
    if replaced.is_some()
        || before.is_none_or(|it| (it.state, it.id()) != (after.state, after.id()))
    {
        ops.push(Op::put(keys::listing(after), &Listing::of(after)));
    }
    if after.is_disputed() {
        ops.push(Op::put(keys::disputed(run), &()));
    } else if before.is_some_and(RunRecord::is_disputed) {
        ops.push(Op::delete(keys::disputed(run)));
    }
    let in_use = before.map(RunRecord::files).unwrap_or_default();
    ops.extend((&after.files() - &in_use).iter().map(|&it| Op::put(keys::use_by(it, run), &())));
    ops.extend((&in_use - &after.files()).iter().map(|&it| Op::delete(keys::use_by(it, run))));

    if after.state.is_pending() {
        let pending_run = PendingRun {
            wanted_by: after.wanted_by.clone(),
            open: after.open_attempts(),
            crashed_on: after.crashed_on(),
        };
        ops.push(Op::put(keys::pending_run(run), &pending_run));
    } else {
        ops.extend([Op::delete(keys::pending_run(run)), Op::delete(keys::job(run))]);
    }
    let for_leavers = if after.state.is_pending() { crate::State::Cancelled } else { after.state };
    let requests = before.iter().flat_map(|before| &before.wanted_by);
    let leavers = requests.filter(|request| !after.wanted_by.contains(request));
    ops.extend(leavers.map(|request| Op::put(keys::member(request.sweep, run), &for_leavers)));
}

fn erase(record: &RunRecord, ops: &mut Vec<Op>) {
    let uses = record.files().into_iter().map(|file| keys::use_by(file, record.key));
    ops.extend(uses.chain([keys::run(record.key), keys::listing(record)]).map(Op::delete));
    ops.extend(record.is_disputed().then(|| Op::delete(keys::disputed(record.key))));
    // A ledger that has gone back may have a run queued that has since ended and been deleted.
    if record.state.is_pending() {
        ops.extend([keys::pending_run(record.key), keys::job(record.key)].map(Op::delete));
        let members = record.wanted_by.iter().map(|it| keys::member(it.sweep, record.key));
        ops.extend(members.map(|member| Op::put(member, &crate::State::Failed)));
    }
}
