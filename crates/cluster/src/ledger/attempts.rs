//! Workers' leases, and their attempts at runs.

use std::time::Duration;

use super::{Fence, GcRevision, Ledger, keys};
use crate::api::{JobSpec, Rendezvous, Role, WorkerStatus};
use crate::error::{Error, Kind, Result};
use crate::etcd::{Guard, Op};
use crate::record::Occasion;
use crate::{AttemptId, Cause, Hash, RunRecord, RunResult, WorkerId};

/// A new leader starts every lease afresh. So losing a worker along with the leader takes an
/// election and then this long to notice, and work must resume within 15 s.
pub(crate) const LEASE: Duration = Duration::from_secs(8);

impl Ledger {
    pub async fn register_worker(&self, status: &WorkerStatus) -> Result<WorkerId> {
        let worker = WorkerId(self.etcd.grant_lease(LEASE).await?);
        self.put_worker_status(worker, status).await.map(|()| worker)
    }

    pub async fn put_worker_status(&self, worker: WorkerId, status: &WorkerStatus) -> Result<()> {
        self.etcd.apply(&[Op::put_for(worker.0, keys::worker(worker), status)]).await
    }

    pub async fn renew(&self, worker: WorkerId) -> Result<()> {
        if self.etcd.renew_lease(worker.0).await? { Ok(()) } else { Err(lease_ran_out()) }
    }

    pub async fn worker(&self, worker: WorkerId) -> Result<WorkerStatus> {
        self.etcd.get(keys::worker(worker)).await?.ok_or_else(lease_ran_out)?.parse()
    }

    /// `None` once the run is no longer pending.
    pub async fn job(&self, run: Hash) -> Result<Option<JobSpec>> {
        self.etcd.get(keys::job(run)).await?.map(|job| job.parse()).transpose()
    }

    /// Opens an attempt, provided that the run has exactly `open_attempt_count` others open. A
    /// split run opens its rendezvous in the same transaction, and never has a backup attempt.
    pub async fn begin(
        &self,
        id: AttemptId,
        name: &str,
        open_attempt_count: usize,
    ) -> Result<Option<(JobSpec, Role)>> {
        let _permit = self.worker_permits.acquire().await;
        let Some(job) = self.job(id.run).await? else { return Ok(None) };
        let rendezvous =
            Rendezvous { attempt: id, followers: job.job_options.followers, invitation: None };
        let (fence, open_rendezvous) = match (rendezvous.followers, open_attempt_count) {
            (0, _) => (None, None),
            (_, 0) => Some(self.open_rendezvous(&rendezvous).await?).unzip(),
            _ => return Ok(None),
        };
        let (runs, fences) =
            ([id.run], Vec::from_iter([leased(id.worker)].into_iter().chain(fence)));
        let begun = self.change(&runs, &fences, |records, ops| {
            let free = records[0].as_mut().filter(|it| it.may_begin(open_attempt_count));
            Ok(free.map(|record| {
                record.begin(id, name);
                ops.extend(open_rendezvous.clone());
                if record.attempts.len() == 1 { Role::First } else { Role::Successor }
            }))
        });
        Ok(begun.await?.map(|role| (job, role)))
    }

    /// Only a run's oldest open attempt may store checkpoints, and so they have one writer.
    pub async fn check_may_checkpoint(&self, id: AttemptId) -> Result<()> {
        checkpointed_by(id, &mut self.read(&[id.run]).await?[0]).map(drop)
    }

    /// An attempt has stored a checkpoint, so the losses before it no longer count against its run.
    pub async fn note_progress(&self, id: AttemptId) -> Result<()> {
        self.change(&[id.run], &[], |records, _| {
            let record = checkpointed_by(id, &mut records[0])?;
            record.attempts_forgiven = record.attempts.iter().take_while(|it| it.id != id).count();
            Ok(())
        })
        .await
    }

    /// Does nothing to an attempt that has ended.
    pub async fn interrupt(&self, id: AttemptId, cause: Cause, reason: &str) -> Result<()> {
        self.change(&[id.run], &[], |records, _| {
            records.iter_mut().flatten().for_each(|record| record.interrupt(id, cause, reason));
            Ok(())
        })
        .await
    }

    /// A lease is not a lock: its holder may stall at any point. So the transaction itself checks
    /// that the attempt is open and that the lease holds.
    pub async fn commit(
        &self,
        id: AttemptId,
        result: &RunResult,
        now: Occasion,
        at: GcRevision,
    ) -> Result<RunRecord> {
        let _permit = self.worker_permits.acquire().await;
        self.change(&[id.run], &[leased(id.worker), at.into()], |records, _| {
            let record = records[0].as_mut().ok_or(Kind::Gone.because("the run was deleted"))?;
            record.commit(id, result.clone())?;
            // A deletion of the queued run, which the ledger may lack, did not mean this result.
            record.renew(now);
            Ok(record.clone())
        })
        .await
    }
}

fn checkpointed_by(id: AttemptId, record: &mut Option<RunRecord>) -> Result<&mut RunRecord> {
    let record = record.as_mut().filter(|it| it.open_attempts().first() == Some(&id));
    record.ok_or(Kind::Gone.because("the attempt has ended, or is a backup attempt"))
}

fn leased(worker: WorkerId) -> Fence {
    Fence { guard: Guard::Present(keys::worker(worker)), broken: lease_ran_out() }
}

fn lease_ran_out() -> Error {
    Kind::Gone.because("the worker's lease ran out")
}
