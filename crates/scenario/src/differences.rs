//! The keys in which two resolved scenarios differ.

use std::collections::HashMap;

use fabric_model::settings::Settings;
use serde::{Deserialize, Serialize};
use toml::{Table, Value};

use crate::aliases::canonical_table;
use crate::document::UNSET;
use crate::fingerprint::{hasher_of, is_input_name, remove_digest_keys};
use crate::keys::keys_of;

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
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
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

    /// A hash that two runs share only if they have the same settings and input files.
    pub fn hash(&self) -> String {
        format!("{:.32}", hasher_of(self).finalize().to_hex())
    }

    /// Whether the `other` run differs from this one only in what a variant may set, and in its requirements.
    pub fn shares_fabric_and_load(&self, other: &Self) -> bool {
        let own = keys_of::<Settings>();
        let is_shared = |key: &&String| *key != "requirements" && !own.contains(*key);
        let mut keys = self.others.keys().chain(other.others.keys()).filter(is_shared);
        keys.all(|key| self.others.get(key) == other.others.get(key))
    }

    /// The table of the run's scheme, which has its `base` and its parameters. A plug-in's base is the name of its module
    /// in the run's folder.
    pub fn scheme(&self) -> Option<&Table> {
        self.scheme.as_ref()?.1.as_table()
    }

    /// Lists where the settings `after` differ from these.
    pub fn differences(&self, after: &Self) -> Vec<Difference> {
        let mut found = Vec::new();
        if let Some(((earlier_label, before), (label, after))) =
            self.scheme.as_ref().zip(after.scheme.as_ref())
        {
            let [from, to] = [before, after].map(|it| it.get("base"));
            let is_plugin = |base: Option<&Value>| {
                base.and_then(Value::as_str).is_some_and(|it| it.starts_with("input-"))
            };
            if from != to {
                compare("scheme".to_owned(), from, to, &mut found);
            }
            // Two algorithms have no parameters in common, even where those have one name. But a module that
            // has been built again is still the same law.
            if from == to || earlier_label == label || is_plugin(from) && is_plugin(to) {
                let [mut before, mut after] =
                    [before, after].map(|it| it.as_table().cloned().unwrap_or_default());
                _ = (before.remove("base"), after.remove("base"));
                compare_tables(&format!("scheme.{label}."), &before, &after, &mut found);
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
            if before.iter().chain(after).all(Value::is_table) =>
        {
            compare_lists(&key, before, after, found);
        }
        _ => found.push(Difference { key, from: written(before), to: written(after) }),
    }
}

/// Compares two lists of tables that differ, such as cables, faults or loads. An entry that both have is no difference,
/// wherever it stands.
fn compare_lists(key: &str, before: &[Value], after: &[Value], found: &mut Vec<Difference>) {
    let (gone, new) = (lacking(before, after), lacking(after, before));
    let mut of_entry = |index: usize, before: Option<&Value>, after: Option<&Value>| {
        compare(format!("{key}.{index}"), before, after, found);
    };
    if gone.len() != new.len() {
        gone.into_iter().for_each(|index| of_entry(index, Some(&before[index]), None));
        new.into_iter().for_each(|index| of_entry(index, None, Some(&after[index])));
    } else if !gone.is_empty() {
        for (from, to) in gone.into_iter().zip(new) {
            of_entry(to, Some(&before[from]), Some(&after[to]));
        }
    } else {
        let [from, to] = ["in one order", "in another order"].map(str::to_owned);
        found.push(Difference { key: key.to_owned(), from, to });
    }
}

/// The positions of the `entries` for which the `others` have no equal left.
fn lacking(entries: &[Value], others: &[Value]) -> Vec<usize> {
    let mut spare = HashMap::<_, usize>::new();
    others.iter().for_each(|it| *spare.entry(hasher_of(it).finalize()).or_default() += 1);
    let mut has_equal = |entry: &Value| {
        let count = spare.get_mut(&hasher_of(entry).finalize()).filter(|count| **count > 0);
        count.map(|count| *count -= 1).is_some()
    };
    (0..entries.len()).filter(|&index| !has_equal(&entries[index])).collect()
}
