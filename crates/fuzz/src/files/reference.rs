//! The results of HPCC's simulator, which `validate` compares ours with.

use std::fs;

use fabric_validation::{Plan, render, validate};

use super::{EDGES, trial};
use crate::{Target, words};

pub const TARGET: Target = Target {
    name: "reference",
    run,
    seeds: || vec![SEED.into()],
    words: || [words(EDGES), words("null 1e308 -1 1e-308")].concat(),
};

/// The JSON file on one line, and then the CSV file.
const SEED: &str = r#"{"results":{"pfc":{"paused_ns_total":9}},"noise":{"max_deviation_percent":{"p99":1.5}}}
src,dst,bytes,start_ns,fct_ns,ideal_fct_ns
0,3,20000,1000,19000,15000
5,1,9000,2000,6000,5000
"#;

fn run(input: &[u8]) {
    let case = tempfile::tempdir().unwrap();
    let (json, csv) = input.split_at(input.iter().position(|&it| it == b'\n').unwrap_or(0));
    for (name, contents) in [
        ("topology.txt", trial::sample("topology.txt")),
        ("flows.txt", trial::sample("conweave.txt")),
        ("hpcc.json", json),
        ("hpcc.fct.csv", csv),
    ] {
        fs::write(case.path().join(name), contents).unwrap();
    }
    fabric_durable::treat_files_as_scratch();
    let plan =
        Plan { folder: case.path().into(), schemes: Vec::new(), sets: Vec::new(), threads: 1 };
    if let Ok(agreements) = validate(&plan, &|_| {}) {
        std::hint::black_box(render::table(&agreements));
    }
}
