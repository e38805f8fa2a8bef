//! Says by one hash whether the runs of two resolved scenarios may be compared.

use std::collections::BTreeSet;

use blake3::{Hash, Hasher};
use fabric_model::settings::Settings;
use toml::{Table, Value};

use crate::aliases::canonical_table;
use crate::keys::keys_of;

/// The keys in which the runs of one comparison differ, although no variant may set them.
const PER_RUN: [&str; 3] = ["seed", "schemes", "requirements"];

/// The settings that say how a run is simulated, and not what.
const METHOD: [&str; 6] = ["engine", "coverage", "span", "max_exact_work", "fluid_steps", "until"];

/// The hashes of the parts of a resolved scenario. None has its seed or its requirements.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fingerprint {
    /// That of all that a variant may not set, with the files that this names. Runs are comparable only if
    /// they have the same.
    pub shared: Hash,
    /// That of the variant's scheme and settings. A scheme names its plug-in by a hash.
    pub variant: Hash,
    /// That of the variant's settings that say how it is simulated, such as its engine.
    pub method: Hash,
}

impl Fingerprint {
    /// Returns that of the resolved scenario with this `text`, unless the text is not understood.
    ///
    /// `read` returns the file of some name from beside the scenario, if there is one.
    pub fn of<Contents: AsRef<[u8]>, Error>(
        text: &str,
        read: impl Fn(&str) -> Result<Option<Contents>, Error>,
    ) -> Result<Option<Self>, Error> {
        // An earlier version may have written the same settings under their former names.
        let Ok(mut whole) = canonical_table(text) else { return Ok(None) };
        whole.retain(|key, _| !PER_RUN.contains(&key));
        remove_digest_keys(&mut whole);
        let settings = keys_of::<Settings>();
        let (variant, shared): (Table, Table) =
            whole.into_iter().partition(|(key, _)| key == "scheme" || settings.contains(key));
        let mut names = BTreeSet::new();
        for value in shared.values() {
            add_input_names(value, &mut names);
        }
        let mut hasher = hasher_of(&shared);
        for name in names {
            if let Some(contents) = read(name)? {
                hasher.update(name.as_bytes()).update(blake3::hash(contents.as_ref()).as_bytes());
            }
        }
        let mut method = variant.clone();
        method.retain(|key, _| METHOD.contains(&key));
        Ok(Some(Self {
            method: hasher_of(&method).finalize(),
            shared: hasher.finalize(),
            variant: hasher_of(&variant).finalize(),
        }))
    }
}

/// Removes the keys that change only the digest, and that the scenarios of earlier versions lack.
pub(crate) fn remove_digest_keys(scenario: &mut Table) {
    if let Some(Value::Table(records)) = scenario.get_mut("records") {
        records.remove("unsent_before_ports");
        records.remove("digest_in_order");
    }
}

pub(crate) fn hasher_of(table: &impl serde::Serialize) -> Hasher {
    let mut json = serde_json::to_value(table).expect("a table is plain data");
    json.sort_all_objects();
    let mut hasher = Hasher::new();
    hasher.update(json.to_string().as_bytes());
    hasher
}

/// A resolved scenario calls each of its files `input-<n>`, with an extension.
pub(crate) fn is_input_name(name: &str) -> bool {
    name.starts_with("input-")
        && name.chars().all(|it| it.is_ascii_alphanumeric() || "-.".contains(it))
}

fn add_input_names<'a>(value: &'a Value, names: &mut BTreeSet<&'a str>) {
    match value {
        Value::String(name) if is_input_name(name) => {
            names.insert(name);
        }
        Value::Array(items) => items.iter().for_each(|item| add_input_names(item, names)),
        Value::Table(table) => table.values().for_each(|item| add_input_names(item, names)),
        _ => {}
    }
}
