//! The keys in which two resolved scenarios differ.

use serde::Serialize;
use toml::{Table, Value};

use crate::aliases::canonical_table;
use crate::document::UNSET;
use crate::fingerprint::{is_input_name, remove_digest_keys};

/// These keys say which run a scenario is that of, and not what was simulated.
const LABELS: [&str; 3] = ["name", "seed", "schemes"];

/// A key that has another value than before. Values are as `--set` takes them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Difference {
    /// The key, as `--set` takes it.
    pub key: String,
    /// Its value before.
    #[serde(rename = "before")]
    pub from: String,
    /// Its value after.
    #[serde(rename = "after")]
    pub to: String,
}

/// All that one run was given, other than its seed.
#[derive(Debug, Clone, PartialEq)]
pub struct RunSettings {
    others: Table,
    /// The label of its scheme, and that scheme's table.
    scheme: Option<(String, Value)>,
}

impl RunSettings {
    /// Returns those of the resolved scenario with this `text`, unless the text is not understood.
    ///
    /// Every run gives its files the same few names, so each name is followed by the start of the hash
    /// that `hash_of` gives for it.
    pub fn of(text: &str, hash_of: impl Fn(&str) -> Option<String>) -> Option<Self> {
        let mut others = canonical_table(text).ok()?;
        others.retain(|key, _| !LABELS.contains(&key));
        remove_digest_keys(&mut others);
        others.iter_mut().for_each(|(_, value)| add_hashes(value, &hash_of));
        let scheme =
            others.remove("scheme").and_then(|it| it.as_table()?.clone().into_iter().next());
        Some(Self { others, scheme })
    }

    /// Lists where the settings `after` differ from these.
    pub fn differences(&self, after: &Self) -> Vec<Difference> {
        let mut found = Vec::new();
        if let Some(((_, before), (label, after))) = self.scheme.as_ref().zip(after.scheme.as_ref())
        {
            // Two algorithms have no parameters in common, even where those have one name.
            match (before.get("base"), after.get("base")) {
                (from, to) if from != to => compare("scheme".to_owned(), from, to, &mut found),
                _ => compare(format!("scheme.{label}"), Some(before), Some(after), &mut found),
            }
        }
        compare_tables("", &self.others, &after.others, &mut found);
        found
    }
}

fn add_hashes(value: &mut Value, hash_of: &impl Fn(&str) -> Option<String>) {
    match value {
        Value::String(name) if is_input_name(name) => {
            if let Some(hash) = hash_of(name) {
                *name += &format!(" (hash {hash:.12})");
            }
        }
        Value::Array(items) => items.iter_mut().for_each(|item| add_hashes(item, hash_of)),
        Value::Table(table) => table.iter_mut().for_each(|(_, item)| add_hashes(item, hash_of)),
        _ => {}
    }
}

impl Difference {
    /// Lists where the table `after` differs from the one `before`.
    pub fn all(before: &Table, after: &Table) -> Vec<Self> {
        let mut found = Vec::new();
        compare_tables("", before, after, &mut found);
        found
    }
}

fn compare_tables(prefix: &str, before: &Table, after: &Table, found: &mut Vec<Difference>) {
    let added = after.keys().filter(|name| !before.contains_key(*name));
    for name in before.keys().chain(added) {
        compare(format!("{prefix}{name}"), before.get(name), after.get(name), found);
    }
}

fn compare(
    key: String,
    before: Option<&Value>,
    after: Option<&Value>,
    found: &mut Vec<Difference>,
) {
    // A key that is left out is unset, and so are all the keys of a table of switches that is left out.
    let [before, after] = [before, after].map(|it| it.filter(|it| it.as_str() != Some(UNSET)));
    if before == after {
        return;
    }
    let written = |value: Option<&Value>| match value {
        None => UNSET.to_owned(),
        Some(Value::String(text)) => text.clone(),
        Some(other) => other.to_string(),
    };
    match (before, after) {
        (Some(Value::Table(before)), Some(Value::Table(after))) => {
            compare_tables(&format!("{key}."), before, after, found);
        }
        (None, Some(Value::Table(after))) if key.starts_with("switch.") => {
            compare_tables(&format!("{key}."), &Table::new(), after, found);
        }
        (Some(Value::Table(before)), None) if key.starts_with("switch.") => {
            compare_tables(&format!("{key}."), before, &Table::new(), found);
        }
        (Some(Value::Array(before)), Some(Value::Array(after)))
            if before.len() == after.len() && before.iter().all(Value::is_table) =>
        {
            for (index, (before, after)) in before.iter().zip(after).enumerate() {
                compare(format!("{key}.{index}"), Some(before), Some(after), found);
            }
        }
        _ => found.push(Difference { key, from: written(before), to: written(after) }),
    }
}
