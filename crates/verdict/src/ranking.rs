//! Puts schemes in order.
//!
//! Two schemes are compared on the seeds that both finished, by a [`Standing`] that each has from its
//! own runs on those seeds. So the order of two schemes never depends on a third.

use std::cmp::Reverse;

use fabric_measure::{Metrics, Provenances};
use fabric_model::hardware::Availability;
use fabric_scenario::Requirement;

use crate::assessment::Assessment;
use crate::rank_key::{RankKey, lost_operations};
use crate::run_result::RunResult;
use crate::score::Score;

/// A scheme that can be ranked.
pub(crate) struct Entrant<'a> {
    pub label: &'a str,
    pub availability: Option<Availability>,
    /// Its runs, with one for each seed, in the order of the seeds.
    pub runs: Vec<&'a RunResult>,
}

/// How a scheme did on some of its seeds.
pub(crate) struct Standing<'a> {
    pub runs: Vec<(&'a Metrics, &'a Provenances)>,
    pub assessments: Vec<Assessment>,
    pub key: RankKey,
    pub score: Score,
    /// All its lost operations, also those that a requirement excuses.
    pub lost: u64,
    entrant: &'a Entrant<'a>,
}

impl<'a> Entrant<'a> {
    /// Its standing on the seeds that `other` has too.
    pub fn against(&'a self, other: &Self, requirements: &[Requirement]) -> Standing<'a> {
        let is_shared = |run: &&&RunResult| other.runs.iter().any(|it| it.seed == run.seed);
        let shared = || self.runs.iter().filter(is_shared);
        let runs = Vec::from_iter(shared().map(|run| (&run.metrics, &run.sources)));
        let assessments = Vec::from_iter(requirements.iter().map(|it| Assessment::of(it, &runs)));
        let has_broken_promises = shared().any(|run| !run.broken_promises.is_empty());
        Standing {
            key: RankKey::of(&runs, &assessments, has_broken_promises),
            score: Score::of(&runs),
            lost: runs.iter().map(|&run| lost_operations(run, None)).fold(0, u64::saturating_add),
            runs,
            assessments,
            entrant: self,
        }
    }

    fn beats(&self, other: &Self, requirements: &[Requirement]) -> bool {
        let (ours, theirs) = (self.against(other, requirements), other.against(self, requirements));
        ours.order() < theirs.order()
    }
}

impl Standing<'_> {
    /// Less is better. Equal figures are no reason to buy special hardware, and the order in which
    /// the schemes were given must decide nothing.
    fn order(&self) -> (RankKey, Reverse<&Score>, u64, Option<Availability>, &str) {
        (self.key, Reverse(&self.score), self.lost, self.entrant.availability, self.entrant.label)
    }
}

/// Returns the positions of the `entrants`, best first. Any two of them have a seed in common.
///
/// Schemes with the same seeds always have one order. With different seeds there can be a cycle: A beats
/// B on three seeds, but C, which has only the first, is behind B and ahead of A on that. No place is
/// right for C, so it is left out. Those with the most seeds are placed first.
pub(crate) fn rank(entrants: &[Entrant], requirements: &[Requirement]) -> Vec<usize> {
    let mut waiting = Vec::from_iter(0..entrants.len());
    waiting.sort_by_key(|&it| (Reverse(entrants[it].runs.len()), entrants[it].label));
    let mut ranked: Vec<usize> = Vec::new();
    for next in waiting {
        let wins = ranked.iter().map(|&it| entrants[next].beats(&entrants[it], requirements));
        let wins = Vec::from_iter(wins);
        if wins.is_sorted() {
            ranked.insert(wins.partition_point(|&wins| !wins), next);
        }
    }
    ranked
}
