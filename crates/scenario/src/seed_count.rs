//! On how many seeds a comparison runs each scheme.

use std::fmt;
use std::str::FromStr;

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer};
use serde_json::Value as Json;

/// On how many seeds a comparison runs each scheme.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SeedCount {
    /// Exactly so many.
    Fixed(u64),
    /// As many as it takes to settle the verdict, up to a limit.
    Auto,
}

impl SeedCount {
    /// More runs than this allows would hardly fit in memory, and are most likely a slip.
    pub const MAX: u64 = 100_000;
}

impl Default for SeedCount {
    fn default() -> Self {
        Self::Fixed(1)
    }
}

impl FromStr for SeedCount {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.parse() {
            _ if text == "auto" => Ok(Self::Auto),
            Ok(count @ 1..=Self::MAX) => Ok(Self::Fixed(count)),
            _ => Err(format!("give a number of seeds from 1 to {}, or auto", Self::MAX)),
        }
    }
}

impl fmt::Display for SeedCount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Fixed(count) => count.fmt(f),
            Self::Auto => f.write_str("auto"),
        }
    }
}

impl<'de> Deserialize<'de> for SeedCount {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let text = match Json::deserialize(from)? {
            Json::String(text) => text,
            other => other.to_string(),
        };
        text.parse().map_err(serde::de::Error::custom)
    }
}

impl JsonSchema for SeedCount {
    fn inline_schema() -> bool {
        true
    }

    fn schema_name() -> std::borrow::Cow<'static, str> {
        "SeedCount".into()
    }

    fn json_schema(_: &mut schemars::SchemaGenerator) -> schemars::Schema {
        schemars::json_schema!({ "type": ["integer", "string"], "default": 1 })
    }
}
