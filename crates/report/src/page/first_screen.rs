//! The report's first page, which is for whoever signs the order: what was tested, what to choose,
//! how sure that is, and what it assumes.

use std::collections::BTreeSet;

use fabric_measure::phrases::{counted, listed};
use fabric_measure::text::first_sentence;
use fabric_measure::{Metric, MetricKey};
use fabric_records::Engine;
use fabric_verdict::judge::{given_fabrics, main_assumptions};
use fabric_verdict::{
    Certainty, Comparison, Gap, Grade, RequirementStatus, Statements, Variant, Verdict,
};
use maud::{Markup, html};

use super::document::scheme;
use super::scorecard::{Entry, MAX_COLUMNS, best_first, headlines, noted, standing};
use super::sheet::{self, prose};
use crate::render::{ALL_TRAFFIC_PAUSED, alerts, backoff_cell, overflow_cell};

/// Figures that no requirement names are added until there are this many with the requirements.
const MAX_FIGURES: usize = 6;
/// The scorecard has the other notes.
const MAX_NOTES: usize = 2;

const LACKS_RERUNS: &str =
    "Some causes lack the reruns that test them, which `fabric-bench explain DIR --causes` does.";

pub fn of(title: &str, comparison: &Comparison) -> Markup {
    let verdict = &comparison.verdict;
    let Statements { answer, drawback, on_sale, queue_limit, basis, certainty, caution } =
        &verdict.statements;
    let failures = verdict.failure_sentences().next();
    let entries = best_first(comparison);
    let has_ranking = verdict.certainty != Certainty::NoRanking;
    html! {
        div.sheet {
            (sheet::header("report", title, &tested(comparison)))
            @for alert in alerts(comparison) {
                p.alert { b { (alert.label) ":" } " " (prose(&alert.text)) " " a href="#about-why" { "Details" } }
            }
            h2 { "What to choose" }
            div.verdict {
                p { (prose(answer)) }
                @for statement in [drawback, on_sale, queue_limit, &verdict.passing_settings, &failures].into_iter().flatten() { p { (prose(statement)) } }
                @if !has_ranking { p { (prose(certainty)) } }
            }
            @if entries.len() <= MAX_COLUMNS {
                (columns(verdict, &entries))
            } @else {
                (rows(verdict, &entries))
            }
            @if comparison.variants.iter().any(Variant::is_estimated) { (sheet::key_to_estimates()) }
            div.basis {
                div #certainty {
                    h2 { "How sure that is" }
                    ul {
                        @if has_ranking {
                            li { (prose(certainty)) }
                            li { (about_seeds(verdict)) }
                        } @else {
                            li { "Nothing was ranked, so the figures above support no choice." }
                        }
                        @if let Some(basis) = basis { li.warn { (basis) } }
                        @if let Some(caution) = caution { li.warn { (caution) } }
                        @if verdict.failures().any(|(.., diagnosis)| diagnosis.needs_reruns) { li { (prose(LACKS_RERUNS)) } }
                        (notes(verdict))
                    }
                }
                (sheet::assumptions(&assumptions(comparison)))
            }
        }
    }
}

fn tested(comparison: &Comparison) -> String {
    let schemes = counted(comparison.variants.len() as u64, "congestion-control scheme");
    let seeds = BTreeSet::from_iter(comparison.summaries().map(|run| run.seed));
    let seeds = counted(seeds.len() as u64, "seed");
    let description = comparison.description().map(|it| format!("{it} ")).unwrap_or_default();
    format!("{description}That was {}, under {schemes} and on {seeds}.", method(comparison))
}

/// Says how the runs were made, in words that follow "was".
pub fn method(comparison: &Comparison) -> String {
    let words = |engine: Engine| match engine {
        Engine::Packet => "simulated packet by packet".to_owned(),
        _ => format!("estimated by the {engine} engine"),
    };
    let engines = BTreeSet::from_iter(comparison.summaries().map(|run| run.basis()));
    let partly = if engines.len() > 1 { "in part " } else { "" };
    listed(engines.iter().map(|&engine| format!("{partly}{}", words(engine)))).unwrap_or_default()
}

fn about_seeds(verdict: &Verdict) -> String {
    let has_requirements = verdict.schemes.iter().any(|it| !it.requirements.is_empty());
    let rule = match verdict.seeds.len() {
        1 => " Run several before you order.",
        _ if has_requirements => {
            " The worst seed decides each requirement, and gives every figure in the table."
        }
        _ => " Each figure in the table is that of the worst seed.",
    };
    format!("{}{rule}", sheet::WHAT_A_SEED_IS)
}

fn notes(verdict: &Verdict) -> Markup {
    let hidden = verdict.notes.len().saturating_sub(MAX_NOTES) as u64;
    html! {
        @for note in verdict.notes.iter().take(MAX_NOTES) { li { (prose(first_sentence(note))) } }
        @if hidden > 0 {
            li { "The " a href="#about-scorecard" { "scorecard" } " has " (counted(hidden, "more note")) "." }
        }
    }
}

/// Those of the schemes that might be chosen, or of all schemes if none is ranked.
fn assumptions(comparison: &Comparison) -> Vec<String> {
    let mut given = given_fabrics(&comparison.variants);
    if comparison.variants.len() > MAX_COLUMNS && comparison.verdict.best.is_some() {
        given.retain(|(label, _)| is_featured(&comparison.verdict, label));
    }
    main_assumptions(&given)
}

fn is_featured(verdict: &Verdict, label: &str) -> bool {
    [&verdict.best, &verdict.best_on_sale].iter().any(|it| it.as_deref() == Some(label))
}

/// The figures that the schemes were ranked on, as far as no requirement shows them already.
fn other_figures(entries: &[Entry]) -> Vec<MetricKey> {
    let asked = entries.iter().take(1).flat_map(|(.., result)| &result.requirements);
    let required = Vec::from_iter(asked.map(|it| it.requirement.key()));
    let others = headlines(entries).into_iter().filter(|key| !required.contains(key));
    others.take(MAX_FIGURES.saturating_sub(required.len())).collect()
}

fn columns(verdict: &Verdict, entries: &[Entry]) -> Markup {
    let asked = entries.iter().take(1).flat_map(|(.., result)| &result.requirements);
    let is_fluid = entries.iter().any(|(_, variant, _)| variant.has_fluid_tables());
    let row = |label: &str, cell: &dyn Fn(&Entry) -> Markup| {
        html! { tr { th scope="row" { (label) } @for entry in entries { td { (cell(entry)) } } } }
    };
    html! {
        div.scrolls { table.decision {
            thead { tr { td {} @for entry in entries { th scope="col" { (heading(verdict, entry)) } } } }
            tbody.requirements { @for (index, it) in asked.enumerate() {
                (row(&noted(it.title(), &it.requirement.key(), entries), &|(.., result)| sheet::assessment(&result.requirements[index])))
            } }
            tbody {
                @if misses_limit_on_pauses(entries) { (row(ALL_TRAFFIC_PAUSED, &all_traffic_paused)) }
                @for key in other_figures(entries) { (row(&noted(key.title(), &key, entries), &|it| figure(it, &key, true))) }
                (row("packets lost to full queues", &|(_, variant, _)| html! { (overflow_cell(variant)) }))
                (row(if is_fluid { "senders backed off (fluid model)" } else { "senders backed off" }, &|(_, variant, _)| html! { (backoff_cell(variant)) }))
                (row("hardware", &hardware))
            }
        } }
    }
}

/// Only the schemes that might be chosen have their margins and intervals here. The scorecard has them all.
fn rows(verdict: &Verdict, entries: &[Entry]) -> Markup {
    let (figures, misses_pauses) = (other_figures(entries), misses_limit_on_pauses(entries));
    html! {
        div.scrolls { table.decision.league {
            thead { tr {
                td {}
                th scope="col" { "hardware" }
                @for it in &entries[0].2.requirements { th scope="col" { (noted(it.title(), &it.requirement.key(), entries)) } }
                @if misses_pauses { th scope="col" { (ALL_TRAFFIC_PAUSED) } }
                @for key in &figures { th scope="col" { (noted(key.title(), key, entries)) } }
            } }
            tbody { @for entry @ (.., result) in entries {
                @let is_featured = is_featured(verdict, &result.scheme);
                tr.featured[is_featured] {
                    th scope="row" { (heading(verdict, entry)) }
                    td { (hardware(entry)) }
                    @for it in &result.requirements {
                        td { (sheet::marked_figure(it)) @if is_featured { (sheet::margin(it)) (sheet::interval(it.figure().as_ref())) } }
                    }
                    @if misses_pauses { td { (all_traffic_paused(entry)) } }
                    @for key in &figures { td { (figure(entry, key, is_featured)) } }
                }
            } }
        } }
    }
}

fn heading(verdict: &Verdict, entry @ &(place, _, result): &Entry) -> Markup {
    let is = |best: &Option<String>| best.as_ref() == Some(&result.scheme);
    let has_rivals = verdict.schemes.len() > 1;
    // A scheme that does not pass is not recommended, so its tag must not praise it.
    let is_met = result.grade == Grade::Passes;
    let is_tied = verdict.schemes.get(1).is_some_and(|second| {
        second.grade == result.grade && !second.gaps.iter().any(Gap::is_difference)
    });
    let is_unsure = matches!(verdict.certainty, Certainty::TooClose | Certainty::Unsure);
    let is_too_close =
        is(&verdict.best) && (is_tied || is_unsure || verdict.left_open_by_estimates().is_some());
    let tag = match (is(&verdict.best), is(&verdict.best_on_sale)) {
        (true, _) => Some("best"),
        (false, true) => Some("best on sale"),
        (false, false) => None,
    };
    html! {
        @if let Some(rank) = result.rank.filter(|_| has_rivals) { span.rank { (rank) "." } " " }
        (scheme(place, &result.scheme))
        @if let Some(tag) = tag.filter(|_| has_rivals) {
            " " span.tag.met[is_met] {
                (tag)
                @match result.grade {
                    Grade::Passes => @if is_too_close { ", but not surely" },
                    Grade::Unconfirmed => ", but unconfirmed",
                    Grade::Unsure => ", but unsure",
                    _ => ", but fails",
                }
            }
        }
        (standing(entry))
    }
}

/// The worst seed's figure, as for a requirement. A mean would hide a seed on which hashes collide.
fn figure((_, variant, _): &Entry, key: &MetricKey, has_interval: bool) -> Markup {
    html! {
        @if let Some(figure) = variant.worst(key) {
            @if has_interval || figure.interval.is_none() { (figure) (sheet::interval(Some(&figure))) }
            @else { span title=[&figure.interval] { (figure) } }
        } @else { "–" }
    }
}

fn misses_limit_on_pauses(entries: &[Entry]) -> bool {
    entries.iter().flat_map(|(.., result)| &result.requirements).any(|it| {
        matches!(it.requirement.metric, Metric::PausedShare | Metric::PausedShareMax)
            && matches!(it.status, RequirementStatus::Fail | RequirementStatus::Unsure)
    })
}

fn all_traffic_paused((_, variant, _): &Entry) -> Markup {
    html! { (variant.paused_share_of_all_traffic().as_deref().unwrap_or("–")) }
}

fn hardware((.., result): &Entry) -> Markup {
    html! { @if let Some(it) = &result.hardware { (sheet::availability(it.availability)) } @else { "–" } }
}
