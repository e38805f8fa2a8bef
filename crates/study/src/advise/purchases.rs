//! The search of settings on each purchase in turn, from the cheapest up.
//!
//! The settings that suit one fabric say little about another. Hardware that fails with the scenario's
//! settings may well pass with its own, so a purchase is not ruled out by one run.

use super::candidate::{Candidate, Expense};
use super::causes::{CauseFollower, MAX_SCHEMES};
use super::proposer::Scope;
use super::trials::{MIN_GAIN, TrialId, Trials};
use crate::changes::{Catalogue, Change, Class, is_ruled_out};

/// Only this many of the cheapest combinations of the listed hardware are considered.
const MAX_PURCHASES: usize = 256;

/// The most candidates in one round. Rounds are small, because many purchases may share the budget.
const MAX_ROUND: usize = 4;

/// About how many runs it takes to give a purchase up.
const RUNS_PER_PURCHASE: u64 = 6;

/// A purchase that has come closer than every cheaper one is given up after this many rounds in a row
/// have found nothing closer. Any other is given up after one.
const MAX_IDLE_ROUNDS: usize = 2;

/// The combinations of the hardware that the user listed, and how far each has been searched.
pub(super) struct Purchases {
    /// The cheapest comes first.
    all: Vec<Purchase>,
    /// The position of the one that was searched last.
    current: Option<usize>,
}

struct Purchase {
    hardware: Vec<Change>,
    expense: Expense,
    state: State,
}

enum State {
    Untried,
    Searching(Search),
    /// It was searched, and this is the shortfall of its closest trial.
    GivenUp(f64),
    /// It cannot be built, or a bound shows that no setting would do.
    RuledOut,
}

#[derive(Default)]
struct Search {
    /// What a change gained on other hardware would mislead, so each purchase has its own.
    follower: CauseFollower,
    /// The closest trial at the start of the last round.
    closest: Option<TrialId>,
    idle_rounds: usize,
}

impl Purchases {
    pub fn new(catalogues: &[Catalogue]) -> Self {
        let mut listed = Vec::new();
        for change in catalogues.iter().flat_map(Catalogue::changes) {
            if change.class == Class::Hardware && !listed.contains(&change) {
                listed.push(change);
            }
        }
        let least_expense = |hardware: &[Change]| {
            let expenses = catalogues.iter().map(|it| Expense::at_least(it, hardware));
            expenses.min_by(Expense::total_cmp).expect("a search has a scheme")
        };
        let mut sets = vec![Vec::<Change>::new()];
        for change in listed {
            let fits = |set: &&Vec<Change>| !set.iter().any(|other| other.excludes(change));
            sets.extend(Vec::from_iter(sets.iter().filter(fits).map(|set| change.added_to(set))));
            sets.sort_by(|a, b| least_expense(a).total_cmp(&least_expense(b)));
            sets.truncate(MAX_PURCHASES + 1);
        }
        sets.retain(|set| !set.is_empty());
        let all = sets.into_iter().map(|hardware| Purchase {
            expense: least_expense(&hardware),
            hardware,
            state: State::Untried,
        });
        Self { all: all.collect(), current: None }
    }

    /// Returns the next round of candidates, which buy less than `limit` does if that is given. It
    /// returns none once every such purchase has been given up. All further rounds may take `spare_runs`.
    pub fn propose(
        &mut self,
        trials: &mut Trials,
        limit: Option<Expense>,
        spare_runs: u64,
    ) -> Vec<TrialId> {
        let count = MAX_ROUND.min(spare_runs as usize);
        let scope = Scope { class: Class::Hardware, cheaper_than: limit, is_last_resort: false };
        while count > 0
            && let Some(position) = self.next(trials, limit, spare_runs)
        {
            self.current = Some(position);
            let (cheaper, rest) = self.all.split_at_mut(position);
            let given_up = cheaper.iter().filter_map(|it| match it.state {
                State::GivenUp(shortfall) => Some(shortfall),
                _ => None,
            });
            let to_beat = given_up.fold(f64::INFINITY, f64::min);
            let round = rest[0].propose(trials, scope, count, to_beat);
            if !round.is_empty() {
                return round;
            }
        }
        Vec::new()
    }

    /// Returns untried candidates that have the settings of the trial `id` on the next dearer purchases,
    /// which buy less than `limit` does if that is given.
    pub fn upgrades(
        &mut self,
        trials: &mut Trials,
        id: TrialId,
        limit: Option<Expense>,
    ) -> Vec<TrialId> {
        let candidate = &trials[id].candidate;
        let (scheme, expense, settings) =
            (candidate.scheme, candidate.expense(), candidate.without_hardware());
        let open = self.open(trials, limit).into_iter().map(|position| &self.all[position]);
        let dearer = open.filter(|it| expense.buys_less_than(it.expense)).map(|it| &it.hardware);
        let upgrade = |hardware: &Vec<Change>| {
            Scope::ALL.admit(trials, scheme, on(hardware, settings.clone()))
        };
        dearer.take(MAX_ROUND).filter_map(upgrade).collect()
    }

    /// How many purchases that are smaller than `limit` have been neither ruled out nor given up.
    pub fn count_open(&mut self, trials: &Trials, limit: Expense) -> usize {
        self.open(trials, Some(limit)).len()
    }

    /// The positions of the purchases that are still worth runs.
    fn open(&mut self, trials: &Trials, limit: Option<Expense>) -> Vec<usize> {
        let mut open = Vec::new();
        for (position, purchase) in self.all.iter_mut().enumerate() {
            if limit.is_some_and(|limit| !purchase.expense.buys_less_than(limit)) {
                break;
            }
            if matches!(purchase.state, State::Untried) {
                let is_hopeless = |catalogue| {
                    let requirements = &trials.goal.requirements;
                    is_ruled_out(catalogue, &purchase.hardware, requirements, trials.lead_seed())
                };
                purchase.state = match trials.catalogues.iter().all(is_hopeless) {
                    true => State::RuledOut,
                    false => State::Searching(Search::default()),
                };
            }
            if matches!(purchase.state, State::Searching(_)) {
                open.push(position);
            }
        }
        open
    }

    /// The position of the purchase to search. That is the cheapest if the runs suffice for all.
    /// Otherwise they would all go to the least likely ones, so the range of prices is bisected.
    fn next(&mut self, trials: &Trials, limit: Option<Expense>, spare_runs: u64) -> Option<usize> {
        let open = self.open(trials, limit);
        if let Some(current) = self.current.filter(|it| open.contains(it)) {
            return Some(current);
        }
        if open.len() as u64 * RUNS_PER_PURCHASE <= spare_runs {
            return open.first().copied();
        }
        let up_to_dearest = &self.all[..*open.last()?];
        let failed = up_to_dearest.iter().rposition(|it| matches!(it.state, State::GivenUp(_)));
        let dearer = Vec::from_iter(open.into_iter().filter(|&it| Some(it) > failed));
        Some(dearer[(dearer.len() - 1) / 2])
    }
}

impl Purchase {
    /// Returns the next round on this hardware, or else gives it up. `to_beat` is the least shortfall
    /// of any cheaper purchase.
    fn propose(
        &mut self,
        trials: &mut Trials,
        scope: Scope,
        count: usize,
        to_beat: f64,
    ) -> Vec<TrialId> {
        let State::Searching(search) = &mut self.state else { return Vec::new() };
        if search.closest.is_none() {
            let mut round = starting_points(trials, &self.hardware, scope);
            round.truncate(count);
            if !round.is_empty() {
                return round;
            }
        }
        let has_it = |id: &TrialId| trials[*id].candidate.purchase() == self.hardware;
        let own = trials.closest_first().into_iter().filter(has_it);
        let parents = first_of_each_scheme(trials, own.filter(|&id| !trials[id].passes()));
        let closest = parents.first().copied();
        let shortfall = closest.map_or(f64::INFINITY, |id| trials[id].shortfall());
        search.idle_rounds = if closest == search.closest { search.idle_rounds + 1 } else { 0 };
        search.closest = closest;

        let patience = if shortfall + MIN_GAIN < to_beat { MAX_IDLE_ROUNDS } else { 1 };
        let mut round = Vec::new();
        if search.idle_rounds < patience {
            round = search.follower.propose_on_same_hardware(trials, &parents, scope, count);
        }
        if round.is_empty() {
            self.state = State::GivenUp(shortfall);
        }
        round
    }
}

/// The untried candidates that a search of this `hardware` begins with. Each promising scheme has it
/// alone, and with the settings and placement that have done best on any hardware.
fn starting_points(trials: &mut Trials, hardware: &[Change], scope: Scope) -> Vec<TrialId> {
    let closest_first = trials.closest_first();
    let mut round = Vec::new();
    for closest in first_of_each_scheme(trials, closest_first.iter().copied()) {
        let scheme = trials[closest].candidate.scheme;
        let candidates = closest_first.iter().map(|&id| &trials[id].candidate);
        let mut settings =
            candidates.filter(|it| it.scheme == scheme).map(Candidate::without_hardware);
        let best = settings.find(|it| !it.is_empty()).unwrap_or_default();
        for settings in [best, Vec::new()] {
            let admitted = scope.admit(trials, scheme, on(hardware, settings));
            round.extend(admitted.filter(|id| !round.contains(id)));
        }
    }
    round
}

/// These `settings` together with this `hardware`.
fn on(hardware: &[Change], settings: Vec<Change>) -> Vec<Change> {
    hardware.iter().fold(settings, |all, it| it.added_to(&all))
}

fn first_of_each_scheme(trials: &Trials, ids: impl Iterator<Item = TrialId>) -> Vec<TrialId> {
    let mut firsts: Vec<TrialId> = Vec::new();
    for id in ids {
        let scheme = trials[id].candidate.scheme;
        if firsts.iter().all(|&other| trials[other].candidate.scheme != scheme) {
            firsts.push(id);
        }
    }
    firsts.truncate(MAX_SCHEMES);
    firsts
}
