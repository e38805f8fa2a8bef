//! How far the nodes of one tier, in one part, may run ahead of those that they hear from.
//!
//! Such nodes are a *band*, and share a clock. In a Clos no link joins a band to itself, so bands
//! leapfrog: one that is a link delay behind its neighbours can run until it is one ahead.

use std::collections::BTreeMap;

use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use fabric_model::topology::Tier;
use fabric_model::units::{Duration, Time};

use crate::partition::Partition;

/// A part's bands, in the order in which they take turns: first one side of every link, then the
/// other.
pub(crate) const BANDS: [Tier; 4] = [Tier::Host, Tier::Spine, Tier::Leaf, Tier::Core];

/// The place of the hosts in [`BANDS`].
pub(crate) const HOSTS: usize = 0;

/// The place in [`BANDS`] of the band that `node` is in.
pub(crate) fn band_of(node: NodeId, fabric: &Fabric) -> usize {
    let tier = fabric.topology.tier(node);
    BANDS.iter().position(|&band| band == tier).expect("every tier has a band")
}

/// A band that another hears from.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Source {
    pub part: usize,
    pub band: usize,
    /// It sends nothing before this.
    silent_until: Time,
    /// The least time that anything takes to come from it.
    pub lookahead: Duration,
}

impl Source {
    /// Nothing that it sends from `clock` on arrives before this.
    pub fn horizon(&self, clock: Time) -> Time {
        clock.max(self.silent_until) + self.lookahead
    }
}

/// What each of the bands made of `nodes` hears from, in their own part and in others.
pub(crate) fn sources(
    fabric: &Fabric,
    partition: &Partition,
    nodes: impl Iterator<Item = NodeId>,
) -> [Vec<Source>; BANDS.len()] {
    let mut shortest = BTreeMap::new();
    let mut has_hosts = false;
    for node in nodes {
        has_hosts |= fabric.topology.is_host(node);
        for port in fabric.topology.ports(node) {
            let far = (partition.part_of(port.peer), band_of(port.peer, fabric));
            let lookahead = fabric.lookahead(port.cable);
            let least = shortest.entry((band_of(node, fabric), far)).or_insert(lookahead);
            *least = lookahead.min(*least);
        }
    }
    let mut sources = BANDS.map(|_| Vec::new());
    for ((own, (part, band)), lookahead) in shortest {
        sources[own].push(Source { part, band, silent_until: Time::ZERO, lookahead });
    }
    // Any host may send a notice to any other. Most runs never do, and are not held back by it.
    let (silent_until, lookahead) = (fabric.earliest_out_of_band_event(), fabric.out_of_band_delay);
    let notifiers = (0..partition.parts()).filter(|_| has_hosts);
    sources[HOSTS].extend(notifiers.map(|part| Source {
        part,
        band: HOSTS,
        silent_until,
        lookahead,
    }));
    sources
}
