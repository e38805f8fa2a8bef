//! Gives a run the figures that it would have if a failed link took one last packet.
//!
//! A cut must strike within a microsecond or so to do that, and a packet's link and time are known only if
//! the run has a row for each message and a path for each QP. So a long timeout must not pass just because
//! the simulated cuts have missed.

use fabric_explain::{Cause, Diagnosis};
use fabric_measure::{Figure, MetricKey, Metrics};
use fabric_records::{Engine, PathRecords};

use crate::MeasuredRun;
use crate::weak_points::with_harm;

/// Whether this `run` shows where and when its last packets were.
pub(super) fn can_aim_at_last_packets(run: &MeasuredRun) -> bool {
    let summary = &run.summary;
    summary.path_records == Some(PathRecords::All)
        && summary.condensed.is_none()
        && summary.basis() == Engine::Packet
}

/// Returns a `run` with the harm of its lost tails. A figure that no single one moves gets its time of
/// the `waits`, if it has one.
pub(super) fn with_lost_tails(run: &MeasuredRun, waits: &Metrics) -> MeasuredRun {
    let mut result = run.clone();
    let harmed = |key: &MetricKey, figure| {
        let harm = run.lost_tails.get(key.clone()).or_else(|| waits.get(key.clone()));
        harm.map_or(figure, |harm| with_harm(key.metric, figure, harm))
    };
    result.metrics = run.metrics.iter().map(|(key, it)| (key.clone(), harmed(key, it))).collect();
    for (key, source) in &mut result.sources {
        for Figure(end) in source.interval.iter_mut().flatten() {
            *end = harmed(key, *end);
        }
    }
    for requirement in &run.requirements {
        if result.metrics.meets(requirement, &result.sources) == Some(false) {
            let evidence =
                "This figure includes the wait for a last packet that a failed link loses.";
            let waits = [(Cause::Fault, 1.0)].into();
            let diagnosis = Diagnosis { waits, ..Diagnosis::unknown(evidence) };
            result.diagnoses.push((requirement.clone(), diagnosis));
        }
    }
    result
}
