//! The pages as HTML. Every label goes through `maud`, which escapes it.

mod comparison;
mod machines;
mod runs;
mod so_far;
mod sweeps;

use fabric_cluster::State;
use fabric_measure::Requirement;
use fabric_report::theme;
use fabric_verdict::requirement_title;
use jiff::Timestamp;
use maud::{DOCTYPE, Markup, html};
use thousands::Separable;

pub use comparison::comparison;
pub use machines::machines;
pub use runs::{run, runs};
pub use sweeps::{sweep, sweeps};

use crate::source::{Error, Query, Source};

const STATES: [State; 6] = [
    State::Finished,
    State::Running,
    State::Queued,
    State::Incomplete,
    State::Failed,
    State::Cancelled,
];

#[derive(Clone, Copy, PartialEq)]
pub enum Tab {
    Sweeps,
    Runs,
    Machines,
}

/// What differs between pages. `site.js` keeps asking for the parts that are marked `data-live`.
pub struct Content {
    title: String,
    body: Markup,
}

pub fn frame(source: &dyn Source, open: Tab, content: &Content) -> Markup {
    let machines = source.has_machines().then_some((Tab::Machines, "/machines", "Machines"));
    let tabs =
        [(Tab::Sweeps, "/", "Sweeps"), (Tab::Runs, "/runs", "Runs")].into_iter().chain(machines);
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (content.title) " · fabric-bench" }
                link rel="icon" href="data:,";
                script src="/theme.js" {}
                link rel="stylesheet" href="/theme.css";
                link rel="stylesheet" href="/site.css";
                script src="/site.js" defer {}
            }
            body {
                nav {
                    b { "fabric-bench" }
                    @for (tab, path, name) in tabs {
                        a href=(path) aria-current=[(tab == open).then_some("page")] { (name) }
                    }
                    span.soft { (source.title()) }
                    (theme::button())
                }
                main {
                    aside #stale role="alert" hidden {}
                    h1 { (content.title) }
                    (content.body)
                }
            }
        }
    }
}

pub fn error_page(error: &Error) -> Content {
    Content { title: "Nothing to show".into(), body: html! { aside #trouble { (error) } } }
}

pub(crate) fn address(path: &str, query: &Query) -> String {
    format!("{path}?{}", serde_urlencoded::to_string(query).expect("a query is plain text"))
}

pub(crate) fn run_address(path: &str, id: &str) -> String {
    address(path, &Query { run: Some(id.into()), ..Query::default() })
}

fn sweep_address(path: &str, id: &str) -> String {
    address(path, &Query { sweep: Some(id.into()), ..Query::default() })
}

/// A form that asks for the same page again, with these controls beside its search box.
fn search(query: &Query, controls: Markup) -> Markup {
    html! {
        form role="search" {
            @if let Some(sweep) = &query.sweep { input type="hidden" name="sweep" value=(sweep); }
            input type="search" name="search" value=(query.search) aria-label="Search"
                placeholder="Words to look for";
            (controls)
            button { "Search" }
        }
    }
}

fn table(header: &[&str], rows: impl ExactSizeIterator<Item = Markup>) -> Markup {
    html! {
        @if rows.len() == 0 { p.soft { "There are none." } } @else {
            div.scrolls { table {
                thead { tr { @for title in header { th { (title) } } } }
                tbody { @for cells in rows { tr { (cells) } } }
            } }
        }
    }
}

fn pager(path: &str, query: &Query, next: &Option<String>) -> Markup {
    let from =
        |after: &Option<String>| address(path, &Query { after: after.clone(), ..query.clone() });
    html! {
        p.pager {
            @if query.after.is_some() { a #first href=(from(&None)) { "First page" } }
            @if next.is_some() { a #next href=(from(next)) { "Next page" } }
        }
    }
}

/// `site.js` puts it in the reader's time zone.
fn time(when: Timestamp) -> Markup {
    html! { time datetime=(format!("{when:.0}")) { (when.strftime("%F %T UTC")) } }
}

fn count(number: impl Separable) -> String {
    number.separate_with_commas()
}

/// "read p99 under 2 ms; no overflow".
fn limits(requirements: &[Requirement]) -> String {
    Vec::from_iter(requirements.iter().map(requirement_title)).join("; ")
}
