//! Who talks to whom, which follows from the topology alone.

use fabric_model::Fabric;
use fabric_model::ids::NodeId;

/// Every node that `id` has a cable to, once, in order.
pub(crate) fn neighbours(fabric: &Fabric, id: NodeId) -> Vec<NodeId> {
    let mut peers: Vec<_> = fabric.topology.ports(id).iter().map(|port| port.peer).collect();
    peers.sort_unstable();
    peers.dedup();
    peers
}

/// The node that remembers how far the journal of `host` has got: the one at its first port.
pub(crate) fn witness_of(fabric: &Fabric, host: NodeId) -> Option<NodeId> {
    let uplink = fabric.topology.ports(host).first();
    uplink.filter(|_| fabric.topology.is_host(host)).map(|uplink| uplink.peer)
}
