//! Rewrites a job's resolved scenario: with an edit, or without its defaults so that a person can read it.

use fabric_model::settings::Settings;
use toml::{Table, Value};

use crate::{Error, Job, JobFactory};

const UNSET: &str = "none";

/// A setting that is put back can change the defaults of others, as `switch.buffer` does under some
/// profiles. After this many rounds of that, the scenario is left as it is.
const MAX_ROUNDS: usize = 4;

/// Returns a short scenario that resolves to exactly the one of this `job`, which is checked. If
/// there is no such scenario, it returns the job's own, which has every default spelt out.
pub(crate) fn shortened(job: &Job) -> String {
    shorten(job).unwrap_or_else(|| job.scenario.to_string())
}

fn shorten(job: &Job) -> Option<String> {
    let resolve = |table: &Table| -> Option<Table> {
        let scenario = Job { scenario: table.to_string().into(), ..job.clone() }.load().ok()?;
        scenario.resolved(&job.label, job.seed).toml.parse().ok()
    };
    let wanted: Table = job.scenario.parse().ok()?;
    let mut short = without_settings(&wanted, &job.label)?;
    // A load cannot be checked without the priorities and the collectives' schedule that it assumes.
    if resolve(&short).is_none() {
        let defaults = Table::try_from(serde_json::to_value(Settings::default()).ok()?);
        add_differences(&mut short, &wanted, &defaults.unwrap_or_default());
    }
    for _ in 0..MAX_ROUNDS {
        let resolved = resolve(&short)?;
        if resolved == wanted {
            return Some(short.to_string());
        }
        add_differences(&mut short, &wanted, &resolved);
    }
    None
}

/// The fabric, the load and the requirements, with the profile, the preset and the scheme's name.
fn without_settings(resolved: &Table, label: &str) -> Option<Table> {
    let settings = serde_json::to_value(Settings::default()).ok()?;
    let mut short = resolved.clone();
    short.retain(|key, _| key != "scheme" && settings.get(key).is_none());
    for (_, value) in short.iter_mut().filter(|(key, _)| *key != "requirements") {
        remove_unset(value);
    }
    let table = |key: &str, value: Value| Value::from(Table::from_iter([(key.to_owned(), value)]));
    let preset = resolved.get("switch")?.get("preset");
    if let Some(preset) = preset.filter(|it| it.as_str() != Some(UNSET)) {
        short.insert("switch".into(), table("preset", preset.clone()));
    }
    let base = resolved.get("scheme")?.get(label)?.get("base")?;
    if base.as_str() != Some(label) {
        short.insert("scheme".into(), table(label, table("base", base.clone())));
    }
    Some(short)
}

/// Removes the keys that are unset, and the tables and lists that are then empty.
fn remove_unset(value: &mut Value) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(remove_unset),
        Value::Table(table) => {
            table.iter_mut().for_each(|(_, value)| remove_unset(value));
            table.retain(|_, value| match value {
                Value::String(text) => text != UNSET,
                Value::Array(items) => !items.is_empty(),
                Value::Table(inner) => !inner.is_empty(),
                _ => true,
            });
        }
        _ => {}
    }
}

/// Copies into `short` every value that `wanted` has and `actual` does not.
fn add_differences(short: &mut Table, wanted: &Table, actual: &Table) {
    for (key, value) in wanted.iter().filter(|&(key, value)| actual.get(key) != Some(value)) {
        match (value, actual.get(key)) {
            (Value::Table(wanted), Some(Value::Table(actual))) => {
                let entry = short.entry(key).or_insert_with(|| Table::new().into());
                if let Value::Table(short) = entry {
                    add_differences(short, wanted, actual);
                }
            }
            _ => drop(short.insert(key.clone(), value.clone())),
        }
    }
}

/// Returns the `job` with its scenario edited and resolved again, or why that is refused.
pub(super) fn edited(job: Job, edit: impl FnOnce(&mut Table)) -> Result<Job, String> {
    let mut table = job.scenario.parse().expect("a resolved scenario is TOML");
    edit(&mut table);
    let job = Job { scenario: table.to_string().into(), ..job };
    match job.load() {
        Ok(scenario) => Ok(JobFactory::default().job(&scenario, &job.label, job.seed)),
        Err(Error::Scenario(error)) => Err(format!("that is refused: {}", error.problem())),
        Err(error) => Err(error.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use fabric_scenario::{Request, Scenario, Shipped};

    use super::*;

    fn short(name: &str, profile: Option<&str>, sets: &[&str]) -> Option<String> {
        let scenario = Scenario::load(&Request {
            scenario: Some(name.into()),
            schemes: Vec::from_iter(profile.map(|_| "nscc".to_owned())),
            profile: profile.map(str::to_owned),
            sets: sets.iter().map(|&set| set.to_owned()).collect(),
            ..Request::default()
        });
        let scenario = scenario.unwrap();
        shorten(&JobFactory::default().job(&scenario, &scenario.labels()[0], 1))
    }

    #[test]
    fn every_shipped_scenario_can_be_shortened() {
        for Shipped { name, .. } in Shipped::all().into_iter().filter(|it| it.name != "live") {
            assert!(short(name, None, &[]).is_some(), "{name}");
        }
    }

    #[test]
    fn the_profile_and_what_was_set_are_kept_and_defaults_are_not() {
        for profile in ["ideal", "hpcc-ns3", "uet-htsim", "simai"] {
            let text = short("starter", Some(profile), &["nic.qps=4"]).expect(profile);
            assert!(text.contains(&format!("profile = \"{profile}\"")), "{text}");
            assert!(text.contains("qps = ") && !text.contains("give_up_after"), "{text}");
        }
    }
}
