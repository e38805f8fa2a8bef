//! Whether the hosts that a load names exist and can reach each other.

use std::collections::{BTreeMap, BTreeSet};

use fabric_model::ids::NodeId;
use fabric_model::settings::HostList;
use fabric_model::topology::Topology;

use crate::error::Error;

pub(crate) fn check_host(topology: &Topology, node: NodeId) -> Result<(), Error> {
    if topology.is_host(node) {
        return Ok(());
    }
    let problem = if node.index() < topology.node_count() {
        format!("node {node} is a switch, {}, and not a host", topology.name(node))
    } else {
        format!("there is no host {node}")
    };
    let remedy = match (topology.hosts().next(), topology.hosts().last()) {
        (Some(first), Some(last)) => {
            format!("use a host; the first is {first} and the last is {last}")
        }
        _ => "add hosts to the topology".to_owned(),
    };
    Err(Error::new(problem, remedy))
}

/// The hosts of `list`, which must all be different.
pub(crate) fn check_list(topology: &Topology, list: &HostList) -> Result<Vec<NodeId>, Error> {
    let mut seen = BTreeSet::new();
    let checked = |host| {
        check_host(topology, host)?;
        let twice =
            || Error::new(format!("{} is listed twice", topology.name(host)), "list it once");
        seen.insert(host).then_some(host).ok_or_else(twice)
    };
    list.iter().map(checked).collect()
}

pub(crate) fn check_pair(topology: &Topology, src: NodeId, dst: NodeId) -> Result<(), Error> {
    check_host(topology, src)?;
    check_host(topology, dst)?;
    if src == dst {
        Err(Error::new(
            format!("{} would send to itself", topology.name(src)),
            "use two different hosts",
        ))
    } else if topology.connects(src, dst) || topology.share_domain(src, dst) {
        Ok(())
    } else {
        Err(unreachable(topology, src, dst))
    }
}

/// Returns whether a scale-up domain has several servers.
pub(crate) fn domains_join_servers(topology: &Topology) -> bool {
    let servers = BTreeSet::from_iter(topology.hosts().filter_map(|it| topology.server_of(it)));
    let domains = BTreeSet::from_iter(topology.hosts().filter_map(|it| topology.domain_of(it)));
    (1..servers.len()).contains(&domains.len())
}

/// Returns whether some GPUs of two servers reach each other only if the servers share a scale-up domain,
/// and only some servers do. Servers are alike, so the first two stand for all.
pub(crate) fn depends_on_domains(topology: &Topology) -> bool {
    let mut servers = topology.servers().map(|server| topology.hosts_of(server));
    let (Some(first), Some(second)) = (servers.next(), servers.next()) else { return false };
    let last = servers.last().unwrap_or(second);
    first.iter().any(|&a| second.iter().any(|&b| !topology.connects(a, b)))
        && topology.share_domain(first[0], second[0])
        && !topology.share_domain(first[0], last[0])
}

/// Says why nothing can be sent from `src` to `dst`.
fn unreachable(topology: &Topology, src: NodeId, dst: NodeId) -> Error {
    let problem = format!("{} is unreachable from {}", topology.name(dst), topology.name(src));
    let in_server = |host| topology.server_of(host).is_some();
    let without_nic = [src, dst].into_iter().find(|&it| in_server(it) && !topology.has_nic(it));
    if let Some(host) = without_nic {
        let problem = format!("{problem}, because {} has no NIC", topology.name(host));
        Error::new(problem, "use GPUs that have a NIC, or raise `servers.nics`")
    } else if in_server(src)
        && in_server(dst)
        && topology.local_index(src) != topology.local_index(dst)
    {
        let problem = format!("{problem}, because no switch joins their rails");
        Error::new(problem, "use GPUs on the same rail, or a rail-optimised fabric")
    } else {
        let remedy = "link them through switches, or use other hosts; a host forwards nothing";
        Error::new(problem, remedy)
    }
}

/// Checks every pair among `hosts`, which are all different.
pub(crate) fn check_all(topology: &Topology, hosts: &[NodeId]) -> Result<(), Error> {
    // Usually one network joins them all, and then no pairs need be tried.
    let first_leaf = hosts.first().and_then(|&host| topology.nic_ports(host).next());
    let is_joined = |&host: &NodeId| {
        first_leaf.is_some_and(|first| {
            topology.nic_ports(host).any(|it| topology.in_one_network(it.peer, first.peer))
        })
    };
    if hosts.iter().all(is_joined)
        && !first_leaf.is_some_and(|it| topology.is_in_storage_network(it.peer))
    {
        return Ok(());
    }
    let classes = alike(topology, hosts);
    for (position, class) in classes.iter().enumerate() {
        for earlier in &classes[..position] {
            check_classes(topology, earlier, class)?;
        }
        check_classes(topology, &class[..1], &class[1..])?;
    }
    Ok(())
}

/// Checks that each of `sources` reaches each of `destinations`. No host is in both.
pub(crate) fn check_between(
    topology: &Topology,
    sources: &[NodeId],
    destinations: &[NodeId],
) -> Result<(), Error> {
    let destinations = alike(topology, destinations);
    for from in alike(topology, sources) {
        destinations.iter().try_for_each(|to| check_classes(topology, &from, to))?;
    }
    Ok(())
}

/// Checks each pair of one host `from` a class and one host of another. The fabric connects either
/// all these pairs or none of them.
fn check_classes(topology: &Topology, from: &[NodeId], to: &[NodeId]) -> Result<(), Error> {
    let (Some(&src), Some(&dst)) = (from.first(), to.first()) else { return Ok(()) };
    if topology.connects(src, dst) {
        return Ok(());
    }
    // Only a scale-up domain could join them, and then they would all have to be in the same one.
    to.iter().try_for_each(|&dst| check_pair(topology, src, dst))?;
    from.iter().try_for_each(|&src| check_pair(topology, src, dst))
}

/// Sorts `hosts` into classes that have the same neighbours, and so reach the same other hosts.
fn alike(topology: &Topology, hosts: &[NodeId]) -> Vec<Vec<NodeId>> {
    let (mut positions, mut classes) = (BTreeMap::new(), Vec::<Vec<NodeId>>::new());
    for &host in hosts {
        let neighbours: BTreeSet<_> = topology.ports(host).iter().map(|port| port.peer).collect();
        let position = *positions.entry(neighbours).or_insert(classes.len());
        if position == classes.len() {
            classes.push(Vec::new());
        }
        classes[position].push(host);
    }
    classes
}
