//! What has changed between two results, as a page of its own and as a part of a server's.

use fabric_measure::RequirementStatus;
use fabric_scenario::Difference;
use fabric_verdict::before_after::{Change, Differences, Direction, Evidence, SchemeDifferences};
use itertools::Itertools;
use maud::{Markup, html};

use super::document::text_document;
use super::theme;
use crate::render::differences::{
    KEY, METRIC_HEADINGS, NO_SETTINGS, REQUIREMENT_HEADINGS, interval, metric_cells,
    requirement_cells,
};

/// The differences as a web page that needs no other file.
pub fn differences_html(differences: &Differences) -> String {
    let title = format!("{} to {}", differences.before, differences.after);
    let body = html! {
        nav { div.links { a href="#top" { "Before and after" } } (theme::button()) }
        main {
            header { p.kicker { "fabric-bench compare" } h1 { "Before and after" } }
            (differences_markup(differences))
        }
    };
    let headline =
        differences.schemes.iter().map(|it| format!("{}: {}", it.title(), it.summary)).join(" ");
    text_document(&title, &headline, &body)
}

/// The differences as a part of a page. Their styles are among the [theme's](theme::STYLES).
pub fn differences_markup(differences: &Differences) -> Markup {
    let Differences { before, after, settings, schemes, notes, .. } = differences;
    html! { div.differences {
        p.sides { "Before: " b { (before) } br; "After: " b { (after) } }
        div.answer { @for scheme in schemes { p { b { (scheme.title()) ": " } (scheme.summary) } } }
        @for note in notes { aside { (note) } }
        @if !settings.is_empty() { h2 { "Settings that differ" } (settings_table(settings)) }
        @else if schemes.iter().all(|it| it.settings.is_empty()) { p { (NO_SETTINGS) } }
        @for scheme in schemes { (of_scheme(scheme)) }
        p.detail { (KEY) " Under a change is its confidence interval." }
    } }
}

fn table(class: &str, headings: &[&str], rows: impl Iterator<Item = Markup>) -> Markup {
    html! { div.overflows { table class=(class) {
        thead { tr { @for heading in headings { th scope="col" { (heading) } } } }
        tbody { @for row in rows { (row) } }
    } } }
}

fn settings_table(settings: &[Difference]) -> Markup {
    let row =
        |it: &Difference| html! { tr { td { code { (it.key) } } td { (it.from) } td { (it.to) } } };
    table("changed-settings", &["Setting", "Before", "After"], settings.iter().map(row))
}

fn of_scheme(scheme: &SchemeDifferences) -> Markup {
    let marks = scheme.requirements.iter().map(|mark| {
        let class = |status| match status {
            RequirementStatus::Pass => "good",
            RequirementStatus::Unsure => "warn",
            RequirementStatus::Fail | RequirementStatus::Unmeasured => "bad",
        };
        let [title, before, after] = requirement_cells(mark);
        html! { tr { td { (title) } td class=(class(mark.before)) { (before) } td class=(class(mark.after)) { (after) } } }
    });
    html! {
        h2 { (scheme.title()) }
        @if scheme.seeds.are_paired { p.seeds { (scheme.seeds.sentence()) } }
        @else { aside.seeds { (scheme.seeds.sentence()) } }
        @if !scheme.settings.is_empty() { (settings_table(&scheme.settings)) }
        @if !scheme.requirements.is_empty() { (table("changed-marks", &REQUIREMENT_HEADINGS, marks)) }
        (table("changed-metrics", &METRIC_HEADINGS, scheme.metrics.iter().map(metric_row)))
    }
}

fn metric_row(change: &Change) -> Markup {
    let [title, before, after, by, finding] = metric_cells(change);
    let class = match (change.evidence, change.direction) {
        (Evidence::BeyondNoise, Direction::Better) => "good sure",
        (Evidence::BeyondNoise, _) => "bad sure",
        (
            Evidence::OnEverySeed
            | Evidence::TooFewSeeds
            | Evidence::OneSided
            | Evidence::Unfinished,
            _,
        ) => "warn",
        _ => "quiet",
    };
    let detail =
        |text: Option<&String>| html! { @if let Some(text) = text { span.detail { (text) } } };
    let [first, second] = [&change.before, &change.after]
        .map(|it| Some(format!("({})", it.as_ref()?.basis.as_ref()?)));
    html! { tr {
        td { (title) }
        td { (before) (detail(first.as_ref())) }
        td { (after) (detail(second.as_ref())) }
        td { (by) (detail(interval(change).as_ref())) }
        td class=(class) { (finding) }
    } }
}
