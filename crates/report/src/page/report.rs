//! `report.html`: the verdict first, then the evidence, then why.

use std::collections::BTreeMap;

use fabric_measure::timeline::Timeline;
use fabric_measure::{Metric, SizeClass};
use fabric_verdict::{Comparison, Variant};
use maud::html;
use serde::Serialize;

use super::distributions::Distributions;
use super::document::{document, navigation};
use super::limits::Limits;
use super::pause_map::{self, PauseMap};
use super::section::Section;
use super::{appendix, backoffs, caveats, first_screen, iterations, plots, scorecard, why};

const SCRIPTS: &[&str] = &[
    include_str!("../../web/distributions.js"),
    include_str!("../../web/timelines.js"),
    include_str!("../../web/pause-map.js"),
    include_str!("../../web/pauses.js"),
    include_str!("../../web/qp-trace.js"),
];

#[derive(Serialize)]
struct Data<'a> {
    schemes: Vec<Scheme<'a>>,
    size_classes: [String; 4],
    limits: Limits,
}

#[derive(Serialize)]
struct Scheme<'a> {
    label: &'a str,
    victim_share: Option<f64>,
    /// The metric of that name, which the first page has.
    worst_victims_share: Option<String>,
    /// The throughput of each tag that is plotted message by message, over all seeds.
    throughput_gbps: BTreeMap<&'a str, f64>,
    timeline: Option<&'a Timeline>,
    episodes: Vec<PauseMap>,
    worst_episode: Option<usize>,
    #[serde(flatten)]
    distributions: Distributions,
}

/// Whether [`html()`] made this `page`, in any release. No other page's data has this field.
pub fn is_page_of_comparison(page: &str) -> bool {
    page.contains(r#"],"size_classes":["#)
}

/// The report, as a page that needs no other file.
pub fn html(comparison: &Comparison) -> String {
    let schemes = comparison.variants.iter().map(|variant| Scheme {
        label: &variant.scheme,
        victim_share: variant.traffic.victim_share(),
        worst_victims_share: variant.worst(&Metric::VictimShare.into()).map(|it| it.text),
        timeline: variant.featured().map(|(_, timeline)| timeline),
        throughput_gbps: throughput_gbps(variant),
        episodes: PauseMap::all_of(variant),
        worst_episode: pause_map::worst_episode(variant),
        distributions: Distributions::of(&variant.traffic),
    });
    let data = Data {
        schemes: schemes.collect(),
        size_classes: SizeClass::ALL.map(|class| class.to_string()),
        limits: Limits::of(comparison),
    };
    let title = comparison.summaries().next().map_or("", |run| &run.scenario);
    let with_caveats = |section: Option<Section>, metrics: &[Metric], windows| {
        section.map(|it| Section {
            content: html! { (caveats::above(comparison, metrics, windows)) (it.content) },
            ..it
        })
    };
    let corrected = |it, metrics: &[Metric]| with_caveats(it, metrics, caveats::Windows::Corrected);
    let from_tables =
        |it, metrics: &[Metric]| with_caveats(it, metrics, caveats::Windows::LeftAlone);
    let sections = [
        corrected(iterations::section(comparison), &[Metric::IterationTime]),
        corrected(plots::speed(comparison), &[Metric::ReadP99, Metric::BusBandwidth]),
        from_tables(pause_map::section(comparison), &[Metric::PeakQueue]),
        from_tables(plots::queues(comparison), &[Metric::PeakQueue]),
        from_tables(backoffs::section(comparison), &[]),
        from_tables(plots::incast(comparison), &[Metric::Fairness]),
        from_tables(plots::qp_trace(comparison), &[]),
        from_tables(plots::bystanders(comparison), &[Metric::VictimShare]),
        from_tables(why::section(comparison), &[]),
        scorecard::section(comparison),
        appendix::assumptions(comparison),
        with_caveats(appendix::figures(comparison), &[], caveats::Windows::CorrectedSome),
        from_tables(super::counters::section(comparison), &[]),
    ];
    let sections = Vec::from_iter(sections.into_iter().flatten());
    let ids: Vec<_> =
        sections.iter().map(|section| format!("about-{}", section.link.to_lowercase())).collect();
    let links = ids.iter().zip(&sections).map(|(id, section)| (id.as_str(), section.link));
    let links = Vec::from_iter([("top", "Verdict")].into_iter().chain(links));
    let labels = Vec::from_iter(data.schemes.iter().map(|scheme| scheme.label));
    let body = html! {
        (navigation(&links, &labels))
        main {
            (first_screen::of(title, comparison))
            @for (id, section) in ids.iter().zip(&sections) {
                section id=(id) { h2 { (section.heading) } (section.content) }
            }
        }
    };
    document(title, &comparison.verdict.headline(), &labels, &body, &data, SCRIPTS)
}

fn throughput_gbps(variant: &Variant) -> BTreeMap<&str, f64> {
    let plotted = variant.featured().into_iter().flat_map(|(_, timeline)| &timeline.bystanders);
    let rate = |tag| Some((tag, variant.traffic.throughput.get(tag)?.rate().0));
    plotted.filter_map(|it| rate(it.tag.as_str())).collect()
}
