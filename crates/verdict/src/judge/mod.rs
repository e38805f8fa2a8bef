//! The verdict on runs whose records are at hand, which can also say why each scheme fell short.

mod assumptions;
mod differences;
mod passing_settings;

use fabric_explain::{Explanation, PauseTrigger, TrafficKind};
use fabric_measure::Setup;
use fabric_measure::phrases::listed_briefly;
use fabric_model::Fabric;
use fabric_scenario::{Metric, MetricKey, Requirement};
use itertools::Itertools;

use crate::{
    AnalysedRun, FailureCost, RelativeRank, RunIncast, RunIncastTotal, RunJob, RunResult,
    SchemeResult, Variant, Verdict, note_on_domains,
};
pub use assumptions::{assumptions, main_assumptions};
pub use differences::differences;

/// Judges the runs by these `requirements`, given the schemes and seeds that were `planned`. The order in which they were given changes nothing.
pub(crate) fn judge(
    variants: &[Variant],
    requirements: &[Requirement],
    requirements_differ: bool,
    planned: &[(String, u64)],
) -> Verdict {
    let runs = variants.iter().flat_map(|variant| &variant.seeds);
    let runs = Vec::from_iter(runs.sorted_by_key(|run| (&run.summary.scheme, run.summary.seed)));
    let seeds = || runs.iter().copied();
    let planned = planned.iter().map(|(scheme, seed)| (scheme.as_str(), *seed));
    let mut verdict =
        Verdict::of_planned(&Vec::from_iter(seeds().map(run_result)), requirements, planned);
    let setups = seeds().filter_map(|seed| seed.setup.as_ref().ok());
    let in_domains = setups.flat_map(|setup| setup.loads_in_domains.clone()).collect();
    verdict.notes.splice(..0, note_on_domains(&in_domains));
    if requirements_differ {
        let note = "The runs state different requirements. `run` answers by its own, and a report goes by those of \
                    the latest run, unless `--like` names another.";
        verdict.notes.push(note.to_owned());
    }
    if let Some(error) = seeds().find_map(|seed| seed.setup.as_ref().err()) {
        let unread = seeds().filter(|seed| seed.setup.is_err()).map(|seed| &seed.summary);
        let names = listed_briefly(unread.map(|it| format!("{} on seed {}", it.scheme, it.seed)));
        let problem = match requirements {
            [] => format!("A run's scenario and requirements cannot be read: {error}."),
            _ => format!(
                "A run's figures were taken without its scenario, which cannot be read: {error}."
            ),
        };
        verdict.notes.push(format!("{problem} That is so for {}.", names.unwrap_or_default()));
    }
    differences::note_differences(variants, &mut verdict.notes);
    let out_of_range = given_fabrics(variants).into_iter().filter_map(|(label, fabric)| {
        Some(format!("Under {label}, {}.", fabric.parameter_out_of_range(label)?))
    });
    verdict.notes.splice(..0, out_of_range);
    verdict.assumptions = assumptions(&given_fabrics(variants));
    let passing = verdict
        .passing()
        .find(|it| !it.requirements.is_empty())
        .map(|result| result.scheme.as_str());
    let given = given_fabrics(variants).into_iter().find(|&(label, _)| Some(label) == passing);
    verdict.passing_settings = given.and_then(|(label, it)| passing_settings::statement(label, it));
    verdict.incasts = seeds().flat_map(incasts).collect();
    verdict.incast_totals = seeds().flat_map(incast_totals).collect();
    verdict.jobs = seeds().flat_map(jobs).collect();
    verdict.failures =
        variants.iter().sorted_by_key(|it| &it.scheme).filter_map(FailureCost::of).collect();
    let of_rivals = Vec::from_iter(verdict.failure_sentences().skip(1));
    verdict.notes.extend(of_rivals);
    for result in &mut verdict.schemes {
        let variant = variants.iter().find(|variant| variant.scheme == result.scheme);
        result.why.extend(variant.map(|variant| causes(result, variant)).unwrap_or_default());
    }
    verdict
}

/// Each scheme's label and what it was given, if its scenario could be read, in order of the labels.
pub fn given_fabrics(variants: &[Variant]) -> Vec<(&str, &Fabric)> {
    let given = variants.iter().filter_map(|variant| {
        let setup = variant.seeds.iter().find_map(|seed| seed.setup.as_ref().ok())?;
        Some((variant.scheme.as_str(), &setup.fabric))
    });
    given.sorted_by_key(|&(label, _)| label).collect()
}

fn incasts(seed: &AnalysedRun) -> impl Iterator<Item = RunIncast> {
    seed.incasts().iter().map(|incast| RunIncast {
        scheme: seed.summary.scheme.clone(),
        seed: seed.summary.seed,
        answer: incast.timeliness(),
        incast: incast.clone(),
    })
}

fn incast_totals(seed: &AnalysedRun) -> impl Iterator<Item = RunIncastTotal> {
    seed.incast_totals().map(|(answer, total)| RunIncastTotal {
        scheme: seed.summary.scheme.clone(),
        seed: seed.summary.seed,
        answer,
        total: total.clone(),
    })
}

fn jobs(seed: &AnalysedRun) -> impl Iterator<Item = RunJob> {
    seed.jobs.iter().map(|job| RunJob {
        scheme: seed.summary.scheme.clone(),
        seed: seed.summary.seed,
        iterations: job.clone(),
    })
}

pub(crate) fn run_result(seed: &AnalysedRun) -> RunResult {
    let AnalysedRun { summary, metrics, sources, diagnoses, promises, .. } = seed;
    let broken = promises.broken();
    let result =
        RunResult::new(summary, metrics.clone(), sources.clone(), diagnoses.clone(), broken);
    RunResult {
        hardware: seed.setup.as_ref().ok().map(Setup::hardware),
        kinds_of_failure: seed.setup.as_ref().map_or(0, Setup::kinds_of_failure),
        lossless_queues_at_limit: seed
            .congestion
            .as_ref()
            .map_or(0, |it| it.lossless_queues_at_limit),
        ..result
    }
}

/// What in the records speaks to a metric.
#[derive(Clone, Copy, PartialEq)]
enum Evidence {
    WorstEpisode,
    Deadlock,
    Slowest(TrafficKind),
}

/// For each kind of metric that a scheme fails or is behind on, what its worst seed shows.
fn causes(result: &SchemeResult, variant: &Variant) -> Vec<String> {
    let failed = result.shortfalls().map(|assessment| assessment.requirement.key());
    let lost =
        result.gaps.iter().filter(|gap| gap.lead == RelativeRank::Behind).map(|gap| gap.key());
    let has_deadlocked =
        variant.seeds.iter().any(|it| it.metrics.get(Metric::Deadlocks) > Some(0.0));
    let (mut causes, mut cited) = (Vec::new(), Vec::new());
    let deadlocks = has_deadlocked.then(|| MetricKey::from(Metric::Deadlocks));
    for key in deadlocks.into_iter().chain(failed).chain(lost) {
        let metric = key.metric;
        let seeds = variant.seeds.iter().sorted_by_key(|seed| seed.summary.seed);
        let figures = seeds.filter_map(|seed| Some((seed.metrics.get(&key)?, seed)));
        let worst = figures.min_by(|a, b| metric.better().lead(a.0, b.0).total_cmp(&0.0));
        let Some((_, AnalysedRun { summary, sources, explanation: Some(explanation), .. })) = worst
        else {
            continue;
        };
        let Some(evidence) = evidence_for(metric, explanation).filter(|it| !cited.contains(it))
        else {
            continue;
        };
        // The slowest message of another load says nothing about this figure.
        let load = key.load.as_ref().or_else(|| sources.get(&key)?.load.as_ref());
        if let (Evidence::Slowest(traffic_kind), Some(tag)) = (evidence, load)
            && explanation.slowest.get(&traffic_kind).is_some_and(|it| *it.message.tag != **tag)
        {
            continue;
        }
        cited.push(evidence);
        let seed = (variant.seeds.len() > 1).then(|| format!("Seed {}: ", summary.seed));
        causes.extend(
            describe_evidence(evidence, explanation).map(|it| seed.unwrap_or_default() + &it),
        );
    }
    let mut inactions =
        variant.seeds.iter().filter_map(|it| Some(it.explanation.as_ref()?.inaction));
    let inaction =
        inactions.next().flatten().filter(|&first| inactions.all(|it| it == Some(first)));
    causes.extend(inaction.map(|inaction| inaction.to_string()));
    causes
}

fn evidence_for(metric: Metric, explanation: &Explanation) -> Option<Evidence> {
    use Metric::*;
    Some(match metric {
        ReadP50 | ReadP99 | ReadMax => Evidence::Slowest(TrafficKind::Reads),
        WriteP50 | WriteP99 | WriteMax => Evidence::Slowest(TrafficKind::Writes),
        CollectiveTime | BusBandwidth | BusBandwidthMin => {
            Evidence::Slowest(TrafficKind::Collectives)
        }
        SlowdownP50 | SlowdownP99 | LastDelivery | Throughput => {
            Evidence::Slowest(*explanation.slowest.keys().last()?)
        }
        Undelivered => {
            let mut slowest = explanation.slowest.iter();
            Evidence::Slowest(*slowest.find(|(_, it)| it.message.acked_ns.is_none())?.0)
        }
        VictimShare | PausedShare | PausedShareMax | PauseFrames | LongestPause => {
            Evidence::WorstEpisode
        }
        Deadlocks => Evidence::Deadlock,
        // The slowest message of a job need not be on its critical path.
        IterationTime | IterationP99 | ExposedCommunication | CriticalCollectiveTime => {
            return None;
        }
        Fairness | FairnessMin | PeakQueue | PeakBuffer | Overflow | Drops | TrimmedPackets => {
            return None;
        }
    })
}

fn describe_evidence(evidence: Evidence, explanation: &Explanation) -> Option<String> {
    Some(match evidence {
        Evidence::Slowest(traffic_kind) => {
            explanation.slowest.get(&traffic_kind)?.brief(traffic_kind)
        }
        Evidence::Deadlock => {
            let deadlock =
                explanation.episodes.iter().find(|it| it.cause == PauseTrigger::Deadlock)?;
            format!("An episode {}.", deadlock.brief())
        }
        Evidence::WorstEpisode => {
            let worst = explanation.episodes.first()?;
            let share = 100.0 * worst.paused_ns as f64 / explanation.paused_ns.max(1) as f64;
            format!("The worst episode, with {share:.0}% of all time paused, {}.", worst.brief())
        }
    })
}
