//! Counts the parts of a topology.

use std::collections::BTreeMap;
use std::fmt;

use fabric_model::ids::NodeId;
use fabric_model::topology::{LinkProperties, Medium, Tier, Topology};
use fabric_model::units::Rate;

use super::Part;

/// What tells two parts of one name apart.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    Tier(Tier),
    /// A switch that has a chip or a buffer of its own in `[switch.named]`.
    Named(Tier, NodeId),
    /// A rate in bits a second.
    Rate(u64),
}

impl Kind {
    pub fn of(rate: Rate) -> Self {
        Self::Rate(rate.as_bps().round() as u64)
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Tier(tier) | Self::Named(tier, _) => {
                f.write_str(&format!("{tier:?}").to_lowercase())
            }
            Self::Rate(rate) => write!(f, "{}", Rate::from_bps(*rate as f64)),
        }
    }
}

/// Counts the parts. Each switch that `is_named` is a kind of its own.
pub(super) fn count(
    topology: &Topology,
    is_named: impl Fn(NodeId) -> bool,
) -> BTreeMap<(Part, Kind), u64> {
    let mut counts = BTreeMap::new();
    let mut add = |part, kind| *counts.entry((part, kind)).or_default() += 1;
    for node in topology.nodes() {
        let is_switch = !topology.is_host(node);
        if is_named(node) {
            add(Part::Switch, Kind::Named(topology.tier(node), node));
        } else if is_switch {
            add(Part::Switch, Kind::Tier(topology.tier(node)));
        } else if topology.nic_ports(node).next().is_some() {
            add(Part::Nic, Kind::of(topology.nic_rate(node)));
        }
        for port in topology.ports(node) {
            let (rate, is_fibre) = (Kind::of(port.cable.rate), is_fibre(port.cable));
            if is_switch {
                add(Part::SwitchPort, rate);
            } else if !topology.nic_ports(node).any(|own| own == port) {
                // A GPU reaches a separate storage network through a NIC of its own.
                add(Part::Nic, rate);
            }
            if is_fibre {
                add(Part::Optic, rate);
            }
            if node < port.peer {
                add(if is_fibre { Part::Fibre } else { Part::Copper }, rate);
            }
        }
    }
    counts
}

/// A link does not record its medium, but its delay shows it.
fn is_fibre(cable: LinkProperties) -> bool {
    match cable.length {
        Some(length) => cable.delay != Medium::Copper.delay(length),
        None => cable.delay > Medium::Copper.delay(Medium::usual_length(cable.delay)),
    }
}
