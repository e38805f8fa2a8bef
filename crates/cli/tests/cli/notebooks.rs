//! The code in `docs/records.md` runs as written, and agrees with our own reading of the tables.

use crate::harness::TestDir;
use crate::python;

const PAGE: &str = include_str!("../../../../docs/records.md");

fn blocks(language: &str) -> Vec<&'static str> {
    let fenced = PAGE.split("```").skip(1).step_by(2);
    fenced.filter_map(|block| block.strip_prefix(language)).collect()
}

#[test]
fn the_documented_code_reads_the_tables_from_pandas_and_duckdb() {
    let test_dir = TestDir::new();
    let command = blocks("sh")[0].lines().nth(1).unwrap();
    test_dir.call(command.strip_prefix("fabric-bench ").unwrap()).exits(0);
    let [pandas, duckdb] = blocks("python")[..] else { panic!("the page has two examples") };
    let has_line = |printed: &str, words: &[&str]| {
        let is_there =
            printed.lines().any(|line| line.split_whitespace().eq(words.iter().copied()));
        assert!(is_there, "no {words:?} in\n{printed}");
    };

    let messages = test_dir.run_folder("out", "hpcc", 1).rows("messages");
    let number = |row: &crate::harness::Row, column: &str| row[column].parse::<u64>().unwrap();
    let reads = messages.iter().filter(|row| row["tag"] == "storage");
    let slowest = reads.map(|row| number(row, "delivered_ns") - number(row, "start_ns")).max();
    has_line(&python::run(&test_dir, pandas), &["storage", &slowest.unwrap().to_string()]);

    let printed = python::run(&test_dir, duckdb);
    for (scheme, seed) in [("dcqcn", 1), ("dcqcn", 2), ("hpcc", 1), ("hpcc", 2)] {
        let paused = &test_dir.run_folder("out", scheme, seed).summary()["pause"]["total_ns"];
        has_line(&printed, &[scheme, &seed.to_string(), &paused.to_string()]);
    }
}
