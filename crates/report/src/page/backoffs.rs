//! Whether senders backed off in time, with a row for each incast.

use fabric_explain::Incast;
use fabric_measure::phrases::counted;
use fabric_verdict::{Comparison, Variant};
use maud::{Markup, html};

use super::document::scheme;
use super::scorecard::best_first;
use super::section::Section;
use crate::render::backoffs::{HEADINGS, cells};

/// The tables start folded away if they have more rows than this between them.
const MAX_UNFOLDED_ROWS: usize = 40;

pub fn section(comparison: &Comparison) -> Option<Section> {
    let rows = comparison.variants.iter().flat_map(Variant::incasts).count();
    let content = html! {
        @for (place, variant, _) in best_first(comparison) {
            @for seed in variant.seeds.iter().filter(|seed| !seed.incasts().is_empty()) {
                details.episode.incasts open[rows <= MAX_UNFOLDED_ROWS] {
                    summary {
                        (scheme(place, &variant.scheme)) ", seed " (seed.summary.seed) ": "
                        (counted(count(seed), "incast"))
                    }
                    (table(seed.incasts(), count(seed)))
                }
            }
        }
        p.caption {
            "A row is one read, or messages from 8 or more hosts that start at about the same time for one host. \
            Its times are counted from its own start. A sender has backed off once its rate, its \
            window or its grants hold it to about half its line rate or less, and it was in time if \
            that came before the incast's queue filled, its first pause, and its first drop or trim. \
            Senders that were already slow from earlier messages count as in time. An incast is \
            too late if fewer than half were in time. Only the first time that a port's queue \
            fills is recorded. A star marks an incast that began while an earlier one to the same \
            host was under way, so that the two share their pauses."
        }
    };
    let heading = "Did each incast's senders back off in time?";
    (rows > 0).then_some(Section { link: "Back-offs", heading, content })
}

fn count(run: &fabric_verdict::AnalysedRun) -> u64 {
    run.incast_totals().map(|(_, total)| total.incasts).sum()
}

fn table(incasts: &[Incast], all: u64) -> Markup {
    html! {
        div.scrolls { table {
            thead { tr { @for heading in HEADINGS { th scope="col" { (heading) } } } }
            tbody { @for incast in incasts {
                tr { @for cell in cells(incast) { td { (cell) } } }
            } }
        } }
        @if all > incasts.len() as u64 {
            p.caption { "These are the first " (fabric_explain::MAX_INCASTS_LISTED) " and the worst. The answers above count them all." }
        }
    }
}
