//! Taking sweeps in, and telling how they are going.
//!
//! A sweep arrives in parts, which ask for nothing. One record then names them all, so a sweep is
//! either whole or not there.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use fabric_records::SoFar;

use super::Server;
use super::limits::{check_limit, check_name};
use super::runs::only;
use crate::api::{
    CancelSweep, FindSweep, Follow, ForgetSweep, ListSweeps, MAX_SETTINGS_BYTES, OpenSweep,
    RequestId, Submitted, Sweep, SweepStatus, SweepUpdate,
};
use crate::catalog::{AsOf, Body, Origin, Submission};
use crate::error::{Kind, Result};
use crate::{AttemptId, Hash, State};

/// More would fit on no screen.
const MAX_RUNS_WITH_FIGURES: usize = 64;

impl Server {
    pub(super) async fn open_sweep(
        self: Arc<Self>,
        OpenSweep { sweep, parts, request, .. }: OpenSweep,
        as_of: AsOf,
    ) -> Result<Submitted> {
        check_name(&sweep.name).and(check_name(&sweep.owner))?;
        check_limit("bytes in a sweep's settings", sweep.settings.len(), MAX_SETTINGS_BYTES)?;
        self.read().await?;
        let runs = Vec::from_iter(self.replica().catalog.runs_in(&parts));
        if !self.replica().catalog.knows(sweep.id, request) {
            let (id, at, origin) = (sweep.id, sweep.submitted, Origin::default());
            let whole = Submission {
                sweep: sweep.clone(),
                id: request,
                at,
                parts: parts.clone(),
                earlier_parts: Vec::new(),
                origin,
            };
            let files = self.replica().catalog.files_in(&Body::Sweep(whole));
            self.replicate_or_request_upload(files, Some((id, request))).await?;
            let record = self.replica().catalog.submit(request, sweep, parts, as_of)?;
            self.give_up_lost_results(&runs).await?;
            self.write(vec![record]).await?;
        }
        self.renew_results(&runs, request).await?;
        let catalog = &self.replica().catalog;
        let entries = BTreeSet::from_iter(runs).into_iter().filter_map(|run| catalog.run(run));
        Ok(Submitted {
            reused: entries
                .filter(|it| it.listing.state.has_result() && it.wanted_by.is_empty())
                .count(),
        })
    }

    /// A revision is a tag for this reading of this server's store, and a count of its changes.
    pub(super) async fn follow(self: Arc<Self>, follow: Follow) -> Result<SweepUpdate> {
        let Follow { sweep: id, since } = follow;
        self.read_for_query().await?;
        let (sweep, changed, revision) = {
            let replica = self.replica();
            let (catalog, tag) = (&replica.catalog, 1 + (replica.standing().boot.0 >> 44) as i64);
            let Some(submission) = catalog.sweep(id).filter(|_| !catalog.is_partial(id)) else {
                return Err(match catalog.knows_of(&id.to_string()) && !catalog.is_partial(id) {
                    true => Kind::Gone.because("the sweep was deleted"),
                    false => {
                        Kind::NotFound.because(format!("there is no sweep `{id}`; submit it again"))
                    }
                });
            };
            let is_all = since >> 32 != tag || catalog.has_changed_since(id, since as u32);
            let runs = catalog.runs_in(&submission.parts);
            let runs = runs.filter(|&run| is_all || catalog.has_changed_since(run, since as u32));
            let changed: Vec<(Hash, State)> =
                runs.map(|run| (run, catalog.state_in(submission, run))).collect();
            (submission.sweep.clone(), changed, tag << 32 | i64::from(catalog.changes()))
        };
        self.refresh_queue();
        let (status, leased) = (self.sweep_status(sweep), self.mirror().servers.clone());
        let mut warnings = self.warnings(&leased, |_| None);
        warnings.extend(self.reason_for_waiting(id));
        Ok(SweepUpdate { revision, changed, status, warnings, under_way: self.under_way(id) })
    }

    fn under_way(&self, sweep: Hash) -> Vec<(Hash, SoFar)> {
        let mirror = self.mirror();
        if mirror.queue.counts_of(sweep).1 > MAX_RUNS_WITH_FIGURES {
            return Vec::new();
        }
        let attempts = mirror.queue.running_of(sweep).flat_map(|it| mirror.queue.first_attempt(it));
        let with_figures = |id: AttemptId| {
            let own = mirror.workers.get(&id.worker)?.so_far.iter().find(|it| it.0 == id);
            Some((id.run, own.map(|it| it.1.clone()).unwrap_or_default()))
        };
        attempts.filter_map(with_figures).collect()
    }

    pub(super) async fn list_sweeps(self: Arc<Self>, list: ListSweeps) -> Result<Vec<SweepStatus>> {
        self.read_for_query().await?;
        let sweeps = Vec::from_iter(self.replica().catalog.sweeps().map(|it| it.sweep.clone()));
        self.refresh_queue();
        let mut sweeps = Vec::from_iter(sweeps.into_iter().map(|sweep| self.sweep_status(sweep)));
        sweeps.sort_by_key(|it| Reverse((it.queued + it.running > 0, it.sweep.submitted)));
        sweeps.truncate(list.limit);
        Ok(sweeps)
    }

    pub(super) async fn find_sweep(self: Arc<Self>, FindSweep { id }: FindSweep) -> Result<Sweep> {
        check_name(&id)?;
        let find = || -> Result<Option<Sweep>> {
            let catalog = &self.replica().catalog;
            let ids = catalog.sweeps().map(|it| it.sweep.id).filter(|it| it.starts_with(&id));
            Ok(only("sweep", &id, ids)?.and_then(|id| Some(catalog.sweep(id)?.sweep.clone())))
        };
        let reading = self.read_for_query().await?;
        if find()?.is_none() {
            self.check_may_deny(&reading, &id).await?;
        }
        find()?.ok_or_else(|| Kind::NotFound.because(format!("there is no sweep `{id}`")))
    }

    pub(super) async fn cancel_sweep(
        self: Arc<Self>,
        CancelSweep { sweep }: CancelSweep,
        as_of: AsOf,
    ) -> Result<()> {
        self.read().await?;
        let record = {
            let catalog = &self.replica().catalog;
            let has_ended = |it: &Submission| {
                !catalog.is_partial(sweep)
                    && catalog.runs_in(&it.parts).all(|run| !catalog.state_in(it, run).is_pending())
            };
            catalog.cancel(sweep, as_of)?.filter(|_| !catalog.sweep(sweep).is_some_and(has_ended))
        };
        self.write(Vec::from_iter(record)).await?;
        let mut attempted = self.mirror().attempted();
        attempted.retain(|&run| self.replica().catalog.is_in_sweep(run, sweep));
        self.tidy(&attempted).await.map(drop)
    }

    pub(super) async fn forget_sweep(
        self: Arc<Self>,
        ForgetSweep { sweep, only_if_empty }: ForgetSweep,
        as_of: AsOf,
    ) -> Result<()> {
        self.check_may_deny(&self.read().await?, &sweep.to_string()).await?;
        let record = {
            let catalog = &self.replica().catalog;
            let is_left = |run| catalog.is_in_sweep(run, sweep) && catalog.run(run).is_some();
            let has_runs = |it: &Submission| {
                catalog.runs_in(&it.parts).any(is_left)
                    || catalog.earlier_runs_of(sweep).next().is_some()
            };
            match catalog.sweep(sweep) {
                None if catalog.records_of(sweep).any(|it| it.is_deletion()) => return Ok(()),
                Some(it) if only_if_empty && has_runs(it) => {
                    return Err(Kind::Gone.because("the sweep has runs that are not deleted"));
                }
                _ => catalog.forget(RequestId::default(), sweep, as_of)?,
            }
        };
        let files = record.record.released.clone();
        self.write(vec![record]).await?;
        self.collect_garbage_everywhere(files).await;
        Ok(())
    }

    /// A sweep of which every copy of a part is lost has not ended, although it asks for no run.
    fn sweep_status(&self, sweep: Sweep) -> SweepStatus {
        let (queued, running) = self.mirror().queue.counts_of(sweep.id);
        let catalog = &self.replica().catalog;
        let is_stuck = catalog.is_partial(sweep.id) && !sweep.is_cancelled;
        let queued = if is_stuck { sweep.runs } else { queued };
        SweepStatus { sweep, queued, running, deletion_mark: catalog.deletion_mark() }
    }
}
