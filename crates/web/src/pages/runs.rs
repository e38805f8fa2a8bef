//! The list of runs, and the page of one.

use fabric_cluster::{Attempt, State};
use fabric_measure::{MetricKey, Provenances, show};
use fabric_records::{Status, Summary};
use fabric_study::MeasuredRun;
use fabric_verdict::RequirementStatus;
use maud::{Markup, html};

use super::{Content, STATES, count, limits, pager, run_address, search, table, time};
use crate::highlights::Highlights;
use crate::source::{Durability, Page, Query, RunDetails, RunEntry};

pub fn runs(query: &Query, page: &Page<RunEntry>) -> Content {
    Content { title: "Runs".into(), body: listing("/runs", query, page) }
}

/// A search form, and the runs that it found.
pub(super) fn listing(path: &str, query: &Query, page: &Page<RunEntry>) -> Markup {
    let states = html! {
        select name="state" aria-label="State" {
            option value="" { "any state" }
            @for state in STATES { option selected[query.state() == Some(state)] { (state) } }
        }
    };
    let row = |run: &RunEntry| {
        html! {
            td.pick { @if run.durability.is_some() {
                input type="checkbox" form="picked" name="run" value=(run.id) aria-label="Compare this run";
            } }
            td {
                a href=(run_address("/run", &run.id)) { (name(run)) }
                " " span.varied.soft { (run.varied) }
            }
            td.scheme { (run.scheme) }
            td.seed { (run.seed) }
            td { (state(run)) }
            td.outcome { @if let Some(it) = &run.highlights { (outcome(it)) } }
            td.figures { @for (title, figure) in run.highlights.iter().flat_map(|it| &it.figures) {
                div { span.soft { (title) } " " (figure) }
            } }
            td { (durability(run.durability)) }
            td.soft { (run.origin) }
            td { (time(run.when)) }
        }
    };
    let header = [
        "",
        "Run",
        "Scheme",
        "Seed",
        "State",
        "Requirements",
        "Figures",
        "Kept on",
        "From",
        "When",
    ];
    html! {
        div.tools {
            (search(query, states))
            form #picked action="/compare" {
                button { "Compare the ticked runs" span #ticks {} } " "
                button #untick type="button" hidden { "Untick all" }
            }
        }
        div #runs data-live {
            @for warning in &page.warnings { aside { (warning) } }
            // An empty table says that there are none.
            @if page.warnings.is_empty() || !page.rows.is_empty() {
                (table(&header, page.rows.iter().map(row)))
            }
            (pager(path, query, &page.next))
        }
    }
}

pub fn run(RunDetails { entry, result, has_report, attempts, warning }: &RunDetails) -> Content {
    let body = html! {
        // Checking and measuring a result is too much work to do over and over.
        div #run data-live[entry.durability.is_none()] {
            @if let Some(warning) = warning { aside { (warning) } }
            dl {
                @if !entry.varied.is_empty() { dt { "Varied" } dd { (entry.varied) } }
                dt { "State" } dd { (state(entry)) }
                dt { "Kept on" } dd {
                    (durability(entry.durability))
                    @if entry.durability.is_none() { "There is no result to keep." }
                }
                dt { "From" } dd { (entry.origin) }
                dt { "When" } dd { (time(entry.when)) }
                dt { "Id" } dd { code { (entry.id) } }
                @if let Some(result) = result { (facts(&result.summary)) }
            }
            @if *has_report { p { a.button href=(run_address("/report", &entry.id)) { "Report" } } }
            @if let Some(result) = result { (figures(result)) }
            @if !attempts.is_empty() {
                h2 { "Attempts" }
                div #attempts { (table(&["Worker", "Started", "Outcome"], attempts.iter().map(attempt))) }
            }
        }
    };
    Content { title: format!("{}: {}, seed {}", name(entry), entry.scheme, entry.seed), body }
}

pub(super) fn name(run: &RunEntry) -> &str {
    if run.name.is_empty() { "unnamed" } else { &run.name }
}

pub(super) fn state(run: &RunEntry) -> Markup {
    html! {
        span.state.(run.state) { (run.state) }
        @if let Some(reason) = &run.reason { " " span.reason { (reason) } }
        @if run.state == State::Running {
            " " progress max="100" value=(run.percent) {} " " (run.percent) "%"
        }
    }
}

pub(super) fn outcome(highlights: &Highlights) -> Markup {
    let Highlights { requirements, met, has_deadlocked, is_finished, broken_promises, .. } =
        highlights;
    let (limits, requirements) = (limits(requirements), requirements.len());
    html! {
        @if *has_deadlocked {
            span.bad { "✗ deadlocked" }
        } @else if !is_finished {
            span.soft { "not judged" }
        } @else if requirements == 0 {
            span.soft { "none stated" }
        } @else if highlights.status == RequirementStatus::Pass {
            span.good title=(limits) { "✓ meets all" }
        } @else if highlights.status == RequirementStatus::Unsure {
            span.warn title=(limits) { "? unsure" }
        } @else if *met == requirements {
            span.bad title=(limits) { @if broken_promises.is_empty() { "✗ lost messages" } @else { "✗ fails" } }
        } @else {
            span.bad title=(limits) { "✗ meets " (met) " of " (requirements) }
        }
        @if highlights.is_left_out {
            div.soft { "by its own requirements; the verdict leaves it out" }
        }
        @for promise in broken_promises { div.bad { "✗ broke " (promise) } }
    }
}

fn durability(durability: Option<Durability>) -> Markup {
    html! {
        @match durability {
            Some(Durability { is_saved: true, copies }) => span.keeping { (copies) " machines" },
            Some(_) => span.keeping title="A result counts as saved once it is on two machines" { "one disk" },
            None => {}
        }
    }
}

fn facts(summary: &Summary) -> Markup {
    let messages = summary.messages;
    html! {
        dt { "Messages" } dd {
            (count(messages.delivered)) " delivered, " (count(messages.failed)) " failed, "
            (count(messages.unfinished())) " unfinished"
        }
        dt { "Took" } dd { (format!("{:.1}", summary.wall_seconds)) " s, on " (summary.placement) }
        @if let Some(digest) = &summary.digest { dt { "Digest" } dd { code { (digest) } } }
    }
}

/// Names the engine and the interval of a figure, if it is an estimate.
pub(super) fn estimate(key: &MetricKey, sources: &Provenances) -> Markup {
    let words = sources.get(key).and_then(|source| source.basis_in_words(key.metric));
    html! { @if let Some(words) = words { " " span.soft { "(" (words) ")" } } }
}

fn figures(run @ MeasuredRun { summary, sources, .. }: &MeasuredRun) -> Markup {
    let rows = run.observed_metrics().into_iter().flat_map(|it| it.iter()).map(|(key, figure)| {
        let remark = sources.get(key).map(|source| source.remark(key.metric)).unwrap_or_default();
        html! { td { (key.title()) } td { (show(key.metric.unit(), figure)) (estimate(key, sources)) (remark) } }
    });
    html! {
        @if !summary.diagnosis.is_empty() {
            h2 { "What waits on what" }
            pre { (summary.diagnosis.join("\n")) }
        }
        h2 { "Figures" @if summary.status != Status::Finished { ", up to where it stopped" } }
        div #figures { (table(&["Metric", "Figure"], Vec::from_iter(rows).into_iter())) }
    }
}

fn attempt(attempt: &Attempt) -> Markup {
    html! {
        td { (attempt.worker) }
        td { (time(attempt.started)) }
        td { (attempt.outcome()) }
    }
}
