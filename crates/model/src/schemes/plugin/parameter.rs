//! A law's named parameters. The law sees each as a double, and a scenario writes it with a unit.

use std::fmt;
use std::ops::RangeInclusive;

use serde::de::{DeserializeSeed, Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::units::{Bytes, Duration, Rate};

/// What `FB_PARAMETER` declares.
#[derive(Debug)]
pub(super) struct Parameter {
    pub name: String,
    pub kind: Kind,
    pub default: f64,
    pub allowed: RangeInclusive<f64>,
    /// The values that searches try, in the notation of `sweep --vary`. It may be empty.
    pub search: String,
    /// Where the law reads the value.
    pub address: usize,
}

/// The header's `fb_kind`.
#[derive(Debug, Clone, Copy)]
pub(super) enum Kind {
    Number,
    Flag,
    Rate,
    Time,
    Size,
}

impl Kind {
    pub const ALL: [Self; 5] = [Self::Number, Self::Flag, Self::Rate, Self::Time, Self::Size];

    /// Returns `value` as a scenario holds it. A quantity is rounded to a whole number of its unit.
    pub fn of(self, value: f64) -> Value {
        match self {
            Self::Number => Value::Number(value),
            Self::Flag => Value::Flag(value != 0.0),
            Self::Rate => Value::Rate(Rate::from_bps(value.round() as u64 as f64)),
            Self::Time => Value::Time(Duration::from_picos(value.round() as u64)),
            Self::Size => Value::Size(Bytes(value.round() as u64)),
        }
    }
}

/// A parameter's value, as a scenario holds it.
#[derive(Clone, Copy, Serialize, derive_more::Display)]
#[serde(untagged)]
pub(super) enum Value {
    Number(f64),
    Flag(bool),
    Rate(Rate),
    Time(Duration),
    Size(Bytes),
}

impl Value {
    /// Returns the value as the law sees it.
    pub fn as_double(self) -> f64 {
        match self {
            Self::Number(number) => number,
            Self::Flag(flag) => flag.into(),
            Self::Rate(rate) => rate.as_bps(),
            Self::Time(time) => time.as_picos() as f64,
            Self::Size(size) => size.as_f64(),
        }
    }
}

/// Writes the `values` of these `parameters` as a table.
pub(super) fn write<S: Serializer>(
    parameters: &[Parameter],
    values: &[f64],
    to: S,
) -> Result<S::Ok, S::Error> {
    to.collect_map(parameters.iter().zip(values).map(|(it, &value)| (&it.name, it.kind.of(value))))
}

/// Reads a table into a value for each of these parameters. Those left out take their defaults.
pub(super) struct TableReader<'a>(pub &'a [Parameter]);

impl<'de> Visitor<'de> for TableReader<'_> {
    type Value = Vec<f64>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a table of parameters")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut table: A) -> Result<Vec<f64>, A::Error> {
        let mut values = Vec::from_iter(self.0.iter().map(|it| it.default));
        while let Some(index) = table.next_key_seed(NameReader(self.0))? {
            let value = match self.0[index].kind {
                Kind::Number => Value::Number(table.next_value()?),
                Kind::Flag => Value::Flag(table.next_value()?),
                Kind::Rate => Value::Rate(table.next_value()?),
                Kind::Time => Value::Time(table.next_value()?),
                Kind::Size => Value::Size(table.next_value()?),
            };
            values[index] = value.as_double();
        }
        Ok(values)
    }
}

/// Reads a name, and gives its position among these parameters.
struct NameReader<'a>(&'a [Parameter]);

impl<'de> DeserializeSeed<'de> for NameReader<'_> {
    type Value = usize;

    fn deserialize<D: Deserializer<'de>>(self, from: D) -> Result<usize, D::Error> {
        let name = String::deserialize(from)?;
        self.0.iter().position(|it| it.name == name).ok_or_else(|| {
            let known = Vec::from_iter(self.0.iter().map(|it| it.name.as_str())).join(", ");
            let known = if known.is_empty() { "none" } else { &known };
            D::Error::custom(format!("the plug-in has no parameter `{name}`; it has {known}"))
        })
    }
}
