//! An interval of simulated time.

use fabric_model::units::{Duration, Time};
use serde::{Deserialize, Serialize};

/// The time from `from` until just before `until`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Span {
    pub from: Time,
    pub until: Time,
}

impl Span {
    pub fn of_nanos(from_ns: u64, until_ns: u64) -> Self {
        let [from, until] = [from_ns, until_ns].map(|ns| Time::ZERO + Duration::from_nanos(ns));
        Self { from, until }
    }

    pub fn at(instant: Time) -> Self {
        Self { from: instant, until: instant }
    }

    pub fn length(self) -> Duration {
        self.until - self.from
    }

    /// Returns the shortest span that holds both.
    pub fn joined(self, other: Self) -> Self {
        Self { from: self.from.min(other.from), until: self.until.max(other.until) }
    }

    /// Returns for how long both last.
    pub fn overlap(self, other: Self) -> Duration {
        self.until.min(other.until) - self.from.max(other.from)
    }

    pub fn contains(self, other: Self) -> bool {
        self.from <= other.from && other.until <= self.until
    }
}
