//! What was never validated is unsure.
//!
//! The widths hold only for runs like those on which they were measured. `validated.csv` has the inputs of those runs, and
//! `fabric-bench validate inputs` writes it. Settings are read from their types, so a new one starts unsure once it leaves its
//! default. The sizes of the fabric and of the load do not count. See `journal/1732-what-was-never-validated.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use fabric_model::Experiment;
use fabric_model::schemes::AnyScheme;
use fabric_model::settings::Settings;
use fabric_model::units::{Bytes, Duration, Rate};
use fabric_model::workload::{Load, LoadKind};
use itertools::Itertools;
use serde::Serialize;
use serde_json::Value;

use super::{ANYTHING, Gaps};

/// These keys and tables choose how a run is simulated and recorded, only supply other settings, or name hosts.
const IRRELEVANT: [&str; 10] = [
    "engine",
    "coverage",
    "span",
    "max_exact_work",
    "fluid_steps",
    "until",
    "records",
    "switch.preset",
    "switch.capacity",
    "nic.slow_receivers.hosts",
];

/// A gap names at most so many keys.
const MAX_NAMED: usize = 3;

static VALIDATED: LazyLock<Inputs> = LazyLock::new(|| {
    let rows =
        csv::Reader::from_reader(include_str!("validated.csv").as_bytes()).into_deserialize();
    let mut inputs = Inputs::defaults();
    inputs.extend(rows.map(|it| it.expect("the table is generated, and every estimate reads it")));
    inputs
});

/// The values that some runs have for each setting and parameter, and their kinds of load, fault and fabric.
#[derive(Debug, Default)]
pub struct Inputs(BTreeMap<String, BTreeSet<String>>);

/// Returns whether estimates have been validated with all the inputs of this `experiment`.
pub(crate) fn are_validated(experiment: &Experiment) -> bool {
    Inputs::of(experiment).beyond(&VALIDATED).is_empty()
}

pub(super) fn find(experiment: &Experiment, gaps: &mut Gaps) {
    let beyond = Inputs::of(experiment).beyond(&VALIDATED);
    let named =
        beyond.iter().take(MAX_NAMED).map(|(key, value)| format!("`{key}` = {value}")).join(", ");
    let more = if beyond.len() > MAX_NAMED { " and more" } else { "" };
    let reason = format!("estimates have not been validated with {named}{more}");
    gaps.add_if(!beyond.is_empty(), &reason, ANYTHING);
}

impl Inputs {
    /// Returns those of one `experiment`.
    pub fn of(experiment: &Experiment) -> Self {
        let (fabric, mut inputs) = (&experiment.fabric, Self::default());
        inputs.add("", &fabric.settings);
        inputs.add(
            "scheme",
            &if matches!(fabric.scheme, AnyScheme::Plugin(_)) {
                "a plug-in"
            } else {
                fabric.scheme.name()
            },
        );
        inputs.add_parameters(&fabric.scheme);
        fabric.loads.iter().for_each(|it| inputs.add_load(it));
        if !experiment.flows.is_empty() {
            inputs.add(
                "load",
                &if fabric.has_dependencies { "flows that wait for others" } else { "flows" },
            );
            let priorities =
                BTreeSet::from_iter(experiment.flows.iter().map(|it| it.message.priority));
            priorities.iter().for_each(|it| inputs.add("priority", it));
        }
        for fault in &fabric.faults {
            inputs.add("faults.kind", &kind_of(&fault.kind));
        }
        let topology = &fabric.topology;
        let links =
            topology.nodes().flat_map(|node| topology.ports(node).iter().map(move |it| (node, it)));
        let kinds = links.map(|(node, it)| [node, it.peer].map(|it| topology.tier(it)));
        for [lower, upper] in kinds.filter(|[a, b]| a <= b).collect::<BTreeSet<_>>() {
            inputs.add("topology.links", &format!("{lower:?} to {upper:?}").to_lowercase());
        }
        let rates = topology.cables().map(|it| it.rate).minmax_by_key(|it| it.as_bps());
        rates
            .into_option()
            .into_iter()
            .flat_map(<[Rate; 2]>::from)
            .for_each(|it| inputs.add("topology.rate", &it));
        // A short cable only makes the steps shorter.
        inputs.add("topology.delay", &Duration::ZERO);
        inputs.add("topology.delay", &topology.cables().map(|it| it.delay).max());
        inputs.add(
            "topology.routes",
            &if topology.has_valley() { "with valleys" } else { "up and down" },
        );
        inputs
    }

    /// Adds the `others`, apart from these `keys`.
    pub fn merge(&mut self, others: Self, keys: &[&str]) {
        for (key, values) in others.0.into_iter().filter(|it| !keys.contains(&it.0.as_str())) {
            self.0.entry(key).or_default().extend(values);
        }
    }

    /// Returns them as CSV, without the defaults, and with only the least and the greatest of a key's quantities.
    pub fn table(&self) -> String {
        let (defaults, mut writer) = (Self::defaults(), csv::Writer::from_writer(Vec::new()));
        writer.write_record(["key", "value"]).expect("memory can grow");
        for (key, values) in &self.0 {
            let ends = range(values);
            let is_needed = |value: &&String| {
                defaults.0.get(key).is_none_or(|it| !it.contains(*value))
                    && quantity(value).zip(ends).is_none_or(|(it, ends)| ends.contains(&it))
            };
            for value in values.iter().filter(is_needed) {
                writer.write_record([key, value]).expect("memory can grow");
            }
        }
        String::from_utf8(writer.into_inner().expect("memory can grow")).expect("it is text")
    }

    /// Returns each key that has a value which the `allowed` have not, with that value. A quantity between two of theirs counts as one of them.
    fn beyond(self, allowed: &Self) -> Vec<(String, String)> {
        let is_allowed = |key: &str, value: &str| {
            let Some(values) = allowed.0.get(key) else { return false };
            values.contains(value)
                || quantity(value)
                    .zip(range(values))
                    .is_some_and(|(it, [low, high])| (low..=high).contains(&it))
        };
        let all = self.0.into_iter().filter_map(|(key, values)| {
            let value = values.into_iter().find(|it| !is_allowed(&key, it))?;
            Some((key, value))
        });
        all.collect()
    }

    fn defaults() -> Self {
        let mut inputs = Self::default();
        inputs.add("", &Settings::default());
        AnyScheme::all().iter().for_each(|it| inputs.add_parameters(it));
        inputs
    }

    fn extend(&mut self, rows: impl Iterator<Item = (String, String)>) {
        rows.for_each(|(key, value)| _ = self.0.entry(key).or_default().insert(value));
    }

    fn add_parameters(&mut self, scheme: &AnyScheme) {
        if !matches!(scheme, AnyScheme::Plugin(_))
            && let Value::Object(variant) = json(scheme)
        {
            variant.values().for_each(|it| self.add_json(&format!("scheme.{}", scheme.name()), it));
        }
    }

    fn add_load(&mut self, load: &Load) {
        let name = match &load.kind {
            LoadKind::Collective(job) => {
                for plan in job.plans() {
                    self.add("training.collective", &plan.call().operation);
                    self.add("training.algorithm", &plan.algorithm().to_string());
                }
                "training"
            }
            LoadKind::Job(_) => "jobs",
            LoadKind::Reads(_) => "reads",
            LoadKind::Writes(_) => "writes",
            LoadKind::Background(_) => "background",
        };
        self.add("load", &name);
        load.priorities().for_each(|it| self.add("priority", &it));
    }

    fn add(&mut self, key: &str, value: &impl Serialize) {
        self.add_json(key, &json(value));
    }

    fn add_json(&mut self, key: &str, value: &Value) {
        let text = match value {
            _ if IRRELEVANT.contains(&key) => return,
            // The thresholds for each rate count as values of the general ones.
            Value::Object(rates) if key == "switch.ecn.by_rate" => {
                return rates.values().for_each(|it| self.add_json("switch.ecn", it));
            }
            Value::Object(table) => {
                let keys = table.iter().map(|(name, it)| (format!("{key}.{name}"), it));
                return keys.for_each(|(key, it)| self.add_json(key.trim_start_matches('.'), it));
            }
            Value::Array(tables) if tables.iter().any(Value::is_object) => {
                return tables.iter().for_each(|it| self.add_json(key, it));
            }
            Value::Null => "none".to_owned(),
            Value::String(text) => text.clone(),
            other => other.to_string(),
        };
        self.extend([(key.to_owned(), text)].into_iter());
    }
}

fn json(value: &impl Serialize) -> Value {
    serde_json::to_value(value).expect("settings are plain data")
}

/// Returns the name of a variant.
fn kind_of(variant: &impl Serialize) -> Value {
    match json(variant) {
        Value::Object(fields) => fields.keys().next().cloned().into(),
        name => name,
    }
}

/// Returns the size of a `value` that is a number, a size, a time or a rate.
fn quantity(value: &str) -> Option<f64> {
    let of_number = value.parse().ok();
    let of_size = || value.parse().ok().map(Bytes::as_f64);
    let of_time = || value.parse().ok().map(|it: Duration| it.as_picos() as f64);
    of_number.or_else(of_size).or_else(of_time).or_else(|| value.parse().ok().map(Rate::as_bps))
}

fn range(values: &BTreeSet<String>) -> Option<[f64; 2]> {
    values.iter().filter_map(|it| quantity(it)).minmax().into_option().map(Into::into)
}
