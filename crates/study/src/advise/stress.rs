//! Runs an answer under worse conditions than the scenario's: with failed links, and with more load. If
//! it has settings that an export leaves out, it is also run without those.
//!
//! All tests take seeds on which the answer has passed, so whatever fails is due to the condition.

use fabric_config::export::{Fate, accounts};
use fabric_model::settings::Settings;
use fabric_verdict::advice::{Stress, StressTest};
use itertools::Itertools;
use toml::{Table, Value};

use super::cuts::{Cut, FIRST_CUTS, MAX_CUTS};
use super::scenario_file::edited;
use super::trials::{TrialId, Trials};
use crate::changes::KeyClass;
use crate::{Error, Job, MeasuredRun, SearchRuns};

/// One run for each of the two tests that every answer has.
pub(super) const MIN_RUNS: u64 = 2;

/// A test has one seed for each this many seeds of the confirmation, so long runs get only one.
pub(super) const CONFIRMED_PER_SEED: usize = 6;

const LOAD_FACTOR: f64 = 1.2;

/// A test that has not been run yet.
struct Plan {
    kind: Stress,
    condition: String,
    /// Its jobs, or why the test cannot be run. Of several on one seed, the worst result counts.
    jobs: Result<Vec<Job>, String>,
    /// If it looks for the worst cut, that of each job, in words and as a fault.
    cuts: Vec<(String, String)>,
}

/// Runs the tests on the trial `id`, which was confirmed on these `seeds`.
pub(super) fn run(
    trials: &mut Trials,
    search_runs: &mut SearchRuns<'_>,
    id: TrialId,
    seeds: &[u64],
) -> Result<Vec<StressTest>, Error> {
    let omitted = omitted_keys(trials, id, seeds[0])?;
    let affordable = trials.remaining_runs() / (1 + MAX_CUTS + u64::from(!omitted.is_empty()));
    let count = (seeds.len() / CONFIRMED_PER_SEED).min(affordable as usize).max(1);
    let surveyed_first = seeds.iter().copied().sorted_by_key(|&it| !trials.is_surveyed(id, it));
    let few = &Vec::from_iter(surveyed_first.take(count))[..];
    // An answer that had to survive the cuts has been run with them on all its seeds.
    let cut_seeds = if trials.survives_cuts { seeds } else { few };
    let mut plans = vec![failed_link(trials, id, cut_seeds)?, more_load(trials, id, few)];
    if !omitted.is_empty() {
        plans.push(as_exported(trials, id, few, &omitted));
    }
    // If runs are long, the less likely cuts are tried only on an answer that survives the first.
    let is_staged = trials[id].candidate.is_long() && !trials.survives_cuts;
    plans.extend(worst_cut(
        trials,
        id,
        cut_seeds,
        if is_staged { FIRST_CUTS } else { usize::MAX },
    )?);
    search_runs.announce("trying the answer with failed links and with more load".to_owned());
    let mut tests = run_plans(trials, search_runs, id, plans)?;
    let has_survived = |test: &&mut StressTest| {
        test.kind == Stress::WorstCut && test.result.as_ref().is_some_and(|it| it.passes)
    };
    if let Some(test) = tests.last_mut().filter(has_survived).filter(|_| is_staged) {
        let plans = Vec::from_iter(worst_cut(trials, id, cut_seeds, usize::MAX)?);
        search_runs.announce("cutting links at the answer's other weak points".to_owned());
        if let Some(of_all) =
            run_plans(trials, search_runs, id, plans)?.pop_if(|it| it.result.is_some())
        {
            *test = of_all;
        }
    }
    Ok(tests)
}

/// Does those of the `plans` that the budget allows, all in one batch.
fn run_plans(
    trials: &mut Trials,
    search_runs: &mut SearchRuns<'_>,
    id: TrialId,
    mut plans: Vec<Plan>,
) -> Result<Vec<StressTest>, Error> {
    let (mut jobs, mut room) = (Vec::new(), trials.remaining_runs());
    for plan in &mut plans {
        let Ok(own) = &plan.jobs else { continue };
        let new = own.iter().filter(|job| !trials.has_done(job)).count() as u64;
        if new > room {
            plan.jobs = Err("the budget was spent".to_owned());
            continue;
        }
        room -= new;
        let overrides = trials[id].candidate.overrides_and("stress", plan.condition.clone());
        jobs.extend(own.iter().map(|job| (overrides.clone(), job.clone())));
    }
    let results = trials.run_jobs(search_runs, jobs)?;
    let mut results = &results[..];
    Ok(plans.into_iter().map(|plan| plan.judge(trials, &mut results)).collect())
}

impl Plan {
    fn new(kind: Stress, condition: String, jobs: Result<Vec<Job>, String>) -> Self {
        Self { kind, condition, jobs, cuts: Vec::new() }
    }

    /// Judges the answer by the results of this test's jobs, which it takes from the front of `results`.
    fn judge(self, trials: &Trials, results: &mut &[MeasuredRun]) -> StressTest {
        let Self { kind, condition, jobs, cuts } = self;
        let mut test = StressTest { kind, condition, fault: None, result: None, skipped: None };
        let own = match jobs {
            Ok(jobs) => results.split_off(..jobs.len()).expect("every job has a result"),
            Err(reason) => return StressTest { skipped: Some(reason), ..test },
        };
        let mut worst_first =
            Vec::from_iter(own.iter().map(|run| trials.goal.score(&[run])).enumerate());
        worst_first.sort_by(|a, b| b.1.partial_cmp(&a.1).expect("no score is NaN"));
        if let Some((words, fault)) = cuts.get(worst_first[0].0) {
            test.condition += &format!(" ({words})");
            test.fault = Some(fault.clone());
        }
        let runs = worst_first.iter().map(|&(position, _)| &own[position]);
        let runs = Vec::from_iter(runs.unique_by(|run| run.summary.seed));
        StressTest { result: Some(trials.goal.evaluate(runs)), ..test }
    }
}

/// On each seed, this takes away the link between switches that the answer used most on that seed.
fn failed_link(trials: &Trials, id: TrialId, seeds: &[u64]) -> Result<Plan, Error> {
    let (kind, fabric) = (Stress::FailedLink, &trials[id].candidate.fabric(seeds[0])?);
    let cut = |&seed: &u64| Some((seed, Cut::from_start(trials.uncut_run(id, seed), fabric)?));
    let cuts = Vec::from_iter(seeds.iter().filter_map(cut));
    let mut condition = "its busiest link between switches down from the start".to_owned();
    match &cuts[..] {
        [] => {
            let jobs = Err("no traffic crosses a link between two switches".to_owned());
            return Ok(Plan::new(kind, "a failed link".to_owned(), jobs));
        }
        [(_, only)] => condition += &format!(" ({})", only.ends_in_words(fabric)),
        _ => {}
    }
    let jobs = cuts.iter().map(|&(seed, cut)| cut.added_to(trials.job(id, seed), fabric));
    Ok(Plan::new(kind, condition, jobs.collect()))
}

/// This cuts a link at each of the first `count` weak points of the answer's runs on these `seeds`.
/// If the answer had to survive cuts, these are all that it has had on them.
fn worst_cut(
    trials: &Trials,
    id: TrialId,
    seeds: &[u64],
    count: usize,
) -> Result<Option<Plan>, Error> {
    let fabric = &trials[id].candidate.fabric(trials.first_seed)?;
    let of_seed = |&seed: &u64| {
        let cuts = Cut::during(trials.uncut_run(id, seed), fabric);
        cuts.into_iter().take(count).map(move |cut| (seed, cut))
    };
    let is_wanted = |(seed, cut): &(u64, Cut)| seeds.contains(seed) && !cut.is_known;
    let cuts: Vec<_> = match trials.survives_cuts {
        true => trials[id].tried_cuts.iter().copied().filter(is_wanted).collect(),
        false => seeds.iter().flat_map(of_seed).collect(),
    };
    let condition = match cuts.len() {
        0 => return Ok(None),
        1 => "a link that fails during the run".to_owned(),
        count => format!("the worst of {count} single link failures during the run"),
    };
    let jobs = cuts.iter().map(|&(seed, cut)| cut.added_to(trials.job(id, seed), fabric)).collect();
    let cuts =
        cuts.iter().map(|(_, cut)| (cut.in_words(fabric), cut.as_fault().to_string())).collect();
    Ok(Some(Plan { kind: Stress::WorstCut, condition, jobs, cuts }))
}

fn more_load(trials: &Trials, id: TrialId, seeds: &[u64]) -> Plan {
    let job = |&seed: &u64| {
        edited(trials.job(id, seed), |scenario| {
            let scale = scenario.get("load_scale").and_then(Value::as_float).unwrap_or(1.0);
            scenario.insert("load_scale".into(), (scale * LOAD_FACTOR).into());
        })
    };
    let condition = format!("{:.0}% more load", 100.0 * (LOAD_FACTOR - 1.0));
    Plan::new(Stress::MoreLoad, condition, seeds.iter().map(job).collect())
}

/// Returns the choices of the trial `id` that no export can write, each with the default that hardware
/// then has. Assumptions, such as the watchdog, stay as the scenario has them.
fn omitted_keys(trials: &Trials, id: TrialId, seed: u64) -> Result<Vec<(String, Value)>, Error> {
    let candidate = &trials[id].candidate;
    let experiment = candidate.scenario.build(candidate.label(), seed)?;
    let [own, defaults] = [&experiment.fabric.settings, &Settings::default()]
        .map(|it| serde_json::to_value(it).expect("settings are plain data"));
    let with_default = |key: String| {
        let pointer = format!("/{}", key.replace('.', "/"));
        let default = defaults.pointer(&pointer).filter(|&it| Some(it) != own.pointer(&pointer))?;
        Some((key, Value::try_from(default).unwrap_or_else(|_| "none".into())))
    };
    let omitted = accounts(&experiment, candidate.label()).into_iter().filter(|it| {
        it.fate == Fate::Written(&[]) && matches!(KeyClass::of(&it.key), Some(KeyClass::Choice(_)))
    });
    Ok(omitted.filter_map(|it| with_default(it.key)).collect())
}

fn as_exported(trials: &Trials, id: TrialId, seeds: &[u64], omitted: &[(String, Value)]) -> Plan {
    let set = |scenario: &mut Table, (key, default): &(String, Value)| {
        let mut names = key.split('.');
        let table = scenario.get_mut(names.next()?)?;
        *names.try_fold(table, |value, name| value.get_mut(name))? = default.clone();
        Some(())
    };
    let job = |&seed: &u64| {
        edited(trials.job(id, seed), |scenario| omitted.iter().for_each(|it| _ = set(scenario, it)))
    };
    let condition = format!("{} unset", omitted.iter().map(|(key, _)| key).join(" and "));
    Plan::new(Stress::AsExported, condition, seeds.iter().map(job).collect())
}
