//! The figures of one scheme, for a user who still waits for the others.

use fabric_measure::text::{aligned, printable};
use fabric_measure::{Metric, MetricKey};
use fabric_verdict::advice::name_seeds;
use fabric_verdict::before_after::{ComparedRun, TypicalFigure};
use fabric_verdict::{Assessment, Termination};
use itertools::Itertools;

/// The figures that say most about a run, as far as it has them.
pub const MAIN_METRICS: [Metric; 6] = [
    Metric::IterationTime,
    Metric::ReadP99,
    Metric::WriteP99,
    Metric::BusBandwidth,
    Metric::SlowdownP99,
    Metric::PausedShare,
];

/// The marks and the main figures of some `runs` of one scheme, unless none of them can be judged.
pub fn ended_scheme(runs: &[ComparedRun]) -> Option<String> {
    let runs = Vec::from_iter(runs.iter().filter(|it| it.has_result()));
    let ComparedRun { summary, requirements, .. } = runs.first()?;
    let figures = Vec::from_iter(runs.iter().map(|it| (&it.figures.metrics, &it.figures.sources)));
    let marks = requirements.iter().map(|it| Assessment::of(it, &figures));
    let mut rows = Vec::from_iter(marks.map(|it| {
        let figure = it.figure().map(|it| it.text).unwrap_or_default();
        [printable(it.title()), figure, it.word().to_owned()]
    }));
    let others =
        MAIN_METRICS.into_iter().filter(|&it| requirements.iter().all(|own| own.metric != it));
    rows.extend(others.map(MetricKey::from).filter_map(|key| {
        Some([key.title(), TypicalFigure::of(&key, &runs)?.text, String::new()])
    }));
    let seeds = name_seeds(&Vec::from_iter(runs.iter().map(|it| it.summary.seed).sorted()));
    let is_stuck = runs.iter().any(|it| Termination::of(&it.summary) == Termination::Stuck);
    let how = if is_stuck { ", with a deadlock or a stall" } else { "" };
    let heading = format!(
        "{} has ended on {seeds}{how}. The verdict follows the last run.",
        printable(&summary.scheme)
    );
    let rows = aligned(rows.iter().map(|it| &it[..])).into_iter().map(|it| format!("  {it}"));
    Some([heading].into_iter().chain(rows).join("\n"))
}
