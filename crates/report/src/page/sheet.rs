//! The parts that the first page of a report shares with that of advice. Each prints on one sheet.

use fabric_measure::show;
use fabric_model::hardware::Availability;
use fabric_verdict::{Assessment, RequirementStatus};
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

/// The figure, whether it passes, by how much, and the cause if it does not.
pub fn assessment(assessment: &Assessment) -> Markup {
    let cause = assessment.causes_in_words();
    html! {
        (marked_figure(assessment))
        (margin(assessment))
        @if let Some(cause) = cause { span.cause { "cause: " (cause) } }
    }
}

/// The worst seed's figure, after a tick or a cross.
pub fn marked_figure(assessment: &Assessment) -> Markup {
    let unit = assessment.requirement.metric.unit();
    let figure = assessment.worst.map(|worst| show(unit, worst.0)).unwrap_or_default();
    html! {
        @match assessment.status {
            RequirementStatus::Pass => b.status.good title="pass" { "✓ " (figure) },
            RequirementStatus::Fail => b.status.bad title="fail" { "✗ " (assessment.objection().unwrap_or(&figure)) },
            RequirementStatus::Unsure => b.status.warn title="unsure" { "? " (figure) },
            RequirementStatus::Unmeasured => b.status.warn { "✗ not measured" },
        }
    }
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
