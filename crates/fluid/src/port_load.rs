//! The load that a port works out for PINT, as a moving average over the base round trip.
//!
//! The port keeps that average, and not the QP. So the first packets of an incast show a lower load than their queue has,
//! and a slow QP's packets show a queue that has just drained.

use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::shared::{Count, Real};

/// The two terms of that average, over the steps in which a link was served. Other steps count as 0.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct PortLoad {
    /// The number of the last such step.
    step: Count,
    utilisation: Real,
    queue: Real,
}

/// Returns the weight of one step in the average.
fn weight(cx: &Context<'_>) -> f32 {
    (cx.step.length / cx.net.fabric.base_rtt.as_picos() as f64).min(1.0) as f32
}

impl PortLoad {
    /// Adds a step in which the link had this `utilisation`, and was left with a queue of this `drain_time`.
    pub fn add(&self, utilisation: f32, drain_time: f32, cx: &Context<'_>) {
        let [earlier_utilisation, earlier_queue] = self.now(cx);
        let queue = drain_time / cx.net.fabric.base_rtt.as_picos() as f32;
        self.utilisation.set(earlier_utilisation + weight(cx) * utilisation);
        self.queue.set(earlier_queue + weight(cx) * queue);
        self.step.set(cx.step.number);
    }

    /// Returns the share of its rate at which the link has sent, and its queue in base round trips.
    pub fn now(&self, cx: &Context<'_>) -> [f32; 2] {
        let kept = libm::powf(1.0 - weight(cx), (cx.step.number - self.step.get()) as f32);
        [&self.utilisation, &self.queue].map(|it| it.get() * kept)
    }
}
