//! The parts that the first page of a report shares with that of advice. Each prints on one sheet.

use fabric_measure::with_note;
use fabric_model::hardware::Availability;
use fabric_verdict::{Assessment, KEY_TO_ESTIMATES, RequirementStatus, ShownFigure};
use maud::{Markup, html};

pub const WHAT_A_SEED_IS: &str =
    "A seed is one random draw of where the load runs, when it starts and which paths it takes.";

/// `kind` is what the document is, and `tested` describes the fabric and the load.
pub fn header(kind: &str, title: &str, tested: &str) -> Markup {
    html! {
        header {
            p.kicker { "fabric-bench " (kind) }
            h1 { (title) }
        }
        h2 { "What was tested" }
        p #tested { (tested) }
    }
}

/// The main assumptions, with a link to the section that has them all.
pub fn assumptions(sentences: &[String]) -> Markup {
    html! {
        @if !sentences.is_empty() {
            div #assumed {
                h2 { "What it assumes" }
                ul {
                    @for sentence in sentences { li { (sentence) } }
                    li { "The " a href="#about-assumptions" { "full list" } " is further on." }
                }
            }
        }
    }
}

/// The figure, whether it passes, by how much, the interval of an estimate, and the cause if it fails.
pub fn assessment(assessment: &Assessment) -> Markup {
    let cause = assessment.causes_in_words();
    html! {
        (marked_figure(assessment))
        (margin(assessment))
        (interval(assessment.figure().as_ref()))
        @if let Some(pause) = assessment.pause_in_words() { span.detail { (pause) } }
        @if let Some(cause) = cause { span.cause { "cause: " (cause) } }
    }
}

/// The worst seed's figure, after a tick, a cross or a question mark.
pub fn marked_figure(assessment: &Assessment) -> Markup {
    let figure = assessment.figure().map(|it| it.text).unwrap_or_default();
    let title = |mark| with_note(mark, assessment.basis_in_words().as_deref());
    html! {
        @match assessment.status {
            _ if !assessment.is_judged() => span.status.warn { (assessment.word()) },
            RequirementStatus::Pass => b.status.good title=(title("pass")) { "✓ " (figure) },
            RequirementStatus::Fail => b.status.bad title=(title("fail")) { "✗ " (figure) },
            RequirementStatus::Unsure => b.status.warn title=(title("unsure")) { "? " (figure) },
            RequirementStatus::Unmeasured => b.status.warn { "✗ not measured" },
        }
    }
}

/// The engine and the interval of a `figure`, if it is an estimate.
pub fn interval(figure: Option<&ShownFigure>) -> Markup {
    html! { @if let Some(interval) = figure.and_then(|it| it.interval.as_ref()) { span.detail { (interval) } } }
}

/// The key to a table that has estimates.
pub fn key_to_estimates() -> Markup {
    html! { p.caption.key-to-marks { "✓ passes, ✗ fails and ? is unsure. " (KEY_TO_ESTIMATES) } }
}

pub fn margin(assessment: &Assessment) -> Markup {
    html! { @if let Some(margin) = assessment.margin_in_words() { " " span.margin { (margin) } } }
}

pub fn availability(availability: Availability) -> Markup {
    html! {
        @match availability {
            Availability::Standard => "standard",
            Availability::Special => "special",
            Availability::OtherSwitches => span.warn { "other switches" },
            Availability::NotOnSale => span.warn { "not on sale" },
        }
    }
}

/// Sentences that are shared with the terminal have their tags in backticks.
pub fn prose(sentence: &str) -> Markup {
    let is_paired = sentence.matches('`').count().is_multiple_of(2);
    html! {
        @for (index, part) in sentence.splitn(if is_paired { usize::MAX } else { 1 }, '`').enumerate() {
            @if index % 2 == 1 { code { (part) } } @else { (part) }
        }
    }
}
