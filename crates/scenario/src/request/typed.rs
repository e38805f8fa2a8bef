//! Settings that a program gives as values. A string stays that string, and null unsets its key.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use fabric_model::schemes::AnyScheme;
use serde::Deserialize;
use serde_json::Value as Json;

use crate::aliases::canonical_key;
use crate::document::{TomlNode, UNSET, Value};
use crate::error::Error;
use crate::request::Request;
use crate::requirements::{LIFTED, Metric};
use crate::source::Location;

/// Every key, and whether it takes [`UNSET`].
static KEYS: LazyLock<BTreeMap<String, bool>> = LazyLock::new(crate::schema::optional_keys);

/// A key that has no word for being unset, and so is taken out of what was given before.
#[derive(Debug, Clone)]
pub struct Omission {
    path: Vec<String>,
    /// The assignments that came before it.
    pub(crate) earlier_sets: Vec<String>,
}

impl Request {
    /// Takes the scenario from a `table` with the keys of a scenario file.
    pub fn start_from(&mut self, table: &Json) -> Result<(), Error> {
        let mut omitted = Vec::new();
        let Some(toml::Value::Table(table)) = to_toml(table, &[], &mut omitted)? else {
            return Err(Error::new("this is no scenario", "give a table of its keys"));
        };
        self.text = Some(table.to_string());
        self.omit(omitted);
        Ok(())
    }

    /// Sets a dotted `key` to a `value`, which means what it does in [`Self::start_from`].
    pub fn set_value(&mut self, key: &str, value: &Json) -> Result<(), Error> {
        let mut omitted = Vec::new();
        let value = to_toml(value, &path_of(key)?, &mut omitted)?;
        self.omit(omitted);
        self.sets.extend(value.map(|value| format!("{key}={}", Self::exact_text(&value))));
        Ok(())
    }

    /// Replaces each of the `sets` by its `parts`. A key that was unset after it stays unset.
    pub fn divide_sets(&mut self, parts: impl Fn(&String) -> Vec<String>) {
        let earlier = self.omissions.iter_mut().map(|it| &mut it.earlier_sets);
        for sets in earlier.chain([&mut self.sets]) {
            *sets = sets.iter().flat_map(&parts).collect();
        }
    }

    fn omit(&mut self, paths: Vec<Vec<String>>) {
        let omission = |path| Omission { path, earlier_sets: self.sets.clone() };
        self.omissions.extend(paths.into_iter().map(omission));
    }

    /// Returns the text that names this `value` of a `key` in a sweep or a search, and that is read back as it.
    pub fn point_text(key: &str, value: &Json) -> Result<String, Error> {
        let mut omitted = Vec::new();
        match to_toml(value, &path_of(key)?, &mut omitted)? {
            Some(value) if omitted.is_empty() => Ok(Self::exact_text(&value)),
            _ => Err(Error::new(
                format!(
                    "`{}` is not optional, so no point can leave it unset",
                    omitted[0].join(".")
                ),
                "list the value that it is to have",
            )),
        }
    }

    /// Returns the value that `--set` reads from `text`, unless it refuses that.
    pub fn value_of_text(text: &str) -> Option<Json> {
        let node = TomlNode::parse_value(text.trim(), &Location::flag("--set", text)).ok()?;
        Json::deserialize(&node).ok()
    }

    /// Returns what `--set` reads as exactly this `value`. A string has quotes only if it needs them.
    fn exact_text(value: &toml::Value) -> String {
        let is_bare = |text: &&str| {
            let is_plain = |c: char| !c.is_control() && !"\"'[{".contains(c);
            !text.is_empty()
                && text.trim() == *text
                && text.chars().all(is_plain)
                && Self::value_of_text(text).is_some_and(|read| read == *text)
        };
        value.as_str().filter(is_bare).map_or_else(|| value.to_string(), str::to_owned)
    }
}

fn path_of(key: &str) -> Result<Vec<&str>, Error> {
    if key.contains('=') {
        return Err(Error::new(format!("`{key}` is not a key"), "give the value apart"));
    }
    Ok(key.split('.').map(str::trim).collect())
}

/// Converts the `value` at `path`. A null becomes the word that unsets its key, or else that key is `omitted`.
fn to_toml(
    value: &Json,
    path: &[&str],
    omitted: &mut Vec<Vec<String>>,
) -> Result<Option<toml::Value>, Error> {
    Ok(Some(match value {
        Json::Null => {
            let word = word_that_unsets(path);
            omitted.extend(word.is_none().then(|| path.iter().map(|&it| it.to_owned()).collect()));
            return Ok(word.map(Into::into));
        }
        Json::Object(entries) => {
            let mut table = toml::Table::new();
            for (key, value) in entries {
                let value = to_toml(value, &[path, &[key]].concat(), omitted)?;
                table.extend(value.map(|value| (key.clone(), value)));
            }
            table.into()
        }
        // A list replaces all of an earlier one, so nothing need be taken out of that.
        Json::Array(items) => {
            let item = |it| Ok(to_toml(it, path, &mut Vec::new())?.unwrap_or_else(|| UNSET.into()));
            toml::Value::Array(items.iter().map(item).collect::<Result<_, Error>>()?)
        }
        plain => toml::Value::try_from(plain).map_err(|_| {
            Error::new(format!("{plain} is too large for `{}`", path.join(".")), "use less")
        })?,
    }))
}

fn word_that_unsets(path: &[&str]) -> Option<&'static str> {
    if let ["requirements", .., name] = path {
        return Metric::named(name).map(|_| LIFTED);
    }
    let is_optional = |path: &[&str]| KEYS.get(&listed_name(path)) == Some(&true);
    let is_optional = match *path {
        ["scheme", label, name] if AnyScheme::named(label).is_none() => {
            AnyScheme::all().iter().any(|base| is_optional(&["scheme", base.name(), name]))
        }
        _ => is_optional(path),
    };
    is_optional.then_some(UNSET)
}

/// Returns the name in [`KEYS`] of the key at `path`. That lacks a scheme's `set`, an item's number and a speed.
fn listed_name(path: &[&str]) -> String {
    let path = if let ["scheme", _, "set", inner @ ..] = path { inner } else { path };
    let is_speed = |position: usize| path[..position].ends_with(&["by_rate"]);
    let names = path.iter().enumerate();
    let names = names.filter(|&(position, it)| it.parse::<usize>().is_err() && !is_speed(position));
    canonical_key(&Vec::from_iter(names.map(|(_, &name)| name)).join("."))
}

impl Omission {
    /// Takes the key out of these `layers`, and returns whether any had it.
    pub(crate) fn apply<'a>(
        &self,
        mut layers: impl Iterator<Item = &'a mut TomlNode>,
    ) -> Result<bool, Error> {
        let path = Vec::from_iter(self.path.iter().map(String::as_str));
        layers.try_fold(false, |was_found, layer| Ok(remove(layer, &path, 0)? || was_found))
    }

    /// Refuses a key that the scenario cannot have. `base_of` gives the scheme that a label stands for.
    pub(crate) fn check(
        &self,
        base_of: impl Fn(&str) -> Result<AnyScheme, Error>,
    ) -> Result<(), Error> {
        let path = Vec::from_iter(self.path.iter().map(String::as_str));
        let is_listed = |path: &[&str]| KEYS.contains_key(&listed_name(path));
        let is_known = match &path[..] {
            ["scheme", label, inner @ ..] => match (base_of(label)?, inner) {
                (_, [] | ["base" | "set"]) => true,
                (_, ["set", ..]) => is_listed(&path),
                (AnyScheme::Plugin(plugin), _) => plugin.allowed(&inner.join(".")).is_some(),
                (base, _) => is_listed(&[&["scheme", base.name()], inner].concat()),
            },
            _ => is_listed(&path),
        };
        let keys = Vec::from_iter(KEYS.keys().map(String::as_str));
        if is_known { Ok(()) } else { Err(Error::unknown("key", &path.join("."), &keys)) }
    }
}

/// Removes the key at `path` from the `node` that its first `depth` names lead to. Returns whether it was there.
fn remove(node: &mut TomlNode, path: &[&str], depth: usize) -> Result<bool, Error> {
    let (name, is_last) = (path[depth], depth + 1 == path.len());
    match &mut node.value {
        Value::Table(entries) if is_last => {
            let canonical = |name| canonical_key(&[&path[..depth], &[name]].concat().join("."));
            let found = entries.keys().find(|it| canonical(it) == canonical(name)).cloned();
            Ok(found.is_some_and(|key| entries.remove(&key).is_some()))
        }
        Value::Table(entries) => {
            entries.get_mut(name).map_or(Ok(false), |inner| remove(inner, path, depth + 1))
        }
        Value::Array(items) => match (name.parse::<usize>(), items.len()) {
            (Ok(index), count) if index < count && !is_last => {
                remove(&mut items[index], path, depth + 1)
            }
            (Err(_), 1) => remove(&mut items[0], path, depth),
            (_, count) => Err(Error::new(
                format!("`{}` is no key of an item in a list of {count}", path.join(".")),
                "number the item, from 0, as in `reads.0.count`, or give the whole list",
            )),
        },
        _ => Ok(false),
    }
}
