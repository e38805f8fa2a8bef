//! Which hosts form a server, which form a scale-up domain, and which hold storage.
//!
//! A host is one GPU with its NIC. A server is a group of such hosts, and a scale-up domain is a group
//! that is joined by NVLink or the like. A domain is usually one server, but it may span several, as
//! NVL72 does, or be a part of one. A host that is in no server behaves as a server of one GPU.

use serde::{Deserialize, Serialize};

use super::{Attachment, Topology};
use crate::ids::{DomainId, NodeId, PortId, ServerId};
use crate::units::{Bytes, Duration, Rate};

/// The properties of the scale-up domains, which are all alike. A domain does not block, so only
/// the rate of each GPU limits it.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct ScaleUp {
    /// The rate at which one GPU can send to the others, and also the rate at which it can receive.
    pub rate: Rate,
    /// The one-way delay from one GPU to another.
    pub latency: Duration,
    /// The share of `rate` that a GPU reaches when the domain's switches sum its data (NVLS), if they can.
    pub nvls_efficiency: Option<f64>,
    /// The architecture of the GPUs, for which NCCL's tuner has its own limits.
    pub architecture: GpuArchitecture,
}

/// A generation of NVIDIA's GPUs.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum GpuArchitecture {
    /// The A100.
    Ampere,
    /// The H100, H200 and H800, and any GPU whose kind is not known.
    #[default]
    Hopper,
    /// The B200 and GB200.
    Blackwell,
}

impl ScaleUp {
    /// Returns how long `bytes` take to leave or to enter a GPU that has nothing else to transfer.
    pub fn time_to_send(self, bytes: Bytes) -> Duration {
        self.rate.byte_time().times(bytes)
    }

    /// Returns the completion time of a message that has both GPUs to itself, from its start until
    /// its acknowledgement has arrived.
    pub fn ideal_completion_time(self, bytes: Bytes) -> Duration {
        self.time_to_send(bytes) + self.latency * 2
    }
}

/// Groups of hosts, of which no two have a host in common.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
struct HostGroups {
    members: Vec<Vec<NodeId>>,
    /// For each node, its group and its position there. This is empty if there are no groups.
    places: Vec<Option<(u32, u32)>>,
}

impl HostGroups {
    fn new(members: Vec<Vec<NodeId>>, topology: &Topology) -> Self {
        let mut places = vec![None; if members.is_empty() { 0 } else { topology.node_count() }];
        for (group, hosts) in (0..).zip(&members) {
            assert!(!hosts.is_empty(), "group {group} has no hosts");
            for (position, &host) in (0..).zip(hosts) {
                assert!(topology.is_host(host), "node {host} is not a host");
                let earlier = places[host.index()].replace((group, position));
                assert!(earlier.is_none(), "host {host} is in two groups");
            }
        }
        Self { members, places }
    }

    #[inline]
    fn place(&self, host: NodeId) -> Option<(u32, u32)> {
        self.places.get(host.index()).copied().flatten()
    }
}

/// What a topology knows of its hosts beyond their links.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct HostRoles {
    servers: HostGroups,
    domains: HostGroups,
    scale_up: Option<ScaleUp>,
    /// The most that a host of a server can send through all its ports, and the most that it can receive.
    pub pcie_rate: Option<Rate>,
    /// The storage hosts, in ascending order.
    storage: Vec<NodeId>,
    /// The switches of a separate storage network, in ascending order.
    storage_switches: Vec<NodeId>,
}

impl Topology {
    /// Returns this topology with these `servers`, each of which lists its hosts by their local index.
    ///
    /// # Panics
    /// If a server is empty or lists a node that is not a host, or if a host is listed twice.
    pub fn with_servers(mut self, servers: Vec<Vec<NodeId>>) -> Self {
        self.roles.servers = HostGroups::new(servers, &self);
        self
    }

    /// Returns this topology with these scale-up `domains`. A domain of one GPU joins nothing, so it
    /// is left out.
    ///
    /// # Panics
    /// If a domain lists a node that is not a host, or if a host is listed twice.
    pub fn with_domains(mut self, mut domains: Vec<Vec<NodeId>>, scale_up: ScaleUp) -> Self {
        domains.retain(|hosts| hosts.len() > 1);
        self.roles.scale_up = (!domains.is_empty()).then_some(scale_up);
        self.roles.domains = HostGroups::new(domains, &self);
        self
    }

    /// Returns this topology with a limit on the `rate` between each host of a server and its NICs.
    pub fn with_pcie_rate(mut self, rate: Option<Rate>) -> Self {
        self.roles.pcie_rate = rate;
        self
    }

    /// Returns the rate of PCIe at `host`, if that is less than the rate of all its links together.
    pub fn pcie_limit(&self, host: NodeId) -> Option<Rate> {
        self.roles
            .pcie_rate
            .filter(|&it| self.server_of(host).is_some() && it < self.capacity(host))
    }

    /// Multiplies the rate inside every scale-up domain by `factor`.
    pub fn scale_rate_in_domains(&mut self, factor: f64) {
        if let Some(scale_up) = &mut self.roles.scale_up {
            scale_up.rate = scale_up.rate * factor;
        }
    }

    /// Returns this topology with these `hosts` set aside for storage.
    ///
    /// # Panics
    /// If one of them is not a host.
    pub fn with_storage(mut self, mut hosts: Vec<NodeId>) -> Self {
        assert!(hosts.iter().all(|&host| self.is_host(host)), "only a host can hold storage");
        hosts.sort_unstable();
        self.roles.storage = hosts;
        self
    }

    /// Returns this topology with these `switches` as a separate storage network, which carries only
    /// packets that go to or from a storage host. No link may join them to another switch.
    pub fn with_storage_network(mut self, switches: &[NodeId]) -> Self {
        self.roles.storage_switches = switches.to_vec();
        self.roles.storage_switches.sort_unstable();
        self
    }

    /// Iterates over all servers, in the order of their ids. A topology need not have any.
    pub fn servers(&self) -> impl ExactSizeIterator<Item = ServerId> + use<> {
        (0..self.roles.servers.members.len() as u32).map(ServerId)
    }

    /// Returns the server that `host` is in, if any.
    pub fn server_of(&self, host: NodeId) -> Option<ServerId> {
        self.roles.servers.place(host).map(|(server, _)| ServerId(server))
    }

    /// Returns the hosts of `server`, in the order of their local indices.
    pub fn hosts_of(&self, server: ServerId) -> &[NodeId] {
        &self.roles.servers.members[server.index()]
    }

    /// Returns the position of `host` in its server, or 0 if it is in none. In a fabric with rails,
    /// hosts with the same local index are on the same rail.
    pub fn local_index(&self, host: NodeId) -> u32 {
        self.roles.servers.place(host).map_or(0, |(_, position)| position)
    }

    /// Returns whether `host` has a link to the fabric. In a server with fewer NICs than GPUs some
    /// hosts have none, and reach the network only through another GPU of their domain.
    pub fn has_nic(&self, host: NodeId) -> bool {
        self.nic_ports(host).next().is_some()
    }

    /// Iterates over all links of `host`, except a GPU's link to a separate storage network.
    pub fn nic_ports(&self, host: NodeId) -> impl Iterator<Item = &Attachment> {
        self.ports(host).iter().filter(move |port| self.carries(port.peer, host, host))
    }

    /// Returns the sum of the rates of [`Self::nic_ports`].
    pub fn nic_rate(&self, host: NodeId) -> Rate {
        self.nic_ports(host).fold(Rate::default(), |sum, port| sum + port.cable.rate)
    }

    /// Returns whether hosts use every link that leads to a destination, and not only those on a
    /// shortest path. They do so in a fabric with servers or storage hosts, whose links are the ports
    /// of planes. Such hosts need no forwarding table, which would have an entry for each of them.
    pub fn uses_all_planes(&self) -> bool {
        !self.roles.servers.members.is_empty() || !self.roles.storage.is_empty()
    }

    /// Iterates over the ports of host `src` from which packets can reach host `dst`.
    pub fn ports_towards(&self, src: NodeId, dst: NodeId) -> impl Iterator<Item = PortId> {
        self.port_ids(src).filter(move |port| {
            let next = self.ports(src)[port.index()].peer;
            self.carries(next, src, dst) && self.leads_to(next, dst)
        })
    }

    /// Returns the usable ports of host `src` that lead to `dst` in other planes than that of its `current` port.
    pub fn ports_of_other_planes(
        &self,
        (src, current): (NodeId, PortId),
        dst: NodeId,
        is_usable: impl Fn(PortId) -> bool,
    ) -> Vec<PortId> {
        if !self.uses_all_planes() {
            return Vec::new();
        }
        let ports = self.ports_towards(src, dst);
        ports.filter(|&port| is_usable(port) && !self.share_plane(src, port, current)).collect()
    }

    /// Returns those of [`Self::ports_of_other_planes`] that are in the next plane that has any, taking the planes in
    /// turn. A QP moves to one of them after a timeout.
    pub fn ports_of_next_plane(
        &self,
        (src, current): (NodeId, PortId),
        dst: NodeId,
        is_usable: impl Fn(PortId) -> bool,
    ) -> Vec<PortId> {
        let mut ports = self.ports_of_other_planes((src, current), dst, is_usable);
        let leaf_at = |port: PortId| self.ports(src)[port.index()].peer;
        let in_turn = |port: &&PortId| (leaf_at(**port) < leaf_at(current), leaf_at(**port));
        if let Some(&next) = ports.iter().min_by_key(in_turn) {
            ports.retain(|&port| self.share_plane(src, port, next));
        }
        ports
    }

    /// Returns whether two ports of a `host` are in one plane.
    pub(crate) fn share_plane(&self, host: NodeId, a: PortId, b: PortId) -> bool {
        let [a, b] = [a, b].map(|port| self.ports(host)[port.index()].peer);
        self.in_one_network(a, b)
    }

    /// Returns how many separate networks, such as planes, the NICs of these `hosts` are linked to.
    pub fn networks_of(&self, hosts: &[NodeId]) -> usize {
        let mut firsts = Vec::new();
        for port in hosts.iter().flat_map(|&host| self.nic_ports(host)) {
            if !firsts.iter().any(|&first| self.in_one_network(first, port.peer)) {
                firsts.push(port.peer);
            }
        }
        firsts.len()
    }

    /// Returns whether `node` is a switch of a separate storage network.
    pub fn is_in_storage_network(&self, node: NodeId) -> bool {
        self.roles.storage_switches.binary_search(&node).is_ok()
    }

    /// Returns whether packets between the hosts `a` and `b` may pass through `node`.
    pub(super) fn carries(&self, node: NodeId, a: NodeId, b: NodeId) -> bool {
        !self.is_in_storage_network(node) || self.is_storage(a) || self.is_storage(b)
    }

    /// Iterates over all scale-up domains, in the order of their ids. Each has at least two hosts.
    pub fn domains(&self) -> impl ExactSizeIterator<Item = DomainId> + use<> {
        (0..self.roles.domains.members.len() as u32).map(DomainId)
    }

    /// Returns the scale-up domain that `host` is in, if any.
    #[inline]
    pub fn domain_of(&self, host: NodeId) -> Option<DomainId> {
        self.roles.domains.place(host).map(|(domain, _)| DomainId(domain))
    }

    /// Returns the hosts of `domain`, server by server.
    pub fn hosts_of_domain(&self, domain: DomainId) -> &[NodeId] {
        &self.roles.domains.members[domain.index()]
    }

    /// Returns whether two hosts are in the same scale-up domain.
    #[inline]
    pub fn share_domain(&self, a: NodeId, b: NodeId) -> bool {
        self.domain_of(a).is_some_and(|domain| self.domain_of(b) == Some(domain))
    }

    /// Returns the rate and latency inside a scale-up domain, or `None` if there are no domains.
    pub fn scale_up(&self) -> Option<ScaleUp> {
        self.roles.scale_up
    }

    /// Returns the hosts that are set aside for storage, in the order of their ids. Without any,
    /// every host may serve as storage.
    pub fn storage_hosts(&self) -> &[NodeId] {
        &self.roles.storage
    }

    /// Returns whether `host` is set aside for storage.
    pub fn is_storage(&self, host: NodeId) -> bool {
        self.roles.storage.binary_search(&host).is_ok()
    }
}
