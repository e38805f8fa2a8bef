//! Which of a folder's runs may stand side by side.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::{fs, io};

use fabric_records::Run;
use toml::{Table, Value};

/// A run's resolved scenario, in two parts.
#[derive(PartialEq)]
struct Inputs {
    /// What every scheme must have in common: the name, the topology, the load and the faults.
    shared: Table,
    /// The files that those name.
    files: BTreeMap<OsString, Vec<u8>>,
    /// What may differ between schemes, but not between the seeds of one.
    own: Table,
}

impl Inputs {
    fn of(run: &Run) -> Option<Self> {
        let mut scenario: Table = fs::read_to_string(run.scenario()).ok()?.parse().ok()?;
        scenario.retain(|key, _| !["seed", "schemes", "requirements"].contains(&key));
        let is_shared = |(key, value): &(String, Value)| {
            key == "name" || key == "topology" || !value.is_table()
        };
        let (shared, own): (Table, Table) = scenario.into_iter().partition(is_shared);
        Some(Self { shared, files: input_files(run).ok()?, own })
    }
}

/// A run folder has a copy of each file that its scenario names, as `input-<n>`.
fn input_files(run: &Run) -> io::Result<BTreeMap<OsString, Vec<u8>>> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(&run.dir)? {
        let name = entry?.file_name();
        if name.as_encoded_bytes().starts_with(b"input-") {
            files.insert(name.clone(), fs::read(run.dir.join(name))?);
        }
    }
    Ok(files)
}

/// Adds to `runs` those of `others` that can be compared with them, and returns how many cannot.
///
/// They must be of the same version, topology, load and faults. A label must mean the same settings
/// on every seed, and have each seed once.
pub fn add_comparable(runs: &mut Vec<Run>, mut others: Vec<Run>) -> usize {
    others.retain(|other| runs.iter().all(|run| run.dir != other.dir));
    let Some(first) = runs.first().filter(|_| !others.is_empty()) else { return others.len() };
    let (version, model) = (first.summary.version.clone(), Inputs::of(first));
    let place = |run: &Run| (run.summary.scheme.clone(), run.summary.seed);
    let mut taken: BTreeSet<_> = runs.iter().map(place).collect();
    let own = |run: &Run| Some((run.summary.scheme.clone(), Inputs::of(run)?.own));
    let mut meanings: BTreeMap<_, _> = runs.iter().filter_map(own).collect();
    let mut is_comparable = |run: &Run| {
        let Some((model, it)) = model.as_ref().zip(Inputs::of(run)) else { return false };
        (&run.summary.version, &it.shared, &it.files) == (&version, &model.shared, &model.files)
            && *meanings.entry(run.summary.scheme.clone()).or_insert(it.own.clone()) == it.own
            && taken.insert(place(run))
    };
    let (added, left_out): (Vec<_>, Vec<_>) =
        others.into_iter().partition(|run| is_comparable(run));
    runs.extend(added);
    left_out.len()
}
