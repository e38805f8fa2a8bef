//! Which scheme to choose, and how sure that is. `docs/verdict.md` gives the rules.
//!
//! It needs only each run's [`Metrics`], so it also judges runs whose records are elsewhere.

pub mod advice;
mod assessment;
mod comparison;
mod drawback;
mod gap;
pub mod judge;
mod losses;
mod on_sale;
mod other_schemes;
mod out_of_reach;
mod prediction;
mod queue_limit;
mod ranking;
mod scope;
mod text;
mod watchdog;
mod words;

use std::collections::BTreeSet;

use fabric_explain::{BackoffTiming, Incast};
use fabric_measure::{JobIterations, Metrics, Provenances};
use fabric_model::hardware::Hardware;
use fabric_records::{Status, Summary};
use fabric_scenario::{Metric, MetricKey, Requirement};
use serde::Serialize;

use ranking::Criteria;

pub use assessment::{Assessment, RequirementStatus, requirement_title};
pub use comparison::{AnalysedRun, Comparison, SetupOf, Variant};
pub use fabric_explain::{Bound, Cause, Diagnoses, Diagnosis};
pub use gap::typical;
pub use gap::{CONFIDENCE, Gap, RelativeRank};
pub use losses::unallowed_losses;
pub use losses::{LossPlace, LossUnit, Losses};
pub use prediction::predicted_worst;
pub use ranking::miss_factor;
pub use scope::{NamedRun, Scope, shortfall};
pub use text::gap_word;
pub use watchdog::WatchdogActions;
pub use words::{Statements, note_on_domains};

/// One run, as far as a verdict needs it.
#[derive(Clone, Debug, PartialEq)]
pub struct RunResult {
    /// The scheme's label.
    pub scheme: String,
    /// The seed.
    pub seed: u64,
    /// Its digest, if it has one.
    pub digest: Option<String>,
    /// How it ended.
    pub termination: Termination,
    /// Its figures.
    pub metrics: Metrics,
    /// What those figures were taken from.
    pub sources: Provenances,
    /// Why it missed each requirement that it missed.
    pub diagnoses: Diagnoses,
    /// The promises that it broke, by name.
    pub broken_promises: Vec<String>,
    /// What the watchdog did.
    pub watchdog: WatchdogActions,
    /// How many lossless queues reached `switch.queue_limit`, at which a real switch drops packets.
    pub lossless_queues_at_limit: u64,
    /// Whether no priority was lossless, so that nothing could be paused.
    pub is_pfc_off: bool,
    /// The hardware that its scheme and settings need, if its scenario could be read.
    pub hardware: Option<Hardware>,
}

/// How a run ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Termination {
    /// Every message was delivered or failed.
    Finished,
    /// The fabric stopped for good. That is a result, and the scheme fails.
    Stuck,
    /// A pause exceeded a bound that the load makes impossible to promise, and the run was stopped.
    Refused,
    /// The model broke one of its own invariants, as it would again, so the run has no figures.
    InvariantViolated,
    /// It was stopped from outside, which says nothing about the scheme.
    Interrupted,
}

impl RunResult {
    /// A run that has been measured and checked.
    pub fn new(
        summary: &Summary,
        metrics: Metrics,
        sources: Provenances,
        diagnoses: Diagnoses,
        broken_promises: Vec<String>,
    ) -> Self {
        let termination = match (summary.status, summary.reason.as_deref()) {
            (Status::Finished, _) => Termination::Finished,
            (Status::Incomplete, Some("deadlock" | "stalled")) => Termination::Stuck,
            (Status::Incomplete, Some(Summary::BOUND_TOO_TIGHT)) => Termination::Refused,
            (Status::Incomplete, Some(Summary::INVARIANT_VIOLATED)) => {
                Termination::InvariantViolated
            }
            (Status::Incomplete, _) => Termination::Interrupted,
        };
        let (scheme, seed) = (summary.scheme.clone(), summary.seed);
        let watchdog = WatchdogActions::of(summary);
        let is_pfc_off = summary.lossless_priorities.is_empty();
        Self {
            scheme,
            seed,
            digest: summary.digest.clone(),
            termination,
            metrics,
            sources,
            diagnoses,
            broken_promises,
            watchdog,
            lossless_queues_at_limit: 0,
            is_pfc_off,
            hardware: None,
        }
    }

    /// Also if a watchdog broke the deadlock: switches that can be bought do that by dropping.
    pub fn has_deadlocked(&self) -> bool {
        self.termination == Termination::Stuck || self.metrics.get(Metric::Deadlocks) > Some(0.0)
    }

    /// Counts what it left undelivered, except what a limit among the `requirements` allows for.
    pub fn unallowed_losses(&self, requirements: &[Requirement], unit: LossUnit) -> u64 {
        let figures = [(&self.metrics, &self.sources)];
        let assessments = requirements.iter().map(|it| Assessment::of(it, &figures));
        unallowed_losses(&figures, &Vec::from_iter(assessments), unit)
    }

    /// Why it missed this `requirement`, if it did and its records were examined.
    fn diagnosis(&self, requirement: &Requirement) -> Option<&Diagnosis> {
        let found = self.diagnoses.iter().find(|(missed, _)| {
            missed.key() == requirement.key() && missed.written == requirement.written
        });
        found.map(|(_, diagnosis)| diagnosis)
    }

    /// Whether it missed one of the `requirements`, broke a promise, lost a message or did not get
    /// to its end. An interrupted run has not failed.
    fn has_failed(&self, requirements: &[Requirement]) -> bool {
        let misses = |requirement| self.metrics.meets(requirement, &self.sources) == Some(false);
        match self.termination {
            Termination::Interrupted => false,
            Termination::Stuck | Termination::Refused | Termination::InvariantViolated => true,
            Termination::Finished => {
                self.has_deadlocked()
                    || !self.broken_promises.is_empty()
                    || self.metrics.get(Metric::Undelivered) > Some(0.0)
                    || requirements.iter().any(misses)
            }
        }
    }
}

/// Which scheme to choose, how sure that is, and why the others lost.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Verdict {
    /// All of it in two short paragraphs: who comes first and what can be bought, and then how sure
    /// that is.
    pub sentences: [String; 2],
    /// The same words, divided by what they are about.
    pub statements: Statements,
    /// The scheme that ranks first. It may still fail a requirement, or lead by luck.
    pub best: Option<String>,
    /// The scheme that ranks highest of those whose hardware can be bought.
    pub best_on_sale: Option<String>,
    /// How sure the first place is.
    #[serde(rename = "call")]
    pub certainty: Certainty,
    /// The seeds that every ranked scheme finished. Only these are compared.
    pub seeds: Vec<u64>,
    /// Every scheme, best first. Those that are not ranked come last.
    #[serde(rename = "standings")]
    pub schemes: Vec<SchemeResult>,
    /// What must be read with it, such as runs that were left out.
    pub notes: Vec<String>,
    /// What it takes for granted about the hardware.
    pub assumptions: Vec<String>,
    /// Whether senders backed off in time, for each incast of each run. It is empty in a verdict
    /// that was made from metrics alone.
    pub incasts: Vec<RunIncast>,
    /// Where the time of an iteration goes, for each job of each run. It is empty in a verdict that
    /// was made from metrics alone.
    pub jobs: Vec<RunJob>,
    /// The runs and the requirements that it judged, and the runs that it lacks.
    pub scope: Scope,
}

/// A job's iterations, and the run that it was in.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct RunJob {
    /// The scheme's label.
    pub scheme: String,
    /// The seed.
    pub seed: u64,
    /// Its figures.
    #[serde(flatten)]
    pub iterations: JobIterations,
}

/// An incast, and the run that it was in.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct RunIncast {
    /// The scheme's label.
    pub scheme: String,
    /// The seed.
    pub seed: u64,
    /// Whether its senders backed off in time.
    pub answer: BackoffTiming,
    /// Its figures.
    #[serde(flatten)]
    pub incast: Incast,
}

/// How sure the first place is, from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Certainty {
    /// No scheme could be ranked.
    NoRanking,
    /// There is only one seed to compare on.
    QuickLook,
    /// The leader's lead over some rival could be luck.
    TooClose,
    /// A rival that meets as many requirements is surely better at something.
    TradeOff,
    /// The leader surely beats every rival.
    Clear,
    /// No other scheme has results.
    Unopposed,
}

/// How one scheme fared.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SchemeResult {
    /// Its label.
    pub scheme: String,
    /// Its place, from 1, if it is ranked.
    pub rank: Option<usize>,
    /// Whether it will do.
    pub grade: Grade,
    /// Its seeds, without those that were interrupted.
    pub seeds: Vec<u64>,
    /// The seeds that it lacks, and on which another scheme failed.
    pub missing_seeds: Vec<u64>,
    /// How it did against each requirement, on all of its own seeds.
    pub requirements: Vec<Assessment>,
    /// How it did on the seeds that are compared. Empty if it is not ranked.
    #[serde(skip)]
    compared: ranking::Compared,
    /// Its geometric means over the seeds that are compared. Empty if it is not ranked.
    pub typical: Metrics,
    /// Against the leader, on each metric that counts. Empty for the leader.
    pub gaps: Vec<Gap>,
    /// The promises that it broke on any seed.
    pub broken_promises: BTreeSet<String>,
    /// Its failed and unfinished messages, over all its seeds.
    pub undelivered: u64,
    /// What the watchdog did, over all its seeds.
    pub watchdog: WatchdogActions,
    /// How many lossless queues reached `switch.queue_limit`, over all its seeds.
    pub lossless_queues_at_limit: u64,
    /// Whether no priority was lossless, so that nothing could be paused.
    pub is_pfc_off: bool,
    /// The hardware that it needs and whether that is on sale, if its scenario could be read.
    pub hardware: Option<Hardware>,
    /// Why it lost or falls short, a sentence each.
    pub why: Vec<String>,
}

/// Whether a scheme will do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Grade {
    /// It meets every requirement on every seed, or there are none.
    Passes,
    /// It meets every requirement on its own seeds, but lacks a seed on which another scheme failed.
    Unconfirmed,
    /// It fails a requirement, or one could not be measured.
    Fails,
    /// It deadlocked or stalled on some seed, so it fails and is not ranked.
    Deadlocked,
    /// The watchdog's bound could not be kept on some seed, so it is not ranked.
    Refused,
    /// The model broke one of its own invariants on some seed, so it is not ranked.
    InvariantViolated,
    /// Every run of it was interrupted.
    Interrupted,
}

/// A scheme's result while it is worked out, and its runs that count.
struct Candidate<'a> {
    result: SchemeResult,
    runs: Vec<&'a RunResult>,
}

impl Verdict {
    /// Judges the runs. If a scheme has a seed twice, only the first run of it is compared.
    pub fn of(runs: &[RunResult], requirements: &[Requirement]) -> Self {
        let mut verdict = Self::without_words(runs, requirements);
        verdict.best = verdict.leader().map(|leader| leader.scheme.clone());
        verdict.best_on_sale = verdict.leader_on_sale().map(|leader| leader.scheme.clone());
        words::fill_in(&mut verdict, runs);
        verdict
    }

    fn without_words(runs: &[RunResult], requirements: &[Requirement]) -> Self {
        let schemes = BTreeSet::from_iter(runs.iter().map(|run| run.scheme.as_str()));
        let failed = runs.iter().filter(|run| run.has_failed(requirements));
        let hard_seeds = BTreeSet::from_iter(failed.map(|run| run.seed));
        let candidates =
            schemes.iter().map(|scheme| Candidate::new(scheme, runs, requirements, &hard_seeds));
        let (mut rankable, mut others): (Vec<_>, Vec<_>) =
            candidates.partition(|candidate| candidate.result.grade <= Grade::Fails);
        others.sort_by_key(|candidate| candidate.result.grade);

        let seeds = shared_seeds(&rankable);
        let certainty = if seeds.is_empty() {
            Certainty::NoRanking
        } else {
            let has_deadlocked = others.iter().any(|it| it.result.grade == Grade::Deadlocked);
            match ranking::rank(&mut rankable, &seeds) {
                None if !has_deadlocked => Certainty::Unopposed,
                _ if seeds.len() == 1 => Certainty::QuickLook,
                certainty => certainty.unwrap_or(Certainty::Clear),
            }
        };
        let results = rankable.into_iter().chain(others).map(|it| it.result).collect();
        Self {
            sentences: Default::default(),
            statements: Statements::default(),
            best: None,
            best_on_sale: None,
            certainty,
            seeds,
            schemes: results,
            notes: Vec::new(),
            assumptions: Vec::new(),
            incasts: Vec::new(),
            jobs: Vec::new(),
            scope: scope_of(runs, requirements),
        }
    }

    /// The scheme that ranks first. It may still fail a requirement, or lead by luck.
    pub fn leader(&self) -> Option<&SchemeResult> {
        self.schemes.first().filter(|result| result.rank.is_some())
    }

    /// The scheme that ranks highest of those whose hardware can be bought.
    pub fn leader_on_sale(&self) -> Option<&SchemeResult> {
        on_sale::ranked(self).next()
    }

    /// Each requirement that a scheme was measured to fail, with the reason. They come in the order
    /// of the requirements.
    pub fn failures(&self) -> impl Iterator<Item = (&SchemeResult, &Assessment, &Diagnosis)> {
        let count = self.schemes.first().map_or(0, |result| result.requirements.len());
        (0..count).flat_map(move |index| {
            self.schemes.iter().filter_map(move |result| {
                let assessment = &result.requirements[index];
                let diagnosis = assessment.diagnosis.as_ref()?;
                (assessment.status == RequirementStatus::Fail)
                    .then_some((result, assessment, diagnosis))
            })
        })
    }

    /// The answer for a listing, with the reservations that missing runs or one seed call for.
    pub fn headline(&self) -> String {
        let parts = self.scope.shortfall().into_iter().chain([self.statements.answer.clone()]);
        let answer = Vec::from_iter(parts).join(" ");
        match self.certainty {
            Certainty::QuickLook => format!("{answer} That is on one seed."),
            Certainty::TooClose => format!("{answer} First place is too close to call."),
            _ => answer,
        }
    }

    /// The verdict as `verdict.json` holds it.
    pub fn json(&self) -> String {
        serde_json::to_string_pretty(self).expect("a verdict is plain data") + "\n"
    }

    /// The ranked schemes behind the leader, and how sure its lead over each is.
    fn rivals(&self) -> Vec<(&SchemeResult, Certainty)> {
        let ranked: Vec<_> = self.schemes.iter().filter(|it| it.rank.is_some()).collect();
        let criteria = Criteria::of(&ranked);
        ranked.iter().skip(1).map(|&rival| (rival, criteria.certainty(ranked[0], rival))).collect()
    }
}

impl SchemeResult {
    /// The requirements that it does not pass.
    pub fn shortfalls(&self) -> impl Iterator<Item = &Assessment> {
        self.requirements.iter().filter(|assessment| assessment.status != RequirementStatus::Pass)
    }
}

impl<'a> Candidate<'a> {
    /// The `hard_seeds` are those on which any scheme failed.
    fn new(
        scheme: &str,
        all: &'a [RunResult],
        requirements: &[Requirement],
        hard_seeds: &BTreeSet<u64>,
    ) -> Self {
        let own = || all.iter().filter(|run| run.scheme == scheme);
        let has_result = |run: &&RunResult| {
            matches!(run.termination, Termination::Finished | Termination::Stuck)
        };
        let mut runs: Vec<_> = own().filter(has_result).collect();
        runs.sort_by_key(|run| run.seed);
        let ended = own().filter(|run| run.termination != Termination::Interrupted);
        let ended = BTreeSet::from_iter(ended.map(|run| run.seed));
        let missing_seeds = Vec::from_iter(hard_seeds.difference(&ended).copied());
        let figures = Vec::from_iter(runs.iter().map(|run| (&run.metrics, &run.sources)));
        let requirements: Vec<_> = requirements
            .iter()
            .map(|requirement| Assessment::of(requirement, &figures).with_diagnosis(&runs, all))
            .collect();
        // Judging a scheme only on the seeds on which it could be run would flatter it.
        let grade = if own().any(|run| run.termination == Termination::Refused) {
            Grade::Refused
        } else if own().any(|run| run.termination == Termination::InvariantViolated) {
            Grade::InvariantViolated
        } else if runs.is_empty() {
            Grade::Interrupted
        } else if runs.iter().any(|run| run.has_deadlocked()) {
            Grade::Deadlocked
        } else if requirements.iter().any(|assessment| assessment.status != RequirementStatus::Pass)
        {
            Grade::Fails
        } else if missing_seeds.is_empty() {
            Grade::Passes
        } else {
            Grade::Unconfirmed
        };
        let undelivered = runs.iter().filter_map(|run| run.metrics.get(Metric::Undelivered));
        let result = SchemeResult {
            scheme: scheme.to_owned(),
            rank: None,
            grade,
            seeds: BTreeSet::from_iter(runs.iter().map(|it| it.seed)).into_iter().collect(),
            missing_seeds,
            requirements,
            compared: ranking::Compared::default(),
            typical: Metrics::default(),
            gaps: Vec::new(),
            broken_promises: runs.iter().flat_map(|it| &it.broken_promises).cloned().collect(),
            undelivered: undelivered.sum::<f64>() as u64,
            watchdog: WatchdogActions::sum(runs.iter().map(|run| run.watchdog)),
            lossless_queues_at_limit: runs.iter().map(|run| run.lossless_queues_at_limit).sum(),
            is_pfc_off: own().all(|run| run.is_pfc_off),
            hardware: own().find_map(|run| run.hardware.clone()),
            why: Vec::new(),
        };
        Self { result, runs }
    }

    /// A metric on each of these seeds, unless one lacks it.
    fn figures(&self, key: &MetricKey, seeds: &[u64]) -> Option<Vec<f64>> {
        self.runs_on(seeds).map(|run| run.metrics.get(key)).collect()
    }

    /// The same, but from only the reads, iterations or messages that finished.
    fn figures_of_finished(&self, key: &MetricKey, seeds: &[u64]) -> Option<Vec<f64>> {
        let of =
            |run: &RunResult| match run.sources.get(key).filter(|it| it.never_finished.is_some()) {
                Some(source) => Some(source.of_finished?.0),
                None => run.metrics.get(key),
            };
        self.runs_on(seeds).map(of).collect()
    }

    /// The same for a `key` of `undelivered`, in whole messages or iterations as the `unit` has it.
    fn losses(&self, key: &MetricKey, seeds: &[u64], unit: LossUnit) -> Vec<f64> {
        let counts = self.runs_on(seeds).map(|run| unit.count(key, &run.metrics, &run.sources));
        counts.map(|count| count as f64 / unit.per_message() as f64).collect()
    }

    /// Its run on each of these seeds, all of which it has.
    fn runs_on(&self, seeds: &[u64]) -> impl Iterator<Item = &'a RunResult> {
        seeds.iter().filter_map(|&seed| self.runs.iter().copied().find(|run| run.seed == seed))
    }
}

/// Names the `runs`, of which those that were interrupted are missing.
fn scope_of(runs: &[RunResult], requirements: &[Requirement]) -> Scope {
    let mut scope = Scope { requirements: requirements.to_vec(), ..Scope::default() };
    for run in runs {
        let (scheme, digest) = (run.scheme.clone(), run.digest.clone());
        let named = NamedRun { scheme, seed: run.seed, digest, ..NamedRun::default() };
        let is_met = |it: &&Requirement| run.metrics.meets(it, &run.sources) == Some(true);
        let met = Some(requirements.iter().filter(is_met).count());
        match run.termination {
            Termination::Interrupted => scope.missing.push(named),
            _ => scope.runs.push(NamedRun { met, ..named }),
        }
    }
    scope.runs.sort();
    scope.missing.sort();
    scope
}

fn shared_seeds(rankable: &[Candidate]) -> Vec<u64> {
    let mut seeds = rankable.first().map_or(Vec::new(), |first| first.result.seeds.clone());
    seeds.retain(|seed| rankable.iter().all(|it| it.result.seeds.binary_search(seed).is_ok()));
    seeds
}
