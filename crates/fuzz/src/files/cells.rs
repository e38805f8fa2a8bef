//! A run folder whose files are well formed, and say impossible things. Damage to the bytes of a
//! compressed table seldom gets that far. Each five bytes of an input are one [`Edit`].

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;

use fabric_records::{Run, TABLES};
use parquet::data_type::{ByteArray, ByteArrayType, Int64Type};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use serde_json::Value as Json;

use super::{EDGES, folder};
use crate::{Target, words};

pub const TARGET: Target = Target {
    name: "cells",
    run,
    seeds: || (0..=TABLES.len() as u8).map(|file| vec![file, 0, 0, 0, 0]).collect(),
    words: Vec::new,
};

const MAX_EDITS: usize = 12;
const WORDS: &str = "delivered failed unfinished overflow watchdog ttl host leaf core link_down \
    crash freeze deadlock storm bystander finished incomplete interrupted network scale_up é";

/// Which file, row and column; what to do there; and with what.
type Edit = [u8; 5];

fn run(input: &[u8]) {
    let dir = folder::good_folder();
    let run = Run::open_unverified(dir.path()).unwrap();
    for &edit in input.as_chunks().0.iter().take(MAX_EDITS) {
        match TABLES.get(usize::from(edit[0]) % (TABLES.len() + 3)) {
            Some(table) => edit_table(&run, table, edit),
            None if edit[1] < 240 => edit_summary(&run.dir.join("summary.json"), edit),
            None => change_fabric(&run, edit[4]),
        }
    }
    folder::read_every_way(dir.path());
}

fn pick<T: Clone>(choices: &[T], byte: u8) -> T {
    choices[usize::from(byte) % choices.len()].clone()
}

pub fn edit_table(run: &Run, table: &str, [_, row, column, action, value]: Edit) {
    let mut csv = Vec::new();
    _ = run.export_csv(table, &mut csv);
    let cells = |line: &str| Vec::from_iter(line.split(',').map(str::to_owned));
    let mut rows = Vec::from_iter(str::from_utf8(&csv).unwrap().lines().map(cells));
    if rows.len() < 2 {
        return;
    }
    let names = rows.remove(0);
    let (row, column) = (usize::from(row) % rows.len(), usize::from(column) % names.len());
    let edge = pick(&words(if is_text(&names[column]) { WORDS } else { EDGES }), value);
    match action % 8 {
        0 => rows[row][column] = edge,
        1 => rows.iter_mut().for_each(|row| row[column].clone_from(&edge)),
        2 => rows[row][column] = pick(&rows, value)[column].clone(),
        3 => rows[row][column] = value.to_string(),
        4 => rows[row][column].clear(),
        5 => rows.insert(row, pick(&rows, value)),
        6 => drop(rows.remove(row)),
        _ => rows.truncate(row),
    }
    super::narrate((table, row, &names[column], action % 8, rows.get(row)));
    let path = run.dir.join(format!("{table}.parquet"));
    let before = fs::read(&path).unwrap();
    write_table(&path, &names, &rows).unwrap();
    // A table that is refused would hide every other edit.
    if run.export_csv(table, std::io::sink()).is_err() {
        fs::write(path, before).unwrap();
    }
}

fn change_fabric(run: &Run, hosts: u8) {
    super::narrate(("hosts", hosts % 32));
    let star = format!("topology = {{ kind = 'star', hosts = {} }}", hosts % 32);
    let load = "reads = [{ servers = 1, clients = 1, bytes = '1B' }]";
    fs::write(run.scenario(), format!("{star}\n{load}")).unwrap();
}

fn is_text(column: &str) -> bool {
    ["tag", "outcome", "via", "cause", "tier", "kind", "incident", "name", "collective", "variable"]
        .contains(&column)
}

/// Every column is as wide as can be, and takes nulls, as when pandas has rewritten it.
fn write_table(path: &Path, names: &[String], rows: &[Vec<String>]) -> parquet::errors::Result<()> {
    let declare = |name: &String| match is_text(name) {
        true => format!("OPTIONAL BYTE_ARRAY {name} (STRING);"),
        false => format!("OPTIONAL INT64 {name} (INTEGER(64,false));"),
    };
    let columns = String::from_iter(names.iter().map(declare));
    let schema = Arc::new(parse_message_type(&format!("message table {{ {columns} }}"))?);
    let mut file = SerializedFileWriter::new(File::create(path)?, schema, Default::default())?;
    let mut group = file.next_row_group()?;
    for (position, name) in names.iter().enumerate() {
        let cells = rows.iter().map(|row| row[position].as_str());
        let present = Vec::from_iter(cells.clone().map(|cell| i16::from(!cell.is_empty())));
        let cells = cells.filter(|cell| !cell.is_empty());
        let mut column = group.next_column()?.unwrap();
        if is_text(name) {
            let texts = Vec::from_iter(cells.map(ByteArray::from));
            column.typed::<ByteArrayType>().write_batch(&texts, Some(&present), None)?;
        } else {
            // The values of a QP's trace have fractions, which are cut off here.
            let whole = |it: &str| it.parse().unwrap_or_else(|_| it.parse::<f64>().unwrap() as u64);
            let numbers = Vec::from_iter(cells.map(|it| whole(it).cast_signed()));
            column.typed::<Int64Type>().write_batch(&numbers, Some(&present), None)?;
        }
        column.close()?;
    }
    group.close()?;
    file.close().map(drop)
}

fn edit_summary(path: &Path, [_, field, _, action, value]: Edit) {
    fn leaves(json: &mut Json) -> Vec<&mut Json> {
        match json {
            Json::Object(fields) => fields.values_mut().flat_map(leaves).collect(),
            Json::Array(items) => items.iter_mut().flat_map(leaves).collect(),
            leaf => vec![leaf],
        }
    }
    let before = fs::read(path).unwrap();
    let mut summary: Json = serde_json::from_slice(&before).unwrap();
    let mut leaves = leaves(&mut summary);
    *leaves.swap_remove(usize::from(field) % leaves.len()) = match action % 4 {
        0 | 1 => pick(&words(EDGES), value).parse().unwrap(),
        2 => pick(&words(WORDS), value).into(),
        _ => pick(&words("null true false -1.0 1e308"), value).parse().unwrap(),
    };
    super::narrate(("summary", field, action % 4, value));
    fs::write(path, summary.to_string()).unwrap();
    if Run::open_unverified(path.parent().unwrap()).is_err() {
        fs::write(path, before).unwrap();
    }
}

#[cfg(test)]
mod tests {
    use fabric_records::{MessageRow, PauseRow, Row, WatchdogRow};
    use fabric_validation::Export;

    use super::*;

    fn position<R: Row>(column: &str) -> u8 {
        R::COLUMNS.iter().position(|name| *name == column).unwrap() as u8
    }

    /// Gives every row of a good run this `value` in one column.
    fn with_all<R: Row>(column: &str, value: &str, then: impl FnOnce(&Run)) {
        let dir = folder::good_folder();
        let run = Run::open_unverified(dir.path()).unwrap();
        let value = words(EDGES).iter().position(|edge| edge == value).unwrap();
        edit_table(&run, R::TABLE, [0, 0, position::<R>(column), 1, value as u8]);
        let forged = folder::open_forged(dir.path()).unwrap();
        forged.verify().unwrap();
        then(&forged);
    }

    fn read_after(forge: impl FnOnce(&Run)) {
        let dir = folder::good_folder();
        forge(&Run::open_unverified(dir.path()).unwrap());
        folder::open_forged(dir.path()).unwrap();
        folder::read_every_way(dir.path());
    }

    #[test]
    fn pauses_that_end_before_they_start_can_be_explained() {
        with_all::<PauseRow>("until_ns", "2", |run| folder::read_every_way(&run.dir));
    }

    #[test]
    fn faults_on_nodes_that_the_scenario_lacks_can_be_read() {
        read_after(|run| change_fabric(run, 6));
    }

    #[test]
    fn a_message_from_no_host_can_be_explained() {
        let edit = [0, 0, position::<MessageRow>("src"), 3, 164];
        read_after(|run| edit_table(run, MessageRow::TABLE, edit));
    }

    #[test]
    fn a_deadlock_on_an_unknown_link_can_be_explained() {
        let deadlock = words(WORDS).iter().position(|word| word == "deadlock").unwrap() as u8;
        for table in ["nodes", "ports"] {
            read_after(|run| {
                edit_table(run, table, [0, 6, 0, 7, 0]);
                let edit = [0, 0, position::<WatchdogRow>("incident"), 1, deadlock];
                edit_table(run, WatchdogRow::TABLE, edit);
            });
        }
    }

    #[test]
    fn no_room_is_made_for_the_operations_that_a_summary_only_claims() {
        let dir = folder::good_folder();
        let mut run = Run::open(dir.path()).unwrap();
        run.summary.loads[0].operations = 1 << 50;
        let error = fabric_verdict::Comparison::of(&[run]).unwrap_err();
        assert!(error.to_string().contains("too few rows"));
    }

    #[test]
    fn messages_that_cannot_be_of_their_run_are_not_exported() {
        for (column, value) in [("acked_ns", "0"), ("dst", "255")] {
            with_all::<MessageRow>(column, value, |run| {
                let error = Export::Completions.write(run, std::io::sink()).unwrap_err();
                assert!(error.to_string().contains("cannot be of this run"));
            });
        }
    }
}
