//! The JSON Schema of a scenario file, made from the structs that the file is read into.

mod aliases;
mod reference;

use fabric_model::schemes::AnyScheme;
use fabric_model::settings::Settings;
use schemars::Schema;
use schemars::transform::{RecursiveTransform, Transform};
use serde_json::{Map, Value as Json, json};

pub use reference::{all_keys, settings_reference};
pub(crate) use reference::{optional_keys, types_of_keys};

use crate::document::UNSET;
use crate::file::FullScenario;
use crate::keys::keys_of;

/// The JSON Schema of a scenario file.
pub fn schema() -> Schema {
    let mut schema = schema_without_aliases();
    RecursiveTransform(aliases::accept_aliases).transform(&mut schema);
    schema
}

/// The schema with each key under its current name only, which is how the reference lists them.
fn schema_without_aliases() -> Schema {
    let mut schema = schemars::schema_for!(FullScenario);
    schema.insert("description".into(), "A fabric-bench scenario.".into());
    let mut root = schema.to_value();
    describe_schemes(&mut root);
    let mut schema = Schema::try_from(root).expect("it is still an object");
    RecursiveTransform(adapt_to_toml).transform(&mut schema);
    schema
}

/// Gives `[scheme.<name>]` that scheme's parameters, and `[scheme.<label>]` those of its `base`.
fn describe_schemes(root: &mut Json) {
    let refer = |key: String| (key.clone(), json!({ "$ref": format!("#/properties/{key}") }));
    root["$defs"]["Set"] = json!({
        "description": "Settings for this variant alone.",
        "type": "object",
        "properties": Map::from_iter(keys_of::<Settings>().into_iter().map(refer)),
        "additionalProperties": false,
    });
    let (mut tables, mut bases) = (Map::new(), Vec::new());
    for scheme in AnyScheme::all() {
        let (name, mut own) = (scheme.name(), scheme.schema().to_value());
        for (kind, definition) in own["$defs"].as_object().into_iter().flatten() {
            root["$defs"][kind] = definition.clone();
        }
        // A scheme may borrow all of another's parameters.
        if let Some(other) = own["$ref"].as_str().and_then(|path| own.pointer(&path[1..])) {
            own = other.clone();
        }
        own["properties"]["base"] = json!({ "const": name });
        own["properties"]["set"] = json!({ "$ref": "#/$defs/Set" });
        let table = json!({
            "description": format!("{}.", scheme.summary()),
            "type": "object",
            "properties": own["properties"],
            "additionalProperties": false,
        });
        tables.insert(name.to_owned(), table);
        bases.push(json!({
            "if": { "properties": { "base": { "const": name } }, "required": ["base"] },
            "then": { "$ref": format!("#/properties/scheme/properties/{name}") },
        }));
    }
    let schemes = &mut root["properties"]["scheme"];
    schemes["additionalProperties"] = json!({
        "type": "object",
        "properties": { "base": { "enum": Vec::from_iter(tables.keys()) } },
        "required": ["base"],
        "allOf": bases,
    });
    schemes["properties"] = tables.into();
}

/// TOML has no null: an optional key is left out, or set to "none".
fn adapt_to_toml(schema: &mut Schema) {
    let Some(keywords) = schema.as_object_mut() else { return };
    // A table's default only repeats those of its keys.
    if keywords.get("default").is_some_and(|it| it.is_null() || it.is_object() || it == "") {
        keywords.remove("default");
    }
    // These are Rust's names for its numbers, which editors do not know.
    keywords.remove("format");
    match keywords.remove("type") {
        Some(kind) if kind == "null" => _ = keywords.insert("const".into(), UNSET.into()),
        Some(Json::Array(kinds)) if kinds.len() == 2 && kinds[1] == "null" => {
            keywords.insert("anyOf".into(), json!([{ "type": kinds[0] }, { "const": UNSET }]));
        }
        kind => keywords.extend(kind.map(|kind| ("type".into(), kind))),
    }
}
