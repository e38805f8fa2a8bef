//! Adds up the time for which a thread is at work.

use std::time::{Duration, Instant};

/// Starting or stopping it a second time costs nothing.
#[derive(Default)]
pub(super) struct Stopwatch {
    total: Duration,
    since: Option<Instant>,
}

impl Stopwatch {
    pub fn start(&mut self) {
        self.since.get_or_insert_with(Instant::now);
    }

    pub fn barrier(&mut self) {
        self.total += self.since.take().map_or(Duration::ZERO, |since| since.elapsed());
    }

    /// Until it was last stopped.
    pub fn total(&self) -> Duration {
        self.total
    }
}
