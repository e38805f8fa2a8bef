//! The search method that follows what was measured. It takes the candidate of each scheme that came
//! closest, and adds the changes that the bounds and the waits of its misses suggest. It does no reruns
//! for causes, because trying a change tests it just as well.

use std::collections::{HashSet, VecDeque};

use fabric_verdict::advice::Evaluation;
use itertools::Itertools;

use super::candidate::Expense;
use super::combine::combinations;
use super::proposer::{Proposer, Scope};
use super::trials::{MIN_GAIN, TrialId, Trials};
use crate::changes::{Change, Class};

/// How many of the suggestions of each class are tried on one parent before the search moves on.
/// The user listed the hardware, so all of that is tried.
const MAX_SUGGESTIONS: usize = 16;

/// One bottleneck can hide another, so a change that did not help before is tried again if it is
/// among this many first suggestions for a new parent.
const MAX_RETRIED: usize = 3;

/// How many schemes are searched at once, until all else has failed.
pub(super) const MAX_SCHEMES: usize = 3;

/// How many parents each scheme has once all else has failed.
const LAST_RESORT_PARENTS: usize = 3;

/// Follows causes, and remembers what each change gained.
#[derive(Default)]
pub(crate) struct CauseFollower {
    steps: Vec<Step>,
}

/// A candidate that was made by adding one change to another.
struct Step {
    parent: TrialId,
    change: Change,
    child: TrialId,
}

/// A candidate that may be proposed.
struct Extension {
    parent: TrialId,
    changes: Vec<Change>,
    /// The change that was added to the parent's, unless there were several.
    added: Option<Change>,
}

impl Proposer for CauseFollower {
    fn propose(&mut self, trials: &mut Trials, scope: Scope, count: usize) -> Vec<TrialId> {
        let mut queues = Vec::new();
        for parents in parents(trials, scope) {
            let extensions = |parent| self.extensions(trials, parent, scope, scope.class);
            queues.push(parents.into_iter().flat_map(extensions).collect());
        }
        self.take_turns(trials, queues, scope, count)
    }
}

/// For each scheme that is worth searching, the failed trials to build on. The most promising
/// scheme comes first, and it is one that is on sale if there is any.
pub(super) fn parents(trials: &Trials, scope: Scope) -> Vec<Vec<TrialId>> {
    let per_scheme = if scope.is_last_resort { LAST_RESORT_PARENTS } else { 1 };
    let mut by_scheme: Vec<Vec<TrialId>> = Vec::new();
    for id in trials.closest_first() {
        let candidate = &trials[id].candidate;
        if trials[id].passes() || !scope.allows(candidate.expense()) {
            continue;
        }
        // A single change may do what the passing candidate needs several for.
        let may_be_cheaper = scope.cheaper_than.is_some() && candidate.changes.is_empty();
        match by_scheme.iter_mut().find(|it| trials[it[0]].candidate.scheme == candidate.scheme) {
            Some(parents) if parents.len() < per_scheme || may_be_cheaper => parents.push(id),
            Some(_) => {}
            None => by_scheme.push(vec![id]),
        }
    }
    let is_on_sale = |parents: &Vec<TrialId>| trials[parents[0]].candidate.hardware.is_on_sale();
    if let Some(position) = by_scheme.iter().position(is_on_sale) {
        by_scheme[..=position].rotate_right(1);
    }
    if !scope.is_last_resort {
        by_scheme.truncate(MAX_SCHEMES);
    }
    by_scheme
}

impl CauseFollower {
    /// Returns at most `count` untried candidates that add settings or a placement to the `parents`.
    pub(super) fn propose_on_same_hardware(
        &mut self,
        trials: &mut Trials,
        parents: &[TrialId],
        scope: Scope,
        count: usize,
    ) -> Vec<TrialId> {
        let extensions = |&parent| self.extensions(trials, parent, scope, Class::Placement).into();
        let queues = parents.iter().map(extensions).collect();
        self.take_turns(trials, queues, scope, count)
    }

    /// Fills a round from the `queues`, of which there is one for each scheme.
    fn take_turns(
        &mut self,
        trials: &mut Trials,
        mut queues: Vec<VecDeque<Extension>>,
        scope: Scope,
        count: usize,
    ) -> Vec<TrialId> {
        // The most promising scheme has three turns for each of the others'.
        let extra = std::iter::repeat_n(0, queues.len().min(1));
        let turns = Vec::from_iter(extra.clone().chain(0..queues.len()).chain(extra));
        let mut batch = Vec::new();
        for &turn in turns.iter().cycle() {
            if batch.len() == count || queues.iter().all(VecDeque::is_empty) {
                break;
            }
            while let Some(Extension { parent, changes, added }) = queues[turn].pop_front() {
                let admitted = scope.admit(trials, trials[parent].candidate.scheme, changes);
                if let Some(child) = admitted.filter(|child| !batch.contains(child)) {
                    self.steps.extend(added.map(|change| Step { parent, change, child }));
                    batch.push(child);
                    break;
                }
            }
        }
        batch
    }

    /// What to try on top of `parent`, the most promising first. No addition is of a class above `dearest`.
    fn extensions(
        &self,
        trials: &mut Trials,
        parent: TrialId,
        scope: Scope,
        dearest: Class,
    ) -> Vec<Extension> {
        let catalogue = trials.catalogue_of(parent);
        let candidate = &trials[parent].candidate;
        let made = &candidate.changes;
        let result = trials[parent].result.as_ref().expect("a parent has been run");
        // Most settings cannot beat a bound, and are not worth a run then.
        let is_bounded = misses_a_bound(result) && !scope.is_last_resort;
        // Whatever else is set, a cut can take some last packet, which then waits for the timeout.
        let must_recover = trials.has_too_long_timeouts(parent) && !scope.is_last_resort;
        let is_open = |change: &Change| {
            change.class <= dearest
                && (!must_recover || change.can_outlast_a_loss())
                && (!is_bounded || change.can_beat_a_bound())
                && scope.allows(Expense::at_least(
                    &trials.catalogues[candidate.scheme],
                    &change.added_to(made),
                ))
        };

        let mut suggested = catalogue.suggest(made, &result.requirements);
        // Waits are measured only for missed requirements, so nothing is suggested against a defect. And
        // the user would not have listed hardware without wanting it tried.
        let is_wanted = |change: &&Change| {
            let tries_all = scope.is_last_resort || !result.defects.is_empty();
            (tries_all || change.class == Class::Hardware) && !suggested.contains(change)
        };
        let others = Vec::from_iter(catalogue.changes().iter().filter(is_wanted).cloned());
        suggested.extend(others);
        suggested.retain(is_open);

        let gains = suggested.iter().map(|change| self.gain(trials, candidate.scheme, change));
        let gains = Vec::from_iter(gains);
        let mut helpful =
            Vec::from_iter(suggested.iter().zip(&gains).filter_map(|(change, gain)| {
                gain.filter(|&gain| gain > MIN_GAIN).map(|gain| (gain, change))
            }));
        helpful.sort_by(|a, b| b.0.total_cmp(&a.0));
        let helpful = Vec::from_iter(helpful.into_iter().map(|(_, change)| change.clone()));
        let cures = result.shortfalls().map(|missed| {
            Vec::from_iter(
                catalogue.suggest(made, std::slice::from_ref(missed)).into_iter().filter(is_open),
            )
        });
        let combinations = combinations(made, &helpful, &Vec::from_iter(cures));

        let mut singles = helpful;
        for (position, (change, gain)) in suggested.iter().zip(gains).enumerate() {
            let in_class =
                suggested[..position].iter().filter(|it| it.class == change.class).count();
            let limit = if gain.is_some() { MAX_RETRIED } else { MAX_SUGGESTIONS };
            if in_class < limit || change.class == Class::Hardware || scope.is_last_resort {
                singles.push(change.clone());
            }
        }
        singles.retain(|change| !trials.has_tried(candidate.scheme, &change.added_to(made)));
        // One wait can hide another, so a round tries each remedy before it tries any twice.
        let (firsts, others): (Vec<_>, Vec<_>) = {
            let mut seen = HashSet::new();
            singles.into_iter().partition(|change| seen.insert(change.remedy()))
        };
        let mut singles = [firsts, others].concat();
        // The cheaper classes have had their turn when a dearer one is opened.
        if scope.cheaper_than.is_none() && !scope.is_last_resort {
            singles.sort_by_key(|change| change.class != scope.class);
        }
        let combinations = combinations.into_iter();
        let combinations = combinations.map(|changes| Extension { parent, changes, added: None });
        let single = |change: Change| Extension {
            parent,
            changes: change.added_to(made),
            added: Some(change),
        };
        combinations.interleave(singles.into_iter().map(single)).collect()
    }

    /// How much closer `change` brought this `scheme` when it was last added alone, on the lead seed.
    fn gain(&self, trials: &Trials, scheme: usize, change: &Change) -> Option<f64> {
        let shortfall = |id| trials.shortfall_on(id, trials.lead_seed());
        let is_same =
            |step: &&Step| step.change == *change && trials[step.parent].candidate.scheme == scheme;
        let mut steps = self.steps.iter().rev().filter(is_same);
        steps.find_map(|step| {
            // An estimate is too rough to show that a change is of no use.
            let gain = shortfall(step.parent)? - shortfall(step.child)?;
            (gain > MIN_GAIN || trials[step.child].estimated_seed.is_none()).then_some(gain)
        })
    }
}

/// Whether a run's own bound shows that a requirement cannot be met on its hosts and links.
pub(super) fn misses_a_bound(result: &Evaluation) -> bool {
    result.shortfalls().any(|missed| {
        let bound = missed.diagnosis.as_ref().and_then(|it| it.best_possible.as_ref());
        bound.is_some_and(|bound| !missed.requirement.is_met_by(bound.figure.0))
    })
}
