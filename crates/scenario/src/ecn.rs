//! How ECN thresholds pass through a scenario's layers, and how a run folder of an earlier version is
//! read, whose thresholds were quoted for 100 Gb/s.

use fabric_model::schemes::EcnDefaults;
use fabric_model::units::{Bytes, Rate};

use crate::document::{TomlNode, Value};
use crate::error::Error;
use crate::presets;

const TABLE: &str = "switch.ecn";
const BY_RATE: &str = "switch.ecn.by_rate";

/// Prepares for `upper` to be laid over `lower`, so that the later of two values wins.
///
/// What `upper` gives for all speeds is removed from the tables for single speeds in `lower`.
/// Otherwise `--set switch.ecn.kmin` would do nothing to a scenario that has such tables. A speed that
/// the two spell differently, such as `1.6Tbps` and `1600Gbps`, takes the spelling of `upper`.
pub(crate) fn clear_overridden(lower: &mut TomlNode, upper: &TomlNode) {
    for of_switches in presets::tables_in(upper) {
        let key = format!("{of_switches}.ecn");
        if let Some((lower, upper)) = lower.get_mut(&key).zip(upper.get(&key)) {
            clear_in_table(lower, upper);
        }
    }
}

fn clear_in_table(lower: &mut TomlNode, upper: &TomlNode) {
    let Some(TomlNode { value: Value::Table(tables), .. }) = lower.get_mut("by_rate") else {
        return;
    };
    for table in tables.values_mut() {
        *table = table.only(|key| upper.get(key).is_none());
    }
    let uppers = upper.get("by_rate").and_then(|tables| tables.entries().ok());
    for spelling in uppers.into_iter().flat_map(|tables| tables.keys()) {
        let rate = spelling.parse::<Rate>().ok();
        let same = tables.keys().find(|key| rate.is_some() && key.parse().ok() == rate).cloned();
        if let Some(table) = same.and_then(|key| tables.remove(&key)) {
            tables.insert(spelling.clone(), table);
        }
    }
}

/// The Kmin and Kmax in a resolved scenario that was written when every port scaled them by its speed
/// over 100 Gb/s. They go on meaning that, so that the scenario repeats its run.
#[derive(Debug, Clone)]
pub(crate) struct LegacyThresholds {
    kmin: Option<Bytes>,
    kmax: Option<Bytes>,
    pub table: TomlNode,
}

impl LegacyThresholds {
    /// Takes them out of `file`, if it is such a scenario. A resolved scenario spells out every key,
    /// which no person does, and since the change one of those keys is `by_rate`.
    ///
    /// Such a file uses the former names of its keys, so this must run before aliases are resolved.
    pub fn take_from(file: &mut TomlNode) -> Result<Option<Self>, Error> {
        const SPELT_OUT: [&str; 9] = [
            "switch.ecn.min",
            "switch.ecn.max",
            "switch.ecn.probability",
            "switch.preset",
            "switch.capacity",
            "switch.alpha_scales_with_rate",
            "packet.clock_tick",
            "dependencies.notice_delay",
            "records.queue_floor",
        ];
        const ADDED_SINCE: [&str; 3] = [BY_RATE, "switch.ecn.kmin", "switch.ecn.kmax"];
        let has = |key: &&str| file.get(key).is_some();
        if ADDED_SINCE.iter().any(has) || !SPELT_OUT.iter().all(has) {
            return Ok(None);
        }
        let Some(table) = file.get_mut(TABLE) else { return Ok(None) };
        let kmin = table.read::<Option<Bytes>>("min")?.flatten();
        let kmax = table.read::<Option<Bytes>>("max")?.flatten();
        if kmin.is_none() && kmax.is_none() {
            return Ok(None);
        }
        *table = table.only(|key| key != "min" && key != "max");
        Ok(Some(Self { kmin, kmax, table: table.clone() }))
    }

    /// Returns the scheme's `defaults` with these thresholds in their place. Defaults are still scaled
    /// by a port's speed, which is what makes the old run repeat.
    pub fn instead_of(&self, defaults: EcnDefaults) -> EcnDefaults {
        let Self { kmin, kmax, .. } = self;
        EcnDefaults {
            min: kmin.unwrap_or(defaults.min),
            max: kmax.unwrap_or(defaults.max),
            ..defaults
        }
    }
}
