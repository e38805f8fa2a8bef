//! Stragglers: ranks that begin their iterations late, and so keep the others waiting.

use serde::{Deserialize, Serialize};

use crate::random::Random;
use crate::units::Duration;

/// The ranks of a job that begin each iteration late.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Stragglers {
    /// The straggling ranks, in ascending order.
    pub ranks: Vec<usize>,
    /// The minimum lateness.
    pub delay: Duration,
    /// The most that is added to `delay`. The amount is drawn uniformly for each rank and
    /// iteration.
    pub jitter: Duration,
    /// The seed of those draws.
    pub draw: u64,
}

impl Stragglers {
    /// Returns how late `rank` begins `iteration`, which is zero unless it is a straggler.
    pub fn lateness(&self, rank: usize, iteration: u32) -> Duration {
        if self.ranks.binary_search(&rank).is_err() {
            return Duration::ZERO;
        }
        let stream = u64::from(iteration) << 32 | rank as u64;
        self.delay + self.jitter.scaled(Random::new(self.draw, "lateness", stream).unit())
    }
}
