//! Each node's name and tier, and what each port is joined to.

use fabric_records::{NodeName, NodeNames, Records, Tier};
use rustc_hash::FxHashMap;

pub struct FabricLayout {
    tiers: FxHashMap<u32, Tier>,
    peers: FxHashMap<(u32, u16), u32>,
    names: NodeNames,
}

impl FabricLayout {
    pub fn of(records: &Records) -> Self {
        Self {
            tiers: records.nodes.iter().map(|row| (row.node, row.tier)).collect(),
            peers: records.ports.iter().map(|port| ((port.node, port.port), port.peer)).collect(),
            names: NodeNames::from_rows(&records.nodes),
        }
    }

    pub fn peer(&self, node: u32, port: u16) -> Option<u32> {
        self.peers.get(&(node, port)).copied()
    }

    pub fn tier(&self, node: u32) -> Option<Tier> {
        self.tiers.get(&node).copied()
    }

    /// Such as `leaf-0` or `host-3`.
    pub fn name(&self, node: u32) -> NodeName {
        self.names.of(node)
    }
}
