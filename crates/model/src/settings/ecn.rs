//! The ECN marking thresholds that a scenario gives. Any of them may be unset, so [`crate::ecn`]
//! combines them with the scheme's defaults to get the thresholds in force.

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::invalid::{Invalid, require_fraction};
use crate::units::{Bytes, Rate};

/// ECN marking as in RED, by the depth of the egress queue when a packet leaves it.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct EcnSettings {
    /// No packet is marked while the queue is at most this deep. If you give only `kmax`, and the
    /// default Kmin is above it, Kmin keeps the scheme's ratio to your `kmax`.
    pub kmin: Option<Bytes>,
    /// Every packet is marked while the queue is deeper than this. If you give only `kmin`, and the
    /// default Kmax is below it, Kmax keeps the scheme's ratio to your `kmin`.
    pub kmax: Option<Bytes>,
    /// The marking probability at `kmax`, above 0 and at most 1. It rises linearly from zero at
    /// `kmin`.
    pub pmax: Option<f64>,
    /// Thresholds for the ports of one speed, as in `[switch.ecn.by_rate.400Gbps]`. On such ports
    /// they replace the thresholds of `[switch.ecn]`, unless a later `--set` gives those again.
    pub by_rate: BTreeMap<String, EcnAtRate>,
}

/// ECN thresholds for the ports of one speed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct EcnAtRate {
    /// Kmin for the ports of this speed.
    pub kmin: Option<Bytes>,
    /// Kmax for the ports of this speed.
    pub kmax: Option<Bytes>,
    /// Pmax for the ports of this speed.
    pub pmax: Option<f64>,
}

impl EcnSettings {
    /// Returns the name of the table in `by_rate` for ports of this `rate`. Since `--set` splits
    /// its key at every dot, the name uses the largest unit that needs no decimal point.
    pub fn key_for(rate: Rate) -> String {
        let bps = rate.as_bps() as u64;
        let units = [("Gbps", 1_000_000_000), ("Mbps", 1_000_000), ("kbps", 1_000)];
        let whole = units.into_iter().find(|&(_, scale)| bps.is_multiple_of(scale));
        let (unit, scale) = whole.unwrap_or(("bps", 1));
        format!("{}{unit}", bps / scale)
    }

    /// Finds the table in `by_rate` for ports of this `rate`, and returns it with its name as the
    /// scenario spells it.
    pub fn table_for(&self, rate: Rate) -> Option<(&str, &EcnAtRate)> {
        let is_for_rate =
            |key: &str| key.parse().is_ok_and(|it: Rate| it.as_bps() == rate.as_bps().trunc());
        let mut tables = self.by_rate.iter().map(|(key, table)| (key.as_str(), table));
        tables.find(|(key, _)| is_for_rate(key))
    }

    /// Returns the thresholds that the scenario gives for ports of this `rate`. A value in that
    /// speed's own table wins over the value for all speeds.
    pub fn given_for(&self, rate: Rate) -> EcnAtRate {
        let own = self.table_for(rate).map(|(_, table)| *table).unwrap_or_default();
        EcnAtRate {
            kmin: own.kmin.or(self.kmin),
            kmax: own.kmax.or(self.kmax),
            pmax: own.pmax.or(self.pmax),
        }
    }

    /// Returns the equivalent settings for a fabric whose link rates and queue depths are all
    /// multiplied by `factor`.
    pub fn scaled(&self, factor: f64) -> Self {
        let scaled = |depth: Option<Bytes>| depth.map(|depth| depth.scaled(factor));
        let by_rate = self.by_rate.iter().filter_map(|(key, table)| {
            let table = EcnAtRate { kmin: scaled(table.kmin), kmax: scaled(table.kmax), ..*table };
            Some((Self::key_for(key.parse::<Rate>().ok()? * factor), table))
        });
        Self {
            kmin: scaled(self.kmin),
            kmax: scaled(self.kmax),
            pmax: self.pmax,
            by_rate: by_rate.collect(),
        }
    }

    pub(super) fn validate(&self) -> Result<(), Invalid> {
        require_fraction(self.pmax.unwrap_or(1.0), "switch.ecn.pmax")?;
        let mut spellings = BTreeMap::new();
        for (key, table) in &self.by_rate {
            let path = format!("switch.ecn.by_rate.{key}");
            let Ok(rate) = key.parse::<Rate>() else {
                let remedy = "name the table for a port speed, as in [switch.ecn.by_rate.400Gbps]";
                return Err(Invalid::new(&[&path], format!("`{key}` is not a rate"), remedy));
            };
            if let Some(other) = spellings.insert(Self::key_for(rate), key) {
                let problem = format!("`{other}` and `{key}` are the same port speed");
                return Err(Invalid::new(&[&path], problem, "spell it in one way"));
            }
            require_fraction(table.pmax.unwrap_or(1.0), &format!("{path}.pmax"))?;
        }
        Ok(())
    }
}
