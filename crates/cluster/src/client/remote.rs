//! A cluster as somewhere to run batches, for callers that are not async.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use fabric_study::{Batch, BatchControl, BatchManifest, JobEntry, Key, Outcome, Runner};
use tokio::time::sleep;

use super::Client;
use super::reporter::Reporter;
use super::servers::KnownServers;
use super::submission::Submission;
use crate::api::{Call, CancelSweep, Follow, MAX_RUNS, ReadRuns, Sweep};
use crate::error::{At, Kind, Result};
use crate::process::{local, single_threaded_runtime};
use crate::{ClusterFile, Hash, RunRecord, State};

const MAX_RESUBMISSIONS: usize = 10;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A [`Client`], with the runtime that drives it.
pub struct Remote {
    /// Its methods go through [`Self::wait`].
    pub client: Client,
    /// Who the cluster is told is asking: `FABRIC_BENCH_USER`, or else the login name.
    pub owner: String,
    servers: tokio::sync::Mutex<KnownServers>,
    runtime: tokio::runtime::Runtime,
}

impl Remote {
    /// For the cluster that a `cluster.toml` describes.
    pub fn open(path: &Path) -> Result<Self> {
        let names = ["FABRIC_BENCH_USER", "USER", "LOGNAME"];
        let owner = names.iter().find_map(|name| std::env::var(name).ok());
        let file = ClusterFile::read(path)?;
        Ok(Self {
            client: Client::new(&file)?,
            servers: KnownServers::new(file).into(),
            owner: owner.unwrap_or_else(|| format!("uid-{}", rustix::process::getuid().as_raw())),
            runtime: single_threaded_runtime()?,
        })
    }

    /// Waits for one of the client's methods.
    pub fn wait<T>(&self, future: impl Future<Output = T>) -> T {
        let follow = async { self.servers.lock().await.follow(&self.client).await };
        self.runtime.block_on(async {
            tokio::select! {
                done = future => done,
                never = follow => match never {},
            }
        })
    }

    /// Does as [`Self::wait`], but returns `None` as soon as `watch` says to stop.
    pub fn wait_unless_stopped<T>(
        &self,
        future: impl Future<Output = T>,
        watch: &BatchControl<'_>,
    ) -> Option<T> {
        self.wait(async {
            tokio::select! {
                done = future => Some(done),
                () = stopped(watch) => None,
            }
        })
    }

    /// Makes a call.
    pub fn call<C: Call>(&self, call: &C) -> Result<C::Reply> {
        self.wait(self.client.call(call))
    }

    /// Waits for a sweep that was submitted from anywhere. Gives an outcome for each of its jobs.
    pub fn attach(
        &self,
        sweep: &Sweep,
        watch: &BatchControl<'_>,
    ) -> Result<(BatchManifest, Vec<Outcome>)> {
        let outline = self.wait_unless_stopped(self.client.outline(sweep), watch);
        let outline = outline.ok_or(Kind::Local.because("it was stopped; the sweep goes on"))??;
        let outcomes = self.wait(self.client.follow(sweep.id, &outline, 0, watch))?;
        let results = outcomes.iter().filter_map(Outcome::measured);
        if HashSet::<_>::from_iter(results.map(|measured| &measured.measuring)).len() > 1 {
            return Err(Kind::Unavailable.because(
                "the cluster was upgraded during the sweep, so its runs were not all measured alike; \
                 repeat the sweep's command to have them measured again",
            ));
        }
        Ok((outline, outcomes))
    }

    async fn submit_and_follow(
        &self,
        submission: &Submission<'_>,
        watch: &BatchControl<'_>,
    ) -> Result<Vec<Outcome>> {
        let Submission { id, outline, .. } = submission;
        let once = || async {
            let reused = tokio::select! {
                reused = self.client.submit(submission, &self.owner) => reused?,
                () = stopped(watch) => return Ok(vec![Outcome::Pending; outline.jobs.len()]),
            };
            self.client.follow(*id, outline, reused, watch).await
        };
        // A cluster lacks a sweep that it has confirmed only if most of its disks are lost.
        for _ in 0..MAX_RESUBMISSIONS {
            match once().await {
                Err(error) if error.kind == Kind::NotFound => {
                    tracing::warn!("the cluster lacks part of the sweep, so it is submitted again");
                }
                outcomes => return outcomes,
            }
        }
        once().await
    }

    /// Replaces the figures that other code has measured. A stored result never changes, so the new
    /// figures are results of their own.
    async fn measure_again(
        &self,
        submission: &Submission<'_>,
        outcomes: &mut [Outcome],
        watch: &BatchControl<'_>,
    ) -> Result<()> {
        let keys = submission.outline.jobs.iter().map(|job| Hash::from(job.key));
        let is_stale = |outcome: &Outcome| outcome.measured().is_some_and(|it| !it.is_current());
        let (runs, stale): (Vec<_>, Vec<_>) =
            keys.zip(outcomes).filter(|it| is_stale(it.1)).unzip();
        if runs.is_empty() {
            return Ok(());
        }
        let records = self.client.read_records(&runs, true).await?.into_iter().flatten();
        let bundles =
            BTreeMap::from_iter(records.filter_map(|it| Some((it.key, it.result?.bundle))));
        let fresh = self.submit_and_follow(&submission.to_measure_again(&bundles)?, watch).await?;
        let fresh = BTreeMap::from_iter(bundles.into_keys().zip(fresh));
        for (run, stale) in runs.iter().zip(stale) {
            *stale = fresh.get(run).cloned().unwrap_or_else(|| outcome(State::Deleted, None));
        }
        Ok(())
    }
}

impl Runner for Remote {
    fn run(
        &self,
        batch: &Batch,
        watch: &BatchControl<'_>,
    ) -> Result<Vec<Outcome>, fabric_study::Error> {
        let submission = Submission::of(batch, self.client.job_options);
        let mut outcomes = self.wait(self.submit_and_follow(&submission, watch))?;
        self.wait(self.measure_again(&submission, &mut outcomes, watch))?;
        Ok(outcomes)
    }

    fn id_of(&self, batch: &Batch) -> Key {
        if self.client.job_options.is_metrics_only { batch.id_without_tables() } else { batch.id() }
    }

    fn cancel(&self, batch: Key) -> Result<(), fabric_study::Error> {
        match self.call(&CancelSweep { sweep: batch.into() }) {
            Err(error) if error.kind == Kind::NotFound => Ok(()),
            cancelled => Ok(cancelled?),
        }
    }
}

impl From<crate::Error> for fabric_study::Error {
    fn from(error: crate::Error) -> Self {
        if error.kind.is_client_error() {
            Self::Refused(error.message)
        } else {
            Self::Runner(error.into())
        }
    }
}

impl Client {
    /// What a sweep is made of.
    pub async fn outline(&self, sweep: &Sweep) -> Result<BatchManifest> {
        let path = tempfile::NamedTempFile::new().map_err(local)?.into_temp_path();
        self.download(sweep.outline, &path).await?;
        serde_json::from_slice(&std::fs::read(&path).at(&path)?).at(&path)
    }

    /// What has become of each of a sweep's jobs, without waiting for any.
    pub async fn outcomes_so_far(&self, outline: &BatchManifest) -> Result<Vec<Outcome>> {
        let runs: Vec<_> = outline.jobs.iter().map(|job| job.key.into()).collect();
        let so_far = |record: Option<RunRecord>| match record.as_ref().map(|it| it.state) {
            Some(state) if state.is_pending() => Outcome::Pending,
            state => outcome(state.unwrap_or(State::Failed), record),
        };
        Ok(self.read_records(&runs, true).await?.into_iter().map(so_far).collect())
    }

    /// Any number of records, in order.
    pub async fn read(&self, runs: &[Hash]) -> Result<Vec<Option<RunRecord>>> {
        self.read_records(runs, false).await
    }

    /// A sweep names its runs, so they are read without waiting for the stores that are away.
    pub(super) async fn read_records(
        &self,
        runs: &[Hash],
        ledger_only: bool,
    ) -> Result<Vec<Option<RunRecord>>> {
        let mut records = Vec::new();
        for runs in runs.chunks(MAX_RUNS) {
            records.extend(self.call(&ReadRuns { runs: runs.to_vec(), ledger_only }).await?);
        }
        Ok(records)
    }

    /// Waits for as long as it takes: the sweep is safe in the stores, whatever else is down.
    async fn follow(
        &self,
        sweep: Hash,
        outline: &BatchManifest,
        reused: usize,
        watch: &BatchControl<'_>,
    ) -> Result<Vec<Outcome>> {
        let (retrying, mut ended) = (self.with_retry_timeout(Duration::MAX), HashMap::new());
        let mut reporter = Reporter::new(outline, reused, self.is_interactive, watch);
        let (new_bundles, to_download) = tokio::sync::mpsc::unbounded_channel();
        let follow = async {
            let (mut since, mut pending, mut said) = (0, HashSet::new(), Vec::new());
            loop {
                let asked = Instant::now();
                let update = retrying.call(&Follow { sweep, since }).await?;
                let rest = MIN_POLL_INTERVAL.max(asked.elapsed().min(MIN_POLL_INTERVAL * 2) * 4);
                // Two servers' revisions are told apart by a random tag, which may be the same.
                let is_idle = update.status.queued + update.status.running == 0;
                if since != 0 && is_idle && update.changed.is_empty() {
                    since = 0;
                    continue;
                }
                if update.changed.iter().any(|(run, _)| !reporter.has(*run)) {
                    return Err(Kind::OtherBuild.because("its runs have other ids"));
                }
                reporter.note_running(update.status.running);
                let (waiting, mut settled): (Vec<_>, Vec<_>) =
                    update.changed.into_iter().partition(|(_, state)| state.is_pending());
                for (run, _) in waiting {
                    pending.insert(run);
                    ended.remove(&run);
                    reporter.note(run, &Outcome::Pending);
                }
                settled.retain(|(run, _)| !matches!(ended.get(run), Some(Outcome::Done(_))));
                let runs: Vec<_> = settled.iter().map(|&(run, _)| run).collect();
                let records = retrying.read_records(&runs, true).await?;
                for ((run, state), record) in settled.into_iter().zip(records) {
                    // A verdict will fetch the run, and the command is idle until the last has ended.
                    if pending.remove(&run) && self.job_options.schemes_compared.is_some() {
                        let result = record.as_ref().and_then(|it| it.result.as_ref());
                        _ = result.map(|it| new_bundles.send(it.bundle));
                    }
                    let outcome = outcome(state, record);
                    reporter.note(run, &outcome);
                    ended.insert(run, outcome);
                }
                reporter.report(update.under_way);
                if pending.is_empty() {
                    return Ok(());
                }
                let fresh = update.warnings.iter().filter(|warning| !said.contains(*warning));
                fresh.for_each(|warning| tracing::warn!("{warning}"));
                (since, said) = (update.revision, update.warnings);
                sleep(rest).await;
            }
        };
        let followed = tokio::select! {
            followed = follow => followed.map_err(|error| while_waiting_for(sweep, error)),
            () = stopped(watch) => Ok::<_, crate::Error>(()),
            never = self.download_ahead(to_download) => match never {},
        };
        reporter.finish();
        followed?;
        let mut results = ended.values().filter_map(Outcome::measured);
        if results.any(|measured| !measured.summary.saved) {
            tracing::warn!("not saved: all of this cluster's servers are on one machine");
        }
        let outcome =
            |entry: &JobEntry| ended.get(&entry.key.into()).cloned().unwrap_or(Outcome::Pending);
        Ok(outline.jobs.iter().map(outcome).collect())
    }
}

/// The cluster has accepted the `sweep`, so a difference of builds is no fault of the request.
fn while_waiting_for(sweep: Hash, error: crate::Error) -> crate::Error {
    if error.kind != Kind::OtherBuild {
        return error;
    }
    Kind::Unavailable.because(format!(
        "the cluster has been upgraded to another build, which goes on with the sweep. Repeat this \
         command with that build, or use `sweeps attach {}`",
        sweep.short()
    ))
}

fn outcome(state: State, record: Option<RunRecord>) -> Outcome {
    match record {
        Some(RunRecord { result: Some(result), .. })
            if state.has_result() || !result.is_metrics_only =>
        {
            Outcome::Done(result.measured.into())
        }
        _ if state == State::Cancelled => Outcome::Pending,
        Some(RunRecord { result: Some(_), key, .. }) => Outcome::Failed(format!(
            "the cluster has its figures, but not its tables; see `runs show {}`",
            key.short()
        )),
        Some(record) => Outcome::Failed(record.reason.unwrap_or("it is being tried again".into())),
        None => Outcome::Failed("it has been deleted".into()),
    }
}

async fn stopped(watch: &BatchControl<'_>) {
    while !watch.should_stop.load(Relaxed) {
        sleep(MIN_POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_protocol_is_no_bad_input_to_a_command_that_waits() {
        let error = while_waiting_for(Hash::of(b"sweep"), Kind::OtherBuild.because("protocol 1"));
        assert!(!error.kind.is_client_error() && error.message.contains("sweeps attach"));
    }
}
