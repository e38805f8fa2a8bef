//! TOML as a tree that can be merged, in which every value remembers where it was written.

mod read;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::sync::Arc;

use fabric_model::invalid::Invalid;
use serde::Deserialize;
use toml::de::{DeTable, DeValue};

use crate::error::Error;
use crate::source::{Place, Source};

/// The value that leaves an optional key unset, since TOML has no null.
pub(crate) const UNSET: &str = "none";

/// A value, and the place of its key.
#[derive(Debug, Clone)]
pub(crate) struct Node {
    pub place: Place,
    pub value: Value,
}

#[derive(Debug, Clone)]
pub(crate) enum Value {
    Table(BTreeMap<String, Node>),
    List(Vec<Node>),
    Text(String),
    Whole(i128),
    /// Always finite.
    Real(f64),
    Truth(bool),
}

impl Node {
    /// An empty table.
    pub fn table(place: &Place) -> Self {
        Self::new(place, Value::Table(BTreeMap::new()))
    }

    pub fn text(place: &Place, text: &str) -> Self {
        Self::new(place, Value::Text(text.to_owned()))
    }

    pub fn new(place: &Place, value: Value) -> Self {
        Self { place: place.clone(), value }
    }

    /// A table that holds only this node, under `key`.
    pub fn under(self, key: &str) -> Self {
        Self { place: self.place.clone(), value: Value::Table([(key.to_owned(), self)].into()) }
    }

    /// Parses a whole file.
    pub fn parse(source: &Arc<Source>) -> Result<Self, Error> {
        // Parsed TOML takes up to a hundred times the memory of its text.
        const MAX_BYTES: usize = 16 << 20;
        if source.text().len() > MAX_BYTES {
            let remedy = "move messages to a flow file, and faults to a `fault_file`";
            return Err(Error::new("this is over 16 MiB of TOML", remedy).at(&source.place(0..0)));
        }
        let table = DeTable::parse(source.text()).map_err(|error| {
            let remedy = "mend the TOML; text and quantities need quotes, as in rate = \"100Gbps\"";
            Error::new(error.message(), remedy).at(&source.place(error.span().unwrap_or(0..0)))
        })?;
        Self::convert(&DeValue::Table(table.into_inner()), 0..0, &|span| source.place(span))
    }

    /// Parses the value of a flag: TOML, or else a string without its quotes.
    pub fn parse_value(text: &str, place: &Place) -> Result<Self, Error> {
        match DeValue::parse(text) {
            Ok(value) => Self::convert(value.get_ref(), 0..0, &|_| place.clone()),
            Err(_) => Ok(Self::text(place, text)),
        }
    }

    fn convert(
        value: &DeValue,
        span: Range<usize>,
        place_of: &dyn Fn(Range<usize>) -> Place,
    ) -> Result<Self, Error> {
        let place = place_of(span);
        let refuse = |problem: &str, remedy: &str| Error::new(problem, remedy).at(&place);
        let bad_number =
            || refuse("this number is too large or is not a number", "write a finite number");
        let value = match value {
            DeValue::Table(table) => {
                let entries = table.iter().map(|(key, value)| {
                    let node = Self::convert(value.get_ref(), key.span(), place_of)?;
                    Ok((key.get_ref().to_string(), node))
                });
                Value::Table(entries.collect::<Result<_, Error>>()?)
            }
            DeValue::Array(items) => {
                let items = items.iter().map(|it| Self::convert(it.get_ref(), it.span(), place_of));
                Value::List(items.collect::<Result<_, _>>()?)
            }
            DeValue::String(text) => Value::Text(text.to_string()),
            DeValue::Integer(digits) => {
                let number = i128::from_str_radix(digits.as_str(), digits.radix());
                Value::Whole(number.map_err(|_| bad_number())?)
            }
            DeValue::Float(digits) => {
                let number = digits.as_str().parse().ok().filter(|real: &f64| real.is_finite());
                Value::Real(number.ok_or_else(bad_number)?)
            }
            DeValue::Boolean(truth) => Value::Truth(*truth),
            DeValue::Datetime(_) => {
                return Err(refuse("no key takes a date", "write a duration, such as \"20ms\""));
            }
        };
        Ok(Self { place, value })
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
            (Value::List(items), Value::Table(upper)) => {
                for (key, node) in upper {
                    match key.parse::<usize>() {
                        Ok(index) if index < items.len() => items[index].merge(node)?,
                        Err(_) if items.len() == 1 => items[0].merge(&node.clone().under(key))?,
                        _ => {
                            let count = items.len();
                            let problem = format!("`{key}` picks no item from a list of {count}");
                            let remedy = "number the item, from 0, as in `reads.0.count`";
                            return Err(Error::new(problem, remedy).at(&node.place));
                        }
                    }
                }
            }
            _ => *self = upper.clone(),
        }
        Ok(())
    }

    /// The keys and values of a table.
    pub fn entries(&self) -> Result<&BTreeMap<String, Node>, Error> {
        match &self.value {
            Value::Table(entries) => Ok(entries),
            _ => Err(Error::new("this must be a table", "write [name], with its keys below it")
                .at(&self.place)),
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
            Some(Value::List(items)) => items,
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
            Some((key, node)) => Err(Error::unknown("key", key, known).at(&node.place)),
            None => Ok(()),
        }
    }

    /// Reads the value at `key`, if it is set.
    pub fn read<'a, T: Deserialize<'a>>(&'a self, key: &str) -> Result<Option<T>, Error> {
        self.get(key).map(T::deserialize).transpose()
    }

    /// The place of `key`, or of this table if the key has its default.
    pub fn place_of(&self, key: &str) -> &Place {
        &self.get(key).unwrap_or(self).place
    }

    /// Points at the first of the keys of `invalid` that is set, or else at this table. A key set by
    /// a flag comes first, since the file probably worked without it.
    pub fn blame(&self, invalid: Invalid) -> Error {
        let set = invalid.keys.iter().filter_map(|key| self.get(key));
        let culprit = set.min_by_key(|node| !node.place.is_flag()).unwrap_or(self);
        Error::from(invalid).at(&culprit.place)
    }
}
