//! The size of a shared headroom pool, from which paused priority groups take their headroom.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use super::Headroom;
use crate::units::text::written_as_text;
use crate::units::{Bytes, ParseError};

/// The rule that sizes a switch's shared headroom pool.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum SharedHeadroom {
    /// The sum of the headrooms of all priority groups. They can all pause at the same moment, so
    /// no smaller pool is certain not to run out.
    Auto,
    /// As [`Self::Auto`] if the buffer has room for that. Otherwise each port has one headroom for all its
    /// priorities, and an allowance beyond it. A port that has used up its allowance pauses every lossless
    /// priority, so the pool cannot run out.
    ByPort,
    /// This percentage of what [`Self::Auto`] gives.
    Percent(f64),
    /// This size for the whole switch, divided equally among its slices.
    Fixed(Bytes),
}

impl SharedHeadroom {
    /// Returns whether the pool is certain not to run out.
    pub fn is_always_enough(self) -> bool {
        matches!(self, Self::Auto | Self::ByPort)
    }

    /// Returns the size of the pool in one of so many `slices`, whose priority groups have
    /// headrooms that add up to `sum`.
    pub(crate) fn in_slice(self, sum: Bytes, slices: u8) -> Bytes {
        match self {
            Self::Auto | Self::ByPort => sum,
            Self::Percent(share) => sum.scaled(share / 100.0).min(Bytes::MAX_INPUT),
            Self::Fixed(size) => Bytes(size.0 / u64::from(slices)),
        }
    }
}

const FORMS: &str =
    "\"auto\", a share of it such as \"50%\", a size such as \"18MB\", or \"by-port\"";

impl FromStr for SharedHeadroom {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        match text.parse() {
            Ok(Headroom::Auto) => Ok(Self::Auto),
            Ok(Headroom::Percent(share)) => Ok(Self::Percent(share)),
            Ok(Headroom::Fixed(size)) => Ok(Self::Fixed(size)),
            _ if text == "by-port" => Ok(Self::ByPort),
            _ => Err(ParseError(format!("`{text}` is not a shared headroom; write {FORMS}"))),
        }
    }
}

impl fmt::Display for SharedHeadroom {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Auto => f.write_str("auto"),
            Self::ByPort => f.write_str("by-port"),
            Self::Percent(share) => write!(f, "{share}%"),
            Self::Fixed(size) => size.fmt(f),
        }
    }
}

written_as_text!(
    SharedHeadroom,
    schemars::json_schema!({ "type": "string", "description": FORMS })
);
