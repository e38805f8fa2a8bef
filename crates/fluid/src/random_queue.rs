//! The short queue that the packets of joined units make at a link that is not full. Telemetry shows it, and HPCC then keeps
//! the link below its target.
//!
//! Those packets come from several NICs in no order, so they queue as in M/D/1. N paced QPs, however, keep no more than
//! √(πN/8) packets waiting on average, and the packets of one bundle never wait for each other. All QPs of a link must see the
//! same queue, because any that saw a deeper one would starve. See `journal/1201-telemetry-in-large-runs.md`.

use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::shared::Count;

const BITS: u32 = 16;
const PARTS_OF_A_PACKET: f32 = 256.0;

/// The last step for which it holds, and below that the most packets that wait on average.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct RandomQueue(Count);

impl RandomQueue {
    /// Counts a QP that takes this `share` of the link for so many `steps`. The link is taken to have as many `qps` as its port.
    #[inline]
    pub fn add(&self, (share, steps): (f32, u64), qps: u32, cx: &Context<'_>) {
        let packets = (1.0 - share) * (std::f32::consts::FRAC_PI_8 * qps as f32).sqrt();
        let parts = (packets * PARTS_OF_A_PACKET) as u16;
        self.0.raise_to((cx.step.number + steps - 1) << BITS | u64::from(parts));
    }

    /// Returns its drain time, if the link has this `utilisation` of its `capacity`.
    #[inline]
    pub fn drain_time(&self, utilisation: f32, capacity: f32, cx: &Context<'_>) -> f32 {
        let word = self.0.get();
        if word >> BITS < cx.step.number {
            return 0.0;
        }
        let most = f32::from(word as u16) / PARTS_OF_A_PACKET;
        let packets = (utilisation * utilisation / (2.0 * (1.0 - utilisation))).min(most);
        packets * cx.net.packet as i64 as f32 / capacity * cx.step.length as f32
    }
}
