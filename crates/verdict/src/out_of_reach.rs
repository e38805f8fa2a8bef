//! Notes on the requirements that no choice of scheme would meet.

use fabric_measure::show;

use super::{Assessment, RequirementStatus, Verdict};

/// A note for each requirement that every scheme fails, if a bound says why.
pub(super) fn notes(verdict: &Verdict) -> Vec<String> {
    let count = verdict.schemes.first().map_or(0, |result| result.requirements.len());
    let note = |index: usize| {
        let assessments = verdict.schemes.iter().map(|result| &result.requirements[index]);
        let measured = Vec::from_iter(assessments.filter(|it| it.worst.is_some()));
        if measured.is_empty() || measured.iter().any(|it| it.status != RequirementStatus::Fail) {
            return None;
        }
        impossible(&measured)
    };
    (0..count).filter_map(note).collect()
}

/// The schemes' settings may differ, so this uses the bound of the one that is allowed the most.
fn impossible(assessments: &[&Assessment]) -> Option<String> {
    let requirement = &assessments[0].requirement;
    let bounds = assessments.iter().map(|it| it.diagnosis.as_ref()?.best_possible.as_ref());
    let margin = |figure| requirement.margin(figure);
    let bound = (bounds.collect::<Option<Vec<_>>>()?.into_iter())
        .max_by(|a, b| margin(a.figure.0).total_cmp(&margin(b.figure.0)))?;
    (!requirement.is_met_by(bound.figure.0)).then(|| {
        format!(
            "No scheme can give {} with this load on these hosts: the best possible is {}. On seed \
             {}, {}",
            assessments[0].title(),
            show(requirement.metric.unit(), bound.figure.0),
            bound.seed,
            bound.reason
        )
    })
}
