//! Simulated time, in whole picoseconds: a byte takes 80 ps at 100 Gb/s.

use std::ops;

use serde::{Deserialize, Serialize};

use super::checked::checked_arithmetic;
use super::text::{Units, counted_in};

/// An instant of simulated time, counted from the start of the run.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Time(u64);

/// A span of simulated time.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Duration(u64);

impl Time {
    /// The start of the run.
    pub const ZERO: Self = Self(0);
    /// Later than every event. Adding to it leaves it unchanged.
    pub const NEVER: Self = Self(u64::MAX);

    /// The time since the start of the run.
    pub const fn elapsed(self) -> Duration {
        Duration(self.0)
    }

    /// Whole nanoseconds since the start of the run.
    pub const fn as_nanos(self) -> u64 {
        self.elapsed().as_nanos()
    }

    /// Adds a `span` where the sum is known to fit, which saves the test for [`Self::NEVER`].
    #[inline(always)]
    pub(crate) const fn after_short(self, span: Duration) -> Self {
        Self(self.0 + span.0)
    }

    /// Returns the first multiple of `period` that is strictly later than this time.
    pub fn next_multiple(self, period: Duration) -> Self {
        Self(self.0 - self.0 % period.0) + period
    }
}

impl Duration {
    /// No time at all.
    pub const ZERO: Self = Self(0);
    /// The longest span that an input may give, about 11 days.
    pub const MAX_INPUT: Self = Self(1_000_000_000_000_000_000);

    /// A span of picoseconds.
    pub const fn from_picos(picos: u64) -> Self {
        Self(picos)
    }

    /// A span of nanoseconds.
    pub const fn from_nanos(nanos: u64) -> Self {
        Self(nanos.saturating_mul(1_000))
    }

    /// A span of microseconds.
    pub const fn from_micros(micros: u64) -> Self {
        Self(micros.saturating_mul(1_000_000))
    }

    /// A span of milliseconds.
    pub const fn from_millis(millis: u64) -> Self {
        Self(millis.saturating_mul(1_000_000_000))
    }

    /// The nearest whole number of picoseconds.
    pub(crate) fn from_picos_f64(picos: f64) -> Self {
        Self((picos + 0.5) as u64)
    }

    /// Returns the duration in picoseconds.
    pub const fn as_picos(self) -> u64 {
        self.0
    }

    /// Returns the duration in nanoseconds, rounded down.
    pub const fn as_nanos(self) -> u64 {
        self.0 / 1_000
    }

    /// Rounds this span so that it is printed in nanoseconds and not in picoseconds.
    pub const fn to_tenths_of_a_nanosecond(self) -> Self {
        Self(self.0.saturating_add(50) / 100 * 100)
    }

    /// This span less `other`, or zero if `other` is longer.
    pub const fn saturating_sub(self, other: Self) -> Self {
        Self(self.0.saturating_sub(other.0))
    }

    /// This span as a fraction of `other`.
    pub fn ratio(self, other: Self) -> f64 {
        self.0 as f64 / other.0 as f64
    }

    /// This span times `factor`, to the nearest picosecond.
    pub fn scaled(self, factor: f64) -> Self {
        Self::from_picos_f64(self.0 as f64 * factor)
    }
}

checked_arithmetic!(Duration, "picoseconds");

/// The sum saturates at [`Time::NEVER`].
impl ops::Add<Duration> for Time {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(span.0))
    }
}

/// The difference is zero if `earlier` is in fact later.
impl ops::Sub for Time {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        Duration(self.0.saturating_sub(earlier.0))
    }
}

impl ops::Sub<Duration> for Time {
    type Output = Self;

    fn sub(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(span.0))
    }
}

impl ops::Mul<u64> for Duration {
    type Output = Self;

    fn mul(self, count: u64) -> Self {
        Self(self.0.saturating_mul(count))
    }
}

pub(super) const UNITS: Units = Units {
    quantity: "duration",
    example: "1us",
    scales: &[
        ("s", 1_000_000_000_000),
        ("ms", 1_000_000_000),
        ("us", 1_000_000),
        ("µs", 1_000_000),
        ("ns", 1_000),
        ("ps", 1),
        // These come last, so they are read but never printed.
        ("min", 60_000_000_000_000),
        ("h", 3_600_000_000_000_000),
    ],
    largest: Duration::MAX_INPUT.0,
};

counted_in!(Duration, UNITS);
