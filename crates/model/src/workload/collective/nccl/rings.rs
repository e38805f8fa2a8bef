//! How many rings and channels NCCL gives a communicator.
//!
//! NCCL searches a server's topology for rings that all have the same speed. It tries the speeds of a
//! fixed list, fastest first, and keeps the rings that carry the most together. All the GPUs of a
//! domain are alike here, so what the search finds can be calculated. journal/148 names the sources.

use serde::{Deserialize, Serialize};

use crate::message::MAX_CHANNELS;
use crate::settings::{ChannelRules, NcclSettings};
use crate::topology::Topology;
use crate::workload::collective::Communicator;

/// The speeds in GB/s that NCCL tries for a ring between servers of Hopper GPUs.
const HOPPER_SPEEDS: &[f64] = &[
    48.0, 45.0, 42.0, 40.0, 30.0, 24.0, 22.0, 20.0, 17.5, 15.0, 12.0, 6.0, 3.0, 2.4, 1.2, 0.24,
    0.12,
];
/// The same for Blackwell GPUs.
const BLACKWELL_SPEEDS: &[f64] = &[
    96.0, 90.1, 86.0, 80.0, 48.0, 45.1, 42.0, 40.0, 30.0, 24.0, 22.0, 20.0, 17.5, 15.0, 12.0, 6.0,
    3.0, 2.4, 1.2, 0.24, 0.12,
];
/// A GPU whose NVLink has more than this many GB/s is taken for a Blackwell.
const FASTEST_HOPPER_LINK: f64 = 450.0;
/// The most rings that the search finds.
const MAX_RINGS: u32 = MAX_CHANNELS as u32 / 2;
/// How many rings NCCL finds inside one NVSwitch domain.
const RINGS_IN_DOMAIN: u32 = 12;
/// The share of a NIC's rate that NCCL expects to get, such as 48 GB/s from 400 Gb/s.
const NIC_EFFICIENCY: f64 = 0.96;

/// The rings of a communicator, and the channels on them.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Rings {
    /// How many different rings there are. They take the NICs of a server in turn.
    count: u32,
    /// How many channels in a row share a tree. The next as many have the other tree.
    pub per_tree: u32,
    /// How many channels the tuner counts when it limits the bandwidth of each.
    pub for_limits: u32,
    /// How many channels the communicator has.
    pub channels: u8,
    /// The rate of all rings together, in GB/s.
    pub bandwidth: f64,
    /// The rate of all trees together inside a server, in GB/s. It is at least `bandwidth`.
    pub chain_bandwidth: f64,
}

/// What the search sees of a server.
#[derive(Clone, Copy)]
struct Server {
    gpus: u32,
    nics: u32,
    /// The rate of each NIC, in GB/s.
    nic_rate: f64,
    /// The rate of each GPU's NVLink, in GB/s. It is `None` if no two ranks share a server.
    link_rate: Option<f64>,
}

impl Rings {
    pub fn new(communicator: &Communicator, topology: &Topology, settings: &NcclSettings) -> Self {
        let (ranks, servers) = (communicator.ranks(), communicator.servers());
        let link = topology.scale_up().filter(|_| servers < ranks);
        let server = Server {
            gpus: ranks.div_ceil(servers) as u32,
            nics: communicator.nics_in_server() as u32,
            nic_rate: communicator.slowest_nic(topology) / 8e9,
            link_rate: link.map(|it| it.rate.as_bps() / 8e9),
        };
        let mut rings = match (server.link_rate, settings.channel_rules) {
            (Some(rate), _) if servers == 1 => {
                Self { count: server.nics, per_tree: 1, ..Self::fixed(RINGS_IN_DOMAIN, rate) }
            }
            (_, ChannelRules::Nccl) => Self::between(server),
            (link_rate, ChannelRules::TwoPerNic) => {
                let network = server.nic_rate * NIC_EFFICIENCY * f64::from(server.nics);
                Self::fixed(server.nics, link_rate.map_or(network, |it| it.min(network)))
            }
        };
        rings.chain_bandwidth = server.chain_bandwidth(rings.for_limits, rings.bandwidth);
        rings.channels = rings.channels.max(settings.min_nchannels).min(settings.max_nchannels);
        rings
    }

    /// Returns `count` rings that share `bandwidth`, with two channels on each if there is room.
    fn fixed(count: u32, bandwidth: f64) -> Self {
        let is_split = count <= 4 || bandwidth / f64::from(count) >= 50.0;
        Self {
            count,
            per_tree: count,
            for_limits: if is_split { 2 * count } else { count },
            channels: if count <= MAX_RINGS { 2 * count } else { count } as u8,
            bandwidth,
            chain_bandwidth: bandwidth,
        }
    }

    /// Returns the rings between several such servers.
    fn between(server: Server) -> Self {
        let (count, speed) = server.search();
        // A GPU's thread block cannot fill a fast ring, so such a ring is split in two.
        let is_split = speed >= 50.0 || (speed >= 25.0 && count <= 4);
        let per_tree = if is_split { (2 * count).min(MAX_RINGS) } else { count };
        let is_still_fast = speed / f64::from(per_tree.div_ceil(count)) > 45.0;
        // Each ring then has a channel for each of the two trees, or two if it is one of a few fast ones.
        let copies = if is_still_fast && per_tree < 8 { 4 } else { 2 };
        let bandwidth = f64::from(count) * speed;
        Self {
            count,
            per_tree,
            for_limits: per_tree,
            channels: (copies * per_tree) as u8,
            bandwidth,
            chain_bandwidth: bandwidth,
        }
    }

    /// Returns after how many channels the ways of the rings repeat, in servers with so many `nics`.
    pub fn ways(self, nics: u32) -> u32 {
        if self.count.is_multiple_of(nics) { nics } else { self.count }
    }

    /// Returns whether the rings use more than one of so many `nics` of a server.
    pub fn use_several(self, nics: usize) -> bool {
        self.count > 1 && nics > 1
    }

    /// Returns the ring that `channel` is on.
    pub fn ring_of(self, channel: u32) -> u32 {
        channel % self.count
    }
}

impl Server {
    /// Returns the number of rings that NCCL finds, and their speed.
    fn search(self) -> (u32, f64) {
        let link_rate = self.link_rate.unwrap_or(f64::INFINITY);
        let is_blackwell = self.link_rate.is_some_and(|rate| rate > FASTEST_HOPPER_LINK);
        let (mut count, mut speed) = (0, 0.0);
        for &tried in if is_blackwell { BLACKWELL_SPEEDS } else { HOPPER_SPEEDS } {
            let total = f64::from(count) * speed;
            if total > link_rate || count == MAX_RINGS || tried <= 0.49 * speed {
                break;
            }
            let by_nics = (self.nics * (self.nic_rate / tried) as u32).min(MAX_RINGS);
            let found = (1..=by_nics).rev().find(|&rings| self.can_feed(rings, tried)).unwrap_or(0);
            if f64::from(found) * tried > total {
                (count, speed) = (found, tried);
            }
        }
        // Links that are too slow for any speed still get one ring.
        if count == 0 { (1, self.nic_rate.min(link_rate)) } else { (count, speed) }
    }

    /// Returns whether NVLink can carry this many `chains` through all GPUs, each at this `speed`. The last
    /// GPU of a chain sends nothing on NVLink, and the GPUs take turns at being last.
    fn can_feed(self, chains: u32, speed: f64) -> bool {
        self.link_rate.is_none_or(|rate| f64::from(chains - chains / self.gpus) * speed <= rate)
    }

    /// Returns the rate inside the server of this many `trees`, which together have `bandwidth` on the network.
    ///
    /// A second pass of the search raises their speed along the list, until it has doubled or NVLink is full.
    fn chain_bandwidth(self, trees: u32, bandwidth: f64) -> f64 {
        let on_network = bandwidth / f64::from(trees);
        let mut speed = on_network;
        for &tried in HOPPER_SPEEDS.iter().rev().filter(|&&it| it > on_network) {
            if speed >= 2.0 * on_network || !self.can_feed(trees, tried) {
                break;
            }
            speed = tried;
        }
        f64::from(trees) * speed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rings_and_channels_are_those_of_nccls_search() {
        const H100: Option<f64> = Some(370.8);
        const B200: Option<f64> = Some(721.8);
        for (gpus, gbps, link_rate, expected) in [
            (1, 100.0, None, (1, 2)),
            (1, 200.0, None, (1, 2)),
            (1, 400.0, None, (1, 4)),
            (1, 800.0, None, (2, 8)),
            (1, 0.001, None, (1, 2)),
            (4, 400.0, H100, (4, 16)),
            (6, 400.0, H100, (6, 24)),
            (8, 100.0, H100, (8, 16)),
            (8, 400.0, H100, (8, 16)),
            (8, 400.0, Some(160.0), (8, 16)),
            (8, 800.0, B200, (8, 32)),
            (72, 100.0, B200, (32, 64)),
            (72, 400.0, B200, (16, 32)),
            (72, 800.0, B200, (16, 32)),
        ] {
            let rings =
                Rings::between(Server { gpus, nics: gpus, nic_rate: gbps / 8.0, link_rate });
            assert_eq!((rings.count, rings.channels), expected, "{gpus} NICs of {gbps} Gb/s");
        }
    }
}
