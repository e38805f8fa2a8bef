//! A cluster's runs, through its API.

use std::time::Duration;

use fabric_cluster::api::{
    Call, ClusterStatus, FindRun, FindSweep, Follow, GetStatus, ListRuns, ListSweeps, SweepStatus,
    VerifyRun,
};
use fabric_cluster::{Client, ClusterFile, Hash, Kind, RunRecord, State};
use fabric_report::Comparison;
use fabric_study::sweep::Table;
use tokio::runtime::Handle;

use crate::source::{
    Durability, Error, PAGE, Page, Query, Result, RunDetails, RunEntry, Source, StateCounts,
    SweepEntry, SweepState,
};

/// A full report needs every run's tables, so more runs than this get a sweep's page instead.
const MAX_RUNS_IN_A_REPORT: usize = 120;

/// Counting reads an entry of the ledger for each run, every time that the page is renewed.
const MAX_RUNS_TO_COUNT: usize = 10_000;

/// The pages of a cluster's servers.
pub struct Cluster(Client);

impl Cluster {
    /// A page says at once that the cluster is down, and does not wait for it.
    pub fn new(file: &ClusterFile) -> std::result::Result<Self, fabric_cluster::Error> {
        Ok(Self(Client::new(file)?.with_retry_timeout(Duration::ZERO)))
    }

    fn call<C: Call>(&self, call: &C) -> Result<C::Reply> {
        wait(self.0.call(call))
    }

    /// How far the furthest attempt at each running run has come.
    fn entries(&self, records: &[RunRecord]) -> Result<Vec<RunEntry>> {
        let is_any_running = records.iter().any(|record| record.state == State::Running);
        let workers = if is_any_running { self.machines()?.workers } else { Vec::new() };
        let entry = |record: &RunRecord| {
            let attempts = workers.iter().flat_map(|worker| &worker.progress);
            let own = attempts.filter(|(attempt, _)| attempt.run == record.key);
            RunEntry {
                id: record.key.to_string(),
                name: record.name.clone(),
                varied: record.varied.clone(),
                scheme: record.scheme.clone(),
                seed: record.seed,
                origin: record.owner.clone(),
                when: record.submitted,
                state: record.state,
                reason: record.reason.clone(),
                percent: own.map(|(_, tenths)| tenths.saturating_mul(10)).max().unwrap_or(0),
                durability: record
                    .result
                    .as_ref()
                    .and_then(|it| Durability::of(&it.measured.summary)),
            }
        };
        Ok(records.iter().map(entry).collect())
    }

    fn compare(&self, runs: impl Iterator<Item = Hash>) -> Result<String> {
        let scratch = tempfile::tempdir().map_err(Error::unavailable)?;
        let place = |(number, run)| (run, scratch.path().join(format!("{number}")));
        let runs = wait(self.0.fetch_all(&Vec::from_iter(runs.enumerate().map(place))))?;
        Ok(Comparison::of(&runs).map_err(Error::unavailable)?.html())
    }
}

impl Source for Cluster {
    fn title(&self) -> String {
        "the cluster".into()
    }

    fn has_machines(&self) -> bool {
        true
    }

    fn machines(&self) -> Result<ClusterStatus> {
        self.call(&GetStatus {})
    }

    fn runs(&self, query: &Query) -> Result<Page<RunEntry>> {
        let page = self.call(&ListRuns {
            limit: PAGE,
            after: query.after.clone(),
            sweep: query.sweep.as_deref().map(|id| parse(id, "sweep")).transpose()?,
            state: query.state(),
            search: query.search.clone(),
        })?;
        Ok(Page { rows: self.entries(&page.runs)?, next: page.next })
    }

    /// The ledger knows how many copies there were at the commit. This checks how many there are.
    fn run(&self, id: &str) -> Result<RunDetails> {
        let run = parse(id, "run")?;
        let (mut record, mut warning) = (self.call(&FindRun { key: run.to_string() })?, None);
        if let Some(result) = &mut record.result {
            match self.call(&VerifyRun { run }) {
                Ok(verified) => record = verified,
                Err(error) => {
                    (result.measured.summary.saved, result.measured.summary.copies) = (false, 0);
                    warning = Some(format!("Its copies could not be checked: {error}"));
                }
            }
        }
        Ok(RunDetails {
            entry: self.entries(std::slice::from_ref(&record))?.remove(0),
            has_report: record.result.is_some(),
            result: record.result.map(|it| it.measured),
            attempts: record.attempts,
            warning,
        })
    }

    fn run_report(&self, id: &str) -> Result<String> {
        self.compare([parse(id, "run")?].into_iter())
    }

    fn sweeps(&self) -> Result<Vec<SweepEntry>> {
        let entry = |SweepStatus { sweep, queued, running }| SweepEntry {
            state: match queued + running {
                0 if sweep.is_cancelled => SweepState::CutShort,
                0 => SweepState::Ended,
                _ => SweepState::UnderWay,
            },
            id: sweep.id.to_string(),
            name: sweep.name,
            origin: sweep.owner,
            when: sweep.submitted,
            total: sweep.runs,
            ended: sweep.runs.saturating_sub(queued + running),
            running,
            has_report: true,
        };
        Ok(self.call(&ListSweeps { limit: usize::MAX })?.into_iter().map(entry).collect())
    }

    fn count_states(&self, sweep: &SweepEntry) -> Result<Option<StateCounts>> {
        if sweep.total > MAX_RUNS_TO_COUNT {
            return Ok(None);
        }
        let update = self.call(&Follow { sweep: parse(&sweep.id, "sweep")?, since: 0 })?;
        let mut tally = StateCounts::new();
        update.changed.into_iter().for_each(|(_, state)| *tally.entry(state).or_default() += 1);
        // The ledger's list of a sweep's runs does not tell those under way from those that wait.
        let pending = tally.remove(&State::Queued).unwrap_or(0);
        let running = update.status.running.min(pending);
        tally.extend([(State::Queued, pending - running), (State::Running, running)]);
        Ok(Some(tally))
    }

    /// A plain comparison gets its verdict, but only once every run has a result.
    fn sweep_report(&self, id: &str) -> Result<String> {
        let sweep = self.call(&FindSweep { id: parse(id, "sweep")?.to_string() })?;
        let outline = wait(self.0.outline(&sweep))?;
        let outcomes = wait(self.0.outcomes_so_far(&outline))?;
        let is_whole = outcomes.iter().all(|outcome| outcome.measured().is_some());
        if outline.varied.is_empty() && is_whole && outcomes.len() <= MAX_RUNS_IN_A_REPORT {
            return self.compare(outline.jobs.iter().map(|job| job.key.into()));
        }
        Ok(Table { manifest: &outline, outcomes: &outcomes }.page().html())
    }
}

fn parse(id: &str, what: &'static str) -> Result<Hash> {
    id.parse().map_err(|_| Error::NotFound(what))
}

fn wait<T>(
    answer: impl Future<Output = std::result::Result<T, fabric_cluster::Error>>,
) -> Result<T> {
    Handle::current().block_on(answer).map_err(|error| match error.kind {
        Kind::NotFound => Error::NotFound("run or sweep"),
        _ => Error::unavailable(error),
    })
}
