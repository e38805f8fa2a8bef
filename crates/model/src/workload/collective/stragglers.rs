//! Ranks that keep the others waiting.

use serde::{Deserialize, Serialize};

use crate::random::Random;
use crate::units::Duration;

/// The ranks of a job that begin each iteration late.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Stragglers {
    /// Their numbers in the job, in ascending order.
    pub ranks: Vec<usize>,
    /// How late they are at least.
    pub delay: Duration,
    /// The most that is added to that, uniformly and afresh for each rank and iteration.
    pub jitter: Duration,
    /// Random bits that choose what is added.
    pub draw: u64,
}

impl Stragglers {
    /// How long after it could have begun `iteration` this `rank` does begin it.
    pub fn lateness(&self, rank: usize, iteration: u32) -> Duration {
        if self.ranks.binary_search(&rank).is_err() {
            return Duration::ZERO;
        }
        let stream = u64::from(iteration) << 32 | rank as u64;
        self.delay + self.jitter.scaled(Random::new(self.draw, "lateness", stream).unit())
    }
}
