//! Runs a candidate on seeds that have had no part in the search.
//!
//! A seed is used for one confirmation only. If a candidate fails, its seeds have influenced what is
//! tried next, so the next confirmation takes new ones.

use std::ops::Range;

use fabric_measure::Figure;
use fabric_measure::phrases::counted;
use fabric_verdict::advice::Confirmation;
use fabric_verdict::predicted_worst;

use super::trials::{TrialId, Trials};
use crate::{Error, MeasuredRun, SearchRuns};

/// A confirmation on fewer seeds says nothing of how much they differ.
pub(super) const MIN_SEEDS: u64 = 2;

/// A candidate that was only lucky usually fails on one of this many seeds, so they are run first
/// if many more are wanted.
pub(super) const FIRST_SEEDS: u64 = 5;

/// A pass that looks marginal gets more seeds, up to this many.
const MAX_SEEDS: u64 = 30;

/// Seeds that agree closely can still miss a rare event, such as a collision of hashes, so short runs
/// get more seeds. Each pair is the most link transmissions of a run, and its number of seeds.
/// Transmissions stand for time, because they are the same on every machine.
const SEEDS_BY_LENGTH: [(u64, u64); 2] = [(20_000_000, 20), (200_000_000, 8)];

/// A pass is marginal unless a further seed is predicted to pass with this probability.
const PROBABILITY: f64 = 0.99;

/// If the budget ends while a pass is marginal, it is accepted only with this probability, or if it
/// has passed on [`MIN_SEEDS_IF_MARGINAL`] seeds.
const MIN_PROBABILITY: f64 = 0.9;
const MIN_SEEDS_IF_MARGINAL: u64 = 10;

/// Hands out fresh seeds, and judges candidates on them.
pub(crate) struct Confirmer {
    /// No run has had this seed or a later one.
    pub next_seed: u64,
    /// How many seeds the user asked for.
    asked: Option<u64>,
    /// How many candidates have failed.
    pub failures: u64,
    /// Each seed that was handed out for a confirmation, with the trial that got it.
    taken: Vec<(TrialId, u64)>,
}

/// What a confirmation needs next.
pub(super) enum Need {
    /// So many more fresh seeds.
    Seeds(u64),
    /// The candidate failed on no seed, but the budget ended before that was convincing.
    MoreBudget,
    /// The candidate is confirmed.
    Nothing,
}

impl Confirmer {
    pub fn new(first_seed: u64, asked: Option<u64>) -> Self {
        Self { next_seed: first_seed, asked, failures: 0, taken: Vec::new() }
    }

    /// On how many seeds a candidate must pass if its margins are wide.
    pub fn seeds_wanted(&self, trials: &Trials) -> u64 {
        // Every further candidate has its own chance to pass by luck.
        let seeds = || (self.seeds_promised(trials) + self.failures).min(MAX_SEEDS);
        self.asked.unwrap_or_else(|| seeds().min((trials.budget / 4).max(FIRST_SEEDS)))
    }

    /// On how many seeds an answer is confirmed if the budget allows it.
    pub(super) fn seeds_promised(&self, trials: &Trials) -> u64 {
        self.asked.unwrap_or_else(|| {
            let whole = trials.tried().filter(|(_, trial)| trial.estimated_seed.is_none());
            let runs = whole.flat_map(|(_, trial)| trial.runs.values());
            let length = runs.map(|run| run.summary.link_transmissions).min().unwrap_or(0);
            let row = SEEDS_BY_LENGTH.iter().find(|(most, _)| length <= *most);
            row.map_or(FIRST_SEEDS, |(_, seeds)| *seeds)
        })
    }

    /// The seeds on which the next candidate must pass. Their number depends on how long a run is, so
    /// before any run these are only the first few.
    pub(super) fn next_seeds(&self, trials: &Trials) -> Range<u64> {
        let count = match (trials.used(), self.asked) {
            (0, None) => FIRST_SEEDS,
            _ => self.seeds_wanted(trials),
        };
        self.next_seed..self.next_seed + count.min(trials.remaining())
    }

    /// Returns the next `count` seeds, which are no longer fresh afterwards.
    pub(super) fn skip(&mut self, count: u64) -> Range<u64> {
        self.next_seed += count;
        self.next_seed - count..self.next_seed
    }

    /// Runs all these trials on the same `count` fresh seeds, and returns those seeds.
    pub fn run_fresh(
        &mut self,
        trials: &mut Trials,
        search_runs: &mut SearchRuns<'_>,
        ids: &[TrialId],
        count: u64,
    ) -> Result<Range<u64>, Error> {
        let seeds = self.skip(count);
        search_runs.announce(format!("confirming on {}", counted(count, "new seed")));
        trials.run(
            search_runs,
            ids.iter().flat_map(|&id| seeds.clone().map(move |seed| (id, seed))),
        )?;
        Ok(seeds)
    }

    /// Hands out `count` fresh seeds for the confirmation of the trial `id`.
    pub(super) fn take_seeds(&mut self, id: TrialId, count: u64) -> Range<u64> {
        let seeds = self.skip(count);
        self.taken.extend(seeds.clone().map(|seed| (id, seed)));
        seeds
    }

    /// How many fresh seeds the trial `id` has been given.
    pub(super) fn seeds_taken(&self, id: TrialId) -> u64 {
        self.taken.iter().filter(|&&(owner, _)| owner == id).count() as u64
    }

    /// Notes that the trial `id` has failed. Returns whether its confirmation had begun.
    pub(super) fn note_failure(&mut self, id: TrialId) -> bool {
        let had_begun = self.seeds_taken(id) > 0;
        self.failures += u64::from(had_begun);
        had_begun
    }

    /// The runs of the trial `id` on the seeds that it was given, and that have had no part in the search.
    fn fresh_runs<'a>(&self, trials: &'a Trials, id: TrialId) -> Vec<&'a MeasuredRun> {
        let is_own =
            |(owner, seed): &&(TrialId, u64)| *owner == id && !trials.search_seeds.contains(seed);
        self.taken.iter().filter(is_own).filter_map(|(_, seed)| trials[id].runs.get(seed)).collect()
    }

    /// The confirmation of the trial `id`, which [needs](Self::need) nothing more.
    pub(super) fn confirmation(&self, trials: &Trials, id: TrialId) -> Confirmation {
        judge(trials, &self.fresh_runs(trials, id), PROBABILITY)
    }

    /// Says what the trial `id` needs, which has failed on no seed. It may have the `available` runs, but
    /// beyond its first seeds it leaves a `reserve` of them.
    pub(super) fn need(&self, trials: &Trials, id: TrialId, available: u64, reserve: u64) -> Need {
        let affordable = |reserve: u64| available.saturating_sub(reserve);
        let runs = self.fresh_runs(trials, id);
        let (done, wanted) = (runs.len() as u64, self.seeds_wanted(trials));
        let first = if wanted < 2 * FIRST_SEEDS { wanted.min(affordable(reserve)) } else { 0 };
        let first = first.max(FIRST_SEEDS.min(wanted)).min(done + affordable(0));
        if done.max(first) < MIN_SEEDS {
            return Need::MoreBudget;
        }
        // A batch of dear runs would go on long after its first had refuted the candidate.
        if done < MIN_SEEDS && trials[id].candidate.is_dear() {
            return Need::Seeds(MIN_SEEDS - done);
        }
        if done < first {
            return Need::Seeds(first - done);
        }
        let confirmation = judge(trials, &runs, PROBABILITY);
        let target =
            if confirmation.is_marginal { wanted.max(MAX_SEEDS.min(2 * done)) } else { wanted };
        if let count @ 1.. = target.saturating_sub(done).min(affordable(reserve)) {
            return Need::Seeds(count);
        }
        let is_convincing =
            done >= MIN_SEEDS_IF_MARGINAL || !judge(trials, &runs, MIN_PROBABILITY).is_marginal;
        let needed = if is_convincing { 0 } else { MIN_SEEDS_IF_MARGINAL };
        // The reserve is of no use without an answer.
        match (needed.max(self.asked.unwrap_or(0)).saturating_sub(done), affordable(0)) {
            (0, _) => Need::Nothing,
            (_, 0) => Need::MoreBudget,
            (lacking, affordable) => Need::Seeds(lacking.min(affordable)),
        }
    }
}

/// Judges `runs` that all pass, and predicts what a further seed will beat with this `probability`.
fn judge(trials: &Trials, runs: &[&MeasuredRun], probability: f64) -> Confirmation {
    let mut is_marginal = false;
    let mut predictions = Vec::new();
    for requirement in &trials.goal.requirements {
        let figures =
            Vec::from_iter(runs.iter().filter_map(|run| run.metrics.get(requirement.key())));
        let predicted = predicted_worst(requirement.metric, &figures, probability);
        is_marginal |= !predicted.is_some_and(|figure| requirement.is_met_by(figure));
        predictions.push(predicted.map(Figure));
    }
    let result = trials.goal.evaluate(runs.iter().copied());
    Confirmation { result, predicted_worst: predictions, is_marginal }
}
