//! One metric before and after, and whether its change exceeds the noise between seeds.

use std::collections::BTreeSet;

use fabric_measure::{Figure, MetricKey, maximum_note, with_note};
use itertools::Itertools;
use serde::Serialize;

use super::ComparedRun;
use crate::gap::{Covers, MIN_SEEDS_IF_SURE};
use crate::{Gap, OverSeeds, RelativeRank, ShownFigure, part_measured};

/// One metric before and after.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[non_exhaustive]
pub struct Change {
    /// The metric, and the load if it is one load's.
    #[serde(rename = "metric")]
    pub key: MetricKey,
    /// What to call it.
    pub title: String,
    /// The figure before, unless some run lacks it.
    pub before: Option<TypicalFigure>,
    /// The figure after, unless some run lacks it.
    pub after: Option<TypicalFigure>,
    /// The second less the first, in the metric's unit. If neither side finished on every seed, it is the change
    /// in what did finish.
    pub change: Option<f64>,
    /// That change as a share of the first, unless the first is zero.
    pub relative_change: Option<f64>,
    /// The confidence interval of the change, if the seeds give one. It includes the error of estimates.
    pub interval: Option<[Figure; 2]>,
    /// Which way the figure has gone, whether or not by luck.
    pub direction: Direction,
    /// What can be said of the change.
    pub evidence: Evidence,
}

/// The geometric mean of one side's figures.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct TypicalFigure {
    /// In the metric's unit.
    pub figure: Figure,
    /// If it is an estimate, the range in which the figure of packet runs is expected.
    pub interval: Option<[Figure; 2]>,
    /// On how many seeds its load did not finish.
    pub unfinished_seeds: usize,
    /// The figure in words.
    pub text: String,
    /// The engine and the interval of an estimate, in words.
    #[serde(skip)]
    pub basis: Option<String>,
}

/// Which way a figure has gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// It is better by more than 1%.
    Better,
    /// It is worse by more than 1%.
    Worse,
    /// It is neither, or one side has no figure.
    Neither,
}

/// What can be said of a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Evidence {
    /// The figures are equal on every seed.
    Identical,
    /// They are within 1%.
    Negligible,
    /// The change exceeds the noise between seeds, and the error of any estimate.
    BeyondNoise,
    /// It is 20% or more on every seed, but the seeds are too few to rule out luck.
    OnEverySeed,
    /// The noise between seeds can explain it.
    WithinNoise,
    /// The figures are estimates whose intervals overlap, which no further seed can change.
    WithinError,
    /// There are fewer than three seeds, so the noise is not known.
    TooFewSeeds,
    /// Only one side has the figure on every seed.
    OneSided,
    /// On no seed did anything finish on both sides.
    Unfinished,
}

fn over_seeds<'a>(key: &MetricKey, runs: &[&'a ComparedRun]) -> Option<OverSeeds<'a>> {
    OverSeeds::of(key, runs.iter().map(|run| (&run.figures.metrics, &run.figures.sources)))
}

impl TypicalFigure {
    /// That of some `runs`, unless one of them lacks the figure.
    pub fn of(key: &MetricKey, runs: &[&ComparedRun]) -> Option<Self> {
        let seeds = over_seeds(key, runs)?;
        let (figure, source) = seeds.typical();
        let ShownFigure { text, interval: basis, .. } =
            ShownFigure::of(key.metric, figure, Some(&source));
        let unfinished_seeds = seeds.unfinished_count();
        Some(Self {
            figure: Figure(figure),
            interval: source.interval,
            unfinished_seeds,
            text,
            basis,
        })
    }
}

impl Change {
    /// Compares the runs of two sides in their order, on every metric.
    pub(super) fn all(
        before: &[&ComparedRun],
        after: &[&ComparedRun],
        are_paired: bool,
    ) -> Vec<Self> {
        let runs = [before, after].concat();
        let keys = keys_to_show(&runs);
        let differing = keys.iter().filter_map(|&key| {
            let both = [over_seeds(key, after)?, over_seeds(key, before)?];
            // Equal estimates, and equally unfinished loads, may still hide a change.
            let may_hide = both.iter().any(|it| it.has_estimates() || it.unfinished_count() > 0);
            (both[0].figures() != both[1].figures() || may_hide && !is_same_run(before, after))
                .then_some(both)
        });
        let differing = Vec::from_iter(differing);
        let gaps_in = |family| {
            Vec::from_iter(
                differing.iter().map(|[later, earlier]| Gap::between(later, earlier, family)),
            )
        };
        let mut gaps = with_few_false_discoveries(differing.len(), gaps_in);
        Gap::allow_for_luck(&mut gaps, before.len());
        let change = |&key: &&MetricKey| {
            let gap = gaps.iter().find(|it| it.key() == *key);
            let [earlier, later] = [before, after].map(|runs| TypicalFigure::of(key, runs));
            let both = match gap {
                Some(gap) => Some((gap.leader.0, gap.figure.0)),
                None => earlier.as_ref().zip(later.as_ref()).map(|(a, b)| (a.figure.0, b.figure.0)),
            };
            let change = both.map(|(a, b)| b - a).filter(|it| it.is_finite());
            let note = gap.and_then(|it| it.note.clone());
            let note =
                note.or_else(|| maximum_note(key, runs.iter().map(|it| &it.figures.sources)));
            Self {
                key: key.clone(),
                title: with_note(key.title(), note.as_deref().or(part_measured(key.metric))),
                relative_change: change
                    .zip(both)
                    .map(|(it, (a, _))| it / a)
                    .filter(|it| it.is_finite()),
                change,
                interval: gap.and_then(|it| it.interval),
                direction: match gap.map(|it| it.lead) {
                    Some(RelativeRank::Ahead) => Direction::Better,
                    Some(RelativeRank::Behind) => Direction::Worse,
                    Some(RelativeRank::Tied) | None => Direction::Neither,
                },
                evidence: match (both, gap) {
                    (None, _) => Evidence::OneSided,
                    (_, None) => Evidence::Identical,
                    (_, Some(gap)) => evidence(gap, are_paired),
                },
                before: earlier,
                after: later,
            }
        };
        keys.iter().map(change).filter(|it| it.before.is_some() || it.after.is_some()).collect()
    }
}

fn is_same_run(before: &[&ComparedRun], after: &[&ComparedRun]) -> bool {
    let is_same = |(a, b): (&&ComparedRun, &&ComparedRun)| {
        a.summary.digest == b.summary.digest && a.settings == b.settings
    };
    before.iter().zip(after).all(is_same)
}

fn evidence(gap: &Gap, are_paired: bool) -> Evidence {
    match gap.lead {
        _ if gap.covers == Covers::Nothing => Evidence::Unfinished,
        _ if gap.is_within_error => Evidence::WithinError,
        RelativeRank::Tied => Evidence::Negligible,
        _ if gap.seeds < MIN_SEEDS_IF_SURE => Evidence::TooFewSeeds,
        _ if gap.is_sure => Evidence::BeyondNoise,
        _ if gap.is_wide_on_every_seed && are_paired => Evidence::OnEverySeed,
        _ => Evidence::WithinNoise,
    }
}

/// Returns so many gaps as `count`, with the intervals of Benjamini and Hochberg's procedure. `gaps_in` gives them
/// with the intervals of a family of some size.
///
/// Among dozens of metrics, one would often pass a test of its own by luck. So one change alone must pass
/// the test of the whole family, and each further change that passes eases the test for all.
fn with_few_false_discoveries(count: usize, gaps_in: impl Fn(usize) -> Vec<Gap>) -> Vec<Gap> {
    let mut expected = count.max(1);
    loop {
        let gaps = gaps_in(count.div_ceil(expected));
        let found = gaps.iter().filter(|it| it.is_sure).count().max(1);
        if found >= expected {
            return gaps;
        }
        expected = found;
    }
}

/// The keys of all the figures of the `runs`, but for those that only repeat the whole run's for its only such load.
fn keys_to_show<'a>(runs: &[&'a ComparedRun]) -> Vec<&'a MetricKey> {
    let all =
        BTreeSet::from_iter(runs.iter().flat_map(|it| it.figures.metrics.iter().map(|it| it.0)));
    let loads = all.iter().filter(|key| key.load.is_some()).counts_by(|key| key.metric);
    let is_repeat = |key: &MetricKey| {
        let is_equal = |run: &&ComparedRun| {
            run.figures.metrics.get(key.clone()) == run.figures.metrics.get(key.metric)
        };
        key.load.is_some() && loads[&key.metric] == 1 && runs.iter().all(is_equal)
    };
    all.iter().copied().filter(|key| !is_repeat(key)).collect()
}
