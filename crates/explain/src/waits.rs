//! What the traffic that missed a requirement waited for, as measured, and the words for that.
//!
//! A wait is a fact and no cause. A scheme that backs off after a collision shows only idle links, and
//! a fault can hold up the messages at a percentile without moving it.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_measure::Metric;
use fabric_measure::phrases::{listed, percent};
use fabric_records::encoding;
use itertools::Itertools;

use crate::Cause;

/// The most waits that a sentence lists.
const MAX_LISTED: usize = 4;

/// How the figure of one missed requirement divides.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Waits {
    #[borsh(serialize_with = "encoding::write_json", deserialize_with = "encoding::read_json")]
    pub metric: Metric,
    /// What is divided, as in "the 57 ms that an iteration takes".
    pub whole: String,
    /// Out of 1.
    pub shares: BTreeMap<Cause, f64>,
    /// For some kinds of wait, a sentence about the largest one.
    pub examples: BTreeMap<Cause, String>,
}

impl Waits {
    /// Lists the largest waits, and gives an example for each of the `causes` or else for the longest wait.
    pub fn sentences(&self, causes: &[Cause]) -> Vec<String> {
        let largest = self.shares.iter().k_largest_by(MAX_LISTED, |a, b| a.1.total_cmp(b.1));
        let shown = largest.filter(|&(_, &share)| (100.0 * share).round() > 0.0);
        let parts =
            shown.map(|(&wait, &share)| format!("{} {}", percent(share), name(self.metric, wait)));
        let verb =
            if counts_congestion(self.metric) { "Measured origins" } else { "Measured shares" };
        let list = listed(parts).map(|parts| format!("{verb} of {}: {parts}.", self.whole));
        // If no message of the load ever started, there are no waits, and only a fault can be described.
        let longest = longest(&self.shares).map_or(Cause::Fault, |(wait, _)| wait);
        let longest = Some(longest).filter(|_| causes.is_empty());
        let examples = causes.iter().chain(&longest).filter_map(|it| self.examples.get(it));
        list.into_iter().chain(examples.cloned()).collect()
    }

    /// The largest of the waits that faster links would not shorten. The share of the time that a rerun
    /// has `saved` may have been a late sender's, so it does not count as that.
    pub fn apart_from_links(&self, saved: f64) -> Cause {
        use Cause::*;
        let share = |kind: Cause| {
            self.shares.get(&kind).unwrap_or(&0.0) - if kind == Straggler { saved } else { 0.0 }
        };
        let kinds = [Straggler, LateStart, Compute, Latency, Unknown];
        kinds.into_iter().max_by(|&a, &b| share(a).total_cmp(&share(b))).unwrap_or_default()
    }
}

/// The longest of these waits for a time or a bandwidth, as in "62% paused".
pub fn longest_wait(metric: Metric, waits: &BTreeMap<Cause, f64>) -> Option<String> {
    let (wait, share) = longest(waits).filter(|_| !counts_congestion(metric))?;
    Some(format!("{} {}", percent(share), name(metric, wait)))
}

/// Sending and computing are the load's own work, so they come first only if there is nothing else.
fn longest(waits: &BTreeMap<Cause, f64>) -> Option<(Cause, f64)> {
    let is_wait = |wait: Cause| !matches!(wait, Cause::LineRate | Cause::Compute);
    let all = waits.iter().map(|(&wait, &share)| (wait, share));
    all.max_by(|a, b| is_wait(a.0).cmp(&is_wait(b.0)).then(a.1.total_cmp(&b.1)))
}

/// Whether `metric` counts pauses, queues or drops, and not what the load achieved.
pub(crate) fn counts_congestion(metric: Metric) -> bool {
    use Metric::*;
    matches!(
        metric,
        PausedShare
            | PausedShareMax
            | LongestPause
            | PauseFrames
            | PeakQueue
            | PeakBuffer
            | Overflow
            | Drops
            | TrimmedPackets
            | Deadlocks
    )
}

/// Words that follow a share.
fn name(metric: Metric, wait: Cause) -> &'static str {
    match (wait, counts_congestion(metric)) {
        (Cause::CongestionControl, true) => "at overloaded ports",
        (Cause::Pauses, true) => "in a deadlock or at ports that other loads overloaded",
        (Cause::Headroom, true) => "at ports with too little headroom",
        (Cause::CongestionControl, false) => "on idle links",
        (Cause::Pauses, false) => "paused",
        (Cause::Headroom, false) => "after lossless packets were dropped",
        (Cause::Unknown, _) => "not traced",
        (Cause::Compute, _) => "computing",
        (Cause::LineRate, _) => "sending",
        (Cause::LateStart, _) => "before the start",
        (Cause::Latency, _) => "in latency",
        (Cause::PathCollisions, _) => "on unevenly loaded links",
        (Cause::OtherTraffic, _) => "behind other loads",
        (Cause::Reordering, _) => "resending what came out of order",
        (Cause::EarlyTimeouts, _) => "resending what was not lost",
        (Cause::Straggler, _) => "waiting for a late sender",
        (Cause::SlowReceiver, _) => "at a slow receiver",
        (Cause::Fault, _) => "at failed links or nodes",
        (Cause::OddSwitch, _) => "at a switch that differs",
    }
}
