//! The time as the queue's logic sees it. In a simulation, that is the simulation's.

use std::time::{Duration, Instant};

#[cfg(test)]
thread_local! {
    static SIMULATED: std::cell::Cell<Option<Instant>> = const { std::cell::Cell::new(None) };
}

pub(crate) fn now() -> Instant {
    #[cfg(test)]
    if let Some(now) = SIMULATED.get() {
        return now;
    }
    Instant::now()
}

pub(crate) fn since(earlier: Instant) -> Duration {
    now().saturating_duration_since(earlier)
}

/// Stops this thread's clock, and moves it on by the time that has `passed`.
#[cfg(test)]
pub(crate) fn advance(passed: Duration) {
    SIMULATED.set(Some(now() + passed));
}
