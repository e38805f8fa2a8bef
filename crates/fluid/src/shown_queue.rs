//! The queue that a port writes into the telemetry of the packets of one step. See `journal/965-acks-within-a-step.md`.

use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::links::Link;
use crate::queue::MIN_INCAST_LOAD;
use crate::shared::Real;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct ShownQueue {
    /// How long the link needs for its queue when the first and the last of those leave, in picoseconds.
    ends: [Real; 2],
}

impl ShownQueue {
    /// Adds a step with these drain times at its `ends`, whose bytes have been passed on early by the time `ahead`.
    ///
    /// A port writes telemetry as a packet leaves, so the queue's trend must go on for that time. A change by one packet is
    /// no trend, and an incast's growth does not last, because its senders have windows.
    pub fn advance(&self, ends: [f32; 2], ahead: f32, link: &Link, cx: &Context<'_>) {
        let (step, growth) = (cx.step.length as f32, ends[1] - ends[0]);
        let packet = cx.net.packet as f32 / link.capacity.max(1.0) as f32 * step;
        let most = (MIN_INCAST_LOAD - 1) as f32 * step;
        let trend = match cx.net.splits_steps_for_telemetry() {
            true => (growth - growth.clamp(-packet, packet)).min(most),
            false => 0.0,
        };
        for (shown, end) in self.ends.iter().zip(ends) {
            shown.set((end + trend * (ahead / step).min(1.0)).max(0.0));
        }
    }

    /// Returns the drain times that a QP with this `base_rtt` sees at the start and the end of the step.
    ///
    /// With packets, an incast grows for one round trip before its senders slow down. Here it has a step more, and would
    /// cut them too deeply if it were shown whole. The long steps of a large run would make that correction hide the short
    /// queues of its jobs, so there it applies only to what exceeds a round trip.
    pub fn drain_times(&self, base_rtt: f32, cx: &Context<'_>) -> [f32; 2] {
        let step = if cx.net.has_incasts { cx.step.length as f32 } else { 0.0 };
        let whole = if cx.net.has_shortcuts { base_rtt } else { 0.0 };
        let ends = self.ends.each_ref().map(Real::get);
        ends.map(|it| it - (it - whole).max(0.0) * step / (base_rtt + step))
    }
}
