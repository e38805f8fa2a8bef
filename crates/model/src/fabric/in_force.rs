//! The thresholds that switch ports really have, for showing to users. They depend on a port's speed and
//! on its switch.

use std::collections::BTreeMap;
use std::fmt;

use crate::ecn::PortEcn;
use crate::fabric::Fabric;
use crate::ids::NodeId;
use crate::topology::{Attachment, NodeName, Tier};
use crate::units::Rate;

/// The switch ports of one speed.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct PortGroup {
    /// Their link rate.
    pub rate: Rate,
    /// The tier of their switches, if ports of this speed differ between tiers.
    pub tier: Option<Tier>,
    /// Their switch, if it is named in the scenario and differs from its tier. If its table is for several, it is the first.
    pub switch: Option<NodeName>,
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

    /// Names the switches that do not mark although the scheme uses ECN, each with the key that says so, as in
    /// "leaf-1 (switch.named.leaf-1.ecn.enabled)".
    pub fn switches_without_ecn(&self) -> Option<String> {
        let mut by_key = BTreeMap::<_, Vec<_>>::new();
        for switch in self.topology.nodes().filter(|&node| !self.topology.is_host(node)) {
            if let Some(key) = self.key_that_stops_ecn(switch) {
                by_key.entry(key).or_default().push(self.topology.name(switch));
            }
        }
        let each = by_key.iter().map(|(key, switches)| match switches[..] {
            [only] => format!("{only} ({key})"),
            _ => format!("{} switches ({key})", switches.len()),
        });
        (!by_key.is_empty()).then(|| Vec::from_iter(each).join(", "))
    }

    /// Groups the switch ports by their `value`, which may depend only on their speed and their switch's settings.
    pub(super) fn in_force<T: Copy + PartialEq>(
        &self,
        mut value: impl FnMut(NodeId, &Attachment) -> Option<T>,
    ) -> Vec<InForce<T>> {
        let topology = &self.topology;
        let (mut found, mut named) = (BTreeMap::new(), BTreeMap::new());
        for switch in topology.nodes().filter(|&node| !topology.is_host(node)) {
            let (tier, table) = (Some(topology.tier(switch)), self.named_table(switch));
            for port in topology.ports(switch) {
                let Some(value) = value(switch, port) else { continue };
                let ports = PortGroup { rate: port.cable.rate, tier, switch: None };
                let key = (ports.rate.as_bps().to_bits(), tier);
                match table {
                    Some(table) => {
                        _ = named.entry((table.name, key)).or_insert((switch, ports, value))
                    }
                    None => _ = found.insert(key, InForce { ports, value }),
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
        named.retain(|_, (_, own, value)| {
            let covers = |it: PortGroup| it.rate == own.rate && it.tier.or(own.tier) == own.tier;
            !in_force.iter().any(|it| covers(it.ports) && it.value == *value)
        });
        in_force.extend(named.into_values().map(|(switch, ports, value)| InForce {
            ports: PortGroup { tier: None, switch: Some(topology.name(switch)), ..ports },
            value,
        }));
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

/// Writes, for example, "100Gbps ports", "100Gbps spine ports" or "100Gbps ports of leaf-1".
impl fmt::Display for PortGroup {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let tier = match self.tier {
            None | Some(Tier::Host) => "",
            Some(Tier::Leaf) => " leaf",
            Some(Tier::Spine) => " spine",
            Some(Tier::Core) => " core",
        };
        write!(f, "{}{tier} ports", self.rate)?;
        self.switch.map_or(Ok(()), |switch| write!(f, " of {switch}"))
    }
}
