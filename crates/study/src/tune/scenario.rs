//! Several schemes' resolved scenarios as one short file.

use std::collections::BTreeMap;

use toml::{Table, Value};

use crate::Job;
use crate::advise::shortened;

const PLAIN: &str = "a resolved scenario is plain TOML";

/// The values in a tree of tables, by their paths.
type Leaves = BTreeMap<Vec<String>, Value>;

/// A scenario in which the label of each of the `jobs` resolves to that job's scenario. It leaves out
/// defaults where that is checked to be safe.
pub(super) fn combine(jobs: &[Job]) -> String {
    let short = merge(jobs, shortened);
    let is_repeated = |job: &Job| {
        let loaded = Job { scenario: short.clone().into(), ..job.clone() }.load();
        loaded.is_ok_and(|it| it.resolved(&job.label, job.seed).toml == *job.scenario)
    };
    if jobs.iter().all(is_repeated) { short } else { merge(jobs, |job| job.scenario.to_string()) }
}

/// Merges the scenarios that `needed` gives the jobs. A scheme gets a `set` table only for the settings on
/// which they disagree.
fn merge(jobs: &[Job], needed: fn(&Job) -> String) -> String {
    let read = |toml: &str| leaves(toml.parse().expect(PLAIN));
    let variants = Vec::from_iter(jobs.iter().map(|job| read(&needed(job))));
    let agree = |path: &[String]| variants.iter().all(|it| it.get(path) == variants[0].get(path));
    // A preset in a `set` table replaces the sizes that the schemes share.
    let has_one_chip = agree(&["switch".into(), "preset".into()]);
    let is_shared = |path: &[String]| agree(path) && (has_one_chip || path[0] != "switch");

    let mut whole = Table::new();
    for (Job { label, scenario, .. }, variant) in jobs.iter().zip(&variants) {
        let table = ["scheme".to_owned(), label.clone()];
        let mut inherited = read(scenario);
        // A label starts from its base's tables, so it must give its own value for every key in those.
        let base = inherited[&[&table[..], &["base".into()]].concat()].as_str().expect(PLAIN);
        let base = jobs.iter().position(|other| other.label == base && other.label != *label);
        inherited.retain(|path, _| {
            base.is_some_and(|base| path.starts_with(&table) || variants[base].contains_key(path))
        });
        for (path, value) in inherited.iter().chain(variant).filter(|it| *it.0 != ["schemes"]) {
            let own = [&table[..], &["set".into()], path].concat();
            let path = if path.starts_with(&table) || is_shared(path) { path } else { &own };
            insert(&mut whole, path, value.clone());
        }
    }
    whole.insert("schemes".into(), Vec::from_iter(jobs.iter().map(|job| &job.label[..])).into());
    whole.to_string()
}

fn leaves(table: Table) -> Leaves {
    let below = |(key, value): (String, Value)| match value {
        Value::Table(inner) => leaves(inner)
            .into_iter()
            .map(|(path, leaf)| ([vec![key.clone()], path].concat(), leaf))
            .collect(),
        leaf => vec![(vec![key], leaf)],
    };
    table.into_iter().flat_map(below).collect()
}

fn insert(table: &mut Table, path: &[String], value: Value) {
    let (last, above) = path.split_last().expect("a leaf has a key");
    let parent = above.iter().fold(table, |table, key| {
        table.entry(key).or_insert_with(|| Table::new().into()).as_table_mut().expect(PLAIN)
    });
    parent.insert(last.clone(), value);
}
