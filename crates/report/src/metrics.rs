//! One run's figures, by name.

use std::collections::BTreeMap;

use fabric_records::{DropCause, Error, Records, Summary};
use fabric_scenario::{Metric, Unit};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use thousands::Separable;

use crate::Samples;
use crate::measure::{Congestion, PausedShare, Throughput, Traffic, deadlocks};
use crate::units::{Bytes, GigabitsPerSecond, GigabytesPerSecond, Nanos, Plain, Slowdown};

/// One run's figures, each in its metric's [`Unit`].
///
/// A metric is absent if the run has nothing to measure it by, and all are absent from an
/// interrupted run. A time is infinite if what it times never finished.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Metrics(BTreeMap<Metric, Figure>);

impl Metrics {
    /// Measures a run whose tables have been read.
    pub fn of(run: &Summary, records: &Records) -> Result<Self, Error> {
        Ok(Self::with_measures(run, records)?.0)
    }

    /// The same, with what the figures were taken from.
    pub(crate) fn with_measures(
        run: &Summary,
        records: &Records,
    ) -> Result<(Self, Traffic, Congestion), Error> {
        let (traffic, (congestion, paused)) = rayon::join(
            || Traffic::of(run, &records.messages),
            || rayon::join(|| Congestion::of(run, records), || PausedShare::of(records)),
        );
        let (traffic, congestion, paused) = (traffic?, congestion?, paused?);
        let measured = |&it| Some((it, measure(it, run, &traffic, &congestion, paused)?));
        Ok((Metric::ALL.iter().filter_map(measured).collect(), traffic, congestion))
    }

    /// One figure.
    pub fn get(&self, metric: Metric) -> Option<f64> {
        self.0.get(&metric).map(|figure| figure.0)
    }

    /// Every figure, in the catalogue's order.
    pub fn iter(&self) -> impl Iterator<Item = (Metric, f64)> {
        self.0.iter().map(|(&metric, figure)| (metric, figure.0))
    }
}

impl FromIterator<(Metric, f64)> for Metrics {
    fn from_iter<I: IntoIterator<Item = (Metric, f64)>>(figures: I) -> Self {
        Self(figures.into_iter().map(|(metric, value)| (metric, Figure(value))).collect())
    }
}

fn measure(
    metric: Metric,
    run: &Summary,
    traffic: &Traffic,
    fabric: &Congestion,
    paused: PausedShare,
) -> Option<f64> {
    let largest = || traffic.collectives.values().filter_map(|sizes| sizes.values().last());
    let bandwidths = || Samples::from_iter(largest().flat_map(|size| size.bus_bandwidth.iter()));
    let slowdown = |at| Samples::percentile_of_all(&Vec::from_iter(traffic.slowdown.values()), at);
    let undelivered = run.messages.failed + run.messages.unfinished();
    Some(match metric {
        Metric::ReadP50 => traffic.read_time.percentile(50.0)?.0,
        Metric::ReadP99 => traffic.read_time.percentile(99.0)?.0,
        Metric::ReadMax => traffic.read_time.max()?.0,
        Metric::CollectiveTime => {
            Samples::from_iter(largest().flat_map(|size| size.time.iter())).mean()?.0
        }
        Metric::BusBandwidth => bandwidths().mean()?.0,
        Metric::BusBandwidthMin => bandwidths().min()?.0,
        Metric::SlowdownP50 => slowdown(50.0)?.0,
        Metric::SlowdownP99 => slowdown(99.0)?.0,
        Metric::LastDelivery if undelivered > 0 => Nanos::NEVER.0,
        Metric::LastDelivery => traffic.last_delivery?.0,
        Metric::Throughput => {
            traffic.throughput.values().copied().reduce(Throughput::plus)?.rate().0
        }
        Metric::Fairness => traffic.fairness.mean()?.0,
        Metric::FairnessMin => traffic.fairness.min()?.0,
        Metric::VictimShare => traffic.victim_share()?,
        Metric::PausedShare => paused.overall,
        Metric::PausedShareMax => paused.most,
        Metric::PauseFrames => run.pause.frames as f64,
        Metric::LongestPause => fabric.longest_pause.0,
        Metric::PeakQueue => fabric.peak_queue.0,
        Metric::PeakBuffer => fabric.peak_buffer?.used.0,
        Metric::Overflow => (run.drops.overflow + run.drops.lossy) as f64,
        Metric::Drops => DropCause::ALL.iter().map(|&cause| run.drops.of(cause) as f64).sum(),
        Metric::Undelivered => undelivered as f64,
        Metric::Deadlocks => deadlocks(run) as f64,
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

/// A number that may be infinite. JSON has no such numbers, so there it is `"inf"` or `"-inf"`.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub struct Figure(pub f64);

impl Serialize for Figure {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() && !self.0.is_finite() {
            true => serializer.collect_str(&self.0),
            false => serializer.serialize_f64(self.0),
        }
    }
}

impl<'de> Deserialize<'de> for Figure {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(untagged)]
        enum Written {
            Number(f64),
            Word(String),
        }
        if !deserializer.is_human_readable() {
            return f64::deserialize(deserializer).map(Self);
        }
        match Written::deserialize(deserializer)? {
            Written::Number(number) => Ok(Self(number)),
            Written::Word(word) => word.parse().map(Self).map_err(serde::de::Error::custom),
        }
    }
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
