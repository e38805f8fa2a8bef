//! Reads the lists that `config export` writes, `cables.csv` and `switches.csv`, as people and spreadsheets save them.

use std::collections::BTreeSet;

use fabric_scenario::{TableRow, has_columns, read_table};

use super::cable::{Attributes, Cable, End, Plan};
use super::input::{Error, Source};
use super::notes::{Notes, first_of};

type RowError = fabric_scenario::Error;

/// The first four give a cable's ends, and the last four what one kind of switch calls those ports.
const OF_CABLES: [&str; 15] = [
    "a",
    "a_port",
    "b",
    "b_port",
    "rate",
    "speed",
    "metres",
    "length",
    "delay",
    "a_node",
    "b_node",
    "a_port_nvue",
    "b_port_nvue",
    "a_port_sonic",
    "b_port_sonic",
];

const OF_SWITCHES: [&str; 10] = [
    "switch",
    "tier",
    "chip",
    "buffer_bytes",
    "ports",
    "speeds",
    "cell",
    "slices",
    "latency",
    "queue_limit",
];

pub(super) fn recognises(text: &str) -> bool {
    lists_cables(text) || (has_columns(text, &["switch"], 1) && has_columns(text, &OF_SWITCHES, 2))
}

fn lists_cables(text: &str) -> bool {
    has_columns(text, &["a", "b"], 1) && has_columns(text, &OF_CABLES, 3)
}

pub(super) fn read<'a>(source: &'a Source, notes: &mut Notes) -> Result<Plan<'a>, Error> {
    let (Source { path, text, .. }, mut plan) = (source, Plan::of(source));
    let mut unread = BTreeSet::new();
    let warnings = if lists_cables(text) {
        read_table(path, text, OF_CABLES, &["a", "b"], |row| {
            plan.cables.push(cable(&row, &mut unread)?);
            Ok(())
        })
    } else {
        read_table(path, text, OF_SWITCHES, &["switch"], |row| {
            plan.devices.push(switch(&row)?);
            Ok(())
        })
    };
    for warning in warnings.map_err(|error| Error::of_all(error.to_string(), error.remedy()))? {
        notes.check(warning + ".");
    }
    if !unread.is_empty() {
        notes.left_out(format!(
            "These columns of {}, since `a_port` and `b_port` name the ports: {}.",
            path.display(),
            first_of(4, unread)
        ));
    }
    Ok(plan)
}

/// Reads the `row` of a cable, and adds the columns that have no effect to those that are `unread`.
fn cable(row: &TableRow<15>, unread: &mut BTreeSet<&str>) -> Result<Cable, RowError> {
    let end = |at: usize| match row.fields[at] {
        Some(device) => Ok(End::new(device, row.fields[at + 1])),
        None => Err(row.error(format!("`{}` is empty", OF_CABLES[at]), "name a device")),
    };
    let mut cable = Cable::between(end(0)?, end(2)?);
    for (name, field) in OF_CABLES.into_iter().zip(row.fields).skip(4) {
        let Some(field) = field else { continue };
        let is_read = cable.set(name, &row.number(field)?);
        if !is_read.map_err(|(problem, remedy)| row.error(problem, remedy))? {
            unread.insert(name);
        }
    }
    Ok(cable)
}

fn switch(row: &TableRow<10>) -> Result<(String, Attributes), RowError> {
    let name = row.fields[0].ok_or_else(|| row.error("`switch` is empty", "name a device"))?;
    let mut attributes = Attributes::from([("function".to_owned(), "switch".to_owned())]);
    for (column, field) in OF_SWITCHES.into_iter().zip(row.fields).skip(1) {
        let Some(field) = field else { continue };
        let value = match column {
            "buffer_bytes" | "slices" => row.whole::<u64>(field, "a whole number")?.to_string(),
            "cell" | "latency" | "queue_limit" => row.number(field)?.into_owned(),
            _ => field.to_owned(),
        };
        attributes.insert(column.to_owned(), value);
    }
    Ok((name.to_owned(), attributes))
}
