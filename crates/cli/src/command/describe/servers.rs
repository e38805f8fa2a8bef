//! What the hosts of a fabric are: GPU servers, scale-up domains and storage hosts.

use fabric_measure::phrases::counted;
use fabric_measure::units::Plain;
use fabric_model::ids::NodeId;
use fabric_model::topology::Topology;

/// Returns a sentence about each of these that the fabric has.
pub(super) fn sentences(topology: &Topology) -> Vec<String> {
    [servers(topology), domains(topology), storage(topology)].into_iter().flatten().collect()
}

fn servers(topology: &Topology) -> Option<String> {
    let gpus = topology.hosts_of(topology.servers().next()?);
    let ports = gpus.iter().map(|&gpu| topology.nic_ports(gpu).count() as u64).sum();
    let count = topology.servers().len() as u64;
    let mut text = format!(
        "There {} {} of {}, with {} each.",
        if count == 1 { "is" } else { "are" },
        counted(count, "server"),
        counted(gpus.len() as u64, "GPU"),
        counted(ports, "network port"),
    );
    let networks = topology.networks_of(gpus);
    if networks > 1 {
        text += &format!(" A server's ports go to {networks} networks that no link joins.");
    }
    Some(text)
}

fn domains(topology: &Topology) -> Option<String> {
    let scale_up = topology.scale_up()?;
    let mut sizes = topology.domains().map(|domain| topology.hosts_of_domain(domain).len());
    let first = sizes.next()?;
    let last = sizes.last().filter(|&last| last != first);
    Some(format!(
        "The GPUs form {} of {first}{}, in which each sends and receives {} GB/s with a latency of {}.",
        counted(topology.domains().len() as u64, "scale-up domain"),
        last.map(|size| format!(" (the last has {size})")).unwrap_or_default(),
        Plain(scale_up.rate.as_bps() / 8e9),
        scale_up.latency,
    ))
}

fn storage(topology: &Topology) -> Option<String> {
    let hosts = topology.storage_hosts();
    let leaves = || hosts.iter().flat_map(|&host| topology.ports(host)).map(|port| port.peer);
    let is_gpu = |node: NodeId| topology.is_host(node) && !topology.is_storage(node);
    let has_gpus = |leaf| topology.ports(leaf).iter().any(|port| is_gpu(port.peer));
    let place = if topology.is_in_storage_network(leaves().next()?) {
        "on a network of their own, to which every other host has one link"
    } else if leaves().any(has_gpus) {
        "on the same fabric, and share leaves with other hosts"
    } else {
        "on the same fabric, on leaves of their own"
    };
    Some(format!("The storage hosts are {place}."))
}
