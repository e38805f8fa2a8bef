//! Communicators: the groups of hosts that perform collective operations together.
//!
//! NCCL calls the ranks that share a scale-up domain a *node*. That word means a host or a switch
//! here, so this module calls them a *server*, which is what a domain usually is. A rank that is in
//! no domain is a server of its own.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::ids::NodeId;
use crate::message::MAX_CHANNELS;
use crate::topology::Topology;

/// The hosts that take part in collective operations, in rank order. All their operations share one
/// communicator, so it holds whatever depends only on where the hosts are.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Communicator {
    hosts: Vec<NodeId>,
    /// Where each rank is.
    places: Vec<Place>,
    /// All ranks, server by server. Servers are in the order of their lowest ranks.
    order: Vec<u32>,
    /// Where each server begins in `order`, and at the end the number of ranks.
    server_starts: Vec<u32>,
    /// How many NICs the ranks have in the server where they have the fewest.
    nics_in_server: u32,
    /// For each server and then each of that many NICs, the local rank by which a ring enters there.
    entries: Vec<u32>,
    /// How many rails the NICs of the ranks are on.
    rails: u32,
    /// For each rank and then each rail, the host by whose NIC the rank sends to that rail under PXN.
    exits: Vec<NodeId>,
    /// The largest number that divides the number of ranks in every server. An all-to-all treats each
    /// group of that many ranks as a server.
    group_size: u32,
    /// The distances between groups, in the order in which an all-to-all goes through them.
    group_offsets: Vec<u32>,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Place {
    server: u32,
    /// The rank's index among those of its server.
    local_rank: u32,
    /// The host whose NIC the rank uses, which is its own if it has one.
    nic: NodeId,
    /// The rail of that NIC, counted among the communicator's.
    rail: u32,
}

/// The hosts that a transfer visits, from its sender to its receiver. Those in between only forward it.
pub(super) type Route = SmallVec<[NodeId; 4]>;

impl Communicator {
    /// Makes a communicator of `hosts`, which must all be different.
    ///
    /// # Panics
    /// If there are fewer than two hosts.
    pub fn new(hosts: Vec<NodeId>, topology: &Topology) -> Self {
        assert!(hosts.len() >= 2, "a communicator has at least two ranks");
        let servers = group_by_domain(&hosts, topology);
        let nics = Vec::from_iter(hosts.iter().map(|&host| nic_of(host, topology)));
        // One NIC on each rail stands for that rail, in the order of the rails.
        let rails = BTreeMap::from_iter(nics.iter().map(|&nic| (topology.local_index(nic), nic)));
        let rails = Vec::from_iter(rails);
        let mut places =
            vec![Place { server: 0, local_rank: 0, nic: hosts[0], rail: 0 }; hosts.len()];
        let mut server_starts = vec![0];
        for (server, ranks) in (0..).zip(&servers) {
            for (local_rank, &rank) in (0..).zip(ranks) {
                let nic = nics[rank as usize];
                let rail = rails.partition_point(|it| it.0 < topology.local_index(nic)) as u32;
                places[rank as usize] = Place { server, local_rank, nic, rail };
            }
            server_starts.push(server_starts[server as usize] + ranks.len() as u32);
        }
        let (nics_in_server, entries) = choose_entries(&servers, &places);
        let mut exits = Vec::new();
        if servers.len() > 1 {
            let used_nics = BTreeSet::from_iter(nics.iter().copied());
            for &nic in &nics {
                exits.extend(rails.iter().map(|it| exit_towards(it.1, nic, &used_nics, topology)));
            }
        }
        let group_size = servers.iter().fold(0, |size, ranks| gcd(size, ranks.len() as u32));
        Self {
            group_offsets: triangular_offsets(hosts.len() as u32 / group_size),
            hosts,
            places,
            order: servers.concat(),
            server_starts,
            nics_in_server,
            entries,
            rails: rails.len() as u32,
            exits,
            group_size,
        }
    }

    /// Returns the hosts, in rank order.
    pub fn hosts(&self) -> &[NodeId] {
        &self.hosts
    }

    /// Returns the number of ranks.
    pub fn ranks(&self) -> usize {
        self.hosts.len()
    }

    /// Returns whether all ranks are in one scale-up domain, so that they never use the network.
    pub fn is_in_one_domain(&self) -> bool {
        self.servers() == 1
    }

    pub(super) fn servers(&self) -> usize {
        self.server_starts.len() - 1
    }

    /// Returns the server of `rank`, and the rank's index there.
    pub(super) fn place_of(&self, rank: usize) -> (usize, usize) {
        let Place { server, local_rank, .. } = self.places[rank];
        (server as usize, local_rank as usize)
    }

    pub(super) fn ranks_of(&self, server: usize) -> &[u32] {
        &self.order[self.ranks_before(server)..self.ranks_before(server + 1)]
    }

    /// Returns how many ranks are in the servers before `server`.
    pub(super) fn ranks_before(&self, server: usize) -> usize {
        self.server_starts[server] as usize
    }

    /// Returns the rank at `position` in the list of all ranks, server by server.
    pub(super) fn rank_at(&self, position: usize) -> usize {
        self.order[position] as usize
    }

    pub(super) fn share_server(&self, a: usize, b: usize) -> bool {
        self.places[a].server == self.places[b].server
    }

    pub(super) fn nics_in_server(&self) -> usize {
        self.nics_in_server as usize
    }

    /// Returns the rate of the slowest NIC that a rank uses, in bits per second.
    pub(super) fn slowest_nic(&self, topology: &Topology) -> f64 {
        let rates = self.places.iter().map(|place| topology.nic_rate(place.nic).as_bps());
        rates.fold(f64::INFINITY, f64::min)
    }

    /// Returns the local rank at which `ring` enters `server`. Rings take the NICs in turn.
    pub(super) fn entry(&self, server: usize, ring: u32) -> usize {
        let nics = self.nics_in_server();
        self.entries[server * nics + ring as usize % nics] as usize
    }

    /// Returns the host whose NIC `rank` uses.
    pub(super) fn nic(&self, rank: usize) -> NodeId {
        self.places[rank].nic
    }

    pub(super) fn group_size(&self) -> usize {
        self.group_size as usize
    }

    pub(super) fn group_offsets(&self) -> &[u32] {
        &self.group_offsets
    }

    /// Returns the two hosts between which a transfer from `sender` to `receiver` crosses the network,
    /// or `None` if it stays inside a domain.
    pub(super) fn network_hop(
        &self,
        sender: usize,
        receiver: usize,
        uses_pxn: bool,
    ) -> Option<(NodeId, NodeId)> {
        let (from, to) = (self.places[sender], self.places[receiver]);
        (from.server != to.server).then(|| match uses_pxn {
            true => (self.exits[sender * self.rails as usize + to.rail as usize], to.nic),
            false => (from.nic, to.nic),
        })
    }

    pub(super) fn route(&self, sender: usize, receiver: usize, uses_pxn: bool) -> Route {
        let (from, to) = (self.hosts[sender], self.hosts[receiver]);
        let (exit, entry) = self.network_hop(sender, receiver, uses_pxn).unwrap_or((from, to));
        let (mut hosts, mut count) = ([from; 4], 1);
        for host in [exit, entry, to] {
            hosts[count] = host;
            count += usize::from(host != hosts[count - 1]);
        }
        Route::from_buf_and_len(hosts, count)
    }

    /// Returns the most messages that any transfer needs in a row, one for each leg of its route.
    pub(super) fn max_legs(&self) -> u8 {
        let borrows_nic = self.places.iter().zip(&self.hosts).any(|(it, &host)| it.nic != host);
        match (borrows_nic, self.rails) {
            _ if self.is_in_one_domain() => 1,
            (true, _) => 3,
            (false, 1) => 1,
            (false, _) => 2,
        }
    }
}

/// Returns the ranks of each server.
fn group_by_domain(hosts: &[NodeId], topology: &Topology) -> Vec<Vec<u32>> {
    let mut servers = Vec::<Vec<u32>>::new();
    let mut by_domain = BTreeMap::new();
    for (rank, &host) in (0..).zip(hosts) {
        let unused = servers.len();
        let domain = topology.domain_of(host);
        let server = domain.map_or(unused, |domain| *by_domain.entry(domain).or_insert(unused));
        if server == unused {
            servers.push(Vec::new());
        }
        servers[server].push(rank);
    }
    servers
}

/// Returns the hosts of the domain of `host` that have a NIC.
fn nics_near(host: NodeId, topology: &Topology) -> impl Iterator<Item = NodeId> {
    let domain = topology.domain_of(host).map(|domain| topology.hosts_of_domain(domain));
    domain.unwrap_or_default().iter().copied().filter(|&other| topology.has_nic(other))
}

/// Returns the host whose NIC `host` uses. That is its own if it has one, and otherwise the nearest
/// one before it in its server, so that neighbours share the NICs evenly.
pub fn nic_of(host: NodeId, topology: &Topology) -> NodeId {
    if topology.has_nic(host) {
        return host;
    }
    let distance = |&other: &NodeId| {
        let steps_back = topology.local_index(host).wrapping_sub(topology.local_index(other));
        (topology.server_of(other) != topology.server_of(host), steps_back)
    };
    nics_near(host, topology).min_by_key(distance).unwrap_or(host)
}

/// Returns the host by whose NIC a rank sends to the rail of `target`, if it otherwise uses that of
/// `own`. PXN chooses a NIC on the same rail, among the `used_nics` of the communicator. Any other NIC
/// of the domain is used only where rails are not joined, so that there is no other way.
fn exit_towards(
    target: NodeId,
    own: NodeId,
    used_nics: &BTreeSet<NodeId>,
    topology: &Topology,
) -> NodeId {
    let rail = topology.local_index(target);
    if topology.local_index(own) == rail {
        return own;
    }
    let needs_another = !topology.connects(own, target);
    let on_rail = nics_near(own, topology).filter(|&nic| topology.local_index(nic) == rail);
    let allowed = on_rail.filter(|nic| needs_another || used_nics.contains(nic));
    allowed.min_by_key(|&nic| topology.server_of(nic) != topology.server_of(own)).unwrap_or(own)
}

/// Returns the fewest NICs that a server has, and for each server the local ranks of that many NICs.
/// The server with the fewest NICs gives each ring its rail, which the others keep to if they can.
fn choose_entries(servers: &[Vec<u32>], places: &[Place]) -> (u32, Vec<u32>) {
    let one_for_each_nic = |ranks: &Vec<u32>| {
        let mut seen = BTreeSet::new();
        let places = ranks.iter().map(|&rank| places[rank as usize]);
        Vec::from_iter(places.filter(|place| seen.insert(place.nic)))
    };
    let candidates = Vec::from_iter(servers.iter().map(one_for_each_nic));
    let fewest = candidates.iter().min_by_key(|it| it.len()).expect("there is a server");
    let rails = Vec::from_iter(fewest.iter().take(MAX_CHANNELS.into()).map(|place| place.rail));
    let mut entries = Vec::new();
    for mut unused in candidates {
        let mut take_on_rail = |&rail: &u32| {
            let index = unused.iter().position(|place| place.rail == rail)?;
            Some(unused.remove(index))
        };
        for place in Vec::from_iter(rails.iter().map(&mut take_on_rail)) {
            entries.push(place.unwrap_or_else(|| unused.remove(0)).local_rank);
        }
    }
    (rails.len() as u32, entries)
}

/// Returns the numbers below `count` in NCCL's order: 0, 1, 3, 6, 10 and so on, modulo the next power
/// of two.
fn triangular_offsets(count: u32) -> Vec<u32> {
    let modulus = u64::from(count.next_power_of_two());
    let offsets = (0..modulus).map(|step| (step * (step + 1) / 2 % modulus) as u32);
    offsets.filter(|&offset| offset < count).collect()
}

fn gcd(a: u32, b: u32) -> u32 {
    if b == 0 { a } else { gcd(b, a % b) }
}
