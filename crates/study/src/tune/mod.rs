//! Tuning: the same budget of runs for each scheme, and a check of each winner on fresh seeds.
//! `docs/tuning.md` describes it.
//!
//! This is the search of [`advise`](crate::advise), confined to the numeric axes and with an answer for
//! each scheme.

mod gain;
mod nvidia;
mod output;
mod rounds;
mod scenario;

use std::ops::Range;

use fabric_measure::MetricKey;
use fabric_records::EcnThresholds;
use fabric_scenario::Scenario;
use fabric_verdict::Verdict;
use serde::Serialize;

pub use crate::changes::{Change, Space, for_label};
pub use gain::{Confirmation, Gain};

use crate::advise::{Confirmer, Driver, Goal, TrialId, Trials};
use crate::changes::Catalogue;
use crate::{Axis, Error, Overrides, Planner, SearchRuns, Seeds};
use rounds::EqualRounds;

/// What to search for, and how hard.
#[derive(Debug, Clone)]
pub struct Tuning {
    /// The most runs in each scheme's search.
    pub budget: u64,
    /// How many of the seeds after the searched ones confirm the winner. At least 2.
    pub fresh_seeds: u64,
    /// By default, the scenario's requirements.
    pub objective: Option<MetricKey>,
    /// Keys to search besides each scheme's own, or other values for those.
    pub axes: Vec<Axis>,
}

impl Default for Tuning {
    fn default() -> Self {
        Self { budget: 96, fresh_seeds: 8, objective: None, axes: Vec::new() }
    }
}

/// A tuning whose inputs have been checked.
pub struct Tuner {
    driver: Driver,
    seeds: Range<u64>,
    fresh_seeds: u64,
}

/// What a tuning found.
#[derive(Debug, Serialize)]
pub struct Tuned {
    /// The seeds that were searched.
    pub seeds: Range<u64>,
    /// The seeds that confirmed the winners.
    pub fresh_seeds: Range<u64>,
    /// In the scenario's order.
    pub schemes: Vec<TunedScheme>,
    /// Tuned against tuned, on the fresh seeds.
    pub verdict: Verdict,
    /// What is odd about the placements on the seeds that were used, beyond the scenario's own warnings.
    #[serde(skip)]
    pub warnings: Vec<String>,
    /// The verdict's note on the loads that stayed in a scale-up domain, if any did.
    #[serde(skip)]
    note_on_domains: Option<String>,
    /// For each scheme, the scenario with what is kept.
    #[serde(skip)]
    scenarios: Vec<Scenario>,
}

/// What a tuning found for one scheme.
#[derive(Debug, Serialize)]
pub struct TunedScheme {
    /// Its label.
    pub scheme: String,
    /// How many candidates were run, the defaults included.
    pub candidates: usize,
    /// What to change in its table, `[scheme.<label>]`. If the defaults are kept, only what was pinned,
    /// and a Pmax that the chips have.
    pub changes: Overrides,
    /// For DCQCN, what is kept as a table under NVIDIA's names.
    pub nvidia: Option<String>,
    /// The ECN thresholds that were simulated with what is kept, for each port speed.
    pub ecn: Vec<EcnThresholds>,
    /// How the search's winner did on the fresh seeds.
    #[serde(flatten)]
    pub confirmation: Confirmation,
}

impl Tuning {
    /// Checks everything, given the `scenario` that the `planner` loads unchanged. Each candidate
    /// will be run on the `seeds`.
    pub fn plan(
        &self,
        planner: Planner,
        scenario: &Scenario,
        seeds: Seeds,
    ) -> Result<Tuner, Error> {
        let refuse = |why: &str| Err(Error::Refused(why.into()));
        if self.objective.is_none() && scenario.requirements().is_empty() {
            return refuse("give the scenario [requirements], or an --objective such as read_p99");
        }
        if self.fresh_seeds < 2 {
            return refuse("confirming a winner takes at least 2 fresh seeds");
        }
        if self.budget < 2 * seeds.count {
            return refuse(
                "the budget must pay for the defaults and one more choice, on every seed",
            );
        }
        let owners =
            self.axes.iter().filter_map(|it| it.key.strip_prefix("scheme.")?.split('.').next());
        if let Some(stray) =
            owners.into_iter().find(|owner| !scenario.labels().iter().any(|it| it == owner))
        {
            return refuse(&format!("--vary names `{stray}`, which is not being tuned"));
        }
        let candidates = (self.budget / seeds.count) as usize;
        let seeds = seeds.of(scenario)?;
        Seeds { first: Some(seeds.end), count: self.fresh_seeds }.of(scenario)?;
        let (mut catalogues, mut has_faults) = (Vec::new(), false);
        for label in scenario.labels() {
            let fabric = scenario.build(label, seeds.start)?.fabric;
            has_faults |= !fabric.faults.is_empty();
            Space::check_ranges(&fabric)?;
            let space = Space::of(&fabric, label, &self.axes);
            space.check(&planner, label)?;
            catalogues.push(Catalogue::of_axes(
                &planner,
                label,
                format!("scheme.{label}"),
                space.0,
            )?);
        }
        let requirements = if self.objective.is_some() { &[] } else { scenario.requirements() };
        let goal = Goal {
            requirements: requirements.to_vec(),
            objective: self.objective.clone(),
            allows_undelivered: has_faults,
        };

        let schemes = 0..catalogues.len();
        // The rounds keep to each scheme's budget, and the runs on fresh seeds are not part of it.
        let mut trials = Trials::new(planner, catalogues, goal, u64::MAX, seeds.clone().collect());
        let baseline = |scheme: usize| match trials.catalogues[scheme].pmax_of_chips() {
            Some(change) => trials.prepare(scheme, vec![change]).map_err(Error::Refused),
            None => trials.prepare_baseline(scheme),
        };
        let baselines: Vec<_> = schemes.map(baseline).collect::<Result<_, _>>()?;
        let rounds = Box::new(EqualRounds::new(&trials, &baselines, candidates));
        let driver = Driver::new(trials, baselines, Confirmer::new(seeds.end, None), vec![rounds]);
        Ok(Tuner { driver, seeds, fresh_seeds: self.fresh_seeds })
    }
}

impl Tuner {
    /// Searches, and confirms the winners.
    pub fn run(self, search_runs: &mut SearchRuns<'_>) -> Result<Tuned, Error> {
        let Self { mut driver, seeds, fresh_seeds } = self;
        while driver.survey(search_runs)? {
            check_metrics(&driver.trials)?;
        }
        let Driver { mut trials, baselines, mut confirmer, .. } = driver;
        // The defaults come first among a scheme's trials, so they win a tie.
        let winner = |scheme| trials.best_on_average(trials_of(&trials, scheme))[0];
        let pairs = baselines.into_iter().enumerate().map(|(scheme, id)| [id, winner(scheme)]);
        let pairs = Vec::from_iter(pairs);
        let fresh_seeds =
            confirmer.run_fresh(&mut trials, search_runs, pairs.as_flattened(), fresh_seeds)?;

        let (mut schemes, mut scenarios, mut results) = (Vec::new(), Vec::new(), Vec::new());
        for &[defaults, winner] in &pairs {
            let fresh_runs = |id: TrialId| {
                let label = trials[id].candidate.label();
                let why = || format!("the winner of `{label}` cannot be built on a fresh seed");
                trials[id].runs_on(fresh_seeds.clone()).ok_or_else(|| Error::Runner(why().into()))
            };
            let of_winner = (winner != defaults).then(|| fresh_runs(winner)).transpose()?;
            let confirmation =
                Confirmation::of(&trials.goal, &fresh_runs(defaults)?, of_winner.as_deref());
            let kept = if confirmation.gain == Gain::Lost { defaults } else { winner };
            let (candidate, runs) = (&trials[kept].candidate, fresh_runs(kept)?);
            let fabric = candidate.scenario.build(candidate.label(), seeds.start)?.fabric;
            schemes.push(TunedScheme {
                scheme: candidate.label().to_owned(),
                candidates: trials_of(&trials, candidate.scheme).count(),
                changes: effective_overrides(&trials, kept)?,
                nvidia: nvidia::settings(&fabric),
                ecn: runs[0].summary.ecn.clone(),
                confirmation,
            });
            scenarios.push(trials.catalogues[candidate.scheme].load(&candidate.changes)?);
            results.extend(runs.iter().map(|run| run.result()));
        }
        let mut verdict = Verdict::of(&results, scenarios[0].requirements());
        let note_on_domains = trials.note_on_domains(pairs.concat(), fresh_seeds.end);
        verdict.notes.splice(..0, note_on_domains.clone());
        let warnings = trials.warnings(pairs.iter().map(|&[_, winner]| winner), fresh_seeds.end);
        Ok(Tuned { seeds, fresh_seeds, schemes, verdict, warnings, note_on_domains, scenarios })
    }
}

/// The overrides of the trial `id`, without those that change nothing. A value that is drawn from an axis
/// may be the one that its key has anyway.
fn effective_overrides(trials: &Trials, id: TrialId) -> Result<Overrides, Error> {
    let candidate = &trials[id].candidate;
    let catalogue = &trials.catalogues[candidate.scheme];
    let label = candidate.label();
    let resolved = |overrides: &Overrides| {
        let overrides = for_label(label, overrides);
        let scenario = trials.planner.load(Some(label), &overrides);
        scenario.map(|it| it.resolved(label, 1).toml).map_err(|error| Error::at(&overrides, error))
    };
    let mut overrides = catalogue.overrides(&candidate.changes);
    let wanted = resolved(&overrides)?;
    for position in (0..overrides.len()).rev() {
        let mut fewer = overrides.clone();
        fewer.remove(position);
        if resolved(&fewer).is_ok_and(|it| it == wanted) {
            overrides = fewer;
        }
    }
    Ok(overrides)
}

/// The trials of one `scheme` that have been run.
fn trials_of(trials: &Trials, scheme: usize) -> impl Iterator<Item = TrialId> {
    trials.tried().filter(move |(_, trial)| trial.candidate.scheme == scheme).map(|(id, _)| id)
}

/// Refuses to go on if the goal has a metric that no run has, because no candidate could then win.
fn check_metrics(trials: &Trials) -> Result<(), Error> {
    for key in trials.goal.metrics() {
        let mut runs = trials.tried().flat_map(|(_, trial)| trial.runs.values());
        if runs.all(|run| run.metrics.get(&key).is_none()) {
            return Err(Error::Refused(format!(
                "this scenario's runs have no `{key}` to tune for"
            )));
        }
    }
    Ok(())
}
