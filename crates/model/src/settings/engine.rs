//! The choice of the engine that simulates a run, and of how much of its traffic gets packets.

use std::{fmt, str::FromStr};

use derive_more::Display;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::units::ParseError;
use crate::units::text::written_as_text;

/// How a run is simulated.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, Display, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "kebab-case")]
pub enum Engine {
    /// Every packet is simulated.
    #[default]
    #[display("packet")]
    Packet,
    /// Traffic flows through the queues in steps of time. Every figure is an estimate.
    #[display("fluid")]
    Fluid,
    /// A fluid run, which windows of packets correct.
    #[display("sampled")]
    Sampled,
}

/// How long the steps of the fluid model are.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum FluidSteps {
    /// They are long if the run plans over 20 million messages and 25 TB, and otherwise short.
    #[default]
    Auto,
    /// They take 1 to 5 µs, and no longer than the shortest round trip.
    Short,
    /// They take 10 µs, unless the shortest round trip is under 4 µs. That is faster and less exact.
    Long,
}

/// The most work that a sampled run spends on a packet run of itself, in link transmissions.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(transparent)]
#[schemars(inline)]
pub struct MaxExactWork(pub f64);

impl Default for MaxExactWork {
    /// This takes one core about half an hour, so 32 cores do twelve such runs in under 20 minutes.
    fn default() -> Self {
        Self(20e9)
    }
}

/// The share of a sampled run's traffic that gets packets.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum Coverage {
    /// A share that falls as the run grows.
    #[default]
    Auto,
    /// This percentage, which is above 0 and at most 100.
    Percent(f64),
}

impl Coverage {
    /// Returns whether all the traffic gets packets. Beyond half of it, windows with their solos and their second round would
    /// cost as much, and would inherit more of the fluid model's errors.
    pub fn is_full(self) -> bool {
        matches!(self, Self::Percent(percent) if percent > 50.0)
    }
}

const FORMS: &str = "\"auto\", or a share above 0% and up to 100%, such as \"10%\"";

impl FromStr for Coverage {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let percent = match text.strip_suffix('%') {
            _ if text == "auto" => return Ok(Self::Auto),
            Some(percent) => percent.trim().parse().ok(),
            None => text.parse().ok().map(|share: f64| share * 100.0),
        };
        let percent = percent.filter(|&percent| percent > 0.0 && percent <= 100.0);
        let error = || ParseError(format!("`{text}` is not a coverage; write {FORMS}"));
        percent.map(Self::Percent).ok_or_else(error)
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Auto => f.write_str("auto"),
            Self::Percent(percent) => write!(f, "{percent}%"),
        }
    }
}

written_as_text!(Coverage, schemars::json_schema!({ "type": "string", "description": FORMS }));
