//! How far the nodes of one tier, in one part, may run ahead of those that they hear from.
//!
//! Such nodes are a *band*, and share a clock. In a Clos no link joins a band to itself, so bands
//! leapfrog: one that is a link delay behind its neighbours can run until it is one ahead.

use std::collections::BTreeMap;

use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use fabric_model::topology::Tier;
use fabric_model::units::{Duration, Time};

use crate::partitioning::Partitioning;

/// A part's bands, in the order in which they take turns: first one side of every link, then the
/// other.
pub(crate) const LP_TIERS: [Tier; 4] = [Tier::Host, Tier::Spine, Tier::Leaf, Tier::Core];

/// The place of the hosts in [`LP_TIERS`].
pub(crate) const HOST_LP: usize = 0;

/// The place in [`LP_TIERS`] of the band that `node` is in.
pub(crate) fn lp_of(node: NodeId, fabric: &Fabric) -> usize {
    let tier = fabric.topology.tier(node);
    LP_TIERS.iter().position(|&lp| lp == tier).expect("every tier has a band")
}

/// A band that another hears from.
#[derive(Debug, Clone, Copy)]
pub(crate) struct InputChannel {
    pub partition: usize,
    pub lp: usize,
    /// It sends nothing before this.
    silent_until: Time,
    /// The least time that anything takes to come from it.
    pub lookahead: Duration,
}

impl InputChannel {
    /// Nothing that it sends from `clock` on arrives before this.
    pub fn safe_time(&self, clock: Time) -> Time {
        clock.max(self.silent_until) + self.lookahead
    }
}

/// What each of the bands made of `nodes` hears from, in their own part and in others.
pub(crate) fn inputs(
    fabric: &Fabric,
    partitioning: &Partitioning,
    nodes: impl Iterator<Item = NodeId>,
) -> [Vec<InputChannel>; LP_TIERS.len()] {
    let mut shortest = BTreeMap::new();
    let mut has_hosts = false;
    for node in nodes {
        has_hosts |= fabric.topology.is_host(node);
        for port in fabric.topology.ports(node) {
            let far = (partitioning.partition_of(port.peer), lp_of(port.peer, fabric));
            let lookahead = fabric.lookahead(port.cable);
            let least = shortest.entry((lp_of(node, fabric), far)).or_insert(lookahead);
            *least = lookahead.min(*least);
        }
    }
    let mut inputs = LP_TIERS.map(|_| Vec::new());
    for ((own, (partition, lp)), lookahead) in shortest {
        inputs[own].push(InputChannel { partition, lp, silent_until: Time::ZERO, lookahead });
    }
    // Any host may send a notice to any other. Most runs never do, and are not held back by it.
    let (silent_until, lookahead) = (fabric.earliest_out_of_band_event(), fabric.out_of_band_delay);
    let senders = (0..partitioning.partitions()).filter(|_| has_hosts);
    inputs[HOST_LP].extend(senders.map(|partition| InputChannel {
        partition,
        lp: HOST_LP,
        silent_until,
        lookahead,
    }));
    inputs
}
