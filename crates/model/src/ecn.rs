//! The ECN thresholds in force, for each speed of switch port in a fabric.
//!
//! A threshold that the scenario gives is used as it is. Only a scheme's defaults, which are quoted
//! for 100 Gb/s, are scaled by a port's speed.

use serde::{Deserialize, Serialize};

use crate::invalid::Invalid;
use crate::schemes::EcnDefaults;
use crate::settings::{EcnAtRate, EcnSettings};
use crate::topology::Topology;
use crate::units::{Bytes, Rate};

/// The thresholds of the switch ports of one speed.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct PortEcn {
    /// The link rate of these ports.
    pub rate: Rate,
    /// No packet is marked while the queue is at most this deep.
    pub kmin: Bytes,
    /// Every packet is marked while the queue is deeper than this.
    pub kmax: Bytes,
    /// The marking probability at `kmax`. It rises linearly from zero at `kmin`.
    pub pmax: f64,
}

/// The ECN thresholds of every switch port. The table is empty if the scheme does not use ECN.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct EcnTable {
    /// One entry for each link rate, slowest first.
    by_rate: Vec<PortEcn>,
    /// The lowest Kmin of any port. Most packets leave a queue that is no deeper than this, so the
    /// switch can skip looking up their port's thresholds.
    pub(crate) lowest_kmin: Bytes,
}

impl EcnTable {
    /// Takes the thresholds that the scenario has `given`, and fills in the rest from the scheme's
    /// `defaults`, which are `None` if the scheme does not use ECN.
    pub fn new(
        defaults: Option<EcnDefaults>,
        given: &EcnSettings,
        topology: &Topology,
    ) -> Result<Self, Invalid> {
        let Some(defaults) = defaults else { return Ok(Self::from_iter([])) };
        let rates = topology.switch_port_rates().into_iter();
        rates.map(|rate| PortEcn::new(rate, defaults, given)).collect()
    }

    /// Returns one entry for each link rate, slowest first.
    pub fn by_rate(&self) -> &[PortEcn] {
        &self.by_rate
    }

    /// Returns the thresholds of the ports of this `rate`, if there are any.
    pub fn at(&self, rate: Rate) -> Option<PortEcn> {
        self.by_rate.iter().copied().find(|ecn| ecn.rate == rate)
    }

    /// Returns settings that reproduce exactly these thresholds, whatever the scheme's defaults
    /// are.
    pub fn as_settings(&self) -> EcnSettings {
        let given = |ecn: &PortEcn| EcnAtRate {
            kmin: Some(ecn.kmin),
            kmax: Some(ecn.kmax),
            pmax: Some(ecn.pmax),
        };
        if let [only] = &self.by_rate[..] {
            let EcnAtRate { kmin, kmax, pmax } = given(only);
            return EcnSettings { kmin, kmax, pmax, ..EcnSettings::default() };
        }
        let tables = self.by_rate.iter().map(|ecn| (EcnSettings::key_for(ecn.rate), given(ecn)));
        EcnSettings { by_rate: tables.collect(), ..EcnSettings::default() }
    }
}

impl FromIterator<PortEcn> for EcnTable {
    fn from_iter<I: IntoIterator<Item = PortEcn>>(by_rate: I) -> Self {
        let by_rate = Vec::from_iter(by_rate);
        let lowest_kmin = by_rate.iter().map(|ecn| ecn.kmin).min().unwrap_or(Bytes::MAX_INPUT);
        Self { by_rate, lowest_kmin }
    }
}

impl PortEcn {
    fn new(rate: Rate, defaults: EcnDefaults, settings: &EcnSettings) -> Result<Self, Invalid> {
        let given = settings.given_for(rate);
        let at_rate =
            |depth: Bytes| depth.scaled(rate.ratio(Rate::REFERENCE)).min(Bytes::MAX_INPUT);
        let (default_min, default_max) = (at_rate(defaults.min), at_rate(defaults.max));
        let ratio = defaults.max.as_f64().max(1.0) / defaults.min.as_f64().max(1.0);
        let (kmin, kmax) = match (given.kmin, given.kmax) {
            // If only one threshold is given and the default for the other would be on its wrong
            // side, the other is moved, keeping the ratio between the defaults.
            (Some(min), None) if min > default_max => {
                (min, min.scaled(ratio).clamp(min, Bytes::MAX_INPUT))
            }
            (None, Some(max)) if max < default_min => (max.scaled(1.0 / ratio).min(max), max),
            (min, max) => (min.unwrap_or(default_min), max.unwrap_or(default_max)),
        };
        if kmin > kmax {
            let own = settings.table_for(rate).map(|(key, _)| format!("switch.ecn.by_rate.{key}"));
            let table = own.as_deref().unwrap_or("switch.ecn");
            return Err(Invalid::new(
                &[&format!("{table}.kmin"), &format!("{table}.kmax"), "switch.ecn"],
                format!("on {rate} ports, marking would start at {kmin}, above its end at {kmax}"),
                format!("set `{table}.kmin` no higher than `{table}.kmax`"),
            ));
        }
        Ok(Self { rate, kmin, kmax, pmax: given.pmax.unwrap_or(defaults.probability) })
    }
}
