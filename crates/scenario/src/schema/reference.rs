//! `docs/settings.md`: the schema as a page for people.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::Value as Json;

use crate::document::UNSET;

const INTRODUCTION: &str = "\
# Settings

Every key of a [scenario](scenarios.md). `fabric-bench settings` prints this page from the code, so
edit the comments there. `--set KEY=VALUE` changes any key, and `\"none\"` unsets an optional one.
[NVIDIA's names for DCQCN](#nvidias-names-for-dcqcn) and [former names](#former-names) are at the end.
";

/// Every key of a scenario with its default and meaning, in Markdown.
pub fn settings_reference() -> String {
    let root = super::schema_without_aliases().to_value();
    let mut page = Page::of(&root);
    page.text += "\n## Values\n\n| Value | Written as |\n|---|---|\n";
    let values = page.values.iter().map(|(name, form)| format!("| {name} | {form} |\n"));
    page.text + &values.collect::<String>() + &super::aliases::reference_sections()
}

/// Every key and table of a scenario, in full, as in `switch.ecn.kmin`.
pub fn all_keys() -> BTreeSet<String> {
    Page::of(&super::schema_without_aliases().to_value()).keys.into_keys().collect()
}

/// Every key whose type has a name, with that name, as in `faults.a` and `NodeId`.
pub(crate) fn types_of_keys() -> BTreeMap<String, String> {
    Page::of(&super::schema_without_aliases().to_value()).types
}

/// Every key, and whether it takes "none" in each kind of table that has it.
pub(crate) fn optional_keys() -> BTreeMap<String, bool> {
    Page::of(&super::schema_without_aliases().to_value()).keys
}

struct Page<'a> {
    root: &'a Json,
    text: String,
    /// The kinds of value that keys have taken so far, and how each is written.
    values: BTreeMap<String, String>,
    keys: BTreeMap<String, bool>,
    types: BTreeMap<String, String>,
}

impl<'a> Page<'a> {
    fn of(root: &'a Json) -> Self {
        let text = INTRODUCTION.to_owned();
        let mut page = Self {
            root,
            text,
            values: BTreeMap::new(),
            keys: BTreeMap::new(),
            types: BTreeMap::new(),
        };
        page.table("At the top of the file", "", "", root);
        page
    }

    /// Lists the keys of a table, and then the tables inside it. `prefix` is its path, with a dot.
    fn table(&mut self, heading: &str, prefix: &str, about: &str, table: &'a Json) {
        let mut inner_tables = Vec::new();
        let mut rows = String::new();
        for (key, field) in table["properties"].as_object().into_iter().flatten() {
            // The heading gives a constant, and `scheme` explains each scheme's `set`.
            if field.get("const").is_some() || field["$ref"] == "#/$defs/Set" {
                continue;
            }
            let path = format!("{prefix}{key}");
            let tables = self.tables_in(&path, field);
            if let Some(name) = self.resolve(field).0 {
                self.types.insert(path.clone(), name.to_owned());
            }
            let takes_unset = self.takes_unset(field);
            *self.keys.entry(path).or_insert(true) &= takes_unset;
            if tables.is_empty() {
                rows += &self.row(key, field, list(&table["required"]).contains(&key[..].into()));
            }
            inner_tables.extend(tables.into_iter().map(|inner| (key, field, inner)));
        }
        self.text += &format!("\n## {heading}\n");
        if !about.is_empty() {
            self.text += &format!("\n{about}\n");
        }
        if !rows.is_empty() {
            self.text +=
                &format!("\n| Key | Value | Default | Meaning |\n|---|---|---|---|\n{rows}");
        }
        for (key, field, (heading, inner)) in inner_tables {
            // A field says best what its table is for, unless that is one of several kinds.
            let is_variant = self.resolve(field).1.get("oneOf").is_some();
            let about = description(if is_variant { inner } else { field });
            self.table(&heading, &format!("{prefix}{key}."), &about, inner);
        }
    }

    /// The tables that `field` can hold, with their headings. A plain value has none.
    fn tables_in(&self, path: &str, field: &'a Json) -> Vec<(String, &'a Json)> {
        let value = self.resolve(field).1;
        let items = self.resolve(&value["items"]).1;
        let is_table = |schema: &Json| schema.get("properties").is_some();
        if is_table(value) {
            return vec![(format!("`[{path}]`"), value)];
        } else if is_table(items) {
            return vec![(format!("`[[{path}]]`"), items)];
        }
        let each = self.resolve(&value["additionalProperties"]).1;
        if path.ends_with("by_rate") && is_table(each) {
            return vec![(format!("`[{path}.<rate>]`"), each)];
        }
        if path.ends_with("named") && is_table(each) {
            return vec![(format!("`[{path}.<name>]`"), each)];
        }
        let variants = list(&value["oneOf"]).iter().filter(|variant| is_table(variant));
        let kind = |variant: &'a Json| &variant["properties"]["kind"]["const"];
        // Kinds that take the same keys share one table.
        let keys =
            |variant: &'a Json| variant["properties"].as_object().map(|it| it.keys().collect());
        let variants = Vec::from_iter(variants);
        let alike = variants.chunk_by(|&a, &b| {
            let [a, b]: [Option<Vec<_>>; 2] = [keys(a), keys(b)];
            a == b
        });
        let heading = |kinds: &[&'a Json]| {
            let kinds = Vec::from_iter(kinds.iter().map(|&it| format!("`kind = {}`", kind(it))));
            format!("`[{path}]` with {}", kinds.join(" or "))
        };
        alike.map(|kinds| (heading(kinds), kinds[0])).collect()
    }

    fn row(&mut self, key: &str, field: &'a Json, is_required: bool) -> String {
        let default = match field.get("default") {
            Some(default) => format!("`{default}`"),
            None if is_required => "required".to_owned(),
            None => "unset".to_owned(),
        };
        let mut meaning = description(field);
        for choice in list(&self.resolve(field).1["oneOf"]) {
            meaning += &format!("<br>`{}`: {}", choice["const"], description(choice));
        }
        format!("| `{key}` | {} | {default} | {meaning} |\n", self.kind_of(field))
    }

    /// What a key takes, in a word or two.
    fn kind_of(&mut self, field: &'a Json) -> String {
        let (name, value) = self.resolve(field);
        let constants = list(&value["oneOf"]).iter().map(|choice| &choice["const"]);
        let words = constants.chain(list(&value["enum"])).map(|word| format!("`{word}`"));
        let words: Vec<_> = words.collect();
        match (name, value["type"].as_str()) {
            _ if !words.is_empty() => words.join(", "),
            (_, Some("array")) => format!("list of {}", self.kind_of(&value["items"])),
            (Some(name), _) => {
                self.values.insert(name.to_owned(), description(value));
                format!("[{name}](#values)")
            }
            (None, Some(kind)) => kind.to_owned(),
            (None, None) => {
                let kinds: Vec<_> = list(&value["type"]).iter().filter_map(Json::as_str).collect();
                kinds.join(" or ")
            }
        }
    }

    /// Whether `field` is optional, or has "none" among its words.
    fn takes_unset(&self, field: &'a Json) -> bool {
        let value = self.resolve(field).1;
        let choices =
            [&field["anyOf"], &value["anyOf"], &value["oneOf"]].into_iter().flat_map(list);
        choices.map(|it| &it["const"]).chain(list(&value["enum"])).any(|word| word == UNSET)
    }

    /// What `field` is when it is set, and that type's name if it has one.
    fn resolve(&self, field: &'a Json) -> (Option<&'a str>, &'a Json) {
        if let [set, unset] = list(&field["anyOf"])
            && unset["const"] == UNSET
        {
            return self.resolve(set);
        }
        let name = field["$ref"].as_str().and_then(|path| path.strip_prefix("#/$defs/"));
        (name, name.map_or(field, |name| &self.root["$defs"][name]))
    }
}

fn list(value: &Json) -> &[Json] {
    value.as_array().map_or(&[], Vec::as_slice)
}

/// On one line, to fit in a cell.
fn description(schema: &Json) -> String {
    let words: Vec<_> = schema["description"].as_str().unwrap_or("").split_whitespace().collect();
    words.join(" ").replace('|', "\\|")
}
