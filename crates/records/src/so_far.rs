//! What a run has done so far. It is no result: every figure may still change, and none is kept.

use serde::{Deserialize, Serialize};

use crate::Engine;

/// What a run that is under way has done so far. `docs/so-far.md` describes it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct SoFar {
    /// The scheme's label.
    pub scheme: String,
    /// The seed.
    pub seed: u64,
    /// Unless this is the packet engine, the figures are the fluid model's estimates.
    pub engine: Engine,
    /// The share of its work that is done, from 0 to 1.
    pub share_done: f64,
    /// The wall time that the rest will take at its pace so far, once it has a pace.
    pub seconds_left: Option<f64>,
    /// Its work so far and to come, once it has a pace. The time that a batch of runs has left follows from that.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub work: Option<Work>,
    /// When these figures were taken, in seconds since 1970.
    pub taken_unix_seconds: u64,
    /// The simulated time that it has reached.
    pub simulated_ns: u64,
    /// How far each load has come.
    pub loads: Vec<LoadSoFar>,
    /// How many pauses have ended.
    pub pauses: u64,
    /// The longest of those.
    pub longest_pause_ns: u64,
    /// The packets that were dropped, for any cause.
    pub drops: u64,
    /// The packets that were cut to their headers.
    pub trimmed_packets: u64,
    /// The messages that their senders have given up.
    pub failed_messages: u64,
    /// The requirements that it will miss, however it goes on.
    pub certain_misses: Vec<CertainMiss>,
}

/// The work of a run in core-seconds, which are the cores that it has times the time for which it has them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Work {
    /// What it has taken, with its earlier attempts up to their last checkpoint.
    pub done: f64,
    /// What the rest will take at its pace so far.
    pub left: f64,
}

/// How far the loads with one tag have come.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoadSoFar {
    /// The tag.
    pub tag: String,
    /// The payload of the messages that have been acknowledged.
    pub acked_bytes: u64,
    /// The payload of all its messages. For random traffic it is the expected value.
    pub expected_bytes: u64,
}

/// A requirement that a run can no longer meet.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CertainMiss {
    /// The name of the figure, such as `loader.read_p99`.
    pub key: String,
    /// The best that this figure can still be, in its metric's unit.
    pub best_possible: f64,
    /// Both in words, as in "read p99 under 2 ms (it will be 3.1 ms or more)".
    pub words: String,
}

impl LoadSoFar {
    /// The share of its payload that has been acknowledged, from 0 to 1.
    pub fn share_done(&self) -> f64 {
        (self.acked_bytes as f64 / self.expected_bytes.max(1) as f64).min(1.0)
    }
}
