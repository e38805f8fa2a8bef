//! Measured quantities. Each displays itself with its unit, to three significant digits.

use std::fmt::{self, Display, Formatter};

/// Declares a quantity and its scales, smallest first: how many base units each is, and its suffix.
macro_rules! quantity {
    ($(#[$doc:meta])* $name:ident, $scales:expr) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        pub struct $name(pub f64);

        impl From<f64> for $name {
            fn from(value: f64) -> Self {
                Self(value)
            }
        }

        impl From<u64> for $name {
            fn from(value: u64) -> Self {
                Self(value as f64)
            }
        }

        impl From<$name> for f64 {
            fn from(quantity: $name) -> Self {
                quantity.0
            }
        }

        impl Display for $name {
            fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
                write_scaled(formatter, self.0, &$scales)
            }
        }
    };
}

quantity! {
    /// A time in nanoseconds. It is infinite for what never finished.
    Nanos, [(1e3, " µs"), (1e6, " ms"), (1e9, " s")]
}
quantity! {
    /// An amount of data. A kilobyte is 1,000 of them.
    Bytes, [(1.0, " B"), (1e3, " kB"), (1e6, " MB"), (1e9, " GB")]
}
quantity! {
    /// Gigabits a second, which is bits a nanosecond.
    GigabitsPerSecond, [(1.0, " Gb/s")]
}
quantity! {
    /// Gigabytes a second, which is bytes a nanosecond.
    GigabytesPerSecond, [(1.0, " GB/s")]
}
quantity! {
    /// A message's time over its time alone on an empty fabric. Infinite if it never finished.
    Slowdown, [(1.0, "×")]
}
quantity! {
    /// Jain's index: 1 when all `n` get the same, and `1/n` when one gets everything.
    Fairness, [(1.0, "")]
}

quantity! {
    /// A number that has no unit.
    Plain, [(1.0, "")]
}

impl Nanos {
    /// The time taken by what never finished.
    pub const NEVER: Self = Self(f64::INFINITY);
}

/// A point in a run. From one second on it is shown to the microsecond, since HPCC's flow files
/// start at 2 s and are over within three digits of that.
#[derive(Clone, Copy, Debug)]
pub struct Timestamp(pub Nanos);

impl From<u64> for Timestamp {
    fn from(ns: u64) -> Self {
        Self(ns.into())
    }
}

impl Display for Timestamp {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        match self.0 {
            Nanos(ns @ 1e9..f64::INFINITY) => write!(formatter, "{} s", (ns / 1e3).round() / 1e6),
            early => early.fmt(formatter),
        }
    }
}

fn write_scaled(formatter: &mut Formatter<'_>, value: f64, scales: &[(f64, &str)]) -> fmt::Result {
    if value.is_infinite() {
        return formatter.write_str("never");
    }
    // What rounds up to 1,000 of one scale is shown as 1 of the next.
    let (size, suffix) =
        scales.iter().rfind(|(size, _)| value >= size * 0.9995).unwrap_or(&scales[0]);
    let scaled = value / size;
    let decimals = (2.0 - scaled.log10().floor()).clamp(0.0, 9.0);
    let precision = 10_f64.powi(decimals as i32);
    write!(formatter, "{}{suffix}", (scaled * precision).round() / precision)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantities_show_three_significant_digits_in_a_fitting_unit() {
        assert_eq!(Nanos(0.0).to_string(), "0 µs");
        assert_eq!(Nanos(670.0).to_string(), "0.67 µs");
        assert_eq!(Nanos(36_049.0).to_string(), "36 µs");
        assert_eq!(Nanos(999_400.0).to_string(), "999 µs");
        assert_eq!(Nanos(999_600.0).to_string(), "1 ms");
        assert_eq!(Nanos(1_234.5e9).to_string(), "1235 s");
        assert_eq!(Nanos::NEVER.to_string(), "never");
        assert_eq!(Bytes(2_097_152.0).to_string(), "2.1 MB");
        assert_eq!(Fairness(0.003_906).to_string(), "0.00391");
    }

    #[test]
    fn moments_after_a_late_start_are_told_apart() {
        assert_eq!(Timestamp::from(36_049).to_string(), "36 µs");
        assert_eq!(Timestamp::from(2_000_036_049).to_string(), "2.000036 s");
    }
}
