//! Runs an answer under worse conditions than the scenario's: with a failed link, and with more load. If
//! it has settings that an export leaves out, it is also run without those.
//!
//! All tests take seeds on which the answer has passed, so whatever fails is due to the condition.

use fabric_config::export::{Fate, accounts};
use fabric_model::ids::NodeId;
use fabric_model::topology::Topology;
use fabric_verdict::advice::{Stress, StressTest};
use toml::{Table, Value};

use super::trials::{TrialId, Trials};
use crate::{BusiestLink, Error, Job, JobFactory, SearchRuns};

/// One run for each of the two tests that every answer has.
pub(super) const MIN_RUNS: u64 = 2;

/// A test has one seed for each this many seeds of the confirmation, so long runs get only one.
const CONFIRMED_PER_SEED: usize = 6;

const LOAD_FACTOR: f64 = 1.2;

/// The settings that hardware simply does without if no format can express them, by table and key.
const UNSET_BY_EXPORT: [(&str, &str); 2] = [("switch", "queue_limit"), ("nic", "ack_priority")];

/// A test that has not been run yet.
struct Plan {
    kind: Stress,
    condition: String,
    /// A job for each seed, or why the test cannot be run.
    jobs: Result<Vec<Job>, String>,
}

/// Runs the tests on the trial `id`, which was confirmed on these `seeds`.
pub(super) fn run(
    trials: &mut Trials,
    search_runs: &mut SearchRuns<'_>,
    id: TrialId,
    seeds: &[u64],
) -> Result<Vec<StressTest>, Error> {
    let omitted = omitted_keys(trials, id, seeds[0])?;
    let affordable = (trials.remaining() / (MIN_RUNS + u64::from(!omitted.is_empty()))) as usize;
    let seeds = &seeds[..(seeds.len() / CONFIRMED_PER_SEED).min(affordable).max(1)];
    let mut plans = vec![failed_link(trials, id, seeds)?, more_load(trials, id, seeds)];
    if !omitted.is_empty() {
        plans.push(as_exported(trials, id, seeds, &omitted));
    }
    let mut jobs = Vec::new();
    for plan in &mut plans {
        match &plan.jobs {
            Ok(own) if (jobs.len() + own.len()) as u64 <= trials.remaining() => {
                let mut overrides = trials[id].candidate.overrides.clone();
                overrides.push(("stress".to_owned(), plan.condition.clone()));
                jobs.extend(own.iter().map(|job| (overrides.clone(), job.clone())));
            }
            Ok(_) => plan.jobs = Err("the budget was spent".to_owned()),
            Err(_) => {}
        }
    }
    search_runs.announce("trying the answer with a failed link and with more load".to_owned());
    let results = trials.run_jobs(search_runs, jobs)?;
    let mut results = results.iter();
    let test = |Plan { kind, condition, jobs }| match jobs {
        Ok(jobs) => {
            // The scenario's own faults excuse only what the answer loses anyway.
            let runs = Vec::from_iter(results.by_ref().take(jobs.len()));
            let result = trials.evaluate_against(&runs, [&trials[id]], "otherwise");
            StressTest { kind, condition, result: Some(result), skipped: None }
        }
        Err(reason) => StressTest { kind, condition, result: None, skipped: Some(reason) },
    };
    Ok(plans.into_iter().map(test).collect())
}

/// On each seed, this cuts the link between switches that the answer used most on that seed.
///
/// The link is down from the start and the routes know it, so this measures life without the link.
/// The moment of a failure loses packets, and then the retransmission timeout would decide everything.
fn failed_link(trials: &Trials, id: TrialId, seeds: &[u64]) -> Result<Plan, Error> {
    let (kind, trial) = (Stress::FailedLink, &trials[id]);
    let fabric = trial.candidate.scenario.build(trial.candidate.label(), seeds[0])?.fabric;
    let links = seeds.iter().filter_map(|&seed| Some((seed, trial.runs[&seed].busiest_link?)));
    let links = Vec::from_iter(links.map(|(seed, link)| (seed, Cable::of(link, &fabric.topology))));
    let condition = match &links[..] {
        [] => {
            let jobs = Err("no traffic crosses a link between two switches".to_owned());
            return Ok(Plan { kind, condition: "a failed link".to_owned(), jobs });
        }
        [(_, Cable { ends, .. })] => {
            let [a, b] = ends.map(|node| fabric.topology.name(node));
            format!("its busiest link between switches down from the start ({a} to {b})")
        }
        _ => "its busiest link between switches down from the start".to_owned(),
    };
    let job = |&(seed, Cable { ends: [a, b], number }): &(u64, Cable)| {
        edited(trials.job(id, seed), |scenario| {
            // The scenario's own faults must take as long to route around as the user says.
            if fabric.faults.is_empty()
                && let Some(Value::Table(routing)) = scenario.get_mut("routing")
            {
                routing.insert("reconvergence".into(), "0ps".into());
            }
            let (a, b) = (a.0, b.0);
            let fault = toml::toml! { kind = "link_down" a = a b = b link = number at = "0ps" };
            let faults = scenario.entry("faults").or_insert_with(|| Value::Array(Vec::new()));
            if let Value::Array(faults) = faults {
                faults.push(fault.into());
            }
        })
    };
    Ok(Plan { kind, condition, jobs: links.iter().map(job).collect() })
}

fn more_load(trials: &Trials, id: TrialId, seeds: &[u64]) -> Plan {
    let job = |&seed: &u64| {
        edited(trials.job(id, seed), |scenario| {
            let scale = scenario.get("load_scale").and_then(Value::as_float).unwrap_or(1.0);
            scenario.insert("load_scale".into(), (scale * LOAD_FACTOR).into());
        })
    };
    let condition = format!("{:.0}% more load", 100.0 * (LOAD_FACTOR - 1.0));
    Plan { kind: Stress::MoreLoad, condition, jobs: seeds.iter().map(job).collect() }
}

/// Returns those of [`UNSET_BY_EXPORT`] that the export of the trial `id` would leave out.
fn omitted_keys(
    trials: &Trials,
    id: TrialId,
    seed: u64,
) -> Result<Vec<(&'static str, &'static str)>, Error> {
    let candidate = &trials[id].candidate;
    let experiment = candidate.scenario.build(candidate.label(), seed)?;
    let accounts = accounts(&experiment, candidate.label());
    let is_omitted = |(table, key): &(&str, &str)| {
        let key = format!("{table}.{key}");
        accounts.iter().any(|it| it.key == key && it.fate == Fate::Written(&[]))
    };
    Ok(UNSET_BY_EXPORT.into_iter().filter(is_omitted).collect())
}

fn as_exported(trials: &Trials, id: TrialId, seeds: &[u64], omitted: &[(&str, &str)]) -> Plan {
    let job = |&seed: &u64| {
        edited(trials.job(id, seed), |scenario| {
            for &(table, key) in omitted {
                if let Some(Value::Table(table)) = scenario.get_mut(table) {
                    table.insert(key.into(), "none".into());
                }
            }
        })
    };
    let keys = Vec::from_iter(omitted.iter().map(|(table, key)| format!("{table}.{key}")));
    let condition = format!("{} unset", keys.join(" and "));
    Plan { kind: Stress::AsExported, condition, jobs: seeds.iter().map(job).collect() }
}

/// One link, as a `[[faults]]` table names it.
#[derive(Clone, Copy)]
struct Cable {
    ends: [NodeId; 2],
    /// Its place among the links between those nodes, from 1.
    number: u32,
}

impl Cable {
    fn of(BusiestLink { node, port, .. }: BusiestLink, topology: &Topology) -> Self {
        let ports = &topology.ports(NodeId(node))[..usize::from(port)];
        let peer = ports[ports.len() - 1].peer;
        let number = ports.iter().filter(|link| link.peer == peer).count() as u32;
        Self { ends: [NodeId(node), peer], number }
    }
}

/// Returns the `job` with its scenario edited and resolved again, or why that is refused.
fn edited(job: Job, edit: impl FnOnce(&mut Table)) -> Result<Job, String> {
    let mut table = job.scenario.parse().expect("a resolved scenario is TOML");
    edit(&mut table);
    let job = Job { scenario: table.to_string(), ..job };
    match job.load() {
        Ok(scenario) => Ok(JobFactory::default().job(&scenario, &job.label, job.seed)),
        Err(Error::Scenario(error)) => Err(format!("that is refused: {}", error.problem())),
        Err(error) => Err(error.to_string()),
    }
}
