//! The ECN thresholds that a scenario gives. [`crate::ecn`] works out the ones in force.

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::invalid::{Invalid, require_fraction};
use crate::units::{Bytes, Rate};

/// ECN marking, by the depth of the queue as a packet leaves it.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct EcnSettings {
    /// Kmin: nothing is marked up to this depth. If it is unset and its default is above the `max`
    /// that you give, it keeps the scheme's ratio to that `max`.
    pub kmin: Option<Bytes>,
    /// Kmax: everything is marked above this depth. If it is unset and its default is below the
    /// `min` that you give, it keeps the scheme's ratio to that `min`.
    pub kmax: Option<Bytes>,
    /// Pmax: the share marked just under `max`.
    pub pmax: Option<f64>,
    /// Thresholds for the ports of one speed, as in `[switch.ecn.by_rate.400Gbps]`. They replace
    /// those of `[switch.ecn]` on such ports, unless a later `--set` gives those again.
    pub by_rate: BTreeMap<String, EcnAtRate>,
}

/// ECN thresholds for the ports of one speed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct EcnAtRate {
    /// Kmin on these ports.
    pub kmin: Option<Bytes>,
    /// Kmax on these ports.
    pub kmax: Option<Bytes>,
    /// Pmax on these ports.
    pub pmax: Option<f64>,
}

impl EcnSettings {
    /// The name of the table in `by_rate` for ports of this `rate`. It has no decimal point, because
    /// `--set` would split its key there.
    pub fn key_for(rate: Rate) -> String {
        let bps = rate.as_bps() as u64;
        let units = [("Gbps", 1_000_000_000), ("Mbps", 1_000_000), ("kbps", 1_000)];
        let whole = units.into_iter().find(|&(_, scale)| bps.is_multiple_of(scale));
        let (unit, scale) = whole.unwrap_or(("bps", 1));
        format!("{}{unit}", bps / scale)
    }

    /// The table in `by_rate` for ports of this `rate`, with its name as the scenario spells it.
    pub fn table_for(&self, rate: Rate) -> Option<(&str, &EcnAtRate)> {
        let is_for_rate =
            |key: &str| key.parse().is_ok_and(|it: Rate| it.as_bps() == rate.as_bps().trunc());
        let mut tables = self.by_rate.iter().map(|(key, table)| (key.as_str(), table));
        tables.find(|(key, _)| is_for_rate(key))
    }

    /// All that is given for ports of this `rate`.
    pub(crate) fn given_for(&self, rate: Rate) -> EcnAtRate {
        let own = self.table_for(rate).map(|(_, table)| *table).unwrap_or_default();
        EcnAtRate {
            kmin: own.kmin.or(self.kmin),
            kmax: own.kmax.or(self.kmax),
            pmax: own.pmax.or(self.pmax),
        }
    }

    /// The same settings for a fabric whose rates and depths are all multiplied by `factor`.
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
