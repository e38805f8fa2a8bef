//! The jobs of a part of a sweep, which are one stored file.

use std::collections::{HashMap, HashSet};
use std::future::ready;
use std::sync::Arc;

use fabric_study::BUILD;
use serde::{Deserialize, Serialize};

use super::limits::{check_limit, check_plain, json_bytes};
use super::{Server, lock};
use crate::Hash;
use crate::api::{
    JobSpec, MAX_FOLLOWERS, MAX_INPUTS, MAX_RUNS, MAX_TEXT_BYTES, MAX_VARIED_CHARS, Scenarios,
    Submit,
};
use crate::catalog::{Part, PlannedRun};
use crate::delta::Delta;
use crate::error::{At, Kind, Result};
use crate::process::run_blocking;

const MAX_PARTS_IN_MEMORY: usize = 64;

/// The stored file of a part. Each job has its differences from one `scenario` in place of its own.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Jobs {
    pub build: String,
    scenario: String,
    jobs: Vec<(Delta, JobSpec)>,
}

#[derive(Default)]
pub(super) struct JobCache {
    /// The files that were last read.
    files: HashMap<Hash, Arc<Jobs>>,
    /// The sweeps of another build that cannot be submitted for this one.
    pub stranded: HashSet<Hash>,
}

impl Server {
    pub(super) async fn submit(self: Arc<Self>, submit: Submit) -> Result<Hash> {
        let jobs = Arc::new(Jobs::of(submit)?);
        let file = self.store_file(serde_json::to_vec(&*jobs).expect("it is plain data")).await?;
        let inputs = jobs.jobs.iter().flat_map(|(_, job)| job.stored_files().into_values());
        self.replicate_or_request_upload(inputs.chain([file]).collect(), None).await?;
        let part = Part { jobs: Some(file), runs: self.plan(&jobs).await? };
        self.write(vec![part.seal(file)]).await.map(|()| file)
    }

    /// The job of a run that is wanted, or why it can never be done.
    pub(super) async fn job(&self, run: Hash) -> Result<Result<JobSpec, &'static str>> {
        const OTHER_BUILD: &str = "it was submitted for another build";
        let wanted = self.replica().catalog.wanted(run);
        let wanted = wanted.ok_or(Kind::Unavailable.because("the run is no longer wanted"))?;
        let Some((file, index)) = wanted.job else { return Ok(Err(OTHER_BUILD)) };
        let jobs = match self.jobs_in(file).await {
            Ok(jobs) => jobs,
            Err(_) if self.is_lost(file).await? => {
                return Ok(Err("no copy of its scenario is sound; submit it again"));
            }
            Err(error) => return Err(Kind::Unavailable.because(error)),
        };
        if jobs.build != BUILD && !lock(&self.jobs).stranded.contains(&wanted.sweep) {
            return Err(
                Kind::Unavailable.because("the queued sweeps are being moved to this build")
            );
        }
        Ok(jobs.get(index).filter(|_| jobs.build == BUILD).ok_or(OTHER_BUILD))
    }

    pub(super) async fn jobs_in(&self, file: Hash) -> Result<Arc<Jobs>> {
        if let Some(jobs) = lock(&self.jobs).files.get(&file) {
            return Ok(jobs.clone());
        }
        let json = self.read_file(file).await?;
        let jobs = Arc::<Jobs>::new(serde_json::from_slice(&json).unwrap_or_default());
        let files = &mut lock(&self.jobs).files;
        if files.len() >= MAX_PARTS_IN_MEMORY {
            files.clear();
        }
        files.insert(file, jobs.clone());
        Ok(jobs)
    }

    /// Puts a file in this server's store alone.
    pub(super) async fn store_file(&self, contents: Vec<u8>) -> Result<Hash> {
        let file = Hash::of(&contents);
        let chunks = futures_util::stream::once(ready(Ok(contents.into())));
        self.store.admit(file, chunks).await.map(|()| file)
    }

    pub(super) async fn read_file(&self, file: Hash) -> Result<Vec<u8>> {
        let path = self.store.path(file);
        let own = async {
            self.ensure_local_copy(file).await?;
            run_blocking(move || std::fs::read(&path).at(&path)).await
        };
        match own.await {
            // A full store cannot take a copy, and the scrub can remove a spare one before it is read.
            Err(error) if matches!(error.kind, Kind::DiskFull | Kind::Local) => {
                for server_client in self.peers() {
                    if let Ok(contents) = server_client.read_own(file).await {
                        return Ok(contents);
                    }
                }
                Err(error)
            }
            read => read,
        }
    }

    async fn plan(&self, jobs: &Arc<Jobs>) -> Result<Vec<PlannedRun>> {
        let (mut runs, base_of) = (Vec::new(), |job: &JobSpec| Some(job.shared.as_ref()?.base));
        for chunk in jobs.jobs.chunk_by(|one, next| base_of(&one.1) == base_of(&next.1)) {
            let base = match base_of(&chunk[0].1) {
                Some(file) => self.read_file(file).await?,
                None => Vec::new(),
            };
            let (jobs, range) = (jobs.clone(), runs.len()..runs.len() + chunk.len());
            let plan = move || {
                let own = |delta: &Delta| delta.apply(jobs.scenario.as_bytes());
                jobs.jobs[range]
                    .iter()
                    .map(|(delta, job)| planned(job, &own(delta)?, &base))
                    .collect()
            };
            runs.extend(run_blocking::<Vec<_>>(plan).await?);
        }
        Ok(runs)
    }
}

impl Jobs {
    fn of(Submit { mut jobs, scenarios, .. }: Submit) -> Result<Self> {
        check_limit("jobs", jobs.len(), MAX_RUNS)?;
        let Scenarios { base, deltas } =
            scenarios.unwrap_or_else(|| Scenarios::take_from(&mut jobs));
        if deltas.len() != jobs.len() || jobs.iter().any(|job| !job.scenario.is_empty()) {
            return Err(Kind::Invalid.because("each job needs one scenario"));
        }
        let jobs = Vec::from_iter(deltas.into_iter().zip(jobs));
        jobs.iter().try_for_each(|(delta, job)| check_job(job, delta))?;
        Ok(Self { build: BUILD.into(), scenario: base, jobs })
    }

    pub fn get(&self, index: usize) -> Option<JobSpec> {
        let (delta, job) = self.jobs.get(index)?;
        Some(JobSpec { scenario: delta.apply(self.scenario.as_bytes()).ok()?, ..job.clone() })
    }
}

/// The job has its `own` scenario, unless it shares the text `base`.
fn planned(job: &JobSpec, own: &str, base: &[u8]) -> Result<PlannedRun> {
    let whole = job.shared.as_ref().map(|shared| shared.delta.apply(base)).transpose()?;
    Ok(PlannedRun {
        key: job.key_with(whole.as_deref().unwrap_or(own)),
        scheme: job.label.clone(),
        seed: job.seed,
        varied: job.varied.chars().take(MAX_VARIED_CHARS).collect(),
        inputs: job.stored_files(),
        needs_tables: !job.job_options.is_metrics_only,
    })
}

/// A server parses no scenario that it is sent. The worker's loader can reach only the job's inputs.
fn check_job(job: &JobSpec, scenario: &Delta) -> Result<()> {
    check_limit("bytes in a scenario, files aside", scenario.text_bytes(), MAX_TEXT_BYTES)?;
    check_limit("bytes in a job", json_bytes(&(job, scenario)), 2 * MAX_TEXT_BYTES)?;
    check_limit("more workers for one run", job.job_options.followers, MAX_FOLLOWERS)?;
    check_limit("input files", job.inputs.len(), MAX_INPUTS)?;
    job.inputs.keys().chain([&job.label]).try_for_each(|name| check_plain(name))
}
