//! A scenario file, as text.

use super::trial::{self, SAMPLES};
use super::{EDGES, settings};
use crate::{Target, words};

pub const TARGET: Target = Target { name: "scenario", run, seeds, words: dictionary };

fn seeds() -> Vec<Vec<u8>> {
    let samples = SAMPLES.files().filter(|file| file.path().extension().unwrap() == "toml");
    let resolved = trial::load(&trial::request("busy.toml"), None).unwrap().resolved("dcqcn", 1);
    samples.map(|file| file.contents().to_vec()).chain([resolved.toml.into()]).collect()
}

fn dictionary() -> Vec<String> {
    let of_key = |key: &settings::Key| {
        let name = key.path.rsplit('.').next().unwrap();
        let assignments = [name, &key.path].map(|key| format!("\n{key} = "));
        key.values.iter().map(|value| format!("\"{value}\"")).chain(assignments).collect::<Vec<_>>()
    };
    let keys = settings::KEYS.iter().flat_map(of_key);
    let all: std::collections::BTreeSet<_> = keys.chain(words(EDGES)).collect();
    all.into_iter().chain(words("nan inf -1 1e308 1e-308 true [] {}")).collect()
}

fn run(input: &[u8]) {
    if !has_large_topology(input)
        && let Some(scenario) = trial::load(&trial::request("s.toml"), Some(("s.toml", input)))
    {
        trial::exercise(&scenario);
    }
}

/// Whether the fabric may be allowed, and yet would hold the fuzzer up.
pub fn has_large_topology(input: &[u8]) -> bool {
    if fabric_scenario::too_deep_at(&String::from_utf8_lossy(input)).is_some() {
        return false;
    }
    let Ok(file) = toml::from_slice::<toml::Table>(input) else { return false };
    let Some(toml::Value::Table(topology)) = file.get("topology") else { return false };
    let counts = topology.values().filter_map(toml::Value::as_integer);
    counts.max().is_some_and(|count| (100..=1 << 20).contains(&count))
}
