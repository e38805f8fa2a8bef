//! Who talks to whom, which follows from the topology and the placement of nodes alone.

use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use fabric_model::random::mix;
use fabric_model::topology::Tier;

/// Every node that `id` has a cable to, once, in order.
pub(crate) fn neighbours(fabric: &Fabric, id: NodeId) -> Vec<NodeId> {
    let mut peers: Vec<_> = fabric.topology.ports(id).iter().map(|port| port.peer).collect();
    peers.sort_unstable();
    peers.dedup();
    peers
}

/// The nodes that remember how far the journal of `host` has got: all its neighbours. A switch has
/// none.
pub(crate) fn leaves_of(fabric: &Fabric, host: NodeId) -> Vec<NodeId> {
    if fabric.topology.is_host(host) { neighbours(fabric, host) } else { Vec::new() }
}

/// The hosts that share a machine with this `leaf`, if all the switches next to it do too. `homes` gives each
/// node's machine.
pub(crate) fn enclosed_hosts(fabric: &Fabric, homes: &[usize], leaf: NodeId) -> Vec<NodeId> {
    let is_host = |id| fabric.topology.is_host(id);
    let is_local = |id: NodeId| homes[id.index()] == homes[leaf.index()];
    let mut peers = neighbours(fabric, leaf);
    let is_enclosed = !is_host(leaf) && peers.iter().all(|&id| is_host(id) || is_local(id));
    peers.retain(|&id| is_enclosed && is_host(id) && is_local(id));
    peers
}

/// The neighbouring switch on another machine to which a `switch` passes the outcomes of enclosed hosts.
/// Switches take turns, so that those of one leaf do not all depend on the same.
pub(crate) fn outlet_of(fabric: &Fabric, homes: &[usize], switch: NodeId) -> Option<NodeId> {
    let is_host = |id| fabric.topology.is_host(id);
    let mut peers = neighbours(fabric, switch);
    peers.retain(|&id| {
        !is_host(switch) && !is_host(id) && homes[id.index()] != homes[switch.index()]
    });
    Some(peers[switch.index().checked_rem(peers.len())?])
}

/// The keepers of the outcomes of `host` of which its `leaf` must reach one, for those outcomes to be safe.
///
/// A leaf on the host's machine must reach another machine. A leaf on another machine may be cut off and lost
/// together with the host's, so it must reach some keeper too, unless they are all on those two machines. Any
/// keeper will do then, or else the death of one spine would stop the load of a fabric that is still connected.
/// The first is on neither machine.
pub(crate) fn relays_of(
    fabric: &Fabric,
    homes: &[usize],
    (host, leaf): (NodeId, NodeId),
    backups: &[NodeId],
) -> Vec<NodeId> {
    let home = |id: NodeId| homes[id.index()];
    let is_elsewhere = |&id: &NodeId| home(id) != home(host) && home(id) != home(leaf);
    let mut keepers = neighbours(fabric, leaf);
    keepers.retain(|id| !fabric.topology.is_host(*id) || backups.contains(id));
    if home(leaf) == home(host) || !keepers.iter().any(is_elsewhere) {
        keepers.retain(is_elsewhere);
    }
    keepers.sort_by_key(|id| (!is_elsewhere(id), fabric.topology.is_host(*id)));
    keepers
}

/// How many nodes keep a copy of each host's journal. Two must store a commit, and all must answer
/// when the host and a leaf of it have both restarted.
const BACKUPS: usize = 3;

/// The nodes that keep a copy of the journal of `host`. `homes` gives each node's machine.
///
/// They are chosen to fail apart from the host, from its leaves and from each other: on other
/// machines if there are any, then switches before hosts, then hosts of other racks before those of
/// its own. A leaf of the host is one only if there are too few other nodes, or if no other node is
/// on another machine.
pub(crate) fn backups_of(fabric: &Fabric, homes: &[usize], host: NodeId) -> Vec<NodeId> {
    let (topology, leaves) = (&fabric.topology, leaves_of(fabric, host));
    let Some(&leaf) = leaves.first() else { return Vec::new() };
    let has_planes = leaves[1..].iter().any(|&other| !topology.in_one_network(leaf, other));
    let mut backups: Vec<NodeId> = Vec::new();
    while backups.len() < BACKUPS {
        let drawbacks = |&node: &NodeId| {
            let shares_machine_with = |other: NodeId| homes[other.index()] == homes[node.index()];
            let is_in_rack = || topology.ports(node).iter().any(|port| port.peer == leaf);
            let drawbacks = [
                // Nothing can be confirmed without one backup on another machine.
                backups.is_empty() && shares_machine_with(host),
                leaves.contains(&node),
                // One dead plane must leave two backups.
                has_planes && backups.iter().any(|&other| topology.in_one_network(other, node)),
                shares_machine_with(host),
                topology.is_host(node),
                topology.is_host(node) && is_in_rack(),
                shares_machine_with(leaf),
                backups.iter().any(|&other| shares_machine_with(other)),
                // With two other leaves among its backups, a rack outlasts the loss of every spine.
                backups.len() < 2 && topology.tier(node) != Tier::Leaf,
            ];
            // Rendezvous hashing spreads the hosts evenly over the nodes that are equally good.
            (drawbacks, mix(u64::from(host.0) << 32 | u64::from(node.0)))
        };
        let candidates = topology.nodes().filter(|node| *node != host && !backups.contains(node));
        let Some(best) = candidates.min_by_key(drawbacks) else { break };
        backups.push(best);
    }
    backups
}

#[cfg(test)]
pub(crate) mod tests {
    use fabric_scenario::Request;

    use super::*;
    use crate::{Folder, Options, Plan, Spread};

    pub(crate) fn plan(topology: &str, machines: u8) -> Plan {
        let dir = tempfile::tempdir().unwrap();
        let scenario = dir.path().join("scenario.toml");
        std::fs::write(&scenario, format!("topology = {{ {topology} }}")).unwrap();
        let machines = (1..=machines).map(|last| format!("127.0.0.{last}")).collect();
        let options = Options {
            request: Request { scenario: Some(scenario), ..Request::default() },
            token: Some("shared".into()),
            spread: Spread { machines, base_port: Some(10_000), ..Spread::default() },
            ..Options::default()
        };
        Plan::make(&Folder::at(dir.path()).unwrap(), &options).unwrap()
    }

    #[test]
    fn backups_are_switches_on_other_machines_and_never_the_hosts_own_leaf() {
        let plan = plan("kind = 'clos', hosts_per_leaf = 8, leaves = 8, spines = 4", 4);
        let (topology, homes) = (&plan.fabric.topology, &plan.layout.homes);
        for host in topology.hosts() {
            let backups = plan.backups_of(host);
            assert_eq!(backups.len(), BACKUPS);
            assert_eq!(topology.tier(backups[0]), Tier::Leaf);
            for backup in backups {
                assert!(!topology.is_host(backup) && homes[backup.index()] != homes[host.index()]);
                assert!(!leaves_of(&plan.fabric, host).contains(&backup));
            }
        }
    }

    #[test]
    fn on_several_machines_every_host_of_a_star_has_a_backup_on_another_machine() {
        for (hosts, machines) in [(2, 2), (3, 2), (4, 2), (8, 2), (4, 3), (8, 5)] {
            let plan = plan(&format!("kind = 'star', hosts = {hosts}"), machines);
            let home = |id: NodeId| plan.layout.homes[id.index()];
            for host in plan.fabric.topology.hosts() {
                assert!(plan.backups_of(host).into_iter().any(|it| home(it) != home(host)));
                assert_ne!(home(host), home(NodeId(hosts)));
            }
            assert!((0..machines.into()).all(|machine| plan.layout.homes.contains(&machine)));
        }
    }

    #[test]
    fn in_a_star_other_hosts_are_backups_and_the_switch_only_if_they_are_too_few() {
        let backups = plan("kind = 'star', hosts = 4", 1).backups_of(NodeId(0));
        assert!(backups.len() == BACKUPS && !backups.contains(&NodeId(4)));
        assert_eq!(plan("kind = 'star', hosts = 2", 1).backups_of(NodeId(0)), [1, 2].map(NodeId));
    }
}
