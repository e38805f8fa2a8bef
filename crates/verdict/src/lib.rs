//! Which scheme to choose, and how sure that is. `docs/verdict.md` gives the rules.
//!
//! It needs only each run's [`Metrics`], so it also judges runs whose records are elsewhere.

pub mod advice;
mod analysis;
mod assessment;
mod auto_seeds;
mod basis;
pub mod before_after;
mod candidate;
mod comparison;
mod designs;
mod drawback;
mod expected_timeouts;
mod failure_cost;
mod gap;
mod identity;
pub mod judge;
mod lead;
mod marks;
mod mishaps;
mod on_sale;
mod out_of_reach;
mod over_seeds;
mod overlapping_timeouts;
mod pass;
mod prediction;
mod queue_limit;
mod rank_key;
mod ranking;
mod run_result;
mod scheme_words;
mod scope;
mod score;
mod text;
mod variant;
mod watchdog;
mod words;

use std::collections::BTreeSet;

use fabric_explain::{BackoffTiming, Incast};
use fabric_measure::{JobIterations, Metrics};
use fabric_model::hardware::Hardware;
use fabric_records::Engine;
use fabric_scenario::Requirement;
use serde::Serialize;

use candidate::{Candidate, rank, shared_seeds};
use lead::{Lead, Order};
use mishaps::Mishaps;

pub use analysis::{encoded_analysis, encoded_analysis_with};
pub use assessment::{Assessment, cause_in_words, requirement_title};
pub use auto_seeds::AutoSeeds;
pub use basis::estimates_sentence;
pub use comparison::{Comparison, EncodedAnalyses, runs_to_read_at_once};
pub use designs::{Design, DesignVerdict, note_on_omissions};
pub use fabric_explain::{Bound, Cause, Diagnoses, Diagnosis};
pub use fabric_measure::RequirementStatus;
pub use failure_cost::{FailureCost, KindCost};
pub use gap::typical;
pub use gap::{CONFIDENCE, Gap, RelativeRank};
pub use identity::{BUILD, JUDGING, MEASURING};
pub use lead::Certainty;
pub use marks::{
    KEY_TO_ESTIMATES, MarkCounts, ShownFigure, is_cut_short, is_estimate, is_unfinished,
    part_measured, with_sign,
};
pub use over_seeds::OverSeeds;
pub use pass::overall_status;
pub use prediction::predicted_worst;
pub use rank_key::{RankKey, lost_operations, unexcused_losses};
pub use run_result::{CERTAIN_MISS, RunResult, Termination};
pub use scope::{NamedRun, RunIdentity, Scope, shortfall};
pub use variant::{AnalysedRun, SetupOf, Variant};
pub use watchdog::WatchdogActions;
pub use words::{LOSSES, Statements, note_on_domains};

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
    /// The seeds that every scheme with results finished. Two schemes are compared on all that they share.
    pub seeds: Vec<u64>,
    /// What is settled and what is not, if `--seeds auto` chose the number of seeds.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub auto_seeds: Option<AutoSeeds>,
    /// Every scheme, best first. Those that are not ranked come last.
    #[serde(rename = "standings")]
    pub schemes: Vec<SchemeResult>,
    /// What must be read with it, such as runs that were left out.
    pub notes: Vec<String>,
    /// What it takes for granted about the hardware.
    pub assumptions: Vec<String>,
    /// Whether senders backed off in time, for the first 1,000 incasts of each run and its worst. It is empty in a verdict
    /// that was made from metrics alone.
    pub incasts: Vec<RunIncast>,
    /// The sums over all the incasts of each run that have each answer. It is empty when [`Self::incasts`] is.
    pub incast_totals: Vec<RunIncastTotal>,
    /// Where the time of an iteration goes, for each job of each run. It is empty in a verdict that
    /// was made from metrics alone.
    pub jobs: Vec<RunJob>,
    /// What failures of the network cost under each scheme, if the scenario gives their rates.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub failures: Vec<FailureCost>,
    /// A sentence with the settings of the best scheme that passes, as far as they are not the defaults.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub passing_settings: Option<String>,
    /// The runs and the requirements that it judged, and the runs that it lacks.
    pub scope: Scope,
    /// The figures of each run of a folder, so that `compare` need not read their tables again.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub run_figures: Vec<before_after::RunFigures>,
    /// The engines of its runs.
    #[serde(skip)]
    engines: BTreeSet<Engine>,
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

/// The incasts of one run that have one answer.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct RunIncastTotal {
    /// The scheme's label.
    pub scheme: String,
    /// The seed.
    pub seed: u64,
    /// Whether their senders backed off in time.
    pub answer: BackoffTiming,
    /// Their sums.
    #[serde(flatten)]
    pub total: fabric_explain::IncastTotal,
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
    /// The seeds on which its run was asked for, and has no result.
    pub unfinished_seeds: Vec<u64>,
    /// How it did against each requirement, on all of its own seeds.
    pub requirements: Vec<Assessment>,
    /// The leader's lead over it, if it is ranked behind the leader.
    #[serde(skip)]
    lead: Option<Lead>,
    /// Whether it deadlocked where the leader did not, but on too few seeds to rule out luck.
    #[serde(skip)]
    may_be_unlucky: bool,
    /// Whether some run of it is sure not to pass, whether or not it is ranked.
    #[serde(skip)]
    has_failed: bool,
    /// Its geometric means over the [verdict's seeds](Verdict::seeds). Empty if it is not ranked.
    pub typical: Metrics,
    /// Against the leader, on each metric that counts. Empty for the leader.
    pub gaps: Vec<Gap>,
    /// The promises that it broke on any seed.
    pub broken_promises: BTreeSet<String>,
    /// Its failed and unfinished messages, over all its seeds.
    pub undelivered: u64,
    /// The reads, writes, iterations and flows that were lost with those messages.
    pub lost_operations: u64,
    /// Whether it delivered all of its load that has no limit on `undelivered`. That is unsure if it may deadlock.
    pub delivery: RequirementStatus,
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
    /// On every seed it meets every requirement, delivers its load and keeps the promises.
    Passes,
    /// It passes on its own seeds, but lacks one that was asked for, or one on which another scheme failed.
    Unconfirmed,
    /// It fails nothing, but some estimate cannot tell whether it passes.
    Unsure,
    /// It fails a requirement or has no figure for one, or it lost part of its load or broke a promise.
    Fails,
    /// It deadlocked or stalled on some seed, so it fails and is not ranked.
    Deadlocked,
    /// The watchdog's bound could not be kept on some seed, so it is not ranked.
    Refused,
    /// The model broke one of its own invariants on some seed, so it is not ranked.
    InvariantViolated,
    /// Every run of it was interrupted, or a setting such as `until` stopped one. It is not ranked.
    Interrupted,
}

impl Verdict {
    /// Judges the runs. If a scheme has a seed twice, only the first run of it is compared.
    pub fn of(runs: &[RunResult], requirements: &[Requirement]) -> Self {
        Self::of_planned(runs, requirements, [])
    }

    /// Judges the runs of a command that has `planned` these schemes and seeds. A scheme that lacks one of
    /// those does not pass.
    pub fn of_planned<'a>(
        runs: &[RunResult],
        requirements: &[Requirement],
        planned: impl IntoIterator<Item = (&'a str, u64)>,
    ) -> Self {
        let mut scope = scope_of(runs, requirements);
        scope.expect(planned);
        let mut verdict = Self::without_words(runs, scope);
        verdict.best = verdict.leader().map(|leader| leader.scheme.clone());
        verdict.best_on_sale = verdict.leader_on_sale().map(|leader| leader.scheme.clone());
        if runs.iter().any(|run| run.has_auto_seeds) {
            let state = AutoSeeds::of(&verdict, &on_sale::contest(&verdict, runs), runs);
            // Nobody asked for the later seeds of a scheme that was dropped.
            for result in verdict.schemes.iter_mut().filter(|it| state.has_dropped(it)) {
                result.missing_seeds.clear();
            }
            verdict.auto_seeds = Some(state);
        }
        words::fill_in(&mut verdict, runs);
        verdict
    }

    fn without_words(runs: &[RunResult], scope: Scope) -> Self {
        let requirements = &scope.requirements;
        let schemes = BTreeSet::from_iter(runs.iter().map(|run| run.scheme.as_str()));
        let failed = runs.iter().filter(|run| run.has_failed(requirements));
        let hard_seeds = BTreeSet::from_iter(failed.map(|run| run.seed));
        let candidates =
            schemes.iter().map(|scheme| Candidate::new(scheme, runs, &scope, &hard_seeds));
        let (mut rankable, mut others): (Vec<_>, Vec<_>) =
            candidates.partition(|candidate| candidate.result.grade <= Grade::Fails);
        others.sort_by_key(|candidate| candidate.result.grade);

        let seeds = shared_seeds(&rankable);
        if !seeds.is_empty() {
            let is_sequential = runs.iter().any(|run| run.has_auto_seeds);
            rank(&mut rankable, &seeds, requirements, is_sequential);
            for rival in others.iter_mut().filter(|it| it.result.grade == Grade::Deadlocked) {
                let deadlocks =
                    Mishaps::of(&rankable[0].runs, &rival.runs, RunResult::has_deadlocked);
                rival.result.may_be_unlucky = !deadlocks.rule_out_luck(lead::looks(is_sequential));
            }
        }
        let deadlocked = others.iter().filter(|it| it.result.grade == Grade::Deadlocked);
        let over_deadlocked = deadlocked.map(|rival| match rival.result.may_be_unlucky {
            _ if seeds.len() == 1 => Certainty::QuickLook,
            true => Certainty::Unsure,
            false => Certainty::Clear,
        });
        let leads = rankable.iter().filter_map(|it| it.result.lead.as_ref());
        let certainty = match leads.map(|lead| lead.certainty).chain(over_deadlocked).min() {
            _ if seeds.is_empty() => Certainty::NoRanking,
            Some(least) => least,
            None => Certainty::Unopposed,
        };
        let results = rankable.into_iter().chain(others).map(|it| it.result).collect();
        Self {
            sentences: Default::default(),
            statements: Statements::default(),
            best: None,
            best_on_sale: None,
            certainty,
            seeds,
            auto_seeds: None,
            schemes: results,
            notes: Vec::new(),
            assumptions: Vec::new(),
            incasts: Vec::new(),
            incast_totals: Vec::new(),
            jobs: Vec::new(),
            failures: Vec::new(),
            passing_settings: None,
            scope,
            run_figures: Vec::new(),
            engines: runs.iter().map(|run| run.basis).collect(),
        }
    }

    /// The scheme that ranks first. It may still fail a requirement, or lead by luck.
    pub fn leader(&self) -> Option<&SchemeResult> {
        self.schemes.first().filter(|result| result.rank.is_some())
    }

    /// Says what failures of the network cost under each scheme, best scheme first.
    pub fn failure_sentences(&self) -> impl Iterator<Item = String> {
        let cost =
            |result: &SchemeResult| self.failures.iter().find(|it| it.scheme == result.scheme);
        self.schemes.iter().filter_map(cost).map(FailureCost::sentence)
    }

    /// The scheme that ranks highest of those whose hardware can be bought.
    pub fn leader_on_sale(&self) -> Option<&SchemeResult> {
        on_sale::ranked(self).next()
    }

    /// The schemes that pass, best first.
    pub fn passing(&self) -> impl Iterator<Item = &SchemeResult> {
        self.schemes.iter().filter(|result| result.grade == Grade::Passes)
    }

    /// Whether `--seeds auto` would give some scheme more seeds than it has.
    pub fn needs_more_seeds(&self) -> bool {
        let Some(AutoSeeds { limit, open, .. }) = &self.auto_seeds else { return false };
        let mut open = self.schemes.iter().filter(|result| open.contains(&result.scheme));
        open.any(|result| (result.seeds.len() as u64) < *limit)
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
        let answer = Vec::from_iter(parts.chain(self.estimates_sentence())).join(" ");
        match self.certainty {
            Certainty::QuickLook => format!("{answer} That is on one seed."),
            Certainty::TooClose => format!("{answer} First place is too close to call."),
            Certainty::Unsure => format!("{answer} First place is not sure."),
            _ => answer,
        }
    }

    /// Names the engines, if any run did not simulate every packet.
    fn estimates_sentence(&self) -> Option<String> {
        estimates_sentence(self.engines.iter().copied())
    }

    /// The best rival whose place behind the leader rests on what estimates cannot tell. Only more packets can settle
    /// that, because an engine errs alike on every seed.
    pub fn left_open_by_estimates(&self) -> Option<&SchemeResult> {
        let leader_has_failed = self.leader()?.grade == Grade::Fails;
        let is_open = |&(rival, lead): &(&SchemeResult, &Lead)| {
            let is_close = lead.order == Order::WithinError || lead.is_within_error();
            lead.certainty != Certainty::Clear
                && lead.gaps.iter().any(|gap| gap.has_estimates)
                && (rival.grade == Grade::Unsure
                    || is_close && !leader_has_failed && rival.grade != Grade::Fails)
        };
        self.rivals().find(is_open).map(|(rival, _)| rival)
    }

    /// The verdict as `verdict.json` holds it.
    pub fn json(&self) -> String {
        serde_json::to_string_pretty(self).expect("a verdict is plain data") + "\n"
    }

    /// The ranked schemes behind the leader, and its lead over each.
    fn rivals(&self) -> impl Iterator<Item = (&SchemeResult, &Lead)> + Clone {
        self.schemes.iter().filter_map(|rival| Some((rival, rival.lead.as_ref()?)))
    }
}

impl SchemeResult {
    /// How many of the requirements have each mark.
    pub fn mark_counts(&self) -> MarkCounts {
        self.requirements.iter().map(|it| it.status).collect()
    }

    /// The requirements that it does not pass, other than those that are unsure.
    pub fn shortfalls(&self) -> impl Iterator<Item = &Assessment> {
        self.requirements
            .iter()
            .filter(|it| !matches!(it.status, RequirementStatus::Pass | RequirementStatus::Unsure))
    }
}

/// Names the `runs`, of which those that were stopped before their end are missing.
fn scope_of(runs: &[RunResult], requirements: &[Requirement]) -> Scope {
    let mut scope = Scope {
        requirements: requirements.to_vec(),
        judging: Some(JUDGING.to_owned()),
        ..Scope::default()
    };
    for run in runs {
        let (scheme, digest) = (run.scheme.clone(), run.digest.clone());
        let named = NamedRun { scheme, seed: run.seed, digest, ..NamedRun::default() };
        if run.termination.is_result() {
            let MarkCounts { met, unsure, .. } = run.mark_counts(requirements);
            let mark = Some(run.status(requirements));
            scope.runs.push(NamedRun { met: Some(met), unsure, mark, ..named });
        } else {
            let was_stopped = run.termination != Termination::Interrupted;
            scope.missing.push(NamedRun { was_stopped, ..named });
        }
    }
    scope.runs.sort();
    scope.missing.sort();
    scope
}
