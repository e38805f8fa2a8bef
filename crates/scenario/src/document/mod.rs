//! TOML as a tree that can be merged, in which every value remembers where it was written.

pub(crate) mod nesting;
mod read;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::sync::Arc;

use fabric_model::invalid::Invalid;
use serde::Deserialize;
use toml::de::{DeTable, DeValue};

use crate::error::Error;
use crate::source::{Location, Source};

/// The value that leaves an optional key unset, since TOML has no null.
pub(crate) const UNSET: &str = "none";

/// A value, and the location of its key.
#[derive(Debug, Clone)]
pub(crate) struct TomlNode {
    pub location: Location,
    pub value: Value,
}

#[derive(Debug, Clone)]
pub(crate) enum Value {
    Table(BTreeMap<String, TomlNode>),
    Array(Vec<TomlNode>),
    String(String),
    Integer(i128),
    /// Always finite.
    Float(f64),
    Boolean(bool),
}

impl TomlNode {
    /// An empty table.
    pub fn table(location: &Location) -> Self {
        Self::new(location, Value::Table(BTreeMap::new()))
    }

    pub fn text(location: &Location, text: &str) -> Self {
        Self::new(location, Value::String(text.to_owned()))
    }

    pub fn new(location: &Location, value: Value) -> Self {
        Self { location: location.clone(), value }
    }

    /// A table that holds only this node, under `key`.
    pub fn under(self, key: &str) -> Self {
        Self {
            location: self.location.clone(),
            value: Value::Table([(key.to_owned(), self)].into()),
        }
    }

    /// Parses a whole file.
    pub fn parse(source: &Arc<Source>) -> Result<Self, Error> {
        // Parsed TOML takes up to a hundred times the memory of its text. A resolved scenario spells out every
        // default, so it can be many times as long as its input. It has the limit of any file of a run folder.
        const MAX_BYTES: usize = 16 << 20;
        if source.text().len() > MAX_BYTES && !crate::earlier_versions::looks_stored(source.text())
        {
            let remedy = "move messages to a flow file, and faults to a `fault_file`";
            return Err(
                Error::new("this is over 16 MiB of TOML", remedy).at(&source.location(0..0))
            );
        }
        if let Some(span) = nesting::too_deep_at(source.text()) {
            let remedy = "check that brackets are closed, and see docs/settings.md for the keys";
            return Err(Error::new(nesting::TOO_DEEP, remedy).at(&source.location(span)));
        }
        let table = DeTable::parse(source.text()).map_err(|error| {
            let remedy = "mend the TOML; text and quantities need quotes, as in rate = \"100Gbps\"";
            Error::new(error.message(), remedy).at(&source.location(error.span().unwrap_or(0..0)))
        })?;
        Self::convert(&DeValue::Table(table.into_inner()), 0..0, &|span| source.location(span))
    }

    /// Parses the value of a flag: TOML, or else a string without its quotes.
    pub fn parse_value(text: &str, location: &Location) -> Result<Self, Error> {
        match nesting::too_deep_at(text).is_none().then(|| DeValue::parse(text)) {
            Some(Ok(value)) => Self::convert(value.get_ref(), 0..0, &|_| location.clone()),
            _ => Ok(Self::text(location, text)),
        }
    }

    fn convert(
        value: &DeValue,
        span: Range<usize>,
        location_of: &dyn Fn(Range<usize>) -> Location,
    ) -> Result<Self, Error> {
        let location = location_of(span);
        let refuse = |problem: &str, remedy: &str| Error::new(problem, remedy).at(&location);
        let bad_number =
            || refuse("this number is too large or is not a number", "write a finite number");
        let value = match value {
            DeValue::Table(table) => {
                let entries = table.iter().map(|(key, value)| {
                    let node = Self::convert(value.get_ref(), key.span(), location_of)?;
                    Ok((key.get_ref().to_string(), node))
                });
                Value::Table(entries.collect::<Result<_, Error>>()?)
            }
            DeValue::Array(items) => {
                let items =
                    items.iter().map(|it| Self::convert(it.get_ref(), it.span(), location_of));
                Value::Array(items.collect::<Result<_, _>>()?)
            }
            DeValue::String(text) => Value::String(text.to_string()),
            DeValue::Integer(digits) => {
                let number = i128::from_str_radix(digits.as_str(), digits.radix());
                Value::Integer(number.map_err(|_| bad_number())?)
            }
            // Only a key that takes this word can be infinite, as a plug-in's parameter can.
            DeValue::Float(digits) if digits.as_str().ends_with("inf") => {
                Value::String(digits.as_str().trim_start_matches('+').to_owned())
            }
            DeValue::Float(digits) => {
                let number = digits.as_str().parse().ok().filter(|real: &f64| real.is_finite());
                Value::Float(number.ok_or_else(bad_number)?)
            }
            DeValue::Boolean(truth) => Value::Boolean(*truth),
            DeValue::Datetime(_) => {
                return Err(refuse("no key takes a date", "write a duration, such as \"20ms\""));
            }
        };
        Ok(Self { location, value })
    }

    /// Lays `upper` over this node. Tables merge key by key; anything else is replaced.
    ///
    /// A table laid over a list changes the items that its keys number, or else the only item.
    pub fn merge(&mut self, upper: &Self) -> Result<(), Error> {
        match (&mut self.value, &upper.value) {
            (Value::Table(lower), Value::Table(upper)) => {
                for (key, node) in upper {
                    match lower.entry(key.clone()) {
                        Entry::Occupied(entry) => entry.into_mut().merge(node)?,
                        Entry::Vacant(entry) => drop(entry.insert(node.clone())),
                    }
                }
            }
            (Value::Array(items), Value::Table(upper)) => {
                for (key, node) in upper {
                    match key.parse::<usize>() {
                        Ok(index) if index < items.len() => items[index].merge(node)?,
                        Err(_) if items.len() == 1 => items[0].merge(&node.clone().under(key))?,
                        _ => {
                            let count = items.len();
                            let problem = format!("`{key}` picks no item from a list of {count}");
                            let remedy = "number the item, from 0, as in `reads.0.count`";
                            return Err(Error::new(problem, remedy).at(&node.location));
                        }
                    }
                }
            }
            _ => *self = upper.clone(),
        }
        Ok(())
    }

    /// The keys and values of a table.
    pub fn entries(&self) -> Result<&BTreeMap<String, TomlNode>, Error> {
        match &self.value {
            Value::Table(entries) => Ok(entries),
            _ => Err(Error::new("this must be a table", "write [name], with its keys below it")
                .at(&self.location)),
        }
    }

    /// What is at a dotted `path` of keys, if it is set.
    pub fn get(&self, path: &str) -> Option<&Self> {
        path.split('.').try_fold(self, |node, key| match &node.value {
            Value::Table(entries) => entries.get(key),
            _ => None,
        })
    }

    /// What is at a dotted `path` of keys, for changing it.
    pub fn get_mut(&mut self, path: &str) -> Option<&mut Self> {
        path.split('.').try_fold(self, |node, key| match &mut node.value {
            Value::Table(entries) => entries.get_mut(key),
            _ => None,
        })
    }

    /// The items of the list at `key`, if there is one.
    pub fn items(&self, key: &str) -> &[Self] {
        match self.get(key).map(|node| &node.value) {
            Some(Value::Array(items)) => items,
            _ => &[],
        }
    }

    /// This table with only the keys that are `wanted`.
    pub fn only(&self, wanted: impl Fn(&str) -> bool) -> Self {
        let mut node = self.clone();
        if let Value::Table(entries) = &mut node.value {
            entries.retain(|key, _| wanted(key));
        }
        node
    }

    /// Refuses a table with a key that is not `known`.
    pub fn allow_only(&self, known: &[String]) -> Result<(), Error> {
        match self.entries()?.iter().find(|(key, _)| !known.contains(key)) {
            Some((key, node)) => Err(Error::unknown("key", key, known).at(&node.location)),
            None => Ok(()),
        }
    }

    /// Reads the value at `key`, if it is set.
    pub fn read<'a, T: Deserialize<'a>>(&'a self, key: &str) -> Result<Option<T>, Error> {
        self.get(key).map(T::deserialize).transpose()
    }

    /// The location of `key`, or of this table if the key has its default.
    pub fn location_of(&self, key: &str) -> &Location {
        &self.get(key).unwrap_or(self).location
    }

    /// Points at the first of the keys of `invalid` that is set, or else at this table. A key set by
    /// a flag comes first, since the file probably worked without it.
    pub fn locate_error(&self, invalid: Invalid) -> Error {
        let set = invalid.keys.iter().filter_map(|key| self.get(key));
        let cause = set.min_by_key(|node| !node.location.is_flag()).unwrap_or(self);
        Error::from(invalid).at(&cause.location)
    }
}
