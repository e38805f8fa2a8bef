//! Runs that a reader has picked, side by side.

use std::collections::BTreeSet;

use maud::html;

use super::runs::{figure, name, outcome, state, title};
use super::{Content, limits, run_address};
use crate::source::RunDetails;

pub fn comparison(runs: &[RunDetails]) -> Content {
    let results = runs.iter().filter_map(|run| run.result.as_ref());
    let keys = BTreeSet::from_iter(results.flat_map(|it| it.metrics.iter().map(|(key, _)| key)));
    let picks = Vec::from_iter(runs.iter().map(|run| ("run", &run.entry.id)));
    let picks = serde_urlencoded::to_string(picks).expect("an id is plain text");
    let body = html! {
        @if runs.iter().all(|run| run.has_report) {
            p {
                a.button href={ "/report?" (picks) } { "Report" } " "
                span.soft { "A report ranks schemes, so its runs must share their fabric and load." }
            }
        }
        @if runs.iter().any(|run| run.entry.seed != runs[0].entry.seed) {
            aside { "These runs have different seeds, so their figures differ by luck as well." }
        }
        div #comparison .scrolls { table {
            thead { tr { td {} @for RunDetails { entry, .. } in runs {
                th scope="col" {
                    a href=(run_address("/run", &entry.id)) { (entry.scheme) ", seed " (entry.seed) }
                    div { (name(entry)) } div { (entry.varied) } div { (entry.origin) }
                }
            } } }
            tbody {
                tr { th scope="row" { "State" } @for run in runs { td { (state(&run.entry)) } } }
                tr { th scope="row" { "Requirements" } @for run in runs {
                    td { @if let Some(it) = &run.entry.highlights {
                        (outcome(it)) div.soft { (limits(&it.requirements)) }
                    } }
                } }
                @for key in keys {
                    tr { th scope="row" { (title(key)) } @for run in runs { td {
                        @if let Some(figure) = run.result.as_ref().and_then(|it| figure(it, key)) { (figure) } @else { "–" }
                    } } }
                }
            }
        } }
    };
    Content { title: "Runs side by side".into(), body }
}
