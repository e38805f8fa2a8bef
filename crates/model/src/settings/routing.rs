//! How switches choose among equally short paths.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::invalid::{Invalid, require, require_positive};
use crate::units::Duration;

/// How switches choose among equally short paths.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RoutingSettings {
    /// How often the choice is made afresh.
    pub balance: Balance,
    /// How a flow is hashed onto a path.
    pub hash: Hash,
    /// The silence after which a flow may change its path. Meta tried 256 and 512 µs.
    pub flowlet_gap: Duration,
    /// The entries in each switch's table of flowlets. Flows that hash to one entry move together.
    pub flowlet_entries: u32,
    /// How long routes stay stale. Each switch takes between half of this and all of it, after it
    /// hears that a link has failed or returned.
    pub reconvergence: Duration,
}

impl Default for RoutingSettings {
    fn default() -> Self {
        Self {
            balance: Balance::Ecmp,
            hash: Hash::Seeded,
            flowlet_gap: Duration::from_micros(256),
            flowlet_entries: 4096,
            reconvergence: Duration::from_millis(1),
        }
    }
}

/// How often a switch chooses a path afresh.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Balance {
    /// Never: a hash keeps each connection to one path.
    Ecmp,
    /// At random, whenever a connection has been silent for `flowlet_gap`.
    Flowlet,
    /// At random, for every packet.
    Spray,
}

impl RoutingSettings {
    pub(super) fn validate(&self) -> Result<(), Invalid> {
        require_positive(self.flowlet_gap, "routing.flowlet_gap")?;
        let fits = (1..=1 << 16).contains(&self.flowlet_entries);
        require(fits, "routing.flowlet_entries", "1 to 65536")
    }
}

/// How switches hash a packet's addresses and ports.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Hash {
    /// Source ports and each switch's key are drawn from the seed.
    #[default]
    Seeded,
    /// MurmurHash3 keyed by the switch's id, with source ports counted from 10000 and the
    /// destination port 99 + seed. Seed 1 gives each flow the path that it has in HPCC's ns-3.
    Murmur3,
}
