//! Taking sweeps in, and telling how they are going.
//!
//! A sweep arrives in parts, which ask for nothing. One record then names them all, so a sweep is
//! either whole or not there.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::future::ready;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::limits::{check_build, check_limit, check_name, check_plain, json_bytes};
use super::runs::only;
use super::{Server, lock};
use crate::api::{
    CancelSweep, FindSweep, Follow, ForgetSweep, JobSpec, ListSweeps, MAX_INPUTS, MAX_RUNS,
    MAX_TEXT_BYTES, OpenSweep, RequestId, Submit, Submitted, Sweep, SweepStatus, SweepUpdate,
};
use crate::catalog::{AsOf, Body, Origin, Part, PlannedRun, Submission};
use crate::error::{At, Kind, Result};
use crate::process::run_blocking;
use crate::{Hash, State};

/// A value can be a whole table, and a listing has no use for that.
const MAX_VARIED_CHARS: usize = 400;
const MAX_PARTS_IN_MEMORY: usize = 64;

/// The stored file of a part. Each job has the index of its scenario in place of the text.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Jobs {
    build: String,
    scenarios: Vec<String>,
    jobs: Vec<(usize, JobSpec)>,
}

pub(super) type JobCache = HashMap<Hash, Arc<Jobs>>;

impl Server {
    pub(super) async fn submit(self: Arc<Self>, Submit { build, jobs }: Submit) -> Result<Hash> {
        check_build(&build)?;
        check_limit("jobs", jobs.len(), MAX_RUNS)?;
        jobs.iter().try_for_each(check_job)?;
        let runs = jobs.iter().map(planned).collect();
        let json = serde_json::to_vec(&Jobs::of(build, jobs)).expect("it is plain data");
        let file = Hash::of(&json);
        let part = Part { jobs: Some(file), runs };
        self.store.admit(file, futures_util::stream::once(ready(Ok(json.into())))).await?;
        self.replicate_or_request_upload(part.files().collect(), None).await?;
        self.write(vec![part.seal(file)]).await.map(|()| file)
    }

    pub(super) async fn open_sweep(
        self: Arc<Self>,
        OpenSweep { build, sweep, parts, request }: OpenSweep,
        as_of: AsOf,
    ) -> Result<Submitted> {
        check_build(&build)?;
        check_name(&sweep.name).and(check_name(&sweep.owner))?;
        self.read().await?;
        let runs = Vec::from_iter(self.replica().catalog.runs_in(&parts));
        if !self.replica().catalog.knows(sweep.id, request) {
            let (id, at, origin) = (sweep.id, sweep.submitted, Origin::default());
            let whole =
                Submission { sweep: sweep.clone(), id: request, at, parts: parts.clone(), origin };
            let files = self.replica().catalog.files_in(&Body::Sweep(whole));
            self.replicate_or_request_upload(files, Some((id, request))).await?;
            let record = self.replica().catalog.submit(request, sweep, parts, as_of)?;
            self.give_up_lost_results(&runs).await?;
            self.renew_results(&runs, request).await?;
            self.write(vec![record]).await?;
        }
        let catalog = &self.replica().catalog;
        let entries = BTreeSet::from_iter(runs).into_iter().filter_map(|run| catalog.run(run));
        Ok(Submitted { reused: entries.filter(|it| it.listing.state.has_result()).count() })
    }

    /// The job of a run that is wanted, or why it can never be done.
    pub(super) async fn job(&self, run: Hash) -> Result<Result<JobSpec, &'static str>> {
        const OTHER_BUILD: &str = "it was submitted for another build";
        let wanted = self.replica().catalog.wanted(run);
        let wanted = wanted.ok_or(Kind::Unavailable.because("the run is no longer wanted"))?;
        let Some((file, index)) = wanted.job else { return Ok(Err(OTHER_BUILD)) };
        let known = lock(&self.jobs).get(&file).cloned();
        let jobs = match known {
            Some(jobs) => jobs,
            None => {
                if let Err(error) = self.ensure_local_copy(file, self.file.index()).await {
                    return match self.is_lost(file).await? {
                        true => Ok(Err("no copy of its scenario is sound; submit it again")),
                        false => Err(Kind::Unavailable.because(error)),
                    };
                }
                let path = self.store.path(file);
                let json = run_blocking(move || std::fs::read(&path).at(&path)).await?;
                let jobs = Arc::<Jobs>::new(serde_json::from_slice(&json).unwrap_or_default());
                let mut cache = lock(&self.jobs);
                if cache.len() >= MAX_PARTS_IN_MEMORY {
                    cache.clear();
                }
                cache.insert(file, jobs.clone());
                jobs
            }
        };
        Ok(jobs.get(index).filter(|job| job.key() == run).ok_or(OTHER_BUILD))
    }

    /// A revision is a tag for this reading of this server's store, and a count of its changes.
    pub(super) async fn follow(self: Arc<Self>, follow: Follow) -> Result<SweepUpdate> {
        let Follow { sweep: id, since } = follow;
        self.read().await?;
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
        Ok(SweepUpdate { revision, changed, status, warnings: self.warnings(&leased) })
    }

    pub(super) async fn list_sweeps(self: Arc<Self>, list: ListSweeps) -> Result<Vec<SweepStatus>> {
        self.read().await?;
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
        let reading = self.read().await?;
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
        let record = self.replica().catalog.cancel(sweep, as_of)?;
        self.write(Vec::from_iter(record)).await?;
        let mut attempted = self.mirror().attempted();
        attempted.retain(|&run| self.replica().catalog.is_in_sweep(run, sweep));
        self.tidy(&attempted).await.map(drop)
    }

    pub(super) async fn forget_sweep(
        self: Arc<Self>,
        ForgetSweep { sweep }: ForgetSweep,
        as_of: AsOf,
    ) -> Result<()> {
        self.read().await?;
        let record = self.replica().catalog.forget(RequestId::default(), sweep, as_of)?;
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

impl Jobs {
    fn of(build: String, jobs: Vec<JobSpec>) -> Self {
        let mut stored = Self { build, ..Self::default() };
        for mut job in jobs {
            let scenario = std::mem::take(&mut job.scenario);
            let index =
                stored.scenarios.iter().position(|it| *it == scenario).unwrap_or_else(|| {
                    stored.scenarios.push(scenario);
                    stored.scenarios.len() - 1
                });
            stored.jobs.push((index, job));
        }
        stored
    }

    fn get(&self, index: usize) -> Option<JobSpec> {
        let (scenario, job) = self.jobs.get(index)?;
        Some(JobSpec { scenario: self.scenarios.get(*scenario)?.clone(), ..job.clone() })
    }
}

fn planned(job: &JobSpec) -> PlannedRun {
    PlannedRun {
        key: job.key(),
        scheme: job.label.clone(),
        seed: job.seed,
        varied: job.varied.chars().take(MAX_VARIED_CHARS).collect(),
        inputs: job.inputs.clone(),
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
