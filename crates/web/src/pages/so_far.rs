//! What a run that is under way has done so far.

use fabric_records::{LoadSoFar, SoFar};
use fabric_report::so_far::{CAVEAT, mishaps, outlook, payload, percent_done, simulated_time};
use maud::{Markup, html};

use super::table;

/// A bar with the share that is done.
pub fn bar(share: f64) -> Markup {
    html! { progress max="1" value=(format!("{share:.3}")) {} " " (percent_done(share)) }
}

/// The bar of a whole run, and its time left.
pub fn position(so_far: &SoFar) -> Markup {
    html! { (bar(so_far.share_done)) @if let Some(outlook) = outlook(so_far) { ", " (outlook) } }
}

/// For the column of requirements in a list.
pub fn misses_in_brief(so_far: &SoFar) -> Markup {
    let words = Vec::from_iter(so_far.certain_misses.iter().map(|it| it.words.as_str()));
    html! { @if !words.is_empty() { span.bad title=(words.join("; ")) { "✗ certain to miss " (words.len()) } } }
}

/// For the column of figures in a list.
pub fn figures_in_brief(so_far: &SoFar) -> Markup {
    html! { @if !so_far.loads.is_empty() {
        div { span.soft { "so far" } " " (simulated_time(so_far)) " simulated" }
        div.wraps { (mishaps(so_far)) }
    } }
}

/// For a run's own page.
pub fn section(so_far: &SoFar) -> Markup {
    let row = |load: &LoadSoFar| html! { td { (load.tag) } td { (bar(load.share_done())) } td { (payload(load)) } };
    html! { @if !so_far.loads.is_empty() { div #so-far {
        h2 { "So far" }
        p.soft { (CAVEAT) }
        dl {
            dt { "Simulated time" } dd { (simulated_time(so_far)) }
            dt { "Pauses and drops" } dd { (mishaps(so_far)) }
            dt { "Certain to miss" } dd #misses {
                @for miss in &so_far.certain_misses { div.bad { "✗ " (miss.words) } }
                @if !so_far.engine.is_packet() { "An estimate makes no miss certain." }
                @else if so_far.certain_misses.is_empty() { "Nothing yet. It may still miss any requirement." }
            }
        }
        (table(&["Load", "Done", "Payload acknowledged"], so_far.loads.iter().map(row)))
    } } }
}
