//! The name of one figure of a run: a metric, either of the whole run or of one load.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Metric;

/// A metric of the whole run, written `read_p99`, or of the load with one tag, written
/// `storage.read_p99`. The keys of the whole run sort first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MetricKey {
    /// The tag of the load, or `None` for the whole run.
    pub load: Option<String>,
    /// What is measured.
    pub metric: Metric,
}

impl MetricKey {
    /// The `metric` of the load that has this `tag`.
    pub fn of_load(tag: &str, metric: Metric) -> Self {
        Self { load: Some(tag.to_owned()), metric }
    }

    /// What to call it in a sentence, such as "read p99" or "read p99 of storage".
    pub fn title(&self) -> String {
        match &self.load {
            Some(tag) => format!("{} of {tag}", self.metric.title()),
            None => self.metric.title().to_owned(),
        }
    }
}

impl From<Metric> for MetricKey {
    fn from(metric: Metric) -> Self {
        Self { load: None, metric }
    }
}

impl From<&Self> for MetricKey {
    fn from(key: &Self) -> Self {
        key.clone()
    }
}

impl fmt::Display for MetricKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.load {
            Some(tag) => write!(formatter, "{tag}.{}", self.metric),
            None => self.metric.fmt(formatter),
        }
    }
}

impl FromStr for MetricKey {
    type Err = String;

    /// A tag may contain dots but the name of a metric does not, so the last dot divides them.
    fn from_str(text: &str) -> Result<Self, String> {
        let (load, name) = match text.rsplit_once('.') {
            Some((tag, name)) => (Some(tag.to_owned()), name),
            None => (None, text),
        };
        let Some(metric) = Metric::named(name) else {
            let names = Vec::from_iter(Metric::ALL.iter().map(|metric| metric.name())).join(", ");
            return Err(format!("use one of: {names}; for one load, write TAG.METRIC"));
        };
        if load.is_some() && !metric.applies_to_one_load() {
            return Err(format!("`{metric}` belongs to the whole fabric, so leave out the tag"));
        }
        Ok(Self { load, metric })
    }
}

impl Serialize for MetricKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for MetricKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}
