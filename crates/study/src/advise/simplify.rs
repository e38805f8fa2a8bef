//! Cheaper versions of a candidate. Running them removes needless changes, and measures what each
//! of the others is worth.

use itertools::Itertools;

use super::proposer::Scope;
use super::trials::{TrialId, Trials};
use crate::changes::{Change, Class};

/// Returns the versions of the trial `id` that have fewer changes and have not been run.
pub(super) fn simplifications(trials: &mut Trials, id: TrialId) -> Vec<TrialId> {
    let candidate = &trials[id].candidate;
    let without_one = (0..candidate.changes.len()).map(|it| candidate.without(it));
    let versions =
        Vec::from_iter(shared_with_all_that_pass(trials, id).into_iter().chain(without_one));
    let scheme = candidate.scheme;
    let mut ids = Vec::from_iter(
        versions.into_iter().filter_map(|it| trials.prepare(scheme, it).ok()).unique(),
    );
    ids.retain(|&simpler| trials[simpler].is_waiting());
    ids
}

/// If the trial `id` has one setting changed, returns that setting's untried steps, which are no more trouble.
pub(super) fn other_steps(trials: &mut Trials, id: TrialId) -> Vec<TrialId> {
    let (scheme, expense) = (trials[id].candidate.scheme, trials[id].expense());
    let [change @ Change { class: Class::Setting, .. }] = &trials[id].candidate.changes[..] else {
        return Vec::new();
    };
    let steps = trials.catalogues[scheme].changes().iter().filter(|it| it.group == change.group);
    let steps = Vec::from_iter(steps.map(|step| step.added_to(&[])));
    let mut ids =
        Vec::from_iter(steps.into_iter().filter_map(|it| Scope::ALL.admit(trials, scheme, it)));
    ids.retain(|&other| trials[other].candidate.expense() <= expense);
    ids
}

/// The changes of the trial `id` that every passing trial of its scheme has too. If several changes
/// can each be left out, this tries leaving them all out at once.
fn shared_with_all_that_pass(trials: &Trials, id: TrialId) -> Option<Vec<Change>> {
    let candidate = &trials[id].candidate;
    let mut shared = candidate.changes.clone();
    for (_, other) in trials.tried() {
        if other.passes() && other.candidate.scheme == candidate.scheme {
            shared.retain(|change| other.candidate.changes.contains(change));
        }
    }
    (shared.len() + 1 < candidate.changes.len()).then_some(shared)
}
