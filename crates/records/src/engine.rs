//! What a summary says of the engine that made the run, and of a sampled run's windows.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

/// The engine that made a run, or that one figure rests on. They are in order from the most exact.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Engine {
    /// Every packet was simulated.
    #[default]
    Packet,
    /// Windows of packets corrected a fluid run.
    Sampled,
    /// No packet was simulated.
    Fluid,
}

impl Engine {
    /// Whether it is the exact one.
    pub fn is_packet(&self) -> bool {
        *self == Self::Packet
    }
}

impl fmt::Display for Engine {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Packet => "packet",
            Self::Sampled => "sampled",
            Self::Fluid => "fluid",
        })
    }
}

/// What the windows of a sampled run showed. The run's tables and other totals are the fluid model's, unless it has
/// `seams`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sampling {
    /// The share of the traffic that had packets, from 0 to 1.
    pub coverage: f64,
    /// The times that had packets, in order.
    pub windows: Vec<SampledWindow>,
    /// The tags of the reads and writes that also had packets alone, from start to end.
    #[serde(default)]
    pub solos: Vec<String>,
    /// The number of each promise that a window broke, and the ways in which it was broken.
    pub broken_promises: Vec<(u8, BTreeSet<String>)>,
    /// The most lossless queues that reached `switch.queue_limit` in one window.
    pub lossless_queues_at_limit: u64,
    /// The lossless packets that the windows dropped for want of room.
    pub overflow: u64,
    /// The lossy packets that they dropped for want of room.
    pub lossy_drops: u64,
    /// The packets that they trimmed.
    pub trimmed_packets: u64,
    /// Each metric that the windows have corrected, by its key.
    pub estimates: BTreeMap<String, Estimate>,
    /// At full coverage, the end of each of the `windows`, which are then called spans. All tables come from their packets.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub seams: Vec<Seam>,
    /// At full coverage, by how much the last iteration of each load of `[[training]]` is later than its rows, by the load's
    /// first id. Each span begins at the fluid model's time, so its rows lack the lags of the spans before it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub late_ns: BTreeMap<u64, i64>,
}

/// Where a span of packets ends, and what it has shown.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Seam {
    /// When the next span takes over, or the run's traffic ends.
    pub at_ns: u64,
    /// The drift of each tag that used the network. In a run with very many tags, all have that of the empty tag.
    pub drifts: BTreeMap<String, Drift>,
    /// The packets that the span dropped for want of room. This and the next fields include the times that it shares with
    /// other spans.
    pub overflow: u64,
    /// The packets that it dropped for any cause.
    pub drops: u64,
    /// The packets that it trimmed.
    pub trimmed_packets: u64,
    /// Its longest pause.
    pub longest_pause_ns: u64,
    /// The fluid model's longest pause between the same hand-overs.
    #[serde(default)]
    pub longest_fluid_pause_ns: u64,
}

/// How far packets and the fluid model drifted apart on some traffic, within one span.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Drift {
    /// The fluid model's times for the collectives and messages, or for their parts in the span, added up.
    pub fluid_ns: u64,
    /// The packets' times for the same.
    pub packets_ns: u64,
    /// The differences of those times, added up without their signs.
    pub apart_ns: u64,
    /// How much later than the fluid model packets came to the end of the span's traffic. It is negative if they were earlier.
    pub lag_ns: i64,
    /// How the rates that the next span inherits differ from those of this span's packets, if they do.
    #[serde(default)]
    pub inherited: Option<Inheritance>,
}

/// A difference between the engines' rates at a hand-over, which only the scheme's timers will undo.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Inheritance {
    /// The logarithm of the factor between the rates of the slowest QPs.
    pub rates_apart: f64,
    /// How long the slowest takes to double its rate, or to recover.
    pub lasts_ns: u64,
}

/// A time that was simulated with packets.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SampledWindow {
    /// When the fluid model handed over.
    pub from_ns: u64,
    /// When the window ended.
    pub until_ns: u64,
    /// Why it was chosen, in a few words.
    pub purpose: String,
    /// Its data packets and ACKs, once for each link crossed.
    pub link_transmissions: u64,
}

/// A figure of a sampled run, in its metric's unit. Its ends leave out the run's [gaps](crate::Gap), and so the timeouts
/// that the figure may include.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Estimate {
    /// The fluid model's own figure.
    pub fluid: f64,
    /// The corrected figure.
    pub figure: f64,
    /// The least that a packet run is expected to give.
    pub low: f64,
    /// The most that a packet run is expected to give, or `None` if nothing bounds that.
    pub high: Option<f64>,
    /// What the ends were made from, if they allow for a measured error. If not, they hold as they are.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub doubt: Option<Doubt>,
}

/// What windows have left open about a figure.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Doubt {
    /// The least and the most that their measurements give.
    pub core: [f64; 2],
    /// How far those measurements disagree with each other and with the fluid model, as a logarithm.
    pub spread: f64,
    /// Whether packets have had what decides the figure, such as a whole read that is as slow.
    pub is_tested: bool,
}
