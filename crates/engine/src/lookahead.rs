//! Logical processes, and the lookahead between them.
//!
//! A *logical process* (LP) is the nodes of one tier in one partition, which share a clock. An LP
//! may run until its *safe time*: the minimum, over the LPs that can send to it, of their clock
//! plus the lookahead from them.
//!
//! Tiers are used because no link in a Clos joins two nodes of the same tier. Neighbouring LPs can
//! therefore leapfrog: an LP that is one lookahead behind its neighbours can run until it is one
//! lookahead ahead of them, which makes its windows twice as long as a common clock would allow. If
//! a topology does link a tier to itself, that LP is simply one of its own inputs.

use std::collections::{BTreeMap, BTreeSet};

use fabric_model::Fabric;
use fabric_model::fault::Fault;
use fabric_model::ids::NodeId;
use fabric_model::topology::{ScaleUp, Tier};
use fabric_model::units::{Duration, Time};

use crate::partitioning::Partitioning;

/// The tier of each LP in a partition. An LP is identified by its index here, and the LPs run in
/// this order. In a Clos every link joins one of the first two tiers to one of the last two, so one
/// end of every link runs, and then the other.
pub(crate) const LP_TIERS: [Tier; 4] = [Tier::Host, Tier::Spine, Tier::Leaf, Tier::Core];

/// The index in [`LP_TIERS`] of the LP that holds a partition's hosts.
pub(crate) const HOST_LP: usize = 0;
/// The same for its spines.
pub(crate) const SPINE_LP: usize = 1;
/// The same for its leaves.
pub(crate) const LEAF_LP: usize = 2;
/// The same for its core switches.
pub(crate) const CORE_LP: usize = 3;

/// Returns the index in [`LP_TIERS`] of the LP that `node` belongs to.
pub(crate) fn lp_of(node: NodeId, fabric: &Fabric) -> usize {
    let tier = fabric.topology.tier(node);
    LP_TIERS.iter().position(|&it| it == tier).expect("every tier has an LP")
}

/// An input of an LP: all the links and scale-up domains on which one LP can send to it, or the
/// path of out-of-band events from hosts.
#[derive(Debug, Clone, Copy)]
pub(crate) struct InputChannel {
    /// Whether the sender is in the same partition. Otherwise the channel stands for all other partitions.
    pub is_local: bool,
    /// The sending LP's index in [`LP_TIERS`].
    pub lp: usize,
    /// The sender is known to send nothing on this channel before this time, whatever its clock
    /// says.
    silent_until: Time,
    /// The minimum time from sending to arrival on this channel.
    lookahead: Duration,
}

impl InputChannel {
    /// Returns the earliest time at which anything can still arrive on this channel, given the
    /// sender's `clock`.
    pub fn safe_time(&self, clock: Time) -> Time {
        clock.max(self.silent_until) + self.lookahead
    }

    /// Returns those of the `channels` that give the same earliest [`Self::safe_time`] as all.
    pub fn strictest(channels: impl Iterator<Item = Self>) -> Vec<Self> {
        let mut channels = Vec::from_iter(channels);
        channels.sort_by_key(|it| (it.lp, it.silent_until, it.lookahead));
        channels.dedup_by_key(|it| (it.lp, it.silent_until));
        channels
    }
}

/// Returns a time before which no host sends a PFC frame. Only a slow receiver or PCIe makes one do so, or a
/// fault of a host or of its link.
fn earliest_pfc_from_a_host(fabric: &Fabric) -> Time {
    let topology = &fabric.topology;
    if fabric.nics_can_restart || topology.hosts().any(|host| fabric.receive_rate(host).is_some()) {
        return Time::ZERO;
    }
    let strikes_a_host = |fault: &&Fault| {
        let mut ports = topology.port_ids(fault.node).zip(topology.ports(fault.node));
        topology.is_host(fault.node)
            || ports.any(|(id, port)| {
                topology.is_host(port.peer) && fault.strikes(fault.node, id, topology)
            })
    };
    fabric.faults.iter().filter(strikes_a_host).map(|fault| fault.from).fold(Time::NEVER, Time::min)
}

/// Returns the input channels of each LP in the `own` partition, which consists of `nodes`. They include
/// channels from the partition's own LPs.
pub(crate) fn inputs(
    fabric: &Fabric,
    partitioning: &Partitioning,
    own: usize,
    nodes: impl Iterator<Item = NodeId>,
) -> [Vec<InputChannel>; LP_TIERS.len()] {
    let mut shortest = BTreeMap::new();
    let mut add = |to: NodeId, from: NodeId, silent_until: Time, lookahead: Duration| {
        let far = (partitioning.partition_of(from) == own, lp_of(from, fabric));
        let least = shortest.entry((lp_of(to, fabric), far, silent_until)).or_insert(lookahead);
        *least = lookahead.min(*least);
    };
    let pfc_from_hosts = earliest_pfc_from_a_host(fabric);
    let mut has_hosts = false;
    let mut domains = BTreeSet::new();
    for node in nodes {
        domains.extend(fabric.topology.domain_of(node));
        has_hosts |= fabric.topology.is_host(node);
        for (id, port) in fabric.topology.port_ids(node).zip(fabric.topology.ports(node)) {
            // A PFC frame bypasses the pipelines, so a link that has none has a longer lookahead.
            let link = fabric.topology.incoming(node, id);
            let first_pfc = if link.from_host { pfc_from_hosts } else { Time::ZERO };
            if first_pfc != Time::NEVER {
                add(node, port.peer, first_pfc, fabric.lookahead(link));
            }
            if first_pfc != Time::ZERO {
                let smallest = fabric.settings.packet.smallest_frame();
                add(node, port.peer, Time::ZERO, fabric.latency().hop(link, smallest));
            }
        }
    }
    // A scale-up domain acts as a link between every two of its hosts. The scheduler itself keeps the
    // hosts of one partition in step.
    if let Some(ScaleUp { latency, .. }) = fabric.topology.scale_up() {
        for &host in domains.into_iter().flat_map(|it| fabric.topology.hosts_of_domain(it)) {
            if partitioning.partition_of(host) != own {
                add(host, host, Time::ZERO, latency);
            }
        }
    }
    let mut inputs = LP_TIERS.map(|_| Vec::new());
    for ((to, (is_local, lp), silent_until), lookahead) in shortest {
        inputs[to].push(InputChannel { is_local, lp, silent_until, lookahead });
    }
    // Any host may send an out-of-band event to any other, so the hosts of every partition are an
    // input. Most runs send none for a long time, and until then these channels hold nobody back.
    let (silent_until, lookahead) = (fabric.earliest_out_of_band_event(), fabric.out_of_band_delay);
    let senders = [true, false].into_iter().filter(|_| has_hosts);
    inputs[HOST_LP].extend(senders.map(|is_local| InputChannel {
        is_local,
        lp: HOST_LP,
        silent_until,
        lookahead,
    }));
    inputs
}
