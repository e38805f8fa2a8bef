//! What can be said about a whole operation before it runs: how much it sends, and whether the
//! fabric has the routes that it needs.

use std::collections::{BTreeMap, BTreeSet};

use super::pattern::{Connection, ConnectionId, Pattern};
use super::{Schedule, line_of};
use crate::ids::NodeId;
use crate::invalid::Invalid;
use crate::topology::Topology;
use crate::workload::collective::network_hops::NetworkHop;
use crate::workload::collective::{Call, Communicator, Operation, Volume};

/// The volume of a larger all-to-all or gather is scaled up from about this many of its connections.
const MAX_CONNECTIONS_COUNTED: usize = 1 << 20;

fn connections_of(pattern: &impl Pattern, sender: usize) -> impl Iterator<Item = Connection> {
    let numbers = 0..pattern.connections_per_rank();
    numbers.filter_map(move |number| pattern.connection(ConnectionId::new(sender, number)))
}

impl Schedule {
    pub fn volume(&self, call: &Call, communicator: &Communicator) -> Volume {
        let pattern = self.pattern(call, communicator);
        let ranks = communicator.ranks();
        let counted = match call.operation {
            Operation::AllToAll | Operation::Gather => {
                (MAX_CONNECTIONS_COUNTED / pattern.connections_per_rank() as usize).clamp(1, ranks)
            }
            _ => ranks,
        };
        let weight = ranks as f64 / counted as f64;
        let (line, data_in_line) = line_of(self.protocol);
        let mut volume = Volume::default();
        for sender in 0..counted {
            for Connection { receiver, slices, bytes, .. } in connections_of(&pattern, sender) {
                let legs = communicator.route(sender, receiver, self.uses_pxn).len() as f64 - 1.0;
                let (network_legs, stripes) = match communicator.share_server(sender, receiver) {
                    true => (0.0, 1.0),
                    false => (1.0, f64::from(self.stripes)),
                };
                let bytes = weight * bytes * line as f64 / data_in_line as f64;
                volume.messages += weight * f64::from(slices) * legs * stripes;
                volume.network_messages += weight * f64::from(slices) * network_legs * stripes;
                volume.network_bytes += bytes * network_legs;
                volume.scale_up_bytes += bytes * (legs - network_legs);
            }
        }
        volume
    }

    /// Returns the connections of `sender` that cross the network.
    pub fn network_hops(
        &self,
        call: &Call,
        communicator: &Communicator,
        sender: usize,
    ) -> Vec<NetworkHop> {
        let pattern = self.pattern(call, communicator);
        let hop = |Connection { receiver, bytes, .. }| {
            let (src, dst) = communicator.network_hop(sender, receiver, self.uses_pxn)?;
            Some(NetworkHop { src, dst, bytes })
        };
        connections_of(&pattern, sender).filter_map(hop).collect()
    }

    /// Returns how many messages a slice that crosses the network is split into.
    pub fn stripes(&self) -> f64 {
        self.stripes.into()
    }

    /// Refuses a schedule in which two hosts that have no route between them would send to each other.
    pub(super) fn check_routes(
        &self,
        call: &Call,
        communicator: &Communicator,
        topology: &Topology,
    ) -> Result<(), Invalid> {
        let pattern = self.pattern(call, communicator);
        let is_all_to_all = call.operation == Operation::AllToAll;
        let typical =
            if is_all_to_all { typical_ranks(communicator, topology) } else { Vec::new() };
        let is_cut = |sender, receiver, uses_pxn| {
            let hop = communicator.network_hop(sender, receiver, uses_pxn);
            hop.filter(|&(exit, entry)| !topology.connects(exit, entry))
        };
        for sender in 0..communicator.ranks() {
            let receivers = match call.operation {
                Operation::AllToAll => &typical,
                Operation::Gather => &vec![call.root as usize],
                _ => &connections_of(&pattern, sender).map(|it| it.receiver).collect(),
            };
            for &receiver in receivers {
                let Some((exit, entry)) = is_cut(sender, receiver, self.uses_pxn) else { continue };
                let would_pxn_help = is_cut(sender, receiver, true).is_none();
                return Err(unreachable(exit, entry, would_pxn_help, topology));
            }
        }
        Ok(())
    }
}

/// Says why the NIC of `exit` cannot send to that of `entry`, and what to do about it.
fn unreachable(exit: NodeId, entry: NodeId, would_pxn_help: bool, topology: &Topology) -> Invalid {
    let are_on_different_rails = [exit, entry].iter().all(|&it| topology.server_of(it).is_some())
        && topology.local_index(exit) != topology.local_index(entry);
    let (reason, remedy) = if would_pxn_help {
        (
            ", because no switch joins their rails and PXN is off",
            "set `nccl.pxn_disable` to false, so that data can change rails in a server, or use a \
             rail-optimised fabric",
        )
    } else if are_on_different_rails {
        (
            ", because no switch joins their rails and no scale-up domain has a NIC on both",
            "make `servers.domain` whole servers, keep the ranks on the rails of one domain, or \
             use a rail-optimised fabric",
        )
    } else {
        ("", "link them through switches, or use other hosts; a host forwards nothing")
    };
    let (exit, entry) = (topology.name(exit), topology.name(entry));
    Invalid::new(&["ranks"], format!("{entry} is unreachable from {exit}{reason}"), remedy)
}

/// Returns some ranks that can stand for all as receivers. NICs on one rail that have the same
/// neighbours are reached from the same hosts. Two of each kind are kept, in different servers, so that
/// every sender has one that it reaches through the network.
fn typical_ranks(communicator: &Communicator, topology: &Topology) -> Vec<usize> {
    let mut by_kind = BTreeMap::<_, Vec<usize>>::new();
    for rank in 0..communicator.ranks() {
        let nic = communicator.nic(rank);
        let neighbours = BTreeSet::from_iter(topology.nic_ports(nic).map(|port| port.peer));
        let kept = by_kind.entry((topology.local_index(nic), neighbours)).or_default();
        if kept.len() < 2 && kept.iter().all(|&other| !communicator.share_server(other, rank)) {
            kept.push(rank);
        }
    }
    by_kind.into_values().flatten().collect()
}
