//! The list of runs, and the page of one.

use fabric_cluster::{Attempt, State};
use fabric_measure::{MetricKey, with_note};
use fabric_records::{Status, Summary};
use fabric_study::MeasuredRun;
use fabric_verdict::{
    Assessment, KEY_TO_ESTIMATES, RequirementStatus, ShownFigure, Termination, part_measured,
};
use jiff::{SignedDuration, Timestamp};
use maud::{Markup, html};

use super::{
    Content, STATES, count, limits, pager, run_address, search, so_far, sweep_address, table, time,
};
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
            td.outcome {
                @if let Some(it) = &run.highlights { (outcome(it)) }
                @if let Some(it) = &run.so_far { (so_far::misses_in_brief(it)) }
            }
            td.figures { @for (title, figure) in run.highlights.iter().flat_map(|it| &it.figures) {
                div title=[&figure.interval] { span.soft { (title) } " " (figure) }
            } @if let Some(it) = &run.so_far { (so_far::figures_in_brief(it)) } }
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
            @if page.rows.iter().flat_map(|run| &run.highlights).any(|it| !it.basis.is_packet()) {
                p.soft { (KEY_TO_ESTIMATES) " Point at a figure for its interval." }
            }
            (pager(path, query, &page.next))
        }
    }
}

pub fn run(
    RunDetails { entry, result, has_report, sweep, attempts, warning }: &RunDetails,
) -> Content {
    let body = html! {
        // Checking and measuring a result is too much work to do over and over.
        div #run data-live[entry.durability.is_none()] {
            @if let Some(warning) = warning { aside { (warning) } }
            dl {
                @if !entry.varied.is_empty() { dt { "Varied" } dd { (entry.varied) } }
                dt { "State" } dd {
                    (state(entry))
                    @if entry.state == State::Running {
                        @let began = attempts.last().map_or(entry.when, |it| it.started);
                        ". It began " (time_since(began)) " ago."
                    }
                }
                @if let Some(it) = &entry.highlights { dt { "Requirements" } dd.outcome { (outcome(it)) } }
                @if entry.durability.is_some() || !matches!(entry.state, State::Running | State::Queued) {
                    dt { "Kept on" } dd {
                        (durability(entry.durability))
                        @if entry.durability.is_none() { "There is no result to keep." }
                    }
                }
                dt { "From" } dd {
                    @if let Some(sweep) = sweep { a #sweep-of-run href=(sweep_address("/sweep", sweep)) { (entry.origin) } }
                    @else { (entry.origin) }
                }
                dt { "When" } dd { (time(entry.when)) }
                dt { "Id" } dd { code { (entry.id) } }
                @if let Some(result) = result { (facts(&result.summary)) }
            }
            @if let Some(it) = &entry.so_far { (so_far::section(it)) }
            @if *has_report { p { a.button href=(run_address("/report", &entry.id)) { "Report" } } }
            @if let Some((result, highlights)) = result.as_ref().zip(entry.highlights.as_ref()) {
                (requirements(result, highlights))
            }
            @if let Some(result) = result { (figures(result)) }
            @if !attempts.is_empty() {
                h2 { "Attempts" }
                div #attempts { (table(&["Worker", "Started", "Outcome"], attempts.iter().map(attempt))) }
            }
        }
    };
    Content { title: format!("{}: {}, seed {}", name(entry), entry.scheme, entry.seed), body }
}

/// "2m 5s".
fn time_since(when: Timestamp) -> String {
    format!(
        "{:#}",
        SignedDuration::from_secs(Timestamp::now().duration_since(when).as_secs().max(0))
    )
}

pub(super) fn name(run: &RunEntry) -> &str {
    if run.name.is_empty() { "unnamed" } else { &run.name }
}

pub(super) fn state(run: &RunEntry) -> Markup {
    html! {
        span.state.(run.state) { (run.state) }
        @if let Some(reason) = &run.reason { " " span.reason { (reason) } }
        @if let Some(it) = &run.so_far { " " (so_far::position(it)) }
    }
}

pub(super) fn outcome(highlights: &Highlights) -> Markup {
    let Highlights {
        requirements,
        counts,
        basis,
        has_deadlocked,
        is_finished,
        broken_promises,
        ..
    } = highlights;
    let limits = limits(requirements);
    html! {
        @if *has_deadlocked {
            span.bad { "✗ deadlocked" }
        } @else if !is_finished {
            span.soft { "not judged" }
        } @else if requirements.is_empty() {
            span.soft { "none stated" }
        } @else if highlights.status == RequirementStatus::Pass {
            span.good title=(limits) { "✓ " (counts.phrase()) }
        } @else if highlights.status == RequirementStatus::Unsure {
            span.warn title=(limits) { "? " @if counts.unsure > 0 { (counts.phrase()) } @else { "unsure of delivery" } }
        } @else if counts.failed == 0 {
            span.bad title=(limits) { @if broken_promises.is_empty() { "✗ lost messages" } @else { "✗ fails" } }
        } @else {
            span.bad title=(limits) { "✗ " (counts.phrase()) }
        }
        @if !basis.is_packet() { div.soft.engine { (basis) " estimate" } }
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

/// A figure of a `run`, with its engine and its interval if it is an estimate.
fn figure(run: &MeasuredRun, key: &MetricKey) -> Option<Markup> {
    let figure =
        ShownFigure::of(key.metric, run.observed_metrics()?.get(key)?, run.sources.get(key));
    Some(
        html! { (figure) @if let Some(words) = &figure.interval { " " span.soft { "(" (words) ")" } } },
    )
}

/// A metric's title, with the part of the load that it is taken from.
fn title(key: &MetricKey) -> String {
    with_note(key.title(), part_measured(key.metric))
}

/// How a `run` that has finished did against each requirement that its `highlights` count.
fn requirements(run: &MeasuredRun, highlights: &Highlights) -> Markup {
    let sources = run.judged_sources();
    let row = |requirement| {
        let it = Assessment::of(requirement, &[(&run.metrics, &sources)]);
        let class = match it.status {
            RequirementStatus::Pass => "good",
            RequirementStatus::Unsure => "warn",
            RequirementStatus::Fail | RequirementStatus::Unmeasured => "bad",
        };
        html! { td { (it.title()) } td class=(class) { (it.word()) } td { (it.finding()) } }
    };
    html! {
        @if highlights.is_finished && !highlights.requirements.is_empty() {
            h2 { "Requirements" }
            div #marks { (table(&["Requirement", "Mark", "Figure"], highlights.requirements.iter().map(row))) }
        }
    }
}

fn figures(run @ MeasuredRun { summary, sources, .. }: &MeasuredRun) -> Markup {
    let was_stopped = !Termination::of(summary).is_result();
    let rows = run.metrics.iter().filter_map(|(key, _)| {
        // What a stopped run had left to do has not failed to finish.
        let source = sources.get(key).filter(|it| !was_stopped || it.never_finished.is_none());
        let remark = source.map(|source| source.remark(key.metric)).unwrap_or_default();
        let figure = figure(run, key)?;
        Some(html! { td { (title(key)) } td { (figure) (remark) } })
    });
    html! {
        @if !summary.diagnosis.is_empty() {
            h2 { "What waits on what" }
            pre { (summary.diagnosis.join("\n")) }
        }
        h2 { "Figures" @if summary.status != Status::Finished { ", up to where it stopped" } }
        @if !summary.basis().is_packet() { p.soft { (KEY_TO_ESTIMATES) } }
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
