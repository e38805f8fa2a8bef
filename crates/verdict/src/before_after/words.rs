//! The sentences on what has changed.

use fabric_measure::phrases::{counted, listed, listed_briefly};
use fabric_measure::{MetricKey, Requirement};
use itertools::Itertools;

use super::{Change, ComparedRun, Direction, Evidence, Side};
use crate::Termination;

/// Sums up the `changes` of one scheme. It names the figures that have `requirements` first.
pub(super) fn summary(changes: &[Change], requirements: &[Requirement]) -> String {
    let is_required = |key: &MetricKey| requirements.iter().any(|it| it.key() == *key);
    let ways = |evidence| {
        let of_way = [(Direction::Better, "better"), (Direction::Worse, "worse")].map(
            |(direction, word)| {
                let own = changes
                    .iter()
                    .filter(|it| (it.evidence, it.direction) == (evidence, direction));
                let own = own.sorted_by_key(|it| !is_required(&it.key));
                Some(format!("{word} on {}", listed_briefly(own.map(|it| it.key.title()))?))
            },
        );
        of_way.into_iter().flatten().reduce(|better, worse| format!("{better}, but {worse}"))
    };
    let has = |evidence| changes.iter().any(|it| it.evidence == evidence);
    let mut sentences = Vec::new();
    match (ways(Evidence::BeyondNoise), ways(Evidence::TooFewSeeds)) {
        (Some(ways), _) => sentences.push(format!("Beyond the noise between seeds, it is {ways}.")),
        (_, Some(ways)) => sentences.push(format!(
            "It looks {ways}. That may be luck, which takes 3 seeds or more to rule out."
        )),
        _ if changes.iter().all(|it| it.evidence == Evidence::Identical) => {
            sentences.push("Every figure is the same.".to_owned());
        }
        _ if has(Evidence::WithinNoise) || has(Evidence::OnEverySeed) => {
            sentences.push("No change is shown to exceed the noise between seeds.".to_owned());
        }
        _ if has(Evidence::WithinError) || has(Evidence::Unfinished) => {
            sentences.push("No change is shown.".to_owned())
        }
        _ => sentences.push("No figure of both sides changes by more than 1%.".to_owned()),
    }
    sentences
        .extend(ways(Evidence::OnEverySeed).map(|ways| {
            format!("On every seed it is far {ways}, which more seeds could confirm.")
        }));
    let within_error = changes.iter().filter(|it| it.evidence == Evidence::WithinError).count();
    if within_error > 0 {
        let figures = counted(within_error as u64, "figure");
        sentences.push(format!("The estimates are too rough to show a change in {figures}."));
    }
    let unfinished = changes.iter().filter(|it| it.evidence == Evidence::Unfinished);
    let unfinished = listed_briefly(unfinished.map(|it| it.key.title()));
    sentences.extend(unfinished.map(|it| format!("Too little finished to compare {it}.")));
    sentences.join(" ")
}

/// Why a `run` has no result.
fn reason(run: &ComparedRun) -> &str {
    if run.summary.is_under_way {
        "still running"
    } else {
        run.summary.reason.as_deref().unwrap_or("incomplete")
    }
}

fn name(run: &ComparedRun) -> String {
    format!("{} on seed {}", run.summary.scheme, run.summary.seed)
}

/// For a `side` of which no run has a result.
pub(super) fn no_result(side: &Side) -> String {
    match listed(side.runs.iter().map(reason).unique()) {
        Some(reasons) => format!("no run of {} has ended with a result ({reasons})", side.name),
        None => format!("{} has no run to compare", side.name),
    }
}

/// What must be said of two `sides`, whose schemes are compared in these `pairs`.
pub(super) fn notes(sides: [&Side; 2], pairs: &[(&str, &str)]) -> Vec<String> {
    let mut notes = Vec::new();
    let compared: [Vec<_>; 2] =
        <(_, _)>::into(pairs.iter().copied().unzip::<_, _, Vec<_>, Vec<_>>());
    for (side, compared) in sides.into_iter().zip(compared) {
        let (runs, whose) = (side.runs.iter(), &side.name);
        let unended = runs.clone().filter(|it| !it.has_result());
        let unended = listed_briefly(unended.map(|it| format!("{} ({})", name(it), reason(it))));
        notes
            .extend(unended.map(|it| {
                format!("These runs of {whose} have no result, and are left out: {it}.")
            }));
        let alone = listed(side.schemes().into_iter().filter(|it| !compared.contains(it)));
        notes.extend(alone.map(|it| format!("Only {whose} has results for {it}.")));
        let is_stuck = |run: &&ComparedRun| Termination::of(&run.summary) == Termination::Stuck;
        let stuck = listed_briefly(runs.clone().filter(is_stuck).map(name));
        notes.extend(
            stuck.map(|it| format!("In {whose}, the fabric deadlocked or stalled under {it}.")),
        );
        if runs.clone().any(|it| it.settings.is_none()) {
            notes.push(format!(
                "The settings of {whose} are not at hand, so any that differ are not listed."
            ));
        }
    }
    let builds =
        sides.iter().flat_map(|it| &it.runs).map(|it| (&it.summary.version, &it.summary.build));
    if !builds.into_iter().all_equal() {
        notes.push(
            "Different builds made these runs, which may itself change their figures.".to_owned(),
        );
    }
    notes
}
