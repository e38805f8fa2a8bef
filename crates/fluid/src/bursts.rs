//! The wait of short messages that meet at one receiver within a step.
//!
//! A link that can send a step's bytes within that step has no queue. But the answers to a small read arrive in a
//! fraction of the step, and still have to cross the link one after another.

use serde::{Deserialize, Serialize};

use crate::clock::{Picos, Step};
use crate::shared::{Count, Stamped};

/// The messages of one link that were sent whole in the current step.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Bursts {
    pub bytes: Stamped,
    /// When the first byte left its NIC, mirrored within the step. Like `last`, it then only rises from step to step.
    mirrored_first: Count,
    last: Count,
}

fn mirrored(at: Picos, step: &Step) -> Picos {
    step.from + step.until - at
}

impl Bursts {
    /// Counts `bytes` that a NIC has sent between these times.
    pub fn add(&self, bytes: u64, (from, until): (Picos, Picos), step: &Step) {
        self.bytes.add(step.number, bytes);
        self.mirrored_first.raise_to(mirrored(from, step));
        self.last.raise_to(until);
    }

    /// Returns the wait of a byte that left its NIC `at` that time, at a link with this `capacity` in a step. The
    /// bytes are taken to arrive evenly between the first and the last.
    pub fn wait(&self, at: Picos, capacity: u64, step: &Step) -> f32 {
        let first = mirrored(self.mirrored_first.get(), step);
        let earlier = (at - first + 1) as f64 / (self.last.get() - first + 1) as f64;
        let of_step = (self.bytes.get(step.number) as f64 / capacity as f64).min(1.0);
        (earlier * of_step * step.length - (at - first) as f64) as f32
    }
}
