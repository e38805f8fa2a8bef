//! What sets a sweep or a comparison apart from others of the same scenario.
//!
//! A sweep notes the values of each of its runs. A comparison has only its runs' resolved scenarios, so its values are
//! those in which it differs from most of its namesakes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use fabric_measure::phrases::listed_briefly;
use fabric_records::read_plain;
use fabric_study::too_deep_at;
use jiff::Timestamp;
use toml::{Table, Value};

use super::indexed_run::{IndexedRun, run_folder};

/// These say which run of a comparison a scenario is that of.
const OF_ONE_RUN: [&str; 3] = ["seed", "seeds", "schemes"];

/// Each key of a scenario with its value.
type Values = BTreeMap<String, String>;

/// What the runs of one sweep or comparison were given.
#[derive(Default)]
pub struct Inputs {
    /// How many runs this was read from, and when the newest of them changed.
    version: (usize, Option<Timestamp>),
    /// The keys that a sweep varies.
    swept: BTreeSet<String>,
    /// The scenario of the newest run of each of a comparison's schemes.
    by_scheme: BTreeMap<String, Values>,
}

impl Inputs {
    /// Reads those of the `runs`, which are newest first, unless they are the `earlier` ones.
    pub fn read(runs: &[&IndexedRun], earlier: Option<&Arc<Self>>) -> Arc<Self> {
        let version = (runs.len(), runs.first().map(|run| run.entry.when));
        if let Some(earlier) = earlier.filter(|it| it.version == version) {
            return earlier.clone();
        }
        let values = runs.iter().flat_map(|run| run.entry.varied.split(' '));
        let swept = BTreeSet::from_iter(values.filter_map(|it| Some(it.split_once('=')?.0)));
        let mut by_scheme = BTreeMap::new();
        for run in runs.iter().filter(|_| swept.is_empty()) {
            if !by_scheme.contains_key(&run.entry.scheme) {
                by_scheme.extend(scenario_of(run).map(|it| (run.entry.scheme.clone(), it)));
            }
        }
        Arc::new(Self { version, swept: swept.into_iter().map(str::to_owned).collect(), by_scheme })
    }
}

fn scenario_of(run: &IndexedRun) -> Option<Values> {
    let text = read_plain(&run_folder(&run.file)?.join("scenario.toml")).ok()?;
    let text = String::from_utf8(text).ok().filter(|it| too_deep_at(it).is_none())?;
    let mut values = Values::new();
    for (key, value) in text.parse::<Table>().ok()? {
        if !OF_ONE_RUN.contains(&key.as_str()) {
            flatten(key, value, &mut values);
        }
    }
    Some(values)
}

fn flatten(key: String, value: Value, values: &mut Values) {
    match value {
        Value::Table(table) => {
            for (name, value) in table {
                flatten(format!("{key}.{name}"), value, values);
            }
        }
        Value::Array(items) if items.iter().any(Value::is_table) => {
            for (index, value) in items.into_iter().enumerate() {
                flatten(format!("{key}.{index}"), value, values);
            }
        }
        Value::String(text) => _ = values.insert(key, text),
        other => _ = values.insert(key, other.to_string()),
    }
}

/// Says what each of the `sweeps`, given by its name and its inputs, varied. Each scheme has defaults of its own, so only scenarios of one scheme
/// are set against each other.
pub fn describe(sweeps: &[(&str, &Inputs)]) -> Vec<String> {
    let mut namesakes = BTreeMap::<_, Vec<&Values>>::new();
    for &(name, inputs) in sweeps {
        for (scheme, values) in &inputs.by_scheme {
            namesakes.entry((name, scheme)).or_default().push(values);
        }
    }
    // A value that most namesakes have tells none of them apart.
    let usual = BTreeMap::from_iter(namesakes.iter().map(|(name, all)| {
        let mut counts = BTreeMap::<_, usize>::new();
        for value in all.iter().copied().flatten() {
            *counts.entry(value).or_default() += 1;
        }
        counts.retain(|_, count| 2 * *count > all.len());
        (name, BTreeSet::from_iter(counts.into_keys()))
    }));
    let words = |&(name, inputs): &(&str, &Inputs)| {
        // All values are usual for a scheme that no namesake has, so only the schemes with the most namesakes count.
        let count = |scheme| namesakes[&(name, scheme)].len();
        let most = inputs.by_scheme.keys().map(count).max();
        let compared = inputs.by_scheme.iter().filter(|(scheme, _)| Some(count(*scheme)) == most);
        let own = compared.flat_map(|(scheme, values)| {
            let usual = &usual[&(name, scheme)];
            values
                .iter()
                .filter(|it| !usual.contains(it))
                .map(|(key, value)| format!("{key}={value}"))
        });
        let parts = [
            listed_briefly(&inputs.swept),
            listed_briefly(inputs.by_scheme.keys()),
            listed_briefly(BTreeSet::from_iter(own)),
        ];
        Vec::from_iter(parts.into_iter().flatten()).join(", with ")
    };
    sweeps.iter().map(words).collect()
}
