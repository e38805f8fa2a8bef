//! The bytes of one table.

use std::{fs, io};

use fabric_records::{Run, Summary, TABLES};

use super::{cells, folder};
use crate::Target;

pub const TARGET: Target = Target { name: "parquet", run, seeds, words: Vec::new };

/// As we write it, and without compression, so that damage reaches the decoders.
fn seeds() -> Vec<Vec<u8>> {
    let dir = folder::good_folder();
    let run = Run::open_unverified(dir.path()).unwrap();
    let path = dir.path().join("messages.parquet");
    let ours = fs::read(&path).unwrap();
    let keep_three_rows = [0, 3, 0, 7, 0];
    cells::edit_table(&run, TABLES[0], keep_three_rows);
    vec![ours, fs::read(path).unwrap()]
}

fn run(input: &[u8]) {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("messages.parquet"), input).unwrap();
    // A folder without hashes, so that the table reaches the decoders.
    fs::write(dir.path().join("summary.json"), "{}").unwrap();
    let run = Run::with_summary(dir.path(), Summary::default()).unwrap();
    // libFuzzer's hook would abort at a panic that the reader catches. One that escapes still does.
    let hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(|_| {}));
    _ = run.export_csv("messages", io::sink());
    std::panic::set_hook(hook);
}
