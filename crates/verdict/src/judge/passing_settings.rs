//! The settings with which a scheme passed, as far as they are not the defaults.

use std::collections::{BTreeMap, BTreeSet};

use fabric_measure::phrases::{counted, listed};
use fabric_model::Fabric;
use fabric_model::ecn::EcnTable;
use fabric_model::ids::Priority;
use fabric_model::schemes::AnyScheme;
use fabric_model::settings::{NcclSettings, Settings};

use super::differences::flatten;

/// These say how a run is simulated and recorded, and nothing about the fabric.
const OF_THE_RUN: [&str; 7] =
    ["engine", "coverage", "span", "max_exact_work", "fluid_steps", "until", "records."];
/// A preset stands for these keys of its table.
const OF_A_CHIP: [&str; 5] = ["capacity", "cell", "latency", "slices", "xon_offset_counts"];
const MAX_LISTED: usize = 12;

/// Says which of the `fabric`'s settings and parameters the scheme `label` passed with, unless all are defaults.
pub(super) fn statement(label: &str, fabric: &Fabric) -> Option<String> {
    let own = flattened(&fabric.settings, &fabric.ecn, &fabric.scheme);
    let mut defaults = Settings::default();
    defaults.nccl.rto = fabric.settings.nccl.rto.and(Some(NcclSettings::DEFAULT_RTO));
    let ecn = EcnTable::new(fabric.needs.marking, &defaults.switch.ecn, &fabric.topology).ok()?;
    let scheme = AnyScheme::named(fabric.scheme.name());
    let usual = flattened(&defaults, &ecn, scheme.as_ref().unwrap_or(&fabric.scheme));

    let is_set = |key: &str| own.get(key).is_some_and(|value| value != "unset");
    let is_of_preset = |key: &str| {
        let (table, name) = key.rsplit_once('.').unwrap_or_default();
        OF_A_CHIP.contains(&name) && is_set(&format!("{table}.preset"))
    };
    let changed = own.iter().filter(|&(key, value)| {
        usual.get(key).map_or(is_set(key), |it| it != value)
            && !OF_THE_RUN.iter().any(|it| key.starts_with(it))
            && !is_of_preset(key)
    });
    let priorities = BTreeSet::from_iter(fabric.loads.iter().map(|load| load.priority));
    let has_moved = priorities.iter().any(|&it| it != Priority::default());
    let of_loads =
        listed(priorities).filter(|_| has_moved).map(|it| format!("loads on priority {it}"));
    let settings = changed.map(|(key, value)| format!("`{key}={value}`"));
    let mut all = Vec::from_iter(of_loads.into_iter().chain(settings));
    if all.len() > MAX_LISTED {
        let others = counted(all.drain(MAX_LISTED - 1..).count() as u64, "other");
        all.push(format!("{others} in its `scenario.toml`"));
    }
    Some(format!(
        "{label} passed with these settings, which are not the defaults: {}.",
        listed(all)?
    ))
}

fn flattened(settings: &Settings, ecn: &EcnTable, scheme: &AnyScheme) -> BTreeMap<String, String> {
    const PLAIN: &str = "settings and parameters are plain data";
    let mut all = serde_json::to_value(settings).expect(PLAIN);
    all["switch"]["ecn"] = serde_json::to_value(ecn.as_settings()).expect(PLAIN);
    all["scheme"] = scheme.write_parameters(serde_json::value::Serializer).expect(PLAIN);
    let mut flat = BTreeMap::new();
    flatten("", &all, &mut flat);
    flat
}
