//! What the figures of a fluid or sampled run leave open.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The resolution of the fluid model in one run, and what that model has left out of the run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Estimation {
    /// The length of a step. No time is known more exactly.
    pub step_ns: u64,
    /// The most bytes that can reach one switch in a step, or in a round trip under a scheme that reads telemetry. No queue is
    /// known more exactly.
    pub step_bytes: u64,
    /// The time that the slowest link would take to send the deepest queue.
    #[serde(default)]
    pub longest_queueing_ns: u64,
    /// How many hosts the fabric has.
    #[serde(default)]
    pub hosts: u32,
    /// The built-in scheme or the plug-in that the run's scheme is based on.
    #[serde(default)]
    pub scheme: String,
    /// The timeout that a link which fails can cost a load. The gaps have it only if it is likely enough to matter for a mark.
    #[serde(default)]
    pub possible_timeout_ns: u64,
    /// How the fluid model has broken physics in this run, if it has. That is a bug, and a gap leaves every figure open.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub breach: Option<String>,
    /// What packets can do in this run, and the estimates do not show.
    pub gaps: Vec<Gap>,
    /// The percentiles of reads and writes that waits behind other loads can decide, by the key of their figure.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub waiting: BTreeMap<String, Waiting>,
}

/// The time of a read or a write that may wait on its QP behind earlier messages.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Waiting {
    /// Its time in the fluid model, until its last ACK.
    pub fluid_ns: u64,
    /// That time if those messages end as early as they can with packets.
    pub least_ns: u64,
    /// That time if they end as late as they can.
    pub most_ns: u64,
}

/// Something that packets can do in a run, and that its estimates do not show.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gap {
    /// What it is, in words that can follow "because".
    pub reason: String,
    /// What it can do to the figures.
    pub effects: Vec<Effect>,
    /// The only tags whose figures it affects, besides those of the whole run. If there are none, it affects all.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tags: Vec<String>,
    /// In the runs of commit 8e71031c, this takes the place of `tags`. It is kept only so that saving such a run loses nothing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub load: Option<String>,
}

/// What a [`Gap`] can do to the figures.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Effect {
    /// Traffic can stand still for a limited time.
    Stall {
        /// By how much that time can be longer than in the fluid model.
        longer_ns: u64,
        /// By how much it can be shorter.
        shorter_ns: u64,
        /// How many separate stalls that time is the sum of, if that is known.
        #[serde(default)]
        count: Option<u64>,
        /// For a load of reads or writes, what the stalls can do to its median, its 99th percentile and its
        /// maximum. Each has the nanoseconds by which it can be shorter and longer.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        percentiles: Option<[[u64; 2]; 3]>,
    },
    /// A message can end earlier or later than in the fluid model, by a limited time.
    Luck {
        /// That time.
        ns: u64,
    },
    /// Times, bandwidths, queues and pauses can be worse by any amount.
    Worse,
    /// They can be better by any amount.
    Better,
    /// Only the runs of commit 265ee6e6 have this. It is kept so that they can be read.
    OutsideHalls,
    /// Ports can be paused, even if no pause was seen.
    Pauses,
    /// Any number of packets can be trimmed.
    Trims,
    /// Any number of packets can be dropped for want of room.
    Overflow,
    /// Any number of packets can be dropped for another cause.
    Drops,
    /// Any number of messages can fail.
    Undelivered,
    /// Any number of cycles of pauses can lock.
    Deadlocks,
}

impl Estimation {
    /// Returns by how much the [stalls](Effect::Stall) of any load can be longer than in the fluid model, even with
    /// very bad luck. An expected cost must allow for that.
    pub fn longest_stall_ns(&self) -> u64 {
        let of_effect = |effect: &Effect| match *effect {
            Effect::Stall { longer_ns, .. } => longer_ns,
            _ => 0,
        };
        let of_gaps = self.gaps.iter().flat_map(|gap| &gap.effects).map(of_effect);
        of_gaps.fold(self.possible_timeout_ns, u64::max)
    }
}

impl Gap {
    /// Returns a gap that affects every load.
    pub fn new(reason: impl Into<String>, effects: &[Effect]) -> Self {
        Self { reason: reason.into(), effects: effects.to_vec(), tags: Vec::new(), load: None }
    }
}
