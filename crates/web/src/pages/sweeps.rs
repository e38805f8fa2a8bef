//! The list of sweeps, and the page of one.

use fabric_cluster::State;
use maud::{Markup, html};

use super::{
    Content, STATES, address, count, limits, pager, run_address, runs, search, sweep_address,
    table, time,
};
use crate::source::{Headline, Page, Query, RunEntry, StateCounts, SweepEntry, SweepState};

/// Each row is a sweep and its verdict.
pub fn sweeps(query: &Query, page: &Page<(SweepEntry, Option<Headline>)>) -> Content {
    let row = |(sweep, headline): &(SweepEntry, Option<Headline>)| {
        html! {
            td { a href=(sweep_address("/sweep", &sweep.id)) { (sweep.name) } div.varied.soft { (sweep.varied) } }
            td { (state(sweep)) }
            td.headline { @if let Some(headline) = headline { (headline.text) } }
            td { @if sweep.has_report { a.report href=(sweep_address("/report", &sweep.id)) { "Report" } } }
            td.soft { (sweep.origin) }
            td { (time(sweep.when)) }
        }
    };
    let body = html! {
        (search(query, html! {}))
        div #sweeps data-live {
            @for warning in &page.warnings { aside { (warning) } }
            (table(&["Sweep or comparison", "State", "Verdict", "", "From", "When"], page.rows.iter().map(row)))
            (pager("/", query, &page.next))
        }
    };
    Content { title: "Sweeps".into(), body }
}

pub fn sweep(
    query: &Query,
    sweep: &SweepEntry,
    headline: Option<&Headline>,
    tally: &Option<StateCounts>,
    page: &Page<RunEntry>,
) -> Content {
    let only = |state: State| {
        let sweep = Some(sweep.id.clone());
        address("/sweep", &Query { sweep, state: state.to_string(), ..Query::default() })
    };
    let has_other_runs = sweep.state != SweepState::UnderWay
        && tally.as_ref().is_some_and(|it| it.by_state.values().sum::<usize>() > sweep.total);
    let body = html! {
        div #sweep data-live {
            dl {
                @if !sweep.varied.is_empty() { dt { "Varied" } dd { (sweep.varied) } }
                dt { "State" } dd { (state(sweep)) }
                @if let Some(headline) = headline {
                    dt { "Verdict" } dd.headline { (headline.text) }
                    @if let Some(run) = &headline.best_run {
                        dt { "Best row" } dd { a #best href=(run_address("/run", run)) { "Its first run" } }
                    }
                    @if !headline.requirements.is_empty() {
                        dt { "Requirements" } dd #requirements { (limits(&headline.requirements)) }
                    }
                }
                dt { "Runs" } dd #tally {
                    @if tally.is_none() { "Too many to count. Search below by state." }
                    @for state in STATES {
                        @if let Some(&runs @ 1..) = tally.as_ref().and_then(|it| it.by_state.get(&state)) {
                            a.state.(state) href=(only(state)) { (count(runs)) " " (state) } " "
                        }
                    }
                    @if let Some(deleted @ 1..) = tally.as_ref().map(|it| it.deleted) {
                        span.state.incomplete { (count(deleted)) " deleted" } " "
                    }
                    @if has_other_runs {
                        span.soft { "These are all the runs in its folder. The state counts only those of the latest command." }
                    }
                }
                dt { "From" } dd { (sweep.origin) }
                dt { "When" } dd { (time(sweep.when)) }
            }
            @if sweep.has_report { p { a.button href=(sweep_address("/report", &sweep.id)) { "Report" } } }
        }
        (runs::listing("/sweep", query, page))
    };
    Content { title: sweep.name.clone(), body }
}

/// A sweep is never called finished, since runs that have ended may have failed or deadlocked.
fn state(sweep: &SweepEntry) -> Markup {
    let SweepEntry { total, ended, running, .. } = *sweep;
    let runs = format!("{} run{}", count(total), if total == 1 { "" } else { "s" });
    html! {
        @match sweep.state {
            SweepState::UnderWay if !sweep.is_total_final => {
                span.state.running { "under way" } " " (count(ended)) " ended, " (count(running)) " running"
                @if let Some(budget) = &sweep.budget { ". Its budget is " (budget) "." }
            }
            SweepState::UnderWay => {
                span.state.running { "under way" } " " progress max=(total) value=(ended) {}
                " " (count(ended)) " of " (count(total)) " ended, " (count(running)) " running"
            }
            SweepState::Ended => { span.state { "ended" } " " (runs) }
            SweepState::CutShort => { span.state.incomplete { "cut short" } " " (runs) }
        }
    }
}
