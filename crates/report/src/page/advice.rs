//! The report of `advise`. Its first page has the decision, and what was tried follows.

use fabric_measure::phrases::{capitalised, counted};
use fabric_measure::{show, with_note};
use fabric_verdict::advice::{
    Advice, AdvisedChange, ChangeClass, Configuration, Evaluation, Outcome, name_seeds,
    name_worst_seed,
};
use fabric_verdict::{is_estimate, part_measured, requirement_title};
use maud::{Markup, html};
use thousands::Separable;

use super::document::text_document;
use super::sheet::{self, prose};
use super::theme;

/// `advice.json` has any further trials.
const MAX_TRIALS: usize = 1_000;

/// The advice as a web page that needs no other file.
pub fn advice_html(advice: &Advice) -> String {
    let of_settings = match advice.outcome {
        Outcome::Meets => "The settings to change",
        _ => "The settings that came closest",
    };
    let sections = [
        ("about-settings", "Settings", of_settings, settings(advice)),
        ("about-export", "Export", "What no exported file can set", not_exported(advice)),
        ("about-trials", "Search", "What was tried", trials(advice)),
        ("about-assumptions", "Assumptions", "What the advice assumes", assumptions(advice)),
    ];
    let sections = Vec::from_iter(sections.iter().filter(|(.., content)| content.is_some()));
    let body = html! {
        nav {
            div.links {
                a href="#top" { "Advice" }
                @for (id, link, ..) in &sections { a href={ "#" (id) } { (link) } }
            }
            (theme::button())
        }
        main {
            (first_page(advice))
            @for (id, _, heading, content) in &sections {
                section id=(id) { h2 { (heading) } @if let Some(content) = content { (content) } }
            }
        }
    };
    text_document(&format!("{}: advice", advice.scenario), &advice.headline, &body)
}

fn first_page(advice: &Advice) -> Markup {
    let description = advice.premises.description.as_ref();
    let description = description.map(|it| format!("{it} ")).unwrap_or_default();
    let has_estimates = advice.trials.iter().any(|trial| {
        trial.has_estimate || trial.result.requirements.iter().any(|it| !it.basis.is_packet())
    });
    let effort = match advice.total_runs() {
        0 => "The answer needed no simulation.".to_owned(),
        runs => format!(
            "The search tried {} in {}{}.",
            counted(advice.trials.len() as u64, "configuration"),
            counted(runs, if has_estimates { "run" } else { "packet-level simulation" }),
            if has_estimates { ", of which some or all gave estimates" } else { "" }
        ),
    };
    let best = advice.best.as_ref().filter(|_| advice.outcome != Outcome::Impossible);
    // The description is that of the advised fabric, which a purchase makes another than the user's.
    let mut changes_made = best.iter().flat_map(|it| &it.changes);
    let description = match changes_made.any(|it| it.class == ChangeClass::Hardware) {
        true => format!("With the hardware that is listed below, {description}"),
        false => description,
    };
    let heading =
        if advice.outcome == Outcome::Meets { "What to choose" } else { "What was found" };
    html! {
        div.sheet {
            (sheet::header("advice", &advice.scenario, &(description + &effort)))
            h2 { (heading) }
            div.verdict {
                p { (advice.headline) }
                @if let Some(best) = best { p { (summary(advice, best)) } }
                @if let Some(warning) = best.and_then(Configuration::export_sentence) {
                    p.warn { (prose(&warning)) " The " a href="#about-export" { "reasons" } " are further on." }
                }
            }
            @if let Some(best) = best {
                (changes(best, advice.currency.as_deref()))
                (results(advice, best))
                (causes(&best.result))
            }
            (proofs(advice))
            div.basis {
                div #certainty { h2 { "How sure that is" } ul { (certainty(advice)) } }
                (sheet::assumptions(&advice.premises.main_assumptions))
            }
        }
    }
}

/// What the `best` configuration is if it is not an answer, what it needs and what it costs.
fn summary(advice: &Advice, best: &Configuration) -> String {
    let closest = (advice.outcome == Outcome::NotFound).then(|| match best.changes.len() as u64 {
        0 => format!("The closest was {} {}.", best.scheme, best.unchanged_form()),
        count => format!("The closest was {} with {}.", best.scheme, counted(count, "change")),
    });
    let mut not_exported = best.export_caveats().flat_map(|it| &it.settings);
    let standard = match not_exported.any(|it| it.starts_with("switch.queue_limit=")) {
        true => "It runs on standard hardware, except for the queue limit.",
        false => "It runs on standard hardware.",
    };
    let hardware = best.hardware_sentence().unwrap_or(standard.to_owned());
    let price = best.price.map(|price| {
        let currency = advice.currency.as_ref().map(|it| format!(" {it}")).unwrap_or_default();
        format!("At your prices the changes cost {}{currency}.", price.separate_with_commas())
    });
    Vec::from_iter(closest.into_iter().chain([hardware]).chain(price)).join(" ")
}

fn changes(best: &Configuration, currency: Option<&str>) -> Markup {
    let row = |change: &AdvisedChange| {
        html! {
            td {
                b { (prose(&capitalised(&change.title))) } " "
                span.tag { (change.marks(currency).unwrap_or("setting".to_owned())) }
                @if let Some(needs) = &change.special_hardware { span.cause { "It needs " (needs) "." } }
            }
            td { (prose(&change.worth.sentence())) }
        }
    };
    html! {
        @if !best.changes.is_empty() {
            table #changes .decision {
                thead { tr { th scope="col" { "Change" } th scope="col" { "What it is worth" } } }
                tbody { @for change in &best.changes { tr { (row(change)) } } }
            }
        }
    }
}

/// A column for the scheme before the changes, after them, and under each stress. Two columns show what the changes
/// gain only if they have the same seeds, so the one before is always followed by such a one.
fn results(advice: &Advice, best: &Configuration) -> Markup {
    let after = match (advice.outcome, best.changes.is_empty()) {
        (_, true) => "As it stands",
        (Outcome::Meets, false) => "As advised",
        (_, false) => "With the changes",
    };
    let mut columns = Vec::new();
    if let Some(gain) = &best.gain {
        columns
            .extend([("As it stands".to_owned(), &gain.before), (after.to_owned(), &gain.after)]);
    }
    if best.gain.as_ref().is_none_or(|gain| gain.after.seeds != best.result.seeds) {
        columns.push((after.to_owned(), &best.result));
    }
    let stresses = best.stress_tests.iter();
    columns.extend(stresses.filter_map(|it| Some((it.title(), it.result.as_ref()?))));
    let mut assessments = columns.iter().flat_map(|(_, result)| &result.requirements);
    let has_estimates = assessments.any(|it| is_estimate(&it.source));
    html! {
        div.scrolls { table #results .decision {
            thead { tr {
                th scope="col" { (best.scheme) }
                @for (title, result) in &columns {
                    th scope="col" { (title) span.standing { (name_worst_seed(&result.seeds)) } }
                }
            } }
            tbody {
                @for requirement in &advice.requirements { tr {
                    th scope="row" { (with_note(requirement_title(requirement), part_measured(requirement.metric))) }
                    @for (_, result) in &columns {
                        @let found = result.requirements.iter().find(|it| it.requirement == *requirement);
                        td { @if let Some(it) = found { (sheet::assessment(it)) } }
                    }
                } }
                @if columns.iter().any(|(_, result)| !result.defects.is_empty()) { tr {
                    th scope="row" { "other failures" }
                    @for (_, result) in &columns { td { (defects(result)) } }
                } }
            }
        } }
        @if has_estimates { (sheet::key_to_estimates()) }
        @if let Some(sentence) = miss_on_other_seeds(advice, best) { p #unpaired { (prose(&sentence)) } }
    }
}

/// Says why the scenario needs a change, if the table cannot show that because the `best` lacks the seed of the miss.
fn miss_on_other_seeds(advice: &Advice, best: &Configuration) -> Option<String> {
    let is_shown =
        best.changes.is_empty() || best.gain.as_ref().is_some_and(|it| !it.before.passes);
    let baseline = advice.baselines.iter().find(|it| it.scheme == best.scheme && !is_shown)?;
    let failure = baseline.failure_in("misses", |it| format!("“{}”", it.title()))?;
    Some(format!(
        "As it stands, {} {failure} on {}.",
        best.scheme,
        name_worst_seed(&baseline.seeds)
    ))
}

/// The evidence for the cause of each requirement that the `result` still misses.
fn causes(result: &Evaluation) -> Markup {
    html! {
        @for missed in result.shortfalls() {
            @if let Some(diagnosis) = &missed.diagnosis {
                p.remaining {
                    b { "Why it misses “" (missed.title()) "”. " } (prose(&diagnosis.evidence))
                }
            }
        }
    }
}

fn defects(result: &Evaluation) -> Markup {
    html! { @for defect in &result.defects { b.bad { "✗ It " (prose(defect)) ". " } } }
}

fn proofs(advice: &Advice) -> Markup {
    html! {
        @if !advice.impossible.is_empty() {
            table #proofs .decision {
                thead { tr { @for title in ["Requirement", "Best possible", "Why"] { th scope="col" { (title) } } } }
                tbody { @for it in &advice.impossible { tr {
                    th scope="row" { (requirement_title(&it.requirement)) }
                    td { b.status.bad { (show(it.requirement.metric.unit(), it.best_possible.0)) } }
                    td { (prose(&capitalised(&it.reason))) }
                } } }
            }
        }
    }
}

fn certainty(advice: &Advice) -> Markup {
    let best = advice.best.as_ref();
    html! {
        @if advice.outcome == Outcome::Impossible {
            li { "This is a bound that follows from the fabric and the load, and not a search that gave up." }
        }
        @if let Some(confirmation) = best.and_then(|it| it.confirmation.as_ref()) {
            li.warn[confirmation.is_marginal] { (confirmation.sentence()) }
        }
        @if advice.outcome != Outcome::Impossible && best.is_some() {
            li { (sheet::WHAT_A_SEED_IS) " Only columns with the same seeds can be set against each other." }
        }
        @for test in best.iter().flat_map(|it| &it.stress_tests) {
            @match &test.result {
                Some(result) if result.passes => li { "With " (test.condition) ", it still passes." },
                Some(result) if result.is_unsure() => li.warn { "With " (test.condition) ", it is unsure whether it passes." },
                Some(_) => li.warn { "With " (test.condition) ", it no longer passes." },
                None => li { (prose(&test.sentence())) },
            }
        }
        @for note in &advice.notes { li { (prose(note)) } }
    }
}

fn settings(advice: &Advice) -> Option<Markup> {
    let best = advice.best.as_ref().filter(|_| advice.outcome != Outcome::Impossible)?;
    (!best.changes.is_empty() || !best.roundings.is_empty()).then(|| {
        html! {
            p {
                "The scenario " code { "advised.toml" } " has them all"
                @if advice.outcome == Outcome::Meets {
                    ", and " code { "fabric-bench config export" } " turns it into files for switches and NICs."
                } @else {
                    ". They are a place to start from, and are not confirmed to meet the requirements."
                }
            }
            @for change in &best.changes {
                h4 { (prose(&capitalised(&change.title))) }
                pre { (change.sets.join("\n")) }
            }
            @if !best.roundings.is_empty() {
                h4 { "Rounded to what hardware accepts, before it was run" }
                ul { @for rounding in &best.roundings { li { (prose(rounding)) } } }
            }
        }
    })
}

fn not_exported(advice: &Advice) -> Option<Markup> {
    let best = advice.best.as_ref().filter(|_| advice.outcome != Outcome::Impossible)?;
    (!best.not_exported.is_empty()).then(|| {
        html! {
            ul { @for it in &best.not_exported { li {
                code { (it.settings.join(", ")) } ": " (prose(&it.reason))
                @if !it.may_affect_results { " " b { "It never acted in these runs." } }
            } } }
        }
    })
}

fn trials(advice: &Advice) -> Option<Markup> {
    (!advice.trials.is_empty()).then(|| {
        html! {
            div.scrolls { table #trials .decision.league {
                thead { tr {
                    @for title in ["Scheme", "Changes", "Seeds"] { th scope="col" { (title) } }
                    @for it in &advice.requirements { th scope="col" { (requirement_title(it)) } }
                } }
                tbody { @for trial in advice.trials.iter().take(MAX_TRIALS) { tr {
                    td { (trial.result.scheme) }
                    td.changes {
                        @if trial.changes.is_empty() { "none" }
                        @for change in &trial.changes { div { (prose(change)) } }
                        (defects(&trial.result))
                    }
                    td.seeds { (name_seeds(&trial.result.seeds)) @if trial.has_estimate { " (estimate)" } }
                    @for it in &trial.result.requirements { td { (sheet::marked_figure(it)) } }
                } } }
            } }
            p.caption {
                "The configurations are in the order in which they were tried, each with its worst seed. Rows with other seeds differ by luck too. "
                @if advice.trials.len() > MAX_TRIALS { "These are the first " (MAX_TRIALS) ". " }
                "The page " code { "runs.html" } " beside this one plots every run."
            }
        }
    })
}

fn assumptions(advice: &Advice) -> Option<Markup> {
    let all = &advice.premises.assumptions;
    (!all.is_empty()).then(|| html! { ul { @for assumption in all { li { (assumption) } } } })
}
