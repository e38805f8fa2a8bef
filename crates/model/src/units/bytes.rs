//! Amounts of data.

use std::ops;

use serde::{Deserialize, Serialize};

use super::checked::checked_arithmetic;
use super::text::{Units, counted_in};

/// A number of bytes. In text, `MB` is 10⁶ bytes and `MiB` is 2²⁰.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Bytes(pub u64);

impl Bytes {
    /// Zero bytes.
    pub const ZERO: Self = Self(0);
    /// The largest size that an input may give: 2⁵⁰ bytes, or about a petabyte.
    pub const MAX_INPUT: Self = Self(1 << 50);

    /// Returns the count as a real number, for the arithmetic of congestion control.
    pub fn as_f64(self) -> f64 {
        // The signed conversion is one instruction; the unsigned one is several.
        self.0 as i64 as f64
    }

    /// This amount times `factor`, rounded down.
    pub fn scaled(self, factor: f64) -> Self {
        Self((self.as_f64() * factor) as u64)
    }

    /// Returns the difference, or zero if `other` is larger.
    pub fn saturating_sub(self, other: Self) -> Self {
        Self(self.0.saturating_sub(other.0))
    }

    /// Rounded down to whole `unit`s.
    pub(crate) fn rounded_down(self, unit: Self) -> Self {
        // Dividing is slow, and the unit is usually a power of two.
        let mask = unit.0.saturating_sub(1);
        Self(if unit.0 & mask == 0 { self.0 & !mask } else { self.0 - self.0 % unit.0 })
    }
}

checked_arithmetic!(Bytes, "bytes");

/// Multiplication saturates instead of wrapping, so that an absurdly large input stays large until
/// validation refuses it.
impl ops::Mul<u64> for Bytes {
    type Output = Self;

    fn mul(self, count: u64) -> Self {
        Self(self.0.saturating_mul(count))
    }
}

pub(super) const UNITS: Units = Units {
    quantity: "size",
    example: "2MB",
    scales: &[
        ("TB", 1_000_000_000_000),
        ("GB", 1_000_000_000),
        ("GiB", 1 << 30),
        ("MB", 1_000_000),
        ("MiB", 1 << 20),
        ("kB", 1_000),
        ("KB", 1_000),
        ("KiB", 1 << 10),
        ("B", 1),
    ],
    largest: Bytes::MAX_INPUT.0,
};

counted_in!(Bytes, UNITS);
