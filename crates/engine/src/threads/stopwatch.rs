//! Measures the wall time that a thread spends simulating, as opposed to waiting for other threads.

use std::time::{Duration, Instant};

/// Accumulates wall time over several intervals. Starting a running stopwatch, or stopping a
/// stopped one, does not read the clock, so it is cheap in a loop.
#[derive(Default)]
pub(super) struct Stopwatch {
    total: Duration,
    since: Option<Instant>,
}

impl Stopwatch {
    pub fn start(&mut self) {
        self.since.get_or_insert_with(Instant::now);
    }

    pub fn stop(&mut self) {
        if let Some(since) = self.since.take() {
            self.total += since.elapsed();
        }
    }

    /// Returns the time accumulated up to the last call of [`Self::stop`].
    pub fn total(&self) -> Duration {
        self.total
    }
}
