//! Every candidate of a search with its runs, and the account of the budget.

mod further_cuts;
mod survival;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Index;
use std::sync::Arc;

use fabric_measure::{Metric, MetricKey};
use fabric_model::hardware::Hardware;
use fabric_verdict::advice::Evaluation;
use fabric_verdict::{LOSSES, WatchdogActions, note_on_domains};
use rayon::prelude::*;

use super::candidate::{Candidate, Expense};
use super::correction::corrected;
use super::cuts::{Cut, MAX_CUTS};
use super::goal::{Goal, shortfall};
use super::scenario_file::edited;
use super::screening::Screen;
use crate::changes::{Catalogue, Change};
use crate::search_runs::Candidate as JobGroup;
use crate::{Error, Job, Key, MeasuredRun, Overrides, Planner, SearchRuns};
use survival::{CutsTried, cannot_cut};

/// A change must close this much of the [`shortfall`] to count as progress. Without that, changes
/// that only stir the hashes would pile up.
pub(crate) const MIN_GAIN: f64 = 0.005;

/// The position of a trial among the [`Trials`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct TrialId(usize);

/// A candidate and its runs so far, of which there may be none.
pub(crate) struct Trial {
    pub candidate: Candidate,
    /// The key of its job on the first seed. Candidates with equal keys have the same effect.
    key: Key,
    /// Its result on each seed. If it must survive a failed link, that is its worst with any cut.
    pub runs: BTreeMap<u64, MeasuredRun>,
    /// The [losses](Goal::losses) of those `runs` that have no defect, by seed.
    pub losses: BTreeMap<u64, u64>,
    /// The result of all the `runs`.
    pub result: Option<Evaluation>,
    /// The number of runs that the search had used when it first ran this.
    pub after_runs: u64,
    /// How its first run is made cheaper, if it is.
    screen: Option<Screen>,
    /// The seed of that one of the `runs` which is only an estimate.
    pub estimated_seed: Option<u64>,
    /// The key of the job without cuts behind each of the `runs`.
    keys: BTreeMap<u64, Key>,
    /// The seeds on which its runs look for weak points, although they need not survive a failed link.
    surveyed_seeds: BTreeSet<u64>,
    /// If it must survive a failed link, the cuts that each of the `runs` has had.
    cuts: BTreeMap<u64, CutsTried>,
    /// Each seed and cut that it has been run with.
    pub(super) tried_cuts: Vec<(u64, Cut)>,
    /// The first seed and cut with which it failed.
    failing_cut: Option<(u64, Cut)>,
    /// The [`shortfall`] that cuts are expected to add to a run that has had none.
    expected_harm: f64,
    /// Whether its load could not be drawn on some seed, which rules it out.
    is_unsound: bool,
}

/// Every candidate of a search. All runs go through here, so that none exceeds the budget.
pub(crate) struct Trials {
    pub planner: Planner,
    pub catalogues: Vec<Catalogue>,
    /// For a scheme and the overrides of some hardware, the catalogue on that hardware.
    on_hardware: HashMap<(usize, Overrides), Arc<Catalogue>>,
    pub goal: Goal,
    /// Whether a run passes only if it also passes with each of its cuts.
    pub survives_cuts: bool,
    pub budget: u64,
    /// The seed that the user gave, or else the scenario's.
    pub first_seed: u64,
    /// The seeds on which candidates are compared. A new candidate is run on the first of them, and
    /// on the others only if it passes there, or is the best when the search gives up.
    pub search_seeds: Vec<u64>,
    trials: Vec<Trial>,
    /// For each scheme and list of overrides that was proposed, its trial or why it was refused.
    proposed: HashMap<(usize, Overrides), Result<TrialId, String>>,
    /// The result of every distinct job, each of which has cost one run.
    results: HashMap<Key, MeasuredRun>,
    /// The seeds on which some trial has passed its first cuts, and failed with a later one.
    seeds_with_all_cuts: BTreeSet<u64>,
    /// The trials that only their further cuts have refuted. Later ones must pass those cuts too.
    refuted_by_further_cuts: Vec<TrialId>,
    /// The required percentiles that some cut has moved by a whole timeout.
    percentiles_that_wait: BTreeSet<MetricKey>,
}

impl Trial {
    /// Whether it has been run, and has passed on every seed so far.
    pub fn passes(&self) -> bool {
        !self.is_unsound && self.result.as_ref().is_some_and(|result| result.passes)
    }

    /// Whether the search has yet to try running it.
    pub fn is_waiting(&self) -> bool {
        !self.is_unsound && self.result.is_none()
    }

    /// Its runs on these `seeds`, unless one is missing.
    pub fn runs_on(&self, seeds: impl IntoIterator<Item = u64>) -> Option<Vec<&MeasuredRun>> {
        seeds.into_iter().map(|seed| self.runs.get(&seed)).collect()
    }

    /// The most messages that any of its runs left undelivered.
    pub fn most_undelivered(&self) -> u64 {
        let counts = self.runs.values().filter_map(|run| run.metrics.get(Metric::Undelivered));
        counts.fold(0.0, f64::max) as u64
    }

    /// The hardware that its results need. That includes the lossless watchdog if it acted.
    pub fn hardware(&self) -> Hardware {
        let actions = self.runs.values().map(|run| WatchdogActions::of(&run.summary));
        WatchdogActions::sum(actions).added_to(self.candidate.hardware.clone())
    }

    /// How much trouble it is, with the [hardware](Self::hardware) that its results need.
    pub fn expense(&self) -> Expense {
        self.candidate.expense().on(&self.hardware())
    }

    /// See [`shortfall`]. It is infinite before the first run.
    pub fn shortfall(&self) -> f64 {
        let of = |result: &Evaluation| self.shortfall_of(result);
        self.result.as_ref().map_or(f64::INFINITY, of)
    }

    /// The [`shortfall`] of its `result` on some seeds, with the harm of any cuts that a failure has spared it.
    fn shortfall_of(&self, result: &Evaluation) -> f64 {
        let lacks_cuts = result.seeds.iter().any(|it| self.cuts.get(it) == Some(&CutsTried::None));
        shortfall(result) + if lacks_cuts && !result.passes { self.expected_harm } else { 0.0 }
    }

    /// Whether its run on this `seed` is more than an estimate.
    pub fn has_full_run(&self, seed: u64) -> bool {
        self.runs.contains_key(&seed) && self.estimated_seed != Some(seed)
    }

    /// Whether `until` stopped one of its runs, which then neither passes nor fails.
    pub fn was_stopped_by_until(&self) -> bool {
        self.runs.values().any(MeasuredRun::was_stopped_by_until)
    }
}

impl Trials {
    pub fn new(
        planner: Planner,
        catalogues: Vec<Catalogue>,
        goal: Goal,
        budget: u64,
        search_seeds: Vec<u64>,
    ) -> Self {
        let (on_hardware, trials, proposed, results) = Default::default();
        let first_seed = search_seeds[0];
        Self {
            planner,
            catalogues,
            on_hardware,
            goal,
            survives_cuts: false,
            budget,
            first_seed,
            search_seeds,
            trials,
            proposed,
            results,
            seeds_with_all_cuts: BTreeSet::new(),
            refuted_by_further_cuts: Vec::new(),
            percentiles_that_wait: BTreeSet::new(),
        }
    }

    /// Returns the trial of this `scheme` with these `changes`, or why they cannot be run together.
    /// It is made if it is new, but it is not run. ECN thresholds that are too deep for its hardware
    /// are lowered.
    pub fn prepare(&mut self, scheme: usize, changes: Vec<Change>) -> Result<TrialId, String> {
        let name = (scheme, self.catalogues[scheme].overrides(&changes));
        if let Some(known) = self.proposed.get(&name) {
            return known.clone();
        }
        let mut prepared = self.add(scheme, changes.clone()).map_err(|error| match error {
            Error::Point(_, error) | Error::Scenario(error) => error.problem().to_owned(),
            other => other.to_string(),
        });
        if prepared.is_err()
            && let Some(lowered) = self.catalogues[scheme].with_reachable_ecn(&changes)
        {
            prepared = self.prepare(scheme, lowered).or(prepared);
        }
        self.proposed.insert(name, prepared.clone());
        prepared
    }

    /// Makes the trial of a `scheme` as the scenario has it.
    pub fn prepare_baseline(&mut self, scheme: usize) -> Result<TrialId, Error> {
        let id = self.add(scheme, Vec::new())?;
        self.proposed.insert((scheme, self.catalogues[scheme].overrides(&[])), Ok(id));
        Ok(id)
    }

    fn add(&mut self, scheme: usize, changes: Vec<Change>) -> Result<TrialId, Error> {
        let candidate = Candidate::new(&self.planner, (scheme, &self.catalogues[scheme]), changes)?;
        let key = self.job_of(&candidate, 1).key();
        let (runs, losses, keys) = Default::default();
        let trial = Trial {
            candidate,
            key,
            runs,
            losses,
            result: None,
            after_runs: 0,
            screen: None,
            estimated_seed: None,
            keys,
            surveyed_seeds: BTreeSet::new(),
            cuts: BTreeMap::new(),
            tried_cuts: Vec::new(),
            failing_cut: None,
            expected_harm: 0.0,
            is_unsound: false,
        };
        self.trials.push(trial);
        Ok(TrialId(self.trials.len() - 1))
    }

    /// The changes that suit the scheme and the hardware of the trial `id`.
    pub fn catalogue_of(&mut self, id: TrialId) -> Arc<Catalogue> {
        let (scheme, hardware) = (self[id].candidate.scheme, self[id].candidate.purchase());
        let general = &self.catalogues[scheme];
        // Some hardware can be built only together with a setting.
        let build = || {
            let own = (!hardware.is_empty()).then(|| general.on_hardware(&hardware).ok());
            Arc::new(own.flatten().unwrap_or_else(|| general.clone()))
        };
        self.on_hardware.entry((scheme, general.overrides(&hardware))).or_insert_with(build).clone()
    }

    /// Whether this `scheme` has been run with these very `changes`. It prepares no trial.
    pub fn has_tried(&self, scheme: usize, changes: &[Change]) -> bool {
        let known = self.proposed.get(&(scheme, self.catalogues[scheme].overrides(changes)));
        matches!(known, Some(&Ok(id)) if !self[id].is_waiting())
    }

    /// Whether neither this trial nor another with the same effect has been run.
    pub fn is_untried(&self, id: TrialId) -> bool {
        self.trials.iter().all(|other| other.key != self[id].key || other.is_waiting())
    }

    /// The trials that have been run, in the order in which they were made.
    pub fn tried(&self) -> impl Iterator<Item = (TrialId, &Trial)> {
        let all = self.trials.iter().enumerate().map(|(index, trial)| (TrialId(index), trial));
        all.filter(|(_, trial)| trial.result.is_some() && !trial.is_unsound)
    }

    /// The trials that have been run, from the closest to passing to the furthest.
    ///
    /// A trial that has not met the first of the search's seeds may only have been lucky, so it
    /// comes after those that have.
    pub fn closest_first(&self) -> Vec<TrialId> {
        let rank = |&id: &TrialId| {
            let trial = &self[id];
            let for_changes = MIN_GAIN * trial.candidate.changes.len() as f64;
            (!trial.runs.contains_key(&self.lead_seed()), trial.shortfall() + for_changes)
        };
        let mut ids = Vec::from_iter(self.tried().map(|(id, _)| id));
        ids.sort_by(|a, b| rank(a).partial_cmp(&rank(b)).expect("no shortfall is NaN"));
        ids
    }

    /// The trial to report if none is confirmed. Those that have been run on all the search's seeds
    /// come first, because any other may only have been spared a hard one.
    pub fn best(&self) -> Option<TrialId> {
        self.best_of(|id| self.missing_seeds(id).is_empty()).or_else(|| self.best_of(|_| true))
    }

    /// The search's seeds on which the trial `id` has had no full run, or only some of its cuts.
    pub fn missing_seeds(&self, id: TrialId) -> Vec<u64> {
        let is_missing = |&seed: &u64| !self[id].has_full_run(seed) || self.lacks_cuts(id, seed);
        self.search_seeds.iter().copied().filter(is_missing).collect()
    }

    /// Of the trials that `counts` accepts, the one with the best [score](Goal::score), and of equal ones
    /// the fewest changes. One that has not met the first of the search's seeds comes last, and
    /// one with an estimate is left out.
    pub fn best_of(&self, counts: impl Fn(TrialId) -> bool) -> Option<TrialId> {
        let scored = self
            .tried()
            .filter(|&(id, it)| counts(id) && it.estimated_seed.is_none())
            .map(|(id, trial)| {
                let score = self.goal.score(&Vec::from_iter(trial.runs.values()));
                let is_lucky = !trial.runs.contains_key(&self.lead_seed());
                let fails_uncut = trial.cuts.values().any(|&it| it == CutsTried::None);
                ((is_lucky, fails_uncut, score, trial.candidate.changes.len()), id)
            });
        scored.min_by(|a, b| a.0.partial_cmp(&b.0).expect("no score is NaN")).map(|(_, id)| id)
    }

    /// Those of the `ids` that have been run on all the search's seeds, from the best
    /// [score](Goal::score) on them to the worst. A tie keeps their order.
    pub fn best_on_average(&self, ids: impl Iterator<Item = TrialId>) -> Vec<TrialId> {
        let runs = |id: TrialId| self[id].runs_on(self.search_seeds.iter().copied());
        let mut scored =
            Vec::from_iter(ids.filter_map(|id| Some((self.goal.score(&runs(id)?), id))));
        scored.sort_by(|a, b| a.0.partial_cmp(&b.0).expect("no score is NaN"));
        scored.into_iter().map(|(_, id)| id).collect()
    }

    /// What is odd about the placements of these trials on the seeds before `end`, beyond the warnings about the
    /// scenario as it is. The first trial has the placement of that, and is looked at too.
    pub fn warnings(&self, ids: impl IntoIterator<Item = TrialId>, end: u64) -> Vec<String> {
        let Some(first) = self.trials.first() else { return Vec::new() };
        let (original, mut all) = (&first.candidate.scenario, Vec::new());
        for id in std::iter::once(TrialId(0)).chain(ids) {
            let scenario = &self[id].candidate.scenario;
            let mut own = scenario.warnings_of_seeds_beyond(original, self.first_seed..end);
            own.retain(|it| !all.contains(it));
            all.extend(own);
        }
        all
    }

    /// Names the loads that these trials leave in a scale-up domain on any of the seeds before `end`.
    pub fn note_on_domains(
        &self,
        ids: impl IntoIterator<Item = TrialId>,
        end: u64,
    ) -> Option<String> {
        let tags = |id: TrialId| self[id].candidate.scenario.loads_in_domains(self.first_seed..end);
        note_on_domains(&ids.into_iter().flat_map(tags).collect())
    }

    /// The seed that a new candidate is run on first.
    pub fn lead_seed(&self) -> u64 {
        self.search_seeds[0]
    }

    /// The [`shortfall`] of a trial on one `seed`, if it has been run on that.
    pub fn shortfall_on(&self, id: TrialId, seed: u64) -> Option<f64> {
        self[id]
            .runs
            .contains_key(&seed)
            .then(|| self[id].shortfall_of(&self.evaluate(id, &[seed])))
    }

    /// Judges the trial `id` on these `seeds`, on all of which it has been run.
    ///
    /// Faults can make messages fail, but giving up improves many a figure. So they excuse only the losses
    /// that no other trial has avoided, on the seeds that both have been run on.
    pub fn evaluate(&self, id: TrialId, seeds: &[u64]) -> Evaluation {
        let runs = Vec::from_iter(seeds.iter().map(|seed| &self[id].runs[seed]));
        self.evaluate_against(&runs, &self.trials, "another configuration")
    }

    /// Judges the `runs` of one configuration, each on another seed. It is a defect if they lost more
    /// than one of the `rivals` did on the seeds that both have. The defect calls them `others`.
    pub fn evaluate_against<'a>(
        &self,
        runs: &[&'a MeasuredRun],
        rivals: impl IntoIterator<Item = &'a Trial>,
        others: &str,
    ) -> Evaluation {
        let mut result = self.goal.evaluate(runs.iter().copied());
        let losses = runs.iter().filter_map(|run| Some((run.summary.seed, self.losses(run)?)));
        let losses = Vec::from_iter(losses);
        let loses_less = |rival: &Trial| {
            let of_both =
                losses.iter().filter_map(|(seed, it)| Some((it, rival.losses.get(seed)?)));
            let (ours, theirs): (Vec<u64>, Vec<u64>) = of_both.unzip();
            theirs.iter().sum::<u64>() < ours.iter().sum()
        };
        if rivals.into_iter().any(loses_less) {
            result.defects.push(format!("loses more {LOSSES} than {others}"));
            result.passes = false;
        }
        result
    }

    /// The [losses](Goal::losses) of a `run`, unless it has a defect, which makes them incomparable.
    fn losses(&self, run: &MeasuredRun) -> Option<u64> {
        self.goal.evaluate([run]).defects.is_empty().then(|| self.goal.losses(run))
    }

    /// The runs that have been spent.
    pub fn used(&self) -> u64 {
        self.results.len() as u64
    }

    /// How often the budget still allows a trial to be run on a seed. Each time may take several runs.
    pub fn remaining(&self) -> u64 {
        let runs = self.remaining_runs().saturating_sub(self.further_cuts());
        runs / if self.survives_cuts { 1 + MAX_CUTS } else { 1 }
    }

    /// The runs that the budget still allows.
    pub fn remaining_runs(&self) -> u64 {
        self.budget - self.used()
    }

    /// Whether this `job` would cost no run.
    pub fn has_done(&self, job: &Job) -> bool {
        self.results.contains_key(&job.key())
    }

    /// The run of the trial `id` on a `seed` that it has had, without any cut.
    pub fn uncut_run(&self, id: TrialId, seed: u64) -> &MeasuredRun {
        &self.results[&self[id].keys[&seed]]
    }

    pub fn job(&self, id: TrialId, seed: u64) -> Job {
        self.job_of(&self[id].candidate, seed)
    }

    /// Has the runs of the trial `id` on these `seeds` find their weak points.
    pub fn survey(&mut self, id: TrialId, seeds: impl IntoIterator<Item = u64>) {
        self.trials[id.0].surveyed_seeds.extend(seeds);
    }

    /// Whether the run of the trial `id` on this `seed` finds its weak points.
    pub fn is_surveyed(&self, id: TrialId, seed: u64) -> bool {
        self.survives_cuts || self[id].surveyed_seeds.contains(&seed)
    }

    /// The job of a whole run. Candidates that miss are compared by their figures, and a run that stops at its
    /// miss has none. So only a [`Screen`] sets `stop_at_miss`, whatever the user's scenario says.
    fn job_of(&self, candidate: &Candidate, seed: u64) -> Job {
        let job =
            self.planner.jobs(&candidate.scenario, candidate.label(), seed..seed + 1).remove(0);
        if !candidate.scenario.stops_at_miss() {
            return job;
        }
        edited(job, |scenario| _ = scenario.remove("stop_at_miss"))
            .expect("no setting needs `stop_at_miss`")
    }

    /// Lets the first run of each of these trials be an estimate, where that is cheaper.
    pub fn screen(&mut self, ids: &[TrialId]) {
        for &id in ids {
            self.trials[id.0].screen = Screen::of(&self[id].candidate, &self.goal);
        }
    }

    /// Runs each trial on its seed, as one batch. The caller has checked that the budget allows it.
    pub fn run(
        &mut self,
        search_runs: &mut SearchRuns<'_>,
        requests: impl IntoIterator<Item = (TrialId, u64)>,
    ) -> Result<(), Error> {
        // Hosts are drawn from the seed, so a placement may fit on one seed and not on another.
        let requests = Vec::from_iter(requests);
        let fits = |&(id, seed): &(TrialId, u64)| self[id].candidate.fabric(seed).map(drop);
        let fits: Vec<_> = requests.par_iter().map(fits).collect();
        let mut sound = Vec::new();
        for ((id, seed), fits) in requests.into_iter().zip(fits) {
            match fits {
                Ok(()) => sound.push((id, seed)),
                Err(error) if self[id].candidate.changes.is_empty() => return Err(error),
                Err(_) => self.trials[id.0].is_unsound = true,
            }
        }
        // Runs begin in order, so the longest go first.
        sound.sort_by(|a, b| self[b.0].candidate.work.total_cmp(&self[a.0].candidate.work));
        let after_runs = self.used();
        let mut results = self.run_uncut(search_runs, &sound)?;
        if self.survives_cuts {
            self.cut_links(search_runs, &sound, &mut results)?;
        }
        self.note_results(sound.into_iter().zip(results).collect(), after_runs);
        Ok(())
    }

    /// Gives trials their `results` on some seeds, and judges them again.
    fn note_results(&mut self, results: Vec<((TrialId, u64), MeasuredRun)>, after_runs: u64) {
        let changed = BTreeSet::from_iter(results.iter().map(|&((id, _), _)| id));
        for ((id, seed), run) in results {
            let losses = self.losses(&run).filter(|_| self[id].estimated_seed != Some(seed));
            let trial = &mut self.trials[id.0];
            if trial.runs.is_empty() {
                trial.after_runs = after_runs;
            }
            trial.losses.extend(losses.map(|lost| (seed, lost)));
            trial.runs.insert(seed, run);
        }
        for id in (0..self.trials.len()).map(TrialId) {
            // A new run can correct another trial's estimate, or show that its losses were avoidable.
            let is_corrected = self.correct_estimate(id);
            let has_lost = self[id].losses.values().any(|&it| it > 0);
            if is_corrected || has_lost || changed.contains(&id) {
                let seeds = Vec::from_iter(self[id].runs.keys().copied());
                self.trials[id.0].result = Some(self.evaluate(id, &seeds));
            }
        }
        if self.survives_cuts {
            self.expect_harm_of_cuts();
        }
    }

    /// If the trial `id` has a fluid estimate, [corrects](corrected) it by the sampled run on that seed
    /// whose scheme and changes are most like its own. Returns whether it has one.
    fn correct_estimate(&mut self, id: TrialId) -> bool {
        let Trial { candidate, estimated_seed, .. } = &self[id];
        let Some(seed) = estimated_seed.filter(|_| candidate.has_fluid_estimates) else {
            return false;
        };
        let distance = |other: &&Trial| {
            let (ours, theirs) = (&candidate.changes, &other.candidate.changes);
            let shared = ours.iter().filter(|it| theirs.contains(it)).count();
            (other.candidate.scheme != candidate.scheme, ours.len() + theirs.len() - 2 * shared)
        };
        let similar = self.trials.iter().filter(|it| it.has_full_run(seed)).min_by_key(distance);
        let run = corrected(self.uncut_run(id, seed), similar.map(|it| &it.runs[&seed]));
        let run = self.with_lost_tails(id, &run).unwrap_or(run);
        self.trials[id.0].runs.insert(seed, run);
        true
    }

    /// Does the job of each of the `requests`, or that of its screen, and notes which results are estimates.
    /// A request that has had a full run gets that again.
    fn run_uncut(
        &mut self,
        search_runs: &mut SearchRuns<'_>,
        requests: &[(TrialId, u64)],
    ) -> Result<Vec<MeasuredRun>, Error> {
        let (mut screens, mut jobs) = (HashMap::new(), Vec::new());
        for &(id, seed) in requests {
            if self[id].has_full_run(seed) {
                continue;
            }
            let mut job = self.job(id, seed);
            if self.is_surveyed(id, seed) {
                job = Cut::surveying(job).map_err(cannot_cut)?;
            }
            if let Some(screen) = self.trials[id.0].screen.take()
                && let Ok(screened) = screen.job(job.clone())
            {
                screens.insert((id, seed), screen);
                job = screened;
            }
            self.trials[id.0].keys.insert(seed, job.key());
            jobs.push((self[id].candidate.overrides.clone(), job));
        }
        self.run_jobs(search_runs, jobs)?;
        let result = |&(id, seed): &(TrialId, u64)| {
            let run = self.uncut_run(id, seed).clone();
            let estimate = screens.get(&(id, seed)).and_then(|it| it.estimate(&run));
            let estimated_seed = &mut self.trials[id.0].estimated_seed;
            estimated_seed.take_if(|it| *it == seed);
            if estimate.is_some() {
                *estimated_seed = Some(seed);
            }
            estimate.unwrap_or(run)
        };
        Ok(requests.iter().map(result).collect())
    }

    /// Runs `jobs` as one batch, and returns their results in order. Each comes with what sets it
    /// apart, for the table of all runs. A job that the search has done before costs nothing.
    pub fn run_jobs(
        &mut self,
        search_runs: &mut SearchRuns<'_>,
        jobs: Vec<(Overrides, Job)>,
    ) -> Result<Vec<MeasuredRun>, Error> {
        let keys = Vec::from_iter(jobs.iter().map(|(_, job)| job.key()));
        let (mut new_keys, mut groups) = (Vec::new(), Vec::new());
        for (key, (changes, job)) in keys.iter().zip(jobs) {
            if !self.results.contains_key(key) && !new_keys.contains(key) {
                new_keys.push(*key);
                groups.push(JobGroup { changes, jobs: vec![job] });
            }
        }
        assert!(groups.len() as u64 <= self.remaining_runs(), "a batch exceeds the budget");
        let results = search_runs.run(&groups)?.into_iter().flatten();
        self.results.extend(new_keys.into_iter().zip(results));
        Ok(keys.iter().map(|key| self.results[key].clone()).collect())
    }
}

impl Index<TrialId> for Trials {
    type Output = Trial;

    fn index(&self, id: TrialId) -> &Trial {
        &self.trials[id.0]
    }
}
