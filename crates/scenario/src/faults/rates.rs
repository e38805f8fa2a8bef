//! The `[failures]` table: how often the parts of a fabric fail.
//!
//! A part fails once in years, and a run lasts for seconds. So each seed simulates one failure, and the
//! seeds take the rates in turn. The verdict then weighs what each kind of failure cost by how often it happens.

use fabric_model::fault::{FailureKind, FailurePlan, Fault};
use fabric_model::ids::{NodeId, PortId};
use fabric_model::invalid::{Invalid, require, require_positive};
use fabric_model::random::Random;
use fabric_model::topology::{Tier, Topology};
use fabric_model::units::{Duration, Rate, Time};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{Effect, Kind};
use crate::document::TomlNode;
use crate::error::Error;

/// How often parts fail. Each seed has one such failure, and the verdict gives the GPU-hours that
/// failures cost in a year.
#[derive(Debug, Clone, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Failures {
    /// When each seed's failure begins. Every job must end an iteration before then, and have two more.
    at: Duration,
    /// What a job loses if a failure ends it: the time to start again, and the work since its last checkpoint.
    restart: Duration,
    /// The kinds of failure, which the seeds take in turn.
    rates: Vec<FailureRate>,
}

/// One kind of failure.
#[derive(Debug, Clone, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct FailureRate {
    /// What it does.
    kind: Kind,
    /// The parts of which it strikes one, drawn at random.
    of: Parts,
    /// How often it strikes each of those parts in a year.
    per_year: f64,
    /// How long it lasts, which is usually the time to repair the part.
    #[serde(rename = "for")]
    lasts: Duration,
    /// The rate that a `slow_link` has.
    rate: Option<Rate>,
    /// The share of bits that `bit_errors` corrupts.
    ber: Option<f64>,
}

/// The parts of a fabric that fail alike.
#[derive(Debug, Clone, Copy, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
enum Parts {
    /// The links of hosts.
    HostLinks,
    /// The links between switches.
    SwitchLinks,
    /// The switches that have hosts.
    Leaves,
    /// The switches that are attached to a leaf, but to no host.
    Spines,
    /// All other switches.
    Cores,
}

impl Failures {
    /// Checks it against `topology`. Errors point into its `table`.
    pub fn validate(&self, topology: &Topology, table: &TomlNode) -> Result<(), Error> {
        let is_list = (1..=100).contains(&self.rates.len());
        require(is_list, "rates", "a list of 1 to 100 kinds of failure")
            .and(require_positive(self.at, "at"))
            .map_err(|invalid| table.locate_error(invalid))?;
        let mut rates = self.rates.iter().zip(table.items("rates"));
        rates.try_for_each(|(it, table)| {
            it.validate(topology).map_err(|invalid| table.locate_error(invalid))
        })
    }

    fn drawn_by(&self, seed: u64) -> usize {
        (seed.wrapping_sub(1) % self.rates.len() as u64) as usize
    }

    /// Returns the failure of `seed`.
    pub fn draw(&self, topology: &Topology, seed: u64) -> Fault {
        let rate = &self.rates[self.drawn_by(seed)];
        let parts = rate.of.all(topology);
        let (node, port) = parts[Random::new(seed, "failures", 0).below(parts.len())];
        let from = Time::ZERO + self.at;
        let kind = rate.effect().on_part(node, port, topology).expect("every part was checked");
        Fault { from, until: from + rate.lasts, node, kind }
    }

    pub fn plan(&self, topology: &Topology, seed: u64) -> FailurePlan {
        let word = |value: serde_json::Value| value.as_str().unwrap_or_default().replace('_', " ");
        let kind = |it: &FailureRate| FailureKind {
            name: format!(
                "{} ({})",
                word(serde_json::json!(it.kind)),
                word(serde_json::json!(it.of))
            ),
            per_year: it.per_year * it.of.all(topology).len() as f64,
            lasts: it.lasts,
        };
        let kinds = self.rates.iter().map(kind).collect();
        FailurePlan {
            kinds,
            drawn: self.drawn_by(seed),
            at: Time::ZERO + self.at,
            restart: self.restart,
        }
    }
}

impl FailureRate {
    fn effect(&self) -> Effect {
        Effect { kind: self.kind, rate: self.rate, ber: self.ber, priority: None }
    }

    fn validate(&self, topology: &Topology) -> Result<(), Invalid> {
        require((0.0..=1e6).contains(&self.per_year), "per_year", "from 0 to 1000000")?;
        require_positive(self.lasts, "for")?;
        let parts = self.of.all(topology);
        require(!parts.is_empty(), "of", "something that the fabric has")?;
        parts
            .into_iter()
            .try_for_each(|(node, port)| self.effect().on_part(node, port, topology).map(drop))
    }
}

impl Parts {
    /// Lists each switch, or one end of each link.
    fn all(self, topology: &Topology) -> Vec<(NodeId, Option<PortId>)> {
        let switches = |tier| {
            topology.nodes().filter(|&it| topology.tier(it) == tier).map(|it| (it, None)).collect()
        };
        let links = |has_host| {
            let ends = topology
                .nodes()
                .flat_map(|node| topology.port_ids(node).map(move |port| (node, port)));
            let is_wanted = |&(node, port): &(NodeId, PortId)| {
                let peer = topology.ports(node)[port.index()].peer;
                node < peer && (topology.is_host(node) || topology.is_host(peer)) == has_host
            };
            ends.filter(is_wanted).map(|(node, port)| (node, Some(port))).collect()
        };
        match self {
            Self::HostLinks => links(true),
            Self::SwitchLinks => links(false),
            Self::Leaves => switches(Tier::Leaf),
            Self::Spines => switches(Tier::Spine),
            Self::Cores => switches(Tier::Core),
        }
    }
}
