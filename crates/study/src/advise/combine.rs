//! Candidates that add several changes at once. A round that tried only single changes would take
//! one more round for each requirement that needs a cure of its own.

use itertools::Itertools;

use crate::changes::Change;

/// How many of the cures for each missed requirement are combined with those for the others.
const MAX_CURES: usize = 4;

/// Cures are combined for at most this many requirements.
const MAX_MISSES: usize = 4;

/// The most sets for one parent, which leaves half of a round for single changes.
const MAX_COMBINATIONS: usize = 8;

/// Returns sets of the changes that were `made` with two or more others, the most promising first.
///
/// `helpful` has the changes that were measured to help, and `cures` those that are expected to help
/// each missed requirement, all from the best to the worst. An answer on standard hardware is cheaper
/// than any other, so sets of such changes alternate with sets of any.
pub(super) fn combinations(
    made: &[Change],
    helpful: &[Change],
    cures: &[Vec<Change>],
) -> Vec<Vec<Change>> {
    let [standard, any] = [false, true].map(|allows_special| {
        let is_allowed = |change: &&Change| allows_special || change.special_hardware.is_none();
        let best_cures = cures.iter().map(|all| {
            Vec::from_iter(
                all.iter()
                    .filter(is_allowed)
                    .unique_by(|it| it.remedy())
                    .take(MAX_CURES)
                    .enumerate(),
            )
        });
        let choices =
            best_cures.filter(|it| !it.is_empty()).take(MAX_MISSES).multi_cartesian_product();
        let choices =
            choices.sorted_by_key(|choice| choice.iter().map(|(rank, _)| rank).sum::<usize>());
        let expected = choices.filter_map(|choice| {
            combined(made, choice.into_iter().map(|(_, it)| it.simplest_form()))
        });
        let helpful = compatible(helpful.iter().filter(is_allowed));
        // A small gain may be luck, so the best few are also tried without the rest.
        let counts = [helpful.len(), 2, 3].into_iter();
        let measured =
            counts.filter_map(|count| combined(made, helpful.iter().copied().take(count)));
        Vec::from_iter(measured.chain(expected))
    });
    let overrides =
        |changes: &Vec<Change>| Vec::from_iter(changes.iter().map(|it| it.overrides.clone()));
    standard.into_iter().interleave(any).unique_by(overrides).take(MAX_COMBINATIONS).collect()
}

/// The changes that were `made` with the [`compatible`] `additions`, if there are at least two of those.
fn combined<'a>(
    made: &[Change],
    additions: impl Iterator<Item = &'a Change>,
) -> Option<Vec<Change>> {
    let chosen = compatible(additions);
    (chosen.len() > 1).then(|| chosen.iter().fold(made.to_vec(), |all, it| it.added_to(&all)))
}

/// Those of the `changes` that do not exclude an earlier one.
fn compatible<'a>(changes: impl Iterator<Item = &'a Change>) -> Vec<&'a Change> {
    let mut chosen: Vec<&Change> = Vec::new();
    for change in changes {
        if !chosen.iter().any(|earlier| earlier.excludes(change)) {
            chosen.push(change);
        }
    }
    chosen
}
