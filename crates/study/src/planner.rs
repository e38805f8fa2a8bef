//! Makes checked jobs from one request and many small changes to it.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use fabric_scenario::{Loader, Request, Scenario};
use toml::Value;

use crate::changes::KeyPath;
use crate::{Error, Job, JobFactory};

/// What is to be run, before a study changes it. Its files are read once and shared by all jobs.
#[derive(Debug, Clone)]
pub struct Planner {
    request: Request,
    loader: Arc<Loader>,
    factory: Arc<JobFactory>,
}

/// Keys and their values, as `--set` takes them.
pub type Overrides = Vec<(String, String)>;

/// Consecutive seeds.
#[derive(Debug, Clone, Copy)]
pub struct Seeds {
    /// By default, the scenario's.
    pub first: Option<u64>,
    /// How many.
    pub count: u64,
}

impl Seeds {
    /// Each must fit in a resolved scenario, and TOML's integers are signed.
    pub fn of(self, scenario: &Scenario) -> Result<Range<u64>, Error> {
        let first = self.first.unwrap_or(scenario.seed());
        let end = first.checked_add(self.count).filter(|&end| end <= 1 << 63);
        let refuse = || Error::Refused("the seed is too large; use one below 2^63".into());
        Ok(first..end.ok_or_else(refuse)?)
    }
}

impl Planner {
    /// Nothing is read yet. The `loader` may have read the files already.
    pub fn new(request: Request, loader: Arc<Loader>) -> Self {
        Self { request, loader, factory: Arc::default() }
    }

    /// The same with this `value` for a `key`, whatever the request has set it to.
    pub(crate) fn with(mut self, key: &str, value: &str) -> Self {
        self.request.sets.retain(|set| key_of(set) != KeyPath::new(key));
        self.request.sets.push(format!("{key}={value}"));
        self
    }

    /// The scenario with `changes`, checked under all of its schemes or else `only` one. A preset among
    /// the changes goes below the sizes that the request sets, which would otherwise be lost.
    pub fn load(
        &self,
        only: Option<&str>,
        changes: &[(String, String)],
    ) -> Result<Scenario, fabric_scenario::Error> {
        self.load_naming(only, changes, &[])
    }

    /// Does as [`Self::load`], but it is an error unless those of the `changes` that are `named` are in force.
    pub(crate) fn load_naming(
        &self,
        only: Option<&str>,
        changes: &[(String, String)],
        named: &[(String, String)],
    ) -> Result<Scenario, fabric_scenario::Error> {
        let mut request = self.request.clone();
        request.varied.extend(named.iter().map(|(key, value)| format!("{key}={value}")));
        for (key, value) in changes {
            // Of two equal assignments only one can be in force.
            let assignment = format!("{key}={value}");
            request.sets.retain(|set| *set != assignment || !request.varied.contains(set));
            let mut position = request.sets.len();
            if KeyPath::new(key).is_in("switch.preset") {
                let is_preset = |set: &String| {
                    keys_of(set).iter().any(|key| KeyPath::new(key).is_in("switch.preset"))
                };
                position = request.sets.iter().rposition(is_preset).map_or(0, |last| last + 1);
            }
            request.sets.insert(position, assignment);
        }
        if let Some(label) = only {
            request.choose_schemes(vec![label.to_owned()]);
        }
        self.loader.load(&request)
    }

    /// The scenario at one `point` of a sweep. It is an error unless every value of the point is in force.
    ///
    /// The point replaces what the request sets under the same keys. A key that stands for several
    /// others, such as a preset, goes below any of those that is set or varied beside it.
    pub fn load_point(&self, point: &Overrides) -> Result<Scenario, fabric_scenario::Error> {
        let mut request = self.request.clone();
        for (key, value) in point {
            let assignment = format!("{key}={value}");
            let own = Vec::from_iter(keys_of(&assignment).iter().map(|key| KeyPath::new(key)));
            let is_covered = |key: &str| own.iter().any(|own| own.stands_for(&KeyPath::new(key)));
            let is_apart = |key: &str| !is_covered(key) && !own.contains(&KeyPath::new(key));
            // One table may have keys that go below the point, keys that it replaces and keys that go above it.
            let varied = request.varied.clone();
            request.divide_sets(|set| match varied.contains(set) {
                true => vec![set.clone()],
                false if *set == assignment => Vec::new(),
                false => {
                    part_of(set, &is_apart).into_iter().chain(part_of(set, &is_covered)).collect()
                }
            });
            let first_covered =
                request.sets.iter().position(|it| keys_of(it).iter().any(|key| is_covered(key)));
            request.sets.insert(first_covered.unwrap_or(request.sets.len()), assignment.clone());
            request.varied.push(assignment);
        }
        self.loader.load(&request)
    }

    /// The request, and every file that has been read for it with its contents.
    pub(crate) fn sources(&self) -> (&Request, Vec<(PathBuf, Bytes)>) {
        (&self.request, self.loader.files())
    }

    /// Returns the keys that the request's own assignments and these `further` ones set. An assignment of a
    /// table sets each key in it.
    pub(crate) fn keys_set(&self, further: &Overrides) -> Vec<String> {
        let further = Vec::from_iter(further.iter().map(|(key, value)| format!("{key}={value}")));
        self.request.sets.iter().chain(&further).flat_map(|it| keys_of(it)).collect()
    }

    /// The runs of one scheme on each of the `seeds`, for a scenario that was loaded here.
    pub fn jobs(&self, scenario: &Scenario, label: &str, seeds: Range<u64>) -> Vec<Job> {
        self.factory.jobs(scenario, label, seeds)
    }
}

/// Returns the key of an `assignment`.
fn key_of(assignment: &str) -> KeyPath {
    KeyPath::new(assignment.split_once('=').map_or(assignment, |it| it.0).trim())
}

/// Returns the keys that an `assignment` sets, which are several if its value is a table.
fn keys_of(assignment: &str) -> Vec<String> {
    let mut keys = Vec::new();
    if let Some((key, value)) = assignment.split_once('=') {
        add_keys(key.trim().to_owned(), value.trim().parse().ok().as_ref(), &mut keys);
    }
    keys
}

/// Returns the part of an `assignment` that sets the `wanted` keys, if there is any. A list is one value.
fn part_of(assignment: &str, wanted: &dyn Fn(&str) -> bool) -> Option<String> {
    let Some((key, text)) = assignment.split_once('=') else { return Some(assignment.to_owned()) };
    let Ok(whole @ Value::Table(_)) = text.trim().parse() else {
        return wanted(key.trim()).then(|| assignment.to_owned());
    };
    let mut part = whole.clone();
    let has_any = keep_keys(key.trim(), &mut part, wanted);
    has_any.then(|| if part == whole { assignment.to_owned() } else { format!("{key}={part}") })
}

/// Leaves only the `wanted` keys in the `value` of `key`, and returns whether any is left.
fn keep_keys(key: &str, value: &mut Value, wanted: &dyn Fn(&str) -> bool) -> bool {
    match value {
        Value::Table(table) if !table.is_empty() => {
            table.retain(|name, inner| keep_keys(&format!("{key}.{name}"), inner, wanted));
            !table.is_empty()
        }
        _ => wanted(key),
    }
}

/// Adds `key` to `keys`, or the keys inside it if its `value` is a table or a list of tables.
fn add_keys(key: String, value: Option<&Value>, keys: &mut Vec<String>) {
    match value {
        Some(Value::Table(table)) => {
            for (name, value) in table {
                add_keys(format!("{key}.{name}"), Some(value), keys);
            }
        }
        Some(Value::Array(items)) if items.iter().any(Value::is_table) => {
            for (index, item) in items.iter().enumerate() {
                add_keys(format!("{key}.{index}"), Some(item), keys);
            }
        }
        _ => keys.push(key),
    }
}
