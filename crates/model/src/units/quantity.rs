//! Quantities as a plug-in sees them: doubles of either sign and of any size.

use std::fmt;

use super::text::{ParseError, Units};
use super::{bytes, rate, time};

/// A kind of quantity, which is counted in bytes, picoseconds or bits a second.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Quantity {
    /// As [`Bytes`](super::Bytes).
    Size,
    /// As [`Duration`](super::Duration).
    Time,
    /// As [`Rate`](super::Rate).
    Rate,
}

const INFINITE: &str = "inf";

impl Quantity {
    fn units(self) -> Units {
        let units = match self {
            Self::Size => bytes::UNITS,
            Self::Time => time::UNITS,
            Self::Rate => rate::UNITS,
        };
        Units { largest: u64::MAX, ..units }
    }

    /// Reads what a setting of this kind takes, and also a sign, a larger number or `inf`.
    pub fn parse(self, text: &str) -> Result<f64, ParseError> {
        let (units, text) = (self.units(), text.trim());
        let (sign, size) = text.strip_prefix('-').map_or((1.0, text), |size| (-1.0, size));
        let beyond_integers = |&(unit, scale): &(&str, u64)| {
            let value = size.strip_suffix(unit)?.trim_end().parse::<f64>().ok()? * scale as f64;
            (value >= u64::MAX as f64).then_some(value)
        };
        let size = match (size, units.parse(size)) {
            ("0", _) | (_, Ok(0)) => return Ok(0.0),
            (INFINITE, _) => f64::INFINITY,
            (_, Ok(size)) => size as f64,
            (_, Err(error)) => units.scales.iter().find_map(beyond_integers).ok_or(error)?,
        };
        Ok(sign * size)
    }

    /// Writes a whole `value` so that [`Self::parse`] gives it back.
    pub fn text(self, value: f64) -> String {
        let (units, size) = (self.units(), value.abs());
        let sign = if value < 0.0 { "-" } else { "" };
        if size.is_infinite() {
            format!("{sign}{INFINITE}")
        } else if size > u64::MAX as f64 {
            let smallest = units.scales.iter().find(|it| it.1 == 1).map_or("", |it| it.0);
            format!("{value:e}{smallest}")
        } else {
            format!("{sign}{}", fmt::from_fn(|f| units.write(size as u64, f)))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_whole_double_is_read_back() {
        let sizes = [0.0, 1.0, 1500.0, 1e15, 1e18, u64::MAX as f64, 1e30, f64::MAX, f64::INFINITY];
        for kind in [Quantity::Size, Quantity::Time, Quantity::Rate] {
            for value in sizes.into_iter().flat_map(|size| [size, -size]) {
                assert_eq!(kind.parse(&kind.text(value)), Ok(value));
            }
            for wrong in ["", "-", "--1us", "5", "NaNB", "1e3ps", "1m"] {
                assert!(kind.parse(wrong).is_err(), "{wrong}");
            }
        }
    }
}
