//! Why each scheme stands where it does, in words.

use fabric_measure::phrases::capitalised;
use fabric_measure::text::first_sentence;
use fabric_measure::{Unit, show};
use fabric_verdict::{Comparison, Variant, cause_in_words};
use maud::{Markup, html};

use super::document::scheme;
use super::scorecard::best_first;
use super::section::Section;
use super::sheet::prose;
use crate::render::answers::answer;
use crate::render::{backoff_cell, overflow_cell};

pub fn section(comparison: &Comparison) -> Option<Section> {
    let content = html! {
        @for (place, variant, result) in best_first(comparison) {
            h3 { (scheme(place, &variant.scheme)) }
            @let failures = comparison.verdict.failures().filter(|it| it.0.scheme == result.scheme);
            @let failures = Vec::from_iter(failures);
            @for (_, assessment, diagnosis) in &failures {
                @let title = format!("{}: {}.", capitalised(&assessment.title()), cause_in_words(diagnosis));
                div.cause { (finding(&title, &diagnosis.evidence)) }
            }
            // The first reason lists the failures, or says why the scheme is not ranked.
            @let shown = usize::from(failures.is_empty() || result.rank.is_none()).min(result.why.len());
            @for reason in &result.why[..shown] { p { (prose(reason)) } }
            (overflow_and_backoff(variant))
            (troubles(variant))
            @if result.why.len() > shown {
                details.episode {
                    summary { "Where it falls short, and what the records show" }
                    ul { @for reason in &result.why[shown..] { li { (prose(reason)) } } }
                }
            }
            (explanation(place, variant, &result.why))
        }
    };
    Some(Section { link: "Why", heading: "Why", content })
}

/// A paragraph's first sentence gives its conclusion. The rest names ports and hosts, which only some
/// readers need, so it is folded away with a line for each sentence.
fn finding(title: &str, paragraph: &str) -> Markup {
    let conclusion = first_sentence(paragraph);
    folded(html! { b { (title) } " " (prose(conclusion)) }, &paragraph[conclusion.len()..])
}

fn overflow_and_backoff(variant: &Variant) -> Markup {
    let lead = html! {
        b { "Overflow:" } " " (overflow_cell(variant)) ". "
        b { "Senders backed off:" } " " (backoff_cell(variant)) "."
    };
    let has_records = variant.measured().next().is_some();
    html! { @if has_records { (folded(lead, &answer(variant))) } @else { p { (answer(variant)) } } }
}

fn folded(lead: Markup, details: &str) -> Markup {
    let rest = Vec::from_iter(details.trim_start().split_inclusive(". "));
    html! {
        @if rest.is_empty() { p.finding { (lead) } } @else {
            details.finding.printed {
                summary { (lead) }
                ul { @for sentence in rest { li { (prose(sentence)) } } }
            }
        }
    }
}

/// The pauses and the slowest messages of the run that the pause map shows,
/// without what has been `said`.
fn explanation(place: usize, variant: &Variant, said: &[String]) -> Markup {
    let seed = variant
        .featured()
        .and_then(|(run, _)| variant.seeds.iter().find(|it| it.summary.seed == run.seed));
    let Some((run, why)) = seed.and_then(|it| Some((&it.summary, it.explanation.as_ref()?))) else {
        return html! {};
    };
    let on_seed =
        if variant.seeds.len() > 1 { format!("Seed {}: ", run.seed) } else { String::new() };
    let is_news = |sentence: &String| !said.iter().any(|it| it.contains(sentence));
    let slowest =
        why.slowest.iter().map(|(&traffic_kind, message_trace)| message_trace.brief(traffic_kind));
    let slowest = Vec::from_iter(slowest.filter(is_news));
    html! {
        @if let Some(inaction) = why.inaction.map(|it| it.to_string()).filter(is_news) { aside { (on_seed) (inaction) } }
        @if let Some(faults) = &why.faults {
            details.episode {
                summary { (on_seed) "What failed" }
                ul { @for sentence in faults.sentences() { li { (prose(&sentence)) } } }
            }
        }
        @if why.paused_ns > 0 {
            details.episode {
                summary { (on_seed) (why.overview()) }
                @for (rank, episode) in why.episodes.iter().enumerate() {
                    details.episode {
                        summary {
                            b { (show(Unit::Share, episode.paused_ns as f64 / why.paused_ns.max(1) as f64)) }
                            " of the time paused came from " (episode.origin) ", " (episode.when())
                        }
                        ul { @for sentence in episode.sentences() { li { (prose(&sentence)) } } }
                        button data-scheme=(place) data-episode=(rank) { "Show it on the pause map" }
                    }
                }
            }
        }
        @if !slowest.is_empty() {
            details.episode {
                summary { (on_seed) "What the slowest messages met" }
                ul { @for message_trace in &slowest { li { (prose(message_trace)) } } }
            }
        }
    }
}

/// The runs that are incomplete or broke a promise, with the evidence.
fn troubles(variant: &Variant) -> Markup {
    html! {
        @for seed in &variant.seeds {
            @let run = &seed.summary;
            @if let Some(reason) = run.why_incomplete() {
                aside {
                    "Seed " (run.seed) " is incomplete (" (reason) ")."
                    ul { @for line in &run.diagnosis { li { (line) } } }
                }
            }
            @for finding in seed.promises.findings.iter().filter(|it| !it.violations.is_empty()) {
                details.printed {
                    summary.bad { "Seed " (run.seed) " broke " (finding.promise) }
                    pre { (finding) }
                }
            }
        }
    }
}
