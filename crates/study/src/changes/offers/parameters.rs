//! Sets of a scheme's parameters that are worth trying before any numeric search.

use fabric_model::schemes::AnyScheme;
use fabric_model::units::Rate;
use serde_json::Value as Json;

use super::{Baseline, Change, setting};
use crate::changes::KeyClass;
use crate::changes::change::Remedy;

/// Some parameters, with their values for links of 100 Gb/s.
struct ParameterSet {
    schemes: &'static [&'static str],
    remedy: Remedy,
    title: &'static str,
    values: &'static str,
}

const DCQCN: &[&str] = &["dcqcn", "dcqcn-window"];
const HPCC: &[&str] = &["hpcc", "hpcc-pint"];

/// Of the sets for one scheme, the one that helped most often comes first; see `journal/099`.
const SETS: &[ParameterSet] = &[
    ParameterSet {
        schemes: DCQCN,
        remedy: Remedy::FasterSenders,
        title: "rarer cuts and quicker recovery",
        values: "increase_period=55us additive_increase=150Mbps hyper_increase=500Mbps cut_period=50us",
    },
    ParameterSet {
        schemes: DCQCN,
        remedy: Remedy::FasterSenders,
        title: "much quicker recovery of the rate, and rarer cuts",
        values: "increase_period=10us additive_increase=500Mbps hyper_increase=1500Mbps cut_period=50us",
    },
    ParameterSet {
        schemes: DCQCN,
        remedy: Remedy::GentlerSenders,
        title: "a target rate that falls at every cut",
        values: "clamp_target=true",
    },
    ParameterSet {
        schemes: HPCC,
        remedy: Remedy::FasterSenders,
        title: "fuller links and quicker increases",
        values: "target_utilisation=0.99 additive_increase=500Mbps max_stage=0",
    },
    ParameterSet {
        schemes: HPCC,
        remedy: Remedy::GentlerSenders,
        title: "emptier links and smaller increases",
        values: "target_utilisation=0.9 additive_increase=10Mbps",
    },
    ParameterSet {
        schemes: HPCC,
        remedy: Remedy::FasterSenders,
        title: "fuller links and no additive stages",
        values: "target_utilisation=0.99 max_stage=0",
    },
    ParameterSet {
        schemes: &["dcqcn-paper"],
        remedy: Remedy::FasterSenders,
        title: "quicker recovery of the rate",
        values: "increase_period=20us additive_increase=400Mbps hyper_increase=2Gbps fast_recovery_steps=1",
    },
    ParameterSet {
        schemes: &["dcqcn-paper"],
        remedy: Remedy::GentlerSenders,
        title: "more frequent cuts",
        values: "cnp_interval=10us",
    },
    ParameterSet {
        schemes: &["timely"],
        remedy: Remedy::FasterSenders,
        title: "gentler cuts and quicker increases",
        values: "decrease_factor=0.2 additive_increase=500Mbps hyper_increase=2500Mbps",
    },
    ParameterSet {
        schemes: &["timely"],
        remedy: Remedy::GentlerSenders,
        title: "shorter target delays",
        values: "low_rtt=20us high_rtt=100us",
    },
    ParameterSet {
        schemes: &["doca-rtt"],
        remedy: Remedy::GentlerSenders,
        title: "smaller increases",
        values: "increase=0.002",
    },
    ParameterSet {
        schemes: &["doca-rtt"],
        remedy: Remedy::GentlerSenders,
        title: "smaller increases and a slower start",
        values: "increase=0.002 initial_share=0.1",
    },
    ParameterSet {
        schemes: &["powertcp"],
        remedy: Remedy::FasterSenders,
        title: "fuller links and quicker increases",
        values: "target_power=0.99 additive_increase=500Mbps",
    },
    ParameterSet {
        schemes: &["swift"],
        remedy: Remedy::FasterSenders,
        title: "quicker increases",
        values: "additive_increase=1.0",
    },
    ParameterSet {
        schemes: &["rccc"],
        remedy: Remedy::GentlerSenders,
        title: "a smaller first burst",
        values: "speculative_bdps=0.1",
    },
];

pub(super) fn changes(baseline: &Baseline) -> Vec<Change> {
    let name = baseline.experiment.fabric.scheme.name();
    let own = SETS.iter().filter(|set| set.schemes.contains(&name));
    let sets = (1..).zip(own).map(|(step, set)| Change { step, ..change_for(baseline, set) });
    defaults(baseline).into_iter().chain(sets).filter(|it| !it.overrides.is_empty()).collect()
}

fn change_for(baseline: &Baseline, set: &ParameterSet) -> Change {
    let label = &baseline.label;
    let part = |assignment: &str| {
        let (name, value) = assignment.split_once('=')?;
        let scaled =
            |rate: Rate| Rate::from_mbps((rate.as_bps() * baseline.host_speed() / 1e6).ceil());
        let value = value.parse().map_or(value.to_owned(), |rate| scaled(rate).to_string());
        let key = format!("scheme.{label}.{name}");
        (baseline.value_of(&key).as_ref() != Some(&value))
            .then(|| setting(&set.remedy, &key, value))
    };
    let parts = set.values.split_whitespace().filter_map(part).collect();
    Change::of_parts(set.remedy.clone(), "scheme", format!("{} in {label}", set.title), parts)
}

/// Returns the change that undoes whatever the scenario has done to the scheme's parameters and to
/// its ECN thresholds.
fn defaults(baseline: &Baseline) -> Option<Change> {
    let (scheme, label) = (&baseline.experiment.fabric.scheme, &baseline.label);
    let written = |scheme: &AnyScheme| scheme.write_parameters(serde_json::value::Serializer).ok();
    let (present, defaults) = (written(scheme)?, written(&scheme.with_defaults())?);
    let mut parts = Vec::new();
    for (name, value) in defaults.as_object().into_iter().flatten() {
        let key = format!("scheme.{label}.{name}");
        if present[name] != *value && KeyClass::for_change(&key).is_ok() {
            let value = match value {
                Json::Null => "none".to_owned(),
                Json::String(text) => text.clone(),
                other => other.to_string(),
            };
            parts.push(setting(&Remedy::Defaults, &key, value));
        }
    }
    parts.extend(super::thresholds::default_marking(baseline));
    let title = format!("the default parameters and ECN thresholds of {}", scheme.name());
    Some(Change::of_parts(Remedy::Defaults, "scheme", title, parts))
}
