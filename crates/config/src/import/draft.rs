//! The settings of an imported scenario, while they are being collected, and their TOML.

use std::collections::BTreeMap;
use std::fmt::{Display, Write};

use fabric_model::topology::{Tier, Topology};
use itertools::Itertools;

use super::devices::Devices;
use super::input::Source;
use super::notes::{Note, printable, some_of, wrapping};

/// The widest that a comment's line may be.
const WIDTH: usize = 110;

/// Settings, each with a comment that says where it came from.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Draft {
    /// For each table, its assignments and their comments. The top of the file has no name.
    tables: BTreeMap<String, Vec<(String, String)>>,
    /// What single switches have in place of `[switch]`. They have the names that the files give them, until
    /// [`Self::name_switches`] replaces those by the keys of their tables.
    own: BTreeMap<String, Draft>,
}

impl Draft {
    /// Gives the dotted `key` a value that TOML writes bare: a number, a truth value or a list.
    pub fn set(&mut self, key: &str, value: impl Display, origin: &str) {
        let (table, key) = key.rsplit_once('.').unwrap_or(("", key));
        let entry = (format!("{key} = {value}"), printable(origin));
        let entries = self.tables.entry(table.to_owned()).or_default();
        entries.retain(|(earlier, _)| earlier.split(' ').next() != Some(key));
        entries.push(entry);
    }

    /// Gives the dotted `key` a value that TOML writes in quotes, such as a size or a word.
    pub fn set_text(&mut self, key: &str, value: impl Display, origin: &str) {
        self.set(key, format_args!("\"{value}\""), origin);
    }

    /// Returns the settings that only this `switch` has. Their keys are as in `[switch]`.
    pub fn of_switch(&mut self, switch: &str) -> &mut Self {
        self.own.entry(switch.to_owned()).or_default()
    }

    pub fn has_own_preset(&self, switch: &str) -> bool {
        let entries = self.own.get(switch).and_then(|own| own.tables.get("switch"));
        entries.into_iter().flatten().any(|(assignment, _)| assignment.starts_with("preset "))
    }

    /// Returns the settings that are for all switches, as `--set` takes them.
    pub fn assignments(&self) -> impl Iterator<Item = String> {
        self.tables.iter().flat_map(|(table, entries)| {
            entries.iter().map(move |(entry, _)| {
                format!("{table}.{}", entry.replacen(" = ", "=", 1).replace('"', ""))
            })
        })
    }

    pub fn has_odd_switches(&self) -> bool {
        !self.own.is_empty()
    }

    /// Gives each switch that has settings of its own a table in `[switch.named]`.
    pub fn name_switches(&mut self, devices: &Devices) {
        let mut by_file_name = std::mem::take(&mut self.own);
        for (name, device) in devices.switches() {
            self.own.extend(by_file_name.remove(name).map(|own| (table_of(&device.name), own)));
        }
    }

    /// Replaces the tables of all the switches of a tier by one for the tier, if they are the same.
    pub fn join_tiers(&mut self, topology: &Topology) {
        for (tier, key) in [
            (Tier::Leaf, "switch.leaf"),
            (Tier::Spine, "switch.spine"),
            (Tier::Core, "switch.core"),
        ] {
            let tables =
                topology.switches(tier).iter().map(|&it| table_of(&topology.name(it).to_string()));
            if tables.len() > 1 && tables.clone().map(|it| self.own.get(&it)).all_equal() {
                let removed = Vec::from_iter(tables.filter_map(|it| self.own.remove(&it)));
                self.own.extend(removed.into_iter().next().map(|own| (key.to_owned(), own)));
            }
        }
    }

    pub fn text(&self) -> String {
        let mut tables =
            BTreeMap::from_iter(self.tables.iter().map(|(table, it)| (table.clone(), it)));
        for (key, own) in &self.own {
            tables.extend(
                own.tables.iter().map(|(table, it)| (table.replacen("switch", key, 1), it)),
            );
        }
        let mut text = String::new();
        for (table, entries) in tables {
            text += &if table.is_empty() { "\n".to_owned() } else { format!("\n[{table}]\n") };
            let width = entries.iter().map(|(assignment, _)| assignment.len()).max().unwrap_or(0);
            for (assignment, origin) in entries {
                _ = writeln!(text, "{assignment:width$}  # {origin}");
            }
        }
        text
    }
}

/// Returns the key of the table for the switch that has this `name` in the scenario.
fn table_of(name: &str) -> String {
    format!("switch.named.{}", name.replace('.', "_"))
}

/// Returns a TOML list of `items`.
pub(super) fn list(items: impl IntoIterator<Item = impl Display>) -> String {
    format!("[{}]", items.into_iter().join(", "))
}

/// Returns the comment at the top of the scenario.
pub(super) fn heading(fabric: &str, sources: &[Source], notes: &[Note]) -> String {
    let files = some_of(sources.iter().map(|source| source.path.display()));
    let introduction = printable(&format!(
        "A fabric of {fabric}, which `fabric-bench config import` made from {files}. Any setting that \
         is not here has its default; see `fabric-bench settings`."
    ));
    let lines = textwrap::wrap(&introduction, wrapping(WIDTH - 2)).into_iter().map(Into::into);
    let lines = lines.chain(Note::lines(notes, WIDTH - 2));
    lines.map(|line: String| format!("# {line}").trim_end().to_owned() + "\n").collect()
}
