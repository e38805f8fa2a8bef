//! How much each sender gets through to the receiver of the load's largest incast.
//!
//! The meter is read when the engine has stopped everyone anyway. It sets no timer and sees no
//! packet, so it cannot change a run and costs a packet nothing.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::receiver::Receiver;
use crate::context::Context;
use crate::ids::NodeId;
use crate::record::Event;
use crate::units::{Bytes, Time};

/// Readings are at least this share of the meter's age apart, so a long run has few more of them.
const MIN_INTERVAL_SHARE: f64 = 0.02;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct ThroughputMeter {
    /// The first reading at which anything had arrived.
    started_at: Option<Time>,
    last_reading: Time,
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

    pub fn read(&mut self, receiver: &Receiver, cx: &mut Context<'_>) {
        let since = std::mem::replace(&mut self.last_reading, cx.now);
        let arrived = receiver.arrived_by_sender();
        for (&src, total) in &arrived {
            // A crash forgets part of what had arrived.
            let bytes = total.saturating_sub(self.arrived.get(&src).copied().unwrap_or_default());
            if bytes > Bytes::ZERO {
                self.started_at.get_or_insert(cx.now);
                cx.record(Event::Metered { src, since, bytes });
            }
        }
        self.arrived = arrived;
    }
}
