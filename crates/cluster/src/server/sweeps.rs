//! Taking sweeps in, and telling how they are going.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::runs::{check_limit, check_name, check_plain};
use super::{Server, check_build};
use crate::api::{
    CancelSweep, FindSweep, Follow, ForgetSweep, JobSpec, ListSweeps, MAX_INPUTS, MAX_RUNS,
    MAX_TEXT_BYTES, OpenSweep, Submit, Submitted, Sweep, SweepStatus, SweepUpdate,
};
use crate::error::Result;
use crate::ledger::{AsOf, json_bytes, keys};

impl Server {
    pub(super) async fn open_sweep(self: Arc<Self>, open: OpenSweep, as_of: AsOf) -> Result<()> {
        check_build(&open.build)?;
        check_name(&open.sweep.name).and(check_name(&open.sweep.owner))?;
        let copies = self.replicate_or_request_upload([open.sweep.outline].into()).await?;
        self.ledger.open_sweep(&open.sweep, self.occasion(), copies.made_after, as_of).await
    }

    pub(super) async fn submit(self: Arc<Self>, submit: Submit, as_of: AsOf) -> Result<Submitted> {
        check_build(&submit.build)?;
        check_limit("jobs", submit.jobs.len(), MAX_RUNS)?;
        let (mut jobs, mut inputs) = (BTreeMap::new(), BTreeSet::new());
        for (offset, job) in submit.jobs.iter().enumerate() {
            check_job(job)?;
            jobs.insert(job.key(), (submit.first.saturating_add(offset), job));
            inputs.extend(job.inputs.values());
        }
        let runs = Vec::from_iter(jobs.keys().copied());
        let made_after = match inputs.is_empty() {
            true => self.mirror().gc_revision,
            false => self.replicate_or_request_upload(inputs).await?.made_after,
        };
        as_of.check_nothing_deleted(made_after)?;
        let now = self.occasion();
        self.ledger.renew_records(&runs, now).await?;
        let lost = self.lost_results(&runs).await?;
        let reused = self.ledger.submit(submit.sweep, &jobs, &lost, now, made_after).await?;
        Ok(Submitted { reused })
    }

    pub(super) async fn follow(self: Arc<Self>, follow: Follow) -> Result<SweepUpdate> {
        let status = self.sweep_status(self.ledger.opened_sweep(follow.sweep).await?.parse()?);
        let (changed, revision) = self.ledger.members(follow.sweep, follow.since).await?;
        let leased = self.mirror().servers.clone();
        Ok(SweepUpdate { revision, changed, status, warnings: self.warnings(&leased) })
    }

    pub(super) async fn list_sweeps(self: Arc<Self>, list: ListSweeps) -> Result<Vec<SweepStatus>> {
        let sweeps = self.ledger.sweeps().await?.into_iter();
        let mut sweeps: Vec<_> = sweeps.map(|sweep| self.sweep_status(sweep)).collect();
        sweeps.sort_by_key(|it| Reverse((it.queued + it.running > 0, it.sweep.submitted)));
        sweeps.truncate(list.limit);
        Ok(sweeps)
    }

    pub(super) async fn find_sweep(self: Arc<Self>, find: FindSweep) -> Result<Sweep> {
        check_name(&find.id)?;
        self.ledger.find(keys::SWEEPS, &find.id).await
    }

    pub(super) async fn cancel_sweep(
        self: Arc<Self>,
        cancel: CancelSweep,
        as_of: AsOf,
    ) -> Result<()> {
        self.ledger.cancel(cancel.sweep, as_of).await.map(drop)
    }

    pub(super) async fn forget_sweep(
        self: Arc<Self>,
        forget: ForgetSweep,
        as_of: AsOf,
    ) -> Result<()> {
        let outline = self.ledger.forget(forget.sweep, as_of).await?;
        self.collect_garbage_everywhere([outline].into()).await;
        Ok(())
    }

    fn sweep_status(&self, sweep: Sweep) -> SweepStatus {
        let (queued, running) = self.mirror().queue.counts_of(sweep.id);
        SweepStatus { sweep, queued, running, deletion_mark: self.mirror().gc_revision.0 }
    }
}

/// A server never reads a scenario. The worker's loader can reach only the job's inputs.
fn check_job(job: &JobSpec) -> Result<()> {
    check_limit("bytes in a scenario, files aside", job.scenario.len(), MAX_TEXT_BYTES)?;
    check_limit("bytes in a job", json_bytes(job), 2 * MAX_TEXT_BYTES)?;
    check_limit("more workers for one run", job.job_options.followers, crate::api::MAX_FOLLOWERS)?;
    check_limit("input files", job.inputs.len(), MAX_INPUTS)?;
    job.inputs.keys().chain([&job.label]).try_for_each(|name| check_plain(name))
}
