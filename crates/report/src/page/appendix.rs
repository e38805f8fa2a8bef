//! What the verdict rests on: every figure, the assumptions, and where the schemes' settings differ.

use std::collections::BTreeSet;

use fabric_measure::HeadroomTable;
use fabric_measure::phrases::{capitalised, listed};
use fabric_verdict::judge::differences;
use fabric_verdict::{Comparison, Variant};
use maud::{Markup, html};

use super::document::scheme;
use super::scorecard::best_first;
use super::section::Section;
use crate::render::scorecard::Scorecard;

/// More than this would not fit on paper.
const MAX_COLUMNS: usize = 6;

pub fn figures(comparison: &Comparison) -> Option<Section> {
    let scorecard = Scorecard::of(comparison);
    let places = Vec::from_iter(best_first(comparison).into_iter().map(|(place, ..)| place));
    let content = html! {
        p.caption {
            "These figures pool the samples of all seeds and loads, unless a row says otherwise. The first page \
            and the requirements go by the worst load on the worst seed."
        }
        @for shown in places.chunks(MAX_COLUMNS) {
            div.scrolls { table {
                thead { tr { td {} @for &place in shown {
                    th scope="col" {
                        (scheme(place, &scorecard.headings[place][0]))
                        @for line in &scorecard.headings[place][1..] { small { (line) } }
                    }
                } } }
                @for rows in &scorecard.sections {
                    tbody { @for it in rows { (row(&it.label, shown.iter().map(|&place| &it.cells[place]))) } }
                }
            } }
        }
    };
    Some(Section { link: "Figures", heading: "All the figures", content })
}

fn row<'a>(label: &str, cells: impl IntoIterator<Item = &'a String>) -> Markup {
    html! { tr { th scope="row" { (label) } @for cell in cells { td { (cell) } } } }
}

pub fn assumptions(comparison: &Comparison) -> Option<Section> {
    let versions: BTreeSet<_> = comparison.summaries().map(|run| &run.version).collect();
    let entries = best_first(comparison);
    let differences = differences(entries.iter().map(|&(_, variant, _)| variant));
    let content = html! {
        ul { @for assumption in &comparison.verdict.assumptions { li { (assumption) } } }
        (headroom(&comparison.variants))
        @if !differences.is_empty() {
            h3 { "Settings that differ between the schemes" }
            div.scrolls {
                table #differences {
                    thead { tr { td {} @for &(place, variant, _) in &entries {
                        th scope="col" { (scheme(place, &variant.scheme)) }
                    } } }
                    tbody { @for (key, values) in &differences { (row(key, values)) } }
                }
            }
        }
        p.caption {
            (capitalised(&super::first_screen::method(comparison))) " with fabric-bench " (listed(versions).unwrap_or_default())
            ". Each run's folder holds the scenario that repeats it."
        }
    };
    Some(Section { link: "Assumptions", heading: "What the verdict assumes", content })
}

/// The headroom of each kind of switch port, beside what vendors ship.
fn headroom(variants: &[Variant]) -> Markup {
    let setups =
        variants.iter().filter_map(|it| it.seeds.iter().find_map(|it| it.setup.as_ref().ok()));
    let rows = HeadroomTable::of(&Vec::from_iter(setups.map(|setup| &setup.fabric))).rows;
    html! {
        @if !rows.is_empty() {
            h3 { "PFC headroom" }
            div.scrolls {
                table #headroom {
                    thead { tr { @for heading in HeadroomTable::HEADINGS { th scope="col" { (heading) } } } }
                    tbody { @for [port, cells @ ..] in &rows { (row(port, cells)) } }
                }
            }
            p.caption { (HeadroomTable::CAPTION) }
        }
    }
}
