//! Fabrics with rails: rail-optimised, rail-only and multi-plane.
//!
//! Servers stand in groups, and NIC k of every server in a group goes to the same leaf, which is on
//! rail k. The fabric consists of one or more *networks* that no link joins: one for each plane, and in
//! a rail-only fabric one for each rail of each plane. Each network is a Clos of one to three tiers.

use fabric_model::invalid::{Invalid, require, require_positive};
use fabric_model::topology::{Medium, Topology};
use fabric_model::units::{Duration, Rate};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::cables::{LinkOverrides, NamedLinks, tiers_of_links};
use super::lengths::Lengths;
use super::roles::Roles;
use super::servers::ServerShape;
use super::storage::Attach;
use super::upper_tiers::{LeafTier, Oversubscribed, UpperTiers};
use super::wiring::{Wiring, check_ports};
use super::{check_size, fill_in_delay};
use crate::keys::one;

const MAX_PLANES: u32 = 16;

/// A fabric with rails, for the servers of the `[servers]` table. Ids run through GPUs, storage
/// hosts, leaves, spines, then core switches. Counts of switches are for each plane, and in a
/// rail-only fabric for each rail of each plane.
#[derive(Debug, Clone, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Rails {
    /// The servers in a group, which share one leaf on each rail.
    #[serde(default = "default_servers_per_leaf")]
    servers_per_leaf: u32,
    /// How many rails there are. By default, each of a server's GPUs that has a NIC is on a rail of
    /// its own. With 1, all NICs of a server go to the same leaf.
    rails: Option<u32>,
    /// Each NIC is split into this many ports of `rate`, each of which goes to a separate copy of
    /// the fabric. By default 1, or 2 for the kind "multi-plane".
    planes: Option<u32>,
    /// The rate of a leaf's links downwards over that of its links upwards, such as 3 for 3:1. By
    /// default it is 1, which does not block.
    oversubscription: Option<f64>,
    /// Each leaf's links upwards, spread evenly, in place of `oversubscription`.
    leaf_uplinks: Option<u32>,
    /// The spine switches in all pods together. By default, the fewest that need no more ports than
    /// a leaf has, or else one for each uplink of a leaf.
    spines: Option<u32>,
    /// The groups of servers are divided among this many pods, each with its own spines. With more
    /// than one, a third tier of core switches joins them.
    #[serde(default = "one::<u32>")]
    pods: u32,
    /// The rate of a spine's links downwards over that of its links upwards. By default it is 1.
    spine_oversubscription: Option<f64>,
    /// Each spine's links upwards, spread evenly, in place of `spine_oversubscription`.
    spine_uplinks: Option<u32>,
    /// The core switches. By default, the fewest that need no more ports than a leaf has.
    core: Option<u32>,
    /// Every link's rate, unless its tier has its own.
    #[serde(default = "default_rate")]
    rate: Rate,
    /// Every link's delay, one way, unless its tier has its own. It is 1 µs if there is no `length`
    /// either.
    delay: Option<Duration>,
    /// The length of every link's cable, in place of `delay`, unless its tier has its own. The
    /// nodes of a tier take a list in turn, each for all its links upwards.
    length: Option<Lengths>,
    /// What cables that have a `length` are made of. Unset, they are copper up to 5 m, and
    /// otherwise fibre.
    medium: Option<Medium>,
    /// The probability that a link loses a packet, unless its tier has its own.
    // Off by default, so that links are healthy. Set it to test recovery from loss. It has no gain,
    // and journal/007-paths.md has what it costs.
    #[serde(default)]
    loss: f64,
    /// Overrides for the links between hosts and leaves.
    #[serde(default)]
    host_leaf: LinkOverrides,
    /// Overrides for the links between leaves and spines.
    #[serde(default)]
    leaf_spine: LinkOverrides,
    /// Overrides for the links between spines and core switches.
    #[serde(default)]
    spine_core: LinkOverrides,
    /// Overrides for the links between two nodes. Of two that name the same link, the later wins.
    #[serde(default)]
    pub(super) links: Vec<NamedLinks>,
}

fn default_servers_per_leaf() -> u32 {
    32
}

fn default_rate() -> Rate {
    Rate::from_gbps(400.0)
}

/// How the rails and planes of a fabric are arranged.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum RailKind {
    Optimised,
    Only,
    MultiPlane,
}

/// Where the hosts of a fabric with rails are attached.
#[derive(Debug, Clone, Copy)]
struct HostLayout {
    servers: u32,
    shape: ServerShape,
    servers_per_leaf: u32,
    rails: u32,
    planes: u32,
    /// How many rails one network holds: all of them, or one in a rail-only fabric.
    rails_per_network: u32,
    /// The storage hosts on this fabric, each of which has one link to every network.
    storage_hosts: u32,
    /// How many storage hosts a leaf of their own holds, or `None` if they share the GPUs' leaves.
    storage_per_leaf: Option<u32>,
}

impl HostLayout {
    fn networks(self) -> u32 {
        self.planes * (self.rails / self.rails_per_network)
    }

    fn groups(self) -> u32 {
        self.servers.div_ceil(self.servers_per_leaf)
    }

    /// Returns the leaves of one network that have GPUs.
    fn gpu_leaves(self) -> u32 {
        self.groups() * self.rails_per_network
    }

    /// Returns the leaves of one network that have only storage hosts.
    fn storage_leaves(self) -> u32 {
        self.storage_per_leaf.map_or(0, |per_leaf| self.storage_hosts.div_ceil(per_leaf))
    }

    fn gpu_links_per_leaf(self) -> u32 {
        self.servers_per_leaf.min(self.servers) * (self.shape.nics / self.rails)
    }

    /// Returns the network, and the leaf within it, of this GPU's ports in `plane`.
    fn leaf_of_gpu(self, gpu: u32, plane: u32) -> (u32, u32) {
        let ServerShape { gpus, .. } = self.shape;
        let rail = gpu % gpus / (gpus / self.shape.gpus_with_nics()) % self.rails;
        let network = plane * (self.rails / self.rails_per_network) + rail / self.rails_per_network;
        let group = gpu / gpus / self.servers_per_leaf;
        (network, group * self.rails_per_network + rail % self.rails_per_network)
    }

    /// Returns the leaf of this storage host, which is the same in every network.
    fn leaf_of_storage(self, host: u32) -> u32 {
        match self.storage_per_leaf {
            Some(per_leaf) => self.gpu_leaves() + host / per_leaf,
            None => host % self.gpu_leaves(),
        }
    }
}

const SIZE_KEYS: &[&str] = &["servers.count", "storage.hosts", "servers_per_leaf"];

impl Rails {
    /// Builds it, and fills in the defaults that depend on other keys.
    pub(super) fn build(&mut self, kind: RailKind, mut roles: Roles) -> Result<Topology, Invalid> {
        fill_in_delay(&mut self.delay, self.length.as_ref());
        let Self { rate, delay, medium, loss, .. } = *self;
        let length = self.length.clone();
        let all = LinkOverrides { rate: Some(rate), delay, length, medium, loss: Some(loss) };
        let cables = tiers_of_links(&all, [&self.host_leaf, &self.leaf_spine, &self.spine_core])?;
        let storage_cables = roles.storage_cables(&cables[0]);
        let [to_leaf, to_spine, to_core, from_storage] =
            [&cables[0], &cables[1], &cables[2], &storage_cables].map(|it| it.rate.unwrap_or(rate));

        let layout = self.lay_out(kind, &mut roles, to_leaf.as_bps() / from_storage.as_bps())?;
        let leaves = leaf_tier(layout, to_leaf, from_storage);
        check_ports(leaves.downlinks.into(), "a leaf", &["servers_per_leaf", "storage.hosts"])?;
        let upper = self.plan_upper_tiers(layout, leaves, [to_spine, to_core])?;

        let (networks, gpus) = (layout.networks(), layout.servers * layout.shape.gpus);
        let switches = u64::from(networks) * upper.switches();
        let host_links = u64::from(layout.servers * layout.shape.nics) * u64::from(layout.planes)
            + u64::from(layout.storage_hosts) * u64::from(networks);
        check_size(
            u64::from(gpus + layout.storage_hosts) + switches,
            switches,
            host_links + u64::from(networks) * upper.links(),
            SIZE_KEYS,
        )?;

        let mut wiring = Wiring::default();
        let gpu_hosts = wiring.add_hosts(gpus);
        let storage_hosts = wiring.add_hosts(layout.storage_hosts);
        let all_leaves = wiring.add_switches(networks * leaves.count());
        let leaf = |network, leaf| all_leaves.part(network, leaves.count()).part(leaf, 1);
        let group = wiring.add_group(cables[0].clone());
        for gpu in 0..gpus {
            for plane in 0..layout.planes {
                let (network, number) = layout.leaf_of_gpu(gpu, plane);
                let links = layout.shape.nics_of(gpu);
                wiring.spread(group, (gpu_hosts, gpu), links, leaf(network, number));
            }
        }
        let group = wiring.add_group(storage_cables);
        for host in 0..layout.storage_hosts {
            for network in 0..networks {
                let leaf = leaf(network, layout.leaf_of_storage(host));
                wiring.spread(group, (storage_hosts, host), 1, leaf);
            }
        }
        upper.wire(&mut wiring, all_leaves, [&cables[1], &cables[2]]);

        roles.gpu_hosts = gpu_hosts.iter().collect();
        roles.storage_hosts = storage_hosts.iter().collect();
        roles.finish(wiring, gpu_hosts, [&cables[0], &cables[1]], &self.links)
    }

    /// Settles where hosts are attached. A GPU's link is `speed_ratio` times as fast as a storage
    /// host's. After this, the numbers of GPUs, NICs and leaves fit their type.
    fn lay_out(
        &mut self,
        kind: RailKind,
        roles: &mut Roles,
        speed_ratio: f64,
    ) -> Result<HostLayout, Invalid> {
        let (servers, shape) = roles.required_servers()?;
        check_size(u64::from(servers) * u64::from(shape.gpus), 0, 0, SIZE_KEYS)?;
        require_positive(self.servers_per_leaf, "servers_per_leaf")?;
        let most = shape.gpus_with_nics();
        let rails = *self.rails.get_or_insert(most);
        let expected = format!("a divisor of {most}, the GPUs of a server that have a NIC");
        require(rails > 0 && most.is_multiple_of(rails), "rails", &expected)?;
        let fewest = if kind == RailKind::MultiPlane { 2 } else { 1 };
        let planes = *self.planes.get_or_insert(fewest);
        let expected = format!("{fewest} to {MAX_PLANES}");
        require((fewest..=MAX_PLANES).contains(&planes), "planes", &expected)?;

        let mut layout = HostLayout {
            servers,
            shape,
            servers_per_leaf: self.servers_per_leaf,
            rails,
            planes,
            rails_per_network: if kind == RailKind::Only { 1 } else { rails },
            storage_hosts: 0,
            storage_per_leaf: None,
        };
        if let Some(storage) = roles.storage_on_fabric() {
            layout.storage_hosts = storage.hosts;
            if storage.attach == Attach::OwnLeaves {
                let alike = f64::from(layout.gpu_links_per_leaf()) * speed_ratio;
                layout.storage_per_leaf = Some(storage.settle_hosts_per_leaf(alike as u32));
            }
        }
        let leaves = u64::from(layout.gpu_leaves() + layout.storage_leaves());
        check_size(0, leaves * u64::from(layout.networks()), 0, SIZE_KEYS)?;
        Ok(layout)
    }

    fn plan_upper_tiers(
        &mut self,
        layout: HostLayout,
        leaves: LeafTier,
        rates: [Rate; 2],
    ) -> Result<UpperTiers, Invalid> {
        let groups = layout.groups();
        let expected = format!("a divisor of {groups}, the number of groups of servers");
        require(self.pods > 0 && groups.is_multiple_of(self.pods), "pods", &expected)?;
        let spines = Oversubscribed {
            ratio: self.oversubscription,
            uplinks: &mut self.leaf_uplinks,
            switches: &mut self.spines,
            rate: rates[0],
        };
        let core = Oversubscribed {
            ratio: self.spine_oversubscription,
            uplinks: &mut self.spine_uplinks,
            switches: &mut self.core,
            rate: rates[1],
        };
        UpperTiers::plan(leaves, self.pods, spines, core)
    }
}

/// Returns the leaves of one network, given the rates of the links of GPUs and of storage hosts.
fn leaf_tier(layout: HostLayout, gpu_rate: Rate, storage_rate: Rate) -> LeafTier {
    let gpu_links = layout.gpu_links_per_leaf();
    let from_gpus = gpu_rate * f64::from(gpu_links);
    let (downlinks, down_rate, storage_down_rate) = match layout.storage_per_leaf {
        Some(per_leaf) => {
            let storage_links = per_leaf.min(layout.storage_hosts);
            (gpu_links.max(storage_links), from_gpus, storage_rate * f64::from(storage_links))
        }
        None => {
            let storage_links = layout.storage_hosts.div_ceil(layout.gpu_leaves());
            let from_both = from_gpus + storage_rate * f64::from(storage_links);
            (gpu_links + storage_links, from_both, Rate::default())
        }
    };
    let (with_gpus, with_storage) = (layout.gpu_leaves(), layout.storage_leaves());
    LeafTier { with_gpus, with_storage, downlinks, down_rate, storage_down_rate }
}
