//! The requirements and a few other figures, with a column for each of the best schemes.

use std::cmp::Ordering;

use fabric_measure::phrases::{counted, listed};
use fabric_measure::text::{MAX_NAME_WIDTH, WIDTH, aligned, clipped, printable, shortened, width};
use fabric_measure::{Figure, show};
use fabric_scenario::{Metric, MetricKey, Requirement};
use fabric_verdict::{
    Assessment, Comparison, Grade, KEY_TO_ESTIMATES, MarkCounts, RequirementStatus, SchemeResult,
    Variant, part_measured,
};
use itertools::Itertools;

use super::{Detail, by_importance};
use crate::render::ALL_TRAFFIC_PAUSED;

const MAX_COLUMNS: usize = 6;
/// The most that a label takes, and the most if a column would not fit otherwise.
const LABEL_WIDTHS: [usize; 2] = [45, 36];
const MIN_SUBJECT_WIDTH: usize = 16;
const MAX_ROWS_WITH_FIGURES: usize = 6;
const MIN_FIGURES: usize = 2;
/// Puts a figure that has no mark under those that have one.
const INDENT: &str = "     ";

/// The figures that are shown if the load has them and no requirement names them, the most
/// important first.
const FIGURES: [Metric; 10] = [
    Metric::IterationTime,
    Metric::ExposedCommunication,
    Metric::ReadP99,
    Metric::WriteP99,
    Metric::BusBandwidth,
    Metric::VictimShare,
    Metric::SlowdownP99,
    Metric::PausedShare,
    Metric::Fairness,
    Metric::LongestPause,
];

struct Row {
    /// The label, and then a cell for each scheme.
    cells: Vec<String>,
    /// Why those of the schemes fail that do.
    causes: Option<String>,
}

pub(super) fn lines(comparison: &Comparison, detail: Detail) -> Vec<String> {
    let has_figures =
        |result: &&SchemeResult| result.grade == Grade::Refused || !result.seeds.is_empty();
    let all = Vec::from_iter(by_importance(comparison).filter(has_figures));
    let mut failures = comparison.verdict.failures().map(|(.., diagnosis)| diagnosis);
    let hint = (detail.notes > 0 && failures.any(|it| it.needs_reruns && it.causes.is_empty()))
        .then(|| "  `fabric-bench explain DIR --causes` tests the causes by reruns.".to_owned());
    // A column costs no line, so only the terminal's width limits them. Labels are cut before a scheme is left out.
    for (count, label_width) in
        (1..=all.len().min(MAX_COLUMNS)).rev().cartesian_product(LABEL_WIDTHS)
    {
        let schemes =
            all[..count].iter().copied().sorted_by_key(|it| it.rank.unwrap_or(usize::MAX));
        let (rows, summary) = rows(comparison, &Vec::from_iter(schemes), detail, label_width);
        let lines = aligned(rows.iter().map(|row| &row.cells[..]));
        if lines.iter().all(|line| width(line) <= WIDTH) {
            let has_estimates =
                rows.iter().flat_map(|row| &row.cells[1..]).any(|it| it.contains('~'));
            let key = has_estimates.then(|| format!("  {KEY_TO_ESTIMATES}"));
            let lines = with_causes(&rows, lines, detail).into_iter();
            return lines.chain(summary).chain(key).chain(hint).collect();
        }
    }
    Vec::new()
}

/// Returns the rows under their heading, and a line about the requirements that have none.
fn rows(
    comparison: &Comparison,
    schemes: &[&SchemeResult],
    detail: Detail,
    label_width: usize,
) -> (Vec<Row>, Vec<String>) {
    let label = |title, key: &MetricKey| label(title, key, comparison, label_width);
    let requirements = &schemes[0].requirements;
    let assessments = |index: usize| schemes.iter().map(move |result| &result.requirements[index]);
    let is_met = |index: usize| assessments(index).all(|it| it.status == RequirementStatus::Pass);
    let (mut in_rows, mut hidden): (Vec<_>, Vec<_>) =
        (0..requirements.len()).partition(|&index| detail.has_passing_rows || !is_met(index));
    hidden.extend(in_rows.drain(detail.requirements.min(in_rows.len())..));

    let limits_pauses = |&index: &usize| {
        matches!(
            requirements[index].requirement.metric,
            Metric::PausedShare | Metric::PausedShareMax
        )
    };
    let last_on_pauses = in_rows.iter().copied().rfind(|it| limits_pauses(it) && !is_met(*it));
    let mut rows = Vec::new();
    for index in in_rows {
        let label = label(requirements[index].title(), &requirements[index].requirement.key());
        let cells = [label].into_iter().chain(assessments(index).map(cell)).collect();
        rows.push(Row { cells, causes: causes(schemes, index) });
        if Some(index) == last_on_pauses {
            let label = format!("  {ALL_TRAFFIC_PAUSED}");
            rows.extend(figure_row(
                comparison,
                schemes,
                label,
                INDENT,
                Variant::paused_share_of_all_traffic,
            ));
        }
    }
    let is_required =
        |key: &MetricKey| requirements.iter().any(|it| it.requirement.metric == key.metric);
    let keys = FIGURES.map(MetricKey::from).into_iter().filter(|key| !is_required(key));
    let indent = if rows.is_empty() { "" } else { INDENT };
    let figures = keys.filter_map(|key| {
        let worst = |variant: &Variant| Some(variant.worst(&key)?.text);
        figure_row(comparison, schemes, label(key.title(), &key), indent, worst)
    });
    // Requirements are figures too, so the more there are, the fewer others are needed.
    let wanted = MAX_ROWS_WITH_FIGURES.saturating_sub(requirements.len()).max(MIN_FIGURES);
    rows.extend(figures.take(detail.figures.min(wanted)));
    if !rows.is_empty() {
        rows.insert(0, heading(schemes, rows.iter().any(|row| row.causes.is_some())));
    }

    let worst_mark = |&index: &usize| assessments(index).map(|it| it.status).max();
    let summary = match hidden.iter().filter_map(worst_mark).collect() {
        _ if hidden.is_empty() => return (rows, Vec::new()),
        MarkCounts { failed: 0, unsure: 0, .. } => {
            met(if rows.is_empty() { "Met" } else { "Also met" }, schemes, &hidden)
        }
        MarkCounts { failed, unsure, .. } => {
            let counts = [(failed, "FAIL"), (unsure, "unsure")].into_iter().filter(|it| it.0 > 0);
            format!(
                "The report has {}, of which {}.",
                counted(hidden.len() as u64, "more requirement"),
                counts.map(|(count, word)| format!("{count} {word}")).join(" and ")
            )
        }
    };
    (rows, clipped("", &summary, 1))
}

/// Says that the `schemes` meet the requirements with these `indices`. If a line cannot name them all, it has the
/// figures of the one that is nearest to its limit.
fn met(opening: &str, schemes: &[&SchemeResult], indices: &[usize]) -> String {
    let names = listed(schemes.iter().map(|it| &it.scheme)).unwrap_or_default();
    let title = |&index: &usize| schemes[0].requirements[index].title();
    let all = format!("{opening} by {names}: {}.", indices.iter().map(title).join(", "));
    let rooms = indices.iter().cartesian_product(schemes).filter_map(|(index, scheme)| {
        let Assessment { requirement, margin, .. } = &scheme.requirements[*index];
        Some((index, margin.filter(|_| requirement.limit > 0.0)?.0))
    });
    match rooms.min_by(|a, b| a.1.total_cmp(&b.1)) {
        Some((nearest, _)) if width(&all) > WIDTH && indices.len() > 1 => {
            let figures = schemes.iter().filter_map(|it| it.requirements[*nearest].figure());
            let (figures, others) =
                (figures.format(", "), counted(indices.len() as u64 - 1, "other"));
            format!("{opening} by {names}: {} ({figures}) and {others}.", title(nearest))
        }
        _ => all,
    }
}

fn heading(schemes: &[&SchemeResult], has_failures: bool) -> Row {
    let counts = schemes.iter().map(|result| result.seeds.len());
    let subject = match counts.clone().all_equal_value() {
        Ok(seeds @ 2..) => format!("On the worst of {seeds} seeds"),
        Err(_) => format!("On the worst of {} seeds", listed(counts).unwrap_or_default()),
        _ => "Results".to_owned(),
    };
    let names = schemes.iter().map(|result| shortened(&result.scheme, MAX_NAME_WIDTH));
    Row {
        cells: [subject].into_iter().chain(names).collect(),
        causes: has_failures.then(|| "Cause".to_owned()),
    }
}

/// Adds what a reader would otherwise take the figure for: a percentile of many samples, or a share
/// of the whole run.
fn label(title: String, key: &MetricKey, comparison: &Comparison, max_width: usize) -> String {
    let runs = comparison.variants.iter().flat_map(|variant| &variant.seeds);
    let samples = runs.filter_map(|run| run.sources.get(key)?.maximum_of).max();
    let remark = match (samples, key.metric) {
        (Some(1), _) => " (only one)".to_owned(),
        (Some(samples), _) => format!(" (max of {samples})"),
        (None, Metric::PausedShare) if key.load.is_some() => " (worst)".to_owned(),
        (None, metric) => part_measured(metric).map(|it| format!(" ({it})")).unwrap_or_default(),
    };
    // The limit is at the end of the title, so it is the subject that is cut. A tag tells two rows apart, and
    // so does a metric's percentile, so a label with a tag loses only the middle of a very long one.
    let (label, subject) = (format!("  {title}{remark}"), key.title());
    let room = max_width.saturating_sub(width(&label) - width(&subject));
    let shorter = match &key.load {
        Some(tag) => {
            let letters = Vec::from_iter(printable(tag).chars());
            let most = room.saturating_sub(width(&subject) - width(tag)).max(MIN_SUBJECT_WIDTH);
            let tag = match letters.len() > most {
                true => [&letters[..most / 2], &['…'], &letters[letters.len() - (most - 1) / 2..]]
                    .concat(),
                false => letters,
            };
            MetricKey::of_load(&String::from_iter(tag), key.metric).title()
        }
        None => shortened(&subject, room.max(MIN_SUBJECT_WIDTH)),
    };
    label.replacen(&subject, &shorter, 1)
}

fn cell(assessment: &Assessment) -> String {
    let Requirement { metric, limit, .. } = assessment.requirement;
    let is_measured = assessment.status != RequirementStatus::Unmeasured;
    let Some((figure, Figure(worst))) =
        assessment.figure().zip(assessment.worst).filter(|_| is_measured)
    else {
        return if assessment.is_judged() { "not measured" } else { assessment.word() }.to_owned();
    };
    // A figure that is rounded to its limit would seem to contradict the word before it.
    let side = match worst.total_cmp(&limit) {
        Ordering::Less if figure.text == show(metric.unit(), limit) => "<",
        Ordering::Greater if figure.text == show(metric.unit(), limit) => ">",
        _ => "",
    };
    format!("{} {side}{figure}", assessment.word())
}

/// "pauses" if all the schemes that fail do so for one reason, and otherwise "dcqcn: pauses; hpcc:
/// line rate".
fn causes(schemes: &[&SchemeResult], index: usize) -> Option<String> {
    let failed = schemes
        .iter()
        .filter_map(|it| Some((&it.scheme, it.requirements[index].causes_in_words()?)));
    let failed = Vec::from_iter(failed);
    let causes = Vec::from_iter(failed.iter().map(|(_, cause)| cause).unique());
    let with_schemes = |&cause: &&String| {
        let schemes =
            failed.iter().filter(|it| it.1 == *cause).map(|it| shortened(it.0, MAX_NAME_WIDTH));
        format!("{}: {cause}", schemes.format(", "))
    };
    match &causes[..] {
        [] => None,
        [only] => Some(only.to_string()),
        several => Some(several.iter().map(with_schemes).join("; ")),
    }
}

/// A row with a `figure` of each scheme, unless none has it.
fn figure_row(
    comparison: &Comparison,
    schemes: &[&SchemeResult],
    label: String,
    indent: &str,
    figure: impl Fn(&Variant) -> Option<String>,
) -> Option<Row> {
    let of_scheme = |result: &&SchemeResult| {
        figure(comparison.variants.iter().find(|it| it.scheme == result.scheme)?)
    };
    let figures = Vec::from_iter(schemes.iter().map(of_scheme));
    figures.iter().flatten().next()?;
    let cells = figures.iter().map(|it| format!("{indent}{}", it.as_deref().unwrap_or("-")));
    Some(Row { cells: [label].into_iter().chain(cells).collect(), causes: None })
}

/// Puts each row's causes in a last column, or on a line of their own if they do not fit there.
fn with_causes(rows: &[Row], lines: Vec<String>, detail: Detail) -> Vec<String> {
    let column = lines.iter().map(|line| width(line)).max().unwrap_or(0) + 3;
    let fits = |causes: &String| column + width(causes) <= WIDTH;
    let has_column = rows.iter().skip(1).any(|row| row.causes.as_ref().is_some_and(fits));
    let mut all = Vec::new();
    for (index, (row, line)) in rows.iter().zip(lines).enumerate() {
        match &row.causes {
            Some(causes) if has_column && fits(causes) => {
                all.push(format!("{line:column$}{causes}"))
            }
            Some(causes) if index > 0 && detail.has_lines_of_causes => {
                all.push(line);
                all.extend(clipped("      cause: ", causes, 1));
            }
            _ => all.push(line),
        }
    }
    all
}
