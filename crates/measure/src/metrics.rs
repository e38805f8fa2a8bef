//! One run's figures, by name.

use std::collections::{BTreeMap, BTreeSet};

use fabric_records::{Error, LoadKind, LongTable, MessageRow, Records, Summary, parallel};
use fabric_scenario::{Metric, MetricKey, Unit};
use serde::{Deserialize, Serialize};
use thousands::Separable;

use crate::corrections::Corrections;
use crate::lost_operations::{lost_by_tag, lost_checkpoints};
use crate::operations::Operations;
use crate::provenance::{Figure, note_queues_at_limit};
use crate::slowdowns::Slowdowns;
use crate::units::{Bytes, GigabitsPerSecond, GigabytesPerSecond, Nanos, Plain, Slowdown};
use crate::{
    Backgrounds, Congestion, HostGroups, JobIterations, Provenance, Provenances, Setup, Traffic,
    by_load, deadlocks, flows, paused_shares,
};

/// A flow file may have a tag for every message. In a run with more tags than this, only the loads
/// that requirements name get figures of their own.
const MAX_REPORTED_TAGS: usize = 32;

/// One run's figures, each in its metric's [`Unit`].
///
/// A metric is absent if the run has nothing to measure it by, and all are absent from an
/// interrupted run. A time is infinite if what it times never finished.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Metrics(BTreeMap<MetricKey, Figure>);

/// A run's figures, with what they were taken from.
pub struct Measures {
    /// The figures by name.
    pub metrics: Metrics,
    /// What those figures were taken from.
    pub sources: Provenances,
    /// The figures of single jobs, from the tables alone. The name of each as a [part](Provenance::part) stands in for a tag.
    pub of_jobs: Metrics,
    /// How the load fared.
    pub traffic: Traffic,
    /// What that did to the fabric.
    pub congestion: Congestion,
    /// How the iterations of each job went.
    pub jobs: Vec<JobIterations>,
}

impl Metrics {
    /// Measures a run whose tables have been read. Without its `setup`, the paths that ECMP chose
    /// are not known, and a connection is taken to use all the shortest ones.
    pub fn of(
        run: &Summary,
        records: &Records,
        setup: Option<&Setup>,
    ) -> Result<(Self, Provenances), Error> {
        let Measures { metrics, sources, .. } = Measures::of(run, records, setup)?;
        Ok((metrics, sources))
    }

    /// One figure, of the whole run if `key` is a [`Metric`].
    pub fn get(&self, key: impl Into<MetricKey>) -> Option<f64> {
        self.0.get(&key.into()).map(|figure| figure.0)
    }

    /// Every figure: those of the whole run in the catalogue's order, and then those of each load.
    pub fn iter(&self) -> impl Iterator<Item = (&MetricKey, f64)> {
        self.0.iter().map(|(key, figure)| (key, figure.0))
    }
}

impl<Key: Into<MetricKey>> FromIterator<(Key, f64)> for Metrics {
    fn from_iter<I: IntoIterator<Item = (Key, f64)>>(figures: I) -> Self {
        Self(figures.into_iter().map(|(key, value)| (key.into(), Figure(value))).collect())
    }
}

impl Measures {
    /// Measures one run. Without its `setup`, the figures that need the scenario are left out.
    pub fn of(run: &Summary, records: &Records, setup: Option<&Setup>) -> Result<Self, Error> {
        let tags = &reported_tags(run, setup);
        let fabric = setup.map(|setup| &setup.fabric);
        let backgrounds = &Backgrounds::of(fabric);
        let host_groups = &HostGroups::of(run, records, backgrounds)?;
        let traffic = || Traffic::of_messages(run, records);
        let operations = || Operations::by_load(run, records, fabric);
        let slowdowns = || Slowdowns::of(run, records, backgrounds, host_groups);
        let congestion = || Congestion::of(run, records);
        let jobs = || JobIterations::all(run, &records.operations);
        let paused = || paused_shares(run, records, fabric, tags);
        let ((traffic, (operations, slowdowns)), ((congestion, jobs), paused)) = parallel::join(
            || parallel::join(traffic, || parallel::join(operations, slowdowns)),
            || parallel::join(|| parallel::join(congestion, jobs), paused),
        );
        let (operations, mut congestion) = (operations?, congestion?);
        let mut traffic = traffic?.with_operations(&operations, run);
        let mut of_loads =
            by_load::of_messages(run, (&operations, &slowdowns?), fabric, host_groups, tags);
        let jobs = jobs?;
        for job in &jobs {
            job.offer(&mut of_loads);
        }
        let messages = records.messages.except_slices();
        flows::offer_throughputs(&mut of_loads, run, messages, &traffic, backgrounds, host_groups)?;
        flows::offer_fairnesses(&mut of_loads, run, records, &traffic, host_groups)?;
        flows::offer_write_fairnesses(&mut of_loads, run, records, &mut traffic)?;

        let of_jobs = of_loads.of_jobs();
        let (mut metrics, mut sources) = (Metrics::default(), Provenances::new());
        for (key, figure, source) in of_loads.into_figures().chain(paused?.into_figures()) {
            metrics.0.insert(key.clone(), Figure(figure));
            // The key of one load's figure already says which load it comes from.
            if source != (Provenance { load: key.load.clone(), ..Provenance::default() }) {
                sources.insert(key, source);
            }
        }
        for &metric in Metric::ALL {
            if let Some(figure) = of_whole_run(metric, run, &congestion) {
                metrics.0.insert(metric.into(), Figure(figure));
                sources.remove(&metric.into());
            }
        }
        if setup.is_none() {
            remove_unknown_times(run, &mut metrics, &mut sources);
        }
        note_unfinished_loads(&metrics, &mut sources);
        note_lost_operations(run, &records.messages, &metrics, &mut sources)?;
        note_queues_at_limit(&mut sources, congestion.lossless_queues_at_limit);
        let metrics = crate::estimates::apply(run, metrics, &mut sources);
        crate::provenance::note_untested_cycles(&mut sources, run);
        traffic.correct_throughputs(run);
        Corrections { run, tag: None }.correct_peaks(&mut congestion);
        Ok(Self { metrics, sources, of_jobs, traffic, congestion, jobs })
    }
}

/// Removes the figures of collectives that may lack the wait for a straggler, from a `run` that was measured
/// without its scenario. Those of collectives that never finished stay, since no wait changes them.
fn remove_unknown_times(run: &Summary, metrics: &mut Metrics, sources: &mut Provenances) {
    for load in run.loads.iter().filter(|it| crate::needs_scenario(it)) {
        for metric in [Metric::CollectiveTime, Metric::BusBandwidth, Metric::BusBandwidthMin] {
            for key in [metric.into(), MetricKey { load: Some(load.tag.clone()), metric }] {
                if sources.get(&key).is_none_or(|source| source.never_finished.is_none()) {
                    metrics.0.remove(&key);
                    sources.remove(&key);
                }
            }
        }
    }
}

/// A load that sends nothing is never paused, so its share of time paused says nothing unless it
/// finished. The figure stays, but its source says that no requirement can be met by it.
fn note_unfinished_loads(metrics: &Metrics, sources: &mut Provenances) {
    let of_operations = sources.iter().filter_map(|(key, it)| Some((key, it.never_finished?)));
    let of_messages =
        metrics.iter().filter(|&(key, it)| key.metric == Metric::Undelivered && it > 0.0);
    let counts = of_operations.chain(of_messages.map(|(key, count)| (key, count as u64)));
    for (load, count) in BTreeMap::from_iter(counts.map(|(key, count)| (key.load.clone(), count))) {
        for metric in [Metric::PausedShare, Metric::PausedShareMax] {
            let of_load = || Provenance { load: load.clone(), ..Provenance::default() };
            let source =
                sources.entry(MetricKey { load: load.clone(), metric }).or_insert_with(of_load);
            source.never_finished = Some(count);
        }
    }
}

/// The tags of the loads that get figures of their own.
fn reported_tags<'a>(run: &'a Summary, setup: Option<&'a Setup>) -> BTreeSet<&'a str> {
    let mut tags = BTreeSet::from_iter(run.loads.iter().map(|load| load.tag.as_str()));
    for load in &run.loads {
        if let LoadKind::Job { tags: of_traffic, .. } = &load.kind {
            tags.extend(of_traffic.iter().map(String::as_str));
        }
    }
    if tags.len() > MAX_REPORTED_TAGS {
        let requirements = setup.iter().flat_map(|setup| &setup.requirements);
        tags = requirements.filter_map(|requirement| requirement.load.as_deref()).collect();
    }
    tags
}

/// The figure of a metric that is a total or a peak, unless it is the worst of several loads or ports.
fn of_whole_run(metric: Metric, run: &Summary, fabric: &Congestion) -> Option<f64> {
    use Metric::*;
    let undelivered = run.messages.failed + run.messages.unfinished();
    Some(match metric {
        LastDelivery if undelivered > 0 => Nanos::NEVER.0,
        PauseFrames => run.pause.frames as f64,
        LongestPause => fabric.longest_pause.0,
        PeakQueue => fabric.peak_queue.0,
        PeakBuffer => fabric.peak_buffer?.used.0,
        Overflow => (run.drops.overflow + run.drops.lossy) as f64,
        Drops => run.drops.total() as f64,
        TrimmedPackets => run.trimmed_packets as f64,
        Undelivered => undelivered as f64,
        Deadlocks => deadlocks(run) as f64,
        IterationTime | IterationP99 | ExposedCommunication | CriticalCollectiveTime => {
            return None;
        }
        ReadP50 | ReadP99 | ReadMax | WriteP50 | WriteP99 | WriteMax | CollectiveTime
        | BusBandwidth | BusBandwidthMin | SlowdownP50 | SlowdownP99 | LastDelivery
        | Throughput | Fairness | FairnessMin | VictimShare | PausedShare | PausedShareMax => {
            return None;
        }
    })
}

/// A figure with its unit, to three significant digits: "8.12 ms", "0.4%", "1,024".
pub fn show(unit: Unit, figure: f64) -> String {
    match unit {
        _ if figure < 0.0 => format!("-{}", show(unit, -figure)),
        Unit::Nanoseconds => Nanos(figure).to_string(),
        Unit::Bytes => Bytes(figure).to_string(),
        Unit::GigabytesPerSecond => GigabytesPerSecond(figure).to_string(),
        Unit::GigabitsPerSecond => GigabitsPerSecond(figure).to_string(),
        Unit::Share => format!("{}%", Plain(100.0 * figure)),
        Unit::Times => Slowdown(figure).to_string(),
        Unit::Index => Plain(figure).to_string(),
        Unit::Count => Plain(figure).to_string().separate_with_commas(),
    }
}

/// Shows the difference of two figures. That of two shares is in percentage points, because "80%
/// over" would read as a ratio.
pub fn show_difference(unit: Unit, difference: f64) -> String {
    match unit {
        Unit::Share => match Plain(100.0 * difference).to_string().as_str() {
            "1" => "1 point".to_owned(),
            points => format!("{points} points"),
        },
        _ => show(unit, difference),
    }
}

/// Fills in [`Provenance::lost_operations`] for each of the `metrics` that counts undelivered messages.
pub(crate) fn note_lost_operations(
    summary: &Summary,
    messages: &LongTable<MessageRow>,
    metrics: &Metrics,
    sources: &mut Provenances,
) -> Result<(), Error> {
    if metrics.get(Metric::Undelivered).is_none_or(|it| it == 0.0) {
        return Ok(());
    }
    let by_tag = lost_by_tag(summary, messages)?;
    let mut checkpoints = lost_checkpoints(summary, messages)?;
    for (key, _) in
        metrics.iter().filter(|&(key, it)| key.metric == Metric::Undelivered && it > 0.0)
    {
        let lost = match &key.load {
            Some(tag) => by_tag.get(tag.as_str()).copied().unwrap_or(0),
            None => by_tag.values().sum(),
        };
        let of_load = || Provenance { load: key.load.clone(), ..Provenance::default() };
        let source = sources.entry(key.clone()).or_insert_with(of_load);
        source.lost_operations = Some(lost);
        source.lost_checkpoints =
            key.load.as_deref().and_then(|it| checkpoints.remove(it)).unwrap_or_default();
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_that_never_finished_survives_json() {
        let metrics =
            Metrics::from_iter([(Metric::ReadP99, f64::INFINITY), (Metric::Fairness, 0.5)]);
        let json = serde_json::to_string(&metrics).unwrap();
        assert_eq!(json, r#"{"read_p99":"inf","fairness":0.5}"#);
        assert_eq!(serde_json::from_str::<Metrics>(&json).unwrap(), metrics);
    }
}
