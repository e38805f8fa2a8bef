//! What real configuration calls a fabric's devices and ports.

use fabric_model::ids::{NodeId, PortId};
use fabric_model::topology::{NodeName, Topology};
use fabric_model::units::Rate;

/// A switch's operating system, which decides how its ports are named.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PortStyle {
    /// `Ethernet0`, `Ethernet4` and so on, by each port's first lane.
    Sonic,
    /// `swp1`, `swp2` and so on.
    Cumulus,
}

/// Returns the host name of the switch or server that `node` is or belongs to.
pub fn device(topology: &Topology, node: NodeId) -> String {
    match topology.name(node) {
        NodeName::Nic(server, _) | NodeName::Gpu(server, _) => format!("server-{server}"),
        NodeName::GivenNic(server, _) | NodeName::GivenGpu(server, _) => server.to_string(),
        name => name.to_string(),
    }
}

/// Returns the name of a `port` of `node`, which is unique within its [`device`].
///
/// A plain host has `eth0`, `eth1` and so on. A GPU server has `nic0`, `nic1` and so on, or `nic0p0`
/// and `nic0p1` for a NIC with several ports. A switch's ports keep the names that the scenario gives them, if
/// all have names of this `style`.
pub fn port(topology: &Topology, node: NodeId, port: PortId, style: PortStyle) -> String {
    let (ports, index) = (topology.ports(node), port.index());
    match topology.name(node) {
        NodeName::Nic(_, nic) | NodeName::GivenNic(_, nic) if ports.len() == 1 => {
            format!("nic{nic}")
        }
        NodeName::Nic(_, nic) | NodeName::GivenNic(_, nic) => format!("nic{nic}p{index}"),
        NodeName::Gpu(_, gpu) | NodeName::GivenGpu(_, gpu) => format!("gpu{gpu}p{index}"),
        _ if topology.is_host(node) => format!("eth{index}"),
        _ if has_given_names(topology, node, style) => topology.port_name(node, port),
        _ => match style {
            PortStyle::Cumulus => format!("swp{}", port.number()),
            PortStyle::Sonic => {
                // Cages for up to 200 Gb/s have four lanes, and those for faster ports have eight.
                let is_fast = ports.iter().any(|it| it.cable.rate > Rate::from_gbps(200.0));
                format!("Ethernet{}", index * if is_fast { 8 } else { 4 })
            }
        },
    }
}

fn has_given_names(topology: &Topology, switch: NodeId, style: PortStyle) -> bool {
    let prefix = match style {
        PortStyle::Sonic => "Ethernet",
        PortStyle::Cumulus => "swp",
    };
    let mut names = topology.port_ids(switch).map(|port| topology.given_port_name(switch, port));
    names.all(|name| name.is_some_and(|it| it.starts_with(prefix)))
}
