//! What a figure was taken from, so that it can be shown without misleading.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_records::{Engine, Summary};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::estimates::Evidence;
use crate::phrases::counted;
use crate::{Metric, MetricKey};

/// The sources of one run's figures. A figure that needs no remark has no entry.
pub type Provenances = BTreeMap<MetricKey, Provenance>;

/// What one figure of one run was taken from.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Provenance {
    /// The engine that the figure rests on.
    #[serde(skip_serializing_if = "Engine::is_packet")]
    pub basis: Engine,
    /// If the figure is an estimate, the least and the most that a packet run is expected to give.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub interval: Option<[Figure; 2]>,
    /// If the width of that interval was measured, the share of such figures that it holds.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub confidence: Option<f64>,
    /// What the run itself has added to that width.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub evidence: Option<Evidence>,
    /// If something that the estimate leaves out has widened that interval, what it is, in words that can
    /// follow "because".
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unbounded: Option<String>,
    /// If the figure is an estimate of a median, the fluid model's 45th and 55th percentile, or else the samples on each
    /// side of it. They are far apart if half of the samples are slow, and a few then decide the median.
    ///
    /// If it is an estimate of collectives, both are the figure of the fastest. The others have mostly met other loads, or kept the
    /// rates that such a meeting left, and packets need not have those meetings.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub neighbours: Option<[Figure; 2]>,
    /// The tag of the load that has this figure.
    pub load: Option<String>,
    /// If the figure is the worst of several, the job, load or port that has it, in words.
    pub part: Option<String>,
    /// If the figure is that of one port, its node and its number.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub port: Option<(u32, u16)>,
    /// If the figure is that of one priority of that port, the priority.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub priority: Option<u8>,
    /// If the figure is a share of one operation's time, when that time begins and ends.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub during_ns: Option<(u64, u64)>,
    /// If the figure is that of flows whose hosts exchange nothing with the tag's other flows, the
    /// lowest-numbered of those hosts.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub host_group: Option<u32>,
    /// If reads, iterations or messages of its load never finished, their number. The figure then
    /// meets no requirement, and unless it is a share of time paused it is the worst possible.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub never_finished: Option<u64>,
    /// If some never finished, the figure that the others have alone.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub of_finished: Option<Figure>,
    /// If the figure is a percentile of so few samples that it is their maximum, their number.
    pub maximum_of: Option<u64>,
    /// If the figure counts undelivered messages, how many reads, writes, iterations and flows were
    /// lost with them. A job's iterations count under its own tag, and not under those of its traffic.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lost_operations: Option<u64>,
    /// If it counts those of a job, how many checkpoints were lost besides, by their tag.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub lost_checkpoints: BTreeMap<String, u64>,
    /// If the figure counts drops, how many lossless queues reached `switch.queue_limit`. A real switch
    /// drops packets there, where the model pauses, so the figure then meets no requirement.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub queues_at_limit: Option<u64>,
}

/// Takes the upper end off the count of deadlocks, if a `run` has none but has a cycle that could not be tested.
pub(crate) fn note_untested_cycles(sources: &mut Provenances, run: &Summary) {
    if run.watchdog.untested_cycles > 0 && run.watchdog.deadlocks == 0 {
        let source = sources.entry(Metric::Deadlocks.into()).or_default();
        source.interval.get_or_insert([Figure(0.0); 2])[1] = Figure(f64::INFINITY);
        source.unbounded.get_or_insert_with(|| "a cycle of pauses could not be tested".to_owned());
    }
}

/// Marks the figures that count drops, if `count` lossless queues have reached `switch.queue_limit`.
pub fn note_queues_at_limit(sources: &mut Provenances, count: u64) {
    if count > 0 {
        for metric in [Metric::Overflow, Metric::Drops] {
            sources.entry(metric.into()).or_default().queues_at_limit = Some(count);
        }
    }
}

impl Provenance {
    /// If the figure is an estimate, its engine and its interval, as in "sampled, 5 ms to 7 ms".
    pub fn basis_in_words(&self, metric: Metric) -> Option<String> {
        let ([Figure(low), Figure(high)], basis) = (self.interval?, self.basis);
        let [least, most] = [low, high].map(|it| crate::show(metric.unit(), it));
        Some(match high.is_finite() {
            _ if least == most => basis.to_string(),
            true => format!("{basis}, {least} to {most}"),
            false => format!("{basis}, {least} or more"),
        })
    }

    /// Whether the figure meets no requirement, whatever it is.
    pub fn fails_every_limit(&self) -> bool {
        self.never_finished.is_some() || self.queues_at_limit.is_some()
    }

    /// The words that follow the figure, as in ", the maximum of 16 reads, for storage". They are
    /// empty if there is nothing to say.
    pub fn remark(&self, metric: Metric) -> String {
        let maximum = self.maximum_of.map(|count| format!(", {}", maximum_phrase(metric, count)));
        // Without these words, a share of one transfer's time would read as a share of the run's.
        let is_paused_share = matches!(metric, Metric::PausedShare | Metric::PausedShareMax);
        let during = if is_paused_share { " during the worst transfer" } else { "" };
        let part = self.part.as_ref().map(|part| format!(", for {part}{during}"));
        let never_finished = self.never_finished.map(|count| match is_paused_share {
            true => ", but the load never finished".to_owned(),
            false => format!(", because {} never finished", counted(count, sample_noun(metric))),
        });
        let at_limit = self.queues_at_limit.map(|count| {
            let queues = counted(count, "lossless queue");
            format!(
                ", but {queues} reached `switch.queue_limit`, where a real switch drops packets"
            )
        });
        maximum.into_iter().chain(part).chain(never_finished).chain(at_limit).collect()
    }
}

/// If a percentile is the maximum of its samples in any of these runs, says so, as in "the maximum
/// of 16 reads".
pub fn maximum_note<'a>(
    key: &MetricKey,
    runs: impl IntoIterator<Item = &'a Provenances>,
) -> Option<String> {
    let counts = runs.into_iter().filter_map(|sources| Some(sources.get(key)?.maximum_of));
    let counts = Vec::from_iter(counts);
    let most = counts.iter().flatten().copied().max()?;
    let samples = counted(most, sample_noun(key.metric));
    Some(if counts.iter().all(|&count| count == Some(most)) {
        maximum_phrase(key.metric, most)
    } else if counts.contains(&None) {
        format!("in some runs the maximum of at most {samples}")
    } else {
        format!("the maximum of at most {samples}")
    })
}

/// A `name` with a `note` from [`maximum_note`] after it in brackets, if there is one.
pub fn with_note(name: impl std::fmt::Display, note: Option<&str>) -> String {
    note.map_or_else(|| name.to_string(), |note| format!("{name} ({note})"))
}

fn maximum_phrase(metric: Metric, count: u64) -> String {
    format!("the maximum of {}", counted(count, sample_noun(metric)))
}

fn sample_noun(metric: Metric) -> &'static str {
    match metric {
        Metric::ReadP50 | Metric::ReadP99 | Metric::ReadMax => "read",
        Metric::WriteP50 | Metric::WriteP99 | Metric::WriteMax => "write",
        Metric::CollectiveTime | Metric::BusBandwidth | Metric::BusBandwidthMin => "iteration",
        Metric::IterationTime
        | Metric::IterationP99
        | Metric::ExposedCommunication
        | Metric::CriticalCollectiveTime => "iteration",
        Metric::Fairness | Metric::FairnessMin => "incast",
        _ => "message",
    }
}

/// A number that may be infinite. JSON has no such numbers, so there it is `"inf"` or `"-inf"`.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd, BorshSerialize, BorshDeserialize)]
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
            return <f64 as Deserialize>::deserialize(deserializer).map(Self);
        }
        match Written::deserialize(deserializer)? {
            Written::Number(number) => Ok(Self(number)),
            Written::Word(word) => word.parse().map(Self).map_err(serde::de::Error::custom),
        }
    }
}
