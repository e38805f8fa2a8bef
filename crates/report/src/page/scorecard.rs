//! Every scheme against the requirements and against the leader, the checks of its runs, and the
//! notes on the verdict.

use std::collections::BTreeSet;
use std::ops::Range;

use fabric_check::{Finding, Promise};
use fabric_measure::{Metric, MetricKey, Unit, maximum_note, show, with_note};
use fabric_verdict::{
    CONFIDENCE, Comparison, Grade, RelativeRank, RequirementStatus, SchemeResult, ShownFigure,
    Variant, is_estimate, part_measured, typical,
};
use maud::{Markup, html};

use super::document::scheme;
use super::section::Section;
use super::sheet::prose;
use crate::render::answers::where_kept;

/// What the scorecard shows when there is no contest whose metrics it could show.
const HEADLINES: [Metric; 7] = [
    Metric::IterationTime,
    Metric::ReadP99,
    Metric::WriteP99,
    Metric::BusBandwidth,
    Metric::SlowdownP99,
    Metric::Fairness,
    Metric::PausedShare,
];

/// A scheme's place among the columns, which gives its colour; its figures; and its result.
pub type Entry<'a> = (usize, &'a Variant, &'a SchemeResult);

pub fn section(comparison: &Comparison) -> Option<Section> {
    let (verdict, entries) = (&comparison.verdict, best_first(comparison));
    let groups = groups(&entries);
    let content = html! {
        @for first in (0..entries.len()).step_by(MAX_COLUMNS) {
            (columns(&groups, &entries, first..entries.len().min(first + MAX_COLUMNS)))
        }
        p.caption {
            @if entries.iter().any(|(.., result)| !result.gaps.is_empty()) {
                "Ahead and behind are relative to the scheme in first place. "
                @if verdict.seeds.len() > 1 {
                    "The intervals of each scheme's gaps hold together with "
                    (show(Unit::Share, CONFIDENCE)) " confidence. "
                }
            }
            (prose(where_kept(comparison)))
        }
        @for note in &verdict.notes { aside { (prose(note)) } }
    };
    Some(Section { link: "Scorecard", heading: "Scorecard", content })
}

/// Every table of the page has its schemes in this order.
pub fn best_first(comparison: &Comparison) -> Vec<Entry<'_>> {
    let entries = comparison.verdict.schemes.iter().filter_map(|result| {
        let place = comparison.variants.iter().position(|it| it.scheme == result.scheme)?;
        Some((place, &comparison.variants[place], result))
    });
    entries.collect()
}

/// Rows of the scorecard that belong together: each a label, and a cell for every scheme.
struct Group {
    class: &'static str,
    title: String,
    rows: Vec<(String, Vec<Markup>)>,
}

fn groups(entries: &[Entry]) -> Vec<Group> {
    let row = |label: &str, cell: &dyn Fn(&Entry) -> Markup| {
        (label.to_owned(), entries.iter().map(cell).collect())
    };
    let asked = entries.iter().take(1).flat_map(|(.., result)| &result.requirements);
    let is_pooled = entries.iter().any(|(_, variant, _)| variant.seeds.len() > 1);
    let requirements = Group {
        class: "requirements",
        title: if is_pooled { "Requirements, on the worst seed" } else { "Requirements" }.into(),
        rows: asked
            .enumerate()
            .map(|(index, it)| {
                row(
                    &with_note(it.title(), part_measured(it.requirement.metric)),
                    &|(.., result)| requirement(result, index),
                )
            })
            .collect(),
    };
    let metrics = headlines(entries).into_iter().map(|key| {
        let label = noted(key.title(), &key, entries);
        row(&label, &|entry| figure(entry, &key))
    });
    let lost = row("failed or unfinished messages", &|(_, variant, _)| undelivered(variant));
    let figures = Group {
        class: "figures",
        title: if is_pooled { "Geometric means over seeds" } else { "Figures" }.into(),
        rows: metrics.chain([lost]).collect(),
    };
    let promises = Group {
        class: "promises",
        title: "The four promises: correctness checks on every run".into(),
        rows: Promise::ALL
            .map(|it| row(it.title(), &|(_, variant, _)| promise(variant, it)))
            .into(),
    };
    [requirements, figures, promises].into_iter().filter(|group| !group.rows.is_empty()).collect()
}

/// Adds to a metric's `title` that it is really a maximum, if it has too few samples to be anything else, or else
/// which part of the load it is taken from.
pub fn noted(title: String, key: &MetricKey, entries: &[Entry]) -> String {
    let seeds = entries.iter().flat_map(|(_, variant, _)| &variant.seeds);
    let maximum = maximum_note(key, seeds.map(|it| &it.sources));
    with_note(title, maximum.as_deref().or(part_measured(key.metric)))
}

fn columns(groups: &[Group], entries: &[Entry], shown: Range<usize>) -> Markup {
    html! {
        div.scrolls { table.scorecard {
            thead { tr { td {} @for entry in &entries[shown.clone()] { th scope="col" { (heading(entry)) } } } }
            @for group in groups {
                tbody class=(group.class) {
                    tr { th.group scope="rowgroup" colspan=(shown.len() + 1) { (group.title) } }
                    @for (label, cells) in &group.rows {
                        tr { th scope="row" { (label) } @for cell in &cells[shown.clone()] { td { (cell) } } }
                    }
                }
            }
        } }
    }
}

fn heading(entry @ &(place, variant, result): &Entry) -> Markup {
    html! {
        (scheme(place, &variant.scheme))
        @if let Some(rank) = result.rank { small { "rank " (rank) } }
        (standing(entry))
    }
}

/// Says so if a scheme is not ranked, or if any of its runs is incomplete.
pub fn standing(&(_, variant, result): &Entry) -> Markup {
    let incomplete: BTreeSet<_> =
        variant.seeds.iter().filter_map(|it| it.summary.why_incomplete()).collect();
    html! {
        @match (result.rank, result.grade) {
            (Some(_), _) if !result.missing_seeds.is_empty() => span.standing.warn { "lacks a seed that another failed on" },
            (Some(_), _) => {},
            (None, Grade::Deadlocked) => span.standing.bad { "fails: deadlock" },
            (None, _) => span.standing.warn { "not ranked" },
        }
        @for reason in incomplete { span.standing.warn { "incomplete: " (reason) } }
    }
}

fn requirement(result: &SchemeResult, index: usize) -> Markup {
    let assessment = &result.requirements[index];
    html! {
        small { (assessment.finding()) } " "
        @if !assessment.is_judged() { b.status.warn { (assessment.word()) } }
        @else if assessment.status == RequirementStatus::Pass { b.status.good { "✓ pass" } }
        @else if assessment.status == RequirementStatus::Unsure { b.status.warn { "? unsure" } }
        @else { b.status.bad { "✗ fail" } }
        @if let Some(cause) = assessment.causes_in_words() {
            small.interval { a href="#about-why" { "cause: " (cause) } }
        }
    }
}

pub fn headlines(entries: &[Entry]) -> Vec<MetricKey> {
    let contested = entries.iter().flat_map(|(.., result)| &result.gaps).map(|gap| gap.key());
    let seeds = || entries.iter().flat_map(|(_, variant, _)| &variant.seeds);
    let mut metrics = BTreeSet::from_iter(contested);
    if metrics.is_empty() {
        metrics.extend(HEADLINES.map(MetricKey::from));
    }
    metrics.extend([Metric::ExposedCommunication, Metric::VictimShare].map(MetricKey::from));
    metrics.into_iter().filter(|it| seeds().any(|seed| seed.metrics.get(it).is_some())).collect()
}

/// The mean over the seeds that are compared, or over a scheme's own seeds if it is not ranked.
fn typical_figure((_, variant, result): &Entry, key: &MetricKey) -> Option<f64> {
    let own: Vec<_> = variant.seeds.iter().filter_map(|seed| seed.metrics.get(key)).collect();
    result.typical.get(key).or_else(|| (!own.is_empty()).then(|| typical(key.metric, &own)))
}

fn figure(entry @ (_, variant, result): &Entry, key: &MetricKey) -> Markup {
    let (metric, figure) = (key.metric, typical_figure(entry, key));
    let gap = result.gaps.iter().find(|gap| gap.key() == *key);
    // A mean is unfinished, or an estimate, if the figure of any seed is.
    let sources = variant.seeds.iter().filter_map(|seed| seed.sources.get(key));
    let source = sources.max_by_key(|it| (it.never_finished.is_some(), is_estimate(it)));
    let figure = figure.map_or("–".to_owned(), |it| ShownFigure::of(metric, it, source).text);
    let Some(gap) = gap else { return html! { b { (figure) } } };
    let is_surely = |lead| gap.is_sure && gap.lead == lead;
    html! {
        small.good[is_surely(RelativeRank::Ahead)].bad[is_surely(RelativeRank::Behind)] { (gap.word()) }
        " " b { (figure) }
        @if gap.figure != gap.leader { small.interval { (gap.by()) } }
    }
}

fn undelivered(variant: &Variant) -> Markup {
    let count = variant.total(|run| run.messages.failed + run.messages.unfinished());
    let is_known = variant.measured().next().is_some();
    html! { b.bad[count > 0] { @if is_known { (show(Unit::Count, count as f64)) } @else { "–" } } }
}

/// Kept only if it was judged, and kept, on every seed.
fn promise(variant: &Variant, promise: Promise) -> Markup {
    let findings = variant.seeds.iter().flat_map(|seed| &seed.promises.findings);
    let findings: Vec<&Finding> = findings.filter(|finding| finding.promise == promise).collect();
    let broken = findings.iter().filter(|finding| !finding.violations.is_empty()).count();
    let seeds = variant.seeds.len();
    // This promise is about lossless packets, and "kept" beside thousands of drops would mislead.
    let is_pfc_off = variant.seeds.iter().all(|seed| seed.summary.lossless_priorities.is_empty());
    let on = |count: usize| {
        if seeds > 1 { format!(" on {count} of {seeds} seeds") } else { String::new() }
    };
    html! {
        @if broken > 0 {
            a.bad href="#about-why" { b { "✗ broken" } small { (on(broken)) } }
        } @else if findings.len() < seeds {
            span.warn { "not judged" small { (on(seeds - findings.len())) } }
        } @else if promise == Promise::NoDrops && is_pfc_off {
            span { "does not apply" small { " PFC is off" } }
        } @else if variant.has_fluid_tables() && variant.measured().any(|it| it.0.sampling.is_some()) {
            span.warn { "kept" small { " where packets were simulated" } }
        } @else {
            span.good title=[findings.first().filter(|_| seeds == 1).map(|it| &it.evidence)] { "✓ kept" }
        }
    }
}

/// With more schemes than this, each has a row and not a column.
pub const MAX_COLUMNS: usize = 4;
