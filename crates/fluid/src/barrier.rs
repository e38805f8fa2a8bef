//! The barrier between the phases of a step. A phase takes microseconds, so threads spin before they yield.

use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};

use std::time::{Duration, Instant};

/// A wait of this length suggests that another thread has no core.
const STALL: Duration = Duration::from_millis(1);

const SPINS_BEFORE_YIELDING: u32 = 3000;

#[derive(Debug)]
pub(crate) struct Barrier {
    threads: u64,
    arrivals: Round,
    departures: Round,
    is_broken: AtomicBool,
    stalls: AtomicU64,
}

#[derive(Debug)]
#[repr(align(128))]
struct Round {
    count: AtomicU64,
    least: AtomicU64,
}

impl Barrier {
    pub fn new(threads: usize) -> Self {
        let round = || Round { count: 0.into(), least: u64::MAX.into() };
        Self {
            threads: threads as u64,
            arrivals: round(),
            departures: round(),
            stalls: 0.into(),
            is_broken: false.into(),
        }
    }

    /// Waits for all threads, and returns the least `value` that any has brought.
    /// Once a thread has panicked, that is `u64::MAX`. It ends the others, so the caller sees the first panic.
    pub fn least(&self, value: u64) -> u64 {
        if self.threads == 1 {
            return value;
        }
        if self.is_broken.load(Relaxed) {
            return u64::MAX;
        }
        let round = self.departures.count.load(Relaxed);
        if value != u64::MAX {
            self.arrivals.least.fetch_min(value, Relaxed);
        }
        if self.arrivals.count.fetch_add(1, AcqRel) + 1 == (round + 1) * self.threads {
            self.departures.least.store(self.arrivals.least.swap(u64::MAX, Relaxed), Relaxed);
            self.departures.count.store(round + 1, Release);
        }
        let has_ended = || self.departures.count.load(Acquire) != round;
        for _ in 0..SPINS_BEFORE_YIELDING {
            if has_ended() {
                return self.departures.least.load(Relaxed);
            }
            std::hint::spin_loop();
        }
        let since = Instant::now();
        while !has_ended() {
            if self.is_broken.load(Relaxed) {
                return u64::MAX;
            }
            if since.elapsed() < STALL {
                std::thread::yield_now();
            } else {
                std::thread::sleep(STALL / 10);
            }
        }
        if since.elapsed() > STALL {
            self.stalls.fetch_add(1, Relaxed);
        }
        self.departures.least.load(Relaxed)
    }

    /// Returns how many rounds have stalled since the last call.
    pub fn take_stalls(&self) -> u64 {
        self.stalls.swap(0, Relaxed).div_ceil(self.threads)
    }

    /// Returns a guard that frees the other threads if this one panics.
    pub fn guard(&self) -> impl Drop {
        struct Guard<'a>(&'a AtomicBool);
        impl Drop for Guard<'_> {
            fn drop(&mut self) {
                self.0.fetch_or(std::thread::panicking(), Relaxed);
            }
        }
        Guard(&self.is_broken)
    }
}
