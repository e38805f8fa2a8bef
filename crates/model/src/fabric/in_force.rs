//! The thresholds that switch ports really have, for showing to users. They depend on a port's speed and
//! on its switch's tier.

use std::collections::BTreeMap;
use std::fmt;

use crate::ecn::PortEcn;
use crate::fabric::Fabric;
use crate::ids::NodeId;
use crate::topology::{Attachment, Tier};
use crate::units::Rate;

/// The switch ports of one speed.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct PortGroup {
    /// Their link rate.
    pub rate: Rate,
    /// The tier of their switches, if ports of this speed differ between tiers.
    pub tier: Option<Tier>,
}

/// A value, with the ports that have it.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct InForce<T> {
    /// The ports that have the value.
    pub ports: PortGroup,
    /// What they have.
    pub value: T,
}

impl Fabric {
    /// Returns the ECN thresholds of all switch ports, slowest first. There are none if the scheme does not
    /// use ECN.
    pub fn ecn_in_force(&self) -> Vec<InForce<PortEcn>> {
        self.in_force(|switch, port| self.ecn_at(switch, port.cable.rate))
    }

    /// Groups the switch ports by their `value`, which may depend only on their speed and tier.
    pub(super) fn in_force<T: Copy + PartialEq>(
        &self,
        mut value: impl FnMut(NodeId, &Attachment) -> Option<T>,
    ) -> Vec<InForce<T>> {
        let topology = &self.topology;
        let mut found = BTreeMap::new();
        for switch in topology.nodes().filter(|&node| !topology.is_host(node)) {
            for port in topology.ports(switch) {
                let ports = PortGroup { rate: port.cable.rate, tier: Some(topology.tier(switch)) };
                if let Some(value) = value(switch, port) {
                    found.insert(
                        (ports.rate.as_bps().to_bits(), ports.tier),
                        InForce { ports, value },
                    );
                }
            }
        }
        let mut in_force = Vec::new();
        for tiers in
            Vec::from_iter(found.into_values()).chunk_by(|a, b| a.ports.rate == b.ports.rate)
        {
            let InForce { ports, value } = tiers[0];
            if tiers.iter().all(|it| it.value == value) {
                in_force.push(InForce { ports: PortGroup { tier: None, ..ports }, value });
            } else {
                in_force.extend(tiers);
            }
        }
        in_force
    }
}

/// Describes ECN `thresholds`, separated by semicolons.
pub fn describe_ecn(thresholds: &[InForce<PortEcn>]) -> String {
    Vec::from_iter(thresholds.iter().map(ToString::to_string)).join("; ")
}

/// Writes, for example, "Kmin 400kB, Kmax 1.6MB, Pmax 20% on 100Gbps ports". The values are exact,
/// and in the notation of scenario files.
impl fmt::Display for InForce<PortEcn> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let PortEcn { kmin, kmax, pmax, .. } = self.value;
        let percent = (pmax * 1e8).round() / 1e6;
        write!(f, "Kmin {kmin}, Kmax {kmax}, Pmax {percent}% on {}", self.ports)
    }
}

/// Writes, for example, "100Gbps ports" or "100Gbps spine ports".
impl fmt::Display for PortGroup {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let tier = match self.tier {
            None | Some(Tier::Host) => "",
            Some(Tier::Leaf) => " leaf",
            Some(Tier::Spine) => " spine",
            Some(Tier::Core) => " core",
        };
        write!(f, "{}{tier} ports", self.rate)
    }
}
