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

/// What the windows of a sampled run showed. The run's tables and other totals are the fluid model's.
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
