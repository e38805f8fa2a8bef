//! The page of a sweep: which points meet the requirements, the best trade-offs, and each metric
//! against the swept settings.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use fabric_measure::phrases::counted;
use fabric_measure::{Better, Figure, Metric, MetricKey, Requirement, Unit, maximum_note};
use fabric_model::units::{Bytes, Duration, Rate};
use fabric_verdict::{RequirementStatus, is_estimate, is_unfinished, part_measured};
use itertools::Itertools;
use maud::{Markup, html};
use serde::Serialize;

use super::document::{document, navigation};
use super::sweep::{Sweep, SweepRun};
use super::sweep_points::{Point, SweepSummary, decisive_metrics};

#[derive(Serialize)]
struct Data<'a> {
    schemes: Vec<&'a str>,
    settings: Vec<Setting<'a>>,
    metrics: Vec<Heading>,
    runs: Vec<Row<'a>>,
    /// Best first.
    points: Vec<PointRow>,
    /// The metrics that have requirements, most decisive first.
    required: Vec<MetricKey>,
}

#[derive(Serialize)]
struct PointRow {
    /// Indices into the runs.
    runs: Vec<usize>,
    meets: bool,
    unsure: bool,
    /// The index of each metric that has a requirement, and its limit.
    limits: Vec<(usize, f64)>,
    /// The indices of the metrics whose requirements it is sure not to meet.
    misses: Vec<usize>,
    /// Those of the metrics whose requirements it may or may not meet.
    open: Vec<usize>,
}

#[derive(Serialize)]
struct Setting<'a> {
    key: &'a str,
    values: Vec<&'a str>,
}

#[derive(Serialize)]
struct Heading {
    name: MetricKey,
    title: String,
    /// Says so if it is a percentile that is the maximum of its samples, or the figure of one part of the load.
    note: Option<String>,
    unit: Unit,
    better: Better,
}

/// A run, with its words as places in the lists of [`Data`].
#[derive(Serialize)]
struct Row<'a> {
    key: &'a str,
    scheme: usize,
    /// As text, since a script's numbers cannot hold every seed.
    seed: String,
    values: Vec<usize>,
    trouble: Option<&'a str>,
    mark: Option<RequirementStatus>,
    figures: Vec<Option<Figure>>,
    /// The ends of those figures that are estimates, by their index.
    intervals: BTreeMap<usize, [Figure; 2]>,
    /// The indices of the figures whose load did not end.
    unfinished: Vec<usize>,
}

impl<'a> Row<'a> {
    fn of(run: &'a SweepRun, metrics: &[MetricKey], scheme: usize, values: Vec<usize>) -> Self {
        let interval = |(index, key): (usize, &MetricKey)| {
            let ends = run.sources.get(key).filter(|source| is_estimate(source))?.interval?;
            Some((index, ends.map(|end| rounded(end.0))))
        };
        let is_unfinished = |key: &MetricKey| {
            run.metrics
                .get(key)
                .is_some_and(|it| is_unfinished(key.metric, it, run.sources.get(key)))
        };
        Self {
            key: &run.key,
            scheme,
            seed: run.seed.to_string(),
            values,
            trouble: run.trouble.as_deref(),
            mark: run.status(),
            figures: metrics.iter().map(|key| run.metrics.get(key).map(rounded)).collect(),
            intervals: metrics.iter().enumerate().filter_map(interval).collect(),
            unfinished: metrics.iter().positions(is_unfinished).collect(),
        }
    }
}

/// Numbers words in the order in which they are first seen.
#[derive(Default)]
pub(super) struct Words<'a> {
    in_order: Vec<&'a str>,
    places: HashMap<&'a str, usize>,
}

impl<'a> Words<'a> {
    pub(super) fn place(&mut self, word: &'a str) -> usize {
        *self.places.entry(word).or_insert_with(|| {
            self.in_order.push(word);
            self.in_order.len() - 1
        })
    }

    /// Puts quantities in order of size, since a random sample draws them in none.
    fn sorted(mut self) -> Self {
        let sizes: Option<Vec<_>> = self.in_order.iter().map(|&it| Some((size(it)?, it))).collect();
        if let Some(mut sizes) = sizes {
            sizes.sort_by(|a, b| a.0.total_cmp(&b.0));
            self = sizes.into_iter().map(|(_, word)| word).collect();
        }
        self
    }
}

fn size(value: &str) -> Option<f64> {
    (value.parse().ok())
        .or_else(|| value.parse().ok().map(Bytes::as_f64))
        .or_else(|| value.parse().ok().map(|span: Duration| span.as_picos() as f64))
        .or_else(|| value.parse().ok().map(|rate: Rate| rate.ratio(Rate::REFERENCE)))
}

pub(super) fn requirements(summary: &SweepSummary) -> Markup {
    html! {
        div #summary {
            p.headline { (summary.headline) }
            ul { @for finding in &summary.findings { li { (finding) } } }
            @for remark in &summary.remarks { p.caption { (remark) } }
        }
    }
}

fn trade_offs(has_requirements: bool, has_estimates: bool) -> Markup {
    html! {
        section #trade-offs {
            h2 { "The best trade-offs" }
            div.controls {
                label { "Across " select #across {} }
                label { "Up " select #up {} }
            }
            div.plot.tall #front {}
            p.caption {
                "A point is a scheme with one choice of settings. "
                @if has_requirements {
                    "It shows its worst seed for a metric that has a requirement, and otherwise the \
                    mean. Dashed lines are the requirements, and a hollow point misses at least one. \
                    Stars mark the Pareto front among the points that meet them all. If none does, \
                    a diamond marks the nearest. "
                } @else {
                    "It is averaged over its seeds. Stars mark the Pareto front: no other point is \
                    as good in both metrics and better in one. "
                }
                @if has_estimates {
                    @if has_requirements { "A square is a point that is unsure. " }
                    "Bars span the intervals of the estimates, so points whose bars overlap may be in either order. \
                    A bar without an upper end is cut off. "
                }
                span #front-count {}
            }
            ul #best {}
        }
    }
}

fn table() -> Markup {
    html! {
        section #runs {
            h2 { "The runs" }
            div.controls {
                label { input #only-best type="checkbox"; " Only the best trade-offs" }
                button #previous { "Previous" }
                button #next { "Next" }
                output #rows-shown {}
            }
            div.scrolls { table.runs { thead #run-headings {} tbody #run-rows {} } }
        }
    }
}

/// Six significant digits are more than is shown, and halve the size of a large page.
fn rounded(figure: f64) -> Figure {
    Figure(format!("{figure:.5e}").parse().unwrap_or(figure))
}

impl Sweep {
    /// The page, which needs no other file.
    pub fn html(&self) -> String {
        let points = self.points();
        let data = self.data(&points);
        let scripts =
            [include_str!("../../web/sweep.js"), include_str!("../../web/sweep-table.js")];
        let summary = self.summary_of(&points);
        let headline = summary.as_ref().map(|it| it.headline.clone());
        let headline = headline.or_else(|| self.shortfall()).unwrap_or_default();
        let body = self.body(&data, summary);
        self.naming_best_run(document(
            &self.title,
            &headline,
            &data.schemes,
            &body,
            &data,
            &scripts,
        ))
    }

    fn data(&self, points: &[Point]) -> Data<'_> {
        let required = decisive_metrics(points);
        let is_measured =
            |key: &MetricKey| self.runs.iter().any(|run| run.metrics.get(key).is_some());
        let measured = Metric::ALL.iter().copied().map(MetricKey::from).filter(is_measured);
        let metrics = Vec::from_iter(BTreeSet::from_iter(measured.chain(required.clone())));
        let mut schemes = Words::default();
        let of_setting = |index| self.runs.iter().filter_map(move |run| run.values.get(index));
        let words = |index| Words::from_iter(of_setting(index).map(String::as_str)).sorted();
        let mut values = Vec::from_iter((0..self.settings.len()).map(words));
        let mut runs = Vec::new();
        for run in &self.runs {
            let written = run.values.iter().map(String::as_str).chain(std::iter::repeat(""));
            let values = values.iter_mut().zip(written).map(|(all, one)| all.place(one)).collect();
            runs.push(Row::of(run, &metrics, schemes.place(&run.scheme), values));
        }
        let heading = |key: &MetricKey| Heading {
            name: key.clone(),
            title: key.title(),
            note: maximum_note(key, self.runs.iter().map(|run| &run.sources))
                .or(part_measured(key.metric).map(str::to_owned)),
            unit: key.metric.unit(),
            better: key.metric.better(),
        };
        let index_of = |requirement: &Requirement| {
            metrics.binary_search(&requirement.key()).expect("every required metric is shown")
        };
        let point_row = |point: &Point| PointRow {
            runs: point.runs.clone(),
            meets: point.meets_requirements(),
            unsure: point.status == RequirementStatus::Unsure,
            limits: (point.assessments.iter())
                .map(|it| (index_of(&it.requirement), it.requirement.limit))
                .collect(),
            misses: point
                .misses()
                .filter(|it| it.status != RequirementStatus::Unsure)
                .map(|it| index_of(&it.requirement))
                .collect(),
            open: (point.misses().filter(|it| it.status == RequirementStatus::Unsure))
                .map(|it| index_of(&it.requirement))
                .collect(),
        };
        Data {
            schemes: schemes.in_order,
            settings: (self.settings.iter().zip(values))
                .map(|(key, values)| Setting { key, values: values.in_order })
                .collect(),
            metrics: metrics.iter().map(heading).collect(),
            runs,
            points: points.iter().map(point_row).collect(),
            required,
        }
    }

    fn body(&self, data: &Data, summary: Option<SweepSummary>) -> Markup {
        let is_troubled = |run: &&SweepRun| run.trouble.is_some() && !run.is_missing;
        let troubled = self.runs.iter().filter(is_troubled).count() as u64;
        let sections = [("trade-offs", "Trade-offs"), ("metrics", "Metrics"), ("runs", "Runs")];
        html! {
            (navigation(&sections, &data.schemes))
            main {
                header {
                    p.kicker { "fabric-bench sweep" }
                    h1 { (self.title) }
                    p.facts {
                        (counted(self.runs.len() as u64, "run")) " · "
                        (counted(data.schemes.len() as u64, "scheme"))
                        @for setting in &data.settings {
                            " · " code { (setting.key) } ", " (counted(setting.values.len() as u64, "value"))
                        }
                    }
                    @if let Some(summary) = &summary { (requirements(summary)) }
                    @else if let Some(shortfall) = self.shortfall() { p.headline { (shortfall) } }
                    @for note in self.hardware_notes() { p.caption { (note) } }
                    @if troubled > 0 {
                        aside {
                            "Incomplete, deadlocked or with a broken promise: " (counted(troubled, "run")) ". A point with such a run is \
                            drawn as a cross, and is never among the best."
                        }
                    }
                    div.controls #filters {}
                }
                (trade_offs(summary.is_some(), self.engines_of_estimates().next().is_some()))
                section #metrics {
                    h2 { "Each metric against the settings" }
                    div.controls { label { "Against " select #against {} } }
                    p.caption {
                        "A line joins a scheme's medians over the other settings, and a bar spans \
                        their range. The points that are singled out above are marked here too."
                    }
                    div.panels #metric-plots {}
                    p.caption #constant {}
                }
                (self.ecn_section())
                (table())
            }
        }
    }
}

impl<'a> FromIterator<&'a str> for Words<'a> {
    fn from_iter<I: IntoIterator<Item = &'a str>>(all: I) -> Self {
        let mut words = Self::default();
        all.into_iter().for_each(|word| _ = words.place(word));
        words
    }
}
