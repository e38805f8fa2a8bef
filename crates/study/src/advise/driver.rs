//! The search itself: which batch to run next, and when to stop.
//!
//! Each step looks at all the trials so far and does one of these things.
//!
//! - At first it runs each scheme as the scenario has it.
//! - If none passes, it asks the [`Proposer`]s for more. It opens placement only when settings have
//!   stalled, and hardware only after that. If that fails too, it searches each of the [`Purchases`].
//! - Otherwise it takes the cheapest that passes. It runs that on the rest of the search's seeds,
//!   then tries its simplifications, every cheaper purchase and a few other cheaper rivals, and at last confirms it.
//!
//! Any of those runs can make another trial the cheapest that passes, and the next step then starts
//! from that one. So whatever is confirmed has already been simplified, and is not changed afterwards.
//!
//! A search that compares schemes must treat all alike, whichever passes first. It therefore takes
//! [`Driver::survey`] as its step, and confirms each scheme's result at the end.

use fabric_measure::phrases::counted;
use fabric_verdict::advice::Confirmation;

use super::candidate::Expense;
use super::confirm::{Confirmer, FIRST_SEEDS, Finding, MIN_SEEDS};
use super::proposer::{Proposer, Scope};
use super::purchases::Purchases;
use super::simplify::simplifications;
use super::stress;
use super::trials::{TrialId, Trials};
use crate::changes::Class;
use crate::{Error, SearchRuns};

/// The most candidates in one round. It does not depend on the machine, so neither does the answer.
const MAX_ROUND: u64 = 8;

/// A small budget is divided into about this many rounds, so that later ones can build on earlier.
const MIN_ROUNDS: u64 = 8;

/// How many rounds look for something cheaper, if the cheapest pass needs special hardware, another
/// placement or a purchase. If only fewer changes could be cheaper, there is one round.
const CHEAPER_ROUNDS: usize = 3;

/// After this many failed confirmations, the search prefers room to cheapness.
const MAX_FAILURES: u64 = 3;

/// A pass that leaves this share of every limit on the search's seeds has enough room.
const AMPLE_ROOM: f64 = 0.15;

/// A pass with several changes must hold on this many seeds before it is simplified.
const SEEDS_FOR_SIMPLIFYING: u64 = 3;

/// How many of the seeds that refute a candidate join the search's seeds.
const MAX_COUNTEREXAMPLES: usize = 2;

/// A search in progress.
pub(crate) struct Driver {
    pub trials: Trials,
    /// Each scheme as the scenario has it.
    pub baselines: Vec<TrialId>,
    pub confirmer: Confirmer,
    /// They are asked in this order, and the first that has candidates fills the round.
    proposers: Vec<Box<dyn Proposer>>,
    purchases: Purchases,
    /// The stages that have not ended, the last of which is the present one.
    stages: Vec<Stage>,
    /// For each round that looked for something cheaper, the tier that it had to beat.
    cheaper_rounds: Vec<Expense>,
}

/// A part of the search in which nothing passes yet.
struct Stage {
    /// What the proposers are asked for, or `None` if the stage searches the purchases instead.
    scope: Option<Scope>,
    /// It ends at the latest when this share of the runs for exploring has been spent.
    until_share: f64,
}

/// How a search ended.
pub(super) enum Ending {
    Confirmed(TrialId, Confirmation),
    GaveUp(Reason),
}

/// Why a search has no answer.
#[derive(Clone, Copy)]
pub(super) enum Reason {
    /// This trial failed on no seed, but the budget did not allow it to be confirmed.
    Unconfirmed(TrialId),
    /// Nothing passes, and the budget allows no more candidates.
    OutOfBudget,
    /// The scenario's load gives no figure for the requirement at this position.
    Unmeasurable(usize),
    /// Nothing passes, and there is nothing left to try.
    Exhausted,
}

impl Driver {
    pub fn new(
        trials: Trials,
        baselines: Vec<TrialId>,
        confirmer: Confirmer,
        proposers: Vec<Box<dyn Proposer>>,
    ) -> Self {
        let changes = trials.catalogues.iter().flat_map(|catalogue| catalogue.changes());
        let mut classes =
            Vec::from_iter(changes.map(|change| change.class).chain([Class::Setting]));
        classes.sort();
        classes.dedup();
        let scope =
            |class, is_last_resort| Some(Scope { class, cheaper_than: None, is_last_resort });
        let dearest = classes[classes.len() - 1];
        let mut scopes = Vec::from_iter(classes.iter().map(|&class| scope(class, false)));
        if dearest == Class::Hardware {
            scopes.push(None);
        }
        // Each stage but the last may spend half of what the earlier ones have left at the least.
        let mut stages = Vec::from_iter((1..).zip(&scopes).map(|(number, &scope)| Stage {
            scope,
            until_share: if number == scopes.len() {
                1.0
            } else {
                1.0 - 1.0 / f64::from(1 << number)
            },
        }));
        stages.push(Stage { scope: scope(dearest, true), until_share: 1.0 });
        stages.reverse();
        let purchases = Purchases::new(&trials.catalogues);
        Self {
            trials,
            baselines,
            confirmer,
            proposers,
            purchases,
            stages,
            cheaper_rounds: Vec::new(),
        }
    }

    /// Does one step of the search, and returns how it ended if that was the last.
    pub(super) fn step(
        &mut self,
        search_runs: &mut SearchRuns<'_>,
    ) -> Result<Option<Ending>, Error> {
        if self.trials.used() == 0 && self.trials.remaining() > 0 {
            let affordable = self.baselines.iter().take(self.trials.remaining() as usize);
            let round = Vec::from_iter(affordable.copied());
            search_runs.announce("running the scenario as it is".to_owned());
            return self.run_round(search_runs, &round).map(|()| None);
        }
        if let Some(position) = self.unmeasurable_requirement() {
            return Ok(Some(Ending::GaveUp(Reason::Unmeasurable(position))));
        }
        match self.best_pass() {
            Some(id) => self.settle(search_runs, id),
            None => self.explore(search_runs),
        }
    }

    /// Runs a round of new candidates on all the search's seeds, even if some trial passes already.
    /// Returns whether the proposers had any.
    pub fn survey(&mut self, search_runs: &mut SearchRuns<'_>) -> Result<bool, Error> {
        let seeds = self.trials.search_seeds.clone();
        let round = self.ask_proposers(Scope::ALL, self.trials.remaining() / seeds.len() as u64);
        search_runs.announce(format!("trying {}", counted(round.len() as u64, "candidate")));
        let requests = round.iter().flat_map(|&id| seeds.iter().map(move |&seed| (id, seed)));
        self.trials.run(search_runs, requests)?;
        Ok(!round.is_empty())
    }

    /// The position of a requirement that no run has a figure for, although some ran without a defect.
    fn unmeasurable_requirement(&self) -> Option<usize> {
        let results = || self.trials.tried().filter_map(|(_, trial)| trial.result.as_ref());
        let has_no_figure =
            |&position: &usize| results().all(|it| it.requirements[position].worst.is_none());
        let position = (0..self.trials.goal.requirements.len()).find(has_no_figure);
        position.filter(|_| results().any(|result| result.defects.is_empty()))
    }

    /// The cheapest trial that has failed on no seed. Of equally cheap ones it is that with the most
    /// room, which is the most likely to be confirmed.
    fn best_pass(&self) -> Option<TrialId> {
        let mut passes = Vec::from_iter(self.trials.tried().filter(|(_, trial)| trial.passes()));
        if self.is_cautious() {
            let most_room = passes.iter().map(|(_, it)| -it.shortfall()).fold(0.0, f64::max);
            let least_room =
                if self.has_last_chance() { most_room } else { AMPLE_ROOM.min(most_room / 2.0) };
            passes.retain(|(_, trial)| -trial.shortfall() >= least_room);
        }
        let best = passes.into_iter().min_by(|(_, a), (_, b)| {
            let by_expense = a.candidate.expense().total_cmp(&b.candidate.expense());
            by_expense.then(a.shortfall().total_cmp(&b.shortfall()))
        });
        best.map(|(id, _)| id)
    }

    /// Whether a pass with little room should give way to a dearer one with much more. Near the limit of
    /// what cheap changes can do, many pass by luck, and refuting them all would spend the budget.
    fn is_cautious(&self) -> bool {
        let for_two_confirmations = self.confirmer.seeds_wanted(&self.trials) + 2 * FIRST_SEEDS;
        match self.confirmer.failures {
            0 => false,
            MAX_FAILURES.. => true,
            _ => self.trials.remaining() < for_two_confirmations || self.has_last_chance(),
        }
    }

    /// Whether one more refuted pass would leave too few runs to confirm another. The last runs then go to
    /// the pass with the most room.
    fn has_last_chance(&self) -> bool {
        let for_one = self.trials.search_seeds.len() as u64 + FIRST_SEEDS;
        self.trials.remaining() < 2 * for_one + MAX_COUNTEREXAMPLES as u64
    }

    /// Takes the trial `id`, which has failed on no seed so far, one step towards being the answer.
    fn settle(
        &mut self,
        search_runs: &mut SearchRuns<'_>,
        id: TrialId,
    ) -> Result<Option<Ending>, Error> {
        let missing = self.trials.missing_seeds(id);
        if missing.len() as u64 + MIN_SEEDS > self.trials.remaining() {
            return Ok(Some(Ending::GaveUp(Reason::Unconfirmed(id))));
        }
        if !missing.is_empty() {
            search_runs.announce("checking a pass on the search's other seeds".to_owned());
            // Most lucky passes fail on the lead seed, which is the hardest, so that is run alone first.
            let count = if missing[0] == self.trials.lead_seed() { 1 } else { missing.len() };
            self.trials.run(search_runs, missing[..count].iter().map(|&seed| (id, seed)))?;
            return Ok(None);
        }
        if self.widen_seeds(search_runs, id)? {
            return Ok(None);
        }
        let for_confirming = self.confirmer.seeds_wanted(&self.trials).min(FIRST_SEEDS);
        let other_seeds = self.trials.search_seeds.len() as u64 - 1;
        if self.simplify(search_runs, id, for_confirming + other_seeds)?
            || self.try_cheaper_purchases(search_runs, id)?
            || self.try_other_steps(search_runs, id)?
            || self.try_cheaper(search_runs, id)?
        {
            return Ok(None);
        }
        // If this one is refuted, there must be runs left to confirm the next.
        let has_rival = self.trials.tried().any(|(other, trial)| other != id && trial.passes());
        let for_rival = for_confirming + other_seeds + MAX_COUNTEREXAMPLES as u64;
        let reserve = stress::MIN_RUNS + if has_rival { for_rival } else { 0 };
        Ok(match self.confirmer.confirm(&mut self.trials, search_runs, id, reserve)? {
            Finding::Confirmed(confirmation) => Some(Ending::Confirmed(id, confirmation)),
            Finding::Undecided => Some(Ending::GaveUp(Reason::Unconfirmed(id))),
            Finding::Refuted => {
                self.adopt_worst_seeds(id);
                self.try_upgrades(search_runs, id)?;
                None
            }
        })
    }

    /// Runs the settings of the trial `id`, which has been refuted, on the next dearer purchases. Its own
    /// hardware may never be enough, and the search then needs something modest to fall back on.
    fn try_upgrades(&mut self, search_runs: &mut SearchRuns<'_>, id: TrialId) -> Result<(), Error> {
        if self.trials[id].candidate.purchase().is_empty() {
            return Ok(());
        }
        let with_room =
            self.trials.tried().filter(|(_, it)| it.passes() && -it.shortfall() >= AMPLE_ROOM);
        let limit = with_room.map(|(_, it)| it.candidate.expense()).min_by(Expense::total_cmp);
        let mut round = self.purchases.upgrades(&mut self.trials, id, limit);
        round.truncate(self.spare_runs() as usize);
        search_runs.announce("trying the same settings on dearer hardware".to_owned());
        self.run_round(search_runs, &round)
    }

    /// Runs the trial `id` on further seeds, which join the search's, if that has very few. Simplifying
    /// a trial that was only lucky takes many runs. Returns whether it ran any.
    fn widen_seeds(
        &mut self,
        search_runs: &mut SearchRuns<'_>,
        id: TrialId,
    ) -> Result<bool, Error> {
        let count = SEEDS_FOR_SIMPLIFYING.saturating_sub(self.trials.search_seeds.len() as u64);
        let has_several_changes = self.trials[id].candidate.changes.len() > 1;
        if count == 0 || !has_several_changes || self.spare_runs() < MAX_ROUND {
            return Ok(false);
        }
        let seeds = self.confirmer.next_seed..self.confirmer.next_seed + count;
        self.confirmer.next_seed = seeds.end;
        search_runs.announce("checking a pass on further seeds".to_owned());
        self.trials.run(search_runs, seeds.clone().map(|seed| (id, seed)))?;
        self.adopt_worst_seeds(id);
        let others = Vec::from_iter(seeds.filter(|seed| !self.trials.search_seeds.contains(seed)));
        self.trials.search_seeds.extend(others);
        Ok(true)
    }

    /// Puts the seeds on which the trial `id` failed worst in front of the search's seeds, because a pass
    /// on those says the most.
    fn adopt_worst_seeds(&mut self, id: TrialId) {
        let trials = &mut self.trials;
        let fresh = trials[id].runs.keys().filter(|seed| !trials.search_seeds.contains(seed));
        let mut worst =
            Vec::from_iter(fresh.filter_map(|&it| Some((trials.shortfall_on(id, it)?, it))));
        worst.sort_by(|a, b| b.0.total_cmp(&a.0));
        worst.retain(|&(shortfall, _)| shortfall > 0.0);
        worst.truncate(MAX_COUNTEREXAMPLES);
        trials.search_seeds.splice(..0, worst.into_iter().map(|(_, seed)| seed));
    }

    /// Runs the simplifications of the trial `id`, but leaves `reserve` runs. Returns whether it ran any.
    fn simplify(
        &mut self,
        search_runs: &mut SearchRuns<'_>,
        id: TrialId,
        reserve: u64,
    ) -> Result<bool, Error> {
        let mut round = simplifications(&mut self.trials, id);
        round.truncate(self.trials.remaining().saturating_sub(reserve) as usize);
        search_runs.announce("looking for changes that are not needed".to_owned());
        self.run_round(search_runs, &round)?;
        Ok(!round.is_empty())
    }

    /// If the trial `id` has one setting changed and little room, runs that setting's other steps, which
    /// are no more trouble. Returns whether it ran any.
    fn try_other_steps(
        &mut self,
        search_runs: &mut SearchRuns<'_>,
        id: TrialId,
    ) -> Result<bool, Error> {
        let trial = &self.trials[id];
        let (scheme, expense) = (trial.candidate.scheme, trial.candidate.expense());
        let [change] = &trial.candidate.changes[..] else { return Ok(false) };
        if change.class != Class::Setting || -trial.shortfall() >= AMPLE_ROOM {
            return Ok(false);
        }
        let steps =
            self.trials.catalogues[scheme].changes().iter().filter(|it| it.group == change.group);
        let mut round = Vec::new();
        for changes in Vec::from_iter(steps.map(|step| step.added_to(&[]))) {
            let admitted = Scope::ALL.admit(&mut self.trials, scheme, changes);
            round.extend(
                admitted.filter(|&other| self.trials[other].candidate.expense() <= expense),
            );
        }
        round.truncate(self.spare_runs().min(MAX_ROUND) as usize);
        search_runs.announce("trying other steps of the same change".to_owned());
        self.run_round(search_runs, &round)?;
        Ok(!round.is_empty())
    }

    /// Runs a round of settings on a purchase that is cheaper than that of the trial `id`. Returns whether
    /// it ran any.
    fn try_cheaper_purchases(
        &mut self,
        search_runs: &mut SearchRuns<'_>,
        id: TrialId,
    ) -> Result<bool, Error> {
        let (limit, spare_runs) = (self.trials[id].candidate.expense(), self.spare_runs());
        let round = self.purchases.propose(&mut self.trials, Some(limit), spare_runs);
        let count = counted(round.len() as u64, "candidate");
        search_runs.announce(format!("trying {count} on cheaper hardware"));
        self.run_round(search_runs, &round)?;
        Ok(!round.is_empty())
    }

    /// How many purchases are cheaper than that of the trial `id`, and have not been searched to the end.
    pub(super) fn open_purchases(&mut self, id: TrialId) -> usize {
        self.purchases.count_open(&self.trials, self.trials[id].candidate.expense())
    }

    /// Runs a round of candidates that are cheaper than the trial `id`. Returns whether it ran any.
    fn try_cheaper(
        &mut self,
        search_runs: &mut SearchRuns<'_>,
        id: TrialId,
    ) -> Result<bool, Error> {
        let expense = self.trials[id].candidate.expense();
        let allowed = if expense.is_lowest_tier() { 1 } else { CHEAPER_ROUNDS };
        let done = self.cheaper_rounds.iter().filter(|&&tier| tier == expense.tier()).count();
        let Some(class) = expense.class.filter(|_| done < allowed && !self.is_cautious()) else {
            return Ok(false);
        };
        let scope = Scope { class, cheaper_than: Some(expense), is_last_resort: false };
        let round = self.propose(scope);
        if !round.is_empty() {
            self.cheaper_rounds.push(expense.tier());
            search_runs
                .announce(format!("trying {}", counted(round.len() as u64, "cheaper candidate")));
            self.run_round(search_runs, &round)?;
        }
        Ok(!round.is_empty())
    }

    /// Runs a round of new candidates. If there are none, it simplifies the one that came closest.
    fn explore(&mut self, search_runs: &mut SearchRuns<'_>) -> Result<Option<Ending>, Error> {
        while let Some(&Stage { scope, until_share }) = self.stages.last()
            && self.spare_runs() > 0
        {
            let used = self.trials.used();
            let has_runs = (used as f64) < until_share * (used + self.spare_runs()) as f64;
            let spare_runs = self.spare_runs();
            let round = match scope {
                _ if !has_runs => Vec::new(),
                Some(scope) => self.propose(scope),
                None => self.purchases.propose(&mut self.trials, None, spare_runs),
            };
            if round.is_empty() {
                self.stages.pop();
                continue;
            }
            let what = match scope.map_or(Class::Hardware, |it| it.class) {
                Class::Setting => "settings",
                Class::Placement => "settings or placement",
                Class::Hardware => "settings, placement or hardware",
            };
            let count = counted(round.len() as u64, "change");
            search_runs.announce(format!("trying {count} of {what}"));
            self.run_round(search_runs, &round)?;
            return Ok(None);
        }
        if let Some(&closest) = self.trials.closest_first().first()
            && self.simplify(search_runs, closest, 0)?
        {
            return Ok(None);
        }
        if self.complete_best(search_runs)? {
            return Ok(None);
        }
        let reason = if self.stages.is_empty() { Reason::Exhausted } else { Reason::OutOfBudget };
        Ok(Some(Ending::GaveUp(reason)))
    }

    /// Runs the best trial so far on the rest of the search's seeds, since a verdict on those may put it
    /// behind another. Returns whether it ran any.
    fn complete_best(&mut self, search_runs: &mut SearchRuns<'_>) -> Result<bool, Error> {
        let Some(id) = self.trials.best_of(|_| true) else { return Ok(false) };
        let missing = self.trials.missing_seeds(id);
        if missing.is_empty() || missing.len() as u64 > self.trials.remaining() {
            return Ok(false);
        }
        search_runs.announce("checking the closest on the search's other seeds".to_owned());
        self.trials.run(search_runs, missing.into_iter().map(|seed| (id, seed)))?;
        Ok(true)
    }

    fn propose(&mut self, scope: Scope) -> Vec<TrialId> {
        let size = (self.trials.budget / MIN_ROUNDS).clamp(2, MAX_ROUND).min(self.spare_runs());
        self.ask_proposers(scope, size)
    }

    fn ask_proposers(&mut self, scope: Scope, size: u64) -> Vec<TrialId> {
        if size == 0 {
            return Vec::new();
        }
        let rounds = self.proposers.iter_mut();
        let mut rounds = rounds.map(|it| it.propose(&mut self.trials, scope, size as usize));
        rounds.find(|round| !round.is_empty()).unwrap_or_default()
    }

    /// The runs that may go to new candidates. The rest are kept for simplifying and confirming one.
    fn spare_runs(&self) -> u64 {
        let trials = &self.trials;
        let closest = trials.closest_first().first().map(|&id| trials[id].candidate.changes.len());
        let for_simplifying = closest.unwrap_or(0) as u64 + trials.search_seeds.len() as u64;
        // After a failed confirmation, one on fewer seeds is better than no further search.
        let for_confirming = self.confirmer.seeds_wanted(trials).min(2 * FIRST_SEEDS);
        let reserve = for_simplifying + for_confirming + stress::MIN_RUNS;
        trials.remaining().saturating_sub(reserve.min(trials.budget / 2))
    }

    fn run_round(
        &mut self,
        search_runs: &mut SearchRuns<'_>,
        round: &[TrialId],
    ) -> Result<(), Error> {
        let seed = self.trials.lead_seed();
        self.trials.run(search_runs, round.iter().map(|&id| (id, seed)))
    }
}
