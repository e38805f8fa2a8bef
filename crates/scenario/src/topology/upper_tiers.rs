//! The spines and core switches above the leaves of a fabric with rails.

use fabric_model::invalid::{Invalid, require, require_positive};
use fabric_model::units::Rate;

use super::cables::LinkOverrides;
use super::check_size;
use super::wiring::{NodeRange, Wiring, check_ports, check_spread, fewest_spines};

/// The leaves of one network. Those with GPUs come first.
#[derive(Debug, Clone, Copy)]
pub(super) struct LeafTier {
    pub with_gpus: u32,
    pub with_storage: u32,
    /// The most links that any leaf has to hosts.
    pub downlinks: u32,
    /// The most that a leaf with GPUs can receive from its hosts.
    pub down_rate: Rate,
    /// The most that a leaf with only storage hosts can receive from them.
    pub storage_down_rate: Rate,
}

impl LeafTier {
    pub fn count(self) -> u32 {
        self.with_gpus + self.with_storage
    }
}

/// What a scenario says about one tier of switches and the links up to it. Planning fills in the
/// counts that are unset.
pub(super) struct Oversubscribed<'a> {
    pub ratio: Option<f64>,
    /// The links upwards of each switch in the tier below.
    pub uplinks: &'a mut Option<u32>,
    pub switches: &'a mut Option<u32>,
    pub rate: Rate,
}

impl Oversubscribed<'_> {
    /// Settles the uplinks of a switch that can receive `down_rate` from below. Without a ratio they
    /// do not block, and are rounded up to a multiple of `peers`. The `keys` are those of the ratio
    /// and of the uplinks.
    fn settle_uplinks(
        &mut self,
        down_rate: Rate,
        peers: u32,
        keys: [&str; 2],
    ) -> Result<u32, Invalid> {
        let [ratio_key, uplinks_key] = keys;
        let ratio = self.ratio.unwrap_or(1.0);
        require((0.1..=1000.0).contains(&ratio), ratio_key, "0.1 to 1000, such as 3 for 3:1")?;
        // The small allowance keeps a rounding error from adding a link.
        let needed = (down_rate.as_bps() / self.rate.as_bps() / ratio - 1e-9).ceil().max(1.0);
        check_ports(needed as u64, "a switch", &[ratio_key, "rate"])?;
        let needed = needed as u32;
        if self.ratio.is_none() {
            return Ok(*self.uplinks.get_or_insert(needed.next_multiple_of(peers)));
        }
        let expected = format!("{needed}, which `{ratio_key}` gives, or unset");
        require(*self.uplinks.get_or_insert(needed) == needed, uplinks_key, &expected)?;
        if !needed.is_multiple_of(peers) {
            return Err(Invalid::new(
                &[ratio_key],
                format!(
                    "this gives {needed} uplinks, which cannot be spread over {peers} switches"
                ),
                "change it, or leave the number of switches in the tier above unset",
            ));
        }
        Ok(needed)
    }

    /// Refuses any of the three `keys` that is set, for a tier that the fabric does not have.
    fn require_unset(&self, keys: [&str; 3], expected: &str) -> Result<(), Invalid> {
        require(self.ratio.is_none(), keys[0], expected)?;
        require(self.uplinks.is_none(), keys[1], expected)?;
        require(self.switches.is_none(), keys[2], expected)
    }
}

/// The switches of one network and the links between them. Counts of a missing tier are zero.
#[derive(Debug, Clone, Copy)]
pub(super) struct UpperTiers {
    leaves: LeafTier,
    pods: u32,
    leaf_uplinks: u32,
    /// A storage leaf has this many times the `leaf_uplinks`.
    storage_factor: u32,
    pod_spines: u32,
    spine_uplinks: u32,
    core: u32,
}

impl UpperTiers {
    /// Plans the tiers above `leaves`. A network of one leaf needs no spines.
    pub fn plan(
        leaves: LeafTier,
        pods: u32,
        mut spines: Oversubscribed,
        mut core: Oversubscribed,
    ) -> Result<Self, Invalid> {
        let mut plan = Self {
            leaves,
            pods,
            leaf_uplinks: 0,
            storage_factor: 1,
            pod_spines: 0,
            spine_uplinks: 0,
            core: 0,
        };
        if pods == 1 {
            let keys = ["spine_oversubscription", "spine_uplinks", "core"];
            core.require_unset(keys, "unset, or add `pods` for core switches to join")?;
        }
        if leaves.count() == 1 {
            let keys = ["oversubscription", "leaf_uplinks", "spines"];
            spines.require_unset(keys, "unset, since one leaf holds all servers of a rail")?;
            return Ok(plan);
        }

        if let Some(count) = *spines.switches {
            check_spread(count, "spines", pods, "pods")?;
            check_size(0, count.into(), 0, &["spines"])?;
        }
        let given = spines.switches.map_or(1, |count| count / pods);
        let keys = ["oversubscription", "leaf_uplinks"];
        let is_storage_busier = leaves.storage_down_rate > leaves.down_rate;
        let down_rate = match spines.ratio {
            // Without a ratio no leaf may block, so all get the uplinks that the busiest needs.
            None if is_storage_busier => leaves.storage_down_rate,
            _ => leaves.down_rate,
        };
        plan.leaf_uplinks = spines.settle_uplinks(down_rate, given, keys)?;
        plan.storage_factor =
            (leaves.storage_down_rate.ratio(down_rate) - 1e-9).ceil().max(1.0) as u32;
        let most_uplinks = u64::from(plan.leaf_uplinks) * u64::from(plan.storage_factor);
        let leaf_ports = u64::from(leaves.downlinks) + most_uplinks;
        check_ports(leaf_ports, "a leaf", &["leaf_uplinks", "servers_per_leaf"])?;
        require_positive(plan.leaf_uplinks, "leaf_uplinks")?;
        let radix = leaf_ports as u32;
        // A storage leaf takes as many ports of the spines as several others do.
        let for_storage = leaves.with_storage.div_ceil(pods).saturating_mul(plan.storage_factor);
        let pod_leaves = (leaves.with_gpus / pods).saturating_add(for_storage);
        let for_leaves = if pods == 1 { radix } else { radix / 2 };
        let fewest = fewest_spines(pod_leaves, plan.leaf_uplinks, for_leaves);
        plan.pod_spines = *spines.switches.get_or_insert(pods * fewest) / pods;
        check_spread(plan.leaf_uplinks, "leaf_uplinks", plan.pod_spines, "spines of a pod")?;

        let downlinks = pod_leaves * (plan.leaf_uplinks / plan.pod_spines);
        if pods > 1 {
            plan.plan_core(&mut core, spines.rate * f64::from(downlinks), radix)?;
        }
        let spine_ports = u64::from(downlinks) + u64::from(plan.spine_uplinks);
        check_ports(spine_ports, "a spine", &["spines", "spine_uplinks"])?;
        Ok(plan)
    }

    /// Settles the core, for spines that can receive `down_rate` from their leaves.
    fn plan_core(
        &mut self,
        core: &mut Oversubscribed,
        down_rate: Rate,
        radix: u32,
    ) -> Result<(), Invalid> {
        if let Some(count) = *core.switches {
            require_positive(count, "core")?;
            check_size(0, count.into(), 0, &["core"])?;
        }
        let given = core.switches.map_or(1, |count| self.cores_per_spine(count));
        let keys = ["spine_oversubscription", "spine_uplinks"];
        let uplinks = core.settle_uplinks(down_rate, given, keys)?;
        check_spread(uplinks, "spine_uplinks", given, "core switches")?;
        check_ports(uplinks.into(), "a spine", &["spine_uplinks"])?;

        let links = u64::from(self.pods * self.pod_spines) * u64::from(uplinks);
        let most = self.pod_spines * uplinks;
        let fits = |&count: &u32| {
            uplinks.is_multiple_of(self.cores_per_spine(count))
                && links / u64::from(count) <= radix.into()
        };
        let fewest = || (1..most.min(1 << 14)).find(fits).unwrap_or(most);
        self.core = *core.switches.get_or_insert_with(fewest);
        self.spine_uplinks = uplinks;
        check_ports(links / u64::from(self.core), "a core switch", &["core", "spine_uplinks"])
    }

    /// Returns to how many of `core` switches each spine is linked. The core is split into as many
    /// equal sets as the spines of a pod can be shared evenly among, and each spine uses one set.
    fn cores_per_spine(self, core: u32) -> u32 {
        let (mut divisor, mut rest) = (core, self.pod_spines);
        while rest != 0 {
            (divisor, rest) = (rest, divisor % rest);
        }
        core / divisor
    }

    /// Returns the switches of one network, leaves included.
    pub fn switches(self) -> u64 {
        [self.leaves.count(), self.pods * self.pod_spines, self.core].map(u64::from).iter().sum()
    }

    /// Returns the links between the switches of one network.
    pub fn links(self) -> u64 {
        let for_storage = u64::from(self.leaves.with_storage) * u64::from(self.storage_factor);
        (u64::from(self.leaves.with_gpus) + for_storage) * u64::from(self.leaf_uplinks)
            + u64::from(self.pods * self.pod_spines) * u64::from(self.spine_uplinks)
    }

    /// Adds the switches and links above `leaves`, which are those of all networks in turn.
    pub fn wire(self, wiring: &mut Wiring, leaves: NodeRange, cables: [&LinkOverrides; 2]) {
        let networks = leaves.count / self.leaves.count();
        let network_spines = self.pods * self.pod_spines;
        let spines = wiring.add_switches(networks * network_spines);
        let core = wiring.add_switches(networks * self.core);
        let [to_spine, to_core] = cables.map(|cables| wiring.add_group(cables.clone()));
        for position in 0..leaves.count {
            let (network, leaf) = (position / self.leaves.count(), position % self.leaves.count());
            let (pod, factor) = match leaf.checked_sub(self.leaves.with_gpus) {
                Some(storage_leaf) => (storage_leaf % self.pods, self.storage_factor),
                None => (leaf / (self.leaves.with_gpus / self.pods), 1),
            };
            let peers = spines.part(network, network_spines).part(pod, self.pod_spines);
            wiring.spread(to_spine, (leaves, position), factor * self.leaf_uplinks, peers);
        }
        if self.core == 0 {
            return;
        }
        let set_size = self.cores_per_spine(self.core);
        for position in 0..spines.count {
            let set = position % self.pod_spines % (self.core / set_size);
            let peers = core.part(position / network_spines, self.core).part(set, set_size);
            wiring.spread(to_core, (spines, position), self.spine_uplinks, peers);
        }
    }
}
