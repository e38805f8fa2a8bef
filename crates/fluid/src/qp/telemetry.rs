//! What the ACKs of one step show to a scheme that reads telemetry.
//!
//! Such a scheme compares each ACK with the one before it, and ends a round at the first ACK of a byte that it sent in that
//! round. With one ACK for a whole step, it would miss every queue that is shorter than two steps, and each round would
//! last whole steps. So it gets several, each with the queue and the bytes sent of its own moment. See `journal/965-acks-within-a-step.md`.

use serde::{Deserialize, Serialize};

use crate::clock::Picos;

/// What telemetry shows of one link to the ACKs of one step.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct HopLoad {
    /// The share of its rate at which the link has sent between the QP's last ACK and the first of these.
    pub utilisation_before: f32,
    /// The same between two of these. It differs only if the QP has had a break.
    pub utilisation: f32,
    /// How long the link needs for its queue at the start and at the end, in picoseconds.
    pub drain_times: [f32; 2],
}

impl HopLoad {
    /// Returns the utilisation and the drain time that one of `count` ACKs shows. The first has the `number` 1.
    #[inline(always)]
    pub fn in_ack(&self, number: u64, count: u64) -> (f32, f32) {
        let [first, last] = self.drain_times;
        let utilisation = if number == 1 { self.utilisation_before } else { self.utilisation };
        (utilisation, first + (last - first) * f32::from(number as u8) / f32::from(count as u8))
    }
}

/// The bytes that a QP has sent most recently.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Sending {
    pub from: Picos,
    pub until: Picos,
    pub bytes: f32,
    /// Whether the QP has more, and need not wait for a turn.
    pub goes_on: bool,
}

impl Sending {
    /// Returns how many more bytes than all so far the QP has sent `at` that time, which is negative before their end. A QP
    /// that has sent in the `step` before the one that ends at `latest` is expected to keep its rate.
    #[inline(always)]
    pub fn further_bytes(&self, at: Picos, latest: Picos, step: Picos) -> f32 {
        let length = self.until - self.from;
        if length > step {
            // All ACKs of a lane's [round](crate::round) have one reading, for which a scheme must not cut more than once.
            0.0
        } else if at < self.until {
            -self.bytes * ((self.until - at) as i64 as f32 / length.max(1) as i64 as f32).min(1.0)
        } else if self.goes_on && self.until + 2 * step > latest {
            self.bytes * (at - self.until).min(step) as i64 as f32 / step as i64 as f32
        } else {
            0.0
        }
    }
}
