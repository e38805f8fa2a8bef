//! A cluster's runs, through its API.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use fabric_cluster::api::{
    Call, ClusterStatus, FindRun, FindSweep, Follow, GetStatus, ListRuns, ListSweeps, SweepStatus,
    VerifyRun, WorkerStatus,
};
use fabric_cluster::{AttemptId, Client, ClusterFile, Hash, Kind, RunRecord, State};
use fabric_records::{Run, SoFar};
use fabric_study::sweep::Table;
use fabric_study::{BatchManifest, Outcome};
use fabric_verdict::advice::name_seeds;
use fabric_verdict::before_after::RunSettings;
use fabric_verdict::{Comparison, RunResult, Verdict};
use tokio::runtime::Handle;

use crate::highlights::Highlights;
use crate::source::{
    Durability, Error, Headline, PAGE, Page, PickedRun, Query, Result, RunDetails, RunEntry,
    Source, StateCounts, SweepEntry, SweepState, report_on,
};

/// A full report needs every run's tables, so more runs than this get a sweep's page instead.
const MAX_RUNS_IN_A_REPORT: usize = 120;

/// Counting reads the state of each run, every time that the page is renewed.
const MAX_RUNS_TO_COUNT: usize = 10_000;

/// A sweep with more runs than this gets no verdict in the list, which would have to read them all.
const MAX_RUNS_TO_JUDGE: usize = 1_000;

/// A scenario that lists its cables takes megabytes.
const MAX_KEPT_SETTINGS: usize = 64;

/// The pages of a cluster's servers.
pub struct Cluster {
    client: Client,
    /// What has been read of the sweeps' runs. It is forgotten whenever a run is deleted.
    known: Mutex<Known>,
}

/// What stays true of sweeps for as long as no run is deleted.
#[derive(Default)]
struct Known {
    /// The cluster's [`SweepStatus::deletion_mark`] when this was read.
    deletion_mark: i64,
    /// The verdict of each sweep whose runs all have results, by the sweep's id.
    headlines: HashMap<String, Option<Headline>>,
    /// The settings of runs that were compared, by their hash, or else by the run's id.
    settings: HashMap<String, RunSettings>,
}

impl Cluster {
    /// A page says at once that the cluster is down, and does not wait for it.
    pub fn new(file: &ClusterFile) -> std::result::Result<Self, fabric_cluster::Error> {
        Ok(Self::through(&Client::new(file)?))
    }

    /// As [`Self::new`], for the cluster of this `client`.
    pub fn through(client: &Client) -> Self {
        Self { client: client.with_retry_timeout(Duration::ZERO), known: Mutex::default() }
    }

    fn call<C: Call>(&self, call: &C) -> Result<C::Reply> {
        wait(self.client.call(call))
    }

    /// How far the furthest attempt at each running run has come.
    fn entries(&self, records: &[RunRecord]) -> Result<Vec<RunEntry>> {
        let is_any_running = records.iter().any(|record| record.state == State::Running);
        let workers = if is_any_running { self.machines()?.workers } else { Vec::new() };
        let entry = |record: &RunRecord| RunEntry {
            id: record.key.to_string(),
            name: record.name.clone(),
            varied: format!("{} {}", record.settings, record.varied).trim().to_owned(),
            scheme: record.scheme.clone(),
            seed: record.seed,
            origin: record.askers(),
            when: record.submitted,
            state: record.state,
            reason: record.reason.clone(),
            so_far: (record.state == State::Running).then(|| so_far_of(record, &workers)),
            highlights: record.result.as_ref().map(|it| Highlights::of(&it.measured)),
            durability: record.result.as_ref().and_then(|it| Durability::of(&it.measured.summary)),
        };
        Ok(records.iter().map(entry).collect())
    }

    /// Fetches runs into a temporary folder, and makes a report from them.
    fn with_runs(
        &self,
        runs: impl Iterator<Item = Hash>,
        report: impl FnOnce(Vec<Run>) -> Result<String>,
    ) -> Result<String> {
        let scratch = tempfile::tempdir().map_err(Error::unavailable)?;
        let place = |(number, run)| (run, scratch.path().join(format!("{number}")));
        report(wait(self.client.fetch_all(&Vec::from_iter(runs.enumerate().map(place))))?)
    }

    /// Whether any of these results would have to be simulated again, which a server never does.
    fn lack_tables(&self, runs: &[Hash]) -> Result<bool> {
        let records = wait(self.client.read(runs))?;
        Ok(records.iter().flatten().any(|it| it.result.is_some() && !has_tables(it)))
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("nothing panics while it is locked")
    }

    /// Adds to what is known, unless a run has been deleted since the cluster gave this `deletion_mark`.
    fn remember(&self, deletion_mark: i64, add: impl FnOnce(&mut Known)) {
        let mut known = self.known();
        if known.deletion_mark == deletion_mark {
            add(&mut known);
        }
    }

    /// A sweep's runs, and what has become of each.
    fn outcomes(&self, id: &str) -> Result<(BatchManifest, Vec<Outcome>)> {
        let sweep = self.call(&FindSweep { id: parse(id, "sweep")?.to_string() })?;
        let outline = wait(self.client.outline(&sweep))?;
        let outcomes = wait(self.client.outcomes_so_far(&outline))?;
        Ok((outline, outcomes))
    }
}

/// The scheme and seed of each of a sweep's runs.
fn planned(outline: &BatchManifest) -> impl Iterator<Item = (&str, u64)> {
    outline.jobs.iter().map(|job| (job.label.as_str(), job.seed))
}

/// The headline of the report on a sweep's results so far.
fn headline_of(outline: &BatchManifest, outcomes: &[Outcome]) -> Option<Headline> {
    let measured = Vec::from_iter(outcomes.iter().filter_map(Outcome::measured));
    match measured.first() {
        Some(first) if outline.varied.is_empty() => {
            let has_auto_seeds = outline.has_auto_seeds;
            let results = Vec::from_iter(
                measured.iter().map(|run| RunResult { has_auto_seeds, ..run.result() }),
            );
            let verdict = Verdict::of_planned(&results, &first.requirements, planned(outline));
            let seeds = Vec::from_iter(BTreeSet::from_iter(results.iter().map(|run| run.seed)));
            // Each look of `--seeds auto` is a sweep. It gives no answer if a later one may overturn that.
            let text = if measured.len() == outcomes.len() && verdict.needs_more_seeds() {
                format!("No verdict on {}: `--seeds auto` needs more.", name_seeds(&seeds))
            } else if seeds.len() > 1 {
                format!("{} That is on {}.", verdict.headline(), name_seeds(&seeds))
            } else {
                verdict.headline()
            };
            Some(Headline { text, requirements: verdict.scope.requirements, best_run: None })
        }
        _ => {
            let page = Table { manifest: outline, outcomes }.page();
            let text = page.summary().map(|it| it.headline).or_else(|| page.shortfall());
            let best_run = page.best_run().map(|index| outline.jobs[index].key.to_string());
            text.map(|text| Headline { best_run, ..text.into() })
        }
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
        Ok(Page { rows: self.entries(&page.runs)?, next: page.next, warnings: page.warnings })
    }

    /// A record says how many copies there were at the commit. This checks how many there are.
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
            has_report: has_tables(&record),
            sweep: None,
            result: record.result.map(|it| it.measured),
            attempts: record.attempts,
            warning,
        })
    }

    /// Only a run's bundle has its settings, so those of the runs that were picked last are kept.
    fn picked_run(&self, id: &str) -> Result<PickedRun> {
        let mut picked = PickedRun::from(self.run(id)?);
        let Some(compared) = &mut picked.compared else { return Ok(picked) };
        let name = picked.settings_hash.clone().unwrap_or_else(|| id.to_owned());
        let known = self.known().settings.get(&name).cloned();
        compared.settings = match known {
            Some(settings) => Some(settings),
            None => {
                let record = self.call(&FindRun { key: id.to_owned() })?;
                let read = wait(self.client.settings_of(&record));
                read.inspect_err(|why| picked.warning = Some(why.to_string())).unwrap_or_default()
            }
        };
        if let Some(settings) = &compared.settings {
            picked.settings_hash.get_or_insert_with(|| settings.hash());
            let kept = &mut self.known().settings;
            if kept.len() >= MAX_KEPT_SETTINGS {
                kept.clear();
            }
            kept.insert(name, settings.clone());
        }
        Ok(picked)
    }

    fn runs_report(&self, ids: &[String]) -> Result<String> {
        let runs = ids.iter().map(|id| parse(id, "run")).collect::<Result<Vec<_>>>()?;
        if self.lack_tables(&runs)? {
            return Err(Error::Refused(
                "A report needs tables, and some of these runs were stored without them. \
                 `fabric-bench runs fetch` makes them again."
                    .into(),
            ));
        }
        self.with_runs(runs.into_iter(), report_on)
    }

    fn headline(&self, sweep: &SweepEntry) -> Option<Headline> {
        if sweep.state != SweepState::Ended || sweep.total > MAX_RUNS_TO_JUDGE {
            return None;
        }
        let deletion_mark = self.known().deletion_mark;
        if let Some(known) = self.known().headlines.get(&sweep.id) {
            return known.clone();
        }
        let (outline, outcomes) = self.outcomes(&sweep.id).ok()?;
        let headline = headline_of(&outline, &outcomes);
        // A run without a result may get one at any time, from any sweep that asks for it.
        if outcomes.iter().all(|outcome| outcome.measured().is_some()) {
            let (id, headline) = (sweep.id.clone(), headline.clone());
            self.remember(deletion_mark, |known| _ = known.headlines.insert(id, headline));
        }
        headline
    }

    fn prefix_of_runs(&self, _: &str) -> Option<String> {
        Some(String::new())
    }

    fn warnings(&self) -> Vec<String> {
        Vec::new()
    }

    /// Every page that shows a verdict or a count asks for this list first.
    fn sweeps(&self) -> Result<Vec<SweepEntry>> {
        let entry = |SweepStatus { sweep, queued, running, .. }| SweepEntry {
            state: match queued + running {
                0 if sweep.is_cancelled => SweepState::CutShort,
                0 => SweepState::Ended,
                _ => SweepState::UnderWay,
            },
            id: sweep.id.to_string(),
            name: sweep.name,
            varied: sweep.settings,
            origin: sweep.owner,
            when: sweep.submitted,
            total: sweep.runs,
            is_total_final: true,
            budget: None,
            ended: sweep.runs.saturating_sub(queued + running),
            running,
            has_report: true,
        };
        let sweeps = self.call(&ListSweeps { limit: usize::MAX })?;
        let mut known = self.known();
        if let Some(&SweepStatus { deletion_mark, .. }) = sweeps.first()
            && deletion_mark != known.deletion_mark
        {
            *known = Known { deletion_mark, ..Known::default() };
        }
        Ok(sweeps.into_iter().map(entry).collect())
    }

    fn count_states(&self, sweep: &SweepEntry) -> Result<Option<StateCounts>> {
        if sweep.total > MAX_RUNS_TO_COUNT {
            return Ok(None);
        }
        let update = self.call(&Follow { sweep: parse(&sweep.id, "sweep")?, since: 0 })?;
        let mut tally = BTreeMap::new();
        for (_, state) in update.changed {
            *tally.entry(state).or_default() += 1;
        }
        // A sweep's list of its runs does not tell those under way from those that wait.
        let pending = tally.remove(&State::Queued).unwrap_or(0);
        let running = update.status.running.min(pending);
        tally.extend([(State::Queued, pending - running), (State::Running, running)]);
        let deleted = tally.remove(&State::Deleted).unwrap_or(0);
        Ok(Some(StateCounts { by_state: tally, deleted }))
    }

    /// A plain comparison gets its verdict, on the runs that have results.
    fn sweep_report(&self, id: &str) -> Result<String> {
        let (outline, outcomes) = self.outcomes(id)?;
        let done = outline.jobs.iter().zip(&outcomes).filter(|it| it.1.measured().is_some());
        let done = Vec::from_iter(done.map(|(job, _)| job.key.into()));
        if outline.varied.is_empty()
            && !done.is_empty()
            && outcomes.len() <= MAX_RUNS_IN_A_REPORT
            && !self.lack_tables(&done)?
        {
            return self.with_runs(done.into_iter(), |mut runs| {
                for run in &mut runs {
                    run.summary.auto_seeds = outline.has_auto_seeds;
                }
                let comparison = Comparison::of(&runs).map_err(Error::unavailable)?;
                let planned =
                    Vec::from_iter(planned(&outline).map(|(it, seed)| (it.to_owned(), seed)));
                Ok(fabric_report::html(&comparison.expecting(&planned)))
            });
        }
        Ok(Table { manifest: &outline, outcomes: &outcomes }.page().html())
    }
}

/// What the furthest of a run's open attempts has done. One that has sent no figures has only its share.
fn so_far_of(record: &RunRecord, workers: &[WorkerStatus]) -> SoFar {
    let is_open = |attempt: &AttemptId| record.open_attempts().contains(attempt);
    let figures = workers.iter().flat_map(|it| &it.so_far).filter(|it| is_open(&it.0));
    let furthest = figures.map(|it| &it.1).max_by(|a, b| a.share_done.total_cmp(&b.share_done));
    furthest.cloned().unwrap_or_else(|| {
        let own = workers.iter().flat_map(|it| &it.progress).filter(|it| is_open(&it.0));
        let tenths = own.map(|it| it.1).max().unwrap_or(0);
        SoFar { share_done: f64::from(tenths) / 10.0, ..SoFar::default() }
    })
}

fn has_tables(record: &RunRecord) -> bool {
    record.result.as_ref().is_some_and(|result| !result.is_metrics_only)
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
