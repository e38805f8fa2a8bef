//! What must stand above a section that is drawn from the runs' tables, if those are not of whole packet runs.

use fabric_measure::phrases::listed;
use fabric_measure::{Metric, MetricKey};
use fabric_verdict::{Comparison, Variant};
use maud::{Markup, html};

use super::scorecard::{MAX_COLUMNS, best_first};

/// What the windows of a sampled run have done to a section.
#[derive(Clone, Copy, PartialEq)]
pub enum Windows {
    /// Its times and bandwidths agree with the run's metrics.
    Corrected,
    /// It shows what happened when or where, which only the fluid model knows of the whole run.
    LeftAlone,
    /// It has figures of both kinds, and those that the windows have corrected bear the sign of an estimate.
    CorrectedSome,
}

/// The section shows what these `metrics` are taken from, so their estimates are given beside it.
pub fn above(comparison: &Comparison, metrics: &[Metric], windows: Windows) -> Markup {
    let has_windows = comparison.summaries().any(|run| run.sampling.is_some());
    let those_that = |test: fn(&Variant) -> bool| {
        let names = comparison.variants.iter().filter(|it| test(it)).map(|it| &it.scheme);
        let is_all = comparison.variants.iter().all(test);
        listed(names).map(|names| if is_all { String::new() } else { format!(" for {names}") })
    };
    html! {
        @if let Some(for_some) = those_that(Variant::has_fluid_tables) {
            aside.fluid {
                "This section is drawn from the fluid model" (for_some)
                @if has_windows && windows == Windows::Corrected { ", with the corrections of the windows. " }
                @else if has_windows && windows == Windows::CorrectedSome { ", and the windows have corrected only the figures with a ~. " }
                @else { ", and no packets have corrected it. " }
                @for &metric in metrics { (estimates(comparison, metric.into()).unwrap_or_default()) }
            }
        }
        @if let Some(for_some) = those_that(Variant::was_stopped) {
            aside.stopped {
                "The setting " code { "until" } " stopped the runs" (for_some) ". Whatever had not ended by then \
                counts here as never finished, which says nothing of its speed."
            }
        }
    }
}

fn estimates(comparison: &Comparison, key: MetricKey) -> Option<String> {
    let each = best_first(comparison).into_iter().filter_map(|(_, variant, _)| {
        let figure = variant.worst(&key)?;
        Some(format!("{figure} under {} ({})", variant.scheme, figure.interval.as_ref()?))
    });
    let seed = if comparison.variants.iter().any(|it| it.seeds.len() > 1) {
        " on the worst seed"
    } else {
        ""
    };
    Some(format!("The estimate of {}{seed} is {}. ", key.title(), listed(each.take(MAX_COLUMNS))?))
}
