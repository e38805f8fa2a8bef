//! What real configuration calls a fabric's devices and ports.

use std::collections::{BTreeMap, BTreeSet};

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

/// The name of every port in the files for one operating system. Each is unique within its [`device`].
///
/// A port keeps the name that the scenario gives it, unless it is a switch's and that system has no such names.
/// Any other gets the first name of the usual form that is free.
#[derive(Debug)]
pub struct PortNames(Vec<Vec<String>>);

impl PortNames {
    /// Names the ports of `topology` in this `style`.
    pub fn of(topology: &Topology, style: PortStyle) -> Self {
        let mut taken = BTreeMap::<_, BTreeSet<String>>::new();
        for node in topology.nodes() {
            let given = topology.port_ids(node).filter_map(|it| topology.given_port_name(node, it));
            taken.entry(device(topology, node)).or_default().extend(given.map(str::to_owned));
        }
        // Two NICs of a server may have been given the same name, and only the first can keep it.
        let mut kept = BTreeSet::new();
        let step = gpus_per_nic(topology);
        let of_node = |node| {
            let (device, usual) = (
                device(topology, node),
                usual_names(topology, node, part(topology, node, step), style),
            );
            let (taken, mut next) = (taken.get_mut(&device).expect("it was added"), 0);
            let name = |port: PortId| {
                let given = topology.given_port_name(node, port);
                let given = given.filter(|it| topology.is_host(node) || style.has(it));
                if let Some(name) = given.filter(|&it| kept.insert((device.clone(), it))) {
                    return name.to_owned();
                }
                let mut candidates = (next.max(port.index())..).map(|it| (it, usual(it)));
                let (index, name) =
                    candidates.find(|it| taken.insert(it.1.clone())).expect("they never end");
                next = index + 1;
                name
            };
            topology.port_ids(node).map(name).collect()
        };
        Self(topology.nodes().map(of_node).collect())
    }

    /// Returns the name of a `port` of `node`.
    pub fn at(&self, node: NodeId, port: PortId) -> &str {
        &self.0[node.index()][port.index()]
    }

    /// Returns these names, but with those that the scenario gives the ports of switches, whatever their form.
    pub fn with_given(&self, topology: &Topology) -> Self {
        let of_node = |node| {
            let given =
                |port| topology.given_port_name(node, port).filter(|_| !topology.is_host(node));
            topology
                .port_ids(node)
                .map(|it| given(it).unwrap_or(self.at(node, it)).to_owned())
                .collect()
        };
        Self(topology.nodes().map(of_node).collect())
    }
}

impl PortStyle {
    /// Returns whether a switch's port can have this `name`. A name such as `etp5` or `Ethernet5/1` is only an alias
    /// in SONiC, by which no table is keyed.
    fn has(self, name: &str) -> bool {
        match self {
            Self::Sonic => name.starts_with("Ethernet") && !name.contains('/'),
            Self::Cumulus => name.starts_with("swp"),
        }
    }
}

/// Returns what the port of `node` with some index is called if the scenario does not say.
///
/// A plain host has `eth0`, `eth1` and so on. A GPU server has `nic0`, `nic1` and so on, or `nic0p0`
/// and `nic0p1` for a NIC with several ports.
fn usual_names(
    topology: &Topology,
    node: NodeId,
    part: Option<(&str, u32)>,
    style: PortStyle,
) -> impl Fn(usize) -> String {
    let (ports, is_host) = (topology.ports(node), topology.is_host(node));
    // Cages for up to 200 Gb/s have four lanes, and those for faster ports have eight.
    let lanes = if ports.iter().any(|it| it.cable.rate > Rate::from_gbps(200.0)) { 8 } else { 4 };
    move |index| match (part, style) {
        (Some(("nic", nic)), _) if ports.len() == 1 && index == 0 => format!("nic{nic}"),
        (Some((kind, number)), _) => format!("{kind}{number}p{index}"),
        _ if is_host => format!("eth{index}"),
        (_, PortStyle::Cumulus) => format!("swp{}", index + 1),
        (_, PortStyle::Sonic) => format!("Ethernet{}", index * lanes),
    }
}

/// Returns how many GPUs of a server there are for each NIC, whether or not every NIC has a cable.
pub fn gpus_per_nic(topology: &Topology) -> u32 {
    let gpus = topology.servers().next().map_or(1, |it| topology.hosts_of(it).len() as u32);
    let with_nics =
        topology.hosts().filter(|&it| topology.server_of(it).is_some() && topology.has_nic(it));
    let indices = BTreeSet::from_iter(with_nics.map(|it| topology.local_index(it)));
    let divides_all = |&step: &u32| indices.iter().chain([&gpus]).all(|it| it.is_multiple_of(step));
    (1..=gpus).rfind(divides_all).unwrap_or(1)
}

/// Returns whether `node` is a "nic" of a server or a "gpu" without one, and its number there. A NIC without a
/// cable keeps its number, as in a scenario's `cables`, so this needs the [`gpus_per_nic`].
pub fn part(topology: &Topology, node: NodeId, gpus_per_nic: u32) -> Option<(&'static str, u32)> {
    let index = topology.server_of(node).map(|_| topology.local_index(node))?;
    Some(if topology.has_nic(node) { ("nic", index / gpus_per_nic) } else { ("gpu", index) })
}
