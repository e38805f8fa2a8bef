//! The rows of a table that has a column for each scheme.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;

use fabric_measure::Metric;
use fabric_records::Summary;
use fabric_verdict::{AnalysedRun, Variant, with_sign};
use thousands::Separable;

pub struct Row {
    pub label: String,
    pub cells: Vec<String>,
}

pub(super) struct Section<'a> {
    pub variants: &'a [Variant],
    pub(super) rows: Vec<Row>,
}

impl<'a> Section<'a> {
    /// Adds a row, unless no column has a figure for it.
    pub fn row<T: Display>(&mut self, label: impl Display, figure: impl Fn(&Variant) -> Option<T>) {
        let figures: Vec<_> = (self.variants.iter())
            .map(|variant| variant.measured().next().and_then(|_| figure(variant)))
            .collect();
        if figures.iter().any(Option::is_some) {
            let cell = |figure: Option<T>| figure.map_or(NO_FIGURE.to_owned(), |it| it.to_string());
            let cells = figures.into_iter().map(cell).collect();
            self.rows.push(Row { label: label.to_string(), cells });
        }
    }

    /// Adds a row that rests on the same reads, iterations or messages as this `metric`. If `until` stopped a run
    /// before they had ended, they have no figure, although they count as never finished. If the metric is an estimate,
    /// so is the row.
    pub fn of_load<T: Display>(
        &mut self,
        label: impl Display,
        metric: Metric,
        figure: impl Fn(&Variant) -> Option<T>,
    ) {
        let is_unfinished = |run: &AnalysedRun| {
            run.sources.get(&metric.into()).is_some_and(|it| it.never_finished.is_some())
        };
        self.row(label, |variant| {
            let is_cut_short = variant.was_stopped() && variant.seeds.iter().any(is_unfinished);
            let is_estimate =
                variant.has_estimate(metric) && !variant.seeds.iter().any(is_unfinished);
            figure(variant).map(|it| match is_cut_short {
                true => "unfinished".to_owned(),
                false => with_sign(it.to_string(), is_estimate),
            })
        });
    }

    /// Adds a row for a `metric` that is a count, summed over the seeds.
    pub(super) fn count(&mut self, label: impl Display, metric: Metric) {
        self.of_load(label, metric, |variant| {
            Some(count_of(variant, metric).separate_with_commas())
        });
    }

    /// The same, unless it is zero in every column.
    pub(super) fn count_if_any(&mut self, label: impl Display, metric: Metric) {
        if self.variants.iter().any(|variant| count_of(variant, metric) > 0) {
            self.count(label, metric);
        }
    }

    /// Adds a row for a count in the summary.
    pub(super) fn total(&mut self, label: impl Display, count: impl Fn(&Summary) -> u64) {
        self.row(label, |variant| Some(variant.total(&count).separate_with_commas()));
    }

    /// The same, unless it is zero in every column.
    pub(super) fn total_if_any(&mut self, label: impl Display, count: impl Fn(&Summary) -> u64) {
        if self.variants.iter().any(|variant| variant.total(&count) > 0) {
            self.total(label, count);
        }
    }

    /// The keys that any column has in one of its maps.
    pub(super) fn keys<K: Ord, V: 'a>(
        &self,
        map: impl Fn(&'a Variant) -> &'a BTreeMap<K, V>,
    ) -> BTreeSet<&'a K> {
        self.variants.iter().flat_map(|variant| map(variant).keys()).collect()
    }
}

fn count_of(variant: &Variant, metric: Metric) -> u64 {
    variant.seeds.iter().filter_map(|run| run.metrics.get(metric)).sum::<f64>().round() as u64
}

pub(super) const NO_FIGURE: &str = "-";
