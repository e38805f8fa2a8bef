//! The crates depend on each other as `ARCHITECTURE.md` says.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use crate::harness::names_in;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// The crates in the first table, from the top.
fn layers() -> Vec<String> {
    let text = fs::read_to_string(Path::new(ROOT).join("ARCHITECTURE.md")).unwrap();
    let table = text.lines().skip_while(|line| !line.starts_with('|'));
    let rows = table.take_while(|line| line.starts_with('|'));
    rows.filter_map(|row| Some(row.strip_prefix("| `")?.split_once('`')?.0.to_owned())).collect()
}

/// Those of our crates that one is built with. Its tests may use more.
fn dependencies(name: &str) -> Vec<String> {
    let manifest = fs::read_to_string(format!("{ROOT}/crates/{name}/Cargo.toml")).unwrap();
    let manifest: toml::Table = manifest.parse().unwrap();
    let all = manifest["dependencies"].as_table().unwrap().keys();
    // The package `fabric-bench` is in the folder `cli`.
    all.filter_map(|it| Some(it.strip_prefix("fabric-")?.replace("bench", "cli"))).collect()
}

#[test]
fn each_crate_is_in_the_table_and_depends_only_on_those_below_it() {
    let layers = layers();
    assert_eq!(BTreeSet::from_iter(layers.clone()), names_in(&Path::new(ROOT).join("crates")));
    for (place, name) in layers.iter().enumerate() {
        for other in dependencies(name) {
            assert!(layers[place + 1..].contains(&other), "`{name}` depends on `{other}`");
        }
    }
}

#[test]
fn the_judge_of_the_promises_shares_no_code_with_what_it_judges() {
    assert_eq!(dependencies("check"), ["records"]);
    assert_eq!(dependencies("records"), ["durable"]);
    assert_eq!(dependencies("durable"), [""; 0]);
}

#[test]
fn exactly_once_messages_know_nothing_of_the_model() {
    assert_eq!(dependencies("messaging"), ["durable", "tls"]);
    assert_eq!(dependencies("tls"), [""; 0]);
    assert_eq!(dependencies("durable"), [""; 0]);
}
