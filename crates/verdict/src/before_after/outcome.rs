//! The sentences with which a comparison begins: the promises that a side breaks, and the marks that have changed.

use fabric_measure::phrases::{breach, listed, listed_briefly};
use itertools::Itertools;

use crate::scheme_words::name_seeds;
use crate::{Assessment, Grade, RequirementStatus, RunResult, SchemeResult};

/// Sets the `results` of the two sides against each other. The `earlier` runs are those of the first.
pub(super) fn sentences(results: &[SchemeResult; 2], earlier: &[RunResult]) -> Vec<String> {
    let [before, after] = results.each_ref().map(troubles);
    let (old, new): (Vec<_>, Vec<_>) = after.iter().partition(|it| before.contains(it));
    let gone = before.iter().filter(|it| !after.contains(it));
    let mut sentences = Vec::from_iter(
        [
            listed(new).map(|it| format!("After the change it {it}.")),
            listed(old).map(|it| format!("On both sides it {it}.")),
            listed(gone).map(|it| format!("Only before the change it {it}.")),
        ]
        .into_iter()
        .flatten(),
    );
    let marks = results[0].requirements.iter().zip(&results[1].requirements);
    let changed = marks.filter(|(before, after)| word(before) != word(after));
    let changed = changed.sorted_by_key(|(before, after)| {
        (after.status < before.status, before.status, after.status)
    });
    for ((from, to), alike) in &changed.chunk_by(|(before, after)| (word(before), word(after))) {
        let titles = listed_briefly(alike.map(|(_, after)| after.title())).unwrap_or_default();
        sentences.push(format!("It goes from {from} to {to} on {titles}."));
    }
    // A failure that the second side was not put to may still be there.
    let is_mended = |before: &Assessment, after: &Assessment, run: &RunResult| {
        after.status < before.status
            && run.metrics.mark(&before.requirement, &run.sources) == RequirementStatus::Fail
    };
    let untried = earlier.iter().filter(|run| {
        let mut marks = results[0].requirements.iter().zip(&results[1].requirements);
        let had_trouble = run.termination.is_result() && run.has_trouble() && after.is_empty();
        !results[1].seeds.contains(&run.seed)
            && (had_trouble || marks.any(|(before, after)| is_mended(before, after, run)))
    });
    let untried = name_seeds(untried.map(|run| run.seed));
    sentences.extend(
        untried.map(|it| format!("The second side lacks {it}, on which the first failed.")),
    );
    sentences
}

fn word(mark: &Assessment) -> &'static str {
    if mark.status == RequirementStatus::Unmeasured { "not measured" } else { mark.word() }
}

/// What fails a scheme whatever its requirements are, in words that follow "it".
fn troubles(result: &SchemeResult) -> Vec<String> {
    let of_grade = match result.grade {
        Grade::Deadlocked => Some("deadlocked or stalled"),
        Grade::Refused => Some("could not keep the bound on pauses"),
        Grade::InvariantViolated => Some("broke an invariant of the model"),
        _ => None,
    };
    let lost = (result.delivery == RequirementStatus::Fail).then_some("left messages undelivered");
    let broken = result.broken_promises.iter().map(|name| breach(name));
    of_grade.map(str::to_owned).into_iter().chain(broken).chain(lost.map(str::to_owned)).collect()
}
