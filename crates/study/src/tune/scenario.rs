//! Several schemes' resolved scenarios as one short file.

use std::collections::{BTreeMap, BTreeSet};

use fabric_model::schemes::AnyScheme;
use fabric_model::settings::Settings;
use serde_json::Value as Json;
use toml::{Table, Value};

const UNSET: &str = "none";
const PLAIN: &str = "a resolved scenario is plain TOML";

/// The values in a tree of tables, by their paths.
type Leaves = BTreeMap<Vec<String>, Value>;

/// A scenario in which each label builds the run that its own resolved scenario does. It leaves out
/// defaults, and gives a scheme a `set` table only for the settings on which they disagree.
pub(super) fn combine(resolved: &[(&str, String)]) -> String {
    let variants: Vec<_> = resolved.iter().map(|(_, toml)| read(toml)).collect();
    let defaults = serde_json::to_value(Settings::default()).expect(PLAIN);
    let paths: BTreeSet<_> = variants.iter().flat_map(Leaves::keys).collect();

    let mut whole = Table::new();
    for ((label, _), variant) in resolved.iter().zip(&variants) {
        let table = ["scheme".to_owned(), label.to_string()];
        let base = variant[&[&table[..], &["base".into()]].concat()].as_str().expect(PLAIN);
        let scheme = AnyScheme::named(base).expect(PLAIN);
        let parameters = scheme.write_parameters(serde_json::value::Serializer).expect(PLAIN);
        // A label starts from its base's table, so then neither may leave anything to the defaults.
        let inherits = base != *label && resolved.iter().any(|(other, _)| *other == base);
        for (path, value) in paths.iter().filter_map(|&path| Some((path, variant.get(path)?))) {
            let is_shared = variants.iter().all(|other| other.get(path) == Some(value));
            let (path, is_default) = match path.strip_prefix(&table) {
                Some([key]) if key == "base" => (path.clone(), base == *label),
                Some(key) => (path.clone(), !inherits && is_at(&parameters, key, value)),
                None if is_shared || *path == ["schemes"] => {
                    (path.clone(), is_at(&defaults, path, value))
                }
                None => {
                    let own = [&table[..], &["set".into()], path].concat();
                    (own, !inherits && is_at(&defaults, path, value))
                }
            };
            if !is_default {
                insert(&mut whole, &path, value.clone());
            }
        }
    }
    whole.insert("schemes".into(), Vec::from_iter(resolved.iter().map(|(label, _)| *label)).into());
    whole.to_string()
}

fn read(toml: &str) -> Leaves {
    let mut variant = leaves(toml.parse().expect(PLAIN));
    // What these two stand for is spelt out, and would be laid over the defaults left out here.
    variant.retain(|path, _| *path != ["profile"] && *path != ["switch", "preset"]);
    // Outside the settings and parameters, a key that is left out is unset.
    variant.retain(|path, value| path[0] != "topology" || value.as_str() != Some(UNSET));
    for load in variant
        .values_mut()
        .filter_map(Value::as_array_mut)
        .flatten()
        .filter_map(Value::as_table_mut)
    {
        load.retain(|_, value| value.as_str() != Some(UNSET));
    }
    variant
}

fn leaves(table: Table) -> Leaves {
    let below = |(key, value): (String, Value)| match value {
        Value::Table(inner) => leaves(inner)
            .into_iter()
            .map(|(path, leaf)| ([vec![key.clone()], path].concat(), leaf))
            .collect(),
        leaf => vec![(vec![key], leaf)],
    };
    table.into_iter().flat_map(below).collect()
}

fn is_at(tree: &Json, path: &[String], value: &Value) -> bool {
    match path.iter().try_fold(tree, |tree, key| tree.get(key)) {
        Some(Json::Null) => value.as_str() == Some(UNSET),
        found => found == serde_json::to_value(value).ok().as_ref(),
    }
}

fn insert(table: &mut Table, path: &[String], value: Value) {
    let (last, above) = path.split_last().expect("a leaf has a key");
    let parent = above.iter().fold(table, |table, key| {
        table.entry(key).or_insert_with(|| Table::new().into()).as_table_mut().expect(PLAIN)
    });
    parent.insert(last.clone(), value);
}
