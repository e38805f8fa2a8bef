//! Decides which hosts of a fabric are GPUs in servers, and which are storage hosts.

use std::collections::BTreeMap;

use fabric_model::ids::NodeId;
use fabric_model::invalid::{Invalid, require};
use fabric_model::topology::Topology;

use super::cables::{LinkOverrides, NamedLinks};
use super::check_tables;
use super::servers::{ServerShape, Servers};
use super::storage::{Attach, Storage};
use super::wiring::{LinkGroup, NodeRange, Wiring};

/// The `[servers]` and `[storage]` tables, and the hosts that have been given to each.
#[derive(Default)]
pub(super) struct Roles<'a> {
    servers: Option<(&'a mut Servers, ServerShape)>,
    pub storage: Option<&'a mut Storage>,
    /// The hosts that are not storage hosts, in ascending order.
    pub gpu_hosts: Vec<NodeId>,
    /// The storage hosts on the GPUs' fabric.
    pub storage_hosts: Vec<NodeId>,
}

impl<'a> Roles<'a> {
    /// Checks the tables, and fills in their defaults.
    pub fn new(
        servers: Option<&'a mut Servers>,
        storage: Option<&'a mut Storage>,
    ) -> Result<Self, Invalid> {
        let servers = servers.map(|it| it.settle().map(|shape| (it, shape))).transpose()?;
        storage.as_deref().map(Storage::check).transpose()?;
        Ok(Self { servers, storage, ..Self::default() })
    }

    /// Returns the `[servers]` table, if there is one.
    pub fn servers_table(&mut self) -> Option<&mut Servers> {
        self.servers.as_mut().map(|(servers, _)| &mut **servers)
    }

    /// Returns the number of servers and their shape, which a fabric with rails is built from.
    pub fn required_servers(&self) -> Result<(u32, ServerShape), Invalid> {
        match &self.servers {
            Some((Servers { count: Some(count @ 1..), .. }, shape)) => Ok((*count, *shape)),
            _ => Err(Invalid::new(
                &["servers.count", "servers", "kind"],
                "a fabric with rails needs to know how many servers there are",
                "add a [servers] table with a positive `count`",
            )),
        }
    }

    /// Returns the `[storage]` table, unless its hosts are on a network of their own.
    pub fn storage_on_fabric(&mut self) -> Option<&mut Storage> {
        self.storage.as_deref_mut().filter(|storage| storage.attach != Attach::OwnNetwork)
    }

    /// Gives roles to the hosts of a fabric that has a fixed number of them, listed leaf by leaf.
    pub fn assign(&mut self, mut leaves: Vec<Vec<NodeId>>) -> Result<(), Invalid> {
        let total: usize = leaves.iter().map(Vec::len).sum();
        if let Some(storage) = self.storage_on_fabric() {
            let expected = "unset, since the topology says how many hosts each leaf has";
            require(storage.hosts_per_leaf.is_none(), "storage.hosts_per_leaf", expected)?;
            let wanted = storage.hosts as usize;
            let expected = format!("fewer than the {total} hosts of the fabric");
            require(wanted < total, "storage.hosts", &expected)?;
            self.storage_hosts = match storage.attach {
                Attach::SharedLeaves => take_from_each(&mut leaves, wanted),
                _ => leaves.iter().flatten().skip(total - wanted).copied().collect(),
            };
            self.storage_hosts.sort_unstable();
        }
        self.gpu_hosts = leaves.concat();
        self.gpu_hosts.retain(|host| self.storage_hosts.binary_search(host).is_err());
        self.gpu_hosts.sort_unstable();
        match &mut self.servers {
            Some((servers, shape)) => {
                servers.count_servers(self.gpu_hosts.len() as u32, shape.gpus)
            }
            None => Ok(()),
        }
    }

    /// Returns how many links `host` has to its leaf.
    pub fn links_of(&self, host: NodeId) -> u32 {
        match (&self.servers, self.gpu_hosts.binary_search(&host)) {
            (Some((_, shape)), Ok(position)) => shape.nics_of(position as u32),
            _ => 1,
        }
    }

    /// Returns the cables of storage hosts on the GPUs' fabric, given those of other `hosts`.
    pub fn storage_cables(&mut self, hosts: &LinkOverrides) -> LinkOverrides {
        self.storage_on_fabric().map_or_else(|| hosts.clone(), |storage| storage.cables(hosts))
    }

    /// Links each of `hosts` to its leaf. The `leaves` take equal shares of them, in order.
    pub fn link_hosts(
        &mut self,
        wiring: &mut Wiring,
        (hosts, leaves): (NodeRange, NodeRange),
        cables: &LinkOverrides,
    ) {
        let groups: [LinkGroup; 2] =
            [cables.clone(), self.storage_cables(cables)].map(|cables| wiring.add_group(cables));
        for (position, host) in (0..).zip(hosts.iter()) {
            let group = groups[usize::from(self.is_storage(host))];
            let leaf = leaves.part(position / (hosts.count / leaves.count), 1);
            wiring.spread(group, (hosts, position), self.links_of(host), leaf);
        }
    }

    pub fn is_storage(&self, host: NodeId) -> bool {
        self.storage_hosts.binary_search(&host).is_ok()
    }

    /// Completes a generated fabric, whose `hosts` become the clients of any separate storage
    /// network. `cables` are those of the two lowest tiers of links.
    pub fn finish(
        mut self,
        mut wiring: Wiring,
        hosts: NodeRange,
        cables: [&LinkOverrides; 2],
        named: &[NamedLinks],
    ) -> Result<Topology, Invalid> {
        let gpus = self.servers.as_ref().map_or(1, |(_, shape)| shape.gpus);
        let mut storage_switches = Vec::new();
        if let Some(storage) = self.storage.as_mut().filter(|it| it.attach == Attach::OwnNetwork) {
            let network = storage.add_network(&mut wiring, hosts, gpus, cables)?;
            self.storage_hosts = network.hosts.iter().collect();
            storage_switches.extend(network.switches.into_iter().flat_map(NodeRange::iter));
        }
        let topology = self.mark(wiring.finish(named)?).with_storage_network(&storage_switches);
        check_tables(&topology, &["servers.count", "planes", "servers.nics", "storage.attach"])?;
        Ok(topology)
    }

    /// Gives roles to the linked hosts of a `topology` that was read from a file.
    pub fn apply_to_file(mut self, topology: Topology) -> Result<Topology, Invalid> {
        if self.servers.is_none() && self.storage.is_none() {
            return Ok(topology);
        }
        let has_servers = topology.servers().len() > 0;
        let expected = "left out, since the topology's file says which hosts form servers";
        require(!has_servers || self.servers.is_none(), "servers", expected)?;
        require(!has_servers || self.storage.is_none(), "storage", expected)?;
        if let Some((_, shape)) = &self.servers {
            let expected = "unset, since the topology's file says which links each host has";
            require(shape.nics == shape.gpus, "servers.nics", expected)?;
        }
        if let Some(storage) = &self.storage {
            let expected = "unset, since the topology's file gives each link's rate";
            require(storage.rate.is_none(), "storage.rate", expected)?;
            let expected = "\"own-leaves\" or \"shared-leaves\" for a topology from a file";
            require(storage.attach != Attach::OwnNetwork, "storage.attach", expected)?;
        }
        let mut leaves = BTreeMap::<_, Vec<_>>::new();
        for host in topology.hosts() {
            if let Some(leaf) = topology.ports(host).iter().map(|port| port.peer).min() {
                leaves.entry(leaf).or_default().push(host);
            }
        }
        self.assign(leaves.into_values().collect())?;
        Ok(self.mark(topology))
    }

    fn mark(self, topology: Topology) -> Topology {
        let topology = topology.with_storage(self.storage_hosts);
        match self.servers {
            Some((_, shape)) => shape.group(&self.gpu_hosts, topology),
            None => topology,
        }
    }
}

/// Takes `count` hosts from the ends of `leaves`, one from each in turn. They hold more than that.
fn take_from_each(leaves: &mut [Vec<NodeId>], count: usize) -> Vec<NodeId> {
    let mut taken = Vec::new();
    while taken.len() < count {
        let wanted = count - taken.len();
        taken.extend(leaves.iter_mut().filter_map(Vec::pop).take(wanted));
    }
    taken
}
