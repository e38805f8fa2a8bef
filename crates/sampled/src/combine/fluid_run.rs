//! The finished fluid pass, and which of its traffic each figure depends on.

use fabric_measure::{Metric, MetricKey, Metrics, Provenances};
use fabric_model::Experiment;
use fabric_records::{LoadKind, Records, Summary};
use itertools::Itertools;

use super::range::Range;
use crate::survey::Survey;

/// Traffic with less than this share of an iteration's critical path cannot decide the iteration's time.
const MIN_CRITICAL_SHARE: f64 = 0.005;

/// The fluid pass of a sampled run, with its tables and figures.
pub(crate) struct FluidRun<'a> {
    pub experiment: &'a Experiment,
    pub survey: &'a Survey,
    pub summary: &'a Summary,
    pub records: &'a Records,
    pub metrics: &'a Metrics,
    pub sources: &'a Provenances,
    /// Whether pauses cannot be ruled out.
    pub may_pause: bool,
    /// Whether windows are chosen for the worst cases of this pass, after it has ended.
    pub can_look_back: bool,
}

impl FluidRun<'_> {
    /// Returns the tag of the load that has the figure with this `key`.
    pub fn tag_of<'k>(&'k self, key: &'k MetricKey) -> Option<&'k str> {
        key.load.as_deref().or_else(|| self.sources.get(key)?.load.as_deref())
    }

    /// Widens a `range` to the fluid model's own interval for the figure with this `key`.
    pub(super) fn with_fluid_interval(&self, range: Range, key: &MetricKey) -> Range {
        let source = self.sources.get(key).or(self.sources.get(&key.metric.into()));
        let ends = source.and_then(|it| it.interval).into_iter().flatten();
        ends.map(|it| it.0).filter(|it| it.is_finite()).fold(range, Range::including)
    }

    /// Returns `tag` and, if it is that of a job of programs, the tags of that job's traffic.
    fn names_under<'k>(&'k self, tag: &'k str) -> impl Iterator<Item = &'k str> {
        let own = self.summary.loads.iter().filter(move |load| load.tag == tag);
        let of_traffic = own.flat_map(|load| match &load.kind {
            LoadKind::Job { tags, .. } => &tags[..],
            _ => &[],
        });
        [tag].into_iter().chain(of_traffic.map(String::as_str)).unique()
    }

    /// Returns the ids of the tags whose messages count for `tag`.
    pub fn tags_under(&self, tag: &str) -> Vec<u32> {
        let id = |name| self.experiment.tags.iter().position(|it| it == name);
        self.names_under(tag).filter_map(id).map(|id| id as u32).collect()
    }

    /// Returns how many nanoseconds of the `metric` of `tag` are spent on the network, for each tag of its
    /// traffic. The metric is the time of an iteration, or that of the last delivery.
    pub fn network_times<'k>(&'k self, tag: &'k str, metric: Metric) -> Vec<(&'k str, f64)> {
        let of = |tag, metric| self.metrics.get(MetricKey::of_load(tag, metric));
        let whole = of(tag, metric).or(self.metrics.get(metric)).unwrap_or_default();
        let iterations = of(tag, Metric::IterationTime).map_or(1.0, |each| whole / each);
        let of_traffic = self.names_under(tag).skip(1);
        let critical =
            of_traffic.filter_map(|it| Some((it, of(it, Metric::CriticalCollectiveTime)?)));
        let critical = Vec::from_iter(critical.map(|(tag, time)| (tag, time * iterations)));
        if !critical.is_empty() {
            return critical;
        }
        let own = of(tag, Metric::CollectiveTime).or(of(tag, Metric::ReadMax));
        vec![(tag, own.map_or(whole, |it| (it * iterations).min(whole)))]
    }

    /// Returns whether senders have backed off because of CNPs. They recover by timers, which takes longer than
    /// a window lasts.
    pub fn has_lasting_rate_cuts(&self) -> bool {
        self.experiment.fabric.needs.cnp_interval.is_some() && !self.records.backoffs.is_empty()
    }

    /// Returns whether senders keep the rates that their ACKs have left them with, until they next send.
    pub fn keeps_rates_while_idle(&self) -> bool {
        self.experiment.fabric.needs.depends_on_prompt_acks()
    }

    /// Returns the metric and the time of the slowest read or write with this `tag`, if it has any.
    pub fn slowest_operation(&self, tag: &str) -> Option<(Metric, f64)> {
        let time = |metric| Some((metric, self.metrics.get(MetricKey::of_load(tag, metric))?));
        time(Metric::ReadMax).or_else(|| time(Metric::WriteMax))
    }

    /// Returns whether the messages with this `tag` can decide the figure with this `key`.
    pub fn can_decide(&self, key: &MetricKey, tag: &str) -> bool {
        let Some(load) = self.tag_of(key) else { return true };
        if key.metric != Metric::IterationTime {
            return self.names_under(load).contains(&tag);
        }
        let least = MIN_CRITICAL_SHARE * self.metrics.get(key).unwrap_or_default();
        self.network_times(load, key.metric).iter().any(|&(it, time)| it == tag && time >= least)
    }
}
