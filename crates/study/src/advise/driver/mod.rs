//! The search itself: which round of runs comes next, and when to stop.
//!
//! The runs of a round do not wait for each other, so each round has all that can be decided from the
//! trials so far. Its size never depends on the machine, and so neither does the answer.
//!
//! - The first round runs each scheme as the scenario has it.
//! - While nothing passes, the [`Proposer`]s fill the round, within the present [`Stage`].
//! - Otherwise the round is about the cheapest pass. It has that trial's rivals, which are its
//!   simplifications and other cheaper candidates, beside the seeds that confirm it.
//!
//! A rival that passes is the subject of the next round. The search ends when the cheapest pass is
//! confirmed and has no rival left, so the answer has no needless change.
//!
//! A search that compares schemes must treat all alike, whichever passes first. It therefore takes
//! [`Driver::survey`] as its step, and confirms each scheme's result at the end.

mod exploring;

use fabric_measure::phrases::counted;
use fabric_verdict::advice::Confirmation;
use itertools::Itertools;

use super::candidate::Expense;
use super::confirm::{Confirmer, FIRST_SEEDS, MIN_SEEDS, Need};
use super::proposer::{Proposer, Scope};
use super::purchases::Purchases;
use super::simplify::{other_steps, simplifications};
use super::stages::Stage;
use super::stress;
use super::trials::{MIN_GAIN, Trial, TrialId, Trials};
use crate::{Error, SearchRuns};

/// The most candidates that the proposers give for one round.
pub(super) const MAX_ROUND: u64 = 16;

/// The most for a round on standard hardware, and for every round if runs must be saved.
const SMALL_ROUND: u64 = 8;

/// A small budget is divided into about this many rounds, so that later ones can build on earlier.
const MIN_ROUNDS: u64 = 10;

/// How many rounds look for something cheaper, if the cheapest pass needs special hardware, another
/// placement or a purchase. If only fewer changes could be cheaper, or if runs must be saved, there is one.
const CHEAPER_ROUNDS: usize = 3;

/// After this many failed confirmations, the search prefers room to cheapness.
const MAX_FAILURES: u64 = 3;

/// A pass that leaves this share of every limit on the search's seeds has enough room.
const AMPLE_ROOM: f64 = 0.15;

/// A pass that has had fresh seeds gives way only to one that leaves this much more of the tightest limit.
const MIN_ROOM_TO_REPLACE: f64 = 0.03;

/// A pass with more changes than this is likely to lose some. While its rivals run, it gets only the
/// few seeds that show whether it was lucky.
const MAX_CHANGES_IF_LIKELY_FINAL: usize = 3;

/// Runs whose work differs by at most this factor take about as long.
const SIMILAR_WORK: f64 = 1.3;

/// On how many further seeds a scenario with long runs is tried, to find a hard one for the search.
const TRIAL_SEEDS: u64 = 3;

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
    /// The search has not ended yet.
    UnderWay,
}

impl Driver {
    pub fn new(
        trials: Trials,
        baselines: Vec<TrialId>,
        confirmer: Confirmer,
        proposers: Vec<Box<dyn Proposer>>,
    ) -> Self {
        let is_long = baselines.iter().any(|&id| trials[id].candidate.is_long());
        let mut driver = Self {
            stages: Stage::all(&trials.catalogues),
            purchases: Purchases::new(&trials.catalogues),
            trials,
            baselines,
            confirmer,
            proposers,
            cheaper_rounds: Vec::new(),
        };
        if is_long {
            let rounds = if driver.saves_runs() { 1 } else { 2 };
            driver.stages.extend(std::iter::repeat_n(Stage::on_standard_hardware(), rounds));
        }
        driver
    }

    /// Does one step of the search, and returns how it ended if that was the last.
    pub(super) fn step(
        &mut self,
        search_runs: &mut SearchRuns<'_>,
    ) -> Result<Option<Ending>, Error> {
        if self.trials.used() == 0 && self.trials.remaining() > 0 {
            return self.run_baselines(search_runs).map(|()| None);
        }
        if let Some(position) = self.unmeasurable_requirement() {
            return Ok(Some(Ending::GaveUp(Reason::Unmeasurable(position))));
        }
        match self.best_pass() {
            Some(id) => self.settle(search_runs, id),
            None => self.explore(search_runs),
        }
    }

    /// Runs each scheme as the scenario has it. On an easy seed many candidates would pass by luck, and
    /// refuting them takes several rounds. So if runs are long, the search starts on the hardest of a few.
    fn run_baselines(&mut self, search_runs: &mut SearchRuns<'_>) -> Result<(), Error> {
        let (first, lead) = (self.baselines[0], self.trials.lead_seed());
        let affordable = self.baselines.iter().take(self.trials.remaining() as usize);
        let mut round = Vec::from_iter(affordable.map(|&id| (id, lead)));
        let has_room = self.spare_runs() >= round.len() as u64 + MIN_ROUNDS * TRIAL_SEEDS;
        let candidate = &self.trials[first].candidate;
        let is_worthwhile = has_room && candidate.is_long() && !candidate.is_dear();
        let seeds = self.confirmer.skip(if is_worthwhile { TRIAL_SEEDS } else { 0 });
        round.extend(seeds.clone().map(|seed| (first, seed)));
        search_runs.announce("running the scenario as it is".to_owned());
        self.trials.run(search_runs, round)?;
        let shortfall = |seed| self.trials.shortfall_on(first, seed).unwrap_or(f64::NEG_INFINITY);
        let hardest = seeds.max_by(|&a, &b| shortfall(a).total_cmp(&shortfall(b)));
        if let Some(hardest) = hardest.filter(|&seed| shortfall(seed) > shortfall(lead)) {
            self.trials.search_seeds.insert(0, hardest);
        }
        Ok(())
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
    /// room, which is the most likely to be confirmed, unless its runs take far longer.
    pub(super) fn best_pass(&self) -> Option<TrialId> {
        let mut passes = Vec::from_iter(self.trials.tried().filter(|(_, trial)| trial.passes()));
        if self.is_cautious() {
            let most_room = passes.iter().map(|(_, it)| -it.shortfall()).fold(0.0, f64::max);
            let least_room =
                if self.has_last_chance() { most_room } else { AMPLE_ROOM.min(most_room / 2.0) };
            let wanted = self.confirmer.seeds_wanted(&self.trials);
            passes.retain(|&(id, trial)| {
                let has_its_seeds = self.confirmer.seeds_taken(id) >= wanted;
                -trial.shortfall()
                    >= if has_its_seeds { least_room.min(AMPLE_ROOM) } else { least_room }
            });
        }
        let cheapest = passes.iter().map(|(_, it)| it.expense()).min_by(Expense::total_cmp)?;
        passes.retain(|(_, it)| it.expense() == cheapest);
        let least_work =
            passes.iter().map(|(_, it)| it.candidate.work).fold(f64::INFINITY, f64::min);
        passes.retain(|(_, it)| {
            !it.candidate.is_long() || it.candidate.work <= SIMILAR_WORK * least_work
        });
        // The worst of many seeds leaves less room than one seed does, so they are compared on the lead seed.
        let shortfall = |&(id, trial): &(TrialId, &Trial)| {
            let on_lead = self.trials.shortfall_on(id, self.trials.lead_seed());
            let has_seeds = self.confirmer.seeds_taken(id) > 0;
            on_lead.unwrap_or(trial.shortfall()) - if has_seeds { MIN_ROOM_TO_REPLACE } else { 0.0 }
        };
        // Milder steps are proposed first, and a bolder one is not worth a gain that may be luck.
        let least = passes.iter().map(shortfall).fold(f64::INFINITY, f64::min);
        passes.into_iter().find(|it| shortfall(it) <= least + MIN_GAIN).map(|(id, _)| id)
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

    /// Runs the next round about the trial `id`, which is the cheapest that has failed on no seed.
    fn settle(
        &mut self,
        search_runs: &mut SearchRuns<'_>,
        id: TrialId,
    ) -> Result<Option<Ending>, Error> {
        let (missing, lead) = (self.trials.missing_seeds(id), self.trials.lead_seed());
        let unconfirmed = Ok(Some(Ending::GaveUp(Reason::Unconfirmed(id))));
        if !missing.is_empty() && missing.len() as u64 + MIN_SEEDS > self.trials.remaining() {
            return unconfirmed;
        }
        if !self.trials[id].runs.contains_key(&lead) {
            return self.recheck_passes(search_runs, id).map(|()| None);
        }
        let for_confirming = self.confirmer.seeds_wanted(&self.trials).min(FIRST_SEEDS);
        let for_a_pass = for_confirming + self.trials.search_seeds.len() as u64 - 1;
        if self.trials[id].estimated_seed == Some(lead) {
            return self.check_estimate(search_runs, id).map(|()| None);
        }
        // Many passes survive their cuts only by luck, which two seeds show for less than the rivals cost.
        let checks_luck = self.has_dear_cuts() && self.confirmer.seeds_taken(id) == 0;
        let rivals = if checks_luck { Vec::new() } else { self.rivals(id, for_a_pass) };
        let mut round = Vec::from_iter(missing.into_iter().map(|seed| (id, seed)));
        round.extend(rivals.iter().map(|&rival| (rival, lead)));

        // A rival that passes makes the seeds of a confirmation needless, which a short budget cannot afford.
        let (planned, mut fresh) = (round.len() as u64, 0);
        if planned == 0 || self.spare_runs() >= planned + 4 * FIRST_SEEDS {
            // If this one is refuted, there must be runs left to confirm the next.
            let has_next = self.trials.tried().any(|(other, it)| other != id && it.passes());
            let for_next = if has_next { for_a_pass + MAX_COUNTEREXAMPLES as u64 } else { 0 };
            let most_seeds =
                if checks_luck { MIN_SEEDS } else { self.seeds_worth_risking(id, &rivals) };
            let available = self.trials.remaining() - planned;
            match self.confirmer.need(&self.trials, id, available, stress::MIN_RUNS + for_next) {
                Need::Seeds(count) => fresh = count.min(most_seeds),
                _ if planned > 0 => {}
                Need::Nothing => return self.conclude(search_runs, id),
                Need::MoreBudget => return unconfirmed,
            }
        }
        let fresh_seeds = self.confirmer.take_seeds(id, fresh);
        self.trials.survey(id, fresh_seeds.clone().step_by(stress::CONFIRMED_PER_SEED));
        round.splice(..0, fresh_seeds.map(|seed| (id, seed)));
        let (seeds, others) =
            (counted(fresh, "new seed"), counted(rivals.len() as u64, "cheaper candidate"));
        search_runs.announce(match (fresh, rivals.len()) {
            (0, 0) => "checking a pass on the seeds so far".to_owned(),
            (0, _) => format!("trying {others}"),
            (_, 0) => format!("confirming on {seeds}"),
            _ => format!("confirming on {seeds}, and trying {others}"),
        });
        self.trials.run(search_runs, round)?;
        self.learn_from_failure(search_runs, id).map(|()| None)
    }

    /// Confirms the trial `id`, which has had all its seeds, unless a further cut refutes it.
    fn conclude(
        &mut self,
        search_runs: &mut SearchRuns<'_>,
        id: TrialId,
    ) -> Result<Option<Ending>, Error> {
        if !self.trials.cut_further(search_runs, id)? {
            return Ok(Some(Ending::GaveUp(Reason::Unconfirmed(id))));
        }
        if self.trials[id].passes() {
            return Ok(Some(Ending::Confirmed(id, self.confirmer.confirmation(&self.trials, id))));
        }
        self.learn_from_failure(search_runs, id).map(|()| None)
    }

    /// If the trial `id` has just failed its confirmation, makes the search's seeds harder.
    fn learn_from_failure(
        &mut self,
        search_runs: &mut SearchRuns<'_>,
        id: TrialId,
    ) -> Result<(), Error> {
        if !self.trials[id].passes() && self.confirmer.note_failure(id) {
            self.adopt_worst_seeds(id);
            self.try_upgrades(search_runs, id)?;
        }
        Ok(())
    }

    /// Takes the next step for the trial `id`, which has passed only by a fluid estimate. It first loses
    /// the changes that other estimates show to be needless, and then gets one full run.
    fn check_estimate(
        &mut self,
        search_runs: &mut SearchRuns<'_>,
        id: TrialId,
    ) -> Result<(), Error> {
        let mut simpler = simplifications(&mut self.trials, id);
        simpler.retain(|&it| self.trials[it].is_waiting());
        simpler.truncate(self.spare_runs().saturating_sub(1) as usize);
        if simpler.is_empty() {
            search_runs.announce("checking the best estimate with packets".to_owned());
            return self.run_round(search_runs, &[id]);
        }
        self.trials.screen(&simpler);
        search_runs.announce("looking for changes that are not needed".to_owned());
        self.run_round(search_runs, &simpler)
    }

    /// The most fresh seeds that the trial `id` gets beside these `rivals`, any of which may make them needless.
    fn seeds_worth_risking(&self, id: TrialId, rivals: &[TrialId]) -> u64 {
        let trial = &self.trials[id];
        let is_of_lower_tier =
            |&rival: &TrialId| self.trials[rival].expense().tier() < trial.expense().tier();
        // Each simplification may be of a lower tier too, but few of those pass.
        let changes = trial.candidate.changes.len();
        match rivals {
            [] => u64::MAX,
            _ if self.saves_runs() => 0,
            _ if rivals.iter().filter(|it| is_of_lower_tier(it)).count() > changes => 0,
            _ if changes > MAX_CHANGES_IF_LIKELY_FINAL => MIN_SEEDS,
            _ => u64::MAX,
        }
    }

    /// Runs the trial `id`, and the next cheapest passes that lack the lead seed, on that seed. It has
    /// just refuted another pass, so most lucky ones fail on it.
    fn recheck_passes(
        &mut self,
        search_runs: &mut SearchRuns<'_>,
        id: TrialId,
    ) -> Result<(), Error> {
        let lead = self.trials.lead_seed();
        let unchecked = self
            .trials
            .tried()
            .filter(|(other, it)| *other != id && it.passes() && !it.runs.contains_key(&lead));
        let mut others = Vec::from_iter(unchecked);
        others.sort_by(|(_, a), (_, b)| a.expense().total_cmp(&b.expense()));
        others.truncate((self.round_size() / 2).saturating_sub(1) as usize);
        let round = Vec::from_iter([id].into_iter().chain(others.into_iter().map(|(it, _)| it)));
        search_runs.announce("checking what has passed on a harder seed".to_owned());
        self.run_round(search_runs, &round)
    }

    /// The untried candidates that would take the place of the trial `id` if they passed. They leave
    /// `reserve` runs of the budget.
    fn rivals(&mut self, id: TrialId, reserve: u64) -> Vec<TrialId> {
        let mut rivals = simplifications(&mut self.trials, id);
        let (simpler, most) =
            (rivals.len(), self.trials.remaining().saturating_sub(reserve) as usize);
        let (expense, spare_runs) = (self.trials[id].expense(), self.spare_runs());
        let room = |rivals: &[TrialId]| spare_runs.saturating_sub(rivals.len() as u64);
        rivals.extend(self.purchases.propose(&mut self.trials, Some(expense), room(&rivals)));
        if -self.trials[id].shortfall() < AMPLE_ROOM {
            let count = room(&rivals).min(MAX_ROUND) as usize;
            rivals.extend(other_steps(&mut self.trials, id).into_iter().take(count));
        }
        // If only fewer changes could be cheaper, the likely ones have been tried already.
        let (allowed, size) = match expense.is_lowest_tier() {
            true => (1, self.round_size().div_ceil(4)),
            false if self.saves_runs() => (1, self.round_size()),
            false => (CHEAPER_ROUNDS, self.round_size()),
        };
        let done = self.cheaper_rounds.iter().filter(|&&tier| tier == expense.tier()).count();
        if let Some(class) = expense.class.filter(|_| done < allowed && !self.is_cautious()) {
            // Fewer changes of the same tier get one round. The later ones build on a lower tier.
            let limit = if done == 0 { expense } else { expense.tier() };
            let scope = Scope { class, cheaper_than: Some(limit), is_last_resort: false };
            let cheaper = self.ask_proposers(scope, size.min(room(&rivals)));
            self.cheaper_rounds.extend(cheaper.first().map(|_| expense.tier()));
            rivals.extend(cheaper);
        }
        let rivals = Vec::from_iter(rivals.into_iter().unique().take(most));
        // The simplifications also measure what each change is worth, which takes a full run.
        self.trials.screen(rivals.get(simpler..).unwrap_or_default());
        rivals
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

    /// How many purchases are cheaper than that of the trial `id`, and have not been searched to the end.
    pub(super) fn open_purchases(&mut self, id: TrialId) -> usize {
        self.purchases.count_open(&self.trials, self.trials[id].candidate.expense())
    }

    /// Whether each pass must be repeated with cuts, and its runs are long.
    fn has_dear_cuts(&self) -> bool {
        self.trials.survives_cuts && self.trials[self.baselines[0]].candidate.is_long()
    }

    /// Whether a few candidates keep many cores busy, so that runs are worth saving at the cost of rounds.
    fn saves_runs(&self) -> bool {
        self.has_dear_cuts() || self.has_dear_runs()
    }

    fn has_dear_runs(&self) -> bool {
        self.trials[self.baselines[0]].candidate.is_dear()
    }

    fn round_size(&self) -> u64 {
        let most = if self.saves_runs() { SMALL_ROUND } else { MAX_ROUND };
        (self.trials.budget / MIN_ROUNDS).clamp(2, most).min(self.spare_runs())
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
