//! A law's named parameters. The law sees each as a double, and a scenario writes it with a unit.

use std::fmt;
use std::ops::RangeInclusive;

use serde::de::{DeserializeSeed, Error, MapAccess, Unexpected, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::units::Quantity;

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
    Of(Quantity),
}

impl Kind {
    pub const ALL: [Self; 5] = [
        Self::Number,
        Self::Flag,
        Self::Of(Quantity::Rate),
        Self::Of(Quantity::Time),
        Self::Of(Quantity::Size),
    ];

    /// Returns whether a scenario can hold this `value`. A quantity is a whole number of its unit.
    fn holds(self, value: f64) -> bool {
        match self {
            Self::Number => true,
            Self::Flag => value == 0.0 || value == 1.0,
            Self::Of(_) => value == value.round(),
        }
    }

    /// Returns `value` as a scenario holds it.
    pub fn of(self, value: f64) -> Value {
        match self {
            Self::Number if value.is_finite() => Value::Number(value),
            Self::Number => Value::Text(value.to_string()),
            Self::Flag => Value::Flag(value != 0.0),
            Self::Of(quantity) => Value::Text(quantity.text(value.round())),
        }
    }
}

/// A parameter's value, as a scenario holds it.
#[derive(Serialize, derive_more::Display)]
#[serde(untagged)]
pub(super) enum Value {
    Number(f64),
    Flag(bool),
    Text(String),
}

/// Reads a value of this kind as the law sees it.
impl<'de> DeserializeSeed<'de> for Kind {
    type Value = f64;

    fn deserialize<D: Deserializer<'de>>(self, from: D) -> Result<f64, D::Error> {
        match self {
            Self::Flag => bool::deserialize(from).map(f64::from),
            Self::Number | Self::Of(_) => from.deserialize_any(self),
        }
    }
}

impl Visitor<'_> for Kind {
    type Value = f64;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if let Self::Of(_) = self { "a number and a unit, in quotes" } else { "f64" })
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<f64, E> {
        match (self, text) {
            (Self::Of(quantity), _) => quantity.parse(text).map_err(E::custom),
            (_, "inf") => Ok(f64::INFINITY),
            (_, "-inf") => Ok(f64::NEG_INFINITY),
            _ => Err(E::invalid_type(Unexpected::Str(text), &self)),
        }
    }

    fn visit_f64<E: Error>(self, number: f64) -> Result<f64, E> {
        if let Self::Of(_) = self { self.visit_str(&number.to_string()) } else { Ok(number) }
    }

    fn visit_i64<E: Error>(self, number: i64) -> Result<f64, E> {
        self.visit_f64(number as f64)
    }

    fn visit_u64<E: Error>(self, number: u64) -> Result<f64, E> {
        self.visit_f64(number as f64)
    }
}

/// Writes the `values` of these `parameters` as a table. One that a scenario cannot hold can only be a
/// default, so it is left out, and is read back exactly.
pub(super) fn write<S: Serializer>(
    parameters: &[Parameter],
    values: &[f64],
    to: S,
) -> Result<S::Ok, S::Error> {
    let held = parameters.iter().zip(values).filter(|&(it, &value)| it.kind.holds(value));
    to.collect_map(held.map(|(it, &value)| (&it.name, it.kind.of(value))))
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
            values[index] = table.next_value_seed(self.0[index].kind)?;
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
