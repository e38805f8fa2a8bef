//! Reports the parts of SONiC's configuration that have no effect on the scenario.

use std::collections::{BTreeMap, BTreeSet};

use super::config_db::ConfigDb;
use crate::import::notes::{Notes, first_of};

/// The tables whose fields are data, such as ports or DSCP values, and not names of settings.
const MAPS: [&str; 5] = [
    "CABLE_LENGTH",
    "DSCP_TO_TC_MAP",
    "TC_TO_QUEUE_MAP",
    "TC_TO_PRIORITY_GROUP_MAP",
    "MAP_PFC_PRIORITY_TO_QUEUE",
];

/// The tables whose rows are profiles, which ports refer to.
const PROFILES: [&str; 4] = ["BUFFER_POOL", "BUFFER_PROFILE", "WRED_PROFILE", "SCHEDULER"];

/// For each key or field, whether it was read on any switch.
type Usage<'a> = BTreeMap<&'a str, bool>;

pub(super) fn note<'a>(switches: impl Iterator<Item = &'a ConfigDb<'a>>, notes: &mut Notes) {
    let mut tables = BTreeMap::<&str, (Usage, Usage)>::new();
    for (table, fields) in switches.flat_map(ConfigDb::usage) {
        let (keys, names) = tables.entry(table).or_default();
        let rows_in_use = BTreeSet::from_iter(fields.iter().filter(|it| it.2).map(|it| it.0));
        for (key, name, is_read) in fields {
            *keys.entry(key).or_default() |= is_read;
            // A row for the whole switch has fields of its own, which no port's row reports.
            if rows_in_use.contains(key)
                || (key.eq_ignore_ascii_case("global") && !rows_in_use.is_empty())
            {
                *names.entry(name).or_default() |= is_read;
            }
        }
    }
    let unread =
        |usage: &Usage<'a>| Vec::from_iter(usage.iter().filter(|it| !it.1).map(|it| *it.0));
    let (mut whole, mut fields, mut rows) = (Vec::new(), Vec::new(), Vec::new());
    for (table, (keys, names)) in &tables {
        let (keys, names_unread) = (unread(keys), unread(names));
        if names.is_empty() {
            whole.push(table);
            continue;
        }
        if !names_unread.is_empty() && !MAPS.contains(table) {
            fields.push(format!("{table} ({})", first_of(20, names_unread)));
        }
        if !keys.is_empty() && (PROFILES.contains(table) || MAPS.contains(table)) {
            rows.push(format!("{table} ({})", first_of(8, keys)));
        }
    }
    if !fields.is_empty() {
        notes.left_out(format!("These fields of SONiC's tables: {}.", fields.join("; ")));
    }
    if !rows.is_empty() {
        notes.left_out(format!(
            "These rows, since the model limits a lossless packet only at its ingress and a lossy one only \
             at its egress, and ignores ports without a cable: {}.",
            rows.join("; ")
        ));
    }
    if !whole.is_empty() {
        notes.left_out(format!("These whole tables: {}.", first_of(200, whole)));
    }
}
