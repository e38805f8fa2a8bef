//! The settings of load balancing over equal-cost paths, and of route reconvergence.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::invalid::{Invalid, require, require_positive};
use crate::units::Duration;

/// How switches choose among equal-cost paths, and how soon they route around a failure.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RoutingSettings {
    /// How a switch spreads packets over equal-cost paths.
    pub balance: Balance,
    /// The hash function that maps a flow to a path.
    pub hash: Hash,
    /// How long a flow must be idle before it may change its path. Meta tried 256 and 512 µs.
    pub flowlet_gap: Duration,
    /// The number of entries in each switch's flowlet table. Flows that hash to the same entry
    /// change their path together.
    pub flowlet_entries: u32,
    /// How long a switch keeps its old routes after it hears that a link has failed or returned.
    /// Each switch takes between half of this time and all of it.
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

/// How a switch spreads packets over equal-cost paths.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Balance {
    /// A hash keeps each queue pair on one path.
    Ecmp,
    /// A queue pair gets a new random path whenever it has been idle for `flowlet_gap`.
    Flowlet,
    /// Every packet takes a random path.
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
