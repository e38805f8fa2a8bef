//! The one rule by which runs pass. Verdicts, gates, designs, sweeps, searches and pages all go by it.

use fabric_measure::{Metrics, Provenances, RequirementStatus};
use fabric_scenario::{Metric, MetricKey, Requirement};

use crate::{Assessment, MarkCounts, RunResult, Termination, unexcused_losses};

/// Returns whether the `runs` of one configuration pass, fail or are unsure, given their `assessments`.
///
/// They must meet every requirement and deliver their load. They also fail if one `has_trouble`, which is
/// a deadlock, a broken promise or an early end.
pub fn overall_status(
    runs: &[(&Metrics, &Provenances)],
    assessments: &[Assessment],
    has_trouble: bool,
) -> RequirementStatus {
    let marks = assessments.iter().map(|assessment| assessment.status);
    match marks.fold(delivery_status(runs, assessments), Ord::max) {
        status @ (RequirementStatus::Pass | RequirementStatus::Unsure) if !has_trouble => status,
        _ => RequirementStatus::Fail,
    }
}

/// Returns whether the `runs` delivered all of their load that has no limit on `undelivered`. Such a limit
/// has a mark of its own among the `assessments`. An estimate with a gap that allows a deadlock is at best unsure.
pub(crate) fn delivery_status(
    runs: &[(&Metrics, &Provenances)],
    assessments: &[Assessment],
) -> RequirementStatus {
    let mut of_deadlocks = runs.iter().filter_map(|run| run.1.get(&Metric::Deadlocks.into()));
    let status = status_of_losses(runs, assessments);
    match of_deadlocks.any(|source| source.unbounded.is_some()) {
        true => status.max(RequirementStatus::Unsure),
        false => status,
    }
}

fn status_of_losses(
    runs: &[(&Metrics, &Provenances)],
    assessments: &[Assessment],
) -> RequirementStatus {
    let limits = assessments.iter().filter(|it| it.requirement.metric == Metric::Undelivered);
    let as_kept =
        |limit: &Assessment| Assessment { status: RequirementStatus::Pass, ..limit.clone() };
    let limits = Vec::from_iter(limits.map(as_kept));
    if limits.iter().any(|limit| limit.requirement.load.is_none()) {
        return RequirementStatus::Pass;
    }
    let status = |&(metrics, sources): &(&Metrics, &Provenances)| {
        let ends = |key: MetricKey| match sources.get(&key).and_then(|source| source.interval) {
            Some(ends) => ends.map(|end| end.0),
            None => [metrics.get(key).unwrap_or(0.0); 2],
        };
        let excused = |end: usize| limits.iter().map(|it| ends(it.requirement.key())[end]).sum();
        let [least, most] = ends(Metric::Undelivered.into());
        match unexcused_losses((metrics, sources), &limits) {
            0 if least == most || most <= excused(0) => RequirementStatus::Pass,
            1.. if least == most || least > excused(1) => RequirementStatus::Fail,
            _ => RequirementStatus::Unsure,
        }
    };
    runs.iter().map(status).fold(RequirementStatus::Pass, Ord::max)
}

impl RunResult {
    /// Returns the [`overall_status`] of this run alone.
    pub fn status(&self, requirements: &[Requirement]) -> RequirementStatus {
        let run = [(&self.metrics, &self.sources)];
        let assessments = Vec::from_iter(requirements.iter().map(|it| Assessment::of(it, &run)));
        overall_status(&run, &assessments, self.has_trouble())
    }

    /// Counts the `requirements` by this run's mark on each.
    pub fn mark_counts(&self, requirements: &[Requirement]) -> MarkCounts {
        requirements.iter().map(|it| self.metrics.mark(it, &self.sources)).collect()
    }

    pub(crate) fn has_trouble(&self) -> bool {
        self.termination != Termination::Finished
            || self.has_deadlocked()
            || !self.broken_promises.is_empty()
    }

    /// Whether it is sure not to pass. A run that was stopped before its end has not failed.
    pub(crate) fn has_failed(&self, requirements: &[Requirement]) -> bool {
        self.termination.is_result() && self.status(requirements) == RequirementStatus::Fail
    }
}
