//! The barrier between the phases of a step. A phase takes microseconds, so threads spin before they yield.

use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};

const SPINS_BEFORE_YIELDING: u32 = 3000;

#[derive(Debug)]
pub(crate) struct Barrier {
    threads: u64,
    arrivals: Round,
    departures: Round,
    is_broken: AtomicBool,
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
        let mut spins = 0;
        while self.departures.count.load(Acquire) == round {
            if spins < SPINS_BEFORE_YIELDING {
                spins += 1;
                std::hint::spin_loop();
            } else {
                if self.is_broken.load(Relaxed) {
                    return u64::MAX;
                }
                std::thread::yield_now();
            }
        }
        self.departures.least.load(Relaxed)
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
