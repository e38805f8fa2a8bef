//! The `[[random_faults]]` tables.

use fabric_model::fault::{Fault, FaultKind};
use fabric_model::ids::NodeId;
use fabric_model::invalid::{Invalid, require};
use fabric_model::random::Random;
use fabric_model::topology::Topology;
use fabric_model::units::{Duration, Time};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{Kind, MOST};

/// Faults drawn from the seed. Every scheme meets the same ones.
#[derive(Debug, Clone, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct RandomFaults {
    /// How many.
    pub count: u32,
    /// Each is one of these, with equal chances. By default, any but those that need a `rate` or a `ber`, which
    /// cannot be drawn here.
    #[serde(default = "all_kinds")]
    kinds: Vec<Kind>,
    /// What they strike. A link between a host and a switch counts as the host's.
    #[serde(default)]
    strike: Targets,
    /// None begins before this.
    #[serde(default)]
    start: Duration,
    /// They begin at uniformly random times within this much of `start`.
    within: Duration,
    /// Each lasts a uniformly random time up to this.
    longest: Duration,
    /// The share of them that last for ever instead.
    // Off by default, so that every fault heals. Set it to test a fabric that must do without a
    // node or a link for good. No gain was measured, and no journal entry covers it; see
    // docs/faults.md.
    #[serde(default)]
    permanent: f64,
}

/// What random faults strike.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
enum Targets {
    /// Hosts and switches, with equal chances however few the switches are.
    #[default]
    Both,
    /// Only hosts.
    Hosts,
    /// Only switches.
    Switches,
}

fn all_kinds() -> Vec<Kind> {
    vec![Kind::LinkDown, Kind::Crash, Kind::Isolate, Kind::Freeze, Kind::PauseStorm]
}

impl RandomFaults {
    pub fn validate(&self, topology: &Topology) -> Result<(), Invalid> {
        require(self.count <= MOST, "count", &format!("at most {MOST}"))?;
        require(!self.kinds.is_empty(), "kinds", "a list of one kind or more")?;
        let degrades = self.kinds.iter().any(|it| matches!(it, Kind::SlowLink | Kind::BitErrors));
        require(
            !degrades,
            "kinds",
            "without `slow_link` and `bit_errors`, which `[failures]` can draw",
        )?;
        let slows_hosts = self.kinds.iter().any(|it| it.slows_a_host());
        require(
            !slows_hosts,
            "kinds",
            "without `slow_receiver` and `slow_sender`, which need a `rate`",
        )?;
        require((0.0..=1.0).contains(&self.permanent), "permanent", "0 to 1")?;
        require(!self.groups(topology).is_empty(), "strike", "something that the fabric has")
    }

    /// The faults of the table at position `number`.
    pub fn draw(&self, topology: &Topology, seed: u64, number: u64) -> Vec<Fault> {
        let (groups, mut random) = (self.groups(topology), Random::new(seed, "faults", number));
        let draw_one = |_| {
            let group = &groups[random.below(groups.len())];
            let node = group[random.below(group.len())];
            let kind = self.kinds[random.below(self.kinds.len())].of_node().unwrap_or_else(|| {
                let peers = topology.ports(node).iter().map(|link| link.peer);
                let mut choice: Vec<_> = peers.clone().filter(|&p| !topology.is_host(p)).collect();
                if choice.is_empty() {
                    choice = peers.collect();
                }
                FaultKind::LinkDown { peer: choice[random.below(choice.len())], port: None }
            });
            let from = Time::ZERO + self.start + self.within.scaled(random.unit());
            let until = from + self.longest.scaled(random.unit());
            let until = if random.unit() < self.permanent { Time::NEVER } else { until };
            Fault { from, until, node, kind }
        };
        (0..self.count).map(draw_one).collect()
    }

    /// The hosts and the switches that may be struck, leaving out a group that has none.
    fn groups(&self, topology: &Topology) -> Vec<Vec<NodeId>> {
        let linked = topology.nodes().filter(|&node| !topology.ports(node).is_empty());
        let (hosts, switches): (Vec<_>, Vec<_>) = linked.partition(|&node| topology.is_host(node));
        let groups = [(hosts, Targets::Switches), (switches, Targets::Hosts)].into_iter();
        let wanted = groups.filter(|(group, unless)| !group.is_empty() && self.strike != *unless);
        wanted.map(|(group, _)| group).collect()
    }
}
