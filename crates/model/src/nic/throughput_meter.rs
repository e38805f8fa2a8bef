//! Measures how much each sender delivers to the receiver of the workload's largest incast, which
//! shows how fairly a scheme shares a link.
//!
//! The engine reads the meter at its barriers, when all nodes are stopped anyway. The meter sets no
//! timer and sees no packet, so it cannot change a run and adds no work for each packet.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::receiver::Receiver;
use crate::context::Context;
use crate::ids::NodeId;
use crate::record::Event;
use crate::units::{Bytes, Time};

/// The interval between readings is at least this share of the time since the first data arrived.
/// Intervals therefore grow with the run, and a long run has few more readings than a short one.
const MIN_INTERVAL_SHARE: f64 = 0.02;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct ThroughputMeter {
    /// The time of the first reading at which any data had arrived.
    started_at: Option<Time>,
    last_reading: Time,
    /// How much had arrived from each sender at the last reading.
    arrived: BTreeMap<NodeId, Bytes>,
}

impl ThroughputMeter {
    pub fn read_if_due(&mut self, receiver: &Receiver, cx: &mut Context<'_>) {
        let is_due = |started_at: Time| {
            cx.now - self.last_reading >= (cx.now - started_at).scaled(MIN_INTERVAL_SHARE)
        };
        if self.started_at.is_none_or(is_due) {
            self.read(receiver, cx);
        }
    }

    /// Records how much has arrived from each sender since the last reading.
    pub fn read(&mut self, receiver: &Receiver, cx: &mut Context<'_>) {
        let since = std::mem::replace(&mut self.last_reading, cx.now);
        let arrived = receiver.arrived_by_sender();
        for (&src, total) in &arrived {
            // A total can fall, because a crash discards partly received messages.
            let bytes = total.saturating_sub(self.arrived.get(&src).copied().unwrap_or_default());
            if bytes > Bytes::ZERO {
                self.started_at.get_or_insert(cx.now);
                cx.record(Event::Metered { src, since, bytes });
            }
        }
        self.arrived = arrived;
    }
}
