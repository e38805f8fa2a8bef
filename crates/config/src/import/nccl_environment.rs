//! NCCL's variables in a few lines of a log, for those who repeat the job that printed them.

use std::collections::{BTreeMap, BTreeSet};

use fabric_model::ids::Priority;
use fabric_model::settings::{Algorithms, Protocols};

use super::draft::Draft;
use super::input::{Kind, Source};
use super::nccl::{Variables, mentions};
use super::notes::Notes;
use super::shell::{self, is_computed};

/// Without the switches' map, a traffic class says nothing about a priority.
const OF_CLASSES: [&str; 2] = ["IB_TC", "IB_FIFO_TC"];

/// The variables that some commands, or NCCL's own log, give a job. Their names lack `NCCL_`.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct NcclEnvironment {
    /// Each variable whose value is known.
    pub values: BTreeMap<String, String>,
    /// The variables that are handed to the job without a value that can be read.
    pub unknown: BTreeSet<String>,
    /// The settings that the values stand for, as `--set` takes them.
    pub sets: Vec<String>,
}

impl NcclEnvironment {
    /// Reads `text` as `config import` reads a script.
    pub fn of(text: &str) -> Self {
        let source = Source {
            path: "".into(),
            text: text.to_owned(),
            kind: Kind::Host,
            is_exported_nccl: false,
        };
        let (notes, mut draft) = (&mut Notes::default(), Draft::default());
        let mut variables = Variables::read(std::iter::once(&source), notes);
        let is_readable = |&(name, value): &(&str, &str)| match name {
            _ if value.is_empty() => true,
            "ALGO" => value.parse::<Algorithms>().is_ok(),
            "PROTO" => value.parse::<Protocols>().is_ok(),
            _ => !is_computed(value),
        };
        let readable = variables.iter().filter(is_readable);
        let values =
            BTreeMap::from_iter(readable.map(|(name, value)| (name.to_owned(), value.to_owned())));
        let mut unknown = BTreeSet::new();
        for command in shell::commands(text) {
            let unsets = shell::arguments(&command, &["unset"]).is_some();
            for (name, _) in command.iter().flat_map(|word| mentions(word.text)) {
                if unsets {
                    unknown.remove(name);
                } else if !values.contains_key(name) {
                    unknown.insert(name.to_owned());
                }
            }
        }
        variables.retain(|name| values.contains_key(name) && !OF_CLASSES.contains(&name));
        variables
            .describe(|_| Priority::ROCE, &mut draft, notes)
            .expect("its lists have been parsed");
        Self { values, unknown, sets: draft.assignments().collect() }
    }
}
