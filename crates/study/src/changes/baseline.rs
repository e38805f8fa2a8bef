//! The scenario as it stands for one scheme, in the forms that changes are worked out from.

use fabric_model::Experiment;
use fabric_model::fault::Fault;
use fabric_model::settings::Settings;
use fabric_model::units::Rate;
use fabric_scenario::{Scenario, canonical_key};
use toml::{Table, Value};

use crate::Error;

#[derive(Debug, Clone)]
pub(super) struct Baseline {
    pub label: String,
    pub experiment: Experiment,
    /// The faults that no seed changes.
    pub faults: Vec<Fault>,
    /// The resolved scenario, which spells out every key.
    pub resolved: Table,
    /// Whether the search will add faults of its own.
    pub expects_faults: bool,
}

impl Baseline {
    pub fn of(scenario: &Scenario, label: &str) -> Result<Self, Error> {
        let resolved = scenario.resolved(label, scenario.seed()).toml;
        Ok(Self {
            label: label.to_owned(),
            experiment: scenario.build(label, scenario.seed())?,
            faults: scenario.listed_faults().to_vec(),
            resolved: resolved.parse().expect("a resolved scenario is TOML"),
            expects_faults: false,
        })
    }

    pub fn settings(&self) -> &Settings {
        &self.experiment.fabric.settings
    }

    /// Returns the tables of a list such as `reads`.
    pub fn items(&self, list: &str) -> &[Value] {
        self.resolved.get(list).and_then(Value::as_array).map_or(&[], Vec::as_slice)
    }

    /// Returns the present value of `key`, as `--set` would take it.
    pub fn value_of(&self, key: &str) -> Option<String> {
        let key = canonical_key(key);
        let key = key.strip_prefix(&format!("scheme.{}.set.", self.label)).unwrap_or(&key);
        let mut names = key.split('.');
        let mut value = self.resolved.get(names.next()?)?;
        for name in names {
            value = match (value, name.parse::<usize>()) {
                (Value::Array(items), Ok(index)) => items.get(index)?,
                (Value::Array(items), Err(_)) => items.first()?.get(name)?,
                _ => value.get(name)?,
            };
        }
        Some(value.as_str().map_or_else(|| value.to_string(), Into::into))
    }

    /// Returns the speed of the median host's link, in multiples of 100 Gb/s.
    pub fn host_speed(&self) -> f64 {
        let topology = &self.experiment.fabric.topology;
        let links = topology.hosts().flat_map(|host| topology.ports(host));
        let mut speeds = Vec::from_iter(links.map(|link| link.cable.rate.ratio(Rate::REFERENCE)));
        speeds.sort_by(f64::total_cmp);
        speeds.get(speeds.len() / 2).copied().unwrap_or(1.0)
    }
}
