//! Keeps the worst figure that any part of the load has for each metric.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Better, Figure, Metric, MetricKey, Metrics, Provenance};

/// For each metric, the worst figure that has been offered: over the whole run, and for each tag
/// whose own figures are reported.
pub struct WorstLoads<'a> {
    reported_tags: &'a BTreeSet<&'a str>,
    kept: BTreeMap<(Option<&'a str>, Metric), WorstFigure>,
    /// While this is set, figures count for their own tag and not for the whole run.
    is_for_tag_only: bool,
    /// The same as `kept`, for only the reads, iterations and messages that finished.
    of_finished: BTreeMap<(Option<&'a str>, Metric), f64>,
    /// The figures of single jobs, by the name of each as a [part](Provenance::part).
    of_jobs: BTreeMap<MetricKey, f64>,
}

struct WorstFigure {
    figure: f64,
    source: Provenance,
    /// Whether more than one figure was offered. If not, there is no need to say whose it is.
    has_rivals: bool,
}

impl<'a> WorstLoads<'a> {
    pub fn new(reported_tags: &'a BTreeSet<&'a str>) -> Self {
        Self {
            reported_tags,
            kept: BTreeMap::new(),
            is_for_tag_only: false,
            of_finished: BTreeMap::new(),
            of_jobs: BTreeMap::new(),
        }
    }

    /// Offers the figure of one part of the load with this `tag`. `maximum_of` and `part` are as in
    /// [`Provenance`].
    pub fn offer(
        &mut self,
        metric: Metric,
        tag: Option<&str>,
        figure: f64,
        maximum_of: Option<u64>,
        part: impl Fn() -> Option<String>,
    ) {
        let source = || Provenance {
            load: tag.map(str::to_owned),
            part: part(),
            maximum_of,
            ..Provenance::default()
        };
        self.offer_from(metric, tag, figure, source);
    }

    /// Offers the worst possible figure for each of the `metrics`, because `count` of the reads,
    /// iterations or messages that they measure never finished. A mean or a median could otherwise
    /// pass on the strength of those that did.
    pub fn offer_never_finished(&mut self, metrics: &[Metric], count: u64, source: &Provenance) {
        for &metric in metrics {
            let figure = match metric.better() {
                Better::Lower => f64::INFINITY,
                Better::Higher => 0.0,
            };
            let with_count = || Provenance { never_finished: Some(count), ..source.clone() };
            self.keep(metric, source.load.as_deref(), figure, with_count);
        }
    }

    /// Lets `offer` offer the figures of what did finish, in a part of which something did not. They
    /// count only towards [`Provenance::of_finished`].
    pub fn offer_remainder(&mut self, offer: impl FnOnce(&mut Self)) {
        let kept = (std::mem::take(&mut self.kept), std::mem::take(&mut self.of_jobs));
        offer(self);
        (self.kept, self.of_jobs) = kept;
    }

    /// Lets `offer` offer figures for a second tag, which the whole run has been offered already.
    pub fn offer_again(&mut self, offer: impl FnOnce(&mut Self)) {
        self.is_for_tag_only = true;
        offer(self);
        self.is_for_tag_only = false;
    }

    /// Offers a figure with a `source` that the caller has filled in.
    pub fn offer_from(
        &mut self,
        metric: Metric,
        tag: Option<&str>,
        figure: f64,
        source: impl Fn() -> Provenance,
    ) {
        for scope in self.scopes(tag) {
            let kept = self.of_finished.entry((scope, metric)).or_insert(figure);
            if metric.better().lead(figure, *kept) < 0.0 {
                *kept = figure;
            }
        }
        self.keep(metric, tag, figure, source);
    }

    /// The whole run, and the load with this `tag` if its own figures are reported.
    fn scopes(&self, tag: Option<&str>) -> impl Iterator<Item = Option<&'a str>> + use<'a> {
        let reported = tag.and_then(|tag| self.reported_tags.get(tag)).copied();
        (!self.is_for_tag_only).then_some(None).into_iter().chain(reported.map(Some))
    }

    fn keep(
        &mut self,
        metric: Metric,
        tag: Option<&str>,
        figure: f64,
        source: impl Fn() -> Provenance,
    ) {
        if is_of_jobs(metric) {
            self.of_jobs.insert(MetricKey { load: source().part, metric }, figure);
        }
        for scope in self.scopes(tag) {
            match self.kept.get_mut(&(scope, metric)) {
                Some(kept) if metric.better().lead(figure, kept.figure) < 0.0 => {
                    *kept = WorstFigure { figure, source: source(), has_rivals: true };
                }
                Some(kept) => kept.has_rivals = true,
                None => {
                    let kept = WorstFigure { figure, source: source(), has_rivals: false };
                    self.kept.insert((scope, metric), kept);
                }
            }
        }
    }

    /// The figures of single jobs. The name of each job as a [part](Provenance::part) stands in for a tag.
    pub fn of_jobs(&self) -> Metrics {
        self.of_jobs.iter().map(|(key, &figure)| (key, figure)).collect()
    }

    /// Each figure that was kept, with its key and its source.
    pub fn into_figures(self) -> impl Iterator<Item = (MetricKey, f64, Provenance)> {
        self.kept.into_iter().map(
            move |((tag, metric), WorstFigure { figure, mut source, has_rivals })| {
                let of_finished = source.never_finished.and(self.of_finished.get(&(tag, metric)));
                source.of_finished = of_finished.copied().map(Figure);
                source.part = source.part.filter(|_| has_rivals);
                (MetricKey { load: tag.map(str::to_owned), metric }, figure, source)
            },
        )
    }
}

/// Whether each job has a figure of its own for `metric`.
fn is_of_jobs(metric: Metric) -> bool {
    use Metric::*;
    matches!(
        metric,
        CollectiveTime
            | BusBandwidth
            | BusBandwidthMin
            | IterationTime
            | IterationP99
            | ExposedCommunication
            | CriticalCollectiveTime
    )
}
