//! Bit rates, and the time that bytes take at them.

use std::{fmt, num::NonZeroU16, ops, str::FromStr};

use derive_more::{Add, AddAssign, Sub};
use serde::{Deserialize, Serialize};

use super::text::{ParseError, Units, written_as_text};
use super::{Bytes, Duration};

/// Picoseconds that one byte takes at one bit a second.
const BYTE_PICOS: f64 = 8e12;

/// A rate in bits a second. Only IEEE 754's exactly rounded operations are applied to it, so all
/// machines compute the same.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, PartialOrd, Serialize, Deserialize, Add, AddAssign, Sub,
)]
#[serde(remote = "Self")]
pub struct Rate(f64);

/// The inverse of a [`Rate`], for code that times every packet and cannot afford to divide.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct ByteTime(f64);

impl Rate {
    /// The link rate for which defaults that depend on a link's speed are quoted.
    pub const REFERENCE: Self = Self::from_gbps(100.0);

    /// Makes a rate from gigabits a second.
    pub const fn from_gbps(gigabits: f64) -> Self {
        Self(gigabits * 1e9)
    }

    /// Makes a rate from megabits a second.
    pub const fn from_mbps(megabits: f64) -> Self {
        Self(megabits * 1e6)
    }

    /// Makes a rate from bits a second.
    pub const fn from_bps(bits: f64) -> Self {
        Self(bits)
    }

    /// The rate that moves `bytes` in `span`.
    pub fn of(bytes: f64, span: Duration) -> Self {
        Self(bytes * BYTE_PICOS / span.as_picos() as f64)
    }

    /// Returns the rate in bits a second.
    pub const fn as_bps(self) -> f64 {
        self.0
    }

    /// The bytes sent in `span`: the bandwidth-delay product.
    pub fn bytes_in(self, span: Duration) -> f64 {
        self.0 * span.as_picos() as f64 / BYTE_PICOS
    }

    /// How long one byte takes.
    pub fn byte_time(self) -> ByteTime {
        ByteTime(BYTE_PICOS / self.0)
    }

    /// This rate as a fraction of `other`.
    pub fn ratio(self, other: Self) -> f64 {
        self.0 / other.0
    }

    /// Clamps this rate between the bounds. The ceiling wins if it is below the floor.
    pub fn within(self, floor: Self, ceiling: Self) -> Self {
        // No bound is NaN, so each of these can be one instruction, which `max` and `min` are not.
        let raised = if self.0 > floor.0 { self.0 } else { floor.0 };
        Self(if raised < ceiling.0 { raised } else { ceiling.0 })
    }
}

impl ByteTime {
    /// How long `bytes` take, to the nearest picosecond.
    pub fn times(self, bytes: Bytes) -> Duration {
        Duration::from_picos_f64(bytes.as_f64() * self.0)
    }

    /// Does as [`Self::times`], and is quicker if that is less than 4 ms.
    #[inline(always)]
    pub(crate) fn times_briefly(self, bytes: Bytes) -> Duration {
        match self.times_at_most(bytes, u32::MAX) {
            u32::MAX => {
                std::hint::cold_path();
                self.times(bytes)
            }
            picos => Duration::from_picos(picos.into()),
        }
    }

    /// Does as [`Self::times`], but returns picoseconds, and no more than `limit`. That is quicker.
    #[inline(always)]
    pub(crate) fn times_at_most(self, bytes: Bytes, limit: u32) -> u32 {
        ((bytes.as_f64() * self.0 + 0.5) as u32).min(limit)
    }

    /// Returns the time of a byte in picoseconds, if that is a whole number, as it is at the usual
    /// link rates.
    pub(crate) fn whole_picos(self) -> Option<NonZeroU16> {
        NonZeroU16::new(self.0 as u16).filter(|whole| f64::from(whole.get()) == self.0)
    }

    /// Returns the last whole picosecond that is strictly before the time that `bytes` take.
    pub fn just_under(self, bytes: Bytes) -> Duration {
        // The margin exceeds the product's rounding error, so an exact whole number is recognised
        // as one.
        const MARGIN: f64 = 1e-14;
        Duration::from_picos((bytes.as_f64() * self.0 * (1.0 - MARGIN)) as u64)
    }
}

impl ops::Mul<f64> for Rate {
    type Output = Self;

    fn mul(self, factor: f64) -> Self {
        Self(self.0 * factor)
    }
}

pub(super) const UNITS: Units = Units {
    quantity: "rate",
    example: "100Gbps",
    scales: &[
        ("Tbps", 1_000_000_000_000),
        ("Tb/s", 1_000_000_000_000),
        ("Gbps", 1_000_000_000),
        ("Gb/s", 1_000_000_000),
        ("Mbps", 1_000_000),
        ("Mb/s", 1_000_000),
        ("kbps", 1_000),
        ("Kbps", 1_000),
        ("kb/s", 1_000),
        ("bps", 1),
        ("b/s", 1),
        // Port speeds are usually written like this. These come last, so they are never printed.
        ("T", 1_000_000_000_000),
        ("G", 1_000_000_000),
        ("M", 1_000_000),
    ],
    largest: 128_000_000_000_000,
};

impl FromStr for Rate {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        UNITS.parse(text).map(|bps| Self(bps as f64))
    }
}

impl fmt::Display for Rate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        UNITS.write(self.0 as u64, f)
    }
}

written_as_text!(Rate, UNITS.schema());
