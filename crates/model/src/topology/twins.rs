//! Classes of twins, which are routing nodes of one kind that have the same neighbours.
//!
//! The leaves of a pod are twins, and so are the hosts on one leaf of each plane. Twins are equally far from
//! every other node, so a search needs to visit only one of them, and a forwarding table needs only one
//! entry for them.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::Topology;
use crate::ids::PortId;

/// The classes of a topology. Those that packets can be addressed to have the lowest numbers.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Twins {
    pub classes: Vec<Class>,
    /// The class of each routing node.
    pub class_of: Vec<u32>,
    /// How many classes have a host, or the only switch of one.
    pub destination_classes: usize,
    /// Where each node is found in a forwarding table.
    pub destinations: Vec<Destination>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Class {
    pub members: Vec<u32>,
    /// The classes with whose every member each of these has a link.
    pub neighbours: Vec<u32>,
    pub is_of_hosts: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Destination {
    pub class: u32,
    /// The position of the routing node in its class. A class that has any neighbour has no more members
    /// than that has ports.
    pub member: u16,
    /// The routing node's port to this node, or [`PortId::OUT_OF_BAND`] if it is this node.
    pub last_hop: PortId,
}

impl Twins {
    pub fn of(topology: &Topology) -> Self {
        let count = topology.routing_nodes.len();
        let mut twins = Self { class_of: vec![u32::MAX; count], ..Self::default() };
        let (mut known, mut positions) = (FxHashMap::default(), vec![0; count]);
        let mut add = |twins: &mut Self, routing_node: u32| {
            let index = routing_node as usize;
            if twins.class_of[index] != u32::MAX {
                return;
            }
            let own = &topology.routing_nodes[index];
            let is_of_hosts = topology.is_host(own.node);
            let key = (is_of_hosts, Vec::from_iter(own.neighbours.iter().map(|it| it.0)));
            let class = *known.entry(key).or_insert_with(|| {
                twins.classes.push(Class { is_of_hosts, ..Class::default() });
                twins.classes.len() as u32 - 1
            });
            let members = &mut twins.classes[class as usize].members;
            positions[index] = members.len() as u16;
            members.push(routing_node);
            twins.class_of[index] = class;
        };
        for host in topology.hosts() {
            add(&mut twins, topology.route_target(host).routing_node);
        }
        twins.destination_classes = twins.classes.len();
        for routing_node in 0..count as u32 {
            add(&mut twins, routing_node);
        }
        for class in &mut twins.classes {
            let links = &topology.routing_nodes[class.members[0] as usize].neighbours;
            class.neighbours.extend(links.iter().map(|it| twins.class_of[it.0 as usize]));
            class.neighbours.sort_unstable();
            class.neighbours.dedup();
            class.neighbours.shrink_to_fit();
        }
        twins.destinations.extend(topology.route_targets.iter().map(|target| Destination {
            class: twins.class_of[target.routing_node as usize],
            member: positions[target.routing_node as usize],
            last_hop: target.last_hop.unwrap_or(PortId::OUT_OF_BAND),
        }));
        twins
    }
}
