//! Clos fabrics of two or three tiers.

use fabric_model::ids::NodeId;
use fabric_model::invalid::{Invalid, require, require_positive};
use fabric_model::topology::{Medium, Topology};
use fabric_model::units::{Duration, Rate};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::cables::{LinkOverrides, NamedLinks, tiers_of_links};
use super::lengths::Lengths;
use super::roles::Roles;
use super::wiring::{Wiring, check_ports, check_spread, non_blocking};
use super::{check_size, default_rate, fill_in_delay};
use crate::keys::one;

/// A Clos. Ids run through hosts, leaves, spines, then core switches.
#[derive(Debug, Clone, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Clos {
    /// The hosts on each leaf.
    hosts_per_leaf: u32,
    /// The leaves in all pods together.
    leaves: u32,
    /// The spine switches in all pods together. In three tiers they are the middle tier, which is
    /// also called aggregation.
    spines: u32,
    /// The core switches, or 0 for two tiers.
    #[serde(default)]
    core: u32,
    /// In a pod, every leaf is joined to every spine.
    #[serde(default = "one::<u32>")]
    pods: u32,
    /// Each leaf's links upwards, spread evenly. By default, enough not to block.
    leaf_uplinks: Option<u32>,
    /// Each spine's links upwards, spread evenly. By default, enough not to block.
    spine_uplinks: Option<u32>,
    /// The core is split into this many groups, and spine j of a pod is joined to
    /// all of group j mod `planes`. By default, the fewest that the uplinks allow.
    planes: Option<u32>,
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

/// The counts of a Clos in which spine j of every pod is linked to its own plane of core switches.
#[derive(Debug, Clone, Copy)]
pub(super) struct FatTree {
    pub hosts_per_leaf: u32,
    pub pods: u32,
    pub pod_leaves: u32,
    pub pod_spines: u32,
    pub leaf_uplinks: u32,
    /// This and `spine_uplinks` are zero in two tiers.
    pub cores_per_plane: u32,
    pub spine_uplinks: u32,
}

const SIZE_KEYS: &[&str] = &["leaves", "hosts_per_leaf", "spines", "core"];

impl Clos {
    /// Returns the Clos of this `shape`. It has one of the `cables` for each tier, lowest first,
    /// except on the `named` links.
    pub(super) fn fat_tree(shape: FatTree, cables: &[LinkOverrides], named: &[NamedLinks]) -> Self {
        let tier = |number: usize| cables.get(number).cloned().unwrap_or_default();
        let has_core = shape.cores_per_plane > 0;
        Self {
            hosts_per_leaf: shape.hosts_per_leaf,
            leaves: shape.pods.saturating_mul(shape.pod_leaves),
            spines: shape.pods.saturating_mul(shape.pod_spines),
            core: shape.pod_spines.saturating_mul(shape.cores_per_plane),
            pods: shape.pods,
            leaf_uplinks: Some(shape.leaf_uplinks),
            spine_uplinks: has_core.then_some(shape.spine_uplinks),
            planes: has_core.then_some(shape.pod_spines),
            rate: default_rate(),
            delay: None,
            length: None,
            medium: None,
            loss: 0.0,
            host_leaf: tier(0),
            leaf_spine: tier(1),
            spine_core: tier(2),
            links: named.to_vec(),
        }
    }

    /// Builds it, and fills in the defaults of uplinks and planes.
    pub(super) fn build(&mut self, mut roles: Roles) -> Result<Topology, Invalid> {
        self.check_counts()?;
        fill_in_delay(&mut self.delay, self.length.as_ref());
        let tiers = self.tiers_of_links()?;
        let [_, to_spine, to_core] = tiers.each_ref().map(|it| it.rate.unwrap_or(self.rate));
        let (pod_leaves, pod_spines) = (self.leaves / self.pods, self.spines / self.pods);

        roles.assign(self.hosts_by_leaf().collect())?;
        let (host_links, needed) = self.downlinks(&mut roles, &tiers[0], to_spine);
        let needed = needed.max(1);
        let leaf_uplinks = *self.leaf_uplinks.get_or_insert(needed.next_multiple_of(pod_spines));
        check_spread(leaf_uplinks, "leaf_uplinks", pod_spines, "spines of a pod")?;
        let leaf_ports = u64::from(host_links) + u64::from(leaf_uplinks);
        check_ports(leaf_ports, "a leaf", &["leaf_uplinks", "hosts_per_leaf"])?;

        let downlinks = pod_leaves * (leaf_uplinks / pod_spines);
        let (core_uplinks, planes) = if self.core == 0 {
            (0, 1)
        } else {
            self.plan_core(non_blocking(downlinks, to_spine, to_core))?
        };
        let keys = ["spine_uplinks", "leaf_uplinks", "leaves"];
        check_ports(u64::from(downlinks) + u64::from(core_uplinks), "a spine", &keys)?;
        let parallel = core_uplinks.checked_div(self.core / planes).unwrap_or(0);
        let core_ports = self.pods * pod_spines.div_ceil(planes) * parallel;
        check_ports(core_ports.into(), "a core switch", &["spine_uplinks", "core"])?;

        let links = u64::from(self.leaves) * leaf_ports + u64::from(self.spines * core_uplinks);
        check_size(0, 0, links, SIZE_KEYS)?;
        self.wire(roles, &tiers, [leaf_uplinks, core_uplinks], planes)
    }

    /// After this, products of two counts fit their type.
    fn check_counts(&self) -> Result<(), Invalid> {
        require_positive(self.hosts_per_leaf, "hosts_per_leaf")?;
        require_positive(self.pods, "pods")?;
        check_spread(self.leaves, "leaves", self.pods, "pods")?;
        check_spread(self.spines, "spines", self.pods, "pods")?;
        let switches = [self.leaves, self.spines, self.core].map(u64::from).iter().sum();
        let hosts = u64::from(self.leaves) * u64::from(self.hosts_per_leaf);
        check_size(hosts.saturating_add(switches), switches, 0, SIZE_KEYS)?;
        if self.core == 0 {
            require(self.pods == 1, "pods", "1, or add `core` switches to join the pods")?;
            for (value, key) in [(self.spine_uplinks, "spine_uplinks"), (self.planes, "planes")] {
                require(value.is_none(), key, "\"none\", or add `core` switches")?;
            }
        }
        Ok(())
    }

    /// From the lowest tier of links to the highest.
    fn tiers_of_links(&self) -> Result<[LinkOverrides; 3], Invalid> {
        let Self { rate, delay, medium, loss, .. } = *self;
        let length = self.length.clone();
        let all = LinkOverrides { rate: Some(rate), delay, length, medium, loss: Some(loss) };
        tiers_of_links(&all, [&self.host_leaf, &self.leaf_spine, &self.spine_core])
    }

    /// Settles each spine's uplinks, of which it has `needed` not to block, and the
    /// number of planes.
    fn plan_core(&mut self, needed: u32) -> Result<(u32, u32), Invalid> {
        let (core, pod_spines) = (self.core, self.spines / self.pods);
        let possible: Vec<_> = (1..=pod_spines).filter(|&n| core.is_multiple_of(n)).collect();
        let wanted = self.spine_uplinks.unwrap_or(needed);
        let even = possible.iter().find(|&planes| wanted.is_multiple_of(core / planes));
        let nearest = possible.iter().find(|&planes| core / planes <= wanted).or(possible.last());
        let planes = *self.planes.get_or_insert(even.or(nearest).copied().unwrap_or(1));
        let expected = format!("a divisor of `core` that is at most {pod_spines}");
        require(possible.contains(&planes), "planes", &expected)?;

        let group = core / planes;
        let uplinks = *self.spine_uplinks.get_or_insert(needed.next_multiple_of(group));
        check_spread(uplinks, "spine_uplinks", group, "core switches of a plane")?;
        Ok((uplinks, planes))
    }

    /// Returns the most links that any leaf has to its hosts, and how many uplinks of `up_rate` carry
    /// as much as the busiest leaf's hosts can send.
    fn downlinks(&self, roles: &mut Roles, cables: &LinkOverrides, up_rate: Rate) -> (u32, u32) {
        let rates =
            [cables.rate, roles.storage_cables(cables).rate].map(|it| it.unwrap_or(self.rate));
        let (mut most_links, mut needed) = (0, 0);
        for hosts in self.hosts_by_leaf() {
            let mut links = [0, 0];
            for &host in &hosts {
                links[usize::from(roles.is_storage(host))] += roles.links_of(host);
            }
            let down_rate = rates[0] * f64::from(links[0]) + rates[1] * f64::from(links[1]);
            most_links = most_links.max(links[0] + links[1]);
            needed = needed.max(non_blocking(1, down_rate, up_rate));
        }
        (most_links, needed)
    }

    fn hosts_by_leaf(&self) -> impl Iterator<Item = Vec<NodeId>> {
        let size = self.hosts_per_leaf;
        (0..self.leaves).map(move |leaf| (leaf * size..(leaf + 1) * size).map(NodeId).collect())
    }

    fn wire(
        &self,
        mut roles: Roles,
        tiers: &[LinkOverrides; 3],
        uplinks: [u32; 2],
        planes: u32,
    ) -> Result<Topology, Invalid> {
        let [leaf_uplinks, core_uplinks] = uplinks;
        let (pod_leaves, pod_spines) = (self.leaves / self.pods, self.spines / self.pods);
        let mut wiring = Wiring::default();
        let hosts = wiring.add_hosts(self.leaves * self.hosts_per_leaf);
        let [leaves, spines, core] =
            [self.leaves, self.spines, self.core].map(|count| wiring.add_switches(count));

        roles.link_hosts(&mut wiring, (hosts, leaves), &tiers[0]);
        let group = wiring.add_group(tiers[1].clone());
        for leaf in 0..self.leaves {
            let peers = spines.part(leaf / pod_leaves, pod_spines);
            wiring.spread(group, (leaves, leaf), leaf_uplinks, peers);
        }
        let group = wiring.add_group(tiers[2].clone());
        for spine in 0..self.spines {
            let peers = core.part(spine % pod_spines % planes, self.core / planes);
            wiring.spread(group, (spines, spine), core_uplinks, peers);
        }
        roles.finish(wiring, hosts, [&tiers[0], &tiers[1]], &self.links)
    }
}
