//! Runs that a reader has picked, as `compare` shows them.

use fabric_report::differences_markup;
use fabric_verdict::before_after::{Differences, Incomparable, RunSettings, Side};
use maud::html;

use super::runs::{name, outcome, state};
use super::{Content, limits, run_address};
use crate::source::{PickedRun, RunEntry};

pub fn comparison(runs: &[PickedRun]) -> Content {
    let groups = groups(runs);
    let sides = Vec::from_iter(groups.iter().map(|it| side(it)));
    let reversed = groups.iter().rev().flatten().copied();
    let body = html! {
        p {
            @if runs.iter().all(|run| run.has_report) {
                a.button href={ "/report?" (picks(runs.iter())) } title="A report ranks schemes, so its runs must share their fabric and load" { "Report" } " "
            }
            @if groups.len() > 1 { a #swap href={ "/compare?" (picks(reversed)) } { "Swap before and after" } }
            @else { "Tick another run to compare this one with." }
        }
        div #comparison {
            div.scrolls { table #picks {
                thead { tr { td {} @for PickedRun { entry, .. } in runs {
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
                }
            } }
            @for warning in runs.iter().flat_map(|run| &run.warning) { aside { (warning) } }
            @for after in sides.iter().skip(1) {
                @match Differences::of(&sides[0], after) {
                    Ok(differences) => (differences_markup(&differences)),
                    Err(Incomparable::NoResult(why) | Incomparable::NoSchemeInCommon(why)) => {
                        aside { "There is nothing to compare, because " (why) "." }
                    }
                }
            }
        }
    };
    Content { title: "Before and after".into(), body }
}

fn picks<'a>(runs: impl Iterator<Item = &'a PickedRun>) -> String {
    let picks = Vec::from_iter(runs.map(|run| ("run", &run.entry.id)));
    serde_urlencoded::to_string(picks).expect("an id is plain text")
}

/// Joins the `runs` that differ only in their seeds. If all do, the reader must mean to compare those seeds.
fn groups(runs: &[PickedRun]) -> Vec<Vec<&PickedRun>> {
    let mut groups = Vec::<Vec<&PickedRun>>::new();
    for run in runs {
        let is_other_seed = |other: &&PickedRun| {
            other.entry.seed != run.entry.seed
                && label(&other.entry) == label(&run.entry)
                && settings(other) == settings(run)
        };
        match groups.iter_mut().find(|group| group.iter().all(is_other_seed)) {
            Some(group) => group.push(run),
            None => groups.push(vec![run]),
        }
    }
    if groups.len() == 1 { runs.iter().map(|run| vec![run]).collect() } else { groups }
}

fn settings(run: &PickedRun) -> Option<&RunSettings> {
    run.compared.as_ref()?.settings.as_ref()
}

fn label(run: &RunEntry) -> String {
    let varied =
        if run.varied.is_empty() { String::new() } else { format!(" with {}", run.varied) };
    format!("{} on {}{varied}, from {}", run.scheme, name(run), run.origin)
}

fn side(group: &[&PickedRun]) -> Side {
    let runs = group.iter().filter_map(|run| run.compared.clone()).collect();
    Side { name: label(&group[0].entry), runs }
}
