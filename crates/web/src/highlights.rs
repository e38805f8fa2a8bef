//! The little of a run's result that a row of a list has room for.

use fabric_measure::{MetricKey, Requirement};
use fabric_records::{Engine, Status};
use fabric_study::MeasuredRun;
use fabric_verdict::{MarkCounts, RequirementStatus, Scope, ShownFigure};

const MAX_FIGURES: usize = 3;

/// Whether a run meets its requirements, and its main figures.
#[derive(Clone)]
pub struct Highlights {
    /// Those of its comparison's verdict if that judged it, and otherwise its own.
    pub requirements: Vec<Requirement>,
    pub counts: MarkCounts,
    /// The engine that its figures rest on.
    pub basis: Engine,
    pub status: RequirementStatus,
    /// Whether its comparison has a verdict with which it could not be compared.
    pub is_left_out: bool,
    /// A run that deadlocked fails whatever its figures are, even if a watchdog freed it.
    pub has_deadlocked: bool,
    /// The figures of a run that was stopped part of the way say nothing about its requirements.
    pub is_finished: bool,
    pub broken_promises: Vec<String>,
    /// Each metric's title and figure. They are in the same order for all runs of a scenario.
    pub figures: Vec<(String, ShownFigure)>,
}

impl Highlights {
    pub fn of(run: &MeasuredRun) -> Self {
        let requirements = &run.requirements;
        let result = run.result();
        // A requirement such as "no overflow" has a figure that is nearly always 0.
        let required = requirements.iter().filter(|it| it.limit > 0.0).map(|it| it.key());
        let mut keys = Vec::from_iter(required);
        for key in fabric_report::MAIN_METRICS.map(MetricKey::from) {
            if !keys.contains(&key) {
                keys.push(key);
            }
        }
        let figures = keys.iter().filter_map(|key| {
            let figure = run.observed_metrics()?.get(key)?;
            Some((key.title(), ShownFigure::of(key.metric, figure, run.sources.get(key))))
        });
        Self {
            requirements: requirements.clone(),
            is_left_out: false,
            counts: result.mark_counts(requirements),
            basis: result.basis,
            status: result.status(requirements),
            has_deadlocked: result.has_deadlocked(),
            is_finished: run.summary.status == Status::Finished,
            broken_promises: run.broken_promises.clone(),
            figures: figures.take(MAX_FIGURES).collect(),
        }
    }

    /// Takes the run's mark from the verdict with this `scope`, in which the run's folder is `dir`.
    pub fn judged_by(self, scope: &Scope, dir: &str) -> Self {
        let judged = scope.runs.iter().find(|run| run.dir.as_deref() == Some(dir));
        match judged.and_then(|run| Some((run.met?, run.unsure, run.mark?))) {
            Some((met, unsure, status)) => {
                let failed = scope.requirements.len().saturating_sub(met.saturating_add(unsure));
                let counts = MarkCounts { met, failed, unsure };
                Self { requirements: scope.requirements.clone(), counts, status, ..self }
            }
            None => Self { is_left_out: true, ..self },
        }
    }
}
