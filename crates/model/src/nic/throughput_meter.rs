//! Measures how much each sender delivers to the receiver of the workload's largest incast, which
//! shows how fairly a scheme shares a link.
//!
//! The engine reads the meter at its barriers, when all nodes are stopped anyway. The meter sets no
//! timer and sees no packet, so it cannot change a run and adds no work for each packet.
//!
//! The engine skips the barriers of epochs in which nothing happens, and which those are depends on
//! unrelated events, such as the samples of queues. The meter makes up for the readings that fell due
//! at skipped barriers, so its records depend only on what arrived.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::receiver::Receiver;
use crate::context::Context;
use crate::ids::NodeId;
use crate::record::Event;
use crate::units::{Bytes, Duration, Time};

/// The interval between readings is at least this share of the time since the first data arrived.
/// Intervals therefore grow with the run, and a long run has few more readings than a short one.
const MIN_INTERVAL_SHARE: f64 = 0.02;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct ThroughputMeter {
    /// The time of the first reading at which any data had arrived.
    started_at: Option<Time>,
    last_reading: Time,
    /// How much had arrived from each sender at the last reading.
    at_last_reading: BTreeMap<NodeId, Bytes>,
    /// How much had arrived on each QP at the last barrier, with its sender. Few barriers have a reading, which adds them up.
    at_last_barrier: Vec<(NodeId, Bytes)>,
}

impl ThroughputMeter {
    /// Takes the readings that are due up to the barrier at `cx.now`, which ends an `epoch`.
    pub fn read_if_due(&mut self, receiver: &Receiver, epoch: Duration, cx: &mut Context<'_>) {
        let now = cx.now;
        if self.started_at.is_none() && self.next_reading(epoch) < now {
            self.last_reading = now - epoch;
        }
        while self.next_reading(epoch) < now {
            cx.now = self.next_reading(epoch);
            self.record(cx);
        }
        cx.now = now;
        self.at_last_barrier = receiver.arrived_by_qp().collect();
        if self.next_reading(epoch) == now {
            self.record(cx);
        }
    }

    /// Takes the last reading of a run.
    pub fn finish(&mut self, receiver: &Receiver, cx: &mut Context<'_>) {
        self.at_last_barrier = receiver.arrived_by_qp().collect();
        self.record(cx);
    }

    /// The first barrier at which the next reading is due, if none is skipped.
    fn next_reading(&self, epoch: Duration) -> Time {
        let age = self.started_at.map_or(Duration::ZERO, |at| self.last_reading - at);
        let interval = age.scaled(MIN_INTERVAL_SHARE / (1.0 - MIN_INTERVAL_SHARE));
        // A reading that is due exactly at a barrier is taken there.
        (self.last_reading + interval.saturating_sub(Duration::from_nanos(1))).next_multiple(epoch)
    }

    /// Records how much arrived from each sender between the last reading and the last barrier.
    fn record(&mut self, cx: &mut Context<'_>) {
        let since = std::mem::replace(&mut self.last_reading, cx.now);
        let mut totals = BTreeMap::<_, Bytes>::new();
        self.at_last_barrier
            .iter()
            .for_each(|&(src, bytes)| *totals.entry(src).or_default() += bytes);
        for (&src, total) in &totals {
            // A total can fall, because a crash discards partly received messages.
            let before = self.at_last_reading.get(&src).copied().unwrap_or_default();
            let bytes = total.saturating_sub(before);
            if bytes > Bytes::ZERO {
                self.started_at.get_or_insert(cx.now);
                cx.record(Event::Metered { src, since, bytes });
            }
        }
        self.at_last_reading = totals;
    }
}
