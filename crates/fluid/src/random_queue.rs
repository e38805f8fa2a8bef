//! The short queue that the packets of joined units make at a link that is not full. Telemetry shows it, and HPCC then keeps
//! the link below its target.
//!
//! Those packets come from several NICs in no order, so they queue as in M/D/1. N paced QPs, however, keep no more than
//! √(πN/8) packets waiting on average, and the packets of one bundle never wait for each other. All QPs of a link must see the
//! same queue, because any that saw a deeper one would starve. See `journal/1201-telemetry-in-large-runs.md`.

use serde::{Deserialize, Serialize};

use crate::clock::Step;
use crate::context::Context;
use crate::shared::Count;

const BITS: u32 = 16;
const PARTS_OF_A_PACKET: f32 = 256.0;

/// The last step for which it holds, and below that the most packets that wait on average.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct RandomQueue(Count);

/// The pieces of joined units that one QP sends.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Pieces {
    bytes: f32,
    steps: u32,
    /// The most packets that wait on average, if the QP takes little of a link.
    packets: f32,
}

impl Pieces {
    /// The QP sends these `bytes` for so many `steps`. Each link is taken to have as many `qps` as its port.
    #[inline]
    pub fn new(bytes: u64, steps: u64, qps: u32) -> Self {
        let packets = (std::f32::consts::FRAC_PI_8 * qps as f32).sqrt();
        Self { bytes: bytes as f32, steps: steps as u32, packets }
    }
}

impl RandomQueue {
    /// Counts a QP at a link with this `capacity`.
    #[inline]
    pub fn add(&self, Pieces { bytes, steps, packets }: Pieces, capacity: u64, step: &Step) {
        let share = bytes / (u64::from(steps) * capacity) as i64 as f32;
        let parts = ((1.0 - share) * packets * PARTS_OF_A_PACKET) as u16;
        let word = (step.number + u64::from(steps) - 1) << BITS | u64::from(parts);
        self.0.set(self.0.get().max(word));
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
