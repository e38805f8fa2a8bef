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
    let is_on_a_side =
        |run: &&PickedRun| groups.iter().flatten().any(|it| it.entry.id == run.entry.id);
    let reversed =
        groups.iter().rev().flatten().copied().chain(runs.iter().filter(|it| !is_on_a_side(it)));
    let body = html! {
        p {
            @if runs.iter().all(|run| run.has_report) && can_share_a_report(runs) {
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
    // A run without a result is on no side.
    for run in runs.iter().filter(|it| it.compared.is_some()) {
        let is_other_seed = |other: &&PickedRun| {
            other.entry.seed != run.entry.seed && identity(other) == identity(run)
        };
        match groups.iter_mut().find(|group| group.iter().all(is_other_seed)) {
            Some(group) => group.push(run),
            None => groups.push(vec![run]),
        }
    }
    match &groups[..] {
        [] | [_] => runs.iter().map(|run| vec![run]).collect(),
        _ => groups,
    }
}

/// Whether the `runs` differ only in their seeds and variants. A label must mean the same settings on every seed.
fn can_share_a_report(runs: &[PickedRun]) -> bool {
    let fit = |a: &PickedRun, b: &PickedRun| {
        let [ours, theirs] =
            [a, b].map(|it| it.compared.as_ref().and_then(|it| it.settings.as_ref()));
        let is_seed_of_same = |(a, b): (&RunSettings, _)| {
            a.differences(b).iter().all(|it| it.key.starts_with("requirements"))
        };
        identity(a).1 == identity(b).1
            && ours.zip(theirs).is_some_and(|(ours, theirs)| ours.shares_fabric_and_load(theirs))
            && (a.entry.scheme != b.entry.scheme
                || a.entry.seed != b.entry.seed && ours.zip(theirs).is_some_and(is_seed_of_same))
    };
    runs.iter().enumerate().all(|(count, run)| runs[..count].iter().all(|it| fit(it, run)))
}

/// What the runs of one side share: their settings and their build. A result that an earlier version stored without
/// its folder has only its label to go by.
fn identity(run: &PickedRun) -> (String, Option<&str>) {
    let build = run.compared.as_ref().and_then(|it| it.summary.build.as_deref());
    (run.settings_hash.clone().unwrap_or_else(|| label(&run.entry)), build)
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
