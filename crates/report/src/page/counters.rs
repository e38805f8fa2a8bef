//! The totals of the counters that operators watch, for the report's appendix.

use std::collections::BTreeMap;

use fabric_verdict::Comparison;
use maud::html;
use thousands::Separable;

use super::document::scheme;
use super::section::Section;

/// More than this would not fit on paper.
const MAX_COLUMNS: usize = 3;

pub fn section(comparison: &Comparison) -> Option<Section> {
    let columns = comparison.variants.iter().enumerate().filter_map(|(place, variant)| {
        let run = variant.seeds.iter().find(|run| !run.counters.is_empty())?;
        Some((place, run))
    });
    let columns = Vec::from_iter(columns);
    let counters = BTreeMap::from_iter(columns.iter().flat_map(|(_, run)| &run.counters));
    let content = html! {
        p {
            "Compare these with a real fabric under the same load. Each figure is the sum over all \
             ports, or the highest if it is a peak. Beside it is the port with the highest reading. \
             Counters that stayed at zero are left out. "
            code { "fabric-bench export RUN counters" } " lists every port."
        }
        @for shown in columns.chunks(MAX_COLUMNS) {
            div.scrolls { table.counters {
                thead { tr { td {} @for (place, run) in shown {
                    th scope="col" {
                        (scheme(*place, &run.summary.scheme)) small { "seed " (run.summary.seed) }
                    }
                    th scope="col" { small { "highest at" } }
                } } }
                tbody { @for (key, counter) in &counters { tr {
                    th scope="row" {
                        code { (counter.name) } " " small { (counter.source) ", in " (counter.unit) }
                    }
                    @for (_, run) in shown {
                        @if let Some(counter) = run.counters.get(key) {
                            @let (node, port, value) = counter.highest;
                            td { @if counter.is_lower_bound { "at least " } (counter.total.separate_with_commas()) }
                            td { small { (node) ":" (port.bare()) " has " (value.separate_with_commas()) } }
                        } @else { td { "0" } td {} }
                    }
                } } }
            } }
        }
    };
    let heading = "The counters that operators watch";
    (!counters.is_empty()).then_some(Section { link: "Counters", heading, content })
}
