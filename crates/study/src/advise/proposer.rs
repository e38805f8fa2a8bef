//! What the driver asks of a search method.

use super::candidate::Expense;
use super::trials::{TrialId, Trials};
use crate::changes::{Change, Class};

/// A candidate whose run costs over this many times that of the scenario waits until all else has failed.
const MAX_WORK_FACTOR: f64 = 4.0;

/// But one may cost this many times as much as the closest so far, so that a number of QPs which has
/// helped can be doubled again.
const MAX_WORK_STEP: f64 = 2.2;

/// A method of choosing candidates. It must decide by results alone, and never by the clock or the
/// machine, so that a search which is begun again finds its runs done.
pub(crate) trait Proposer: Send {
    /// Returns at most `count` untried candidates within the `scope`, which the driver then runs on
    /// the lead seed. It returns none once it has stopped making progress within this scope.
    fn propose(&mut self, trials: &mut Trials, scope: Scope, count: usize) -> Vec<TrialId>;
}

/// Which candidates are wanted.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Scope {
    /// The dearest class of change that may be made.
    pub class: Class,
    /// If some candidate passes already, what that one costs.
    pub cheaper_than: Option<Expense>,
    /// Whether all else has failed, so that unpromising or very long runs are worth doing too.
    pub is_last_resort: bool,
}

impl Scope {
    /// The scope that allows every candidate.
    pub const ALL: Self = Self { class: Class::Hardware, cheaper_than: None, is_last_resort: true };

    /// Whether something of this `expense` is within the scope.
    pub fn allows(self, expense: Expense) -> bool {
        expense.class <= Some(self.class) && self.cheaper_than.is_none_or(|limit| expense < limit)
    }

    /// Returns the trial of this `scheme` with these `changes`, if it is sound, untried and within
    /// the scope.
    pub fn admit(
        self,
        trials: &mut Trials,
        scheme: usize,
        changes: Vec<Change>,
    ) -> Option<TrialId> {
        if !self.allows(Expense::at_least(&trials.catalogues[scheme], &changes)) {
            return None;
        }
        let id = trials.prepare(scheme, changes).ok()?;
        let candidate = &trials[id].candidate;
        let of_scheme = |it: &TrialId| trials[*it].candidate.scheme == scheme;
        let is_within = |factor: f64, other: Option<TrialId>| {
            other.is_some_and(|it| candidate.work <= factor * trials[it].candidate.work)
        };
        let closest = || {
            let is_parent =
                |it: &TrialId| !trials[*it].passes() && self.allows(trials[*it].expense());
            trials.closest_first().into_iter().filter(of_scheme).find(is_parent)
        };
        // Long runs are worth their cost if they may spare the user the tier of a pass.
        let may_save_a_tier = self.cheaper_than.is_some_and(|limit| limit == limit.tier())
            && trials.tried().any(|(_, it)| it.passes());
        let is_affordable = self.is_last_resort
            || may_save_a_tier
            || !candidate.is_long()
            || is_within(MAX_WORK_FACTOR, trials.tried().map(|(it, _)| it).find(of_scheme))
            || is_within(MAX_WORK_STEP, closest());
        (is_affordable && trials.is_untried(id) && self.allows(candidate.expense())).then_some(id)
    }
}
